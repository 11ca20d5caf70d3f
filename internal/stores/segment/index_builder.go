package segment

import (
	"math/bits"
	"slices"
	"sort"
)

const (
	// An indexBuilder grows by chunks of about indexChunkEntryCount entries, so that neither growing nor sorting doubles it.
	indexChunkEntryCount = 1 << 18
	// maxRetainedEntryCount keeps the buffers of a large merge from staying alive for every small build.
	maxRetainedEntryCount = 1 << 19
)

// indexBuilder collects the entries of one index in page order.
type indexBuilder struct {
	full    [][]uint64
	current []uint64
}

func (b *indexBuilder) reset() {
	if b.full, b.current = nil, b.current[:0]; cap(b.current) > maxRetainedEntryCount {
		b.current = nil
	}
}

// endPage returns the entries from current[start] on, which are those of one page.
func (b *indexBuilder) endPage(start int) []uint64 {
	entries := b.current[start:]
	if len(b.current)+2*len(entries) >= indexChunkEntryCount {
		b.full, b.current = append(b.full, b.current), make([]uint64, 0, indexChunkEntryCount)
	}
	return entries
}

func (b *indexBuilder) countEntries() int {
	count := len(b.current)
	for _, chunk := range b.full {
		count += len(chunk)
	}
	return count
}

// SortHashes returns values, which it overwrites and which are about uniform between their bounds, in order.
func SortHashes(values []uint64) []uint64 {
	sorted, _ := sortHashes(values, nil)
	return sorted
}

// sortHashes sorts values, which are about uniform between their bounds. Its results are those of sortByHighBits.
func sortHashes(values, scratch []uint64) (sorted, spare []uint64) {
	if slices.IsSorted(values) {
		return values, scratch
	}
	lowest, highest := findBounds(values)
	scale := uint(bits.LeadingZeros64(highest - lowest))
	for index, value := range values {
		values[index] = (value - lowest) << (scale & 63)
	}
	// The radix sort leaves few ties.
	lowBit := uint(64 - 3 - bits.Len(uint(len(values))))
	values, scratch = sortByHighBits(values, scratch, lowBit)
	for index := 1; index < len(values); index++ {
		if values[index] >= values[index-1] {
			continue
		}
		start, prefix := index-1, values[index]>>lowBit
		for start > 0 && values[start-1]>>lowBit == prefix {
			start--
		}
		for index < len(values) && values[index]>>lowBit == prefix {
			index++
		}
		slices.Sort(values[start:index])
	}
	for index, value := range values {
		values[index] = value>>(scale&63) + lowest
	}
	return values, scratch
}

// writeIndex writes the entries of b without the low shift bits of their fingerprints.
func (w *Writer) writeIndex(kind frameKind, b *indexBuilder, shift uint32) blockTable {
	chunks, entryCount := append(slices.Clip(b.full), b.current), 0
	for number, chunk := range chunks {
		for index := 0; shift > 0 && index < len(chunk); index++ {
			chunk[index] &^= (1<<shift - 1) << pageNumberBits
		}
		b.current, w.scratch = sortHashes(chunk, w.scratch)
		chunks[number] = slices.Compact(b.current)
		entryCount += len(chunks[number])
	}
	blockCount := uint32((entryCount + indexBlockEntryCount - 1) / indexBlockEntryCount)
	var slots *slotWriter
	if kind == frameSubjectIndex && entryCount >= slottedEntriesPerPageByte*w.options.PageBytes {
		blockCount = uint32((entryCount + slotEntryCount - 1) / slotEntryCount)
		slots = w.beginSlots(blockCount)
	}
	// takeEntries removes from the sorted entries those of the blocks before end.
	takeEntries := func(entries *[]uint64, end uint32) (taken []uint64) {
		count := sort.Search(len(*entries), func(index int) bool { return findIndexBlock((*entries)[index]>>pageNumberBits, blockCount) >= end })
		taken, *entries = (*entries)[:count], (*entries)[count:]
		return taken
	}
	const sliceBlockCount = indexChunkEntryCount / indexBlockEntryCount / 4
	extents, entries := make([]extent, 0, blockCount), chunks[0]
	for block := range blockCount {
		if len(chunks) > 1 && block%sliceBlockCount == 0 {
			entries = w.indexSlice[:0]
			for number := range chunks {
				entries = append(entries, takeEntries(&chunks[number], block+sliceBlockCount)...)
			}
			w.indexSlice, w.scratch = sortHashes(entries, w.scratch)
			entries = w.indexSlice
		}
		if kind == frameLinkIndex {
			w.encoder.frame = w.index.appendLinkBlock(w.encoder.frame[:0], takeEntries(&entries, block+1), shift)
		} else {
			w.encoder.frame = w.index.appendBlock(w.encoder.frame[:0], kind, takeEntries(&entries, block+1), shift)
		}
		if slots != nil {
			w.writeSlot(slots, w.encoder.frame)
		} else {
			extents = append(extents, w.writeFrames(w.encoder.frame))
		}
	}
	if b.reset(); slots != nil {
		return w.finishSlots(slots)
	}
	return w.writeBlockTable(extents)
}

// slotWriter is the state of a subject index with slots.
type slotWriter struct {
	table blockTable
	// overflow holds the blocks that exceed their slot. It follows the last slot.
	overflow []byte
}

func (w *Writer) padToSlot() {
	w.buffer = append(w.buffer, make([]byte, -w.getOffset()&(subjectSlotBytes-1))...)
}

func (w *Writer) beginSlots(blockCount uint32) *slotWriter {
	w.padToSlot()
	return &slotWriter{table: blockTable{w.getOffset(), blockCount}}
}

func (w *Writer) writeSlot(slots *slotWriter, frame []byte) {
	offset := w.getOffset()
	if blockEntryBytes+len(frame) <= subjectSlotBytes {
		w.buffer = append(appendBlockEntry(w.buffer, newExtent(offset+blockEntryBytes, frame), offset), frame...)
	} else {
		location := newExtent(slots.table.getEntryOffset(slots.table.Count, subjectSlotBytes)+int64(len(slots.overflow)), frame)
		w.buffer, slots.overflow = appendBlockEntry(w.buffer, location, offset), append(slots.overflow, frame...)
	}
	w.padToSlot()
	w.flushFullBuffer()
}

func (w *Writer) finishSlots(slots *slotWriter) blockTable {
	for part := range slices.Chunk(slots.overflow, writeBufferBytes) {
		w.buffer = append(w.buffer, part...)
		w.flushFullBuffer()
	}
	w.header.HasSubjectSlots = true
	return slots.table
}
