package multiraft

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
)

type throttledNetwork struct {
	platform.Network
	bytesPerSecond *atomic.Int64
}

func (n throttledNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	socket, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return throttledSocket{socket, n.bytesPerSecond}, nil
}

type throttledSocket struct {
	net.Conn
	bytesPerSecond *atomic.Int64
}

func (s throttledSocket) Write(data []byte) (int, error) {
	if rate := s.bytesPerSecond.Load(); rate > 0 {
		time.Sleep(time.Duration(len(data)) * time.Second / time.Duration(rate))
	}
	return s.Conn.Write(data)
}

func TestLargeEntryOnASlowLinkCausesNoElection(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		leader := c.waitForLeader()
		require.NoError(t, leader.write(time.Second))
		before := leader.group.Status()
		c.bytesPerSecond.Store(1 << 20)
		_, err := leader.propose('D', 6<<20)
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		if after := leader.group.Status(); after.Term != before.Term || after.Applied != before.LastIndex+1 {
			t.Errorf("status is %+v, expected term %d and the applied index %d", after, before.Term, before.LastIndex+1)
		}
		c.bytesPerSecond.Store(0)
	})
}

func TestSlowLeaderAppliesItsProposalsBeforeAHandover(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		leader := c.waitForLeader()
		require.NoError(t, leader.write(time.Second))
		time.Sleep(2 * time.Second)
		successor := c.getFollower(leader)
		leader.syncDelay.Store(int64(400 * time.Millisecond))
		time.AfterFunc(100*time.Millisecond, func() { leader.group.TransferLeadership(successor.id) })
		_, err := leader.propose('D', 100)
		require.NoError(t, err)
		index := successor.group.Status().LastIndex + 1
		waitUntil(t, 2*time.Second, "the handover", func() bool { return !leader.group.Status().IsLeader })
		if applied := leader.group.Status().Applied; applied < index {
			t.Errorf("the leader stepped down at the applied index %d, expected %d", applied, index)
		}
		leader.syncDelay.Store(0)
		time.Sleep(time.Second)
	})
}

// Each boundary takes an fsync of its own, so the pending writes outlast maxHandoverTicks.
func TestHandoverWaitsWhileTheFsyncsOfTheLeaderFinish(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		require.NoError(t, handOverDuringSlowWrites(c, 900*time.Millisecond))
	})
}

func TestHandoverOfAStalledDiskAppliesItsProposals(t *testing.T) {
	var violation error
	runCluster(t, 1, 3, func(c *testCluster) { violation = handOverDuringSlowWrites(c, 2500*time.Millisecond) })
	require.ExpectFailure(t, "a leader whose fsyncs take over 2 s steps down without the outcome of its proposals", violation)
}

// handOverDuringSlowWrites fails if a leader whose fsyncs take syncDelay steps down before it has applied its proposals.
func handOverDuringSlowWrites(c *testCluster, syncDelay time.Duration) error {
	leader := c.waitForLeader()
	require.NoError(c.t, leader.write(time.Second))
	time.Sleep(2 * time.Second)
	successor := c.getFollower(leader)
	index := leader.group.Status().LastIndex
	leader.syncDelay.Store(int64(syncDelay))
	for _, kind := range []byte("DBBD") {
		_, err := leader.propose(kind, 100)
		require.NoError(c.t, err)
		index++
	}
	leader.group.TransferLeadership(successor.id)
	waitUntil(c.t, 6*time.Second, "the handover", func() bool { return !leader.group.Status().IsLeader })
	defer time.Sleep(2 * syncDelay)
	leader.syncDelay.Store(0)
	if applied := leader.group.Status().Applied; applied < index {
		return fmt.Errorf("the leader stepped down at the applied index %d, expected %d", applied, index)
	}
	return nil
}
