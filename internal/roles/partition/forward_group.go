package partition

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

// Small batches for one leader share a call, also if it is local; journal/phone-requests.md has the measurements.
const (
	maxGroupedBodyBytes = 8 << 10
	maxGroupSize        = 120
	// A group collects batches for groupDelay. With fewer than minGroupConcurrency
	// in flight to the partition, too few would arrive in that time.
	groupDelay          = 12 * time.Millisecond
	minGroupConcurrency = 16
	// groupTimeout bounds the call, which no single member may cancel.
	groupTimeout = 5 * time.Second
)

var appendGroupMethod = transport.NewMethod[groupRequest, groupResponse]("partition.append_group")

// groupRequest is encoded AppendRequest values for one partition, each after its length.
type groupRequest struct{ data []byte }

// AppendBinary appends r to dst.
func (r *groupRequest) AppendBinary(dst []byte) ([]byte, error) { return append(dst, r.data...), nil }

// UnmarshalBinary makes r alias data.
func (r *groupRequest) UnmarshalBinary(data []byte) error {
	r.data = data
	return nil
}

// Release implements transport.Releaser.
func (r *groupRequest) Release() { r.data = nil }

func (r *groupRequest) decodeMembers() (members []AppendRequest, err error) {
	for decoder := (codec.Decoder{Data: r.data}); len(decoder.Data) > 0; {
		members = append(members, AppendRequest{})
		if err := members[len(members)-1].UnmarshalBinary(decoder.ReadSized()); err != nil {
			return nil, err
		}
	}
	return members, nil
}

// memberResult has a failure or else a response.
type memberResult struct {
	response AppendResponse
	failure  *status.Error
}

// groupResponse has a result for each member of a groupRequest.
type groupResponse struct{ results []memberResult }

// AppendBinary appends, for each result, an error code and its message, or an empty code and the response.
func (r *groupResponse) AppendBinary(dst []byte) ([]byte, error) {
	var encoded []byte
	for index := range r.results {
		if failure := r.results[index].failure; failure != nil {
			dst = codec.AppendSized(codec.AppendSized(dst, []byte(failure.Code)), []byte(failure.Message))
			continue
		}
		encoded, _ = r.results[index].response.AppendBinary(encoded[:0]) // It cannot fail.
		dst = codec.AppendSized(codec.AppendSized(dst, nil), encoded)
	}
	return dst, nil
}

// UnmarshalBinary decodes the output of AppendBinary.
func (r *groupResponse) UnmarshalBinary(data []byte) error {
	r.results = make([]memberResult, 0, min(len(data)/appendResponseHeaderBytes, maxGroupSize))
	for decoder := (codec.Decoder{Data: data}); len(decoder.Data) > 0; {
		var result memberResult
		if code, content := decoder.ReadSized(), decoder.ReadSized(); decoder.Failed {
			return errTruncatedMessage
		} else if len(code) > 0 {
			result.failure = &status.Error{Code: status.Code(code), Message: string(content)}
		} else if err := result.response.UnmarshalBinary(content); err != nil {
			return err
		}
		r.results = append(r.results, result)
	}
	return nil
}

// appendGroup proposes every batch of request before it waits for the first.
func (h *Host) appendGroup(ctx context.Context, _ cluster.NodeID, request *groupRequest) (*groupResponse, error) {
	members, err := request.decodeMembers()
	if err != nil || len(members) == 0 {
		return nil, err
	}
	r, err := h.findReplica(members[0].Partition)
	if err != nil {
		return nil, err
	}
	total := AppendRequest{Partition: r.partition, CallerHash: members[0].CallerHash, forwarded: new(forwardedBatch)}
	for index := range members {
		h.callerShares.addRequest(&members[index])
		if member := &members[index]; member.forwarded != nil {
			total.RecordCount += member.RecordCount
			total.forwarded.bodyBytes += member.getBodyBytes()
		}
	}
	reservedBytes, err := r.reserveAsLeader(ctx, &total)
	if err != nil {
		return nil, err
	}
	defer h.forwardedBudget.Release(reservedBytes)

	pending, results, arrivedAt := make([]pendingAppend, len(members)), make([]memberResult, len(members)), time.Now()
	defer h.checkCommitLatency(arrivedAt)
	for index := range members {
		if err := r.startAppend(ctx, &members[index], arrivedAt, &pending[index]); err != nil {
			results[index].failure = status.FromError(err)
		}
	}
	for index := range members {
		if results[index].failure != nil {
			continue
		}
		if results[index].response, err = r.finishAppend(ctx, &pending[index]); err != nil {
			results[index].failure = status.FromError(err)
		}
	}
	return &groupResponse{results}, nil
}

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
	results []memberResult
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
		return nil, newOverloadedError(request.Partition)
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
	if leader := f.router.GuessLeader(request.Partition); leader != 0 && request.getBodyBytes() <= maxGroupedBodyBytes {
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
	encoded := bufferpool.GetEmpty(2 * maxGroupedBodyBytes)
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
		return nil, newUnknownOutcomeError(ctx.Err())
	}
	if group.err != nil {
		return nil, group.err
	}
	if failure := group.results[memberIndex].failure; failure != nil {
		return nil, failure
	}
	return &group.results[memberIndex].response, nil
}

func (f *Forwarder) callGroup(ctx context.Context, leader cluster.NodeID, group *forwardGroup) ([]memberResult, error) {
	defer group.request.Release()
	ctx, cancel := context.WithTimeout(transport.WithFailover(context.WithoutCancel(ctx)), groupTimeout)
	defer cancel()
	response, err := appendGroupMethod.Call(ctx, f.transport, transport.To(leader), &groupRequest{group.request.Bytes})
	switch {
	case transport.IsOutcomeUnknown(err):
		return nil, newUnknownOutcomeError(err)
	case err != nil:
		return nil, err
	case len(response.results) != group.memberCount:
		return nil, newUnknownOutcomeError(errTruncatedMessage)
	}
	return response.results, nil
}
