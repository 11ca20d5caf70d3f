package segment

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestRepeatedJoinsReadFewBlocksOfTheLinkIndex(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generateDigest := func() (digest [16]byte) {
		storeTraceID(&digest, [2]uint64{random.Uint64(), random.Uint64()})
		return digest
	}
	rows := make([]record.Row, minFilterBlockCount*indexBlockEntryCount)
	for index := range rows {
		rows[index] = record.Row{Signal: record.Links, TraceID: generateDigest(), Position: record.Position{Offset: 1}}
	}
	f := mustOpenBytes(t, encodeRows(t, rows, 0))
	// The first lookups read only some blocks.
	for _, absentCount := range []int{minFilterHashCount, minFilterHashCount, 10_000, 10_000} {
		selection := Selection{Signal: record.Links, Columns: ColumnTraceID}
		for range absentCount {
			selection.TraceDigests = append(selection.TraceDigests, generateDigest())
		}
		for _, index := range random.Perm(len(rows))[:absentCount/10] {
			selection.TraceDigests = append(selection.TraceDigests, rows[index].TraceID)
		}
		slices.SortFunc(selection.TraceDigests, compareTraceDigests)
		if found, err := scanRows(f, selection, nil); err != nil || len(found) != absentCount/10 {
			t.Fatalf("scanRows() = %d rows, %v, expected %d", len(found), err, absentCount/10)
		}
	}
	counting := &countingFile{File: f.file}
	f.file = counting
	for range 1000 {
		_, err := scanRows(f, Selection{Signal: record.Links, TraceDigests: []record.TraceDigest{generateDigest()}}, nil)
		require.NoError(t, err)
	}
	if require.NoError(t, f.Close()); counting.readCount > 20 || f.cache.linkFilters.sizeBytes != 0 {
		t.Fatalf("1,000 absent traces took %d reads and left %d bytes, expected at most 20 and 0", counting.readCount, f.cache.linkFilters.sizeBytes)
	}
}
