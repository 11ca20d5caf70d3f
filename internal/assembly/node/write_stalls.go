package node

import (
	"context"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/replicaset"
)

// addWriteStalls reports the writes that do not return like those that fail: for the node, and for each replica that needs their directory.
func (n *node) addWriteStalls(report *cluster.Report) {
	for _, stall := range n.writeMonitor.ListStalls() {
		clusterMap := n.agent.Map()
		epochs := listDependentReplicas(clusterMap, n.agent.LocalID(), stall.Directory)
		for _, epoch := range slices.Concat([]cluster.Epoch{0}, epochs) {
			report.WriteErrors = append(report.WriteErrors, cluster.WriteError{Epoch: epoch, Message: stall.String(), Age: stall.Age})
		}
		// The consumers under the epoch of the node need all other directories.
		if self := clusterMap.FindNode(n.agent.LocalID()); self != nil && !slices.Contains([]string{datadir.Log, datadir.Idempotency, datadir.Storage, datadir.Control}, stall.Directory) {
			epochs = append(epochs, self.Epoch)
		}
		for index, acknowledgement := range report.Acknowledgements {
			if slices.Contains(epochs, acknowledgement.Epoch) &&
				slices.Contains([]string{"", replicaset.CauseLagging, replicaset.CauseScrubbing, replicaset.CauseNoLeader}, acknowledgement.Cause) {
				report.Acknowledgements[index].Cause = replicaset.CauseIOError
			}
		}
	}
}

// logWriteStalls logs the start of each stall until ctx ends. A node that cannot store its cluster map sends no heartbeat, so only its log has the cause.
func (n *node) logWriteStalls(ctx context.Context) {
	for platform.Sleep(ctx, platform.WriteStallTimeout) == nil {
		for _, stall := range n.writeMonitor.ListStalls() {
			if stall.Age < 2*platform.WriteStallTimeout {
				n.env.Logger.Error("the disk hangs", "error", stall.String())
			}
		}
	}
}

// listDependentReplicas returns the replicas on the node id that cannot advance without writes under directory, a platform.WriteStall.Directory.
func listDependentReplicas(clusterMap *cluster.Map, id cluster.NodeID, directory string) (epochs []cluster.Epoch) {
	for _, partition := range clusterMap.Partitions {
		var replicas []cluster.Replica
		switch directory {
		case datadir.Log, datadir.Idempotency:
			replicas = partition.Log
		case datadir.Storage:
			replicas = partition.Storage
		case datadir.Tombstones, "":
			replicas = slices.Concat(partition.Log, partition.Storage)
		}
		for _, replica := range replicas {
			if replica.Node == id {
				epochs = append(epochs, replica.Epoch)
			}
		}
	}
	return epochs
}
