package fanout

import (
	"cmp"
	"context"
	"math"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/stores/store"
)

// Pin is what a request reads of each shard.
type Pin struct {
	// LayoutVersion is that of the pinned layout.
	LayoutVersion layout.Version `json:"layout_version,omitempty"`
	Rounds        store.Range    `json:"rounds,omitzero"`
	// PartitionOffsets, unless nil, restricts the rows of shards to a range for each partition.
	PartitionOffsets []store.Range `json:"partition_offsets,omitempty"`
}

// NewPin returns the Pin for all committed rounds of pinned.
func NewPin(pinned *layout.Layout) Pin { return Pin{}.withLayout(pinned) }

// withLayout returns p through the committed round of pinned.
func (p Pin) withLayout(pinned *layout.Layout) Pin {
	p.LayoutVersion, p.Rounds.Through = pinned.Version, logpos.Offset(pinned.Committed)
	return p
}

func (p *Pin) setPartitionOffsets(partition cluster.PartitionID, offsets store.Range) {
	p.PartitionOffsets = append(p.PartitionOffsets, make([]store.Range, max(0, int(partition)+1-len(p.PartitionOffsets)))...)
	p.PartitionOffsets[partition] = offsets
}

// Pass divides offsets of partitions at the frontier of one layout. If a round takes the rows of a partition before they
// are read, the next pass reads that partition's part of the new runs, and what remains above the new frontier.
type Pass struct {
	Layout *layout.Layout
	// Pin has the offsets through the frontier. Its PartitionOffsets is nil if there are none.
	Pin Pin
	// Partitions has the offsets above the frontier.
	Partitions []Target
}

// NewPass returns the first pass over partitions.
func NewPass(pinned *layout.Layout, partitions []Target) Pass {
	pass := Pass{Layout: pinned, Pin: NewPin(pinned)}
	for _, partition := range partitions {
		frontier, through := pinned.GetFrontier(partition.Partition), cmp.Or(partition.Through, math.MaxUint64)
		if frontier > partition.After {
			pass.Pin.setPartitionOffsets(partition.Partition, store.Range{After: partition.After, Through: min(frontier, through)})
			partition.After = frontier
		}
		if through > partition.After {
			pass.Partitions = append(pass.Partitions, partition)
		}
	}
	return pass
}

// Advance returns the pass under later over stale, those of p.Partitions that the rounds after p have overtaken.
func (p Pass) Advance(later *layout.Layout, stale []Target) Pass {
	next := NewPass(later, stale)
	next.Pin.Rounds.After = logpos.Offset(p.Layout.Committed)
	return next
}

// ErrNoPartitions is the error of a read before the cluster has formed.
var ErrNoPartitions = status.Errorf(status.Unavailable, "the cluster has no partitions yet")

// ReadNewest calls read with the newest layout and a target for all of every partition, and again with
// a newer layout after status.StaleLayout. No partition is read through less than by an earlier call.
// Failed targets become a Coverage if allowsPartial is set, and otherwise an error.
func (c *Coordinator) ReadNewest(ctx context.Context, allowsPartial bool, read func(pinned *layout.Layout, partitions []Target) (Report, error)) (Coverage, error) {
	for pinned := c.config.Layouts.Layout(); ; {
		clusterMap := c.config.View.Map()
		if len(clusterMap.Partitions) == 0 {
			return Coverage{}, ErrNoPartitions
		}
		report, err := read(pinned, applyMinOffsets(ctx, c.readOffsets.listTargets(clusterMap)))
		if err == nil {
			c.readOffsets.recordResults(clusterMap, report.Targets)
			return checkCoverage(report, len(clusterMap.Partitions), allowsPartial)
		}
		if status.Is(err, status.StaleLayout) {
			pinned, err = c.waitForNewerLayout(ctx, pinned.Version)
		}
		if err != nil {
			return Coverage{}, err
		}
	}
}

// waitForNewerLayout returns a layout after version stale, which another node has reported to exist.
func (c *Coordinator) waitForNewerLayout(ctx context.Context, stale layout.Version) (*layout.Layout, error) {
	ctx, cancel := context.WithTimeout(ctx, SourceTimeout)
	defer cancel()
	return c.config.Layouts.WaitForLayout(ctx, stale+1)
}
