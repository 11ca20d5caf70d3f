package segment

import (
	"cmp"
	"maps"
	"slices"
)

// A period is dense if it has denseRowsPerPageByte × WriterOptions.PageBytes rows, which fill about four zones.
const denseRowsPerPageByte = 32

// writeCountIndex writes the count index of the pages so far. It precedes the sorting of the subject index.
func (w *Writer) writeCountIndex() {
	b, index := &w.counts, &w.header.Counts
	for number := range w.pages {
		if entry := &w.pages[number]; entry.flags&flagServiceAttribute != 0 {
			index.ServiceAttributePageCounts[entry.signal-1]++
		}
	}
	b.serviceByIndex = b.listServices(b.serviceByIndex, &w.dictionaries[symbolResource].values.stringList)
	hasRows := slices.ContainsFunc(b.runsBySecond[:], func(runs map[uint64]*secondRuns) bool { return len(runs) > 0 })
	if b.isOverLimit || !hasRows || !b.numberServices(w.options.IndexKey) {
		return
	}
	groupCount := len(b.members) * serviceBlockSize << statusBits
	b.partCounts, b.groupCounts = resize(b.partCounts, groupCount), resize(b.groupCounts, groupCount)
	clear(b.partCounts)
	b.summary.cells, b.summary.subjectCells = b.summary.cells[:0], b.summary.subjectCells[:0]
	for signalIndex, runsBySecond := range b.runsBySecond {
		if b.totals[signalIndex] = b.totals[signalIndex][:0]; len(runsBySecond) == 0 {
			continue
		}
		seconds := slices.SortedFunc(maps.Values(runsBySecond), func(first, second *secondRuns) int { return cmp.Compare(first.second, second.second) })
		for _, runs := range seconds {
			runs.chunks[len(runs.chunks)-1] = runs.current
		}
		table := &w.header.Times.Tables[signalIndex]
		table.FirstDensePeriod, table.EndDensePeriod = findDensePeriods(seconds, denseRowsPerPageByte*uint64(w.options.PageBytes))
		table.FutureSecond = findFutureSecond(seconds, w.header.Signals[signalIndex].RowCount)
		w.summarizeSeconds(signalIndex, seconds)
		w.writeTimeTable(signalIndex, seconds)
		pageCount := uint64(len(w.pages))
		index.ByPage[signalIndex] = w.writeCountTable(mergeCells(slices.DeleteFunc(b.rareCells, func(cell countCell) bool {
			return b.groupCounts[cell.key/pageCount] > maxRareRowCount
		})))
	}
	// Every scrub changes the summary and the totals, so they are adjacent.
	w.writeTimeSummary()
	for signalIndex, totals := range b.totals {
		index.Totals[signalIndex] = w.writeCountTable(totals)
	}
	w.writeServices()
}

// numberServices sets b.numbers and b.members, and reports whether each service fits its block.
func (b *countBuilder) numberServices(indexKey uint64) bool {
	b.numbers, b.members = resize(b.numbers, len(b.services.spans)), resize(b.members, len(b.services.spans)/meanServiceBlockSize+1)
	for block := range b.members {
		b.members[block] = b.members[block][:0]
	}
	for service := range b.numbers {
		block := findServiceBlock(b.services.get(uint32(service)), uint32(len(b.members)), indexKey)
		if len(b.members[block]) == serviceBlockSize {
			return false
		}
		b.numbers[service] = uint16(block)*serviceBlockSize + uint16(len(b.members[block]))
		b.members[block] = append(b.members[block], uint16(service))
	}
	return true
}

