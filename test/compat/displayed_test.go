package compat

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// formatAttributes returns OTLP JSON attributes. members alternates between a key and the members of its AnyValue.
func formatAttributes(members ...string) string {
	var attributes []string
	for pair := range slices.Chunk(members, 2) {
		attributes = append(attributes, fmt.Sprintf(`{"key":%q,"value":{%s}}`, pair[0], pair[1]))
	}
	return "[" + strings.Join(attributes, ",") + "]"
}

// sendJSON sends the records or metrics in children as the service, and waits for their recordCount records.
func (f *fixture) sendJSON(t *testing.T, signal client.Signal, service, children string, recordCount int) {
	t.Helper()
	names := map[client.Signal][3]string{
		client.SignalTraces: {"Spans", "spans"}, client.SignalLogs: {"Logs", "logRecords"}, client.SignalMetrics: {"Metrics", "metrics"},
	}[signal]
	resource := formatAttributes("service.name", fmt.Sprintf(`"stringValue":%q`, service), "host.name", `"stringValue":"web-1"`)
	body := fmt.Sprintf(`{"resource%s":[{"resource":{"attributes":%s},"scope%[1]s":[{"scope":{"name":"library"},%[3]q:[%[4]s]}]}]}`, names[0], resource, names[1], children)
	if code, reply := sendRequest(t, http.MethodPost, f.url+"/v1/"+string(signal), body, http.Header{"Content-Type": {"application/json"}}); code != http.StatusOK {
		t.Fatalf("ingest = %d: %s", code, reply)
	}
	selection := client.Selection{Signal: string(signal), Filters: []client.Filter{{Key: "service.name", Op: "eq", Value: service}}}
	harness.WaitUntil(t, "the records are queryable", func() error {
		response, err := f.cluster.Nodes[0].Client.Count(t.Context(), client.CountRequest{QueryRequest: client.QueryRequest{Selection: selection}})
		if err == nil && int(response.Count) != recordCount {
			err = fmt.Errorf("count = %d, expected %d", response.Count, recordCount)
		}
		return err
	})
}

func TestCompatibleAPIsFindWhatTheyDisplay(t *testing.T) {
	f := &fixture{cluster: harness.StartCluster(t, harness.Options{PartitionCount: 1, Config: "cut_interval: 200ms\n"}), start: time.Now().Add(-30 * time.Minute).Truncate(time.Minute)}
	f.url = f.cluster.Nodes[0].HTTPURL
	t.Run("JaegerTags", f.testDisplayedTags)
	t.Run("JaegerIndexedKeys", f.testIndexedKeysAsTags)
	t.Run("JaegerSubjectKeys", f.testDisplayedSubjectTags)
	t.Run("JaegerTextIDs", f.testTextIDsThatResembleOtherTypes)
	t.Run("JaegerIntegerService", f.testIntegerService)
	t.Run("LokiLabels", f.testDisplayedLabels)
	t.Run("LokiNumbers", f.testLongNumbersAndInvalidJSON)
	t.Run("StartZero", f.testListingsFromTimeZero)
	t.Run("MixedTemporality", f.testMixedTemporality)
	t.Run("LabelText", f.testLabelText)
}

func (f *fixture) testIntegerService(t *testing.T) {
	body := fmt.Sprintf(`{"resourceSpans":[{"resource":{"attributes":%s},"scopeSpans":[{"spans":[{"traceId":%s,"spanId":"0000000000000001","name":"poll","startTimeUnixNano":%d}]}]}]}`,
		formatAttributes("service.name", `"intValue":4711`), formatTraceID(0x4711), f.start.UnixNano())
	if code, reply := sendRequest(t, http.MethodPost, f.url+"/v1/traces", body, http.Header{"Content-Type": {"application/json"}}); code != http.StatusOK {
		t.Fatalf("ingest = %d: %s", code, reply)
	}
	harness.WaitUntil(t, "the service is listed", func() error {
		if reply := getBody(t, f.url+"/jaeger/api/services"); !strings.Contains(reply, `"4711"`) {
			return fmt.Errorf("the services are %s, expected 4711", reply)
		}
		return nil
	})
	f.expectJSON(t, "/jaeger/api/services/4711/operations", `["poll"]`, "data")
	f.expectJSON(t, "/jaeger/api/traces?service=4711", `["poll"]`, "data", 0, "spans", "*", "operationName")
}

