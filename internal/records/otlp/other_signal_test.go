package otlp_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
)

const otherSignalCause = "is a record of another signal"

func TestRecordOfAnotherSignalIsRejected(t *testing.T) {
	userID := encodeString(1, "48213007")
	gauge := encodeMessage(5, encodeMessage(1, encodeFixed(3, 1), encodeAttribute(7, "user.id", userID)))
	for name, test := range map[string]struct {
		signal record.Signal
		data   []byte
	}{
		"gauge with a name of 16 bytes": {record.Traces, slices.Concat(encodeString(1, "app.battery.left"), encodeString(3, "%"), gauge)},
		"gauge with another name":       {record.Traces, slices.Concat(encodeString(1, "battery"), gauge)},
		"gauge with an unknown field":   {record.Traces, slices.Concat(gauge, encodeString(99, "x"))},
		"gauge without a name":          {record.Logs, gauge},
		"histogram without a time":      {record.Traces, encodeMessage(9, encodeMessage(1, encodeAttribute(9, "user.id", userID)))},
		"log with a text":               {record.Traces, encodeMessage(5, encodeString(1, "user_id=48213007"))},
		"log with a map":                {record.Traces, encodeMessage(5, encodeMessage(6, encodeAttribute(1, "user.id", userID)))},
	} {
		body := encodeRequest(nil, nil, test.data)
		rows, result := parseRows(t, test.signal, body)
		if len(rows) > 0 || result.IsLossless || result.RejectedCount != 1 || !strings.Contains(result.RejectedCause, otherSignalCause) {
			t.Errorf("%s: %d rows with %+v, expected one rejection", name, len(rows), result)
		}
	}

	var batch record.Batch
	if err := otlp.ParseStored(&batch, record.Traces, encodeRequest(nil, nil, gauge)); err != nil || len(batch.Rows) != 1 {
		t.Errorf("ParseStored returns %d rows and error %v, expected the row that an earlier release has acknowledged", len(batch.Rows), err)
	}
}

// Some short texts are valid protobuf.
func TestTextWithoutATimeIsNoOtherSignal(t *testing.T) {
	for _, text := range []string{"hi", "(a", "!12345678", "2 + 2", "\n\n0123456789", "*", "GET /trips", ":\n0123456789"} {
		span := slices.Concat(encodeString(1, "0123456789abcdef"), encodeString(5, text), encodeAttribute(9, text, encodeString(1, text)))
		for signal, data := range map[record.Signal][]byte{record.Traces: span, record.Logs: encodeMessage(5, encodeString(1, text))} {
			if rows, result := parseRows(t, signal, encodeRequest(nil, nil, data)); len(rows) != 1 {
				t.Errorf("%s with the text %q: %+v, expected one row", signal, text, result)
			}
		}
	}
}
