package recovery

import (
	"context"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

// Two histories have different batches at the offsets of cluster.Partition.ConflictingBatches, and only the content of the stored
// rows tells whose they are. So the leader gets the idempotency records of both, with their positions, and each of those
// batches counts as partly lost: its retry, or a holder of its rows, stores those that its position lacks.

// isConflicting is mayDuplicate for the offsets whose batches are compared with the stored rows.
func (r recoveredLog) isConflicting(offset logpos.Offset, isAbsentFromLog bool) bool {
	return containsOffset(r.partition.ConflictingBatches, offset) && r.mayDuplicate(offset, isAbsentFromLog)
}

func hasConflictAt(clusterMap *cluster.Map, part *protocol.AppendResponse) bool {
	partition := clusterMap.FindPartition(part.Partition)
	return partition != nil && containsOffset(partition.ConflictingBatches, part.Offset)
}

// resendRecord gives the leader idempotencyRecord without its rows. isCurrent is false if the leader
// has the same payload at another position. It returns status.Conflict if another payload has the ID.
func (r Resender) resendRecord(ctx context.Context, idempotencyRecord *idempotency.Record) (isCurrent bool, err error) {
	if idempotencyRecord.IsBinding() {
		return false, r.resendBinding(ctx, idempotencyRecord)
	}
	response, err := r.callLeader(ctx, newResendRequest(&protocol.LostBatch{Record: idempotencyRecord}))
	if err != nil {
		return false, err
	}
	stored := restoreStoredOffset(response)
	return !stored.Replayed || stored.Partition == idempotencyRecord.Partition && stored.Offset == idempotencyRecord.Offset, nil
}

// resendConflictingBatch stores the rows of batch, a copy in log from arrivalSeconds, that its offset lacks.
func (r Resender) resendConflictingBatch(ctx context.Context, log *raftlog.Log, batch *protocol.LostBatch, arrivalSeconds uint64) error {
	if batch.Record != nil {
		isCurrent, err := r.resendRecord(ctx, batch.Record)
		if status.Is(err, status.Conflict) {
			isCurrent, err = batch.Source != protocol.FromOverwrittenEntry, nil
		}
		if err != nil || !isCurrent {
			return err
		}
	}
	return r.returnRows(ctx, log, log.GetPlacement(), batch.Offset, batch.Rows, arrivalSeconds)
}

func (r Resender) resendConflictingEntry(ctx context.Context, log *raftlog.Log, entry entryCopy) error {
	decoded, err := logentry.Decode(entry.Data)
	if err != nil || decoded.Kind != logentry.KindBatch || hasExpired(log, &decoded.Record) {
		return err
	}
	var rows record.Batch
	if err := logentry.DecodeRows(&rows, entry.Data); err != nil {
		return err
	}
	batch := &protocol.LostBatch{Offset: entry.Offset, Source: protocol.FromOverwrittenEntry, Rows: rows.Rows}
	if entry.IsCommitted {
		batch.Source = protocol.FromDivergedLog
	}
	if decoded.IsDeduplicated {
		batch.Record = &decoded.Record
		log.SetPosition(batch.Record, entry.Offset)
	}
	return r.resendConflictingBatch(ctx, log, batch, decoded.Record.ArrivalSeconds)
}

// resendConflictingRecords resends the idempotency records of the table of d whose rows storage may have.
func (d *DiscardedReplica) resendConflictingRecords(ctx context.Context, recovered recoveredLog) error {
	for _, offsets := range recovered.partition.ConflictingBatches {
		for after := max(offsets.After, d.recordsResentThrough); after < offsets.Through; after = d.recordsResentThrough {
			page, err := d.readRecords(after, offsets.Through)
			if err != nil {
				return err
			} else if len(page) == 0 {
				break
			}
			for _, logged := range page {
				if !recovered.isConflicting(logged.LogOffset, true) || logged.Offset == revokedOffset && !logged.IsBinding() || hasExpired(d.Log, &logged.Record) {
					continue
				}
				if _, err := d.Resender.resendRecord(ctx, &logged.Record); err != nil && !status.Is(err, status.Conflict) {
					return err
				}
			}
			d.recordsResentThrough = page[len(page)-1].LogOffset
		}
	}
	return nil
}

// readRecords returns the first idempotency records in (after, through], with all of each offset. A damaged table has none.
func (d *DiscardedReplica) readRecords(after, through logpos.Offset) (page []idempotency.LoggedRecord, err error) {
	const pageRecordCount = 256
	err = idempotency.NewTable(d.Log.Database, d.Log.Epoch).ForEachRecord(after, through, func(logged *idempotency.LoggedRecord) bool {
		if len(page) >= pageRecordCount && logged.LogOffset > page[len(page)-1].LogOffset {
			return false
		}
		page = append(page, *logged)
		return true
	})
	if err != nil && d.Log.Database.IsDamaged() {
		return nil, nil
	}
	return page, err
}
