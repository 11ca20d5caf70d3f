package node

import (
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

// GetHistory implements query.Replicas.
func (n *node) GetHistory(id cluster.PartitionID, ofSpill bool) partitionrpc.History {
	if ofSpill {
		return n.collector.GetHistory(id)
	}
	return n.storage.GetHistory(id)
}
