package discovery

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/fanout"
)

const (
	// maxConcurrentCallCount bounds the buffered responses at about 64 MiB.
	maxConcurrentCallCount = 64
	// frameTimeout is how long a node may show no progress before another copy is read.
	frameTimeout = 15 * time.Second
)

// SourceError names the copy that a pass could not read.
type SourceError struct {
	// Consumer has no Epoch. Its Partition is nil for a link shard.
	Consumer cluster.Consumer
	Cause    error
}

func (e *SourceError) Error() string { return e.Cause.Error() }
func (e *SourceError) Unwrap() error { return e.Cause }

// listPartitions returns the offsets after start and through offsets.
func (p *pass) listPartitions(start Cursor, offsets []logpos.Offset) (targets []fanout.Target) {
	for _, placement := range p.Map.Partitions {
		if after, through := max(placement.LostThrough, start.getOffset(placement.ID)), offsets[placement.ID]; through > after {
			target := fanout.NewOffsetTarget(placement.ID, after, through)
			// The blocker of an erasure then names the same replica in every pass.
			if nodes := placement.ListStorageNodes(); len(nodes) > 0 {
				target.Node = nodes[0]
			}
			targets = append(targets, target)
		}
	}
	return targets
}

// listShards returns the link shards of pinned that have rounds above after. A read
// by trace also gets the row shards of the windows that have lost links.
func (p *pass) listShards(pinned *layout.Layout, after layout.Round, isByTrace bool) []fanout.Target {
	if after == 0 && p.maxArrival == 0 && p.recordArrivals == nil {
		if summary := p.summaries.summarizeLayout(pinned); !isByTrace || !summary.hasLostLinks {
			return summary.listTargets()
		}
	}
	var shards fanout.ShardListBuilder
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
				if !shard.IsLost {
					shards.Add(layout.ShardID{Window: window.ID, Kind: kind, Index: uint32(index)})
				}
			}
		}
	}
	if len(shards.List) == 0 {
		return nil
	}
	return []fanout.Target{{Shards: shards.List}}
}

func (p *pass) isAvoided(node cluster.NodeID) bool { return p.hasFailed[node] || p.View.IsDown(node) }

// frameDecoder is decodeFrame for concurrent callers.
type frameDecoder func(frame []byte) ([]nodeResult, error)

// newFrameDecoder returns a decoder that never calls visit concurrently.
func newFrameDecoder(visit func(*row) error) frameDecoder {
	visitMutex := platform.NewSemaphore(1)
	return func(frame []byte) ([]nodeResult, error) {
		visitMutex.AcquireUninterruptibly()
		defer visitMutex.Release()
		return decodeFrame(frame, visit)
	}
}

// newRead returns the read that makes its calls with call.
func (p *pass) newRead(current fanout.Pass, prefersSpill bool, call fanout.CallFunc) *fanout.Read[struct{}] {
	return fanout.NewRead(p.coordinator, fanout.Policy{
		Map: p.Map, Layout: current.Layout, PrefersSpill: prefersSpill, SpillNodes: p.leaders, UsesDelegates: true,
		MaxCallCount: maxConcurrentCallCount, SilenceTimeout: frameTimeout,
	}, current.Pin, call)
}

// readRows calls visit, never concurrently, for each row after start that request selects.
// A row may repeat. It returns the layout under which the read is complete.
func (p *pass) readRows(ctx context.Context, request readRequest, start Cursor, visit func(*row) error) (*layout.Layout, error) {
	defer p.startPhase("links")()
	decode := newFrameDecoder(visit)
	request.Head, request.After, request.Through, request.Subjects = p.Head, p.After, p.Through, p.subjects
	if request.ReadsRecords {
		request.MovedSince = p.movedSince
	}
	// The leaders have returned their newest link rows, but no records. For those, the spill comes first, so that storage may lag.
	offsets, prefersSpill := p.offsets, p.unreadOffsets != nil && request.ReadsRecords
	if p.unreadOffsets != nil && !request.ReadsRecords {
		offsets = p.unreadOffsets
	} else if p.recordOffsets != nil {
		offsets = p.recordOffsets
	}
	current := fanout.NewPass(p.GetLayout(), p.listPartitions(start, offsets))
	for current.Pin.Rounds.After = logpos.Offset(start.round); ; {
		pinned := current.Layout
		targets := append(p.listShards(pinned, layout.Round(current.Pin.Rounds.After), request.Traces != nil), current.Partitions...)
		copies := newCopyReader(p, current, request, decode)
		result, err := p.newRead(current, prefersSpill, copies.readNode).ReadAll(ctx, targets)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if p.writtenMarkers != nil && !request.ReadsRecords {
			for _, node := range listSlowNodes(copies.latencies) {
				p.coordinator.SuspectNode(node)
			}
		}
		stale, err := copies.finish(result.Report)
		if err != nil || len(stale) == 0 {
			return pinned, err
		}
		// Only the controller leader is certain to know the round that took those rows.
		later := p.GetLayout()
		if !p.isOnLeader || later.Committed == pinned.Committed {
			return nil, status.Errorf(status.StaleLayout, "a copy has dropped rows above the frontier of layout version %d", pinned.Version)
		}
		// A restart would fail again for as long as a read takes longer than a round.
		current = current.Advance(later, stale)
	}
}

// readNodes sends request to the node of call, and returns the result of each of request.Nodes. An error of decode is fatal.
func (p *pass) readNodes(ctx context.Context, call *fanout.Call, request readRequest, decode frameDecoder) (map[cluster.NodeID]nodeResult, error) {
	startedAt := time.Now()
	stream, err := readMethod.Open(transport.WithFailover(ctx), p.Transport, transport.To(call.Node), &request)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	results := make(map[cluster.NodeID]nodeResult, len(request.Nodes))
	var frame []byte
	handleFrame := func() error {
		decoded, err := decode(frame)
		for _, result := range decoded {
			index := slices.IndexFunc(request.Nodes, func(requested nodeRequest) bool { return requested.Node == result.Node })
			if index < 0 || result.Error == nil && len(result.Partitions) != len(request.Nodes[index].Partitions) {
				return fanout.MarkFatal(errMalformedFrame)
			}
			result.latency = time.Since(startedAt)
			results[result.Node] = result
			p.recordPhase("links.node", result.Node, startedAt, result.latency)
		}
		return fanout.MarkFatal(err)
	}
	for err == nil {
		if frame, err = readFrame(stream, frame); err == nil {
			err = call.HandleFrame(true, handleFrame)
		} else if len(results) == len(request.Nodes) {
			return results, nil
		}
	}
	return nil, err
}
