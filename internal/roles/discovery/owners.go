package discovery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// ErrLinksLost is the permanent error of an OwnerResolver whose rows may have outlived their link rows.
var ErrLinksLost = errors.New("a recovery has declared link rows lost since the read has started")

// OwnerResolver sets the Owners of those rows of chunks that were read before they were regrouped.
type OwnerResolver func(ctx context.Context, view *tombstone.View, chunks [][]record.Row) error

// NewOwnerResolver returns the resolver for a read that has yet to start, of each partition through offsets.
func (f *Finder) NewOwnerResolver(offsets []uint64) OwnerResolver {
	initial, initialMap := f.GetLayout(), f.View.Map()
	var start Cursor
	for _, window := range initial.Windows {
		if window.HasExpiredLinks {
			start.round = window.Through
		}
	}
	return func(ctx context.Context, view *tombstone.View, chunks [][]record.Row) error {
		var unresolved []*record.Row
		ownersByTrace := map[record.TraceDigest][]record.Owner{}
		for _, rows := range chunks {
			for index := range rows {
				row := &rows[index]
				if row.CanLink() && len(row.Owners) == 0 && row.Position.Offset > initial.GetFrontier(cluster.PartitionID(row.Position.Partition)) {
					unresolved, ownersByTrace[view.Digester().DigestTrace(&row.TraceID)] = append(unresolved, row), nil
				}
			}
		}
		if err := f.readOwners(ctx, offsets, start, view.Stamp().Sequence, ownersByTrace); err != nil {
			return err
		}
		if len(unresolved) > 0 && f.hasLostLinksSince(initial, initialMap) {
			return ErrLinksLost
		}
		for _, row := range unresolved {
			row.Owners = ownersByTrace[view.Digester().DigestTrace(&row.TraceID)]
		}
		return nil
	}
}

func (f *Finder) hasLostLinksSince(initial *layout.Layout, initialMap *cluster.Map) bool {
	for _, window := range f.GetLayout().Windows {
		for index, shard := range window.Shards[layout.LinkShard] {
			if !shard.IsLost {
				continue
			}
			if earlier := initial.FindShard(layout.ShardID{Window: window.ID, Kind: layout.LinkShard, Index: uint32(index)}); earlier == nil || !earlier.IsLost {
				return true
			}
		}
	}
	return slices.ContainsFunc(f.View.Map().Partitions, func(placement cluster.Partition) bool {
		earlier := initialMap.FindPartition(placement.ID)
		return earlier != nil && placement.LostThrough > earlier.LostThrough
	})
}

// readOwners sets each value of ownersByTrace to the subjects in the link rows after start and through offsets.
func (f *Finder) readOwners(ctx context.Context, offsets []uint64, start Cursor, head uint64, ownersByTrace map[record.TraceDigest][]record.Owner) error {
	p := &pass{Finder: f, Request: Request{Map: f.View.Map(), Head: head}}
	p.offsets = make([]uint64, len(p.Map.Partitions))
	copy(p.offsets, offsets)
	for _, placement := range p.Map.Partitions {
		p.leaders = append(p.leaders, cmp.Or(f.router.GuessLeader(placement.ID), placement.GetPreferredNode()))
	}
	sorted := slices.SortedFunc(maps.Keys(ownersByTrace), func(first, second record.TraceDigest) int { return bytes.Compare(first[:], second[:]) })
	for traces := range slices.Chunk(sorted, maxRequestTraceCount) {
		var request readRequest
		for _, trace := range traces {
			request.Traces = append(request.Traces, trace[:]...)
		}
		if _, err := p.readRows(ctx, request, start, func(current *row) error {
			for _, found := range current.owners {
				ownersByTrace[current.trace] = link.AddOwner(ownersByTrace[current.trace], found.Owner)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	for trace, owners := range ownersByTrace {
		ownersByTrace[trace] = link.AppendSubjects(owners[:0], owners)
	}
	return nil
}
