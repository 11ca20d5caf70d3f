package scrub_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/segment/page"
	"github.com/torvik/tombline/internal/stores/segment/segmenttest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestScrubSearchesFewPagesForTheNextUseOfAValue(t *testing.T) {
	const riderCount = 1500
	var rows []record.Row
	for index := range 12 * riderCount {
		rider := index % riderCount
		rows = append(rows, record.Row{
			Position: record.Position{Offset: 1, Ordinal: uint32(index)}, Signal: record.Signals[index/riderCount%3], Kind: int32(rider),
			Scope: fmt.Append(nil, "phone ", rider), Subjects: []record.SubjectDigest{segmenttest.DigestRider(rider)},
		})
		if index < riderCount {
			rows[index].Name = fmt.Append(nil, "name ", rider/3)
		}
	}
	f := segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, 500))
	file := &segmenttest.CountingFile{File: segmenttest.CreateMemoryFile(segmenttest.ReadFileBytes(t, f))}
	f.Frames = frame.NewFile(file)
	for rider := range 20 {
		file.ReadCount = 0
		require.NoError(t, segmenttest.ScrubFile(f, segmenttest.NewRiderPredicate(rider)))
		if file.ReadCount > 200 {
			t.Fatalf("erasing rider %d takes %d reads among %d pages, expected at most 200", rider, file.ReadCount, f.Header().Pages.Count)
		}
	}
	segmenttest.RequireContent(t, f, segmenttest.FilterRows(rows, func(r *record.Row) bool { return r.Kind >= 20 }))
	_, values, _ := segmenttest.ListDerivedData(segmenttest.ReadFileBytes(t, f))
	for rider := range 18 {
		if values[fmt.Sprint("phone ", rider)] || values[fmt.Sprint("name ", rider/3)] {
			t.Fatalf("a dictionary entry of rider %d remains", rider)
		}
	}
}

func TestVersion1IsScrubbedSentAndMerged(t *testing.T) {
	data := segmenttest.Version1Segment
	f, rows := segmenttest.MustOpenBytes(t, data), segmenttest.GenerateRows(1, 600)
	erased := segmenttest.NewLinkPredicate([]int{1, 2}, segmenttest.PickTraceIDs(rows, 10))
	require.NoError(t, segmenttest.ScrubFile(f, erased))
	segmenttest.RequireZeroDeadBytes(t, f)
	var stream bytes.Buffer
	var received segmenttest.MemoryFile
	require.NoError(t, f.Send(&stream, segmenttest.Metadata.Stamp, nil))
	_, err := segment.ReadTransferMetadata(&stream)
	require.NoError(t, err)
	require.NoError(t, segment.ReceiveContent(&stream, &received, nil))
	f, rows = segmenttest.MustOpenBytes(t, received.Data), segmenttest.ApplyPredicate(rows, erased)
	segmenttest.RequireContent(t, f, rows)

	newer := segmenttest.GenerateRegroupedRows(2, 600)
	files := []*segment.File{f, segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, newer, 4096))}
	segmenttest.RequireContent(t, segmenttest.MustOpenBytes(t, segmenttest.EncodeSegment(t, 4096, func(w *build.Writer) error { return w.AddFiles(files) })), append(rows, newer...))
}

func TestScrubLeavesNothingDerivedFromRemovedRows(t *testing.T) {
	rows := segmenttest.GenerateRows(2, 1600)
	f := segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, 1500))
	riders := rand.New(rand.NewPCG(1, 1)).Perm(201)
	for round := 1; len(riders) > 0; round++ {
		erased := riders[:min(round*round, len(riders))]
		riders = riders[len(erased):]
		predicate := segmenttest.NewRiderPredicate(erased...)
		predicate.Candidates = match.Candidates(round % 3)
		require.NoError(t, segmenttest.ScrubFile(f, predicate))
		rows = segmenttest.FilterRows(rows, func(r *record.Row) bool { return !slices.Contains(erased, int(r.Kind)) })
		data := segmenttest.ReadFileBytes(t, f)
		segmenttest.RequireContent(t, segmenttest.MustOpenBytes(t, data), rows)
		segmenttest.CheckSelections(t, f, rows)
		segmenttest.RequireZeroDeadBytes(t, f)

		audited, values, fingerprints := segmenttest.ListDerivedData(data)
		recordtest.RequireSameRows(t, audited, rows)
		var summaries [len(record.StoredSignals)]segment.SignalSummary
		for _, r := range rows {
			for _, value := range [][]byte{r.Resource, r.Scope, r.Name} {
				delete(values, string(value))
			}
			for _, digest := range r.Subjects {
				delete(fingerprints, page.FingerprintSubject(digest))
			}
			summaries[r.Signal-1].AddPage(0, &page.Entry{RowCount: 1, MinTime: r.Time, MaxTime: r.Time})
		}
		if len(values)+len(fingerprints) > 0 {
			t.Fatalf("the dictionary entries %v and fingerprints %v belong to no row", values, fingerprints)
		}
		for index, actual := range f.Header().Signals {
			if actual.FirstPage, actual.EndPage = 0, min(actual.EndPage, 1); actual != summaries[index] {
				t.Fatalf("summary = %+v, expected %+v", actual, summaries[index])
			}
		}
	}
}

func TestScrubRemovesTimeBoundsAndRelocatesGrownPages(t *testing.T) {
	// Each child refers to the span of the rider, whose removal makes its ID a literal.
	var rows []record.Row
	for index := range 40 {
		r := record.Row{Position: record.Position{Offset: 1, Ordinal: uint32(index)}, Signal: record.Traces, Time: 5, Kind: -1, TraceID: [16]byte{1}}
		if r.ParentSpanID = [8]byte{byte(1 + index%2)}; index < 2 {
			r.SpanID, r.Kind, r.Time, r.Subjects = r.ParentSpanID, 0, uint64(1+8*index), []record.SubjectDigest{segmenttest.DigestRider(0)}
		}
		rows = append(rows, r)
	}
	f := segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, 0))
	sizeBefore := f.Header().SizeBytes
	require.NoError(t, segmenttest.ScrubFile(f, segmenttest.NewRiderPredicate(0)))
	segmenttest.RequireContent(t, f, rows[2:])
	segmenttest.RequireZeroDeadBytes(t, f)
	if header := f.Header(); header.SizeBytes <= sizeBefore || header.Signals[0].MinTime != 5 || header.Signals[0].MaxTime != 5 {
		t.Fatalf("header = %+v, expected more than %d bytes and times of 5", header, sizeBefore)
	}
}

func TestScrubKeepsRowsThatOnlyShareTheFingerprint(t *testing.T) {
	data := segmenttest.EncodeRows(t, segmenttest.GenerateRows(1, 500), 0)
	f, predicate := segmenttest.MustOpenBytes(t, data), segmenttest.NewRiderPredicate(3)
	predicate.Confirm = func(*record.Row) (bool, error) { return false, nil }
	require.NoError(t, segmenttest.ScrubFile(f, predicate))
	if !bytes.Equal(segmenttest.ReadFileBytes(t, f), data) {
		t.Fatal("the file changed, expected no write")
	}
}
