package routing

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/testsupport/peertest"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

var workMethod = transport.NewMethod[time.Duration, struct{}]("test.work")

// testCluster has one partition on the nodes 1 to 3, and a Router on node 4.
type testCluster struct {
	cluster.View
	router    *Router
	caller    *transport.Transport
	hosts     map[cluster.NodeID]*simnet.Host
	guess     cluster.NodeID
	down      cluster.NodeID
	leader    atomic.Uint64
	callCount int
}

func (c *testCluster) Map() *cluster.Map {
	return &cluster.Map{Partitions: []cluster.Partition{{Log: []cluster.Replica{{Node: 1, Epoch: 1}, {Node: 2, Epoch: 2}, {Node: 3, Epoch: 3}}}}}
}
func (c *testCluster) GuessLeader(cluster.PartitionID) cluster.NodeID { return c.guess }
func (c *testCluster) IsDown(node cluster.NodeID) bool                { return node == c.down }

func runCluster(t *testing.T, test func(t *testing.T, c *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New(1)
		c := &testCluster{hosts: make(map[cluster.NodeID]*simnet.Host), guess: 1}
		c.router = NewRouter(c)
		for id := cluster.NodeID(1); id <= 4; id++ {
			c.hosts[id] = network.AddHost(peertest.GetHostName(id))
			node := peertest.OpenTransport(t, c.hosts[id].NewEnv(vfs.NewMem()), id)
			defer node.Close()
			c.caller = node
			workMethod.Handle(node, func(ctx context.Context, _ cluster.NodeID, duration *time.Duration) (*struct{}, error) {
				if leader := c.leader.Load(); leader != uint64(id) {
					return nil, &status.Error{Code: status.NotLeader, Leader: leader}
				}
				if *duration < 0 {
					return nil, status.Errorf(status.Unavailable, "overloaded")
				}
				return nil, platform.Sleep(ctx, *duration)
			})
		}
		test(t, c)
	})
}

// call returns the number of attempts and the time that a call of duration took.
func (c *testCluster) call(ctx context.Context, duration time.Duration) (int, time.Duration, error) {
	start := time.Now()
	c.callCount = 0
	err := c.router.CallLeader(ctx, 0, func(ctx context.Context, leader cluster.NodeID) error {
		c.callCount++
		_, err := workMethod.Call(ctx, c.caller, transport.To(leader), &duration)
		return err
	})
	return c.callCount, time.Since(start), err
}

func (c *testCluster) requireAttempts(t *testing.T, duration time.Duration, expected int) {
	t.Helper()
	if attemptCount, _, err := c.call(t.Context(), duration); err != nil || attemptCount != expected {
		t.Fatalf("call made %d attempts with error %v, expected %d and success", attemptCount, err, expected)
	}
}

func TestRouterFollowsHintsAndNewerGuesses(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.leader.Store(3)
		c.requireAttempts(t, 0, 2)
		c.requireAttempts(t, 0, 1)
		c.leader.Store(2)
		c.guess = 2
		c.requireAttempts(t, 0, 1)
	})
}

func TestRouterWaitsForSlowLeader(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.leader.Store(1)
		c.requireAttempts(t, time.Minute, 1)
	})
}

func TestRouterReturnsOverloadAtOnce(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.leader.Store(1)
		if attemptCount, _, err := c.call(t.Context(), -1); attemptCount != 1 || !status.Is(err, status.Unavailable) {
			t.Fatalf("call made %d attempts with error %v, expected 1 and an overload", attemptCount, err)
		}
	})
}

func TestRouterLeavesPausedLeader(t *testing.T) {
	for _, electionTime := range []time.Duration{time.Second, 2 * time.Second} {
		runCluster(t, func(t *testing.T, c *testCluster) {
			c.leader.Store(1)
			c.requireAttempts(t, 0, 1)
			c.hosts[1].Pause()
			time.AfterFunc(electionTime, func() { c.leader.Store(3) }) // Until then the followers hint at node 1.
			limit := max(electionTime, 1500*time.Millisecond) + 250*time.Millisecond
			if _, elapsed, err := c.call(t.Context(), 0); err != nil || elapsed > limit {
				t.Fatalf("call took %s with error %v, expected success within %s", elapsed, err, limit)
			}
		})
	}
}

func TestRouterTriesDownNodeLast(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.down = 1
		c.leader.Store(2)
		c.requireAttempts(t, 0, 1)
		c.leader.Store(1) // Only its link to the controller is down.
		c.requireAttempts(t, 0, 2)
		c.requireAttempts(t, 0, 1)
	})
}

func TestRouterTimesOutWithoutLeader(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if attemptCount, elapsed, err := c.call(ctx, 0); !status.Is(err, status.Unavailable) || elapsed != 3*time.Second || attemptCount > 150 {
			t.Fatalf("call made %d attempts in %s with error %v, expected at most 150, 3s and code unavailable", attemptCount, elapsed, err)
		}
	})
}
