// Package compat tests the Jaeger, Prometheus and Loki APIs on a real cluster,
// also with the real clients and a real Prometheus where those are on PATH.
package compat

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// The rider who is erased, and the one who stays. No error may hold either.
const erasedRider, retainedRider = "rider-erased", "rider-retained"

type object = map[string]any

// fixture is a cluster that holds the spans, log records and data points of the tests.
type fixture struct {
	cluster *harness.Cluster
	url     string
	// start is the time of the oldest record, a whole minute.
	start time.Time
}

func TestCompatibleAPIs(t *testing.T) {
	f := &fixture{cluster: harness.StartCluster(t, harness.Options{PartitionCount: 3, Config: "tenant_id: torvik\n"}), start: time.Now().Add(-30 * time.Minute).Truncate(time.Minute)}
	f.url = f.cluster.Nodes[0].HTTPURL
	f.sendSpans(t)
	f.sendLogs(t)
	metrics := f.sendMetrics(t)
	for signal, expectedCount := range map[client.Signal]int{client.SignalTraces: spanCount, client.SignalLogs: logCount, client.SignalMetrics: metrics.pointCount} {
		harness.WaitUntil(t, "the records are queryable", func() error {
			request := client.CountRequest{QueryRequest: client.QueryRequest{Selection: client.Selection{Signal: string(signal)}}}
			response := harness.Retry(t, func(ctx context.Context) (*client.CountResponse, error) {
				return f.cluster.Nodes[0].Client.Count(ctx, request)
			})
			if int(response.Count) != expectedCount {
				return fmt.Errorf("%d records of %s, expected %d", response.Count, signal, expectedCount)
			}
			return nil
		})
	}
	t.Run("Jaeger", f.testJaeger)
	t.Run("JaegerUI", f.testJaegerUI)
	t.Run("Loki", f.testLoki)
	t.Run("LokiContext", f.testLokiContext)
	t.Run("Prometheus", f.testPrometheus)
	t.Run("Promtool", f.testPromtool)
	t.Run("RealPrometheus", func(t *testing.T) { f.testAgainstPrometheus(t, metrics) })
	t.Run("Errors", f.testErrors)
	t.Run("Erasure", f.testErasure)
	t.Run("LokiPipelines", f.testLokiPipelines)
	t.Run("Parameters", f.testParameters)
	t.Run("DetectedLevels", f.testDetectedLevels)
	t.Run("FutureSpans", f.testFutureSpans)
	t.Run("LokiDifferences", f.testLokiDifferences)
}

func (f *fixture) send(t *testing.T, signal client.Signal, body []byte, err error) {
	t.Helper()
	if err == nil {
		_, err = f.cluster.Nodes[1].Send(client.Batch{Signal: signal, Body: body})
	}
	if err != nil {
		t.Fatal(err)
	}
}

// formatTime returns the time seconds after f.start in Unix seconds.
func (f *fixture) formatTime(seconds int) string { return fmt.Sprint(f.start.Unix() + int64(seconds)) }

// buildPath appends parameters, which alternate between name and value.
func buildPath(path string, parameters ...string) string {
	values := url.Values{}
	for index := 0; index < len(parameters); index += 2 {
		values.Add(parameters[index], parameters[index+1])
	}
	return path + "?" + values.Encode()
}

// sendRequest repeats a request while the connection fails or the answer is 503.
func sendRequest(t *testing.T, method, address, body string, header http.Header) (httpStatus int, reply string) {
	t.Helper()
	harness.WaitUntil(t, "the server answers", func() error {
		request, err := http.NewRequestWithContext(t.Context(), method, address, strings.NewReader(body))
		if err != nil {
			t.Fatal(err)
		}
		request.Header = header
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		if httpStatus, reply = response.StatusCode, string(content); httpStatus == http.StatusServiceUnavailable {
			return fmt.Errorf("503: %s", reply)
		}
		return err
	})
	return httpStatus, reply
}

func getBody(t *testing.T, address string) string {
	t.Helper()
	httpStatus, reply := sendRequest(t, http.MethodGet, address, "", http.Header{})
	if httpStatus != http.StatusOK {
		t.Fatalf("GET %s = %d: %s", address, httpStatus, reply)
	}
	return reply
}

// selectJSON decodes text and follows path: a string names a member, an int an
// element, and "*" maps the rest of the path over an array.
func selectJSON(t *testing.T, text string, path ...any) any {
	t.Helper()
	var value any
	if err := json.Unmarshal([]byte(text), &value); err != nil {
		t.Fatalf("decode %s: %v", text, err)
	}
	return followPath(value, path)
}

