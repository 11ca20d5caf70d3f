package segment_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/index/hashindex"
	"github.com/torvik/tombline/internal/stores/segment/page"
	"github.com/torvik/tombline/internal/stores/segment/scan"
	"github.com/torvik/tombline/internal/stores/segment/segmenttest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestRepeatedJoinsReadFewBlocksOfTheLinkIndex(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generateDigest := func() (digest [16]byte) {
		page.StoreTraceID(&digest, [2]uint64{random.Uint64(), random.Uint64()})
		return digest
	}
	rows := make([]record.Row, segment.MinFilterBlockCount*hashindex.IndexBlockEntryCount)
	for index := range rows {
		rows[index] = record.Row{Signal: record.Links, TraceID: generateDigest(), Position: record.Position{Offset: 1}}
	}
	f := segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, 0))
	// The first lookups read only some blocks.
	for _, absentCount := range []int{segment.MinFilterHashCount, segment.MinFilterHashCount, 10_000, 10_000} {
		selection := scan.Selection{Signal: record.Links, Columns: page.ColumnTraceID}
		for range absentCount {
			selection.TraceDigests = append(selection.TraceDigests, generateDigest())
		}
		for _, index := range random.Perm(len(rows))[:absentCount/10] {
			selection.TraceDigests = append(selection.TraceDigests, rows[index].TraceID)
		}
		slices.SortFunc(selection.TraceDigests, segmenttest.CompareTraceDigests)
		if found, err := segmenttest.ScanRows(f, selection, nil); err != nil || len(found) != absentCount/10 {
			t.Fatalf("scanRows() = %d rows, %v, expected %d", len(found), err, absentCount/10)
		}
	}
	counting := &segmenttest.CountingFile{File: segmenttest.CreateMemoryFile(segmenttest.ReadFileBytes(t, f))}
	f.Frames = frame.NewFile(counting)
	for range 1000 {
		_, err := segmenttest.ScanRows(f, scan.Selection{Signal: record.Links, TraceDigests: []record.TraceDigest{generateDigest()}}, nil)
		require.NoError(t, err)
	}
	if require.NoError(t, f.Close()); counting.ReadCount > 20 || f.Cache.LinkFilters.SizeBytes() != 0 {
		t.Fatalf("1,000 absent traces took %d reads and left %d bytes, expected at most 20 and 0", counting.ReadCount, f.Cache.LinkFilters.SizeBytes())
	}
}

func TestServiceSearchSkipsPagesAndNoRow(t *testing.T) {
	rows := segmenttest.GenerateServiceRows()
	f := segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, 500))
	countPages := func() (count int) {
		require.NoError(t, scan.New(f, &scan.Selection{Signal: record.Traces, ServiceNames: []string{"rare-2"}}, nil, nil).ForEachPage(func(scan.PageSummary) { count++ }))
		return count
	}
	for range 2 {
		for index := range 41 {
			name := fmt.Sprint("rare-", index)
			for _, status := range []*int32{nil, new(int32(1)), new(int32(2))} {
				isRequired := func(r *record.Row) bool {
					return (status == nil || r.Status == *status) && (string(record.ServiceName(r.Resource)) == name || bytes.Contains(r.Attributes, []byte("override")))
				}
				actual, err := segmenttest.ScanRows(f, scan.Selection{ServiceNames: []string{name}, Status: status, Columns: page.AllColumns}, nil)
				require.NoError(t, err)
				recordtest.RequireSameRows(t, segmenttest.FilterRows(actual, isRequired), segmenttest.FilterRows(rows, isRequired))
			}
		}
		if count, totalCount := countPages(), int(f.Header().Signals[0].EndPage); count > totalCount/2 {
			t.Fatalf("page count = %d, expected under half of %d", count, totalCount)
		}
		if len(rows) < 3000 {
			break
		}
		require.NoError(t, segmenttest.ScrubFile(f, segmenttest.NewRiderPredicate(segmenttest.ListEveryThirdRider()...)))
		if sizeBytes := f.Cache.Services.SizeBytes() + f.Cache.Cells.SizeBytes(); sizeBytes != 0 {
			t.Fatalf("the cache holds %d bytes of a scrubbed file, expected 0", sizeBytes)
		}
		rows = segmenttest.FilterRows(rows, func(r *record.Row) bool { return r.Kind < 0 || r.Kind%3 != 0 })
	}
}
