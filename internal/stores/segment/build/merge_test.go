package build_test

import (
	"fmt"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/segment/page"
	"github.com/torvik/tombline/internal/stores/segment/scrub"
	"github.com/torvik/tombline/internal/stores/segment/segmenttest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestMergeKeepsValuesBeyondTheUnionOfDictionaries(t *testing.T) {
	var rows []record.Row
	var files []*segment.File
	for seed := range uint64(4) {
		input := segmenttest.GenerateRegroupedRows(seed, 1000)
		for index := range input {
			if r := &input[index]; r.Signal != record.Links && index%2 == 0 {
				r.Resource = fmt.Append(nil, "phone ", seed, " ", index%600)
			}
		}
		rows, files = append(rows, input...), append(files, segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, input, 2000)))
	}
	segmenttest.RequireContent(t, segmenttest.MustOpenBytes(t, segmenttest.EncodeSegment(t, 2000, func(w *build.Writer) error {
		w.LimitUnion(1000)
		err := w.AddFiles(files)
		if count := w.CountSymbols(page.SymbolResource); count > page.DictionaryBlockSize {
			t.Errorf("the union has %d resources, expected those of one block", count)
		}
		return err
	})), rows)
}

func TestMergeClustersEachSubject(t *testing.T) {
	var rows []record.Row
	var files []*segment.File
	for seed := range uint64(6) {
		input := segmenttest.GenerateRows(seed, 1500)
		rows, files = append(rows, input...), append(files, segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, input, 2000)))
	}
	merged := segmenttest.MustOpenBytes(t, segmenttest.EncodeSegment(t, 2000, func(w *build.Writer) error { return w.AddFiles(files) }))
	segmenttest.RequireContent(t, merged, rows)
	segmenttest.CheckSelections(t, merged, rows)
	for rider := range 100 {
		scrub, err := scrub.New(merged, segmenttest.NewRiderPredicate(rider))
		require.NoError(t, err)
		if scrub.CountPages() > 2*len(record.Signals) {
			t.Fatalf("rider %d is in %d pages, expected at most 2 for each signal", rider, scrub.CountPages())
		}
	}
}
