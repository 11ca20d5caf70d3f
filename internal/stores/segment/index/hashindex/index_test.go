package hashindex_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/index/hashindex"
	"github.com/torvik/tombline/internal/stores/segment/page"
	"github.com/torvik/tombline/internal/stores/segment/scrub"
	"github.com/torvik/tombline/internal/stores/segment/segmenttest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestIndexOfSeveralChunksListsEveryEntry(t *testing.T) {
	const pageCount, markerFingerprint = 2500, 1 << 30
	for _, kind := range []frame.Kind{frame.KindSubjectIndex, frame.KindLinkIndex} {
		var output segmenttest.MemoryFile
		var frames frame.Writer
		frames.Reset(t.Context(), &output, segment.HeaderBytes)
		header, random := segment.Header{Metadata: segmenttest.Metadata, IndexKeyCheck: segment.ComputeIndexKeyCheck(segmenttest.IndexKey)}, rand.New(rand.NewPCG(1, 1))
		var builder hashindex.Builder
		var samples []uint64
		for pageNumber := range uint64(pageCount) {
			start := len(builder.Current)
			builder.Current = append(builder.Current, markerFingerprint<<page.NumberBits|pageNumber)
			for range 250 {
				builder.Current = append(builder.Current, random.Uint64()<<page.NumberBits|pageNumber)
			}
			samples = append(samples, builder.EndPage(start)[1]>>page.NumberBits)
		}
		var index frame.BlockTable
		if kind == frame.KindSubjectIndex {
			index, header.HasSubjectSlots = new(hashindex.Writer).WriteSubjectIndex(&frames, &builder, build.DefaultPageBytes)
		} else {
			index = new(hashindex.Writer).WriteIndex(&frames, kind, &builder, 0)
		}
		header.SizeBytes = frames.GetOffset()
		require.NoError(t, frames.Finish(header.EncodeFrame()))
		f := segmenttest.MustOpenBytes(t, output.Data)
		if kind == frame.KindSubjectIndex {
			f.Header().SubjectIndex = index
		}
		for _, fingerprints := range [][]uint64{{markerFingerprint}, encoding.SortDistinct(samples)} {
			pages, err := hashindex.FindPages(f, index, kind, fingerprints)
			if require.NoError(t, err); len(pages) != pageCount {
				t.Fatalf("the index of kind %d lists %d pages for %d fingerprints, expected %d", kind, len(pages), len(fingerprints), pageCount)
			}
		}
	}
}

func TestScrubOfASlottedIndexReportsTheFingerprintsThatItLoses(t *testing.T) {
	const riderCount = 8
	rows := make([]record.Row, 6000)
	for index := range rows {
		// Each row has a subject of its own, and one that rows of all riders share and that overflows its slot.
		rows[index] = record.Row{
			Signal: record.Traces, Position: record.Position{Offset: 1, Ordinal: uint32(index)}, Kind: int32(index % riderCount),
			Subjects: []record.SubjectDigest{segmenttest.DigestRider(index % riderCount), segmenttest.DigestRider(riderCount), segmenttest.DigestRider(100 + index)},
		}
	}
	f := segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, 200))
	header := f.Header()
	if !header.HasSubjectSlots || header.SubjectIndex.GetEntryOffset(header.SubjectIndex.Count, segment.SubjectSlotBytes) == header.Pages.Offset {
		t.Fatalf("the subject index %+v has no slots, or no block exceeds its slot", header.SubjectIndex)
	}
	listSubjects := func() (listed []uint64) {
		require.NoError(t, hashindex.ForEachSubject(f, 0, 1<<page.FingerprintBits, func(fingerprint uint64) { listed = append(listed, fingerprint) }))
		return listed
	}
	for rider := range riderCount {
		previous, removed := listSubjects(), []uint64(nil)
		scrub, err := scrub.New(f, segmenttest.NewRiderPredicate(rider))
		for require.NoError(t, err); !scrub.IsDone(); {
			patch, err := scrub.PlanPatch(50)
			require.NoError(t, err)
			require.NoError(t, f.Apply(patch, vfs.File.SyncData))
			removed = append(removed, patch.RemovedFingerprints...)
		}
		rows = segmenttest.FilterRows(rows, func(r *record.Row) bool { return int(r.Kind) != rider })
		var expected []uint64
		for _, r := range rows {
			expected = page.AppendFingerprints(expected, r.Subjects)
		}
		expected = encoding.SortDistinct(expected)
		if slices.Sort(removed); !slices.Equal(listSubjects(), expected) || !slices.Equal(removed, encoding.SubtractSorted(previous, expected)) {
			t.Fatalf("after rider %d the index lists %d of %d fingerprints and reports %d as removed, expected %d to remain", rider, len(listSubjects()), len(previous), len(removed), len(expected))
		}
		segmenttest.RequireZeroDeadBytes(t, f)
		require.NoError(t, f.Verify(nil))
	}
}
