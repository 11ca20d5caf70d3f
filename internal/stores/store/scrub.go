package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/segment/scrub"
)

const (
	// patchPageCount pages are examined under one read lock and replaced by one patch.
	patchPageCount = 256
	// sweepConcurrency files are read at once, because a large set is not in the page cache.
	sweepConcurrency = 16
	// A redo batch takes no further patch once it has maxRedoBytes or has been planned for
	// maxPlanningTime, which bounds the wait for scrubber.lock. While its predecessor is being
	// written, it grows up to maxWaitingRedoBytes, so that a slow disk gets fewer fsyncs.
	maxRedoBytes        = 8 << 20
	maxWaitingRedoBytes = 32 << 20
	maxPlanningTime     = 250 * time.Millisecond
)

// scrubber removes erased rows from the segments of a Set in place, through the redo log, and then raises their stamps.
type scrubber struct {
	set *Set
	// lock is held while patches are planned or applied, and guards pendingRedo. Its next holder
	// flushes pendingRedo before it plans on one of those files, raises a stamp or edits the locator.
	lock        *semaphore.Weighted
	pendingRedo *redoBatch
	sweeps      sweepProgress
	// patchError is why a file may be unreadable until pendingRedo is applied. Set.mutex guards it.
	patchError error
}

// fileScrub is the scrub of one file.
type fileScrub struct {
	entry  *entry
	erased *match.Predicate
	// stamp is what the scrub raises that of entry to. storesStamp also puts it in the header.
	stamp       watermark.Stamp
	storesStamp bool
	// scrub is nil until the candidate pages are listed.
	scrub *scrub.Scrub
	// patch, unless nil, is planned and not in the redo batch yet.
	patch      *segment.Patch
	hasPatched bool
	err        error
}

// scrubRun is the progress of several scrubs of pinned entries.
type scrubRun struct {
	pending []*fileScrub
	// firstErr is the first error that has ended one scrub only.
	firstErr error
	// Before pacedUntil, the planning yields to ingest and to the masks of reads.
	pacedUntil time.Time
}

// withLock calls scrub while it holds scrubber.lock and no redo batch is pending.
func (s *scrubber) withLock(ctx context.Context, scrub func() error) error {
	if err := s.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.lock.Release(1)
	if err := s.flushRedo(ctx); err != nil {
		return err
	}
	return scrub()
}

// applyNextPatches flushes the pending redo batch, and meanwhile plans the next one on several cores:
// at most one patch for each of the first pending scrubs of run whose files are not being flushed.
// It leaves that batch pending, and raises the stamps of the files whose last patch is durable.
// It returns only an error that prevents further scrubs, and then ends run. The caller holds scrubber.lock.
func (s *scrubber) applyNextPatches(ctx context.Context, run *scrubRun) error {
	// Doing both at once would take more cores from the requests.
	if s.set.manager.IsIngesting() {
		if err := s.flushRedo(ctx); err != nil {
			return err
		}
	}
	flushed := map[*entry]bool{}
	if s.pendingRedo != nil {
		for _, e := range s.pendingRedo.entries {
			flushed[e] = true
		}
	}
	var isFlushing atomic.Bool
	isFlushing.Store(len(flushed) > 0)
	flushResult := make(chan error, 1)
	go func() {
		defer isFlushing.Store(false)
		flushResult <- s.flushRedo(ctx)
	}()
	deadline := time.Now().Add(maxPlanningTime)
	var batchBytes atomic.Int64
	isFull := func() bool {
		if isFlushing.Load() {
			return batchBytes.Load() >= maxWaitingRedoBytes
		}
		return batchBytes.Load() >= maxRedoBytes || time.Now().After(deadline)
	}
	var next []*fileScrub
	for index := 0; index < len(run.pending) && len(next) < s.set.manager.config.MaxRedoFileCount; index++ {
		if f := run.pending[index]; !flushed[f.entry] {
			next = append(next, f)
		}
	}
	isPaced := time.Now().Before(run.pacedUntil)
	runConcurrently(len(next), func(index int) {
		if f := next[index]; index == 0 || !isFull() {
			if f.err = s.planPatch(ctx, f, isPaced, isFull); f.patch != nil {
				batchBytes.Add(int64(f.patch.SizeBytes()))
			}
		}
	})
	if err := cmp.Or(<-flushResult, ctx.Err()); err != nil {
		return err
	}
	var finished []*fileScrub
	run.pending = slices.DeleteFunc(run.pending, func(f *fileScrub) bool {
		isDurable := f.patch == nil
		s.addToRedoBatch(f)
		switch err := s.set.checkReadError(f.entry, f.err); {
		case errors.Is(err, segment.ErrCorrupt):
			s.set.update(func() { s.set.reclassifyLocked(f.entry, func() { f.entry.isUnscrubbable = true }) })
		case err != nil:
			run.firstErr = cmp.Or(run.firstErr, s.set.ignoreLostInput([]*entry{f.entry}, err))
		case f.scrub == nil || !f.scrub.IsDone() || !isDurable:
			return false
		default:
			finished = append(finished, f)
		}
		return true
	})
	s.raiseStamps(finished)
	return nil
}

// planPatch examines pages of f until it has a patch, none is left or isBatchFull returns true.
func (s *scrubber) planPatch(ctx context.Context, f *fileScrub, isPaced bool, isBatchFull func() bool) (err error) {
	if f.scrub == nil {
		if f.scrub, err = scrub.New(f.entry.file, f.erased); err == nil && f.storesStamp {
			f.scrub.RecordStamp(f.stamp)
		}
	}
	for err == nil && !f.scrub.IsDone() {
		err = s.set.manager.planNextPatch(ctx, f, isPaced)
		if f.patch != nil || isBatchFull() {
			break
		}
	}
	return err
}

// addToRedoBatch moves the patch of f, if it has one, to pendingRedo.
func (s *scrubber) addToRedoBatch(f *fileScrub) {
	if f.patch == nil {
		return
	}
	if !f.hasPatched {
		s.set.manager.metrics.scrubbedSegments.Inc()
	}
	if s.pendingRedo == nil {
		s.pendingRedo = &redoBatch{}
	}
	batch := s.pendingRedo
	batch.entries, batch.patches, batch.sizeBytes = append(batch.entries, f.entry), append(batch.patches, f.patch), batch.sizeBytes+f.patch.SizeBytes()
	f.patch, f.hasPatched = nil, true
}

// raiseStamps publishes the stamps of scrubs, whose patches are durable.
func (s *scrubber) raiseStamps(scrubs []*fileScrub) {
	scrubs = slices.DeleteFunc(scrubs, func(f *fileScrub) bool { return s.set.checkLinksApplied(f.entry) != nil })
	if len(scrubs) == 0 {
		return
	}
	s.set.update(func() {
		for _, f := range scrubs {
			e := f.entry
			s.set.reclassifyLocked(e, func() { e.stamp = e.stamp.Max(f.stamp) })
			if e.stamp.Rules >= e.change.rules {
				e.change = ruleChange{}
			}
		}
		s.set.pending.watchFilesLocked()
	})
}

// runConcurrently calls run for each index below count, from at most sweepConcurrency goroutines.
func runConcurrently(count int, run func(index int)) {
	platform.RunConcurrently(count, sweepConcurrency, run)
}
