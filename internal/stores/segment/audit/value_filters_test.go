package audit_test

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"testing"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/audit"
	"github.com/torvik/tombline/internal/stores/segment/page"
	"github.com/torvik/tombline/internal/stores/segment/segmenttest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestScrubLeavesNoBitOfAnErasedRowInTheValueFilters(t *testing.T) {
	formatID := func(kind string, rider int) []byte {
		return fmt.Appendf(nil, "%s-%016x", kind, uint64(rider+1)*0x9e3779b97f4a7c15)
	}
	rows := make([]record.Row, 100)
	for rider := range rows {
		rows[rider] = record.Row{
			Signal: record.Logs, Position: record.Position{Offset: 1, Ordinal: uint32(rider)}, Subjects: []record.SubjectDigest{segmenttest.DigestRider(rider)},
			Attributes: append(segmenttest.EncodeAttribute("user.id", fmt.Sprint("rider-", rider)), segmenttest.EncodeAttribute("ride.id", string(formatID("ride", rider)))...),
			Body:       wire.AppendBytes(nil, 1, formatID("completed request", rider)),
		}
	}
	type filteredPage struct {
		page.Page
		page.ValueFilters
	}
	loadPage := func(f *segment.File) (p filteredPage) {
		require.NoError(t, f.WithSharedLock(func() (err error) {
			if err = f.LoadPage(&p.Page, 0, page.EveryColumn); err == nil {
				p.ValueFilters, err = f.ReadFilters(&p.Page, new([]byte))
			}
			return err
		}))
		return p
	}
	f := segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, 1<<20))
	before, absentCount := loadPage(f), 0
	for rider := range 2 * len(rows) {
		hasValue, hasGrams := before.CanHaveValue(page.HashValue(formatID("ride", rider))), before.CanHaveGrams(page.AppendGramHashes(nil, formatID("request", rider)))
		if rider < len(rows) && (!hasValue || !hasGrams) {
			t.Fatalf("the filters lack rider %d", rider)
		} else if !hasValue && !hasGrams {
			absentCount++
		}
	}
	if absentCount < 70 {
		t.Errorf("the filters exclude %d of 100 absent riders, expected at least 70", absentCount)
	}

	original := segmenttest.ReadFileBytes(t, f)
	require.NoError(t, segmenttest.ScrubFile(f, segmenttest.NewRiderPredicate(0)))
	after, expected := loadPage(f), loadPage(segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows[1:], 1<<20)))
	if len(after.Rows) != 99 || !after.HasBitsOf(formatID("ride", 1)) || !reflect.DeepEqual(after.ValueFilters, expected.ValueFilters) {
		t.Fatalf("the %d remaining rows have other filters than a page that never had the erased one", len(after.Rows))
	}
	segmenttest.RequireZeroDeadBytes(t, f)

	var inexactCount, outdatedCount int
	visitor := audit.Visitor{InexactFilter: func() { inexactCount++ }, OutdatedFilter: func(hasRemovedText func([]byte) bool) {
		if hasRemovedText(formatID("ride", 0)) && !hasRemovedText(formatID("ride", 1)) {
			outdatedCount++
		}
	}}
	data, table := segmenttest.ReadFileBytes(t, f), f.Header().GetFilterTable(record.Logs)
	audit.VisitBytes(data, visitor)
	// A scrub has left the filters as they were.
	copy(data[table.Offset:][:table.Count], original[table.Offset:])
	if audit.VisitBytes(data, visitor); inexactCount != 0 || outdatedCount != 1 {
		t.Errorf("the audits report %d inexact and %d outdated filters, expected one outdated", inexactCount, outdatedCount)
	}
	// It has also kept their checksum in the summary.
	binary.LittleEndian.PutUint32(data[after.Entry.Offset+int64(after.Entry.SummaryLength)-8:], before.GetFilterReference().Checksum)
	segmenttest.ResealFrames(data)
	if audit.VisitBytes(data, visitor); inexactCount != 1 {
		t.Errorf("the audits report %d inexact filters, expected only the changed one", inexactCount)
	}
	// It has zeroed the page but not its filters.
	clear(data[after.Entry.Offset:][:after.Entry.Length])
	visitor.OutdatedFilter = func(hasRemovedText func([]byte) bool) {
		outdatedCount += int(codec.EncodeBool(hasRemovedText(formatID("ride", 1))))
	}
	if audit.VisitBytes(data, visitor); outdatedCount != 2 {
		t.Errorf("the audits report %d outdated filters, expected 2", outdatedCount)
	}
}
