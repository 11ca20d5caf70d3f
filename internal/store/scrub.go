package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/segment"
	"github.com/torvik/tombline/internal/status"
	"github.com/torvik/tombline/internal/tombstone"
	"github.com/torvik/tombline/internal/watermark"
)

const (
	// patchPageCount pages are examined under one read lock and replaced by one patch.
	patchPageCount = 256
	// A sweep looks up lookaheadFileCount files at a time, sweepConcurrency of them
	// at once, because a large store is not in the page cache. It plans the patch of
	// a file with them if it has at most lookaheadPageCount candidate pages.
	lookaheadFileCount = 128
	lookaheadPageCount = 8
	sweepConcurrency   = 16
	// maxRedoBytes of patches share one redo log.
	maxRedoBytes = 4 << 20
	// After a sweep, newer tombstones wait sweepPauseFactor times as long, up to
	// maxSweepPause, so that frequent erasures share a sweep. A new segment does not wait.
	sweepPauseFactor = 3
	maxSweepPause    = 2 * time.Second
)

// runSweep scrubs every file that is behind the tombstone set.
func (s *Store) runSweep(ctx context.Context) (time.Duration, error) {
	start := time.Now()
	isPaused := start.Before(s.nextSweepTime)
	if !isPaused {
		s.sweptView = s.manager.tombstones.View()
	}
	view := s.sweptView
	var entries []*entry
	s.mutex.Lock()
	for _, list := range [...][]*entry{s.chain, s.retired} {
		for _, e := range list {
			// A retired file without a pin is about to be removed.
			if needsSweep(e, view) && (e.retiredAt.IsZero() || e.pinCount > 0) {
				entries = append(entries, e)
			}
		}
	}
	pinLocked(entries)
	s.mutex.Unlock()
	err := s.sweep(ctx, entries, view)
	s.unpin(entries)
	if err != nil {
		return never, err
	}
	if !isPaused && len(entries) > 0 {
		s.nextSweepTime = time.Now().Add(min(sweepPauseFactor*time.Since(start), maxSweepPause))
	}
	delay := s.addGroup(ctx)
	if view.Stamp() != s.manager.tombstones.View().Stamp() {
		delay = min(delay, time.Until(s.nextSweepTime))
	}
	return delay, nil
}

// needsSweep reports whether view has tombstones that e is not scrubbed against.
// A file that is indexed under rules which view lacks waits for them. A corrupt file
// is swept until a tombstone needs one of its damaged parts.
func needsSweep(e *entry, view *tombstone.View) bool {
	return e.file != nil && !e.isUnscrubbable && e.stamp.Sequence < view.Stamp().Sequence && e.stamp.Rules <= view.Stamp().Rules
}

// scrubEntry scrubs the pinned entry e to at least the sequence of minimum.
func (s *Store) scrubEntry(ctx context.Context, e *entry, minimum watermark.Stamp) (watermark.Stamp, error) {
	ctx, end, err := s.beginOperation(ctx)
	if err != nil {
		return watermark.Stamp{}, err
	}
	defer end()
	view, err := s.waitForStamp(ctx, minimum)
	if err == nil {
		err = s.sweep(ctx, []*entry{e}, view)
	}
	stamp, _ := s.getEntryState(e)
	if err == nil && !stamp.Covers(minimum) {
		err = status.Errorf(status.Unavailable, "segment (%d, %d] cannot be scrubbed to sequence %d", e.offsets.After, e.offsets.Through, minimum.Sequence)
	}
	return stamp, err
}

// sweep removes the rows that view erases from the pinned entries, finding them
// by the subject index of each, and raises the Sequence of their stamps. It writes
// nothing for a file without such a row.
func (s *Store) sweep(ctx context.Context, entries []*entry, view *tombstone.View) error {
	return s.withScrubSlot(ctx, func() error {
		if len(entries) == 0 {
			return nil
		}
		defer s.manager.metrics.addBusyTime(operationScrub, time.Now())
		var run scrubRun
		for chunk := range slices.Chunk(entries, lookaheadFileCount) {
			scrubs, err := s.startScrubs(chunk, view)
			if err == nil {
				err = s.scrubFiles(ctx, &run, scrubs)
			}
			if err != nil {
				return err
			}
		}
		return s.finishScrubs(ctx, &run)
	})
}

// withScrubSlot calls scrub while it holds scrubSlot and no redo batch is pending.
func (s *Store) withScrubSlot(ctx context.Context, scrub func() error) error {
	if err := s.scrubSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.scrubSlot.Release(1)
	defer func() {
		if s.pendingRedo == nil {
			s.updateGroups()
		}
	}()
	if err := s.flushRedo(ctx); err != nil {
		return err
	}
	return scrub()
}

// scrubRun collects the results of scrubFiles.
type scrubRun struct {
	// Each of entries reaches its element of stamps once the pending redo batch is applied.
	entries  []*entry
	stamps   []watermark.Stamp
	firstErr error
}

