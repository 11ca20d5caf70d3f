package idempotency

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestBindingOutlivesTheRecordsOfItsMargin(t *testing.T) {
	table := startTable(t, openDatabase(t, vfs.NewMem(), "/db"), 1)
	binding := LoggedRecord{LogOffset: 2, Record: NewBinding([16]byte{9}, cluster.SlotCount-1, 1)}
	binding.Offset = binding.LogOffset
	require.NoError(t, table.Write([]LoggedRecord{newRecord(1), binding}, nil))
	for _, arrivalSeconds := range []uint64{BindingMarginSeconds + 1, BindingMarginSeconds + 2} {
		require.NoError(t, table.Expire(arrivalSeconds))
		requireRecords(t, table)
		if actual, found, err := table.Find(t.Context(), binding.ID); err != nil || (found && actual == binding.Record) != (arrivalSeconds == BindingMarginSeconds+1) {
			t.Fatalf("after Expire(%d), Find() = %+v, %t, %v", arrivalSeconds, actual, found, err)
		}
	}
}

func TestSendSelectsTheRecentBatchesThatWereDivertedFromSomeSlots(t *testing.T) {
	const recordCount, firstArrivalSeconds = 1000, 600
	table := startTable(t, openDatabase(t, vfs.NewMem(), "/db"), 1)
	var records, expected, actual []LoggedRecord
	for number := uint64(1); number <= recordCount; number++ {
		logged := LoggedRecord{LogOffset: logpos.Offset(number), Record: Record{
			ID: [16]byte{2: byte(number), byte(number >> 8)}, Offset: logpos.Offset(number), ArrivalSeconds: number, ErasedCount: 1,
			Diversion: Diversion{Kind: DiversionKind(number % 3), OtherSlot: cluster.Slot(number % 2)},
		}}
		// An imported record of any age must not end the search for the first arrival.
		if number == recordCount-100 {
			logged.Offset, logged.ArrivalSeconds = 1, 1
		}
		if records = append(records, logged); logged.Diversion == (Diversion{Kind: Diverted, OtherSlot: 1}) && number >= firstArrivalSeconds {
			expected = append(expected, logged)
		}
	}
	require.NoError(t, table.Write(records, []Drop{{Sequence: 7, LogOffset: 3, Count: 4}}))
	var stream bytes.Buffer
	diverted := &DivertedSelection{OriginalSlots: []cluster.SlotRange{{First: 1, Last: 1}}, ArrivalSeconds: firstArrivalSeconds}
	require.NoError(t, table.Send(&stream, Selection{Through: recordCount, Diverted: diverted}))
	require.NoError(t, ReadStream(&stream, func(records []LoggedRecord, totals []Drop) error {
		if actual = append(actual, records...); len(totals) > 0 {
			t.Errorf("the stream has the drop totals %+v, expected none", totals)
		}
		return nil
	}))
	// The stream may start one group early.
	actual = slices.DeleteFunc(actual, func(logged LoggedRecord) bool {
		return logged.LogOffset < firstArrivalSeconds && logged.LogOffset+1<<groupShift >= firstArrivalSeconds
	})
	if !slices.Equal(actual, expected) {
		t.Fatalf("the stream has %d records, expected these %d: %+v", len(actual), len(expected), expected)
	}
}
