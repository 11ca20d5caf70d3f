package otlp_test

import (
	"reflect"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	intactGauge  = `"gauge":{"dataPoints":[{"asInt":1},{"asInt":2}]}`
	intactMetric = `{"name":"intact",` + intactGauge + `}`
)

func TestWrongJSONTypeAroundRecordsKeepsTheOthers(t *testing.T) {
	wrapScope := func(scope string) string {
		return `{"resourceLogs":[{"scopeLogs":[` + scope + `,{"logRecords":[{},{}]}]}]}`
	}
	for _, c := range []struct {
		signal        record.Signal
		body          string
		rejectedCount int
	}{
		{record.Logs, wrapScope(`{"logRecords":{ }}`), 0},
		{record.Logs, wrapScope(`[]`), 0},
		{record.Logs, wrapScope(`{"logRecords":[[]]}`), 1},
		{record.Logs, wrapScope(`{"logRecords":{"1":{}}}`), 1},
		{record.Logs, wrapScope(`{"logRecords":[7,"text"]}`), 2},
		{record.Logs, wrapScope(`"text"`), 1},
		{record.Metrics, wrapMetric(`{"gauge":{"dataPoints":{}}},` + intactMetric), 0},
		{record.Metrics, wrapMetric(`{"gauge":[]},` + intactMetric), 0},
		{record.Metrics, wrapMetric(`{"sum":[{"asInt":1}]},` + intactMetric), 1},
		{record.Metrics, wrapMetric(`true,` + intactMetric), 1},
	} {
		rows, result := parseJSON(t, c.signal, c.body)
		if len(rows) != 2 || result.RejectedCount != c.rejectedCount || c.rejectedCount > 0 && !strings.Contains(result.RejectedCause, "wrong type") {
			t.Errorf("%s has %d rows and %+v, expected 2 rows and %d rejected for their type", c.body, len(rows), result, c.rejectedCount)
		}
	}
}

func TestNullInAListOfNumbersRejectsItsRecord(t *testing.T) {
	for _, data := range []string{
		`"histogram":{"dataPoints":[{"explicitBounds":[null,10],"bucketCounts":[0,1,2]}]}`,
		`"histogram":{"dataPoints":[{"explicitBounds":[1,10],"bucketCounts":[0,null,2]}]}`,
		`"exponentialHistogram":{"dataPoints":[{"positive":{"bucketCounts":[null,2]}}]}`,
	} {
		if rows, result := parseJSON(t, record.Metrics, wrapMetric(`{`+data+`},`+intactMetric)); len(rows) != 2 || result.RejectedCount != 1 {
			t.Errorf("%s has %d rows and %+v, expected the 2 intact rows and 1 rejected", data, len(rows), result)
		}
	}
}

func TestEmptyJSONMemberOfAOneofOverridesNothing(t *testing.T) {
	for _, c := range []struct {
		signal         record.Signal
		body, expected string
	}{
		{record.Metrics, wrapMetric(`{"name":"intact","summary":{},` + intactGauge + `,"sum":{},"histogram":{"dataPoints":[],"aggregationTemporality":0}}`), wrapMetric(intactMetric)},
		{record.Metrics, wrapMetric(`{"gauge":{"dataPoints":[{"asDouble":1.5,"asInt":"0"}]}}`), wrapMetric(`{"gauge":{"dataPoints":[{"asDouble":1.5}]}}`)},
		{record.Logs, wrapLog(`{"body":{"stringValue":"text","boolValue":false,"intValue":0,"doubleValue":0.0,"arrayValue":{"values":[]},"bytesValue":""}}`), wrapLog(`{"body":{"stringValue":"text"}}`)},
		{record.Metrics, wrapMetric(`{"gauge":{"dataPoints":[{"asInt":1e20,"asDouble":0}]}}`), wrapMetric(`{"gauge":{"dataPoints":[{"asDouble":1e20}]}}`)},
		{record.Logs, wrapLog(`{"body":{"stringValue":"","intValue":7,"kvlistValue":{}}}`), wrapLog(`{"body":{"intValue":7}}`)},
	} {
		rows, result := parseJSON(t, c.signal, c.body)
		if expected, _ := parseJSON(t, c.signal, c.expected); result.RejectedCount != 0 || !reflect.DeepEqual(rows, expected) {
			t.Errorf("%s has the rows %s and %+v, expected those of %s", c.body, otlp.AppendRequest(nil, c.signal, rows), result, c.expected)
		}
	}
}

func TestTwoJSONValuesOfAOneofRejectTheirRecord(t *testing.T) {
	if rows, result := parseJSON(t, record.Logs, wrapLog(`{"body":{"stringValue":"text","intValue":7}},{}`)); len(rows) != 1 || result.RejectedCount != 1 {
		t.Errorf("%d rows and %+v, expected 1 row and 1 rejected", len(rows), result)
	}
}

func TestPointsOfAnOverriddenMetricTypeAreCounted(t *testing.T) {
	if rows, result := parseJSON(t, record.Metrics, wrapMetric(`{`+intactGauge+`,"sum":{"dataPoints":[{"asInt":3}]}}`)); len(rows) != 1 || result.RejectedCount != 2 {
		t.Errorf("JSON: %d rows and %+v, expected 1 row and 2 rejected", len(rows), result)
	}
	metric := append(encodeMessage(5, encodeMessage(1), encodeMessage(1)), encodeMessage(7)...)
	if rows, result := parseRows(t, record.Metrics, encodeRequest(nil, nil, metric)); len(rows) != 0 || result.RejectedCount != 2 {
		t.Errorf("protobuf: %d rows and %+v, expected no row and 2 rejected", len(rows), result)
	}
}

func TestEmptyJSONCollectionOfTheOtherKindIsEmpty(t *testing.T) {
	const expectedBody = `{"resourceLogs":[{"resource":{},"scopeLogs":[{"scope":{},"logRecords":[{"body":{},"attributes":[]},{"body":{"kvlistValue":{}}}]}]}]}`
	const body = `{"resourceLogs":[{"resource":{"attributes":{}},"scopeLogs":[{"scope":[],"logRecords":[{"body":[],"attributes":{}},{"body":{"kvlistValue":[ ]}}]}]}]}`
	rows, result := parseJSON(t, record.Logs, body)
	if expected, _ := parseJSON(t, record.Logs, expectedBody); result.RejectedCount != 0 || !reflect.DeepEqual(rows, expected) {
		t.Errorf("%d rows and %+v, expected the %d of %s", len(rows), result, len(expected), expectedBody)
	}
}
