package partition

import (
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/store"
)

const (
	// The spill is current while no acknowledged record that it lacks is older than
	// maxUnbuiltAge, and a quorum has confirmed the leader within confirmationInterval.
	maxUnbuiltAge        = 12 * time.Second
	confirmationInterval = 3 * time.Second
	// pollTimeout is how long a poll waits for something new.
	pollTimeout = 2 * time.Second
	// currentSpillTimeout is how long a query waits for a new leader to build its first segment.
	currentSpillTimeout = 2 * time.Second
)

// confirmLeadership fails unless a quorum has followed this leader within the
// last maxAge. A leader that was paused or cut off may not know that it is deposed.
func (r *replica) confirmLeadership(ctx context.Context, maxAge time.Duration) (*leadership, error) {
	l, err := r.getLeadership()
	if err != nil {
		return nil, err
	}
	now := time.Now()
	r.mutex.Lock()
	isConfirmed := now.Sub(l.confirmedAt) < maxAge
	r.mutex.Unlock()
	if isConfirmed {
		return l, nil
	}
	if err := r.group.ReadIndex(ctx); err != nil {
		if ctx.Err() != nil {
			return nil, status.Errorf(status.Unavailable, "partition %d has no quorum: %v", r.partition, err)
		}
		return nil, r.newNotLeaderError()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leadership != l {
		return nil, r.newNotLeaderError()
	}
	if now.After(l.confirmedAt) {
		l.confirmedAt = now
	}
	return l, nil
}

// isSpillCurrentLocked reports whether a spill through spillThrough is current. The caller holds r.mutex.
func (r *replica) isSpillCurrentLocked(l *leadership, spillThrough uint64) bool {
	r.discardBuilt(spillThrough)
	return r.leadership == l && spillThrough >= max(l.inheritedOffset, r.state.Durable) && r.getUnbuiltAgeLocked() < maxUnbuiltAge &&
		time.Since(l.confirmedAt) < confirmationInterval+pollTimeout+time.Second
}

// openSpill returns a snapshot of the spill of the leader, once it is current.
func (r *replica) openSpill(ctx context.Context) (*store.Snapshot, error) {
	l, err := r.confirmLeadership(ctx, confirmationInterval)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, currentSpillTimeout)
	defer cancel()
	if r.changed.WaitUntil(ctx, func() bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return r.isSpillCurrentLocked(l, r.spill.Status().Through)
	}) != nil {
		return nil, status.Errorf(status.Unavailable, "the spill of partition %d is behind its log", r.partition)
	}
	return r.spill.Snapshot(), nil
}

// handlePoll records the progress of a storage replica and describes the spill.
func (r *replica) handlePoll(ctx context.Context, request *partitionrpc.PollRequest) (*partitionrpc.PollResponse, error) {
	l, err := r.confirmLeadership(ctx, confirmationInterval)
	if err != nil {
		return nil, err
	}
	// The offsets of another history are no copy of the records of this one (I4).
	if commonOffset, hasDiverged, err := r.confirmDivergence(ctx, request.History); hasDiverged || err != nil {
		return &partitionrpc.PollResponse{DivergedAfter: &commonOffset}, err
	}
	r.mutex.Lock()
	// A replica that has lost its files reports less, and then no longer counts as a copy.
	if previous, reported := l.storageThrough[request.Epoch]; !reported || request.Through != previous {
		l.storageThrough[request.Epoch] = request.Through
		l.wakeUp()
	}
	r.mutex.Unlock()

	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var response partitionrpc.PollResponse
	// After the timeout, the last response is the answer.
	_ = r.changed.WaitUntil(ctx, func() bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		spillStatus := r.spill.Status()
		response = partitionrpc.PollResponse{
			Start: max(spillStatus.Start, r.state.Durable), Through: max(spillStatus.Through, r.state.Durable),
			Passed: r.findPassedStampLocked(request.Through), Current: r.isSpillCurrentLocked(l, spillStatus.Through), Replicated: r.state.Replicated,
		}
		return !request.Wait || response.Through > request.Through || !request.Passed.Covers(response.Passed) || r.leadership != l
	})
	if response.Through > max(request.Through, request.History.Through) {
		response.Outcomes = r.readOutcomes(request.History.Through, response.Through)
	}
	return &response, nil
}

// findPassedStampLocked returns the stamp of the last erasure entry that precedes
// every record above offset. The caller holds r.mutex.
func (r *replica) findPassedStampLocked(offset uint64) watermark.Stamp {
	for _, erasure := range slices.Backward(r.erasures) {
		if erasure.cutOffset <= offset {
			return erasure.stamp
		}
	}
	return watermark.Stamp{}
}

// flush returns an offset that covers every acknowledged record, once segments reach it.
func (r *replica) flush(ctx context.Context, request *partitionrpc.FlushRequest) (*partitionrpc.FlushResponse, error) {
	l, err := r.confirmLeadership(ctx, 0)
	if err != nil {
		return nil, err
	}
	r.mutex.Lock()
	lastBatchOffset := max(r.getLastBatchOffset(), l.inheritedOffset)
	if len(request.TraceHashes) > 0 && r.uncut != nil && r.uncut.proposed != nil {
		proposed, cutOffset := r.uncut.proposed, max(r.state.CutOffset, l.inheritedOffset, r.uncut.unlistedOffset)
		r.mutex.Unlock()
		if !proposed.namesSubjectInTraces(request.TraceHashes) {
			lastBatchOffset = cutOffset
		}
		r.mutex.Lock()
	}
	isCutDue := l.uncutRowCount > 0 && max(l.cutInterval-time.Since(l.firstUncutAt), 0) < request.MaxCutDelay
	if lastBatchOffset > r.state.CutOffset && !isCutDue {
		l.mustCut = true
		l.wakeUp()
	}
	r.mutex.Unlock()

	var response partitionrpc.FlushResponse
	err = r.changed.WaitUntil(ctx, func() bool {
		response.Offset = r.spill.Status().Through
		return response.Offset >= lastBatchOffset || l.ctx.Err() != nil
	})
	if err == nil && response.Offset < lastBatchOffset {
		err = r.newNotLeaderError()
	}
	return &response, err
}
