package scan

import (
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/index/countindex"
	"github.com/torvik/tombline/internal/stores/segment/index/hashindex"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// PageSummary describes one page.
type PageSummary struct {
	// MinTime and MaxTime bound the times of the rows that pass the hints, inclusive.
	MinTime, MaxTime uint64
	// MaxDuration bounds Row.Duration, unless the Selection has UsesGroupCounts or a DistinctKey.
	MaxDuration uint64
	// offset and length locate the bytes that reading the page starts with. length is 0 if they are unknown.
	offset int64
	length uint32
	Number uint32
}

// maskedPageBit marks the PageSummary.Number of a page that is read only for the erased rows which the count index
// still counts. As items of the plan, such pages are shared among the workers, and other reads run between them.
const maskedPageBit = 1 << 31

// IsMaskedPage reports whether p is read only for its erased rows.
func (p *PageSummary) IsMaskedPage() bool { return p.Number&maskedPageBit != 0 }

// pageVisitor passes on the pages whose entries admit a selected row.
type pageVisitor struct {
	scan        *Scan
	readsDetail bool
	// detailKeys adds to readsDetail the pages that can have one of these attributes.
	detailKeys page.KeySet
	// candidates, unless nil, is the result of findCandidatePages.
	candidates *[]uint32
	visit      func(PageSummary)
}

func (v pageVisitor) visitEntry(number uint32, entry *page.Entry) {
	v.visitEntryWithin(number, entry, segment.AllTimes)
}

// visitEntryWithin is visitEntry for a page whose selected rows are within times.
func (v pageVisitor) visitEntryWithin(number uint32, entry *page.Entry, times segment.TimeRange) {
	selection := v.scan.selection
	if entry.Signal != selection.Signal || entry.MaxDuration < selection.MinDuration || selection.Status != nil && entry.Flags&page.GetStatusFlag(*selection.Status) == 0 {
		return
	}
	if !v.scan.canHaveName(entry) {
		return
	}
	if v.candidates != nil {
		if _, isCandidate := slices.BinarySearch(*v.candidates, number); !isCandidate {
			return
		}
	}
	length := entry.SummaryLength
	if v.readsDetail || entry.CanHaveAttribute(v.detailKeys) {
		length = entry.Length
	}
	times = times.Intersect(selection.getTimes())
	if maxTime, isPossible := entry.NarrowMaxTime(times.MinTime, times.MaxTime); isPossible {
		if v.scan.listedCount++; v.scan.listedCount == 1 {
			v.scan.firstListed = number
		}
		v.scan.firstListed, v.scan.lastListed = min(v.scan.firstListed, number), max(v.scan.lastListed, number)
		v.visit(PageSummary{Number: number, MinTime: max(entry.MinTime, times.MinTime), MaxTime: maxTime, MaxDuration: entry.MaxDuration, offset: entry.Offset, length: length})
	}
}

// ForEachPage visits the pages that can hold a selected row, in storage order. It
// must not run at the same time as another method of s.
func (s *Scan) ForEachPage(visit func(PageSummary)) error {
	f, selection := s.file, s.selection
	if len(selection.ServiceNames) > 0 && selection.Signal != record.Links && s.subject == nil && !selection.isTraceLookup() {
		s.serviceByTable = &countindex.ServiceFilter{Names: selection.ServiceNames}
	}
	visitor := pageVisitor{scan: s, readsDetail: s.getEagerColumns(s.getColumns(), selection.AttributeKeys)&page.DetailColumns != 0, visit: visit}
	if s.listsPagesByService() {
		// A search fetches most of these pages. Reading a detail frame on demand would start the readahead of the kernel.
		visitor.readsDetail, visitor.detailKeys = visitor.readsDetail || !selection.UsesGroupCounts, s.attributeKeys
	}
	if selection.DistinctKey != nil {
		return s.forEachDistinctPage(visitor)
	}
	if selection.Signal != record.Links && s.canUseCountIndex() {
		if err := f.WithSharedLock(func() error { return s.planIndexedCount(visitor) }); err != nil || s.indexedCount != nil {
			return err
		}
	}
	if s.isWholeCount() {
		return s.forEachUncountedPage(visit, visitor.visitEntry)
	}
	return s.forEachSelectedPage(visitor)
}

func (s *Selection) isTraceLookup() bool {
	return s.TraceID != nil && *s.TraceID != [16]byte{} || s.TraceDigests != nil
}

// forEachSelectedPage visits the pages that the best index lists.
func (s *Scan) forEachSelectedPage(visitor pageVisitor) error {
	f, selection := s.file, s.selection
	return f.WithSharedLock(func() error {
		header, times := f.Header(), selection.getTimes()
		if selection.PageTimes != nil {
			times = times.Intersect(*selection.PageTimes)
		}
		switch {
		case !selection.CanMatch(header):
			return nil
		case selection.isTraceLookup():
			return s.forEachTracePage(visitor)
		case s.subject != nil:
			return s.forEachSubjectPage(visitor)
		}
		summary := &header.Signals[selection.Signal-1]
		candidates, isFiltered, err := s.findCandidatePages()
		if err != nil {
			return err
		} else if isFiltered {
			visitor.candidates = &candidates
		}
		switch {
		case isFiltered && len(candidates) <= minCandidateCount+int(summary.EndPage-summary.FirstPage)/pagesPerCandidate:
			return f.ForEachListedPage(candidates, visitor.visitEntry)
		case len(selection.ServiceNames) > 0 && selection.Signal != record.Links && header.Counts.Services.Count > 0, header.IsSelectiveRange(selection.Signal, times):
			finder := countindex.PageFinder{File: f, Filter: selection.getCountFilter(), IsSliced: selection.PageTimes != nil}
			err := finder.ForEachCountedPage([]segment.SecondRange{times.GetSeconds()}, visitor.visitEntryWithin)
			s.usedPageTimes = s.usedPageTimes || finder.UsedSeconds
			return err
		}
		return f.ForEachPageEntry(summary.FirstPage, summary.EndPage, visitor.visitEntry)
	})
}

// UsedPageTimes reports whether ForEachPage may have omitted a page for Selection.PageTimes.
func (s *Scan) UsedPageTimes() bool { return s.usedPageTimes }

func (s *Scan) forEachSubjectPage(visitor pageVisitor) (err error) {
	f, subject := s.file, s.subject
	if s.hasIndexedPages = subject.Change != nil && subject.Candidates == match.ListedSubjects; s.hasIndexedPages {
		if s.indexedPages, err = match.FindIndexedPages(f, subject); err != nil {
			return err
		}
	}
	return match.ForEachCandidatePage(f, subject, visitor.visitEntry)
}

// canSkipPage reports whether a page was listed only for a rule change, and has since been found unaffected.
func (s *Scan) canSkipPage(number uint32) bool {
	_, isIndexed := slices.BinarySearch(s.indexedPages, number)
	return s.hasIndexedPages && !isIndexed && !s.subject.Change.CanAffect(number)
}

// listsPagesByService reports whether each page that ForEachPage visits is likely to have a row of a selected service.
func (s *Scan) listsPagesByService() bool {
	return s.serviceByTable != nil && s.file.Header().Times.ResourceServices.Count > 0
}

// canUseCountIndex reports whether s groupCounts rows by no more than the count index knows.
func (s *Scan) canUseCountIndex() bool {
	selection, header := s.selection, s.file.Header()
	if !selection.UsesGroupCounts || !selection.OmitPosition || !selection.CanMatch(header) || header.Counts.Services.Count == 0 {
		return false
	}
	columns := selection.Columns & page.AllColumns &^ page.ColumnStatus
	if selection.NeedsOnlyServiceName {
		columns &^= page.ColumnResource
	}
	if keys := selection.AttributeKeys; keys != nil && header.Counts.ServiceAttributePageCounts[selection.Signal-1] == 0 &&
		!slices.ContainsFunc(keys, func(key string) bool { return key != page.ServiceNameKey }) {
		columns &^= page.ColumnAttributes
	}
	return columns == 0 && (selection.OmitTime || selection.StepSeconds > 0) && s.subject == nil && selection.TraceID == nil && s.coversOffsets()
}

// planIndexedCount sets s.indexedCount and visits the pages that it does not cover, unless the
// content of the file rules that out. It requires the read lock and canUseCountIndex.
func (s *Scan) planIndexedCount(visitor pageVisitor) error {
	selection := s.selection
	count := &countindex.Count{
		File: s.file, Filter: selection.getCountFilter(), Erased: s.erased,
		IsByService: selection.Columns&page.ColumnResource != 0, IsByStatus: selection.Columns&page.ColumnStatus != 0,
	}
	if !selection.OmitTime {
		count.StepSeconds, count.StepPhaseSeconds = selection.StepSeconds, selection.StepPhaseSeconds
	}
	if isPossible, err := count.Plan(); !isPossible || err != nil {
		return err
	}
	count.ForEachUnreadPage(func(index int, summaryFrame frame.Extent) {
		visitor.visit(PageSummary{Number: maskedPageBit | uint32(index), offset: summaryFrame.Offset, length: summaryFrame.Length})
	})
	usedSeconds, err := count.ForEachCutPage(visitor.visitEntryWithin)
	s.indexedCount, s.usedPageTimes = count, s.usedPageTimes || usedSeconds
	return err
}

// forEachTracePage visits the pages that the index lists for the TraceDigests or the TraceID of the selection.
// It requires the read lock.
func (s *Scan) forEachTracePage(visitor pageVisitor) error {
	f, selection := s.file, s.selection
	hashes := make([]uint64, len(selection.TraceDigests))
	for index, digest := range selection.TraceDigests {
		hashes[index] = digest.Hash()
	}
	if selection.TraceDigests == nil {
		hashes = append(hashes, page.HashRowTrace(selection.Signal, selection.TraceID, f.IndexKey))
	}
	numbers, err := hashindex.FindTracePages(f, selection.Signal == record.Links, hashes)
	if err != nil {
		return err
	}
	return f.ForEachListedPage(numbers, visitor.visitEntry)
}
