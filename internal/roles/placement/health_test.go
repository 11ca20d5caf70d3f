package placement

import (
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
)

func TestPartitionWithALostVoterIsUnderReplicated(t *testing.T) {
	input := Input{Nodes: map[cluster.NodeID]NodeCondition{}, Replicas: map[cluster.Epoch]cluster.ReplicaReport{}}
	var replicas []cluster.Replica
	for epoch := cluster.Epoch(1); epoch <= LogReplicaCount+StorageReplicaCount; epoch++ {
		replicas = append(replicas, cluster.Replica{Node: cluster.NodeID(epoch), Epoch: epoch, State: cluster.ReplicaActive})
		input.Nodes[cluster.NodeID(epoch)] = NodeCondition{Up: true}
		input.Replicas[epoch] = cluster.ReplicaReport{CaughtUp: true, Voters: []cluster.Epoch{1, 2, 3}}
	}
	partition := &cluster.Partition{Log: replicas[:LogReplicaCount], Storage: replicas[LogReplicaCount:]}
	if IsUnderReplicated(input, partition) {
		t.Error("a partition with 3 working voters is under-replicated")
	}
	input.Replicas[1] = cluster.ReplicaReport{CaughtUp: true, Voters: []cluster.Epoch{1, 2, 3, 9}}
	if !IsUnderReplicated(input, partition) {
		t.Error("a partition whose fourth voter is gone is not under-replicated")
	}
}
