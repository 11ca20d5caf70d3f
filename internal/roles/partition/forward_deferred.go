package partition

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/status"
)

// MaxDeferredBodyBytes is the largest decompressed body that TryStartAppend takes.
const MaxDeferredBodyBytes = maxGroupedBodyBytes

// serialCompletionTimeout bounds the time for which a receiver that blocks delays the others of its group.
const serialCompletionTimeout = 20 * time.Millisecond

// AppendReceiver gets exactly one call for a batch that TryStartAppend has taken. Both methods may block.
type AppendReceiver interface {
	// CompleteAppend reports what Forwarder.Append would have returned.
	CompleteAppend(response *AppendResponse, err error)
	// RetryAppend returns a copy of the Gzip of a batch that was not proposed, because
	// it needs credit, another leader or partition, or because of ErrNeedsBody.
	RetryAppend(gzip []byte)
}

// deferredMember is a member of a forwardGroup for which no goroutine waits.
type deferredMember struct {
	receiver AppendReceiver
	// gzipStart and gzipEnd are offsets in forwardGroup.request.
	index, gzipStart, gzipEnd int
}

// TryStartAppend adds a copy of request to a group without waiting. It returns false,
// and has sent nothing, if request has no Gzip or if Append would not group it.
func (f *Forwarder) TryStartAppend(request *AppendRequest, receiver AppendReceiver) bool {
	partition := request.Partition
	leader := f.router.GuessLeader(partition)
	if leader == 0 || request.Gzip == nil || request.getBodyBytes() > maxGroupedBodyBytes {
		return false
	}
	queue, isBusy := f.enter(partition)
	if !isBusy || f.getHoldQueue(partition).isActive() {
		f.leave(queue, 1)
		return false
	}
	group, memberIndex, _ := f.joinGroup(queue, request, receiver) // With Gzip, the encoding cannot fail.
	if memberIndex == 0 {
		go func() {
			holdQueue := f.getHoldQueue(partition)
			startedAt := holdQueue.beginCall()
			f.sendGroup(queue, leader, group)
			response, err := group.getResult(0)
			holdQueue.endCall(startedAt, response, err)
			f.completeDeferredMembers(queue, group)
		}()
	}
	return true
}

// completeDeferredMembers passes the results of group to their receivers, and releases its request.
func (f *Forwarder) completeDeferredMembers(queue *forwardQueue, group *forwardGroup) {
	f.leave(queue, len(group.deferred))
	completed := group.deferred[:0]
	for _, member := range group.deferred {
		if _, err := group.getResult(member.index); err != nil && (isResendable(err) || status.Is(err, status.OutOfRange) || status.Is(err, ErrNeedsBody.Code)) {
			go member.receiver.RetryAppend(bytes.Clone(group.request.Bytes[member.gzipStart:member.gzipEnd]))
		} else {
			completed = append(completed, member)
		}
	}
	group.request.Release()

	var startedCount atomic.Int64
	takeIndex := func() int { return int(startedCount.Add(1)) - 1 }
	timer := time.AfterFunc(serialCompletionTimeout, func() {
		for index := takeIndex(); index < len(completed); index = takeIndex() {
			go completed[index].receiver.CompleteAppend(group.getResult(completed[index].index))
		}
	})
	defer timer.Stop()
	for index := takeIndex(); index < len(completed); index = takeIndex() {
		completed[index].receiver.CompleteAppend(group.getResult(completed[index].index))
	}
}
