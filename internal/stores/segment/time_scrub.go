package segment

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/torvik/tombline/internal/records/record"
)

func (t *timeIndex) hasFutureRow(entry *pageEntry) bool {
	return entry.rowCount > 0 && entry.signal != record.Links && t.Tables[entry.signal-1].isFuture(entry.maxTime/nanosecondsPerSecond)
}

// removedCell is rowCount rows to subtract from the time cells with sectionKey whose bits above the count are id.
type removedCell struct {
	sectionKey   uint64
	id, rowCount uint32
}

// listRemovedCells returns the distinct cells of runs in the order of their sections and IDs.
func listRemovedCells(table *timeTable, runs []countedRun) []removedCell {
	cells := make([]removedCell, len(runs))
	for index, run := range runs {
		cells[index] = removedCell{table.getSectionKey(run.second, run.page>>zonePageBits), run.group<<zonePageBits | run.page&zonePageMask, run.rowCount}
	}
	slices.SortFunc(cells, func(first, second removedCell) int {
		if first.sectionKey != second.sectionKey {
			return cmp.Compare(first.sectionKey, second.sectionKey)
		}
		return cmp.Compare(first.id, second.id)
	})
	merged := cells[:0]
	for _, cell := range cells {
		if last := len(merged) - 1; last >= 0 && merged[last].sectionKey == cell.sectionKey && merged[last].id == cell.id {
			merged[last].rowCount += cell.rowCount
		} else {
			merged = append(merged, cell)
		}
	}
	return merged
}

// lowerSection moves row counts from removed, which all have its key, out of the cells of
// a section, and returns the cells that are left, in the same memory.
func lowerSection(cells []byte, removed []removedCell) (retained []byte, isChanged bool) {
	retained = cells[:0]
	for ; len(cells) >= timeCellBytes; cells = cells[timeCellBytes:] {
		cell := littleEndian.Uint32(cells)
		if id := cell >> cellCountBits; id >= removed[0].id && id <= removed[len(removed)-1].id {
			if match := &removed[sort.Search(len(removed), func(index int) bool { return removed[index].id >= id })]; match.id == id {
				amount := min(cell&cellCountMask, match.rowCount)
				cell, match.rowCount, isChanged = cell-amount, match.rowCount-amount, isChanged || amount > 0
			}
		}
		if cell&cellCountMask != 0 {
			retained = littleEndian.AppendUint32(retained, cell)
		}
	}
	return retained, isChanged
}

// loadFencesAround sets r.fences to the blocks of table.Fences with the fences next to each of the sorted keys.
func (r *countReader) loadFencesAround(table *timeTable, keys []uint64) error {
	if err := r.preloadTable(table.Fences); err != nil {
		return err
	}
	r.fences, r.fencesOffset = r.fences[:0], table.Fences.Offset
	isCovered := func(key uint64) bool { return len(r.fences) > 0 && r.fences[len(r.fences)-1].key > key }
	nextBlock := uint32(0)
	for _, key := range keys {
		if isCovered(key) {
			continue
		}
		block, err := r.findBlock(table.Fences, key)
		for nextBlock = max(nextBlock, block); err == nil && nextBlock < table.Fences.Count && !isCovered(key); nextBlock++ {
			var cells []countCell
			cells, err = r.readCells(table.Fences.blockTable, nextBlock, probeChunkBlockCount)
			r.fences = append(r.fences, cells...)
		}
		if err != nil {
			r.fencesOffset = 0
			return err
		}
	}
	return nil
}

// lowerTimeTable subtracts runs from table, and removes the fence of each key that has no row left.
func (n *patchPlanner) lowerTimeTable(table *timeTable, runs []countedRun) error {
	removed := listRemovedCells(table, runs)
	var ranges []keyRange
	var keys, retainedKeys []uint64
	for index, cell := range removed {
		if index == 0 || removed[index-1].sectionKey != cell.sectionKey {
			keys, ranges = append(keys, cell.sectionKey), append(ranges, keyRange{cell.sectionKey, cell.sectionKey + 1})
		}
	}
	if err := n.counts.loadFencesAround(table, keys); err != nil {
		return err
	}
	// Other searches need other fences.
	defer func() { n.counts.fencesOffset = 0 }()
	pending := removed
	var encoded [countBlockBytes]byte
	err := n.counts.forEachTimeBlock(table, ranges, func(payload []byte, offset int64) error {
		// block holds the lowered form of the first copiedBytes of payload.
		block, copiedBytes, isBlockChanged := encoded[:0], 0, false
		for key, cells, rest := cutSection(payload); len(cells) > 0; key, cells, rest = cutSection(rest) {
			for len(pending) > 0 && pending[0].sectionKey < key {
				pending = pending[1:]
			}
			if len(pending) == 0 || pending[0].sectionKey != key {
				continue
			}
			end := len(payload) - len(rest)
			block, copiedBytes = append(block, payload[copiedBytes:end-len(cells)-sectionHeaderBytes]...), end
			count := sort.Search(len(pending), func(index int) bool { return pending[index].sectionKey > key })
			cells, isChanged := lowerSection(cells, pending[:count])
			if isBlockChanged = isBlockChanged || isChanged; len(cells) > 0 {
				block, retainedKeys = append(appendSectionHeader(block, key, len(cells)/timeCellBytes), cells...), append(retainedKeys, key)
			}
		}
		if isBlockChanged {
			clear(encoded[len(append(block, payload[copiedBytes:]...)):])
			n.countWrites = append(n.countWrites, write{offset: offset, data: slices.Clone(sealEntry(encoded[:countPayloadBytes], countBlockBytes, offset))})
		}
		return nil
	})
	if err == nil && slices.ContainsFunc(removed, func(cell removedCell) bool { return cell.rowCount > 0 }) {
		err = newCorruptionError("the time table at byte %d lacks a removed row", table.Blocks.Offset)
	}
	if err != nil {
		return err
	}
	var fences []countCell
	for _, key := range subtractSorted(keys, retainedKeys) {
		if _, isFence := slices.BinarySearchFunc(n.counts.fences, countCell{key: key}, compareCells); isFence {
			fences = append(fences, countCell{key, math.MaxUint32})
		}
	}
	_, err = n.subtractCells(table.Fences, fences, false)
	return err
}

