package fanout

import (
	"context"
	"sync"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
)

// readOffsets makes the reads through one node monotonic.
type readOffsets struct {
	mutex       sync.Mutex
	byPartition map[cluster.PartitionID]readOffset
}

// readOffset is the highest offset that was read from a partition. A recovery
// can lower the offsets, so it holds only for one history.
type readOffset struct {
	history partitionHistory
	through logpos.Offset
}

type partitionHistory struct {
	recoveryCount uint64
	lostThrough   logpos.Offset
}

func getHistory(partition *cluster.Partition) partitionHistory {
	return partitionHistory{partition.LogRecoveryCount, partition.GetLastLostOffset()}
}

func (r *readOffsets) listTargets(clusterMap *cluster.Map) []Target {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	targets := make([]Target, len(clusterMap.Partitions))
	for index := range clusterMap.Partitions {
		partition := &clusterMap.Partitions[index]
		targets[index].Partition = partition.ID
		if offset := r.byPartition[partition.ID]; offset.history == getHistory(partition) {
			targets[index].MinThrough = offset.through
		}
	}
	return targets
}

func (r *readOffsets) recordResults(clusterMap *cluster.Map, results []TargetResult) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, result := range results {
		partition := clusterMap.FindPartition(result.Partition)
		if result.Error != nil || partition == nil {
			continue
		}
		previous := r.byPartition[result.Partition]
		if history := getHistory(partition); previous.history != history || previous.through < result.Through {
			r.byPartition[result.Partition] = readOffset{history, result.Through}
		}
	}
}

type minOffsetsKey struct{}

// WithMinOffsets returns a context in which ReadNewest reads each partition at least through its element of offsets.
func WithMinOffsets(ctx context.Context, offsets []logpos.Offset) context.Context {
	return context.WithValue(ctx, minOffsetsKey{}, offsets)
}

// applyMinOffsets raises the MinThrough of targets, one for each partition, to the offsets of ctx, and returns targets.
func applyMinOffsets(ctx context.Context, targets []Target) []Target {
	offsets, _ := ctx.Value(minOffsetsKey{}).([]logpos.Offset)
	for index := range min(len(offsets), len(targets)) {
		targets[index].MinThrough = max(targets[index].MinThrough, offsets[index])
	}
	return targets
}
