package leader

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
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

// isSpillCurrentLocked reports whether a spill through spillThrough is current.
func (l *Leader) isSpillCurrentLocked(spillThrough uint64) bool {
	l.spill.DiscardBuiltLocked(spillThrough)
	return !l.hasEnded && spillThrough >= max(l.inheritedOffset, l.log.State.Durable) && l.log.GetUnbuiltAge(time.Now()) < maxUnbuiltAge &&
		time.Since(l.confirmedAt) < confirmationInterval+pollTimeout+time.Second
}

// OpenSpill returns a snapshot of the spill of the leader, once it is current.
func (l *Leader) OpenSpill(ctx context.Context) (*store.Snapshot, error) {
	if err := l.confirmLeadership(ctx, confirmationInterval); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, currentSpillTimeout)
	defer cancel()
	if l.log.Changed.WaitUntil(ctx, func() bool {
		l.log.Mutex.Lock()
		defer l.log.Mutex.Unlock()
		return l.isSpillCurrentLocked(l.spill.Store.Status().Through)
	}) != nil {
		return nil, status.Errorf(status.Unavailable, "the spill of partition %d is behind its log", l.log.Partition)
	}
	return l.spill.Store.Snapshot(), nil
}

// OpenSpillThrough is OpenSpill for a reader that needs no offset above through. It succeeds while later builds lag.
func (l *Leader) OpenSpillThrough(ctx context.Context, through uint64) (*store.Snapshot, error) {
	if l.spill.Store.Status().Through < through {
		return l.OpenSpill(ctx)
	}
	if err := l.confirmLeadership(ctx, confirmationInterval); err != nil {
		return nil, err
	}
	return l.spill.Store.Snapshot(), nil
}

// handleFlush returns an offset that covers every acknowledged record, once segments reach it.
func (l *Leader) handleFlush(ctx context.Context, request *partitionrpc.FlushRequest) (*partitionrpc.FlushResponse, error) {
	if err := l.confirmLeadership(ctx, 0); err != nil {
		return nil, err
	}
	l.log.Mutex.Lock()
	lastBatchOffset := max(l.log.GetLastBatchOffset(), l.inheritedOffset)
	if len(request.TraceHashes) > 0 && l.log.Uncut != nil && l.log.Uncut.Proposed != nil {
		proposed, cutOffset := l.log.Uncut.Proposed, max(l.log.State.CutOffset, l.inheritedOffset, l.log.Uncut.UnlistedOffset)
		l.log.Mutex.Unlock()
		if !proposed.NamesSubjectInTraces(request.TraceHashes) {
			lastBatchOffset = cutOffset
		}
		l.log.Mutex.Lock()
	}
	isCutDue := l.uncutRowCount > 0 && max(l.cutInterval-time.Since(l.firstUncutAt), 0) < request.MaxCutDelay
	if lastBatchOffset > l.log.State.CutOffset && !isCutDue {
		l.mustCut = true
		l.wakeUp()
	}
	l.log.Mutex.Unlock()

	var response partitionrpc.FlushResponse
	err := l.log.Changed.WaitUntil(ctx, func() bool {
		response.Offset = l.spill.Store.Status().Through
		return response.Offset >= lastBatchOffset || l.ctx.Err() != nil
	})
	if err == nil && response.Offset < lastBatchOffset {
		err = l.log.NewNotLeaderError()
	}
	return &response, err
}

func (l *Leader) waitForErasure(ctx context.Context, request *partitionrpc.WaitForErasureRequest) (*partitionrpc.WaitForErasureResponse, error) {
	if err := l.confirmLeadership(ctx, 0); err != nil {
		return nil, err
	}
	var response *partitionrpc.WaitForErasureResponse
	var isBuilt bool
	if l.log.Changed.WaitUntil(ctx, func() bool {
		l.log.Mutex.Lock()
		defer l.log.Mutex.Unlock()
		if response == nil && l.log.State.Erased.Sequence >= request.Sequence {
			response = &partitionrpc.WaitForErasureResponse{Offset: l.log.State.CutOffset}
		}
		isBuilt = response != nil && max(l.spill.Store.Status().Through, l.log.State.Durable) >= response.Offset
		return isBuilt || l.hasEnded
	}) != nil {
		return nil, status.Errorf(status.Unavailable, "partition %d has no segment through erasure entry %d yet", l.log.Partition, request.Sequence)
	}
	if !isBuilt {
		return nil, l.log.NewNotLeaderError()
	}
	return response, nil
}

func (l *Leader) handleDropCount(ctx context.Context, request *partitionrpc.DropCountRequest) (*partitionrpc.DropCountResponse, error) {
	if err := l.confirmLeadership(ctx, 0); err != nil {
		return nil, err
	}
	l.log.Mutex.Lock()
	err := l.log.CheckSuffixesImported()
	l.log.Mutex.Unlock()
	if err != nil {
		return nil, err
	}
	view, err := l.log.Tombstones.WaitFor(ctx, request.Head)
	if err != nil {
		return nil, err
	}
	totals, err := l.table.ReadDropTotals(request.Sequence)
	response := &partitionrpc.DropCountResponse{}
	for _, total := range totals {
		id := tombstone.ServiceID(total.Service)
		response.Services = append(response.Services, partitionrpc.ServiceDrops{ID: id, Name: view.FindServiceName(id), Count: total.Count, LastSeconds: total.Seconds})
	}
	return response, err
}

func (l *Leader) handleHistory(ctx context.Context, _ *cluster.PartitionID) (*partitionrpc.History, error) {
	err := l.confirmLeadership(ctx, 0)
	return new(l.log.ReadHistory()), err
}
