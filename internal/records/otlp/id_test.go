package otlp_test

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// A log record outside its trace would survive the erasure of that trace.
func TestTraceIDInAnotherFormIsConvertedOrRejected(t *testing.T) {
	const digits, shortDigits, rejected = "5b8efff798038103d269b633813fc60c", "0000000000000000d269b633813fc60c", ""
	expectID := func(form string, rows []record.Row, rejectedCount int, expected string) {
		t.Helper()
		actual := rejected
		if len(rows) > 0 {
			actual = hex.EncodeToString(rows[0].TraceID[:])
		}
		if actual != expected || len(rows)+rejectedCount != 1 {
			t.Errorf("%s: trace ID %q and %d rejections, expected %q", form, actual, rejectedCount, expected)
		}
	}
	id, _ := hex.DecodeString(digits)
	for value, expected := range map[string]string{
		`"W47/95gDgQPSabYzgT/GDA=="`: digits, `"W47_95gDgQPSabYzgT_GDA"`: digits, `"0x` + digits + `"`: digits, `"5b8efff7-9803-8103-d269-b633813fc60c"`: digits,
		strings.ReplaceAll(fmt.Sprintf("%d", id), " ", ","): digits, `"d269b633813fc60c"`: shortDigits, `"0mm2M4E/xgw="`: shortDigits,
		`"` + digits[1:] + `"`: rejected, `"` + digits[10:] + `"`: rejected, `"00-` + digits + `-d269b633813fc60c-01"`: rejected, `"request-7"`: rejected, `1234567812345678`: rejected, `{"a":1}`: rejected,
	} {
		for signal, format := range map[record.Signal]string{
			record.Logs:   `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"traceId":%s,"spanId":"0mm2M4E/xgw="}]}]}]}`,
			record.Traces: wrapSpans(`{"traceId":%s,"spanId":"0mm2M4E/xgw="}`),
		} {
			rows, result := parseJSON(t, signal, fmt.Sprintf(format, value))
			if expectID(value, rows, result.RejectedCount, expected); len(rows) > 0 && rows[0].SpanID != [8]byte(id[8:]) {
				t.Errorf("%s: span ID %x, expected %x", value, rows[0].SpanID, id[8:])
			}
		}
	}
	misread, _ := base64.StdEncoding.DecodeString(digits)
	for payload, expected := range map[string]string{
		digits: digits, string(misread): digits, "W47/95gDgQPSabYzgT/GDA==": digits, string(id[8:]): shortDigits,
		string(id[1:]): rejected, string(id) + string(id[:8]): rejected, "a7": rejected,
	} {
		for signal, data := range map[record.Signal][]byte{
			record.Logs: slices.Concat(encodeFixed(1, 5), encodeString(9, payload)), record.Traces: slices.Concat(encodeString(1, payload), encodeFixed(7, 5)),
		} {
			rows, result := parseRows(t, signal, encodeRequest(nil, nil, data))
			if expectID(fmt.Sprintf("%q", payload), rows, result.RejectedCount, expected); result.IsLossless {
				t.Errorf("%q: the request is lossless, expected a conversion", payload)
			}
		}
	}
}

func TestLongPlaceholderInTheFieldIsNoTrace(t *testing.T) {
	for _, text := range []string{"no-active-span-context", "trace-context-is-wrong", "TraceIdNotavailableyet", "unknown-trace-id", "trace not available", "No-active-span-pending"} {
		jsonRows, _ := parseJSON(t, record.Logs, wrapLog(fmt.Sprintf(`{"traceId":%q}`, text)))
		expectResolvedTraceID(t, "JSON "+text, jsonRows, absentTraceID)
		rows, _ := parseRows(t, record.Logs, encodeRequest(nil, nil, slices.Concat(encodeFixed(1, 5), encodeString(9, text))))
		expectResolvedTraceID(t, "protobuf "+text, rows, absentTraceID)
	}
}

// Release 0.4.0 has stored the 16 bytes that the placeholder is in base64.
func TestStoredPlaceholderInBase64IsNoTrace(t *testing.T) {
	stored, err := base64.RawURLEncoding.DecodeString("no-active-span-context")
	require.NoError(t, err)
	var violation error
	if traceID := otlp.ResolveTraceID(&record.Row{Signal: record.Logs, TraceID: [16]byte(stored)}); traceID != [16]byte{} {
		violation = fmt.Errorf("the log is in the trace %x, expected none", traceID)
	}
	require.ExpectFailure(t, "the logs that 0.4.0 has stored with a placeholder of 22 characters share a trace", violation)
}

func TestBase64WithFewCapitalsIsATrace(t *testing.T) {
	const text = "kqzXvbn-mwrtPyuiolkjhg"
	id, _ := base64.RawURLEncoding.DecodeString(text)
	for _, fields := range []string{`"traceId":"` + text + `"`, `"attributes":[{"key":"trace_id","value":{"stringValue":"` + text + `"}}]`} {
		rows, _ := parseJSON(t, record.Logs, wrapLog("{"+fields+"}"))
		expectResolvedTraceID(t, fields, rows, hex.EncodeToString(id))
	}
}
