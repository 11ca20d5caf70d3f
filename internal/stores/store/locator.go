package store

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/stores/locator"
)

// locatorRun is a locator.Run of a Set. Set.mutex guards its mutable fields.
type locatorRun struct {
	*locator.Run
	number uint64
	// members has the segment of each locator.Member, or nil once its file is removed.
	members []*entry
	// liveCount and liveEntryCount count the other members and their entries.
	liveCount      int
	liveEntryCount int64
	// isPublished is false while the run is being written. isDamaged schedules its removal.
	isPublished, isDamaged bool
}

// runMember is the index of a segment in a published run. run is nil if none covers the segment.
type runMember struct {
	run   *locatorRun
	index int
}

// locatorState is the runs of a Set. They only spare reads: a segment that none covers is
// probed directly. docs/format/locator.md explains how subject runs keep I7.
type locatorState struct {
	isDisabled bool
	// nextBuildTimes belongs to the locator task of each kind.
	nextBuildTimes [locator.KindCount]time.Time
	// passStart belongs to the scrub task. It is zero between two passes of scrubRemovedMembers.
	passStart time.Time

	// Set.mutex guards the fields below. Subject runs and their files change only under Set.scrubLock.
	runs       []*locatorRun
	lastNumber uint64
	// lastRemovalTime is when a segment was last removed.
	lastRemovalTime time.Time
	// maxRewrittenBytes is maxRewrittenRunBytes, or less in a test.
	maxRewrittenBytes int64
	// uncovered holds the segments that no published run covers.
	uncovered [locator.KindCount]map[*entry]struct{}
	// The subject entries of removed segments are scrubbed to the lower of these. A pass moves
	// removedSequence to passSequence while it runs. Each is math.MaxUint64 if it holds nothing.
	removedSequence, passSequence uint64
}

const runNameFormat = "%d" + locator.FileSuffix

func (s *Set) getRunPath(number uint64) string {
	return s.directory.JoinPath(fmt.Sprintf(runNameFormat, number))
}

func (r *locatorRun) hasRemovedMembersLocked() bool { return r.liveCount < len(r.members) }

// listRunsLocked returns the runs of kind, also one that is being written.
func (s *Set) listRunsLocked(kind locator.Kind) []*locatorRun {
	return slices.DeleteFunc(slices.Clone(s.locator.runs), func(r *locatorRun) bool { return r.Kind != kind })
}

// addRunLocked registers opened, which covers no segment until it is published.
func (s *Set) addRunLocked(opened *locator.Run, number uint64) *locatorRun {
	r := &locatorRun{Run: opened, number: number, members: make([]*entry, len(opened.Members))}
	for index, member := range opened.Members {
		if e := s.segments[SegmentID(member.ID)]; e != nil && e.file != nil {
			r.members[index], r.liveCount = e, r.liveCount+1
		}
	}
	s.locator.runs = append(s.locator.runs, r)
	return r
}

// publishRunLocked makes r the run that covers its members.
func (s *Set) publishRunLocked(r *locatorRun) {
	r.isPublished = true
	for index, e := range r.members {
		if e != nil {
			e.located[r.Kind], r.liveEntryCount = runMember{r, index}, r.liveEntryCount+r.Members[index].EntryCount
			delete(s.locator.uncovered[r.Kind], e)
		}
	}
}

// removeMemberLocked takes e, whose file is removed, out of the runs. Its subject entries inherit its stamp.
func (s *Set) removeMemberLocked(e *entry) {
	s.locator.lastRemovalTime = time.Now()
	for kind := range locator.KindCount {
		delete(s.locator.uncovered[kind], e)
	}
	for _, r := range s.locator.runs {
		index := slices.Index(r.members, e)
		if index < 0 {
			continue
		}
		r.members[index], r.liveCount, e.located[r.Kind] = nil, r.liveCount-1, runMember{}
		if r.isPublished {
			r.liveEntryCount -= r.Members[index].EntryCount
		}
		if r.Kind == locator.Subjects {
			s.locator.removedSequence = min(s.locator.removedSequence, e.stamp.Sequence)
		}
	}
}

// removeRuns durably removes runs. For subject runs, the caller holds scrubLock.
func (s *Set) removeRuns(runs ...*locatorRun) (err error) {
	if len(runs) == 0 {
		return nil
	}
	for _, r := range runs {
		_ = r.Close() // The file is removed next.
		path := s.getRunPath(r.number)
		err = errors.Join(err, s.directory.RemoveFile(path), s.directory.RemoveFile(path+platform.TemporarySuffix))
	}
	if err == nil {
		err = s.directory.Sync()
	}
	s.update(func() {
		for _, r := range runs {
			r.isDamaged = true
			for _, e := range r.members {
				if e != nil && e.located[r.Kind].run == r {
					e.located[r.Kind], s.locator.uncovered[r.Kind][e] = runMember{}, struct{}{}
				}
			}
		}
		s.locator.runs = slices.DeleteFunc(s.locator.runs, func(r *locatorRun) bool { return err == nil && slices.Contains(runs, r) })
	})
	return err
}

// checkRunError schedules the removal of r if err says that it is damaged.
func (s *Set) checkRunError(r *locatorRun, err error) {
	if errors.Is(err, locator.ErrDamaged) {
		s.env.Logger.Warn("locator run is damaged and will be rebuilt", "path", s.getRunPath(r.number), "error", err)
		s.update(func() { r.isDamaged = true })
	}
}

// loadRuns opens the runs of files, after the segments. It removes those that are unreadable
// or were merged, and completes the removals of an interrupted scrub.
func (s *Set) loadRuns(files *directoryListing) error {
	slices.Sort(files.runNumbers)
	for _, number := range slices.Backward(files.runNumbers) {
		s.locator.lastNumber = max(s.locator.lastNumber, number)
		file, err := s.env.FS.OpenReadWrite(s.getRunPath(number), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		// A process that was killed may have left a removal that is not durable.
		if opened, err := locator.Open(file); err == nil && file.SyncData() == nil && s.adoptRun(opened, number) {
			continue
		}
		if err := errors.Join(file.Close(), s.directory.RemoveFile(s.getRunPath(number)), s.directory.Sync()); err != nil {
			return err
		}
	}
	if len(files.removedSubjects) == 0 {
		return nil
	}
	if err := s.scrubRuns(files.removedSubjects); err != nil {
		return err
	}
	return s.clearRedoLog()
}

// adoptRun publishes opened, unless a newer run covers one of its members.
func (s *Set) adoptRun(opened *locator.Run, number uint64) (isAdopted bool) {
	s.update(func() {
		for _, member := range opened.Members {
			// No later segment may get the ID of a removed member.
			s.lastID = max(s.lastID, SegmentID(member.ID))
			if e := s.segments[SegmentID(member.ID)]; e != nil && e.located[opened.Kind].run != nil {
				return
			}
		}
		r := s.addRunLocked(opened, number)
		s.publishRunLocked(r)
		if r.Kind == locator.Subjects && r.hasRemovedMembersLocked() {
			s.locator.removedSequence = s.state.Stamp.Sequence
		}
		isAdopted = true
	})
	return isAdopted
}
