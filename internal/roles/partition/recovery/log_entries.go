package recovery

import (
	"context"
	"errors"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
)

// resendEntry resends the batch or the drops of logEntry, whose data is decoded. Storage resends a batch that a standby got without its rows.
func (r Resender) resendEntry(ctx context.Context, log *raftlog.Log, logEntry entryCopy, decoded *logentry.Entry, source protocol.LostBatchSource) error {
	var rows record.Batch
	if err := logentry.DecodeRows(&rows, logEntry.Data); err != nil {
		return err
	}
	batch := &protocol.LostBatch{
		Partition: log.Partition, Offset: logEntry.Offset, TermNumber: logEntry.Term, Source: source,
		Rows: rows.Rows, Drops: decoded.Drops, HasOnlyDrops: decoded.Kind != logentry.KindBatch || decoded.IsStored,
	}
	if decoded.IsDeduplicated {
		batch.Record = &decoded.Record
	}
	if source == protocol.FromOverwrittenEntry && !batch.HasOnlyDrops {
		log.Logger.Info("resending an overwritten batch that may have been acknowledged", "offset", batch.Offset)
	}
	return r.resendCopy(ctx, log, batch, decoded.Record.ArrivalSeconds)
}

// returnLostRows stores the rows of entry, which is committed, that a partial loss of partition has taken.
func (r Resender) returnLostRows(ctx context.Context, log *raftlog.Log, partition *cluster.Partition, entry entryCopy) error {
	decoded, err := logentry.Decode(entry.Data)
	if err != nil || !decoded.HasContent() || hasExpired(log, &decoded.Record) {
		return err
	}
	var batch record.Batch
	if err := logentry.DecodeRows(&batch, entry.Data); err != nil {
		return err
	}
	return r.returnRows(ctx, log, partition, entry.Offset, batch.Rows, decoded.Record.ArrivalSeconds)
}

// returnReplayedRows is returnRows for batch if response, which may be nil, shows that it was committed at its offset. Its holder may not know that.
func (r Resender) returnReplayedRows(ctx context.Context, log *raftlog.Log, batch *protocol.LostBatch, response *protocol.AppendResponse, arrivalSeconds uint64) error {
	if response == nil || batch.Record == nil || !response.Replayed || response.PartialLossCount == 0 || response.Partition != batch.Partition || response.Offset != batch.Offset {
		return nil
	}
	restorer := r.GetRestorer()
	if restorer == nil {
		return errNoRestorer
	}
	// A batch with a position entry has been resent, and its rows are at another offset.
	if _, err := restorer.lookUpID(ctx, derivePositionID(batch.Record.ID, batch.Partition, batch.Offset)); !status.Is(err, status.NotFound) {
		return err
	}
	return r.returnRows(ctx, log, log.GetPlacement(), batch.Offset, batch.Rows, arrivalSeconds)
}

var errNoRestorer = errors.New("the node cannot read the stored rows yet")

// returnRows stores those of rows, a copy in log of the batch at offset, that a partial loss of partition has taken.
func (r Resender) returnRows(ctx context.Context, log *raftlog.Log, partition *cluster.Partition, offset logpos.Offset, rows []record.Row, arrivalSeconds uint64) error {
	if r.returnedLinks != nil {
		if len(r.returnedLinks.rowsByTrace) >= maxReturnedTraceCount {
			if err := r.returnedLinks.resendErasedLinks(ctx, log, r); err != nil {
				return err
			}
		}
		r.returnedLinks.addBatch(log, rows, arrivalSeconds)
	}
	if rows = slices.DeleteFunc(slices.Clone(rows), func(row record.Row) bool { return row.Signal == record.Links }); len(rows) == 0 {
		return nil
	}
	restorer := r.GetRestorer()
	if restorer == nil {
		return errNoRestorer
	}
	rows, err := omitErasedByOwner(log, rows, arrivalSeconds)
	if err != nil {
		return err
	}
	return restorer.ReturnLoggedRows(ctx, partition, offset, rows)
}
