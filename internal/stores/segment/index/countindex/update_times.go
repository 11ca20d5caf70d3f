package countindex

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/celltable"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// removedCell is rowCount rows to subtract from the time cells with sectionKey whose bits above the count are id.
type removedCell struct {
	sectionKey   uint64
	id, rowCount uint32
}

// listRemovedCells returns the distinct cells of runs in the order of their sections and IDs.
func listRemovedCells(table *segment.TimeTable, runs []countedRun) []removedCell {
	cells := make([]removedCell, len(runs))
	for index, run := range runs {
		cells[index] = removedCell{getSectionKey(table, run.second, run.page>>zonePageBits), run.group<<zonePageBits | run.page&zonePageMask, run.rowCount}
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
		cell := binary.LittleEndian.Uint32(cells)
		if id := cell >> cellCountBits; id >= removed[0].id && id <= removed[len(removed)-1].id {
			if match := &removed[sort.Search(len(removed), func(index int) bool { return removed[index].id >= id })]; match.id == id {
				amount := min(cell&cellCountMask, match.rowCount)
				cell, match.rowCount, isChanged = cell-amount, match.rowCount-amount, isChanged || amount > 0
			}
		}
		if cell&cellCountMask != 0 {
			retained = binary.LittleEndian.AppendUint32(retained, cell)
		}
	}
	return retained, isChanged
}

