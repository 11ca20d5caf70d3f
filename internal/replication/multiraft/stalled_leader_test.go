package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/testsupport/peertest"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

// waitForCheckedLeader returns the leader after a first commit, with the checks of stalled links enabled on each node.
func (c *testCluster) waitForCheckedLeader() *testNode {
	for _, node := range c.nodes {
		node.transport.RaiseClusterVersion(version.GetRelease().Versions.Max)
	}
	leader := c.waitForLeader()
	require.NoError(c.t, leader.write(time.Second))
	time.Sleep(time.Second)
	return leader
}

func TestLeaderWhoseLargePacketsAreLostIsReplaced(t *testing.T) {
	for _, maxPacketBytes := range []int{1400, 4000} {
		runCluster(t, 1, 3, func(c *testCluster) {
			leader := c.waitForCheckedLeader()
			for id := range c.nodes {
				c.network.SetLinkFault(peertest.GetHostName(leader.id), peertest.GetHostName(id), simnet.LinkFault{MaxPacketBytes: maxPacketBytes})
			}
			_, err := leader.propose('D', 8000)
			require.NoError(t, err)
			time.Sleep(15 * time.Second)
			successor := c.waitForLeader()
			if successor == leader {
				t.Fatalf("with packets of at most %d bytes, node %d still leads", maxPacketBytes, leader.id)
			}
			require.NoError(t, successor.write(time.Second))
			c.network.Heal()
		})
	}
}

func TestLeaderThatNobodyCanDialIsReplaced(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		leader := c.waitForCheckedLeader()
		time.Sleep(10 * time.Second)
		for id := range c.nodes {
			c.network.SetLinkFault(peertest.GetHostName(id), peertest.GetHostName(leader.id), simnet.LinkFault{DropsConnections: true})
		}
		if time.Sleep(7 * time.Second); c.waitForLeader() == leader {
			t.Fatalf("node %d still leads", leader.id)
		}
		c.network.Heal()
	})
}

func TestLeaderWithSlowFollowersStays(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		leader := c.waitForCheckedLeader()
		term := leader.group.Status().Term
		for _, node := range c.nodes {
			if node != leader {
				node.syncDelay.Store(int64(30 * time.Second))
				defer node.syncDelay.Store(0)
			}
		}
		require.NoError(t, leader.write(time.Minute))
		if after := leader.group.Status(); !after.IsLeader || after.Term != term {
			t.Errorf("status is %+v, expected a leader in term %d", after, term)
		}
	})
}

// A full queue drops large packets and passes small ones. If every uplink does that, no other leader would do better.
func TestLeaderStaysWhileEveryLinkIsCongested(t *testing.T) {
	var violation error
	runCluster(t, 1, 3, func(c *testCluster) {
		leader := c.waitForCheckedLeader()
		term := leader.group.Status().Term
		for from := range c.nodes {
			for to := range c.nodes {
				c.network.SetLinkFault(peertest.GetHostName(from), peertest.GetHostName(to), simnet.LinkFault{MaxPacketBytes: 4000})
			}
		}
		_, err := leader.propose('D', 8000)
		require.NoError(t, err)
		time.Sleep(15 * time.Second)
		if after := leader.group.Status(); !after.IsLeader || after.Term != term {
			violation = fmt.Errorf("node %d no longer leads in term %d", leader.id, term)
		}
		c.network.Heal()
	})
	require.ExpectFailure(t, "leaders step down while every uplink is overloaded", violation)
}
