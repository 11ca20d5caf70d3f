package segment

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func newTestSplitter(shardCount, rowCount int) *Splitter {
	return NewSplitter(SplitterOptions{
		ShardCount: shardCount, ExpectedRowCount: int64(rowCount), Pace: func() error { return nil },
		RouteKey: func(key uint64) uint32 { return uint32(key % uint64(shardCount)) },
	})
}

func listTestOwners(traceID *[16]byte) (owners []record.Owner, needsCheck bool, err error) {
	for _, rider := range traceID[1:][:traceID[0]%3] {
		owners = append(owners, record.Owner{Digest: digestRider(int(rider % 16)), Key: record.KeyID(rider % 2)})
	}
	return owners, false, nil
}

// buildRuns returns the run of each listed shard, built in parts of maxBytes.
func buildRuns(t *testing.T, splitters []*Splitter, shardIndexes []uint32, maxBytes int) (runs []*File) {
	var streams []io.Reader
	for _, splitter := range splitters {
		stream := new(bytes.Buffer)
		require.NoError(t, splitter.WriteSlices(stream, shardIndexes))
		streams = append(streams, stream)
	}
	reader, err := NewSliceReader(streams, MaxLargeValueBytes)
	require.NoError(t, err)
	for range shardIndexes {
		runs = append(runs, mustOpenBytes(t, encodeSegment(t, 2000, func(w *Writer) (err error) {
			for isComplete, builder := false, NewBuilder(); !isComplete && err == nil; builder.Reset() {
				if isComplete, err = reader.Fill(builder, maxBytes); err == nil {
					err = w.AddBuilder(builder, nil)
				}
			}
			return err
		})))
	}
	return runs
}

func TestSlicesCarryEveryRowToTheShardOfItsOwner(t *testing.T) {
	for seed := range uint64(6) {
		random, offsets := rand.New(rand.NewPCG(seed, 3)), Range{After: 13, Through: 47}
		var expected []record.Row
		splitters := []*Splitter{newTestSplitter(5, 0), newTestSplitter(5, 0), newTestSplitter(5, 0)}
		for partition := range uint32(4) {
			rows := generateRows(uint64(partition)+1, 1+random.IntN(3000))
			input := &SplitInput{File: mustOpenBytes(t, encodeRows(t, rows, 2000)), Offsets: offsets, Partition: partition, Erased: newRiderPredicate(20), FindOwners: listTestOwners}
			require.NoError(t, splitters[partition%2].AddFile(input))
			for _, r := range rows {
				if r.Position.Partition = partition; r.CanLink() {
					r.Owners, _, _ = listTestOwners(&r.TraceID)
				}
				if offsets.Contains(r.Position.Offset) && !slices.Contains(r.Subjects, digestRider(20)) {
					expected = append(expected, r)
				}
			}
		}
		subjects := map[record.Position][]record.SubjectDigest{}
		for _, r := range expected {
			subjects[r.Position] = r.Subjects
		}
		for _, splitter := range splitters {
			splitter.Finish()
		}
		var actual, named []record.Row
		for _, shardIndexes := range [][]uint32{{0, 3, 4}, {1, 2}} {
			for position, run := range buildRuns(t, splitters, shardIndexes, 1<<(10+3*seed)) {
				rows := collectRows(t, run.ForEachRow)
				for _, r := range rows {
					r.Subjects = subjects[r.Position]
					if key, hasKey := FindClusteringKey(&r); hasKey && uint32(key%5) != shardIndexes[position] {
						t.Fatalf("seed %d: the row at %v is in shard %d, expected %d", seed, r.Position, shardIndexes[position], key%5)
					}
				}
				all, err := scanRows(run, Selection{Columns: AllColumns | ColumnOwners}, nil)
				require.NoError(t, err)
				matches, err := scanRows(run, Selection{Columns: AllColumns | ColumnOwners}, newRiderPredicate(3))
				require.NoError(t, err)
				actual, named = append(actual, all...), append(named, matches...)
			}
		}
		recordtest.RequireSameRows(t, actual, expected)
		recordtest.RequireSameRows(t, named, filterRows(expected, func(r *record.Row) bool { return slices.Contains(r.Subjects, digestRider(3)) }))
	}
}

func TestHotOwnerOverflowsIntoOtherShards(t *testing.T) {
	const shardCount, rowCount = 16, 32_000
	rows := make([]record.Row, rowCount)
	for index := range rows {
		rows[index] = record.Row{Signal: record.Logs, Position: record.Position{Offset: 1, Ordinal: uint32(index)}, Subjects: []record.SubjectDigest{digestRider(index % 2 * index)}}
	}
	splitter := newTestSplitter(shardCount, rowCount)
	require.NoError(t, splitter.AddFile(&SplitInput{File: mustOpenBytes(t, encodeRows(t, rows, 0))}))
	for index := range splitter.shards {
		if count := splitter.shards[index].rowCount; count > 3*rowCount/shardCount {
			t.Errorf("shard %d has %d rows, expected at most %d", index, count, 3*rowCount/shardCount)
		}
	}
}

func encodeTestSlices(t testing.TB) []byte {
	splitter, stream := newTestSplitter(1, 0), new(bytes.Buffer)
	require.NoError(t, splitter.AddFile(&SplitInput{File: mustOpenBytes(t, encodeRows(t, generateRows(1, 12), 0)), FindOwners: listTestOwners}))
	splitter.Finish()
	require.NoError(t, splitter.WriteSlices(stream, []uint32{0}))
	return stream.Bytes()
}

func readSlices(stream []byte) (*Builder, error) {
	reader, err := NewSliceReader([]io.Reader{bytes.NewReader(stream)}, MaxLargeValueBytes)
	builder := NewBuilder()
	if err == nil {
		_, err = reader.Fill(builder, 1<<20)
	}
	return builder, err
}

func TestTruncatedSliceStreamFails(t *testing.T) {
	stream := encodeTestSlices(t)
	for size := range len(stream) + 1 {
		if _, err := readSlices(stream[:size]); (err == nil) != (size == len(stream)) {
			t.Fatalf("readSlices() = %v for %d of %d bytes", err, size, len(stream))
		}
	}
}

func FuzzSliceReader(f *testing.F) {
	f.Add(encodeTestSlices(f))
	f.Fuzz(func(t *testing.T, stream []byte) {
		if builder, err := readSlices(stream); err == nil {
			run := mustOpenBytes(t, encodeSegment(t, 0, func(w *Writer) error { return w.AddBuilder(builder, nil) }))
			if count := len(collectRows(t, run.ForEachRow)); count != builder.RowCount() {
				t.Fatalf("the run has %d rows, expected %d", count, builder.RowCount())
			}
		}
	})
}
