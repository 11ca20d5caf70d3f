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

// In a large cluster, the pending markers of all nodes pass through one or two levels of delegates. The lower ones skip the
// upper ones while the leader grants them a call budget. A delegate responds only with the response of the leader (I14).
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
	// callBudget is that of the last response to this node as a lower delegate, or 0 after a failure.
	callBudget atomic.Uint64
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
		control: controlClient, transport: t, routes: &markerRoutes{view: view, maxDirectCallCount: maxDirectCallCount},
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
			if response = cmp.Or(response, new(markersResponse)); level == 1 {
				f.callBudget.Store(response.CallBudget)
			}
			group.complete(*response, err)
			select {
			case callEnded <- struct{}{}:
			default:
			}
		})
		if level > 0 {
			interval, _ := f.getCallInterval(level)
			if !isSlow {
				interval = max(interval, min(time.Duration(lastCallTime.Load()), maxFastCallTime)/time.Duration(maxCallCounts[level]))
			}
			_ = platform.Sleep(ctx, interval)
		}
	}
}

// getCallInterval returns the least time between the starts of two calls with level, and whether they have a call budget.
func (f *markerForwarder) getCallInterval(level uint8) (_ time.Duration, isGranted bool) {
	if level != 1 {
		return forwardInterval, false
	}
	return computeDelegateInterval(f.callBudget.Load(), f.routes.getTree())
}

// sendRequest calls the leader without a call budget only if the level has no delegate, or all have failed. The leader may get the entries twice.
func (f *markerForwarder) sendRequest(ctx context.Context, request *markersRequest) (*markersResponse, error) {
	level := request.Level
	if _, isGranted := f.getCallInterval(level); isGranted || level == maxDelegateLevelCount {
		return f.callControl(ctx, request)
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

// callHedgedDelegate avoids delegate for a time if it fails, or if its hedge responds first and in the usual time. A slow leader delays both.
func (f *markerForwarder) callHedgedDelegate(ctx context.Context, delegate cluster.NodeID, skippedCount int, request *markersRequest) (*markersResponse, error) {
	f.metrics.delegateCallCount.Inc()
	hedger, startedAt := &f.hedgers[request.Level], time.Now()
	delay := hedger.getDelay()
	response, isHedgeResponse, err := callWithHedge(ctx, delay, func(ctx context.Context) (*markersResponse, error) {
		return f.callDelegate(ctx, delegate, request)
	}, func(ctx context.Context) *markersResponse {
		successor := f.routes.findDelegate(request.Level, skippedCount+1)
		if successor == 0 || successor == delegate || delay >= maxFastCallTime || !hedger.takeCredit() {
			return nil
		}
		f.metrics.hedgeCallCount.Inc()
		response, _ := f.callDelegate(ctx, successor, request) // The error of the first call is the result.
		return response
	})
	callTime := time.Since(startedAt)
	if isHedgeResponse {
		callTime -= delay
		f.metrics.hedgeResponseCount.Inc()
	}
	if hedger.addCredit(); err == nil {
		hedger.recordCallTime(callTime)
	}
	// A delegate that responds too late may be cut off from the controllers.
	if isHedgeResponse && callTime < delay || !isFinal(err) {
		f.routes.suspectDelegate(request.Level, skippedCount)
	}
	return response, err
}
