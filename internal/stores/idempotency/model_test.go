package idempotency

import (
	"bytes"
	"encoding/binary"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// recordGenerator produces the records of a log.
type recordGenerator struct {
	*rand.Rand
	logOffset      logpos.Offset
	arrivalSeconds uint64
}

func newRecordGenerator(seed uint64) *recordGenerator {
	return &recordGenerator{Rand: rand.New(rand.NewPCG(seed, 1)), arrivalSeconds: 1_800_000_000}
}

func (g *recordGenerator) drawDigest() (digest [16]byte) {
	binary.BigEndian.PutUint64(digest[:], g.Uint64())
	binary.BigEndian.PutUint64(digest[8:], g.Uint64())
	return digest
}

// generatePlain returns the record of the next entry, a batch with an ingest ID and no rejection.
func (g *recordGenerator) generatePlain() LoggedRecord {
	if g.logOffset++; g.IntN(80) == 0 {
		g.logOffset, g.arrivalSeconds = g.logOffset+2, g.arrivalSeconds+1
	}
	return LoggedRecord{g.logOffset, Record{ID: g.drawDigest(), PayloadDigest: g.drawDigest(), ArrivalSeconds: g.arrivalSeconds, Partition: 5, Offset: g.logOffset}}
}

// generateEntry returns the records of the next entry, which may repeat the ID or the hash of one of earlier.
func (g *recordGenerator) generateEntry(earlier []LoggedRecord) []LoggedRecord {
	if g.IntN(2000) == 0 {
		g.logOffset += 1 << 40 // A recovery.
	}
	record := g.generatePlain()
	switch kind := g.IntN(100); {
	case kind < 30:
		record.PayloadDigest = record.ID
	case kind < 40:
		record.ErasedCount, record.MalformedCount, record.MalformedCause = g.Uint32N(3), g.Uint32(), "cause"[:g.IntN(6)]
		record.DroppedCount = g.Uint32N(2) * g.Uint32()
	case kind < 43 && len(earlier) > 0:
		record.ID = earlier[g.IntN(len(earlier))].ID
	case kind < 60 && len(earlier) > 0:
		copy(record.ID[:10], earlier[0].ID[:])
	case kind == 99:
		imported := make([]LoggedRecord, g.IntN(100))
		for index := range imported {
			imported[index] = LoggedRecord{g.logOffset, Record{
				ID: g.drawDigest(), PayloadDigest: g.drawDigest(), ArrivalSeconds: g.arrivalSeconds,
				Partition: cluster.PartitionID(g.IntN(3)), Offset: g.logOffset - 1 + logpos.Offset(g.Uint64N(50)),
			}}
		}
		return imported
	}
	return []LoggedRecord{record}
}

func readSelection(t *testing.T, table *Table, selection Selection) (received []LoggedRecord) {
	t.Helper()
	var stream bytes.Buffer
	require.NoError(t, table.Send(&stream, selection))
	require.NoError(t, ReadStream(&stream, func(records []LoggedRecord, _ []Drop) error {
		received = append(received, records...)
		return nil
	}))
	return received
}

// requireContent compares every read of table with expected, which is in log order.
func requireContent(t *testing.T, g *recordGenerator, table *Table, expected, expired []LoggedRecord) {
	t.Helper()
	newestByID := map[[16]byte]Record{}
	for _, record := range expected {
		newestByID[record.ID] = record.Record
	}
	candidates := slices.Concat(expected, expired, []LoggedRecord{{Record: Record{ID: g.drawDigest()}}})
	for range 100 {
		id := candidates[g.IntN(len(candidates))].ID
		newest, isStored := newestByID[id]
		if actual, found, err := table.Find(t.Context(), id); err != nil || found != isStored || actual != newest {
			t.Fatalf("Find(%x) = %+v, %v, %v, expected %+v, %v", id, actual, found, err, newest, isStored)
		}
	}
	bounds := []logpos.Offset{candidates[g.IntN(len(candidates))].LogOffset, candidates[g.IntN(len(candidates))].LogOffset + logpos.Offset(g.Uint64N(2))}
	slices.Sort(bounds)
	selected := slices.DeleteFunc(slices.Clone(expected), func(record LoggedRecord) bool { return record.LogOffset <= bounds[0] || record.LogOffset > bounds[1] })
	actual := readSelection(t, table, Selection{After: bounds[0], Through: bounds[1]})
	isInLogOrder := slices.IsSortedFunc(actual, func(a, b LoggedRecord) int { return int(a.LogOffset - b.LogOffset) })
	if !isInLogOrder || len(actual) != len(selected) || !slices.Equal(sortRecords(actual), sortRecords(selected)) {
		t.Fatalf("Send(%v) gave %d records, in log order: %v, expected %d", bounds, len(actual), isInLogOrder, len(selected))
	}
	last, found, err := table.FindLast(bounds[1])
	if err != nil || len(selected) > 0 && (!found || last.LogOffset != selected[len(selected)-1].LogOffset || !slices.Contains(selected, last)) {
		t.Fatalf("FindLast(%d) = %+v, %v, %v", bounds[1], last, found, err)
	}
}

// damageFile flips one bit of the file at path.
func damageFile(t *testing.T, g *recordGenerator, fs vfs.FS, path string) {
	data, err := platform.ReadFile(fs, path)
	require.NoError(t, err)
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	position := g.IntN(len(data))
	_, err = file.WriteAt([]byte{data[position] ^ 1<<g.IntN(8)}, int64(position))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestTableAgreesWithModel(t *testing.T) {
	for seed := range uint64(8) {
		synctest.Test(t, func(t *testing.T) {
			t.Logf("seed %d", seed)
			g, fs := newRecordGenerator(seed), vfs.NewCrashableMem()
			var table *Table
			var stopIndexer func()
			open := func() {
				table = NewTable(openDatabase(t, fs, "/db"), 1)
				table.env.Logger, table.flushEntryCount = slog.New(slog.DiscardHandler), 50+g.IntN(300)
				stopIndexer = runIndexer(t, table)
			}
			open()
			var stored, expired []LoggedRecord
			for range 60 {
				var added []LoggedRecord
				for range g.IntN(200) {
					added = append(added, g.generateEntry(stored)...)
				}
				if g.IntN(4) == 0 { // A copy from another replica was interrupted.
					require.NoError(t, table.Merge(added[g.IntN(len(added)+1):], nil))
				}
				// A replay of the log repeats records.
				require.NoError(t, table.Write(slices.Concat(stored[len(stored)-g.IntN(min(len(stored), 20)+1):], added), nil))
				stored = append(stored, added...)

				switch g.IntN(10) {
				case 0:
					crashed := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: g.Rand})
					stopIndexer()
					fs = crashed
					open()
				case 1, 2:
					synctest.Wait()
					fileNames, err := table.listRunFiles()
					require.NoError(t, err)
					if slices.Sort(fileNames); len(fileNames) > 0 && g.IntN(3) == 0 {
						require.NoError(t, fs.Remove("/db/"+fileNames[g.IntN(len(fileNames))]))
					} else if len(fileNames) > 0 {
						damageFile(t, g, fs, "/db/"+fileNames[g.IntN(len(fileNames))])
					}
				case 3:
					if len(stored) > 0 {
						cutoff := stored[g.IntN(len(stored)/2+1)].ArrivalSeconds
						require.NoError(t, table.Expire(cutoff))
						// Only the records of one group may outlast cutoff.
						kept := readSelection(t, table, Selection{Through: math.MaxUint64})
						for len(stored) > 0 && stored[0].ArrivalSeconds < cutoff {
							expired, stored = append(expired, stored[0]), stored[1:]
						}
						late := slices.DeleteFunc(kept, func(record LoggedRecord) bool { return record.ArrivalSeconds >= cutoff })
						if len(late) > 0 && late[0].LogOffset>>groupShift != stored[0].LogOffset>>groupShift {
							t.Fatalf("%+v has outlasted the cutoff %d", late[0], cutoff)
						}
						stored = slices.Concat(late, stored)
					}
				}
				requireContent(t, g, table, stored, expired)
			}

			synctest.Wait()
			if runCount := len(table.index.runs); runCount == 0 || runCount > 5 {
				t.Errorf("the index has %d runs, expected 1 to 5", runCount)
			}
			require.NoError(t, table.Expire(math.MaxUint64))
			synctest.Wait()
			if entryCount := table.index.runs[0].EntryCount; entryCount > 0 {
				t.Errorf("the oldest run has %d entries after every record has expired, expected 0", entryCount)
			}
			stopIndexer()
			require.NoError(t, table.Destroy())
			if fileNames, err := table.listRunFiles(); err != nil || len(fileNames) > 0 {
				t.Errorf("the destroyed table has the files %v, error %v", fileNames, err)
			}
		})
	}
}

