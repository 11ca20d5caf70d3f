package node

import (
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/replication/replicaset"
)

// addWriteStalls reports the writes that do not return like those that fail: for the node, and for each replica that needs their directory.
func (n *node) addWriteStalls(report *cluster.Report) {
	for _, stall := range n.writeMonitor.ListStalls() {
		epochs := []cluster.Epoch{0}
		for _, partition := range n.agent.Map().Partitions {
			var replicas []cluster.Replica
			switch stall.Directory {
			case datadir.Log, datadir.Idempotency:
				replicas = partition.Log
			case datadir.Storage:
				replicas = partition.Storage
			case datadir.Tombstones, "":
				replicas = slices.Concat(partition.Log, partition.Storage)
			}
			for _, replica := range replicas {
				if replica.Node == n.agent.LocalID() {
					epochs = append(epochs, replica.Epoch)
				}
			}
		}
		for _, epoch := range epochs {
			report.WriteErrors = append(report.WriteErrors, cluster.WriteError{Epoch: epoch, Message: stall.String(), Age: stall.Age})
		}
		for index := range report.Acknowledgements {
			// The consumers without a replica need the other directories, and the tombstones.
			acknowledgement := &report.Acknowledgements[index]
			isAffected := slices.Contains(epochs, acknowledgement.Epoch) || acknowledgement.Epoch == n.agent.Map().FindNode(n.agent.LocalID()).Epoch &&
				!slices.Contains([]string{datadir.Log, datadir.Idempotency, datadir.Storage, datadir.Control}, stall.Directory)
			if isAffected && slices.Contains([]string{"", replicaset.CauseLagging, replicaset.CauseScrubbing, replicaset.CauseNoLeader}, acknowledgement.Cause) {
				acknowledgement.Cause = replicaset.CauseIOError
			}
		}
	}
}
