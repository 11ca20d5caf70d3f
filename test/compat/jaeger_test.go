package compat

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/test/harness"
)

// spanCount is the 4 spans of trace 1, the 30 of trace 2 and one with no service.
const spanCount = 35

func (f *fixture) sendSpans(t *testing.T) {
	traces := ptrace.NewTraces()
	addSpan := func(service, name string, traceID, spanID, parentID byte, offset, duration time.Duration) ptrace.Span {
		group := traces.ResourceSpans().AppendEmpty()
		if service != "" {
			group.Resource().Attributes().PutStr("service.name", service)
			group.Resource().Attributes().PutStr("host.name", "host-1")
		}
		scope := group.ScopeSpans().AppendEmpty()
		scope.Scope().SetName("rides")
		span := scope.Spans().AppendEmpty()
		span.SetName(name)
		span.SetTraceID(pcommon.TraceID{15: traceID})
		span.SetSpanID(pcommon.SpanID{7: spanID})
		span.SetParentSpanID(pcommon.SpanID{7: parentID})
		span.SetKind(ptrace.SpanKindServer)
		span.SetStartTimestamp(pcommon.NewTimestampFromTime(f.start.Add(offset)))
		span.SetEndTimestamp(pcommon.NewTimestampFromTime(f.start.Add(offset + duration)))
		return span
	}
	addSpan("gateway", "POST /rides", 1, 1, 0, 0, 300*time.Millisecond).Attributes().PutStr("user.id", retainedRider)
	match := addSpan("dispatch", "match driver", 1, 2, 1, 20*time.Millisecond, 150*time.Millisecond)
	match.SetKind(ptrace.SpanKindClient)
	match.Attributes().PutInt("http.status_code", 504)
	match.Attributes().PutInt("large", 1<<60)
	match.Status().SetCode(ptrace.StatusCodeError)
	match.Status().SetMessage("timeout")
	event := match.Events().AppendEmpty()
	event.SetName("retry")
	event.SetTimestamp(match.StartTimestamp())
	event.Attributes().PutDouble("delay", 0.5)
	link := match.Links().AppendEmpty()
	link.SetTraceID(pcommon.TraceID{15: 2})
	link.SetSpanID(pcommon.SpanID{7: 1})
	addSpan("dispatch", "erased operation", 1, 3, 2, 40*time.Millisecond, 60*time.Millisecond).Attributes().PutStr("user.id", erasedRider)
	addSpan("erased-phone", "tap", 1, 4, 1, 180*time.Millisecond, 90*time.Millisecond).Attributes().PutStr("enduser.id", erasedRider)
	for index := range 30 {
		addSpan("dispatch", "poll", 2, byte(1+index), 0, time.Minute+time.Duration(index)*time.Millisecond, time.Millisecond)
	}
	addSpan("", "orphan", 3, 1, 0, 2*time.Minute, time.Second)
	body, err := (&ptrace.ProtoMarshaler{}).MarshalTraces(traces)
	f.send(t, client.SignalTraces, body, err)
}

func formatTraceID(id int) string { return fmt.Sprintf(`"%032x"`, id) }

