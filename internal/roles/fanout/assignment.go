package fanout

import (
	"maps"
	"math"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
)

// assignShards divides the shards of each window evenly among their holders outside excluded.
// Node 0 gets those without such a holder. It leaves out the shards that have expired or are lost.
func assignShards(current *layout.Layout, shards ShardList, excluded []cluster.NodeID, isSuspected func(cluster.NodeID) bool) []Target {
	const suspectedCost, excludedCost = math.MaxInt32 / 2, math.MaxInt32
	type nodeShards struct {
		ShardListBuilder
		baseCost int
	}
	unassigned := new(nodeShards)
	shardsByNode := map[cluster.NodeID]*nodeShards{0: unassigned}
	var window *layout.Window
	for id := range shards.All() {
		if window == nil || window.ID != id.Window {
			window = current.FindWindow(id.Window)
		}
		placement := new(layout.Shard)
		if window != nil && int(id.Index) < len(window.Shards[id.Kind]) {
			placement = &window.Shards[id.Kind][id.Index]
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
				} else if isSuspected(node) {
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
		}
		chosen.Add(id)
	}
	var targets []Target
	for _, node := range slices.Sorted(maps.Keys(shardsByNode)) {
		if list := shardsByNode[node].List; len(list) > 0 {
			targets = append(targets, Target{Shards: list, Node: node})
		}
	}
	return targets
}

// groupByNode assigns each target to a storage node outside excluded, or to node 0 if
// there is none. The busiest node sets the duration of a read, so it evens out their shares.
func (s *selector) groupByNode(targets []Target, excluded []cluster.NodeID) map[cluster.NodeID][]Target {
	targetsByNode := map[cluster.NodeID][]Target{}
	getCost := func(target Target, node cluster.NodeID) int {
		if node == target.Node || s.policy.PrefersLocalCopy && node == s.config.View.LocalID() {
			return -1
		}
		return len(targetsByNode[node])
	}
	var shardTargets []Target
	for _, target := range targets {
		switch {
		case target.IsPartition():
			var chosen cluster.NodeID
			for _, node := range s.listStorageNodes(target.Partition) {
				if !slices.Contains(excluded, node) && (chosen == 0 || getCost(target, node) < getCost(target, chosen) && !s.isSuspected(node)) {
					chosen = node
				}
			}
			target.Node = chosen
			targetsByNode[chosen] = append(targetsByNode[chosen], target)
		case target.Node != 0 && !slices.Contains(excluded, target.Node) && !s.isSuspected(target.Node):
			shardTargets = append(shardTargets, target)
		default:
			// A holder in any layout either has the pinned rounds or refuses the request.
			current := s.getLayout()
			shardTargets = append(shardTargets, assignShards(current, target.Shards, excluded, s.isSuspected)...)
			if target.Shards, target.Node = s.listRemovedShards(current, target.Shards), 0; len(target.Shards) > 0 {
				shardTargets = append(shardTargets, target)
			}
		}
	}
	for _, target := range shardTargets {
		targetsByNode[target.Node] = append(targetsByNode[target.Node], target)
	}
	return targetsByNode
}

// listRemovedShards returns those of shards that Policy.RequiresRemovedShards makes fail under current.
func (s *selector) listRemovedShards(current *layout.Layout, shards ShardList) ShardList {
	if !s.policy.RequiresRemovedShards {
		return nil
	}
	var removed ShardListBuilder
	for id := range shards.All() {
		if placement := current.FindShard(id); id.Window <= current.ExpiredThrough || placement != nil && placement.IsLost {
			removed.Add(id)
		}
	}
	return removed.List
}

// listStorageNodes returns the nodes with an active storage replica of
// partition id, in the order of the map but with suspected nodes last.
func (s *selector) listStorageNodes(id cluster.PartitionID) []cluster.NodeID {
	partition := s.getMap().FindPartition(id)
	if partition == nil {
		return nil
	}
	return cluster.OrderForFailover(partition.ListStorageNodes(), s.isSuspected)
}

// listCopyNodes returns the storage nodes of a partition. For shards it returns one
// holder of each, or 0, and a holder that isAvoided accepts only if there is no other.
func (s *selector) listCopyNodes(target Target, isAvoided func(cluster.NodeID) bool) (nodes []cluster.NodeID) {
	if target.IsPartition() {
		return s.listStorageNodes(target.Partition)
	}
	for _, assigned := range assignShards(s.getLayout(), target.Shards, nil, isAvoided) {
		nodes = append(nodes, assigned.Node)
	}
	return nodes
}
