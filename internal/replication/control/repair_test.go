package control

import (
	"errors"
	"testing"

	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/testsupport/peertest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// resetState reopens the node with id with an empty database beside its compacted log.
func (c *testCluster) resetState(id uint64) (*Group, *multiraft.RestoreError) {
	require.NoError(c.t, c.nodes[id].group.Database().RequestReset())
	group := c.openNode(id, c.crashNode(id))
	err := group.Start(nil)
	lost, isLost := errors.AsType[*multiraft.RestoreError](err)
	if !isLost {
		c.t.Fatalf("Start() = %v, expected a RestoreError", err)
	}
	return group, lost
}

func TestResetStateIsRefilledFromAnotherController(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.addKeys("k/", 20)
		for id := range uint64(3) {
			c.expectCount(20 + id)
			group, lost := c.resetState(id + 1)
			require.NoError(c.t, group.RefillState(c.t.Context(), lost, []transport.Target{transport.To(1), transport.To(2), transport.To(3)}))
			require.NoError(c.t, group.Start(nil))
			c.addKeys(peertest.GetHostName(id), 1)
		}
		c.expectCount(23)
	})
}

func TestRefillNeverMixesTheHistoriesOfARecovery(t *testing.T) {
	for _, resetID := range []uint64{1, 2} {
		runCluster(t, 1, func(c *testCluster) {
			c.addKeys("k/", 20)
			c.expectCount(20)
			require.NoError(c.t, c.openNode(1, c.crashNode(1)).Recover())
			group, lost := c.resetState(resetID)
			err := group.RefillState(c.t.Context(), lost, []transport.Target{transport.To(1), transport.To(2)})
			if err == nil || errors.Is(err, multiraft.ErrSuperseded) != (resetID == 2) {
				c.t.Errorf("RefillState() of node %d = %v, expected an error, and ErrSuperseded only on node 2", resetID, err)
			}
		})
	}
}
