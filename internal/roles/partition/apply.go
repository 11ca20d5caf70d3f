package partition

import (
	"fmt"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// maxErasureHistory bounds replica.erasures. A storage replica that lags behind
// all of them learns of none until it gets closer.
const maxErasureHistory = 1024

// boundary is an applied cut, at which the log can be truncated.
type boundary struct {
	index     uint64
	state     state
	appliedAt time.Time
}

// Apply implements multiraft.StateMachine. It decodes no record.
func (r *replica) Apply(entries []multiraft.Entry) {
	var erasurePayloads [][]byte
	hasChanged := false
	r.mutex.Lock()
	for _, logEntry := range entries {
		if r.failure != nil {
			break
		}
		r.state.Offset = partitionrpc.ComputeOffset(r.state.RecoveryCount, logEntry.Index)
		r.state.Terms = r.state.Terms.AddEntry(logEntry.Term, r.state.Offset, min(r.state.Durable, r.state.Replicated))
		if logEntry.Data == nil {
			continue
		}
		decoded, err := decodeEntry(logEntry.Data)
		if err != nil {
			r.failure = fmt.Errorf("apply entry %d: %w", logEntry.Index, err)
			r.endLeadership()
			break
		}
		r.applyEntry(logEntry.Index, &decoded)
		if r.leadership != nil && r.leadership.term == logEntry.Term {
			r.leadership.completeProposal(r.state.Offset, r.uncut)
		}
		if decoded.kind == kindErasure {
			erasurePayloads = append(erasurePayloads, decoded.payload)
		}
		hasChanged = hasChanged || decoded.kind != kindBatch
	}
	r.measureUnbuiltLocked()
	r.appliedDurable.Store(r.state.Durable)
	r.mutex.Unlock()

	for _, payload := range erasurePayloads {
		r.applyTombstones(payload)
	}
	if hasChanged {
		r.changed.Notify()
	}
}

func (r *replica) applyEntry(index uint64, decoded *entry) {
	offset := r.state.Offset
	r.applyDrops(decoded.drops)
	// The storage replicas that a durable offset from before a recovery speaks of may be lost too (I4).
	if partitionrpc.GetRecoveryCount(decoded.update.Durable) < r.recoveryCount {
		decoded.update.Durable = 0
	}
	switch decoded.kind {
	case kindBatch:
		if decoded.isDeduplicated && !r.isReplacedLocked() {
			r.setPosition(&decoded.outcome, offset)
			r.recordOutcome(decoded.outcome)
		}
		if decoded.isStored {
			r.state.Durable, r.strippedThrough = max(r.state.Durable, offset), offset
		}
		if decoded.hasContent() || decoded.isStored {
			if r.uncut == nil {
				r.uncut = newSegmentRange(r.state)
			}
			r.uncut.appendBatch(offset, decoded)
		}
	case kindImport:
		for _, outcome := range decoded.imported {
			r.recordOutcome(outcome)
		}
	case kindUpdate:
		r.state.applyUpdate(decoded.update)
	case kindCut, kindErasure:
		r.applyCut(index, decoded)
	}
}

// setPosition completes the outcome of the batch at offset. One from a diverged log keeps the position of its first answer.
func (r *replica) setPosition(outcome *idempotency.Record, offset uint64) {
	if outcome.Offset == 0 {
		outcome.Partition, outcome.Offset = r.partition, offset
	}
}

func (r *replica) recordOutcome(outcome idempotency.Record) {
	if l := r.leadership; l != nil {
		l.unwrittenByID[outcome.ID] = r.releasedRecordCount + len(r.unwrittenRecords)
	}
	r.unwrittenRecords = append(r.unwrittenRecords, idempotency.LoggedRecord{LogOffset: r.state.Offset, Record: outcome})
	r.state.TableOffset = r.state.Offset
}

func (r *replica) applyCut(index uint64, decoded *entry) {
	now := time.Now()
	// The first cut after a recovery ends a range even without a batch. Until storage
	// has a segment with the new offsets, the durable offset cannot rise and no spill shrinks.
	if recoveryCount := decoded.update.RecoveryCount; recoveryCount > r.state.RecoveryCount {
		if r.uncut == nil {
			r.uncut = newSegmentRange(r.state)
			r.uncut.arrivalSeconds = r.getArrivalSeconds()
		}
		r.state.Offset = partitionrpc.ComputeOffset(recoveryCount, index)
	} else if r.uncut != nil && r.uncut.isStored {
		r.state.Durable, r.strippedThrough = max(r.state.Durable, r.state.Offset), r.state.Offset // Storage takes whole ranges.
	}
	if r.uncut != nil {
		r.state.CutOffset = r.state.Offset
		r.uncut.offsets.Through, r.uncut.cutAt = r.state.Offset, now
		r.unbuilt, r.uncut = append(r.unbuilt, r.uncut), nil
	}
	r.state.applyUpdate(decoded.update)
	if decoded.kind == kindErasure {
		r.state.Erased, r.state.ErasedCutOffset = decoded.erased, r.state.CutOffset
		r.erasures = append(r.erasures, erasurePosition{cutOffset: r.state.CutOffset, stamp: decoded.erased})
		for len(r.erasures) > maxErasureHistory || len(r.erasures) > 1 && r.erasures[1].cutOffset <= r.state.Durable {
			r.erasures = r.erasures[1:]
		}
	}
	r.boundaries = append(r.boundaries, boundary{index: index, state: r.state, appliedAt: now})
}

// applyTombstones adds the tombstones of an erasure entry to the set of the
// node. If that fails, whoever needs them waits for the ledger to supply them.
func (r *replica) applyTombstones(payload []byte) {
	var delta tombstone.Delta
	err := delta.UnmarshalBinary(payload)
	if err == nil && delta.Through > r.host.Tombstones.View().Stamp().Sequence {
		err = r.host.Tombstones.Apply(delta)
	}
	if err != nil && !status.Is(err, status.OutOfRange) {
		r.logger.Error("tombstones of an erasure entry were not stored", "error", err)
	}
}

// Restore implements multiraft.StateMachine.
func (r *replica) Restore(_ uint64, data []byte) error {
	restored, err := decodeState(data)
	if err != nil {
		return err
	}
	r.mutex.Lock()
	r.state, r.checkpoint = restored, restored
	r.lastDropOffsets, r.dropsListedAfter = nil, restored.TableOffset
	r.boundaries, r.uncut, r.unbuilt = nil, nil, nil
	r.measureUnbuiltLocked()
	r.erasures = []erasurePosition{{cutOffset: restored.ErasedCutOffset, stamp: restored.Erased}}
	// At open, the table itself shows whether it is complete. Later, PrepareSnapshot has completed it.
	if r.openedTableThrough >= restored.TableOffset {
		r.copiedThrough = max(r.copiedThrough, restored.Offset)
	} else {
		r.copiedThrough = max(r.copiedThrough, r.openedTableThrough)
	}
	r.releaseUnwritten(restored.Offset)
	r.mutex.Unlock()
	r.changed.Notify()
	r.host.ReportSoon()
	return nil
}

// SetLeadership implements multiraft.StateMachine.
func (r *replica) SetLeadership(term uint64, isLeader bool) {
	r.mutex.Lock()
	r.endLeadership()
	if isLeader && r.failure == nil {
		r.leadership = r.newLeadership(term)
	}
	r.mutex.Unlock()
	r.logger.Info("leadership changed", "term", term, "is_leader", isLeader)
	r.changed.Notify()
	r.host.ReportSoon()
}
