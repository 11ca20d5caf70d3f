package fanout

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/status"
)

const (
	// maxNamedSourceCount bounds the partitions, and the shards, that one error lists.
	maxNamedSourceCount = 32
	// maxMissingShardCount bounds Coverage.MissingShards.
	maxMissingShardCount = 1000
)

// Coverage states what a result lacks. It is empty unless the read may be partial.
type Coverage struct {
	// MissingPartitions is sorted, and lists each partition of which a row may be missing.
	// A shard, or an omitted trace, can have rows of every partition.
	MissingPartitions []cluster.PartitionID
	// MissingShards lists the unreadable shards, newest window first, up to maxMissingShardCount.
	MissingShards []layout.ShardID
}

// checkCoverage turns the failed targets of a read of partitionCount partitions into a Coverage or an error.
func checkCoverage(report Report, partitionCount int, allowsPartial bool) (Coverage, error) {
	var (
		partitions []cluster.PartitionID
		shards     []layout.ShardID
		first      TargetResult
	)
	for _, result := range report.Targets {
		if result.Error == nil {
			continue
		}
		if shards = slices.AppendSeq(shards, result.Shards.All()); len(result.Shards) == 0 {
			partitions = append(partitions, result.Partition)
		}
		if first.Error == nil || len(result.Shards) == 0 && (len(first.Shards) > 0 || result.Partition < first.Partition) {
			first = result
		}
	}
	slices.Sort(partitions)
	slices.SortFunc(shards, func(a, b layout.ShardID) int {
		return cmp.Or(cmp.Compare(b.Window, a.Window), cmp.Compare(a.Index, b.Index))
	})
	if shards = slices.Compact(shards); first.Error == nil || allowsPartial {
		if len(shards) > 0 || report.OmitsRows {
			partitions = make([]cluster.PartitionID, partitionCount)
			for index := range partitions {
				partitions[index] = cluster.PartitionID(index)
			}
		}
		return Coverage{partitions, shards[:min(len(shards), maxMissingShardCount)]}, nil
	}
	message := fmt.Sprintf("%v cannot be read: %s", Target{Partition: first.Partition, Shards: first.Shards}, first.Error.Message)
	if len(partitions) > 1 {
		message += fmt.Sprintf("; %d partitions are unreadable, among them %v", len(partitions), partitions[:min(len(partitions), maxNamedSourceCount)])
	}
	if len(shards) > 0 && len(partitions)+len(shards) > 1 {
		message += fmt.Sprintf("; %d shards are unreadable, among them %v", len(shards), shards[:min(len(shards), maxNamedSourceCount)])
	}
	return Coverage{}, status.Errorf(status.Unavailable, "%s", message)
}
