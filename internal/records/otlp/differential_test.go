package otlp_test

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
)

func parseRows(t testing.TB, signal record.Signal, body []byte) ([]record.Row, otlp.ParseResult) {
	t.Helper()
	var batch record.Batch
	result, err := otlp.Parse(&batch, signal, body)
	if err != nil {
		t.Fatalf("Parse(%s, %.200q): %v", signal, body, err)
	}
	return batch.Rows, result
}

func checkRecords(t *testing.T, actual []string, err error, expected []string) {
	t.Helper()
	if err != nil || len(actual) != len(expected) {
		t.Fatalf("%d records and error %v, expected %d records", len(actual), err, len(expected))
	}
	for index := range expected {
		if actual[index] != expected[index] {
			t.Fatalf("record %d is\n%s, expected\n%s", index, actual[index], expected[index])
		}
	}
}

// checkAgainstPdata checks that Parse yields the records that pdata does, and
// that pdata decodes whatever Parse keeps. It returns the re-encoded request.
func checkAgainstPdata(t *testing.T, signal record.Signal, body []byte) []byte {
	original := slices.Clone(body)
	var batch record.Batch
	result, err := otlp.Parse(&batch, signal, body)
	if !bytes.Equal(body, original) {
		t.Fatal("Parse modified the body")
	}
	expected, pdataErr := describeProto(signal, body)
	if err != nil {
		if !status.Is(err, status.InvalidArgument) || pdataErr == nil && isComparable(getRequestDescriptor(signal), body) {
			t.Fatalf("Parse: %v; pdata: %v", err, pdataErr)
		}
		return nil
	}
	encoded := otlp.AppendRequest(nil, signal, batch.Rows)
	if result.IsLossless {
		checkNothingIsLost(t, getRequestDescriptor(signal), body, encoded)
	}
	if count := otlp.CountRecords(signal, body); count < len(batch.Rows) {
		t.Fatalf("CountRecords = %d, expected at least the %d rows", count, len(batch.Rows))
	}
	actual, err := describeProto(signal, encoded)
	if err != nil && strings.Contains(err.Error(), "recursion depth") {
		return encoded // The nesting limit of pdata is below MaxNestingDepth.
	}
	if err != nil || len(actual) != len(batch.Rows) {
		t.Fatalf("pdata decodes %d rows as %d records with error %v", len(batch.Rows), len(actual), err)
	}
	if pdataErr == nil && isComparable(getRequestDescriptor(signal), body) && !strings.Contains(result.RejectedCause, otherSignalCause) {
		checkRecords(t, actual, nil, expected)
	}
	if rows, _ := parseRows(t, signal, encoded); !bytes.Equal(otlp.AppendRequest(nil, signal, rows), encoded) {
		t.Fatal("a second round trip changed the request")
	}
	var decoded record.Batch
	if err := record.DecodeBatch(&decoded, record.AppendBatch(nil, batch.Rows)); err != nil || len(batch.Rows) > 0 && !reflect.DeepEqual(decoded.Rows, batch.Rows) {
		t.Fatalf("the batch codec changed the rows; error %v", err)
	}
	line := otlp.AppendRequestJSON(nil, signal, batch.Rows)
	outputs := [][]byte{line}
	for index := range batch.Rows {
		row := &batch.Rows[index]
		flat, details := otlp.AppendFlatJSON(nil, row), otlp.AppendDetailsJSON(nil, row, otlp.FormatScopeDetails(row), otlp.FormatResourceDetails(row.Resource))
		if !bytes.HasSuffix(flat, details[1:]) {
			t.Fatalf("flat record %s does not end with the details %s", flat, details)
		}
		outputs = append(outputs, flat, details)
	}
	for _, output := range outputs {
		if !json.Valid(output) || !utf8.Valid(output) || bytes.ContainsRune(output, '\n') {
			t.Fatalf("not one line of valid JSON: %q", output)
		}
	}
	return encoded
}

func TestParseMatchesPdata(t *testing.T) {
	for _, isIrregular := range []bool{false, true} {
		forEachGeneratedRequest(generator{isIrregular: isIrregular}, 300, func(signal record.Signal, body []byte) {
			if _, err := describeProto(signal, body); err != nil || !isComparable(getRequestDescriptor(signal), body) {
				t.Fatalf("the generated request is invalid: %v", err)
			}
			if bytes.Contains(checkAgainstPdata(t, signal, body), []byte(hiddenText)) {
				t.Fatal("an unknown field was kept")
			}
		})
	}
}

func TestJSONMatchesPdata(t *testing.T) {
	forEachGeneratedRequest(generator{fitsJSON: true}, 200, func(signal record.Signal, body []byte) {
		request := newPdataRequest(signal)
		if err := request.UnmarshalProto(body); err != nil {
			t.Fatal(err)
		}
		expected, _ := describeRequest(signal, request)
		pdataJSON, _ := request.MarshalJSON()
		converted, err := otlp.ConvertJSON(signal, pdataJSON)
		if err != nil {
			t.Fatalf("ConvertJSON(%s): %v", pdataJSON, err)
		}
		rows, _ := parseRows(t, signal, converted)
		actual, err := describeProto(signal, otlp.AppendRequest(nil, signal, rows))
		checkRecords(t, actual, err, expected)

		line := otlp.AppendRequestJSON(nil, signal, rows)
		actual, err = describeJSON(signal, line)
		checkRecords(t, actual, err, expected)
	})
}

func FuzzParse(f *testing.F) {
	forEachGeneratedRequest(generator{isIrregular: true}, 100, func(signal record.Signal, body []byte) {
		if len(body) < 1500 {
			f.Add(uint8(signal-1), body)
		}
	})
	f.Fuzz(func(t *testing.T, signalIndex uint8, body []byte) {
		checkAgainstPdata(t, record.Signals[int(signalIndex)%len(record.Signals)], body)
	})
}

func FuzzConvertJSON(f *testing.F) {
	forEachGeneratedRequest(generator{fitsJSON: true}, 40, func(signal record.Signal, body []byte) {
		rows, _ := parseRows(f, signal, body)
		if line := otlp.AppendRequestJSON(nil, signal, rows); len(line) < 3000 {
			f.Add(uint8(signal-1), line)
		}
	})
	// The forms that JSON.stringify gives a Long, a Buffer and a Uint8Array.
	for _, id := range []string{`[1,2,3,4,5,6,7,8]`, `{"type":"Buffer","data":[1,2,3,4,5,6,7,8]}`, `{"0":1,"1":2,"2":3,"3":4,"4":5,"5":6,"6":7,"7":8}`} {
		f.Add(uint8(record.Logs-1), []byte(`{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"timeUnixNano":{"low":1,"high":2},"spanId":`+id+`}]}]}]}`))
	}
	f.Fuzz(func(t *testing.T, signalIndex uint8, body []byte) {
		signal := record.Signals[int(signalIndex)%len(record.Signals)]
		converted, err := otlp.ConvertJSON(signal, body)
		if err == nil {
			parseRows(t, signal, converted)
			checkAgainstPdata(t, signal, converted)
		} else if !status.Is(err, status.InvalidArgument) {
			t.Fatalf("ConvertJSON: %v, expected invalid_argument", err)
		}
	})
}
