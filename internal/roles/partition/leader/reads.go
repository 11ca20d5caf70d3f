package leader

import (
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/batches"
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
	// Queries repeat that wait for maxBuildDelay after the start of the term, or after the builds have passed maxUnbuiltAge.
	maxBuildDelay = 18 * time.Second
	// A search waits up to listingTimeout for the link rows of an applied entry, and then for its segment.
	listingTimeout      = time.Second
	listingPollInterval = 2 * time.Millisecond
)

// isSpillCurrentLocked reports whether a spill through spillThrough is current.
func (l *Leader) isSpillCurrentLocked(spillThrough logpos.Offset) bool {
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
	var isCurrent bool
	if l.log.Changed.WaitUntil(ctx, func() bool {
		l.log.Mutex.Lock()
		defer l.log.Mutex.Unlock()
		isCurrent = l.isSpillCurrentLocked(l.spill.Store.Status().Through)
		return isCurrent || l.hasEnded
	}) != nil || !isCurrent {
		return nil, l.newSpillLagError()
	}
	return l.spill.Store.Snapshot(), nil
}

// newSpillLagError has status.Overloaded while the builds are only slow, so that a reader tries again. Later ones may be stuck.
func (l *Leader) newSpillLagError() error {
	l.log.Mutex.Lock()
	defer l.log.Mutex.Unlock()
	code := status.Unavailable
	// After a handover, those builds start again on the next leader.
	if age := l.log.GetUnbuiltAge(time.Now()); l.hasEnded || time.Since(l.startedAt) < maxBuildDelay || age >= maxUnbuiltAge && age < maxUnbuiltAge+maxBuildDelay {
		code = status.Overloaded
	}
	return status.Errorf(code, "the spill of partition %d is behind its log", l.log.Partition)
}

// OpenSpillThrough is OpenSpill for a reader that needs no offset above through. It succeeds while later builds lag.
func (l *Leader) OpenSpillThrough(ctx context.Context, through logpos.Offset) (*store.Snapshot, error) {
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
		proposed, cutOffset := l.log.Uncut.Proposed, max(l.log.State.CutOffset, l.inheritedOffset, batches.FindUnlistedOffset(l.log.Uncut.Unlisted))
		l.log.Mutex.Unlock()
		if rows, _ := proposed.FindLinkRows(request.TraceHashes); len(rows) == 0 {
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
	offset, err := l.waitForSegments(ctx, lastBatchOffset)
	return &partitionrpc.FlushResponse{Offset: offset}, err
}

// waitForSegments returns the end of the spill once that has reached minOffset.
func (l *Leader) waitForSegments(ctx context.Context, minOffset logpos.Offset) (offset logpos.Offset, err error) {
	err = l.log.Changed.WaitUntil(ctx, func() bool {
		offset = l.spill.Store.Status().Through
		return offset >= minOffset || l.ctx.Err() != nil
	})
	if err == nil && offset < minOffset {
		err = l.log.NewNotLeaderError()
	}
	return offset, err
}

// OpenUnstoredLinks returns a snapshot of the spill, and the link rows with one of the sorted traceHashes of every
// acknowledged batch after it. It waits for a build only if a batch has no link rows in memory, or precedes a rule change.
func (l *Leader) OpenUnstoredLinks(ctx context.Context, traceHashes []uint64) (unbuiltRows []record.Row, spill *store.Snapshot, err error) {
	if err := l.confirmLeadership(ctx, 0); err != nil {
		return nil, nil, err
	}
	if err := l.log.Changed.WaitUntil(ctx, l.hasInheritedLinks); err != nil {
		return nil, nil, err
	}
	l.log.Mutex.Lock()
	var unbuilt []*batches.ProposedRows
	var unlisted []*batches.ProposedEntry
	minOffset := max(l.log.SkipListedRanges(l.inheritedOffset), l.log.State.Durable)
	for _, batchRange := range append(slices.Clip(l.log.Unbuilt), l.log.Uncut) {
		if batchRange == nil {
			continue
		}
		unbuilt, unlisted = append(unbuilt, batchRange.Proposed), append(unlisted, batchRange.Unlisted...)
		// Only the records show which subjects they name under the current rules.
		if batchRange.Filtered.Rules < l.log.State.Erased.Rules {
			minOffset = max(minOffset, batchRange.Offsets.Through)
		}
	}
	l.log.Mutex.Unlock()
	minOffset = max(minOffset, l.waitForListing(ctx, unlisted))
	l.log.Mutex.Lock()
	if minOffset > l.log.State.CutOffset {
		l.mustCut = true
		l.wakeUp()
	}
	l.log.Mutex.Unlock()
	for _, proposed := range unbuilt {
		rows, entries := proposed.FindLinkRows(traceHashes)
		l.log.Mutex.Lock()
		for index, entry := range entries {
			// The values of a batch that never commits must not make a trace shared.
			if entry.Offset != 0 {
				unbuiltRows = append(unbuiltRows, rows[index])
			}
		}
		l.log.Mutex.Unlock()
	}
	if _, err := l.waitForSegments(ctx, minOffset); err != nil {
		return nil, nil, err
	}
	return unbuiltRows, l.spill.Store.Snapshot(), nil
}

// hasInheritedLinks reports whether the link rows of earlier terms are in memory or in segments, or the term has ended.
func (l *Leader) hasInheritedLinks() bool {
	l.log.Mutex.Lock()
	defer l.log.Mutex.Unlock()
	return l.log.SkipListedRanges(l.inheritedOffset) <= l.spill.Store.Status().Through || l.hasEnded
}

// waitForListing returns batches.FindUnlistedOffset of entries, after a short wait for that to be 0. An attempt lists its
// link rows after its proposal, and on a busy core the entry can be applied first. A cut and a build would take far longer.
func (l *Leader) waitForListing(ctx context.Context, entries []*batches.ProposedEntry) logpos.Offset {
	for startedAt := time.Now(); ; {
		offset := batches.FindUnlistedOffset(entries)
		if offset <= l.spill.Store.Status().Through || time.Since(startedAt) > listingTimeout || platform.Sleep(ctx, listingPollInterval) != nil {
			return offset
		}
	}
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
