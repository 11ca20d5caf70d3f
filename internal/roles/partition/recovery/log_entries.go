package recovery

import (
	"context"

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
	return r.Resend(ctx, batch)
}
