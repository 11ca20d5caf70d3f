package erasure_test

import (
	"net/http"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestRecoveredLedgerAdoptsTombstonesAndRules(t *testing.T) {
	runCluster(t, controllerCount, func(t *testing.T, c *testCluster) {
		leader := c.nodes[c.findLeaderIndex()]
		kept := leader.waitForCompletion(leader.erase("user.id", "r-kept"))

		// This set has a rule change and an erasure that only lost controllers had logged.
		ahead := must(tombstone.Open(leader.env, "/ahead", leader.agent.ClusterKey()))
		defer ahead.Close()
		require.NoError(t, ahead.Apply(must(leader.tombstones.ReadDelta(0, 1))))
		rules, _, err := subject.DefaultRules().Extend(subject.Rules{Keys: []subject.KeyRule{{Key: "driver.id"}}})
		require.NoError(t, err)
		require.NoError(t, ahead.Apply(tombstone.Delta{After: 1, Through: 2, RuleChanges: []tombstone.RuleChange{{Sequence: 2, Rules: rules}}}))
		digest := must(ahead.View().Matcher().DigestSubject("driver.id", "d-1"))
		require.NoError(t, ahead.Apply(tombstone.Delta{After: 2, Through: 3, Tombstones: []tombstone.Tombstone{{Sequence: 3, Digest: digest}}}))

		if keptSequence := must(leader.service.Recoverer.RecoverLedger(t.Context(), ahead)); keptSequence != logpos.Sequence(kept.Sequence) {
			t.Fatalf("RecoverLedger() = %d, expected %d", keptSequence, kept.Sequence)
		}
		for _, node := range c.nodes {
			if sequence := node.findTombstone("driver.id", "d-1"); sequence != 3 {
				t.Fatalf("the adopted tombstone has sequence %d on %s, expected 3", sequence, node.name)
			}
		}
		if later := leader.waitForCompletion(leader.erase("driver.id", "d-2")); later.Sequence <= 1<<30 {
			t.Fatalf("the next erasure has sequence %d, expected one above 2^30", later.Sequence)
		}
	})
}

func TestControllersOnEmptyDirectoriesAcceptNoErasure(t *testing.T) {
	runCluster(t, controllerCount+1, func(t *testing.T, c *testCluster) {
		for index := range controllerCount {
			c.crashNode(index)
		}
		var starts sync.WaitGroup
		for index := range controllerCount {
			starts.Go(func() { c.startNode(index, vfs.NewCrashableMem(), "/data") })
		}
		starts.Wait()
		if erasure, err := c.nodes[0].api.FileErasure(t.Context(), makeRequest("user.id", "r-1")); !client.HasStatus(err, http.StatusServiceUnavailable) {
			t.Fatalf("FileErasure() = %+v, %v, expected a 503: the node with the records is not in this cluster", erasure, err)
		}
	})
}
