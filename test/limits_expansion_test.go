package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// joinNumbered returns count copies of format, each with its index, around separator.
func joinNumbered(format, separator string, count int) string {
	parts := make([]string, count)
	for index := range parts {
		parts[index] = strings.ReplaceAll(format, "#", fmt.Sprint(index))
	}
	return strings.Join(parts, separator)
}

func listExpandingRequests(t *testing.T) []floodRequest {
	newCount := func(name, pattern string, filterCount, statusCode int) floodRequest {
		filters := joinNumbered(fmt.Sprintf(`{"key":"body","op":"not_regex","value":%q}`, pattern+"#"), ",", filterCount)
		return floodRequest{name: name, path: "/api/v1/count", body: []byte(`{"signal":"logs","filters":[` + filters + `]}`), statusCode: statusCode}
	}
	newForm := func(name, path, parameter, value string, statusCode int) floodRequest {
		return floodRequest{name, path, []byte(url.Values{parameter: {value}}.Encode()), []string{"Content-Type", "application/x-www-form-urlencoded"}, statusCode}
	}
	newFile := func(name, content string) floodRequest {
		body, err := json.Marshal(client.ErasureFileRequest{Content: []byte(content), DryRun: true})
		require.NoError(t, err)
		return floodRequest{name: name, path: "/api/v1/erasures/file", body: body, statusCode: http.StatusBadRequest}
	}
	const promQL, logQL, refused = "/prometheus/api/v1/query", "/loki/api/v1/query_range", http.StatusBadRequest
	longRepetition := "(?:" + strings.Repeat("ab", 1500) + "){1000}"
	return []floodRequest{
		newCount("anchored classes", `^\pL{900}$`, 64, http.StatusOK),
		newCount("largest classes", strings.Repeat(`\pL\PL`, 128), 12, http.StatusOK),
		newCount("too many classes", strings.Repeat(`\pL\PL`, 680), 64, refused),
		newCount("too large together", strings.Repeat(`\pL\PL`, 128), 64, refused),
		newCount("too many instructions", longRepetition, 1, refused),
		newCount("too many groups", strings.Repeat("()", 1000)+strings.Repeat(".{0,1000}", 3), 1, refused),
		newForm("LogQL classes", logQL, "query", `{service_name="flood"} `+joinNumbered("!~ `^\\pL{900}$#`", " ", 60), http.StatusOK),
		newForm("PromQL classes", promQL, "query", "up{a=~`[\\pL\\pN]{1,255}`,b=~`"+joinNumbered(`pod\.#`, "|", 2000)+"`}", http.StatusOK),
		newForm("PromQL matchers", promQL, "query", "up{"+joinNumbered("a=~`\\pL{900}#`", ",", 60)+"}", refused),
		newForm("PromQL label_replace", promQL, "query", `label_replace(up, "a", "", "b", "`+longRepetition+`")`, refused),
		newForm("PromQL selector", "/prometheus/api/v1/series", "match[]", "{a=~`"+strings.Repeat(`\pL`, 20_000)+"`}", refused),
		{name: "value pattern", path: "/api/v1/rules", body: []byte(`{"keys":[{"key":"card.id","value_pattern":"(?:` + strings.Repeat("ab", 500) + `){1000}"}]}`), statusCode: refused},
		{name: "batch", path: "/api/v1/erasures/batch", body: []byte(`{"requests":[` + strings.Repeat("{},", 5_500_000) + "{}]}"), statusCode: refused},
		newFile("CSV fields", "user.id\nusr_1"+strings.Repeat(",", 15<<20)),
		newFile("JSON line", `{"user.id":[`+strings.Repeat("1,", 7<<20)+"1]}"),
	}
}

// Each request is within the limit on its body, but takes hundreds of times its size once it is decoded or compiled.
func TestExpandingRequestsStayWithinTheMemoryCap(t *testing.T) {
	harness.SkipUnlessSlow(t)
	harness.MarkCPUBound(t)
	cluster := harness.StartCluster(t, harness.Options{Environment: []string{memoryLimitVariable}})
	sendBatch(t, cluster.Nodes[0], client.Batch{Signal: client.SignalLogs, Body: newLogsRequest(t, "", newLogs(100, newRandomBodies(20)), false, false, 0).body})
	waitForCount(t, cluster.Nodes[0], client.SignalLogs, "service.name", "flood", 100)
	for _, request := range listExpandingRequests(t) {
		if strings.Contains(request.name, *floodFilter) {
			runFlood(t, cluster, request)
		}
	}
	expectMemoryWithinCap(t, cluster)
}

func TestSpanWithMillionsOfEventsStaysWithinTheMemoryCap(t *testing.T) {
	harness.SkipUnlessSlow(t)
	harness.MarkCPUBound(t)
	const eventCount = 7_000_000
	wrapField := func(number protowire.Number, payload []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), payload)
	}
	traces, traceID := ptrace.NewTraces(), pcommon.TraceID{1}
	traces.ResourceSpans().AppendEmpty().Resource().Attributes().PutStr("service.name", "flood")
	request, err := (&ptrace.ProtoMarshaler{}).MarshalTraces(traces)
	require.NoError(t, err)
	_, _, tagBytes := protowire.ConsumeTag(request)
	resourceSpans, _ := protowire.ConsumeBytes(request[tagBytes:])
	span := append(append(wrapField(1, traceID[:]), wrapField(2, traceID[:8])...), bytes.Repeat(wrapField(11, nil), eventCount)...)

	cluster := harness.StartCluster(t, harness.Options{Environment: []string{memoryLimitVariable}})
	node := cluster.Nodes[0]
	sendBatch(t, node, client.Batch{Signal: client.SignalTraces, Body: wrapField(1, append(resourceSpans, wrapField(2, wrapField(2, span))...))})
	waitForCount(t, node, client.SignalTraces, "service.name", "flood", 1)
	for _, path := range []string{"/jaeger/api/traces/", "/jaeger/api/v3/traces/", "/api/v1/traces/"} {
		harness.WaitUntil(t, "the trace is read from "+path, func() error {
			response, err := http.Get(node.HTTPURL + path + traceID.String())
			require.NoError(t, err)
			defer response.Body.Close()
			if byteCount, err := io.Copy(io.Discard, response.Body); err != nil || byteCount < 2*eventCount {
				return fmt.Errorf("status %d with %d bytes and the error %v", response.StatusCode, byteCount, err) //nolint:errorlint // err may be nil.
			}
			return nil
		})
	}
	expectMemoryWithinCap(t, cluster)
}
