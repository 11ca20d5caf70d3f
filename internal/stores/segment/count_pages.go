package segment

import (
	"maps"
	"slices"
)

const (
	// A search reads up to maxUnorderedPageCount listed pages of a segment faster than
	// the cells that would tell which of them are the newest.
	maxUnorderedPageCount = 128
	// Finding the rows of a service in a page takes as long as in timeBlocksPerPage blocks of a time table.
	timeBlocksPerPage = 256
	// Listing up to maxUnslicedRowCount rows of a segment costs less than planning it again for other times.
	maxUnslicedRowCount = 32
)

// groupSet is the groups whose bits in mask equal value.
type groupSet struct{ mask, value uint32 }

func (s groupSet) contains(group uint32) bool { return group&s.mask == s.value }

// getEnd returns the group after the last of s, which has one service.
func (s groupSet) getEnd() uint32 { return s.value + (statusMask &^ s.mask) + 1 }

// getStatusGroups returns the groups that pass s.Status.
func (s *Selection) getStatusGroups() groupSet {
	if s.Status == nil {
		return groupSet{}
	}
	return groupSet{statusMask, getStatusClass(*s.Status)}
}

// boundedPageVisitor receives a page whose selected rows are within times.
type boundedPageVisitor func(number uint32, entry *pageEntry, times TimeRange)

// forEachCountedPage visits the pages that have a row with the selected service and status in
// one of the sorted ranges. It requires the read lock and a count index.
func (s *Scan) forEachCountedPage(ranges []secondRange, visitor pageVisitor) error {
	f, selection := s.file, s.selection
	reader, values := f.acquireCountReader(), listServiceValues(selection.ServiceNames)
	defer reader.release()
	// The count index does not know the record attribute service.name.
	hasAttribute := f.Header().Counts.ServiceAttributePageCounts[selection.Signal-1] > 0
	if len(values) == 0 {
		s.usedPageTimes = true
		return s.forEachGroupPage(reader, selection.getStatusGroups(), ranges, nil, visitor.visitEntryWithin)
	} else if len(values) == 1 && !hasAttribute {
		return s.forEachServicePage(reader, values[0], ranges, visitor.visitEntryWithin)
	}
	timesByPage, summary := map[uint32]TimeRange{}, &f.Header().Signals[selection.Signal-1]
	for _, value := range values {
		if err := s.forEachServicePage(reader, value, ranges, func(number uint32, _ *pageEntry, times TimeRange) {
			if other, isFound := timesByPage[number]; isFound {
				times = TimeRange{min(times.MinTime, other.MinTime), max(times.MaxTime, other.MaxTime)}
			}
			timesByPage[number] = times
		}); err != nil {
			return err
		}
	}
	visitEntry := func(number uint32, entry *pageEntry) {
		if entry.flags&flagServiceAttribute != 0 {
			visitor.visitEntry(number, entry)
		} else if times, isFound := timesByPage[number]; isFound {
			visitor.visitEntryWithin(number, entry, times)
		}
	}
	if !hasAttribute {
		return f.forEachListedPage(slices.Sorted(maps.Keys(timesByPage)), visitEntry)
	}
	return f.forEachPageEntry(summary.FirstPage, summary.EndPage, visitEntry)
}

// forEachServicePage is forEachGroupPage for the service with value.
func (s *Scan) forEachServicePage(reader *countReader, value []byte, ranges []secondRange, visit boundedPageVisitor) error {
	groups, rowCount, err := reader.selectGroups(s.selection, value)
	if err != nil || rowCount == 0 {
		return err
	}
	var rarePages []uint32
	cached, err := reader.getServiceCells(s.selection.Signal, func() (uint32, error) { return 0, nil })
	if err == nil && cached == nil {
		rarePages, err = s.listRarePages(reader, groups.value, groups.getEnd(), rowCount)
	}
	usesRarePages := rarePages != nil && len(rarePages) <= maxUnorderedPageCount && s.indexed == nil
	if usesRarePages {
		usesRarePages, err = s.isCheaperThanTimeTable(reader, uint32(len(rarePages)))
	}
	switch {
	case err != nil:
		return err
	case usesRarePages:
		return s.file.forEachListedPage(rarePages, func(number uint32, entry *pageEntry) { visit(number, entry, allTimes) })
	case rowCount <= maxUnslicedRowCount && s.indexed == nil:
		ranges = []secondRange{s.selection.getTimes().getSeconds()}
	default:
		s.usedPageTimes = true
	}
	return s.forEachGroupPage(reader, groups, ranges, rarePages, visit)
}

