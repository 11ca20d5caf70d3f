package leader

import (
	"context"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
	"github.com/torvik/tombline/internal/roles/partition/recovery"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

func (l *Leader) newClosedSlotError(id protocol.Digest) error {
	return status.Errorf(status.OutOfRange, "slot %d is not open in partition %d", idempotency.GetSlot(id), l.log.Partition)
}

// checkSecondVoter must precede each response that can lead to a 200. The seed of a recovery commits on its own disk until a second replica has joined.
func (l *Leader) checkSecondVoter() error {
	if l.log.RecoveryCount > 0 {
		if raftStatus := l.log.Group.Status(); raftStatus.IsLeader && len(raftStatus.Voters) < 2 {
			return status.Errorf(status.Unavailable, "partition %d is being recovered and has one log replica, expected at least 2", l.log.Partition)
		}
	}
	return nil
}

// claimID returns the idempotency record of id. If there is none, the caller
// holds the claim on id and must release it. It waits for an attempt in flight.
func (l *Leader) claimID(ctx context.Context, id protocol.Digest) (first idempotency.Record, found bool, err error) {
	if err := l.checkSecondVoter(); err != nil {
		return first, false, err
	}
	if err := l.waitUntilConfirmed(ctx); err != nil {
		return first, false, err
	}
	l.log.Mutex.Lock()
	for {
		if l.hasEnded {
			l.log.Mutex.Unlock()
			return first, false, l.log.NewNotLeaderError()
		}
		released, isInFlight := l.claims[id]
		if !isInFlight {
			break
		}
		if released == nil {
			released = make(chan struct{})
			l.claims[id] = released
		}
		l.log.Mutex.Unlock()
		select {
		case <-released:
		case <-ctx.Done():
			return first, false, status.Errorf(status.Unavailable, "an earlier attempt with this ingest ID is still in progress")
		}
		l.log.Mutex.Lock()
	}
	// The applied set, too: until a range is open, its records may not all be imported.
	if slot := idempotency.GetSlot(id); !l.openSlots.Contains(slot) || !l.log.State.OpenSlots.Contains(slot) {
		l.log.Mutex.Unlock()
		return first, false, l.newClosedSlotError(id)
	}
	first, isUnwritten := l.log.Unwritten.FindRecord(id)
	if isUnwritten && !l.mayBeLost(&first) {
		l.log.Mutex.Unlock()
		return first, true, nil
	}
	if !l.log.Unwritten.IsTableComplete() {
		l.log.Mutex.Unlock()
		return first, false, raftlog.ErrTableIncomplete
	}
	l.claims[id] = nil
	l.log.Mutex.Unlock()

	// A record leaves memory only after the table has it, and the claim keeps new ones out.
	stored, isStored, err := l.table.Stored.Find(ctx, id)
	if found = isStored && !l.mayBeLost(&stored); found || !isUnwritten {
		first = stored
	}
	if !found && err == nil && (isStored || isUnwritten) {
		found, err = recovery.IsKeptByOrigin(ctx, l.log, &first)
	}
	if found || err != nil {
		l.releaseClaim(id)
	}
	return first, found, err
}

func (l *Leader) releaseClaim(id protocol.Digest) {
	l.log.Mutex.Lock()
	defer l.log.Mutex.Unlock()
	l.releaseClaimLocked(id)
}

func (l *Leader) releaseClaimLocked(id protocol.Digest) {
	if released := l.claims[id]; released != nil {
		close(released)
	}
	delete(l.claims, id)
}

// mayBeLost is false for a binding, whose batch is in another log.
func (l *Leader) mayBeLost(first *idempotency.Record) bool {
	return !first.IsBinding() && recovery.MayBeLost(l.log.View.Map(), l.log.Partition, first)
}

func (l *Leader) handleIsKept(ctx context.Context, request *recovery.KeptRequest) (*bool, error) {
	if err := l.checkSecondVoter(); err != nil {
		return nil, err
	}
	if err := l.confirmLeadership(ctx, confirmationInterval); err != nil {
		return nil, err
	}
	l.log.Mutex.Lock()
	err := l.log.CheckSuffixesImported()
	l.log.Mutex.Unlock()
	if err == nil {
		_, err = l.table.Write()
	}
	if err != nil {
		return nil, err
	}
	stored, found, err := l.table.Stored.Find(ctx, request.ID)
	return new(found && stored.Partition == l.log.Partition && stored.Offset == request.Offset && !l.mayBeLost(&stored)), err
}
