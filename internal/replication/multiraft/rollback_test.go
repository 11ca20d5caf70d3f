package multiraft

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/peertest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func (c *testCluster) writeEntries(count int) {
	c.t.Helper()
	for range count {
		require.NoError(c.t, c.waitForLeader().write(time.Second))
	}
	time.Sleep(time.Second)
}

// rollBackElections restores a voter to its state before electionCount elections, and lets it elect a leader with
// the voter that has missed them. It returns the third voter, which is isolated and exempt from the history checks.
func (c *testCluster) rollBackElections(electionCount, newEntryCount int) (intact *testNode) {
	return c.rollBackElectionsAfter(electionCount, newEntryCount, func(*testNode) {})
}

// rollBackElectionsAfter is rollBackElections that calls prepare just before it isolates intact.
func (c *testCluster) rollBackElectionsAfter(electionCount, newEntryCount int, prepare func(intact *testNode)) (intact *testNode) {
	c.writeEntries(1)
	lagging := c.waitForLeader()
	laggingDisk := c.crashNode(lagging.id)
	restored := c.getFollower(nil)
	intact = c.getFollower(restored)
	backup := restored.memory.CrashClone(vfs.CrashCloneCfg{})
	c.writeEntries(10)
	for range electionCount - 1 {
		leader := c.waitForLeader()
		leader.group.TransferLeadership(c.getFollower(leader).id)
		time.Sleep(time.Second)
		c.writeEntries(1)
	}
	prepare(intact)
	c.network.Isolate(peertest.GetHostName(intact.id))
	intact.machine.isCrashed.Store(true)
	c.crashNode(restored.id)
	c.discardHistory()
	require.NoError(c.t, c.startNode(restored.id, backup, GroupConfig{}))
	require.NoError(c.t, c.startNode(lagging.id, laggingDisk, GroupConfig{}))
	time.Sleep(5 * time.Second)
	c.writeEntries(newEntryCount)
	return intact
}

// checkDivergence reconnects intact, and returns an error unless only intact fails and the others commit.
func (c *testCluster) checkDivergence(intact *testNode) error {
	c.network.Heal()
	// intact campaigns before the election timeout of any other voter.
	for range 100 {
		intact.group.Campaign()
		time.Sleep(200 * time.Millisecond)
	}
	for _, node := range c.nodes {
		if failure := node.group.Status().Failure; errors.Is(failure, ErrDiverged) != (node == intact) {
			return fmt.Errorf("replica %d has the failure %q, expected only replica %d to diverge", node.id, fmt.Sprint(failure), intact.id)
		}
	}
	return c.waitForLeader().write(time.Second)
}

func TestRollbackOfOneElectionIsDetected(t *testing.T) {
	for seed := range uint64(8) {
		runCluster(t, seed, 3, func(c *testCluster) { require.NoError(c.t, c.checkDivergence(c.rollBackElections(1, 20))) })
	}
}

func TestDivergedLogWithLaterTermLosesElection(t *testing.T) {
	for _, newEntryCount := range []int{0, 3, 40} {
		runCluster(t, 1, 3, func(c *testCluster) { require.NoError(c.t, c.checkDivergence(c.rollBackElections(5, newEntryCount))) })
	}
}

func TestResumedLeaderOfLostHistoryStopsNoOtherReplica(t *testing.T) {
	for _, isClockStopped := range []bool{false, true} {
		// The state machine of this test cannot compare a snapshot above its commit index.
		for isCompacted, newEntryCounts := range map[bool][]int{false: {3, 40}, true: {40}} {
			for _, newEntryCount := range newEntryCounts {
				t.Run(fmt.Sprint("stopped clock ", isClockStopped, " compacted ", isCompacted, " entries ", newEntryCount), func(t *testing.T) {
					runCluster(t, 1, 3, func(c *testCluster) {
						paused, resume := context.WithCancel(c.t.Context())
						defer resume()
						intact := c.rollBackElectionsAfter(5, newEntryCount, func(intact *testNode) {
							c.waitForLeader().group.TransferLeadership(intact.id)
							waitUntil(c.t, 5*time.Second, "the transfer", func() bool { return c.findLeader() == intact })
							if c.writeEntries(1); isCompacted {
								require.NoError(c.t, intact.compact(0))
							}
							intact.group.postCommand(func(r *replica) {
								if <-paused.Done(); isClockStopped {
									r.iteratedAt = time.Now()
								}
							})
						})
						c.network.Heal()
						resume()
						require.NoError(c.t, c.checkDivergence(intact))
					})
				})
			}
		}
	}
}

func TestCompactedDivergedLogLosesElection(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		intact := c.rollBackElections(5, 3)
		require.NoError(c.t, intact.compact(0))
		require.NoError(c.t, c.checkDivergence(intact))
	})
}

func TestLaggingVoterElectsCompactedLog(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		c.writeEntries(1)
		laggingID := c.waitForLeader().id
		laggingDisk := c.crashNode(laggingID)
		c.writeEntries(10)
		c.crashNode(c.waitForLeader().id)
		require.NoError(c.t, c.getFollower(nil).compact(0))
		require.NoError(c.t, c.startNode(laggingID, laggingDisk, GroupConfig{}))
		c.writeEntries(1)
		c.waitForApplied(laggingID)
	})
}

// A voter cannot tell that log from a correct one that is far ahead, so it only lets the other voters elect first.
func TestDivergedLogWithoutTermHistoryWinsOnlyAfterADelay(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		intact := c.rollBackElections(5, 3)
		require.NoError(c.t, intact.compact(0))
		leader := c.waitForLeader()
		c.crashNode(leader.id)
		c.discardHistory()
		c.network.Heal()
		crashedAt := time.Now()
		require.WaitUntil(c.t, time.Minute, 100*time.Millisecond, "the diverged log leads", func() bool { return intact.group.Status().IsLeader })
		if elapsed := time.Since(crashedAt); elapsed < 4*time.Second {
			c.t.Errorf("replica %d leads after %v, expected about 5 s or more", intact.id, elapsed)
		}
	})
}

func TestLearnerThatMissedItsPromotionElectsCompactedLog(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		c.writeEntries(1)
		leader := c.waitForLeader()
		follower := c.getFollower(leader)
		changeMembers := func(changeType raftpb.ConfChangeType) {
			require.NoError(c.t, leader.group.callLoop(func(r *replica, result chan<- error) {
				result <- r.node.ProposeConfChange(newConfChange(changeType, 3))
			}))
			time.Sleep(3 * time.Second)
		}
		require.NoError(c.t, c.startNode(3, vfs.NewCrashableMem(), GroupConfig{}))
		changeMembers(raftpb.ConfChangeAddLearnerNode)
		c.waitForApplied(3)
		c.network.Isolate(peertest.GetHostName(cluster.NodeID(3)))
		changeMembers(raftpb.ConfChangeAddNode)
		// The restarts end the term, and discard the messages that wait for the learner.
		for _, id := range []uint64{leader.id, follower.id} {
			require.NoError(c.t, c.startNode(id, c.crashNode(id), GroupConfig{}))
		}
		c.writeEntries(10)
		require.NoError(c.t, c.nodes[follower.id].compact(0))
		c.crashNode(leader.id)
		require.NoError(c.t, c.startNode(follower.id, c.crashNode(follower.id), GroupConfig{}))
		c.network.Heal()
		c.writeEntries(1)
	})
}
