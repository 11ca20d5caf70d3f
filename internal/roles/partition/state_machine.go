package partition

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/roles/partition/state"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// Apply implements multiraft.StateMachine. It carries out the effects of state.Machine.Apply.
func (r *replica) Apply(entries []multiraft.Entry) {
	var tombstones [][]byte
	mustNotify, now := false, state.Time{Local: time.Now(), ArrivalSeconds: r.log.GetArrivalSeconds()}
	r.log.Mutex.Lock()
	for index := 0; index < len(entries) && r.log.Failure == nil; index++ {
		effects, err := r.log.Apply(entries[index], now)
		if err != nil {
			r.failLocked(err)
		} else if current := r.leader.Load(); current != nil && entries[index].Data != nil {
			current.CompleteProposalLocked(entries[index].Term, effects.Offset)
		}
		if effects.Tombstones != nil {
			tombstones = append(tombstones, effects.Tombstones)
		}
		mustNotify = mustNotify || effects.MustNotify
	}
	r.spill.MeasureUnbuiltLocked()
	r.appliedDurable.Store(uint64(r.log.State.Durable))
	r.log.Mutex.Unlock()

	for _, payload := range tombstones {
		r.applyTombstones(payload)
	}
	if mustNotify {
		r.log.Changed.Notify()
	}
}

// applyTombstones adds the tombstones of an erasure entry to the set of the
// node. If that fails, whoever needs them waits for the ledger to supply them.
func (r *replica) applyTombstones(payload []byte) {
	var delta tombstone.Delta
	err := delta.UnmarshalBinary(payload)
	if err == nil && delta.Through > r.log.Tombstones.View().Stamp().Sequence {
		err = r.log.Tombstones.Apply(delta)
	}
	if err != nil && !status.Is(err, status.OutOfRange) {
		r.log.Logger.Error("tombstones of an erasure entry were not stored", "error", err)
	}
}

// Restore implements multiraft.StateMachine.
func (r *replica) Restore(_ logpos.Index, data []byte) error {
	restored, err := state.Decode(data)
	if err != nil {
		return err
	}
	r.log.Mutex.Lock()
	r.log.Restore(restored, r.openedTableThrough)
	r.spill.MeasureUnbuiltLocked()
	r.log.Mutex.Unlock()
	r.log.Changed.Notify()
	r.log.ReportSoon()
	return nil
}

// PrepareSnapshot implements multiraft.StateMachine. A snapshot holds only the
// state; this copies the idempotency records and the spill that the replica
// lacks, so that it holds everything that the sender has truncated (I4).
func (r *replica) PrepareSnapshot(ctx context.Context, from cluster.NodeID, _ logpos.Index, data []byte) error {
	snapshot, err := state.Decode(data)
	if err != nil {
		return err
	}
	if err := r.comparer.CheckHistory(ctx, from); err != nil {
		return err
	}
	if err := r.table.CopyFrom(ctx, from, snapshot.Offset); err != nil {
		return fmt.Errorf("copy the idempotency records of partition %d: %w", r.log.Partition, err)
	}
	return r.spill.CopyForSnapshot(ctx, from, &snapshot)
}

// SetLeadership implements multiraft.StateMachine.
func (r *replica) SetLeadership(term uint64, isLeader bool) {
	r.log.Mutex.Lock()
	r.endTermLocked()
	if isLeader && r.log.Failure == nil {
		r.leader.Store(r.host.leaders.StartTermLocked(r.log, r.table, r.spill, term))
	}
	r.log.Mutex.Unlock()
	r.log.Logger.Info("leadership changed", "term", term, "is_leader", isLeader)
	r.log.Changed.Notify()
	r.log.ReportSoon()
}

func (r *replica) endTermLocked() {
	if ended := r.leader.Swap(nil); ended != nil {
		ended.EndTermLocked()
	}
}

func (r *replica) failLocked(failure error) {
	r.log.Failure = failure
	r.endTermLocked()
}

// failIfStored ends the replica with failure, which permits a recovery of the
// partition without its log, unless that log holds a record that storage lacks.
func (r *replica) failIfStored(failure error) bool {
	raftStatus := r.log.Group.Status()
	r.log.Mutex.Lock()
	defer r.log.Mutex.Unlock()
	if raftStatus.Applied < raftStatus.LastIndex || r.log.GetLastBatchOffset() > r.log.State.Durable {
		return false
	}
	r.log.Logger.Error("the log replica cannot continue: recover the partition", "error", failure)
	r.failLocked(failure)
	return true
}

// standbyDelayMargin is the time that building a segment and copying it to storage may take without pacing.
const standbyDelayMargin = 2 * time.Second

func (r *replica) getStandbyConfig() multiraft.StandbyConfig {
	maxDelay := r.host.CutInterval*5/4 + r.log.Stores.GetMaxPacingDelay() + standbyDelayMargin
	return multiraft.StandbyConfig{MaxDelay: maxDelay, GetZone: r.getZone, ReduceEntry: func(index logpos.Index, data []byte) []byte {
		return state.ReduceEntry(r.log.GetOffset(index), logpos.Offset(r.appliedDurable.Load()), data)
	}}
}

func (r *replica) getZone(id cluster.NodeID) string {
	if node := r.log.View.Map().FindNode(id); node != nil {
		return node.Zone
	}
	return ""
}

var _ multiraft.TermLister = (*replica)(nil)

// ListTermStarts implements multiraft.TermLister. It omits the terms that ended
// before the last recovery, which can move a snapshot to a later index and term.
func (r *replica) ListTermStarts(snapshotData []byte) (starts []multiraft.TermStart) {
	decoded, err := state.Decode(snapshotData)
	if err != nil || decoded.RecoveryCount != r.log.RecoveryCount {
		return nil
	}
	for _, term := range slices.Backward(decoded.Terms) {
		recoveryCount := partitionrpc.GetRecoveryCount(term.Start)
		starts = append(starts, multiraft.TermStart{Index: uint64(partitionrpc.GetIndex(recoveryCount, term.Start)), Term: term.Number})
		if recoveryCount != r.log.RecoveryCount {
			break
		}
	}
	slices.Reverse(starts)
	return starts
}
