package multiraft

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestWritesResumeWithinThreeSeconds(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		var durations []time.Duration
		for range 10 * *seedCount {
			leader := c.waitForLeader()
			for range c.random.IntN(20) {
				_, err := leader.propose('D', 10)
				require.NoError(c.t, err)
				time.Sleep(time.Duration(c.random.Int64N(int64(time.Millisecond))))
			}
			start := time.Now()
			image := c.crashNode(leader.id)
			require.NoError(c.t, c.waitForLeader().write(time.Second))
			durations = append(durations, time.Since(start))
			require.NoError(c.t, c.startNode(leader.id, image, GroupConfig{}))
			c.waitForApplied(leader.id)
		}
		slices.Sort(durations)
		c.t.Logf("%d failovers: median %v, maximum %v", len(durations), durations[len(durations)/2], slices.Max(durations))
		if slices.Max(durations) > 3*time.Second {
			c.t.Error("a failover took more than 3 s")
		}
	})
}

func TestCommitNeedsTwoDisks(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		leader := c.waitForLeader()
		for _, node := range c.nodes {
			node.isDiskFull.Store(node != leader)
		}
		if leader.write(10*time.Second) == nil {
			c.t.Fatal("an entry was applied with one disk")
		}
		c.getFollower(leader).isDiskFull.Store(false)
		require.NoError(c.t, leader.write(time.Second))
	})
}

func TestSlowDisksCauseNoElection(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		leader := c.waitForLeader()
		term := leader.group.Status().Term
		for _, node := range c.nodes {
			node.syncDelay.Store(int64(5 * time.Second))
		}
		for range 5 {
			require.NoError(c.t, leader.write(20*time.Second))
		}
		if actual := leader.group.Status().Term; actual != term {
			c.t.Fatalf("term is %d, expected %d", actual, term)
		}
	})
}

func TestLeaderWithFullDiskHandsOver(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		leader := c.waitForLeader()
		leader.isDiskFull.Store(true)
		if leader.write(3*time.Second) == nil || c.waitForLeader() == leader {
			c.t.Fatal("the leader applied an entry or still leads")
		}
		require.NoError(c.t, c.waitForLeader().write(time.Second))
	})
}

func TestLoneProposerDoesNotWait(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		leader := c.waitForLeader()
		time.Sleep(time.Second)
		for range 100 {
			require.NoError(c.t, leader.write(3*time.Millisecond))
		}
	})
}

func TestLoadSharesSyncsAndMessages(t *testing.T) {
	runClusterWithConfig(t, Config{MaxCommitDelay: 10 * time.Millisecond}, 1, 3, func(c *testCluster) {
		leader := c.waitForLeader()
		time.Sleep(time.Second)
		var writers sync.WaitGroup
		for range 4000 {
			writers.Go(func() {
				if err := leader.write(15 * time.Millisecond); err != nil {
					c.t.Error(err)
				}
			})
			time.Sleep(500 * time.Microsecond)
		}
		writers.Wait()
		// Two seconds are 200 batches, each with one message to each follower.
		syncCount, messageCount := readCounter(leader.host.metrics.syncs), readCounter(leader.host.metrics.messages)
		if syncCount > 230 || messageCount > 500 {
			c.t.Fatalf("4,000 proposals took %v fsyncs and %v messages", syncCount, messageCount)
		}
	})
}

func TestFollowerRefusesLeaderOperations(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		leader := c.waitForLeader()
		term, follower := leader.group.Status().Term, c.getFollower(leader).group
		for _, err := range []error{follower.Propose(term, []byte("D")), follower.ReadIndex(c.t.Context()), leader.group.Propose(term-1, []byte("D"))} {
			if !status.Is(err, status.NotLeader) {
				c.t.Errorf("error is %v, expected NotLeader", err)
			}
		}
		if leader.group.Compact(1000, nil) == nil {
			c.t.Error("Compact accepted an index that is not applied")
		}
	})
}

