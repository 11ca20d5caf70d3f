package partition

import (
	"encoding/binary"
	"errors"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/replication/transport"
)

// AppendMethod fails with status.NotLeader on another replica, with status.Conflict for a known
// ID with another payload, and with status.OutOfRange if the slot of the ID is not open.
var AppendMethod = transport.NewMethod[AppendRequest, AppendResponse]("partition.append")

const appendResponseHeaderBytes = 4 + 8 + 1 + 4 + 4 + 4

var errTruncatedMessage = errors.New("append message is truncated")

// AppendBinary appends r to dst.
func (r *AppendResponse) AppendBinary(dst []byte) ([]byte, error) {
	dst = binary.LittleEndian.AppendUint32(dst, uint32(r.Partition))
	dst = binary.LittleEndian.AppendUint64(dst, r.Offset)
	dst = append(dst, codec.EncodeBool(r.Replayed))
	dst = binary.LittleEndian.AppendUint32(dst, r.ErasedCount)
	dst = binary.LittleEndian.AppendUint32(dst, r.MalformedCount)
	dst = binary.LittleEndian.AppendUint32(dst, r.StoredCount)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(r.PartialLossCount)), r.ArrivalSeconds)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(r.LogPartition)), r.LogOffset)
	dst = codec.AppendSized(dst, []byte(r.PendingMarkers))
	return append(codec.AppendSized(dst, []byte(r.ErasedLinks)), r.MalformedCause...), nil
}

// UnmarshalBinary decodes the output of AppendBinary.
func (r *AppendResponse) UnmarshalBinary(data []byte) error {
	if len(data) < appendResponseHeaderBytes {
		return errTruncatedMessage
	}
	trailer := codec.Decoder{Data: data[appendResponseHeaderBytes:]}
	partialLossCount, arrivalSeconds, logPartition, logOffset := trailer.ReadUvarint(), trailer.ReadUvarint(), trailer.ReadUvarint(), trailer.ReadUvarint()
	pendingMarkers := trailer.ReadSized()
	erasedLinks := trailer.ReadSized()
	if trailer.Failed {
		return errTruncatedMessage
	}
	*r = AppendResponse{
		Partition:        cluster.PartitionID(binary.LittleEndian.Uint32(data)),
		Offset:           binary.LittleEndian.Uint64(data[4:]),
		Replayed:         data[12] != 0,
		ErasedCount:      binary.LittleEndian.Uint32(data[13:]),
		MalformedCount:   binary.LittleEndian.Uint32(data[17:]),
		StoredCount:      binary.LittleEndian.Uint32(data[21:]),
		MalformedCause:   string(trailer.Data),
		PendingMarkers:   string(pendingMarkers),
		ErasedLinks:      string(erasedLinks),
		PartialLossCount: uint32(partialLossCount),
		ArrivalSeconds:   arrivalSeconds,
		LogPartition:     cluster.PartitionID(logPartition),
		LogOffset:        logOffset,
	}
	return nil
}