// loadFencesAround sets r.fences to the blocks of table.Fences with the fences next to each of the sorted keys.
func (r *countReader) loadFencesAround(table *segment.TimeTable, keys []uint64) error {
	if err := r.PreloadTable(table.Fences); err != nil {
		return err
	}
	r.fences, r.fencesOffset = r.fences[:0], table.Fences.Offset
	isCovered := func(key uint64) bool { return len(r.fences) > 0 && r.fences[len(r.fences)-1].Key > key }
	nextBlock := uint32(0)
	for _, key := range keys {
		if isCovered(key) {
			continue
		}
		block, err := r.FindBlock(table.Fences, key)
		for nextBlock = max(nextBlock, block); err == nil && nextBlock < table.Fences.Count && !isCovered(key); nextBlock++ {
			var cells []celltable.Cell
			cells, err = r.ReadCells(table.Fences.BlockTable, nextBlock, celltable.ProbeChunkBlockCount)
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
func (u *Updater) lowerTimeTable(table *segment.TimeTable, runs []countedRun) error {
	removed := listRemovedCells(table, runs)
	var ranges []keyRange
	var keys, retainedKeys []uint64
	for index, cell := range removed {
		if index == 0 || removed[index-1].sectionKey != cell.sectionKey {
			keys, ranges = append(keys, cell.sectionKey), append(ranges, keyRange{cell.sectionKey, cell.sectionKey + 1})
		}
	}
	if err := u.reader.loadFencesAround(table, keys); err != nil {
		return err
	}
	// Other searches need other fences.
	defer func() { u.reader.fencesOffset = 0 }()
	pending := removed
	var encoded [celltable.BlockBytes]byte
	err := u.reader.forEachTimeBlock(table, ranges, func(payload []byte, offset int64) error {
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
			u.countWrites = append(u.countWrites, frame.Write{Offset: offset, Data: slices.Clone(frame.SealEntry(encoded[:celltable.PayloadBytes], celltable.BlockBytes, offset))})
		}
		return nil
	})
	if err == nil && slices.ContainsFunc(removed, func(cell removedCell) bool { return cell.rowCount > 0 }) {
		err = frame.NewCorruptionError("the time table at byte %d lacks a removed row", table.Blocks.Offset)
	}
	if err != nil {
		return err
	}
	var fences []celltable.Cell
	for _, key := range encoding.SubtractSorted(keys, retainedKeys) {
		if _, isFence := slices.BinarySearchFunc(u.reader.fences, celltable.Cell{Key: key}, celltable.CompareCells); isFence {
			fences = append(fences, celltable.Cell{Key: key, Count: math.MaxUint32})
		}
	}
	_, err = u.reader.SubtractCells(&u.countWrites, table.Fences, fences, false)
	return err
}

// uncountFutureTokens records the inherited tokens of value, which the time summary may have counted once.
func (u *Updater) uncountFutureTokens(column int, value []byte) {
	u.futureFingerprints = u.file.FindTokens.AppendTokens(u.futureFingerprints, new(record.Row), column, value)
}

// uncountFutureResources records the resources of the future rows among the removed rows of the loaded page.
func (u *Updater) uncountFutureResources(removed []uint16) error {
	p := u.page
	removed = slices.DeleteFunc(removed, func(index uint16) bool {
		r := &p.Rows[index]
		return !u.patch.Header.Times.Tables[p.Signal-1].IsFuture(r.Time/page.NanosecondsPerSecond) || r.Symbols[page.SymbolResource]&page.InlineSymbol != 0
	})
	if err := u.file.DecodeRows(p, page.ColumnResource, removed); err != nil {
		return err
	}
	for _, index := range removed {
		u.uncountFutureTokens(page.SymbolResource, p.GetSymbol(page.SymbolResource, p.Rows[index].Symbols[page.SymbolResource]))
	}
	return nil
}

// lowerTimeSummary subtracts the removed rows and u.futureFingerprints.
func (u *Updater) lowerTimeSummary() error {
	index := &u.file.Header().Times
	var cells []celltable.Cell
	for _, fingerprint := range u.futureFingerprints {
		cells = append(cells, celltable.Cell{Key: segment.GetSubjectSummaryKey(fingerprint), Count: 1})
	}
	var movesFutureSecond [len(record.Signals)]bool
	for signalIndex, runs := range u.removedRuns {
		for _, run := range runs {
			table := &index.Tables[signalIndex]
			cells = celltable.AppendCell(cells, celltable.Cell{Key: index.GetPeriodSummaryKey(signalIndex, run.second), Count: run.rowCount})
			if movesFutureSecond[signalIndex] = movesFutureSecond[signalIndex] || table.IsFuture(run.second+1); !table.IsFuture(run.second) {
				continue
			}
			if err := u.reader.loadServices(); err != nil {
				return err
			}
			hash := hashFutureGroup(u.reader.services.Get(run.group>>statusBits), run.group&statusMask, u.file.IndexKey)
			cells = append(cells, celltable.Cell{Key: segment.GetGroupSummaryKey(signalIndex, hash), Count: run.rowCount})
		}
	}
	lowered, err := u.reader.SubtractCells(&u.countWrites, celltable.Table{BlockTable: index.Summary}, celltable.MergeCells(cells), false)
	for signalIndex, isMoved := range movesFutureSecond {
		if err == nil && isMoved {
			u.patch.Header.Times.Tables[signalIndex].FutureSecond, err = u.computeFutureSecond(signalIndex, lowered)
		}
	}
	return err
}

// computeFutureSecond returns the lowest FutureSecond that keeps each remaining row regular or future,
// or 0 without future rows. lowered holds the changed cells of the time summary.
func (u *Updater) computeFutureSecond(signalIndex int, lowered []celltable.LoweredCell) (uint64, error) {
	cells, err := u.reader.AppendAllCells(nil, u.patch.Header.Times.Summary)
	var lastPeriod segment.SecondRange
	hasFutureRow := false
	for _, cell := range cells {
		if len(lowered) > 0 && lowered[0].Key == cell.Key {
			cell, lowered = lowered[0].Cell, lowered[1:]
		}
		switch first := uint64(uint32(cell.Key)>>1) * segment.PeriodSeconds; {
		case cell.Count == 0 || cell.Key>>32 != segment.SummaryKindPeriod+uint64(signalIndex):
		case cell.Key&1 != 0:
			hasFutureRow = true
		default:
			lastPeriod = segment.SecondRange{First: first, End: min(first+segment.PeriodSeconds, u.file.Header().Times.Tables[signalIndex].FutureSecond)}
		}
	}
	if err != nil || !hasFutureRow {
		return 0, err
	}
	// A row of the last few seconds nearly always remains.
	for length := uint64(4); !lastPeriod.IsEmpty(); length *= 16 {
		seconds := segment.SecondRange{First: lastPeriod.End - min(length, lastPeriod.CountSeconds()), End: lastPeriod.End}
		rowCounts, err := u.countRemainingRows(signalIndex, seconds)
		for ; lastPeriod.End > seconds.First; lastPeriod.End-- {
			if err != nil || rowCounts[lastPeriod.End-1-seconds.First] > 0 {
				return lastPeriod.End, err
			}
		}
	}
	return 1, nil
}

// countRemainingRows returns the rows that the patch leaves in each of seconds.
func (u *Updater) countRemainingRows(signalIndex int, seconds segment.SecondRange) ([]uint32, error) {
	rowCounts := make([]uint32, seconds.CountSeconds())
	for _, run := range u.removedRuns[signalIndex] {
		if seconds.Contains(run.second) {
			rowCounts[run.second-seconds.First] -= run.rowCount
		}
	}
	return rowCounts, u.reader.forEachSection(record.Signals[signalIndex], seconds, func(second uint64, _ uint32, cells []byte) error {
		return sumTimeCells(rowCounts[second-seconds.First:], cells, 0, 1)
	})
}
