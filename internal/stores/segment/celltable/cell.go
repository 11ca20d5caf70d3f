package celltable

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
)

const (

	// BlockBytes is small, because a scrub rewrites one block for each cell that it lowers.
	BlockBytes = 256
	// PayloadBytes is the size of a block without its checksum.
	PayloadBytes = BlockBytes - 4
)

// Table locates count blocks.
type Table struct {
	frame.BlockTable
	// Fences has a cell with the first key and the number of every ProbeChunkBlockCount-th
	// block but the first, until that key is removed. It only shortens a search.
	Fences frame.BlockTable
}

// Cell is the positive number of rows with one key.
type Cell struct {
	Key   uint64
	Count uint32
}

// CompareCells orders cells by key.
func CompareCells(first, second Cell) int { return cmp.Compare(first.Key, second.Key) }

// AppendCell appends cell, or adds it to the last of cells if that has its key.
func AppendCell(cells []Cell, cell Cell) []Cell {
	if last := len(cells) - 1; last >= 0 && cells[last].Key == cell.Key {
		cells[last].Count += cell.Count
		return cells
	}
	return append(cells, cell)
}

// MergeCells sorts cells in place and sums those with equal keys.
func MergeCells(cells []Cell) []Cell {
	slices.SortFunc(cells, CompareCells)
	merged := cells[:0]
	for _, cell := range cells {
		merged = AppendCell(merged, cell)
	}
	return merged
}

// blockEncoder encodes cells with ascending keys. Lowering a count or removing a cell
// never makes the encoding longer, so a scrub rewrites a block in place.
type blockEncoder struct {
	payload [PayloadBytes + 2*binary.MaxVarintLen64]byte
	size    int
	lastKey uint64
}

// add reports whether cell fits.
func (b *blockEncoder) add(cell Cell) bool {
	size := b.size + binary.PutUvarint(b.payload[b.size:], cell.Key-b.lastKey)
	if size += binary.PutUvarint(b.payload[size:], uint64(cell.Count)); size > PayloadBytes {
		return false
	}
	b.size, b.lastKey = size, cell.Key
	return true
}

// appendSealed appends the block as stored at fileOffset, and empties b.
func (b *blockEncoder) appendSealed(dst []byte, fileOffset int64) []byte {
	clear(b.payload[b.size:])
	b.size, b.lastKey = 0, 0
	return frame.SealEntry(append(dst, b.payload[:PayloadBytes]...), BlockBytes, fileOffset)
}

// VerifyBlock checks the count block at the start of data.
func VerifyBlock(data []byte, fileOffset int64) error {
	if !frame.IsSealed(data[:BlockBytes], fileOffset) {
		return frame.NewCorruptionError("invalid count block at byte %d", fileOffset)
	}
	return nil
}

// VerifyBlocks checks each count block of data.
func VerifyBlocks(data []byte, fileOffset int64) (err error) {
	start := 0
	if encoding.HasVectors {
		start = measureSealedBlocks(data, fileOffset)
	}
	for ; err == nil && start < len(data); start += BlockBytes {
		err = VerifyBlock(data[start:], fileOffset+int64(start))
	}
	return err
}