// writeServices writes the service of each resource, and the service blocks.
func (w *Writer) writeServices() {
	b, table := &w.counts, &w.header.Times.ResourceServices
	table.Offset = w.getOffset()
	for services := range slices.Chunk(b.serviceByIndex, resourceServiceBlockSize) {
		var payload [countPayloadBytes]byte
		for index, service := range services {
			littleEndian.PutUint16(payload[2*index:], b.numbers[service])
		}
		offset := w.getOffset()
		w.buffer, table.Count = sealEntry(append(w.buffer, payload[:]...), countBlockBytes, offset), table.Count+1
	}
	var extents []extent
	for _, members := range b.members {
		b.blockValues = stringList{b.blockValues.text[:0], b.blockValues.spans[:0]}
		for _, service := range members {
			b.blockValues.add(b.services.get(uint32(service)))
		}
		w.encoder.frame = w.encoder.codec.appendServiceBlock(w.encoder.frame[:0], b.blockValues.text, b.blockValues.spans)
		extents = append(extents, w.writeFrames(w.encoder.frame))
	}
	w.header.Counts.Services, w.header.LabelExceptions = w.writeBlockTable(extents), b.labelExceptions
}

// cutPeriod splits the sorted seconds after those of their first period.
func cutPeriod(seconds []*secondRuns) (period uint32, inPeriod, rest []*secondRuns) {
	count := 1
	for count < len(seconds) && seconds[count].second/periodSeconds == seconds[0].second/periodSeconds {
		count++
	}
	return uint32(seconds[0].second / periodSeconds), seconds[:count], seconds[count:]
}

// findDensePeriods returns the consecutive periods of at least minRowCount rows each that have the most rows.
func findDensePeriods(seconds []*secondRuns, minRowCount uint64) (bestFirst, bestEnd uint32) {
	var first, end uint32
	var totalCount, bestCount uint64
	for len(seconds) > 0 {
		period, inPeriod, rest := cutPeriod(seconds)
		var rowCount uint64
		for _, runs := range inPeriod {
			rowCount += uint64(runs.rowCount)
		}
		if seconds = rest; rowCount < minRowCount {
			continue
		}
		if period != end || end-first == maxDensePeriodCount {
			first, totalCount = period, 0
		}
		if end, totalCount = period+1, totalCount+rowCount; totalCount > bestCount {
			bestFirst, bestEnd, bestCount = first, end, totalCount
		}
	}
	return bestFirst, bestEnd
}

// writeTimeTable consumes the sorted seconds of a signal, and sets its totals and the rareCells of w.counts.
func (w *Writer) writeTimeTable(signalIndex int, seconds []*secondRuns) {
	b, table, totals := &w.counts, &w.header.Times.Tables[signalIndex], &w.counts.totals[signalIndex]
	table.Blocks.Offset, b.timeFences, b.rareCells = w.getOffset(), b.timeFences[:0], b.rareCells[:0]
	clear(b.groupCounts)
	for len(seconds) > 0 {
		_, pending, rest := cutPeriod(seconds)
		part := table.getTotalsPart(pending[0].second)
		for len(pending) > 0 && part != 0 {
			zone := slices.MinFunc(pending, func(first, second *secondRuns) int { return cmp.Compare(first.nextZone, second.nextZone) }).nextZone
			for _, runs := range pending {
				if runs.nextZone == zone {
					w.writeNextZone(table, runs)
				}
			}
			pending = slices.DeleteFunc(pending, func(runs *secondRuns) bool { return len(runs.chunks) == 0 })
		}
		for _, runs := range pending {
			for len(runs.chunks) > 0 {
				w.writeNextZone(table, runs)
			}
		}
		if seconds = rest; len(rest) > 0 && table.getTotalsPart(rest[0].second) == part {
			continue
		}
		for group, count := range b.partCounts {
			if count > 0 {
				*totals, b.partCounts[group] = append(*totals, countCell{part<<groupBits | uint64(group), count}), 0
			}
		}
	}
	if !table.getDenseSeconds().isEmpty() {
		*totals = mergeCells(*totals)
	}
	w.finishTimeBlock(table)
	table.Fences = w.writeCountTable(b.timeFences)
}

