package otlp_test

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/testsupport/require"
)

const longTraceID, shortTraceID, absentTraceID = "5b8efff798038103d269b633813fc60c", "0000000000000000d269b633813fc60c", "00000000000000000000000000000000"

func expectResolvedTraceID(t *testing.T, description string, rows []record.Row, expected string) {
	t.Helper()
	parsed := rows[0].TraceID
	isChanged := otlp.ResolveTraceIDs(rows)
	if actual := hex.EncodeToString(rows[0].TraceID[:]); actual != expected || isChanged != (parsed != rows[0].TraceID) || otlp.ResolveTraceIDs(rows) {
		t.Errorf("%s: trace ID %s and isChanged %t, expected %s and no second change", description, actual, isChanged, expected)
	}
}

func TestTextWithTheLengthOfABinaryTraceIDIsRead(t *testing.T) {
	expectedIDs := map[string]string{"d269b633813fc60c": shortTraceID, "D269B633813FC60C": shortTraceID, "request-00000017": hex.EncodeToString([]byte("request-00000017"))}
	expectedIDs["KQZVHWNPXMRTJSLG"] = hex.EncodeToString([]byte("KQZVHWNPXMRTJSLG"))
	for _, placeholder := range []string{"no-trace", "NO_TRACE", "untraced", "(absent)", "%traceId", "00000000", "--------", "0000000000000000", "trace-id-not-set", "${trace.traceId}", "no active trace.", "unknown!", "????????", "trace-00", "<not applicable>"} {
		expectedIDs[placeholder] = absentTraceID
	}
	for payload, expected := range expectedIDs {
		for signal, data := range map[record.Signal][]byte{
			record.Logs: slices.Concat(encodeFixed(1, 5), encodeString(9, payload)), record.Traces: slices.Concat(encodeString(1, payload), encodeFixed(7, 5)),
		} {
			rows, _ := parseRows(t, signal, encodeRequest(nil, nil, data))
			expectResolvedTraceID(t, payload, rows, expected)
		}
	}
}

func TestRandomTraceIDOf64BitsIsNoPlaceholder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200_000 {
		row := record.Row{Signal: record.Logs}
		// Only lower-case letters, which is the worst case.
		for index := 8; index < len(row.TraceID); index++ {
			row.TraceID[index] = byte('f' + random.IntN(21))
		}
		binary.BigEndian.PutUint64(row.SpanID[:], random.Uint64()|1<<63)
		if otlp.ResolveTraceID(&row) != row.TraceID {
			t.Fatalf("the record with the span ID %x has lost its trace %x", row.SpanID, row.TraceID)
		}
	}
}

func TestTraceIDOfAnAttributeOrAFieldIsRead(t *testing.T) {
	makeAttribute := func(key, text string) string {
		return fmt.Sprintf(`"attributes":[{"key":"a"},{"key":%q,"value":{"stringValue":%q}}]`, key, text)
	}
	makeBody := func(text string) string {
		return fmt.Sprintf(`"body":{"stringValue":%q}`, strings.ReplaceAll(text, "ID!", longTraceID))
	}
	for fields, expected := range map[string]string{
		makeAttribute("trace_id", longTraceID): longTraceID, makeAttribute("traceId", "d269b633813fc60c"): shortTraceID, makeAttribute("TRACE.ID", longTraceID): longTraceID,
		makeAttribute("trace_id", "5b8efff7-9803-8103-d269-b633813fc60c"):                                      longTraceID,
		`"attributes":[{"key":"trace_id","value":{"bytesValue":"W47/95gDgQPSabYzgT/GDA=="}}]`:                  longTraceID,
		`"body":{"kvlistValue":{"values":[{"key":"trace_id","value":{"stringValue":"` + longTraceID + `"}}]}}`: longTraceID,
		makeBody(`{"level":30,"msg":"a \"}{","err":{"trace_id":"d269b633813fc60c"},"trace_id":"ID!"}`):         longTraceID,
		makeBody(` { "traceId" : "ID!", "msg": "cut`):                                                          longTraceID,
		makeAttribute("trace_id", "none") + "," + makeBody(`{"trace_id":"ID!"}`):                               longTraceID,
		`"traceId":"none",` + makeAttribute("trace_id", longTraceID):                                           longTraceID,
		`"traceId":"d269b633813fc60c",` + makeAttribute("trace_id", longTraceID):                               shortTraceID,
		makeAttribute("trace_id", "d269b633813fc60c") + "," + makeBody(`{"trace_id":"ID!"}`):                   shortTraceID,

		makeAttribute("parent_trace_id", longTraceID): absentTraceID, makeAttribute("trace_id", absentTraceID): absentTraceID,
		makeAttribute("trace_id", "no-trace"): absentTraceID, makeAttribute("trace_id", "trace-id-not-available"): absentTraceID, makeAttribute("trace_id", "17"): absentTraceID,
		makeBody(`{"link":{"trace_id":"ID!"}}`): absentTraceID, makeBody(`{"key":"trace_id","value":"ID!"}`): absentTraceID, makeBody(`{"trace_id":null,"id":"ID!"}`): absentTraceID,
		makeBody(`{"trace_id":["ID!"]}`): absentTraceID, makeBody(`{} "trace_id":"ID!"`): absentTraceID, makeBody(`{"trace_id":"ID!`): absentTraceID,
	} {
		rows, _ := parseJSON(t, record.Logs, `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{`+fields+`}]}]}]}`)
		expectResolvedTraceID(t, fields, rows, expected)
	}
}

