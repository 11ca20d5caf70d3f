package compat

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

const expansionSeriesCount = 90

// Each request is small and within the limits of its text, but expands to much memory or time.
func TestExpansionOfRequestsIsBounded(t *testing.T) {
	harness.SkipUnlessSlow(t)
	f := &fixture{
		cluster: harness.StartCluster(t, harness.Options{PartitionCount: 1, Environment: []string{"GOMAXPROCS=1", "GOMEMLIMIT=600MiB"}}),
		start:   time.Now().Add(-time.Minute).Truncate(time.Second),
	}
	f.url = f.cluster.Nodes[0].HTTPURL
	f.sendExpandingRecords(t)
	t.Run("Labels", f.testLabelExpansion)
	t.Run("RangeFunction", f.testRangeFunctionTimeout)
	t.Run("LineFields", f.testLineFieldExpansion)
	t.Run("UnreadAnswers", f.testUnreadAnswers)
	t.Run("UnreadLines", f.testUnreadLines)
	t.Run("Regex", f.testSlowRegex)
}

func (f *fixture) sendExpandingRecords(t *testing.T) {
	logs, metrics, timestamp := plog.NewLogs(), pmetric.NewMetrics(), pcommon.NewTimestampFromTime(f.start)
	addLine := func(service, line string) {
		group := logs.ResourceLogs().AppendEmpty()
		group.Resource().Attributes().PutStr("service.name", service)
		logRecord := group.ScopeLogs().AppendEmpty().LogRecords().AppendEmpty()
		logRecord.SetTimestamp(timestamp)
		logRecord.Body().SetStr(line)
	}
	points := addMetric(metrics.ResourceMetrics().AppendEmpty().ScopeMetrics().AppendEmpty().Metrics(), "queue", "").SetEmptyGauge().DataPoints()
	for index := range expansionSeriesCount {
		addLine(fmt.Sprint("service-", index), "started")
		point := points.AppendEmpty()
		point.SetTimestamp(timestamp)
		point.SetIntValue(1)
		point.Attributes().PutStr("pod", fmt.Sprintf("trips-%04d", index))
	}
	addLine("nested", `{"`+strings.Repeat("k", 50_000)+`":{`+strings.Repeat(`"a":1,`, 1000)+`"b":2}}`)
	addLine("dumps", strings.Repeat("\x00", 9<<20))
	addLine("uploads", strings.Repeat("x", 4<<20))
	body, err := (&pmetric.ProtoMarshaler{}).MarshalMetrics(metrics)
	f.send(t, client.SignalMetrics, body, err)
	body, err = (&plog.ProtoMarshaler{}).MarshalLogs(logs)
	f.send(t, client.SignalLogs, body, err)
	harness.WaitUntil(t, "the records are queryable", func() error {
		if reply := getBody(t, f.url+buildPath("/loki/api/v1/label/service_name/values")); !strings.Contains(reply, "uploads") {
			return fmt.Errorf("services = %s", reply)
		}
		return nil
	})
}

func (f *fixture) testLabelExpansion(t *testing.T) {
	nestCalls := func(format, query string, depth int) string {
		for range depth {
			query = fmt.Sprintf(format, query)
		}
		return query
	}
	repeatByReplace := `label_replace(%s, "pod", "` + strings.Repeat("$1", 12) + `", "pod", "(.*)")`
	repeatByJoin := `label_join(%s, "pod", ""` + strings.Repeat(`, "pod"`, 12) + `)`
	largeSeries := nestCalls(repeatByJoin, `label_replace(vector(1), "pod", "0123456789", "", "")`, 5)
	for name, test := range map[string]struct {
		query          string
		expectedStatus int
	}{
		"label_replace":              {nestCalls(repeatByReplace, "queue", 5), http.StatusUnprocessableEntity},
		"label_join":                 {nestCalls(repeatByJoin, "queue", 5), http.StatusUnprocessableEntity},
		"group_left":                 {"queue * on() group_left(pod) " + largeSeries + ` > 0 or queue`, http.StatusUnprocessableEntity},
		"group_right after subquery": {`last_over_time(label_join(` + largeSeries + `, "copy", "", "pod")[1m:1s]) * on() group_right(copy) queue`, http.StatusUnprocessableEntity},
		"slow regular expression":    {`label_replace(` + largeSeries + `, "copy", "", "pod", ".*[0-9]{500}")`, http.StatusUnprocessableEntity},
		"one large series":           {largeSeries, http.StatusOK},
		"few repetitions":            {nestCalls(repeatByReplace, "queue", 2), http.StatusOK},
		"many calls":                 {nestCalls(`label_replace(%s, "pod", "a$1", "pod", "(.*)")`, "queue", 200), http.StatusOK},
	} {
		httpStatus, reply := sendRequest(t, http.MethodGet, f.url+buildPath("/prometheus/api/v1/query", "query", "count("+test.query+")"), "", http.Header{})
		if httpStatus != test.expectedStatus || httpStatus != http.StatusOK && !strings.Contains(reply, "can exceed") {
			t.Errorf("%s: status = %d, expected %d: %.200s", name, httpStatus, test.expectedStatus, reply)
		}
	}
}

