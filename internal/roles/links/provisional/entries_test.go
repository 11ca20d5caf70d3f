package provisional

import (
	"reflect"
	"testing"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

func TestEntriesKeepEachMarkerOfARow(t *testing.T) {
	first, second := link.NewPendingMarker(0, 7), link.NewPendingMarker(1<<32-1, 1<<62)
	makeRow := func(trace byte, owners ...record.Owner) record.Row {
		return record.Row{Signal: record.Links, TraceID: [16]byte{trace, 15: trace}, Time: uint64(trace) << 50, Owners: owners}
	}
	entries := EncodeEntries([]record.Row{makeRow(1, first, second), makeRow(2, first)})
	if actual, expected := entries.AppendMarkers(nil), link.ListMarkers([]record.Row{makeRow(1, first), makeRow(1, second), makeRow(2, first)}); len(actual) != 3 || !reflect.DeepEqual(actual, expected) {
		t.Errorf("AppendMarkers() = %+v, expected %+v", actual, expected)
	}
	for size := range len(entries) + 1 {
		if err := entries[:size].Validate(); (err == nil) != (size > 0 && size%(len(entries)/3) == 0) {
			t.Errorf("Validate() = %v for %d of the %d bytes of 3 entries", err, size, len(entries))
		}
	}
}
