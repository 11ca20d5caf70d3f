package partition

import (
	"cmp"
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
)

const (
	// Batches are refused while the oldest record that is in no segment is older
	// than maxAdmissionLag, so that a 200 stays queryable in time.
	maxAdmissionLag = 7 * time.Second
	// These bound the memory of the ranges that wait for the builder and of the uncommitted log.
	maxUnbuiltRangeCount = 3
	maxProposedBytes     = 32 << 20
	// A batch waits up to admissionTimeout for an overload to pass. A refusal would
	// stop its sender for a second, although a build ends within a fraction of that.
	admissionTimeout      = 500 * time.Millisecond
	admissionPollInterval = 10 * time.Millisecond
)

// waitForAdmission refuses a new batch if the partition cannot keep its promises for it.
func (r *replica) waitForAdmission(ctx context.Context, l *leadership, request *AppendRequest, arrivedAt time.Time) (err error) {
	r.mutex.Lock()
	refusal, isOverloaded := r.describeFullFollowerLocked(l), r.isOverloadedLocked(l)
	r.mutex.Unlock()
	// A diverged storage replica drains no spill before it has resent its batches, so those may exceed the quota and use the reserve.
	if request.isResent() {
		if err := r.checkResendSpace(request); err != nil {
			return status.Errorf(status.Unavailable, "partition %d: %v", r.partition, err)
		}
	} else if err := r.host.checkSpace(); err != nil {
		return err
	} else if refusal != "" {
		return status.Errorf(status.Unavailable, "partition %d: %s", r.partition, refusal)
	}
	if !isOverloaded {
		return nil
	}
	waiters, timeout := r.host.selectWaitLimits(request, &r.admissionWaiters, admissionTimeout)
	if !waiters.tryAcquire() {
		return newOverloadedError(r.partition)
	}
	defer func() { waiters.release(status.Is(err, status.Overloaded)) }()
	for r.isOverloaded(l) {
		if l.ctx.Err() != nil {
			return r.newNotLeaderError()
		}
		if time.Since(arrivedAt) > timeout || platform.Sleep(ctx, admissionPollInterval+min(time.Since(arrivedAt), admissionTimeout)/4) != nil {
			return cmp.Or(checkCaller(ctx), newOverloadedError(r.partition))
		}
	}
	return nil
}

// checkCaller fails if the caller of ctx no longer waits for an answer.
func checkCaller(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return status.Errorf(status.Unavailable, "the request ended before its batch was proposed: %v", err)
	}
	return nil
}

// checkProposable fails if r is not the leader or the caller of ctx has gone.
func (r *replica) checkProposable(ctx context.Context) error {
	r.mutex.Lock()
	isLeader := r.leadership != nil
	r.mutex.Unlock()
	if !isLeader {
		return r.newNotLeaderError()
	}
	return checkCaller(ctx)
}

// reserveAsLeader is request.reserveMemory for a batch that is proposable before and after the wait.
func (r *replica) reserveAsLeader(ctx context.Context, request *AppendRequest) (int64, error) {
	if err := r.checkProposable(ctx); err != nil {
		return 0, err
	}
	waiters, timeout := r.host.selectWaitLimits(request, &r.host.memoryWaiters, forwardedWaitTimeout)
	reservedBytes, err := request.reserveMemory(ctx, r.host.forwardedBudget, waiters, timeout)
	if err = cmp.Or(r.checkProposable(ctx), err); err != nil {
		r.host.forwardedBudget.Release(reservedBytes)
		return 0, err
	}
	return reservedBytes, nil
}

// runDecoder calls decode for request if it is still proposable once a core is free. Hundreds
// of runnable decoders would delay the heartbeats of the node beyond their timeouts.
func (r *replica) runDecoder(ctx context.Context, request *AppendRequest, decode func() error) error {
	// Small batches cost little, and a large one must not block all others.
	if bodyBytes := request.getBodyBytes(); bodyBytes <= maxGroupedBodyBytes || bodyBytes > maxGzipBodyBytes {
		return decode()
	}
	if r.host.decoderSlots.Acquire(ctx, 1) != nil {
		return checkCaller(ctx)
	}
	defer r.host.decoderSlots.Release(1)
	if err := r.checkProposable(ctx); err != nil {
		return err
	}
	return decode()
}

func (r *replica) isOverloaded(l *leadership) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isOverloadedLocked(l)
}

func (r *replica) isOverloadedLocked(l *leadership) bool {
	return r.isBacklogged(0) || len(r.unbuilt) > maxUnbuiltRangeCount || r.getUnbuiltAgeLocked() > maxAdmissionLag ||
		l.proposedBytes > maxProposedBytes || l.recoveryCount < r.recoveryCount || l.uncutBodyBytes >= 2*maxRangeBodyBytes
}

// getUnbuiltAgeLocked returns the age of the oldest batch that is in no segment. The caller holds r.mutex.
func (r *replica) getUnbuiltAgeLocked() time.Duration {
	switch {
	case len(r.unbuilt) > 0:
		return time.Since(r.unbuilt[0].startedAt)
	case r.uncut != nil:
		return time.Since(r.uncut.startedAt)
	}
	return 0
}

// DescribeRefusal returns why the node has no room for a batch, or "" if it has.
func (h *Host) DescribeRefusal() string {
	if err := h.checkSpace(); err != nil {
		return status.FromError(err).Message
	}
	return ""
}
