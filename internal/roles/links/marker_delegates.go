package links

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
)

// In a large cluster, a node calls the leader only within the call budget that the leader grants. Its other pending
// markers pass through one or two levels of delegates. A delegate responds only with the response of the leader (I14).
//
// Each level of a node has a fixed number of calls in flight, and groups the markers that arrive meanwhile. A call is
// repeated only if its callee fails or answers no ping, or as a hedge. So a slow leader gets fewer calls, and never more.

const (
	// forwardInterval is the least time between the starts of two calls of a delegate without a call budget. It
	// spreads its calls in flight over the duration of the last one, because calls that start together end together.
	forwardInterval = 12 * time.Millisecond
	// Unless its last call has ended within maxFastCallTime, a delegate starts one only after one has ended. All delegates then get
	// their responses from one commit, and each waits for its level times forwardInterval, so that its children reach it in time for the next.
	maxFastCallTime = 600 * time.Millisecond
)

// maxCallCounts has the calls in flight for each markersRequest.Level. They suffice unless the leader is slow.
var maxCallCounts = [1 + maxDelegateLevelCount]int64{8, 4, 3}

// markerForwarder is both the user and the provider of delegates on one node.
type markerForwarder struct {
	control   *control.Client
	transport *transport.Transport
	routes    *markerRoutes
	grant     *callGrant
	// queues and hedgers are indexed by the markersRequest.Level of the calls for them.
	queues  [1 + maxDelegateLevelCount]*markerQueue
	hedgers [maxDelegateLevelCount]hedger
	metrics markerMetrics

	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

func startMarkerForwarder(registerer prometheus.Registerer, controlClient *control.Client, t *transport.Transport, view cluster.View, maxDirectCallCount int) *markerForwarder {
	ctx, cancel := context.WithCancel(context.Background())
	f := &markerForwarder{
		control: controlClient, transport: t, routes: &markerRoutes{view: view, maxDirectCallCount: maxDirectCallCount}, grant: newCallGrant(),
		metrics: newMarkerMetrics(registerer), cancel: cancel,
	}
	for level := range f.queues {
		f.queues[level] = newMarkerQueue()
	}
	for level := range f.hedgers {
		f.hedgers[level].meanCallTime = initialCallTime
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
	// callEnded has a value unless a call has started since the last one ended.
	callEnded := make(chan struct{}, 1)
	callEnded <- struct{}{}
	for queue.waitForGroup(ctx) == nil && calls.Acquire(ctx, 1) == nil {
		isSlow := level > 0 && !isFast.Load()
		if isSlow {
			select {
			case <-callEnded:
			case <-ctx.Done():
			}
			if platform.Sleep(ctx, time.Duration(level)*forwardInterval) != nil {
				return
			}
		}
		select {
		case <-callEnded:
		default:
		}
		group, startedAt := queue.takeGroup(), time.Now()
		f.goroutines.Go(func() {
			defer calls.Release(1)
			ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
			defer cancel()
			response, err := f.sendRequest(ctx, &markersRequest{Level: level, Entries: group.entries})
			lastCallTime.Store(int64(time.Since(startedAt)))
			isFast.Store(err == nil && time.Since(startedAt) < maxFastCallTime)
			if err == nil {
				f.grant.update(response.Budget, f.routes.getTree())
			}
			group.complete(*cmp.Or(response, new(markersResponse)), err)
			select {
			case callEnded <- struct{}{}:
			default:
			}
		})
		if level > 0 {
			interval := f.grant.getForwardInterval()
			if !isSlow {
				interval = max(interval, min(time.Duration(lastCallTime.Load()), maxFastCallTime)/time.Duration(maxCallCounts[level]))
			}
			_ = platform.Sleep(ctx, interval)
		}
	}
}

// sendRequest calls the leader without a grant only if the level has no delegate, or all have failed. The leader may get the entries twice.
func (f *markerForwarder) sendRequest(ctx context.Context, request *markersRequest) (*markersResponse, error) {
	level := request.Level
	if level == maxDelegateLevelCount {
		return f.callControl(ctx, request)
	}
	if leader := f.grant.admitCall(level); leader != 0 {
		if response, err := f.callGrantingLeader(ctx, leader, request); isFinal(err) || ctx.Err() != nil {
			return response, err
		}
	}
	for range f.routes.getTree().countChoices(level) {
		delegate, skippedCount := f.routes.selectDelegate(level)
		if delegate == 0 {
			break
		}
		if response, err := f.callHedgedDelegate(ctx, delegate, skippedCount, request); isFinal(err) || ctx.Err() != nil {
			return response, err
		}
	}
	return f.callControl(ctx, request)
}

// isFinal reports whether err is a result of the leader, which another route would not change.
func isFinal(err error) bool { return err == nil || status.Is(err, status.Overloaded) }

func (f *markerForwarder) callControl(ctx context.Context, request *markersRequest) (*markersResponse, error) {
	f.metrics.leaderCallCount.Inc()
	return control.Call(ctx, f.control, resolveMarkersMethod, request)
}

func (f *markerForwarder) callDelegate(ctx context.Context, delegate cluster.NodeID, request *markersRequest) (*markersResponse, error) {
	return forwardMarkersMethod.Call(transport.WithFailover(ctx), f.transport, transport.To(delegate), request)
}

// callGrantingLeader makes one attempt. During an election, only the last level of delegates looks for the new leader.
func (f *markerForwarder) callGrantingLeader(ctx context.Context, leader cluster.NodeID, request *markersRequest) (*markersResponse, error) {
	f.metrics.leaderCallCount.Inc()
	response, isHedgeResponse, err := callWithHedge(ctx, maxGrantedCallTime, func(ctx context.Context) (*markersResponse, error) {
		return resolveMarkersMethod.Call(transport.WithFailover(ctx), f.transport, transport.To(leader), request)
	}, func(ctx context.Context) *markersResponse {
		f.grant.revoke()
		delegate, _ := f.routes.selectDelegate(request.Level)
		return f.sendHedge(ctx, delegate, request)
	})
	f.hedgers[request.Level].addCredit()
	if isHedgeResponse || !isFinal(err) {
		f.grant.suspect(leader)
	}
	f.metrics.recordHedgeResponse(isHedgeResponse)
	return response, err
}

// callHedgedDelegate avoids delegate for a time if it fails, or if its hedge responds first and in the usual time. A slow leader delays both.
func (f *markerForwarder) callHedgedDelegate(ctx context.Context, delegate cluster.NodeID, skippedCount int, request *markersRequest) (*markersResponse, error) {
	f.metrics.delegateCallCount.Inc()
	hedger, startedAt := &f.hedgers[request.Level], time.Now()
	delay := hedger.getDelay()
	response, isHedgeResponse, err := callWithHedge(ctx, delay, func(ctx context.Context) (*markersResponse, error) {
		return f.callDelegate(ctx, delegate, request)
	}, func(ctx context.Context) *markersResponse {
		if successor := f.routes.findDelegate(request.Level, skippedCount+1); successor != delegate && delay < maxFastCallTime {
			return f.sendHedge(ctx, successor, request)
		}
		return nil
	})
	callTime := time.Since(startedAt)
	if isHedgeResponse {
		callTime -= delay
	}
	if hedger.addCredit(); err == nil {
		hedger.recordCallTime(callTime)
	}
	// A delegate that responds too late may be cut off from the controllers.
	if isHedgeResponse && callTime < delay || !isFinal(err) {
		f.routes.suspectDelegate(request.Level, skippedCount)
	}
	f.metrics.recordHedgeResponse(isHedgeResponse)
	return response, err
}

// sendHedge returns nil if delegate is 0, if the level has no credit for a hedge, or if the call fails.
func (f *markerForwarder) sendHedge(ctx context.Context, delegate cluster.NodeID, request *markersRequest) *markersResponse {
	if delegate == 0 || !f.hedgers[request.Level].takeCredit() {
		return nil
	}
	f.metrics.hedgeCallCount.Inc()
	response, _ := f.callDelegate(ctx, delegate, request) // The caller has the error of the first call.
	return response
}