func TestJSONConversionStopsAtItsLimits(t *testing.T) {
	const elementCount = 2 * otlp.MaxRowCount
	elements := strings.Repeat("1,", elementCount) + "1"
	for body, expected := range map[string]error{
		`{"resourceMetrics":[` + elements + `]}`:                                                  otlp.ErrOutputLimit,
		wrapMetric(`{"histogram":{"dataPoints":[{"bucketCounts":[` + elements + `]}]}}`):          otlp.ErrOutputLimit,
		wrapMetric(`{"gauge":{"dataPoints":[{"attributes":[` + elements + `]}]}}`):                otlp.ErrOutputLimit,
		wrapMetric(`{"gauge":{"dataPoints":[` + strings.ReplaceAll(elements, "1", "{ }") + `]}}`): otlp.ErrTooManyRows,
	} {
		if _, err := otlp.ConvertJSONWithin(record.Metrics, []byte(body), len(body)); !errors.Is(err, expected) {
			t.Errorf("%.110s: error %v, expected %v", body, err, expected)
		}
	}
}

func TestHalfOfATraceIDIsThatTrace(t *testing.T) {
	rows, _ := parseJSON(t, record.Logs, wrapLog(`{"traceId":"`+longTraceID+`"},{"traceId":"`+longTraceID[16:]+`"}`))
	var violation error
	if otlp.ResolveTraceIDs(rows); rows[0].TraceID != rows[1].TraceID {
		violation = errors.New("the records are in two traces")
	}
	require.ExpectFailure(t, "a log with half of a trace ID outlives the erasure of that trace", violation)
}

func TestWordsWithTheLengthOfBase64AreNoTrace(t *testing.T) {
	for text, expected := range map[string]bool{"TraceIdNotAvailableYet": false, "NoActiveSpanInThisCall": false, "W47/95gDgQPSabYzgT/GDA": true} {
		row := record.Row{Signal: record.Logs, Body: wire.AppendBytes(nil, int(record.StringValue), `{"trace_id":"`+text+`"}`)}
		if hasTrace := otlp.ResolveTraceID(&row) != [16]byte{}; hasTrace != expected {
			t.Errorf("%s is a trace: %t, expected %t", text, hasTrace, expected)
		}
	}
}

func TestRejectedBodyGivesItsTrace(t *testing.T) {
	const line = `{"trace_id":"5b8efff798038103d269b633813fc60c","user_id":48213007}`
	body, err := otlp.ConvertJSON(record.Logs, fmt.Appendf(nil, `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"body":%q},{"timeUnixNano":"1"}]}]}]}`, line))
	require.NoError(t, err)
	var batch record.Batch
	if parsed, err := otlp.ParseWithRejected(&batch, record.Logs, body); err != nil || parsed.RejectedRowCount != 1 || batch.Rows[1].TraceID[0] != 0x5b {
		t.Errorf("the result is %+v, %v, expected a rejected row in the trace of its body", parsed, err)
	}
}
func TestTraceIDInTextMayLackItsLeadingZeros(t *testing.T) {
	for text, expected := range map[string]string{
		longTraceID[1:]: "0" + longTraceID[1:], "0x" + longTraceID[1:]: "0" + longTraceID[1:], "B8EFFF798038103D269B633813FC60": "00b8efff798038103d269b633813fc60",
		"269b633813fc60c": "00000000000000000269b633813fc60c", "69b633813fc60c": "00000000000000000069b633813fc60c", "0x269163381312607": "00000000000000000269163381312607",
		// These are a time, a decimal ID, an ObjectId, an abbreviation and a cut ID.
		"1799606149749": absentTraceID, "5208512171318403364": absentTraceID, "507f1f77bcf86cd799439011": absentTraceID, "5b8efff7": absentTraceID,
		"0" + longTraceID[2:]: absentTraceID, longTraceID + "a": absentTraceID, longTraceID[2:] + "g": absentTraceID,
	} {
		for _, fields := range []string{
			fmt.Sprintf(`"attributes":[{"key":"trace_id","value":{"stringValue":%q}}]`, text), fmt.Sprintf(`"body":{"stringValue":%q}`, `{"trace_id":"`+text+`"}`),
		} {
			rows, _ := parseJSON(t, record.Logs, wrapLog("{"+fields+"}"))
			expectResolvedTraceID(t, fields, rows, expected)
		}
	}
}

func FuzzTraceIDInText(f *testing.F) {
	f.Add(longTraceID[1:])
	f.Add("0x269b633813fc60c")
	f.Fuzz(func(t *testing.T, text string) {
		resolve := func(text string) [16]byte {
			return otlp.ResolveTraceID(&record.Row{Signal: record.Logs, Attributes: wire.AppendBytes(nil, 1, wire.AppendBytes(wire.AppendBytes(nil, 1, "trace_id"), 2, wire.AppendBytes(nil, 1, text)))})
		}
		actual, digits := resolve(text), strings.TrimPrefix(text, "0x")
		if actual == [16]byte{} || len(digits) > 32 || strings.Trim(digits, "0123456789abcdefABCDEF") != "" {
			return
		}
		if expected := resolve(strings.Repeat("0", 32-len(digits)) + digits); actual != expected {
			t.Errorf("%q is the trace %x, expected %x as with its leading zeros", text, actual, expected)
		}
	})
}
