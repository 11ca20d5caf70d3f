package celltable

import (
	"encoding/binary"
	"sort"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
)

const (
	// scanChunkBlockCount count blocks are read at a time.
	scanChunkBlockCount = 64
	// ProbeChunkBlockCount blocks are read at a time in a binary search. It is also the distance between two fences.
	ProbeChunkBlockCount = 8
	// MaxPreloadedBlockCount bounds the blocks of a table that a scrub reads at once.
	MaxPreloadedBlockCount = 1024
)

// ReadPayload returns the verified payload of a count block, valid until the next read.
// It reads chunkBlockCount blocks unless an earlier call has read this one.
func (r *Reader) ReadPayload(table frame.BlockTable, block, chunkBlockCount uint32) ([]byte, error) {
	offset := table.GetEntryOffset(block, BlockBytes)
	if offset < r.chunkOffset || offset+BlockBytes > r.chunkOffset+int64(len(r.chunk)) {
		first := block - block%chunkBlockCount
		if err := r.readChunk(table.GetEntryOffset(first, BlockBytes), min(table.Count-first, chunkBlockCount)); err != nil {
			return nil, err
		}
	}
	data := r.chunk[offset-r.chunkOffset:]
	if err := VerifyBlock(data, offset); err != nil {
		return nil, err
	}
	return data[:PayloadBytes], nil
}

func (r *Reader) readChunk(offset int64, blockCount uint32) error {
	r.chunk, r.chunkOffset = encoding.Resize(r.chunk, int(blockCount)*BlockBytes), offset
	err := r.frames.ReadAt(r.chunk, offset)
	if err != nil {
		r.chunk = r.chunk[:0]
	}
	return err
}

// PreloadTable reads a small table and its fences, which follow it, for many searches.
func (r *Reader) PreloadTable(table Table) error {
	if table.Count > MaxPreloadedBlockCount || table.Fences.Count > table.Count {
		return nil
	}
	return r.readChunk(table.Offset, table.Count+table.Fences.Count)
}

// AppendAllCells appends every cell of table to dst.
func (r *Reader) AppendAllCells(dst []Cell, table frame.BlockTable) ([]Cell, error) {
	for block := range table.Count {
		cells, err := r.ReadCells(table, block, MaxPreloadedBlockCount)
		if dst = append(dst, cells...); err != nil {
			return dst, err
		}
	}
	return dst, nil
}

// ReadCells returns the cells of a block, valid until the next read.
func (r *Reader) ReadCells(table frame.BlockTable, block, chunkBlockCount uint32) ([]Cell, error) {
	payload, err := r.ReadPayload(table, block, chunkBlockCount)
	cells := r.cells[:0]
	for key := uint64(0); len(payload) >= 2; {
		delta, count := uint64(payload[0]), uint64(payload[1])
		switch {
		case delta|count < 0x80:
			payload = payload[2:]
		case len(payload) > 2 && delta|uint64(payload[2]) < 0x80:
			count, payload = count&0x7f|uint64(payload[2])<<7, payload[3:]
		default:
			var deltaBytes, countBytes int
			if delta, deltaBytes = binary.Uvarint(payload); deltaBytes > 0 {
				count, countBytes = binary.Uvarint(payload[deltaBytes:])
			}
			if countBytes <= 0 {
				return nil, frame.NewCorruptionError("invalid cell in count block %d", block)
			}
			payload = payload[deltaBytes+countBytes:]
		}
		if count == 0 {
			break
		}
		key += delta
		cells = append(cells, Cell{key, uint32(count)})
	}
	return cells, err
}

// findFences returns a range of blocks that holds the result of FindBlock.
func (r *Reader) findFences(table Table, key uint64) (first, end uint32, _ error) {
	if end = table.Count; table.Fences.Count == 0 {
		return 0, end, nil
	}
	block, err := r.FindBlock(Table{BlockTable: table.Fences}, key)
	if err != nil {
		return 0, 0, err
	}
	fences, err := r.ReadCells(table.Fences, block, ProbeChunkBlockCount)
	for _, fence := range fences {
		if fence.Count <= first || fence.Count >= end {
			return 0, 0, frame.NewCorruptionError("invalid fence in block %d at byte %d", block, table.Fences.Offset)
		}
		if fence.Key > key {
			return first, fence.Count, nil
		}
		first = fence.Count
	}
	return first, end, err
}

// FindBlock returns the last block whose first key is at most key, or else block 0.
func (r *Reader) FindBlock(table Table, key uint64) (_ uint32, err error) {
	if key == 0 {
		return 0, nil
	}
	first, end, err := r.findFences(table, key)
	following := sort.Search(int(end-first), func(index int) bool {
		// A scrub can leave a block empty.
		for block := first + uint32(index); block < end && err == nil; block++ {
			var d codec.Decoder
			d.Data, err = r.ReadPayload(table.BlockTable, block, ProbeChunkBlockCount)
			if firstKey := d.ReadUvarint(); d.ReadUvarint() > 0 {
				return firstKey > key
			}
		}
		return true
	})
	return first + uint32(max(following-1, 0)), err
}

// ForEachCellsByKey is forEachCells for the keys in [firstKey, endKey).
func (r *Reader) ForEachCellsByKey(table Table, firstKey, endKey uint64, visit func(cells []Cell) error) error {
	if firstKey >= endKey {
		return nil
	}
	firstBlock, err := r.FindBlock(table, firstKey)
	for block, isLast := firstBlock, false; err == nil && !isLast && block < table.Count; block++ {
		var cells []Cell
		// Most ranges end within a few blocks.
		chunkBlockCount := uint32(scanChunkBlockCount)
		if block-firstBlock < ProbeChunkBlockCount && firstKey > 0 {
			chunkBlockCount = ProbeChunkBlockCount
		}
		for cells, err = r.ReadCells(table.BlockTable, block, chunkBlockCount); len(cells) > 0 && cells[0].Key < firstKey; {
			cells = cells[1:]
		}
		for len(cells) > 0 && cells[len(cells)-1].Key >= endKey {
			cells, isLast = cells[:len(cells)-1], true
		}
		if len(cells) > 0 {
			err = visit(cells)
		}
	}
	return err
}

// Reader reads the count tables of one file while no patch is applied. Call reset before the first use.
type Reader struct {
	frames *frame.File
	// chunk holds the blocks from chunkOffset on that were read last.
	chunk       []byte
	chunkOffset int64
	cells       [PayloadBytes / 2]Cell
}

// Reset makes r read file, which may be nil while r is unused.
func (r *Reader) Reset(file *frame.File) { r.frames, r.chunk = file, r.chunk[:0] }

// AddReadahead adds the blocks of table in [first, end) to r.
func AddReadahead(r *frame.Readahead, table frame.BlockTable, first, end uint32) {
	r.Add(table.GetEntryOffset(first, BlockBytes), int64(end-first)*BlockBytes)
}

// PrefetchCells starts to read the blocks of table that can hold the keys of cells, which ascend.
func (r *Reader) PrefetchCells(table Table, cells []Cell) error {
	ahead := frame.Readahead{File: r.frames}
	defer ahead.Flush()
	for index := 0; index < len(cells) && table.Fences.Count > 0; index++ {
		first, end, err := r.findFences(table, cells[index].Key)
		if err != nil {
			return err
		}
		AddReadahead(&ahead, table.BlockTable, first, min(end, first+scanChunkBlockCount))
	}
	return nil
}
