package store

import (
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestDerivedLinkOfTheFirstReleaseHasItsVariants(t *testing.T) {
	runWithStore(t, Config{Links: &recordingLinkLedger{isUnavailable: true}}, Options{}, func(t *testing.T, f *fixture) {
		span := record.Row{
			Signal: record.Traces, TraceID: [16]byte{1}, Time: 1, Position: record.Position{Offset: 1},
			Name: []byte("GET user:48213001_profile"), Attributes: encodeAttributes("user.id", "48213001"),
		}
		require.NoError(t, buildRows(f.Store, []record.Row{span}, 1, watermark.Stamp{}))
		rules := subject.DefaultRules().ApplyUpgrade(subject.Upgrade{Version: 1, MatcherVersion: subject.MatcherVersion, ErasedKeys: []string{"user.id"}})
		require.NoError(t, f.ledger.set.Apply(tombstone.Delta{Through: 1, RuleChanges: []tombstone.RuleChange{{Sequence: 1, Rules: rules}}}))
		variant := subject.Variant{Value: f.ledger.digestSubject("user.id", "48213001_profile"), Stem: f.ledger.digestSubject("user.id", "48213001")}
		f.ledger.erase(variant.Stem)
		waitForBackgroundWork()
		var owners []record.Owner
		require.NoError(t, f.manager.ScanDerivedLinks([]record.TraceDigest{f.ledger.set.View().Digester().DigestTrace(&span.TraceID)}, func(rows []record.Row) error {
			for _, row := range rows {
				owners = append(owners, row.Owners...)
			}
			return nil
		}))
		if !slices.Contains(owners, variant.ComputeOwner()) {
			t.Errorf("the derived links have the owners %v, expected %v among them", owners, variant.ComputeOwner())
		}
	})
}
