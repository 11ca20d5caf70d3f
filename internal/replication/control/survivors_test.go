package control

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/testsupport/peertest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// recoverNode recovers the stopped node id from image. It knows the nodes 1 to 3.
func (c *testCluster) recoverNode(id uint64, image *vfs.MemFS) error {
	group := c.openNode(id, image)
	if err := group.CopyNewestLog(c.t.Context(), []transport.Target{transport.To(1), transport.To(2), transport.To(3)}); err != nil {
		return err
	}
	for otherID := range c.nodes {
		if otherID != id {
			c.crashNode(otherID)
		}
	}
	require.NoError(c.t, group.Recover())
	c.waitForLeader()
	return nil
}

// proposeKey adds key on the leader id, without a retry.
func (c *testCluster) proposeKey(id uint64, key string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	_, err := c.nodes[id].addCommand.Propose(ctx, &addRequest{Key: key})
	return err
}

func TestRecoveryKeepsACommandThatASurvivorHasNotApplied(t *testing.T) {
	// With 40 missed keys, the log of the current voter is compacted beyond the end of the lagging one.
	for _, missedCount := range []int{0, 40} {
		runCluster(t, 1, func(c *testCluster) {
			leaderID := c.waitForLeader()
			laggingID := leaderID%3 + 1
			image := c.crashNode(laggingID)
			c.addKeys("k/", missedCount)
			require.NoError(c.t, c.proposeKey(leaderID, "last", time.Minute))
			c.network.Isolate(peertest.GetHostName(leaderID))
			c.crashNode(leaderID)
			time.Sleep(5 * time.Second)
			if count := c.nodes[laggingID%3+1].cachedCount.Load(); count > uint64(missedCount) {
				c.t.Fatalf("the current voter has applied %d keys, expected at most %d", count, missedCount)
			}
			require.NoError(c.t, c.recoverNode(laggingID, image))
			c.expectCount(uint64(missedCount) + 1)
		})
	}
}

func TestRecoveryPrefersALaterTermToALongerLog(t *testing.T) {
	for _, recoversDeposed := range []bool{true, false} {
		runCluster(t, 1, func(c *testCluster) {
			deposedID := c.waitForLeader()
			c.network.Isolate(peertest.GetHostName(deposedID))
			for index := range 20 {
				if c.proposeKey(deposedID, fmt.Sprint("uncommitted/", index), 10*time.Millisecond) == nil {
					c.t.Fatal("an isolated leader has committed a command")
				}
			}
			time.Sleep(5 * time.Second)
			c.addKeys("k/", 1)
			leaderID := c.waitForLeader()
			c.crashNode(6 - leaderID - deposedID)
			recoveredID := leaderID
			if recoversDeposed {
				recoveredID = deposedID
			}
			image := c.crashNode(recoveredID)
			time.Sleep(10 * time.Second)
			c.network.Heal()
			require.NoError(c.t, c.recoverNode(recoveredID, image))
			c.expectCount(1)
			if _, found, err := c.nodes[recoveredID].group.Get([]byte("k/0")); !found {
				c.t.Fatalf("the committed key is missing (error %v)", err)
			}
		})
	}
}

func TestRecoveryFindsAVoterThatOnlyAnotherSurvivorKnows(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		leaderID := c.waitForLeader()
		laggingID := leaderID%3 + 1
		informedID := laggingID%3 + 1
		image := c.crashNode(laggingID)
		require.NoError(c.t, c.openNode(4, vfs.NewCrashableMem()).Start(nil))
		c.reconcile(min(leaderID, informedID), max(leaderID, informedID), 4)
		time.Sleep(time.Second)
		informedImage := c.crashNode(informedID)
		c.addKeys("k/", 2)
		c.crashNode(leaderID)
		c.network.Partition([]string{peertest.GetHostName(informedID)}, []string{peertest.GetHostName[uint64](4)})
		require.NoError(c.t, c.openNode(informedID, informedImage).Start(nil))
		require.NoError(c.t, c.recoverNode(laggingID, image))
		c.expectCount(2)
	})
}

func TestRecoveryOfAnEmptyReplicaCopiesTheLogOfASurvivor(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.addKeys("k/", 30)
		c.expectCount(30)
		c.crashNode(1)
		c.crashNode(2)
		require.NoError(c.t, c.recoverNode(4, vfs.NewCrashableMem()))
		c.expectCount(30)
	})
}

func TestRecoveryKeepsItsOwnCommitsBesideAnotherHistory(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.addKeys("own/", 2)
		c.expectCount(2)
		image := c.crashNode(1)
		c.crashNode(2)
		c.crashNode(3)
		for _, id := range []uint64{2, 3} {
			require.NoError(c.t, c.openNode(id, vfs.NewCrashableMem()).Start([]cluster.NodeID{1, 2, 3}))
		}
		// Each election skips terms, so the other history ends with the later one.
		for round := range 8 {
			c.addKeys(fmt.Sprint("other/", round), 1)
			require.NoError(c.t, c.openNode(2, c.crashNode(2)).Start(nil))
			require.NoError(c.t, c.openNode(3, c.crashNode(3)).Start(nil))
		}
		c.crashNode(3)
		require.NoError(c.t, c.recoverNode(1, image))
		c.expectCount(2)
	})
}

func TestRecoveryRefusesAReplicaThatHasMissedARecovery(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.addKeys("k/", 1)
		image := c.crashNode(2)
		c.crashNode(3)
		require.NoError(c.t, c.recoverNode(1, c.crashNode(1)))
		if err := c.recoverNode(2, image); err == nil || !strings.Contains(err.Error(), "missed an earlier recovery") {
			c.t.Fatalf("error is %v, expected a refusal", err)
		}
	})
}
