package store

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/locator"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/index/hashindex"
)

const (
	// locatorBuildInterval lets the segments of one round share a run.
	locatorBuildInterval = 5 * time.Second
	// A new run takes no further segment once it has maxBuildSegmentCount or maxBuildRowCount,
	// which bounds the trace hashes in memory.
	maxBuildSegmentCount = 256
	maxBuildRowCount     = 16 << 20
	// A storage replica that has lost a segment to a round within maxRoundPause needs backlogSegmentFactor times as many for a new run.
	maxRoundPause        = 2 * time.Minute
	backlogSegmentFactor = 8
	// runBaseWeight is added to the entries of a run in comparing sizes. Rewriting that many takes as long as a sync.
	runBaseWeight = 1 << 16
	// Link runs are small and each erasure searches them for many traces, so their sizes differ by at least linkRunSizeRatio.
	linkRunSizeRatio = 16
)

// planWorkLocked returns the runs of kind to remove and to merge, and whether a new run is due.
func (l *segmentLocator) planWorkLocked(kind locator.Kind, stamp watermark.Stamp) (obsolete, inputs []*locatorRun, needsBuild bool) {
	var current []*locatorRun
	for _, r := range l.listRunsLocked(kind) {
		if r.isDamaged || !r.isPublished || r.liveCount == 0 || kind == locator.Subjects && r.Rules < stamp.Rules {
			obsolete = append(obsolete, r)
		} else if kind == locator.Traces || r.Rules == stamp.Rules {
			current = append(current, r)
		}
	}
	inputs = chooseRunsToMergeLocked(current)
	if min(l.removedSequence, l.passSequence) < stamp.Sequence {
		if index := slices.IndexFunc(current, func(r *locatorRun) bool { return r.delaysErasuresLocked(l.maxRewrittenBytes) }); index >= 0 {
			inputs = current[index : index+1]
		}
	}
	return obsolete, inputs, l.needsRunsLocked() && len(l.uncovered[kind]) > 0
}

func (l *segmentLocator) needsRunsLocked() bool {
	minSegmentCount := l.set.manager.config.MinLocatorSegmentCount
	// Rounds remove the segments of a backlog within minutes, and each erasure would then rewrite their subject run.
	if l.set.partition != nil && l.set.manager.config.IsRegrouping && time.Since(l.lastRemovalTime) < maxRoundPause {
		minSegmentCount *= backlogSegmentFactor
	}
	return !l.isDisabled && l.set.status.SegmentCount >= minSegmentCount
}

// CountPendingLocatorBytes returns the size of the runs that await a merge, and of the segments that await a run.
func (s *Set) CountPendingLocatorBytes() (sizeBytes int64) {
	stamp := s.manager.tombstones.View().Stamp()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for kind := range locator.KindCount {
		_, inputs, needsBuild := s.locator.planWorkLocked(kind, stamp)
		for _, r := range inputs {
			sizeBytes += r.GetSizeBytes()
		}
		if !needsBuild {
			continue
		}
		for e := range s.locator.uncovered[kind] {
			if !e.isCorrupt && !e.isRetired {
				sizeBytes += e.sizeBytes
			}
		}
	}
	return sizeBytes
}

// maintainRuns removes, merges or builds one run of kind.
func (l *segmentLocator) maintainRuns(ctx context.Context, kind locator.Kind) (time.Duration, error) {
	stamp := l.set.manager.tombstones.View().Stamp()
	l.set.mutex.Lock()
	obsolete, inputs, needsBuild := l.planWorkLocked(kind, stamp)
	l.set.mutex.Unlock()
	switch delay := time.Until(l.nextBuildTimes[kind]); {
	case len(obsolete) > 0:
		return 0, l.withRunAccess(ctx, kind, func() error { return l.removeRuns(obsolete...) })
	case len(inputs) == 0 && !needsBuild:
		return never, nil
	case l.set.isDiskLow != nil && l.set.isDiskLow():
		return locatorBuildInterval, nil
	case len(inputs) > 0:
		return 0, l.mergeRuns(ctx, inputs)
	case delay > 0:
		return delay, nil
	}
	return l.buildRun(ctx, kind, stamp.Rules)
}

// withRunAccess calls change, under scrubber.lock if the runs of kind are scrubbed.
func (l *segmentLocator) withRunAccess(ctx context.Context, kind locator.Kind, change func() error) error {
	if kind == locator.Subjects {
		return l.set.scrubber.withLock(ctx, change)
	}
	return cmp.Or(change(), ctx.Err())
}

