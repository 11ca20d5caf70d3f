package leader

import (
	"cmp"
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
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
func (l *Leader) waitForAdmission(ctx context.Context, request *protocol.AppendRequest, resend *protocol.ResendRequest, arrivedAt time.Time) (err error) {
	l.log.Mutex.Lock()
	refusal, isOverloaded := l.describeFullFollowerLocked(), l.isOverloadedLocked()
	l.log.Mutex.Unlock()
	// A diverged storage replica drains no spill before it has resent its batches, so those may exceed the quota and use the reserve.
	if resend != nil {
		if err := l.spill.CheckResendSpace(resend); err != nil {
			return status.Errorf(status.Unavailable, "partition %d: %v", l.log.Partition, err)
		}
	} else if err := l.node.Limits.CheckSpace(); err != nil {
		return err
	} else if refusal != "" {
		return status.Errorf(status.Unavailable, "partition %d: %s", l.log.Partition, refusal)
	}
	if !isOverloaded {
		return nil
	}
	waiters, timeout := l.node.selectWaitLimits(request, &l.admissionWaiters, admissionTimeout)
	if !waiters.tryAcquire() {
		return protocol.NewOverloadedError(l.log.Partition)
	}
	defer func() { waiters.release(status.Is(err, status.Overloaded)) }()
	for l.isOverloaded() {
		if l.ctx.Err() != nil {
			return l.log.NewNotLeaderError()
		}
		if time.Since(arrivedAt) > timeout || platform.Sleep(ctx, admissionPollInterval+min(time.Since(arrivedAt), admissionTimeout)/4) != nil {
			return cmp.Or(checkCaller(ctx), protocol.NewOverloadedError(l.log.Partition))
		}
	}
	return nil
}

func (l *Leader) isOverloaded() bool {
	l.log.Mutex.Lock()
	defer l.log.Mutex.Unlock()
	return l.isOverloadedLocked()
}

func (l *Leader) isOverloadedLocked() bool {
	return l.spill.IsBacklogged(0) || len(l.log.Unbuilt) > maxUnbuiltRangeCount || l.log.GetUnbuiltAge(time.Now()) > maxAdmissionLag ||
		l.proposedBytes > maxProposedBytes || l.recoveryCount < l.log.RecoveryCount || l.uncutBodyBytes >= 2*maxRangeBodyBytes
}

// checkCaller fails if the caller of ctx no longer waits for a response.
func checkCaller(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return status.Errorf(status.Unavailable, "the request ended before its batch was proposed: %v", err)
	}
	return nil
}

// checkProposable fails if the term has ended or the caller of ctx has gone.
func (l *Leader) checkProposable(ctx context.Context) error {
	l.log.Mutex.Lock()
	hasEnded := l.hasEnded
	l.log.Mutex.Unlock()
	if hasEnded {
		return l.log.NewNotLeaderError()
	}
	return checkCaller(ctx)
}

// runDecoder calls decode for request if it is still proposable once a core is free. Hundreds
// of runnable decoders would delay the heartbeats of the node beyond their timeouts.
func (l *Leader) runDecoder(ctx context.Context, request *protocol.AppendRequest, decode func() error) error {
	// Small batches cost little, and a large one must not block all others.
	if bodyBytes := request.GetBodyBytes(); bodyBytes <= protocol.MaxGroupedBodyBytes || bodyBytes > logentry.MaxGzipBodyBytes {
		return decode()
	}
	if l.node.decoderSemaphore.Acquire(ctx, 1) != nil {
		return checkCaller(ctx)
	}
	defer l.node.decoderSemaphore.Release(1)
	if err := l.checkProposable(ctx); err != nil {
		return err
	}
	return decode()
}
