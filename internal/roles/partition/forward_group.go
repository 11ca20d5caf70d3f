package partition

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

// Small batches for one leader share a call, also if it is local; journal/phone-requests.md has the measurements.
const (
	maxGroupedBodyBytes = 8 << 10
	maxGroupSize        = 120
	// A group collects batches for groupDelay. With fewer than minGroupConcurrency
	// in flight to the partition, too few would arrive in that time.
	groupDelay          = 12 * time.Millisecond
	minGroupConcurrency = 16
	// The answers of a group come together, so at peak too the count in flight can fall to 0. After a
	// group of minBusyGroupSize, batches are therefore grouped for busyDuration whatever that count is.
	minBusyGroupSize = minGroupConcurrency / 2
	busyDuration     = 50 * time.Millisecond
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

func (r *groupRequest) decodeMembers() ([]AppendRequest, error) {
	memberCount := 0
	for decoder := (codec.Decoder{Data: r.data}); len(decoder.Data) > 0; memberCount++ {
		if len(decoder.ReadSized()) < appendRequestHeaderBytes {
			return nil, errTruncatedMessage
		}
	}
	members, decoder := make([]AppendRequest, memberCount), codec.Decoder{Data: r.data}
	for index := range members {
		if err := members[index].UnmarshalBinary(decoder.ReadSized()); err != nil {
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
func (h *Host) appendGroup(ctx context.Context, forwarder cluster.NodeID, request *groupRequest) (*groupResponse, error) {
	members, err := request.decodeMembers()
	if err != nil || len(members) == 0 {
		return nil, err
	}
	r, err := h.findReplica(members[0].Partition)
	if err != nil {
		return nil, err
	}
	total := AppendRequest{Partition: r.partition, forwarded: new(forwardedBatch)}
	costBytes := 0
	for index := range members {
		costBytes += members[index].getCostBytes()
		if member := &members[index]; member.forwarded != nil {
			total.RecordCount += member.RecordCount
			total.forwarded.bodyBytes += member.getBodyBytes()
		}
	}
	arrivedAt := time.Now()
	r.credits.recordArrival(forwarder, costBytes)
	reservedBytes, err := r.reserveAsLeader(ctx, &total)
	if err != nil {
		r.releaseCredit(costBytes, arrivedAt)
		return nil, err
	}
	defer h.forwardedBudget.Release(reservedBytes)

	pending, results := make([]pendingAppend, len(members)), make([]memberResult, len(members))
	defer h.checkCommitLatency(arrivedAt)
	for index := range members {
		if err := r.startAppend(ctx, &members[index], arrivedAt, &pending[index]); err != nil {
			results[index].failure = status.FromError(err)
		}
	}
	r.releaseCredit(costBytes, arrivedAt)
	isCongested := r.credits.isCongested()
	for index := range members {
		if results[index].failure != nil {
			continue
		}
		if results[index].response, err = r.finishAppend(ctx, &pending[index]); err != nil {
			results[index].failure = status.FromError(err)
		}
		results[index].response.IsCongested = isCongested
	}
	return &groupResponse{results}, nil
}

// Forwarder is Append for many concurrent callers.
type Forwarder struct {
	router    *routing.Router
	transport *transport.Transport

	holdMutex  sync.Mutex
	holdQueues map[cluster.PartitionID]*holdQueue
	// These sums cover the hold queues that are not empty.
	activeQueueCount, heldFlowCount, heldBytes int

	mutex  sync.Mutex
	queues map[cluster.PartitionID]*forwardQueue
}

// forwardQueue describes the small batches in flight to one partition.
type forwardQueue struct {
	inFlightCount int
	// open is the group that takes further members, or nil.
	open      *forwardGroup
	busyUntil time.Time
}

type forwardGroup struct {
	request     *bufferpool.Buffer
	memberCount int
	// deferred holds the members of TryStartAppend.
	deferred []deferredMember
	// done is closed once results or err is set.
	done    chan struct{}
	results []memberResult
	err     error
}

// NewForwarder returns a Forwarder that calls the leaders that router finds.
func NewForwarder(router *routing.Router, t *transport.Transport) *Forwarder {
	f := &Forwarder{
		router: router, transport: t, queues: map[cluster.PartitionID]*forwardQueue{},
		holdQueues: map[cluster.PartitionID]*holdQueue{},
	}
	announceMethod.Handle(t, f.handleAnnouncement)
	return f
}

// Append is the function Append until deadline, but it holds request while its partition is congested or has no leader.
// A held batch can outlast deadline by minSendTimeout, and a group can outlast deadline and ctx by groupTimeout.
func (f *Forwarder) Append(ctx context.Context, request *AppendRequest, deadline time.Time) (response *AppendResponse, err error) {
	queue, leader, sendDeadline := f.getHoldQueue(request.Partition), f.router.GuessLeader(request.Partition), deadline
	backoff := platform.Backoff{Min: minResendDelay, Max: maxResendDelay}
	for isHeld := leader == 0 || queue.isActive(); ; isHeld = true {
		if isHeld {
			if leader, err = f.waitForCredit(ctx, queue, request, deadline); err != nil {
				return nil, err
			}
			sendDeadline = time.Now().Add(max(time.Until(deadline), minSendTimeout))
		}
		startedAt := queue.beginCall()
		response, err = f.sendRequest(ctx, leader, request, sendDeadline)
		if queue.endCall(startedAt, response, err); err == nil || !isResendable(err) {
			return response, err
		}
		if isHeld {
			_ = backoff.Wait(ctx) // waitForCredit fails if ctx has ended.
		}
	}
}

func (f *Forwarder) sendRequest(ctx context.Context, leader cluster.NodeID, request *AppendRequest, deadline time.Time) (*AppendResponse, error) {
	if request.getBodyBytes() <= maxGroupedBodyBytes {
		queue, isBusy := f.enter(request.Partition)
		defer f.leave(queue, 1)
		if isBusy {
			// Only a batch that is sent alone follows its moving slot.
			if response, err := f.appendInGroup(ctx, queue, leader, request); err == nil || !status.Is(err, status.OutOfRange) {
				return response, err
			}
		}
	}
	ctx, cancel := context.WithDeadline(transport.WithFailover(ctx), deadline)
	defer cancel()
	return callAppend(ctx, f.transport, leader, request)
}

// isResendable reports whether a batch that failed with err was not proposed, and can be sent again after a grant.
func isResendable(err error) bool {
	return status.Is(err, status.NotLeader) || status.Is(err, status.Overloaded) || transport.IsUnreachable(err)
}

func (f *Forwarder) enter(partition cluster.PartitionID) (queue *forwardQueue, isBusy bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if queue = f.queues[partition]; queue == nil {
		queue = new(forwardQueue)
		f.queues[partition] = queue
	}
	queue.inFlightCount++
	return queue, queue.open != nil || queue.inFlightCount >= minGroupConcurrency || time.Now().Before(queue.busyUntil)
}

func (f *Forwarder) leave(queue *forwardQueue, batchCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	queue.inFlightCount -= batchCount
}

// appendInGroup adds request to the open group of queue. The first member makes the call.
func (f *Forwarder) appendInGroup(ctx context.Context, queue *forwardQueue, leader cluster.NodeID, request *AppendRequest) (*AppendResponse, error) {
	group, memberIndex, err := f.joinGroup(queue, request, nil)
	if err != nil {
		return nil, err
	}
	if memberIndex == 0 {
		if f.sendGroup(queue, leader, group); len(group.deferred) > 0 {
			go f.completeDeferredMembers(queue, group)
		} else {
			group.request.Release()
		}
	}
	select {
	case <-group.done:
		return group.getResult(memberIndex)
	case <-ctx.Done():
		return nil, newUnknownOutcomeError(ctx.Err())
	}
}

// joinGroup copies request into the open group of queue. receiver is nil for a member that waits.
func (f *Forwarder) joinGroup(queue *forwardQueue, request *AppendRequest, receiver AppendReceiver) (group *forwardGroup, memberIndex int, err error) {
	encoded := bufferpool.GetEmpty(2 * maxGroupedBodyBytes)
	defer encoded.Release()
	if encoded.Bytes, err = request.AppendBinary(encoded.Bytes); err != nil {
		return nil, 0, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if queue.open == nil {
		queue.open = &forwardGroup{request: bufferpool.GetEmpty(maxGroupSize << 10), done: make(chan struct{})}
	}
	group, memberIndex = queue.open, queue.open.memberCount
	group.request.Bytes = codec.AppendSized(group.request.Bytes, encoded.Bytes)
	if group.memberCount++; group.memberCount == maxGroupSize {
		queue.open = nil
	}
	if end := len(group.request.Bytes); receiver != nil {
		group.deferred = append(group.deferred, deferredMember{receiver: receiver, index: memberIndex, gzipStart: end - len(request.Gzip), gzipEnd: end})
	}
	return group, memberIndex, nil
}

// sendGroup lets group collect members for groupDelay, and then sets its results.
func (f *Forwarder) sendGroup(queue *forwardQueue, leader cluster.NodeID, group *forwardGroup) {
	time.Sleep(groupDelay)
	f.mutex.Lock()
	if queue.open == group {
		queue.open = nil
	}
	f.mutex.Unlock()
	group.results, group.err = f.callGroup(leader, group)
	if group.memberCount >= minBusyGroupSize {
		f.mutex.Lock()
		queue.busyUntil = time.Now().Add(busyDuration)
		f.mutex.Unlock()
	}
	close(group.done)
}

func (g *forwardGroup) getResult(memberIndex int) (*AppendResponse, error) {
	if g.err != nil {
		return nil, g.err
	}
	if failure := g.results[memberIndex].failure; failure != nil {
		return nil, failure
	}
	return &g.results[memberIndex].response, nil
}

func (f *Forwarder) callGroup(leader cluster.NodeID, group *forwardGroup) ([]memberResult, error) {
	ctx, cancel := context.WithTimeout(transport.WithFailover(context.Background()), groupTimeout)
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
