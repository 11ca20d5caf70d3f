package compat

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"reflect"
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

const (
	pipelineSelector = `{service_name="checkout"}`
	linkedTraceID    = "ab000000000000000000000000000000"
	linkedSpanID     = "cd00000000000000"
	// Pipeline line N is pipelineStartSeconds + N seconds after the start.
	pipelineStartSeconds = 200
)

// Line 0 has linkedTraceID and linkedSpanID in its fields, line 4 has an attribute code, and line 5 a map as its body.
var pipelineLines = []string{
	`charge started`,
	`{"level": "error", "code": 502, "took": "1.5s", "http": {"route": "/pay"}, "trace_id": "` + linkedTraceID + `", "service_name": "inner"}`,
	`level=warn code=429 took=250ms msg="try later" traceID=` + linkedTraceID + ` spanID=` + linkedSpanID,
	`{"level": "info", "code": 200, "user": {"id": "` + retainedRider + `"}, "tags": ["a"]}`,
	`{"code": 404, "message": "trunc`,
	``,
}

func (f *fixture) sendPipelineLines(t *testing.T) {
	logs := plog.NewLogs()
	group := logs.ResourceLogs().AppendEmpty()
	group.Resource().Attributes().PutStr("service.name", "checkout")
	records := group.ScopeLogs().AppendEmpty().LogRecords()
	for index, line := range pipelineLines {
		logRecord := records.AppendEmpty()
		logRecord.SetTimestamp(pcommon.NewTimestampFromTime(f.start.Add(time.Duration(pipelineStartSeconds+index) * time.Second)))
		logRecord.Body().SetStr(line)
	}
	records.At(0).SetTraceID(pcommon.TraceID{0xab})
	records.At(0).SetSpanID(pcommon.SpanID{0xcd})
	records.At(4).Attributes().PutInt("code", 7)
	records.At(5).Body().SetEmptyMap().PutStr("level", "error")
	body, err := (&plog.ProtoMarshaler{}).MarshalLogs(logs)
	f.send(t, client.SignalLogs, body, err)
	harness.WaitUntil(t, "the lines are queryable", func() error {
		if lineCount := len(f.queryLines(t, "")); lineCount != len(pipelineLines) {
			return fmt.Errorf("%d lines, expected %d", lineCount, len(pipelineLines))
		}
		return nil
	})
}

// categorizedLabels maps stream, structuredMetadata and parsed to their labels.
type categorizedLabels map[string]map[string]string

// queryLines sends the request of Grafana's data source, and returns the labels of each line by its index.
func (f *fixture) queryLines(t *testing.T, stages string) map[int]categorizedLabels {
	t.Helper()
	path := buildPath("/loki/api/v1/query_range", "query", pipelineSelector+stages, "direction", "backward", "limit", "1000", "step", "1000ms",
		"start", f.formatTime(pipelineStartSeconds)+"000000000", "end", f.formatTime(pipelineStartSeconds+60)+"000000000")
	httpStatus, text := sendRequest(t, http.MethodGet, f.url+path, "", http.Header{"X-Loki-Response-Encoding-Flags": {"categorize-labels"}})
	var reply struct {
		Data struct {
			Result []struct {
				Stream map[string]string
				Values [][3]json.RawMessage
			}
		}
	}
	if err := json.Unmarshal([]byte(text), &reply); err != nil || httpStatus != http.StatusOK {
		t.Fatalf("%s is answered with %d: %s", stages, httpStatus, text)
	}
	lines := map[int]categorizedLabels{}
	for _, stream := range reply.Data.Result {
		for _, entry := range stream.Values {
			var nanoseconds int64
			labels := categorizedLabels{"stream": stream.Stream}
			require.NoError(t, json.Unmarshal([]byte(strings.Trim(string(entry[0]), `"`)), &nanoseconds))
			require.NoError(t, json.Unmarshal(entry[2], &labels))
			lines[int(nanoseconds/1e9-f.start.Unix())-pipelineStartSeconds] = labels
		}
	}
	return lines
}

// formatTraceLink returns the stages that Grafana's link to the logs of a span adds for one ID.
func formatTraceLink(label, id, keyword string) string {
	return fmt.Sprintf(" | label_format log_line_contains_%[1]s=`{{ contains %[2]q __line__  }}` | log_line_contains_%[1]s=\"true\" %[3]s %[1]s=%[2]q", label, id, keyword)
}

