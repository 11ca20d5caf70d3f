package store

import (
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestSalvageDerivesLostLinkRows(t *testing.T) {
	const pageSummaryKind = 2
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		spans, linkRows := f.ledger.listTraceRows(1)
		require.NoError(t, buildRows(f.Store, slices.Concat(spans, linkRows), 1, watermark.Stamp{}))
		require.NoError(t, f.Close())
		path := listSegmentPaths(t, f.fs)[0]
		flipBit(t, f.fs, path, findFrame(t, f.fs, path, pageSummaryKind, 1)+15)
		f.Store = openStore(t, f.fs, f.ledger, Config{}, Options{})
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
				t.Fatalf("the trace %x has the owners %x, expected %x among them", expected.TraceID, owners[expected.TraceID], expected.Owners[0].Digest)
			}
		}
	})
}
