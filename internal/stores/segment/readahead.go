package segment

import "slices"

// maxReadaheadGapBytes between two ranges take less CPU time to read than another request to the disk.
const maxReadaheadGapBytes = 16 << 10

// readahead starts the disk reads of many ranges of a file before any is needed. A read that
// has to wait takes over three times the CPU time (journal/day-30-benchmark.md). It requires the read lock.
type readahead struct {
	file       *File
	start, end int64
}

// add joins a range to the previous one if it follows closely.
func (r *readahead) add(offset, length int64) {
	if offset < r.start || offset > r.end+maxReadaheadGapBytes || r.start == r.end {
		r.flush()
		r.start, r.end = offset, offset
	}
	r.end = max(r.end, offset+length)
}

func (r *readahead) addCountBlocks(table blockTable, first, end uint32) {
	r.add(table.getEntryOffset(first, countBlockBytes), int64(end-first)*countBlockBytes)
}

func (r *readahead) flush() {
	if r.end > r.start {
		_ = r.file.file.Prefetch(r.start, r.end-r.start) // The read reports any error.
	}
	r.start = r.end
}

// prefetchBlocks returns the extents of the sorted blocks of table, and starts to read them.
func (f *File) prefetchBlocks(reader *blockReader, table blockTable, blocks []uint32) ([]extent, error) {
	ahead, locations := readahead{file: f}, make([]extent, len(blocks))
	stride := f.Header().getBlockEntryStride(table)
	for _, block := range blocks {
		ahead.add(table.getEntryOffset(block, stride), stride)
	}
	ahead.flush()
	for index, block := range blocks {
		var err error
		if locations[index], err = f.readBlockEntry(reader, table, block); err != nil {
			return nil, err
		}
		if location := locations[index]; location.offset != table.getEntryOffset(block, stride)+blockEntryBytes {
			ahead.add(location.offset, int64(location.length))
		}
	}
	ahead.flush()
	return locations, nil
}

// prefetchPages starts to read pages, and the small tables that the removal of any of their rows reads.
func (f *File) prefetchPages(pages []candidatePage) {
	header, ahead := f.Header(), readahead{file: f}
	for _, page := range pages {
		ahead.add(page.offset, int64(page.length))
	}
	var tables []blockTable
	for index := range header.Counts.Totals {
		if slices.ContainsFunc(pages, func(page candidatePage) bool { return int(page.signal) == index+1 }) {
			tables = append(tables, header.Times.Tables[index].Fences.blockTable, header.Counts.ByPage[index].Fences, header.Counts.Totals[index].blockTable, header.Times.ResourceServices, header.Times.Summary)
		}
	}
	slices.SortFunc(tables, func(first, second blockTable) int { return int(first.Offset - second.Offset) })
	for _, table := range slices.Compact(tables) {
		if table.Count <= maxPreloadedBlockCount {
			ahead.addCountBlocks(table, 0, table.Count)
		}
	}
	ahead.flush()
}

// prefetchCells starts to read the blocks of table that can hold the keys of cells, which ascend.
func (r *countReader) prefetchCells(table countTable, cells []countCell) error {
	ahead := readahead{file: r.file}
	defer ahead.flush()
	for index := 0; index < len(cells) && table.Fences.Count > 0; index++ {
		first, end, err := r.findFences(table, cells[index].key)
		if err != nil {
			return err
		}
		ahead.addCountBlocks(table.blockTable, first, min(end, first+countChunkBlockCount))
	}
	return nil
}

func listBlocks(first, end uint32) []uint32 {
	blocks := make([]uint32, end-first)
	for index := range blocks {
		blocks[index] = first + uint32(index)
	}
	return blocks
}

// readExtents appends the extents of the sorted blocks of table, with one read that includes their slots.
func (w *readWindow) readExtents(dst []extent, table blockTable, blocks []uint32) ([]extent, error) {
	header := w.file.Header()
	start, end := header.getBlockEntryOffset(table, blocks[0]), header.getBlockEntryOffset(table, blocks[len(blocks)-1]+1)
	entries, err := w.read([]extent{{offset: start, length: uint32(end - start)}})
	for index := 0; err == nil && index < len(blocks); index++ {
		var location extent
		offset := header.getBlockEntryOffset(table, blocks[index])
		location, err = header.parseExtent(entries[offset-start:][:blockEntryBytes], offset)
		dst = append(dst, location)
	}
	return dst, err
}

// readPayload is read for a frame of kind.
func (w *readWindow) readPayload(kind frameKind, extents []extent) ([]byte, error) {
	frame, err := w.read(extents)
	if err != nil {
		return nil, err
	}
	return parseLinkedFrame(frame, kind, extents[0].checksum)
}