func (f *fixture) testLokiPipelines(t *testing.T) {
	f.sendPipelineLines(t)
	const bothParsers = " | logfmt | json | drop __error__"
	for stages, expectedIndexes := range map[string][]int{
		// The links of several versions of Grafana.
		formatTraceLink("trace_id", linkedTraceID, "OR"):                                                  {0, 1, 2},
		formatTraceLink("trace_id", linkedTraceID, "or") + formatTraceLink("span_id", linkedSpanID, "or"): {0, 2},
		bothParsers + ` | trace_id="` + linkedTraceID + `"`:                                               {0, 1},
		bothParsers + ` | traceID="` + linkedTraceID + `" | spanID="` + linkedSpanID + `"`:                {2},
		// The patterns of its query builder and its cheat sheet.
		" |= `` | json | __error__=``":                                     {1, 3, 5},
		" |= `` | logfmt | __error__=`` | msg=`try later`":                 {2},
		" |= `` | logfmt | label_format lvl=level | lvl=`warn` | level=``": {2},
		bothParsers + " | took > 1s":                                       {1},
		// A filter sees only the stages before it.
		` | trace_id="` + linkedTraceID + `"`:                     {0},
		` | level="error" | json`:                                 nil,
		` | json | level="error"`:                                 {1, 5},
		` | json | __error__="JSONParserErr"`:                     {0, 2, 4},
		` | json | code != 502`:                                   {3, 4},
		` | json | code=7 and code_extracted=404`:                 {4},
		` | json | user_id="` + retainedRider + `"`:               {3},
		` | json | code=200 or code=502 and level="warn"`:         {3},
		` | json | (code=200 or code=502) and level="error"`:      {1},
		` | json | level="error", code=502 or code=200`:           {1},
		` | json | http_route=~"/p.*" or user_id!="" or tags!=""`: {1, 3},
	} {
		if indexes := slices.Sorted(maps.Keys(f.queryLines(t, stages))); !slices.Equal(indexes, expectedIndexes) {
			t.Errorf("%s returns the lines %v, expected %v", stages, indexes, expectedIndexes)
		}
	}

	expected := categorizedLabels{
		"stream": {"service_name": "checkout"}, "structuredMetadata": {"detected_level": "error"},
		"parsed": {"level": "error", "code": "502", "took": "1.5s", "http_route": "/pay", "trace_id": linkedTraceID, "service_name_extracted": "inner"},
	}
	if labels := f.queryLines(t, " | json")[1]; !reflect.DeepEqual(labels, expected) {
		t.Errorf("the labels of line 1 are %v, expected %v", labels, expected)
	}
	// Grafana offers each displayed label as a filter.
	for _, stages := range []string{" | json | logfmt", " | drop code | json | label_format code=level, service_name=took | logfmt"} {
		for index, categories := range f.queryLines(t, stages) {
			var filters string
			for _, labels := range categories {
				for name, value := range labels {
					filters += fmt.Sprintf(" | %s=%q", name, value)
				}
			}
			if f.queryLines(t, stages+filters)[index] == nil {
				t.Errorf("%s lacks line %d, which has those labels", stages+filters, index)
			}
		}
	}

	instant := f.formatTime(pipelineStartSeconds + 10)
	for query, expected := range map[string]string{
		`sum(rate(%[1]s |= "code" [16s])) / sum(rate(%[1]s[16s])) * 3 > 0.5`:                       `["2"]`,
		`sort_desc(max_over_time(%[1]s | json c="code" | unwrap c [1m]) by (detected_level))`:      `["502", "404", "200"]`,
		"sum(sum_over_time(%[1]s | regexp `code=(?P<c>\\d+)` | unwrap c [1m])) or vector(0)":       `["429"]`,
		`sum(bytes_over_time(%[1]s | logfmt | line_format "{{.msg}}" |> "try<_>" [1m])) + 1`:       `["10"]`,
		`absent_over_time(%[1]s[1m] offset 1m) and absent_over_time(%[1]s |= "no such text" [1m])`: `["1"]`,
	} {
		f.expectJSON(t, buildPath("/loki/api/v1/query", "query", fmt.Sprintf(query, pipelineSelector), "time", instant), expected, "data", "result", "*", "value", 1)
	}
	f.expectJSON(t, buildPath("/loki/api/v1/query", "query", "1+1", "time", instant), `[`+instant+`, "2"]`, "data", "result")
	volume := "sum by (level, detected_level) (count_over_time(" + pipelineSelector + ` | logfmt | json | level=~"error|warn" | drop __error__[60s]))`
	f.expectJSON(t, buildPath("/loki/api/v1/query", "query", volume, "time", instant), fmt.Sprintf(`[
		{"metric": {"detected_level": "error", "level": "error"}, "value": [%[1]s, "2"]},
		{"metric": {"detected_level": "warn", "level": "warn"}, "value": [%[1]s, "1"]}]`, instant), "data", "result")
}
