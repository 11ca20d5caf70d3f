package countindex

import (
	"encoding/binary"
	"math/bits"
	"sort"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/celltable"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

const (
	// A zone is the pages whose numbers differ only in the low zonePageBits.
	zonePageBits = 8
	zonePageMask = 1<<zonePageBits - 1
	zoneBits     = page.NumberBits - zonePageBits

	// A time block is a count block that holds sections. A section is key<<8 | cell count
	// in sectionHeaderBytes, and then the cells of one second and zone.
	sectionHeaderBytes = 8
	// A time cell is (group<<zonePageBits | page&zonePageMask)<<cellCountBits | row count.
	timeCellBytes  = 4
	cellCountBits  = 6
	cellCountMask  = 1<<cellCountBits - 1
	cellGroupShift = zonePageBits + cellCountBits
	// The service is the last two bytes of a cell.
	cellServiceShift = cellGroupShift + statusBits

	// The fences of a time table are at least timeFenceBlockCount blocks apart.
	timeFenceBlockCount = 32
	timeChunkBlockCount = 512
)

// keyRange is the section keys in [first, end).
type keyRange struct{ first, end uint64 }

// listKeyRanges returns the sorted keys of the rows of signal in seconds, valid until the next call.
func (r *countReader) listKeyRanges(signal record.Signal, seconds segment.SecondRange) []keyRange {
	header := r.file.Header()
	table, summary, ranges := &header.Times.Tables[signal-1], &header.Signals[signal-1], r.keyRanges[:0]
	for dense := table.GetDenseSeconds(); !seconds.IsEmpty(); {
		first, end := seconds.First, seconds.End
		if first < dense.End {
			end = min(end, max(first-first%segment.PeriodSeconds+segment.PeriodSeconds, dense.First))
		}
		if seconds.First = end; !dense.Contains(first) || end-first == segment.PeriodSeconds {
			ranges = append(ranges, keyRange{first << zoneBits, end << zoneBits})
			continue
		}
		for zone := summary.FirstPage >> zonePageBits; zone<<zonePageBits < summary.EndPage; zone++ {
			key := getSectionKey(table, first, zone)
			ranges = append(ranges, keyRange{key, key + end - first})
		}
	}
	r.keyRanges = ranges
	return ranges
}

// listBlockSpans returns the sorted, disjoint spans of blocks that hold the sorted ranges, valid until the next call.
func (r *countReader) listBlockSpans(table *segment.TimeTable, ranges []keyRange) ([]encoding.Span, error) {
	if r.fencesOffset != table.Fences.Offset {
		var err error
		if r.fences, err = r.AppendAllCells(r.fences[:0], table.Fences.BlockTable); err != nil {
			r.fences, r.fencesOffset = r.fences[:0], 0
			return nil, err
		}
		r.fencesOffset = table.Fences.Offset
	}
	spans, fences := r.blockSpans[:0], r.fences
	for _, keys := range ranges {
		blocks := encoding.Span{Start: 0, End: table.Blocks.Count}
		following := sort.Search(len(fences), func(index int) bool { return fences[index].Key > keys.first })
		if following > 0 {
			blocks.Start = fences[following-1].Count
		}
		for following < len(fences) && fences[following].Key < keys.end {
			following++
		}
		if following < len(fences) {
			blocks.End = fences[following].Count + 1
		}
		if blocks.Start > blocks.End || blocks.End > table.Blocks.Count {
			return nil, frame.NewCorruptionError("invalid fence of the time table at byte %d", table.Blocks.Offset)
		}
		if last := len(spans) - 1; last >= 0 && blocks.Start <= spans[last].End {
			spans[last].End = max(spans[last].End, blocks.End)
		} else {
			spans = append(spans, blocks)
		}
	}
	r.blockSpans = spans
	return spans, nil
}

// forEachTimeBlock visits in order the verified payload of each block that can have a key of the
// sorted ranges. visit may modify the payload, whose capacity includes the checksum.
func (r *countReader) forEachTimeBlock(table *segment.TimeTable, ranges []keyRange, visit func(payload []byte, offset int64) error) error {
	spans, err := r.listBlockSpans(table, ranges)
	for _, blocks := range spans[min(1, len(spans)):] {
		r.file.Frames.Prefetch(table.Blocks.GetEntryOffset(blocks.Start, celltable.BlockBytes), int64(min(blocks.Length(), timeChunkBlockCount))*celltable.BlockBytes)
	}
	for _, blocks := range spans {
		for first := blocks.Start; err == nil && first < blocks.End; first += timeChunkBlockCount {
			offset := table.Blocks.GetEntryOffset(first, celltable.BlockBytes)
			r.timeChunk = encoding.Resize(r.timeChunk, int(min(blocks.End-first, timeChunkBlockCount))*celltable.BlockBytes)
			if err = r.file.Frames.ReadAt(r.timeChunk, offset); err == nil {
				err = celltable.VerifyBlocks(r.timeChunk, offset)
			}
			for data := r.timeChunk; err == nil && len(data) > 0; data, offset = data[celltable.BlockBytes:], offset+celltable.BlockBytes {
				err = visit(data[:celltable.PayloadBytes], offset)
			}
		}
	}
	return err
}

// cutSection splits off the first section of payload. cells is empty if there is none.
func cutSection(payload []byte) (key uint64, cells, rest []byte) {
	if len(payload) < sectionHeaderBytes {
		return 0, nil, nil
	}
	header := binary.LittleEndian.Uint64(payload)
	end := min(sectionHeaderBytes+int(uint8(header))*timeCellBytes, len(payload))
	return header >> 8, payload[sectionHeaderBytes:end], payload[end:]
}

func appendSectionHeader(dst []byte, key uint64, cellCount int) []byte {
	return binary.LittleEndian.AppendUint64(dst, key<<8|uint64(cellCount))
}

// findServiceWords sets bit N if word N of block, read as a time cell, has service.
func findServiceWords(block *[celltable.BlockBytes]byte, service uint32) (words uint64) {
	if encoding.HasVectors {
		return findVectorServiceWords(block, service)
	}
	for index := range celltable.BlockBytes / timeCellBytes {
		if binary.LittleEndian.Uint32(block[index*timeCellBytes:])>>cellServiceShift == service {
			words |= 1 << index
		}
	}
	return words
}

// retainCells moves each cell N for which words has bit N to the start of cells, and returns those.
func retainCells(cells []byte, words uint64) []byte {
	retained := cells[:0]
	for words &= 1<<(len(cells)/timeCellBytes) - 1; words != 0; words &= words - 1 {
		retained = binary.LittleEndian.AppendUint32(retained, binary.LittleEndian.Uint32(cells[bits.TrailingZeros64(words)*timeCellBytes:]))
	}
	return retained
}

// sectionVisitor receives the encoded time cells of one second and zone.
type sectionVisitor func(second uint64, zone uint32, cells []byte) error

// forEachSection visits the cells of signal in seconds. Outside the dense periods, their seconds ascend.
func (r *countReader) forEachSection(signal record.Signal, seconds segment.SecondRange, visit sectionVisitor) error {
	header := r.file.Header()
	if header.IsVersion1 {
		return r.forEachVersion1Section(signal, seconds, visit)
	}
	table, ranges := &header.Times.Tables[signal-1], r.listKeyRanges(signal, seconds)
	if len(ranges) == 0 {
		return nil
	}
	cached, err := r.getServiceCells(signal, func() (uint32, error) { return r.countTimeBlocks(table, ranges) })
	if err != nil {
		return err
	} else if cached != nil {
		return cached.forEachSection(table, ranges, visit)
	}
	return r.forEachStoredSection(table, ranges, visit)
}

// forEachStoredSection is forEachSection without the Cache.
func (r *countReader) forEachStoredSection(table *segment.TimeTable, ranges []keyRange, visit sectionVisitor) error {
	return r.forEachTimeBlock(table, ranges, func(payload []byte, _ int64) error {
		var words uint64
		if r.selectedService != noService {
			if words = findServiceWords((*[celltable.BlockBytes]byte)(payload[:celltable.BlockBytes]), r.selectedService); words == 0 {
				return nil
			}
		}
		for key, cells, rest := cutSection(payload); len(cells) > 0; key, cells, rest = cutSection(rest) {
			for len(ranges) > 0 && ranges[0].end <= key {
				ranges = ranges[1:]
			}
			if words != 0 {
				cells = retainCells(cells, words>>((len(payload)-len(rest)-len(cells))/timeCellBytes))
			}
			if len(cells) > 0 && len(ranges) > 0 && key >= ranges[0].first {
				second, zone := splitSectionKey(table, key)
				if err := visit(second, zone, cells); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// countSectionBlocks returns the number of blocks that forEachSection reads for each of ranges.
func (r *countReader) countSectionBlocks(signal record.Signal, ranges []segment.SecondRange) (blockCount uint32, _ error) {
	header := r.file.Header()
	if header.IsVersion1 {
		return r.countVersion1Blocks(signal, ranges)
	}
	for _, seconds := range ranges {
		count, err := r.countTimeBlocks(&header.Times.Tables[signal-1], r.listKeyRanges(signal, seconds))
		if blockCount += count; err != nil {
			return 0, err
		}
	}
	return blockCount, nil
}

// countTimeBlocks returns the number of blocks that forEachTimeBlock reads.
func (r *countReader) countTimeBlocks(table *segment.TimeTable, ranges []keyRange) (blockCount uint32, _ error) {
	spans, err := r.listBlockSpans(table, ranges)
	for _, blocks := range spans {
		blockCount += blocks.End - blocks.Start
	}
	return blockCount, err
}
