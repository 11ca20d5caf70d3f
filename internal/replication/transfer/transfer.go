// Package transfer copies segments between the stores of one partition on
// different nodes: from spill to storage, to a new replica, for repair, and
// from the replica that has merged them. The receiver names its floor and the source replica
// scrubs to it before sending (I7).
package transfer

import (
	"context"
	"fmt"
	"io"
	"time"

	"golang.org/x/time/rate"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/store"
)

type describeRequest struct {
	Partition cluster.PartitionID `json:"partition"`
}

// Description is the state of the store of a source replica, which holds (Start, Through].
type Description struct {
	Start   logpos.Offset `json:"start"`
	Through logpos.Offset `json:"through"`
	// MinWatermark is covered by everything that the source replica holds or will receive.
	MinWatermark watermark.Stamp `json:"floor"`
	// Regrouped is the offset through which a storage replica has dropped rows because shards hold them.
	Regrouped logpos.Offset `json:"regrouped,omitempty"`
	// Corrupt is store.Status.Corrupt.
	Corrupt []store.Range `json:"corrupt,omitempty"`
	// Unspilled is the range that the Raft log of a log replica holds and its spill has yet to receive.
	Unspilled store.Range `json:"unspilled,omitzero"`
}

// FindCorrupt returns the corrupt range that contains offset.
func (d *Description) FindCorrupt(offset logpos.Offset) (store.Range, bool) {
	for _, corrupt := range d.Corrupt {
		if corrupt.Contains(offset) {
			return corrupt, true
		}
	}
	return store.Range{}, false
}

// listIntact returns the parts of offsets that the source replica holds and has not found corrupt.
func (d *Description) listIntact(offsets store.Range) (parts []store.Range) {
	after := max(offsets.After, d.Start)
	addThrough := func(through logpos.Offset) {
		if through = min(through, offsets.Through); after < through {
			parts = append(parts, store.Range{After: after, Through: through})
		}
	}
	for _, corrupt := range d.Corrupt {
		addThrough(corrupt.After)
		after = max(after, corrupt.Through)
	}
	addThrough(d.Through)
	return parts
}

// ListIntactOffsets returns the offsets that source holds and has not found corrupt.
func ListIntactOffsets(source *store.Store) (intact []cluster.OffsetRange) {
	sourceStatus := source.Status()
	description := Description{Start: sourceStatus.Start, Through: sourceStatus.Through, Corrupt: sourceStatus.Corrupt}
	for _, offsets := range description.listIntact(store.Range{Through: sourceStatus.Through}) {
		intact = append(intact, cluster.OffsetRange(offsets))
	}
	return intact
}

type fetchRequest struct {
	Partition cluster.PartitionID `json:"partition"`
	Range     store.Range         `json:"range"`
	Minimum   watermark.Stamp     `json:"minimum"`
	// IsSalvage selects store.Store.SendReadable.
	IsSalvage bool `json:"is_salvage,omitempty"`
}

type mergeRequest struct {
	Partition cluster.PartitionID `json:"partition"`
	First     store.Range         `json:"first"`
	Through   logpos.Offset       `json:"through"`
}

// Kind is a kind of store that can donate segments.
type Kind struct {
	name     string
	describe transport.Method[describeRequest, Description]
	fetch    transport.StreamMethod[fetchRequest]
	merge    transport.Method[mergeRequest, store.Range]
}

func newKind(name string) Kind {
	return Kind{
		name:     name,
		describe: transport.NewMethod[describeRequest, Description](name + ".describe"),
		fetch:    transport.NewStreamMethod[fetchRequest](name + ".fetch"),
		merge:    transport.NewMethod[mergeRequest, store.Range](name + ".wait_for_merge"),
	}
}

// The kinds.
var (
	Spill   = newKind("spill")
	Storage = newKind("storage")
	// FailedSpill is the spill of a log replica that cannot continue.
	FailedSpill = newKind("failed_spill")
)

// getFrontier returns the frontier of partition in layouts, which is nil for a spill.
func getFrontier(layouts layout.View, partition cluster.PartitionID) logpos.Offset {
	if layouts == nil {
		return 0
	}
	return layouts.Layout().GetFrontier(partition)
}

