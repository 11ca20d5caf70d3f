package cluster

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
)

// ListUpNodes returns the local node and the others that are not down, sorted by ID.
func ListUpNodes(view View) []NodeID {
	var ids []NodeID
	for _, node := range view.Map().Nodes {
		if !node.Decommissioned && (node.ID == view.LocalID() || !view.IsDown(node.ID)) {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

// ListTreeParent returns the parent of the local node in a distribution tree, or nothing if
// that is the controller. A parent has a lower ID, so the tree has no cycle on any mix of maps.
func ListTreeParent(view View, fanOut int) []NodeID {
	ids := ListUpNodes(view)
	index := slices.Index(ids, view.LocalID())
	if index < fanOut {
		return nil
	}
	return ids[index/fanOut-1:][:1]
}

const (
	// DefaultMaxDirectCallCount is the number of nodes above which the controller leader calls them through delegates.
	DefaultMaxDirectCallCount = 8
	// maxDelegateCount bounds the calls of the controller leader for one request to all nodes.
	maxDelegateCount = 16
)

// CallDelegates divides nodes into groups, and runs call concurrently for each with a member that is to call the others.
// It does nothing for up to maxDirectCallCount nodes, where 0 means DefaultMaxDirectCallCount, or for a group that is down.
// The caller then calls the nodes directly for which it has no response.
func CallDelegates(view View, nodes []NodeID, maxDirectCallCount int, call func(delegate NodeID, members []NodeID)) {
	if len(nodes) <= cmp.Or(maxDirectCallCount, DefaultMaxDirectCallCount) {
		return
	}
	var calls sync.WaitGroup
	groupSize := max(int(math.Ceil(math.Sqrt(float64(len(nodes))))), (len(nodes)+maxDelegateCount-1)/maxDelegateCount)
	for members := range slices.Chunk(nodes, groupSize) {
		// The members take turns, because a delegate sends a request once for each of them.
		candidates := slices.DeleteFunc(slices.Clone(members), func(node NodeID) bool { return node == view.LocalID() || view.IsDown(node) })
		if len(candidates) > 0 {
			calls.Go(func() { call(candidates[rand.IntN(len(candidates))], members) })
		}
	}
	calls.Wait()
}
