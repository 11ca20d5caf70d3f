package idempotency

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestDeletedRecordsCanBeWrittenAgain(t *testing.T) {
	table := NewTable(openDatabase(t, vfs.NewMem(), "/db"), 1)
	require.NoError(t, table.Write([]LoggedRecord{newRecord(1), newRecord(2), newRecord(3), newRecord(4), newRecord(5)}, nil))
	require.NoError(t, table.DeleteRecords(1, 4))
	runIndexer(t, table)
	requireRecords(t, table, 1, 5)
	require.NoError(t, table.Write([]LoggedRecord{newRecord(2)}, nil))
	requireRecords(t, table, 1, 2, 5)
}

func TestRecordAtDeletedOffsetIsFoundAfterRestart(t *testing.T) {
	database := openDatabase(t, vfs.NewMem(), "/db")
	g := newRecordGenerator(1)
	kept, own, copied, later := g.generatePlain(), g.generatePlain(), g.generatePlain(), g.generatePlain()
	m := &indexer{Table: NewTable(database, 1)}
	require.NoError(t, m.load())
	require.NoError(t, m.Write([]LoggedRecord{kept, copied}, nil))
	require.NoError(t, m.flush(t.Context()))
	m.closeRuns()

	table := NewTable(database, 1)
	require.NoError(t, table.DeleteRecords(kept.LogOffset, copied.LogOffset))
	require.NoError(t, table.Write([]LoggedRecord{own, later}, nil))
	table = startTable(t, database, 1)
	for _, record := range []LoggedRecord{kept, own, copied, later} {
		if _, found, err := table.Find(t.Context(), record.ID); err != nil || found != (record != copied) {
			t.Errorf("Find of the record at offset %d = %v, %v, expected %v", record.LogOffset, found, err, record != copied)
		}
	}
}

func TestDeleteRecordsLowersThrough(t *testing.T) {
	for _, records := range [][]LoggedRecord{nil, {newRecord(3)}, {newRecord(3), newRecord(9)}} {
		table := NewTable(openDatabase(t, vfs.NewMem(), "/db"), 1)
		require.NoError(t, table.Write(records, nil))
		require.NoError(t, table.RaiseThrough(4))
		require.NoError(t, table.DeleteRecords(1, 5))
		if through, err := table.ReadThrough(); err != nil || through != 1 {
			t.Errorf("ReadThrough with %d written records = %d, %v, expected 1", len(records), through, err)
		}
	}
}
