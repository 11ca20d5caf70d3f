package protocol

import (
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
)

const (
	appendRequestHeaderBytes  = 4 + 1 + 1 + 1 + 1 + 16 + 16 + 4
	appendResponseHeaderBytes = 4 + 8 + 1 + 4 + 4 + 4
	// MaxPooledRowCount keeps the buffers of unusually large batches out of pools.
	MaxPooledRowCount = 20_000
)

var errTruncatedMessage = errors.New("append message is truncated")

var batchPool = sync.Pool{New: func() any { return new(record.Batch) }}

// IsPoolable reports whether the buffers of batch have a usual size.
func IsPoolable(batch *record.Batch) bool {
	return cap(batch.Rows) <= MaxPooledRowCount && cap(batch.Buffer) <= logentry.LargeBatchBytes
}

// AppendBinary appends r to dst. It fails with a status error if Body does not parse.
func (r *AppendRequest) AppendBinary(dst []byte) ([]byte, error) {
	dst = binary.LittleEndian.AppendUint32(dst, uint32(r.Partition))
	dst = append(dst, byte(r.Signal), codec.EncodeBool(r.IDIsDerived), codec.EncodeBool(r.IsRedirected), codec.EncodeBool(r.IsRestoration))
	dst = append(append(dst, r.ID[:]...), r.PayloadDigest[:]...)
	dst = binary.LittleEndian.AppendUint32(dst, r.CallerHash)
	if r.Gzip != nil {
		return logentry.AppendGzipPayload(r.appendSummary(dst, otlp.ParseResult{}), r.Signal, r.Gzip), nil
	}
	if r.Rows != nil {
		return append(r.appendSummary(dst, r.Rows.Parsed), r.Rows.Payload...), nil
	}
	batch := batchPool.Get().(*record.Batch)
	defer func() {
		if IsPoolable(batch) {
			batch.Reset()
			batchPool.Put(batch)
		}
	}()
	parsed, err := r.DecodeRows(batch)
	if err != nil {
		return nil, err
	}
	rows := batch.Rows
	if !r.SendsRejectedRows {
		rows, parsed.RejectedRowCount = rows[:len(rows)-parsed.RejectedRowCount], 0
	}
	return record.AppendBatch(r.appendSummary(dst, parsed), rows), nil
}

func (r *AppendRequest) appendSummary(dst []byte, parsed otlp.ParseResult) []byte {
	for _, number := range [...]int{
		int(r.Credit.GrantID), int(r.Credit.Bytes), int(r.RecordCount), r.GetBodyBytes(), parsed.RejectedRowCount<<32 | parsed.RejectedCount, len(parsed.RejectedCause),
	} {
		dst = binary.AppendUvarint(dst, uint64(number))
	}
	return append(dst, parsed.RejectedCause...)
}

// UnmarshalBinary decodes the output of AppendBinary, except for the rows. r aliases data.
func (r *AppendRequest) UnmarshalBinary(data []byte) error {
	if len(data) < appendRequestHeaderBytes {
		return errTruncatedMessage
	}
	r.Partition = cluster.PartitionID(binary.LittleEndian.Uint32(data))
	r.Signal, r.IDIsDerived, r.IsRedirected, r.IsRestoration = record.Signal(data[4]), data[5] != 0, data[6] != 0, data[7] != 0
	r.ID, r.PayloadDigest, r.CallerHash = Digest(data[8:]), Digest(data[24:]), binary.LittleEndian.Uint32(data[40:])
	decoder := codec.Decoder{Data: data[appendRequestHeaderBytes:]}
	r.Credit = Credit{GrantID: decoder.ReadUvarint(), Bytes: int64(uint32(decoder.ReadUvarint()))}
	r.RecordCount = uint32(decoder.ReadUvarint())
	r.Rows = &EncodedRows{BodyBytes: int(uint32(decoder.ReadUvarint()))}
	rejectedCounts := decoder.ReadUvarint()
	r.Rows.Parsed = otlp.ParseResult{RejectedCount: int(uint32(rejectedCounts)), RejectedRowCount: int(rejectedCounts >> 32), RejectedCause: string(decoder.ReadSized())}
	if r.Rows.Payload = decoder.Data; decoder.Failed {
		return errTruncatedMessage
	}
	if r.Gzip = logentry.FindGzipBody(decoder.Data); r.Gzip != nil {
		r.Rows = nil
	}
	return nil
}

