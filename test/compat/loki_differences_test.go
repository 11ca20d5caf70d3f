package compat

import (
	"fmt"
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

const (
	// The lines of lokiDifferences start differenceStartSeconds after the start.
	differenceStartSeconds = 400
	// queryError is the result of a query that gets a 400 or a 422.
	queryError = "query error"
)

// lokiDifference is a query whose result in release 0.4.0 is not that of Loki.
type lokiDifference struct {
	// name is also the service of lines.
	name  string
	lines []string
	// attributes are those of the first line.
	attributes object
	// query has %[1]s for the selector of lines.
	query string
	// expected has sorted lines or sample values.
	expected []string
}

var lokiDifferences = []lokiDifference{
	{name: "MetricOverParserErrors", lines: []string{`{"fare": 8}`, `plain text`},
		query: `sum(count_over_time(%[1]s | json [1m]))`, expected: []string{queryError}},
	{name: "ComparisonWithText", lines: []string{`seats=6`, `seats=many`},
		query: `%[1]s | logfmt | seats > 4`, expected: []string{`seats=6`, `seats=many`}},
	{name: "UnwrapOfText", lines: []string{"waited 4", "waited 70\n"},
		query: `sum(sum_over_time(%[1]s | pattern "waited <seconds>" | unwrap seconds [1m]))`, expected: []string{queryError}},
	{name: "NumberOnSubjectKey", lines: []string{`paid`, `refund for user 73550912`}, attributes: object{"userId": "73550912"},
		query: `%[1]s | userId=73550912`, expected: []string{`paid`}},
	{name: "SeriesOfFilteredLabel", lines: []string{`zone=east`, `zone=west`, `zone=west`},
		query: `count_over_time(%[1]s | logfmt | zone=~"east|west" [1m])`, expected: []string{"1", "2"}},
	{name: "AddressWithPort", lines: []string{`from=203.0.113.9`, `from=203.0.113.9:443`},
		query: `%[1]s | logfmt | from = ip("203.0.113.0/28")`, expected: []string{`from=203.0.113.9`, `from=203.0.113.9:443`}},
	{name: "AddressAfterColon", lines: []string{`via 2001:db8::9`, `peer:2001:db8::9`, `via:2001:db8::9`},
		query: `%[1]s |= ip("2001:db8::/64")`, expected: []string{`peer:2001:db8::9`, `via 2001:db8::9`}},
	{name: "NegatedAddressWithoutLabel", lines: []string{`from=203.0.113.99`, `zone=east`},
		query: `%[1]s | logfmt | from != ip("203.0.113.0/28")`, expected: []string{`from=203.0.113.99`}},
	{name: "DecolorizeCharacterSet", lines: []string{"\x1b[33mlate\x1b(B\x1b[m pickup"},
		query: `%[1]s | decolorize`, expected: []string{"late pickup"}},
	{name: "DecolorizeCursorMovement", lines: []string{"\x1b[1A\x1b[33mlate\x1b[0m pickup"},
		query: `%[1]s | decolorize`, expected: []string{"late pickup"}},
	{name: "JSONFieldBeforeDefect", lines: []string{`{"fare": 1}`, `{"fare": 2} suffix`, `{"fare": 4, "note": "trunc`, `{"fare": 8, "surge": NaN}`},
		query: `sum(sum_over_time(%[1]s | json fare | drop __error__ | unwrap fare [1m]))`, expected: []string{"15"}},
	{name: "JSONFieldAfterEarlierParser", lines: []string{`{"zone": "outer", "payload": "{\"zone\": \"inner\"}"}`},
		query: `%[1]s | json | line_format "{{.payload}}" | json zone="zone" | line_format "{{.zone}}"`, expected: []string{"inner"}},
	{name: "TemplatesOfOneStage", lines: []string{`origin=airport target=harbor`},
		query:    `%[1]s | logfmt | label_format origin="{{.target}}", target="{{.origin}}" | line_format "{{.origin}} {{.target}}"`,
		expected: []string{"harbor airport"}},
	{name: "LogfmtEscapeAndLineBreak", lines: []string{"note=\"gate \\\"B\\\"\nclosed\""},
		query: `%[1]s | logfmt | line_format "[{{.note}}]"`, expected: []string{"[gate \"B\"\nclosed]"}},
	{name: "LogfmtEscapedApostrophe", lines: []string{`note="driver\'s side"`},
		query: `%[1]s | logfmt | line_format "[{{.note}}]"`, expected: []string{"[driver's side]"}},
	{name: "DivisionByZero", lines: []string{`timeout`},
		query: `sum(count_over_time(%[1]s[1m])) / vector(0)`, expected: []string{"NaN"}},
	{name: "SpanIDAttribute", lines: []string{`first`, `second`}, attributes: object{"span_id": "00c0ffee00c0ffee"},
		query: `%[1]s | span_id="00c0ffee00c0ffee"`, expected: []string{`first`}},
	{name: "TraceIDAttribute", lines: []string{`first`, `second`}, attributes: object{"trace_id": "00c0ffee00c0ffee00c0ffee00c0ffee"},
		query: `%[1]s | trace_id="00c0ffee00c0ffee00c0ffee00c0ffee"`, expected: []string{`first`}},
	{name: "SeriesOfMetadata", lines: []string{`first`, `second`, `third`}, attributes: object{"zone": "east"},
		query: `count_over_time(%[1]s[1m])`, expected: []string{"1", "2"}},
	{name: "SeriesOfUnnamedField", lines: []string{`zone=east`, `zone=west`, `zone=west`},
		query: `count(count_over_time(%[1]s | logfmt [1m]))`, expected: []string{"2"}},
	{name: "ComparisonWithTextAttribute", lines: []string{`first`, `second`}, attributes: object{"seats": "many"},
		query: `%[1]s | seats > 4 | __error__="LabelFilterErr"`, expected: []string{`first`}},
	{name: "MetricOverComparisonErrors", lines: []string{`first`, `second`}, attributes: object{"seats": "many"},
		query: `sum(count_over_time(%[1]s | seats > 4 [1m]))`, expected: []string{queryError}},
	{name: "DotAgainstLineBreak", lines: []string{`{"err": "late\npickup"}`, `{"err": "late pickup"}`},
		query: `%[1]s | json | err=~"late.+"`, expected: []string{`{"err": "late pickup"}`}},
	{name: "ComparisonWithEmptyString", lines: []string{`{"seats": ""}`, `{"seats": 2}`, `{}`},
		query: `%[1]s | json | seats > 4`, expected: []string{`{"seats": ""}`}},
	{name: "ExactQuantile", lines: []string{`ms=1000`, `ms=1010`, `ms=2000`},
		query: `quantile_over_time(0.5, %[1]s | logfmt | unwrap ms [1m])`, expected: []string{"1010"}},
	// The query names the label that the API returns for the attribute.
	{name: "LabelWithLeadingDigit", lines: []string{`first`, `second`}, attributes: object{"5g.band": "n78"},
		query: `%[1]s | %[2]s="n78"`, expected: []string{`first`}},
}

func (d lokiDifference) formatSelector() string { return fmt.Sprintf("{service_name=%q}", d.name) }

func (f *fixture) sendDifferenceLines(t *testing.T) {
	logs := plog.NewLogs()
	for _, difference := range lokiDifferences {
		group := logs.ResourceLogs().AppendEmpty()
		group.Resource().Attributes().PutStr("service.name", difference.name)
		records := group.ScopeLogs().AppendEmpty().LogRecords()
		for index, line := range difference.lines {
			logRecord := records.AppendEmpty()
			logRecord.SetTimestamp(pcommon.NewTimestampFromTime(f.start.Add(time.Duration(differenceStartSeconds+index) * time.Second)))
			logRecord.Body().SetStr(line)
		}
		require.NoError(t, records.At(0).Attributes().FromRaw(difference.attributes))
	}
	body, err := (&plog.ProtoMarshaler{}).MarshalLogs(logs)
	f.send(t, client.SignalLogs, body, err)
	for _, difference := range lokiDifferences {
		harness.WaitUntil(t, "the lines are queryable", func() error {
			if lines := f.evaluateLogQL(t, difference.formatSelector()); !slices.Equal(lines, slices.Sorted(slices.Values(difference.lines))) {
				return fmt.Errorf("%s has the lines %q, expected %q", difference.name, lines, difference.lines)
			}
			return nil
		})
	}
}

// evaluateLogQL returns the sorted lines of a log query, the sorted values of a metric query, or queryError.
func (f *fixture) evaluateLogQL(t *testing.T, query string) (results []string) {
	t.Helper()
	path := buildPath("/loki/api/v1/query", "query", query, "time", f.formatTime(differenceStartSeconds+30))
	if query[0] == '{' {
		path = buildPath("/loki/api/v1/query_range", "query", query)
	}
	httpStatus, reply := sendRequest(t, http.MethodGet, f.url+path, "", http.Header{})
	if httpStatus == http.StatusBadRequest || httpStatus == http.StatusUnprocessableEntity {
		t.Logf("%s is answered with %d: %s", query, httpStatus, reply)
		return []string{queryError}
	} else if httpStatus != http.StatusOK {
		t.Fatalf("%s is answered with %d: %s", query, httpStatus, reply)
	}
	for _, series := range selectJSON(t, reply, "data", "result", "*").([]any) {
		if value, isSample := followPath(series, []any{"value", 1}).(string); isSample {
			results = append(results, value)
		}
		for _, line := range followPath(series, []any{"values", "*", 1}).([]any) {
			results = append(results, line.(string))
		}
	}
	slices.Sort(results)
	return results
}

// findAttributeLabel returns the label under which the API returns the attribute of difference, if it has one.
func (f *fixture) findAttributeLabel(t *testing.T, difference lokiDifference) string {
	t.Helper()
	reply := getBody(t, f.url+buildPath("/loki/api/v1/query_range", "query", difference.formatSelector()))
	for key, attribute := range difference.attributes {
		for _, labels := range selectJSON(t, reply, "data", "result", "*", "stream").([]any) {
			for label, value := range labels.(object) {
				if value == attribute {
					return label
				}
			}
		}
		t.Logf("no label has the value of the attribute %s: %s", key, reply)
	}
	return ""
}

func (f *fixture) testLokiDifferences(t *testing.T) {
	f.sendDifferenceLines(t)
	for _, difference := range lokiDifferences {
		t.Run(difference.name, func(t *testing.T) {
			query := fmt.Sprintf(difference.query, difference.formatSelector(), f.findAttributeLabel(t, difference))
			if actual := f.evaluateLogQL(t, query); !slices.Equal(actual, difference.expected) {
				t.Errorf("%s returns %q, expected %q", query, actual, difference.expected)
			}
		})
	}
	t.Run("TraceIDOutsideTheIndex", f.testTraceIDOutsideTheIndex)
}

// The label trace_id can come from a resource, or from an attribute while traceId decides the trace of the record.
func (f *fixture) testTraceIDOutsideTheIndex(t *testing.T) {
	const traceID = "6b6b6b6b6b6b6b6b6b6b6b6b6b6b6b6b"
	logs, sources := plog.NewLogs(), []string{"attribute", "field", "map", "resource"}
	for _, source := range append(sources, "other field") {
		group := logs.ResourceLogs().AppendEmpty()
		group.Resource().Attributes().PutStr("service.name", "two-ids")
		logRecord := group.ScopeLogs().AppendEmpty().LogRecords().AppendEmpty()
		logRecord.SetTimestamp(pcommon.NewTimestampFromTime(f.start))
		logRecord.Body().SetStr(source)
		switch source {
		case "attribute":
			logRecord.Attributes().PutStr("traceId", strings.Repeat("5a", 16))
			logRecord.Attributes().PutStr("trace_id", traceID)
		case "field":
			logRecord.SetTraceID(pcommon.TraceID(slices.Repeat([]byte{0x6b}, 16)))
		case "map":
			logRecord.Attributes().PutEmptyMap("trace").PutStr("id", traceID)
		case "resource":
			group.Resource().Attributes().PutStr("trace.id", traceID)
		default:
			logRecord.SetTraceID(pcommon.TraceID(slices.Repeat([]byte{0x5a}, 16)))
			logRecord.Attributes().PutStr("trace_id", traceID)
		}
	}
	body, err := (&plog.ProtoMarshaler{}).MarshalLogs(logs)
	f.send(t, client.SignalLogs, body, err)
	harness.WaitUntil(t, "the regular expression finds the lines", func() error {
		if lines := f.evaluateLogQL(t, `{service_name="two-ids"} | trace_id=~"`+traceID+`"`); !slices.Equal(lines, sources) {
			return fmt.Errorf("the lines are %q, expected %q", lines, sources)
		}
		return nil
	})
	if lines := f.evaluateLogQL(t, `{service_name="two-ids"} | trace_id="`+traceID+`"`); !slices.Equal(lines, sources) {
		t.Errorf("the equality returns %q, expected %q", lines, sources)
	}
}
