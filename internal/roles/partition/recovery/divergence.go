package recovery

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
	"github.com/torvik/tombline/internal/roles/partition/state"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/store"
)

// LeaderContactTime is how long a replica follows a leader before it has compared their logs.
const LeaderContactTime = 3 * time.Second

// DivergenceRepair resends the batches of a log replica that has diverged from its leader.
type DivergenceRepair struct {
	log      *raftlog.Log
	table    *raftlog.Table
	spill    *store.Store
	comparer *Comparer
	resender Resender
	// isResent is set once the leader has every batch, and isReplaceable once Run has finished too.
	isResent, isReplaceable atomic.Bool
	// hasCommonTag is set if term tags show where the log has diverged. A storage replica then repairs itself.
	hasCommonTag atomic.Bool
	// These belong to Run.
	spillResentThrough, dropsResentThrough logpos.Offset
	// leaderSeenAt is when MayHaveDiverged first saw a leader. log.Mutex guards it.
	leaderSeenAt time.Time
}

// NewDivergenceRepair returns the DivergenceRepair of the replica of comparer.
func NewDivergenceRepair(comparer *Comparer, spill *store.Store, resender Resender) *DivergenceRepair {
	return &DivergenceRepair{log: comparer.log, table: comparer.table, spill: spill, comparer: comparer, resender: resender}
}

// HoldsOnlyCopy reports whether the replica has diverged and may hold batches that no other replica has.
func (d *DivergenceRepair) HoldsOnlyCopy(raftStatus multiraft.Status) bool {
	return errors.Is(raftStatus.Failure, multiraft.ErrDiverged) && !d.isResent.Load()
}

// MustBeKept reports whether failure is a divergence of a replica that must not be destroyed yet.
func (d *DivergenceRepair) MustBeKept(failure error) bool {
	return errors.Is(failure, multiraft.ErrDiverged) && !d.isReplaceable.Load()
}

// MayHaveDiverged is true from the start of the replica until it has met a leader, and after a divergence
// until a storage replica can compare its own tags.
func (d *DivergenceRepair) MayHaveDiverged() bool {
	raftStatus := d.log.Group.Status()
	if raftStatus.Failure == nil && d.log.HasState(cluster.ReplicaLeaving) {
		return !d.comparer.IsRedundant()
	}
	if raftStatus.Failure != nil || !d.log.HasState(cluster.ReplicaActive) {
		return errors.Is(raftStatus.Failure, multiraft.ErrDiverged) && !d.hasCommonTag.Load()
	}
	d.log.Mutex.Lock()
	defer d.log.Mutex.Unlock()
	if d.leaderSeenAt.IsZero() && raftStatus.Leader != 0 {
		d.leaderSeenAt = time.Now()
	}
	return d.leaderSeenAt.IsZero() || raftStatus.LastTerm < raftStatus.Term && time.Since(d.leaderSeenAt) < LeaderContactTime
}

// Run waits until the replica diverges, and then gives its batches to the leader.
// Only after that may the controller replace the replica. quarantineNode has the whole data directory replaced.
func (d *DivergenceRepair) Run(quarantineNode func(ctx context.Context, cause error)) {
	var divergence *multiraft.DivergenceError
	for changed := d.log.Group.Changed(); !errors.As(d.log.Group.Status().Failure, &divergence); changed = d.log.Group.Changed() {
		select {
		case <-changed:
		case <-d.log.Context.Done():
			return
		}
	}
	d.log.ReportSoon()
	for {
		err := d.resendBatches(divergence)
		if err == nil {
			d.isResent.Store(true)
			d.log.Logger.Info("the leader has every batch of the diverged log replica")
			if !d.hasCommonTag.Load() && d.mayHaveDivergedStorage(divergence) {
				quarantineNode(d.log.Context, divergence)
			}
			d.isReplaceable.Store(true)
			return
		}
		d.log.Logger.Error("the diverged log replica keeps batches that the leader lacks", "error", err)
		if errors.Is(err, multiraft.ErrDiverged) || platform.Sleep(d.log.Context, resendRetryDelay) != nil {
			return
		}
	}
}

// mayHaveDivergedStorage reports whether the local storage replica may have taken a segment
// from after the last common batch, which is the last of divergence.Entries if there is one.
// The other storage replica has other records at those offsets.
func (d *DivergenceRepair) mayHaveDivergedStorage(divergence *multiraft.DivergenceError) bool {
	d.log.Mutex.Lock()
	commonOffset := d.log.Checkpoint.Offset
	d.log.Mutex.Unlock()
	if entryCount := len(divergence.Entries); entryCount > 0 {
		commonOffset = d.log.GetOffset(divergence.Entries[entryCount-1].Index)
	}
	isLocal := func(storage cluster.Replica) bool { return storage.Node == d.log.View.LocalID() }
	return d.spill.Status().Through > commonOffset && slices.ContainsFunc(d.log.GetPlacement().Storage, isLocal)
}

