package store

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// erasingLinkLedger is a derivedlink.Ledger that erases each subject while its link is being retained.
type erasingLinkLedger struct {
	recordingLinkLedger
	ledger *ledger
	// erasures has those of the committed pending markers.
	erasures map[uint64]bool
}

func (l *erasingLinkLedger) CommitDerivedLinks(_ context.Context, rows []record.Row, _ watermark.Stamp) error {
	for _, row := range rows {
		if link.GetKind(row.Owners[0]) == link.Pending {
			l.erasures[link.GetMarkerNumber(row.Owners[0])] = true
		}
	}
	return nil
}

func (l *erasingLinkLedger) WaitForDiscovery(context.Context, logpos.Sequence) (logpos.Sequence, error) {
	return l.ledger.set.View().Stamp().Sequence, nil
}

func (l *erasingLinkLedger) RetainLinks(_ context.Context, rows []record.Row, _ logpos.Sequence) error {
	l.ledger.erase(rows[0].Owners[0].Digest)
	return nil
}

func TestLinkOfASubjectThatIsErasedDuringItsRetentionGetsATombstone(t *testing.T) {
	runWithStore(t, Config{Links: &recordingLinkLedger{isUnavailable: true}}, Options{}, func(t *testing.T, f *fixture) {
		span := record.Row{
			Signal: record.Traces, TraceID: [16]byte{1}, Time: 1, Position: record.Position{Offset: 1},
			Attributes: encodeAttributes("holder", "rider-1"), Resource: encodeResource("session.id", "s-1"),
		}
		f.ledger.set.View().Matcher().SetSubjects(&span)
		require.NoError(t, buildRows(f.Store, []record.Row{span}, 1, watermark.Stamp{}))
		f.ledger.extendRules(subject.KeyRule{Key: "user.id", Aliases: []string{"holder"}})
		f.ledger.erase(f.ledger.digestSubject("session.id", "s-1"))
		waitForBackgroundWork()

		committed := &erasingLinkLedger{ledger: f.ledger, erasures: map[uint64]bool{}}
		openStore(t, f.fs.CrashClone(vfs.CrashCloneCfg{}), f.ledger, Config{Links: committed}, Options{})
		waitForBackgroundWork()
		if len(committed.erasures) != 2 {
			t.Errorf("the erasures %v have committed markers after a power loss, expected those of the session and the rider", committed.erasures)
		}
	})
}

func TestRecordOfAReleasedOwnerKeepsTheLinksOfItsOtherSubjects(t *testing.T) {
	for name, isReleased := range map[string]bool{"released": true, "linked": false} {
		t.Run(name, func(t *testing.T) {
			committed := new(countingExpiryLedger)
			runWithStore(t, Config{Links: committed}, Options{}, func(t *testing.T, f *fixture) {
				row := record.Row{Signal: record.Logs, TraceID: [16]byte{1}, Attributes: encodeAttributes("holder", "rider-1", "note", "invited by user_48213007")}
				row.Owners = f.ledger.set.View().Matcher().AppendNamedSubjects(nil, &row)
				if len(row.Owners) != 1 {
					t.Fatalf("the record has the owners %v before the alias, expected only its mention", row.Owners)
				}
				f.ledger.extendRules(subject.KeyRule{Key: "user.id", Aliases: []string{"holder"}})
				expectedCount := int64(0)
				if view := f.ledger.set.View(); isReleased {
					after := view.Stamp().Sequence
					release := tombstone.Link{
						Sequence: after + 1, Erasure: after, Owner: row.Owners[0], Trace: view.Digester().DigestTrace(&row.TraceID),
						IsShared: true, IsVetoed: true, InvalidatesOwner: true,
					}
					require.NoError(t, f.ledger.set.Apply(tombstone.Delta{After: after, Through: after + 1, Links: []tombstone.Link{release}}))
					expectedCount = 1
				}
				f.ledger.erase(row.Owners[0].Digest)

				// One sweep takes the release and the erasure, so the record still has its owner.
				view := f.ledger.set.View()
				view.Matcher().SetSubjects(&row)
				require.NoError(t, f.derivedLinks.AddErasedRecord(view, &row, nil, false))
				waitForBackgroundWork()
				if count := committed.retainedCount.Load(); count != expectedCount {
					t.Errorf("the ledger has retained %d links, expected %d", count, expectedCount)
				}
			})
		})
	}
}
