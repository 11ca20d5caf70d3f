package leader

import (
	"cmp"
	"context"
	"time"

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
	// lightForwardedBytes are further ones for the callers below their share.
	lightForwardedBytes = 8 << 20
	// A gzip body reserves a row for each typicalRecordBytes, until its records are counted.
	typicalRecordBytes = 128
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
	reservedBytes, err := l.node.reserveFromBudget(ctx, request)
	if err = cmp.Or(l.checkProposable(ctx), err); err != nil {
		l.node.forwardedBudget.Release(request.CallerHash, reservedBytes)
		return 0, err
	}
	return reservedBytes, nil
}

// estimateMemory returns the memory of request and its rows.
func estimateMemory(request *protocol.AppendRequest) int64 {
	bodyBytes, recordCount := int64(request.GetBodyBytes()), int64(request.RecordCount)
	if request.Gzip != nil && recordCount == 0 {
		recordCount = bodyBytes / typicalRecordBytes
	}
	return forwardedCopyCount*bodyBytes + recordCount*int64(record.RowBytes)
}

// reserveFromBudget takes the memory of request from n.forwardedBudget, and returns the amount.
func (n *Node) reserveFromBudget(ctx context.Context, request *protocol.AppendRequest) (int64, error) {
	byteCount, cost := min(estimateMemory(request), maxForwardedBytes), protocol.ComputeCost(request.GetBodyBytes())
	if n.forwardedBudget.TryAcquire(request.CallerHash, byteCount, cost) {
		return byteCount, nil
	}
	waitContext, cancel := context.WithTimeout(ctx, n.selectTimeout(request, forwardedWaitTimeout))
	defer cancel()
	if n.forwardedBudget.Acquire(waitContext, request.CallerHash, byteCount, cost) != nil {
		return 0, cmp.Or(checkCaller(ctx), n.refuseBatch(request))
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
	if !request.IDIsDerived {
		request.RecordCount, request.PayloadDigest = uint32(otlp.CountRecords(request.Signal, request.Body)), n.DigestPayload(request.Signal, request.Body)
	}
	// Waiting for more of the budget while holding a part could block every request.
	neededBytes := estimateMemory(&request.AppendRequest)
	if missingBytes := neededBytes - request.reservedBytes; missingBytes <= 0 {
		n.forwardedBudget.Release(request.CallerHash, -missingBytes)
	} else if !n.forwardedBudget.TryAcquire(request.CallerHash, missingBytes, 0) {
		return protocol.ErrNeedsBody
	}
	request.reservedBytes = neededBytes
	return nil
}

// releaseRequest frees the body of request. If isStarted, it keeps and returns half of the reservation:
// the log entry can be a thousandth of the rows, so nothing else bounds those until the commit.
func (n *Node) releaseRequest(request *inflatedRequest, isStarted bool) (keptBytes int64) {
	if request.buffer.Release(); isStarted {
		keptBytes = request.reservedBytes / 2
	}
	n.forwardedBudget.Release(request.CallerHash, request.reservedBytes-keptBytes)
	return keptBytes
}
