package audit_test

import (
	"fmt"
	"testing"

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
	loadPage := func(f *segment.File) (p page.Page) {
		require.NoError(t, f.WithSharedLock(func() error { return f.LoadPage(&p, 0, page.EveryColumn) }))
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

	require.NoError(t, segmenttest.ScrubFile(f, segmenttest.NewRiderPredicate(0)))
	after, expected := loadPage(f), loadPage(segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows[1:], 1<<20)))
	if len(after.Rows) != 99 || len(after.ValueFilters) == 0 || string(after.ValueFilters) != string(expected.ValueFilters) {
		t.Fatalf("the %d remaining rows have other filters than a page that never had the erased one", len(after.Rows))
	}

	data, inexactCount := segmenttest.ReadFileBytes(t, f), 0
	visitor := audit.Visitor{InexactFilter: func() { inexactCount++ }}
	audit.VisitBytes(data, visitor)
	data[after.Entry.Offset+int64(after.Entry.SummaryLength)-5] ^= 1
	segmenttest.ResealFrames(data)
	if audit.VisitBytes(data, visitor); inexactCount != 1 {
		t.Errorf("the audits report %d inexact filters, expected only the changed one", inexactCount)
	}
}
