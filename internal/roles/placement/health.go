package placement

import (
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
)

// IsUnreadable reports whether no active storage replica of partition is on a node
// that is up. Queries then fail, unless the spill still holds all of its records.
func IsUnreadable(input Input, partition *cluster.Partition) bool {
	return !slices.ContainsFunc(partition.Storage, func(replica cluster.Replica) bool {
		return replica.State == cluster.ReplicaActive && input.Nodes[replica.Node].Up && !input.Nodes[replica.Node].Unusable
	})
}
