package partition

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

const (
	resendTimeout    = 30 * time.Second
	resendRetryDelay = time.Second
	// leaderContactTime is how long a replica follows a leader before it has compared their logs.
	leaderContactTime = 3 * time.Second
)

// isMissingOn reports whether the log replica on node has another entry at the offset of logged.
func (r *replica) isMissingOn(ctx context.Context, node cluster.NodeID, logged idempotency.LoggedRecord) (bool, error) {
	if time.Unix(int64(logged.ArrivalSeconds), 0).Before(r.host.Clock.Now().Add(-r.host.Retention.Get())) {
		return false, nil // Its data has expired, and the other replica may have deleted the record.
	}
	isMissing := true
	request := tableRequest{Partition: r.partition, Selection: idempotency.Selection{After: logged.LogOffset - 1, Through: logged.LogOffset}}
	err := r.readRemoteTable(ctx, node, request, func(records []idempotency.LoggedRecord, _ []idempotency.Drop) error {
		isMissing = isMissing && !slices.Contains(records, logged)
		return nil
	})
	// node has applied everything that its history had committed before this call.
	if status.Is(err, status.OutOfRange) {
		return true, nil
	}
	return isMissing && err == nil, err
}

// checkHistory returns multiraft.ErrDiverged if node lacks the last batch that r has
// applied. A snapshot shows nothing of the entries that it replaces.
func (r *replica) checkHistory(ctx context.Context, node cluster.NodeID) error {
	through, err := r.writeTable()
	if errors.Is(err, errTableIncomplete) {
		return nil
	} else if err != nil {
		return err
	}
	return r.checkLastRecord(ctx, node, through)
}

func (r *replica) checkLastRecord(ctx context.Context, node cluster.NodeID, through uint64) error {
	last, found, err := r.table.FindLast(through)
	if !found {
		return err
	}
	return r.checkRecord(ctx, node, last)
}

func (r *replica) checkRecord(ctx context.Context, node cluster.NodeID, logged idempotency.LoggedRecord) error {
	isMissing, err := r.isMissingOn(ctx, node, logged)
	if isMissing {
		return multiraft.ErrDiverged
	}
	return err
}

// findLeader returns the leader once it has applied every committed entry.
func (r *replica) findLeader(ctx context.Context) (leader cluster.NodeID, err error) {
	err = r.host.Router.CallLeader(ctx, r.partition, func(ctx context.Context, node cluster.NodeID) error {
		leader = node
		_, err := partitionrpc.FlushMethod.Call(ctx, r.host.Transport, transport.To(node), &partitionrpc.FlushRequest{Partition: r.partition})
		return err
	})
	return leader, err
}

func (r *replica) hasState(state cluster.ReplicaState) bool {
	return slices.ContainsFunc(r.getPlacement().Log, func(member cluster.Replica) bool { return member.Epoch == r.epoch && member.State == state })
}

// runFinalComparison waits until r is released, and then compares it with the leader. No leader contacts
// a replica that was replaced while it was down, so Raft would not notice that it has diverged.
func (r *replica) runFinalComparison() {
	for changed := r.host.View.MapChanged(); !r.hasState(cluster.ReplicaLeaving); changed = r.host.View.MapChanged() {
		select {
		case <-changed:
		case <-r.ctx.Done():
			return
		}
	}
	for backoff := (platform.Backoff{Min: maintenancePollInterval, Max: resendRetryDelay}); r.group.Status().Failure == nil; {
		switch err := r.compareWithLeader(); {
		case err == nil:
			if r.group.ReportUncommitted() != nil || r.uncommitted.changed.WaitUntil(r.ctx, func() bool { return len(r.uncommitted.listEntries()) == 0 }) != nil {
				return
			}
			r.isRedundant.Store(true)
			r.host.ReportSoon()
			return
		case errors.Is(err, multiraft.ErrDiverged):
			r.group.MarkDiverged()
			return
		case backoff.IsLastBelowMax() && r.ctx.Err() == nil:
			r.logger.Warn("the released log replica cannot compare itself with the leader", "error", err)
		}
		if platform.Sleep(r.ctx, backoff.Next()) != nil {
			return
		}
	}
}

