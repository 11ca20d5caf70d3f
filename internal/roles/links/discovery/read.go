package discovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

const (
	// maxConcurrentCallCount bounds the buffered responses at about 64 MiB.
	maxConcurrentCallCount = 64
	// frameTimeout is how long a node may show no progress before another copy is read.
	frameTimeout = 15 * time.Second
)

var errNoCopy = errors.New("it has no copy")

// SourceError names the copy that a pass could not read.
type SourceError struct {
	// Consumer has no Epoch. Its Partition is nil for a link shard.
	Consumer cluster.Consumer
	Cause    error
}

func (e *SourceError) Error() string { return e.Cause.Error() }
func (e *SourceError) Unwrap() error { return e.Cause }

// target is a source and the copies that remain to be tried.
type target struct {
	source
	// nodes is in order of preference. The spill follows them unless hasTriedSpill.
	nodes         []cluster.NodeID
	hasTriedSpill bool
	// node is the one that was asked last, and result what it answered.
	node   cluster.NodeID
	result outcome
	// failure is the first one, which is that of the preferred copy.
	failure *SourceError
}

func (t *target) recordFailure(cause error) {
	if t.failure != nil {
		return
	}
	t.failure = &SourceError{Consumer: cluster.Consumer{Kind: cluster.ConsumerStorage, Node: t.node}}
	if t.Shard != nil {
		t.failure.Cause = fmt.Errorf("read shard %v: %w", t.Shard, cause)
	} else {
		t.failure.Consumer.Partition, t.failure.Cause = &t.Partition, fmt.Errorf("read the links of partition %d: %w", t.Partition, cause)
	}
}

// listTargets returns the link rows after start under the layout pinned.
func (p *pass) listTargets(pinned *layout.Layout, start Cursor, isByTrace bool) (targets []*target) {
	for _, placement := range p.Map.Partitions {
		after := max(pinned.GetFrontier(placement.ID), placement.LostThrough, start.getOffset(placement.ID))
		if through := p.offsets[placement.ID]; through > after {
			targets = append(targets, &target{source: source{Partition: placement.ID, After: after, Through: through}, nodes: p.listStorageNodes(placement.ID)})
		}
	}
	return p.appendShardTargets(targets, pinned, start.round, isByTrace)
}

// appendShardTargets appends the link shards of pinned that have rounds above after. A read
// by trace also gets the row shards of the windows that have lost links.
func (p *pass) appendShardTargets(targets []*target, pinned *layout.Layout, after layout.Round, isByTrace bool) []*target {
	for _, window := range pinned.Windows {
		if window.Through <= max(window.After, after) || p.maxArrival > 0 && window.NewestArrival > p.maxArrival {
			continue
		}
		kinds := []layout.ShardKind{layout.LinkShard}
		if p.recordArrivals != nil {
			if kinds[0] = layout.RowShard; !p.recordArrivals.overlaps(window) {
				continue
			}
		} else if isByTrace && pinned.HasLostLinks(window) {
			kinds = append(kinds, layout.RowShard)
		}
		for _, kind := range kinds {
			for index, shard := range window.Shards[kind] {
				if shard.IsLost {
					continue
				}
				id := &layout.ShardID{Window: window.ID, Kind: kind, Index: uint32(index)}
				targets = append(targets, &target{source: source{Shard: id, After: uint64(after), Through: uint64(window.Through)}, nodes: cluster.OrderForFailover(shard.Holders, p.isAvoided)})
			}
		}
	}
	return targets
}

func (p *pass) listStorageNodes(id cluster.PartitionID) []cluster.NodeID {
	return cluster.OrderForFailover(p.Map.Partitions[id].ListStorageNodes(), p.isAvoided)
}

func (p *pass) isAvoided(node cluster.NodeID) bool { return p.hasFailed[node] || p.View.IsDown(node) }

// newFrameDecoder returns decodeFrame for concurrent callers. It never calls visit concurrently.
func newFrameDecoder(visit func(*row) error) func(frame []byte) ([]outcome, error) {
	visitMutex := platform.NewSemaphore(1)
	return func(frame []byte) ([]outcome, error) {
		visitMutex.AcquireUninterruptibly()
		defer visitMutex.Release()
		return decodeFrame(frame, visit)
	}
}

