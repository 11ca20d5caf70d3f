package node

import (
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

// GetHistory implements query.Replicas.
func (n *node) GetHistory(id cluster.PartitionID, ofSpill bool) (history partitionrpc.History) {
	if ofSpill {
		history = n.collector.GetHistory(id)
	} else {
		history = n.storage.GetHistory(id)
	}
	// Until a recovered log has its new offsets, its terms cover those that storage has from the lost one.
	if placement := n.agent.Map().FindPartition(id); placement == nil || partitionrpc.GetRecoveryCount(history.Through) < placement.LogRecoveryCount {
		return partitionrpc.History{}
	}
	return history
}