// compareWithLeader is checkHistory for the leader. It writes nothing, since the disk may be full.
func (r *replica) compareWithLeader() error {
	raftStatus := r.group.Status()
	// A log that cannot write applies only what it has stored, and has acknowledged nothing else.
	if _, writeError := r.group.WriteErrors().GetLastingError(); raftStatus.Applied < raftStatus.Committed && writeError == nil {
		return fmt.Errorf("the log is applied through index %d, expected %d", raftStatus.Applied, raftStatus.Committed)
	}
	r.mutex.Lock()
	unwritten, through, isComplete := r.unwrittenRecords, r.state.Offset, r.isTableCompleteLocked()
	r.mutex.Unlock()
	ctx, cancel := context.WithTimeout(r.ctx, resendTimeout)
	defer cancel()
	leader, err := r.findLeader(ctx)
	switch {
	case err != nil:
		return err
	case len(unwritten) > 0:
		return r.checkRecord(ctx, leader, unwritten[len(unwritten)-1])
	case !isComplete || r.host.database.IsDamaged():
		return nil
	}
	return r.checkLastRecord(ctx, leader, through)
}

// holdsOnlyCopy reports whether r has diverged and may hold batches that no other replica has.
func (r *replica) holdsOnlyCopy(raftStatus multiraft.Status) bool {
	return errors.Is(raftStatus.Failure, multiraft.ErrDiverged) && !r.isResent.Load()
}

// runDivergenceRepair waits until r diverges, and then gives its batches to the leader.
// Only after that may the controller replace r.
func (r *replica) runDivergenceRepair() {
	var divergence *multiraft.DivergenceError
	for changed := r.group.Changed(); !errors.As(r.group.Status().Failure, &divergence); changed = r.group.Changed() {
		select {
		case <-changed:
		case <-r.ctx.Done():
			return
		}
	}
	r.host.ReportSoon()
	for {
		err := r.resendBatches(divergence)
		if err == nil {
			r.isResent.Store(true)
			r.logger.Info("the leader has every batch of the diverged log replica")
			if !r.hasCommonTag.Load() {
				r.replaceDivergedStorage(divergence)
			}
			r.isReplaceable.Store(true)
			return
		}
		r.logger.Error("the diverged log replica keeps batches that the leader lacks", "error", err)
		if errors.Is(err, multiraft.ErrDiverged) || platform.Sleep(r.ctx, resendRetryDelay) != nil {
			return
		}
	}
}

// replaceDivergedStorage quarantines the node if its storage replica may have taken a segment
// from after the last common batch, which is the last of divergence.Entries if there is one.
// The other storage replica has other records at those offsets.
func (r *replica) replaceDivergedStorage(divergence *multiraft.DivergenceError) {
	r.mutex.Lock()
	commonOffset := r.checkpoint.Offset
	r.mutex.Unlock()
	if entryCount := len(divergence.Entries); entryCount > 0 {
		commonOffset = r.getOffset(divergence.Entries[entryCount-1].Index)
	}
	h := r.host
	isLocal := func(storage cluster.Replica) bool { return storage.Node == h.View.LocalID() }
	if r.spill.Status().Through > commonOffset && slices.ContainsFunc(r.getPlacement().Storage, isLocal) && h.WaitUntilRedundant(r.ctx) == nil {
		h.RequestQuarantine(divergence)
	}
}

func (r *replica) getOffset(index uint64) uint64 {
	return partitionrpc.ComputeOffset(r.recoveryCount, index)
}

