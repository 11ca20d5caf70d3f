package countindex

import (
	"encoding/binary"
	"maps"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/celltable"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/page"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// RequireExactCountTables checks that the cells and the raw bytes of f hold no more than rows.
func RequireExactCountTables(t *testing.T, f *segment.File, rows []record.Row) {
	t.Helper()
	reader := acquireCountReader(f)
	defer reader.release()
	require.NoError(t, reader.loadServices())
	type cellKey struct {
		signal  record.Signal
		second  uint64
		status  uint32
		service string
	}
	expected, actual := map[cellKey]uint32{}, map[cellKey]uint32{}
	for _, r := range rows {
		expected[cellKey{r.Signal, r.Time / page.NanosecondsPerSecond, page.GetStatusClass(r.Status), string(getServiceValue(r.Resource))}]++
	}
	for index, signal := range record.Signals {
		table, keys := &f.Header().Times.Tables[index], map[uint64]bool{}
		require.NoError(t, reader.forEachSection(signal, segment.AllSeconds, func(second uint64, zone uint32, cells []byte) error {
			for keys[getSectionKey(table, second, zone)] = true; len(cells) > 0; cells = cells[timeCellBytes:] {
				cell := binary.LittleEndian.Uint32(cells)
				group := cell >> cellGroupShift
				actual[cellKey{signal, second, group & statusMask, string(reader.services.Get(group >> statusBits))}] += cell & cellCountMask
			}
			return nil
		}))
		fences, err := reader.AppendAllCells(nil, table.Fences.BlockTable)
		if require.NoError(t, err); slices.ContainsFunc(fences, func(fence celltable.Cell) bool { return !keys[fence.Key] }) {
			t.Fatalf("a fence of the time table of %v has the key of no section", signal)
		}
	}
	if !maps.Equal(actual, expected) {
		t.Fatalf("%d cells differ from the %d expected", len(actual), len(expected))
	}
	for _, table := range slices.Concat(f.Header().Counts.BySecond[:], f.Header().Counts.ByPage[:], f.Header().Counts.Totals[:]) {
		var fences []celltable.Cell
		require.NoError(t, reader.forEachCells(celltable.Table{BlockTable: table.Fences}, segment.AllSeconds, func(cells []celltable.Cell) error {
			fences = append(fences, cells...)
			return nil
		}))
		for _, fence := range fences {
			if cells, err := reader.ReadCells(table.BlockTable, fence.Count, 1); err != nil || len(cells) == 0 || cells[0].Key != fence.Key {
				t.Fatalf("fence %+v is not the first cell of its block: %v", fence, err)
			}
		}
	}
	var p page.Page
	for signalIndex, table := range f.Header().Counts.ByPage {
		require.NoError(t, reader.forEachCells(table, segment.AllSeconds, func(cells []celltable.Cell) error {
			for _, cell := range cells {
				group, count := uint32(cell.Key/uint64(f.Header().Pages.Count)), uint32(0)
				require.NoError(t, f.LoadPage(&p, uint32(cell.Key%uint64(f.Header().Pages.Count)), 0))
				require.NoError(t, f.DecodeRows(&p, page.ColumnResource|page.ColumnStatus, page.SelectAll(nil, &p)))
				for _, r := range p.Rows {
					if page.GetStatusClass(r.Status) == group&statusMask && slices.Equal(getServiceValue(p.GetSymbol(page.SymbolResource, r.Symbols[page.SymbolResource])), reader.services.Get(group>>statusBits)) {
						count++
					}
				}
				if count != cell.Count || p.Signal != record.Signals[signalIndex] {
					t.Fatalf("the page of cell %+v has %d such rows of signal %v", cell, count, p.Signal)
				}
			}
			return nil
		}))
	}
	if !f.Header().IsVersion1 {
		RequireExactTimeSummary(t, f, rows)
		stored, err := getServiceTable(f)
		require.NoError(t, err)
		for id, service := range stored.indexByID {
			block, err := f.LoadDictionaryBlock(f.GetDictionary(page.SymbolResource), page.SymbolResource, uint32(id/page.DictionaryBlockSize))
			if require.NoError(t, err); service != noService && len(getServiceValue(block.Get(uint32(id)))) == 0 {
				t.Fatalf("resource %d has service %d, expected none", id, service)
			}
		}
	}
}

// RequireExactTimeSummary checks that the time summary of f, which has no inherited tokens, derives from rows alone.
func RequireExactTimeSummary(t *testing.T, f *segment.File, rows []record.Row) {
	t.Helper()
	index, expected, actual := &f.Header().Times, map[uint64]uint32{}, map[uint64]uint32{}
	var regularEnds, futureCounts [len(record.Signals)]uint64
	for _, r := range rows {
		signalIndex, second := int(r.Signal-1), r.Time/page.NanosecondsPerSecond
		if expected[index.GetPeriodSummaryKey(signalIndex, second)]++; !index.Tables[signalIndex].IsFuture(second) {
			regularEnds[signalIndex] = max(regularEnds[signalIndex], second+1)
			continue
		}
		futureCounts[signalIndex]++
		expected[segment.GetGroupSummaryKey(signalIndex, hashFutureGroup(getServiceValue(r.Resource), page.GetStatusClass(r.Status), f.IndexKey))]++
	}
	for signalIndex, table := range index.Tables {
		if expectedSecond := max(regularEnds[signalIndex], 1) * min(futureCounts[signalIndex], 1); table.FutureSecond != expectedSecond {
			t.Fatalf("FutureSecond of signal %d = %d, expected %d", signalIndex+1, table.FutureSecond, expectedSecond)
		}
	}
	var p page.Page
	for number := range f.Header().Pages.Count {
		if require.NoError(t, f.LoadPage(&p, number, 0)); index.HasFutureRow(&p.Entry) {
			require.NoError(t, f.DecodePage(&p, page.ColumnSubjects|page.ColumnTime|page.ColumnOwners))
			isFuture := func(r page.Row) bool { return index.Tables[p.Signal-1].IsFuture(r.Time / page.NanosecondsPerSecond) }
			countsAllRows := slices.ContainsFunc(p.Rows, func(r page.Row) bool {
				return isFuture(r) && r.Time <= p.Entry.MinTime+24*3600*page.NanosecondsPerSecond
			})
			var fingerprints []uint64
			for _, r := range p.Rows {
				if countsAllRows || isFuture(r) {
					fingerprints = page.AppendOwnerFingerprints(append(fingerprints, p.GetSubjects(&r)...), p.GetOwners(&r))
				}
			}
			for _, fingerprint := range encoding.SortDistinct(fingerprints) {
				expected[segment.GetSubjectSummaryKey(fingerprint)]++
			}
		}
	}
	reader := acquireCountReader(f)
	defer reader.release()
	cells, err := reader.AppendAllCells(nil, index.Summary)
	require.NoError(t, err)
	for _, cell := range cells {
		actual[cell.Key] = cell.Count
	}
	if !maps.Equal(actual, expected) {
		t.Fatalf("%d cells of the time summary differ from the %d expected", len(actual), len(expected))
	}
}
