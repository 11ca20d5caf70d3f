package store

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// reindexChunkBytes of rows are sorted at a time when subjects are recomputed.
	reindexChunkBytes   = 64 << 20
	reindexPaceRowCount = 256
)

// buildPendingFile writes the rows of builder to a pending file, as Store.Build describes. pace may be nil.
func (c *Chain) buildPendingFile(ctx context.Context, builder *build.Builder, offsets Range, stamp watermark.Stamp, arrival time.Time, arrivalSpan time.Duration, lifetime build.Lifetime, pace *pacer) (d *pendingFile, err error) {
	s := c.set
	var view *tombstone.View
	var result watermark.Stamp
	for d == nil {
		minWatermark := s.MinWatermark()
		if view = s.manager.tombstones.View(); !stamp.Covers(minWatermark) {
			if view, err = s.waitForStamp(ctx, minWatermark); err != nil {
				return nil, err
			}
		}
		if s.partition != nil && s.manager.linkBacklog.IsLimited() {
			// A build cannot wait for space for its derived links, so it leaves the later erasures to a sweep, which can.
			view = view.Truncate(max(stamp.Sequence, minWatermark.Sequence, view.Stamp().Rules, view.ExpiredLinkSequence()))
		}
		if result = view.Stamp(); stamp.Rules >= result.Rules {
			result = result.Max(stamp)
		}
		if d = s.pending.admitFile(result); d == nil && s.MinWatermark() == minWatermark {
			// stamp covers the minimum watermark, but the view has newer rules and an older sequence.
			stamp = stamp.Min(view.Stamp())
		}
	}
	if arrival.IsZero() {
		arrival = s.env.Now()
	}
	metadata := segment.Metadata{Offsets: offsets, Stamp: result, Arrival: arrival.UnixNano(), ArrivalSpan: arrivalSpan}
	err = s.pending.encodeFile(ctx, d, lifetime, pace, metadata, func(writer *build.Writer) error {
		for hasRows := builder != nil; hasRows; {
			err := c.addBuilder(ctx, writer, builder, offsets, stamp, view)
			if hasRows = false; err == nil && builder.Refill != nil {
				hasRows, err = builder.Refill()
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		s.pending.finishFile(d)
		return nil, err
	}
	return d, nil
}

// addBuilder writes the rows of builder, which have stamp, at the stamp of view.
func (c *Chain) addBuilder(ctx context.Context, writer *build.Writer, builder *build.Builder, offsets Range, stamp watermark.Stamp, view *tombstone.View) error {
	isOutdated := stamp.Rules < view.Stamp().Rules
	removals := c.set.newBuilderRecorder(view, builder, isOutdated)
	if isOutdated {
		view = view.LimitToStoredRecords(stamp.Sequence)
		return c.addReindexedRows(ctx, writer, removals, view, offsets, builder.ForEachRow, builder.Pace)
	}
	erased, err := removals.newRemovalPredicate(c.set.limitView(view, offsets), stamp.Sequence, c.findAttempt(offsets))
	if err != nil {
		return err
	}
	return writer.AddBuilder(builder, erased)
}

// waitForStamp returns a view whose stamp covers stamp.
func (s *Set) waitForStamp(ctx context.Context, stamp watermark.Stamp) (*tombstone.View, error) {
	view, err := s.manager.tombstones.WaitFor(ctx, max(stamp.Sequence, stamp.Rules))
	if err == nil && !view.Stamp().Covers(stamp) {
		err = status.Errorf(status.InvalidArgument, "rules version %d is not a rule change of the ledger", stamp.Rules)
	}
	return view, err
}

// addReindexedRows writes the rows of forEachRow that are in offsets and that view
// does not erase, with their subjects and traces under the rules of view. pace is build.Builder.Pace.
func (c *Chain) addReindexedRows(ctx context.Context, writer *build.Writer, removals *removalRecorder, view *tombstone.View, offsets Range, forEachRow func(func(*record.Row) error) error, pace func()) error {
	view = c.set.limitView(view, offsets)
	builder, attempt, offsets := build.NewBuilder(), c.findAttempt(offsets), c.getRowOffsets(offsets)
	builder.Pace = pace
	rows, rowCount := make([]record.Row, 1), 0
	err := forEachRow(func(row *record.Row) error {
		if rowCount++; pace != nil && rowCount%reindexPaceRowCount == 0 {
			pace()
		}
		if !offsets.Contains(row.Position.Offset) {
			return ctx.Err()
		}
		if isErased, err := removals.checkRemovalInResolvedTrace(view, row, attempt); isErased || err != nil {
			return err
		}
		// The memory of row is reused, which Add tolerates between calls only.
		rows[0] = *row
		if builder.Add(rows); builder.SizeBytes() < reindexChunkBytes {
			return ctx.Err()
		}
		defer builder.Reset()
		return writer.AddBuilder(builder, nil)
	})
	if err != nil {
		return err
	}
	return writer.AddBuilder(builder, nil)
}
