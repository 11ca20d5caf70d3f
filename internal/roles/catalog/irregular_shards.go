package catalog

import (
	"cmp"
	"iter"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
)

// irregularShards caches the shards of a window that have one of nodes, a joining node, or other than copyCount holders.
type irregularShards struct {
	// nodes is sorted.
	nodes     []cluster.NodeID
	copyCount int
	ids       []layout.ShardID
}

func (i *Input) isRegular(id cluster.NodeID) bool {
	node := i.getNode(id)
	return node.isWorking() && node.isRetained()
}

// listIrregularShards iterates over the shards of window, in order. It may skip one that has CopyCount regular holders in enough
// zones, and neither a joining node nor a report. One failed node among hundreds is in every window, but in few of its shards.
func (v inventory) listIrregularShards(window *encodedWindow) iter.Seq2[layout.ShardID, *layout.Shard] {
	if window.IsEmpty() || v.zones.hasShardLackingZone(window) {
		return window.AllShards()
	}
	nodes, cached := filterNodes(window.nodes, func(id cluster.NodeID) bool { return !v.isRegular(id) }), window.irregularShards.Load()
	if cached == nil || cached.copyCount != v.CopyCount || !slices.Equal(cached.nodes, nodes) {
		cached = findIrregularShards(window, slices.Clone(nodes), v.CopyCount)
		window.irregularShards.Store(cached)
	}
	ids := slices.Concat(cached.ids, v.reportedIDs[window.ID])
	slices.SortFunc(ids, func(first, second layout.ShardID) int {
		return cmp.Or(cmp.Compare(first.Kind, second.Kind), cmp.Compare(first.Index, second.Index))
	})
	ids = slices.Compact(ids)
	return func(yield func(layout.ShardID, *layout.Shard) bool) {
		for _, id := range ids {
			// A report can name any shard.
			if int(id.Kind) < len(window.Shards) && int(id.Index) < len(window.Shards[id.Kind]) && !yield(id, &window.Shards[id.Kind][id.Index]) {
				return
			}
		}
	}
}

func findIrregularShards(window *encodedWindow, nodes []cluster.NodeID, copyCount int) *irregularShards {
	found := &irregularShards{nodes: nodes, copyCount: copyCount}
	isListed := func(id cluster.NodeID) bool {
		_, isFound := slices.BinarySearch(nodes, id)
		return isFound
	}
	for id, shard := range window.AllShards() {
		if len(shard.Holders) != copyCount || len(shard.Joining) > 0 || slices.ContainsFunc(shard.Holders, isListed) {
			found.ids = append(found.ids, id)
		}
	}
	return found
}