func TestLearnerJoinsIdleGroupAfterCompaction(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		leader := c.waitForLeader()
		require.NoError(c.t, errors.Join(leader.write(time.Second), leader.compact(0), c.startNode(4, vfs.NewCrashableMem(), GroupConfig{})))
		members := slices.DeleteFunc([]uint64{1, 2, 3, 4}, func(id uint64) bool { return id == leader.id })
		c.reconcile(members...)
		c.waitForApplied(members...)
		require.NoError(c.t, errors.Join(c.nodes[4].compact(0), c.startNode(4, c.crashNode(4), GroupConfig{})))
		if voters := c.nodes[4].group.Status().Voters; !slices.Equal(voters, members) {
			c.t.Fatalf("voters after a restart are %v, expected %v", voters, members)
		}
	})
}

func TestLeaderCompactsBeyondSnapshotInFlight(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		leader := c.waitForLeader()
		require.NoError(c.t, errors.Join(leader.write(time.Second), leader.compact(0), c.startNode(4, vfs.NewCrashableMem(), GroupConfig{})))
		c.nodes[4].prepareDelay.Store(int64(10 * time.Second))
		before := leader.group.Status()
		leader.group.Reconcile(before.Term, []uint64{1, 2, 3, 4})
		time.Sleep(5 * time.Second)
		if current := leader.group.Status(); current.MinActiveMatch != before.Compacted || slices.Contains(current.CaughtUp, 4) {
			c.t.Fatalf("status during a snapshot of index %d is %+v", before.Compacted, current)
		}
		require.NoError(c.t, errors.Join(leader.write(time.Second), leader.compact(0)))
		c.reconcile(1, 2, 3, 4)
		c.waitForApplied(4)
		c.crashNode(4)
		require.NoError(c.t, leader.write(time.Second))
		time.Sleep(3 * time.Second)
		if current := leader.group.Status(); current.MinActiveMatch != current.LastIndex || len(current.CaughtUp) != 3 {
			c.t.Fatalf("status with a dead follower is %+v", current)
		}
	})
}

func TestRolledBackFollowerFailsWithoutPanic(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		leader := c.waitForLeader()
		follower := c.getFollower(leader)
		oldImage := follower.memory.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(c.t, leader.write(time.Second))
		c.waitForApplied(follower.id)
		c.crashNode(follower.id)
		require.NoError(c.t, c.startNode(follower.id, oldImage, GroupConfig{}))
		waitUntil(c.t, 5*time.Second, "the follower fails", func() bool { return errors.Is(c.nodes[follower.id].group.Status().Failure, ErrLogLost) })
		require.NoError(c.t, leader.write(time.Second))
	})
}

func TestEmptyReplicaDoesNotVote(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		c.waitForLeader()
		c.crashNode(1)
		c.crashNode(2)
		require.NoError(c.t, errors.Join(c.startNode(3, c.crashNode(3), GroupConfig{}), c.startNode(2, vfs.NewCrashableMem(), GroupConfig{})))
		time.Sleep(time.Minute)
		if c.findLeader() != nil {
			c.t.Fatal("a leader was elected with the vote of an empty replica")
		}
	})
}

func TestRecoveryFromLostQuorum(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		require.NoError(c.t, c.waitForLeader().write(time.Second))
		c.waitForApplied(1, 2, 3)
		c.crashNode(3)
		seedImage, otherImage := c.crashNode(1), c.crashNode(2)
		if err := c.startNode(2, otherImage, GroupConfig{RecoveryCount: 1}); !errors.Is(err, ErrSuperseded) {
			c.t.Fatalf("error is %v, expected ErrSuperseded", err)
		}
		recovery := GroupConfig{RecoveryCount: 1, IsRecoverySeed: true}
		require.NoError(c.t, errors.Join(c.startNode(1, seedImage, recovery), c.startNode(2, otherImage, GroupConfig{})))
		require.NoError(c.t, c.waitForLeader().write(time.Second))
		waitUntil(c.t, 10*time.Second, "the other survivor fails", func() bool {
			c.nodes[1].group.Reconcile(c.nodes[1].group.Status().Term, []uint64{1, 2})
			return errors.Is(c.nodes[2].group.Status().Failure, ErrSuperseded)
		})
		c.crashNode(2)
		for _, id := range []uint64{2, 4} {
			require.NoError(c.t, c.startNode(id, vfs.NewCrashableMem(), GroupConfig{}))
		}
		c.reconcile(1, 2, 4)
		// The same count does not recover again.
		require.NoError(c.t, c.startNode(1, c.crashNode(1), recovery))
		require.NoError(c.t, c.waitForLeader().write(time.Second))
		c.waitForApplied(1, 2, 4)
		if voters := c.nodes[1].group.Status().Voters; len(voters) != 3 {
			c.t.Fatalf("voters are %v, expected three", voters)
		}
	})
}