// Serve donates the segments of the stores that find returns. layouts is nil for spills.
// getUnspilled supplies Description.Unspilled, and is nil for stores that no Raft log fills.
func (k Kind) Serve(t *transport.Transport, layouts layout.View, getUnspilled func(cluster.PartitionID) store.Range, find func(cluster.PartitionID) (*store.Store, error)) {
	k.describe.Handle(t, func(_ context.Context, _ cluster.NodeID, request *describeRequest) (*Description, error) {
		// This precedes Status, so that a range that is spilled in between appears in at least one of them.
		var unspilled store.Range
		if getUnspilled != nil {
			unspilled = getUnspilled(request.Partition)
		}
		source, err := find(request.Partition)
		if err != nil {
			return nil, err
		}
		sourceStatus := source.Status()
		return &Description{
			Start: sourceStatus.Start, Through: sourceStatus.Through, MinWatermark: source.MinWatermark(), Corrupt: sourceStatus.Corrupt,
			Regrouped: min(sourceStatus.Start, getFrontier(layouts, request.Partition)), Unspilled: unspilled,
		}, nil
	})
	k.merge.Handle(t, func(ctx context.Context, _ cluster.NodeID, request *mergeRequest) (*store.Range, error) {
		source, err := find(request.Partition)
		if err != nil {
			return nil, err
		}
		merged, err := source.WaitForMerge(ctx, request.First, request.Through)
		return &merged, err
	})
	k.fetch.Handle(t, func(ctx context.Context, _ cluster.NodeID, request *fetchRequest, destination io.Writer) error {
		source, err := find(request.Partition)
		if err != nil {
			return err
		}
		if request.IsSalvage {
			return source.SendReadable(ctx, destination, request.Range, request.Minimum)
		}
		return source.Send(ctx, destination, request.Range, request.Minimum)
	})
}

// SourceReplica is a store on another node, or another store on this one.
type SourceReplica struct {
	Transport *transport.Transport
	Kind      Kind
	Node      cluster.NodeID
	Partition cluster.PartitionID
	// Limiter, if set, limits the bytes per second. Its burst is LimiterBurstBytes.
	Limiter *rate.Limiter
	// Layouts is that of the receiving node. A storage replica needs it to adopt the start of the donor.
	Layouts layout.View
	// ReadTimeout, unless 0, ends a copy with ErrReadTimeout once the source has sent nothing for that long.
	ReadTimeout time.Duration
	// Confirm, if set, must succeed before each copy.
	Confirm func(context.Context, SourceReplica) error
}

// LimiterBurstBytes is the largest read from a source replica with a Limiter.
const LimiterBurstBytes = 1 << 20

// LimitStream returns stream, slowed to the bytes per second of limiter unless that is nil.
func LimitStream(ctx context.Context, stream io.ReadCloser, limiter *rate.Limiter) io.ReadCloser {
	if limiter == nil {
		return stream
	}
	return limitedStream{ReadCloser: stream, ctx: ctx, limiter: limiter}
}

type limitedStream struct {
	io.ReadCloser
	ctx     context.Context
	limiter *rate.Limiter
}

func (s limitedStream) Read(buffer []byte) (int, error) {
	byteCount, err := s.ReadCloser.Read(buffer[:min(len(buffer), LimiterBurstBytes)])
	if err != nil {
		return byteCount, err
	}
	return byteCount, s.limiter.WaitN(s.ctx, byteCount)
}

// ListSourceReplicas returns a source replica for each of replicas that is active and not on this node.
func (k Kind) ListSourceReplicas(t *transport.Transport, partition cluster.PartitionID, replicas []cluster.Replica) []SourceReplica {
	var sourceReplicas []SourceReplica
	for _, replica := range replicas {
		if replica.State == cluster.ReplicaActive && replica.Node != t.LocalID() {
			sourceReplicas = append(sourceReplicas, SourceReplica{Transport: t, Kind: k, Node: replica.Node, Partition: partition})
		}
	}
	return sourceReplicas
}

// WaitForMerge implements store.MergePeer.
func (d SourceReplica) WaitForMerge(ctx context.Context, first store.Range, through logpos.Offset) (store.Range, error) {
	merged, err := d.Kind.merge.Call(transport.WithFailover(ctx), d.Transport, transport.To(d.Node), &mergeRequest{Partition: d.Partition, First: first, Through: through})
	if err != nil {
		return store.Range{}, err
	}
	return *merged, nil
}

