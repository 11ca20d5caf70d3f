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
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/transport"
)

// readMethod is answered by frames: a 4-byte length and that many bytes of records.
// An empty frame shows progress.
var readMethod = transport.NewStreamMethod[readRequest]("discovery.read_links")

// The first byte of a record.
const (
	rowRecord = iota
	outcomeRecord
)

const (
	frameHeaderBytes = 4
	// A frame ends after the page that brings it to targetFrameBytes.
	targetFrameBytes = 64 << 10
	maxFrameBytes    = 64 << 20
	traceBytes       = len(record.TraceDigest{})
)

var errMalformedFrame = errors.New("a frame of link rows is truncated or malformed")

type readRequest struct {
	// Head is a ledger sequence whose link tombstones are applied to the rows.
	Head uint64 `json:"head"`
	// Without Traces, the request selects the rows with a pending marker or an owner that was
	// erased in (After, Through], and the response has only their traces.
	After   uint64 `json:"after"`
	Through uint64 `json:"through"`
	// Subjects, unless nil, is a concatenation of digests. Those that are not erased count as erased by Through, and
	// no other owner does. With ReadsRecords and without Traces, the response is that of worker.addStoredOwners.
	Subjects []byte `json:"subjects,omitempty"`
	// MaxArrival, if positive, excludes the link rows with a later arrival.
	MaxArrival time.Duration `json:"max_arrival,omitempty"`
	// Traces is the concatenation of sorted trace digests.
	Traces  []byte   `json:"traces,omitempty"`
	Sources []source `json:"sources"`
	// ReadsRecords selects the link rows that the records of Traces would have, in place of the stored ones.
	ReadsRecords bool `json:"reads_records,omitempty"`
	// UnlinkedBefore is that of History.
	UnlinkedBefore uint64 `json:"unlinked_before,omitempty"`
}

// source is a shard if Shard is set, all derived links of the node if IsDerived is, else the spill or a storage replica of Partition.
type source struct {
	IsDerived bool                `json:"is_derived,omitempty"`
	Shard     *layout.ShardID     `json:"shard,omitempty"`
	Partition cluster.PartitionID `json:"partition,omitempty"`
	IsSpill   bool                `json:"is_spill,omitempty"`
	// The source is read at least in (After, Through]: rounds of a shard, or offsets of a partition.
	After   uint64 `json:"after,omitempty"`
	Through uint64 `json:"through"`
}

func (s *source) isRowShard() bool { return s.Shard != nil && s.Shard.Kind == layout.RowShard }

// outcome follows the last row of readRequest.Sources[Index].
type outcome struct {
	Index int `json:"index"`
	// Start is the offset after which the copy starts. Through ExpiredThrough, it may have only the link rows.
	Start          uint64        `json:"start,omitempty"`
	ExpiredThrough uint64        `json:"expired_through,omitempty"`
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
}

// owner has the sequence of its erasure, or 0 unless it is an erased subject or a pending marker.
type owner struct {
	record.Owner
	erasure uint64
}

func appendRow(dst []byte, r *row) []byte {
	dst = append(append(dst, rowRecord, codec.EncodeBool(r.isUnlinked)), r.trace[:]...)
	for _, number := range [...]uint64{uint64(r.arrival), uint64(r.rounds.first), uint64(r.rounds.last), uint64(len(r.owners))} {
		dst = binary.AppendUvarint(dst, number)
	}
	for _, current := range r.owners {
		dst = binary.AppendUvarint(binary.AppendUvarint(append(dst, current.Digest[:]...), uint64(current.Key)), current.erasure)
	}
	return dst
}

// decode reuses the memory of r.owners.
func (r *row) decode(input *codec.Decoder) {
	r.isUnlinked = input.ReadUint8() != 0
	copy(r.trace[:], input.ReadBytes(uint64(traceBytes)))
	r.arrival, r.owners = time.Duration(input.ReadUvarint()), r.owners[:0]
	r.rounds = roundRange{layout.Round(input.ReadUvarint()), layout.Round(input.ReadUvarint())}
	for remaining := input.ReadUvarint(); remaining > 0 && !input.Failed; remaining-- {
		var current owner
		copy(current.Digest[:], input.ReadBytes(uint64(len(current.Digest))))
		current.Key, current.erasure = record.KeyID(input.ReadCount(math.MaxUint32)), input.ReadUvarint()
		r.owners = append(r.owners, current)
	}
}

func appendOutcome(dst []byte, result outcome) []byte {
	encoded, _ := json.Marshal(result) // An outcome holds only numbers and strings.
	return codec.AppendSized(append(dst, outcomeRecord), encoded)
}

// readFrame returns the records of the next frame in the memory of buffer, or io.EOF after the last.
func readFrame(input io.Reader, buffer []byte) ([]byte, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(input, header[:]); err != nil {
		return nil, err
	}
	size := int(binary.LittleEndian.Uint32(header[:]))
	if size > maxFrameBytes {
		return nil, fmt.Errorf("a frame of link rows has %d bytes, expected at most %d", size, maxFrameBytes)
	}
	buffer = slices.Grow(buffer[:0], size)[:size]
	_, err := io.ReadFull(input, buffer)
	return buffer, err
}

// decodeFrame calls visit for each row of frame, which is valid during the call, and returns its outcomes.
func decodeFrame(frame []byte, visit func(*row) error) (outcomes []outcome, err error) {
	var current row
	for input := (codec.Decoder{Data: frame}); len(input.Data) > 0 && err == nil; {
		switch input.ReadUint8() {
		case rowRecord:
			if current.decode(&input); input.Failed {
				return nil, errMalformedFrame
			}
			err = visit(&current)
		case outcomeRecord:
			outcomes = append(outcomes, outcome{})
			err = json.Unmarshal(input.ReadSized(), &outcomes[len(outcomes)-1])
		default:
			err = errMalformedFrame
		}
	}
	return outcomes, err
}