func (f *fixture) testDisplayedTags(t *testing.T) {
	attributes := formatAttributes("error", `"boolValue":true`, "span.kind", `"stringValue":"custom"`, "otel.status_code", `"stringValue":"OK"`,
		"accept", `"arrayValue":{"values":[{"stringValue":"text/html"}]}`, "host.name", `"stringValue":"db-1"`, "attempt", `"intValue":3`,
		"attempt", `"intValue":4`, "ratio", `"doubleValue":"NaN"`, "event", `"stringValue":"own"`, "otel.scope.name", `"stringValue":"own"`)
	events := `[{"name":"retry","attributes":` + formatAttributes("attempt", `"intValue":1`, "host.name", `"stringValue":"db-2"`) + `}]`
	f.sendJSON(t, client.SignalTraces, "tags", fmt.Sprintf(`{"traceId":%s,"spanId":"0000000000000001","kind":2,"startTimeUnixNano":%d,"attributes":%s,"events":%s},
		{"traceId":%s,"spanId":"0000000000000002","startTimeUnixNano":%[2]d}`, formatTraceID(1), f.start.UnixNano(), attributes, events, formatTraceID(2)), 2)
	reply := getBody(t, f.url+"/jaeger/api/traces/1")
	tags := slices.Concat(selectJSON(t, reply, "data", 0, "spans", 0, "tags").([]any), selectJSON(t, reply, "data", 0, "spans", 0, "logs", 0, "fields").([]any),
		selectJSON(t, reply, "data", 0, "processes", "p1", "tags").([]any))
	if len(tags) != 16 {
		t.Fatalf("the span displays %d tags, expected 16: %s", len(tags), reply)
	}
	for _, tag := range tags {
		text, expected := fmt.Sprint(tag.(object)["key"], ":", tag.(object)["value"]), []string{formatTraceID(1)}
		if text == "host.name:web-1" || text == "otel.scope.name:library" {
			expected = append(expected, formatTraceID(2))
		}
		var actual []string
		for _, id := range selectJSON(t, getBody(t, f.url+buildPath("/jaeger/api/traces", "service", "tags", "tag", text)), "data", "*", "traceID").([]any) {
			actual = append(actual, fmt.Sprintf("%q", id))
		}
		if slices.Sort(actual); !slices.Equal(actual, expected) {
			t.Errorf("the tag %s finds %v, expected %v", text, actual, expected)
		}
	}
	f.expectJSON(t, buildPath("/jaeger/api/traces", "service", "tags", "tag", "attempt:2"), `[]`, "data", "*", "traceID")
}

func (f *fixture) testDisplayedSubjectTags(t *testing.T) {
	values := []string{
		`"arrayValue":{"values":[{"stringValue":"r-1000050"}]}`, `"kvlistValue":{"values":[{"key":"id","value":{"intValue":7}}]}`,
		`"bytesValue":"fJ5meXQlQN6US+B/wfkK5w=="`, `"bytesValue":"UH8fd7z4bNeZQ5AR"`, `"bytesValue":"ci0xMDAwMDUx"`, `"doubleValue":-0.0`, `"doubleValue":"Infinity"`,
		`"stringValue":"Kq3vZx91Lm4T"`,
	}
	var spans []string
	for index, value := range values {
		spans = append(spans, fmt.Sprintf(`{"traceId":%s,"spanId":"0000000000000001","startTimeUnixNano":%d,"endTimeUnixNano":%d,"attributes":%s}`,
			formatTraceID(100+index), f.start.UnixNano(), f.start.UnixNano()+1_500_999, formatAttributes("session.id", value)))
	}
	f.sendJSON(t, client.SignalTraces, "subjects", strings.Join(spans, ","), len(spans))
	for index := range values {
		traceID := formatTraceID(100 + index)
		tag := selectJSON(t, getBody(t, f.url+"/jaeger/api/traces/"+strings.Trim(traceID, `"`)), "data", 0, "spans", 0, "tags", 0).(object)
		f.expectJSON(t, buildPath("/jaeger/api/traces", "service", "subjects", "tag", fmt.Sprint(tag["key"], ":", tag["value"]), "maxDuration", "1500us"),
			"["+traceID+"]", "data", "*", "traceID")
	}
}

