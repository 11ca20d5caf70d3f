package otlp_test

import (
	"bytes"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

func encodeMessage(number int, fields ...[]byte) []byte {
	return wire.AppendBytes(nil, number, slices.Concat(fields...))
}

func encodeString(number int, text string) []byte { return wire.AppendBytes(nil, number, text) }

func encodeFixed(number int, value uint64) []byte {
	return wire.AppendScalar(nil, number, wire.Fixed64, value)
}

func encodeAttribute(number int, key string, anyValue []byte) []byte {
	return encodeMessage(number, encodeString(1, key), encodeMessage(2, anyValue))
}

// encodeRequest returns a request with one scope group, in which each of children is a record or a metric.
func encodeRequest(resource, scope []byte, children ...[]byte) []byte {
	group := encodeMessage(1, scope)
	for _, child := range children {
		group = wire.AppendBytes(group, 2, child)
	}
	return encodeMessage(1, encodeMessage(1, resource), encodeMessage(2, group))
}

func encodeNestedArrays(depth int) []byte {
	value := encodeString(1, "innermost")
	for range depth {
		value = encodeMessage(5, encodeMessage(1, value))
	}
	return value
}

func listNames(rows []record.Row) string {
	var names []string
	for _, row := range rows {
		names = append(names, string(row.Name))
	}
	return strings.Join(names, ",")
}

func TestDefectRejectsOnlyItsRecord(t *testing.T) {
	attribute := encodeAttribute(9, "key", encodeString(1, "value"))
	for name, testCase := range map[string]struct {
		fields        []byte
		expectedCause string
	}{
		"short trace ID":      {encodeString(1, "abc"), "trace ID"},
		"long span ID":        {encodeString(2, "123456789"), "span ID"},
		"short parent ID":     {encodeString(4, "1"), "span ID"},
		"short ID of a link":  {encodeMessage(13, encodeString(1, "abc")), "trace ID"},
		"too deep":            {encodeAttribute(9, "key", encodeNestedArrays(otlp.MaxNestingDepth+1)), "nested"},
		"too many attributes": {bytes.Repeat(attribute, otlp.MaxAttributeCount+1), "entries"},
		"too large":           {encodeString(3, strings.Repeat("x", otlp.MaxRecordBytes)), "larger"},
		"deepest":             {encodeAttribute(9, "key", encodeNestedArrays(otlp.MaxNestingDepth)), ""},
		"most attributes":     {bytes.Repeat(attribute, otlp.MaxAttributeCount), ""},
		"100 KB attribute":    {encodeAttribute(9, "key", encodeString(1, strings.Repeat("x", 100_000))), ""},
		"invalid UTF-8":       {encodeAttribute(9, "\xff", encodeString(1, "\xc3")), ""},
		"extreme times":       {slices.Concat(encodeFixed(7, math.MaxUint64), encodeFixed(8, 1)), ""},
	} {
		t.Run(name, func(t *testing.T) {
			body := encodeRequest(nil, nil, encodeString(5, "a"), append(encodeString(5, "b"), testCase.fields...), encodeString(5, "c"))
			rows, result := parseRows(t, record.Traces, body)
			expectedNames := "a,c"
			if testCase.expectedCause == "" {
				expectedNames = "a,b,c"
				checkAgainstPdata(t, record.Traces, body)
			}
			if listNames(rows) != expectedNames || result.RejectedCount != 3-len(rows) || !strings.Contains(result.RejectedCause, testCase.expectedCause) {
				t.Fatalf("rows %s with %+v, expected %s and cause %q", listNames(rows), result, expectedNames, testCase.expectedCause)
			}
		})
	}
}

func TestInvalidOptionalIDIsAbsent(t *testing.T) {
	const validTraceID, validSpanID = "0123456789abcdef", "01234567"
	encodeLog := func(traceID, spanID string) []byte {
		return encodeRequest(nil, nil, slices.Concat(encodeFixed(1, 5), encodeString(9, traceID), encodeString(10, spanID)))
	}
	encodeExemplar := func(fields ...[]byte) []byte {
		return encodeRequest(nil, nil, encodeMessage(5, encodeMessage(1, encodeMessage(5, append(fields, encodeFixed(2, 5))...))))
	}
	convertedLog, err := otlp.ConvertJSON(record.Logs, []byte(`{"resourceLogs": [{"scopeLogs": [{"logRecords": [{"timeUnixNano": 5, "traceId": "none", "spanId": "0"}]}]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		signal         record.Signal
		body, expected []byte
	}{
		"placeholder":  {record.Logs, encodeLog("undefined", validSpanID), encodeLog("", validSpanID)},
		"zeros":        {record.Logs, encodeLog("\x00\x00", validSpanID), encodeLog("", validSpanID)},
		"long span ID": {record.Logs, encodeLog(validTraceID, validSpanID+"9"), encodeLog(validTraceID, "")},
		"JSON":         {record.Logs, convertedLog, encodeLog("", "")},
		"exemplar":     {record.Metrics, encodeExemplar(encodeString(4, "x"), encodeString(5, "x")), encodeExemplar()},
	} {
		actual, result := parseRows(t, test.signal, test.body)
		expected, _ := parseRows(t, test.signal, test.expected)
		if len(actual) != 1 || result.IsLossless || result.RejectedCount > 0 || !bytes.Equal(record.AppendBatch(nil, actual), record.AppendBatch(nil, expected)) {
			t.Errorf("%s: rows %+v with %+v, expected %+v", name, actual, result, expected)
		}
	}
}

func TestDefectiveHeaderRejectsOnlyItsRecords(t *testing.T) {
	tooDeep := encodeNestedArrays(otlp.MaxNestingDepth + 1)
	metric := slices.Concat(encodeString(1, "kept"), encodeMessage(5, encodeMessage(1), encodeMessage(1)))
	rows, result := parseRows(t, record.Metrics, slices.Concat(
		encodeRequest(encodeAttribute(1, "key", tooDeep), nil, metric),
		encodeRequest(nil, encodeAttribute(3, "key", tooDeep), metric),
		encodeRequest(nil, nil, append(encodeAttribute(12, "key", tooDeep), metric...), metric)))
	if listNames(rows) != "kept,kept" || result.RejectedCount != 6 {
		t.Fatalf("rows %s with %+v, expected 2 rows and 6 rejections", listNames(rows), result)
	}
}

func TestUndecodableRequest(t *testing.T) {
	valid := encodeRequest(nil, nil, encodeString(5, "name"))
	for name, body := range map[string][]byte{
		"truncated":       valid[:len(valid)-1],
		"text":            []byte(`{"resourceSpans":[]}`),
		"field 0":         {0, 0},
		"wrong wire type": slices.Concat(valid, encodeRequest(nil, nil, encodeFixed(5, 1))),
		"unclosed group":  encodeRequest(nil, nil, []byte{0xa3, 0x01}),
	} {
		var batch record.Batch
		if _, err := otlp.Parse(&batch, record.Traces, body); !status.Is(err, status.InvalidArgument) || len(batch.Rows) > 0 {
			t.Errorf("%s: %d rows and error %v, expected invalid_argument", name, len(batch.Rows), err)
		}
	}
}

func TestIrregularEncodingEqualsCanonical(t *testing.T) {
	hidden, name := encodeString(5, "user_id=hidden"), encodeString(5, "name")
	packed := func(values ...uint64) (payload []byte) {
		for _, value := range values {
			payload = wire.AppendNumber(payload, wire.Fixed64, value)
		}
		return encodeMessage(6, payload)
	}
	histogram := func(fields ...[]byte) []byte {
		return encodeRequest(nil, nil, encodeMessage(9, encodeMessage(1, fields...)))
	}
	for caseName, testCase := range map[string]struct {
		signal               record.Signal
		irregular, canonical []byte
	}{
		"overridden name": {record.Traces, encodeRequest(nil, nil, slices.Concat(hidden, name)), encodeRequest(nil, nil, name)},
		"group":           {record.Traces, encodeRequest(nil, nil, slices.Concat(name, []byte{0xa3, 0x01}, hidden, []byte{0xa4, 0x01})), encodeRequest(nil, nil, name)},
		"retired field":   {record.Traces, encodeMessage(1, encodeMessage(1000, encodeMessage(2, name))), encodeRequest(nil, nil, name)},
		"split numbers":   {record.Metrics, histogram(packed(1, 2), encodeFixed(6, 3), packed(4)), histogram(packed(1, 2, 3, 4))},
	} {
		actual, _ := parseRows(t, testCase.signal, testCase.irregular)
		expected, _ := parseRows(t, testCase.signal, testCase.canonical)
		if len(expected) != 1 || !bytes.Equal(record.AppendBatch(nil, actual), record.AppendBatch(nil, expected)) {
			t.Errorf("%s: rows %+v, expected %+v", caseName, actual, expected)
		}
	}
}

func TestRequestLimits(t *testing.T) {
	large := strings.Repeat("x", 1<<20)
	emptyMetric := encodeMessage(5, encodeMessage(1))
	for name, testCase := range map[string]struct {
		signal record.Signal
		body   []byte
	}{
		"rows":         {record.Logs, encodeRequest(nil, nil, make([][]byte, otlp.MaxRowCount+1)...)},
		"inherited":    {record.Logs, encodeRequest(encodeAttribute(1, large, nil), nil, make([][]byte, otlp.MaxInheritedBytes>>20)...)},
		"metric scope": {record.Metrics, encodeRequest(nil, encodeString(1, large), slices.Repeat([][]byte{emptyMetric}, otlp.MaxMetricScopeBytes>>20)...)},
	} {
		if _, err := otlp.Parse(&record.Batch{}, testCase.signal, testCase.body); !status.Is(err, status.TooLarge) {
			t.Errorf("%s: error %v, expected too_large", name, err)
		}
	}
}

func TestMemoryIsLinearInTheBody(t *testing.T) {
	large := encodeAttribute(1, "key", encodeString(1, strings.Repeat("x", 100_000)))
	// Each rejected span first fills the buffer with the attribute.
	rejected := slices.Concat(encodeAttribute(9, "key", encodeString(1, strings.Repeat("x", 1000))), encodeString(1, "abc"))
	body := encodeRequest(large, nil, slices.Concat(make([][]byte, 8000), slices.Repeat([][]byte{rejected}, 1000))...)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	rows, _ := parseRows(t, record.Traces, body)
	var decoded record.Batch
	if err := record.DecodeBatch(&decoded, record.AppendBatch(nil, rows)); err != nil || len(decoded.Rows) != 8000 {
		t.Fatalf("%d rows and error %v, expected 8000 rows", len(decoded.Rows), err)
	}
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > 32<<20 {
		t.Fatalf("a body of %d bytes took %d bytes", len(body), allocated)
	}
}
