package segment

import (
	"cmp"
	"math"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
)

// countedRun is rows of one page that have to be subtracted from a count index.
type countedRun struct {
	second                uint64
	group, page, rowCount uint32
}

// appendCountedRuns appends the rows with the indexes selected of the loaded page p.
func (r *countReader) appendCountedRuns(runs []countedRun, p *page, selected []uint16) (_ []countedRun, err error) {
	if len(selected) == 0 {
		return runs, nil
	}
	const columns = ColumnResource | ColumnStatus | columnTime
	f, table := r.file, (*serviceTable)(nil)
	if f.Header().isVersion1 {
		err = f.decodeRows(p, columns, selected)
	} else if err = f.decodePage(p, columns); err == nil {
		table, err = f.getServiceTable()
	}
	var service uint32
	for position := 0; err == nil && position < len(selected); position++ {
		row := &p.rows[selected[position]]
		if symbol := row.symbols[symbolResource]; table != nil && symbol&inlineSymbol == 0 {
			service = uint32(table.indexByID[symbol])
		} else if position == 0 || symbol != p.rows[selected[position-1]].symbols[symbolResource] {
			service, err = r.resolveService(getServiceValue(p.getSymbol(symbolResource, symbol)))
		}
		run := countedRun{row.time / nanosecondsPerSecond, service<<statusBits | getStatusClass(row.status), p.number, 1}
		if last := len(runs) - 1; position > 0 && runs[last].second == run.second && runs[last].group == run.group {
			runs[last].rowCount++
		} else {
			runs = append(runs, run)
		}
	}
	return runs, err
}

// listRemovedRows returns the indexes of the rows of the loaded page that are not in the sorted retained.
func (n *patchPlanner) listRemovedRows(retained []uint16) []uint16 {
	return slices.DeleteFunc(selectAll(nil, &n.page), func(index uint16) bool {
		isRetained := len(retained) > 0 && retained[0] == index
		if isRetained {
			retained = retained[1:]
		}
		return isRetained
	})
}

// uncountRows notes the rows of the loaded page that are not in the sorted retained.
func (n *patchPlanner) uncountRows(retained []uint16) (err error) {
	if n.patch.header.Counts.Services.Count == 0 {
		return nil
	}
	removed := n.listRemovedRows(retained)
	runs := &n.removedRuns[n.page.signal-1]
	if *runs, err = n.counts.appendCountedRuns(*runs, &n.page, removed); err != nil || !n.patch.header.Times.hasFutureRow(&n.page.entry) {
		return err
	}
	return n.uncountFutureResources(removed)
}

// updateCountIndex subtracts the removed rows, and blanks each service that has no row left.
// It follows updateDictionary.
func (n *patchPlanner) updateCountIndex() error {
	header := n.file.Header()
	if header.Counts.Services.Count == 0 {
		return nil
	}
	var candidates []uint64
	for signalIndex := range n.removedRuns {
		lowered, err := n.subtractRuns(signalIndex)
		if err != nil {
			return err
		}
		for _, total := range lowered {
			if total.count == 0 {
				candidates = append(candidates, total.key&groupMask>>statusBits)
			}
		}
	}
	if !header.isVersion1 {
		if err := cmp.Or(n.lowerTimeSummary(), n.blankResourceServices()); err != nil {
			return err
		}
	}
	slices.SortFunc(n.countWrites, func(first, second write) int { return cmp.Compare(first.offset, second.offset) })
	n.patch.overwrites = append(n.patch.overwrites, n.countWrites...)
	return n.blankUnusedServices(sortDistinct(candidates))
}

// subtractRuns lowers the tables of one signal, and returns its lowered totals.
func (n *patchPlanner) subtractRuns(signalIndex int) ([]loweredCell, error) {
	header, runs := n.file.Header(), n.removedRuns[signalIndex]
	if len(runs) == 0 {
		return nil, nil
	}
	index, table := &header.Counts, &header.Times.Tables[signalIndex]
	listCells := func(runs []countedRun, getKey func(countedRun) uint64) []countCell {
		cells := make([]countCell, len(runs))
		for position, run := range runs {
			cells[position] = countCell{getKey(run), run.rowCount}
		}
		return mergeCells(cells)
	}
	var err error
	if header.isVersion1 {
		_, err = n.subtractCells(index.BySecond[signalIndex], listCells(runs, func(run countedRun) uint64 { return run.second<<groupBits | uint64(run.group) }), true)
	} else {
		err = n.lowerTimeTable(table, runs)
	}
	if err = cmp.Or(err, n.counts.preloadTable(index.Totals[signalIndex])); err != nil {
		return nil, err
	}
	totals, err := n.subtractCells(index.Totals[signalIndex], listCells(runs, func(run countedRun) uint64 {
		return table.getTotalsPart(run.second)<<groupBits | uint64(run.group)
	}), true)
	if err != nil || index.ByPage[signalIndex].Count == 0 {
		return totals, err
	}
	canBeRare := map[uint32]bool{}
	for _, total := range totals {
		if uint64(total.previousCount) <= header.getMaxRareRowCount() {
			canBeRare[uint32(total.key&groupMask)] = true
		}
	}
	runs = slices.DeleteFunc(slices.Clone(runs), func(run countedRun) bool { return !canBeRare[run.group] })
	cells := listCells(runs, func(run countedRun) uint64 { return getPageKey(run.group, run.page, header.Pages.Count) })
	if err = n.counts.prefetchCells(index.ByPage[signalIndex], cells); err == nil {
		_, err = n.subtractCells(index.ByPage[signalIndex], cells, false)
	}
	return totals, err
}