// Such an ID is a lookup like any other, which also finds an alias. Newer spans have higher trace IDs.
func (f *fixture) testTextIDsThatResembleOtherTypes(t *testing.T) {
	const base64ID, bracedID = "dGVzdHVzZXIx9w==", "{6F9619FF-8B86-D011-B42D-00C04FC964FF}"
	var spans []string
	for index, attribute := range [][3]string{
		{"user.id", "stringValue", base64ID}, {"user.id", "bytesValue", base64ID}, {"enduser.id", "stringValue", base64ID},
		{"user.id", "stringValue", bracedID}, {"enduser.id", "stringValue", bracedID},
	} {
		spans = append(spans, fmt.Sprintf(`{"traceId":%s,"spanId":"0000000000000001","startTimeUnixNano":%d,"attributes":%s}`,
			formatTraceID(200+index), f.start.UnixNano()+int64(index), formatAttributes(attribute[0], fmt.Sprintf("%q:%q", attribute[1], attribute[2]))))
	}
	f.sendJSON(t, client.SignalTraces, "texts", strings.Join(spans, ","), len(spans))
	expectTraces := func(value, limit string, numbers ...int) {
		var traceIDs []string
		for _, number := range numbers {
			traceIDs = append(traceIDs, formatTraceID(number))
		}
		f.expectJSON(t, buildPath("/jaeger/api/traces", "service", "texts", "tag", "user.id:"+value, "limit", limit), "["+strings.Join(traceIDs, ",")+"]", "data", "*", "traceID")
	}
	expectTraces(base64ID, "20", 202, 201, 200)
	expectTraces(base64ID, "2", 202, 201)
	expectTraces(bracedID, "20", 204, 203)
}

func (f *fixture) testIndexedKeysAsTags(t *testing.T) {
	events := `[{"attributes":` + formatAttributes("service.name", `"stringValue":"callee"`) + `}]`
	f.sendJSON(t, client.SignalTraces, "caller", fmt.Sprintf(`{"traceId":%s,"spanId":"0000000000000003","startTimeUnixNano":%d,"attributes":%s,"events":%s},
		{"traceId":%s,"spanId":"0000000000000004","startTimeUnixNano":%d}`, formatTraceID(3), f.start.UnixNano(),
		formatAttributes("user.id", `"stringValue":""`, "city", `"stringValue":"oslo"`), events, formatTraceID(4), f.start.Add(-time.Second).UnixNano()), 2)
	for tag, expected := range map[string]string{
		"service.name:callee": formatTraceID(3), "service.name:caller": formatTraceID(3) + "," + formatTraceID(4), "user.id:": formatTraceID(3), "user.id: ": "",
	} {
		t.Run(tag, func(t *testing.T) {
			f.expectJSON(t, buildPath("/jaeger/api/traces", "tag", tag), "["+expected+"]", "data", "*", "traceID")
			f.expectJSON(t, buildPath("/jaeger/api/traces", "service", "caller", "tag", tag), "["+expected+"]", "data", "*", "traceID")
		})
	}
	for parameter, expectedCode := range map[[2]string]int{
		{"query.attributes", `{"city":"oslo"}`}: http.StatusOK, {"query.attributes", `{"city":"rome"}`}: http.StatusNotFound,
		{"query.attributes[city]", "oslo"}: http.StatusOK, {"query.attributes[city]", "rome"}: http.StatusNotFound,
		{"query.attributes.city", "rome"}: http.StatusBadRequest, {"query.attributes[city", "rome"}: http.StatusBadRequest,
	} {
		code, reply := sendRequest(t, http.MethodGet, f.url+buildPath("/jaeger/api/v3/traces", "query.service_name", "caller", parameter[0], parameter[1]), "", http.Header{})
		if code != expectedCode || strings.Contains(reply, formatTraceID(4)) {
			t.Errorf("%s gives %d %.80s, expected %d without trace 4", parameter, code, reply, expectedCode)
		}
	}
}

func (f *fixture) testDisplayedLabels(t *testing.T) {
	f.sendJSON(t, client.SignalLogs, "labels", fmt.Sprintf(`{"timeUnixNano":%d,"traceId":%s,"spanId":"0000000000000001","severityText":"Info","eventName":"paid","attributes":%s}`,
		f.start.UnixNano(), formatTraceID(1), formatAttributes("host.name", `"stringValue":"db-1"`, "trace_id", `"stringValue":"other"`)), 1)
	f.expectJSON(t, buildPath("/loki/api/v1/labels", "query", `{service_name="labels"}`), `["detected_level", "event_name", "host_name", "host_name_extracted",
		"scope_name", "service_name", "severity_text", "span_id", "trace_id", "trace_id_extracted"]`, "data")
}

func (f *fixture) testLongNumbersAndInvalidJSON(t *testing.T) {
	lines := []string{`{"order_id":1234567890123456789,"delay":"-2s"}`, `{"state":failed,"status":500}`, `{"trip":{"state":failed},"status":500}`}
	var records []string
	for index, line := range lines {
		records = append(records, fmt.Sprintf(`{"timeUnixNano":%d,"body":{"stringValue":%q}}`, f.start.UnixNano()+int64(index), line))
	}
	f.sendJSON(t, client.SignalLogs, "orders", strings.Join(records, ","), len(lines))
	for filter, expectedCount := range map[string]int{
		"order_id = 1234567890123456789": 1, "order_id >= 1234567890123456789": 1, "order_id != 1234567890123456789": 0,
		"order_id > -1234567890123456789": 1, "delay < -1s": 1, `__error__="JSONParserErr"`: 2, `__error__=""`: 1,
	} {
		reply := getBody(t, f.url+buildPath("/loki/api/v1/query_range", "query", `{service_name="orders"} | json | `+filter))
		lineCount := 0
		for _, values := range selectJSON(t, reply, "data", "result", "*", "values").([]any) {
			lineCount += len(values.([]any))
		}
		if lineCount != expectedCount {
			t.Errorf("%s selects %d lines, expected %d", filter, lineCount, expectedCount)
		}
	}
}

