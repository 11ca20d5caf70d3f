package spill

import (
	"time"
)

const (
	// MaxBuildDelay is how long a leader may wait after a cut before it builds the segment. The link tombstones of
	// its late links arrive meanwhile. A build omits their rows for free, whereas a scrub encodes their pages again in each copy.
	MaxBuildDelay = time.Second
	// A range with fewer rows has too few pages to be worth that wait.
	minDelayedRowCount = 2048
)

// RequestBuild ends the delay of the builds through offset, for a caller that waits for them.
func (w *Writer) RequestBuild(offset uint64) {
	w.log.Mutex.Lock()
	w.requestedThrough = max(w.requestedThrough, offset)
	w.log.Mutex.Unlock()
	w.log.Changed.Notify()
}

// isBuildDelayedLocked reports whether the leader waits for link tombstones before it builds the oldest
// unbuilt range. It does so while they keep arriving, unless a reader waits, builds lag or memory is short.
func (w *Writer) isBuildDelayedLocked(now time.Time) bool {
	next := w.log.Unbuilt[0]
	return len(w.log.Unbuilt) == 1 && now.Sub(next.CutAt) < MaxBuildDelay && next.Offsets.After >= w.requestedThrough &&
		next.Proposed.CountRows() >= minDelayedRowCount && w.limits.unbuiltBytes.Load() < maxHostUnbuiltBytes/2 &&
		w.log.Tombstones.View().LastLinkSequence() > next.Filtered.Sequence
}
