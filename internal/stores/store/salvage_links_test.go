package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// salvageLinkPage damages the link page of a segment, erases erasedRiders, and salvages the segment.
// It returns an error for the first trace that no longer names its rider in a link row.
func salvageLinkPage(t *testing.T, erasedRiders ...string) (violation error) {
	const pageSummaryKind = 2
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		spans, linkRows := f.ledger.listTraceRows(1)
		require.NoError(t, buildRows(f.Store, slices.Concat(spans, linkRows), 1, watermark.Stamp{}))
		require.NoError(t, f.Close())
		path := listSegmentPaths(t, f.fs)[0]
		flipBit(t, f.fs, path, findFrame(t, f.fs, path, pageSummaryKind, 1)+15)
		f.Store = openStore(t, f.fs, f.ledger, Config{}, Options{})
		for _, rider := range erasedRiders {
			f.ledger.erase(f.ledger.digestSubject("user.id", rider))
		}
		settle()
		require.NoError(t, f.Salvage(t.Context(), Range{Through: 1}, nil, func(result SalvageResult) bool { return result.LostRowCount == int64(len(linkRows)) }))
		settle()

		owners := map[[16]byte][]record.SubjectDigest{}
		require.NoError(t, segment.AuditFile(f.fs, listSegmentPaths(t, f.fs)[0], segment.AuditVisitor{Row: func(row *record.Row) {
			for _, owner := range row.Owners {
				owners[row.TraceID] = append(owners[row.TraceID], owner.Digest)
			}
		}}))
		for _, expected := range linkRows {
			if expected.Position.Ordinal == 0 && !slices.Contains(owners[expected.TraceID], expected.Owners[0].Digest) {
				violation = fmt.Errorf("the trace %x has the owners %x, expected %x among them", expected.TraceID, owners[expected.TraceID], expected.Owners[0].Digest)
				return
			}
		}
	})
	return violation
}

func TestSalvageDerivesLostLinkRows(t *testing.T) {
	require.NoError(t, salvageLinkPage(t))
}

func TestSalvageKeepsTheLinksOfAnOpenErasure(t *testing.T) {
	require.ExpectFailure(t, "an erasure between the damage of a link page and its recovery misses linked records", salvageLinkPage(t, "rider-3"))
}
