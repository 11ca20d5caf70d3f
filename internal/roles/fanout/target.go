package fanout

import (
	"fmt"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

// Target is the part of one partition, or the shards, that a request reads.
type Target struct {
	// Shards, unless empty, replaces every other field but Node.
	Shards    ShardList           `json:"shards,omitempty"`
	Partition cluster.PartitionID `json:"partition"`
	// After is at least the frontier of the pinned layout. The request reads only higher offsets.
	After logpos.Offset `json:"after,omitempty"`
	// MinThrough is an offset that the replica must have reached.
	MinThrough logpos.Offset `json:"min_through,omitempty"`
	// Through, unless 0, is the last offset to read, and equals MinThrough. With
	// 0 the request reads all that the replica holds, so it must be current.
	Through logpos.Offset `json:"through,omitempty"`
	// Node, unless 0, is the storage node to ask first.
	Node cluster.NodeID `json:"node,omitempty"`
}

// NewOffsetTarget returns the target for exactly the offsets (after, through] of partition.
func NewOffsetTarget(partition cluster.PartitionID, after, through logpos.Offset) Target {
	return Target{Partition: partition, After: after, MinThrough: through, Through: through}
}

// IsPartition reports whether t is a part of a partition.
func (t Target) IsPartition() bool { return len(t.Shards) == 0 }

// String names the partition or the first shard.
func (t Target) String() string {
	if t.IsPartition() {
		return fmt.Sprintf("partition %d", t.Partition)
	}
	return fmt.Sprintf("shard %v", t.Shards.GetFirst())
}

// countSources returns the number of partitions and shards in targets.
func countSources(targets []Target) (count int) {
	for _, target := range targets {
		if target.IsPartition() {
			count++
		}
		for range target.Shards.All() {
			count++
		}
	}
	return count
}

// Request is what one node is asked to read.
type Request struct {
	Pin
	Targets []Target `json:"targets"`
	// OmittedShards belongs to Abbreviate and ShardListCache.
	OmittedShards []omittedShards `json:"omitted_shards,omitempty"`
	// FromSpill selects the spill of a log replica, not a storage replica. Targets then has one partition.
	FromSpill bool `json:"from_spill,omitempty"`
	// PartialTimeout, unless 0, is the time after which a delegate reports the unread targets as failed.
	PartialTimeout time.Duration `json:"partial_timeout,omitempty"`
}

// TargetResult states that the offsets (Start, Through] of Partition were read, or
// why none was. If Shards is not empty, it states why these were not read. A shard
// that was read has no TargetResult.
type TargetResult struct {
	Shards    ShardList           `json:"shards,omitempty"`
	Partition cluster.PartitionID `json:"partition"`
	Start     logpos.Offset       `json:"start,omitempty"`
	Through   logpos.Offset       `json:"through,omitempty"`
	Error     *status.Error       `json:"error,omitempty"`
	// Terms, if the operation lists them, covers at least the offsets above the frontier, without
	// tags. No rollback reaches the other offsets. A Number of 0 is unknown.
	Terms partitionrpc.Terms `json:"terms,omitempty"`
}

// Report states which targets of a read have succeeded.
type Report struct {
	Targets []TargetResult `json:"targets"`
	// OmitsRows is set if a node has left out rows of a target that it has read. Only a partial read may do so.
	OmitsRows bool `json:"omits_rows,omitempty"`
}

// NewFailedReport returns a report in which every target has failed with err.
func NewFailedReport(targets []Target, err error) (report Report) {
	for _, target := range targets {
		report.Targets = append(report.Targets, TargetResult{Shards: target.Shards, Partition: target.Partition, Error: status.FromError(err)})
	}
	return report
}

func (r *Report) merge(other Report) {
	r.Targets, r.OmitsRows = append(r.Targets, other.Targets...), r.OmitsRows || other.OmitsRows
}

// FindFailure returns the error of the first failed target, or nil.
func (r *Report) FindFailure() error {
	for _, result := range r.Targets {
		if result.Error != nil {
			return result.Error
		}
	}
	return nil
}

// hasEveryPartition reports whether r has as many results of partitions as targets has partitions.
func (r *Report) hasEveryPartition(targets []Target) bool {
	missingCount := 0
	for _, target := range targets {
		if target.IsPartition() {
			missingCount++
		}
	}
	for _, result := range r.Targets {
		if len(result.Shards) == 0 {
			missingCount--
		}
	}
	return missingCount == 0
}

// takeFailedTargets removes the failed results and returns what they cover of targets.
func (r *Report) takeFailedTargets(targets []Target) (failed []Target) {
	for _, result := range r.Targets {
		if len(result.Shards) > 0 {
			failed = append(failed, Target{Shards: result.Shards})
		}
	}
	r.Targets = slices.DeleteFunc(r.Targets, func(result TargetResult) bool { return result.Error != nil })
	for _, target := range targets {
		if target.IsPartition() && !slices.ContainsFunc(r.Targets, func(result TargetResult) bool { return result.Partition == target.Partition }) {
			failed = append(failed, target)
		}
	}
	return failed
}

// Result is that of an Operation over some targets. Value has nothing of the failed ones.
type Result[Value any] struct {
	Report
	Value Value
}
