package countindex_test

import (
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/segment/index/countindex"
	"github.com/torvik/tombline/internal/stores/segment/page"
	"github.com/torvik/tombline/internal/stores/segment/segmenttest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// listDetailChecksums returns the checksum of the detail frame of each page with a clustering key.
func listDetailChecksums(t *testing.T, f *segment.File) (checksums []uint32) {
	var p page.Page
	for number := range f.Header().Pages.Count {
		if require.NoError(t, f.LoadPage(&p, number, 0)); p.Signal != record.Links && p.Entry.Flags&page.FlagHasSubjects != 0 {
			checksums = append(checksums, p.DetailChecksum)
		}
	}
	return checksums
}

func TestMergeCopiesAndIndexesThePagesOfOneOwner(t *testing.T) {
	const pageBytes, firstOwner = 2000, 1000
	var rows []record.Row
	var files []*segment.File
	var inputChecksums []uint32
	for seed := range uint64(3) {
		input := segmenttest.GenerateRegroupedRows(seed, 1200)
		for index := range input {
			r := &input[index]
			if r.Time = countTestEpoch + uint64(index%10)*page.NanosecondsPerSecond; index%23 == 0 {
				r.Time += yearNanoseconds
			}
			// No row names these owners, so only the owner column leads to their pages.
			if r.Signal != record.Links && r.TraceID != [16]byte{} {
				r.Owners = slices.Insert(slices.Clone(r.Owners), 0, record.Owner{Digest: segmenttest.DigestRider(firstOwner + int(r.TraceID[5]%2))})
			}
		}
		f := segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, input, pageBytes))
		rows, files, inputChecksums = append(rows, input...), append(files, f), append(inputChecksums, listDetailChecksums(t, f)...)
	}
	merged := segmenttest.MustOpenBytes(t, segmenttest.EncodeSegment(t, pageBytes, func(w *build.Writer) error { return w.AddFiles(files) }))
	checksums := listDetailChecksums(t, merged)
	encoded := slices.DeleteFunc(slices.Clone(checksums), func(checksum uint32) bool { return slices.Contains(inputChecksums, checksum) })
	if len(encoded) == 0 || 2*len(encoded) > len(checksums) {
		t.Fatalf("the merge encoded %d of %d pages, expected at least one and at most half", len(encoded), len(checksums))
	}
	segmenttest.RequireContent(t, merged, rows)
	segmenttest.CheckSelections(t, merged, rows)
	countindex.RequireExactTimeSummary(t, merged, segmenttest.FilterRows(rows, func(r *record.Row) bool { return r.Signal != record.Links }))
	if !merged.Header().Times.HasFutureSubjects {
		t.Fatal("the time summary lists no future subjects")
	}
	for _, riders := range [][]int{{1, 2, 3, 70, 71, 72}, {firstOwner}, {firstOwner + 1}} {
		erased := segmenttest.NewLinkPredicate(riders, segmenttest.PickTraceIDs(rows, 10))
		require.NoError(t, segmenttest.ScrubFile(merged, erased))
		rows = segmenttest.ApplyPredicate(rows, erased)
		segmenttest.RequireContent(t, merged, rows)
		segmenttest.RequireZeroDeadBytes(t, merged)
		audited, _, fingerprints := segmenttest.ListDerivedData(segmenttest.ReadFileBytes(t, merged))
		recordtest.RequireSameRows(t, audited, rows)
		if slices.ContainsFunc(erased.Fingerprints, func(fingerprint uint64) bool { return fingerprints[fingerprint] }) {
			t.Fatalf("a fingerprint of the riders %v remains", riders)
		}
	}
}
