package store

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/segment/scan"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// maxPlanPageCount bounds a Plan at 160 MiB, or about 1.5 billion rows.
const maxPlanPageCount = 4 << 20

// A lookup that takes slowLookupDuration for each segment is waiting for the disk.
const slowLookupDuration = 100 * time.Microsecond

// Selection states which rows and fields a scan needs.
type Selection = scan.Selection

// PageBuffer holds decoded rows. The zero value is ready for use.
type PageBuffer = scan.PageBuffer

// GroupCounts holds the counts of one goroutine for Plan.CountPage.
type GroupCounts = scan.GroupCounts

// Classifier numbers the classes of rows for one goroutine.
type Classifier = scan.Classifier

// Snapshot pins the segments of a Chain at one time. It never holds back an
// erasure: its files are still scrubbed. It is safe for concurrent use.
type Snapshot struct {
	chain          *Chain
	start, through logpos.Offset
	entries        []*entry
	corrupt        []Range
	historyID      uint64
	isReleased     atomic.Bool
	// isLocated is set if the locator has chosen entries for the only key that is read from them.
	isLocated bool
}

// Snapshot returns the current segments. The caller must call Release.
func (c *Chain) Snapshot() *Snapshot {
	c.set.mutex.Lock()
	defer c.set.mutex.Unlock()
	return c.newSnapshotLocked(c.through)
}

// newSnapshotLocked pins the segments that end at or before through.
func (c *Chain) newSnapshotLocked(through logpos.Offset) *Snapshot {
	entries, corrupt := c.entries[:c.findEntryLocked(through)], c.published.Corrupt
	for len(corrupt) > 0 && corrupt[len(corrupt)-1].After >= through {
		corrupt = corrupt[:len(corrupt)-1]
	}
	pinLocked(entries)
	return &Snapshot{chain: c, start: c.start, through: through, entries: entries, corrupt: corrupt, historyID: c.historyID}
}

// GetHistoryID returns a number that two snapshots of a Store share unless it was truncated or
// opened again in between. Only then does an offset mean the same batch. No other Store has it.
func (s *Snapshot) GetHistoryID() uint64 { return s.historyID }

// Start returns the offset after which the snapshot starts.
func (s *Snapshot) Start() logpos.Offset { return s.start }

// Through returns the last offset of the snapshot.
func (s *Snapshot) Through() logpos.Offset { return s.through }

// Release ends the use of the snapshot and its plans. Further calls do nothing.
func (s *Snapshot) Release() {
	if !s.isReleased.Swap(true) {
		s.chain.set.unpin(s.entries)
	}
}

// SegmentRef describes the rows of one signal in one segment.
type SegmentRef struct {
	Offsets Range
	scan.TimeCursor
	PageCount int
	// MaxRowCount bounds the selected rows.
	MaxRowCount int
}

// ListSegments returns the segments that can hold a row of selection under the rules of view, in
// offset order, so that a caller can plan a large store one range of offsets at a time.
func (s *Snapshot) ListSegments(selection Selection, view *tombstone.View) ([]SegmentRef, error) {
	entries, err := s.locateEntries(&selection)
	segments := make([]SegmentRef, 0, len(entries))
	for _, e := range entries {
		maxRowCount := selection.BoundServiceRows(e.file)
		if maxRowCount == 0 {
			continue
		}
		// The stamp is read before the header, so the header is at least as backfilled.
		isSubjectIndexed := selection.Subject != nil && s.getRules(e) >= view.Stamp().Rules
		header := e.file.Header()
		if times := selection.NewTimeCursor(header, isSubjectIndexed); !times.IsEmpty() {
			summary := &header.Signals[selection.Signal-1]
			offsets := Range{After: max(e.offsets.After, selection.Offsets.After), Through: min(e.offsets.Through, selection.Offsets.Through)}
			segments = append(segments, SegmentRef{Offsets: offsets, TimeCursor: times, PageCount: int(summary.EndPage - summary.FirstPage), MaxRowCount: maxRowCount})
		}
	}
	return segments, err
}

// locateEntries is findEntries without the segments that the locator excludes.
func (s *Snapshot) locateEntries(selection *Selection) ([]*entry, error) {
	entries, err := s.findEntries(selection)
	if s.isLocated {
		return entries, err
	}
	return s.chain.set.locator.removeExcluded(entries, s.chain.set.locator.newSelectionFilter(selection, nil)), err
}

func (s *Snapshot) getRules(e *entry) logpos.Sequence {
	s.chain.set.mutex.Lock()
	defer s.chain.set.mutex.Unlock()
	return e.stamp.Rules
}

