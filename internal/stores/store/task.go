package store

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/torvik/tombline/internal/stores/locator"
)

// task is one kind of background work.
type task int

const (
	taskScrub task = iota
	taskCompact
	taskBackfill
	taskMaintain
	taskVerify
	taskRetention
	taskLocateSubjects
	taskLocateTraces
	taskLocateLinks
	taskCommitLinks
	taskCount
)

const (
	// retryDelay is the pause after a background task has failed.
	retryDelay = time.Second
	// errorExpiry is how long a retry runs before the error of the last attempt leaves the SetStatus.
	errorExpiry = 2 * time.Second
	// never is the delay of a task that only a change can give work.
	never = 24 * time.Hour
)

// taskRunner runs the background tasks of a Set, and retries one that fails.
type taskRunner struct {
	set *Set
	// errors holds the error of the last attempt of each task. Set.mutex guards it.
	errors [taskCount]error
}

// startErrorExpiry clears the error of t after errorExpiry, because a retry can run or
// wait for minutes. It changes nothing after stop has returned.
func (r *taskRunner) startErrorExpiry(t task) (stop func()) {
	cleared := make(chan struct{})
	timer := time.AfterFunc(errorExpiry, func() {
		defer close(cleared)
		r.set.update(func() { r.errors[t] = nil })
	})
	return func() {
		if !timer.Stop() {
			<-cleared
		}
	}
}

// taskStep does a part of a task. It returns how long it has no work unless the set or the tombstones change.
type taskStep func(ctx context.Context) (time.Duration, error)

// startTasks starts the tasks of every set and those of extra. It closes the set if it fails.
func (s *Set) startTasks(extra map[task]taskStep) error {
	steps := map[task]taskStep{taskScrub: s.scrubber.runSweep, taskBackfill: s.backfiller.runBackfill, taskMaintain: s.runMaintenance, taskVerify: s.verifier.runVerification}
	steps[taskLocateSubjects] = func(ctx context.Context) (time.Duration, error) { return s.locator.maintainRuns(ctx, locator.Subjects) }
	steps[taskLocateTraces] = func(ctx context.Context) (time.Duration, error) { return s.locator.maintainRuns(ctx, locator.Traces) }
	steps[taskLocateLinks] = func(ctx context.Context) (time.Duration, error) { return s.locator.maintainRuns(ctx, locator.Links) }
	steps[taskCommitLinks] = s.derivedLinks.CommitOldest
	maps.Copy(steps, extra)
	s.manager.mutex.Lock()
	isOpen := s.manager.sets != nil
	if isOpen {
		s.manager.sets[s] = struct{}{}
		for t, step := range steps {
			s.operations.Go(func() { s.tasks.runTask(t, step) })
		}
	}
	s.manager.mutex.Unlock()
	if !isOpen {
		return errors.Join(errClosed, s.Close())
	}
	return nil
}

// runTask calls step until the set closes.
func (r *taskRunner) runTask(t task, step taskStep) {
	timer := time.NewTimer(never)
	defer timer.Stop()
	hasFailed := false
	for {
		wakeup, tombstonesChanged := r.set.wakeup.Changed(), r.set.manager.tombstones.Changed()
		stopExpiry := func() {}
		if hasFailed {
			stopExpiry = r.startErrorExpiry(t)
		}
		delay, err := step(r.set.ctx)
		stopExpiry()
		if r.set.ctx.Err() != nil {
			return
		}
		if err != nil || hasFailed {
			r.set.update(func() { r.errors[t] = err })
		}
		if err != nil {
			if !hasFailed {
				r.set.env.Logger.Warn("store task failed and will be retried", "directory", r.set.directory.Path, "error", err)
			}
			delay, wakeup, tombstonesChanged = retryDelay, nil, nil
		}
		hasFailed = err != nil
		timer.Reset(delay)
		select {
		case <-wakeup:
		case <-tombstonesChanged:
		case <-timer.C:
		case <-r.set.ctx.Done():
			return
		}
	}
}
