package store

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// A sweep ends at a weight of minSweepWeight. While more is waiting, that weight grows by up to
	// maxSweepGrowthFactor until a sweep takes targetSweepTime. It never shrinks below, because each sweep has
	// a fixed cost. Only sweeps of thousands of erasures find several in a block, whose indexes they share.
	minSweepWeight       = 128
	maxSweepGrowthFactor = 16
	targetSweepTime      = 20 * time.Minute
	// A busy node sweeps a set of up to maxSinglePassBytes for a whole burst at once. Each shorter sweep
	// would replace most of its pages too, and reads would mask each of those again.
	maxSinglePassBytes = 2 << 30
	// A new file that lacks minSharedLinkCount link tombstones has a candidate in most pages anyway, so it shares the list of the oldest file.
	minSharedLinkCount = 1 << 16
)

// sweepProgress belongs to the scrub task.
type sweepProgress struct {
	// The task takes no newer view than view during pause.
	view  *tombstone.View
	pause sweepPause
	// weight is that of the next sweep, unless it is below minSweepWeight.
	weight int
	// deferredStamp is that of the tombstones at the start of the last sweep, if that has ended with ErrLinkBacklogFull.
	deferredStamp watermark.Stamp
	// burstEnd is nil, or the end of the pacedBurstTime of the current backlog. Every sweep reads it.
	burstEnd atomic.Pointer[time.Time]
	// stepCount is the result of CountSweepSteps. Every sweep adds to it.
	stepCount atomic.Uint64
}

// recordBacklog follows the number of erasures that the set lacks. One backlog is paced once, however long it lasts.
func (p *sweepProgress) recordBacklog(erasureCount int) {
	if end := p.burstEnd.Load(); end == nil && erasureCount >= minBurstErasureCount {
		p.burstEnd.Store(new(time.Now().Add(pacedBurstTime)))
	} else if end != nil && erasureCount < minBurstErasureCount && time.Now().After(*end) {
		p.burstEnd.Store(nil)
	}
}

// computePacingEnd returns scrubRun.pacedUntil for a sweep that starts now.
func (p *sweepProgress) computePacingEnd() time.Time {
	usualEnd := time.Now().Add(maxPacedSweepTime)
	if end := p.burstEnd.Load(); end != nil && end.After(usualEnd) {
		return *end
	}
	return usualEnd
}

// CountSweepSteps returns a number that rises while a sweep advances on the files that hold
// back SetStatus.Scrubbed, which a long sweep raises only at its end.
func (s *Set) CountSweepSteps() uint64 { return s.scrubber.sweeps.stepCount.Load() }

// needsSweep reports whether view has tombstones that the class is not scrubbed against.
// A file that is indexed under rules which view lacks waits for them. A corrupt file
// is swept until a tombstone needs one of its damaged parts.
func (c stampClass) needsSweep(view *tombstone.View) bool {
	return !c.isUnscrubbable && c.stamp.Sequence < view.Stamp().Sequence && c.stamp.Rules <= view.Stamp().Rules
}

// findSweptSequenceLocked returns the lowest sequence among view and the segments of chains that need a sweep.
func (s *scrubber) findSweptSequenceLocked(view *tombstone.View) logpos.Sequence {
	sequence := view.Stamp().Sequence
	for class := range s.set.classes {
		if !class.isRetired && class.needsSweep(view) {
			sequence = min(sequence, class.stamp.Sequence)
		}
	}
	return sequence
}

// runSweep scrubs every file against the oldest ledger entries that one of them lacks.
func (s *scrubber) runSweep(ctx context.Context) (time.Duration, error) {
	progress, start, wallStart := &s.sweeps, time.Now(), s.set.env.Now()
	stamp := s.set.manager.tombstones.View().Stamp()
	if err := s.set.manager.linkBacklog.CheckSpace(); err != nil && stamp.Sequence > 0 && stamp == progress.deferredStamp && !s.set.Status().Scrubbed.Covers(stamp) {
		return never, err
	}
	// Once a list of the unswept link tombstones overflows, each read examines every row.
	isPaused := progress.pause.getDelay(&s.set.manager.addedRows) > 0 &&
		s.set.manager.tombstones.View().CountLinksAfter(progress.view.Stamp().Sequence) < maxListedTombstoneCount/2
	if !isPaused {
		progress.view = s.set.manager.tombstones.View()
	}
	weight := min(max(progress.weight, minSweepWeight), maxListedTombstoneCount)
	var entries []*entry
	s.set.mutex.Lock()
	if s.set.status.StoredBytes <= maxSinglePassBytes && s.set.manager.addedRows.isBusy() {
		weight = maxListedTombstoneCount
	}
	swept := s.findSweptSequenceLocked(progress.view)
	progress.recordBacklog(progress.view.CountAfter(swept))
	view := limitSweep(progress.view, swept, weight).LimitLinks(swept, s.set.manager.fingerprints.maxCount)
	for class, members := range s.set.classes {
		if !class.needsSweep(view) {
			continue
		}
		for e := range members.entries {
			// A retired file without a pin is about to be removed.
			if !e.isRetired || e.pinCount > 0 {
				entries = append(entries, e)
			}
		}
	}
	pinLocked(entries)
	s.set.mutex.Unlock()
	// Transfers and rounds free space, and discovery can need them, so only this sweep waits for a backlog of derived links.
	err := s.sweep(ctx, entries, view, &removalRecorder{set: s.set, isDeferrable: true})
	if progress.deferredStamp = (watermark.Stamp{}); errors.Is(err, ErrLinkBacklogFull) {
		progress.deferredStamp = stamp
	}
	s.set.unpin(entries)
	delay, locatorErr := s.set.locator.scrubRemovedMembers(ctx, view)
	err = errors.Join(err, locatorErr)
	elapsed := time.Since(start)
	switch {
	case err != nil:
		return never, err
	case view != progress.view:
		progress.weight = int(time.Duration(weight) * targetSweepTime / max(elapsed, targetSweepTime/maxSweepGrowthFactor))
		return 0, nil
	case !isPaused && len(entries) > 0:
		progress.pause = newSweepPause(start, wallStart)
	}
	progress.weight = 0
	if view.Stamp() != s.set.manager.tombstones.View().Stamp() {
		delay = min(delay, progress.pause.getDelay(&s.set.manager.addedRows))
	}
	return delay, nil
}