// takeCells removes the runs of runs.nextZone and returns their time cells, valid until the next call.
func (b *countBuilder) takeCells(runs *secondRuns) []uint32 {
	cells, partCounts := b.timeCells[:0], b.partCounts
	for runs.chunks[0] = runs.chunks[0][1:]; len(runs.chunks) > 0; runs.chunks = runs.chunks[1:] {
		for index, run := range runs.chunks[0] {
			if isZoneMarker(run) {
				runs.chunks[0], runs.nextZone, b.timeCells = runs.chunks[0][index:], run>>runLengthBits, cells
				return cells
			}
			group, rowCount := uint32(b.numbers[b.getService(run>>(runKeyShift+statusBits))])<<statusBits|run>>runKeyShift&statusMask, run&runLengthMask
			partCounts[group] += rowCount
			cell := group<<cellGroupShift | run>>runLengthBits&zonePageMask<<cellCountBits
			if last := len(cells) - 1; last >= 0 && cells[last]-cell <= cellCountMask-rowCount {
				cells[last] += rowCount
			} else {
				cells = append(cells, cell|rowCount)
			}
		}
	}
	b.timeCells = cells
	return cells
}

// writeNextZone moves the runs of runs.nextZone to table.
func (w *Writer) writeNextZone(table *timeTable, runs *secondRuns) {
	b, zone := &w.counts, runs.nextZone
	key, cells := table.getSectionKey(runs.second, zone), b.takeCells(runs)
	// Without a dense period, the whole time table is read as fast as counts by page.
	if table.EndDensePeriod > 0 {
		for _, cell := range cells {
			group := cell >> cellGroupShift
			if b.groupCounts[group] += cell & cellCountMask; b.groupCounts[group] <= maxRareRowCount {
				page := zone<<zonePageBits | cell>>cellCountBits&zonePageMask
				b.rareCells = append(b.rareCells, countCell{getPageKey(group, page, uint32(len(w.pages))), cell & cellCountMask})
			}
		}
	}
	for isFirst := true; len(cells) > 0; isFirst = false {
		if len(b.timeBlock)+sectionHeaderBytes+timeCellBytes > countPayloadBytes {
			w.finishTimeBlock(table)
		}
		nextFenceBlock := uint32(timeFenceBlockCount)
		if len(b.timeFences) > 0 {
			nextFenceBlock += b.timeFences[len(b.timeFences)-1].count
		}
		if isFirst && table.Blocks.Count >= nextFenceBlock {
			b.timeFences = append(b.timeFences, countCell{key, table.Blocks.Count})
		}
		count := min(len(cells), (countPayloadBytes-len(b.timeBlock)-sectionHeaderBytes)/timeCellBytes)
		block := appendSectionHeader(b.timeBlock, key, count)
		for _, cell := range cells[:count] {
			block = littleEndian.AppendUint32(block, cell)
		}
		b.timeBlock, cells = block, cells[count:]
	}
}

func (w *Writer) finishTimeBlock(table *timeTable) {
	b, offset := &w.counts, w.getOffset()
	w.buffer = sealEntry(append(append(w.buffer, b.timeBlock...), make([]byte, countPayloadBytes-len(b.timeBlock))...), countBlockBytes, offset)
	b.timeBlock = b.timeBlock[:0]
	table.Blocks.Count++
	w.flushFullBuffer()
}

// writeCells adds cells, whose keys ascend, to the current count table.
func (w *Writer) writeCells(cells []countCell) {
	for _, cell := range cells {
		for b := &w.counts; !b.block.add(cell); {
			w.buffer = b.block.appendSealed(w.buffer, w.getOffset())
			if b.blockCount++; b.blockCount%probeChunkBlockCount == 0 {
				b.fences = append(b.fences, countCell{cell.key, b.blockCount})
			}
		}
	}
}

// finishCountBlocks returns the blocks of the cells since its last call, and their fences.
func (w *Writer) finishCountBlocks() (blockTable, []countCell) {
	b := &w.counts
	if b.block.size > 0 {
		w.buffer = b.block.appendSealed(w.buffer, w.getOffset())
		b.blockCount++
	}
	table, fences := blockTable{w.getOffset() - int64(b.blockCount)*countBlockBytes, b.blockCount}, b.fences
	b.blockCount, b.fences = 0, nil
	return table, fences
}

func (w *Writer) writeCountTable(cells []countCell) (table countTable) {
	w.writeCells(cells)
	table.blockTable, cells = w.finishCountBlocks()
	w.writeCells(cells)
	table.Fences, _ = w.finishCountBlocks()
	return table
}
