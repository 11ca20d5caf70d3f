package spill

import (
	"errors"
	"time"

	"github.com/torvik/tombline/internal/roles/partition/raftlog"
)

const (
	// CheckpointInterval is the age of a cut at which the log is truncated without an erasure.
	// It also is above checkpointLogBytes, and while the disk is low.
	CheckpointInterval = 10 * time.Second
	checkpointLogBytes = 32 << 20
	// maxRetainedLogBytes is how much log the leader keeps for a follower that lags.
	maxRetainedLogBytes = 64 << 20
)

// truncateLog deletes the log through the newest cut whose records the spill or
// every storage replica holds (I4), if that is due.
func (w *Writer) truncateLog() error {
	raftStatus, spillThrough := w.log.Group.Status(), w.Store.Status().Through
	w.log.Mutex.Lock()
	maxIndex, hasReplacedEntries := raftStatus.Applied, w.log.HasReplacedEntries()
	if raftStatus.LogBytes < maxRetainedLogBytes && !hasReplacedEntries {
		maxIndex = min(maxIndex, raftStatus.MinActiveMatch)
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

	// While the table is refilled, the other replicas supply these records too, so erasures need not wait.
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
