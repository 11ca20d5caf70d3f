package protocol

import (
	"context"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/bufferpool"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transport"
)

const (
	// minSendTimeout keeps a leader from working on held batches that are about to time out.
	minSendTimeout = 3 * time.Second
	// A leader does not see the bodies that queue in its network, so a forwarder also
	// reserves credit after a call that took slowCallTime, or while none has ended for that long.
	slowCallTime = 400 * time.Millisecond
	// These bound the delay after a batch was refused in spite of its credit.
	minResendDelay, maxResendDelay = 10 * time.Millisecond, time.Second
)

// Forwarder is Append for many concurrent callers. It groups small batches, offers their leaders a target for them, and holds those of a congested partition.
type Forwarder struct {
	// FindLocalTarget, unless nil, returns a Target in a partition that this node leads, or nil. It is set before the first call.
	FindLocalTarget func() *Target

	view      cluster.View
	router    *routing.Router
	transport *transport.Transport

	// mutex also guards each partitionRoute and what it refers to.
	mutex  sync.Mutex
	routes map[cluster.PartitionID]*partitionRoute
	// These are sums over the hold queues of all routes.
	heldBytes, holdQueueCount int64
	heldPartitionCount        int
	// recentRoutes is a ring with the routes of the last of recentCallCount calls that other nodes have answered.
	recentRoutes    [recentRouteCount]*partitionRoute
	recentCallCount int
}

// partitionRoute is the state of a Forwarder for one partition.
type partitionRoute struct {
	partition cluster.PartitionID
	// These follow the last result of a call.
	needsCredit, hasFailed bool
	load                   routeLoad
	// callCount batches are being sent. progressAt is when one last ended, or callCount left 0.
	callCount  int
	progressAt time.Time
	small      forwardQueue
	holdQueues map[uint32]*holdQueue
}

func (r *partitionRoute) isStalled(now time.Time) bool {
	return r.callCount > 0 && now.Sub(r.progressAt) > slowCallTime
}

// forwardQueue describes the small batches in flight to one partition.
type forwardQueue struct {
	inFlightCount int
	// open is the group that takes further members, or nil.
	open *forwardGroup
}

type forwardGroup struct {
	request     *bufferpool.Buffer
	memberCount int
	// done is closed once results or err is set.
	done    chan struct{}
	results []MemberResult
	err     error
}

// NewForwarder returns a Forwarder that calls the leaders that router finds, and receives their announcements on t.
func NewForwarder(view cluster.View, router *routing.Router, t *transport.Transport) *Forwarder {
	f := &Forwarder{view: view, router: router, transport: t, routes: map[cluster.PartitionID]*partitionRoute{}}
	announceMethod.Handle(t, f.handleAnnouncement)
	return f
}

// Append is the function Append, with a wait for credit until deadline. A call can outlast that by minSendTimeout, and
// a group can outlast ctx by groupTimeout. It fails with status.Overloaded if the leader has granted no credit in time.
func (f *Forwarder) Append(ctx context.Context, request *AppendRequest, deadline time.Time) (response *AppendResponse, err error) {
	startedAt, leader := time.Now(), f.router.GuessLeader(request.Partition)
	response, err = f.forwardBatch(ctx, leader, request, deadline)
	response.RecordPhase(f.transport.GetPhaseRecorder(), "forward", 0, startedAt)
	latency := time.Since(startedAt)
	if err == nil {
		latency -= response.CommitWait
	}
	f.router.Latencies.RecordCall(leader, latency, request.GetBodyBytes())
	return response, err
}

func (f *Forwarder) forwardBatch(ctx context.Context, leader cluster.NodeID, request *AppendRequest, deadline time.Time) (response *AppendResponse, err error) {
	route, needsCredit := f.findRoute(request.Partition)
	if request.Binding == nil {
		request.Target = f.selectTarget(leader)
	}
	if response = f.bindWithoutBody(ctx, route, leader, request, deadline); response != nil {
		return response, nil
	}
	backoff := platform.Backoff{Min: minResendDelay, Max: maxResendDelay}
	for request.Credit = (Credit{}); ; needsCredit = true {
		if needsCredit || leader == 0 {
			if leader, request.Credit, err = f.waitForCredit(ctx, route, request, deadline); err != nil {
				return nil, err
			}
		}
		if response, err = f.sendBatch(ctx, route, leader, request, deadline); !isResendable(err) {
			return response, err
		}
		if needsCredit && (backoff.Wait(ctx) != nil || time.Now().After(deadline)) {
			return nil, err
		}
	}
}

// isResendable reports whether err proves that a batch was not proposed, and may not recur once a leader has granted credit.
func isResendable(err error) bool {
	return err != nil && (status.Is(err, status.NotLeader) || status.Is(err, status.Overloaded) || transport.IsUnreachable(err) && !transport.IsOutcomeUnknown(err))
}