// findEntries limits selection.Offsets to the snapshot and returns the segments
// that can hold a selected row. A damaged segment with a header is among them: every
// read is verified, so only one that needs a damaged part fails.
func (s *Snapshot) findEntries(selection *Selection) ([]*entry, error) {
	selection.Offsets = selection.GetOffsets()
	selection.Offsets.After = max(selection.Offsets.After, s.start)
	for _, corrupt := range s.corrupt {
		hasHeader := func(e *entry) bool { return e.file != nil && e.offsets.Overlaps(corrupt) }
		if corrupt.Overlaps(selection.Offsets) && !slices.ContainsFunc(s.entries, hasHeader) {
			return nil, newCorruptRangeError(corrupt)
		}
	}
	var entries []*entry
	for _, e := range s.entries {
		if e.offsets.Overlaps(selection.Offsets) && selection.CanMatch(e.file.Header()) {
			entries = append(entries, e)
		}
	}
	return entries, nil
}

// PageRef names one page of a Plan.
type PageRef struct {
	scan.PageSummary
	scanIndex uint32
}

// Plan lists the pages that can hold rows of a Selection.
type Plan struct {
	// Pages is in storage order. The caller may reorder it.
	Pages []PageRef
	// UsedPageTimes is false if Pages would be the same without Selection.PageTimes.
	UsedPageTimes bool

	set     *Set
	entries []*entry
	scans   []*scan.Scan
	// incompleteCount counts the scans without a page that are not known to have every class.
	incompleteCount int
}

// Plan finds the pages for selection. Their rows are masked by view (I9). The error
// is status.Unavailable if selection needs offsets that are missing. In a Shard,
// selection.Offsets is rounds, and selects the whole segments that it overlaps.
func (s *Snapshot) Plan(selection Selection, view *tombstone.View) (*Plan, error) {
	return s.PlanTraces(selection, view, nil)
}

// PlanTraces is Plan for the rows that traces selects, or for all if that is nil.
func (s *Snapshot) PlanTraces(selection Selection, view *tombstone.View, traces *TraceFilter) (*Plan, error) {
	entries, err := s.locateEntries(&selection)
	if err != nil {
		return nil, err
	}
	selection.Offsets = s.chain.getRowOffsets(selection.Offsets)
	// The stamps are read before the pages, so a page is at least as scrubbed.
	stamps, changes := make([]watermark.Stamp, len(entries)), make([]ruleChange, len(entries))
	s.chain.set.mutex.Lock()
	for index, e := range entries {
		stamps[index], changes[index] = e.stamp, e.getRuleChangeLocked(view)
	}
	s.chain.set.mutex.Unlock()

	scans := make([]plannedScan, 0, len(entries))
	// A shared mask looks up only the tombstones that are new to its file, so one list serves all those.
	// Lists for each stamp would all be extended by each link entry.
	oldestSequence := view.Stamp().Sequence
	for _, stamp := range stamps {
		oldestSequence = min(oldestSequence, stamp.Sequence)
	}
	scopes := map[[2]logpos.Sequence]*erasureScope{}
	var indexedSubject *match.Predicate
	if selection.Subject != nil {
		indexedSubject = newSubjectPredicate(view, *selection.Subject)
	}
	for index, e := range entries {
		sequence, listedAfter := stamps[index].Sequence, stamps[index].Sequence
		if changes[index].RuleChange == nil && selection.Signal != record.Links {
			listedAfter = oldestSequence
		}
		scope, isKnown := scopes[[2]logpos.Sequence{sequence, listedAfter}]
		if !isKnown {
			if scope, err = s.chain.set.manager.newListedErasureScope(view, sequence, listedAfter); err != nil {
				return nil, err
			}
			scopes[[2]logpos.Sequence{sequence, listedAfter}] = scope
		}
		subject, mask := indexedSubject, scope.getEntryPredicate(e)
		if change := changes[index]; change.RuleChange != nil {
			mask = extendErasurePredicate(s.chain.set.limitView(view.LimitToStoredRecords(sequence), e.offsets), mask, change)
			if subject != nil && (selection.SubjectKey == "" || change.added.ProbesKey(selection.SubjectKey)) {
				subject = extendPredicate(subject, change, subject.MatchSubjects)
			}
		} else if scope != nil && selection.Signal != record.Links {
			mask = scope.getSharedMask(e, stamps[index], view)
		}
		if subject, mask, canMatch := traces.restrict(e, subject, mask); canMatch {
			scans = append(scans, plannedScan{entry: e, scan: scan.New(e.file, &selection, subject, mask)})
		}
	}
	plan, started := &Plan{set: s.chain.set}, time.Now()
	for first, end := 0, 1; first < len(scans); first, end = end, end+1 {
		if first > 1 && time.Since(started) > time.Duration(first)*slowLookupDuration {
			end = min(first+4*sweepConcurrency, len(scans))
		}
		runConcurrently(end-first, func(index int) { scans[first+index].listPages() })
		for index := first; index < end; index++ {
			if err := plan.addScan(&scans[index]); err != nil {
				return nil, err
			}
		}
	}
	return plan, nil
}

