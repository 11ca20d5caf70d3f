package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partition"
)

func TestFollowerDelaysAReservationOnlyIfItsLeaderIsUnreachable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, followerCount := startTestCluster(t), 0
		for _, replica := range c.member.agent.Map().Partitions[0].Log {
			reserveCredit := func(unreachableNodes ...cluster.NodeID) (isDelayed bool, err error) {
				request, start := &partition.ReserveRequest{CostBytes: 1, AwaitsElection: true, UnreachableNodes: unreachableNodes}, time.Now()
				_, err = partition.ReserveMethod.Call(t.Context(), c.member.transport, transport.To(replica.Node), request)
				return time.Since(start) > 100*time.Millisecond, err
			}
			isDelayed, err := reserveCredit()
			if isDelayed {
				t.Errorf("node %v delayed a reservation although its leader is reachable", replica.Node)
			}
			if !status.Is(err, status.NotLeader) {
				continue
			}
			followerCount++
			if isDelayed, _ := reserveCredit(cluster.NodeID(status.FromError(err).Leader)); !isDelayed {
				t.Errorf("node %v responded at once although its leader is unreachable, expected a wait for an election", replica.Node)
			}
		}
		if followerCount != 2 {
			t.Errorf("%d replicas responded with NotLeader, expected 2", followerCount)
		}
	})
}
