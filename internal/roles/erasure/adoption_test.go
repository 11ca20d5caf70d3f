package erasure_test

import (
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/roles/erasure/restore"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestRecoveredLedgerAdoptsWhatAnotherNodeHolds(t *testing.T) {
	runCluster(t, controllerCount, func(t *testing.T, c *testCluster) {
		leader := c.nodes[c.findLeaderIndex()]
		kept := leader.waitForCompletion(leader.erase("user.id", "r-kept")).Sequence
		ahead := must(tombstone.Open(leader.env, "/ahead", leader.agent.ClusterKey()))
		defer ahead.Close()
		require.NoError(t, ahead.Apply(must(leader.tombstones.ReadDelta(0, 10))))
		lostRules, _, err := must(leader.ledger.GetRules(t.Context())).Extend(subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", Aliases: []string{"passenger", "holder"}}}})
		require.NoError(t, err)
		require.NoError(t, ahead.Apply(tombstone.Delta{
			After: logpos.Sequence(kept), Through: logpos.Sequence(kept + 2), RuleChanges: []tombstone.RuleChange{{Sequence: logpos.Sequence(kept + 1), Rules: lostRules}},
			Tombstones: []tombstone.Tombstone{{Sequence: logpos.Sequence(kept + 2), Digest: must(ahead.View().Matcher().DigestSubject("user.id", "r-lost"))}},
		}))

		require.NoError(t, leader.service.Recoverer.SkipLostSequences(t.Context(), 0))
		if version := must(leader.ledger.GetRules(t.Context())).Version; version <= kept+1 {
			t.Fatalf("the rule version is %d, expected one above the lost version %d", version, kept+1)
		}
		// This alias contradicts a lost one.
		version := must(leader.ledger.AddRules(t.Context(), subject.Rules{Keys: []subject.KeyRule{{Key: "device.id", Aliases: []string{"holder"}}}})).Version
		leader.holdBack(cluster.ConsumerReader, watermark.Stamp{Sequence: logpos.Sequence(version), Rules: logpos.Sequence(version)})
		open := leader.erase("user.id", "r-open")

		require.NoError(t, restore.OfferTombstones(t.Context(), leader.controlClient, ahead))
		head := leader.service.Ledger.Head()
		require.NoError(t, restore.OfferTombstones(t.Context(), leader.controlClient, ahead))
		if leader.service.Ledger.Head() != head {
			t.Errorf("a repeated offer moves the head from %d to %d", head, leader.service.Ledger.Head())
		}
		for _, node := range c.nodes {
			if sequence := node.findTombstone("passenger", "r-lost"); sequence != head {
				t.Errorf("the lost tombstone has sequence %d on %s, expected %d", sequence, node.name, head)
			}
		}
		leader.holdBack(cluster.ConsumerReader, watermark.Stamp{Sequence: head, Rules: logpos.Sequence(version)})
		time.Sleep(5 * time.Second)
		if state := must(leader.api.GetErasure(t.Context(), open.ID)).State; state != client.ErasureBlocked {
			t.Errorf("the open erasure is %s before the adopted alias is backfilled", state)
		}
		leader.setAdjustment(nil)
		leader.waitForCompletion(open)
	})
}
