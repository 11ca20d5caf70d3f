package countindex

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/celltable"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// A period is dense if it has denseRowsPerPageByte × build.WriterOptions.PageBytes rows, which fill about four zones.
const denseRowsPerPageByte = 32

// Input is the segment, written up to its dictionaries, that a count index is added to.
type Input struct {
	Output *frame.Writer
	Codec  *encoding.ColumnCodec
	// Header receives the locations of the tables.
	Header     *segment.Header
	Pages      []page.Entry
	PageBytes  int
	IndexKey   uint64
	FindTokens segment.TokenFinder
	// Dictionaries holds the values of the resources and the scopes by ID.
	Dictionaries [page.TokenColumnCount]*encoding.StringList
	// GetSubjectEntries returns the entries of the subject index for one page.
	GetSubjectEntries func(pageNumber int) []uint64
}

// countWriter is the state of one call of Builder.WriteIndex.
type countWriter struct {
	Input
	counts *Builder
	cells  celltable.Writer
}

// WriteIndex writes the count index of the pages that were added to b.
func (b *Builder) WriteIndex(input Input) {
	w := countWriter{Input: input, counts: b, cells: celltable.Writer{Output: input.Output}}
	w.writeCountIndex()
}

func (w *countWriter) writeCountIndex() {
	b, index := w.counts, &w.Header.Counts
	for number := range w.Pages {
		if entry := &w.Pages[number]; entry.Flags&page.FlagServiceAttribute != 0 {
			index.ServiceAttributePageCounts[entry.Signal-1]++
		}
	}
	b.serviceByIndex = b.listServices(b.serviceByIndex, w.Dictionaries[page.SymbolResource])
	hasRows := slices.ContainsFunc(b.runsBySecond[:], func(runs map[uint64]*secondRuns) bool { return len(runs) > 0 })
	if b.isOverLimit || !hasRows || !b.numberServices(w.IndexKey) {
		return
	}
	groupCount := len(b.members) * ServiceBlockSize << statusBits
	b.partCounts, b.groupCounts = encoding.Resize(b.partCounts, groupCount), encoding.Resize(b.groupCounts, groupCount)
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
		table := &w.Header.Times.Tables[signalIndex]
		table.FirstDensePeriod, table.EndDensePeriod = findDensePeriods(seconds, denseRowsPerPageByte*uint64(w.PageBytes))
		table.FutureSecond = findFutureSecond(seconds, w.Header.Signals[signalIndex].RowCount)
		w.summarizeSeconds(signalIndex, seconds)
		w.writeTimeTable(signalIndex, seconds)
		pageCount := uint64(len(w.Pages))
		index.ByPage[signalIndex] = w.cells.WriteTable(celltable.MergeCells(slices.DeleteFunc(b.rareCells, func(cell celltable.Cell) bool {
			return b.groupCounts[cell.Key/pageCount] > maxRareRowCount
		})))
	}
	// Every scrub changes the summary and the totals, so they are adjacent.
	w.writeTimeSummary()
	for signalIndex, totals := range b.totals {
		index.Totals[signalIndex] = w.cells.WriteTable(totals)
	}
	w.writeServices()
}

// numberServices sets b.numbers and b.members, and reports whether each service fits its block.
func (b *Builder) numberServices(indexKey uint64) bool {
	b.numbers, b.members = encoding.Resize(b.numbers, len(b.services.Spans)), encoding.Resize(b.members, len(b.services.Spans)/meanServiceBlockSize+1)
	for block := range b.members {
		b.members[block] = b.members[block][:0]
	}
	for service := range b.numbers {
		block := findServiceBlock(b.services.Get(uint32(service)), uint32(len(b.members)), indexKey)
		if len(b.members[block]) == ServiceBlockSize {
			return false
		}
		b.numbers[service] = uint16(block)*ServiceBlockSize + uint16(len(b.members[block]))
		b.members[block] = append(b.members[block], uint16(service))
	}
	return true
}

// writeServices writes the service of each resource, and the service blocks.
func (w *countWriter) writeServices() {
	b, table := w.counts, &w.Header.Times.ResourceServices
	table.Offset = w.Output.GetOffset()
	for services := range slices.Chunk(b.serviceByIndex, resourceServiceBlockSize) {
		var payload [celltable.PayloadBytes]byte
		for index, service := range services {
			binary.LittleEndian.PutUint16(payload[2*index:], b.numbers[service])
		}
		w.Output.WriteEntry(payload[:], celltable.BlockBytes)
		table.Count++
	}
	var extents []frame.Extent
	for _, members := range b.members {
		b.blockValues = encoding.StringList{Text: b.blockValues.Text[:0], Spans: b.blockValues.Spans[:0]}
		for _, service := range members {
			b.blockValues.Add(b.services.Get(uint32(service)))
		}
		b.block = appendServiceBlock(w.Codec, b.block[:0], b.blockValues.Text, b.blockValues.Spans)
		extents = append(extents, w.Output.WriteFrames(b.block))
	}
	w.Header.Counts.Services, w.Header.LabelExceptions = w.Output.WriteBlockTable(extents), b.labelExceptions
}

