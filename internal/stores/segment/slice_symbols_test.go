package segment

import (
	"math/rand/v2"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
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
			Name: values[index%valueCount], Subjects: []record.SubjectDigest{digestRider(index)},
		}
	}
	// The pages store the values, as in a segment of release 7554404.
	builder := NewBuilder()
	builder.Add(rows)
	clear(builder.largeSymbols[:])
	file := mustOpenBytes(t, encodeSegment(t, 0, func(w *Writer) error { return w.AddBuilder(builder, nil) }))
	// With a lower limit, the other values stay in the blocks.
	for maxSharedBytes, maxSizeBytes := range map[int]int64{valueCount * valueBytes: 3 * valueCount * valueBytes, valueBytes: 2 * rowCount * valueBytes} {
		splitter := newTestSplitter(3, rowCount)
		splitter.options.MaxSharedBytes = maxSharedBytes
		require.NoError(t, splitter.AddFile(&SplitInput{File: file}))
		splitter.Finish()
		if sharedBytes := len(splitter.symbols[symbolName].text); splitter.SizeBytes() > maxSizeBytes || sharedBytes > maxSharedBytes {
			t.Errorf("the slices have %d bytes, %d of them shared, expected at most %d and %d", splitter.SizeBytes(), sharedBytes, maxSizeBytes, maxSharedBytes)
		}
		var actual []record.Row
		for _, run := range buildRuns(t, []*Splitter{splitter}, []uint32{0, 1, 2}, 1<<20) {
			actual = append(actual, collectRows(t, run.ForEachRow)...)
		}
		recordtest.RequireSameRows(t, actual, rows)
	}
}
