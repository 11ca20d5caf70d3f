package store

import (
	"cmp"
	"context"
	"errors"
	"math"
	"os"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/stores/locator"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/index/hashindex"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// removedSubject states that a patch takes the last entry of a fingerprint out of the subject index of a segment.
type removedSubject struct {
	ID          SegmentID
	Fingerprint uint64
}

// listRemovedSubjectsLocked returns what the patches of batch remove, if the set has a subject run.
func (l *segmentLocator) listRemovedSubjectsLocked(batch *redoBatch) (removed []removedSubject) {
	if len(l.listRunsLocked(locator.Subjects)) == 0 {
		return nil
	}
	for index, patch := range batch.patches {
		for _, fingerprint := range patch.RemovedFingerprints {
			removed = append(removed, removedSubject{batch.entries[index].id, fingerprint})
		}
	}
	return removed
}

// removeRunsLackingMarkers removes the subject runs of each segment to which batch adds a pending
// marker, because no entry can be added to a run. The caller holds scrubber.lock, and has not logged batch.
func (l *segmentLocator) removeRunsLackingMarkers(batch *redoBatch) error {
	// No lookup searches for the other markers.
	marker := segment.FingerprintSubject(link.NewPendingMarker(0, 0).Digest)
	l.set.mutex.Lock()
	runs := slices.DeleteFunc(l.listRunsLocked(locator.Subjects), func(r *locatorRun) bool {
		for index, patch := range batch.patches {
			if slices.Contains(patch.AddedFingerprints, marker) && slices.Contains(r.members, batch.entries[index]) {
				return false
			}
		}
		return true
	})
	l.set.mutex.Unlock()
	return l.removeRuns(runs...)
}

// scrubRuns durably takes out of the subject runs each of removed,
// and the entries of removed segments for those fingerprints. It removes a run
// that it cannot edit. The caller holds scrubber.lock, and has applied the patches.
func (l *segmentLocator) scrubRuns(removed []removedSubject) error {
	l.set.mutex.Lock()
	runs := l.listRunsLocked(locator.Subjects)
	l.set.mutex.Unlock()
	byID, all := map[SegmentID][]uint64{}, make([]uint64, 0, len(removed))
	for _, subject := range removed {
		byID[subject.ID], all = append(byID[subject.ID], subject.Fingerprint), append(all, subject.Fingerprint)
	}
	slices.Sort(all)
	all = slices.Compact(all)
	errs := make([]error, len(runs))
	runConcurrently(len(runs), func(index int) {
		if l.scrubRun(runs[index], byID, all) != nil {
			errs[index] = l.removeRuns(runs[index])
		}
	})
	return cmp.Or(errs...)
}

func (l *segmentLocator) scrubRun(r *locatorRun, byID map[SegmentID][]uint64, all []uint64) (err error) {
	l.set.mutex.Lock()
	members, hasRemovedMembers := slices.Clone(r.members), r.hasRemovedMembersLocked()
	l.set.mutex.Unlock()
	var obsolete []locator.Entry
	if hasRemovedMembers {
		if obsolete, err = l.findInRun(r, all); err != nil {
			return err
		}
		obsolete = slices.DeleteFunc(obsolete, func(listed locator.Entry) bool {
			return listed.Member() < len(members) && members[listed.Member()] != nil
		})
	}
	for index, e := range members {
		if e != nil {
			for _, fingerprint := range byID[e.id] {
				obsolete = append(obsolete, locator.NewEntry(fingerprint, index))
			}
		}
	}
	if len(obsolete) == 0 {
		return nil
	}
	slices.Sort(obsolete)
	if l.set.manager.IsIngesting() {
		return r.Remove(obsolete, 1)
	}
	// A burst of erasures changes millions of blocks of one run.
	return r.Remove(obsolete, sweepConcurrency/2)
}

// forEachSubject is hashindex.ForEachSubject for e, which has none once its file is closed.
func (l *segmentLocator) forEachSubject(e *entry, first, end uint64, visit func(fingerprint uint64)) error {
	if err := hashindex.ForEachSubject(e.file, first, end, visit); !errors.Is(err, os.ErrClosed) {
		return l.set.checkReadError(e, err)
	}
	return nil
}

// maxRewrittenRunBytes of a run are rewritten in about half of the default Config.MaxMergeDelay.
const maxRewrittenRunBytes = 1 << 30

// delaysErasuresLocked reports whether erasures wait until r is rewritten without its removed members.
// Nothing else can find the other subjects of the erased rows that those members had.
func (r *locatorRun) delaysErasuresLocked(maxBytes int64) bool {
	return r.Kind == locator.Subjects && r.hasRemovedMembersLocked() && r.GetSizeBytes() <= maxBytes
}

// scrubRemovedMembers brings the subject entries of removed segments, which no patch reaches, to the
// sequence of view. It waits for the rewrites of the locator task for Config.MaxMergeDelay, and then
// removes those runs. It returns the remaining time of that wait.
func (l *segmentLocator) scrubRemovedMembers(ctx context.Context, view *tombstone.View) (delay time.Duration, err error) {
	target := view.Stamp().Sequence
	l.set.mutex.Lock()
	l.passSequence, l.removedSequence = min(l.passSequence, l.removedSequence), math.MaxUint64
	sequence := l.passSequence
	l.set.mutex.Unlock()
	if sequence >= target {
		return never, nil
	}
	if l.passStart.IsZero() {
		l.passStart = time.Now()
	}
	err = l.set.scrubber.withLock(ctx, func() error {
		l.set.mutex.Lock()
		runs := slices.DeleteFunc(l.listRunsLocked(locator.Subjects), func(r *locatorRun) bool { return !r.hasRemovedMembersLocked() })
		awaitsRewrite := slices.ContainsFunc(runs, func(r *locatorRun) bool { return r.delaysErasuresLocked(l.maxRewrittenBytes) })
		l.set.mutex.Unlock()
		delay = l.set.manager.config.MaxMergeDelay - time.Since(l.passStart)
		if awaitsRewrite && delay > 0 {
			return nil
		}
		if err := l.removeRuns(runs...); err != nil {
			return err
		}
		delay, l.passStart = never, time.Time{}
		l.set.update(func() { l.passSequence = math.MaxUint64 })
		return nil
	})
	return delay, err
}
