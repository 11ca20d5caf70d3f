package placement

import (
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
)

// HasLogQuorum reports whether most voters of the log of partition are complete, caught up and able to write, on nodes
// that are up and for which takesBatches holds. A replica that joins or leaves counts as a voter that is absent.
func HasLogQuorum(input Input, partition *cluster.Partition, takesBatches func(cluster.NodeID) bool) bool {
	voterCount := countIf(partition.Log, func(replica cluster.Replica) bool { return replica.State != cluster.ReplicaDestroying })
	for _, replica := range partition.Log {
		voterCount = max(voterCount, len(input.Replicas[replica.Epoch].Voters))
	}
	synced := input.Leaders[partition.ID].Report.Synced
	return 2*countIf(partition.Log, func(replica cluster.Replica) bool {
		return input.isComplete(replica) && slices.Contains(synced, replica.Epoch) && input.WriteErrorAges[replica.Epoch] == 0 && takesBatches(replica.Node)
	}) > voterCount
}

// HasIntactStorage reports whether a storage replica of partition is complete, not corrupt, able to write and on a node that is up.
func HasIntactStorage(input Input, partition *cluster.Partition) bool {
	return slices.ContainsFunc(partition.Storage, func(replica cluster.Replica) bool {
		return input.isComplete(replica) && !input.isCorrupt(replica) && input.WriteErrorAges[replica.Epoch] == 0
	})
}
