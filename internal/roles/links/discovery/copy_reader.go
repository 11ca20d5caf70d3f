package discovery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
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
	latencies     []nodeLatency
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
	expiredThrough logpos.Offset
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

// listNodeRequests returns a request for each node that call reads, and the targets of each. Node 0 has the targets without a copy.
func (r *copyReader) listNodeRequests(call *fanout.Call) (requests []nodeRequest, targetsByNode map[cluster.NodeID][]fanout.Target) {
	targetsByNode = map[cluster.NodeID][]fanout.Target{}
	var primaryShards map[cluster.NodeID]fanout.ShardList
	if call.IsDelegated {
		primaryShards = r.summaries.summarizeLayout(r.pinned).primaryShards
		for _, target := range call.Targets {
			targetsByNode[target.Node] = append(targetsByNode[target.Node], target)
		}
	} else {
		targetsByNode[call.Node] = call.Targets
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for node, targets := range targetsByNode {
		requested := nodeRequest{Node: node}
		for _, target := range targets {
			switch {
			case target.IsPartition():
				requested.Partitions = append(requested.Partitions, partitionSource{target.Partition, call.FromSpill, target.After, r.partitions[target.Partition].Through})
			case bytes.Equal(target.Shards, primaryShards[node]):
				requested.PrimaryShardsDigest = digestShards(target.Shards)
			default:
				requested.Shards = append(requested.Shards, target.Shards...)
			}
		}
		if node != 0 {
			requests = append(requests, requested)
		}
	}
	return requests, targetsByNode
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
	request.LayoutVersion, request.Rounds = call.LayoutVersion, call.Rounds
	var targetsByNode map[cluster.NodeID][]fanout.Target
	request.Nodes, targetsByNode = r.listNodeRequests(call)
	results, err := r.readNodes(ctx, call, request, r.decode)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		if !call.IsDelegated {
			r.recordFailuresLocked(call.Targets, copyFailure{call.Node, cmp.Or(context.Cause(ctx), err)})
		}
		return report, err
	}
	report = fanout.NewFailedReport(targetsByNode[0], errNoCopy)
	for _, requested := range request.Nodes {
		result := results[requested.Node]
		if result.Error == nil {
			r.latencies = append(r.latencies, nodeLatency{requested.Node, call.Node, result.latency})
			report.Targets = append(report.Targets, r.applyResultLocked(requested, result)...)
			continue
		}
		// The direct call that follows has the list of shards, in case the node has derived another.
		report.Targets = append(report.Targets, fanout.NewFailedReport(targetsByNode[requested.Node], result.Error).Targets...)
		if result.Error.Code != status.StaleLayout {
			r.coordinator.SuspectNode(requested.Node)
		}
	}
	return report, nil
}

// applyResultLocked returns the result of each partition of requested, and one for its shards if any has failed.
func (r *copyReader) applyResultLocked(requested nodeRequest, result nodeResult) (targets []fanout.TargetResult) {
	for index, partition := range requested.Partitions {
		read := result.Partitions[index]
		target := fanout.TargetResult{Partition: partition.Partition, Through: partition.Through, Error: read.Error}
		switch {
		case r.hasDroppedRegroupedRows(partition, read):
			r.partitions[partition.Partition].isStale, target.Error = true, nil
		case read.Error != nil:
			r.coordinator.SuspectNode(requested.Node)
			r.recordFailuresLocked([]fanout.Target{{Partition: partition.Partition}}, copyFailure{requested.Node, read.Error})
		default:
			target.Start, target.Error = r.partitions[partition.Partition].advance(partition, read)
		}
		targets = append(targets, target)
	}
	if result.ShardError != nil {
		r.coordinator.SuspectNode(requested.Node)
		r.recordFailuresLocked([]fanout.Target{{Shards: result.FailedShards}}, copyFailure{requested.Node, result.ShardError})
		targets = append(targets, fanout.TargetResult{Shards: result.FailedShards, Error: result.ShardError})
	}
	return targets
}

// hasDroppedRegroupedRows tells a copy that follows a later frontier from one that retention has truncated.
func (r *copyReader) hasDroppedRegroupedRows(requested partitionSource, result partitionResult) bool {
	if requested.IsSpill {
		return false
	}
	if result.Error != nil {
		return result.Error.Code == status.StaleLayout
	}
	return min(result.Start, r.GetLayout().GetFrontier(requested.Partition)) > requested.After
}

func (r *copyReader) recordFailuresLocked(failed []fanout.Target, failure copyFailure) {
	if r.hasFailed == nil {
		r.hasFailed = map[cluster.NodeID]bool{}
	}
	r.hasFailed[failure.node] = true
	for _, target := range failed {
		if target.IsPartition() && r.partitions[target.Partition].failure.cause == nil {
			r.partitions[target.Partition].failure = failure
		}
		for id := range target.Shards.All() {
			if r.shardFailures[id].cause == nil {
				r.shardFailures[id] = failure
			}
		}
	}
}

// advance applies the successful read of requested. It returns the offset after which that copy starts, and
// errTruncated if it is a storage replica that lacks offsets. An unread copy may still hold those rows, and their linked records.
func (p *partitionRead) advance(requested partitionSource, result partitionResult) (start logpos.Offset, _ *status.Error) {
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
