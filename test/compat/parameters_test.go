package compat

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

func (f *fixture) testParameters(t *testing.T) {
	const queryPath = "/prometheus/api/v1/query"
	f.expectJSON(t, buildPath(queryPath, "query", `vector(1) or label_replace(vector(2), "a", "b", "", "")`, "time", "1", "limit", "1", "dedup", "true", "_", "17"),
		`[{"metric": {}, "value": [1, "1"]}]`, "data", "result")
	presence, lateTime := "count(trip_distance_meters) > bool 0", f.formatTime(7200)
	f.expectJSON(t, buildPath(queryPath, "query", presence, "time", lateTime), `[]`, "data", "result")
	f.expectJSON(t, buildPath(queryPath, "query", presence, "time", lateTime, "lookback_delta", "3h"), `[{"metric": {}, "value": [`+lateTime+`, "1"]}]`, "data", "result")
	if metadata := selectJSON(t, getBody(t, f.url+"/prometheus/api/v1/metadata?limit=1"), "data").(map[string]any); len(metadata) != 1 {
		t.Errorf("the metadata has %d metrics, expected 1", len(metadata))
	}
	if httpStatus, reply := sendRequest(t, http.MethodGet, f.url+"/loki/api/v1/labels", "", http.Header{"X-Scope-Orgid": {"torvik"}}); httpStatus != 200 {
		t.Errorf("a listing as the configured tenant = %d %s, expected 200", httpStatus, reply)
	}
	for _, request := range []string{"GET /jaeger/api/services", "GET /prometheus/api/v1/labels", "GET /loki/api/v1/labels", "POST /api/v1/count", "POST /v1/logs"} {
		method, path, _ := strings.Cut(request, " ")
		if httpStatus, reply := sendRequest(t, method, f.url+path, "", http.Header{"X-Scope-Orgid": {"maps"}}); httpStatus != 400 || !strings.Contains(reply, "X-Scope-OrgID") {
			t.Errorf("%s as a tenant = %d %s, expected 400", request, httpStatus, reply)
		}
	}
}

// sendAndWait posts the OTLP JSON request to ingestPath, and waits until the response of readPath contains expectedText.
func (f *fixture) sendAndWait(t *testing.T, ingestPath, request, readPath, expectedText string) {
	t.Helper()
	require.NoError(t, f.cluster.Nodes[0].Client.DoJSON(t.Context(), http.MethodPost, ingestPath, json.RawMessage(request), nil))
	harness.WaitUntil(t, "the records are queryable", func() error {
		if reply := getBody(t, f.url+readPath); !strings.Contains(reply, expectedText) {
			return fmt.Errorf("the response is %s", reply)
		}
		return nil
	})
}

func (f *fixture) testDetectedLevels(t *testing.T) {
	var records []string
	for index, members := range []string{
		`"body": {"stringValue": "level=error"}`, `"body": {"stringValue": "{\"level\": \"error\"}"}`, `"severityText": "ERROR"`,
		`"attributes": [{"key": "level", "value": {"stringValue": "error"}}]`, `"body": {"stringValue": "level=info"}`,
	} {
		records = append(records, fmt.Sprintf(`{"timeUnixNano": %d, %s}`, f.start.UnixNano()+int64(index), members))
	}
	f.sendAndWait(t, "/v1/logs", `{"resourceLogs": [{"resource": {"attributes": [{"key": "service.name", "value": {"stringValue": "levels"}}]},
		"scopeLogs": [{"logRecords": [`+strings.Join(records, ",")+`]}]}]}`, "/loki/api/v1/label/service_name/values", "levels")
	f.expectJSON(t, buildPath("/loki/api/v1/query", "query", `sum(count_over_time({service_name="levels"} | detected_level="error" [5m]))`, "time", f.formatTime(1)),
		`[{"metric": {}, "value": [`+f.formatTime(1)+`, "4"]}]`, "data", "result")
	f.expectJSON(t, buildPath("/loki/api/v1/label/detected_level/values", "query", `{service_name="levels"}`), `["error", "info"]`, "data")
}

func (f *fixture) testFutureSpans(t *testing.T) {
	const spanFormat = `{"traceId": "%032d", "spanId": "0000000000000001", "name": %q, "startTimeUnixNano": %d}`
	future := f.start.AddDate(13, 0, 0)
	spans := fmt.Sprintf(spanFormat+","+spanFormat, 7001, "current", f.start.UnixNano(), 7002, "future", future.UnixNano())
	const searchPath = "/jaeger/api/traces?service=clock&limit=1"
	f.sendAndWait(t, "/v1/traces", `{"resourceSpans": [{"resource": {"attributes": [{"key": "service.name", "value": {"stringValue": "clock"}}]},
		"scopeSpans": [{"spans": [`+spans+`]}]}]}`, fmt.Sprint(searchPath, "&end=", future.Add(time.Hour).UnixMicro()), "future")
	f.expectJSON(t, searchPath, `"current"`, "data", 0, "spans", 0, "operationName")
}
