package otlp_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
)

// checkSlices requires that the slices of body before and from middle have the rows of body.
func checkSlices(t *testing.T, signal record.Signal, body []byte, middle int) {
	recordCount := otlp.CountRecords(signal, body)
	middle %= recordCount + 1
	var whole record.Batch
	_, parseErr := otlp.Parse(&whole, signal, body)
	var rows []record.Row
	for _, bounds := range [][2]int{{0, middle}, {middle, recordCount}} {
		part, err := otlp.SliceRecords(signal, body, bounds[0], bounds[1])
		if parseErr != nil {
			continue
		}
		// Parse does not read the envelope of rejected records.
		if _, pdataErr := describeProto(signal, body); err != nil && pdataErr != nil {
			return
		}
		if count := otlp.CountRecords(signal, part); err != nil || count != bounds[1]-bounds[0] || len(part) > len(body) {
			t.Fatalf("the slice %v has %d records and %d of %d bytes: %v", bounds, count, len(part), len(body), err)
		}
		partRows, _ := parseRows(t, signal, part)
		rows = append(rows, partRows...)
	}
	isEqual := func(a, b record.Row) bool {
		return bytes.Equal(otlp.AppendRequest(nil, signal, []record.Row{a}), otlp.AppendRequest(nil, signal, []record.Row{b}))
	}
	if parseErr == nil && !slices.EqualFunc(rows, whole.Rows, isEqual) {
		t.Fatalf("the slices at %d have %d rows, which differ from the %d of the request", middle, len(rows), len(whole.Rows))
	}
}

func FuzzSliceRecords(f *testing.F) {
	forEachGeneratedRequest(generator{isIrregular: true}, 100, func(signal record.Signal, body []byte) {
		if len(body) < 5000 {
			f.Add(uint8(signal-1), body, uint8(len(body)))
		}
	})
	f.Fuzz(func(t *testing.T, signalIndex uint8, body []byte, middle uint8) {
		checkSlices(t, record.Signals[int(signalIndex)%len(record.Signals)], body, int(middle))
	})
}
