package countindex

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/celltable"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// A file of version 1 has counts by second in place of a time table. They name no
// page, so each page entry has a secondFilter.

// forEachVersion1Section is forEachSection with every zone and page 0.
func (r *countReader) forEachVersion1Section(signal record.Signal, seconds segment.SecondRange, visit sectionVisitor) error {
	header := r.file.Header()
	return r.forEachCells(header.Counts.BySecond[signal-1], seconds, func(cells []celltable.Cell) error {
		section := r.timeChunk[:0]
		for index, cell := range cells {
			if uint64(cell.Count) > header.Signals[signal-1].RowCount {
				return frame.NewCorruptionError("a count cell has %d rows, more than its segment", cell.Count)
			}
			for count := cell.Count; count > 0 && r.isSelected(uint32(cell.Key)); count -= min(count, cellCountMask) {
				section = binary.LittleEndian.AppendUint32(section, uint32(cell.Key)<<cellGroupShift|min(count, cellCountMask))
			}
			if second := cell.Key >> groupBits; index+1 == len(cells) || cells[index+1].Key>>groupBits != second {
				if err := visit(second, 0, section); err != nil {
					return err
				}
				section = section[:0]
			}
		}
		r.timeChunk = section
		return nil
	})
}

// countVersion1Blocks is countSectionBlocks.
func (r *countReader) countVersion1Blocks(signal record.Signal, ranges []segment.SecondRange) (blockCount uint32, _ error) {
	table := r.file.Header().Counts.BySecond[signal-1]
	for _, seconds := range ranges {
		first, firstErr := r.FindBlock(table, seconds.First<<groupBits)
		last, lastErr := r.FindBlock(table, seconds.End<<groupBits)
		if err := cmp.Or(firstErr, lastErr); err != nil {
			return 0, err
		}
		blockCount += last - first + 1
	}
	return blockCount, nil
}

// forEachVersion1Page visits the pages that can have a row of groups in one of the sorted ranges.
// candidates, unless nil, holds the only pages to test.
func (s *PageFinder) forEachVersion1Page(reader *countReader, groups groupSet, ranges []segment.SecondRange, candidates []uint32, visit boundedPageVisitor) error {
	var seconds []uint64
	for _, selected := range ranges {
		if err := reader.forEachCells(s.File.Header().Counts.BySecond[s.Filter.Signal-1], selected, func(cells []celltable.Cell) error {
			for _, cell := range cells {
				if second := cell.Key >> groupBits; groups.contains(uint32(cell.Key)) && (len(seconds) == 0 || seconds[len(seconds)-1] != second) {
					seconds = append(seconds, second)
				}
			}
			return nil
		}); err != nil {
			return err
		}
	}
	visitEntry := func(number uint32, entry *page.Entry) {
		end, _ := slices.BinarySearch(seconds, entry.MaxTime/page.NanosecondsPerSecond+1)
		for position, second := range slices.Backward(seconds[:end]) {
			if end-position > page.MaxSecondProbeCount || entry.CanHaveSecond(second) {
				visit(number, entry, segment.SecondRange{First: 0, End: second + 1}.GetTimes())
				return
			}
		}
	}
	switch summary := &s.File.Header().Signals[s.Filter.Signal-1]; {
	case len(seconds) == 0:
		return nil
	case candidates != nil:
		return s.File.ForEachListedPage(candidates, visitEntry)
	default:
		return s.File.ForEachPageEntry(summary.FirstPage, summary.EndPage, visitEntry)
	}
}
