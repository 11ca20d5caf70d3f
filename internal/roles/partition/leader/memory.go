package leader

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/torvik/tombline/internal/base/bufferpool"
	"github.com/torvik/tombline/internal/base/inflate"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
)

const (
	// maxForwardedBytes bounds the batches from other nodes that are in flight,
	// with their rows. It is the size of the largest body that ingest accepts.
	maxForwardedBytes = 64 << 20
	// forwardedCopyCount covers the payload, its decoded form, and its log entry before and after cloning.
	forwardedCopyCount = 4
	// forwardedWaitTimeout is how long a request waits for space in that budget.
	forwardedWaitTimeout = 500 * time.Millisecond
)

// reserveAsLeader is reserveFromBudget for a batch that is proposable before and after the wait.
func (l *Leader) reserveAsLeader(ctx context.Context, request *protocol.AppendRequest) (int64, error) {
	if err := l.checkProposable(ctx); err != nil {
		return 0, err
	}
	waiters, timeout := l.node.selectWaitLimits(request, &l.node.memoryWaiters, forwardedWaitTimeout)
	reservedBytes, err := reserveFromBudget(ctx, request, l.node.forwardedBudget, waiters, timeout)
	if err = cmp.Or(l.checkProposable(ctx), err); err != nil {
		l.node.forwardedBudget.Release(reservedBytes)
		return 0, err
	}
	return reservedBytes, nil
}

// reserveFromBudget takes the memory of the rows of request from budget, and returns the amount.
func reserveFromBudget(ctx context.Context, request *protocol.AppendRequest, budget *semaphore.Weighted, waiters *waiterLimiter, timeout time.Duration) (int64, error) {
	byteCount := min(forwardedCopyCount*int64(request.GetBodyBytes())+int64(request.RecordCount)*int64(record.RowBytes), maxForwardedBytes)
	if budget.TryAcquire(byteCount) {
		return byteCount, nil
	}
	if !waiters.tryAcquire() {
		return 0, protocol.NewOverloadedError(request.Partition)
	}
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := budget.Acquire(waitContext, byteCount)
	waiters.release(err != nil && ctx.Err() == nil)
	if err != nil {
		return 0, cmp.Or(checkCaller(ctx), protocol.NewOverloadedError(request.Partition))
	}
	return byteCount, nil
}

// inflatedRequest is a copy of a request with the fields that follow from its Gzip.
type inflatedRequest struct {
	protocol.AppendRequest
	buffer        *bufferpool.Buffer
	reservedBytes int64
}

// inflateRequest completes request, whose memory is reserved. The caller must release it even after an error.
func (n *Node) inflateRequest(request *inflatedRequest) (err error) {
	bodyBytes := logentry.MeasureGzip(request.Gzip)
	request.buffer = bufferpool.GetEmpty(bodyBytes)
	if request.Body, err = inflate.AppendPlainGzip(request.buffer.Bytes, request.Gzip); err != nil || len(request.Body) != bodyBytes {
		return protocol.ErrNeedsBody
	}
	if request.ScopeCopyBytes = otlp.MeasureScopeCopies(request.Signal, request.Body); !request.CanTravelAsGzip() {
		return protocol.ErrNeedsBody
	}
	rowBytes := int64(forwardedCopyCount * request.ScopeCopyBytes)
	if !request.IDIsDerived {
		request.RecordCount, request.PayloadDigest = uint32(otlp.CountRecords(request.Signal, request.Body)), n.DigestPayload(request.Signal, request.Body)
		rowBytes += int64(request.RecordCount) * int64(record.RowBytes)
	}
	// Waiting for more of the budget while holding a part could block every request.
	if rowBytes > 0 && !n.forwardedBudget.TryAcquire(rowBytes) {
		return protocol.ErrNeedsBody
	}
	request.reservedBytes += rowBytes
	return nil
}

// releaseRequest frees the body of request. If isStarted, it keeps and returns half of the reservation:
// the log entry can be a thousandth of the rows, so nothing else bounds those until the commit.
func (n *Node) releaseRequest(request *inflatedRequest, isStarted bool) (keptBytes int64) {
	if request.buffer.Release(); isStarted {
		keptBytes = request.reservedBytes / 2
	}
	n.forwardedBudget.Release(request.reservedBytes - keptBytes)
	return keptBytes
}