// limitSweep truncates view at the first ledger entry that brings those after sequence to weight.
// A tombstone and a full link entry each weigh 1. Sequences do not count, because they have gaps.
func limitSweep(view *tombstone.View, sequence logpos.Sequence, weight int) *tombstone.View {
	weighAfter := func(after logpos.Sequence) int {
		return view.CountAfter(after) + view.CountLinksAfter(after)/tombstone.MaxEntryLinkCount
	}
	excess := weighAfter(sequence) - weight
	if excess <= 0 {
		return view
	}
	index := sort.Search(int(view.Stamp().Sequence-sequence), func(index int) bool { return weighAfter(sequence+logpos.Sequence(index)) <= excess })
	return view.Truncate(sequence + logpos.Sequence(index))
}

// scrubEntry scrubs the pinned entry e to at least the sequence of minimum.
func (s *scrubber) scrubEntry(ctx context.Context, e *entry, minimum watermark.Stamp) (watermark.Stamp, error) {
	ctx, end, err := s.set.beginOperation(ctx)
	if err != nil {
		return watermark.Stamp{}, err
	}
	defer end()
	view, err := s.set.waitForStamp(ctx, minimum)
	if err == nil {
		err = s.sweep(ctx, []*entry{e}, limitSweep(view, minimum.Sequence, minSweepWeight), &s.set.removals)
	}
	stamp, _ := s.set.getEntryState(e)
	if err == nil && !stamp.Covers(minimum) {
		err = status.Errorf(status.Unavailable, "segment (%d, %d] cannot be scrubbed to sequence %d", e.offsets.After, e.offsets.Through, minimum.Sequence)
	}
	return stamp, err
}

// sweep removes the rows that view erases from the pinned entries, finding them
// by the locator and their indexes, and raises the Sequence of each stamp when its file is done.
// It writes nothing for a file without such a row.
//
// It releases scrubber.lock after each redo batch, so sweeps of one file can interleave. That
// is safe: a patch is planned on the current content, and only a backfill adds candidate
// pages, which it scrubs to a view that is at least as new.
func (s *scrubber) sweep(ctx context.Context, entries []*entry, view *tombstone.View, removals *removalRecorder) error {
	if len(entries) > 0 {
		defer s.set.manager.metrics.addBusyTime(operationScrub, time.Now())
	}
	scrubs, unaffected, err := s.listScrubs(entries, view, removals)
	if err != nil {
		return err
	}
	run := scrubRun{pending: scrubs, pacedUntil: s.sweeps.computePacingEnd()}
	// A pending redo batch is retried even if there is nothing else to do.
	err = s.withLock(ctx, func() error {
		s.raiseStamps(unaffected)
		return nil
	})
	for err == nil && len(run.pending) > 0 {
		if err = s.lock.Acquire(ctx, 1); err != nil {
			break
		}
		// The scrubs are sorted by their stamps.
		oldest, _ := s.set.getEntryState(run.pending[0].entry)
		err = s.applyNextPatches(ctx, &run)
		s.lock.Release(1)
		if current := s.set.Status(); cmp.Or(err, run.firstErr, current.Err) == nil && oldest.Sequence <= current.Scrubbed.Sequence {
			s.sweeps.stepCount.Add(1)
		}
	}
	return cmp.Or(err, run.firstErr)
}

// listScrubs returns a scrub for each of entries that needs a sweep to view. Those in
// unaffected are known to have no candidate, so their files need not be read.
func (s *scrubber) listScrubs(entries []*entry, view *tombstone.View, removals *removalRecorder) (scrubs, unaffected []*fileScrub, err error) {
	bySequence := map[logpos.Sequence][]*entry{}
	s.set.mutex.Lock()
	for _, e := range entries {
		if e.needsSweep(view) {
			bySequence[e.stamp.Sequence] = append(bySequence[e.stamp.Sequence], e)
		}
	}
	s.set.mutex.Unlock()
	filter := predicateFilter{set: s.set, results: map[listLookup]map[int][]uint64{}}
	sequences := slices.Sorted(maps.Keys(bySequence))
	for _, sequence := range sequences {
		listedAfter := sequence
		if view.CountLinksAfter(sequence) >= minSharedLinkCount && view.CountLinksAfter(sequences[0]) <= s.set.manager.fingerprints.maxCount {
			listedAfter = sequences[0]
		}
		scope, err := s.set.manager.newListedErasureScope(view, sequence, listedAfter)
		if err != nil {
			return nil, nil, err
		}
		for _, e := range bySequence[sequence] {
			erased := removals.trackRemovals(s.set.limitView(view.LimitToStoredRecords(sequence), e.offsets), filter.narrowPredicate(e, scope.getEntryPredicate(e)), e.chain.findAttempt(e.offsets))
			f := &fileScrub{entry: e, erased: erased, stamp: watermark.Stamp{Sequence: view.Stamp().Sequence}}
			if f.erased == nil {
				unaffected = append(unaffected, f)
			} else {
				scrubs = append(scrubs, f)
			}
		}
	}
	return scrubs, unaffected, nil
}