// Open returns the stream of the segment of d that starts offsets, scrubbed to minimum.
func (d SourceReplica) Open(ctx context.Context, offsets store.Range, minimum watermark.Stamp) (io.ReadCloser, error) {
	return d.openStream(ctx, fetchRequest{Partition: d.Partition, Range: offsets, Minimum: minimum})
}

// openReadable returns the stream of store.Chain.SendReadable on d.
func (d SourceReplica) openReadable(ctx context.Context, offsets store.Range, minimum watermark.Stamp) (io.ReadCloser, error) {
	return d.openStream(ctx, fetchRequest{Partition: d.Partition, Range: offsets, Minimum: minimum, IsSalvage: true})
}

func (d SourceReplica) openStream(ctx context.Context, request fetchRequest) (io.ReadCloser, error) {
	if d.Confirm != nil {
		if err := d.Confirm(ctx, d); err != nil {
			return nil, err
		}
	}
	stream, err := d.Kind.fetch.Open(ctx, d.Transport, transport.To(d.Node), &request)
	if err != nil {
		return nil, err
	}
	if d.ReadTimeout > 0 {
		stream = timedStream{stream, d.ReadTimeout}
	}
	return LimitStream(ctx, stream, d.Limiter), nil
}

// CopyNext appends the next segment of d to destination. The segment ends at or
// before through and is scrubbed to minimum and to the floor of destination.
func (d SourceReplica) CopyNext(ctx context.Context, destination *store.Store, through logpos.Offset, minimum watermark.Stamp) error {
	offsets := store.Range{After: destination.Status().Through, Through: through}
	stream, err := d.Open(ctx, offsets, minimum.Max(destination.MinWatermark()))
	if err == nil {
		defer stream.Close()
		err = destination.Receive(ctx, stream)
	}
	if err != nil {
		return fmt.Errorf("copy partition %d after offset %d from the %s of node %s: %w", d.Partition, offsets.After, d.Kind.name, d.Node, err)
	}
	return nil
}

// Describe returns the state of the store of d.
func (d SourceReplica) Describe(ctx context.Context) (*Description, error) {
	return d.Kind.describe.Call(ctx, d.Transport, transport.To(d.Node), &describeRequest{Partition: d.Partition})
}

// adoptStart drops the offsets of destination through offset, which d has dropped according to description.
// It fails until the local layout has the round that took them: readers would take them for expired (I11).
func (d SourceReplica) adoptStart(destination *store.Store, description *Description, offset logpos.Offset) error {
	if frontier := getFrontier(d.Layouts, d.Partition); frontier < description.Regrouped {
		return fmt.Errorf("node %s has regrouped partition %d through offset %d, the local layout only through %d", d.Node, d.Partition, description.Regrouped, frontier)
	}
	return destination.DropThrough(offset)
}

// Follow makes one step towards the content of d, a store of the same kind as
// destination: it skips what d has dropped and copies at most one segment. Offsets through
// maxSkippedOffset that are corrupt on d become a gap, which the Repairer of destination fills.
// It returns the description of d from before the step.
func (d SourceReplica) Follow(ctx context.Context, destination *store.Store, minimum watermark.Stamp, maxSkippedOffset logpos.Offset) (*Description, error) {
	description, err := d.Describe(ctx)
	if err != nil {
		return nil, err
	}
	if description.Start > destination.Status().Through {
		if err := d.adoptStart(destination, description, description.Start); err != nil {
			return nil, err
		}
	}
	through := destination.Status().Through
	if corrupt, isCorrupt := description.FindCorrupt(through + 1); isCorrupt && through < maxSkippedOffset {
		err = destination.SkipThrough(ctx, min(corrupt.Through, maxSkippedOffset))
	} else if description.Through > through {
		err = d.CopyNext(ctx, destination, description.Through, minimum)
	}
	// d may have dropped the segment after the description.
	if status.Is(err, status.OutOfRange) {
		if newer, describeError := d.Describe(ctx); describeError == nil && newer.Start > through {
			return newer, d.adoptStart(destination, newer, newer.Start)
		}
	}
	return description, err
}
