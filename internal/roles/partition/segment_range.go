package partition

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// loggedBatch is the encoded rows of one entry.
type loggedBatch struct {
	offset, arrivalSeconds uint64
	payload, droppedLinks  []byte
}

// segmentRange is the batches between two cuts, which become one segment.
type segmentRange struct {
	// These fields change under replica.mutex until the cut, and not after it.
	offsets store.Range
	// filtered is the stamp of the last erasure entry before the range.
	filtered       watermark.Stamp
	batches        []loggedBatch
	payloadBytes   int
	arrivalSeconds uint64
	// isStored is set if a batch lacks its rows, because storage holds the range.
	isStored bool
	// startedAt and cutAt are the times at which this replica applied the first batch and the cut.
	startedAt, cutAt time.Time
	// proposed, unless nil, has the rows of batches that this replica proposed.
	proposed *proposedRows
	// unlistedOffset is that of the last batch that was applied with proposal.hasUnlistedTraces, or 0.
	unlistedOffset uint64
}

// getMemoryBytesLocked requires replica.mutex.
func (s *segmentRange) getMemoryBytesLocked() int64 {
	if s.proposed == nil {
		return int64(s.payloadBytes)
	}
	return int64(s.payloadBytes) + s.proposed.sizeBytes.Load()
}

func newSegmentRange(current state) *segmentRange {
	return &segmentRange{offsets: store.Range{After: current.CutOffset}, filtered: current.Erased, startedAt: time.Now()}
}

func (s *segmentRange) appendBatch(offset uint64, decoded *entry) {
	s.batches = append(s.batches, loggedBatch{offset: offset, arrivalSeconds: decoded.outcome.ArrivalSeconds, payload: decoded.payload, droppedLinks: decoded.droppedLinks})
	s.isStored = s.isStored || decoded.isStored
	s.payloadBytes += len(decoded.payload) + len(decoded.droppedLinks)
	s.arrivalSeconds = max(s.arrivalSeconds, decoded.outcome.ArrivalSeconds)
}

func (l loggedBatch) isLarge() bool { return l.measurePayload() > largeBatchBytes }

// measurePayload returns the decompressed size of the payload of l.
func (l loggedBatch) measurePayload() int {
	if isGzipPayload(l.payload) {
		return MeasureGzip(l.payload[gzipPayloadHeaderBytes:])
	}
	return record.MeasureBatch(l.payload)
}

// decode replaces the content of dst with the rows of l and their link rows. view must cover filtered, the stamp
// of the log at l. The result depends on filtered alone, because discovery reads one copy of a range for all.
func (l *loggedBatch) decode(dst *linkedBatch, view *tombstone.View, filtered watermark.Stamp) error {
	matcher, err := view.MatcherAt(filtered.Rules)
	if err != nil {
		return err
	}
	if len(l.payload) == 0 {
		dst.batch.Reset()
	} else if err := decodePayload(&dst.batch, l.payload); err != nil {
		return err
	}
	// The store checks the inherited tokens, once for each resource and scope.
	if dst.tokenCount, err = matcher.FillLoggedNamings(&dst.batch, &dst.namings, cmp.Or(dst.probeLimit, unlimitedProbes), func(record.SubjectDigest) uint64 { return 0 }); err != nil {
		return err
	}
	// The matcher of an earlier release has missed subjects whose discovery is over.
	erased := view.Truncate(filtered.Sequence)
	dst.namings = slices.DeleteFunc(dst.namings, func(naming record.Naming) (isErased bool) {
		if err == nil {
			_, isErased, err = erased.Lookup(naming.Owner.Digest)
		}
		return isErased
	})
	if err != nil {
		return err
	}
	return dst.fillLinkRows(view.Digester(), l.arrivalSeconds, l.droppedLinks)
}

// buildSegment durably appends the segment of cutRange to the spill.
func (r *replica) buildSegment(ctx context.Context, cutRange *segmentRange) error {
	view, err := r.host.Tombstones.WaitFor(ctx, max(cutRange.filtered.Sequence, cutRange.filtered.Rules))
	if err != nil {
		return err
	}
	hasLargeSlot := false
	acquireLargeSlot := func() error {
		err := r.host.largeBuildSlot.Acquire(ctx, 1)
		hasLargeSlot = err == nil
		return err
	}
	defer func() {
		if hasLargeSlot {
			r.host.largeBuildSlot.Release(1)
		}
	}()
	if slices.ContainsFunc(cutRange.batches, loggedBatch.isLarge) {
		if err := acquireLargeSlot(); err != nil {
			return err
		}
	}
	pool := r.host.Stores.GetPool()
	builder, addedOffsets := cutRange.proposed.takeBuilder(pool)
	defer pool.ReleaseBuilder(builder)
	// The seed of a recovery may have copied a spill that is ahead of its log, for a
	// snapshot that it never installed. The spill has the committed records.
	offsets := cutRange.offsets
	offsets.After = max(offsets.After, r.spill.Status().Through)
	// Only a seed that was rolled back can have missed link tombstones that have expired. No filter could find their records.
	if isInherited := len(cutRange.batches) > 0 && partitionrpc.GetRecoveryCount(cutRange.batches[0].offset) < r.recoveryCount; isInherited && cutRange.filtered.Sequence < view.ExpiredLinkSequence() {
		return r.spill.Build(ctx, nil, offsets, cutRange.filtered, time.Unix(int64(cutRange.arrivalSeconds), 0))
	}
	var batch linkedBatch
	largeValueBytes := 0
	if cutRange.proposed != nil {
		largeValueBytes = int(cutRange.proposed.largeValueBytes.Load())
	}
	for _, logged := range cutRange.batches {
		if _, added := addedOffsets[logged.offset]; added || logged.offset <= offsets.After {
			continue
		}
		if batch.probeLimit = unlimitedProbes; !hasLargeSlot {
			batch.probeLimit = getUsualProbeLimit(logged.measurePayload())
		}
		err := logged.decode(&batch, view, cutRange.filtered)
		if !hasLargeSlot && status.Is(err, status.TooLarge) {
			if batch.probeLimit, err = unlimitedProbes, acquireLargeSlot(); err == nil {
				err = logged.decode(&batch, view, cutRange.filtered)
			}
		}
		if err != nil {
			return fmt.Errorf("decode the batch at offset %d: %w", logged.offset, err)
		}
		batch.addToBuilder(builder, logged.offset)
		largeValueBytes += build.MeasureLargeValues(batch.batch.Rows)
	}
	if !hasLargeSlot && largeValueBytes > largeBatchBytes {
		if err := acquireLargeSlot(); err != nil {
			return err
		}
	}
	return r.spill.Build(ctx, builder, offsets, cutRange.filtered, time.Unix(int64(cutRange.arrivalSeconds), 0))
}