func followPath(value any, path []any) any {
	if len(path) == 0 {
		return value
	}
	elements, _ := value.([]any)
	if index, isIndex := path[0].(int); isIndex && index < len(elements) {
		return followPath(elements[index], path[1:])
	} else if path[0] == "*" {
		selected := []any{}
		for _, element := range elements {
			selected = append(selected, followPath(element, path[1:]))
		}
		return selected
	}
	members, _ := value.(object)
	return followPath(members[fmt.Sprint(path[0])], path[1:])
}

// expectJSON fails unless jsonPath selects expected from the answer to path.
func (f *fixture) expectJSON(t *testing.T, path, expected string, jsonPath ...any) {
	t.Helper()
	reply := getBody(t, f.url+path)
	if actual := selectJSON(t, reply, jsonPath...); !reflect.DeepEqual(actual, selectJSON(t, expected)) {
		encoded, _ := json.Marshal(actual)
		t.Errorf("GET %s: %v = %s, expected %s", path, jsonPath, encoded, expected)
	}
}

func (f *fixture) testErrors(t *testing.T) {
	buildPromQL := func(query string) string {
		return buildPath("/prometheus/api/v1/query", "query", query, "time", f.formatTime(300))
	}
	buildLogQL := func(query string) string { return buildPath("/loki/api/v1/query_range", "query", query) }
	for _, test := range []struct {
		path            string
		expectedStatus  int
		expectedMessage string
	}{
		{"/jaeger/api/traces/" + erasedRider, 400, "hexadecimal"},
		{"/jaeger/api/operations?service=dispatch&spanKind=" + erasedRider, 400, "kind must be one of"},
		{"/jaeger/api/traces?servcie=" + erasedRider, 400, "expected service"},
		{"/jaeger/api/traces?min_duration=1s", 400, "expected minDuration"},
		{"/prometheus/api/v1/labels?match=up", 400, "expected match[]"},
		{buildLogQL(`{a="b"}`) + "&limt=1", 400, "expected limit"},
		{buildLogQL(`{a="b"}`) + "&interval=1m", 400, "interval is not supported"},
		{"/jaeger/api/traces/99", 404, "trace not found"},
		{"/jaeger/api/v3/traces/99", 404, "httpCode"},
		{buildPath("/jaeger/api/traces", "tags", `{"user.id": `+erasedRider), 400, "JSON object"},
		{buildPath("/jaeger/api/traces", "minDuration", erasedRider), 400, "minDuration"},
		{buildPath("/jaeger/api/traces", "limit", "1001"), 400, "0 to 1000"},
		{buildPromQL(`up{user_id "` + erasedRider + `"}`), 400, "at byte 12"},
		{buildPromQL(`up{user_id=~"(` + erasedRider + `"}`), 400, "regexp"},
		{buildPromQL(`label_replace(vector(1), "a", "b", "c", "(` + erasedRider + `")`), 422, "label_replace"},
		{buildPromQL(`trip_distance_meters + on(job) trip_distance_meters`), 422, "duplicate series"},
		{buildPromQL(`bookings_total`), 422, "delta temporality"},
		{buildPromQL(`sum_over_time(bookings_total[5m:1m])`), 422, "delta temporality"},
		{buildPromQL(`irate(bookings_total[5m])`), 422, "delta temporality"},
		{buildPromQL(`sum_over_time(vector(1)[1y:1ms])`), 422, "100000 steps"},
		{buildPromQL(`sum_over_time(sum_over_time(vector(1)[1s:1ms])[1y:1d])`), 422, "100000 steps"},
		{buildPromQL(`sum_over_time(count_values("value", vector(time()))[1d:1s])`), 422, "count_values"},
		{buildPath("/prometheus/api/v1/query_range", "query", "1", "start", "0", "end", "20000", "step", "1"), 400, "11000 steps"},
		{buildPath("/prometheus/api/v1/series", "match[]", `{user_id=`+erasedRider+`}`), 400, "parse error"},
		{buildLogQL(`{user_id="` + erasedRider + `"} | unpack`), 400, "the stage unpack is not supported"},
		{buildLogQL(`{user_id=~"(` + erasedRider + `"}`), 400, "invalid regular expression"},
		{buildPath("/loki/api/v1/query_range", "query", `{a="b"}`, "start", erasedRider), 400, "start"},
	} {
		httpStatus, reply := sendRequest(t, http.MethodGet, f.url+test.path, "", http.Header{})
		if httpStatus != test.expectedStatus || !strings.Contains(reply, test.expectedMessage) || strings.Contains(reply, "rider") {
			t.Errorf("GET %s = %d %s, expected %d with %q and no rider", test.path, httpStatus, reply, test.expectedStatus, test.expectedMessage)
		}
	}
}

