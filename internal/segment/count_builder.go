package segment

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"github.com/torvik/tombline/internal/record"
)

const (
	// The groups of one second are kept in chunks that double up to maxGroupChunkLength.
	minGroupChunkLength = 8
	maxGroupChunkLength = 1024
	groupSlabLength     = 64 * maxGroupChunkLength
	// A Writer keeps retainedSlabCount slabs for its next segment.
	retainedSlabCount = 8
	// Up to maxSortedGroupCount groups are sorted by comparison, more with a bitmap.
	maxSortedGroupCount = 32
	secondSlotCount     = 1024
)

// secondRows holds the group of each row of one signal in one second.
type secondRows struct {
	second uint64
	// current is the last of chunks, cut to the elements that are set.
	current []uint32
	chunks  [][]uint32
}

// countBuilder collects the count index of a Writer. Call reset before the first use.
type countBuilder struct {
	// isOverLimit is set if the segment gets no count index.
	isOverLimit bool
	services    interner
	// serviceByID is indexed by the dictionary ID of a resource, and serviceByInline
	// by the number of a distinct resource that the current page stores itself.
	serviceByID, serviceByInline []uint16
	rowsBySecond                 [len(record.Signals)]map[uint64]*secondRows
	// slots caches elements of the rowsBySecond of slotSignal.
	slots      [secondSlotCount]*secondRows
	slotSignal record.Signal

	slabs         [][]uint32
	usedSlabCount int
	// free is the end of the last used slab.
	free []uint32

	// counts and totals are indexed by group.
	counts, totals, groups []uint32
	groupBitmap            []uint64
	block                  countBlock
}

func (b *countBuilder) reset() {
	b.services.reset()
	b.isOverLimit, b.serviceByID, b.slotSignal = false, b.serviceByID[:0], 0
	clear(b.slots[:])
	for index := range b.rowsBySecond {
		b.rowsBySecond[index] = map[uint64]*secondRows{}
	}
	b.slabs, b.usedSlabCount, b.free = slices.Delete(b.slabs, min(len(b.slabs), retainedSlabCount), len(b.slabs)), 0, nil
}

// appendServices appends to dst the service of each resource from index len(dst) on.
func (b *countBuilder) appendServices(dst []uint16, resources *stringList) []uint16 {
	for index := len(dst); index < len(resources.spans); index++ {
		dst = append(dst, uint16(b.services.intern(getServiceValue(resources.get(uint32(index))))))
	}
	b.isOverLimit = b.isOverLimit || len(b.services.spans) > maxServiceCount || len(b.services.text) > maxServiceTextBytes
	return dst
}

// countPage adds the page in w.encoder to the count index. It reads the resources,
// times and statuses of its rows.
func (w *Writer) countPage(signal record.Signal) {
	b, resources := &w.counts, &w.encoder.symbols[symbolResource]
	if b.isOverLimit {
		return
	}
	b.serviceByID = b.appendServices(b.serviceByID, &w.dictionaries[symbolResource].values.stringList)
	b.serviceByInline = b.appendServices(b.serviceByInline[:0], &resources.inline.values.stringList)
	if b.slotSignal != signal {
		clear(b.slots[:])
		b.slotSignal = signal
	}
	references, inlineCount := resources.inline.references, uint64(0)
	serviceByID, ids := b.serviceByID, resources.ids
	times, statuses := w.encoder.times[:len(ids)], w.encoder.statuses[:len(ids)]
	for index, id := range ids {
		service := serviceByID[id]
		if id == 0 {
			number := max(references[0], 1) - 1
			if references[0] == referenceNew {
				inlineCount++
				number = inlineCount
			}
			service, references = b.serviceByInline[number], references[1:]
		}
		second := times[index] / nanosecondsPerSecond
		rows := b.slots[second%secondSlotCount]
		if rows == nil || rows.second != second || len(rows.current) == cap(rows.current) {
			rows = b.prepareSecond(second)
		}
		rows.current = rows.current[:len(rows.current)+1]
		rows.current[len(rows.current)-1] = uint32(service)<<statusBits | getStatusClass(int32(statuses[index]))
	}
	b.isOverLimit = b.isOverLimit || len(b.rowsBySecond[signal-1]) > maxIndexedSecondCount
}

