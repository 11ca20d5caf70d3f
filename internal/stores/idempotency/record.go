// Package idempotency keeps the idempotency records and drop counts of the log
// replicas of one node in Pebble (I1). They hold digests and numbers, never a
// payload or a clear-text ID, so they outlive erasure and log truncation.
//
// A record is stored once, in a chunk of records in log order, and chunks expire
// whole. An index of about five bytes a record, in files beside the database,
// finds the chunk of an ID.
//
// Everything here is a committed fact of a partition log, and every write can
// be repeated. A log replica therefore writes before it truncates its log, and
// replays the rest of the log without knowing what was written.
package idempotency

import (
	"encoding/binary"
	"errors"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"
)

// Record is the first answer to an ingest ID.
type Record struct {
	// ID is the digest of the ingest ID. Its first two bytes are the slot.
	ID            [16]byte
	PayloadDigest [16]byte
	// ArrivalSeconds is the time of the first arrival by the clock of retention.
	ArrivalSeconds uint64
	// Partition and Offset are the position in the answer. They stay when the
	// slot moves to another partition.
	Partition      cluster.PartitionID
	Offset         logpos.Offset
	ErasedCount    uint32
	MalformedCount uint32
	MalformedCause string
	// DroppedCount is the records of services that an operator has dropped.
	DroppedCount uint32
	Diversion    Diversion
	// HasOmissions is set if ErasedCount includes records that no tombstone matched, which the retry of a lost batch has left out.
	HasOmissions bool
}

const omissionsBit = 1 << 50

// packErasedCount returns the stored form of ErasedCount, Diversion and HasOmissions.
func (r *Record) packErasedCount() uint64 {
	packed := uint64(r.Diversion.OtherSlot)<<34 | uint64(r.Diversion.Kind)<<32 | uint64(r.ErasedCount)
	if r.HasOmissions {
		packed |= omissionsBit
	}
	return packed
}

func (r *Record) unpackErasedCount(packed uint64) {
	r.ErasedCount, r.Diversion = uint32(packed), Diversion{Kind: DiversionKind(packed >> 32 & 3), OtherSlot: cluster.Slot(packed >> 34)}
	r.HasOmissions = packed&omissionsBit != 0
}

// packCounts returns the stored form of MalformedCount and DroppedCount. Earlier releases wrote only the low half.
func (r *Record) packCounts() uint64 { return uint64(r.DroppedCount)<<32 | uint64(r.MalformedCount) }

func (r *Record) unpackCounts(packed uint64) {
	r.DroppedCount, r.MalformedCount = uint32(packed>>32), uint32(packed)
}

// LoggedRecord is a Record with the offset of the entry that brought it into
// the log of the local partition.
type LoggedRecord struct {
	LogOffset logpos.Offset
	Record
}

// GetSlot returns the slot of the digest of an ingest ID.
func GetSlot(id [16]byte) cluster.Slot { return cluster.Slot(binary.BigEndian.Uint16(id[:])) }

// ErrMalformed reports bytes that are not the output of AppendRecord.
var ErrMalformed = errors.New("malformed idempotency record")

// AppendRecord appends the encoding of record to dst.
func AppendRecord(dst []byte, record *Record) []byte {
	dst = append(dst, record.ID[:]...)
	dst = append(dst, record.PayloadDigest[:]...)
	for _, number := range [...]uint64{
		record.ArrivalSeconds, uint64(record.Partition), uint64(record.Offset),
		record.packErasedCount(), record.packCounts(), uint64(len(record.MalformedCause)),
	} {
		dst = binary.AppendUvarint(dst, number)
	}
	return append(dst, record.MalformedCause...)
}

// DecodeRecord decodes the record at the start of data and returns the bytes after it.
func DecodeRecord(data []byte) (Record, []byte, error) {
	if len(data) < 32 {
		return Record{}, nil, ErrMalformed
	}
	record := Record{ID: [16]byte(data), PayloadDigest: [16]byte(data[16:])}
	input := codec.Decoder{Data: data[32:]}
	record.ArrivalSeconds, record.Partition, record.Offset = input.ReadUvarint(), cluster.PartitionID(input.ReadUvarint()), logpos.Offset(input.ReadUvarint())
	record.unpackErasedCount(input.ReadUvarint())
	record.unpackCounts(input.ReadUvarint())
	if record.MalformedCause = string(input.ReadSized()); input.Failed {
		return Record{}, nil, ErrMalformed
	}
	return record, input.Data, nil
}

// Drop states that the entry at LogOffset dropped Count arriving records of Service for the
// erasure with Sequence, at the Unix time Seconds. As a total, LogOffset is the last entry counted.
type Drop struct {
	Sequence logpos.Sequence
	// Service is a tombstone.ServiceID. It and Seconds are 0 in a total of the first release.
	Service, Seconds uint64
	LogOffset        logpos.Offset
	Count            uint64
}

// DropKey identifies the total that a Drop belongs to.
type DropKey struct {
	Sequence logpos.Sequence
	Service  uint64
}

// GetKey returns the key of the total of d.
func (d Drop) GetKey() DropKey { return DropKey{d.Sequence, d.Service} }

// Add returns total d with increment counted, unless it already is.
func (d Drop) Add(increment Drop) Drop {
	if increment.LogOffset <= d.LogOffset {
		return d
	}
	increment.Count += d.Count
	return increment
}
