package partition

import (
	"crypto/sha256"
	"fmt"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/records/record"
)

// Digest is a keyed digest of an ingest ID or of a payload.
type Digest = [16]byte

// deriveIDInSlot returns the ID, in the slot of id, of the related batch that format and arguments name.
func deriveIDInSlot(id Digest, format string, arguments ...any) Digest {
	sum := sha256.Sum256(fmt.Appendf(id[:], format, arguments...))
	copy(sum[:], id[:2])
	return Digest(sum[:])
}

// AppendRequest asks the leader of Partition to store one OTLP request.
type AppendRequest struct {
	// RecordCount is the number of records in Body. It only sizes buffers.
	RecordCount uint32
	// ScopeCopyBytes is otlp.MeasureScopeCopies of Body. It counts as a part of the body.
	ScopeCopyBytes int
	Partition      cluster.PartitionID
	Signal         record.Signal
	// ID is the digest of the ingest ID. Its first two bytes are the slot, big-endian.
	ID Digest
	// IDIsDerived is set when the client sent no ID, so that ID stands for the payload.
	IDIsDerived   bool
	PayloadDigest Digest
	// IsLookup asks only for the first answer of ID, or its conflict. If ID is unused, the error is status.NotFound.
	IsLookup bool
	// CallerHash identifies the name of the sender's token, for its share of an overloaded leader.
	CallerHash uint32
	// Body is an OTLP export request in protobuf. The callee does not keep it.
	Body []byte

	// Gzip, unless nil, is the body in a form that MeasureGzip accepts. Body may then be nil,
	// and so may RecordCount and PayloadDigest be zero unless IDIsDerived.
	Gzip []byte

	// forwarded replaces Body in a request from another node.
	forwarded *forwardedBatch
	// resentLinks is entry.droppedLinks of a batch that is sent again from a diverged log.
	resentLinks []byte
	// resentOutcome, unless empty, is the encoded idempotency record of such a batch, whose answer stays.
	resentOutcome []byte
	// resentDrops is the encoded drop counts of such a batch, and empty for any other.
	resentDrops []byte
}

// AppendResponse is the answer to an AppendRequest. A replayed one repeats the
// first answer, apart from Replayed, StoredCount, PendingMarkers, ErasedLinks and PartialLossCount.
type AppendResponse struct {
	Partition      cluster.PartitionID
	Offset         uint64
	Replayed       bool
	ErasedCount    uint32
	MalformedCount uint32
	MalformedCause string
	// StoredCount is the number of records that this arrival added.
	StoredCount uint32
	// PendingMarkers, unless empty, is the encoded link rows with the pending markers that this arrival
	// has logged. The sender must not get a success before they are settled (I14).
	PendingMarkers string
	// ErasedLinks, unless empty, is an encoded link row with a pending marker for each trace of a resent
	// batch and each erasure whose subject that trace names. Each erasure with a drop has one without a trace.
	ErasedLinks string
	// PartialLossCount is the number of recoveries that may have given up a part of a replayed batch. The
	// sender must not get a success before Restorer.RestoreBatch, which also needs ArrivalSeconds of the first answer.
	PartialLossCount uint32
	ArrivalSeconds   uint64
	// LogPartition and LogOffset are then the entry with the idempotency record, which has the rows of a resent batch.
	LogPartition cluster.PartitionID
	LogOffset    uint64
}