// resendBatches appends to the log of the leader each batch after the last one that both
// logs hold. It returns multiraft.ErrDiverged if such a batch has left the log of the replica, and the two share no term tag.
func (d *DivergenceRepair) resendBatches(divergence *multiraft.DivergenceError) error {
	ctx, cancel := context.WithTimeout(d.log.Context, callTimeout)
	defer cancel()
	leader, err := d.comparer.findLeader(ctx)
	if err != nil {
		return err
	}
	history, err := d.log.ReadLeaderHistory(ctx)
	if err != nil {
		return err
	}
	d.log.Mutex.Lock()
	checkpoint, terms := d.log.Checkpoint, d.log.State.Terms
	d.log.Mutex.Unlock()
	commonOffset, isKnown := terms.FindCommonOffset(history.Terms)
	if commonOffset = min(commonOffset, history.Through); isKnown {
		d.hasCommonTag.Store(true)
		if err := d.resendTruncatedDrops(commonOffset, checkpoint); err != nil {
			return err
		}
		if err := d.resendSpill(commonOffset, checkpoint); err != nil {
			return err
		}
	}
	// Each finished entry is removed, so a retry continues where this attempt has failed.
	for ; len(divergence.Entries) > 0; divergence.Entries = divergence.Entries[:len(divergence.Entries)-1] {
		logEntry := divergence.Entries[len(divergence.Entries)-1]
		decoded, err := logentry.Decode(logEntry.Data)
		if err != nil {
			return err
		}
		// Without a common tag, nothing shows whether the leader has the drops of an earlier retry.
		if decoded.Kind != logentry.KindBatch && (decoded.Kind != logentry.KindDrops || !isKnown && logEntry.Index < divergence.ConflictIndex) {
			continue
		}
		offset := d.log.GetOffset(logEntry.Index)
		if offset <= commonOffset {
			return nil
		}
		d.log.SetPosition(&decoded.Record, offset)
		if decoded.IsDeduplicated && logEntry.Index < divergence.ConflictIndex {
			if isMissing, err := d.comparer.isMissingOn(ctx, leader, idempotency.LoggedRecord{LogOffset: offset, Record: decoded.Record}); !isMissing {
				return err
			}
		}
		if err := d.resender.resendEntry(ctx, d.log, entryCopy{Offset: offset, Term: logEntry.Term, Data: logEntry.Data}, &decoded, protocol.FromDivergedLog); err != nil {
			return err
		}
	}
	// The storage replicas resend the batches that have left the spill too.
	if isKnown {
		return nil
	}
	if checkpoint.TableOffset >= d.log.GetOffset(divergence.ConflictIndex) {
		return multiraft.ErrDiverged
	}
	return d.comparer.checkLastRecord(ctx, leader, checkpoint.Offset)
}

// resendSpill resends the batches after commonOffset that the log has dropped at checkpoint.
func (d *DivergenceRepair) resendSpill(commonOffset logpos.Offset, checkpoint state.State) error {
	return d.spill.ForEachBatch(d.log.Context, max(commonOffset, d.spillResentThrough, d.log.GetOffset(0)), func(offset logpos.Offset, rows []record.Row) error {
		if offset > checkpoint.Offset {
			return nil
		}
		batch := &protocol.LostBatch{Partition: d.log.Partition, Offset: offset, TermNumber: checkpoint.Terms.FindTerm(offset).Number, Rows: rows}
		err := d.table.Stored.ForEachRecord(offset-1, offset, func(logged *idempotency.LoggedRecord) bool {
			batch.Record = new(logged.Record)
			return false
		})
		if err == nil {
			err = d.resender.Resend(d.log.Context, batch)
		}
		if err == nil {
			d.spillResentThrough = offset
		}
		return err
	})
}

// resendTruncatedDrops resends the drops of the entries after commonOffset that the log has deleted at checkpoint.
func (d *DivergenceRepair) resendTruncatedDrops(commonOffset logpos.Offset, checkpoint state.State) error {
	for {
		increments, err := d.table.Stored.ReadNextIncrements(max(commonOffset, d.dropsResentThrough, d.log.GetOffset(0)), checkpoint.Offset)
		if err != nil || len(increments) == 0 {
			return err
		}
		offset, drops := increments[0].LogOffset, make([]logentry.DropCount, len(increments))
		for index, increment := range increments {
			drops[index] = logentry.NewDropCount(increment)
		}
		batch := &protocol.LostBatch{Partition: d.log.Partition, Offset: offset, TermNumber: checkpoint.Terms.FindTerm(offset).Number, Drops: drops, HasOnlyDrops: true}
		if err := d.resender.Resend(d.log.Context, batch); err != nil {
			return err
		}
		d.dropsResentThrough = offset
	}
}
