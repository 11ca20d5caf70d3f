package erasure_test

import (
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// invalidateEpoch does what restarted controllers of a real node do by themselves.
func (c *testCluster) invalidateEpoch() {
	must(c.nodes[c.findLeaderIndex()].service.Ledger.Commands.Provisional.Invalidate.Propose(c.t.Context(), &struct{}{}))
}

func TestReadBarrierOfARestartWaitsForNoEarlierErasure(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		node := c.nodes[3]
		node.waitForCompletion(node.erase("user.id", "r-1"))
		c.finder.isBlocked.Store(true)
		node.erase("user.id", "r-2")
		require.NoError(t, node.commitTraces(0, 1))
		c.finder.setUnreadable(true)
		c.invalidateEpoch()
		if _, err := node.ledger.ReadHead(t.Context()); !status.Is(err, status.Unavailable) {
			t.Errorf("ReadHead() = %v before the search for markers, expected %v", err, status.Unavailable)
		}
		c.finder.addLinks(1, 1, 1)
		c.finder.setUnreadable(false)
		head, err := node.ledger.ReadHead(t.Context())
		require.NoError(t, err)
		if links := must(must(node.tombstones.WaitFor(t.Context(), head)).FindLinks(makeTrace(1))); len(links) != 1 {
			t.Errorf("the head has %d link tombstones of the lost entry, expected 1", len(links))
		}
	})
}

func TestReadBarrierOfLostSequencesWaitsForDiscoveryBehindALaterBarrier(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		node := c.nodes[3]
		node.waitForCompletion(node.erase("user.id", "r-1"))
		c.finder.isBlocked.Store(true)
		require.NoError(t, c.nodes[c.findLeaderIndex()].service.Recoverer.SkipLostSequences(t.Context(), 0))
		require.NoError(t, node.commitTraces(0, 1))
		c.invalidateEpoch()
		if _, err := node.ledger.ReadHead(t.Context()); !status.Is(err, status.Unavailable) {
			t.Errorf("ReadHead() = %v before the discovery, expected %v", err, status.Unavailable)
		}
	})
}

func TestDiscoveredHeadWaitsAcrossTheStartOfAnEpoch(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		node := c.nodes[3]
		node.waitForCompletion(node.erase("user.id", "r-1"))
		c.finder.isBlocked.Store(true)
		node.erase("user.id", "r-2")
		result := make(chan error)
		go func() {
			_, err := node.ledger.ReadDiscoveredHead(t.Context())
			result <- err
		}()
		time.Sleep(time.Second)
		require.NoError(t, node.commitTraces(0, 1))
		if err := <-result; !status.Is(err, status.Unavailable) {
			t.Errorf("ReadDiscoveredHead() = %v before the discovery, expected %v", err, status.Unavailable)
		}
	})
}