// readRows calls visit, never concurrently, for each row after start that request selects.
// A row may repeat. It returns the layout under which the read is complete.
func (p *pass) readRows(ctx context.Context, request readRequest, start Cursor, visit func(*row) error) (*layout.Layout, error) {
	pinned, decode := p.GetLayout(), newFrameDecoder(visit)
	request.Head, request.After, request.Through, request.Subjects = p.Head, p.After, p.Through, p.subjects
	for targets := p.listTargets(pinned, start, request.Traces != nil); len(targets) > 0; {
		targetsByNode := map[cluster.NodeID][]*target{}
		for _, current := range targets {
			if !p.selectNode(current) {
				current.recordFailure(errNoCopy)
				return nil, current.failure
			}
			targetsByNode[current.node] = append(targetsByNode[current.node], current)
		}
		group, groupContext := errgroup.WithContext(ctx)
		group.SetLimit(maxConcurrentCallCount)
		for node, nodeTargets := range targetsByNode {
			group.Go(func() error { return p.readNode(groupContext, node, request, nodeTargets, decode) })
		}
		if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
			return nil, err
		}
		if slices.ContainsFunc(targets, p.hasDroppedRegroupedRows) {
			// Only the controller leader is certain to know the round that took those rows.
			later := p.GetLayout()
			if !p.isOnLeader || later.Committed == pinned.Committed {
				return nil, status.Errorf(status.StaleLayout, "a copy has dropped rows above the frontier of layout version %d", pinned.Version)
			}
			// A restart would fail again for as long as a read takes longer than a round.
			targets, pinned = p.appendShardTargets(p.advanceToFrontier(targets, later), later, pinned.Committed, request.Traces != nil), later
		} else {
			targets = slices.DeleteFunc(targets, p.applyOutcome)
		}
	}
	return pinned, nil
}

// advanceToFrontier returns what remains of targets under the layout later. A partition starts again above its frontier.
func (p *pass) advanceToFrontier(targets []*target, later *layout.Layout) (remaining []*target) {
	for _, current := range targets {
		if p.hasDroppedRegroupedRows(current) {
			current = &target{source: current.source, nodes: p.listStorageNodes(current.Partition)}
		} else if p.applyOutcome(current) {
			continue
		}
		if current.Shard == nil {
			current.After = max(current.After, later.GetFrontier(current.Partition))
		}
		if current.After < current.Through {
			remaining = append(remaining, current)
		}
	}
	return remaining
}

// selectNode moves current to its next copy, and reports whether there is one.
func (p *pass) selectNode(current *target) bool {
	switch {
	case current.Shard == nil && !current.hasTriedSpill && (p.writtenMarkers != nil || len(current.nodes) == 0):
		current.node, current.IsSpill, current.hasTriedSpill = p.leaders[current.Partition], true, true
	case len(current.nodes) > 0:
		current.node, current.nodes, current.IsSpill = current.nodes[0], current.nodes[1:], false
	default:
		return false
	}
	return true
}

// hasDroppedRegroupedRows tells a copy that follows a later frontier from one that retention has shortened.
func (p *pass) hasDroppedRegroupedRows(current *target) bool {
	if current.Shard != nil || current.IsSpill {
		return false
	}
	if current.result.Error != nil {
		return current.result.Error.Code == status.StaleLayout
	}
	return min(current.result.Start, p.GetLayout().GetFrontier(current.Partition)) > current.After
}

// applyOutcome reports whether current is completely read.
func (p *pass) applyOutcome(current *target) bool {
	// The spill drops a segment only after storage has it.
	storageThrough := max(current.result.Start, partitionrpc.GetRecoveryOffset(current.Through))
	switch {
	case current.result.Error != nil:
		current.recordFailure(current.result.Error)
		if p.hasFailed == nil {
			p.hasFailed = map[cluster.NodeID]bool{}
		}
		p.hasFailed[current.node] = true
		return false
	case current.IsSpill && storageThrough > current.After:
		current.Through, current.nodes, current.failure = min(current.Through, storageThrough), p.listStorageNodes(current.Partition), nil
		return false
	case current.Shard == nil && current.result.Start > current.After && (len(current.nodes) > 0 || current.failure != nil || p.expiredOffsets != nil && !current.hasTriedSpill):
		// Retention has shortened this copy. An unread one may still hold those rows, and their linked records.
		current.Through = min(current.Through, current.result.Start)
		return false
	case current.Shard == nil && current.result.ExpiredThrough > current.After && p.expiredOffsets != nil:
		p.expiredOffsets[current.Partition] = max(p.expiredOffsets[current.Partition], min(current.Through, current.result.ExpiredThrough))
	}
	return true
}

// readNode sets the result of each of targets. It fails only with an error of decode.
func (p *pass) readNode(ctx context.Context, node cluster.NodeID, request readRequest, targets []*target, decode func(frame []byte) ([]outcome, error)) error {
	request.Sources = make([]source, len(targets))
	for index, current := range targets {
		request.Sources[index] = current.source
	}
	ctx, cancel := context.WithCancel(transport.WithFailover(ctx))
	defer cancel()
	stream, streamError := readMethod.Open(ctx, p.Transport, transport.To(node), &request)
	if streamError == nil {
		defer stream.Close()
	}
	hasResponse := make([]bool, len(targets))
	for frame := []byte(nil); streamError == nil; {
		timeout := time.AfterFunc(frameTimeout, cancel)
		frame, streamError = readFrame(stream, frame)
		if timeout.Stop(); streamError != nil {
			break
		}
		outcomes, err := decode(frame)
		if err != nil {
			return err
		}
		for _, result := range outcomes {
			if uint(result.Index) >= uint(len(targets)) {
				return errMalformedFrame
			}
			targets[result.Index].result, hasResponse[result.Index] = result, true
		}
	}
	for index, current := range targets {
		if !hasResponse[index] {
			current.result = outcome{Error: status.FromError(streamError)}
		}
	}
	return nil
}