// chooseRunsToMergeLocked returns the most of the smallest runs among which none is much over half of
// the total, so each merge of an entry nearly doubles its run and n entries are in O(log n) runs. If there
// are none, it returns one run in which half of the members are removed.
func chooseRunsToMergeLocked(runs []*locatorRun) (inputs []*locatorRun) {
	slices.SortFunc(runs, func(a, b *locatorRun) int { return cmp.Compare(a.liveEntryCount, b.liveEntryCount) })
	// A run with over half of the members that fit is final, so retention removes it whole.
	mergeable := slices.DeleteFunc(slices.Clone(runs), func(r *locatorRun) bool { return r.liveCount > locator.MaxMemberCount/2 })
	total, memberCount := int64(runBaseWeight), 0
	for index, r := range mergeable {
		memberCount += r.liveCount
		limit := total + total/4
		if r.Kind == locator.Links {
			limit = linkRunSizeRatio * total
		}
		if index > 0 && r.liveEntryCount <= limit && memberCount <= locator.MaxMemberCount {
			inputs = mergeable[:index+1]
		}
		total += r.liveEntryCount
	}
	if index := slices.IndexFunc(runs, func(r *locatorRun) bool { return 2*r.liveCount <= len(r.members) }); inputs == nil && index >= 0 {
		return runs[index : index+1]
	}
	return inputs
}

// runContent is the input of a new run.
type runContent struct {
	kind       locator.Kind
	rules      logpos.Sequence
	members    []*entry
	entryCount int64
	sources    []locator.Source
}

// mergeRuns replaces inputs with one run of their remaining members.
func (l *segmentLocator) mergeRuns(ctx context.Context, inputs []*locatorRun) error {
	content := runContent{kind: inputs[0].Kind, rules: inputs[0].Rules}
	l.set.mutex.Lock()
	for _, r := range inputs {
		memberIndexes := slices.Repeat([]int{-1}, len(r.members))
		for index, e := range r.members {
			if e != nil {
				memberIndexes[index], content.members = len(content.members), append(content.members, e)
			}
		}
		source := r.NewSource(memberIndexes)
		content.entryCount += r.liveEntryCount
		content.sources = append(content.sources, func(dst []locator.Entry, first, end uint64) ([]locator.Entry, error) {
			dst, err := source(dst, first, end)
			l.checkRunError(r, err)
			return dst, err
		})
	}
	l.set.mutex.Unlock()
	if len(content.members) == 0 {
		return nil
	}
	return l.writeRun(ctx, content, inputs)
}

// chooseUncovered returns the next segments to cover, the oldest first, and whether there are more.
func (l *segmentLocator) chooseUncovered(ctx context.Context, kind locator.Kind, rules logpos.Sequence) (entries []*entry, hasMore bool) {
	if l.set.committer.lock.Acquire(ctx, 1) != nil {
		return nil, false
	}
	defer l.set.committer.lock.Release(1)
	l.set.mutex.Lock()
	defer l.set.mutex.Unlock()
	for e := range l.uncovered[kind] {
		// After a restart, the stamp in the state file stands for the removed members of subject runs.
		if !e.isCorrupt && !e.isRetired && (kind != locator.Subjects || e.stamp.Rules == rules && e.stamp.Sequence >= l.set.committer.state.Stamp.Sequence) {
			entries = append(entries, e)
		}
	}
	slices.SortFunc(entries, func(a, b *entry) int { return cmp.Compare(a.id, b.id) })
	var rowCount int64
	for index, e := range entries {
		if index == maxBuildSegmentCount || kind != locator.Subjects && rowCount >= maxBuildRowCount {
			return entries[:index], true
		}
		rowCount += e.file.Header().RowCount()
	}
	return entries, false
}

// buildRun covers some of the uncovered segments.
func (l *segmentLocator) buildRun(ctx context.Context, kind locator.Kind, rules logpos.Sequence) (time.Duration, error) {
	entries, hasMore := l.chooseUncovered(ctx, kind, rules)
	if !hasMore {
		l.nextBuildTimes[kind] = time.Now().Add(locatorBuildInterval)
	}
	if len(entries) == 0 {
		return never, nil
	}
	content := runContent{kind: kind, rules: rules, members: entries}
	var err error
	if kind != locator.Subjects {
		err = l.addTraceSource(ctx, &content)
	} else {
		l.addSubjectSources(&content)
	}
	if err == nil {
		err = l.writeRun(ctx, content, nil)
	}
	return 0, l.set.ignoreLostInput(entries, err)
}

