package fanout

import (
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
)

// unassignedIndex is the element of windowAssignment.nodeIndexes for a shard that no read needs.
const unassignedIndex = math.MaxUint16

// windowAssignment has the node that reads each row shard of one window while no node has failed. It is immutable.
type windowAssignment struct {
	id layout.WindowID
	// nodes has node 0 if a shard has no holder. A window has fewer than unassignedIndex row shards.
	nodes       []cluster.NodeID
	nodeIndexes []uint16
}

// assignWindow divides the row shards of window evenly among their holders.
func assignWindow(window *layout.Window) *windowAssignment {
	assigned := &windowAssignment{id: window.ID}
	if window.IsEmpty() {
		return assigned
	}
	shards, usesFirstHolders := window.Shards[layout.RowShard], hasBalancedFirstHolders(window)
	assigned.nodeIndexes = slices.Repeat([]uint16{unassignedIndex}, len(shards))
	indexByNode, shardCounts := map[cluster.NodeID]uint16{}, map[cluster.NodeID]int{}
	for index := range shards {
		if shards[index].IsLost {
			continue
		}
		var chosen cluster.NodeID
		for _, node := range shards[index].Holders {
			if chosen == 0 || !usesFirstHolders && shardCounts[node] < shardCounts[chosen] {
				chosen = node
			}
		}
		if shardCounts[chosen]++; shardCounts[chosen] == 1 {
			indexByNode[chosen], assigned.nodes = uint16(len(assigned.nodes)), append(assigned.nodes, chosen)
		}
		assigned.nodeIndexes[index] = indexByNode[chosen]
	}
	return assigned
}

// hasBalancedFirstHolders reports whether no node is the first holder of more than its share of the row shards of
// window, as when it opens. The greedy choice of assignWindow can give one of three nodes half of them.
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

func (a *windowAssignment) isEqual(other *windowAssignment) bool {
	return a == other || a.id == other.id && slices.Equal(a.nodes, other.nodes) && slices.Equal(a.nodeIndexes, other.nodeIndexes)
}

// targetBuilder collects the shards of each node.
type targetBuilder map[cluster.NodeID]*ShardListBuilder

func (b targetBuilder) getList(node cluster.NodeID) *ShardListBuilder {
	if b[node] == nil {
		b[node] = new(ShardListBuilder)
	}
	return b[node]
}

// listTargets returns one target for each node, sorted by node.
func (b targetBuilder) listTargets() (targets []Target) {
	for _, node := range slices.Sorted(maps.Keys(b)) {
		targets = append(targets, Target{Shards: b[node].List, Node: node})
	}
	return slices.Clip(targets)
}

// listAssignedShards returns every shard of windows.
func listAssignedShards(windows []*windowAssignment) []Target {
	builder := targetBuilder{}
	var lists []*ShardListBuilder
	for _, window := range windows {
		lists = lists[:0]
		for _, node := range window.nodes {
			lists = append(lists, builder.getList(node))
		}
		for index, nodeIndex := range window.nodeIndexes {
			if nodeIndex != unassignedIndex {
				lists[nodeIndex].Add(layout.ShardID{Window: window.id, Index: uint32(index)})
			}
		}
	}
	return builder.listTargets()
}

// layoutAssignment is the assignment of one layout. It is immutable.
type layoutAssignment struct {
	layout *layout.Layout
	// windows is parallel to layout.Windows, and targets has all their shards.
	windows  []*windowAssignment
	byWindow map[*layout.Window]*windowAssignment
	targets  []Target
}

func (a *layoutAssignment) assignWindow(window *layout.Window) *windowAssignment {
	if assigned := a.byWindow[window]; assigned != nil {
		return assigned
	}
	return assignWindow(window)
}

// assignmentCache derives the assignment of a layout from the last one. Each round changes the layout
// several times, but only its open window, and a month on 1,000 nodes has over a million row shards.
type assignmentCache struct {
	mutex sync.Mutex
	last  layoutAssignment
}

func (c *assignmentCache) assignLayout(pinned *layout.Layout) layoutAssignment {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.last.layout == pinned {
		return c.last
	}
	next := layoutAssignment{layout: pinned, byWindow: make(map[*layout.Window]*windowAssignment, len(pinned.Windows)), targets: c.last.targets}
	for _, window := range pinned.Windows {
		assigned := c.last.assignWindow(window)
		next.windows, next.byWindow[window] = append(next.windows, assigned), assigned
	}
	if !slices.EqualFunc(next.windows, c.last.windows, (*windowAssignment).isEqual) {
		next.targets = listAssignedShards(next.windows)
	}
	// A long read that pins an old layout must not displace the current one.
	if c.last.layout == nil || pinned.Version >= c.last.layout.Version {
		c.last = next
	}
	return next
}

// ListRowShards returns every row shard of pinned, whatever the state of the nodes. The caller must not modify the result.
// It is the same on all nodes, so one copy of a shard is in a page cache, not each of them.
func (c *Coordinator) ListRowShards(pinned *layout.Layout) []Target {
	return c.assignments.assignLayout(pinned).targets
}

// AssignWindows is ListRowShards for windows, which are among those of pinned.
func (c *Coordinator) AssignWindows(pinned *layout.Layout, windows []*layout.Window) []Target {
	whole, selected := c.assignments.assignLayout(pinned), make([]*windowAssignment, len(windows))
	for index, window := range windows {
		selected[index] = whole.assignWindow(window)
	}
	return listAssignedShards(selected)
}

// AssignOwnerShards is AssignWindows for only the row shard of each window that fingerprint is routed to.
func (c *Coordinator) AssignOwnerShards(pinned *layout.Layout, windows []*layout.Window, fingerprint uint64) []Target {
	whole, builder := c.assignments.assignLayout(pinned), targetBuilder{}
	for _, window := range windows {
		assigned, index := whole.assignWindow(window), window.RouteKey(layout.RowShard, fingerprint)
		if int(index) < len(assigned.nodeIndexes) && assigned.nodeIndexes[index] != unassignedIndex {
			builder.getList(assigned.nodes[assigned.nodeIndexes[index]]).Add(layout.ShardID{Window: window.ID, Index: index})
		}
	}
	return builder.listTargets()
}
