package recovery

import (
	"context"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
)

// resendRegroupedEntry handles a deduplicated batch after the kept offset of a recovery, whose idempotency record storage has lost, if the
// shards have its rows at its offset. It then resends only that record and the lost rows. Otherwise isHandled is false. decoded is the data of entry.
func (r Resender) resendRegroupedEntry(ctx context.Context, log *raftlog.Log, partition *cluster.Partition, entry entryCopy, decoded *logentry.Entry) (isHandled bool, _ error) {
	if decoded.RowCount == 0 || decoded.Record.Offset != 0 || !cluster.ReturnedRowsGate.IsOpen(log.View.Map().ClusterVersion) ||
		entry.Offset > log.Layouts.Layout().GetFrontier(log.Partition) ||
		!containsOffset(partition.StorageSuffixes, entry.Offset) || containsOffset(partition.LostBatches, entry.Offset) {
		return false, nil
	}
	restorer := r.GetRestorer()
	if restorer == nil {
		return false, errNoRestorer
	}
	if _, err := restorer.lookUpID(ctx, decoded.Record.ID); !status.Is(err, status.NotFound) {
		if status.Is(err, status.Conflict) {
			return false, nil
		}
		return false, err
	}
	var batch record.Batch
	if err := logentry.DecodePayload(&batch, decoded.Payload); err != nil {
		return false, err
	}
	storedCounts, err := restorer.countStoredRows(ctx, batch.Rows, []*protocol.AppendResponse{{Partition: log.Partition, Offset: entry.Offset}})
	if err != nil {
		return false, err
	}
	if missing, hasOtherRows := storedCounts.subtractFrom(batch.Rows); hasOtherRows || len(missing) == len(batch.Rows) {
		return false, nil
	}
	first := decoded.Record
	log.SetPosition(&first, entry.Offset)
	// Another payload or a retry can have taken the ID meanwhile.
	if isCurrent, err := r.resendRecord(ctx, &first); status.Is(err, status.Conflict) {
		return true, nil
	} else if err != nil || !isCurrent || partition.CountPartialLosses(entry.Offset) == 0 {
		return true, err
	}
	return true, r.returnLostRows(ctx, log, partition, entry)
}
