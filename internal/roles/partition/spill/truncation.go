package spill

import (
	"errors"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
	"github.com/torvik/tombline/internal/roles/partition/state"
)

const (
	// CheckpointInterval is the age of a cut at which the log is truncated without an erasure.
	// It also is above checkpointLogBytes, and while the disk is low.
	CheckpointInterval = 10 * time.Second
	checkpointLogBytes = 32 << 20
	// maxRetainedLogBytes is how much log the leader keeps for a follower that lags.
	maxRetainedLogBytes = 64 << 20
)

// mustKeepOutcomesLocked reports whether the entries after State.Durable stay in the log although the spill has their
// rows. They may be the last copy of their idempotency records and drops if the table is incomplete. A leader also
// keeps them until storage lags, as its followers do, because it may lead again after the loss of all tables (I1).
func (w *Writer) mustKeepOutcomesLocked() bool {
	durable := w.log.State.Durable
	index := slices.IndexFunc(w.log.Boundaries, func(boundary state.Boundary) bool { return boundary.State.CutOffset > durable })
	isPullExpected := index >= 0 && w.log.Checkpoint.CutOffset <= durable && time.Since(w.log.Boundaries[index].AppliedAt) < followerSpillDelay
	return !w.log.Unwritten.IsTableComplete() || w.log.IsLeader && isPullExpected && !w.log.Disk.IsLow()
}

// truncateLog deletes the log through the newest cut whose records the spill or
// every storage replica holds (I4), if that is due.
func (w *Writer) truncateLog() error {
	raftStatus, spillThrough := w.log.Group.Status(), w.Store.Status().Through
	w.log.Mutex.Lock()
	maxIndex, hasReplacedEntries := raftStatus.Applied, w.log.HasReplacedEntries()
	if raftStatus.LogBytes < maxRetainedLogBytes && !hasReplacedEntries {
		maxIndex = min(maxIndex, raftStatus.MinActiveMatch)
	}
	if w.mustKeepOutcomesLocked() {
		spillThrough = 0
	}
	if platform.Stage == "memory" {
		maxIndex = min(maxIndex, w.log.GetRegroupedLimit())
	}
	target, isEligible := w.log.FindCheckpoint(spillThrough, maxIndex)
	if !isEligible || w.log.MayBecomeSeed() {
		w.log.Mutex.Unlock()
		return nil
	}
	hasErasure := target.State.Erased != w.log.Checkpoint.Erased
	isDue := hasErasure || hasReplacedEntries || raftStatus.LogBytes > checkpointLogBytes || time.Since(w.log.Boundaries[0].AppliedAt) > CheckpointInterval
	w.log.Mutex.Unlock()
	if !isDue && !w.log.Disk.IsLow() {
		return nil
	}

	// While the table is refilled, storage has these records, so erasures need not wait.
	if _, err := w.table.Write(); err != nil && !errors.Is(err, raftlog.ErrTableIncomplete) {
		return err
	}
	if err := w.log.Group.Compact(target.Index, target.State.Encode()); err != nil {
		return err
	}
	w.log.Mutex.Lock()
	w.log.SetCheckpoint(target)
	w.log.Mutex.Unlock()
	if hasErasure {
		w.log.ReportSoon()
	}
	return nil
}
