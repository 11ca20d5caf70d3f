package recovery

import (
	"context"
	"errors"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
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
	if err != nil || decoded.RowCount == 0 || hasExpired(log, &decoded.Record) {
		return err
	}
	var batch record.Batch
	if err := logentry.DecodePayload(&batch, decoded.Payload); err != nil {
		return err
	}
	return r.returnRows(ctx, log, partition, entry.Offset, batch.Rows, decoded.Record.ArrivalSeconds)
}

func (r Resender) returnRows(ctx context.Context, log *raftlog.Log, partition *cluster.Partition, offset logpos.Offset, rows []record.Row, arrivalSeconds uint64) error {
	restorer := r.GetRestorer()
	if restorer == nil {
		return errors.New("the node cannot read the stored rows yet")
	}
	rows, err := omitErasedByOwner(log, rows, arrivalSeconds)
	if err != nil {
		return err
	}
	return restorer.ReturnLoggedRows(ctx, partition, offset, rows)
}
