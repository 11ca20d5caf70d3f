package store

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/stores/derivedlink"
	"github.com/torvik/tombline/internal/stores/storedir"
)

// SetOptions are the parameters of a Set.
type SetOptions struct {
	// MinWatermark is the lowest stamp to admit. It is raised to the stamp of the
	// tombstone set, which covers whatever the set acknowledged before a restart.
	MinWatermark watermark.Stamp
	// IsDiskLow, unless nil, reports whether a backfill must not let segments grow.
	IsDiskLow func() bool

	// isSpill is Options.Spill of a Store.
	isSpill bool
}

// SetStatus is the state of a Set.
type SetStatus struct {
	// Scrubbed is the minimum stamp of everything on disk or in flight, or
	// watermark.Unbounded if there is nothing.
	Scrubbed watermark.Stamp
	// IntactScrubbed is the minimum stamp of the segments that are not corrupt.
	IntactScrubbed watermark.Stamp
	StoredBytes    int64
	// PendingCompactionBytes is the input of the backfills, and in a Store of the
	// merges, that would run if no further segment arrived.
	PendingCompactionBytes int64
	// SegmentCount is the number of segments in chains.
	SegmentCount int
	// CorruptRangeCount is the sum of the lengths of ChainStatus.Corrupt, except in chains that are being copied.
	CorruptRangeCount int
	// Err is the error of background work that is being retried.
	Err error
}

// Set is the segment files of one directory, which are one consumer. It holds their stamps and publishes
// the status. Its chains decide which files exist, and its components do the work on them. It is safe for concurrent use.
//
// The lock order is committer.lock, collector.lock or scrubber.lock (never two of them), then the
// lock of a segment.File or mutex (never both). The first three are held during I/O; mutex never is.
// A function whose name ends in Locked requires mutex.
type Set struct {
	manager   *Manager
	env       platform.Env
	directory *storedir.Directory
	isDiskLow func() bool
	// partition is nil unless the set is a Store, whose rows do not carry their partition.
	partition *uint32

	ctx    context.Context
	cancel context.CancelFunc
	// operations counts the background tasks and the calls that write files.
	operations sync.WaitGroup
	// changed fires when the status of the set or of a chain changes, and wakeup when a task may have work.
	changed, wakeup platform.Notifier
	closed          chan struct{}

	setComponents

	mutex    sync.Mutex
	isClosed bool
	// minWatermark is what the stamp of a new file must cover.
	minWatermark watermark.Stamp
	// scrubbedSequence is the result of GetScrubbedSequence, and acknowledgedSequence the highest so far.
	scrubbedSequence, acknowledgedSequence logpos.Sequence
	// segments holds every committed file until its removal is durable, and classes groups them by stamp.
	segments map[SegmentID]*entry
	classes  map[stampClass]*classMembers
	// retired holds the segments that have left their chains.
	retired map[*entry]struct{}
	chains  map[string]*Chain
	// corruptChains holds the chains that count toward SetStatus.CorruptRangeCount.
	corruptChains map[*Chain]struct{}
	// damagedNames is the next result of TakeDamagedShardNames.
	damagedNames map[string]struct{}
	// hasChainChanged is set between a change of a ChainStatus and its notification.
	hasChainChanged bool
	// computeMergeBytesLocked, unless nil, returns the input of the pending merges.
	computeMergeBytesLocked func() int64
	status                  SetStatus
}

// setComponents are the parts of a Set. Each has one job and the state of that job.
type setComponents struct {
	pending      pendingFileSet
	committer    committer
	collector    garbageCollector
	scrubber     scrubber
	backfiller   backfiller
	locator      segmentLocator
	verifier     verifier
	removals     removalRecorder
	movedKeys    movedKeyStore
	derivedLinks *derivedlink.Queue
	// expiringThrough is the last offset that was passed to RetainExpiringLinks.
	expiringThrough atomic.Uint64
	tasks           taskRunner
}

