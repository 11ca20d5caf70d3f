package spill

import (
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partition/batches"
	"github.com/torvik/tombline/internal/roles/partition/state"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

// A search for late links needs only the link rows of the ranges that a leader has inherited. So the leader decodes all
// of them before it builds the first. The builds take over the decoded rows, so no batch is decoded twice.

const (
	// inheritedCopyInterval separates the requests for a segment that the former leader has not built yet. A node with a free core needs no second one.
	inheritedCopyInterval = time.Second
	// Between starved nodes a copy can take longer than segmentCopyTimeout, and the build six times as long.
	inheritedCopyTimeout = 2 * segmentCopyTimeout
)

// copyInheritedSegment is copySegment from the leader that has handed over to this one, if cutRange is the oldest
// unbuilt range and inherited. That leader had the same log, and finishes the build that it has started.
func (w *Writer) copyInheritedSegment(cutRange *state.Range) bool {
	w.log.Mutex.Lock()
	isInherited := w.log.IsLeader && cutRange.Offsets.Through <= w.inheritedOffset && len(w.log.Unbuilt) > 0 && w.log.Unbuilt[0] == cutRange
	w.log.Mutex.Unlock()
	if !isInherited || time.Since(w.inheritedCopyFailedAt) < inheritedCopyInterval {
		return false
	}
	isCopied := w.copySegment(transport.WithFailover(w.log.Context), cutRange, w.log.Group.GetHandoverSource(), uint64(w.log.Epoch), inheritedCopyTimeout)
	if !isCopied {
		w.inheritedCopyFailedAt = time.Now()
	}
	return isCopied
}

// selectInheritedRangeLocked returns the next range for listRange, or nil. The newest is first, because storage may report the oldest.
func (w *Writer) selectInheritedRangeLocked() *state.Range {
	for _, cutRange := range slices.Backward(w.log.Unbuilt) {
		switch {
		case !w.log.IsLeader || cutRange.Listing == state.ListingFailed:
			return nil
		case cutRange.Offsets.After < w.inheritedOffset && cutRange.Listing == state.NotListed:
			return cutRange
		}
	}
	return nil
}

// listRange replaces cutRange.Proposed with the rows of all its batches, or of the first ones, and sets cutRange.Listing.
func (w *Writer) listRange(ctx context.Context, cutRange *state.Range) {
	pool, rows, listing := w.log.Stores.GetPool(), new(batches.ProposedRows), state.ListingFailed
	if w.addLoggedBatches(ctx, cutRange, rows) {
		listing = state.Listed
	}
	w.log.Mutex.Lock()
	replaced := cutRange.Proposed
	cutRange.Proposed, cutRange.Listing = rows, listing
	w.MeasureUnbuiltLocked()
	w.log.Mutex.Unlock()
	w.log.Changed.Notify()
	if replaced != nil {
		builder, _ := replaced.TakeBuilder(pool)
		pool.ReleaseBuilder(builder)
	}
}

// addLoggedBatches reports whether it has added all batches of cutRange to rows. It leaves to buildSegment
// whatever precedes a recovery, needs much memory or cannot be decoded. It also stops once the spill has a copy of cutRange.
func (w *Writer) addLoggedBatches(ctx context.Context, cutRange *state.Range, rows *batches.ProposedRows) bool {
	if cutRange.IsStored || partitionrpc.GetRecoveryCount(cutRange.Offsets.After) != w.log.RecoveryCount || cutRange.Offsets.After < w.Store.Status().Through {
		return false
	}
	view, err := w.waitForView(ctx, cutRange)
	if err != nil {
		return false
	}
	var batch batches.Linked
	for _, logged := range cutRange.Batches {
		if w.copyInheritedSegment(cutRange) {
			return false
		}
		if logged.IsLarge() || w.limits.GetUnbuiltBytes()+rows.SizeBytes.Load() > maxHostUnbuiltBytes/2 || platform.IsMemoryLow() || ctx.Err() != nil {
			return false
		}
		if batch.ProbeLimit = batches.GetUsualProbeLimit(logged.MeasurePayload()); logged.Decode(&batch, view, cutRange.Filtered) != nil {
			return false
		}
		rows.AddBatch(w.log.Stores.GetPool(), &batches.ProposedEntry{Offset: logged.Offset}, &batch)
	}
	return true
}