// scrubFiles runs scrubs. It returns only an error that prevents further scrubs.
func (s *Store) scrubFiles(ctx context.Context, run *scrubRun, scrubs []fileScrub) error {
	for index := range scrubs {
		f := &scrubs[index]
		switch err := s.checkReadError(f.entry, s.scrubFile(ctx, f)); {
		case err == nil:
			run.entries, run.stamps = append(run.entries, f.entry), append(run.stamps, f.stamp)
		case ctx.Err() != nil || s.pendingRedo != nil && s.pendingRedo.draft != nil:
			return err // No patch can be planned until the redo log is applied.
		case errors.Is(err, segment.ErrCorrupt):
			s.update(func() { f.entry.isUnscrubbable = true })
		case run.firstErr == nil:
			run.firstErr = s.ignoreLostInput([]*entry{f.entry}, err)
		}
	}
	return nil
}

// finishScrubs makes the scrubs of run durable and raises their stamps.
func (s *Store) finishScrubs(ctx context.Context, run *scrubRun) error {
	if err := s.flushRedo(ctx); err != nil {
		return err
	}
	s.update(func() {
		for index, e := range run.entries {
			if e.stamp = e.stamp.Max(run.stamps[index]); e.stamp.Rules >= e.change.rules {
				e.change = ruleChange{}
			}
		}
		s.watchDraftsLocked()
	})
	return run.firstErr
}

// fileScrub is the scrub of one file in a sweep.
type fileScrub struct {
	entry  *entry
	erased *segment.Predicate
	// stamp is what the scrub raises that of entry to.
	stamp watermark.Stamp
	// isSkipped is true if the group index lists no candidate in the file.
	isSkipped bool
	scrub     *segment.Scrub
	// patch, unless nil, is planned and not in the redo batch yet.
	patch *segment.Patch
	err   error
}

// startScrubs looks the tombstones of view up in those of entries that need a sweep.
func (s *Store) startScrubs(entries []*entry, view *tombstone.View) ([]fileScrub, error) {
	scrubs := make([]fileScrub, 0, len(entries))
	var erased *segment.Predicate
	var erasedSequence uint64
	for _, e := range entries {
		s.mutex.Lock()
		isNeeded, sequence := needsSweep(e, view), e.stamp.Sequence
		s.mutex.Unlock()
		if !isNeeded {
			continue
		}
		if erased == nil || sequence != erasedSequence {
			var err error
			if erased, err = s.manager.newErasurePredicate(view, sequence); err != nil {
				return nil, err
			}
			erasedSequence = sequence
		}
		scrubs = append(scrubs, fileScrub{entry: e, erased: erased, stamp: watermark.Stamp{Sequence: view.Stamp().Sequence}, isSkipped: e.canSkip(erased)})
	}
	runConcurrently(len(scrubs), func(index int) {
		f := &scrubs[index]
		if f.isSkipped {
			return
		}
		if f.scrub, f.err = f.entry.file.NewScrub(f.erased); f.err == nil && !f.scrub.IsDone() && f.scrub.CountPages() <= lookaheadPageCount {
			f.patch, f.err = f.scrub.PlanPatch(lookaheadPageCount)
		}
	})
	return scrubs, nil
}

// runConcurrently calls run for each index below count, from at most sweepConcurrency goroutines.
func runConcurrently(count int, run func(index int)) {
	var workers sync.WaitGroup
	var next atomic.Int64
	work := func() {
		for index := int(next.Add(1)) - 1; index < count; index = int(next.Add(1)) - 1 {
			run(index)
		}
	}
	for range min(count, sweepConcurrency) - 1 {
		workers.Go(work)
	}
	work()
	workers.Wait()
}

// scrubFile adds the patches of f to the pending redo batch. All but the last are
// applied on return.
func (s *Store) scrubFile(ctx context.Context, f *fileScrub) error {
	e, scrub, err := f.entry, f.scrub, f.err
	for isCounted := false; err == nil && !f.isSkipped && (f.patch != nil || !scrub.IsDone()); {
		patch := f.patch
		if f.patch = nil; patch == nil {
			patch, err = scrub.PlanPatch(patchPageCount)
		}
		if patch == nil {
			err = errors.Join(err, ctx.Err())
			continue
		}
		if !isCounted {
			isCounted = true
			s.manager.metrics.scrubbedSegments.Inc()
		}
		if s.pendingRedo == nil {
			s.pendingRedo = &redoBatch{}
		}
		e.recordPatch(patch)
		batch := s.pendingRedo
		batch.entries, batch.patches, batch.sizeBytes = append(batch.entries, e), append(batch.patches, patch), batch.sizeBytes+patch.SizeBytes()
		if !scrub.IsDone() || batch.sizeBytes >= maxRedoBytes {
			err = s.flushRedo(ctx)
		}
	}
	return errors.Join(err, ctx.Err())
}
