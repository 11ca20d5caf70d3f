package store

import (
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// Another copy may have applied the erasure before the rule change, and has then removed the row.
func TestErasureLinksAStoredRowUnderTheRulesOfItsSequence(t *testing.T) {
	for _, isByOwner := range []bool{false, true} {
		runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
			owner := record.Owner{Digest: f.ledger.digestSubject("user.id", "rider")}
			row := record.Row{Signal: record.Traces, TraceID: [16]byte{1}, Time: 1, Position: record.Position{Offset: 1}, Attributes: encodeAttributes("passenger", "r-2")}
			if isByOwner {
				row.Owners = []record.Owner{owner}
			}
			require.NoError(t, buildRows(f.Store, []record.Row{row}, 1, f.ledger.set.View().Stamp()))
			expectRowCount := func(expectedCount int) {
				t.Helper()
				if rows := scanStore(t, f.Store, Selection{}); len(rows) != expectedCount {
					t.Errorf("%d rows remain with isByOwner %t, expected %d", len(rows), isByOwner, expectedCount)
				}
			}
			resume := f.pauseBackfill()
			require.NoError(t, f.set.scrubber.withLock(t.Context(), func() error {
				if f.ledger.erase(owner.Digest); !isByOwner {
					f.ledger.eraseTraces(tombstone.Link{Owner: owner}, row.TraceID)
				}
				f.ledger.extendRules(subject.KeyRule{Key: "user.id", Aliases: []string{"passenger"}})
				expectRowCount(0)
				return nil
			}))
			resume()
			waitForBackgroundWork()
			expectRowCount(0)

			// A later arrival has the protection of the new rule, also when its segment is rewritten.
			view := f.ledger.set.View()
			row.Owners, row.Position.Offset = nil, 2
			view.Matcher().SetSubjects(&row)
			require.NoError(t, buildRows(f.Store, []record.Row{row}, 2, view.Stamp()))
			f.ledger.extendRules(subject.KeyRule{Key: "rider.id", Aliases: []string{"user.id"}})
			waitForBackgroundWork()
			expectRowCount(1)
		})
	}
}