// prepareSecond returns the rows of second, with capacity for another.
func (b *countBuilder) prepareSecond(second uint64) *secondRows {
	rowsBySecond := b.rowsBySecond[b.slotSignal-1]
	rows := rowsBySecond[second]
	if rows == nil {
		rows = &secondRows{second: second}
		rowsBySecond[second] = rows
	}
	if b.slots[second%secondSlotCount] = rows; len(rows.current) < cap(rows.current) {
		return rows
	}
	length := min(max(2*cap(rows.current), minGroupChunkLength), maxGroupChunkLength)
	if len(b.free) < length {
		if b.usedSlabCount == len(b.slabs) {
			b.slabs = append(b.slabs, make([]uint32, groupSlabLength))
		}
		b.free = b.slabs[b.usedSlabCount]
		b.usedSlabCount++
	}
	rows.current, rows.chunks, b.free = b.free[:0:length], append(rows.chunks, b.free[:length]), b.free[length:]
	return rows
}

// countGroups adds rows to b.counts, which is zero, and returns their sorted distinct groups.
func (b *countBuilder) countGroups(rows *secondRows) []uint32 {
	rows.chunks[len(rows.chunks)-1] = rows.current
	counts, groups, groupCount := b.counts, b.groups, uint32(0)
	for _, chunk := range rows.chunks {
		// Each group is written, and kept only if it is new, which costs no branch.
		for _, group := range chunk {
			count := counts[group]
			groups[groupCount], counts[group] = group, count+1
			groupCount += (count - 1) >> 31
		}
	}
	if groups = groups[:groupCount]; groupCount <= maxSortedGroupCount {
		slices.Sort(groups)
		return groups
	}
	for _, group := range groups {
		b.groupBitmap[group/64] |= 1 << (group % 64)
	}
	groups = groups[:0]
	for index, word := range b.groupBitmap {
		for ; word != 0; word &= word - 1 {
			groups = append(groups, uint32(64*index+bits.TrailingZeros64(word)))
		}
	}
	clear(b.groupBitmap)
	return groups
}

// writeCountIndex writes the count index of the pages so far and returns its location.
func (w *Writer) writeCountIndex() (index countIndex) {
	b := &w.counts
	for number := range w.pages {
		if entry := &w.pages[number]; entry.flags&flagServiceAttribute != 0 {
			index.ServiceAttributePageCounts[entry.signal-1]++
		}
	}
	if b.isOverLimit || len(w.pages) == 0 {
		return index
	}
	groupCount := len(b.services.spans) << statusBits
	b.counts, b.totals, b.groups = resize(b.counts, groupCount), resize(b.totals, groupCount), resize(b.groups, groupCount+1)
	b.groupBitmap = resize(b.groupBitmap, groupCount/64+1)
	clear(b.counts)
	clear(b.groupBitmap)
	for signalIndex, rowsBySecond := range slices.Backward(b.rowsBySecond[:]) {
		clear(b.totals)
		start := w.getOffset()
		for _, rows := range slices.SortedFunc(maps.Values(rowsBySecond), func(first, second *secondRows) int { return cmp.Compare(first.second, second.second) }) {
			for _, group := range b.countGroups(rows) {
				w.writeCell(countCell{rows.second<<groupBits | uint64(group), b.counts[group]})
				b.totals[group] += b.counts[group]
				b.counts[group] = 0
			}
		}
		index.BySecond[signalIndex], start = w.finishCountTable(start), w.getOffset()
		for group, count := range b.totals {
			if count > 0 {
				w.writeCell(countCell{uint64(group), count})
			}
		}
		index.Totals[signalIndex] = w.finishCountTable(start)
	}
	var extents []extent
	for spans := range slices.Chunk(b.services.spans, serviceBlockSize) {
		w.encoder.frame = w.encoder.codec.appendServiceBlock(w.encoder.frame[:0], b.services.text, spans)
		extents = append(extents, w.writeFrames(w.encoder.frame))
	}
	index.Services = w.writeBlockTable(extents)
	return index
}

func (w *Writer) writeCell(cell countCell) {
	for !w.counts.block.add(cell) {
		w.buffer = w.counts.block.appendSealed(w.buffer, w.getOffset())
	}
}

// finishCountTable ends the table whose first block is at offset start.
func (w *Writer) finishCountTable(start int64) blockTable {
	if w.counts.block.size > 0 {
		w.buffer = w.counts.block.appendSealed(w.buffer, w.getOffset())
	}
	return blockTable{start, uint32((w.getOffset() - start) / countBlockBytes)}
}
