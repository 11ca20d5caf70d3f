package leader

import (
	"context"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

// handlePoll records the progress of a storage replica and describes the spill.
func (l *Leader) handlePoll(ctx context.Context, request *partitionrpc.PollRequest) (*partitionrpc.PollResponse, error) {
	if err := l.confirmLeadership(ctx, confirmationInterval); err != nil {
		return nil, err
	}
	// The offsets of another history are no copy of the records of this one (I4).
	if commonOffset, hasDiverged, err := l.confirmDivergence(ctx, request.History); hasDiverged || err != nil {
		return &partitionrpc.PollResponse{DivergedAfter: &commonOffset}, err
	}
	l.log.Mutex.Lock()
	// A replica that has lost its files reports less, and then no longer counts as a copy.
	if previous, reported := l.storageThrough[request.Epoch]; !reported || request.Through != previous {
		l.storageThrough[request.Epoch] = request.Through
		l.wakeUp()
	}
	l.log.Mutex.Unlock()

	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var response partitionrpc.PollResponse
	// After the timeout, the last response is returned.
	_ = l.log.Changed.WaitUntil(ctx, func() bool {
		l.log.Mutex.Lock()
		defer l.log.Mutex.Unlock()
		spillStatus := l.spill.Store.Status()
		response = partitionrpc.PollResponse{
			Start: max(spillStatus.Start, l.log.State.Durable), Through: max(spillStatus.Through, l.log.State.Durable),
			Passed: l.log.FindPassedStamp(request.Through), Current: l.isSpillCurrentLocked(spillStatus.Through), Replicated: l.log.State.Replicated,
		}
		return !request.Wait || response.Through > request.Through || !request.Passed.Covers(response.Passed) || l.hasEnded
	})
	if !request.OmitsOutcomes && response.Through > max(request.Through, request.History.Through) {
		response.Outcomes = l.table.ReadOutcomes(request.History.Through, response.Through)
	}
	return &response, nil
}

func (l *Leader) findDivergence(stored partitionrpc.History) (commonOffset logpos.Offset, hasDiverged bool) {
	l.log.Mutex.Lock()
	defer l.log.Mutex.Unlock()
	return l.log.FindDivergence(stored)
}

// confirmDivergence is FindDivergence, unless a later leader has written stored.
func (l *Leader) confirmDivergence(ctx context.Context, stored partitionrpc.History) (commonOffset logpos.Offset, hasDiverged bool, err error) {
	if _, hasDiverged = l.findDivergence(stored); !hasDiverged {
		return 0, false, nil
	}
	if err := l.confirmLeadership(ctx, 0); err != nil {
		return 0, false, err
	}
	commonOffset, hasDiverged = l.findDivergence(stored)
	return commonOffset, hasDiverged, nil
}
