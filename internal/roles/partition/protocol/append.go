// Package protocol defines the calls that write to a partition log and those among its replicas, and sends batches
// to its leader. Package partitionrpc has the calls that read from a log.
package protocol

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
)

// Digest is a keyed digest of an ingest ID or of a payload.
type Digest = [16]byte

// DeriveIDInSlot returns the ID, in the slot of id, of the related batch that format and arguments name.
func DeriveIDInSlot(id Digest, format string, arguments ...any) Digest {
	sum := sha256.Sum256(fmt.Appendf(id[:], format, arguments...))
	copy(sum[:], id[:2])
	return Digest(sum[:])
}

// AppendMethod fails with status.NotLeader on another replica, with status.Conflict for a known
// ID with another payload, and with status.OutOfRange if the slot of the ID is not open.
var AppendMethod = transport.NewMethod[AppendRequest, AppendResponse]("partition.append")

// ErrNeedsBody is the error of an append whose Gzip the leader did not accept. Nothing was stored.
var ErrNeedsBody = &status.Error{Code: status.UnsupportedMediaType, Message: "the leader needs the decompressed body"}

// AppendRequest asks the leader of Partition to store one OTLP request.
type AppendRequest struct {
	// RecordCount is the number of records in Body. It only sizes buffers.
	RecordCount uint32
	// ScopeCopyBytes is otlp.MeasureScopeCopies of Body. It counts as a part of the body.
	ScopeCopyBytes int
	Partition      cluster.PartitionID
	// IsRedirected is set by a leader in whose partition the slot of ID is closed. It can be closed in
	// both partitions of a move, so the next leader does not redirect the request again.
	IsRedirected bool
	// IsRestoration marks records that were acknowledged before. No settings.ServiceDrop applies to them.
	IsRestoration bool
	Signal        record.Signal
	// ID is the digest of the ingest ID. Its first two bytes are the slot, big-endian.
	ID Digest
	// IDIsDerived is set when the client sent no ID, so that ID stands for the payload.
	IDIsDerived   bool
	PayloadDigest Digest
	// CallerHash identifies the name of the sender's token, for its share of an overloaded leader.
	CallerHash uint32
	// SendsRejectedRows, which is not sent, makes AppendBinary include the rows that otlp.ParseWithRejected
	// adds. It needs subject.TraceMatcherGate, because an earlier release would store them.
	SendsRejectedRows bool
	// Credit is set by the Forwarder. HoldObserver, unless nil, is for it, and is not sent.
	Credit       Credit
	HoldObserver HoldObserver
	// Target, unless nil, lets the leader divert the batch. The Forwarder sets it.
	Target *Target
	// Binding, unless nil, has diverted the batch, whose ID is in its TargetSlot.
	Binding *Binding

	// Body is an OTLP export request in protobuf. The callee does not keep it.
	Body []byte
	// Gzip, unless nil, is the body in a form that logentry.MeasureGzip accepts. Body may then be nil,
	// and so may RecordCount and PayloadDigest be zero unless IDIsDerived.
	Gzip []byte
	// Rows, unless nil, replaces Body. A request from another node has it or Gzip.
	Rows *EncodedRows
	// Evidence goes with Body, and needs SendsRejectedRows. Neither digest covers it.
	Evidence Evidence
}

// Evidence is records that another batch stores. The leader gets them as rejected rows, so they only link their traces.
type Evidence struct {
	Rows      []record.Row
	ByteCount int
}

// EncodedRows is the body of a request between nodes. It travels in the
// encoding of the log, which the leader reuses unless it drops a record.
type EncodedRows struct {
	// BodyBytes is GetBodyBytes of the request that payload was parsed from.
	BodyBytes int
	Parsed    otlp.ParseResult
	Payload   []byte
}

