package discovery

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/stores/store"
)

// readMethod is answered by frames: a 4-byte length and that many bytes of records.
// An empty frame shows progress. A node forwards a request for other nodes, as their delegate.
var readMethod = transport.NewStreamMethod[readRequest]("discovery.read_links")

// The first byte of a record.
const (
	rowRecord = iota
	resultRecord
)

const (
	frameHeaderBytes = 4
	// A frame ends after the page that brings it to targetFrameBytes.
	targetFrameBytes = 64 << 10
	maxFrameBytes    = 64 << 20
	hashBytes        = 8
	traceBytes       = len(record.TraceDigest{})
)

var errMalformedFrame = errors.New("a frame of link rows is truncated or malformed")

type readRequest struct {
	// Head is a ledger sequence whose link tombstones are applied to the rows.
	Head logpos.Sequence `json:"head"`
	// Without Traces, the request selects the rows with a pending marker or an owner that was
	// erased in (After, Through], and the response has only their traces.
	After   logpos.Sequence `json:"after"`
	Through logpos.Sequence `json:"through"`
	// Subjects, unless nil, is a concatenation of digests. Those that are not erased count as erased by Through, and
	// no other owner does. With ReadsRecords and without Traces, the response is that of worker.addStoredOwners.
	Subjects []byte `json:"subjects,omitempty"`
	// MaxArrival, if positive, excludes the link rows with a later arrival.
	MaxArrival time.Duration `json:"max_arrival,omitempty"`
	// Traces is a result of encodeHashes. The response can have other traces with those hashes.
	Traces []byte `json:"-"`
	// Each shard is read at least in Rounds, which ends at the committed round of the layout with LayoutVersion.
	LayoutVersion layout.Version `json:"layout_version,omitempty"`
	Rounds        store.Range    `json:"rounds,omitzero"`
	Nodes         []nodeRequest  `json:"nodes"`
	// ReadsRecords selects the link rows that the records of Traces would have, in place of the stored ones.
	ReadsRecords bool `json:"reads_records,omitempty"`
	// ReviewsRecords is set with ReadsRecords. With Traces, the response is that of worker.addReviewedRecords.
	// Without, it also has the rows with isSettled. It has no gate: release 0.4.0 ignores it, also as a delegate, and
	// responds with the stored owners too. Those then count as named, so that none of them is withdrawn.
	ReviewsRecords bool `json:"reviews_records,omitzero"`
	// MovedSince, unless 0, is set with ReadsRecords and Traces. It adds the result of store.Snapshot.ScanMovedRecords to the records.
	MovedSince time.Duration `json:"moved_since,omitzero" gate:"discovery.moved_records"`
	// ListsTraceIDs is set with ReadsRecords. The response is that of worker.addTraceIDs.
	ListsTraceIDs bool `json:"lists_trace_ids,omitzero" gate:"discovery.trace_ids"`
	// UnlinkedBefore is that of History.
	UnlinkedBefore uint64 `json:"unlinked_before,omitempty"`
}

// nodeRequest lists what Node reads.
type nodeRequest struct {
	Node       cluster.NodeID    `json:"node"`
	Partitions []partitionSource `json:"partitions,omitempty"`
	Shards     fanout.ShardList  `json:"shards,omitempty"`
	// PrimaryShardsDigest, unless 0, adds the layoutSummary.primaryShards of Node, which it derives from its own layout.
	// If those have another digest, the request fails with status.StaleLayout.
	PrimaryShardsDigest uint64 `json:"primary_shards_digest,omitempty"`
	ReadsDerivedLinks   bool   `json:"reads_derived_links,omitempty"`
}

// partitionSource is the spill or a storage replica of Partition, which is read at least in the offsets (After, Through].
type partitionSource struct {
	Partition cluster.PartitionID `json:"partition,omitempty"`
	IsSpill   bool                `json:"is_spill,omitempty"`
	After     logpos.Offset       `json:"after,omitempty"`
	Through   logpos.Offset       `json:"through"`
}

// nodeResult follows the last row of Node. If Error is set, nothing counts as read.
type nodeResult struct {
	Node  cluster.NodeID `json:"node"`
	Error *status.Error  `json:"error,omitempty"`
	// Partitions has an element for each of nodeRequest.Partitions.
	Partitions []partitionResult `json:"partitions,omitempty"`
	// ShardError is the error of the first of FailedShards.
	FailedShards fanout.ShardList `json:"failed_shards,omitempty"`
	ShardError   *status.Error    `json:"shard_error,omitempty"`
	// latency is the time from the start of the call until the caller had this result.
	latency time.Duration
}

