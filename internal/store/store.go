package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/torvik/tombline/internal/platform"
	"github.com/torvik/tombline/internal/segment"
	"github.com/torvik/tombline/internal/status"
	"github.com/torvik/tombline/internal/tombstone"
	"github.com/torvik/tombline/internal/watermark"
)

// Range is the log offsets in (After, Through].
type Range = segment.Range

// Options are the parameters of one store.
type Options struct {
	// Floor is the lowest stamp to admit. Open raises it to the stamp of the
	// tombstone set, which covers whatever the store acknowledged before a restart.
	Floor watermark.Stamp
	// Retention is the time after its arrival at which a row is dropped; 0 is never.
	Retention time.Duration
	// GetExpiryTime is the clock of Retention. It returns the zero time while it is unknown.
	GetExpiryTime func() time.Time
	// IsDiskLow, unless nil, reports whether a backfill must not let segments grow.
	IsDiskLow func() bool
	// Spill defers merges until the chain is long, and disables those of fewer than Config.FanIn segments on an idle
	// store, because its segments are about to be dropped.
	Spill bool
	// MergeSeed, unless 0, varies the size of each merge and shifts the arrival windows,
	// so that partitions merge at different times. The replicas of one need the same seed.
	MergeSeed uint64
	// ChooseMergePeer, unless nil, returns the replica whose turn it is to merge
	// offsets, or nil if it is this one's.
	ChooseMergePeer func(offsets Range) MergePeer
}

// Status is the state of a Store.
type Status struct {
	// The store holds the offsets (Start, Through]. Both are durable.
	Start, Through uint64
	// Scrubbed is the minimum stamp of everything on disk or in flight, or
	// watermark.Unbounded if there is nothing.
	Scrubbed watermark.Stamp
	// IntactScrubbed is the minimum stamp of the segments that are not corrupt.
	IntactScrubbed watermark.Stamp
	StoredBytes    int64
	// PendingCompactionBytes is the input of the merges and backfills that would
	// run if no further segment arrived. It is 0 once the store has settled.
	PendingCompactionBytes int64
	SegmentCount           int
	// Corrupt lists the ranges that are damaged or missing, in order.
	Corrupt []Range
	// Err is the error of background work that is being retried.
	Err error
}

// entry is one segment file. Its mutable fields are guarded by Store.mutex.
type entry struct {
	// number orders the files of a store by the time of their commit.
	number  uint64
	offsets Range
	// file is nil if the header is unreadable.
	file *segment.File

	stamp watermark.Stamp
	// isCorrupt is set if any part of the file is damaged, and isUnscrubbable if a scrub needs such a part.
	isCorrupt, isUnscrubbable bool
	pinCount                  int
	verifiedAt                time.Time
	retiredAt                 time.Time
	// change caches the result of getRuleChangeLocked until the backfill.
	change ruleChange

	// group, unless nil, has this entry at groupIndex. Store.scrubSlot guards both.
	group      *group
	groupIndex int
}

// task is one kind of background work.
type task int

const (
	taskScrub task = iota
	taskCompact
	taskBackfill
	taskMaintain
	taskVerify
	taskCount
)

// Store is the chain of segments of one partition. It is safe for concurrent use.
type Store struct {
	manager   *Manager
	env       platform.Env
	directory string
	options   Options

	ctx    context.Context
	cancel context.CancelFunc
	// operations counts the background tasks and the calls that write files.
	operations sync.WaitGroup
	// changed fires when the Status changes, and wakeup when a task may have work.
	changed, wakeup platform.Notifier
	closed          chan struct{}

	// commitSlot serializes the additions to the directory, and guards lastNumber, state and gapStarts.
	commitSlot *semaphore.Weighted
	lastNumber uint64
	state      state
	// gapStarts holds the number of each file with gapNameFormat.
	gapStarts []uint64
	// The segments with a number of at most distrustedThrough are corrupt. Only Open uses it.
	distrustedThrough uint64
	// garbageSlot serializes the removals, so that no commit waits for them.
	garbageSlot *semaphore.Weighted
	// scrubSlot serializes the sweeps, and guards pendingRedo.
	scrubSlot   *semaphore.Weighted
	pendingRedo *redoBatch
	// groups changes under both scrubSlot and mutex.
	groups []*group
	// These belong to the scrub task, which takes no newer view than sweptView before nextSweepTime.
	sweptView                    *tombstone.View
	nextSweepTime, nextGroupTime time.Time

	verification verificationProgress

	mutex          sync.Mutex
	isClosed       bool
	start, through uint64
	floor          watermark.Stamp
	// chain is in offset order. It is replaced, never modified.
	chain []*entry
	// retired holds the files that have left the chain and are not removed yet.
	retired         []*entry
	drafts          map[*draft]struct{}
	lastDraftID     uint64
	lastAppendTime  time.Time
	lastAppendBytes int64
	// mergingOffsets holds the inputs of the merge in progress.
	mergingOffsets Range
	// slowMergeRowCount is the size of the last merge that was abandoned, at slowMergeTime.
	slowMergeRowCount int64
	slowMergeTime     time.Time
	// largeDictionaryTime is when the dictionaries of a merge last exceeded their limit.
	largeDictionaryTime time.Time
	// patchError is why a file may be unreadable until pendingRedo is applied.
	patchError error
	taskErrors [taskCount]error
	status     Status
}

