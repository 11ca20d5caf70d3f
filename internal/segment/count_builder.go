package segment

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"slices"

	"github.com/torvik/tombline/internal/record"
)

const (
	// The runs of one second are kept in chunks that double up to maxRunChunkLength.
	minRunChunkLength = 8
	maxRunChunkLength = 1024
	runSlabLength     = 64 * maxRunChunkLength
	// A Writer keeps retainedSlabCount slabs for its next segment.
	retainedSlabCount = 8
	// Up to maxSortedGroupCount groups are sorted by comparison, more with a bitmap.
	maxSortedGroupCount = 32
	secondSlotCount     = 1024

	// A counted run is adjacent rows with the same second, source and status class. It is
	// stored as page<<32 | (source<<statusBits | status class)<<runLengthBits | length-1. A
	// source is the dictionary ID of a resource, or maxDictionaryEntryCount plus a service.
	runLengthBits = 12
	runKeyBits    = 32 - runLengthBits
	runLengthMask = 1<<runLengthBits - 1

	// A group is rare if the segment has rareGroupPageCount pages for each of its runs.
	// A search for any other group finds a row in at least about one of so many pages.
	rareGroupPageCount = 16
)

// secondRuns holds the counted runs of one signal in one second.
type secondRuns struct {
	second uint64
	// current is the last of chunks, cut to the elements that are set.
	current []uint64
	chunks  [][]uint64
}

// countBuilder collects the count index of a Writer. Call reset before the first use.
type countBuilder struct {
	// isOverLimit is set if the segment gets no count index.
	isOverLimit  bool
	services     interner
	runsBySecond [len(record.Signals)]map[uint64]*secondRuns
	// slots caches elements of the runsBySecond of slotSignal.
	slots      [secondSlotCount]*secondRuns
	slotSignal record.Signal

	slabs         [][]uint64
	usedSlabCount int
	// free is the end of the last used slab.
	free []uint64

	// serviceByIndex is the last result of listServices.
	serviceByIndex []uint16
	sources        []uint64
	// runEnds holds the last row of each run of a page.
	runKeys [maxPageRowCount]uint64
	runEnds [maxPageRowCount]uint16

	// numbers holds the stored number of each of services, and members the inverse for each block.
	numbers     []uint16
	members     [][]uint16
	blockValues stringList
	// counts and totals hold for each group its runs<<32 | its rows.
	counts, totals []uint64
	groups         []uint32
	rareRuns       []uint64
	groupBitmap    []uint64
	block          countBlock
	// blockCount and fences describe the finished blocks of the current table.
	blockCount uint32
	fences     []countCell
}

func (b *countBuilder) reset() {
	b.services.reset()
	b.isOverLimit, b.slotSignal = false, 0
	clear(b.slots[:])
	for index := range b.runsBySecond {
		b.runsBySecond[index] = map[uint64]*secondRuns{}
	}
	if cap(b.rareRuns) > retainedSlabCount*runSlabLength {
		b.rareRuns = nil
	}
	b.slabs, b.usedSlabCount, b.free = slices.Delete(b.slabs, min(len(b.slabs), retainedSlabCount), len(b.slabs)), 0, nil
}

// listServices returns the service of each of resources, in the memory of dst.
func (b *countBuilder) listServices(dst []uint16, resources *stringList) []uint16 {
	dst = resize(dst, len(resources.spans))
	for index := range dst {
		dst[index] = uint16(b.services.intern(getServiceValue(resources.get(uint32(index)))))
	}
	b.isOverLimit = b.isOverLimit || len(b.services.spans) > maxServiceCount || len(b.services.text) > maxServiceTextBytes
	return dst
}

// listSources returns the source of each row of a page.
func (b *countBuilder) listSources(resources *symbolEncoder) []uint64 {
	references, inlineCount := resources.inline.references, uint64(0)
	if len(references) == 0 {
		return resources.ids
	}
	b.serviceByIndex, b.sources = b.listServices(b.serviceByIndex, &resources.inline.values.stringList), append(b.sources[:0], resources.ids...)
	for index, id := range resources.ids {
		if id != 0 {
			continue
		}
		number := max(references[0], 1) - 1
		if references[0] == referenceNew {
			inlineCount++
			number = inlineCount
		}
		b.sources[index], references = maxDictionaryEntryCount+uint64(b.serviceByIndex[number]), references[1:]
	}
	return b.sources
}