// uncountFutureTokens notes the inherited tokens of value, which the time summary may have counted once.
func (n *patchPlanner) uncountFutureTokens(column int, value []byte) {
	n.futureFingerprints = n.file.findTokens.appendTokens(n.futureFingerprints, new(record.Row), column, value)
}

// uncountFutureResources notes the resources of the future rows among the removed rows of the loaded page.
func (n *patchPlanner) uncountFutureResources(removed []uint16) error {
	p := &n.page
	removed = slices.DeleteFunc(removed, func(index uint16) bool {
		r := &p.rows[index]
		return !n.patch.header.Times.Tables[p.signal-1].isFuture(r.time/nanosecondsPerSecond) || r.symbols[symbolResource]&inlineSymbol != 0
	})
	if err := n.file.decodeRows(p, ColumnResource, removed); err != nil {
		return err
	}
	for _, index := range removed {
		n.uncountFutureTokens(symbolResource, p.getSymbol(symbolResource, p.rows[index].symbols[symbolResource]))
	}
	return nil
}

// lowerTimeSummary subtracts the removed rows and n.futureFingerprints.
func (n *patchPlanner) lowerTimeSummary() error {
	index := &n.file.Header().Times
	var cells []countCell
	for _, fingerprint := range n.futureFingerprints {
		cells = append(cells, countCell{getSubjectSummaryKey(fingerprint), 1})
	}
	var movesFutureSecond [len(record.Signals)]bool
	for signalIndex, runs := range n.removedRuns {
		for _, run := range runs {
			table := &index.Tables[signalIndex]
			cells = appendCell(cells, countCell{index.getPeriodSummaryKey(signalIndex, run.second), run.rowCount})
			if movesFutureSecond[signalIndex] = movesFutureSecond[signalIndex] || table.isFuture(run.second+1); !table.isFuture(run.second) {
				continue
			}
			if err := n.counts.loadServices(); err != nil {
				return err
			}
			hash := hashFutureGroup(n.counts.services.get(run.group>>statusBits), run.group&statusMask, n.file.indexKey)
			cells = append(cells, countCell{getGroupSummaryKey(signalIndex, hash), run.rowCount})
		}
	}
	lowered, err := n.subtractCells(countTable{blockTable: index.Summary}, mergeCells(cells), false)
	for signalIndex, isMoved := range movesFutureSecond {
		if err == nil && isMoved {
			n.patch.header.Times.Tables[signalIndex].FutureSecond, err = n.computeFutureSecond(signalIndex, lowered)
		}
	}
	return err
}

// computeFutureSecond returns the lowest FutureSecond that keeps each remaining row regular or future,
// or 0 without future rows. lowered holds the changed cells of the time summary.
func (n *patchPlanner) computeFutureSecond(signalIndex int, lowered []loweredCell) (uint64, error) {
	cells, err := n.counts.appendAllCells(nil, n.patch.header.Times.Summary)
	var lastPeriod secondRange
	hasFutureRow := false
	for _, cell := range cells {
		if len(lowered) > 0 && lowered[0].key == cell.key {
			cell, lowered = lowered[0].countCell, lowered[1:]
		}
		switch first := uint64(uint32(cell.key)>>1) * periodSeconds; {
		case cell.count == 0 || cell.key>>32 != summaryKindPeriod+uint64(signalIndex):
		case cell.key&1 != 0:
			hasFutureRow = true
		default:
			lastPeriod = secondRange{first, min(first+periodSeconds, n.file.Header().Times.Tables[signalIndex].FutureSecond)}
		}
	}
	if err != nil || !hasFutureRow {
		return 0, err
	}
	// A row of the last few seconds nearly always remains.
	for length := uint64(4); !lastPeriod.isEmpty(); length *= 16 {
		seconds := secondRange{lastPeriod.end - min(length, lastPeriod.countSeconds()), lastPeriod.end}
		rowCounts, err := n.countRemainingRows(signalIndex, seconds)
		for ; lastPeriod.end > seconds.first; lastPeriod.end-- {
			if err != nil || rowCounts[lastPeriod.end-1-seconds.first] > 0 {
				return lastPeriod.end, err
			}
		}
	}
	return 1, nil
}

// countRemainingRows returns the rows that the patch leaves in each of seconds.
func (n *patchPlanner) countRemainingRows(signalIndex int, seconds secondRange) ([]uint32, error) {
	rowCounts := make([]uint32, seconds.countSeconds())
	for _, run := range n.removedRuns[signalIndex] {
		if seconds.contains(run.second) {
			rowCounts[run.second-seconds.first] -= run.rowCount
		}
	}
	return rowCounts, n.counts.forEachSection(record.Signals[signalIndex], seconds, func(second uint64, _ uint32, cells []byte) error {
		return sumTimeCells(rowCounts[second-seconds.first:], cells, 0, 1)
	})
}
