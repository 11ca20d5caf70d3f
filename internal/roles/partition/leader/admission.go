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
	// A batch waits up to admissionTimeout for an overload to pass. A refused one is sent again.
	admissionTimeout      = 500 * time.Millisecond
	admissionPollInterval = 10 * time.Millisecond
)

// waitForAdmission refuses a new batch if the partition cannot keep its promises for it.
func (l *Leader) waitForAdmission(ctx context.Context, request *protocol.AppendRequest, resend *protocol.ResendRequest, arrivedAt time.Time) error {
	l.log.Mutex.Lock()
	refusal, isOverloaded := l.describeFullFollowerLocked(), l.mustWaitLocked(request)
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
	timeout := l.node.selectTimeout(request, admissionTimeout)
	for l.mustWait(request) {
		if l.ctx.Err() != nil {
			return l.log.NewNotLeaderError()
		}
		if time.Since(arrivedAt) > timeout || platform.Sleep(ctx, admissionPollInterval+min(time.Since(arrivedAt), admissionTimeout)/4) != nil {
			return cmp.Or(checkCaller(ctx), l.node.refuseBatch(request))
		}
	}
	return nil
}

// checkLinkSpace refuses the pending markers of a sender while a node has no space for their link tombstones.
// It precedes the proposal, because discovery appends a link tombstone for every marker in the log.
func (a *appendAttempt) checkLinkSpace() error {
	l := a.leader
	if a.pendingMarkers == "" || a.resend != nil || l.node.GetNodeAtLinkLimit == nil {
		return nil
	}
	if id := l.node.GetNodeAtLinkLimit(); id != 0 {
		return status.Errorf(status.Unavailable, "the batch names an erased subject in a new trace, and link tombstones have used their share of the disk reserve of %s; send it again",
			l.log.View.Map().GetNodeName(id))
	}
	return nil
}

func (l *Leader) mustWait(request *protocol.AppendRequest) bool {
	l.log.Mutex.Lock()
	defer l.log.Mutex.Unlock()
	return l.mustWaitLocked(request)
}

// mustWaitLocked leaves the second half of each backlog limit to the callers below their share, so that no flood makes them wait for a build.
func (l *Leader) mustWaitLocked(request *protocol.AppendRequest) bool {
	return l.isHalfLoadedLocked() && l.node.cores.MustYield(request.CallerHash) || l.isOverloadedLocked()
}

// isHalfLoadedLocked is false unless the builder or the followers have work, so a wait leaves neither idle.
func (l *Leader) isHalfLoadedLocked() bool {
	return l.proposedBytes > maxProposedBytes/2 || len(l.log.Unbuilt) > maxUnbuiltRangeCount/2 || l.spill.IsHalfBacklogged() ||
		len(l.log.Unbuilt) > 0 && l.log.GetUnbuiltAge(time.Now()) > maxAdmissionLag*2/3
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

// acquireCore returns nil if the batch is still proposable once a core is free. Hundreds of runnable
// batches would delay the heartbeats of the node beyond their timeouts, and the batches of other callers.
func (a *appendAttempt) acquireCore(ctx context.Context) error {
	cores, caller, bodyBytes := a.leader.node.cores, a.request.CallerHash, a.request.GetBodyBytes()
	// Small batches cost little, and a large one must not block all others.
	if bodyBytes <= protocol.MaxGroupedBodyBytes || bodyBytes > logentry.MaxGzipBodyBytes {
		cores.Charge(caller, protocol.ComputeCost(bodyBytes))
		return nil
	}
	if cores.Acquire(ctx, caller, 1, protocol.ComputeCost(bodyBytes)) != nil {
		return checkCaller(ctx)
	}
	a.hasCore = true
	return a.leader.checkProposable(ctx)
}

// releaseCore must precede every wait of the attempt.
func (a *appendAttempt) releaseCore() {
	if a.hasCore {
		a.hasCore = false
		a.leader.node.cores.Release(a.request.CallerHash, 1)
	}
}
