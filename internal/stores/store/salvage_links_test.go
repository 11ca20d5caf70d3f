package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/audit"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// salvageLinkPage damages the link page of a segment, erases erasedRiders, and salvages the segment.
// It returns an error for the first trace that neither names its rider in a link row nor has reached the ledger.
func salvageLinkPage(t *testing.T, hasNamingRecords bool, erasedRiders ...string) (violation error) {
	const pageSummaryKind = 2
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		spans, linkRows := f.ledger.listTraceRows(1)
		spans = slices.DeleteFunc(spans, func(span record.Row) bool { return !hasNamingRecords && len(span.Subjects) > 0 })
		require.NoError(t, buildRows(f.Store, slices.Concat(spans, linkRows), 1, watermark.Stamp{}))
		require.NoError(t, f.Close())
		path := listSegmentPaths(t, f.fs)[0]
		flipBit(t, f.fs, path, findFrame(t, f.fs, path, pageSummaryKind, 1)+15)
		committed := new(recordingLinkLedger)
		f.Store = openStore(t, f.fs, f.ledger, Config{Links: committed}, Options{})
		for _, rider := range erasedRiders {
			f.ledger.erase(f.ledger.digestSubject("user.id", rider))
		}
		waitForBackgroundWork()
		require.NoError(t, f.Salvage(t.Context(), Range{Through: 1}, nil, func(result SalvageResult) bool { return result.LostRowCount == int64(len(linkRows)) }))
		waitForBackgroundWork()

		owners := map[[16]byte][]record.SubjectDigest{}
		require.NoError(t, audit.VisitFile(f.fs, listSegmentPaths(t, f.fs)[0], audit.Visitor{Row: func(row *record.Row) {
			for _, owner := range row.Owners {
				owners[row.TraceID] = append(owners[row.TraceID], owner.Digest)
			}
		}}))
		for _, expected := range linkRows {
			if expected.Position.Ordinal == 0 && !slices.Contains(committed.listTraces(), expected.TraceID) &&
				!slices.Contains(owners[expected.TraceID], expected.Owners[0].Digest) {
				violation = fmt.Errorf("the trace %x has the owners %x, expected %x among them", expected.TraceID, owners[expected.TraceID], expected.Owners[0].Digest)
				return
			}
		}
	})
	return violation
}

func TestSalvageDerivesLostLinkRows(t *testing.T) {
	require.NoError(t, salvageLinkPage(t, true))
}

func TestSalvageKeepsTheLinksOfAnOpenErasure(t *testing.T) {
	require.NoError(t, salvageLinkPage(t, true, "rider-3"))
}

// salvageLinkPage requires that the salvage counts the link rows as lost, which makes later receipts state the loss.
func TestSalvageReportsTheLossOfLinksWithoutANamingRecord(t *testing.T) {
	if salvageLinkPage(t, false) == nil {
		t.Error("every trace has its link, expected the loss of those without a naming record")
	}
}