// countPage adds the page in w.encoder to the count index. It reads the resources,
// times and statuses of its rows.
func (w *Writer) countPage(signal record.Signal) {
	b := &w.counts
	if b.isOverLimit {
		return
	}
	if b.slotSignal != signal {
		clear(b.slots[:])
		b.slotSignal = signal
	}
	sources := b.listSources(&w.encoder.symbols[symbolResource])
	times, statuses := w.encoder.times[:len(sources)], w.encoder.statuses[:len(sources)]
	// Each row ends the current run or starts the next, which costs no branch.
	last, previous := -1, uint64(math.MaxInt64)
	for index, source := range sources {
		key := times[index]/nanosecondsPerSecond<<runKeyBits | source<<statusBits | min(statuses[index], otherStatusClass)
		last += int(-(key ^ previous) >> 63)
		b.runKeys[last&(maxPageRowCount-1)], b.runEnds[last&(maxPageRowCount-1)], previous = key, uint16(index), key
	}
	start, page := uint16(0), uint64(len(w.pages))<<32
	for index, key := range b.runKeys[:last+1] {
		second := key >> runKeyBits
		runs := b.slots[second%secondSlotCount]
		if runs == nil || runs.second != second || len(runs.current) == cap(runs.current) {
			runs = b.prepareSecond(second)
		}
		runs.current = runs.current[:len(runs.current)+1]
		runs.current[len(runs.current)-1], start = page|uint64(uint32(key)<<runLengthBits)|uint64(b.runEnds[index]-start), b.runEnds[index]+1
	}
	b.isOverLimit = b.isOverLimit || len(b.runsBySecond[signal-1]) > maxIndexedSecondCount
}

// prepareSecond returns the runs of second, with capacity for another.
func (b *countBuilder) prepareSecond(second uint64) *secondRuns {
	runsBySecond := b.runsBySecond[b.slotSignal-1]
	runs := runsBySecond[second]
	if runs == nil {
		runs = &secondRuns{second: second}
		runsBySecond[second] = runs
	}
	if b.slots[second%secondSlotCount] = runs; len(runs.current) < cap(runs.current) {
		return runs
	}
	length := min(max(2*cap(runs.current), minRunChunkLength), maxRunChunkLength)
	if len(b.free) < length {
		if b.usedSlabCount == len(b.slabs) {
			b.slabs = append(b.slabs, make([]uint64, runSlabLength))
		}
		b.free = b.slabs[b.usedSlabCount]
		b.usedSlabCount++
	}
	runs.current, runs.chunks, b.free = b.free[:0:length], append(runs.chunks, b.free[:length]), b.free[length:]
	return runs
}