func (f *fixture) testListingsFromTimeZero(t *testing.T) {
	for service, instant := range map[string]time.Time{"old": f.start.Add(-72 * time.Hour), "recent": f.start} {
		f.sendJSON(t, client.SignalLogs, service, fmt.Sprintf(`{"timeUnixNano":%d}`, instant.UnixNano()), 1)
		f.sendJSON(t, client.SignalMetrics, service, fmt.Sprintf(`{"name":"up","gauge":{"dataPoints":[{"timeUnixNano":%d,"asInt":1}]}}`, instant.UnixNano()), 1)
	}
	for _, path := range []string{buildPath("/loki/api/v1/label/service_name/values", "query", `{service_name=~"old|recent"}`), buildPath("/prometheus/api/v1/label/job/values", "match[]", "up")} {
		f.expectJSON(t, path, `["recent"]`, "data")
		f.expectJSON(t, path+"&start=0", `["old", "recent"]`, "data")
	}
}

func (f *fixture) testMixedTemporality(t *testing.T) {
	formatCounter := func(name string, temporality int, attributes string) string {
		return fmt.Sprintf(`{"name":%q,"sum":{"aggregationTemporality":%d,"isMonotonic":true,"dataPoints":[
			{"timeUnixNano":%d,"asInt":10,"attributes":%s},{"timeUnixNano":%d,"asInt":20,"attributes":%[4]s}]}}`,
			name, temporality, f.start.UnixNano(), attributes, f.start.Add(time.Minute).UnixNano())
	}
	f.sendJSON(t, client.SignalMetrics, "payments", strings.Join([]string{
		formatCounter("card.errors", 2, "[]"), formatCounter("wallet.errors", 1, "[]"), formatCounter("cash.errors", 1, formatAttributes("city", `"stringValue":"oslo"`)),
	}, ","), 6)
	buildQuery := func(names string) string {
		return buildPath("/prometheus/api/v1/query", "query", `increase({__name__=~"(`+names+`)_errors_total"}[5m])`, "time", f.formatTime(60))
	}
	if code, reply := sendRequest(t, http.MethodGet, f.url+buildQuery("card|wallet"), "", http.Header{}); code != http.StatusUnprocessableEntity {
		t.Errorf("two series with equal labels give %d %s, expected 422", code, reply)
	}
	if reply := getBody(t, f.url+buildQuery("card|cash")); len(selectJSON(t, reply, "data", "result").([]any)) != 2 || strings.Contains(reply, "tombline") {
		t.Errorf("two series with different labels give %s, expected both", reply)
	}
}

func (f *fixture) testLabelText(t *testing.T) {
	formatPoint := func(seconds int, members ...string) string {
		return fmt.Sprintf(`{"timeUnixNano":%s000000000,"asInt":4,"attributes":%s}`, f.formatTime(seconds),
			formatAttributes("route", `"kvlistValue":{"values":`+formatAttributes(members...)+`}`, "threshold", `"doubleValue":1e-7`))
	}
	f.sendJSON(t, client.SignalMetrics, "queues", `{"name":"depth","gauge":{"dataPoints":[`+
		formatPoint(0, "city", `"stringValue":"<oslo>"`, "zone", `"intValue":1`)+","+formatPoint(15, "zone", `"intValue":1`, "city", `"stringValue":"<oslo>"`)+`]}}`, 2)
	const route = `{"city":"<oslo>","zone":1}`
	expectedRoutes, err := json.Marshal([]string{route})
	require.NoError(t, err)
	for _, selector := range []string{"depth", fmt.Sprintf(`depth{route=%q,threshold="1e-7"}`, route)} {
		path := buildPath("/prometheus/api/v1/query", "query", "count_over_time("+selector+"[1m])", "time", f.formatTime(30))
		f.expectJSON(t, path, string(expectedRoutes), "data", "result", "*", "metric", "route")
		f.expectJSON(t, path, `["1e-7"]`, "data", "result", "*", "metric", "threshold")
		f.expectJSON(t, path, `["2"]`, "data", "result", "*", "value", 1)
	}
	f.expectJSON(t, "/prometheus/api/v1/label/route/values", string(expectedRoutes), "data")
}
