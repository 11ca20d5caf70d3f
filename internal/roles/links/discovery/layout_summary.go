package discovery

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/roles/fanout"
)

// layoutSummary holds what each search needs of one layout, and takes a visit to every link shard to compute.
type layoutSummary struct {
	layout *layout.Layout
	// primaryShards has, for each node, the link shards with rounds of which it is the first holder. Node 0 has those without a holder.
	primaryShards map[cluster.NodeID]fanout.ShardList
	// hasLostLinks is set if layout.HasLostLinks is true for a window.
	hasLostLinks bool
	// expired and damaged are the windows with rounds that lack link rows, sorted by ID. A damaged window has a lost link shard.
	expired, damaged []*layout.Window
}

// summaryCache keeps the summary of the last layout. It is safe for concurrent use.
type summaryCache struct {
	// node, unless 0, is the only key of primaryShards.
	node cluster.NodeID
	last atomic.Pointer[layoutSummary]
}

func (c *summaryCache) summarizeLayout(current *layout.Layout) *layoutSummary {
	if cached := c.last.Load(); cached != nil && cached.layout == current {
		return cached
	}
	summary := &layoutSummary{layout: current, primaryShards: map[cluster.NodeID]fanout.ShardList{}}
	builders := map[cluster.NodeID]*fanout.ShardListBuilder{}
	for _, window := range current.Windows {
		summary.hasLostLinks = summary.hasLostLinks || current.HasLostLinks(window)
		if window.IsEmpty() {
			continue
		}
		hasLostShard := false
		for index, shard := range window.Shards[layout.LinkShard] {
			if hasLostShard = hasLostShard || shard.IsLost; shard.IsLost {
				continue
			}
			var node cluster.NodeID
			if len(shard.Holders) > 0 {
				node = shard.Holders[0]
			}
			if c.node != 0 && node != c.node {
				continue
			}
			if builders[node] == nil {
				builders[node] = new(fanout.ShardListBuilder)
			}
			builders[node].Add(layout.ShardID{Window: window.ID, Kind: layout.LinkShard, Index: uint32(index)})
		}
		if window.HasExpiredLinks {
			summary.expired = append(summary.expired, window)
		}
		if hasLostShard {
			summary.damaged = append(summary.damaged, window)
		}
	}
	for node, builder := range builders {
		summary.primaryShards[node] = builder.List
	}
	c.last.Store(summary)
	return summary
}

// listTargets returns every link shard that has rounds and is not lost.
func (s *layoutSummary) listTargets() (targets []fanout.Target) {
	for _, node := range slices.Sorted(maps.Keys(s.primaryShards)) {
		targets = append(targets, fanout.Target{Shards: s.primaryShards[node], Node: node})
	}
	return targets
}

// digestShards returns nodeRequest.PrimaryShardsDigest, which is not 0.
func digestShards(shards fanout.ShardList) uint64 { return xxh3.Hash(shards) | 1 }