func TestReconcileKeepsTwoVoters(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		leader := c.waitForLeader()
		for range 20 {
			leader.group.Reconcile(leader.group.Status().Term, []uint64{leader.id, 9})
			time.Sleep(time.Second)
		}
		if current := leader.group.Status(); len(current.Voters) != 2 || !slices.Equal(current.Learners, []uint64{9}) {
			c.t.Fatalf("status is %+v, expected two voters and learner 9", current)
		}
	})
}

func TestContradictoryMessageFailsOnlyTheGroup(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		leader := c.waitForLeader()
		c.waitForApplied(1, 2, 3)
		follower := c.getFollower(leader)
		current := follower.group.Status()
		follower.host.handleMessage(9, envelope{groupID: 1, message: &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: new(leader.id), To: new(follower.id), Term: new(current.Term),
			Index: new(uint64(current.LastIndex)), LogTerm: new(current.LastTerm), Commit: new(uint64(math.MaxUint64)),
			Entries: []*raftpb.Entry{{Term: new(current.Term), Type: raftpb.EntryConfChange.Enum(), Data: []byte{0x10, 0x63, 0x18, 0x01}}},
		}}.encode())
		waitUntil(c.t, time.Second, "the follower fails", func() bool { return follower.group.Status().Failure != nil })
		require.NoError(c.t, leader.write(time.Second))
	})
}

func FuzzDecodeEnvelope(f *testing.F) {
	f.Add(envelope{groupID: 3, recoveryCount: 1, message: &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(1)), To: new(uint64(2)), Term: new(uint64(5)), Context: []byte("context"),
		Entries: []*raftpb.Entry{{Term: new(uint64(5))}, {Term: new(uint64(5)), Data: []byte("data")}},
	}}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := decodeEnvelope(data)
		if err != nil {
			return
		}
		again, err := decodeEnvelope(decoded.encode())
		if err != nil || again.groupID != decoded.groupID || again.recoveryCount != decoded.recoveryCount || !proto.Equal(again.message, decoded.message) {
			t.Fatalf("round trip of %v gave %v, %v", decoded, again, err)
		}
	})
}

func readCounter(counter prometheus.Counter) float64 {
	var metric dto.Metric
	_ = counter.Write(&metric) // Writing a counter cannot fail.
	return metric.GetCounter().GetValue()
}

func (e envelope) encode() []byte { return bytes.Join(e.encodeParts(), nil) }

func TestAcknowledgedAppendsReplaceHeartbeats(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		const writeCount = 300
		leader := c.waitForLeader()
		time.Sleep(time.Second)
		term, before := leader.group.Status().Term, readCounter(leader.host.metrics.messages)
		for range writeCount {
			require.NoError(c.t, leader.write(time.Second))
			time.Sleep(30 * time.Millisecond)
		}
		if count := readCounter(leader.host.metrics.messages) - before; count > 2*writeCount+4 {
			c.t.Errorf("%d writes took %v messages, expected one append for each follower", writeCount, count)
		}
		// Each write suppresses another phase of the heartbeats.
		for index := range 60 {
			require.NoError(c.t, leader.write(time.Second))
			time.Sleep(time.Duration(index) * 23 * time.Millisecond)
		}
		require.Equal(c.t, term, c.waitForLeader().group.Status().Term)
	})
}
