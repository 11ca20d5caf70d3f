package compat

import (
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/torvik/tombline/client"
)

// Log record N, for N below numberedLogCount, is N seconds after the start.
const (
	numberedLogCount = 60
	logCount         = numberedLogCount + 3
)

func (f *fixture) sendLogs(t *testing.T) {
	logs := plog.NewLogs()
	addRecord := func(service string, seconds int, body string) plog.LogRecord {
		group := logs.ResourceLogs().AppendEmpty()
		group.Resource().Attributes().PutStr("service.name", service)
		group.Resource().Attributes().PutStr("k8s.pod.name", service+"-0")
		logRecord := group.ScopeLogs().AppendEmpty().LogRecords().AppendEmpty()
		logRecord.SetTimestamp(pcommon.NewTimestampFromTime(f.start.Add(time.Duration(seconds) * time.Second)))
		logRecord.Body().SetStr(body)
		return logRecord
	}
	for index := range numberedLogCount {
		logRecord := addRecord([]string{"payments", "pricing"}[index%2], index, fmt.Sprintf("line %d", index))
		logRecord.Attributes().PutInt("retry.count", int64(index%10))
		if logRecord.SetSeverityNumber(plog.SeverityNumberInfo2); index%5 == 0 {
			logRecord.SetSeverityNumber(plog.SeverityNumberError)
			logRecord.SetSeverityText("SEVERE")
			logRecord.SetTraceID(pcommon.TraceID{15: byte(index)})
		}
	}
	addRecord("dispatch", 100, "booked").Attributes().PutStr("user.id", retainedRider)
	addRecord("dispatch", 101, `cancelled {"userId": "`+erasedRider+`"}`)
	erased := addRecord("erased-phone", 102, "tap").Attributes()
	erased.PutStr("user.id", erasedRider)
	erased.PutStr("erased.key", "value")
	body, err := (&plog.ProtoMarshaler{}).MarshalLogs(logs)
	f.send(t, client.SignalLogs, body, err)
}

func (f *fixture) testLoki(t *testing.T) {
	const rangePath, instantPath = "/loki/api/v1/query_range", "/loki/api/v1/query"
	f.expectJSON(t, buildPath(instantPath, "query", "vector(1)+vector(1)", "time", "4000000000"), `[{"metric": {}, "value": [4000000000, "2"]}]`, "data", "result")
	f.expectJSON(t, "/loki/api/v1/labels", `["detected_level", "erased_key", "k8s_pod_name", "retry_count", "service_name", "severity_text", "trace_id", "user_id"]`, "data")
	f.expectJSON(t, buildPath("/loki/api/v1/label/detected_level/values", "query", `{service_name="pricing"}`), `["error", "info"]`, "data")
	f.expectJSON(t, buildPath("/loki/api/v1/label/service_name/values", "start", f.formatTime(59), "end", f.formatTime(102)), `["dispatch", "pricing"]`, "data")
	f.expectJSON(t, buildPath("/loki/api/v1/series", "match[]", `{service_name="pricing"}`), `[{"k8s_pod_name": "pricing-0", "service_name": "pricing"}]`, "data")
	f.expectJSON(t, buildPath(instantPath, "query", `rate({service_name="pricing"} | drop detected_level, retry_count, severity_text, trace_id [20s])`, "time", f.formatTime(30)),
		`[{"metric": {"k8s_pod_name": "pricing-0", "service_name": "pricing"}, "value": [`+f.formatTime(30)+`, "0.5"]}]`, "data", "result")

	for _, test := range []struct {
		query           string
		parameters      []string
		expectedIndexes []int
	}{
		{`{service_name="pricing"}`, []string{"limit", "2"}, []int{57, 59}},
		{`{service_name="pricing"}`, []string{"limit", "2", "direction", "forward"}, []int{1, 3}},
		{`{service_name=~"p.*"}`, []string{"start", f.formatTime(3) + "000000000", "end", f.formatTime(5)}, []int{3, 4}},
		{`{service_name=~"pric"}`, nil, nil},
		{`{k8s_pod_name="payments-0", missing=""} |= "line 1" != "2" or "4"`, nil, []int{10, 16, 18}},
		{"{service_name!~`dispatch|erased.*`} |= `` |~ `^line \\d$` !~ \"[0-6]\"", nil, []int{7, 8, 9}},
		{`{service_name="pricing"} | detected_level="error" | severity_text="SEVERE" |~ "[12]"`, nil, []int{15, 25}},
		{`{service_name=~".+"} | retry_count > 7 and retry_count != 9 |= "line 5"`, nil, []int{58}},
		{`{service_name=~".+"} | trace_id=` + formatTraceID(10), nil, []int{10}},
	} {
		var reply struct {
			Data struct {
				Result []struct{ Values [][2]string }
			}
		}
		if err := json.Unmarshal([]byte(getBody(t, f.url+buildPath(rangePath, append(test.parameters, "query", test.query)...))), &reply); err != nil {
			t.Fatal(err)
		}
		var indexes []int
		for _, stream := range reply.Data.Result {
			for _, entry := range stream.Values {
				index, _ := strconv.Atoi(entry[1][len("line "):])
				indexes = append(indexes, index)
			}
		}
		if slices.Sort(indexes); !slices.Equal(indexes, test.expectedIndexes) {
			t.Errorf("%s with %v returns the lines %v, expected %v", test.query, test.parameters, indexes, test.expectedIndexes)
		}
	}

	_, reply := sendRequest(t, http.MethodGet, f.url+buildPath(rangePath, "query", `{service_name="pricing"} |= "line 15"`), "",
		http.Header{"X-Loki-Response-Encoding-Flags": {"categorize-labels"}})
	expected := fmt.Sprintf(`{"resultType": "streams", "encodingFlags": ["categorize-labels"], "stats": {}, "result": [{
		"stream": {"k8s_pod_name": "pricing-0", "service_name": "pricing"},
		"values": [["%s000000000", "line 15", {"structuredMetadata": {"detected_level": "error", "retry_count": "5", "severity_text": "SEVERE", "trace_id": %s}}]]}]}`,
		f.formatTime(15), formatTraceID(15))
	if !reflect.DeepEqual(selectJSON(t, reply, "data"), selectJSON(t, expected)) {
		t.Errorf("the categorized answer is %s, expected the data %s", reply, expected)
	}

	// The histogram of Grafana's Explore, with windows that tile, overlap and leave gaps.
	for _, test := range []struct{ window, step int }{{10, 10}, {25, 10}, {3, 7}} {
		var expectedValues [2][][]any
		for instant := 1; instant <= 90; instant += test.step {
			var counts [2]int
			for index := max(0, instant-test.window+1); index <= min(instant, numberedLogCount-1); index++ {
				counts[min(index%5, 1)]++
			}
			for level, count := range counts {
				if count > 0 {
					expectedValues[level] = append(expectedValues[level], []any{f.start.Unix() + int64(instant), strconv.Itoa(count)})
				}
			}
		}
		encoded, _ := json.Marshal([]object{
			{"metric": object{"detected_level": "error"}, "values": expectedValues[0]}, {"metric": object{"detected_level": "info"}, "values": expectedValues[1]},
		})
		query := fmt.Sprintf("sum by (level, detected_level) (count_over_time({service_name=~`p.+`} |= `` | drop __error__[%ds]))", test.window)
		f.expectJSON(t, buildPath(rangePath, "query", query, "start", f.formatTime(1), "end", f.formatTime(90), "step", fmt.Sprintf("%d000ms", test.step)),
			string(encoded), "data", "result")
	}
}
