package otlp_test

import (
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

func wrapSpans(spans string) string {
	return `{"resourceSpans":[{"scopeSpans":[{"spans":[` + spans + `]}]}]}`
}

func wrapLog(log string) string {
	return `{"resource_logs":[{"scope_logs":[{"log_records":[` + log + `]}]}]}`
}

func wrapMetric(metric string) string {
	return `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[` + metric + `]}]}]}`
}

func parseJSON(t *testing.T, signal record.Signal, body string) ([]record.Row, otlp.ParseResult) {
	t.Helper()
	converted, err := otlp.ConvertJSON(signal, []byte(body))
	if err != nil {
		t.Fatalf("ConvertJSON(%.200s): %v", body, err)
	}
	return parseRows(t, signal, converted)
}

func TestJSONDefectRejectsOnlyItsRecord(t *testing.T) {
	const depth = 10 * otlp.MaxNestingDepth
	for _, defect := range []string{
		`"traceId":"W47/95gDgQPSabYzgT/G"`, `"traceId":"abc"`, `"traceId":"` + strings.Repeat("ab", 17) + `"`,
		`"spanId":"eee19b7ec3c1b17g"`, `"spanId":1234567812345678`, `"parentSpanId":{"a":[1]}`, `"links":[{"spanId":"ab"}]`,
		`"attributes":[{"value":` + strings.Repeat(`{"arrayValue":{"values":[`, depth) + strings.Repeat(`]}}`, depth) + `}]`,
	} {
		rows, result := parseJSON(t, record.Traces, wrapSpans(`{"name":"a"},{`+defect+`,"name":"b"},{"name":"c","parentSpanId":""}`))
		if listNames(rows) != "a,c" || result.RejectedCount != 1 {
			t.Errorf("%.60s: rows %s with %+v, expected a,c", defect, listNames(rows), result)
		}
	}
}

func TestUndecodableJSON(t *testing.T) {
	for _, body := range []string{
		`{"secret`, `["secret"]`, `{} secret`, `{"resourceSpans":"secret"}`, wrapSpans(`"secret"`), wrapSpans(`{"name":["secret"]}`),
		wrapSpans(`{"kind":"secret"}`), wrapSpans(`{"startTimeUnixNano":-1}`), wrapSpans(`{"flags":1.5}`),
		wrapSpans(`{"attributes":[{"value":{"bytesValue":"secret!"}}]}`),
	} {
		if _, err := otlp.ConvertJSON(record.Traces, []byte(body)); !status.Is(err, status.InvalidArgument) || strings.Contains(err.Error(), "secret") {
			t.Errorf("ConvertJSON(%s): %v, expected invalid_argument without the input", body, err)
		}
	}
}

func TestEmptyJSONRequest(t *testing.T) {
	for _, body := range []string{"", "{}", "\ufeff {}\n", `{"resourceSpans":null,"other":[{"a":"]"}]}`} {
		if rows, _ := parseJSON(t, record.Traces, body); len(rows) != 0 {
			t.Errorf("%q has %d rows, expected 0", body, len(rows))
		}
	}
}

func TestFlatJSON(t *testing.T) {
	const epoch, noAttributes = `{"time":"1970-01-01T00:00:00Z",`, `"attributes":{},"resource":{},`
	for _, testCase := range []struct {
		signal         record.Signal
		body, expected string
	}{
		{record.Traces, `{"resourceSpans":[{"schemaUrl":"r","resource":{"attributes":[{"key":"service.name","value":{"stringValue":"s"}}],
			"droppedAttributesCount":1,"entityRefs":[{"type":"service","idKeys":["service.name"]}]},
			"scopeSpans":[{"schemaUrl":"u","scope":{"name":"library","version":"1"},"spans":[{
			"traceId":"5B8EFFF798038103D269B633813FC60C","spanId":"eee19b7ec3c1b174","parentSpanId":"eee19b7ec3c1b173","name":"a\u00e9\n",
			"kind":"SPAN_KIND_SERVER","startTimeUnixNano":1.8e18,"endTimeUnixNano":"1800000000001500000","flags":256,"unknown":{"a":[]},
			"status":{"code":2,"message":"failed"},"events":[{"timeUnixNano":"1","name":"e","attributes":[{"key":"k","value":{"intValue":-7}}]}],
			"links":[{"spanId":"eee19b7ec3c1b172"}]}]}]}]}`,
			`{"time":"2027-01-15T08:00:00Z","trace_id":"5b8efff798038103d269b633813fc60c","span_id":"eee19b7ec3c1b174","parent_span_id":"eee19b7ec3c1b173",` +
				`"name":"aé\n","kind":"server","status":"error","duration_ms":1.5,"attributes":{},"resource":{"service.name":"s"},` +
				`"end_time":"2027-01-15T08:00:00.0015Z","status_message":"failed","flags":256,` +
				`"events":[{"time":"1970-01-01T00:00:00.000000001Z","name":"e","attributes":{"k":-7}}],"links":[{"span_id":"eee19b7ec3c1b172"}],` +
				`"scope":{"name":"library","version":"1","schema_url":"u"},"resource_schema_url":"r","resource_dropped_attributes_count":1,` +
				`"entity_refs":[{"type":"service","id_keys":["service.name"]}]}`},
		{record.Traces, wrapSpans(`{"startTimeUnixNano":"18446744073709551615","kind":9}`),
			`{"time":"2554-07-21T23:34:33.709551615Z","name":"","kind":"9","status":"unset","duration_ms":0,` + noAttributes + `"scope":{}}`},
		{record.Logs, wrapLog(`{}`), epoch + `"severity":"UNSPECIFIED","severity_number":0,"body":null,` + noAttributes + `"scope":{}}`},
		{record.Logs, wrapLog(`{"observedTimeUnixNano":1000000000,"severityNumber":"SEVERITY_NUMBER_WARN2","severityText":"w","eventName":"e",
			"body":{"arrayValue":{"values":[{"doubleValue":"NaN"},{"doubleValue":"-Infinity"},{"bytesValue":"-_8"},{},{"boolValue":true}]}},
			"attributes":[{"key":"k","value":{"intValue":"1"}},{"key":"` + "\xff" + `"},{"key":"k","value":{"stringValue":"` + "a\xc3" + `"}},{"key":"` + "\xfe" + `"}]}`),
			`{"time":"1970-01-01T00:00:01Z","severity":"WARN2","severity_number":14,"body":["NaN","-Infinity","+/8=",null,true],"event_name":"e",` +
				"\"attributes\":{\"k\":[1,\"a\ufffd\"],\"\ufffd\":[null,null]}," + `"resource":{},"observed_time":"1970-01-01T00:00:01Z","severity_text":"w","scope":{}}`},
		{record.Metrics, wrapMetric(`{"name":"m","unit":"s","metadata":[{"key":"k"}],"sum":{"isMonotonic":true,"aggregationTemporality":2,
			"dataPoints":[{"asInt":"0","exemplars":[{"asDouble":0.5}]}]}}`),
			epoch + `"name":"m","type":"sum",` + noAttributes + `"value":0,"exemplars":[{"value":0.5}],"unit":"s","metadata":{"k":null},` +
				`"aggregation_temporality":"cumulative","is_monotonic":true,"scope":{}}`},
		{record.Metrics, wrapMetric(`{"histogram":{"dataPoints":[{"bucketCounts":["1",2],"explicitBounds":[0.5],"min":0}]}}`),
			epoch + `"name":"","type":"histogram",` + noAttributes + `"count":0,"bucket_counts":[1,2],"explicit_bounds":[0.5],"min":0,` +
				`"aggregation_temporality":"unspecified","scope":{}}`},
		{record.Metrics, wrapMetric(`{"summary":{"dataPoints":[{"count":2,"quantileValues":[{"value":3}]}]}}`),
			epoch + `"name":"","type":"summary",` + noAttributes + `"count":2,"sum":0,"quantile_values":[{"quantile":0,"value":3}],"scope":{}}`},
	} {
		rows, _ := parseJSON(t, testCase.signal, testCase.body)
		if actual := string(otlp.AppendFlatJSON(nil, &rows[0])); actual != testCase.expected {
			t.Errorf("AppendFlatJSON =\n%s, expected\n%s", actual, testCase.expected)
		}
	}
}

// Most of these are how the JavaScript SDK, in some version, writes a value.
func TestIrregularJSONValuesAreStored(t *testing.T) {
	wrapBody := func(value string) string { return wrapLog(`{"body":` + value + `}`) }
	for _, testCase := range []struct {
		signal         record.Signal
		body, expected string
	}{
		{record.Logs, wrapBody(`{"intValue":100000000000000000000}`), `"body":100000000000000000000`},
		{record.Logs, wrapBody(`{"intValue":-1.7976931348623157e+308}`), `"body":-1.7976931348623157e+308,`},
		{record.Logs, wrapBody(`{"intValue":1.5}`), `"body":1.5,`},
		{record.Logs, wrapBody(`{"intValue":"18446744073709551615"}`), `"body":"18446744073709551615",`},
		{record.Logs, wrapBody(`{"doubleValue":1e999}`), `"body":"Infinity",`},
		{record.Logs, wrapBody(`{"bytesValue":{"0":104,"1":105}}`), `"body":"aGk=",`},
		{record.Logs, wrapBody(`{"bytesValue":{"type":"Buffer","data":[104,105]}}`), `"body":"aGk=",`},
		{record.Logs, wrapBody(`{"bytesValue":[104,105]}`), `"body":"aGk=",`},
		{record.Logs, wrapLog(`{"timeUnixNano":{"low":-1,"high":1}}`), `"time":"1970-01-01T00:00:08.589934591Z"`},
		{record.Metrics, wrapMetric(`{"sum":{"dataPoints":[{"asInt":1e+21}]}}`), `"value":1e+21,`},
	} {
		converted, err := otlp.ConvertJSON(testCase.signal, []byte(testCase.body))
		if rows, _ := parseRows(t, testCase.signal, converted); len(rows) != 1 {
			t.Errorf("%s has %d rows and error %v, expected 1 row", testCase.body, len(rows), err)
		} else if actual := string(otlp.AppendFlatJSON(nil, &rows[0])); !strings.Contains(actual, testCase.expected) {
			t.Errorf("%s is stored as %s, expected %s", testCase.body, actual, testCase.expected)
		}
	}
}

func TestWrongJSONTypeRejectsOnlyItsRecords(t *testing.T) {
	for _, testCase := range []struct {
		signal              record.Signal
		body, expectedCause string
	}{
		{record.Traces, wrapSpans(`{"name":["secret"]},{"name":"a"}`), "name"},
		{record.Traces, wrapSpans(`{"name":"a"},{"kind":"secret"}`), "kind"},
		{record.Traces, wrapSpans(`{"startTimeUnixNano":-1},{"name":"a"}`), "startTimeUnixNano"},
		{record.Traces, wrapSpans(`{"attributes":{"secret":1}},{"name":"a"}`), "attributes"},
		{record.Traces, wrapSpans(`{"events":[{},"secret",{}]},{"name":"a"}`), "events"},
		{record.Traces, wrapSpans(`{"attributes":[{"key":"k","value":{"stringValue":7}}]},{"name":"a"}`), "stringValue"},
		{record.Traces, `{"resourceSpans":[{"resource":"secret","scopeSpans":[{"spans":[{}]}]},{"scopeSpans":[{"spans":[{"name":"a"}]}]}]}`, "resource"},
		{record.Traces, `{"resourceSpans":[{"secret":[{"spans":[{}]}]},{"scopeSpans":[{"spans":[{"name":"a"}]}]}]}`, "unknown field"},
		{record.Traces, `{"resourceLogs":[{"scopeLogs":[]}],` + wrapSpans(`{"name":"a"}`)[1:], "another signal"},
		{record.Metrics, wrapMetric(`{"unit":1,"gauge":{"dataPoints":[{}]}},{"name":"a","gauge":{"dataPoints":[{}]}}`), "unit"},
		{record.Metrics, wrapMetric(`{"sum":{"isMonotonic":1,"dataPoints":[{}]}},{"name":"a","gauge":{"dataPoints":[{}]}}`), "isMonotonic"},
		{record.Metrics, wrapMetric(`{"intSum":{"dataPoints":[{}]}},{"name":"a","gauge":{"dataPoints":[{}]}}`), "unknown field"},
	} {
		converted, err := otlp.ConvertJSON(testCase.signal, []byte(testCase.body))
		rows, result := parseRows(t, testCase.signal, converted)
		if listNames(rows) != "a" || result.RejectedCount != 1 || !strings.Contains(result.RejectedCause, testCase.expectedCause) || strings.Contains(result.RejectedCause, "secret") {
			t.Errorf("%s: rows %q with %+v and error %v, expected a and one rejection for %s", testCase.body, listNames(rows), result, err, testCase.expectedCause)
		}
	}
}

func TestRetiredJSONNamesAreStored(t *testing.T) {
	const library = `"instrumentationLibrary":{"name":"library"}`
	for body, signal := range map[string]record.Signal{
		`{"resourceSpans":[{"instrumentationLibrarySpans":[{` + library + `,"spans":[{}]}]}]}`:                                          record.Traces,
		`{"resourceSpans":[{"instrumentationLibrarySpans":[{"spans":[{}]}],"scopeSpans":[{"scope":{"name":"library"},"spans":[{}]}]}]}`: record.Traces,
		`{"resource_logs":[{"instrumentation_library_logs":[{` + library + `,"logs":[{}]}]}]}`:                                          record.Logs,
		`{"resourceMetrics":[{"instrumentationLibraryMetrics":[{` + library + `,"metrics":[{"sum":{"dataPoints":[{}]}}]}]}]}`:           record.Metrics,
	} {
		if rows, result := parseJSON(t, signal, body); len(rows) != 1 || result.RejectedCount != 0 || !strings.Contains(string(rows[0].Scope), "library") {
			t.Errorf("%s has %d rows with %+v, expected 1 with its scope", body, len(rows), result)
		}
	}
}

func TestJSONWithOnlyUnreadableRecordsIsRefused(t *testing.T) {
	for body, expectedCause := range map[string]string{
		wrapLog(`{}`):    "/v1/logs",
		wrapMetric(`{}`): "/v1/metrics",
		`{"batches":[{"scopeSpans":[{"spans":[{}]}]}]}`:                      "resourceSpans",
		`{"secret":"a log line"}`:                                            "resourceSpans",
		`{"resourceSpans":[{"scopeLogs":[{"logRecords":[{}]}]}]}`:            "scopeSpans",
		`{"resourceSpans":[{"scopeSpans":[{"Spans":[{"name":"secret"}]}]}]}`: "spans",
	} {
		if _, err := otlp.ConvertJSON(record.Traces, []byte(body)); !status.Is(err, status.InvalidArgument) || !strings.Contains(err.Error(), expectedCause) || strings.Contains(err.Error(), "secret") {
			t.Errorf("ConvertJSON(%s): %v, expected invalid_argument that names %s", body, err, expectedCause)
		}
	}
}

func TestPointsOfUnknownMetricTypeAreRejected(t *testing.T) {
	const intSumNumber = 6
	metric := wire.AppendBytes(nil, intSumNumber, wire.AppendBytes(wire.AppendBytes(nil, 1, ""), 1, ""))
	if rows, result := parseRows(t, record.Metrics, wire.AppendBytes(nil, 1, wire.AppendBytes(nil, 2, wire.AppendBytes(nil, 2, metric)))); len(rows) != 0 || result.RejectedCount != 2 {
		t.Errorf("%d rows with %+v, expected 2 rejections", len(rows), result)
	}
}
