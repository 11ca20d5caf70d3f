package placement

import (
	"errors"
	"math"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/status"
)

// ListLostOffsets returns what RecoverPartition would give up in each partition that needs it.
// It fails while that may still change: a replica has not reported, may be repaired, or is electing a leader.
func ListLostOffsets(input Input) (map[cluster.PartitionID]layout.LostOffsets, error) {
	lost := map[cluster.PartitionID]layout.LostOffsets{}
	for index := range input.Map.Partitions {
		partition := &input.Map.Partitions[index]
		_, hasLeader := input.Leaders[partition.ID]
		if hasLeader && slices.ContainsFunc(partition.Storage, input.isCaughtUp) {
			continue
		}
		_, loss, err := RecoverPartition(input, partition.ID)
		offsets := layout.LostOffsets{GapAfter: loss.LostAfter, GapThrough: loss.LostThrough, TailAfter: math.MaxUint64}
		switch {
		case err != nil && !errors.Is(err, ErrNothingToRecover):
			return nil, err
		case loss.IsLogReformed():
			if slices.ContainsFunc(partition.Log, input.isUnreadableLog) {
				return nil, status.Errorf(status.Conflict, "a log replica of partition %d has failed: repair it, or recover that partition", partition.ID)
			}
			if err := input.checkStorageOpen(partition); err != nil {
				return nil, err
			}
			offsets.TailAfter = loss.TailAfter
		case !hasLeader && !loss.NeedsLogRecovery:
			return nil, newElectingError(partition.ID)
		case loss.LostThrough == 0:
			continue
		}
		lost[partition.ID] = offsets
	}
	return lost, nil
}

// AbandonFailedLogs is the first step of a recovery that re-forms the log of
// partition id. It destroys the failed replicas that ListLostOffsets waits for.
func AbandonFailedLogs(input Input, id cluster.PartitionID) Plan {
	p := newPlanner(input)
	partition := &p.partitions[id]
	for _, replica := range filter(partition.Log, p.isUnreadableLog) {
		p.setState(partition, kind{role: cluster.RoleCollector}, replica.Epoch, cluster.ReplicaDestroying)
	}
	return p.buildPlan()
}
