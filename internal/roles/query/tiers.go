package query

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
)

const (
	// maxDirectFanOut is the number of nodes above which a second tier is used.
	maxDirectFanOut = 32
	// All coordinators together use delegateChoiceCount delegates of a group. More would spread
	// the merging, but leave their connections idle, and a new one can take seconds.
	delegateChoiceCount = 2
	// delegateDelayFactor leaves a delegate the time to replace its own stragglers before it counts as one.
	delegateDelayFactor = 3
)

// readFunc reads targets without the delegate that was to read them.
type readFunc func(ctx context.Context, targets []target) (*partialResult, error)

// readAll reads targets, through other nodes if they span many or this one is cut off from them.
func (f *fanOut) readAll(ctx context.Context, targets []target) (*partialResult, error) {
	relay := f.engine.FindRelay()
	if relay == 0 {
		targetsByNode := f.groupByNode(targets, nil)
		if len(targetsByNode) > f.engine.maxDirectFanOut {
			relay = f.engine.findStoragePeer()
		}
		if relay == 0 {
			return f.readAssigned(ctx, targetsByNode)
		}
	}
	primary := f.newDelegateCall(relay, targets)
	primary.request.IsRelayed = true
	return f.readThrough(ctx, primary, nil, f.readInTiers)
}

// findStoragePeer returns 0, or a storage node that pulls a partition from this collector. A collector has open
// connections to few storage nodes, whereas rounds connect those with each other. Merging would also delay its ingest.
func (e *Engine) findStoragePeer() cluster.NodeID {
	clusterMap, localID := e.cluster.Map(), e.cluster.LocalID()
	if local := clusterMap.FindNode(localID); local == nil || local.HasRole(cluster.RoleStorage) {
		return 0
	}
	for index := range clusterMap.Partitions {
		partition := &clusterMap.Partitions[index]
		if !slices.ContainsFunc(partition.Log, func(replica cluster.Replica) bool { return replica.Node == localID }) {
			continue
		}
		if nodes := e.listStorageNodes(partition.ID); len(nodes) > 0 && !e.isSuspected(nodes[0]) {
			return nodes[0]
		}
	}
	return 0
}

// readInTiers is readAll without a relay.
func (f *fanOut) readInTiers(ctx context.Context, targets []target) (*partialResult, error) {
	return f.readAssigned(ctx, f.groupByNode(targets, nil))
}

// readAssigned reads a result of groupByNode.
func (f *fanOut) readAssigned(ctx context.Context, targetsByNode map[cluster.NodeID][]target) (*partialResult, error) {
	if len(targetsByNode) <= f.engine.maxDirectFanOut {
		return f.readNodes(ctx, targetsByNode, exclusion{cause: errNoStorageReplica}, f.retryTarget)
	}
	return f.readThroughDelegates(ctx, targetsByNode, cluster.RoleStorage, f.readDirectly)
}

// readThroughDelegates divides the n nodes with role into groups of about √n, and has one node of each read the targets of
// its group. The groups do not depend on the state of the nodes, so all coordinators use the same connections.
func (f *fanOut) readThroughDelegates(ctx context.Context, targetsByNode map[cluster.NodeID][]target, role cluster.Role, readDirectly readFunc) (*partialResult, error) {
	var members []cluster.NodeID
	for index, nodes := 0, f.engine.cluster.Map().Nodes; index < len(nodes); index++ {
		if nodes[index].HasRole(role) {
			members = append(members, nodes[index].ID)
		}
	}
	slices.Sort(members)
	var branches []branch
	groups, groupSize := map[int][]cluster.NodeID{}, max(int(math.Ceil(math.Sqrt(float64(len(members))))), 1)
	for _, node := range slices.Sorted(maps.Keys(targetsByNode)) {
		if node == 0 {
			branches = append(branches, func(ctx context.Context, _ <-chan struct{}) (*partialResult, error) {
				return readDirectly(ctx, targetsByNode[0])
			})
			continue
		}
		index, _ := slices.BinarySearch(members, node)
		groups[index/groupSize] = append(groups[index/groupSize], node)
	}
	for _, nodes := range groups {
		var targets []target
		for _, node := range nodes {
			targets = append(targets, targetsByNode[node]...)
		}
		primary := f.newDelegateCall(f.engine.chooseDelegate(nodes), targets)
		primary.request.FromSpill = role == cluster.RoleCollector
		branches = append(branches, func(ctx context.Context, straggling <-chan struct{}) (*partialResult, error) {
			return f.readThrough(ctx, primary, straggling, readDirectly)
		})
	}
	return f.mergeBranches(ctx, branches, delegateDelayFactor)
}

// chooseDelegate returns one of the sorted nodes of a group, and a suspected one only if all are.
func (e *Engine) chooseDelegate(nodes []cluster.NodeID) cluster.NodeID {
	firstIndex := int(uint64(e.cluster.LocalID()) % delegateChoiceCount)
	for index := range nodes {
		if node := nodes[(firstIndex+index)%len(nodes)]; !e.isSuspected(node) {
			return node
		}
	}
	return nodes[0]
}

func (f *fanOut) newDelegateCall(delegate cluster.NodeID, targets []target) call {
	c := f.newCall(delegate, targets)
	c.method, c.request.FirstFrameTimeout = delegateMethod, f.firstFrameTimeout
	return c
}

// readThrough makes the call primary to a delegate, and calls readFallback if that fails or stalls.
func (f *fanOut) readThrough(ctx context.Context, primary call, straggling <-chan struct{}, readFallback readFunc) (*partialResult, error) {
	return f.hedge(ctx, primary, straggling, func(ctx context.Context, targets []target, cause error) (*partialResult, error) {
		if errors.Is(cause, errSilent) {
			f.engine.suspectNode(primary.node) // readFallback would otherwise wait for it again.
		}
		return readFallback(ctx, targets)
	})
}
