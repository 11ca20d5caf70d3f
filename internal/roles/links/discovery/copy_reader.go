package discovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

var (
	errNoCopy = errors.New("it has no copy")
	// errTruncated makes the fan-out continue with the next copy.
	errTruncated = status.FromError(errors.New("retention has truncated the copy"))
)

// copyReader makes the calls of one fanout.Pass, and decides whether they have read enough. Each storage replica
// expires its rows by itself, so rows that one lacks are absent only if every other copy lacks them too.
type copyReader struct {
	*pass
	pinned  *layout.Layout
	request readRequest
	decode  frameDecoder

	// mutex guards the fields below and pass.hasFailed.
	mutex      sync.Mutex
	partitions map[cluster.PartitionID]*partitionRead
	// shardFailures has the first failure of each shard.
	shardFailures map[layout.ShardID]copyFailure
}

// copyFailure is the failure of the copy on node, unless cause is nil.
type copyFailure struct {
	node  cluster.NodeID
	cause error
}

// partitionRead is the progress on one partition. Its Target has the offsets that remain.
type partitionRead struct {
	fanout.Target
	// failure is the first one since the spill has responded.
	failure copyFailure
	// isStale is set if a round has taken remaining offsets, and isTruncated if retention has taken them from a copy.
	isStale, isTruncated bool
	// expiredThrough is the last offset of which the last copy had at most the link rows.
	expiredThrough uint64
}

func newCopyReader(p *pass, current fanout.Pass, request readRequest, decode frameDecoder) *copyReader {
	r := &copyReader{
		pass: p, pinned: current.Layout, request: request, decode: decode,
		partitions: map[cluster.PartitionID]*partitionRead{}, shardFailures: map[layout.ShardID]copyFailure{},
	}
	for _, target := range current.Partitions {
		r.partitions[target.Partition] = &partitionRead{Target: target}
	}
	return r
}

func (r *copyReader) listSources(call *fanout.Call) (sources []source) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, target := range call.Targets {
		if target.IsPartition() {
			sources = append(sources, source{Partition: target.Partition, IsSpill: call.FromSpill, After: target.After, Through: r.partitions[target.Partition].Through})
		}
		for id := range target.Shards.All() {
			sources = append(sources, source{Shard: &id, After: call.Rounds.After, Through: uint64(r.pinned.FindWindow(id.Window).Through)})
		}
	}
	return sources
}

// needsSpill reports false if every storage replica of partition id has expired the remaining rows, and that suffices.
func (r *copyReader) needsSpill(id cluster.PartitionID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !r.partitions[id].isTruncated || r.partitions[id].failure.cause != nil || r.expiredOffsets != nil
}

// readNode is a fanout.CallFunc.
func (r *copyReader) readNode(ctx context.Context, call *fanout.Call) (report fanout.Report, _ error) {
	if call.FromSpill && !r.needsSpill(call.Targets[0].Partition) {
		return fanout.NewFailedReport(call.Targets, errTruncated), nil
	}
	request := r.request
	request.Sources = r.listSources(call)
	results, err := r.readSources(ctx, call, request, r.decode)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, requested := range request.Sources {
		if err != nil {
			r.recordFailureLocked(requested, copyFailure{call.Node, cmp.Or(context.Cause(ctx), err)})
			continue
		}
		result := fanout.TargetResult{Partition: requested.Partition, Through: requested.Through, Error: results[index].Error}
		if r.hasDroppedRegroupedRows(requested, results[index]) {
			r.partitions[requested.Partition].isStale, result.Error = true, nil
		} else if result.Error != nil {
			r.coordinator.SuspectNode(call.Node)
			r.recordFailureLocked(requested, copyFailure{call.Node, result.Error})
		} else if requested.Shard != nil {
			continue
		} else {
			result.Start, result.Error = r.partitions[requested.Partition].advance(requested, results[index])
		}
		if requested.Shard != nil {
			var failed fanout.ShardListBuilder
			failed.Add(*requested.Shard)
			result.Shards = failed.List
		}
		report.Targets = append(report.Targets, result)
	}
	return report, err
}

// hasDroppedRegroupedRows tells a copy that follows a later frontier from one that retention has truncated.
func (r *copyReader) hasDroppedRegroupedRows(requested source, result outcome) bool {
	if requested.Shard != nil || requested.IsSpill {
		return false
	}
	if result.Error != nil {
		return result.Error.Code == status.StaleLayout
	}
	return min(result.Start, r.GetLayout().GetFrontier(requested.Partition)) > requested.After
}

func (r *copyReader) recordFailureLocked(failed source, failure copyFailure) {
	if r.hasFailed == nil {
		r.hasFailed = map[cluster.NodeID]bool{}
	}
	r.hasFailed[failure.node] = true
	if failed.Shard == nil && r.partitions[failed.Partition].failure.cause == nil {
		r.partitions[failed.Partition].failure = failure
	} else if failed.Shard != nil && r.shardFailures[*failed.Shard].cause == nil {
		r.shardFailures[*failed.Shard] = failure
	}
}

// advance applies the successful read of requested. It returns the offset after which that copy starts, and
// errTruncated if it is a storage replica that lacks offsets. An unread copy may still hold those rows, and their linked records.
func (p *partitionRead) advance(requested source, result outcome) (start uint64, _ *status.Error) {
	start, p.expiredThrough = result.Start, min(p.Through, result.ExpiredThrough)
	if requested.IsSpill {
		start, p.failure = max(start, partitionrpc.GetRecoveryOffset(p.Through)), copyFailure{}
	}
	if start <= p.After {
		return start, nil
	}
	if p.Through = min(p.Through, start); requested.IsSpill {
		return start, nil
	}
	p.isTruncated = true
	return start, errTruncated
}

// finish returns the partitions that need another pass, or a *SourceError for a failure in report. It adds to pass.expiredOffsets.
func (r *copyReader) finish(report fanout.Report) (stale []fanout.Target, _ error) {
	for _, result := range report.Targets {
		if len(result.Shards) > 0 {
			id := result.Shards.GetFirst()
			return nil, r.shardFailures[id].newSourceError(fmt.Sprintf("read shard %v", id), nil)
		}
		switch read := r.partitions[result.Partition]; {
		case read.isStale:
			read.MinThrough = read.Through
			stale = append(stale, read.Target)
		case result.Error != nil && (read.failure.cause != nil || !read.isTruncated):
			return nil, read.failure.newSourceError(fmt.Sprintf("read the links of partition %d", read.Partition), &read.Partition)
		case read.expiredThrough > read.After && r.expiredOffsets != nil:
			r.expiredOffsets[read.Partition] = max(r.expiredOffsets[read.Partition], read.expiredThrough)
		}
	}
	return stale, nil
}

func (f copyFailure) newSourceError(action string, partition *cluster.PartitionID) error {
	return &SourceError{
		Consumer: cluster.Consumer{Kind: cluster.ConsumerStorage, Node: f.node, Partition: partition},
		Cause:    fmt.Errorf("%s: %w", action, cmp.Or(f.cause, errNoCopy)),
	}
}
