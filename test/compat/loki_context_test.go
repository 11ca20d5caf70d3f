package compat

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// queryLineLabels returns the labels that Grafana shows for each line of query: those of
// its stream, overwritten by its structured metadata.
func (f *fixture) queryLineLabels(t *testing.T, query string) map[string]map[string]string {
	t.Helper()
	httpStatus, body := sendRequest(t, http.MethodGet, f.url+buildPath("/loki/api/v1/query_range", "query", query), "",
		http.Header{"X-Loki-Response-Encoding-Flags": {"categorize-labels"}})
	var response struct {
		Data struct {
			Result []struct {
				Stream map[string]string
				Values [][3]json.RawMessage
			}
		}
	}
	if err := json.Unmarshal([]byte(body), &response); err != nil || httpStatus != http.StatusOK {
		t.Fatalf("%s = %d %s, expected 200 with streams", query, httpStatus, body)
	}
	labelsByLine := map[string]map[string]string{}
	for _, stream := range response.Data.Result {
		for _, entry := range stream.Values {
			line, labels := "", struct{ StructuredMetadata map[string]string }{maps.Clone(stream.Stream)}
			require.NoError(t, json.Unmarshal(entry[1], &line))
			require.NoError(t, json.Unmarshal(entry[2], &labels))
			labelsByLine[line] = labels.StructuredMetadata
		}
	}
	return labelsByLine
}

// testLokiContext adds log records, so it runs after testLoki.
func (f *fixture) testLokiContext(t *testing.T) {
	logs, lineTime := plog.NewLogs(), f.start.Add(200*time.Second+123_456_789)
	for _, service := range []string{"billing", "routing"} {
		group := logs.ResourceLogs().AppendEmpty()
		require.NoError(t, group.Resource().Attributes().FromRaw(object{"service.name": service, "host.name": "h1"}))
		scope := group.ScopeLogs().AppendEmpty()
		scope.Scope().SetName(service + ".logger")
		scope.Scope().SetVersion("1.2")
		for index, attributes := range []object{{"order": "o-1", "host.name": "peer", "service.name": "caller"}, {"trip": object{"city": "Bergen"}}, {"event.name": "refund"}} {
			logRecord := scope.LogRecords().AppendEmpty()
			logRecord.SetTimestamp(pcommon.NewTimestampFromTime(lineTime.Add(time.Duration(index) * time.Minute)))
			logRecord.SetSeverityNumber(plog.SeverityNumberInfo + 4*plog.SeverityNumber(index))
			logRecord.Body().SetStr(fmt.Sprint(service, index))
			if require.NoError(t, logRecord.Attributes().FromRaw(attributes)); index == 0 {
				logRecord.SetEventName("charge")
			}
		}
	}
	body, err := (&plog.ProtoMarshaler{}).MarshalLogs(logs)
	f.send(t, client.SignalLogs, body, err)
	var labelsByLine map[string]map[string]string
	harness.WaitUntil(t, "the lines are queryable", func() error {
		if labelsByLine = f.queryLineLabels(t, `{service_name="billing"}`); len(labelsByLine) != 3 {
			return fmt.Errorf("line count = %d, expected 3", len(labelsByLine))
		}
		return nil
	})
	expectLines := func(query string, expected ...string) {
		t.Helper()
		if actual := slices.Sorted(maps.Keys(f.queryLineLabels(t, query))); !slices.Equal(actual, expected) {
			t.Errorf("%s returns %d lines, starting with %q, expected %q", query, len(actual), actual[:min(len(actual), 6)], expected)
		}
	}

	// "Show context" lists the labels at the millisecond of the line, and selects by those that the line has.
	instant := fmt.Sprint(lineTime.Truncate(time.Millisecond).UnixNano())
	var matchers []string
	for _, name := range selectJSON(t, getBody(t, f.url+buildPath("/loki/api/v1/labels", "start", instant, "end", instant)), "data").([]any) {
		if value, found := labelsByLine["billing0"][name.(string)]; found {
			matchers = append(matchers, fmt.Sprintf("%s=%q", name, value))
		}
	}
	expectLines("{"+strings.Join(matchers, ",")+"}", "billing0", "billing1", "billing2")

	for line, labels := range labelsByLine {
		for name, value := range labels {
			if query := fmt.Sprintf(`{service_name="billing"} | %s=%q`, name, value); f.queryLineLabels(t, query)[line] == nil {
				t.Errorf("%s does not return the line %s, which displays that label", query, line)
			}
		}
	}
	expectLines(`{service_name="billing"} | event_name="charge"`, "billing0")
	expectLines(`{service_name="billing"} | event_name="refund"`, "billing2")
	expectLines(`{service_name="billing"} | trip_city="Bergen"`, "billing1")
	expectLines(`{host_name="h1"} | scope_name="routing.logger" | scope_version="1.2" | severity_number < 17`, "routing0", "routing1")
}
