package recovery

import (
	"context"
	"errors"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/transfer"
	"github.com/torvik/tombline/internal/roles/partition/batches"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/store"
)

// A spill keeps a batch until its replica hears that every storage replica has it, so it can outlast both, or the shards. It cannot
// keep such a batch itself, because the next segment starts at the durable offset. So the batch becomes a backup, like those of log files.

// maxBackupBytes is the size of the kept entries of a replica above which it adds none from its spill.
const maxBackupBytes = 64 << 20

var errRangeFinished = errors.New("the range is finished")

// forEachSpilledBatch visits the batches with rows that spill has intact in offsets.
func forEachSpilledBatch(ctx context.Context, spill *store.Store, offsets cluster.OffsetRange, visit func(logpos.Offset, []record.Row) error) error {
	for _, intact := range transfer.ListIntactOffsets(spill) {
		through := min(intact.Through, offsets.Through)
		after := max(intact.After, offsets.After, partitionrpc.GetRecoveryOffset(through))
		if after >= through {
			continue
		}
		if err := spill.ForEachBatch(ctx, after, func(offset logpos.Offset, rows []record.Row) (err error) {
			if len(rows) > 0 && offset <= through {
				err = visit(offset, rows)
			}
			if err == nil && offset >= through {
				return errRangeFinished
			}
			return err
		}); err != nil && !errors.Is(err, errRangeFinished) {
			return err
		}
	}
	return nil
}

func listLosses(placement *cluster.Partition) []cluster.OffsetRange {
	return slices.Concat(placement.LostBatches, placement.PartlyLostBatches)
}

// KeepDroppedBatches implements spill.Writer.OnDrop. It keeps the batches of the spill through durable unless storage or the shards have them.
func (o *OverwriteRepair) KeepDroppedBatches(durable logpos.Offset) {
	spillStatus, placement := o.spill.Status(), o.log.GetPlacement()
	dropped := cluster.OffsetRange{After: spillStatus.Start, Through: min(durable, spillStatus.Through)}
	if dropped.After >= dropped.Through {
		return
	}
	isAvailable := true
	// The durable offset of an earlier process can precede any loss. Storage that counts as down may only be cut off from the controllers.
	if o.storage.observeStorage(placement) || dropped.After < o.openedSpillThrough && isRecent(o.storage.storageDownAt.Load()) {
		_, isAvailable = o.storage.readStoredOffset(o.log.Context, placement.Storage, dropped.Through)
	}
	var err error
	if frontier := o.log.Layouts.Layout().GetFrontier(o.log.Partition); !isAvailable {
		err = o.keepSpilledBatches(dropped)
	} else if dropped.After < frontier && !o.storage.areShardsAvailable() {
		err = o.keepSpilledBatches(cluster.OffsetRange{After: dropped.After, Through: min(dropped.Through, frontier)})
	}
	// The drop must proceed, because it may have to free the disk.
	if err = errors.Join(err, o.keepLostSpill(placement, dropped.Through)); err != nil && o.log.Context.Err() == nil {
		o.log.Logger.Warn("the spill drops batches that storage may have lost", "through", dropped.Through, "error", err)
	}
}

// keepLostSpill keeps the batches of the spill through offset that a recovery of placement has declared lost.
func (o *OverwriteRepair) keepLostSpill(placement *cluster.Partition, offset logpos.Offset) (err error) {
	for _, lost := range listLosses(placement) {
		err = errors.Join(err, o.keepSpilledBatches(cluster.OffsetRange{After: lost.After, Through: min(lost.Through, offset)}))
	}
	return err
}

var errBackupsFull = errors.New("the kept batches of the replica have reached their size limit")

// keepSpilledBatches adds the batches of the spill in offsets as backups, in their order until maxBackupBytes.
func (o *OverwriteRepair) keepSpilledBatches(offsets cluster.OffsetRange) error {
	o.log.Mutex.Lock()
	history, isTableComplete := o.log.GetHistory(), o.log.Unwritten.IsTableComplete()
	// The log files have the later batches, and the table may lack their idempotency records.
	offsets.Through = min(offsets.Through, o.log.Checkpoint.Offset)
	o.log.Mutex.Unlock()
	sizeBytes := 0
	for _, entry := range o.Uncommitted.listEntries() {
		sizeBytes += len(entry.Data)
	}
	var entries []entryCopy
	table := idempotency.NewTable(o.log.Database, o.log.Epoch)
	readError := forEachSpilledBatch(o.log.Context, o.spill, offsets, func(offset logpos.Offset, rows []record.Row) error {
		if sizeBytes > maxBackupBytes {
			return errBackupsFull
		}
		// A batch that is not deduplicated has no record, and has arrived after the last one.
		last, isFound, err := table.FindLast(offset)
		isDeduplicated := isFound && last.LogOffset == offset
		if err != nil || !isFound || !isDeduplicated && !isTableComplete {
			return err
		} else if !isDeduplicated {
			last.Record = idempotency.Record{ArrivalSeconds: last.ArrivalSeconds}
		}
		data := encodeSpilledBatch(&last.Record, isDeduplicated, rows)
		entries = append(entries, entryCopy{Offset: offset, Term: history.Terms.FindTerm(offset).Number, Data: data, IsCommitted: true, isBackup: true})
		sizeBytes += len(data)
		return nil
	})
	if len(entries) == 0 {
		return readError
	}
	// The replica may have acknowledged erasures that only its spill has yet to apply (I7).
	view := o.log.Tombstones.View()
	entries, err := o.filterEntries(view, entries)
	if err != nil {
		return err
	}
	o.log.Mutex.Lock()
	defer o.log.Mutex.Unlock()
	if !view.Stamp().Covers(o.log.Checkpoint.Erased) {
		return errors.New("the log has passed an erasure during the read of its spill")
	}
	o.Uncommitted.addEntries(entries)
	return readError
}

// encodeSpilledBatch returns the log entry of a batch with rows, which include its link rows. It lacks the drops.
func encodeSpilledBatch(idempotencyRecord *idempotency.Record, isDeduplicated bool, rows []record.Row) []byte {
	var links batches.LinkRowMerger
	rows = slices.DeleteFunc(rows, func(row record.Row) bool {
		if row.Signal == record.Links {
			links.AddRow(row)
		}
		return row.Signal == record.Links
	})
	data := logentry.AppendBatchHeader(nil, idempotencyRecord, isDeduplicated, nil, links.EncodeRows(), len(rows))
	if len(rows) > 0 {
		data = record.AppendBatch(data, rows)
	}
	return data
}
