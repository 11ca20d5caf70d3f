package placement

import (
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

// ListSurvivingRanges returns a range for each partition that may need a recovery. It fails while a replica
// of one has neither reported nor been attested, or has failed: that one may be repaired, with unknown rows.
func ListSurvivingRanges(input Input) (map[cluster.PartitionID]layout.SurvivingRange, error) {
	ranges := map[cluster.PartitionID]layout.SurvivingRange{}
	isSurvivor := func(replica cluster.Replica) bool {
		return replica.State != cluster.ReplicaDestroying && !input.Map.FindNode(replica.Node).Decommissioned
	}
	for _, partition := range input.Map.Partitions {
		logs, storage := filter(partition.Log, isSurvivor), filter(partition.Storage, isSurvivor)
		if _, hasLeader := input.Leaders[partition.ID]; hasLeader && slices.ContainsFunc(storage, input.isComplete) {
			continue
		} else if hasLeader {
			logs = slices.DeleteFunc(logs, input.isFailed)
		}
		var surviving layout.SurvivingRange
		for index, replica := range slices.Concat(logs, storage) {
			switch report, isReported := input.Replicas[replica.Epoch]; {
			case input.isFailed(replica):
				return nil, status.Errorf(status.Unavailable, "the replica of partition %d on node %s has failed: repair it, or recover that partition", partition.ID, replica.Node)
			case !isReported:
				return nil, status.Errorf(status.Unavailable, "node %s has not reported its replica of partition %d", replica.Node, partition.ID)
			case index >= len(logs):
				if surviving.CopiedThrough = max(surviving.CopiedThrough, report.Through); replica.State != cluster.ReplicaJoining && !report.NeedsPeer {
					surviving.After = 0
				}
			case report.LastIndex > 0:
				// A lagging log drops its spill as far as the others have, and RecoverPartition starts there.
				surviving.After = max(surviving.After, report.SpillStart)
				surviving.Through = max(surviving.Through, partitionrpc.ComputeOffset(report.RecoveryCount, report.LastIndex))
			}
		}
		ranges[partition.ID] = surviving
	}
	return ranges, nil
}

// AbandonFailedReplicas is the first step of a recovery of partition id with loss. It
// destroys the failed replicas that ListSurvivingRanges waits for.
func AbandonFailedReplicas(input Input, id cluster.PartitionID, loss Loss) Plan {
	p := newPlanner(input)
	partition, isLogReformed := &p.partitions[id], loss.Seed != 0 || loss.IsLogLost
	destroyFailed := func(replicas *[]cluster.Replica) {
		for index, replica := range *replicas {
			if replica.State != cluster.ReplicaDestroying && p.isFailed(replica) {
				p.edit(partition)
				(*replicas)[index].State = cluster.ReplicaDestroying
			}
		}
	}
	if isLogReformed {
		destroyFailed(&partition.Log)
	}
	if isLogReformed || loss.LostThrough != 0 {
		destroyFailed(&partition.Storage)
	}
	return p.buildPlan()
}
