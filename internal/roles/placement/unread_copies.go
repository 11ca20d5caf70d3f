package placement

import (
	"cmp"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
)

// QuarantinedStorageError refuses a recovery until Nodes have passed their replicas to their successors.
type QuarantinedStorageError struct {
	error
	Nodes []cluster.NodeID
}

func (e *QuarantinedStorageError) Unwrap() error { return e.error }

// checkQuarantinedStorage fails if a replica of partition is on a quarantined node, which cannot
// report what it holds. The log replicas count only if includesLogs.
func (i Input) checkQuarantinedStorage(partition *cluster.Partition, includesLogs bool) error {
	replicas := partition.Storage
	if includesLogs {
		replicas = slices.Concat(replicas, partition.Log)
	}
	var nodes []cluster.NodeID
	for _, replica := range filter(replicas, isMember) {
		if i.Nodes[replica.Node].Unusable {
			nodes = append(nodes, replica.Node)
		}
	}
	if len(nodes) == 0 {
		return nil
	}
	return &QuarantinedStorageError{Nodes: nodes, error: status.Errorf(status.Conflict,
		"the quarantined node %s may have the last copy of records of partition %d, and now rejoins with its replicas: try again", i.Map.FindNode(nodes[0]).Name, partition.ID)}
}

// isRolledBack reports whether the failed log replica can still be the seed of a recovery.
func (i Input) isRolledBack(replica cluster.Replica) bool {
	return isMember(replica) && i.Replicas[replica.Epoch].IsRolledBack
}

// isUnreadableLog reports whether replica is a failed member that cannot be the seed of a recovery.
func (i Input) isUnreadableLog(replica cluster.Replica) bool {
	return isMember(replica) && i.isFailed(replica) && !i.isRolledBack(replica)
}

// findSpillGap compares the spills of the failed logs of partition with its storage replicas, which end at storageThrough,
// and with seedOffsets, which the recovered log supplies. It returns 0 if they hold nothing more, and otherwise
// the end of the lost offsets that separate storage from them. It fails while storage can still copy from one.
func (p *planner) findSpillGap(partition *cluster.Partition, storageThrough logpos.Offset, seedOffsets cluster.OffsetRange) (gapThrough logpos.Offset, err error) {
	copiedThrough := max(storageThrough, p.getStorageStart(partition))
	if partition.GapAfter <= copiedThrough {
		copiedThrough = max(copiedThrough, partition.GapThrough)
	}
	for _, replica := range partition.Log {
		for _, offsets := range p.Replicas[replica.Epoch].IntactSpill {
			after, name := max(offsets.After, copiedThrough), p.Map.FindNode(replica.Node).Name
			switch {
			case replica.State == cluster.ReplicaDestroying || offsets.Through <= after:
			case after == copiedThrough:
				return 0, status.Errorf(status.Conflict, "storage is copying the offsets (%d, %d] of partition %d from the spill of the failed log replica on node %s: try again",
					after, offsets.Through, partition.ID, name)
			case seedOffsets.After <= after && offsets.Through <= seedOffsets.Through:
			case max(seedOffsets.After, copiedThrough) < min(seedOffsets.Through, after):
				return 0, status.Errorf(status.Conflict, "the failed log replica of partition %d on node %s has the last copy of offsets through %d, and only another log has those before %d: "+
					"repair it, or stop one of the two nodes and delete the directory of its replica to give those records up", partition.ID, name, offsets.Through, after)
			default:
				gapThrough = min(cmp.Or(gapThrough, after), after)
			}
		}
	}
	return gapThrough, nil
}
