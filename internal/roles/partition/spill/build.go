package spill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/partition/batches"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/state"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// waitForView returns the tombstones under which the batches of cutRange can be decoded.
func (w *Writer) waitForView(ctx context.Context, cutRange *state.Range) (*tombstone.View, error) {
	return w.log.Tombstones.WaitFor(ctx, max(cutRange.Filtered.Sequence, cutRange.Filtered.Rules))
}

// buildSegment durably appends the segment of cutRange to the spill.
func (w *Writer) buildSegment(ctx context.Context, cutRange *state.Range) error {
	view, err := w.waitForView(ctx, cutRange)
	if err != nil {
		return err
	}
	hasLargeLock := false
	acquireLargeLock := func() error {
		err := w.limits.largeBuildLock.Acquire(ctx, 1)
		hasLargeLock = err == nil
		return err
	}
	defer func() {
		if hasLargeLock {
			w.limits.largeBuildLock.Release(1)
		}
	}()
	if slices.ContainsFunc(cutRange.Batches, batches.Logged.IsLarge) {
		if err := acquireLargeLock(); err != nil {
			return err
		}
	}
	pool := w.log.Stores.GetPool()
	builder, addedOffsets := cutRange.Proposed.TakeBuilder(pool)
	defer pool.ReleaseBuilder(builder)
	// The seed of a recovery may have copied a spill that is ahead of its log, for a
	// snapshot that it never installed. The spill has the committed records.
	offsets := cutRange.Offsets
	offsets.After = max(offsets.After, w.Store.Status().Through)
	// Only a seed that was rolled back can have missed link tombstones that have expired. No filter could find their records.
	if isInherited := len(cutRange.Batches) > 0 && partitionrpc.GetRecoveryCount(cutRange.Batches[0].Offset) < w.log.RecoveryCount; isInherited && cutRange.Filtered.Sequence < view.ExpiredLinkSequence() {
		return w.Store.Build(ctx, nil, offsets, cutRange.Filtered, time.Unix(int64(cutRange.ArrivalSeconds), 0), 0)
	}
	var batch batches.Linked
	largeValueBytes := 0
	if cutRange.Proposed != nil {
		largeValueBytes = int(cutRange.Proposed.LargeValueBytes.Load())
	}
	for _, logged := range cutRange.Batches {
		if _, added := addedOffsets[logged.Offset]; added || logged.Offset <= offsets.After {
			continue
		}
		if batch.ProbeLimit = batches.UnlimitedProbes; !hasLargeLock {
			batch.ProbeLimit = batches.GetUsualProbeLimit(logged.MeasurePayload())
		}
		err := logged.Decode(&batch, view, cutRange.Filtered)
		if !hasLargeLock && status.Is(err, status.TooLarge) {
			if batch.ProbeLimit, err = batches.UnlimitedProbes, acquireLargeLock(); err == nil {
				err = logged.Decode(&batch, view, cutRange.Filtered)
			}
		}
		if err != nil {
			return fmt.Errorf("decode the batch at offset %d: %w", logged.Offset, err)
		}
		batch.AddToBuilder(builder, logged.Offset)
		largeValueBytes += build.MeasureLargeValues(batch.Batch.Rows)
	}
	if !hasLargeLock && largeValueBytes > logentry.LargeBatchBytes {
		if err := acquireLargeLock(); err != nil {
			return err
		}
	}
	return w.Store.Build(ctx, builder, offsets, cutRange.Filtered, time.Unix(int64(cutRange.ArrivalSeconds), 0), cutRange.GetArrivalSpan())
}
