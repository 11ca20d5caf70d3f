package links

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
)

const (
	maxDelegateLevelCount = 2
	// A delegate serves childFactor times maxDirectCallCount nodes. The leader serves as many
	// nodes itself, but only maxDirectCallCount/childFactor delegates, since it has more to do in such a cluster.
	childFactor = 2
	// A delegate serves up to spareChildFactor times maxDirectCallCount collectors if all delegates then are nodes that hold no records.
	spareChildFactor = 3
	// A cluster of fewer than minDelegatedNodeCount has hardly a node that is no controller.
	minDelegatedNodeCount = 5
	// A level has at least minPoolSize delegates, so that a hedge has a target. The added one has no children of its own.
	minPoolSize = 2
	// After a failure, a node uses the next of successorCount delegates for suspicionPeriod.
	successorCount  = 3
	suspicionPeriod = 10 * time.Second
)

// delegateTree is the delegates of one cluster map. It is immutable.
type delegateTree struct {
	clusterMap *cluster.Map
	// candidates is the result of listCandidates, and has this node at localIndex.
	candidates []cluster.NodeID
	localIndex int
	// counts has the delegates with children at each level.
	counts [maxDelegateLevelCount]int
	// The upper pool starts with the first of candidates, and the lower one at lowerOffset.
	lowerOffset int
}

func newDelegateTree(current *cluster.Map, localID cluster.NodeID, maxDirectCallCount int) *delegateTree {
	tree := &delegateTree{clusterMap: current, candidates: listCandidates(current)}
	var collectorCount, spareCount int
	tree.localIndex = max(slices.Index(tree.candidates, localID), 0)
	for index := range current.Nodes {
		switch node := &current.Nodes[index]; {
		case node.Decommissioned:
		case node.HasRole(cluster.RoleCollector):
			collectorCount++
		case !node.HasRole(cluster.RoleStorage) && !node.HasRole(cluster.RoleController):
			spareCount++
		}
	}
	maxDirectCallCount = cmp.Or(maxDirectCallCount, cluster.DefaultMaxDirectCallCount)
	tree.counts = countDelegates(len(tree.candidates), maxDirectCallCount)
	tree.lowerOffset = tree.getPoolSize(1)
	// The pools overlap only if the lower one would otherwise need a node with records.
	childCount := spareChildFactor * maxDirectCallCount
	if minCount := max((collectorCount+childCount-1)/childCount, minPoolSize); spareCount >= minCount {
		tree.counts[0] = min(tree.counts[0], max(spareCount-tree.lowerOffset, minCount))
		tree.lowerOffset = min(tree.lowerOffset, spareCount-tree.getPoolSize(0))
	}
	return tree
}

// getPoolSize returns the number of delegates that get the requests with level.
func (t *delegateTree) getPoolSize(level uint8) int {
	if t.counts[level] == 0 {
		return 0
	}
	return max(t.counts[level], minPoolSize)
}

// countChoices returns how many delegates one node may use for its requests with level.
func (t *delegateTree) countChoices(level uint8) int {
	return min(t.getPoolSize(level), successorCount)
}

// countDelegates returns how many each level has in a cluster of nodeCount. The callers of a level without any call the leader.
func countDelegates(nodeCount, maxDirectCallCount int) (counts [maxDelegateLevelCount]int) {
	childCount := childFactor * maxDirectCallCount
	if nodeCount > max(childCount, minDelegatedNodeCount-1) {
		counts[0] = (nodeCount + childCount - 1) / childCount
	}
	if maxTopCount := max(maxDirectCallCount/childFactor, 1); counts[0] > maxTopCount {
		counts[1] = min((counts[0]+childCount-1)/childCount, maxTopCount)
	}
	return counts
}

// markerRoutes selects the delegates of one node. It is safe for concurrent use.
type markerRoutes struct {
	view               cluster.View
	maxDirectCallCount int

	// mutex guards the fields below.
	mutex sync.Mutex
	tree  *delegateTree
	// suspicions is indexed by markersRequest.Level.
	suspicions [maxDelegateLevelCount]suspicion
}

// suspicion states that skippedCount delegates have failed, the last one at failedAt.
type suspicion struct {
	skippedCount int
	failedAt     time.Time
}

func (r *markerRoutes) getTree() *delegateTree {
	current := r.view.Map()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.tree == nil || r.tree.clusterMap != current {
		r.tree = newDelegateTree(current, r.view.LocalID(), r.maxDirectCallCount)
	}
	return r.tree
}

// selectDelegate returns the node that gets the requests of this one with level, or 0 for the leader.
func (r *markerRoutes) selectDelegate(level uint8) (delegate cluster.NodeID, skippedCount int) {
	if level == maxDelegateLevelCount {
		return 0, 0
	}
	r.mutex.Lock()
	if state := r.suspicions[level]; time.Since(state.failedAt) <= suspicionPeriod {
		skippedCount = state.skippedCount
	}
	r.mutex.Unlock()
	return r.findDelegate(level, skippedCount), skippedCount
}

// suspectDelegate makes selectDelegate return the successor of its result with skippedCount.
func (r *markerRoutes) suspectDelegate(level uint8, skippedCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.suspicions[level] = suspicion{skippedCount + 1, time.Now()}
}

// findDelegate returns the choice of this node after skippedCount others, which wrap around, or 0 if level has no delegate.
func (r *markerRoutes) findDelegate(level uint8, skippedCount int) cluster.NodeID {
	tree := r.getTree()
	count, poolSize := tree.counts[level], tree.getPoolSize(level)
	if count == 0 {
		return 0
	}
	// The successors are in the same pool, so they add no caller of the leader. They differ among the children of a delegate.
	index := tree.localIndex % count
	if step := skippedCount % tree.countChoices(level); step > 0 {
		index = (index + 1 + (tree.localIndex/count+step-1)%(poolSize-1)) % poolSize
	}
	if level == 0 {
		index += tree.lowerOffset
	}
	// A node that is in no pool replaces one that is down.
	for step := range successorCount {
		if delegate := tree.candidates[(index+step*(tree.lowerOffset+tree.getPoolSize(0)))%len(tree.candidates)]; !r.view.IsDown(delegate) {
			return delegate
		}
	}
	return 0
}

// listCandidates returns the nodes of current in the order in which they become delegates: those
// that hold no records first, and the controllers last, because one of them is the leader. The highest
// IDs come first, because the lowest are the parents of cluster.ListTreeParent.
func listCandidates(current *cluster.Map) (candidates []cluster.NodeID) {
	getRank := func(node *cluster.Node) int {
		return slices.IndexFunc([]cluster.Role{cluster.RoleController, cluster.RoleStorage, cluster.RoleCollector, cluster.RoleQuery}, node.HasRole)
	}
	for rank := len(cluster.AllRoles) - 1; rank >= 0; rank-- {
		for index := range slices.Backward(current.Nodes) {
			if node := &current.Nodes[index]; !node.Decommissioned && getRank(node) == rank {
				candidates = append(candidates, node.ID)
			}
		}
	}
	return candidates
}