func TestVersion1RecordsAreMigratedAcrossACrash(t *testing.T) {
	g, fs := newRecordGenerator(1), vfs.NewCrashableMem()
	table := NewTable(openDatabase(t, fs, "/db"), 1)
	var records []LoggedRecord
	for range 1000 {
		records = append(records, g.generateEntry(records)...)
	}
	batch := table.database.NewBatch()
	for _, record := range records {
		require.NoError(t, batch.Set(append(table.appendKey(nil, version1KeyByID), record.ID[:]...), binary.BigEndian.AppendUint64(nil, uint64(record.LogOffset)), nil))
		require.NoError(t, batch.Set(append(table.appendNumberKey(nil, version1KeyByOffset, uint64(record.LogOffset)), record.ID[:]...), AppendRecord(nil, &record.Record), nil))
	}
	require.NoError(t, table.database.Commit(batch, pebble.Sync))
	require.NoError(t, table.Write(nil, []Drop{{Sequence: 7, LogOffset: g.logOffset, Count: 4}}))
	middle := slices.IndexFunc(records, func(record LoggedRecord) bool { return record.LogOffset > 500 && record.Partition == 5 })
	require.NoError(t, table.migrateRecords(records[:middle+1]))

	table = NewTable(openDatabase(t, fs.CrashClone(vfs.CrashCloneCfg{}), "/db"), 1)
	require.NoError(t, table.Migrate())
	runIndexer(t, table)
	for range 20 {
		requireContent(t, g, table, records, nil)
	}
	requireDropCount(t, table, 7, 4)
	for _, kind := range []byte{version1KeyByID, version1KeyByOffset} {
		require.NoError(t, table.scan(kind, 0, math.MaxUint64, func(uint64, []byte) (bool, error) {
			t.Errorf("a key of kind %c remains", kind)
			return false, nil
		}))
	}
}