var errClosed = status.Errorf(status.Unavailable, "store is closed")

// Close stops the background work, waits for Build, Receive and Repair calls in
// progress, and closes the files. Reads of a Snapshot fail afterwards.
func (s *Store) Close() error {
	s.mutex.Lock()
	wasClosed := s.isClosed
	s.isClosed = true
	s.mutex.Unlock()
	if wasClosed {
		<-s.closed
		return nil
	}
	defer close(s.closed)
	s.cancel()
	s.operations.Wait()
	s.manager.mutex.Lock()
	delete(s.manager.stores, s)
	s.manager.mutex.Unlock()
	return s.closeFiles()
}

func (s *Store) closeFiles() error {
	var err error
	for _, e := range slices.Concat(s.chain, s.retired) {
		if e.file != nil {
			err = errors.Join(err, e.file.Close())
		}
	}
	for _, g := range s.groups {
		err = errors.Join(err, g.draft.file.Close())
	}
	return err
}

// beginOperation makes Close wait until end is called. The returned context also
// ends when the store closes.
func (s *Store) beginOperation(ctx context.Context) (operationCtx context.Context, end func(), err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil, nil, errClosed
	}
	s.operations.Add(1)
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(s.ctx, cancel)
	return ctx, func() {
		stop()
		cancel()
		s.operations.Done()
	}, nil
}

// Status returns the current state. Corrupt must not be modified.
func (s *Store) Status() Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.status
}

// Changed returns a channel that is closed when the Status next changes.
func (s *Store) Changed() <-chan struct{} { return s.changed.Changed() }

// Acknowledge returns the minimum of limit, Status.Scrubbed and the stamp of the
// tombstone set, and atomically raises the floor to it.
func (s *Store) Acknowledge(limit watermark.Stamp) watermark.Stamp {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	acknowledged := limit.Min(s.status.Scrubbed).Min(s.manager.tombstones.View().Stamp())
	s.floor = s.floor.Max(acknowledged)
	return acknowledged
}

// Floor returns the stamp that a new segment must cover.
func (s *Store) Floor() watermark.Stamp {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.floor
}

// update calls change under the mutex and publishes the resulting Status.
func (s *Store) update(change func()) {
	s.mutex.Lock()
	change()
	previous, current := s.status, s.computeStatus()
	s.status = current
	s.mutex.Unlock()
	s.wakeup.Notify()
	if current.Scrubbed != previous.Scrubbed || !slices.Equal(current.Corrupt, previous.Corrupt) || (current.Err == nil) != (previous.Err == nil) {
		s.manager.changed.Notify()
	} else if current.Start == previous.Start && current.Through == previous.Through && current.StoredBytes == previous.StoredBytes &&
		current.PendingCompactionBytes == previous.PendingCompactionBytes && current.SegmentCount == previous.SegmentCount {
		return
	}
	s.changed.Notify()
}

func (s *Store) computeStatus() Status {
	current := Status{
		Start: s.start, Through: s.through, Scrubbed: watermark.Unbounded, IntactScrubbed: watermark.Unbounded, SegmentCount: len(s.chain),
		PendingCompactionBytes: s.computePendingCompactionBytes(), Err: cmp.Or(errors.Join(s.taskErrors[:]...), s.patchError),
	}
	for _, entries := range [...][]*entry{s.chain, s.retired} {
		for _, e := range entries {
			current.Scrubbed = current.Scrubbed.Min(e.stamp)
			if !e.isCorrupt {
				current.IntactScrubbed = current.IntactScrubbed.Min(e.stamp)
			}
			if e.file != nil {
				current.StoredBytes += e.file.Header().SizeBytes
			}
		}
	}
	for d := range s.drafts {
		current.Scrubbed = current.Scrubbed.Min(d.stamp)
	}
	for _, g := range s.groups {
		current.StoredBytes += g.draft.file.Header().SizeBytes
	}
	end := s.start
	addCorruptRange := func(after, through uint64) {
		if after < through {
			current.Corrupt = append(current.Corrupt, Range{After: after, Through: through})
		}
	}
	for _, e := range s.chain {
		addCorruptRange(end, e.offsets.After)
		if end = e.offsets.Through; e.isCorrupt {
			addCorruptRange(max(e.offsets.After, s.start), end)
		}
	}
	addCorruptRange(end, s.through)
	return current
}

