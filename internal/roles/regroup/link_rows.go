package regroup

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
)

// A message, and a part of a link run, has the rows of linkPartRowCount traces, which fit the CPU cache.
const linkPartRowCount = 1 << 13

// encodeLinkRows returns the link rows of round for the sorted digests, as a stream of linksMethod. Its last message is empty.
func encodeLinkRows(table *traceTable, digests []record.TraceDigest, round layout.Round, oldestArrival time.Duration, pace func()) (messages [][]byte) {
	var message []byte
	rows := make([]record.Row, 1)
	for part := range slices.Chunk(digests, linkPartRowCount) {
		var encoder record.OwnerCodec
		message = message[:0]
		for batch := range slices.Chunk(part, probeBatchSize) {
			table.prefetch(batch)
			for index := range batch {
				rows = rows[:1]
				if table.fillLinkRow(&rows[0], table.findTrace(&batch[index]), round, oldestArrival); len(table.displaced) > 0 && table.displaced[batch[index]] != nil {
					rows = table.appendDisplacedRows(rows, rows[0])
				}
				for rank := range rows {
					row := &rows[rank]
					message = binary.AppendUvarint(append(message, row.TraceID[:]...), row.Time/uint64(time.Second))
					message = binary.AppendUvarint(binary.AppendUvarint(message, uint64(row.Position.Partition)), uint64(row.Position.Ordinal))
					message = encoder.AppendOwners(message, row.Owners)
				}
			}
		}
		messages = append(messages, slices.Clone(message))
		pace()
	}
	return append(messages, nil)
}

// linkRowDecoder holds the buffers of decodeRows.
type linkRowDecoder struct {
	rows   []record.Row
	owners []record.Owner
}

// decodeRows reverses one message of encodeLinkRows. The result is valid until the next call.
func (l *linkRowDecoder) decodeRows(message []byte, round layout.Round) ([]record.Row, error) {
	var decoder record.OwnerCodec
	d, count := codec.Decoder{Data: message}, 0
	for l.owners = l.owners[:0]; len(d.Data) >= digestBytes; count++ {
		if count == len(l.rows) {
			l.rows = append(l.rows, record.Row{Signal: record.Links})
		}
		row, start := &l.rows[count], len(l.owners)
		row.TraceID, d.Data = [digestBytes]byte(d.Data), d.Data[digestBytes:]
		row.Time = d.ReadUvarint() * uint64(time.Second)
		row.Position = record.Position{Offset: logpos.Offset(round), Partition: uint32(d.ReadUvarint()), Ordinal: uint32(d.ReadUvarint())}
		l.owners = decoder.ReadOwners(l.owners, &d)
		row.Owners = slices.Clip(l.owners[start:])
	}
	if d.Failed || len(d.Data) > 0 {
		return nil, errInvalidMessage
	}
	return l.rows[:count], nil
}
