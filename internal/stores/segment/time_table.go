package segment

import (
	"math/bits"
	"sort"

	"github.com/torvik/tombline/internal/records/record"
)

// A time table holds the number of rows of one signal by second, page, service and status.
// In a dense period it is sorted by zone before second, so the cells of one owner are close
// together and a scrub lowers them with few writes (journal/time-tables.md).
const (
	periodSeconds = 900
	// A zone is the pages whose numbers differ only in the low zonePageBits.
	zonePageBits = 8
	zonePageMask = 1<<zonePageBits - 1
	zoneBits     = pageNumberBits - zonePageBits
	// maxDensePeriodCount bounds the key ranges of one read.
	maxDensePeriodCount = 1024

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

// timeTable locates the time table of one signal.
type timeTable struct {
	Blocks blockTable
	// A cell of Fences has a key and, as its count, the first block with a section of that key.
	Fences countTable
	// The periods in [FirstDensePeriod, EndDensePeriod) are dense.
	FirstDensePeriod, EndDensePeriod uint32
	// FutureSecond, unless 0, follows the last second of the regular rows. Rows from it on are future rows.
	FutureSecond uint64
}

// timeIndex is the part of the count index that version 2 adds to the Header.
type timeIndex struct {
	Tables [len(record.Signals)]timeTable
	// ResourceServices has count blocks with the 16-bit service of each resource ID.
	ResourceServices blockTable
	// Summary has the count blocks of the timeSummary.
	Summary blockTable
	// HasFutureSubjects is set if Summary has the key of each subject of a future row.
	HasFutureSubjects bool
}

func (t *timeTable) getDenseSeconds() secondRange {
	return secondRange{uint64(t.FirstDensePeriod) * periodSeconds, uint64(t.EndDensePeriod) * periodSeconds}
}

func (t *timeTable) isFuture(second uint64) bool {
	return t.FutureSecond != 0 && second >= t.FutureSecond
}

// getSectionKey returns the sort key of the cells of second and zone.
func (t *timeTable) getSectionKey(second uint64, zone uint32) uint64 {
	if offset := second % periodSeconds; t.getDenseSeconds().contains(second) {
		return (second-offset)<<zoneBits + uint64(zone)*periodSeconds + offset
	}
	return second<<zoneBits | uint64(zone)
}

// splitSectionKey is the inverse of getSectionKey.
func (t *timeTable) splitSectionKey(key uint64) (second uint64, zone uint32) {
	if second = key >> zoneBits; !t.getDenseSeconds().contains(second) {
		return second, uint32(key % (1 << zoneBits))
	}
	second -= second % periodSeconds
	key -= second << zoneBits
	return second + key%periodSeconds, uint32(key / periodSeconds)
}

// getTotalsPart returns the bits above groupBits of the keys in countIndex.Totals that count the rows of second.
func (t *timeTable) getTotalsPart(second uint64) uint64 {
	if t.getDenseSeconds().contains(second) {
		return second/periodSeconds - uint64(t.FirstDensePeriod) + 1
	}
	return 0
}

// keyRange is the section keys in [first, end).
type keyRange struct{ first, end uint64 }

// listKeyRanges returns the sorted keys of the rows of signal in seconds, valid until the next call.
func (r *countReader) listKeyRanges(signal record.Signal, seconds secondRange) []keyRange {
	header := r.file.Header()
	table, summary, ranges := &header.Times.Tables[signal-1], &header.Signals[signal-1], r.keyRanges[:0]
	for dense := table.getDenseSeconds(); !seconds.isEmpty(); {
		first, end := seconds.first, seconds.end
		if first < dense.end {
			end = min(end, max(first-first%periodSeconds+periodSeconds, dense.first))
		}
		if seconds.first = end; !dense.contains(first) || end-first == periodSeconds {
			ranges = append(ranges, keyRange{first << zoneBits, end << zoneBits})
			continue
		}
		for zone := summary.FirstPage >> zonePageBits; zone<<zonePageBits < summary.EndPage; zone++ {
			key := table.getSectionKey(first, zone)
			ranges = append(ranges, keyRange{key, key + end - first})
		}
	}
	r.keyRanges = ranges
	return ranges
}

// listBlockSpans returns the sorted, disjoint spans of blocks that hold the sorted ranges, valid until the next call.
func (r *countReader) listBlockSpans(table *timeTable, ranges []keyRange) ([]span, error) {
	if r.fencesOffset != table.Fences.Offset {
		var err error
		if r.fences, err = r.appendAllCells(r.fences[:0], table.Fences.blockTable); err != nil {
			r.fences, r.fencesOffset = r.fences[:0], 0
			return nil, err
		}
		r.fencesOffset = table.Fences.Offset
	}
	spans, fences := r.blockSpans[:0], r.fences
	for _, keys := range ranges {
		blocks := span{0, table.Blocks.Count}
		following := sort.Search(len(fences), func(index int) bool { return fences[index].key > keys.first })
		if following > 0 {
			blocks.start = fences[following-1].count
		}
		for following < len(fences) && fences[following].key < keys.end {
			following++
		}
		if following < len(fences) {
			blocks.end = fences[following].count + 1
		}
		if blocks.start > blocks.end || blocks.end > table.Blocks.Count {
			return nil, newCorruptionError("invalid fence of the time table at byte %d", table.Blocks.Offset)
		}
		if last := len(spans) - 1; last >= 0 && blocks.start <= spans[last].end {
			spans[last].end = max(spans[last].end, blocks.end)
		} else {
			spans = append(spans, blocks)
		}
	}
	r.blockSpans = spans
	return spans, nil
}

// forEachTimeBlock visits in order the verified payload of each block that can have a key of the
// sorted ranges. visit may modify the payload, whose capacity includes the checksum.
func (r *countReader) forEachTimeBlock(table *timeTable, ranges []keyRange, visit func(payload []byte, offset int64) error) error {
	spans, err := r.listBlockSpans(table, ranges)
	for _, blocks := range spans[min(1, len(spans)):] {
		// The read reports any error.
		_ = r.file.file.Prefetch(table.Blocks.getEntryOffset(blocks.start, countBlockBytes), int64(min(blocks.length(), timeChunkBlockCount))*countBlockBytes)
	}
	for _, blocks := range spans {
		for first := blocks.start; err == nil && first < blocks.end; first += timeChunkBlockCount {
			offset := table.Blocks.getEntryOffset(first, countBlockBytes)
			r.timeChunk = resize(r.timeChunk, int(min(blocks.end-first, timeChunkBlockCount))*countBlockBytes)
			if err = r.file.readAt(r.timeChunk, offset); err == nil {
				err = verifyCountBlocks(r.timeChunk, offset)
			}
			for data := r.timeChunk; err == nil && len(data) > 0; data, offset = data[countBlockBytes:], offset+countBlockBytes {
				err = visit(data[:countPayloadBytes], offset)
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
	header := littleEndian.Uint64(payload)
	end := min(sectionHeaderBytes+int(uint8(header))*timeCellBytes, len(payload))
	return header >> 8, payload[sectionHeaderBytes:end], payload[end:]
}

func appendSectionHeader(dst []byte, key uint64, cellCount int) []byte {
	return littleEndian.AppendUint64(dst, key<<8|uint64(cellCount))
}

// findServiceWords sets bit N if word N of block, read as a time cell, has service.
func findServiceWords(block *[countBlockBytes]byte, service uint32) (words uint64) {
	if hasVectors {
		return findVectorServiceWords(block, service)
	}
	for index := range countBlockBytes / timeCellBytes {
		if littleEndian.Uint32(block[index*timeCellBytes:])>>cellServiceShift == service {
			words |= 1 << index
		}
	}
	return words
}

// retainCells moves each cell N for which words has bit N to the start of cells, and returns those.
func retainCells(cells []byte, words uint64) []byte {
	retained := cells[:0]
	for words &= 1<<(len(cells)/timeCellBytes) - 1; words != 0; words &= words - 1 {
		retained = littleEndian.AppendUint32(retained, littleEndian.Uint32(cells[bits.TrailingZeros64(words)*timeCellBytes:]))
	}
	return retained
}

// sectionVisitor receives the encoded time cells of one second and zone.
type sectionVisitor func(second uint64, zone uint32, cells []byte) error

// forEachSection visits the cells of signal in seconds. Outside the dense periods, their seconds ascend.
func (r *countReader) forEachSection(signal record.Signal, seconds secondRange, visit sectionVisitor) error {
	header := r.file.Header()
	if header.isVersion1 {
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
func (r *countReader) forEachStoredSection(table *timeTable, ranges []keyRange, visit sectionVisitor) error {
	return r.forEachTimeBlock(table, ranges, func(payload []byte, _ int64) error {
		var words uint64
		if r.selectedService != noService {
			if words = findServiceWords((*[countBlockBytes]byte)(payload[:countBlockBytes]), r.selectedService); words == 0 {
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
				second, zone := table.splitSectionKey(key)
				if err := visit(second, zone, cells); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// countSectionBlocks returns the number of blocks that forEachSection reads for each of ranges.
func (r *countReader) countSectionBlocks(signal record.Signal, ranges []secondRange) (blockCount uint32, _ error) {
	header := r.file.Header()
	if header.isVersion1 {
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
func (r *countReader) countTimeBlocks(table *timeTable, ranges []keyRange) (blockCount uint32, _ error) {
	spans, err := r.listBlockSpans(table, ranges)
	for _, blocks := range spans {
		blockCount += blocks.end - blocks.start
	}
	return blockCount, err
}
