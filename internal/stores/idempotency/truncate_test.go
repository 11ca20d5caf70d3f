package idempotency

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestDeletedRecordsCanBeWrittenAgain(t *testing.T) {
	table := startTable(t, openDatabase(t, vfs.NewMem(), "/db"), 1)
	require.NoError(t, table.Write([]LoggedRecord{newRecord(1), newRecord(2), newRecord(3), newRecord(4), newRecord(5)}, nil))
	require.NoError(t, table.DeleteRecords(1, 4))
	requireRecords(t, table, 1, 5)
	require.NoError(t, table.Write([]LoggedRecord{newRecord(2)}, nil))
	requireRecords(t, table, 1, 2, 5)
}
