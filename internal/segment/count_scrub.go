package segment

import (
	"slices"

	"github.com/torvik/tombline/internal/record"
)

// countedRows lists rows that have to be subtracted from a count index.
type countedRows struct {
	// services numbers the services in keys until resolveServices.
	services interner
	keys     [len(record.Signals)][]uint64
}

// add adds the rows with the indexes selected of the loaded page p. It requires the read lock.
func (c *countedRows) add(f *File, p *page, selected []uint16) error {
	if len(selected) == 0 {
		return nil
	}
	if err := f.decodeRows(p, ColumnResource|ColumnStatus|columnTime, selected); err != nil {
		return err
	}
	if c.services.slots == nil {
		c.services.reset()
	}
	for _, index := range selected {
		r := &p.rows[index]
		group := c.services.intern(getServiceValue(p.getSymbol(symbolResource, r.symbols[symbolResource])))<<statusBits | getStatusClass(r.status)
		c.keys[p.signal-1] = append(c.keys[p.signal-1], r.time/nanosecondsPerSecond<<groupBits|uint64(group&groupMask))
	}
	return nil
}

// resolveServices gives c.keys the service numbers of the count index, and sorts them.
func (c *countedRows) resolveServices(reader *countReader) error {
	numbers := make([]uint32, len(c.services.spans))
	for service, missingCount := uint32(0), len(numbers)-1; missingCount > 0; service++ {
		if int(service) == len(reader.services.spans) {
			if isLoaded, err := reader.loadServiceBlock(); err != nil {
				return err
			} else if !isLoaded {
				return newCorruptionError("the count index lacks %d services that rows have", missingCount)
			}
		}
		if value := reader.services.get(service); len(value) > 0 {
			if index, _ := c.services.find(value); index != 0 {
				numbers[index] = service
				missingCount--
			}
		}
	}
	for _, keys := range c.keys {
		for index, key := range keys {
			keys[index] = key&^groupMask | uint64(numbers[key&groupMask>>statusBits])<<statusBits | key&statusMask
		}
		slices.Sort(keys)
	}
	return nil
}

// uncountRows notes the rows of the loaded page that are not in the sorted retained.
func (n *patchPlanner) uncountRows(retained []uint16) error {
	if n.patch.header.Counts.Services.Count == 0 {
		return nil
	}
	return n.removedRows.add(n.file, &n.page, slices.DeleteFunc(selectAll(nil, &n.page), func(index uint16) bool {
		isRetained := len(retained) > 0 && retained[0] == index
		if isRetained {
			retained = retained[1:]
		}
		return isRetained
	}))
}

// updateCountIndex subtracts the removed rows, and blanks each service that has no row left.
func (n *patchPlanner) updateCountIndex() error {
	reader := n.file.acquireCountReader()
	defer reader.release()
	if err := n.removedRows.resolveServices(reader); err != nil {
		return err
	}
	index := &n.patch.header.Counts
	var candidates []uint32
	for signalIndex, keys := range n.removedRows.keys {
		if _, err := n.subtractKeys(reader, index.BySecond[signalIndex], keys); err != nil {
			return err
		}
		for keyIndex := range keys {
			keys[keyIndex] &= groupMask
		}
		slices.Sort(keys)
		emptiedGroups, err := n.subtractKeys(reader, index.Totals[signalIndex], keys)
		if err != nil {
			return err
		}
		for _, group := range emptiedGroups {
			candidates = append(candidates, uint32(group>>statusBits))
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	return n.blankUnusedServices(reader, candidates)
}

// subtractKeys lowers a cell of table by 1 for each of the sorted keys, and returns the
// keys of the cells that it has removed.
func (n *patchPlanner) subtractKeys(reader *countReader, table blockTable, keys []uint64) (removedKeys []uint64, _ error) {
	var encoded countBlock
	for len(keys) > 0 {
		remainingCount := len(keys)
		block, err := reader.findBlock(table, keys[0])
		var cells []countCell
		if err == nil && block < table.Count {
			cells, err = reader.readCells(table, block, probeChunkBlockCount)
		}
		if err != nil {
			return nil, err
		}
		for _, cell := range cells {
			for ; len(keys) > 0 && keys[0] == cell.key && cell.count > 0; keys = keys[1:] {
				cell.count--
			}
			if cell.count == 0 {
				removedKeys = append(removedKeys, cell.key)
			} else {
				encoded.add(cell)
			}
		}
		if len(keys) == remainingCount {
			return nil, newCorruptionError("the count table at byte %d lacks a row", table.Offset)
		}
		offset := table.getEntryOffset(block, countBlockBytes)
		n.patch.overwrites = append(n.patch.overwrites, write{offset: offset, data: encoded.appendSealed(nil, offset)})
	}
	return removedKeys, nil
}

// blankUnusedServices blanks each of candidates whose rows are all removed.
func (n *patchPlanner) blankUnusedServices(reader *countReader, candidates []uint32) error {
	if err := reader.loadServices(); err != nil {
		return err
	}
	index := &n.patch.header.Counts
	reader.resetSums()
	for signalIndex, table := range index.Totals {
		if err := reader.sumCells(table, allSeconds, groupMask&^statusMask, 1); err != nil {
			return err
		}
		for _, group := range n.removedRows.keys[signalIndex] {
			reader.sums[group&^statusMask]--
		}
	}
	var blocks []uint64
	for _, service := range candidates {
		if reader.sums[service<<statusBits] == 0 {
			blocks = append(blocks, uint64(service/serviceBlockSize))
		}
	}
	for _, block := range sortDistinct(blocks) {
		var values stringList
		for service := uint32(block * serviceBlockSize); len(values.spans) < serviceBlockSize && int(service) < len(reader.services.spans); service++ {
			if reader.sums[service<<statusBits] == 0 {
				values.add(nil)
			} else {
				values.add(reader.services.get(service))
			}
		}
		location, err := n.file.readBlockEntry(&reader.blockReader, index.Services, uint32(block))
		if err != nil {
			return err
		}
		n.patch.replaceBlock(index.Services, uint32(block), location, reader.columns.appendServiceBlock(nil, values.text, values.spans))
	}
	return nil
}
