package idempotency

import (
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestIncrementsStayUntilTheEarlierRecordsExpire(t *testing.T) {
	table := startTable(t, openDatabase(t, vfs.NewMem(), "/db"), 1)
	drops := []Drop{
		{Sequence: 7, LogOffset: 1, Count: 10, Seconds: 5}, {Sequence: 7, Service: 3, LogOffset: 1, Count: 2}, {Sequence: 8, LogOffset: 1, Count: 1},
		{Sequence: AllErasures, LogOffset: 1, Count: 11}, {Sequence: 7, LogOffset: 3, Count: 5}, {Sequence: 7, LogOffset: 4, Count: 6},
	}
	requireIncrements := func(after, through logpos.Offset, expected []Drop) {
		t.Helper()
		if actual, err := table.ReadNextIncrements(after, through); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("ReadNextIncrements(%d, %d) = %+v, %v, expected %+v", after, through, actual, err, expected)
		}
	}
	// A restart repeats the write.
	for range 2 {
		require.NoError(t, table.Write([]LoggedRecord{newRecord(1), newRecord(3)}, drops))
	}
	requireIncrements(0, math.MaxUint64, drops[:3])
	requireIncrements(1, 2, nil)
	requireIncrements(1, 4, drops[4:5])
	require.NoError(t, table.Expire(newRecord(3).ArrivalSeconds))
	requireIncrements(0, 4, drops[4:5])
	require.NoError(t, table.Expire(math.MaxUint64))
	requireIncrements(0, math.MaxUint64, nil)
	requireDropCount(t, table, 8, 1)
}
