package links

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
)

// In a large cluster, the pending markers of all nodes pass through one or two levels of delegates, so that no node
// gets the calls of more than about 16 others. A delegate responds only with the response of the leader (I14).
//
// Each level of a node has a fixed number of calls in flight, and groups the markers that arrive meanwhile. A call
// is repeated only if its callee fails or answers no ping. So a slow leader or delegate gets fewer calls, and never more.

const (
	maxDelegateLevelCount = 2
	// A delegate serves childFactor times maxDirectCallCount nodes. The leader serves as many
	// nodes itself, but only maxDirectCallCount/childFactor delegates, since it has more to do in such a cluster.
	childFactor = 2
	// A cluster of fewer than minDelegatedNodeCount has hardly a node that is no controller.
	minDelegatedNodeCount = 5
	// forwardInterval is the least time between the starts of two calls of a delegate. It spreads
	// its calls in flight over the duration of the last one, because calls that start together end together.
	forwardInterval = 12 * time.Millisecond
	// Unless its last call has ended within maxFastCallTime, a delegate has one in flight. All delegates then get their responses
	// from one commit, and each waits for its level times forwardInterval, so that its children reach it in time for the next.
	maxFastCallTime = 600 * time.Millisecond
	// After a failure, a node uses the next of successorCount delegates for suspicionPeriod.
	successorCount  = 3
	suspicionPeriod = 10 * time.Second
)

// maxCallCounts has the calls in flight for each markersRequest.Level. They suffice unless the leader is slow.
var maxCallCounts = [1 + maxDelegateLevelCount]int64{8, 4, 3}

// markerForwarder is both the user and the provider of delegates on one node.
type markerForwarder struct {
	control            *control.Client
	transport          *transport.Transport
	view               cluster.View
	maxDirectCallCount int
	// queues and suspicions are indexed by the markersRequest.Level of the calls for them.
	queues [1 + maxDelegateLevelCount]*markerQueue

	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	// mutex guards the fields below.
	mutex      sync.Mutex
	suspicions [maxDelegateLevelCount]suspicion
	// candidates is the result of listCandidates for candidatesMap, and has this node at localIndex.
	candidates    []cluster.NodeID
	localIndex    int
	candidatesMap *cluster.Map
}

// suspicion states that skippedCount delegates have failed, the last one at failedAt.
type suspicion struct {
	skippedCount int
	failedAt     time.Time
}

func startMarkerForwarder(controlClient *control.Client, t *transport.Transport, view cluster.View, maxDirectCallCount int) *markerForwarder {
	ctx, cancel := context.WithCancel(context.Background())
	f := &markerForwarder{control: controlClient, transport: t, view: view, maxDirectCallCount: cmp.Or(maxDirectCallCount, cluster.DefaultMaxDirectCallCount), cancel: cancel}
	for level := range f.queues {
		f.queues[level] = newMarkerQueue()
	}
	forwardMarkersMethod.Handle(t, f.handleForward)
	for level := range f.queues {
		f.goroutines.Go(func() { f.runCalls(ctx, uint8(level)) })
	}
	return f
}

func (f *markerForwarder) close() {
	f.cancel()
	f.goroutines.Wait()
}

// commitMarkers is a call of resolveMarkersMethod for a batch of this node.
func (f *markerForwarder) commitMarkers(ctx context.Context, request *markersRequest) (*markersResponse, error) {
	if request.IsResent {
		return control.Call(ctx, f.control, resolveMarkersMethod, request)
	}
	response, err := f.queues[0].submitRequest(ctx, request)
	return &response, err
}

func (f *markerForwarder) handleForward(ctx context.Context, _ cluster.NodeID, request *markersRequest) (*markersResponse, error) {
	if request.Level == maxDelegateLevelCount {
		return nil, errMalformedMarkers
	}
	response, err := f.queues[request.Level+1].submitRequest(ctx, request)
	return &response, err
}

// runCalls starts the calls with level. Each has its own timeout, so the oldest batch of a group does not fail the others.
func (f *markerForwarder) runCalls(ctx context.Context, level uint8) {
	queue, calls := f.queues[level], semaphore.NewWeighted(maxCallCounts[level])
	var isFast atomic.Bool
	var lastCallTime atomic.Int64
	for queue.waitForGroup(ctx) == nil {
		weight := int64(1)
		if level > 0 && !isFast.Load() {
			weight = maxCallCounts[level]
		}
		if calls.Acquire(ctx, weight) != nil || weight > 1 && platform.Sleep(ctx, time.Duration(level)*forwardInterval) != nil {
			return
		}
		group, startedAt := queue.takeGroup(), time.Now()
		f.goroutines.Go(func() {
			defer calls.Release(weight)
			ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
			defer cancel()
			response, err := f.sendRequest(ctx, &markersRequest{Level: level, Entries: group.entries})
			lastCallTime.Store(int64(time.Since(startedAt)))
			isFast.Store(err == nil && time.Since(startedAt) < maxFastCallTime)
			group.complete(*cmp.Or(response, new(markersResponse)), err)
		})
		if level > 0 {
			interval := forwardInterval
			if weight == 1 {
				interval = max(interval, min(time.Duration(lastCallTime.Load()), maxFastCallTime)/time.Duration(maxCallCounts[level]))
			}
			_ = platform.Sleep(ctx, interval)
		}
	}
}

// sendRequest calls the leader only if the level has no delegate, or all have failed. The leader may get the entries twice.
func (f *markerForwarder) sendRequest(ctx context.Context, request *markersRequest) (*markersResponse, error) {
	for range successorCount {
		delegate, skippedCount := f.selectDelegate(request.Level)
		if delegate == 0 {
			break
		}
		response, err := forwardMarkersMethod.Call(transport.WithFailover(ctx), f.transport, transport.To(delegate), request)
		if err == nil || status.Is(err, status.Overloaded) {
			return response, err
		}
		// A delegate that responds too late may be cut off from the controllers.
		f.mutex.Lock()
		f.suspicions[request.Level] = suspicion{(skippedCount + 1) % successorCount, time.Now()}
		f.mutex.Unlock()
		if ctx.Err() != nil {
			return nil, err
		}
	}
	return control.Call(ctx, f.control, resolveMarkersMethod, request)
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

// selectDelegate returns the node that gets the requests of this one with level, or 0 for the leader.
func (f *markerForwarder) selectDelegate(level uint8) (delegate cluster.NodeID, skippedCount int) {
	if level == maxDelegateLevelCount {
		return 0, 0
	}
	current, state := f.view.Map(), &f.suspicions[level]
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.candidatesMap != current {
		f.candidates, f.candidatesMap = listCandidates(current), current
		f.localIndex = max(slices.Index(f.candidates, f.view.LocalID()), 0)
	}
	counts := countDelegates(len(f.candidates), f.maxDirectCallCount)
	if counts[level] == 0 {
		return 0, 0
	}
	if time.Since(state.failedAt) > suspicionPeriod {
		state.skippedCount = 0
	}
	// The upper level has the first candidates. All children of a delegate choose the same successor, which had no children.
	index, stride := f.localIndex%counts[level], counts[0]+counts[1]
	if level == 0 {
		index += counts[1]
	}
	for step := range successorCount {
		skippedCount = (state.skippedCount + step) % successorCount
		if delegate = f.candidates[(index+skippedCount*stride)%len(f.candidates)]; !f.view.IsDown(delegate) {
			return delegate, skippedCount
		}
	}
	return 0, 0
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
