package control

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// rollBackElections lets lagging and restored commit a key without the 60 keys of intact, which is stopped.
func (c *testCluster) rollBackElections() (lagging, restored, intact uint64, intactDisk *vfs.MemFS) {
	c.addKeys("common/", 1)
	c.expectCount(1)
	lagging = c.waitForLeader()
	restored, intact = lagging%3+1, (lagging+1)%3+1
	laggingDisk, backup := c.crashNode(lagging), c.nodes[restored].memory.CrashClone(vfs.CrashCloneCfg{})
	// These elections give the lost history the later term.
	c.restartLeader(20)
	c.addKeys("lost/", 60)
	intactDisk = c.crashNode(intact)
	c.crashNode(restored)
	require.NoError(c.t, c.openNode(restored, backup).Start(nil))
	require.NoError(c.t, c.openNode(lagging, laggingDisk).Start(nil))
	c.addKeys("new/", 1)
	c.expectCount(2)
	return lagging, restored, intact, intactDisk
}

func TestCompactedLogOfALostHistoryIsNotElected(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		lagging, restored, intact, intactDisk := c.rollBackElections()
		c.crashNode(restored)
		require.NoError(c.t, c.openNode(intact, intactDisk).Start(nil))
		time.Sleep(time.Minute)
		if failure := c.nodes[lagging].group.Raft().Status().Failure; failure != nil || c.nodes[lagging].cachedCount.Load() != 2 {
			c.t.Fatalf("the replica of the new history has the failure %v and %d keys, expected none and 2", failure, c.nodes[lagging].cachedCount.Load())
		}
	})
}

func (c *testCluster) restartLeader(count int) {
	for range count {
		leader := c.waitForLeader()
		require.NoError(c.t, c.openNode(leader, c.crashNode(leader)).Start(nil))
	}
}

func TestSnapshotOfAnotherHistoryIsNotInstalled(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		_, _, intact, intactDisk := c.rollBackElections()
		c.restartLeader(50)
		c.addKeys("later/", 100)
		require.NoError(c.t, c.openNode(intact, intactDisk).Start(nil))
		waitUntil(c.t, "the replica of the lost history stops", func() bool {
			return errors.Is(c.nodes[intact].group.Raft().Status().Failure, multiraft.ErrDiverged)
		})
	})
}