// A damaged chunk must not make its IDs look new, and the records around it must stay readable for a repair.
func TestDamagedChunkIsNeverAMiss(t *testing.T) {
	for _, hasRun := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) { checkDamagedChunk(t, hasRun) })
	}
}

func checkDamagedChunk(t *testing.T, hasRun bool) {
	g, fs := newRecordGenerator(1), vfs.NewCrashableMem()
	table := NewTable(openDatabase(t, fs, "/db"), 1)
	records := make([]LoggedRecord, 5000)
	for index := range records {
		records[index] = g.generatePlain()
	}
	require.NoError(t, table.Write(records, nil))
	if hasRun {
		table.flushEntryCount = len(records)
		runIndexer(t, table)
		synctest.Wait()
	}
	require.NoError(t, table.database.Flush())
	require.NoError(t, table.RaiseThrough(g.logOffset))
	synctest.Wait() // The newest file must not be the output of an unfinished compaction, which a start discards.
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	fileNames, err := fs.List("/db")
	require.NoError(t, err)
	fileNames = slices.DeleteFunc(fileNames, func(fileName string) bool { return !bytes.HasSuffix([]byte(fileName), []byte(".sst")) })
	damageFile(t, g, fs, "/db/"+slices.Max(fileNames))

	table = startTable(t, openDatabase(t, fs, "/db"), 1)
	failureCount := 0
	for index := 0; index < len(records); index += 50 {
		if actual, _, err := table.Find(t.Context(), records[index].ID); err != nil {
			failureCount++
		} else if actual != records[index].Record {
			t.Fatalf("Find() = %+v, expected %+v or an error", actual, records[index].Record)
		}
	}
	// Without a run, the index cannot be built.
	if failureCount == 0 || hasRun && failureCount > 6 || !table.database.IsDamaged() {
		t.Fatalf("%d lookups failed, expected those of one block and a damaged database", failureCount)
	}
	var stream bytes.Buffer
	if table.Send(&stream, Selection{Through: math.MaxUint64}) == nil {
		t.Fatal("Send() has passed the damaged block")
	}
	require.NoError(t, ReadStream(&stream, func(received []LoggedRecord, _ []Drop) error {
		if len(received) == 0 || !slices.Equal(received, records[:len(received)]) {
			t.Errorf("the %d records before the damaged block are no prefix of the table", len(received))
		}
		return nil
	}))
	require.NoError(t, table.Send(io.Discard, Selection{After: g.logOffset - 10, Through: g.logOffset}))
}

func FuzzDecodeChunk(f *testing.F) {
	f.Add(appendChunk(nil, chunkID{}, []LoggedRecord{newRecord(1), newRecord(2)}), byte(0))
	f.Add(appendPage(nil, []indexEntry{{0, 1}, {900, 3}}), byte(1))
	f.Fuzz(func(t *testing.T, data []byte, bucket byte) {
		if p, err := decodePage(data, 0); err == nil && p.entryCount > 0 {
			p.getEntry(p.entryCount - 1)
		}
		id := chunkID{bucket: bucket}
		records, err := decodeChunk(nil, id, data)
		if err != nil {
			return
		}
		if again, err := decodeChunk(nil, id, appendChunk(nil, id, records)); err != nil || !slices.Equal(again, records) {
			t.Fatalf("decodeChunk(appendChunk(%+v)) = %+v, %v", records, again, err)
		}
	})
}