// newSet returns a Set without a segment, and reads no file.
func (m *Manager) newSet(directory string, options SetOptions) *Set {
	s := &Set{
		manager: m, env: m.env, directory: &storedir.Directory{Env: m.env, Path: directory}, isDiskLow: options.IsDiskLow,
		closed: make(chan struct{}), minWatermark: options.MinWatermark.Max(m.tombstones.View().Stamp()),
		segments: map[SegmentID]*entry{}, classes: map[stampClass]*classMembers{}, retired: map[*entry]struct{}{},
		chains: map[string]*Chain{}, corruptChains: map[*Chain]struct{}{}, damagedNames: map[string]struct{}{},
	}
	s.setComponents = setComponents{
		pending:    pendingFileSet{set: s, files: map[*pendingFile]struct{}{}},
		committer:  committer{set: s, lock: semaphore.NewWeighted(1)},
		collector:  garbageCollector{set: s, lock: semaphore.NewWeighted(1)},
		scrubber:   scrubber{set: s, lock: semaphore.NewWeighted(1)},
		backfiller: backfiller{set: s},
		locator: segmentLocator{
			lastRemovalTime: time.Now(),
			set:             s, isDisabled: options.isSpill, maxRewrittenBytes: maxRewrittenRunBytes, uncovered: [...]map[*entry]struct{}{{}, {}, {}},
			removedSequence: math.MaxUint64, passSequence: math.MaxUint64,
		},
		verifier: verifier{set: s},
		removals: removalRecorder{set: s},
		derivedLinks: derivedlink.NewQueue(derivedlink.QueueConfig{
			Committer: m.linkCommitter, Backlog: &m.linkBacklog, Directory: s.directory, IsSpill: options.isSpill, ScanLinkRows: s.scanPartitionLinks, SelectLinkedTraces: s.selectLinkedTraces,
			OnGroupAdded: s.wakeup.Notify, OnGroupsDeleted: m.changed.Notify,
		}),
		tasks: taskRunner{set: s},
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

var errClosed = status.Errorf(status.Unavailable, "store is closed")

// Close stops the background work, waits for the calls that write files, and closes
// the files. Reads of a Snapshot fail afterwards.
func (s *Set) Close() error {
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
	s.derivedLinks.Close()
	s.closeMovedKeys()
	s.manager.mutex.Lock()
	delete(s.manager.sets, s)
	s.manager.mutex.Unlock()
	var err error
	for _, r := range s.locator.runs {
		err = errors.Join(err, r.Close())
	}
	for _, e := range s.segments {
		if e.file != nil {
			err = errors.Join(err, e.file.Close())
		}
	}
	return err
}

// beginOperation makes Close wait until end is called. The returned context also
// ends when the set closes.
func (s *Set) beginOperation(ctx context.Context) (operationCtx context.Context, end func(), err error) {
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

// Status returns the current state.
func (s *Set) Status() SetStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.status
}

// Changed returns a channel that is closed when the status of the set or of one of its chains next changes.
func (s *Set) Changed() <-chan struct{} { return s.changed.Changed() }

// update calls change under the mutex and publishes the resulting status. Its cost
// does not depend on the number of segments, unless computeMergeBytesLocked is set.
func (s *Set) update(change func()) {
	s.mutex.Lock()
	change()
	previous, current, hasChainChanged := s.status, s.computeStatusLocked(), s.hasChainChanged
	s.status, s.hasChainChanged = current, false
	s.mutex.Unlock()
	s.wakeup.Notify()
	if current.Scrubbed != previous.Scrubbed || current.CorruptRangeCount != previous.CorruptRangeCount || (current.Err == nil) != (previous.Err == nil) {
		s.manager.changed.Notify()
	} else if previous.Err, current.Err = nil, nil; current == previous && !hasChainChanged {
		return
	}
	s.changed.Notify()
}

func (s *Set) computeStatusLocked() SetStatus {
	current := SetStatus{
		Scrubbed: watermark.Unbounded, IntactScrubbed: watermark.Unbounded, SegmentCount: len(s.segments) - len(s.retired),
		Err: cmp.Or(errors.Join(s.tasks.errors[:]...), s.scrubber.patchError),
	}
	rules := s.manager.tombstones.View().Stamp().Rules
	for class, members := range s.classes {
		current.Scrubbed, current.StoredBytes = current.Scrubbed.Min(class.stamp), current.StoredBytes+members.sizeBytes
		if !class.isCorrupt {
			current.IntactScrubbed = current.IntactScrubbed.Min(class.stamp)
		}
		if class.needsBackfill(rules) {
			current.PendingCompactionBytes += members.sizeBytes
		}
	}
	for d := range s.pending.files {
		current.Scrubbed = current.Scrubbed.Min(d.stamp)
	}
	current.Scrubbed.Sequence = min(current.Scrubbed.Sequence, s.locator.removedSequence, s.locator.passSequence)
	for _, r := range s.locator.runs {
		current.StoredBytes += r.GetSizeBytes()
	}
	for c := range s.corruptChains {
		current.CorruptRangeCount += len(c.published.Corrupt)
	}
	if s.computeMergeBytesLocked != nil {
		current.PendingCompactionBytes += s.computeMergeBytesLocked()
	}
	return current
}
