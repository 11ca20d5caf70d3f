package celltable

import (
	"github.com/torvik/tombline/internal/stores/segment/frame"
)

// Writer writes count tables to output, one at a time.
type Writer struct {
	Output *frame.Writer
	block  blockEncoder
	// blockCount and fences describe the finished blocks of the current table.
	blockCount uint32
	fences     []Cell
}

// WriteCells adds cells, whose keys ascend, to the current table.
func (w *Writer) WriteCells(cells []Cell) {
	for _, cell := range cells {
		for !w.block.add(cell) {
			if w.writeBlock(); w.blockCount%ProbeChunkBlockCount == 0 {
				w.fences = append(w.fences, Cell{cell.Key, w.blockCount})
			}
		}
	}
}

func (w *Writer) writeBlock() {
	w.Output.WriteEntry(w.block.payload[:w.block.size], BlockBytes)
	w.block.size, w.block.lastKey, w.blockCount = 0, 0, w.blockCount+1
}

// FinishBlocks returns the blocks of the cells since its last call, and their fences.
func (w *Writer) FinishBlocks() (frame.BlockTable, []Cell) {
	if w.block.size > 0 {
		w.writeBlock()
	}
	table, fences := frame.BlockTable{Offset: w.Output.GetOffset() - int64(w.blockCount)*BlockBytes, Count: w.blockCount}, w.fences
	w.blockCount, w.fences = 0, nil
	return table, fences
}

// WriteTable writes cells, whose keys ascend, and their fences.
func (w *Writer) WriteTable(cells []Cell) (table Table) {
	w.WriteCells(cells)
	table.BlockTable, cells = w.FinishBlocks()
	w.WriteCells(cells)
	table.Fences, _ = w.FinishBlocks()
	return table
}