// AppendResponse is the response to an AppendRequest. A replayed one repeats the
// first response, apart from Replayed, QueueDelay, RecordCount, StoredCount, PendingMarkers, WitnessedSequence, ErasedLinks and PartialLossCount.
type AppendResponse struct {
	// Binding, unless nil, states that the request must go to another slot. Only IsCongested, CommitWait and QueueDelay are then set.
	Binding *Binding
	// QueueDelay is how long a batch now waits for the CPU at the leader. It is 0 until cluster.DiversionGate is open.
	QueueDelay time.Duration
	Partition  cluster.PartitionID
	Offset     logpos.Offset
	Replayed   bool
	// IsCongested asks the forwarder to reserve credit for its next batch.
	IsCongested bool
	// CommitWait is the time from the proposal of the batch until this response.
	CommitWait     time.Duration
	ErasedCount    uint32
	MalformedCount uint32
	MalformedCause string
	// DroppedCount is the records that a settings.ServiceDrop has removed.
	DroppedCount uint32
	// RecordCount is the number of records that this arrival had, and StoredCount the number that it added.
	RecordCount, StoredCount uint32
	// PendingMarkers, unless empty, is the encoded link rows with the pending markers that this arrival
	// has logged. The sender must not get a success before they are committed as link tombstones (I14).
	PendingMarkers string
	// WitnessedSequence, which is set with PendingMarkers, is a ledger sequence that two log replicas have just had, or 0.
	WitnessedSequence logpos.Sequence
	// ErasedLinks, unless empty, is an encoded link row with a pending marker for each trace of a resent
	// batch and each erasure whose subject that trace names. Each erasure with a drop has one without a trace.
	ErasedLinks string
	// PartialLossCount is the number of recoveries that may have declared lost a part of a replayed batch. The
	// sender must not get a success before Restorer.RestoreBatch, which also needs ArrivalSeconds of the first response.
	PartialLossCount uint32
	ArrivalSeconds   uint64
	// LogPartition and LogOffset are then the entry with the idempotency record, which has the rows of a resent batch.
	LogPartition cluster.PartitionID
	LogOffset    logpos.Offset
}

// Append calls AppendMethod on the leader of request.Partition. It does not repeat
// an attempt whose outcome is unknown: that would count as a second arrival, and
// store twice a batch that is not deduplicated.
func Append(ctx context.Context, router *routing.Router, t *transport.Transport, request *AppendRequest) (*AppendResponse, error) {
	return callLeaderOnce(ctx, router, t, request.Partition, AppendMethod, request)
}

func callLeaderOnce[Request any](ctx context.Context, router *routing.Router, t *transport.Transport, partition cluster.PartitionID,
	method transport.Method[Request, AppendResponse], request *Request,
) (response *AppendResponse, err error) {
	err = router.CallLeader(ctx, partition, func(ctx context.Context, leader cluster.NodeID) (err error) {
		response, err = method.Call(ctx, t, transport.To(leader), request)
		if transport.IsOutcomeUnknown(err) {
			return NewUnknownOutcomeError(err)
		}
		return err
	})
	return response, err
}

// NewUnknownOutcomeError reports an entry that may still commit. Only the client
// may send the batch again: if the router did, one arrival would count its drops
// twice, be reported as a replay of itself, or without an idempotency record be stored twice.
func NewUnknownOutcomeError(err error) error {
	return status.Errorf(status.Unavailable, "the outcome of the batch is unknown: %v", err)
}

// NewOverloadedError returns the error of a batch that partition has no capacity for.
func NewOverloadedError(partition cluster.PartitionID) error {
	return status.Errorf(status.Overloaded, "partition %d is overloaded", partition)
}

// GetBodyBytes returns the decompressed size of the body, with the copies of its scopes as far as they are known.
func (r *AppendRequest) GetBodyBytes() int {
	if r.Rows != nil {
		return r.Rows.BodyBytes
	}
	if r.Gzip != nil {
		return logentry.MeasureGzip(r.Gzip) + r.ScopeCopyBytes
	}
	return len(r.Body) + r.ScopeCopyBytes + r.Evidence.ByteCount
}

// CanTravelAsGzip reports whether r, whose Body is set, is small enough for Gzip. No replica can tell
// from a logged gzip body that its rows are large.
func (r *AppendRequest) CanTravelAsGzip() bool {
	return len(r.Body)+r.ScopeCopyBytes <= logentry.MaxGzipBodyBytes
}

// DecodeRows replaces the content of dst with the records of r, which has its Body or Rows. They alias r.
// The last RejectedRowCount of them must not be stored.
func (r *AppendRequest) DecodeRows(dst *record.Batch) (otlp.ParseResult, error) {
	if r.Rows != nil {
		return r.Rows.Parsed, record.DecodeBatch(dst, r.Rows.Payload)
	}
	dst.Rows = slices.Grow(dst.Rows[:0], int(min(r.RecordCount, otlp.MaxRowCount)))
	// The rows would keep each buffer alive that growing leaves behind.
	dst.Buffer = slices.Grow(dst.Buffer[:0], len(r.Body)+r.ScopeCopyBytes)
	parsed, err := otlp.ParseWithRejected(dst, r.Signal, r.Body)
	if err == nil {
		dst.Rows, parsed.RejectedRowCount = append(dst.Rows, r.Evidence.Rows...), parsed.RejectedRowCount+len(r.Evidence.Rows)
	}
	return parsed, err
}
