package partition

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/semaphore"

	"github.com/torvik/tombline/internal/bufferpool"
	"github.com/torvik/tombline/internal/cluster"
	"github.com/torvik/tombline/internal/codec"
	"github.com/torvik/tombline/internal/record"
	"github.com/torvik/tombline/internal/status"
	"github.com/torvik/tombline/internal/transport"
)

// The methods that a partition leader answers. Elsewhere they fail with status.NotLeader.
var (
	// AppendMethod fails with status.Conflict for a known ID with another
	// payload, and with status.OutOfRange if the slot of the ID is not open.
	AppendMethod    = transport.NewMethod[AppendRequest, AppendResponse]("partition.append")
	FlushMethod     = transport.NewMethod[FlushRequest, FlushResponse]("partition.flush")
	DropCountMethod = transport.NewMethod[DropCountRequest, DropCountResponse]("partition.drop_count")
	PollMethod      = transport.NewMethod[PollRequest, PollResponse]("partition.poll")
)

const (
	appendRequestHeaderBytes  = 4 + 1 + 1 + 16 + 16 + 4
	appendResponseHeaderBytes = 4 + 8 + 1 + 4 + 4
	// maxForwardedBytes bounds the decompressed bodies from other nodes that are in
	// flight, with their rows. It is the size of the largest body that ingest accepts.
	maxForwardedBytes = 64 << 20
	// forwardedCopyCount covers a body, its canonical form, and its log entry before and after cloning.
	forwardedCopyCount = 4
	// forwardedWaitTimeout is how long a request waits for room in that budget.
	forwardedWaitTimeout = 500 * time.Millisecond
)

var errTruncatedMessage = errors.New("append message is truncated")

// AppendBinary appends r to dst, with its body compressed.
func (r *AppendRequest) AppendBinary(dst []byte) ([]byte, error) {
	dst = binary.LittleEndian.AppendUint32(dst, uint32(r.Partition))
	dst = append(dst, byte(r.Signal), codec.EncodeBool(r.IDIsDerived))
	dst = append(dst, r.ID[:]...)
	dst = append(dst, r.PayloadDigest[:]...)
	dst = binary.LittleEndian.AppendUint32(dst, r.RecordCount)
	headerEnd := len(dst)
	maxBlockBytes := s2.MaxEncodedLen(len(r.Body))
	dst = slices.Grow(dst, maxBlockBytes)
	block := s2.Encode(dst[headerEnd:headerEnd+maxBlockBytes], r.Body)
	return dst[:headerEnd+len(block)], nil
}

// UnmarshalBinary decodes the output of AppendBinary. r aliases data.
func (r *AppendRequest) UnmarshalBinary(data []byte) error {
	if len(data) < appendRequestHeaderBytes {
		return errTruncatedMessage
	}
	r.Partition = cluster.PartitionID(binary.LittleEndian.Uint32(data))
	r.Signal, r.IDIsDerived = record.Signal(data[4]), data[5] != 0
	r.ID, r.PayloadDigest = Digest(data[6:]), Digest(data[22:])
	r.RecordCount = binary.LittleEndian.Uint32(data[38:])
	r.compressedBody = data[appendRequestHeaderBytes:]
	return nil
}

// Release implements transport.Releaser.
func (r *AppendRequest) Release() { r.bodyBuffer.Release() }

// computeCharge returns the share of the budget of forwarded requests that r takes with a body of bodyBytes.
func (r *AppendRequest) computeCharge(bodyBytes int) int64 {
	return min(forwardedCopyCount*int64(bodyBytes)+int64(r.RecordCount)*int64(record.RowBytes), maxForwardedBytes)
}

// decompressBody sets the Body of a request from another node, if budget has
// room for it. The caller then returns r.computeCharge(len(r.Body)) to budget.
func (r *AppendRequest) decompressBody(ctx context.Context, budget *semaphore.Weighted) error {
	bodyBytes, err := s2.DecodedLen(r.compressedBody)
	if err != nil || bodyBytes > maxForwardedBytes {
		return status.Errorf(status.InvalidArgument, "forwarded body is malformed or exceeds %d bytes", maxForwardedBytes)
	}
	if !budget.TryAcquire(r.computeCharge(bodyBytes)) {
		ctx, cancel := context.WithTimeout(ctx, forwardedWaitTimeout)
		defer cancel()
		if budget.Acquire(ctx, r.computeCharge(bodyBytes)) != nil {
			return status.Errorf(status.Unavailable, "the leader of partition %d is overloaded", r.Partition)
		}
	}
	r.bodyBuffer = bufferpool.Get(bodyBytes)
	if r.Body, err = s2.Decode(r.bodyBuffer.Bytes, r.compressedBody); err != nil {
		budget.Release(r.computeCharge(bodyBytes))
		return fmt.Errorf("decode forwarded body: %w", err)
	}
	return nil
}

// AppendBinary appends r to dst.
func (r *AppendResponse) AppendBinary(dst []byte) ([]byte, error) {
	dst = binary.LittleEndian.AppendUint32(dst, uint32(r.Partition))
	dst = binary.LittleEndian.AppendUint64(dst, r.Offset)
	dst = append(dst, codec.EncodeBool(r.Replayed))
	dst = binary.LittleEndian.AppendUint32(dst, r.ErasedCount)
	dst = binary.LittleEndian.AppendUint32(dst, r.MalformedCount)
	return append(dst, r.MalformedCause...), nil
}

// UnmarshalBinary decodes the output of AppendBinary.
func (r *AppendResponse) UnmarshalBinary(data []byte) error {
	if len(data) < appendResponseHeaderBytes {
		return errTruncatedMessage
	}
	*r = AppendResponse{
		Partition:      cluster.PartitionID(binary.LittleEndian.Uint32(data)),
		Offset:         binary.LittleEndian.Uint64(data[4:]),
		Replayed:       data[12] != 0,
		ErasedCount:    binary.LittleEndian.Uint32(data[13:]),
		MalformedCount: binary.LittleEndian.Uint32(data[17:]),
		MalformedCause: string(data[appendResponseHeaderBytes:]),
	}
	return nil
}
