package partition

import (
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
)

// Digest is a keyed digest of an ingest ID or of a payload.
type Digest = [16]byte

// AppendRequest asks the leader of Partition to store one OTLP request.
type AppendRequest struct {
	// RecordCount is the number of records in Body. It only sizes buffers.
	RecordCount uint32
	Partition   cluster.PartitionID
	Signal      record.Signal
	// ID is the digest of the ingest ID. Its first two bytes are the slot, big-endian.
	ID Digest
	// IDIsDerived is set when the client sent no ID, so that ID stands for the payload.
	IDIsDerived   bool
	PayloadDigest Digest
	// Body is an OTLP export request in protobuf. The callee does not keep it.
	Body []byte

	// Gzip, unless nil, is the body in a form that MeasureGzip accepts. Body may then be nil,
	// and so may RecordCount and PayloadDigest be zero unless IDIsDerived.
	Gzip []byte

	// forwarded replaces Body in a request from another node.
	forwarded *forwardedBatch
	// resentLinks is entry.droppedLinks of a batch that is sent again from a diverged log.
	resentLinks []byte
}

// AppendResponse is the answer to an AppendRequest. A replayed one repeats the
// first answer, apart from Replayed and StoredCount.
type AppendResponse struct {
	Partition      cluster.PartitionID
	Offset         uint64
	Replayed       bool
	ErasedCount    uint32
	MalformedCount uint32
	MalformedCause string
	// StoredCount is the number of records that this arrival added.
	StoredCount uint32
}

// FlushRequest asks the leader of Partition to make every acknowledged record readable.
type FlushRequest struct {
	// The leader waits for its next cut if that is due within MaxCutDelay. Forced cuts
	// make all partitions build at once, which delays acknowledgements.
	MaxCutDelay time.Duration       `json:"max_cut_delay,omitempty"`
	Partition   cluster.PartitionID `json:"partition"`
}

// FlushResponse holds an offset that no acknowledged record exceeds and that
// the spill or the storage replicas have reached.
type FlushResponse struct {
	Offset uint64 `json:"offset"`
}

// PollRequest reports the progress of a storage replica to the leader of
// Partition, which answers as soon as it has something newer, or after a timeout.
type PollRequest struct {
	Partition cluster.PartitionID `json:"partition"`
	Epoch     cluster.Epoch       `json:"epoch"`
	// Through is the offset through which the replica holds the records durably.
	Through uint64 `json:"through"`
	// Passed is the stamp of the last erasure entry that the replica has passed.
	Passed watermark.Stamp `json:"passed"`
	// Wait allows the leader to delay its answer.
	Wait bool `json:"wait"`
}

// PollResponse describes the spill of the leader, which holds (Start, Through].
type PollResponse struct {
	Start   uint64 `json:"start"`
	Through uint64 `json:"through"`
	// Passed is the stamp of the last erasure entry that precedes every record
	// above PollRequest.Through.
	Passed watermark.Stamp `json:"passed"`
	// Current is set if no record above Through was acknowledged more than
	// maxUnbuiltAge ago.
	Current bool `json:"current"`
}
