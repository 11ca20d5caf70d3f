package build_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/page"
	"github.com/torvik/tombline/internal/stores/segment/scan"
	"github.com/torvik/tombline/internal/stores/segment/segmenttest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestBuildersOfOneSegmentShareDictionaryEntries(t *testing.T) {
	output, err := vfs.NewMem().Create("segment", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	writer := build.NewWriter(t.Context(), output, build.WriterOptions{})
	var expected []record.Row
	for index, names := range [][]string{{"a", "b"}, {"c", "b"}, {"c", "a"}} {
		builder := build.NewBuilder()
		for ordinal, name := range names {
			position := record.Position{Offset: logpos.Offset(index + 1), Ordinal: uint32(ordinal)}
			expected = append(expected, record.Row{Signal: record.Traces, Position: position, Name: []byte(name)})
			builder.Add(expected[len(expected)-1:])
		}
		require.NoError(t, writer.AddBuilder(builder, nil))
	}
	if entryCount := writer.CountDictionaryEntries(page.SymbolName); entryCount != 3 {
		t.Errorf("the name dictionary has %d entries, expected 3", entryCount)
	}
	require.NoError(t, writer.Finish(segment.Metadata{Offsets: segment.Range{Through: 3}}))
	file, err := segment.Open(output, segment.NewCache(1<<20), 0, nil)
	require.NoError(t, err)
	var actual []record.Row
	require.NoError(t, file.ForEachRow(func(row *record.Row) error {
		actual = append(actual, row.Clone())
		return nil
	}))
	recordtest.RequireSameRows(t, actual, expected)
}

func TestLinkRowsAreSortedAndSelectedByDigest(t *testing.T) {
	var rows []record.Row
	var files []*segment.File
	for seed := range uint64(4) {
		input := segmenttest.FilterRows(segmenttest.GenerateRegroupedRows(seed, 3000), func(r *record.Row) bool { return r.Signal == record.Links })
		rows, files = append(rows, input...), append(files, segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, input, 0)))
	}
	merged := segmenttest.MustOpenBytes(t, segmenttest.EncodeSegment(t, 0, func(w *build.Writer) error { return w.AddFiles(files) }))
	if !slices.IsSortedFunc(segmenttest.CollectRows(t, merged.ForEachRow), func(first, second record.Row) int {
		return segmenttest.CompareTraceDigests(first.TraceID, second.TraceID)
	}) {
		t.Fatal("the merged link rows are not in the order of their digests")
	}
	selection := scan.Selection{Signal: record.Links, Columns: page.AllColumns | page.ColumnOwners}
	for index := range 100_000 {
		selection.TraceDigests = append(selection.TraceDigests, segmenttest.DigestTrace([16]byte{byte(index), byte(index >> 8), byte(index >> 16)}))
	}
	slices.SortFunc(selection.TraceDigests, segmenttest.CompareTraceDigests)
	pageCount := 0
	require.NoError(t, scan.New(merged, &selection, nil, nil).ForEachPage(func(scan.PageSummary) { pageCount++ }))
	if pageCount > 2 {
		t.Fatalf("absent traces select %d of %d pages, expected at most 2", pageCount, merged.Header().Pages.Count)
	}
	listed := map[record.TraceDigest]bool{}
	for _, r := range rows[:100] {
		selection.TraceDigests, listed[r.TraceID] = append(selection.TraceDigests, r.TraceID), true
	}
	slices.SortFunc(selection.TraceDigests, segmenttest.CompareTraceDigests)
	actual, err := segmenttest.ScanRows(merged, selection, nil)
	require.NoError(t, err)
	recordtest.RequireSameRows(t, actual, segmenttest.FilterRows(rows, func(r *record.Row) bool { return listed[r.TraceID] }))
}

func TestHasCandidateCoversEveryPageThatAScrubChanges(t *testing.T) {
	rows := segmenttest.GenerateRegroupedRows(1, 2000)
	input, erased := segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, 0)), segmenttest.NewLinkPredicate([]int{1}, segmenttest.PickTraceIDs(rows, 5))
	var unmasked []frame.Extent
	data := segmenttest.EncodeSegment(t, 1000, func(w *build.Writer) error {
		w.OnPage = func(offset int64, length int, content build.PageContent) error {
			if !w.HasCandidate(content, erased) {
				unmasked = append(unmasked, frame.Extent{Offset: offset, Length: uint32(length)})
			}
			return nil
		}
		return w.AddFiles([]*segment.File{input})
	})
	f := segmenttest.MustOpenBytes(t, data)
	require.NoError(t, segmenttest.ScrubFile(f, erased))
	scrubbed := segmenttest.ReadFileBytes(t, f)
	for _, page := range unmasked {
		if !bytes.Equal(scrubbed[page.Offset:][:page.Length], data[page.Offset:][:page.Length]) {
			t.Fatalf("the scrub changed the page at byte %d, which has no candidate", page.Offset)
		}
	}
	if 2*len(unmasked) < int(f.Header().Pages.Count) {
		t.Fatalf("%d of %d pages have no candidate, expected most", len(unmasked), f.Header().Pages.Count)
	}
}

func TestRowsRoundTripAtAnyPageSize(t *testing.T) {
	for _, rowCount := range []int{0, 1, 2, 50, 14000} {
		for _, pageBytes := range []int{500, build.DefaultPageBytes, 1 << 30} {
			rows := segmenttest.GenerateRows(uint64(rowCount%97), rowCount)
			segmenttest.RequireContent(t, segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, pageBytes)), rows)
		}
	}
}

func TestHugeValuesRoundTrip(t *testing.T) {
	rows := segmenttest.GenerateRows(1, 6)
	rows[1].Body = bytes.Repeat([]byte("uncompressed above 8 MiB "), 400_000)
	rows[2].Attributes = segmenttest.EncodeAttribute("large", string(rows[1].Body[:3<<20]))
	segmenttest.RequireContent(t, segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, 0)), rows)
}

func TestValuesBeyondTheDictionaryLimitRoundTrip(t *testing.T) {
	rows := segmenttest.GenerateRows(1, 2000)
	for index := range rows {
		rows[index].Name = fmt.Appendf(nil, "%3000d", index%1900)
	}
	f := segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, 0))
	merged := segmenttest.MustOpenBytes(t, segmenttest.EncodeSegment(t, 0, func(w *build.Writer) error { return w.AddFiles([]*segment.File{f}) }))
	segmenttest.RequireContent(t, merged, rows)
	if size := merged.Header().DictionaryBytes[page.SymbolName]; size > build.MinDictionaryBytes+build.MinDictionaryBytes/10 {
		t.Fatalf("name dictionary has %d bytes, expected about %d", size, build.MinDictionaryBytes)
	}
}
