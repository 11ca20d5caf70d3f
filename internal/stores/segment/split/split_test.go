package split_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/segment/page"
	"github.com/torvik/tombline/internal/stores/segment/scan"
	"github.com/torvik/tombline/internal/stores/segment/segmenttest"
	"github.com/torvik/tombline/internal/stores/segment/split"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestSlicesHoldALargeSharedValueOnce(t *testing.T) {
	const valueCount, valueBytes, rowCount = 70, 16 << 10, 2100
	random, values := rand.NewChaCha8([32]byte{}), make([][]byte, valueCount)
	for index := range values {
		values[index] = make([]byte, valueBytes)
		_, _ = random.Read(values[index]) // It cannot fail.
	}
	rows := make([]record.Row, rowCount)
	for index := range rows {
		rows[index] = record.Row{
			Signal: record.Logs, Position: record.Position{Offset: 1, Ordinal: uint32(index)},
			Name: values[index%valueCount], Subjects: []record.SubjectDigest{segmenttest.DigestRider(index)},
		}
	}
	// The pages store the values, as in a segment of release 0.2.0.
	builder := build.NewBuilder()
	builder.Add(rows)
	clear(builder.LargeSymbols[:])
	file := segmenttest.MustOpenBytes(t, segmenttest.EncodeSegment(t, 0, func(w *build.Writer) error { return w.AddBuilder(builder, nil) }))
	// With a lower limit, the other values stay in the blocks.
	for maxSharedBytes, maxSizeBytes := range map[int]int64{valueCount * valueBytes: 3 * valueCount * valueBytes, valueBytes: 2 * rowCount * valueBytes} {
		splitter := segmenttest.NewSplitter(3, rowCount)
		splitter.LimitSharedBytes(maxSharedBytes)
		require.NoError(t, splitter.AddFile(&split.Input{File: file}))
		splitter.Finish()
		if sharedBytes := splitter.MeasureSymbols(page.SymbolName); splitter.SizeBytes() > maxSizeBytes || sharedBytes > maxSharedBytes {
			t.Errorf("the slices have %d bytes, %d of them shared, expected at most %d and %d", splitter.SizeBytes(), sharedBytes, maxSizeBytes, maxSharedBytes)
		}
		var actual []record.Row
		for _, run := range buildRuns(t, []*split.Splitter{splitter}, []uint32{0, 1, 2}, 1<<20) {
			actual = append(actual, segmenttest.CollectRows(t, run.ForEachRow)...)
		}
		recordtest.RequireSameRows(t, actual, rows)
	}
}

func listTestOwners(traceID *[16]byte) (owners []record.Owner, needsCheck bool, err error) {
	for _, rider := range traceID[1:][:traceID[0]%3] {
		owners = append(owners, record.Owner{Digest: segmenttest.DigestRider(int(rider % 16)), Key: record.KeyID(rider % 2)})
	}
	return owners, false, nil
}

