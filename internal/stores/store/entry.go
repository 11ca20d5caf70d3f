package store

import (
	"container/list"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/stores/locator"
	"github.com/torvik/tombline/internal/stores/segment"
)

// SegmentID names a segment within its Set. IDs rise in the order of commits.
type SegmentID uint64

// stampClass is the state by which the background work chooses segments.
type stampClass struct {
	stamp watermark.Stamp
	// isCorrupt is set if any part of the file is damaged, and isUnscrubbable if a scrub needs such a part.
	isCorrupt, isUnscrubbable bool
	// isRetired is set once the segment has left its chain.
	isRetired bool
}

// classMembers is the segments of one stampClass. Sweeps keep the classes few.
type classMembers struct {
	entries   map[*entry]struct{}
	sizeBytes int64
}

// entry is one segment file. Set.mutex guards its mutable fields.
type entry struct {
	id      SegmentID
	chain   *Chain
	offsets Range
	// file is nil if the header is unreadable.
	file *segment.File

	// These change only in Set.reclassifyLocked.
	stampClass
	sizeBytes int64

	// isMissing is set once the file could not be opened again.
	isMissing bool
	// isMergeBoundary is set once its large values have not fitted one merge with those of the segments before it.
	isMergeBoundary bool

	pinCount              int
	verifiedAt, retiredAt time.Time
	// queued is the element of verificationProgress.queue, while the segment is intact and in a chain.
	queued  *list.Element
	located [locator.KindCount]runMember
	// change caches the result of getRuleChangeLocked until the backfill.
	change ruleChange
	// movedIndexes caches the results of Set.getMovedIndex for spans and log records.
	movedIndexes [2]*movedIndex
}

// addEntryLocked makes the committed file of e count toward the status.
func (s *Set) addEntryLocked(e *entry) {
	s.segments[e.id], e.queued = e, s.verifier.queue.PushBack(e)
	for kind, uncovered := range s.locator.uncovered {
		// The link rows that have not expired are many, in few files.
		if locator.Kind(kind) != locator.Links || e.file != nil && e.file.Header().Level >= FilteredLevel {
			uncovered[e] = struct{}{}
		}
	}
	s.joinClassLocked(e)
}

// removeEntryLocked forgets e, whose file is durably removed.
func (s *Set) removeEntryLocked(e *entry) {
	s.leaveClassLocked(e)
	s.locator.removeMemberLocked(e)
	s.releaseMovedRuns(e)
	delete(s.segments, e.id)
	delete(s.retired, e)
}

// reclassifyLocked calls change, which may modify the stampClass of e, and reads the size of e again.
func (s *Set) reclassifyLocked(e *entry, change func()) {
	if s.segments[e.id] != e {
		change()
		return
	}
	s.leaveClassLocked(e)
	change()
	s.joinClassLocked(e)
}

func (s *Set) joinClassLocked(e *entry) {
	members := s.classes[e.stampClass]
	if members == nil {
		members = &classMembers{entries: map[*entry]struct{}{}}
		s.classes[e.stampClass] = members
	}
	if e.file != nil {
		e.sizeBytes = e.file.Header().SizeBytes
	}
	members.entries[e], members.sizeBytes = struct{}{}, members.sizeBytes+e.sizeBytes
	if e.isCorrupt || e.isRetired {
		s.verifier.queue.Remove(e.queued)
	}
}

func (s *Set) leaveClassLocked(e *entry) {
	members := s.classes[e.stampClass]
	members.sizeBytes -= e.sizeBytes
	delete(members.entries, e)
	if len(members.entries) == 0 {
		delete(s.classes, e.stampClass)
	}
}

// retireLocked schedules the removal of e, which has left its chain.
func (s *Set) retireLocked(e *entry) {
	s.reclassifyLocked(e, func() { e.isRetired = true })
	e.retiredAt, s.retired[e] = time.Now(), struct{}{}
}

func (s *Set) getEntryState(e *entry) (stamp watermark.Stamp, verifiedAt time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return e.stamp, e.verifiedAt
}

func computeMinimumStampLocked(entries []*entry) watermark.Stamp {
	stamp := watermark.Unbounded
	for _, e := range entries {
		stamp = stamp.Min(e.stamp)
	}
	return stamp
}

func areLiveLocked(entries []*entry) bool {
	return !slices.ContainsFunc(entries, func(e *entry) bool { return e.isRetired })
}

func getOffsets(entries []*entry) Range {
	return Range{After: entries[0].offsets.After, Through: entries[len(entries)-1].offsets.Through}
}

// pinLocked keeps the files of entries on disk until unpin.
func pinLocked(entries []*entry) {
	for _, e := range entries {
		e.pinCount++
	}
}

func (s *Set) unpin(entries []*entry) {
	hasGarbage := false
	s.mutex.Lock()
	for _, e := range entries {
		e.pinCount--
		hasGarbage = hasGarbage || e.pinCount == 0 && e.isRetired
	}
	s.mutex.Unlock()
	if hasGarbage {
		s.wakeup.Notify()
	}
}

func newCorruptRangeError(offsets Range) error {
	return status.Errorf(status.Unavailable, "offsets (%d, %d] are corrupt on this replica", offsets.After, offsets.Through)
}

// checkReadError returns err. If err says that e is corrupt, it marks e and adds its offsets.
func (s *Set) checkReadError(e *entry, err error) error {
	if !errors.Is(err, segment.ErrCorrupt) {
		return err
	}
	var isNew bool
	s.update(func() {
		isNew, e.isMissing = !e.isCorrupt, e.isMissing || errors.Is(err, errFileMissing)
		s.reclassifyLocked(e, func() { e.isCorrupt = true })
		if isNew {
			s.verifier.isUnsaved, s.damagedNames[e.chain.name] = true, struct{}{}
		}
		e.chain.publishLocked()
	})
	if isNew {
		s.reportCorruption(e, err)
	}
	return fmt.Errorf("%w: %w", newCorruptRangeError(e.offsets), err)
}

// checkLinksApplied marks the first of entries whose stamp is below an expired link entry as
// corrupt, and then fails. Only a file that was rolled back has such a stamp, and no scrub can raise it.
func (s *Set) checkLinksApplied(entries ...*entry) error {
	expired := s.manager.tombstones.View().ExpiredLinkSequence()
	for _, e := range entries {
		if stamp, _ := s.getEntryState(e); stamp.Sequence < expired {
			s.update(func() { s.reclassifyLocked(e, func() { e.isUnscrubbable = true }) })
			_ = e.file.Close() // Every later read fails, because no mask could hide the linked rows.
			return s.checkReadError(e, fmt.Errorf("%w: its sequence is %d, but link entries have expired through %d", segment.ErrCorrupt, stamp.Sequence, expired))
		}
	}
	return nil
}

func (s *Set) reportCorruption(e *entry, err error) {
	s.manager.metrics.corruptSegments.Inc()
	s.env.Logger.Error("segment is corrupt", "path", s.getPath(e), "error", err)
}

// ignoreLostInput returns err, unless it says that one of inputs has left its chain or
// is damaged. ChainStatus.Corrupt reports damage, and the next choice of inputs avoids both.
func (s *Set) ignoreLostInput(inputs []*entry, err error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if errors.Is(err, errSuperseded) || errors.Is(err, os.ErrClosed) && !areLiveLocked(inputs) ||
		errors.Is(err, segment.ErrCorrupt) && slices.ContainsFunc(inputs, func(e *entry) bool { return e.isCorrupt }) {
		return nil
	}
	return err
}