// testErasure must run last. Only the erased rider's records have a service,
// an operation, a key or a metric whose name holds "erased".
func (f *fixture) testErasure(t *testing.T) {
	start, end := f.formatTime(0), f.formatTime(600)
	paths := []string{
		"/jaeger/api/services", "/jaeger/api/services/dispatch/operations", "/jaeger/api/operations?service=dispatch",
		"/jaeger/api/traces?service=dispatch", "/jaeger/api/traces/1", "/jaeger/api/dependencies",
		buildPath("/jaeger/api/traces", "tags", `{"user.id": "`+erasedRider+`"}`),
		"/jaeger/api/v3/services", "/jaeger/api/v3/operations?service=dispatch", "/jaeger/api/v3/traces/1", "/jaeger/api/v3/traces?query.service_name=dispatch",

		buildPath("/prometheus/api/v1/query", "query", "trip_distance_meters", "time", end),
		buildPath("/prometheus/api/v1/query", "query", `{user_id="`+erasedRider+`"}`, "time", end),
		buildPath("/prometheus/api/v1/query", "query", "target_info", "time", end),
		buildPath("/prometheus/api/v1/query_range", "query", "sum by (user_id) (trip_distance_meters)", "start", start, "end", end, "step", "60"),
		"/prometheus/api/v1/labels", "/prometheus/api/v1/label/user_id/values", "/prometheus/api/v1/label/__name__/values",
		"/prometheus/api/v1/label/job/values", "/prometheus/api/v1/series?match[]=trip_distance_meters", "/prometheus/api/v1/metadata",

		buildPath("/loki/api/v1/query_range", "query", `{service_name="dispatch"}`),
		buildPath("/loki/api/v1/query_range", "query", `{user_id="`+erasedRider+`"}`),
		buildPath("/loki/api/v1/query_range", "query", `{service_name="dispatch"} |= "userId"`),
		buildPath("/loki/api/v1/query", "query", `sum by (user_id) (count_over_time({service_name=~".+"}[1h]))`),
		"/loki/api/v1/labels", "/loki/api/v1/label/user_id/values", "/loki/api/v1/label/service_name/values", "/loki/api/v1/series",
	}
	expectVisible := func(isVisible bool) {
		t.Helper()
		for _, node := range f.cluster.Nodes {
			for _, path := range paths {
				if reply := getBody(t, node.HTTPURL+path); strings.Contains(reply, "erased") != isVisible {
					t.Errorf("GET %s on %s: expected the erased rider to be visible = %t in %s", path, node.Name, isVisible, reply)
				}
			}
		}
	}
	// Only the first node is known to have read every record.
	for _, node := range f.cluster.Nodes[1:] {
		harness.WaitUntil(t, "every node lists the rider", func() error {
			for _, path := range paths {
				if _, reply := sendRequest(t, http.MethodGet, node.HTTPURL+path, "", http.Header{}); !strings.Contains(reply, "erased") {
					return fmt.Errorf("GET %s = %s", path, reply)
				}
			}
			return nil
		})
	}
	expectVisible(true)

	api := f.cluster.Nodes[2].Client
	request := client.ErasureRequest{Subjects: []client.Subject{{Key: "user.id", Value: erasedRider}}, IdempotencyKey: "erasure"}
	erasureID := harness.Retry(t, func(ctx context.Context) (*client.Erasure, error) { return api.FileErasure(ctx, request) }).ID
	expectVisible(false)
	harness.WaitUntil(t, "the erasure is completed", func() error {
		erasure := harness.Retry(t, func(ctx context.Context) (*client.Erasure, error) { return api.GetErasure(ctx, erasureID) })
		if erasure.State != client.ErasureCompleted {
			return fmt.Errorf("the erasure is %s: %s", erasure.State, erasure.Reason)
		}
		return nil
	})
	expectVisible(false)

	// The span "match driver" names nobody, so it is linked to both riders of the trace.
	f.expectJSON(t, "/jaeger/api/traces/1", `["POST /rides"]`, "data", 0, "spans", "*", "operationName")
	f.expectJSON(t, "/prometheus/api/v1/label/user_id/values", `["`+retainedRider+`"]`, "data")
	f.expectJSON(t, "/loki/api/v1/label/user_id/values", `["`+retainedRider+`"]`, "data")
}
