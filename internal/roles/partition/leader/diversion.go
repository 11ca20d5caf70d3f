package leader

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

// An arrival logs a binding again that is older than maxBindingAgeSeconds, because the target may
// store the batch only now. So the binding outlives the record of the target.
const maxBindingAgeSeconds = idempotency.BindingMarginSeconds / 2

// measureQueueDelay returns protocol.AppendResponse.QueueDelay for the caller with callerHash.
func (l *Leader) measureQueueDelay(callerHash uint32) time.Duration {
	delay, _ := l.node.cores.GetWaitState(callerHash)
	if measure := l.log.Env.MeasureRunQueueDelay; measure != nil {
		delay = max(delay, measure())
	}
	l.log.Mutex.Lock()
	defer l.log.Mutex.Unlock()
	if l.isHalfLoadedLocked() || l.isOverloadedLocked() {
		delay = max(delay, protocol.BackloggedQueueDelay)
	}
	return delay
}

// reportQueueDelay is measureQueueDelay for a response.
func (l *Leader) reportQueueDelay(callerHash uint32) time.Duration {
	if !cluster.DiversionGate.IsOpen(l.log.View.Map().ClusterVersion) {
		return 0
	}
	delay := l.measureQueueDelay(callerHash)
	l.node.metrics.queueDelay.Observe(delay.Seconds())
	return delay
}

// FindTarget returns an open slot of the partition with its queue delay, or nil if it refuses batches.
func (l *Leader) FindTarget() *protocol.Target {
	if !l.hasConfirmedBindings() || l.node.Limits.CheckSpace() != nil || l.checkSecondVoter() != nil {
		return nil
	}
	delay := l.measureQueueDelay(0)
	l.log.Mutex.Lock()
	defer l.log.Mutex.Unlock()
	if len(l.openSlots) == 0 || l.describeFullFollowerLocked() != "" {
		return nil
	}
	slots := l.openSlots[rand.IntN(len(l.openSlots))]
	return &protocol.Target{Slot: slots.First + cluster.Slot(rand.IntN(int(slots.Last-slots.First)+1)), QueueDelay: delay}
}

// canBind is false while a recovery could store an attempt that a deposed leader has logged. Nothing
// would then tell that the target has stored the batch too, or has refused its payload.
func (l *Leader) canBind() bool {
	if !l.isTermRecoverable.Load() && l.getRecoverableOffset() >= l.termStartOffset {
		l.isTermRecoverable.Store(true)
	}
	return l.isTermRecoverable.Load() && l.node.Limits.CheckSpace() == nil
}

// mustDivert decides about a request with an unused ID.
func (l *Leader) mustDivert(request *protocol.AppendRequest) bool {
	return request.Target != nil && rand.Float64() < request.Target.ComputeDivertedShare(l.measureQueueDelay(request.CallerHash)) && l.canBind()
}

// isUnused reports whether claimID has found no record, not even one whose rows a recovery has lost. That one stays the winner of its ID.
func (a *appendAttempt) isUnused() bool { return a.isClaimed && a.record.ID != a.request.ID }

// proposeBinding makes a.record a new binding to targetSlot. It needs no admission.
func (a *appendAttempt) proposeBinding(targetSlot cluster.Slot) (err error) {
	defer a.releaseClaim()
	l, id := a.leader, a.request.ID
	if targetSlot == idempotency.GetSlot(id) {
		return status.Errorf(status.Unavailable, "the target slot %d is that of the ingest ID", targetSlot)
	}
	a.record = idempotency.NewBinding(id, targetSlot, l.log.GetArrivalSeconds())
	data := logentry.AppendBatchHeader(nil, &a.record, true, nil, nil, 0)
	l.log.Mutex.Lock()
	defer l.log.Mutex.Unlock()
	if !l.openSlots.Contains(idempotency.GetSlot(id)) {
		return l.newClosedSlotError(id)
	}
	if a.proposed, err = l.proposeLocked(data); err == nil {
		a.proposed.claimedID, a.proposed.hasClaim, a.isClaimed = id, a.isClaimed, false
	}
	return err
}

// renewBindingIfOld takes the binding that claimID has found.
func (a *appendAttempt) renewBindingIfOld() error {
	if a.record.ArrivalSeconds+maxBindingAgeSeconds >= a.leader.log.GetArrivalSeconds() {
		return nil
	}
	return a.proposeBinding(a.record.Diversion.OtherSlot)
}

// finishBinding returns the response with the binding a.record, once that is committed. A caller may repeat the request after any error.
func (a *appendAttempt) finishBinding(ctx context.Context) (protocol.AppendResponse, error) {
	l := a.leader
	if a.proposed != nil {
		if err := l.waitForProposal(ctx, a.proposed); err != nil {
			return protocol.AppendResponse{}, status.FromError(err)
		}
		l.node.metrics.bindings.Inc()
	}
	return l.newBindingResponse(&a.record), nil
}

func (l *Leader) newBindingResponse(binding *idempotency.Record) protocol.AppendResponse {
	return protocol.AppendResponse{Binding: &protocol.Binding{
		OriginalSlot: idempotency.GetSlot(binding.ID), TargetSlot: binding.Diversion.OtherSlot, Owner: l.log.Partition, RecoveryCount: l.log.RecoveryCount,
	}}
}

func (l *Leader) handleBind(ctx context.Context, request *protocol.BindRequest) (*protocol.AppendResponse, error) {
	a := appendAttempt{leader: l, request: &protocol.AppendRequest{ID: request.ID}}
	err := a.claimID(ctx)
	switch {
	case err != nil:
	case a.record.IsBinding():
		err = a.renewBindingIfOld()
	case a.isUnused() && (request.IsResent || l.canBind()):
		err = a.proposeBinding(request.TargetSlot)
	}
	a.releaseClaim()
	var response protocol.AppendResponse
	proposedAt := time.Now()
	if err == nil && a.record.IsBinding() {
		response, err = a.finishBinding(ctx)
	}
	if err != nil {
		return nil, err
	}
	response.QueueDelay, response.IsCongested, response.CommitWait = l.reportQueueDelay(0), l.credits.isCongested(), time.Since(proposedAt)
	return &response, nil
}