func (l *segmentLocator) addSubjectSources(content *runContent) {
	for index, e := range content.members {
		content.entryCount += hashindex.BoundSubjectCount(e.file.Header())
		content.sources = append(content.sources, func(dst []locator.Entry, first, end uint64) ([]locator.Entry, error) {
			err := l.forEachSubject(e, first, end, func(fingerprint uint64) { dst = append(dst, locator.NewEntry(fingerprint, index)) })
			return dst, err
		})
	}
}

// addTraceSource reads the trace IDs of the members, because their trace indexes have too few bits.
func (l *segmentLocator) addTraceSource(ctx context.Context, content *runContent) error {
	defer l.set.manager.metrics.addBusyTime(operationIndex, time.Now())
	var buffer locator.TraceBuffer
	var scheduler yielder
	for index, e := range content.members {
		if err := forEachTraceHash(e.file, content.kind, func(hashes []uint64) error {
			buffer.Add(hashes, index)
			scheduler.yieldIfDue()
			return ctx.Err()
		}); err != nil {
			return l.set.checkReadError(e, err)
		}
	}
	source, entryCount := buffer.NewSource()
	content.sources, content.entryCount = []locator.Source{source}, entryCount
	return nil
}

// forEachTraceHash visits the trace hashes of the rows of file, or for locator.Links those of its link rows.
func forEachTraceHash(file *segment.File, kind locator.Kind, visit func(hashes []uint64) error) error {
	if kind == locator.Traces {
		return file.ForEachTraceHash(visit)
	}
	hashes := make([]uint64, 1)
	return file.ForEachRow(func(row *record.Row) error {
		hashes[0] = record.TraceDigest(row.TraceID).Hash()
		return visit(hashes)
	})
}

// writeRun writes and publishes a run with content, and removes replaced. A scrub can edit the
// run and its sources between any two steps, so it holds no erasure back.
func (l *segmentLocator) writeRun(ctx context.Context, content runContent, replaced []*locatorRun) error {
	defer l.set.manager.metrics.addBusyTime(operationIndex, time.Now())
	var r *locatorRun
	var writer *locator.Writer
	var scheduler yielder
	err := l.withRunAccess(ctx, content.kind, func() (err error) {
		r, writer, err = l.startRun(content)
		return err
	})
	for err == nil && !writer.IsDone() {
		// Beside a sweep, a run gets about half of the time.
		err = l.withRunAccess(ctx, content.kind, func() (err error) {
			for start := time.Now(); err == nil && !writer.IsDone() && time.Since(start) < maxPlanningTime; scheduler.yieldIfDue() {
				err = writer.WriteStep()
			}
			return err
		})
	}
	if err == nil {
		err = l.withRunAccess(ctx, content.kind, func() error {
			path := l.getRunPath(r.number)
			if err := writer.Finish(); err != nil {
				return err
			}
			if err := cmp.Or(l.set.env.FS.Rename(path+platform.TemporarySuffix, path), l.set.directory.Sync()); err != nil {
				return err
			}
			l.set.manager.metrics.writtenBytes.WithLabelValues(operationIndex).Add(float64(r.GetSizeBytes()))
			l.set.update(func() { l.publishRunLocked(r) })
			return l.removeRuns(replaced...)
		})
	}
	// The next step of the task removes a damaged input and an unpublished run. A scrub may have done so.
	if errors.Is(err, locator.ErrDamaged) || errors.Is(err, os.ErrClosed) {
		return nil
	}
	return err
}

// startRun creates and registers an empty run for content.
func (l *segmentLocator) startRun(content runContent) (*locatorRun, *locator.Writer, error) {
	l.set.mutex.Lock()
	l.lastNumber++
	number := l.lastNumber
	l.set.mutex.Unlock()
	file, err := l.set.env.FS.OpenReadWrite(l.getRunPath(number)+platform.TemporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, nil, err
	}
	ids := make([]uint64, len(content.members))
	for index, e := range content.members {
		ids[index] = uint64(e.id)
	}
	writer := locator.NewWriter(file, content.kind, content.rules, ids, content.entryCount, content.sources)
	l.set.mutex.Lock()
	defer l.set.mutex.Unlock()
	return l.addRunLocked(writer.Run, number), writer, nil
}