// cutPeriod splits the sorted seconds after those of their first period.
func cutPeriod(seconds []*secondRuns) (period uint32, inPeriod, rest []*secondRuns) {
	count := 1
	for count < len(seconds) && seconds[count].second/segment.PeriodSeconds == seconds[0].second/segment.PeriodSeconds {
		count++
	}
	return uint32(seconds[0].second / segment.PeriodSeconds), seconds[:count], seconds[count:]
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
		if period != end || end-first == segment.MaxDensePeriodCount {
			first, totalCount = period, 0
		}
		if end, totalCount = period+1, totalCount+rowCount; totalCount > bestCount {
			bestFirst, bestEnd, bestCount = first, end, totalCount
		}
	}
	return bestFirst, bestEnd
}

// writeTimeTable consumes the sorted seconds of a signal, and sets its totals and the rareCells of w.counts.
func (w *countWriter) writeTimeTable(signalIndex int, seconds []*secondRuns) {
	b, table, totals := w.counts, &w.Header.Times.Tables[signalIndex], &w.counts.totals[signalIndex]
	table.Blocks.Offset, b.timeFences, b.rareCells = w.Output.GetOffset(), b.timeFences[:0], b.rareCells[:0]
	clear(b.groupCounts)
	for len(seconds) > 0 {
		_, pending, rest := cutPeriod(seconds)
		part := getTotalsPart(table, pending[0].second)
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
		if seconds = rest; len(rest) > 0 && getTotalsPart(table, rest[0].second) == part {
			continue
		}
		for group, count := range b.partCounts {
			if count > 0 {
				*totals, b.partCounts[group] = append(*totals, celltable.Cell{Key: part<<groupBits | uint64(group), Count: count}), 0
			}
		}
	}
	if !table.GetDenseSeconds().IsEmpty() {
		*totals = celltable.MergeCells(*totals)
	}
	w.finishTimeBlock(table)
	table.Fences = w.cells.WriteTable(b.timeFences)
}

// takeCells removes the runs of runs.nextZone and returns their time cells, valid until the next call.
func (b *Builder) takeCells(runs *secondRuns) []uint32 {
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
func (w *countWriter) writeNextZone(table *segment.TimeTable, runs *secondRuns) {
	b, zone := w.counts, runs.nextZone
	key, cells := getSectionKey(table, runs.second, zone), b.takeCells(runs)
	// Without a dense period, the whole time table is read as fast as counts by page.
	if table.EndDensePeriod > 0 {
		for _, cell := range cells {
			group := cell >> cellGroupShift
			if b.groupCounts[group] += cell & cellCountMask; b.groupCounts[group] <= maxRareRowCount {
				page := zone<<zonePageBits | cell>>cellCountBits&zonePageMask
				b.rareCells = append(b.rareCells, celltable.Cell{Key: getPageKey(group, page, uint32(len(w.Pages))), Count: cell & cellCountMask})
			}
		}
	}
	for isFirst := true; len(cells) > 0; isFirst = false {
		if len(b.timeBlock)+sectionHeaderBytes+timeCellBytes > celltable.PayloadBytes {
			w.finishTimeBlock(table)
		}
		nextFenceBlock := uint32(timeFenceBlockCount)
		if len(b.timeFences) > 0 {
			nextFenceBlock += b.timeFences[len(b.timeFences)-1].Count
		}
		if isFirst && table.Blocks.Count >= nextFenceBlock {
			b.timeFences = append(b.timeFences, celltable.Cell{Key: key, Count: table.Blocks.Count})
		}
		count := min(len(cells), (celltable.PayloadBytes-len(b.timeBlock)-sectionHeaderBytes)/timeCellBytes)
		block := appendSectionHeader(b.timeBlock, key, count)
		for _, cell := range cells[:count] {
			block = binary.LittleEndian.AppendUint32(block, cell)
		}
		b.timeBlock, cells = block, cells[count:]
	}
}

func (w *countWriter) finishTimeBlock(table *segment.TimeTable) {
	w.Output.WriteEntry(w.counts.timeBlock, celltable.BlockBytes)
	w.counts.timeBlock = w.counts.timeBlock[:0]
	table.Blocks.Count++
}
