package query

import (
	"maps"
	"math"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
)

// shardAssignment is the row shards of one layout, as one target for each node.
type shardAssignment struct {
	version layout.Version
	targets []target
}

// listShardTargets returns every row shard of pinned. The caller must not modify the result.
// It is the same on all nodes, so one copy of a shard is in a page cache, not each of them.
func (e *Engine) listShardTargets(pinned *layout.Layout) []target {
	cached := e.assignment.Load()
	if cached == nil || cached.version != pinned.Version {
		cached = &shardAssignment{pinned.Version, assignWindows(pinned, pinned.Windows)}
		e.assignment.Store(cached)
	}
	return cached.targets
}

// assignWindows is assignShards for the row shards of windows, whatever the state of the nodes.
func assignWindows(pinned *layout.Layout, windows []*layout.Window) []target {
	var shards shardListBuilder
	for _, window := range windows {
		for index := 0; index < len(window.Shards[layout.RowShard]) && !window.IsEmpty(); index++ {
			shards.add(layout.ShardID{Window: window.ID, Index: uint32(index)})
		}
	}
	return assignShards(pinned, shards.list, nil, nil)
}

// hasBalancedFirstHolders reports whether no node is the first holder of more than its share of the row shards of
// window, as when it opens. The greedy choice of assignShards can give one of three nodes half of them.
func hasBalancedFirstHolders(window *layout.Window) bool {
	shards, shardCounts := window.Shards[layout.RowShard], map[cluster.NodeID]int{}
	for index := range shards {
		increment := 1
		for _, node := range shards[index].Holders {
			shardCounts[node] += increment
			increment = 0
		}
	}
	for _, shardCount := range shardCounts {
		if (shardCount-1)*len(shardCounts) >= len(shards) {
			return false
		}
	}
	return true
}

// assignShards divides the shards of each window evenly among their holders outside excluded.
// Node 0 gets those without such a holder. It leaves out the shards that have expired or are lost.
// isSuspected is nil if shards has whole windows and the state of the nodes does not matter.
func assignShards(current *layout.Layout, shards shardList, excluded []cluster.NodeID, isSuspected func(cluster.NodeID) bool) []target {
	const suspectedCost, excludedCost = math.MaxInt32 / 2, math.MaxInt32
	type nodeShards struct {
		shardListBuilder
		baseCost int
	}
	unassigned := new(nodeShards)
	shardsByNode := map[cluster.NodeID]*nodeShards{0: unassigned}
	var window *layout.Window
	var usesFirstHolders bool
	for id := range shards.All() {
		if window == nil || window.ID != id.Window {
			window = current.FindWindow(id.Window)
			usesFirstHolders = isSuspected == nil && window != nil && hasBalancedFirstHolders(window)
		}
		placement := new(layout.Shard)
		if window != nil && int(id.Index) < len(window.Shards[layout.RowShard]) {
			placement = &window.Shards[layout.RowShard][id.Index]
		}
		if placement.IsLost || id.Window <= current.ExpiredThrough {
			continue
		}
		chosen, chosenCost := unassigned, excludedCost
		for _, node := range placement.Holders {
			candidate := shardsByNode[node]
			if candidate == nil {
				candidate = new(nodeShards)
				if slices.Contains(excluded, node) {
					candidate.baseCost = excludedCost
				} else if isSuspected != nil && isSuspected(node) {
					candidate.baseCost = suspectedCost
				}
				shardsByNode[node] = candidate
			}
			cost := candidate.baseCost
			if candidate.last.Window == id.Window {
				cost += candidate.windowShardCount
			}
			if cost < chosenCost {
				chosen, chosenCost = candidate, cost
			}
			if usesFirstHolders {
				break
			}
		}
		chosen.add(id)
	}
	var targets []target
	for _, node := range slices.Sorted(maps.Keys(shardsByNode)) {
		if list := shardsByNode[node].list; len(list) > 0 {
			targets = append(targets, target{Shards: list, Node: node})
		}
	}
	return targets
}

// groupByNode assigns each target to a storage node outside excluded, or to node 0 if
// there is none. The busiest node sets the time of a query, so it evens out their shares.
func (f *fanOut) groupByNode(targets []target, excluded []cluster.NodeID) map[cluster.NodeID][]target {
	targetsByNode := map[cluster.NodeID][]target{}
	getCost := func(target target, node cluster.NodeID) int {
		// A request to another node costs more than a lookup does.
		if node == target.Node || node == f.engine.cluster.LocalID() && f.task.isLookup() {
			return -1
		}
		return len(targetsByNode[node])
	}
	var shardTargets []target
	for _, target := range targets {
		switch {
		case target.isPartition():
			var chosen cluster.NodeID
			for _, node := range f.engine.listStorageNodes(target.Partition) {
				if !slices.Contains(excluded, node) && (chosen == 0 || getCost(target, node) < getCost(target, chosen) && !f.engine.isSuspected(node)) {
					chosen = node
				}
			}
			target.Node = chosen
			targetsByNode[chosen] = append(targetsByNode[chosen], target)
		case target.Node != 0 && !slices.Contains(excluded, target.Node) && !f.engine.isSuspected(target.Node):
			shardTargets = append(shardTargets, target)
		default:
			// A holder in any layout either has the pinned rounds or refuses the request.
			current := f.engine.layouts.Layout()
			shardTargets = append(shardTargets, assignShards(current, target.Shards, excluded, f.engine.isSuspected)...)
			if target.Shards, target.Node = f.task.listRemovedShards(current, target.Shards), 0; len(target.Shards) > 0 {
				shardTargets = append(shardTargets, target)
			}
		}
	}
	for _, target := range shardTargets {
		targetsByNode[target.Node] = append(targetsByNode[target.Node], target)
	}
	return targetsByNode
}