func (f *Forwarder) findRoute(partition cluster.PartitionID) (route *partitionRoute, needsCredit bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if route = f.routes[partition]; route == nil {
		route = &partitionRoute{partition: partition, holdQueues: map[uint32]*holdQueue{}}
		f.routes[partition] = route
	}
	return route, route.needsCredit || route.isStalled(time.Now())
}

// sendBatch passes request to leader, alone or in a group.
func (f *Forwarder) sendBatch(ctx context.Context, route *partitionRoute, leader cluster.NodeID, request *AppendRequest, deadline time.Time) (response *AppendResponse, err error) {
	startedAt, bodyBytes := time.Now(), request.GetBodyBytes()
	isSmall := bodyBytes <= MaxGroupedBodyBytes
	isGrouped := f.beginCall(route, isSmall, startedAt)
	if isGrouped {
		response, err = f.appendInGroup(ctx, &route.small, leader, request)
	}
	// A group is not redirected.
	if !isGrouped || status.Is(err, status.OutOfRange) {
		ctx, cancel := context.WithTimeout(ctx, max(deadline.Sub(startedAt), minSendTimeout))
		response, err = AppendMethod.Call(transport.WithFailover(ctx), f.transport, transport.To(leader), request)
		cancel()
	}
	response.RecordPhase(f.transport.GetPhaseRecorder(), "call", leader, startedAt)
	f.endCall(route, isSmall, startedAt, isResendable(err) || transport.IsUnreachable(err) || err == nil && response.IsCongested)
	if f.recordLoad(route, leader, request.ID, response, err); transport.IsOutcomeUnknown(err) {
		return nil, NewUnknownOutcomeError(err)
	}
	return response, err
}

// beginCall reports whether the batch joins a group.
func (f *Forwarder) beginCall(route *partitionRoute, isSmall bool, now time.Time) (isGrouped bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if route.callCount++; route.callCount == 1 {
		route.progressAt = now
	}
	if isSmall {
		route.small.inFlightCount++
	}
	return isSmall && (route.small.open != nil || route.small.inFlightCount >= minGroupConcurrency)
}

func (f *Forwarder) endCall(route *partitionRoute, isSmall bool, startedAt time.Time, needsCredit bool) {
	now := time.Now()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if isSmall {
		route.small.inFlightCount--
	}
	route.callCount, route.progressAt, route.needsCredit = route.callCount-1, now, needsCredit || now.Sub(startedAt) > slowCallTime
}

// appendInGroup adds request to the open group of queue. The first member makes the call.
func (f *Forwarder) appendInGroup(ctx context.Context, queue *forwardQueue, leader cluster.NodeID, request *AppendRequest) (_ *AppendResponse, err error) {
	encoded := bufferpool.GetEmpty(2 * MaxGroupedBodyBytes)
	if encoded.Bytes, err = request.AppendBinary(encoded.Bytes); err != nil {
		return nil, err
	}
	f.mutex.Lock()
	if queue.open == nil {
		queue.open = &forwardGroup{request: bufferpool.GetEmpty(maxGroupSize << 10), done: make(chan struct{})}
	}
	group, memberIndex := queue.open, queue.open.memberCount
	group.request.Bytes = codec.AppendSized(group.request.Bytes, encoded.Bytes)
	if group.memberCount++; group.memberCount == maxGroupSize {
		queue.open = nil
	}
	f.mutex.Unlock()
	encoded.Release()

	if memberIndex == 0 {
		time.Sleep(computeGroupWait(time.Now()))
		f.mutex.Lock()
		if queue.open == group {
			queue.open = nil
		}
		f.mutex.Unlock()
		group.results, group.err = f.callGroup(ctx, leader, group)
		close(group.done)
	}
	if <-group.done; group.err != nil {
		return nil, group.err
	}
	if failure := group.results[memberIndex].Failure; failure != nil {
		return nil, failure
	}
	return &group.results[memberIndex].Response, nil
}

func (f *Forwarder) callGroup(ctx context.Context, leader cluster.NodeID, group *forwardGroup) ([]MemberResult, error) {
	defer group.request.Release()
	ctx, cancel := context.WithTimeout(transport.WithFailover(context.WithoutCancel(ctx)), groupTimeout)
	defer cancel()
	response, err := AppendGroupMethod.Call(ctx, f.transport, transport.To(leader), &GroupRequest{group.request.Bytes})
	switch {
	case err != nil:
		return nil, err
	case len(response.Results) != group.memberCount:
		return nil, NewUnknownOutcomeError(errTruncatedMessage)
	}
	return response.Results, nil
}
