package protocol

import (
	"context"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/bufferpool"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transport"
)

// Forwarder is Append for many concurrent callers.
type Forwarder struct {
	router    *routing.Router
	transport *transport.Transport
	limiter   forwardLimiter

	mutex  sync.Mutex
	queues map[callerKey]*forwardQueue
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

// NewForwarder returns a Forwarder that calls the leaders that router finds.
func NewForwarder(router *routing.Router, t *transport.Transport) *Forwarder {
	return &Forwarder{
		router: router, transport: t, queues: map[callerKey]*forwardQueue{},
		limiter: forwardLimiter{limits: map[cluster.PartitionID]forwardLimit{}, callerLimits: map[callerKey]forwardLimit{}},
	}
}

// Append is the function Append until deadline. A group can outlast that and ctx by groupTimeout.
// It fails without sending request if the leader has recently refused batches with status.Overloaded.
func (f *Forwarder) Append(ctx context.Context, request *AppendRequest, deadline time.Time) (*AppendResponse, error) {
	key := callerKey{request.Partition, request.CallerHash}
	isAcquired, isCallerLimited := f.limiter.tryAcquire(key)
	if !isAcquired {
		return nil, NewOverloadedError(request.Partition)
	}
	// A leader can refuse a whole group, so a caller that it has refused shares none with others.
	queueKey := callerKey{partition: request.Partition}
	if isCallerLimited {
		queueKey = key
	}
	response, err := f.sendRequest(ctx, queueKey, request, deadline)
	f.limiter.release(key, err)
	return response, err
}

func (f *Forwarder) sendRequest(ctx context.Context, queueKey callerKey, request *AppendRequest, deadline time.Time) (*AppendResponse, error) {
	if leader := f.router.GuessLeader(request.Partition); leader != 0 && request.GetBodyBytes() <= MaxGroupedBodyBytes {
		queue, isBusy := f.enter(queueKey)
		defer f.leave(queue)
		if isBusy {
			response, err := f.appendInGroup(ctx, queue, leader, request)
			// With these errors the batch was not proposed. Alone, it finds its leader.
			if err == nil || !status.Is(err, status.NotLeader) && !status.Is(err, status.OutOfRange) && !transport.IsUnreachable(err) {
				return response, err
			}
		}
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	return Append(ctx, f.router, f.transport, request)
}

func (f *Forwarder) enter(key callerKey) (queue *forwardQueue, isBusy bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if queue = f.queues[key]; queue == nil {
		queue = new(forwardQueue)
		f.queues[key] = queue
	}
	queue.inFlightCount++
	return queue, queue.open != nil || queue.inFlightCount >= minGroupConcurrency
}

func (f *Forwarder) leave(queue *forwardQueue) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	queue.inFlightCount--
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
		time.Sleep(groupDelay)
		f.mutex.Lock()
		if queue.open == group {
			queue.open = nil
		}
		f.mutex.Unlock()
		group.results, group.err = f.callGroup(ctx, leader, group)
		close(group.done)
	}
	select {
	case <-group.done:
	case <-ctx.Done():
		return nil, NewUnknownOutcomeError(ctx.Err())
	}
	if group.err != nil {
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
	startedAt := time.Now()
	response, err := AppendGroupMethod.Call(ctx, f.transport, transport.To(leader), &GroupRequest{group.request.Bytes})
	f.router.Latencies.RecordCall(leader, time.Since(startedAt), len(group.request.Bytes))
	switch {
	case transport.IsOutcomeUnknown(err):
		return nil, NewUnknownOutcomeError(err)
	case err != nil:
		return nil, err
	case len(response.Results) != group.memberCount:
		return nil, NewUnknownOutcomeError(errTruncatedMessage)
	}
	return response.Results, nil
}
