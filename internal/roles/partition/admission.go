package partition

import (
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
func (r *replica) waitForAdmission(ctx context.Context, l *leadership, arrivedAt time.Time) error {
	if err := r.host.checkSpace(); err != nil {
		return err
	}
	for r.isOverloaded(l) {
		if l.ctx.Err() != nil {
			return r.newNotLeaderError()
		}
		if time.Since(arrivedAt) > admissionTimeout || platform.Sleep(ctx, admissionPollInterval+time.Since(arrivedAt)/4) != nil {
			return status.Errorf(status.Unavailable, "partition %d is overloaded", r.partition)
		}
	}
	return nil
}

func (r *replica) isOverloaded(l *leadership) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isBacklogged(0) || len(r.unbuilt) > maxUnbuiltRangeCount || r.getUnbuiltAgeLocked() > maxAdmissionLag ||
		l.proposedBytes > maxProposedBytes || l.recoveryCount < r.recoveryCount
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
