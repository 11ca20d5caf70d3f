package otlp_test

import (
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
)

// checkSlices requires that the slices of body through and after the key middle have the rows of body.
func checkSlices(t *testing.T, signal record.Signal, body []byte, middle uint64) {
	var whole record.Batch
	_, parseErr := otlp.Parse(&whole, signal, body)
	slicer, err := otlp.NewSlicer(signal, body)
	if err == nil && parseErr != nil {
		t.Fatalf("NewSlicer succeeds, expected the error %v of Parse", parseErr)
	} else if err != nil {
		// Parse does not read the envelope of rejected records.
		if _, pdataErr := describeProto(signal, body); parseErr == nil && pdataErr == nil {
			t.Fatalf("NewSlicer = %v for a valid request", err)
		}
		return
	}
	var rows []record.Row
	remainingCount := otlp.CountRecords(signal, body)
	for _, keys := range []otlp.KeyRange{{Last: middle}, {First: middle + 1, Last: otlp.AllKeys.Last}} {
		part, err := slicer.SliceRecords(keys)
		bounds := slicer.NarrowRange(keys)
		count := otlp.CountRecords(signal, part)
		if remainingCount -= count; err != nil || (count == 0) != (bounds.First > bounds.Last) || (count == 1) != (bounds.First == bounds.Last) || len(part) > len(body) {
			t.Fatalf("the slice %v has %d records and %d of %d bytes: %v", bounds, count, len(part), len(body), err)
		}
		partRows, _ := parseRows(t, signal, part)
		rows = append(rows, partRows...)
	}
	encodeSorted := func(rows []record.Row) (requests []string) {
		for index := range rows {
			requests = append(requests, string(otlp.AppendRequest(nil, signal, rows[index:index+1])))
		}
		slices.Sort(requests)
		return requests
	}
	if remainingCount != 0 || !slices.Equal(encodeSorted(rows), encodeSorted(whole.Rows)) {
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
		checkSlices(t, record.Signals[int(signalIndex)%len(record.Signals)], body, uint64(middle)<<56)
	})
}
