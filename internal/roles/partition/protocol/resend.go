package protocol

import (
	"context"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

// ResendMethod fails as AppendMethod does.
var ResendMethod = transport.NewMethod[ResendRequest, AppendResponse]("partition.resend")

// ResendRequest asks a leader to store a batch of a history that its log has lost. It may exceed the spill quota.
type ResendRequest struct {
	Batch AppendRequest
	// DroppedLinks and Drops are those of the lost entry.
	DroppedLinks []byte
	Drops        []logentry.DropCount
	// Record, unless nil, is the idempotency record of the lost entry, whose response stays.
	Record *idempotency.Record
	// IsOverwritten is set for FromOverwrittenEntry.
	IsOverwritten bool
}

// Resend calls ResendMethod on the leader of request.Batch.Partition.
func Resend(ctx context.Context, router *routing.Router, t *transport.Transport, request *ResendRequest) (*AppendResponse, error) {
	return callLeaderOnce(ctx, router, t, request.Batch.Partition, ResendMethod, request)
}

// AppendBinary appends r to dst.
func (r *ResendRequest) AppendBinary(dst []byte) ([]byte, error) {
	var encodedRecord []byte
	if r.Record != nil {
		encodedRecord = idempotency.AppendRecord(nil, r.Record)
	}
	dst = codec.AppendSized(append(dst, codec.EncodeBool(r.IsOverwritten)), r.DroppedLinks)
	return r.Batch.AppendBinary(codec.AppendSized(logentry.AppendDrops(dst, r.Drops), encodedRecord))
}

// UnmarshalBinary decodes the output of AppendBinary, except for the rows. r aliases data.
func (r *ResendRequest) UnmarshalBinary(data []byte) error {
	decoder := codec.Decoder{Data: data}
	r.IsOverwritten, r.DroppedLinks = decoder.ReadUvarint() != 0, decoder.ReadSized()
	r.Drops = logentry.ReadDrops(&decoder, logentry.Version)
	encodedRecord := decoder.ReadSized()
	if decoder.Failed {
		return errTruncatedMessage
	}
	if len(encodedRecord) > 0 {
		decoded, _, err := idempotency.DecodeRecord(encodedRecord)
		if err != nil {
			return err
		}
		r.Record = &decoded
	}
	return r.Batch.UnmarshalBinary(decoder.Data)
}

// LostBatchSource is the kind of copy that a LostBatch was read from.
type LostBatchSource uint8

// The values of LostBatchSource.
const (
	FromSegment LostBatchSource = iota
	FromDivergedLog
	// FromOverwrittenEntry is a batch that may never have been acknowledged. It gets a new position, and
	// is discarded if another payload has taken its ID.
	FromOverwrittenEntry
)

// LostBatch is a batch of a history that the log has lost.
type LostBatch struct {
	Partition  cluster.PartitionID
	Offset     logpos.Offset
	TermNumber uint64
	Source     LostBatchSource
	// Record is nil if the batch has no idempotency record.
	Record *idempotency.Record
	// Rows includes the link rows.
	Rows  []record.Row
	Drops []logentry.DropCount
	// HasOnlyDrops is set if the entry is no batch, or another copy supplies its rows and its idempotency record.
	HasOnlyDrops bool
}