// resendBatches appends to the log of the leader each batch after the last one that both
// logs hold. It returns multiraft.ErrDiverged if such a batch has left the log of r, and the two share no term tag.
func (r *replica) resendBatches(divergence *multiraft.DivergenceError) error {
	ctx, cancel := context.WithTimeout(r.ctx, resendTimeout)
	defer cancel()
	leader, err := r.findLeader(ctx)
	if err != nil {
		return err
	}
	history, err := r.readLeaderHistory(ctx)
	if err != nil {
		return err
	}
	r.mutex.Lock()
	checkpoint, terms := r.checkpoint, r.state.Terms
	r.mutex.Unlock()
	commonOffset, isKnown := terms.FindCommonOffset(history.Terms)
	if commonOffset = min(commonOffset, history.Through); isKnown {
		r.hasCommonTag.Store(true)
		if err := r.resendTruncatedDrops(commonOffset, checkpoint); err != nil {
			return err
		}
		if err := r.resendSpill(commonOffset, checkpoint); err != nil {
			return err
		}
	}
	// Each finished entry is removed, so a retry continues where this attempt has failed.
	for ; len(divergence.Entries) > 0; divergence.Entries = divergence.Entries[:len(divergence.Entries)-1] {
		logEntry := divergence.Entries[len(divergence.Entries)-1]
		decoded, err := decodeEntry(logEntry.Data)
		if err != nil {
			return err
		}
		// Without a common tag, nothing shows whether the leader has the drops of an earlier retry.
		if decoded.kind != kindBatch && (decoded.kind != kindDrops || !isKnown && logEntry.Index < divergence.ConflictIndex) {
			continue
		}
		offset := r.getOffset(logEntry.Index)
		if offset <= commonOffset {
			return nil
		}
		r.setPosition(&decoded.outcome, offset)
		if decoded.isDeduplicated && logEntry.Index < divergence.ConflictIndex {
			if isMissing, err := r.isMissingOn(ctx, leader, idempotency.LoggedRecord{LogOffset: offset, Record: decoded.outcome}); !isMissing {
				return err
			}
		}
		if err := r.resendBatch(ctx, logEntry, &decoded); err != nil {
			return err
		}
	}
	// The storage replicas resend the batches that have left the spill too.
	if isKnown {
		return nil
	}
	if checkpoint.TableOffset >= r.getOffset(divergence.ConflictIndex) {
		return multiraft.ErrDiverged
	}
	return r.checkLastRecord(ctx, leader, checkpoint.Offset)
}

// resendSpill resends the batches after commonOffset that the log has dropped at checkpoint.
func (r *replica) resendSpill(commonOffset uint64, checkpoint state) error {
	return r.spill.ForEachBatch(r.ctx, max(commonOffset, r.spillResentThrough, r.getOffset(0)), func(offset uint64, rows []record.Row) error {
		if offset > checkpoint.Offset {
			return nil
		}
		batch := &partitionrpc.DivergedBatch{Partition: r.partition, Offset: offset, TermNumber: checkpoint.Terms.FindTerm(offset).Number, Rows: rows}
		err := r.table.ForEachRecord(offset-1, offset, func(logged *idempotency.LoggedRecord) bool {
			batch.Outcome = new(logged.Record)
			return false
		})
		if err == nil {
			err = r.host.getResender().ResendBatch(r.ctx, batch)
		}
		if err == nil {
			r.spillResentThrough = offset
		}
		return err
	})
}

// resendTruncatedDrops resends the drops of the entries after commonOffset that the log has deleted at checkpoint.
func (r *replica) resendTruncatedDrops(commonOffset uint64, checkpoint state) error {
	for {
		increments, err := r.table.ReadNextIncrements(max(commonOffset, r.dropsResentThrough, r.getOffset(0)), checkpoint.Offset)
		if err != nil || len(increments) == 0 {
			return err
		}
		offset, drops := increments[0].LogOffset, make([]dropCount, len(increments))
		for index, increment := range increments {
			drops[index] = newDropCount(increment)
		}
		batch := &partitionrpc.DivergedBatch{Partition: r.partition, Offset: offset, TermNumber: checkpoint.Terms.FindTerm(offset).Number}
		if err := r.host.getResender().resendDrops(r.ctx, batch, drops); err != nil {
			return err
		}
		r.dropsResentThrough = offset
	}
}

