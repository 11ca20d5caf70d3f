package segmenttest

import (
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/audit"
	"github.com/torvik/tombline/internal/stores/segment/celltable"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/segment/page"
	"github.com/torvik/tombline/internal/stores/segment/scan"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// RequireContent checks that f passes Verify and has exactly the expected rows.
func RequireContent(t testing.TB, f *segment.File, expected []record.Row) {
	t.Helper()
	require.NoError(t, f.Verify(nil))
	actual, err := ScanRows(f, scan.Selection{Columns: page.AllColumns | page.ColumnOwners}, nil)
	require.NoError(t, err)
	recordtest.RequireSameRows(t, actual, expected)
}

// CheckSelections checks that scans of f, which has rows, return exactly the selected ones.
func CheckSelections(t *testing.T, f *segment.File, rows []record.Row) {
	t.Helper()
	check := func(selection scan.Selection, subject *match.Predicate, isSelected func(r *record.Row) bool) {
		t.Helper()
		selection.Columns = page.AllColumns | page.ColumnOwners
		actual, err := ScanRows(f, selection, subject)
		require.NoError(t, err)
		recordtest.RequireSameRows(t, actual, FilterRows(rows, isSelected))
	}
	for _, sample := range rows[:20] {
		check(scan.Selection{TraceID: &sample.TraceID}, nil, func(r *record.Row) bool { return r.TraceID == sample.TraceID })
		named := NewRiderPredicate(int(sample.Kind))
		named.IgnoresOwners = true
		check(scan.Selection{}, named, func(r *record.Row) bool { return r.Kind == sample.Kind && len(r.Subjects) > 0 })
	}
	check(scan.Selection{StartTime: 1e18 + 2e8, EndTime: 1e18 + 3e8, Offsets: segment.Range{After: 13, Through: 25}}, nil, func(r *record.Row) bool {
		return r.Time >= 1e18+2e8 && r.Time < 1e18+3e8 && r.Position.Offset > 13 && r.Position.Offset <= 25
	})
	check(scan.Selection{Status: new(int32(2)), MinDuration: 5e5, MaxDuration: 8e5}, nil, func(r *record.Row) bool {
		return r.Status == 2 && r.Duration >= 5e5 && r.Duration <= 8e5
	})
	check(scan.Selection{PartitionOffsets: []segment.Range{{After: 12, Through: 15}}}, nil, func(r *record.Row) bool {
		return r.Position.Partition == 0 && r.Position.Offset > 12 && r.Position.Offset <= 15
	})
	isShort := func(name []byte) bool { return len(name) == len("name-1") }
	check(scan.Selection{MatchName: isShort}, nil, func(r *record.Row) bool { return isShort(r.Name) })
}

// ListDerivedData returns what the raw bytes of a file reveal apart from its rows.
func ListDerivedData(data []byte) (rows []record.Row, values map[string]bool, fingerprints map[uint64]bool) {
	values, fingerprints = map[string]bool{}, map[uint64]bool{}
	audit.VisitBytes(data, audit.Visitor{
		Row:                func(r *record.Row) { rows = append(rows, r.Clone()) },
		DictionaryEntry:    func(r *record.Row) { values[string(slices.Concat(r.Resource, r.Scope, r.Name))] = true },
		SubjectFingerprint: func(fingerprint uint64) { fingerprints[fingerprint] = true },
	})
	return rows, values, fingerprints
}

// RequireZeroDeadBytes checks that every byte outside the live extents is zero.
func RequireZeroDeadBytes(t *testing.T, f *segment.File) {
	reportFilter := func() { t.Error("a page has value filters that are not those of its rows") }
	audit.VisitBytes(ReadFileBytes(t, f), audit.Visitor{InexactFilter: reportFilter, OutdatedFilter: func(func([]byte) bool) { reportFilter() }})
	data, header := ReadFileBytes(t, f), f.Header()
	clearExtent := func(offset, length int64) { clear(data[offset : offset+length]) }
	clearExtent(0, header.GetFrameBytes())
	clearExtent(header.Pages.Offset, int64(header.Pages.Count)*page.EntryBytes)
	require.NoError(t, f.ForEachPageEntry(0, header.Pages.Count, func(_ uint32, entry *page.Entry) { clearExtent(entry.Offset, int64(entry.Length)) }))
	for _, table := range header.Filters {
		// The padding of a frame is dead too.
		for offset := table.Offset; offset < table.Offset+int64(table.Count); {
			length := frame.GetSize(data[offset:])
			d := codec.Decoder{Data: data[offset+frame.HeaderBytes+12 : offset+length]}
			_, _, _ = d.ReadSized(), d.ReadSized(), d.ReadSized()
			clearExtent(offset, length-int64(len(d.Data)))
			offset += length
		}
	}
	for _, table := range header.ListCountTables() {
		clearExtent(table.Offset, int64(table.Count)*celltable.BlockBytes)
	}
	for _, table := range append([]frame.BlockTable{header.SubjectIndex, header.TraceIndex, header.LinkIndex, header.Counts.Services}, header.Dictionaries[:]...) {
		for block := range table.Count {
			clearExtent(header.GetBlockEntryOffset(table, block), frame.BlockEntryBytes)
			location, err := f.ReadBlockEntry(new(segment.BlockReader), table, block)
			require.NoError(t, err)
			clearExtent(location.Offset, int64(location.Length))
		}
	}
	if index := slices.IndexFunc(data, func(b byte) bool { return b != 0 }); index >= 0 {
		t.Fatalf("dead byte %d is not zero", index)
	}
}