// Release implements transport.Releaser, so that the bytes which r aliases are recycled.
func (r *AppendRequest) Release() { r.Rows, r.Gzip = nil, nil }

// AppendBinary appends r to dst.
func (r *AppendResponse) AppendBinary(dst []byte) ([]byte, error) {
	dst = binary.LittleEndian.AppendUint32(dst, uint32(r.Partition))
	dst = binary.LittleEndian.AppendUint64(dst, uint64(r.Offset))
	dst = append(dst, codec.EncodeBool(r.Replayed)|codec.EncodeBool(r.IsCongested)<<1)
	dst = binary.LittleEndian.AppendUint32(dst, r.ErasedCount)
	dst = binary.LittleEndian.AppendUint32(dst, r.MalformedCount)
	dst = binary.LittleEndian.AppendUint32(dst, r.StoredCount)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(r.PartialLossCount)), r.ArrivalSeconds)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(r.LogPartition)), uint64(r.LogOffset))
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(r.RecordCount)), uint64(r.DroppedCount))
	dst = binary.AppendUvarint(dst, uint64(r.CommitWait))
	dst = binary.AppendUvarint(codec.AppendSized(dst, []byte(r.PendingMarkers)), uint64(r.WitnessedSequence))
	return append(codec.AppendSized(dst, []byte(r.ErasedLinks)), r.MalformedCause...), nil
}

// UnmarshalBinary decodes the output of AppendBinary.
func (r *AppendResponse) UnmarshalBinary(data []byte) error {
	if len(data) < appendResponseHeaderBytes {
		return errTruncatedMessage
	}
	trailer := codec.Decoder{Data: data[appendResponseHeaderBytes:]}
	partialLossCount, arrivalSeconds, logPartition, logOffset := trailer.ReadUvarint(), trailer.ReadUvarint(), trailer.ReadUvarint(), trailer.ReadUvarint()
	recordCount, droppedCount := trailer.ReadUvarint(), trailer.ReadUvarint()
	commitWait := time.Duration(trailer.ReadUvarint())
	pendingMarkers, witnessedSequence := trailer.ReadSized(), trailer.ReadUvarint()
	erasedLinks := trailer.ReadSized()
	if trailer.Failed {
		return errTruncatedMessage
	}
	*r = AppendResponse{
		Partition:         cluster.PartitionID(binary.LittleEndian.Uint32(data)),
		Offset:            logpos.Offset(binary.LittleEndian.Uint64(data[4:])),
		Replayed:          data[12]&1 != 0,
		IsCongested:       data[12]&2 != 0,
		CommitWait:        commitWait,
		ErasedCount:       binary.LittleEndian.Uint32(data[13:]),
		MalformedCount:    binary.LittleEndian.Uint32(data[17:]),
		StoredCount:       binary.LittleEndian.Uint32(data[21:]),
		RecordCount:       uint32(recordCount),
		DroppedCount:      uint32(droppedCount),
		MalformedCause:    string(trailer.Data),
		PendingMarkers:    string(pendingMarkers),
		WitnessedSequence: logpos.Sequence(witnessedSequence),
		ErasedLinks:       string(erasedLinks),
		PartialLossCount:  uint32(partialLossCount),
		ArrivalSeconds:    arrivalSeconds,
		LogPartition:      cluster.PartitionID(logPartition),
		LogOffset:         logpos.Offset(logOffset),
	}
	return nil
}
