package celltable

import (
	"math"
	"slices"

	"github.com/torvik/tombline/internal/stores/segment/frame"
)

// LoweredCell is a cell after a subtraction. It is removed if its count is 0.
type LoweredCell struct {
	Cell
	PreviousCount uint32
}

// SubtractCells lowers the cells of table by amounts, which have ascending keys, and removes the fence of each
// removed cell. Unless isComplete, table may have less than an amount.
// It appends the changed blocks to writes. A patch has at most one call for a table.
func (r *Reader) SubtractCells(writes *[]frame.Write, table Table, amounts []Cell, isComplete bool) (lowered []LoweredCell, _ error) {
	var encoded blockEncoder
	var fences []Cell
	isMissing := false
	for len(amounts) > 0 {
		block, err := r.FindBlock(table, amounts[0].Key)
		var cells []Cell
		if err == nil && block < table.Count {
			cells, err = r.ReadCells(table.BlockTable, block, ProbeChunkBlockCount)
		}
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(cells, func(cell Cell) bool { return cell.Key == amounts[0].Key }) {
			amounts, isMissing = amounts[1:], true
			continue
		}
		for _, cell := range cells {
			for ; len(amounts) > 0 && amounts[0].Key <= cell.Key; amounts = amounts[1:] {
				if isMissing = isMissing || amounts[0].Key < cell.Key || amounts[0].Count > cell.Count; amounts[0].Key == cell.Key {
					previousCount := cell.Count
					cell.Count -= min(cell.Count, amounts[0].Count)
					lowered = append(lowered, LoweredCell{cell, previousCount})
				}
			}
			if cell.Count > 0 {
				encoded.add(cell)
			} else if table.Fences.Count > 0 && cell.Key == cells[0].Key {
				fences = append(fences, Cell{cell.Key, math.MaxUint32})
			}
		}
		offset := table.GetEntryOffset(block, BlockBytes)
		*writes = append(*writes, frame.Write{Offset: offset, Data: encoded.appendSealed(make([]byte, 0, BlockBytes), offset)})
	}
	if isComplete && isMissing {
		return nil, frame.NewCorruptionError("the count table at byte %d lacks a removed row", table.Offset)
	}
	if len(fences) == 0 {
		return lowered, nil
	}
	_, err := r.SubtractCells(writes, Table{BlockTable: table.Fences}, fences, false)
	return lowered, err
}
