package control

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// wrapReadErrors returns disk with reads of tables that fail while isFailing is set.
func wrapReadErrors(disk vfs.FS, isFailing *atomic.Bool) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") && isFailing.Load() {
			return syscall.EIO
		}
		return nil
	}))
}

// failReads moves the state of the node id to a table that is not cached, and makes its reads fail.
func (c *testCluster) failReads(id uint64) {
	require.NoError(c.t, c.nodes[id].group.database.Flush())
	time.Sleep(time.Second)
	c.nodes[id].failsReads.Store(true)
}

func TestLeaderStepsDownAtItsFirstReadError(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.addKeys("k/", 1)
		leaderID := c.waitForLeader()
		c.failReads(leaderID)
		start := time.Now()
		c.addKeys("later/", 1)
		if elapsed := time.Since(start); elapsed > 5*time.Second {
			c.t.Errorf("the command took %v of virtual time, expected a handover within 5 s", elapsed)
		}
		c.nodes[leaderID].failsReads.Store(false)
		c.expectCount(2)
	})
}

func TestReadErrorsOfOverAMinuteResetNothing(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.addKeys("k/", 20)
		c.expectCount(20)
		for id := range c.nodes {
			c.failReads(id)
		}
		if c.proposeKey(c.waitForLeader(), "last", 90*time.Second) == nil {
			c.t.Fatal("a command was applied without a read")
		}
		time.Sleep(90 * time.Second)
		sources := []transport.Target{transport.To(1), transport.To(2), transport.To(3)}
		for id, node := range c.nodes {
			if !node.group.database.IsDamaged() || node.group.VerifyOtherCopies(c.t.Context()) == nil {
				c.t.Fatalf("node %d is not damaged, or may reset its state without another copy", id)
			}
		}
		image := c.crashNode(1)
		resetState := func() error {
			return ResetUnreadableState(c.t.Context(), c.network.AddHost("tool").NewEnv(image), c.client.transport, "/control", sources)
		}
		if resetState() == nil {
			c.t.Fatal("a stopped node has reset its state without another copy")
		}
		require.NoError(c.t, c.openNode(2, c.crashNode(2)).Start(nil))
		time.Sleep(10 * time.Second)
		require.NoError(c.t, c.nodes[3].group.VerifyOtherCopies(c.t.Context()))
		require.NoError(c.t, resetState())
		require.NoError(c.t, c.openNode(3, c.crashNode(3)).Start(nil))
		c.expectCount(21)
	})
}
