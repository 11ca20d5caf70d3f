package segment

import (
	"cmp"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
)

// A file of version 1 has counts by second in place of a time table. They name no
// page, so each page entry has a secondFilter.

// forEachVersion1Section is forEachSection with every zone and page 0.
func (r *countReader) forEachVersion1Section(signal record.Signal, seconds secondRange, visit sectionVisitor) error {
	header := r.file.Header()
	return r.forEachCells(header.Counts.BySecond[signal-1], seconds, func(cells []countCell) error {
		section := r.timeChunk[:0]
		for index, cell := range cells {
			if uint64(cell.count) > header.Signals[signal-1].RowCount {
				return newCorruptionError("a count cell has %d rows, more than its segment", cell.count)
			}
			for count := cell.count; count > 0 && r.isSelected(uint32(cell.key)); count -= min(count, cellCountMask) {
				section = littleEndian.AppendUint32(section, uint32(cell.key)<<cellGroupShift|min(count, cellCountMask))
			}
			if second := cell.key >> groupBits; index+1 == len(cells) || cells[index+1].key>>groupBits != second {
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
func (r *countReader) countVersion1Blocks(signal record.Signal, ranges []secondRange) (blockCount uint32, _ error) {
	table := r.file.Header().Counts.BySecond[signal-1]
	for _, seconds := range ranges {
		first, firstErr := r.findBlock(table, seconds.first<<groupBits)
		last, lastErr := r.findBlock(table, seconds.end<<groupBits)
		if err := cmp.Or(firstErr, lastErr); err != nil {
			return 0, err
		}
		blockCount += last - first + 1
	}
	return blockCount, nil
}

// forEachVersion1Page visits the pages that can have a row of groups in one of the sorted ranges.
// candidates, unless nil, holds the only pages to test.
func (s *Scan) forEachVersion1Page(reader *countReader, groups groupSet, ranges []secondRange, candidates []uint32, visit boundedPageVisitor) error {
	var seconds []uint64
	for _, selected := range ranges {
		if err := reader.forEachCells(s.file.Header().Counts.BySecond[s.selection.Signal-1], selected, func(cells []countCell) error {
			for _, cell := range cells {
				if second := cell.key >> groupBits; groups.contains(uint32(cell.key)) && (len(seconds) == 0 || seconds[len(seconds)-1] != second) {
					seconds = append(seconds, second)
				}
			}
			return nil
		}); err != nil {
			return err
		}
	}
	visitEntry := func(number uint32, entry *pageEntry) {
		end, _ := slices.BinarySearch(seconds, entry.maxTime/nanosecondsPerSecond+1)
		for position, second := range slices.Backward(seconds[:end]) {
			if end-position > maxSecondProbeCount || entry.canHaveSecond(second) {
				visit(number, entry, secondRange{0, second + 1}.getTimes())
				return
			}
		}
	}
	switch summary := &s.file.Header().Signals[s.selection.Signal-1]; {
	case len(seconds) == 0:
		return nil
	case candidates != nil:
		return s.file.forEachListedPage(candidates, visitEntry)
	default:
		return s.file.forEachPageEntry(summary.FirstPage, summary.EndPage, visitEntry)
	}
}
