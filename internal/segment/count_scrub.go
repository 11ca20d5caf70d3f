package segment

import (
	"math"
	"slices"

	"github.com/torvik/tombline/internal/record"
)

// countedRows lists rows that have to be subtracted from a count index.
type countedRows struct {
	// Until resolveServices, services numbers the services in keys, and pageKeys holds page numbers.
	services       interner
	keys, pageKeys [len(record.Signals)][]uint64
}

// add adds the rows with the indexes selected of p, the loaded page with number. It requires the read lock.
func (c *countedRows) add(f *File, p *page, number uint32, selected []uint16) error {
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
		c.pageKeys[p.signal-1] = append(c.pageKeys[p.signal-1], uint64(number))
	}
	return nil
}

// resolveServices makes c.keys and c.pageKeys sorted keys of the count index.
func (c *countedRows) resolveServices(reader *countReader) error {
	numbers := make([]uint32, len(c.services.spans))
	if len(numbers) > 1 {
		if err := reader.loadServices(); err != nil {
			return err
		}
		for service := range uint32(len(reader.services.spans)) {
			if value := reader.services.get(service); len(value) > 0 {
				if index, _ := c.services.find(value); index != 0 {
					numbers[index] = service
				}
			}
		}
		if slices.Contains(numbers[1:], noService) {
			return newCorruptionError("the count index lacks the service of a row")
		}
	}
	for signalIndex, keys := range c.keys {
		pageKeys := c.pageKeys[signalIndex]
		for index, key := range keys {
			group := numbers[key&groupMask>>statusBits]<<statusBits | uint32(key&statusMask)
			keys[index], pageKeys[index] = key&^groupMask|uint64(group), getPageKey(group, uint32(pageKeys[index]), reader.file.Header().Pages.Count)
		}
		slices.Sort(keys)
		slices.Sort(pageKeys)
	}
	return nil
}

// uncountRows notes the rows of the loaded page that are not in the sorted retained.
func (n *patchPlanner) uncountRows(number uint32, retained []uint16) error {
	if n.patch.header.Counts.Services.Count == 0 {
		return nil
	}
	return n.removedRows.add(n.file, &n.page, number, slices.DeleteFunc(selectAll(nil, &n.page), func(index uint16) bool {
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
		if _, err := n.subtractKeys(reader, index.BySecond[signalIndex], keys, true); err != nil {
			return err
		}
		if _, err := n.subtractKeys(reader, index.ByPage[signalIndex], n.removedRows.pageKeys[signalIndex], false); err != nil {
			return err
		}
		for keyIndex := range keys {
			keys[keyIndex] &= groupMask
		}
		slices.Sort(keys)
		emptiedGroups, err := n.subtractKeys(reader, index.Totals[signalIndex], keys, true)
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

// subtractKeys is lowerCells by 1, and also removes the fence of each removed cell.
func (n *patchPlanner) subtractKeys(reader *countReader, table countTable, keys []uint64, isComplete bool) ([]uint64, error) {
	removedKeys, err := n.lowerCells(reader, table, keys, 1, isComplete)
	if err == nil {
		_, err = n.lowerCells(reader, countTable{blockTable: table.Fences}, removedKeys, math.MaxUint32, false)
	}
	return removedKeys, err
}

// lowerCells lowers a cell of table by up to amount for each of the sorted keys, and returns
// the keys of the cells that it has removed. Unless isComplete, table may lack a key.
func (n *patchPlanner) lowerCells(reader *countReader, table countTable, keys []uint64, amount uint32, isComplete bool) (removedKeys []uint64, _ error) {
	var encoded countBlock
	missingCount := 0
	for len(keys) > 0 {
		block, err := reader.findBlock(table, keys[0])
		var cells []countCell
		if err == nil && block < table.Count {
			cells, err = reader.readCells(table.blockTable, block, probeChunkBlockCount)
		}
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(cells, func(cell countCell) bool { return cell.key == keys[0] }) {
			for key := keys[0]; len(keys) > 0 && keys[0] == key; keys = keys[1:] {
				missingCount++
			}
			continue
		}
		for _, cell := range cells {
			for ; len(keys) > 0 && keys[0] <= cell.key; keys = keys[1:] {
				if keys[0] == cell.key && cell.count > 0 {
					cell.count -= min(cell.count, amount)
				} else {
					missingCount++
				}
			}
			if cell.count == 0 {
				removedKeys = append(removedKeys, cell.key)
			} else {
				encoded.add(cell)
			}
		}
		offset := table.getEntryOffset(block, countBlockBytes)
		n.patch.overwrites = append(n.patch.overwrites, write{offset: offset, data: encoded.appendSealed(nil, offset)})
	}
	if isComplete && missingCount > 0 {
		return nil, newCorruptionError("the count table at byte %d lacks %d rows", table.Offset, missingCount)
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
		for service := uint32(block * serviceBlockSize); len(values.spans) < serviceBlockSize; service++ {
			if reader.sums[service<<statusBits] == 0 {
				values.add(nil)
			} else {
				values.add(reader.services.get(service))
			}
		}
		for len(values.spans) > 0 && values.spans[len(values.spans)-1].length() == 0 {
			values.spans = values.spans[:len(values.spans)-1]
		}
		location, err := n.file.readBlockEntry(&reader.blockReader, index.Services, uint32(block))
		if err != nil {
			return err
		}
		n.patch.replaceBlock(index.Services, uint32(block), location, reader.columns.appendServiceBlock(nil, values.text, values.spans))
	}
	return nil
}