type partitionResult struct {
	// Start is the offset after which the copy starts. Through ExpiredThrough, it may have only the link rows.
	Start          logpos.Offset `json:"start,omitempty"`
	ExpiredThrough logpos.Offset `json:"expired_through,omitempty"`
	Error          *status.Error `json:"error,omitempty"`
}

// row is a link row.
type row struct {
	trace   record.TraceDigest
	arrival time.Duration
	// rounds is that of the segment, and empty for a row that is not regrouped.
	rounds roundRange
	owners []owner
	// isUnlinked is set for a record with a time before readRequest.UnlinkedBefore.
	isUnlinked bool
	// isSettled is set for a record that shows no cause to release its owners.
	isSettled bool
}

// The flags of an encoded row.
const (
	rowIsUnlinked = 1 << iota
	rowIsSettled
)

// owner has the sequence of its erasure, or 0 unless it is an erased subject or a pending marker.
type owner struct {
	record.Owner
	erasure logpos.Sequence
}

func appendRow(dst []byte, r *row) []byte {
	dst = append(append(dst, rowRecord, codec.EncodeBool(r.isUnlinked)*rowIsUnlinked|codec.EncodeBool(r.isSettled)*rowIsSettled), r.trace[:]...)
	for _, number := range [...]uint64{uint64(r.arrival), uint64(r.rounds.first), uint64(r.rounds.last), uint64(len(r.owners))} {
		dst = binary.AppendUvarint(dst, number)
	}
	for _, current := range r.owners {
		dst = binary.AppendUvarint(binary.AppendUvarint(append(dst, current.Digest[:]...), uint64(current.Key)), uint64(current.erasure))
	}
	return dst
}

// decode reuses the memory of r.owners.
func (r *row) decode(input *codec.Decoder) {
	flags := input.ReadUint8()
	r.isUnlinked, r.isSettled = flags&rowIsUnlinked != 0, flags&rowIsSettled != 0
	copy(r.trace[:], input.ReadBytes(uint64(traceBytes)))
	r.arrival, r.owners = time.Duration(input.ReadUvarint()), r.owners[:0]
	r.rounds = roundRange{layout.Round(input.ReadUvarint()), layout.Round(input.ReadUvarint())}
	for remaining := input.ReadUvarint(); remaining > 0 && !input.Failed; remaining-- {
		var current owner
		copy(current.Digest[:], input.ReadBytes(uint64(len(current.Digest))))
		current.Key, current.erasure = record.KeyID(input.ReadCount(math.MaxUint32)), logpos.Sequence(input.ReadUvarint())
		r.owners = append(r.owners, current)
	}
}

func appendResult(dst []byte, result *nodeResult) []byte {
	encoded, _ := json.Marshal(result) // A nodeResult holds only numbers, bytes and strings.
	return codec.AppendSized(append(dst, resultRecord), encoded)
}

// newFrame returns a frame without records, to which the caller can append.
func newFrame() []byte { return make([]byte, frameHeaderBytes) }

func finishFrame(frame []byte) {
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-frameHeaderBytes))
}

// readFrame returns the next frame in the memory of buffer, or io.EOF after the last.
func readFrame(input io.Reader, buffer []byte) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], frameHeaderBytes)[:frameHeaderBytes]
	if _, err := io.ReadFull(input, buffer); err != nil {
		return nil, err
	}
	size := int(binary.LittleEndian.Uint32(buffer))
	if size > maxFrameBytes {
		return nil, fmt.Errorf("a frame of link rows has %d bytes, expected at most %d", size, maxFrameBytes)
	}
	buffer = slices.Grow(buffer, size)[:frameHeaderBytes+size]
	_, err := io.ReadFull(input, buffer[frameHeaderBytes:])
	return buffer, err
}

// decodeFrame calls visit for each row of frame, which is valid during the call, and returns its results.
func decodeFrame(frame []byte, visit func(*row) error) (results []nodeResult, err error) {
	var current row
	for input := (codec.Decoder{Data: frame[frameHeaderBytes:]}); len(input.Data) > 0 && err == nil; {
		switch input.ReadUint8() {
		case rowRecord:
			if current.decode(&input); input.Failed {
				return nil, errMalformedFrame
			}
			err = visit(&current)
		case resultRecord:
			results = append(results, nodeResult{})
			err = json.Unmarshal(input.ReadSized(), &results[len(results)-1])
		default:
			err = errMalformedFrame
		}
	}
	return results, err
}
