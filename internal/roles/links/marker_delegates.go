package links

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/links/provisional"
)

// In a large cluster, the pending markers of all nodes pass through one or two levels of delegates, so that no node
// gets the calls of more than about 16 others. A delegate has one call in flight, and responds only with its result (I14).

const (
	maxDelegateLevelCount = 2
	// A delegate serves childFactor times maxDirectCallCount nodes. The leader serves as many
	// nodes itself, but only maxDirectCallCount/childFactor delegates, since it has more to do in such a cluster.
	childFactor = 2
	// A cluster of fewer than minDelegatedNodeCount has hardly a node that is no controller.
	minDelegatedNodeCount = 5
	// After its element of forwardTimeouts, a level calls the leader itself, and uses the next delegate for suspicionPeriod.
	suspicionPeriod = 10 * time.Second
)

var forwardTimeouts = [maxDelegateLevelCount]time.Duration{250 * time.Millisecond, 150 * time.Millisecond}

// markerForwarder is both the user and the provider of delegates on one node.
type markerForwarder struct {
	control            *control.Client
	transport          *transport.Transport
	view               cluster.View
	maxDirectCallCount int
	// levels is indexed by the markersRequest.Level that a delegate receives.
	levels [maxDelegateLevelCount]delegateLevel

	// mutex guards the fields below, and the suspicions of levels.
	mutex sync.Mutex
	// candidates is the result of listCandidates for candidatesMap, and has this node at localIndex.
	candidates    []cluster.NodeID
	localIndex    int
	candidatesMap *cluster.Map
}

// delegateLevel is the state of a node as a delegate of one level, and as a user of those.
type delegateLevel struct {
	queue markerQueue
	// callLock is held from the wait for nextCallAt, which it guards, to the end of the call.
	callLock   platform.Semaphore
	nextCallAt time.Time
	// skippedCount delegates have failed, the last one at failedAt.
	skippedCount int
	failedAt     time.Time
}

func newMarkerForwarder(controlClient *control.Client, t *transport.Transport, view cluster.View, maxDirectCallCount int) *markerForwarder {
	f := &markerForwarder{control: controlClient, transport: t, view: view, maxDirectCallCount: cmp.Or(maxDirectCallCount, cluster.DefaultMaxDirectCallCount)}
	for index := range f.levels {
		f.levels[index].callLock = platform.NewSemaphore(1)
	}
	forwardMarkersMethod.Handle(t, f.handleForward)
	return f
}

// commitMarkers is a call of resolveMarkersMethod. After a failure of the delegate, the leader may get the entries twice.
func (f *markerForwarder) commitMarkers(ctx context.Context, request *markersRequest) (*markersResponse, error) {
	if delegate, skippedCount := f.selectDelegate(request.Level); delegate != 0 && !request.IsResent {
		forwardContext, cancel := context.WithTimeout(ctx, forwardTimeouts[request.Level])
		response, err := forwardMarkersMethod.Call(forwardContext, f.transport, transport.To(delegate), request)
		if cancel(); err == nil || ctx.Err() != nil {
			return response, err
		}
		f.mutex.Lock()
		f.levels[request.Level].skippedCount, f.levels[request.Level].failedAt = skippedCount+1, time.Now()
		f.mutex.Unlock()
		if request.Level == 0 {
			// If the leader is what has failed, its successor gets one call from each node, and not one for each batch.
			return f.handleForward(ctx, 0, &markersRequest{Level: maxDelegateLevelCount - 1, Entries: request.Entries})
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
	current, state := f.view.Map(), &f.levels[level]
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
	for index += state.skippedCount * stride; index < len(f.candidates); index += stride {
		if !f.view.IsDown(f.candidates[index]) {
			return f.candidates[index], state.skippedCount
		}
	}
	return 0, 0
}

// listCandidates returns the nodes of current in the order in which they become delegates: those
// that hold no records first, and the controllers last, because one of them is the leader.
func listCandidates(current *cluster.Map) (candidates []cluster.NodeID) {
	getRank := func(node *cluster.Node) int {
		return slices.IndexFunc([]cluster.Role{cluster.RoleController, cluster.RoleStorage, cluster.RoleCollector, cluster.RoleQuery}, node.HasRole)
	}
	for rank := len(cluster.AllRoles) - 1; rank >= 0; rank-- {
		for index := range current.Nodes {
			if node := &current.Nodes[index]; !node.Decommissioned && getRank(node) == rank {
				candidates = append(candidates, node.ID)
			}
		}
	}
	return candidates
}

// handleForward adds request to the next group. The first request of a group makes the call, and fails the others if it ends early.
func (f *markerForwarder) handleForward(ctx context.Context, _ cluster.NodeID, request *markersRequest) (*markersResponse, error) {
	if request.Level == maxDelegateLevelCount {
		return nil, errMalformedMarkers
	}
	level := &f.levels[request.Level]
	group, isFirst, err := level.queue.addRequest(request)
	if err != nil {
		return nil, err
	}
	if isFirst {
		f.forwardGroup(ctx, level, request.Level+1)
	}
	response, err := group.waitForResponse(ctx)
	return &response, err
}

// forwardGroup completes the next group of level, after the previous one and its pause.
func (f *markerForwarder) forwardGroup(ctx context.Context, level *delegateLevel, sentLevel uint8) {
	if err := level.callLock.Acquire(ctx); err != nil {
		level.queue.completeGroup(func(provisional.Entries) (markersResponse, error) { return markersResponse{}, err })
		return
	}
	defer level.callLock.Release()
	_ = platform.Sleep(ctx, time.Until(level.nextCallAt)) // The call reports the end of ctx.
	group := level.queue.completeGroup(func(entries provisional.Entries) (markersResponse, error) {
		response, err := f.commitMarkers(ctx, &markersRequest{Level: sentLevel, Entries: entries})
		return *cmp.Or(response, new(markersResponse)), err
	})
	level.nextCallAt = time.Now().Add(group.getPause())
}
