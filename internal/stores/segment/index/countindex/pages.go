package countindex

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/celltable"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/page"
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

// Filter selects rows by what the count index knows of them.
type Filter struct {
	Signal record.Signal
	Times  segment.TimeRange
	// Status, unless nil, equals Row.Status.
	Status *int32
	// ServiceNames, unless empty, includes the service.name of the resource; "" stands for an absent one too.
	ServiceNames []string
}

// PageFinder lists the pages of file that have a row of filter. It requires the read lock and a count index.
type PageFinder struct {
	File   *segment.File
	Filter Filter
	// IsSliced is set if the caller reads the newest or the oldest pages first, and may not need the others.
	IsSliced bool
	// isExact forbids a page whose selected rows are all outside the requested seconds.
	isExact bool
	// UsedSeconds is set once a page may have been omitted for the requested seconds.
	UsedSeconds bool
}

// groupSet is the groups whose bits in mask equal value.
type groupSet struct{ mask, value uint32 }

func (s groupSet) contains(group uint32) bool { return group&s.mask == s.value }

// getEnd returns the group after the last of s, which has one service.
func (s groupSet) getEnd() uint32 { return s.value + (statusMask &^ s.mask) + 1 }

// getStatusGroups returns the groups that pass s.Status.
func (s *Filter) getStatusGroups() groupSet {
	if s.Status == nil {
		return groupSet{}
	}
	return groupSet{statusMask, page.GetStatusClass(*s.Status)}
}

// boundedPageVisitor receives a page whose selected rows are within times.
type boundedPageVisitor func(number uint32, entry *page.Entry, times segment.TimeRange)

// ForEachCountedPage visits the pages that have a row with the selected service and status in
// one of the sorted ranges. It requires the read lock and a count index.
func (s *PageFinder) ForEachCountedPage(ranges []segment.SecondRange, visit boundedPageVisitor) error {
	f, filter := s.File, &s.Filter
	reader, values := acquireCountReader(f), listServiceValues(filter.ServiceNames)
	defer reader.release()
	// The count index does not know the record attribute service.name.
	hasAttribute := f.Header().Counts.ServiceAttributePageCounts[filter.Signal-1] > 0
	if len(values) == 0 {
		s.UsedSeconds = true
		return s.forEachGroupPage(reader, filter.getStatusGroups(), ranges, nil, visit)
	} else if len(values) == 1 && !hasAttribute {
		return s.forEachServicePage(reader, values[0], ranges, visit)
	}
	timesByPage, summary := map[uint32]segment.TimeRange{}, &f.Header().Signals[filter.Signal-1]
	for _, value := range values {
		if err := s.forEachServicePage(reader, value, ranges, func(number uint32, _ *page.Entry, times segment.TimeRange) {
			if other, isFound := timesByPage[number]; isFound {
				times = segment.TimeRange{MinTime: min(times.MinTime, other.MinTime), MaxTime: max(times.MaxTime, other.MaxTime)}
			}
			timesByPage[number] = times
		}); err != nil {
			return err
		}
	}
	visitEntry := func(number uint32, entry *page.Entry) {
		if entry.Flags&page.FlagServiceAttribute != 0 {
			visit(number, entry, segment.AllTimes)
		} else if times, isFound := timesByPage[number]; isFound {
			visit(number, entry, times)
		}
	}
	if !hasAttribute {
		return f.ForEachListedPage(slices.Sorted(maps.Keys(timesByPage)), visitEntry)
	}
	return f.ForEachPageEntry(summary.FirstPage, summary.EndPage, visitEntry)
}

// forEachServicePage is forEachGroupPage for the service with value.
func (s *PageFinder) forEachServicePage(reader *countReader, value []byte, ranges []segment.SecondRange, visit boundedPageVisitor) error {
	groups, rowCount, err := reader.selectGroups(&s.Filter, value)
	if err != nil || rowCount == 0 {
		return err
	}
	var rarePages []uint32
	cached, err := reader.getServiceCells(s.Filter.Signal, func() (uint32, error) { return 0, nil })
	if err == nil && cached == nil {
		rarePages, err = s.listRarePages(reader, groups.value, groups.getEnd(), rowCount)
	}
	usesRarePages := rarePages != nil && len(rarePages) <= maxUnorderedPageCount && !s.isExact
	if usesRarePages {
		usesRarePages, err = s.isCheaperThanTimeTable(reader, uint32(len(rarePages)))
	}
	switch {
	case err != nil:
		return err
	case usesRarePages:
		return s.File.ForEachListedPage(rarePages, func(number uint32, entry *page.Entry) { visit(number, entry, segment.AllTimes) })
	case rowCount <= maxUnslicedRowCount && !s.isExact:
		ranges = []segment.SecondRange{s.Filter.Times.GetSeconds()}
	default:
		s.UsedSeconds = true
	}
	return s.forEachGroupPage(reader, groups, ranges, rarePages, visit)
}

