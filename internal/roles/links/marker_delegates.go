package links

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
)

// In a large cluster, a few delegates collect the pending markers of all nodes, so the calls to the controller
// leader do not grow with the load. A delegate responds only with the response of the leader (I14).

const (
	// Markers pass through delegates in a cluster of more than directNodeFactor times maxDirectCallCount nodes.
	directNodeFactor = 4
	nodesPerDelegate = 128
	// forwardInterval is the least time between two calls of a delegate.
	forwardInterval = 15 * time.Millisecond
	// After forwardTimeout, a node calls the leader itself, and uses the next delegate for suspicionPeriod.
	forwardTimeout  = 250 * time.Millisecond
	suspicionPeriod = 10 * time.Second
)

var forwardMarkersMethod = transport.NewMethod[markersRequest, markersResponse]("erasure.forward_markers")

// markerForwarder is both the user and the provider of delegates on one node.
type markerForwarder struct {
	control            *control.Client
	transport          *transport.Transport
	view               cluster.View
	maxDirectCallCount int
	queue              markerQueue

	mutex sync.Mutex
	// nextCallAt is the earliest time of the next call for other nodes.
	nextCallAt time.Time
	// skippedCount delegates have failed, the last one at failedAt.
	skippedCount int
	failedAt     time.Time
	// candidates is the result of listCandidates for candidatesMap.
	candidates    []cluster.NodeID
	candidatesMap *cluster.Map
}

// commitMarkers is a call of resolveMarkersMethod. After a failure of the delegate, the leader may get the rows twice.
func (f *markerForwarder) commitMarkers(ctx context.Context, request *markersRequest) (*markersResponse, error) {
	if delegate, skippedCount := f.selectDelegate(); delegate != 0 && !request.IsResent {
		forwardContext, cancel := context.WithTimeout(ctx, forwardTimeout)
		response, err := forwardMarkersMethod.Call(forwardContext, f.transport, transport.To(delegate), request)
		if cancel(); err == nil || ctx.Err() != nil {
			return response, err
		}
		f.mutex.Lock()
		f.skippedCount, f.failedAt = skippedCount+1, time.Now()
		f.mutex.Unlock()
	}
	return control.Call(ctx, f.control, resolveMarkersMethod, request)
}

// selectDelegate returns 0 in a small cluster.
func (f *markerForwarder) selectDelegate() (delegate cluster.NodeID, skippedCount int) {
	current := f.view.Map()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.candidatesMap != current {
		f.candidates, f.candidatesMap = listCandidates(current), current
	}
	if len(f.candidates) <= directNodeFactor*cmp.Or(f.maxDirectCallCount, cluster.DefaultMaxDirectCallCount) {
		return 0, 0
	}
	if time.Since(f.failedAt) > suspicionPeriod {
		f.skippedCount = 0
	}
	delegateCount := (len(f.candidates) + nodesPerDelegate - 1) / nodesPerDelegate
	index := int(uint64(f.view.LocalID())%uint64(delegateCount)) + f.skippedCount
	for ; index < len(f.candidates); index++ {
		if !f.view.IsDown(f.candidates[index]) {
			return f.candidates[index], f.skippedCount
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
	rows, err := request.decodeRows()
	if err != nil {
		return nil, err
	}
	group, isFirst, err := f.queue.addRows(rows)
	if err != nil {
		return nil, err
	}
	if isFirst {
		f.mutex.Lock()
		delay := max(time.Until(f.nextCallAt), 0)
		f.nextCallAt = time.Now().Add(delay + forwardInterval)
		f.mutex.Unlock()
		_ = platform.Sleep(ctx, delay) // The call reports the end of ctx.
		f.queue.completeGroup(func(rows []record.Row) (markersResponse, error) {
			response, err := control.Call(ctx, f.control, resolveMarkersMethod, &markersRequest{Rows: record.AppendBatch(nil, rows)})
			return *cmp.Or(response, new(markersResponse)), err
		})
	}
	response, err := group.waitForResponse(ctx)
	return &response, err
}