type plannedScan struct {
	entry *entry
	scan  *scan.Scan
	pages []PageRef
	err   error
}

func (s *plannedScan) listPages() {
	s.err = s.scan.ForEachPage(func(page scan.PageSummary) { s.pages = append(s.pages, PageRef{PageSummary: page}) })
}

func (p *Plan) addScan(s *plannedScan) error {
	for index := range s.pages {
		s.pages[index].scanIndex = uint32(len(p.scans))
	}
	if len(s.pages) > 0 || s.scan.HasTallied() {
		p.entries, p.scans = append(p.entries, s.entry), append(p.scans, s.scan)
	} else if !s.scan.HasEveryClass() {
		p.incompleteCount++
	}
	if p.UsedPageTimes = p.UsedPageTimes || s.scan.UsedPageTimes(); p.Pages == nil {
		p.Pages = s.pages
	} else {
		p.Pages = append(p.Pages, s.pages...)
	}
	if s.pages = nil; len(p.Pages) > maxPlanPageCount {
		return status.Errorf(status.LimitExceeded, "query covers more than %d pages of one partition; narrow its time range", maxPlanPageCount)
	}
	return p.set.checkReadError(s.entry, s.err)
}

// PrefetchPage starts to read page from the disk, unless it is in the page cache.
func (p *Plan) PrefetchPage(page PageRef) { p.scans[page.scanIndex].PrefetchPage(page.PageSummary) }

// ReadPage returns the rows of page that match the signal, offsets, time, TraceID
// and Subject of the selection and that the view does not erase. They are valid
// until the next use of buffer, and have no Subjects. Concurrent calls need one
// buffer each. Equal Resource, Scope and Name values mostly share their memory.
func (p *Plan) ReadPage(page PageRef, buffer *PageBuffer) ([]record.Row, error) {
	rows, err := p.scans[page.scanIndex].ReadPage(page.Number, buffer)
	return rows, p.set.checkReadError(p.entries[page.scanIndex], err)
}

// ReadFullPage is ReadPage with all columns and all attributes.
func (p *Plan) ReadFullPage(page PageRef, buffer *PageBuffer) ([]record.Row, error) {
	rows, err := p.scans[page.scanIndex].ReadFullPage(page.Number, buffer)
	return rows, p.set.checkReadError(p.entries[page.scanIndex], err)
}

// ReadDistinctRows is ReadPage for a Selection with a DistinctKey.
func (p *Plan) ReadDistinctRows(page PageRef, buffer *PageBuffer, classifier *Classifier) ([]record.Row, error) {
	rows, err := p.scans[page.scanIndex].ReadDistinctRows(page.Number, buffer, classifier)
	return rows, p.set.checkReadError(p.entries[page.scanIndex], err)
}

// HasEveryClass reports whether ReadDistinctRows is known to have returned a row of each class.
func (p *Plan) HasEveryClass() bool {
	return p.incompleteCount == 0 && !slices.ContainsFunc(p.scans, func(s *scan.Scan) bool { return !s.HasEveryClass() })
}

// CountPage is ReadPage, except that it adds to tally the rows that it can count
// without building them. Of the others it returns what classifier, which may be nil, states.
func (p *Plan) CountPage(page PageRef, buffer *PageBuffer, groupCounts *GroupCounts, classifier *Classifier) ([]record.Row, error) {
	rows, err := p.scans[page.scanIndex].CountPage(page.Number, buffer, groupCounts, classifier)
	return rows, p.set.checkReadError(p.entries[page.scanIndex], err)
}

// ForEachTallied calls visit with the rows that CountPage has counted, after every
// GroupCounts is flushed. Each row stands for count rows, and is valid during the call.
// Some rows go to tally instead, for its ForEachService.
func (p *Plan) ForEachTallied(buffer *PageBuffer, groupCounts *GroupCounts, visit func(row *record.Row, count uint64) error) error {
	for index, scan := range p.scans {
		if err := scan.ForEachTallied(buffer, groupCounts, visit); err != nil {
			return p.set.checkReadError(p.entries[index], err)
		}
	}
	return nil
}