// resendBatch resends decoded, the batch or the drops of logEntry. Storage resends one that a standby got without its rows.
func (r *replica) resendBatch(ctx context.Context, logEntry multiraft.Entry, decoded *entry) error {
	batch, err := r.decodeDivergedBatch(logEntry, decoded)
	if err == nil {
		err = r.host.getResender().resendDrops(ctx, batch, decoded.drops)
	}
	if err != nil || decoded.kind != kindBatch || decoded.isStored {
		return err
	}
	return r.host.getResender().ResendBatch(ctx, batch)
}

func (r *replica) decodeDivergedBatch(logEntry multiraft.Entry, decoded *entry) (*partitionrpc.DivergedBatch, error) {
	var rows record.Batch
	err := DecodeEntryRows(&rows, logEntry.Data)
	batch := &partitionrpc.DivergedBatch{Partition: r.partition, Offset: r.getOffset(logEntry.Index), TermNumber: logEntry.Term, IsFromLog: true, Rows: rows.Rows}
	if decoded.isDeduplicated {
		batch.Outcome = &decoded.outcome
	}
	return batch, err
}

// restoreAnswer gives outcome the first answer of request, if that comes from a diverged log.
func restoreAnswer(outcome *idempotency.Record, request *AppendRequest) error {
	if len(request.resentOutcome) == 0 {
		return nil
	}
	first, _, err := idempotency.DecodeRecord(request.resentOutcome)
	first.ID, first.PayloadDigest, first.ArrivalSeconds = outcome.ID, outcome.PayloadDigest, outcome.ArrivalSeconds
	// An overwritten entry has no position. Its rows lack the records that it has counted.
	if first.Offset == 0 {
		first.ErasedCount += outcome.ErasedCount
	}
	*outcome = first
	return err
}

// HasDiverged reports whether the log replica of partition on this node has diverged.
func (h *Host) HasDiverged(partition cluster.PartitionID) bool {
	r, found := h.replicas.Find(partition)
	return found && errors.Is(r.group.Status().Failure, multiraft.ErrDiverged)
}

// MayHaveDiverged is HasDiverged until a storage replica can compare its own tags. It is also true from the start of the replica until it has met a leader.
func (h *Host) MayHaveDiverged(partition cluster.PartitionID) bool {
	r, found := h.replicas.Find(partition)
	if !found {
		return false
	}
	raftStatus := r.group.Status()
	if raftStatus.Failure == nil && r.hasState(cluster.ReplicaLeaving) {
		return !r.isRedundant.Load()
	}
	if raftStatus.Failure != nil || !r.hasState(cluster.ReplicaActive) {
		return errors.Is(raftStatus.Failure, multiraft.ErrDiverged) && !r.hasCommonTag.Load()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leaderSeenAt.IsZero() && raftStatus.Leader != 0 {
		r.leaderSeenAt = time.Now()
	}
	return r.leaderSeenAt.IsZero() || raftStatus.LastTerm < raftStatus.Term && time.Since(r.leaderSeenAt) < leaderContactTime
}

// WaitUntilRedundant waits until no log replica of the node holds a batch that its leader lacks.
func (h *Host) WaitUntilRedundant(ctx context.Context) error {
	for since := time.Now(); time.Since(since) < leaderContactTime; {
		if err := platform.Sleep(ctx, maintenancePollInterval); err != nil {
			return err
		}
		if slices.ContainsFunc(h.replicas.List(), func(r *replica) bool {
			raftStatus := r.group.Status()
			return r.holdsOnlyCopy(raftStatus) || raftStatus.Failure == nil && raftStatus.Leader == 0 || len(r.uncommitted.listEntries()) > 0
		}) {
			since = time.Now()
		}
	}
	return nil
}

// listWitnesses returns the storage nodes of the partition that have no log replica of it.
func (r *replica) listWitnesses() (nodes []cluster.NodeID) {
	placement := r.getPlacement()
	for _, storage := range placement.Storage {
		if !slices.ContainsFunc(placement.Log, func(member cluster.Replica) bool { return member.Node == storage.Node }) {
			nodes = append(nodes, storage.Node)
		}
	}
	return nodes
}
