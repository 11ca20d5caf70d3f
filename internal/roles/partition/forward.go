package partition

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transport"
)

const (
	appendRequestHeaderBytes = 4 + 1 + 1 + 1 + 16 + 16 + 4
	// maxForwardedBytes bounds the batches from other nodes that are in flight,
	// with their rows. It is the size of the largest body that ingest accepts.
	maxForwardedBytes = 64 << 20
	// forwardedCopyCount covers the payload, its decoded form, and its log entry before and after cloning.
	forwardedCopyCount = 4
	// forwardedWaitTimeout is how long a request waits for room in that budget.
	forwardedWaitTimeout = 500 * time.Millisecond
)

// Append calls AppendMethod on the leader of request.Partition. It does not repeat
// an attempt whose outcome is unknown: that would count as a second arrival, and
// store twice a batch that is not deduplicated.
func Append(ctx context.Context, router *routing.Router, t *transport.Transport, request *AppendRequest) (*AppendResponse, error) {
	return callAppendMethod(ctx, router, t, AppendMethod, request)
}

func callAppendMethod(ctx context.Context, router *routing.Router, t *transport.Transport, method transport.Method[AppendRequest, AppendResponse], request *AppendRequest) (response *AppendResponse, err error) {
	err = router.CallLeader(ctx, request.Partition, func(ctx context.Context, leader cluster.NodeID) (err error) {
		response, err = method.Call(ctx, t, transport.To(leader), request)
		if transport.IsOutcomeUnknown(err) {
			return newUnknownOutcomeError(err)
		}
		return err
	})
	return response, err
}

// forwardedBatch is the body of a request between nodes. It travels in the
// encoding of the log, which the leader reuses unless it drops a record.
type forwardedBatch struct {
	// bodyBytes is getBodyBytes of the request that payload was parsed from.
	bodyBytes int
	parsed    otlp.ParseResult
	payload   []byte
}

// AppendBinary appends r to dst. It fails with a status error if Body does not parse.
func (r *AppendRequest) AppendBinary(dst []byte) ([]byte, error) {
	dst = binary.LittleEndian.AppendUint32(dst, uint32(r.Partition))
	dst = append(dst, byte(r.Signal), codec.EncodeBool(r.IDIsDerived), codec.EncodeBool(r.IsLookup))
	dst = append(append(dst, r.ID[:]...), r.PayloadDigest[:]...)
	dst = binary.LittleEndian.AppendUint32(dst, r.CallerHash)
	if r.Gzip != nil {
		return append(append(r.appendSummary(dst, otlp.ParseResult{}), gzipPayloadMarker, byte(r.Signal)), r.Gzip...), nil
	}
	if r.forwarded != nil {
		return append(r.appendSummary(dst, r.forwarded.parsed), r.forwarded.payload...), nil
	}
	inspected := inspectionPool.Get().(*inspection)
	defer inspected.release()
	if err := inspected.load(r); err != nil {
		return nil, err
	}
	return record.AppendBatch(r.appendSummary(dst, inspected.parsed), inspected.batch.Rows), nil
}

func (r *AppendRequest) appendSummary(dst []byte, parsed otlp.ParseResult) []byte {
	for _, number := range [...]int{
		int(r.RecordCount), r.getBodyBytes(), parsed.RejectedCount, len(parsed.RejectedCause),
	} {
		dst = binary.AppendUvarint(dst, uint64(number))
	}
	dst = codec.AppendSized(append(dst, parsed.RejectedCause...), r.resentLinks)
	return codec.AppendSized(codec.AppendSized(dst, r.resentOutcome), r.resentDrops)
}

// UnmarshalBinary decodes the output of AppendBinary, except for the rows. r aliases data.
func (r *AppendRequest) UnmarshalBinary(data []byte) error {
	if len(data) < appendRequestHeaderBytes {
		return errTruncatedMessage
	}
	r.Partition = cluster.PartitionID(binary.LittleEndian.Uint32(data))
	r.Signal, r.IDIsDerived, r.IsLookup = record.Signal(data[4]), data[5] != 0, data[6] != 0
	r.ID, r.PayloadDigest, r.CallerHash = Digest(data[7:]), Digest(data[23:]), binary.LittleEndian.Uint32(data[39:])
	decoder := codec.Decoder{Data: data[appendRequestHeaderBytes:]}
	r.RecordCount = uint32(decoder.ReadUvarint())
	r.forwarded = &forwardedBatch{
		bodyBytes: int(uint32(decoder.ReadUvarint())),
		parsed:    otlp.ParseResult{RejectedCount: int(uint32(decoder.ReadUvarint()))},
	}
	r.forwarded.parsed.RejectedCause, r.resentLinks, r.resentOutcome = string(decoder.ReadSized()), decoder.ReadSized(), decoder.ReadSized()
	r.resentDrops = decoder.ReadSized()
	if r.forwarded.payload = decoder.Data; decoder.Failed {
		return errTruncatedMessage
	}
	if isGzipPayload(decoder.Data) {
		r.Gzip, r.forwarded = decoder.Data[gzipPayloadHeaderBytes:], nil
	}
	return nil
}

// Release implements transport.Releaser, so that the bytes which r aliases are recycled.
func (r *AppendRequest) Release() { r.forwarded, r.Gzip = nil, nil }

// getBodyBytes returns the decompressed size of the body, with the copies of its scopes as far as they are known.
func (r *AppendRequest) getBodyBytes() int {
	if r.forwarded != nil {
		return r.forwarded.bodyBytes
	}
	if r.Gzip != nil {
		return MeasureGzip(r.Gzip) + r.ScopeCopyBytes
	}
	return len(r.Body) + r.ScopeCopyBytes
}

// reserveMemory takes the memory of the rows of r from budget, and returns the amount.
func (r *AppendRequest) reserveMemory(ctx context.Context, budget *semaphore.Weighted, waiters *waiterLimiter, timeout time.Duration) (int64, error) {
	byteCount := min(forwardedCopyCount*int64(r.getBodyBytes())+int64(r.RecordCount)*int64(record.RowBytes), maxForwardedBytes)
	if budget.TryAcquire(byteCount) {
		return byteCount, nil
	}
	if !waiters.tryAcquire() {
		return 0, newOverloadedError(r.Partition)
	}
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := budget.Acquire(waitContext, byteCount)
	waiters.release(err != nil && ctx.Err() == nil)
	if err != nil {
		return 0, cmp.Or(checkCaller(ctx), newOverloadedError(r.Partition))
	}
	return byteCount, nil
}

// load sets the rows of i from request.
func (i *inspection) load(request *AppendRequest) (err error) {
	i.resentLinks = request.resentLinks
	if request.forwarded != nil {
		i.parsed = request.forwarded.parsed
		return record.DecodeBatch(&i.batch, request.forwarded.payload)
	}
	i.batch.Rows = slices.Grow(i.batch.Rows[:0], int(min(request.RecordCount, otlp.MaxRowCount)))
	// The rows would keep each buffer alive that growing leaves behind.
	i.batch.Buffer = slices.Grow(i.batch.Buffer[:0], len(request.Body)+request.ScopeCopyBytes)
	i.parsed, err = otlp.Parse(&i.batch, request.Signal, request.Body)
	return err
}