// buildRuns returns the run of each listed shard, built in parts of maxBytes.
func buildRuns(t *testing.T, splitters []*split.Splitter, shardIndexes []uint32, maxBytes int) (runs []*segment.File) {
	var streams []io.Reader
	for _, splitter := range splitters {
		stream := new(bytes.Buffer)
		require.NoError(t, splitter.WriteSlices(stream, shardIndexes))
		streams = append(streams, stream)
	}
	reader, err := split.NewSliceReader(streams, build.MaxLargeValueBytes)
	require.NoError(t, err)
	for range shardIndexes {
		runs = append(runs, segmenttest.MustOpenBytes(t, segmenttest.EncodeSegment(t, 2000, func(w *build.Writer) (err error) {
			for isComplete, builder := false, build.NewBuilder(); !isComplete && err == nil; builder.Reset() {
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
		random, offsets := rand.New(rand.NewPCG(seed, 3)), segment.Range{After: 13, Through: 47}
		var expected []record.Row
		splitters := []*split.Splitter{segmenttest.NewSplitter(5, 0), segmenttest.NewSplitter(5, 0), segmenttest.NewSplitter(5, 0)}
		for partition := range uint32(4) {
			rows := segmenttest.GenerateRows(uint64(partition)+1, 1+random.IntN(3000))
			input := &split.Input{File: segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, 2000)), Offsets: offsets, Partition: partition, Erased: segmenttest.NewRiderPredicate(20), FindOwners: listTestOwners}
			require.NoError(t, splitters[partition%2].AddFile(input))
			for _, r := range rows {
				if r.Position.Partition = partition; r.CanLink() {
					r.Owners, _, _ = listTestOwners(&r.TraceID)
				}
				if offsets.Contains(r.Position.Offset) && !slices.Contains(r.Subjects, segmenttest.DigestRider(20)) {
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
				rows := segmenttest.CollectRows(t, run.ForEachRow)
				for _, r := range rows {
					r.Subjects = subjects[r.Position]
					if key, hasKey := segment.FindClusteringKey(&r); hasKey && uint32(key%5) != shardIndexes[position] {
						t.Fatalf("seed %d: the row at %v is in shard %d, expected %d", seed, r.Position, shardIndexes[position], key%5)
					}
				}
				all, err := segmenttest.ScanRows(run, scan.Selection{Columns: page.AllColumns | page.ColumnOwners}, nil)
				require.NoError(t, err)
				matches, err := segmenttest.ScanRows(run, scan.Selection{Columns: page.AllColumns | page.ColumnOwners}, segmenttest.NewRiderPredicate(3))
				require.NoError(t, err)
				actual, named = append(actual, all...), append(named, matches...)
			}
		}
		recordtest.RequireSameRows(t, actual, expected)
		recordtest.RequireSameRows(t, named, segmenttest.FilterRows(expected, func(r *record.Row) bool { return slices.Contains(r.Subjects, segmenttest.DigestRider(3)) }))
	}
}

func TestHotOwnerOverflowsIntoOtherShards(t *testing.T) {
	const shardCount, rowCount = 16, 32_000
	rows := make([]record.Row, rowCount)
	for index := range rows {
		rows[index] = record.Row{Signal: record.Logs, Position: record.Position{Offset: 1, Ordinal: uint32(index)}, Subjects: []record.SubjectDigest{segmenttest.DigestRider(index % 2 * index)}}
	}
	splitter := segmenttest.NewSplitter(shardCount, rowCount)
	require.NoError(t, splitter.AddFile(&split.Input{File: segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, 0))}))
	for index := range shardCount {
		if count := splitter.CountShardRows(index); count > 3*rowCount/shardCount {
			t.Errorf("shard %d has %d rows, expected at most %d", index, count, 3*rowCount/shardCount)
		}
	}
}

func encodeTestSlices(t testing.TB) []byte {
	splitter, stream := segmenttest.NewSplitter(1, 0), new(bytes.Buffer)
	require.NoError(t, splitter.AddFile(&split.Input{File: segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, segmenttest.GenerateRows(1, 12), 0)), FindOwners: listTestOwners}))
	splitter.Finish()
	require.NoError(t, splitter.WriteSlices(stream, []uint32{0}))
	return stream.Bytes()
}

func readSlices(stream []byte) (*build.Builder, error) {
	reader, err := split.NewSliceReader([]io.Reader{bytes.NewReader(stream)}, build.MaxLargeValueBytes)
	builder := build.NewBuilder()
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
			run := segmenttest.MustOpenBytes(t, segmenttest.EncodeSegment(t, 0, func(w *build.Writer) error { return w.AddBuilder(builder, nil) }))
			if count := len(segmenttest.CollectRows(t, run.ForEachRow)); count != builder.RowCount() {
				t.Fatalf("the run has %d rows, expected %d", count, builder.RowCount())
			}
		}
	})
}