// isCheaperThanTimeTable reports whether to read all pageCount pages of the selected service, instead of the
// cells that tell which of them are in the time range, or come first in a search.
func (s *Scan) isCheaperThanTimeTable(reader *countReader, pageCount uint32) (bool, error) {
	signal := s.selection.Signal
	tableBlockCount := s.file.Header().Times.Tables[signal-1].Blocks.Count
	blockCount, err := reader.countSectionBlocks(signal, []secondRange{s.selection.getTimes().getSeconds()})
	if err != nil || tableBlockCount == 0 {
		return true, err
	}
	sparedBlockCount := pageCount * timeBlocksPerPage
	if s.selection.PageTimes == nil {
		sparedBlockCount = uint32(uint64(sparedBlockCount) * uint64(tableBlockCount-blockCount) / uint64(tableBlockCount))
	}
	if sparedBlockCount >= blockCount {
		return false, nil
	}
	cached, err := reader.getServiceCells(signal, func() (uint32, error) { return sparedBlockCount, nil })
	return cached == nil, err
}

// forEachGroupPage visits the pages that can have a row of groups in one of the sorted ranges.
// candidates, unless nil, includes all of them.
func (s *Scan) forEachGroupPage(reader *countReader, groups groupSet, ranges []secondRange, candidates []uint32, visit boundedPageVisitor) error {
	if s.file.Header().isVersion1 {
		return s.forEachVersion1Page(reader, groups, ranges, candidates, visit)
	}
	return s.forEachTimeTablePage(reader, groups, ranges, visit)
}

// listRarePages returns the sorted pages with the unlistedCount rows of the groups [firstGroup, endGroup),
// or nil if the counts by page lack some of those rows.
func (s *Scan) listRarePages(reader *countReader, firstGroup, endGroup uint32, unlistedCount uint64) (pages []uint32, err error) {
	header := s.file.Header()
	if pageCount := header.Pages.Count; unlistedCount <= header.getMaxRareRowCount()*uint64(endGroup-firstGroup) {
		err = reader.forEachCellsByKey(header.Counts.ByPage[s.selection.Signal-1], getPageKey(firstGroup, 0, pageCount), getPageKey(endGroup, 0, pageCount), func(cells []countCell) error {
			for _, cell := range cells {
				pages, unlistedCount = append(pages, uint32(cell.key%uint64(pageCount))), unlistedCount-uint64(cell.count)
			}
			return nil
		})
	}
	if slices.Sort(pages); err != nil || unlistedCount != 0 {
		return nil, err
	}
	return slices.Compact(pages), nil
}

// foundPage holds the first and the last second of the selected rows of a page.
type foundPage struct {
	seconds secondRange
	number  uint32
}

func (s *Scan) forEachTimeTablePage(reader *countReader, groups groupSet, ranges []secondRange, visit boundedPageVisitor) error {
	// A stale element of foundIndexes refers to another page or to none, so it needs no clearing.
	reader.foundIndexes = resize(reader.foundIndexes, int(s.file.Header().Pages.Count))
	found, foundIndexes := []foundPage(nil), reader.foundIndexes
	for _, seconds := range ranges {
		if err := reader.forEachSection(s.selection.Signal, seconds, func(second uint64, zone uint32, cells []byte) error {
			for groups := groups; len(cells) >= timeCellBytes; cells = cells[timeCellBytes:] {
				cell := littleEndian.Uint32(cells)
				if !groups.contains(cell >> cellGroupShift) {
					continue
				}
				number := zone<<zonePageBits | cell>>cellCountBits&zonePageMask
				if int(number) >= len(foundIndexes) {
					return newCorruptionError("a time cell has page %d of %d", number, len(foundIndexes))
				}
				// The seconds of one page ascend.
				if index := foundIndexes[number]; int(index) < len(found) && found[index].number == number {
					found[index].seconds.end = second + 1
				} else {
					foundIndexes[number], found = uint32(len(found)), append(found, foundPage{secondRange{second, second + 1}, number})
				}
			}
			return nil
		}); err != nil {
			return err
		}
	}
	numbers := make([]uint32, len(found))
	for index := range found {
		numbers[index] = found[index].number
	}
	slices.Sort(numbers)
	return s.file.forEachListedPage(numbers, func(number uint32, entry *pageEntry) {
		visit(number, entry, found[foundIndexes[number]].seconds.getTimes())
	})
}