// checkReadError returns err. If err says that e is corrupt, it marks e and adds its offsets.
func (s *Store) checkReadError(e *entry, err error) error {
	if !errors.Is(err, segment.ErrCorrupt) {
		return err
	}
	var isNew bool
	s.update(func() { isNew, e.isCorrupt = !e.isCorrupt, true })
	if isNew {
		s.reportCorruption(e, err)
	}
	return fmt.Errorf("%w: %w", newCorruptRangeError(e.offsets), err)
}

func (s *Store) reportCorruption(e *entry, err error) {
	s.manager.metrics.corruptSegments.Inc()
	s.env.Logger.Error("segment is corrupt", "path", s.getPath(e), "error", err)
}

// pinLocked keeps the files of entries on disk until unpin.
func pinLocked(entries []*entry) {
	for _, e := range entries {
		e.pinCount++
	}
}

func (s *Store) unpin(entries []*entry) {
	hasGarbage := false
	s.mutex.Lock()
	for _, e := range entries {
		e.pinCount--
		hasGarbage = hasGarbage || e.pinCount == 0 && !e.retiredAt.IsZero()
	}
	s.mutex.Unlock()
	if hasGarbage {
		s.wakeup.Notify()
	}
}

// replaceLocked puts replacements in the chain and retires the entries that they
// overlap or that end at or before the start.
func (s *Store) replaceLocked(replacements ...*entry) {
	var covered Range
	if len(replacements) > 0 {
		covered = Range{After: replacements[0].offsets.After, Through: replacements[len(replacements)-1].offsets.Through}
	}
	chain := make([]*entry, 0, len(s.chain)+len(replacements))
	for _, e := range s.chain {
		if e.offsets.Through > covered.After {
			chain, replacements = append(chain, replacements...), nil
		}
		if e.offsets.Overlaps(covered) || e.offsets.Through <= s.start {
			e.retiredAt, s.retired = time.Now(), append(s.retired, e)
		} else {
			chain = append(chain, e)
		}
	}
	s.chain, s.through = append(chain, replacements...), max(s.through, covered.Through)
}

const (
	// retryDelay is the pause after a background task has failed.
	retryDelay = time.Second
	// errorExpiry is how long a retry runs before the error of the last attempt leaves the Status.
	errorExpiry = 2 * time.Second
	// never is the delay of a task that only a change can give work.
	never = 24 * time.Hour
)

// startErrorExpiry clears the error of t after errorExpiry, because a retry can run or
// wait for minutes. It changes nothing after stop has returned.
func (s *Store) startErrorExpiry(t task) (stop func()) {
	cleared := make(chan struct{})
	timer := time.AfterFunc(errorExpiry, func() {
		defer close(cleared)
		s.update(func() { s.taskErrors[t] = nil })
	})
	return func() {
		if !timer.Stop() {
			<-cleared
		}
	}
}

// runTask calls step until the store closes. step returns how long it has no work
// unless the store or the tombstones change.
func (s *Store) runTask(t task, step func(ctx context.Context) (time.Duration, error)) {
	timer := time.NewTimer(never)
	defer timer.Stop()
	hasFailed := false
	for {
		wakeup, tombstonesChanged := s.wakeup.Changed(), s.manager.tombstones.Changed()
		stopExpiry := func() {}
		if hasFailed {
			stopExpiry = s.startErrorExpiry(t)
		}
		delay, err := step(s.ctx)
		stopExpiry()
		if s.ctx.Err() != nil {
			return
		}
		if err != nil || hasFailed {
			s.update(func() { s.taskErrors[t] = err })
		}
		if err != nil {
			if !hasFailed {
				s.env.Logger.Warn("store task failed and will be retried", "directory", s.directory, "error", err)
			}
			delay, wakeup, tombstonesChanged = retryDelay, nil, nil
		}
		hasFailed = err != nil
		timer.Reset(delay)
		select {
		case <-wakeup:
		case <-tombstonesChanged:
		case <-timer.C:
		case <-s.ctx.Done():
			return
		}
	}
}
