package export

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
)

func TestEachRowBelongsToOnePassInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, resourceCount := range []int{1, 5, 100} {
		rows := make([]record.Row, 1000)
		for index := range rows {
			rows[index] = record.Row{Time: uint64(index), Resource: bytes.Repeat([]byte{byte(random.IntN(resourceCount))}, random.IntN(3)*largeValueBytes)}
		}
		selector, counts := passSelector{maxBytes: 2 * record.RowBytes, passesByHash: map[record.ValueHash]int{}}, make([]int, len(rows))
		for hasRows := true; hasRows; hasRows = selector.advancePass() {
			random.Shuffle(len(rows), func(a, b int) { rows[a], rows[b] = rows[b], rows[a] })
			for chunk := range slices.Chunk(slices.Clone(rows), 7) {
				for _, row := range selector.selectRows(chunk) {
					counts[row.Time]++
				}
			}
		}
		if slices.Min(counts) != 1 || slices.Max(counts) != 1 || selector.pass > maxPassCount {
			t.Errorf("%d passes select a row %d to %d times, expected once", selector.pass, slices.Min(counts), slices.Max(counts))
		}
	}
}
