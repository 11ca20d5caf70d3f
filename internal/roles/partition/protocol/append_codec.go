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

// The flags of a request and of a response. Those with "has" need cluster.DiversionGate, and add fields.
const (
	flagDerivedID = 1 << iota
	flagHasTarget
	flagHasRequestBinding
)

const (
	flagReplayed = 1 << iota
	flagCongested
	flagHasQueueDelay
	flagHasResponseBinding
)

func encodeFlag(isSet bool, flag byte) byte { return codec.EncodeBool(isSet) * flag }

func appendBinding(dst []byte, binding *Binding) []byte {
	if binding == nil {
		return dst
	}
	for _, number := range [...]uint64{uint64(binding.OriginalSlot), uint64(binding.TargetSlot), uint64(binding.Owner), binding.RecoveryCount} {
		dst = binary.AppendUvarint(dst, number)
	}
	return dst
}

func readBinding(d *codec.Decoder) *Binding {
	return &Binding{
		OriginalSlot: cluster.Slot(d.ReadUvarint()), TargetSlot: cluster.Slot(d.ReadUvarint()), Owner: cluster.PartitionID(d.ReadUvarint()), RecoveryCount: d.ReadUvarint(),
	}
}

var errTruncatedMessage = errors.New("append message is truncated")

var batchPool = sync.Pool{New: func() any { return new(record.Batch) }}

// IsPoolable reports whether the buffers of batch have a usual size.
func IsPoolable(batch *record.Batch) bool {
	return cap(batch.Rows) <= MaxPooledRowCount && cap(batch.Buffer) <= logentry.LargeBatchBytes
}

// AppendBinary appends r to dst. It fails with a status error if Body does not parse.
func (r *AppendRequest) AppendBinary(dst []byte) ([]byte, error) {
	dst = binary.LittleEndian.AppendUint32(dst, uint32(r.Partition))
	flags := encodeFlag(r.IDIsDerived, flagDerivedID) | encodeFlag(r.Target != nil, flagHasTarget) | encodeFlag(r.Binding != nil, flagHasRequestBinding)
	dst = append(dst, byte(r.Signal), flags, codec.EncodeBool(r.IsRedirected), codec.EncodeBool(r.IsRestoration))
	dst = append(append(dst, r.ID[:]...), r.PayloadDigest[:]...)
	dst = appendBinding(binary.LittleEndian.AppendUint32(dst, r.CallerHash), r.Binding)
	if r.Target != nil {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(r.Target.Slot)), uint64(r.Target.QueueDelay))
	}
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
	r.Signal, r.IDIsDerived, r.IsRedirected, r.IsRestoration = record.Signal(data[4]), data[5]&flagDerivedID != 0, data[6] != 0, data[7] != 0
	r.ID, r.PayloadDigest, r.CallerHash = Digest(data[8:]), Digest(data[24:]), binary.LittleEndian.Uint32(data[40:])
	decoder := codec.Decoder{Data: data[appendRequestHeaderBytes:]}
	if r.Binding = nil; data[5]&flagHasRequestBinding != 0 {
		r.Binding = readBinding(&decoder)
	}
	if r.Target = nil; data[5]&flagHasTarget != 0 {
		r.Target = &Target{Slot: cluster.Slot(decoder.ReadUvarint()), QueueDelay: time.Duration(decoder.ReadUvarint())}
	}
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
	dst = append(dst, encodeFlag(r.Replayed, flagReplayed)|encodeFlag(r.IsCongested, flagCongested)|
		encodeFlag(r.QueueDelay != 0, flagHasQueueDelay)|encodeFlag(r.Binding != nil, flagHasResponseBinding))
	dst = binary.LittleEndian.AppendUint32(dst, r.ErasedCount)
	dst = binary.LittleEndian.AppendUint32(dst, r.MalformedCount)
	dst = appendBinding(binary.LittleEndian.AppendUint32(dst, r.StoredCount), r.Binding)
	if r.QueueDelay != 0 {
		dst = binary.AppendUvarint(dst, uint64(r.QueueDelay))
	}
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
	var binding *Binding
	if data[12]&flagHasResponseBinding != 0 {
		binding = readBinding(&trailer)
	}
	var queueDelay time.Duration
	if data[12]&flagHasQueueDelay != 0 {
		queueDelay = time.Duration(trailer.ReadUvarint())
	}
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
		Replayed:          data[12]&flagReplayed != 0,
		IsCongested:       data[12]&flagCongested != 0,
		Binding:           binding,
		QueueDelay:        queueDelay,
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
