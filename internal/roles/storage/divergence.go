package storage

import (
	"context"
	"fmt"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/transfer"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

const (
	// A comparison lasts for maxComparisonAge, which is just above two idle polls. A replica that
	// was cut off for longer may have missed a rollback.
	maxComparisonAge  = 5 * time.Second
	comparisonTimeout = 2 * time.Second
)

// confirmHistoryMethod is served by every storage node with ConfirmHistory.
var confirmHistoryMethod = transport.NewMethod[cluster.PartitionID, struct{}]("storage.confirm_history")

// checkDivergence reports whether r has segments of a history that the log has lost. A reader that precedes
// the first poll would take them for the records of the leader, so it asks that too, if one answers soon.
func (r *replica) checkDivergence() bool {
	if !r.isUncompared.Load() || r.hasDiverged.Load() {
		return r.hasDiverged.Load()
	}
	ctx, cancel := context.WithTimeout(context.Background(), catchUpTimeout)
	defer cancel()
	hasDiverged, _ := r.compareHistory(ctx) // Queries continue without a leader.
	return hasDiverged
}

// compareHistory asks a leader whether r has diverged.
func (r *replica) compareHistory(ctx context.Context) (hasDiverged bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	// repairDivergence removes the segments before their history, so this order reports none of them without it.
	history := r.outcomes.getHistory()
	_, response, err := r.pollLeader(ctx, partitionrpc.PollRequest{Through: r.store.Status().Through, History: history, OmitsOutcomes: true})
	return err == nil && response.DivergedAfter != nil || r.hasDiverged.Load(), err
}

func (r *replica) isRecentlyCompared() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return time.Since(r.comparedAt) < maxComparisonAge && !r.hasDiverged.Load()
}

// ConfirmHistory fails unless a leader has confirmed, within maxComparisonAge, that the segments
// of the storage replica of partition are those of the log. It returns nil without such a replica.
func (h *Host) ConfirmHistory(ctx context.Context, partition cluster.PartitionID) error {
	if r, found := h.replicas.Find(partition); found && !r.isRecentlyCompared() {
		if hasDiverged, err := r.compareHistory(ctx); hasDiverged || err != nil {
			return status.Errorf(status.Unavailable, "no leader has confirmed the segments of the storage replica of partition %d", partition)
		}
	}
	return nil
}

func (h *Host) handleConfirmHistory(ctx context.Context, _ cluster.NodeID, partition *cluster.PartitionID) (*struct{}, error) {
	return &struct{}{}, h.ConfirmHistory(ctx, *partition)
}

// confirmSourceReplica is the transfer.SourceReplica.Confirm of another storage replica. A copy
// of its lost history would stand in for the records of the log at those offsets (I4).
func confirmSourceReplica(ctx context.Context, sourceReplica transfer.SourceReplica) error {
	_, err := confirmHistoryMethod.Call(transport.WithFailover(ctx), sourceReplica.Transport, transport.To(sourceReplica.Node), &sourceReplica.Partition)
	return err
}

// confirmRepairSource is confirmSourceReplica while r has a leader. A recovery of the log waits for repairs.
func (r *replica) confirmRepairSource(ctx context.Context, sourceReplica transfer.SourceReplica) error {
	if !r.isRecentlyCompared() {
		return nil
	}
	return confirmSourceReplica(ctx, sourceReplica)
}

// GetHistory returns the history of the storage replica of partition, or the zero value without one.
func (h *Host) GetHistory(partition cluster.PartitionID) partitionrpc.History {
	if r, found := h.replicas.Find(partition); found {
		return r.outcomes.getHistory()
	}
	return partitionrpc.History{}
}

// isCompared reports whether r may drop rows at the frontier. The shards lack those of a lost history.
func (r *replica) isCompared() bool {
	return !r.isUncompared.Load() && !r.hasDiverged.Load()
}

// repairDivergence gives the leader the batches that r has after commonOffset, and then removes
// them. They are of a history that the log has lost in a rollback, and it uses their offsets again (I4).
func (r *replica) repairDivergence(ctx context.Context, commonOffset logpos.Offset) error {
	if !r.hasDiverged.Swap(true) {
		r.logger.Error("the storage replica has segments that the leader lacks, and resends their batches", "after_offset", commonOffset)
		r.resentThrough = max(commonOffset, partitionrpc.GetRecoveryOffset(r.store.Status().Through))
	}
	r.mutex.Lock()
	r.confirmedAt = time.Time{}
	r.mutex.Unlock()
	records := recordFinder{files: r.outcomes}
	if err := r.store.ForEachBatch(ctx, r.resentThrough, func(offset logpos.Offset, rows []record.Row) (err error) {
		batch := &protocol.LostBatch{Partition: r.partition, Offset: offset, TermNumber: r.outcomes.history.Terms.FindTerm(offset).Number, Rows: rows}
		if batch.Record, err = records.findRecord(offset); err == nil {
			err = r.host.ResendBatch(ctx, batch)
		}
		if err == nil {
			r.resentThrough = offset
		}
		return err
	}); err != nil {
		return fmt.Errorf("resend the batches after offset %d: %w", r.resentThrough, err)
	}
	if err := r.store.TruncateAfter(ctx, commonOffset); err != nil {
		return err
	}
	r.store.DiscardRemovals()
	// Until these files are gone, the next poll finds the divergence again.
	if err := r.outcomes.removeAll(); err != nil {
		return err
	}
	r.hasDiverged.Store(false)
	r.logger.Info("the storage replica follows the leader again")
	return nil
}

// recordFinder reads the idempotency records of files one page at a time.
type recordFinder struct {
	files *outcomeFiles
	// byOffset holds the page that ends at through.
	byOffset map[logpos.Offset]*idempotency.Record
	through  logpos.Offset
}

// findRecord returns the record of the entry at offset, or nil. The offsets of its calls must rise.
func (f *recordFinder) findRecord(offset logpos.Offset) (*idempotency.Record, error) {
	if offset <= f.through {
		return f.byOffset[offset], nil
	}
	page, err := f.files.readPage(offset - 1)
	f.byOffset = map[logpos.Offset]*idempotency.Record{}
	for _, outcomes := range page {
		records, err := outcomes.DecodeRecords(cluster.OffsetRange{After: offset - 1, Through: outcomes.Through})
		if err != nil {
			return nil, err
		}
		for _, logged := range records {
			f.byOffset[logged.LogOffset] = &logged.Record
		}
		f.through = outcomes.Through
	}
	return f.byOffset[offset], err
}