func (f *fixture) testJaeger(t *testing.T) {
	const services = `["OTLPResourceNoServiceName", "dispatch", "erased-phone", "gateway"]`
	f.expectJSON(t, "/jaeger/api/services", services, "data")
	f.expectJSON(t, "/jaeger/api/v3/services", services, "services")
	f.expectJSON(t, "/jaeger/api/services/dispatch/operations", `["erased operation", "match driver", "poll"]`, "data")
	f.expectJSON(t, "/jaeger/api/services/unknown/operations", `[]`, "data")
	f.expectJSON(t, "/jaeger/api/v3/operations?service=dispatch&span_kind=client", `[{"name": "match driver", "spanKind": "client"}]`, "operations")
	f.expectJSON(t, "/jaeger/api/dependencies",
		`[{"parent": "gateway", "child": "dispatch", "callCount": 1}, {"parent": "gateway", "child": "erased-phone", "callCount": 1}]`, "data")
	f.expectJSON(t, "/jaeger/api/traces/1", `{"serviceName": "dispatch", "tags": [{"key": "host.name", "type": "string", "value": "host-1"}]}`, "data", 0, "processes", "p2")
	f.expectJSON(t, "/jaeger/api/traces/1", fmt.Sprintf(`{
		"traceID": %[1]s, "spanID": "0000000000000002", "operationName": "match driver", "processID": "p2", "startTime": %[3]d, "duration": 150000,
		"references": [{"refType": "CHILD_OF", "traceID": %[1]s, "spanID": "0000000000000001"}, {"refType": "FOLLOWS_FROM", "traceID": %[2]s, "spanID": "0000000000000001"}],
		"tags": [{"key": "http.status_code", "type": "int64", "value": 504}, {"key": "large", "type": "int64", "value": "1152921504606846976"},
			{"key": "otel.scope.name", "type": "string", "value": "rides"}, {"key": "span.kind", "type": "string", "value": "client"},
			{"key": "otel.status_code", "type": "string", "value": "ERROR"}, {"key": "error", "type": "bool", "value": true},
			{"key": "otel.status_description", "type": "string", "value": "timeout"}],
		"logs": [{"timestamp": %[3]d, "fields": [{"key": "event", "type": "string", "value": "retry"}, {"key": "delay", "type": "float64", "value": 0.5}]}]
	}`, formatTraceID(1), formatTraceID(2), f.start.UnixMicro()+20_000), "data", 0, "spans", 1)
	f.expectJSON(t, "/jaeger/api/v3/traces/3", `["orphan"]`, "result", "resourceSpans", 0, "scopeSpans", 0, "spans", "*", "name")
	f.expectJSON(t, buildPath("/jaeger/api/v3/traces", "query.serviceName", "dispatch", "query.durationMin", "0.1s", "query.startTimeMin", f.start.Format(time.RFC3339)),
		formatTraceID(1), "result", "resourceSpans", 0, "scopeSpans", 0, "spans", 0, "traceId")

	for _, test := range []struct {
		parameters  []string
		expectedIDs []int
	}{
		{[]string{"service", "dispatch"}, []int{2, 1}},
		{[]string{"service", "dispatch", "limit", "1"}, []int{2}},
		// The first pages of spans all belong to trace 2.
		{[]string{"service", "dispatch", "limit", "2"}, []int{2, 1}},
		{[]string{"service", "OTLPResourceNoServiceName"}, []int{3}},
		{[]string{"service", "dispatch", "operation", "poll"}, []int{2}},
		{[]string{"service", "dispatch", "minDuration", "150ms"}, []int{1}},
		{[]string{"service", "dispatch", "minDuration", "150001us"}, nil},
		{[]string{"service", "dispatch", "maxDuration", "1ms"}, []int{2}},
		{[]string{"service", "dispatch", "end", fmt.Sprint(f.start.UnixMicro() + 20_000)}, []int{1}},
		{[]string{"service", "dispatch", "start", fmt.Sprint(f.start.UnixMicro() + 40_001)}, []int{2}},
		{[]string{"tags", `{"error": "true", "http.status_code": "504", "span.kind": "client", "otel.status_code": "ERROR"}`}, []int{1}},
		{[]string{"tags", `{"otel.scope.name": "rides", "otel.status_description": "timeout", "event": "retry", "delay": "0.5"}`}, []int{1}},
		{[]string{"tags", `{"host.name": "host-1"}`}, []int{2, 1}},
		{[]string{"service", "gateway", "tag", "user.id:" + retainedRider}, []int{1}},
		{[]string{"service", "dispatch", "tag", "user.id:" + retainedRider}, nil},
		{[]string{"traceID", "3", "traceID", "1", "traceID", "99"}, []int{3, 1}},
	} {
		var expected []string
		for _, id := range test.expectedIDs {
			expected = append(expected, formatTraceID(id))
		}
		f.expectJSON(t, buildPath("/jaeger/api/traces", test.parameters...), "["+strings.Join(expected, ",")+"]", "data", "*", "traceID")
	}
}

// testJaegerUI takes the pages from jaeger-query, whose own store is empty, and /api from the cluster.
func (f *fixture) testJaegerUI(t *testing.T) {
	jaegerPath, chromiumPath := harness.FindProgram(t, "jaeger-query"), harness.FindProgram(t, "chromium")
	port := harness.ReservePorts(t, 3)
	formatAddress := func(index int) string { return fmt.Sprintf("127.0.0.1:%d", port+index) }
	harness.StartProgram(t, "env", "SPAN_STORAGE_TYPE=memory", "JAEGER_DISABLED=true", jaegerPath, "--query.base-path=/jaeger",
		"--query.http-server.host-port="+formatAddress(0), "--query.grpc-server.host-port="+formatAddress(1), "--admin.http.host-port="+formatAddress(2))
	getBody(t, "http://"+formatAddress(0)+"/jaeger/")
	mux := http.NewServeMux()
	mux.Handle("/", httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: formatAddress(0)}))
	mux.Handle("/jaeger/api/", httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: strings.TrimPrefix(f.url, "http://")}))
	proxy := httptest.NewServer(mux)
	defer proxy.Close()

	for name, page := range map[string]struct {
		path          string
		expectedTexts []string
	}{
		"trace":  {"/jaeger/trace/" + strings.Trim(formatTraceID(1), `"`), []string{"POST /rides", "match driver", "150ms"}},
		"search": {"/jaeger/search?service=dispatch&lookback=1h&limit=20", []string{"2 Traces", "gateway: POST /rides", "1 Error"}},
	} {
		arguments := []string{
			"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
			"--disable-sync", "--user-data-dir=" + t.TempDir(), "--window-size=1400,800", "--virtual-time-budget=20000", "--dump-dom",
		}
		if os.Geteuid() == 0 {
			arguments = append(arguments, "--no-sandbox")
		}
		if directory := os.Getenv("TOMBLINE_SCREENSHOT_DIR"); directory != "" {
			arguments = append(arguments, "--screenshot="+directory+"/jaeger-"+name+".png")
		}
		document, err := exec.CommandContext(t.Context(), chromiumPath, append(arguments, proxy.URL+page.path)...).Output()
		if err != nil {
			t.Fatalf("run chromium: %v", err)
		}
		// The UI puts each word of a title in an element of its own.
		document = regexp.MustCompile("<[^>]*>").ReplaceAll(document, nil)
		for _, text := range page.expectedTexts {
			if !strings.Contains(string(document), text) {
				t.Errorf("the page %s lacks %q", page.path, text)
			}
		}
	}
}