// loweredCell is a cell after a subtraction. It is removed if its count is 0.
type loweredCell struct {
	countCell
	previousCount uint32
}

// subtractCells lowers the cells of table by amounts, which have ascending keys, and removes the fence of each
// removed cell. Unless isComplete, table may have less than an amount. A patch has at most one call for a table.
func (n *patchPlanner) subtractCells(table countTable, amounts []countCell, isComplete bool) (lowered []loweredCell, _ error) {
	var encoded countBlock
	var fences []countCell
	isMissing := false
	for len(amounts) > 0 {
		block, err := n.counts.findBlock(table, amounts[0].key)
		var cells []countCell
		if err == nil && block < table.Count {
			cells, err = n.counts.readCells(table.blockTable, block, probeChunkBlockCount)
		}
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(cells, func(cell countCell) bool { return cell.key == amounts[0].key }) {
			amounts, isMissing = amounts[1:], true
			continue
		}
		for _, cell := range cells {
			for ; len(amounts) > 0 && amounts[0].key <= cell.key; amounts = amounts[1:] {
				if isMissing = isMissing || amounts[0].key < cell.key || amounts[0].count > cell.count; amounts[0].key == cell.key {
					previousCount := cell.count
					cell.count -= min(cell.count, amounts[0].count)
					lowered = append(lowered, loweredCell{cell, previousCount})
				}
			}
			if cell.count > 0 {
				encoded.add(cell)
			} else if table.Fences.Count > 0 && cell.key == cells[0].key {
				fences = append(fences, countCell{cell.key, math.MaxUint32})
			}
		}
		offset := table.getEntryOffset(block, countBlockBytes)
		n.countWrites = append(n.countWrites, write{offset: offset, data: encoded.appendSealed(make([]byte, 0, countBlockBytes), offset)})
	}
	if isComplete && isMissing {
		return nil, newCorruptionError("the count table at byte %d lacks a removed row", table.Offset)
	}
	if len(fences) == 0 {
		return lowered, nil
	}
	_, err := n.subtractCells(countTable{blockTable: table.Fences}, fences, false)
	return lowered, err
}

// blankResourceServices sets the service of each of the sorted n.blankedResources to noService.
func (n *patchPlanner) blankResourceServices() error {
	table := n.patch.header.Times.ResourceServices
	for ids := n.blankedResources; len(ids) > 0; {
		block := ids[0] / resourceServiceBlockSize
		if block >= table.Count {
			return newCorruptionError("the count index lacks the service of resource %d", ids[0])
		}
		payload, err := n.counts.readPayload(table, block, probeChunkBlockCount)
		if err != nil {
			return err
		}
		for payload = slices.Clone(payload); len(ids) > 0 && ids[0]/resourceServiceBlockSize == block; ids = ids[1:] {
			littleEndian.PutUint16(payload[ids[0]%resourceServiceBlockSize*2:], noService)
		}
		offset := table.getEntryOffset(block, countBlockBytes)
		n.countWrites = append(n.countWrites, write{offset: offset, data: sealEntry(payload, countBlockBytes, offset)})
	}
	return nil
}

// isServiceUsed reports whether a row of service is left, given that removedCount are removed.
func (n *patchPlanner) isServiceUsed(service uint32, removedCount uint64) (bool, error) {
	for _, signal := range record.Signals {
		rowCount, err := n.counts.sumTotals(signal, service<<statusBits, (service+1)<<statusBits, removedCount)
		if err != nil || rowCount > removedCount {
			return true, err
		}
		removedCount -= rowCount
	}
	return false, nil
}

// blankUnusedServices blanks each of the sorted candidates whose rows are all removed.
func (n *patchPlanner) blankUnusedServices(candidates []uint64) error {
	removedCounts := make([]uint64, len(candidates))
	for _, runs := range n.removedRuns {
		for _, run := range runs {
			if index, isCandidate := slices.BinarySearch(candidates, uint64(run.group>>statusBits)); isCandidate {
				removedCounts[index] += uint64(run.rowCount)
			}
		}
	}
	var unused []uint32
	for index, service := range candidates {
		if isUsed, err := n.isServiceUsed(uint32(service), removedCounts[index]); err != nil {
			return err
		} else if !isUsed {
			unused = append(unused, uint32(service))
		}
	}
	reader, table := n.counts, n.patch.header.Counts.Services
	for len(unused) > 0 {
		if err := reader.loadServices(); err != nil {
			return err
		}
		var values stringList
		block := unused[0] / serviceBlockSize
		for service := block * serviceBlockSize; len(values.spans) < serviceBlockSize; service++ {
			value := reader.services.get(service)
			if len(unused) > 0 && unused[0] == service {
				value, unused = nil, unused[1:]
			}
			values.add(value)
		}
		for len(values.spans) > 0 && values.spans[len(values.spans)-1].length() == 0 {
			values.spans = values.spans[:len(values.spans)-1]
		}
		location, err := n.file.readBlockEntry(&reader.blockReader, table, block)
		if err != nil {
			return err
		}
		n.patch.replaceBlock(table, block, location, reader.columns.appendServiceBlock(nil, values.text, values.spans))
	}
	return nil
}
