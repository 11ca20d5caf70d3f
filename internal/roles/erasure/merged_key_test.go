package erasure_test

import (
	"testing"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/roles/erasure/restore"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestAdoptedTombstoneMatchesUnderAKeyThatIsNowAnAlias(t *testing.T) {
	runCluster(t, controllerCount, func(t *testing.T, c *testCluster) {
		const key, value = "customer.id", "48213007"
		leader := c.nodes[c.findLeaderIndex()]
		kept := leader.waitForCompletion(leader.erase("user.id", "r-kept")).Sequence
		ahead := must(tombstone.Open(leader.env, "/ahead", leader.agent.ClusterKey()))
		defer ahead.Close()
		require.NoError(t, ahead.Apply(must(leader.tombstones.ReadDelta(0, 10))))
		lostRules, _, err := must(leader.ledger.GetRules(t.Context())).Extend(subject.Rules{Keys: []subject.KeyRule{{Key: key}}})
		require.NoError(t, err)
		require.NoError(t, ahead.Apply(tombstone.Delta{After: logpos.Sequence(kept), Through: logpos.Sequence(kept + 1), RuleChanges: []tombstone.RuleChange{{Sequence: logpos.Sequence(kept + 1), Rules: lostRules}}}))
		lost := tombstone.Tombstone{Sequence: logpos.Sequence(kept + 2), Digest: must(ahead.View().Matcher().DigestSubject(key, value))}
		require.NoError(t, ahead.Apply(tombstone.Delta{After: logpos.Sequence(kept + 1), Through: logpos.Sequence(kept + 2), Tombstones: []tombstone.Tombstone{lost}}))

		require.NoError(t, leader.service.Recoverer.SkipLostSequences(t.Context(), 0))
		must(leader.ledger.AddRules(t.Context(), subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", Aliases: []string{key}}}}))
		require.NoError(t, restore.OfferTombstones(t.Context(), leader.controlClient, ahead))
		for _, node := range c.nodes {
			if !must(node.ledger.LookUpSubjects(t.Context(), makeRequest(key, value).Subjects))[0].IsErased {
				t.Errorf("no tombstone matches %s=%s on %s", key, value, node.name)
			}
		}
	})
}