// isCheaperThanTimeTable reports whether to read all pageCount pages of the selected service, instead of the
// cells that tell which of them are in the time range, or come first in a search.
func (s *PageFinder) isCheaperThanTimeTable(reader *countReader, pageCount uint32) (bool, error) {
	signal := s.Filter.Signal
	tableBlockCount := s.File.Header().Times.Tables[signal-1].Blocks.Count
	blockCount, err := reader.countSectionBlocks(signal, []segment.SecondRange{s.Filter.Times.GetSeconds()})
	if err != nil || tableBlockCount == 0 {
		return true, err
	}
	sparedBlockCount := pageCount * timeBlocksPerPage
	if !s.IsSliced {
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
func (s *PageFinder) forEachGroupPage(reader *countReader, groups groupSet, ranges []segment.SecondRange, candidates []uint32, visit boundedPageVisitor) error {
	if s.File.Header().IsVersion1 {
		return s.forEachVersion1Page(reader, groups, ranges, candidates, visit)
	}
	return s.forEachTimeTablePage(reader, groups, ranges, visit)
}

// listRarePages returns the sorted pages with the unlistedCount rows of the groups [firstGroup, endGroup),
// or nil if the counts by page lack some of those rows.
func (s *PageFinder) listRarePages(reader *countReader, firstGroup, endGroup uint32, unlistedCount uint64) (pages []uint32, err error) {
	header := s.File.Header()
	if pageCount := header.Pages.Count; unlistedCount <= getMaxRareRowCount(header)*uint64(endGroup-firstGroup) {
		err = reader.ForEachCellsByKey(header.Counts.ByPage[s.Filter.Signal-1], getPageKey(firstGroup, 0, pageCount), getPageKey(endGroup, 0, pageCount), func(cells []celltable.Cell) error {
			for _, cell := range cells {
				pages, unlistedCount = append(pages, uint32(cell.Key%uint64(pageCount))), unlistedCount-uint64(cell.Count)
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
	seconds segment.SecondRange
	number  uint32
}

func (s *PageFinder) forEachTimeTablePage(reader *countReader, groups groupSet, ranges []segment.SecondRange, visit boundedPageVisitor) error {
	// A stale element of foundIndexes refers to another page or to none, so it needs no clearing.
	reader.foundIndexes = encoding.Resize(reader.foundIndexes, int(s.File.Header().Pages.Count))
	found, foundIndexes := []foundPage(nil), reader.foundIndexes
	for _, seconds := range ranges {
		if err := reader.forEachSection(s.Filter.Signal, seconds, func(second uint64, zone uint32, cells []byte) error {
			for groups := groups; len(cells) >= timeCellBytes; cells = cells[timeCellBytes:] {
				cell := binary.LittleEndian.Uint32(cells)
				if !groups.contains(cell >> cellGroupShift) {
					continue
				}
				number := zone<<zonePageBits | cell>>cellCountBits&zonePageMask
				if int(number) >= len(foundIndexes) {
					return frame.NewCorruptionError("a time cell has page %d of %d", number, len(foundIndexes))
				}
				// The seconds of one page ascend.
				if index := foundIndexes[number]; int(index) < len(found) && found[index].number == number {
					found[index].seconds.End = second + 1
				} else {
					foundIndexes[number], found = uint32(len(found)), append(found, foundPage{segment.SecondRange{First: second, End: second + 1}, number})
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
	return s.File.ForEachListedPage(numbers, func(number uint32, entry *page.Entry) {
		visit(number, entry, found[foundIndexes[number]].seconds.GetTimes())
	})
}

// CanMatchFuture reports whether a future row can pass s and be indexed under subject, which may be nil.
// It requires HasTimeSummary.
func (s *Filter) CanMatchFuture(header *segment.Header, subject *record.SubjectDigest) bool {
	summary := header.Summary
	if subject != nil && header.Times.HasFutureSubjects {
		if _, isFound := slices.BinarySearch(summary.FutureSubjects, uint16(page.FingerprintSubject(*subject))); !isFound {
			return false
		}
	}
	if len(s.ServiceNames) == 0 || header.Counts.ServiceAttributePageCounts[s.Signal-1] > 0 {
		return true
	}
	return slices.ContainsFunc(listServiceValues(s.ServiceNames), func(value []byte) bool {
		first, count := hashFutureGroup(value, 0, summary.IndexKey), uint16(1<<statusBits)
		if s.Status != nil {
			first, count = first|uint16(page.GetStatusClass(*s.Status)), 1
		}
		hashes := summary.FutureGroups[s.Signal-1]
		index, _ := slices.BinarySearch(hashes, first)
		return index < len(hashes) && hashes[index]-first < count
	})
}
