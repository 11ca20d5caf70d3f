package idempotency

import (
	"bytes"
	"context"
	"math"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/stores/keystore"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func openDatabase(t testing.TB, fs vfs.FS, directory string) *keystore.Database {
	env := platform.NewSystemEnv()
	env.FS = fs
	database, err := OpenDatabase(env, directory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, database.Close()) })
	return database
}

// runIndexer runs the indexer of table until stop is called or the test ends.
func runIndexer(t testing.TB, table *Table) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var indexer sync.WaitGroup
	indexer.Go(func() { table.RunIndexer(ctx) })
	stop = func() { cancel(); indexer.Wait() }
	t.Cleanup(stop)
	return stop
}

func startTable(t testing.TB, database *keystore.Database, epoch cluster.Epoch) *Table {
	table := NewTable(database, epoch)
	runIndexer(t, table)
	return table
}

func TestNewerFormatVersionIsRefused(t *testing.T) {
	env := platform.NewSystemEnv()
	env.FS = vfs.NewMem()
	database, err := OpenDatabase(env, "tables")
	require.NoError(t, err)
	require.NoError(t, database.Set([]byte{chunkKeyVersion + 1, 0}, nil, pebble.Sync))
	require.NoError(t, database.Close())
	if _, err := OpenDatabase(env, "tables"); err == nil || !strings.Contains(err.Error(), "version 3") {
		t.Fatalf("error = %v, expected one that names version 3", err)
	}
}

// newRecord returns a record in slot number<<8 that is logged and arrives at number.
func newRecord(number byte) LoggedRecord {
	return LoggedRecord{LogOffset: logpos.Offset(number), Record: Record{ID: [16]byte{number}, Offset: logpos.Offset(number), ArrivalSeconds: uint64(number), MalformedCause: "cause"}}
}

func requireRecords(t *testing.T, table *Table, expectedNumbers ...byte) {
	t.Helper()
	for number := byte(1); number <= 3; number++ {
		actual, found, err := table.Find(t.Context(), [16]byte{number})
		require.NoError(t, err)
		if found != bytes.Contains(expectedNumbers, []byte{number}) || found && actual != newRecord(number).Record {
			t.Fatalf("Find(%d) = %+v, %v, expected the records %v", number, actual, found, expectedNumbers)
		}
	}
}

func requireDropCount(t *testing.T, table *Table, sequence logpos.Sequence, expectedCount uint64) {
	t.Helper()
	if totals, err := table.ReadDropTotals(sequence); err != nil || totals[0].Count != expectedCount {
		t.Fatalf("ReadDropTotals(%d) = %+v, %v, expected count %d", sequence, totals, err, expectedCount)
	}
}

func TestWriteSurvivesCrashAndCountsReplayedDropsOnce(t *testing.T) {
	fs := vfs.NewCrashableMem()
	drops := []Drop{{Sequence: 7, LogOffset: 1, Count: 10}, {Sequence: 7, LogOffset: 2, Count: 5}, {Sequence: 7, LogOffset: 3, Count: 1}}
	require.NoError(t, startTable(t, openDatabase(t, fs, "/db"), 1).Write([]LoggedRecord{newRecord(1), newRecord(2)}, drops[:2]))

	table := startTable(t, openDatabase(t, fs.CrashClone(vfs.CrashCloneCfg{}), "/db"), 1)
	requireRecords(t, table, 1, 2)
	require.NoError(t, table.Write(nil, drops))
	requireDropCount(t, table, 7, 16)
}

func TestSendCopiesSelection(t *testing.T) {
	database := openDatabase(t, vfs.NewMem(), "/db")
	source := startTable(t, database, 1)
	require.NoError(t, source.Write([]LoggedRecord{newRecord(1), newRecord(2), newRecord(3)}, []Drop{{Sequence: 7, LogOffset: 3, Count: 4}}))
	copySelection := func(epoch cluster.Epoch, selection Selection) *Table {
		var stream bytes.Buffer
		destination := startTable(t, database, epoch)
		require.NoError(t, source.Send(&stream, selection))
		require.NoError(t, ReadStream(&stream, destination.Merge))
		return destination
	}

	follower := copySelection(2, Selection{After: 1, Through: 2})
	requireRecords(t, follower, 2)
	requireDropCount(t, follower, 7, 4)
	importer := copySelection(3, Selection{Through: math.MaxUint64, Slots: &cluster.SlotRange{First: 3 << 8, Last: 4 << 8}})
	requireRecords(t, importer, 3)
	requireDropCount(t, importer, 7, 0)

	require.NoError(t, follower.Destroy())
	requireRecords(t, follower)
	requireRecords(t, source, 1, 2, 3)
	requireRecords(t, importer, 3)
}

func TestExpireDeletesOnlyOlderRecords(t *testing.T) {
	table := startTable(t, openDatabase(t, vfs.NewMem(), "/db"), 1)
	require.NoError(t, table.Write([]LoggedRecord{newRecord(1), newRecord(2), newRecord(3)}, nil))
	require.NoError(t, table.Expire(2))
	requireRecords(t, table, 2, 3)
}

func FuzzReadStream(f *testing.F) {
	first := newRecord(1)
	value := AppendRecord(nil, &first.Record)
	f.Add(append([]byte{itemRecord, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, byte(len(value))}, value...))
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = ReadStream(bytes.NewReader(data), func(records []LoggedRecord, _ []Drop) error {
			for _, logged := range records {
				if again, _, err := DecodeRecord(AppendRecord(nil, &logged.Record)); err != nil || again != logged.Record {
					t.Fatalf("DecodeRecord(AppendRecord(%+v)) = %+v, %v", logged.Record, again, err)
				}
			}
			return nil
		})
	})
}
