package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// requireBatches compares the batches of s after offset with expected, which is in log order.
func requireBatches(t *testing.T, s *Store, offset logpos.Offset, maxPassBytes int, expected []record.Row) {
	t.Helper()
	var actual []record.Row
	require.NoError(t, s.forEachBatch(t.Context(), offset, maxPassBytes, func(offset logpos.Offset, rows []record.Row) error {
		if len(actual) > 0 && actual[len(actual)-1].Position.Offset >= offset {
			t.Errorf("the batch at offset %d is divided or out of order", offset)
		}
		actual = append(actual, rows...)
		return nil
	}))
	if !slices.Equal(record.AppendPositionedBatch(nil, actual), record.AppendPositionedBatch(nil, expected)) {
		t.Fatalf("the %d rows after offset %d differ from the expected %d", len(actual), offset, len(expected))
	}
}

func TestBatchesAreReadWholeAndInOrderWithAnyMemoryLimit(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		f.append(2, 10)
		offset := f.rows[len(f.rows)/4].Position.Offset
		for _, maxPassBytes := range []int{1, 100 << 10, maxBatchPassBytes} {
			requireBatches(t, f.Store, offset, maxPassBytes, filterRows(f.rows, func(row *record.Row) bool { return row.Position.Offset > offset }))
		}
	})
}

func TestTruncationKeepsThePrefixAfterACrashAtAnyWrite(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		f.append(3, 4)
		offset := f.rows[len(f.rows)/2].Position.Offset
		expected := filterRows(f.rows, func(row *record.Row) bool { return row.Position.Offset <= offset })
		images := make(chan *vfs.MemFS, 1000)
		f.interceptWrites(func(errorfs.Op) error {
			images <- f.fs.CrashClone(vfs.CrashCloneCfg{})
			return nil
		})
		require.NoError(t, f.TruncateAfter(t.Context(), offset))
		stores := []*Store{f.Store, openStore(t, f.fs.CrashClone(vfs.CrashCloneCfg{}), f.ledger, Config{}, Options{})}
		for range len(images) {
			reopened := openStore(t, <-images, f.ledger, Config{}, Options{})
			require.NoError(t, reopened.TruncateAfter(t.Context(), offset))
			stores = append(stores, reopened)
		}
		for _, s := range stores {
			if actual := s.Status(); actual.Through != offset || len(actual.Corrupt) > 0 {
				t.Fatalf("Status() = %+v, expected an intact chain through offset %d", actual, offset)
			}
			requireBatches(t, s, 0, maxBatchPassBytes, expected)
		}
	})
}
