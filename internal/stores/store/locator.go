package store

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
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

// segmentLocator builds, merges, scrubs and searches the locator runs of a Set. They only spare reads:
// a segment that none covers is probed directly. docs/internals/format/locator.md explains how subject runs keep I7.
type segmentLocator struct {
	set        *Set
	isDisabled bool
	// nextBuildTimes belongs to the locator task of each kind.
	nextBuildTimes [locator.KindCount]time.Time
	// passStart belongs to the scrub task. It is zero between two passes of scrubRemovedMembers.
	passStart time.Time

	// Set.mutex guards the fields below. Subject runs and their files change only under Set.scrubber.lock.
	runs       []*locatorRun
	lastNumber uint64
	// lastRemovalTime is when a segment was last removed, or else when the set was opened.
	lastRemovalTime time.Time
	// maxRewrittenBytes is maxRewrittenRunBytes, or less in a test.
	maxRewrittenBytes int64
	// uncovered holds the segments that no published run covers.
	uncovered [locator.KindCount]map[*entry]struct{}
	// The subject entries of removed segments are scrubbed to the lower of these. A pass moves
	// removedSequence to passSequence while it runs. Each is math.MaxUint64 if it holds nothing.
	removedSequence, passSequence logpos.Sequence
}

const runNameFormat = "%d" + locator.FileSuffix

func (l *segmentLocator) getRunPath(number uint64) string {
	return l.set.directory.JoinPath(fmt.Sprintf(runNameFormat, number))
}

func (r *locatorRun) hasRemovedMembersLocked() bool { return r.liveCount < len(r.members) }

// listRunsLocked returns the runs of kind, also one that is being written.
func (l *segmentLocator) listRunsLocked(kind locator.Kind) []*locatorRun {
	return slices.DeleteFunc(slices.Clone(l.runs), func(r *locatorRun) bool { return r.Kind != kind })
}

// addRunLocked registers opened, which covers no segment until it is published.
func (l *segmentLocator) addRunLocked(opened *locator.Run, number uint64) *locatorRun {
	r := &locatorRun{Run: opened, number: number, members: make([]*entry, len(opened.Members))}
	for index, member := range opened.Members {
		if e := l.set.segments[SegmentID(member.ID)]; e != nil && e.file != nil {
			r.members[index], r.liveCount = e, r.liveCount+1
		}
	}
	l.runs = append(l.runs, r)
	return r
}

// publishRunLocked makes r the run that covers its members.
func (l *segmentLocator) publishRunLocked(r *locatorRun) {
	r.isPublished = true
	for index, e := range r.members {
		if e != nil {
			e.located[r.Kind], r.liveEntryCount = runMember{r, index}, r.liveEntryCount+r.Members[index].EntryCount
			delete(l.uncovered[r.Kind], e)
		}
	}
}

// removeMemberLocked takes e, whose file is removed, out of the runs. Its subject entries inherit its stamp.
func (l *segmentLocator) removeMemberLocked(e *entry) {
	l.lastRemovalTime = time.Now()
	for kind := range locator.KindCount {
		delete(l.uncovered[kind], e)
	}
	for _, r := range l.runs {
		index := slices.Index(r.members, e)
		if index < 0 {
			continue
		}
		r.members[index], r.liveCount, e.located[r.Kind] = nil, r.liveCount-1, runMember{}
		if r.isPublished {
			r.liveEntryCount -= r.Members[index].EntryCount
		}
		if r.Kind == locator.Subjects {
			l.removedSequence = min(l.removedSequence, e.stamp.Sequence)
		}
	}
}

// removeRuns durably removes runs. For subject runs, the caller holds scrubber.lock.
func (l *segmentLocator) removeRuns(runs ...*locatorRun) (err error) {
	if len(runs) == 0 {
		return nil
	}
	for _, r := range runs {
		_ = r.Close() // The file is removed next.
		path := l.getRunPath(r.number)
		err = errors.Join(err, l.set.directory.RemoveFile(path), l.set.directory.RemoveFile(path+platform.TemporarySuffix))
	}
	if err == nil {
		err = l.set.directory.Sync()
	}
	l.set.update(func() {
		for _, r := range runs {
			r.isDamaged = true
			for _, e := range r.members {
				if e != nil && e.located[r.Kind].run == r {
					e.located[r.Kind], l.uncovered[r.Kind][e] = runMember{}, struct{}{}
				}
			}
		}
		l.runs = slices.DeleteFunc(l.runs, func(r *locatorRun) bool { return err == nil && slices.Contains(runs, r) })
	})
	return err
}

// checkRunError schedules the removal of r if err says that it is damaged.
func (l *segmentLocator) checkRunError(r *locatorRun, err error) {
	if errors.Is(err, locator.ErrDamaged) {
		l.set.env.Logger.Warn("locator run is damaged and will be rebuilt", "path", l.getRunPath(r.number), "error", err)
		l.set.update(func() { r.isDamaged = true })
	}
}

// loadRuns opens the runs of files, after the segments. It removes those that are unreadable
// or were merged, and completes the removals of an interrupted scrub.
func (l *segmentLocator) loadRuns(files *directoryListing) error {
	slices.Sort(files.runNumbers)
	for _, number := range slices.Backward(files.runNumbers) {
		l.lastNumber = max(l.lastNumber, number)
		file, err := l.set.env.FS.OpenReadWrite(l.getRunPath(number), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		// A process that was killed may have left a removal that is not durable.
		if opened, err := locator.Open(file); err == nil && file.SyncData() == nil && l.adoptRun(opened, number) {
			continue
		}
		if err := errors.Join(file.Close(), l.set.directory.RemoveFile(l.getRunPath(number)), l.set.directory.Sync()); err != nil {
			return err
		}
	}
	if len(files.removedSubjects) == 0 {
		return nil
	}
	if err := l.scrubRuns(files.removedSubjects); err != nil {
		return err
	}
	return l.set.scrubber.clearRedoLog()
}

// adoptRun publishes opened, unless a newer run covers one of its members.
func (l *segmentLocator) adoptRun(opened *locator.Run, number uint64) (isAdopted bool) {
	l.set.update(func() {
		for _, member := range opened.Members {
			// No later segment may get the ID of a removed member.
			l.set.committer.lastID = max(l.set.committer.lastID, SegmentID(member.ID))
			if e := l.set.segments[SegmentID(member.ID)]; e != nil && e.located[opened.Kind].run != nil {
				return
			}
		}
		r := l.addRunLocked(opened, number)
		l.publishRunLocked(r)
		if r.Kind == locator.Subjects && r.hasRemovedMembersLocked() {
			l.removedSequence = l.set.committer.state.Stamp.Sequence
		}
		isAdopted = true
	})
	return isAdopted
}
