package partition

import (
	"math"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
)

// placementTimeout is how long a replaced survivor waits for the placement of a second log, which may fit only on its node.
const placementTimeout = 30 * time.Second

// getRemovalDelay returns how long a replaced log of partition keeps its files. After a
// recovery they are the second copy until another log is active, and the next seed if the first is lost (I4).
func (h *Host) getRemovalDelay(clusterMap *cluster.Map, partition *cluster.Partition) time.Duration {
	activeCount, isSeedUp, isJoiningElsewhere, isOccupied := 0, false, false, map[cluster.NodeID]bool{}
	for _, replica := range partition.Log {
		isOccupied[replica.Node] = true
		if replica.State == cluster.ReplicaActive {
			activeCount, isSeedUp = activeCount+1, !h.View.IsDown(replica.Node)
		}
		isJoiningElsewhere = isJoiningElsewhere || replica.State == cluster.ReplicaJoining && replica.Node != h.View.LocalID()
	}
	isFree := func(node cluster.Node) bool {
		return node.HasRole(cluster.RoleCollector) && !node.Decommissioned && !node.Quarantined && !isOccupied[node.ID]
	}
	switch {
	case partition.LogRecoverySeed == 0 || activeCount > 1:
		return 0
	case isJoiningElsewhere || !isSeedUp:
		return math.MaxInt64
	case slices.ContainsFunc(clusterMap.Nodes, isFree):
		return placementTimeout
	}
	return 0
}