// startRequest returns the HTTP status, and leaves the body unread until ctx ends.
func startRequest(ctx context.Context, t *testing.T, address string) int {
	return startRequestWithBody(ctx, t, http.MethodGet, address, "")
}

func startRequestWithBody(ctx context.Context, t *testing.T, method, address, body string) int {
	request, err := http.NewRequestWithContext(ctx, method, address, strings.NewReader(body))
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	return response.StatusCode
}

func (f *fixture) testRangeFunctionTimeout(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	httpStatus := startRequest(ctx, t, f.url+buildPath("/prometheus/api/v1/query_range", "query", "quantile_over_time(0.5, sin(vector(time()))[80000s:1s])",
		"start", f.formatTime(0), "end", f.formatTime(10_000), "step", "1", "timeout", "500ms"))
	if httpStatus != http.StatusServiceUnavailable {
		t.Fatalf("status = %d, expected 503 after the timeout", httpStatus)
	}
}

func (f *fixture) testLineFieldExpansion(t *testing.T) {
	httpStatus, reply := sendRequest(t, http.MethodGet, f.url+buildPath("/loki/api/v1/query_range", "query", `{service_name="nested"} | json`), "", http.Header{})
	if httpStatus != http.StatusUnprocessableEntity {
		t.Fatalf("status = %d, expected 422: %.200s", httpStatus, reply)
	}
}

// Each answer holds 15 MB of points until its client has read it.
func (f *fixture) testUnreadAnswers(t *testing.T) {
	for _, path := range []string{
		buildPath("/loki/api/v1/query_range", "query", `sum by (service_name) (rate({service_name=~"service.+"}[1d]))`, "start", f.formatTime(0), "end", f.formatTime(10_000), "step", "1"),
		buildPath("/prometheus/api/v1/query_range", "query", "last_over_time(queue[1d])", "start", f.formatTime(0), "end", f.formatTime(10_000), "step", "1"),
	} {
		ctx, cancel := context.WithCancel(t.Context())
		const maxAnswerCount = 7
		answerCount := 0
		for answerCount < maxAnswerCount && startRequest(ctx, t, f.url+path) == http.StatusOK {
			answerCount++
		}
		if cancel(); answerCount == maxAnswerCount {
			t.Errorf("GET %s: %d unread answers, expected a 503 before that", path, answerCount)
		}
		if reply := getBody(t, f.url+path); strings.Count(reply, `"]`) != expansionSeriesCount*10_001 || !json.Valid([]byte(reply)) {
			t.Errorf("GET %s: %d points, expected valid JSON with %d", path, strings.Count(reply, `"]`), expansionSeriesCount*10_001)
		}
	}
}

// The charge of a search lasts until its answer is sent, and includes the escapes of its JSON.
func (f *fixture) testUnreadLines(t *testing.T) {
	const searchBody = `{"signal":"logs","filters":[{"key":"service.name","op":"eq","value":"dumps"}]}`
	for _, test := range []struct{ method, path, body string }{
		{http.MethodGet, buildPath("/loki/api/v1/query_range", "query", `{service_name="dumps"}`), ""},
		{http.MethodPost, "/api/v1/query", searchBody},
	} {
		if httpStatus, reply := sendRequest(t, test.method, f.url+test.path, test.body, http.Header{}); httpStatus != http.StatusOK || strings.Count(reply, `\u0000`) != 9<<20 {
			t.Fatalf("%s: status %d with %d bytes, expected the whole line", test.path, httpStatus, len(reply))
		}
		ctx, cancel := context.WithCancel(t.Context())
		const maxAnswerCount = 3
		answerCount := 0
		for answerCount < maxAnswerCount && startRequestWithBody(ctx, t, test.method, f.url+test.path, test.body) == http.StatusOK {
			answerCount++
		}
		if cancel(); answerCount == maxAnswerCount {
			t.Errorf("%s: %d unread answers, expected a 503 before that", test.path, answerCount)
		}
	}
}

func (f *fixture) testSlowRegex(t *testing.T) {
	// The match takes minutes on the only worker of each replica.
	slowContext, cancelSlow := context.WithCancel(t.Context())
	slowDone := make(chan struct{})
	go func() {
		defer close(slowDone)
		filters := []client.Filter{{Key: "body", Op: "regex", Value: strings.Repeat("[a-z]{1000}", 5) + "[=+]{2}"}}
		_, _ = f.cluster.Nodes[0].Client.Count(slowContext, client.CountRequest{QueryRequest: client.QueryRequest{Selection: client.Selection{Signal: "logs", Filters: filters}}})
	}()
	defer func() { cancelSlow(); <-slowDone }()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	for started := time.Now(); time.Since(started) < time.Second; {
		if httpStatus := startRequest(ctx, t, f.url+buildPath("/loki/api/v1/query_range", "query", `{service_name="service-1"}`)); httpStatus != http.StatusOK {
			t.Fatalf("status of a search beside the slow count = %d, expected 200", httpStatus)
		}
	}
}