// countGroups adds runs to b.counts, which is zero, and returns their sorted distinct groups.
// It replaces the source of each run by the stored number of its service.
func (b *countBuilder) countGroups(runs *secondRuns) []uint32 {
	runs.chunks[len(runs.chunks)-1] = runs.current
	counts, groups, groupCount := b.counts, b.groups, uint32(0)
	for _, chunk := range runs.chunks {
		// Each group is written, and kept only if it is new, which costs no branch.
		for index, run := range chunk {
			var service uint16
			if source := int(uint32(run) >> (runLengthBits + statusBits)); source < len(b.serviceByIndex) {
				service = b.serviceByIndex[source]
			} else {
				service = uint16(source - maxDictionaryEntryCount)
			}
			group := uint32(b.numbers[service])<<statusBits | uint32(run)>>runLengthBits&statusMask
			count := counts[group]
			groups[groupCount], counts[group] = group, count+1<<32+run&runLengthMask+1
			groupCount += uint32((count - 1) >> 63)
			chunk[index] = run&^(math.MaxUint32-runLengthMask) | uint64(group)<<runLengthBits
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
	b.serviceByIndex = b.listServices(b.serviceByIndex, &w.dictionaries[symbolResource].values.stringList)
	if b.isOverLimit || len(w.pages) == 0 || !b.numberServices(w.options.IndexKey) {
		return index
	}
	groupCount := len(b.members) * serviceBlockSize << statusBits
	b.counts, b.totals, b.groups = resize(b.counts, groupCount), resize(b.totals, groupCount), resize(b.groups, groupCount+1)
	b.groupBitmap = resize(b.groupBitmap, groupCount/64)
	clear(b.counts)
	clear(b.groupBitmap)
	for signalIndex, runsBySecond := range slices.Backward(b.runsBySecond[:]) {
		seconds := slices.SortedFunc(maps.Values(runsBySecond), func(first, second *secondRuns) int { return cmp.Compare(first.second, second.second) })
		index.BySecond[signalIndex] = w.writeCountsBySecond(seconds)
		index.ByPage[signalIndex] = w.writeCountsByPage(seconds)
		for group, count := range b.totals {
			if count > 0 {
				w.writeCell(countCell{uint64(group), uint32(count)})
			}
		}
		index.Totals[signalIndex] = w.finishCountTable()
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
	index.Services = w.writeBlockTable(extents)
	return index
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

// writeCountsBySecond also sets w.counts.totals.
func (w *Writer) writeCountsBySecond(seconds []*secondRuns) countTable {
	b := &w.counts
	clear(b.totals)
	for _, runs := range seconds {
		for _, group := range b.countGroups(runs) {
			w.writeCell(countCell{runs.second<<groupBits | uint64(group), uint32(b.counts[group])})
			b.totals[group] += b.counts[group]
			b.counts[group] = 0
		}
	}
	return w.finishCountTable()
}

// writeCountsByPage follows writeCountsBySecond.
func (w *Writer) writeCountsByPage(seconds []*secondRuns) countTable {
	b, pageCount := &w.counts, uint32(len(w.pages))
	// An element of rareRuns is a key in the bits from shift up, and the length of a run less 1.
	shift := uint(bits.LeadingZeros64(getPageKey(uint32(len(b.totals)), 0, pageCount)))
	limit, rareCount := uint64(pageCount/rareGroupPageCount+1)<<32, uint64(0)
	for _, total := range b.totals {
		if total < limit {
			rareCount += total >> 32
		}
	}
	rareRuns, totals := resize(b.rareRuns, int(rareCount)+1), b.totals
	rareCount = 0
	for _, runs := range seconds {
		for _, chunk := range runs.chunks {
			// Each run is written, and kept only if its group is rare, which costs no branch.
			for _, run := range chunk {
				group := uint32(run) >> runLengthBits
				rareRuns[rareCount] = getPageKey(group, uint32(run>>32), pageCount)<<(shift&63) | run&runLengthMask
				rareCount += (totals[group] - limit) >> 63
			}
		}
	}
	b.rareRuns, w.scratch = sortByHighBits(rareRuns[:rareCount], w.scratch, shift)
	var count uint32
	for index, run := range b.rareRuns {
		if count += uint32(run&runLengthMask) + 1; index+1 == len(b.rareRuns) || b.rareRuns[index+1]>>shift != run>>shift {
			w.writeCell(countCell{run >> shift, count})
			count = 0
		}
	}
	return w.finishCountTable()
}

func (w *Writer) writeCell(cell countCell) {
	for b := &w.counts; !b.block.add(cell); {
		w.buffer = b.block.appendSealed(w.buffer, w.getOffset())
		if b.blockCount++; b.blockCount%probeChunkBlockCount == 0 {
			b.fences = append(b.fences, countCell{cell.key, b.blockCount})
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

func (w *Writer) finishCountTable() (table countTable) {
	var fences []countCell
	table.blockTable, fences = w.finishCountBlocks()
	for _, fence := range fences {
		w.writeCell(fence)
	}
	table.Fences, _ = w.finishCountBlocks()
	return table
}
