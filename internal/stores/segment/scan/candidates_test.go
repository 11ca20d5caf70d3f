package scan_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/segment/page"
	"github.com/torvik/tombline/internal/stores/segment/scan"
	"github.com/torvik/tombline/internal/stores/segment/segmenttest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func mergeRows(t *testing.T, rows []record.Row, inputCount int) *segment.File {
	var files []*segment.File
	for input := range slices.Chunk(rows, len(rows)/inputCount) {
		files = append(files, segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, input, 2000)))
	}
	return segmenttest.MustOpenBytes(t, segmenttest.EncodeSegment(t, 2000, func(w *build.Writer) error { return w.AddFiles(files) }))
}

// countMatches returns the rows of selection that isMatch accepts, and the pages that it lists.
func countMatches(t *testing.T, f *segment.File, selection scan.Selection, isMatch func(*record.Row) bool) (rowCount, pageCount int) {
	selection.Columns = page.AllColumns
	require.NoError(t, scan.New(f, &selection, nil, nil).ForEachPage(func(scan.PageSummary) { pageCount++ }))
	rows, err := segmenttest.ScanRows(f, selection, nil)
	require.NoError(t, err)
	return len(segmenttest.FilterRows(rows, isMatch)), pageCount
}

func TestSearchForAnIDListsFewPagesAfterAMergeAndAScrub(t *testing.T) {
	formatID := func(index int) []byte {
		return fmt.Appendf(nil, "0%015x-1%015x", uint64(index+1)*0x9e3779b97f4a7c15>>4, uint64(index+1)*0xbf58476d1ce4e5b9>>4)
	}
	rows := make([]record.Row, 6000)
	for index := range rows {
		rows[index] = record.Row{
			Signal: record.Logs, Position: record.Position{Offset: 1, Ordinal: uint32(index)},
			Attributes: segmenttest.EncodeAttribute("id", string(formatID(index))), Body: wire.AppendBytes(nil, 1, append([]byte("request "), formatID(index)...)),
		}
		if rider := index % 200; rider < 100 {
			rows[index].Kind, rows[index].Subjects = int32(rider), []record.SubjectDigest{segmenttest.DigestRider(rider)}
			rows[index].Attributes = append(segmenttest.EncodeAttribute("user.id", fmt.Sprint("rider-", rider)), rows[index].Attributes...)
		}
	}
	// Without this body, its page would have a filter of grams, for which it has no room.
	rows[0].Body = []byte{3 << 3, 7}
	f := mergeRows(t, rows, 3)
	for _, isScrubbed := range []bool{false, true} {
		for index := 1; index < len(rows); index += 67 {
			id, expectedCount := formatID(index), 1
			if isScrubbed && index%200 < 20 {
				expectedCount = 0
			}
			hint := scan.AttributeHint{Keys: []string{"id"}, Value: id, Match: func(_, anyValue []byte) bool { return bytes.HasSuffix(anyValue, id) }}
			for _, selection := range []scan.Selection{{AttributeHints: []scan.AttributeHint{hint}}, {BodyTexts: [][]byte{id}}} {
				selection.Signal = record.Logs
				rowCount, pageCount := countMatches(t, f, selection, func(r *record.Row) bool { return bytes.HasSuffix(r.Body, id) })
				if rowCount != expectedCount || pageCount > int(f.Header().Pages.Count)/10 {
					t.Fatalf("ID %d has %d rows in %d of %d pages, expected %d in a tenth at most", index, rowCount, pageCount, f.Header().Pages.Count, expectedCount)
				}
			}
		}
		for rider := range 20 {
			require.NoError(t, segmenttest.ScrubFile(f, segmenttest.NewRiderPredicate(rider)))
		}
		segmenttest.RequireZeroDeadBytes(t, f)
	}
}

func TestMergeJoinsThePointsOfASeries(t *testing.T) {
	const scrapeCount, resourceCount, nameCount = 100, 3, 70
	var rows []record.Row
	for index := range scrapeCount * resourceCount * nameCount {
		rows = append(rows, record.Row{
			Signal: record.Metrics, Position: record.Position{Offset: 1, Ordinal: uint32(index)}, Time: uint64(index), Name: fmt.Append(nil, "metric-", index%nameCount),
			Resource: wire.AppendBytes(nil, 1, segmenttest.EncodeAttribute("pod", fmt.Sprint(index/nameCount%resourceCount))),
		})
	}
	f := mergeRows(t, rows, 10)
	segmenttest.RequireContent(t, f, rows)
	for index := range nameCount {
		hasName := func(name []byte) bool { return bytes.Equal(name, rows[index].Name) }
		rowCount, pageCount := countMatches(t, f, scan.Selection{Signal: record.Metrics, MatchName: hasName}, func(r *record.Row) bool { return hasName(r.Name) })
		if rowCount != scrapeCount*resourceCount || pageCount > int(f.Header().Pages.Count)/10 {
			t.Fatalf("metric %d has %d points in %d of %d pages, expected %d in a tenth at most", index, rowCount, pageCount, f.Header().Pages.Count, scrapeCount*resourceCount)
		}
	}
}

func TestHintWithATraceSelectsBoth(t *testing.T) {
	formatID := func(index int) []byte { return fmt.Appendf(nil, "f%031x", index) }
	rows := make([]record.Row, 6000)
	for index := range rows {
		rows[index] = record.Row{
			Signal: record.Logs, Position: record.Position{Offset: 1, Ordinal: uint32(index)}, TraceID: [16]byte{1, byte(index), byte(index >> 8)},
			Attributes: segmenttest.EncodeAttribute("id", string(formatID(len(rows)-1-index))),
		}
	}
	f := mergeRows(t, rows, 3)
	for index := 0; index < len(rows); index += 67 {
		id := formatID(index)
		hint := scan.AttributeHint{Value: id, TraceID: &rows[index].TraceID, Match: func(_, anyValue []byte) bool { return bytes.HasSuffix(anyValue, id) }}
		rowCount, pageCount := countMatches(t, f, scan.Selection{Signal: record.Logs, AttributeHints: []scan.AttributeHint{hint}}, func(*record.Row) bool { return true })
		if rowCount != 2 || pageCount > int(f.Header().Pages.Count)/10 {
			t.Fatalf("ID %d has %d rows in %d of %d pages, expected 2 in a tenth at most", index, rowCount, pageCount, f.Header().Pages.Count)
		}
	}
}
