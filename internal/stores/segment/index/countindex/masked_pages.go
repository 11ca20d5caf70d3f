package countindex

import (
	"slices"

	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/index/hashindex"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

const (
	// maxMaskedPageCount bounds the memory of the erased rows that a count subtracts.
	maxMaskedPageCount = 32 << 10
	// Looking one tombstone up in an index takes as long as reading timeBlocksPerLookup blocks of a time table.
	timeBlocksPerLookup = 16
)

// maskedPage is a page that can have a row that is erased and not yet scrubbed.
type maskedPage struct {
	number, summaryLength uint32
	// runs, unless nil, holds the maskedRuns of the page when it had extent.
	extent frame.Extent
	runs   []uint64
}

// maskedRun is erased rows of one second and group: those two and the row count, from the highest bits down.
type maskedRun uint64

const (
	runCountBits   = 11
	maxRunRowCount = 1<<runCountBits - 1
)

func (r maskedRun) getSecond() uint64 { return uint64(r) >> (groupBits + runCountBits) }

func (r maskedRun) getGroup() uint32 { return uint32(r>>runCountBits) & groupMask }

func (r maskedRun) getRowCount() uint32 { return uint32(r) & maxRunRowCount }

// planMaskedPages sets c.maskedPages, unless there are too many. It requires the read lock and c.seconds.
func (c *Count) planMaskedPages(reader *countReader) (isPossible bool, err error) {
	c.generation = c.File.Generation()
	err = c.forEachMaskedPage(reader, func(number uint32, entry *page.Entry) {
		c.maskedPages = append(c.maskedPages, maskedPage{number, entry.SummaryLength, entry.Extent, match.FindMaskSummary(c.File, c.Erased, number, entry.Extent)})
	})
	return err == nil && len(c.maskedPages) <= maxMaskedPageCount, err
}

// forEachMaskedPage visits the pages that can have a counted row of c.Erased. While scrubs lag, searching
// the indexes for every tombstone costs far more than reading the few pages of a rare service or a short time.
func (c *Count) forEachMaskedPage(reader *countReader, visit func(number uint32, entry *page.Entry)) error {
	header, lookupCount := c.File.Header(), len(c.Erased.Fingerprints)+len(c.Erased.TraceHashes)
	if c.Erased.Candidates != match.ListedSubjects {
		lookupCount = max(lookupCount, int(header.Pages.Count)*hashindex.IndexBlocksPerDetailFrame)
	}
	counted, isListed, err := c.listCountedPages(reader, lookupCount)
	if err != nil {
		return err
	}
	indexBlockCount := min(lookupCount, int(header.SubjectIndex.Count+header.TraceIndex.Count))
	if isListed && len(counted)*hashindex.IndexBlocksPerDetailFrame <= indexBlockCount && len(counted) <= maxUnorderedPageCount {
		return c.File.ForEachListedPage(counted, visit)
	}
	return match.ForEachCandidatePage(c.File, c.Erased, func(number uint32, entry *page.Entry) {
		_, isCounted := slices.BinarySearch(counted, number)
		if entry.Signal == c.Filter.Signal && (isCounted || !isListed) && entry.MaxTime >= c.Filter.Times.MinTime && entry.MinTime <= c.Filter.Times.MaxTime {
			visit(number, entry)
		}
	})
}

// listCountedPages returns the sorted pages that can have a counted row, if listing them costs less than lookupCount lookups.
func (c *Count) listCountedPages(reader *countReader, lookupCount int) (pages []uint32, isListed bool, err error) {
	if c.seconds.IsEmpty() {
		return nil, true, nil
	}
	finder, ranges := PageFinder{File: c.File, Filter: c.Filter}, []segment.SecondRange{c.seconds}
	finder.Filter.Status = nil
	addPage := func(number uint32, _ *page.Entry, _ segment.TimeRange) { pages = append(pages, number) }
	if value := c.getOnlyService(); value != nil {
		_, rowCount, err := reader.selectGroups(&finder.Filter, value)
		if err != nil {
			return nil, false, err
		}
		if rowCount <= maxCachedRowCount {
			err = finder.forEachServicePage(reader, value, ranges, addPage)
			return pages, true, err
		}
	}
	if c.seconds == segment.AllSeconds {
		return nil, false, nil
	}
	if blockCount, err := reader.countSectionBlocks(c.Filter.Signal, ranges); err != nil || int(blockCount) > lookupCount*timeBlocksPerLookup {
		return nil, false, err
	}
	err = finder.forEachGroupPage(reader, groupSet{}, ranges, nil, addPage)
	return pages, true, err
}

// ForEachUnreadPage visits the argument of each ReadMaskedPage that has to precede Report.
func (c *Count) ForEachUnreadPage(visit func(index int, summaryFrame frame.Extent)) {
	for index := range c.maskedPages {
		if masked := &c.maskedPages[index]; masked.runs == nil {
			visit(index, frame.Extent{Offset: masked.extent.Offset, Length: masked.summaryLength})
		}
	}
}

// ReadMaskedPage finds the erased rows of one page, which Report subtracts. Calls for different pages may overlap.
func (c *Count) ReadMaskedPage(index int, p *page.Page, evaluator *match.Evaluator) error {
	return c.File.WithSharedLock(func() error {
		// Another read may have examined the page since the plan.
		masked := &c.maskedPages[index]
		if masked.runs = match.FindMaskSummary(c.File, c.Erased, masked.number, masked.extent); masked.runs != nil {
			return nil
		}
		reader := acquireCountReader(c.File)
		defer reader.release()
		return c.readMaskedPage(masked, reader, p, evaluator)
	})
}

// readMaskedPage requires the read lock.
func (c *Count) readMaskedPage(masked *maskedPage, reader *countReader, p *page.Page, evaluator *match.Evaluator) (err error) {
	if err := c.File.LoadPage(p, masked.number, 0); err != nil {
		return err
	}
	if reader.erasedRows, err = match.FilterRows(c.File, evaluator, p, page.SelectAll(reader.erasedRows, p), c.Erased, true); err != nil {
		return err
	}
	if masked.extent, masked.runs = p.Entry.Extent, evaluator.GetMaskSummary(); masked.runs != nil {
		return nil
	}
	if reader.erasedRuns, err = reader.appendCountedRuns(reader.erasedRuns[:0], p, reader.erasedRows); err != nil {
		return err
	}
	masked.runs = make([]uint64, 0, len(reader.erasedRuns))
	for _, run := range reader.erasedRuns {
		for remaining := run.rowCount; remaining > 0; remaining -= min(remaining, maxRunRowCount) {
			masked.runs = append(masked.runs, (run.second<<groupBits|uint64(run.group))<<runCountBits|uint64(min(remaining, maxRunRowCount)))
		}
	}
	match.StoreMaskSummary(c.File, evaluator, p, c.Erased, masked.runs)
	return nil
}

// updateMaskedPages reads the pages again that a scrub has changed since they were listed. It requires the read lock.
func (c *Count) updateMaskedPages(reader *countReader, p *page.Page, evaluator *match.Evaluator) error {
	if c.File.Generation() == c.generation {
		return nil
	}
	c.maskedPages = slices.DeleteFunc(c.maskedPages, func(masked maskedPage) bool { return len(masked.runs) == 0 })
	numbers, extents := make([]uint32, len(c.maskedPages)), map[uint32]frame.Extent{}
	for index := range numbers {
		numbers[index] = c.maskedPages[index].number
	}
	err := c.File.ForEachListedPage(numbers, func(number uint32, entry *page.Entry) { extents[number] = entry.Extent })
	for index := 0; err == nil && index < len(numbers); index++ {
		if masked := &c.maskedPages[index]; extents[masked.number] != masked.extent {
			err = c.readMaskedPage(masked, reader, p, evaluator)
		}
	}
	return err
}

// forEachMaskedRun visits the rows that the index still counts in c.seconds and that c.Erased matches. It follows updateMaskedPages.
func (c *Count) forEachMaskedRun(reader *countReader, visit func(maskedRun)) {
	for index := range c.maskedPages {
		for _, stored := range c.maskedPages[index].runs {
			if run := maskedRun(stored); c.seconds.Contains(run.getSecond()) && reader.isSelected(run.getGroup()) {
				visit(run)
			}
		}
	}
}
