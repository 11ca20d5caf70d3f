// Package spill moves the cut ranges of a log replica into segments, by building or copying them, and truncates its log.
//
// A replica deletes its log through a cut only when its own spill or every active storage replica holds
// the records (I4). That deletion is its acknowledgement of the erasure entries before the cut.
package spill

import (
	"cmp"
	"errors"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
	"github.com/torvik/tombline/internal/roles/partition/state"
	"github.com/torvik/tombline/internal/stores/store"
)

const (
	maintenancePollInterval = 250 * time.Millisecond
	maintenanceRetryDelay   = time.Second
)

// Writer maintains the spill of one log replica.
type Writer struct {
	// OnDrop is called before the spill drops the offsets through durable. It must be set before any goroutine starts.
	OnDrop func(durable logpos.Offset)
	Store  *store.Store
	log    *raftlog.Log
	table  *raftlog.Table
	limits *Limits
	// writeLock admits one writer to the end of the spill. It guards the next two fields.
	writeLock      platform.Semaphore
	copyTimedOutAt time.Time
	// inheritedCopyFailedAt is the end of the last call of copyInheritedSegment that has asked in vain.
	inheritedCopyFailedAt time.Time
	// unspilledThrough, unless 0, is the end of the range that a follower has no space to spill.
	unspilledThrough atomic.Uint64
	// leaderDurable, unless 0, is a durable offset for RunRelease.
	leaderDurable atomic.Uint64
	hasUnbuilt    atomic.Bool

	// log.Mutex guards the memory of the uncut and unbuilt ranges, and the last error of RunMaintenance.
	unbuiltBytes int64
	diskError    error
	// log.Mutex also guards inheritedOffset, the argument of StartTermLocked.
	inheritedOffset logpos.Offset
}

// NewWriter returns the Writer of the spill segments.
func NewWriter(log *raftlog.Log, table *raftlog.Table, segments *store.Store, limits *Limits) *Writer {
	return &Writer{Store: segments, log: log, table: table, limits: limits, writeLock: platform.NewSemaphore(1)}
}

// StartTermLocked states that the replica leads, and that readers wait for the batches through inheritedOffset.
func (w *Writer) StartTermLocked(inheritedOffset logpos.Offset) { w.inheritedOffset = inheritedOffset }

// EndTermLocked states that the next leader may wait for the segments of this one.
func (w *Writer) EndTermLocked() { w.Store.SkipPacingThrough(w.log.State.CutOffset) }

// GetDiskErrorLocked returns the error that keeps the log from shrinking, or nil.
func (w *Writer) GetDiskErrorLocked() error { return w.diskError }

// RunMaintenance moves cut ranges into the spill and truncates the log.
func (w *Writer) RunMaintenance() {
	for w.log.Context.Err() == nil {
		changed := w.log.Changed.Changed()
		hasBuilt, err := w.advanceSpill()
		// The log shrinks even if the spill cannot grow.
		err = cmp.Or(err, w.truncateLog())
		w.log.Group.WriteErrors().RecordResult("maintenance", err)
		w.log.Mutex.Lock()
		w.diskError = err
		hasPendingWork := len(w.log.Boundaries) > 0 || w.log.MayBecomeSeed()
		w.log.Mutex.Unlock()

		var poll <-chan time.Time
		switch {
		case w.log.Context.Err() != nil:
			return
		case err != nil:
			w.log.Logger.Error("log maintenance failed", "error", err)
			changed, poll = nil, time.After(maintenanceRetryDelay)
		case hasBuilt:
			continue
		case hasPendingWork:
			poll = time.After(maintenancePollInterval)
		}
		select {
		case <-w.log.Context.Done():
		case <-changed:
		case <-poll:
		}
	}
}

// advanceSpill drops from the spill what storage holds, and adds the next range if it is due.
func (w *Writer) advanceSpill() (hasBuilt bool, err error) {
	if err := w.writeLock.Acquire(w.log.Context); err != nil {
		return false, err
	}
	defer w.writeLock.Release()
	spillStatus := w.Store.Status()
	var unspilledThrough logpos.Offset
	defer func() { w.unspilledThrough.Store(uint64(unspilledThrough)) }()

	w.log.Mutex.Lock()
	w.DiscardBuiltLocked(spillStatus.Through)
	durable, isLeader := w.log.State.Durable, w.log.IsLeader
	if isLeader {
		w.Store.SkipPacingThrough(w.inheritedOffset)
	}
	var next *state.Range
	inherited := w.selectInheritedRangeLocked()
	urgency := w.getSpillUrgencyLocked(spillStatus.Through)
	if urgency != spillNotDue {
		next = w.log.Unbuilt[0]
	}
	w.log.Mutex.Unlock()

	if durable > spillStatus.Start && w.log.MayBecomeSeed() {
		return false, nil
	}
	// The empty spill of a follower is not updated, which saves it an fsync for each cut.
	if durable > spillStatus.Start && (isLeader || urgency != spillNotDue || spillStatus.Start < spillStatus.Through) {
		if err := w.dropThrough(durable); err != nil {
			return false, err
		}
		w.log.Changed.Notify()
	}
	if urgency == spillNotDue {
		return false, nil
	}
	if !isLeader {
		if err := w.checkRangeSpace(next.PayloadBytes); err != nil {
			unspilledThrough = next.Offsets.Through
			return false, err
		}
	}
	if leaderID := w.log.Group.Status().Leader; !w.copySegment(w.log.Context, next, leaderID, leaderID, segmentCopyTimeout) && !w.copyInheritedSegment(next) {
		if inherited != nil {
			w.listRange(w.log.Context, inherited)
			return true, nil
		}
		if urgency != spillRequired {
			return false, nil
		}
		if err := w.buildSegment(w.log.Context, next); err != nil {
			return false, err
		}
	}
	w.log.Mutex.Lock()
	w.DiscardBuiltLocked(w.Store.Status().Through)
	w.log.Mutex.Unlock()
	w.log.Changed.Notify()
	return true, nil
}

// dropThrough drops from the spill what the log has left to storage.
func (w *Writer) dropThrough(durable logpos.Offset) error {
	w.OnDrop(durable)
	return w.Store.DropThrough(durable)
}

// MarkLostOffsets marks the offsets as corrupt that the log has dropped for the sake of the spill, and
// that the spill lacks (I4). A repair copies them, and the segments that remain stay in use.
func (w *Writer) MarkLostOffsets() error {
	w.log.Mutex.Lock()
	checkpoint := w.log.Checkpoint
	w.log.Mutex.Unlock()
	through := w.Store.Status().Through
	if checkpoint.CutOffset <= max(through, checkpoint.Durable) {
		return nil
	}
	w.log.Logger.Error("files of the spill are lost", "through", through, "expected_through", checkpoint.CutOffset)
	return errors.Join(w.Store.DropThrough(checkpoint.Durable), w.Store.SkipThrough(w.log.Context, checkpoint.CutOffset))
}
