package hashindex

import (
	"math"
	"slices"
	"sort"

	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

const (
	// An Builder grows by chunks of about indexChunkEntryCount entries, so that neither growing nor sorting doubles it.
	indexChunkEntryCount = 1 << 18
	// maxRetainedEntryCount keeps the buffers of a large merge from staying alive for every small build.
	maxRetainedEntryCount = 1 << 19
)

// Builder collects the entries of one index in page order.
type Builder struct {
	full    [][]uint64
	Current []uint64
}

// Reset empties b, and frees the buffers that only a large segment needs.
func (b *Builder) Reset() {
	if b.full, b.Current = nil, b.Current[:0]; cap(b.Current) > maxRetainedEntryCount {
		b.Current = nil
	}
}

// EndPage returns the entries from current[start] on, which are those of one page.
func (b *Builder) EndPage(start int) []uint64 {
	entries := b.Current[start:]
	if len(b.Current)+2*len(entries) >= indexChunkEntryCount {
		b.full, b.Current = append(b.full, b.Current), make([]uint64, 0, indexChunkEntryCount)
	}
	return entries
}

// CountEntries returns the number of entries in b, duplicates included.
func (b *Builder) CountEntries() int {
	count := len(b.Current)
	for _, chunk := range b.full {
		count += len(chunk)
	}
	return count
}

// Writer holds the buffers for writing indexes. The zero value is ready for use.
type Writer struct {
	codec               Codec
	scratch, indexSlice []uint64
	block               []byte
}

// IsOversized reports whether a large merge has left buffers that are not worth keeping.
func (w *Writer) IsOversized() bool { return cap(w.scratch) > maxRetainedEntryCount }

// WriteIndex writes the entries of b without the low shift bits of their fingerprints, and resets b.
func (w *Writer) WriteIndex(output *frame.Writer, kind frame.Kind, b *Builder, shift uint32) frame.BlockTable {
	table, _ := w.writeBlocks(output, kind, b, shift, math.MaxInt)
	return table
}

// WriteSubjectIndex is WriteIndex for the subject index of a segment with pages of pageBytes.
func (w *Writer) WriteSubjectIndex(output *frame.Writer, b *Builder, pageBytes int) (_ frame.BlockTable, hasSlots bool) {
	return w.writeBlocks(output, frame.KindSubjectIndex, b, 0, slottedEntriesPerPageByte*pageBytes)
}

// writeBlocks is WriteIndex, with slots if b has at least minSlottedCount distinct entries.
func (w *Writer) writeBlocks(output *frame.Writer, kind frame.Kind, b *Builder, shift uint32, minSlottedCount int) (_ frame.BlockTable, hasSlots bool) {
	chunks, entryCount := append(slices.Clip(b.full), b.Current), 0
	for number, chunk := range chunks {
		for index := 0; shift > 0 && index < len(chunk); index++ {
			chunk[index] &^= (1<<shift - 1) << page.NumberBits
		}
		b.Current, w.scratch = encoding.SortHashesWithScratch(chunk, w.scratch)
		chunks[number] = slices.Compact(b.Current)
		entryCount += len(chunks[number])
	}
	blockCount := uint32((entryCount + IndexBlockEntryCount - 1) / IndexBlockEntryCount)
	var slots *slotWriter
	if entryCount >= minSlottedCount {
		blockCount = uint32((entryCount + slotEntryCount - 1) / slotEntryCount)
		output.WritePadding(segment.SubjectSlotBytes)
		slots = &slotWriter{output: output, table: frame.BlockTable{Offset: output.GetOffset(), Count: blockCount}}
	}
	// takeEntries removes from the sorted entries those of the blocks before end.
	takeEntries := func(entries *[]uint64, end uint32) (taken []uint64) {
		count := sort.Search(len(*entries), func(index int) bool { return findIndexBlock((*entries)[index]>>page.NumberBits, blockCount) >= end })
		taken, *entries = (*entries)[:count], (*entries)[count:]
		return taken
	}
	const sliceBlockCount = indexChunkEntryCount / IndexBlockEntryCount / 4
	extents, entries := make([]frame.Extent, 0, blockCount), chunks[0]
	for block := range blockCount {
		if len(chunks) > 1 && block%sliceBlockCount == 0 {
			entries = w.indexSlice[:0]
			for number := range chunks {
				entries = append(entries, takeEntries(&chunks[number], block+sliceBlockCount)...)
			}
			w.indexSlice, w.scratch = encoding.SortHashesWithScratch(entries, w.scratch)
			entries = w.indexSlice
		}
		if kind == frame.KindLinkIndex {
			w.block = w.codec.appendLinkBlock(w.block[:0], takeEntries(&entries, block+1), shift)
		} else {
			w.block = w.codec.appendBlock(w.block[:0], kind, takeEntries(&entries, block+1), shift)
		}
		if slots != nil {
			slots.writeSlot(w.block)
		} else {
			extents = append(extents, output.WriteFrames(w.block))
		}
	}
	if b.Reset(); slots != nil {
		return slots.finishSlots(), true
	}
	return output.WriteBlockTable(extents), false
}

// slotWriter is the state of a subject index with slots.
type slotWriter struct {
	output *frame.Writer
	table  frame.BlockTable
	entry  [frame.BlockEntryBytes]byte
	// overflow holds the blocks that exceed their slot. It follows the last slot.
	overflow []byte
}

func (w *slotWriter) writeSlot(block []byte) {
	offset := w.output.GetOffset()
	if frame.BlockEntryBytes+len(block) <= segment.SubjectSlotBytes {
		w.output.WriteBytes(frame.AppendBlockEntry(w.entry[:0], frame.NewExtent(offset+frame.BlockEntryBytes, block), offset))
		w.output.WriteBytes(block)
	} else {
		location := frame.NewExtent(w.table.GetEntryOffset(w.table.Count, segment.SubjectSlotBytes)+int64(len(w.overflow)), block)
		w.output.WriteBytes(frame.AppendBlockEntry(w.entry[:0], location, offset))
		w.overflow = append(w.overflow, block...)
	}
	w.output.WritePadding(segment.SubjectSlotBytes)
}

func (w *slotWriter) finishSlots() frame.BlockTable {
	for part := range slices.Chunk(w.overflow, frame.MaxChunkBytes) {
		w.output.WriteBytes(part)
	}
	return w.table
}
