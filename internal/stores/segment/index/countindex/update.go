package countindex

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/celltable"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// countedRun is rows of one page that have to be subtracted from a count index.
type countedRun struct {
	second                uint64
	group, page, rowCount uint32
}

// appendCountedRuns appends the rows with the indexes selected of the loaded page p.
func (r *countReader) appendCountedRuns(runs []countedRun, p *page.Page, selected []uint16) (_ []countedRun, err error) {
	if len(selected) == 0 {
		return runs, nil
	}
	const columns = page.ColumnResource | page.ColumnStatus | page.ColumnTime
	f, table := r.file, (*serviceTable)(nil)
	if f.Header().IsVersion1 {
		err = f.DecodeRows(p, columns, selected)
	} else if err = f.DecodePage(p, columns); err == nil {
		table, err = getServiceTable(f)
	}
	var service uint32
	for position := 0; err == nil && position < len(selected); position++ {
		row := &p.Rows[selected[position]]
		if symbol := row.Symbols[page.SymbolResource]; table != nil && symbol&page.InlineSymbol == 0 {
			service = uint32(table.indexByID[symbol])
		} else if position == 0 || symbol != p.Rows[selected[position-1]].Symbols[page.SymbolResource] {
			service, err = r.resolveService(getServiceValue(p.GetSymbol(page.SymbolResource, symbol)))
		}
		run := countedRun{row.Time / page.NanosecondsPerSecond, service<<statusBits | page.GetStatusClass(row.Status), p.Number, 1}
		if last := len(runs) - 1; position > 0 && runs[last].second == run.second && runs[last].group == run.group {
			runs[last].rowCount++
		} else {
			runs = append(runs, run)
		}
	}
	return runs, err
}

// Updater adds to a patch the writes that subtract its removed rows from the count index. It requires the read lock.
type Updater struct {
	file  *segment.File
	patch *segment.Patch
	// page is the loaded page, which the caller replaces between the calls.
	page        *page.Page
	reader      *countReader
	removedRuns [len(record.Signals)][]countedRun
	// futureFingerprints has an element for each use that a subject of the time summary loses.
	futureFingerprints []uint64
	blankedResources   []uint32
	// countWrites holds the changed count blocks and time blocks.
	countWrites []frame.Write
}

// NewCountUpdater returns the updater for a patch of f whose pages are loaded into p. Call release afterwards.
func NewCountUpdater(f *segment.File, patch *segment.Patch, p *page.Page) Updater {
	return Updater{file: f, patch: patch, page: p, reader: acquireCountReader(f)}
}

// Release returns the buffers of u to a pool.
func (u *Updater) Release() { u.reader.release() }

// UncountDictionaryEntry records that the patch blanks the entry id of column, which had value. The IDs of a column ascend.
func (u *Updater) UncountDictionaryEntry(column int, id uint32, value []byte) {
	switch column {
	case page.SymbolResource:
		u.blankedResources = append(u.blankedResources, id)
	case page.SymbolScope:
		u.uncountFutureTokens(column, value)
	}
}

// UncountRows records the rows of the loaded page that are not in the sorted retained.
func (u *Updater) UncountRows(retained []uint16) (err error) {
	if u.patch.Header.Counts.Services.Count == 0 {
		return nil
	}
	removed := u.page.ListRemovedRows(retained)
	runs := &u.removedRuns[u.page.Signal-1]
	if *runs, err = u.reader.appendCountedRuns(*runs, u.page, removed); err != nil || !u.patch.Header.Times.HasFutureRow(&u.page.Entry) {
		return err
	}
	return u.uncountFutureResources(removed)
}

// Finish subtracts the removed rows, and blanks each service that has no row left.
// It follows updateDictionary.
func (u *Updater) Finish() error {
	header := u.file.Header()
	if header.Counts.Services.Count == 0 {
		return nil
	}
	var candidates []uint64
	for signalIndex := range u.removedRuns {
		lowered, err := u.subtractRuns(signalIndex)
		if err != nil {
			return err
		}
		for _, total := range lowered {
			if total.Count == 0 {
				candidates = append(candidates, total.Key&groupMask>>statusBits)
			}
		}
	}
	if !header.IsVersion1 {
		if err := cmp.Or(u.lowerTimeSummary(), u.blankResourceServices()); err != nil {
			return err
		}
	}
	slices.SortFunc(u.countWrites, func(first, second frame.Write) int { return cmp.Compare(first.Offset, second.Offset) })
	u.patch.Overwrites = append(u.patch.Overwrites, u.countWrites...)
	return u.blankUnusedServices(encoding.SortDistinct(candidates))
}

// subtractRuns lowers the tables of one signal, and returns its lowered totals.
func (u *Updater) subtractRuns(signalIndex int) ([]celltable.LoweredCell, error) {
	header, runs := u.file.Header(), u.removedRuns[signalIndex]
	if len(runs) == 0 {
		return nil, nil
	}
	index, table := &header.Counts, &header.Times.Tables[signalIndex]
	listCells := func(runs []countedRun, getKey func(countedRun) uint64) []celltable.Cell {
		cells := make([]celltable.Cell, len(runs))
		for position, run := range runs {
			cells[position] = celltable.Cell{Key: getKey(run), Count: run.rowCount}
		}
		return celltable.MergeCells(cells)
	}
	var err error
	if header.IsVersion1 {
		_, err = u.reader.SubtractCells(&u.countWrites, index.BySecond[signalIndex], listCells(runs, func(run countedRun) uint64 { return run.second<<groupBits | uint64(run.group) }), true)
	} else {
		err = u.lowerTimeTable(table, runs)
	}
	if err = cmp.Or(err, u.reader.PreloadTable(index.Totals[signalIndex])); err != nil {
		return nil, err
	}
	totals, err := u.reader.SubtractCells(&u.countWrites, index.Totals[signalIndex], listCells(runs, func(run countedRun) uint64 {
		return getTotalsPart(table, run.second)<<groupBits | uint64(run.group)
	}), true)
	if err != nil || index.ByPage[signalIndex].Count == 0 {
		return totals, err
	}
	canBeRare := map[uint32]bool{}
	for _, total := range totals {
		if uint64(total.PreviousCount) <= getMaxRareRowCount(header) {
			canBeRare[uint32(total.Key&groupMask)] = true
		}
	}
	runs = slices.DeleteFunc(slices.Clone(runs), func(run countedRun) bool { return !canBeRare[run.group] })
	cells := listCells(runs, func(run countedRun) uint64 { return getPageKey(run.group, run.page, header.Pages.Count) })
	if err = u.reader.PrefetchCells(index.ByPage[signalIndex], cells); err == nil {
		_, err = u.reader.SubtractCells(&u.countWrites, index.ByPage[signalIndex], cells, false)
	}
	return totals, err
}

// blankResourceServices sets the service of each of the sorted u.blankedResources to noService.
func (u *Updater) blankResourceServices() error {
	table := u.patch.Header.Times.ResourceServices
	for ids := u.blankedResources; len(ids) > 0; {
		block := ids[0] / resourceServiceBlockSize
		if block >= table.Count {
			return frame.NewCorruptionError("the count index lacks the service of resource %d", ids[0])
		}
		payload, err := u.reader.ReadPayload(table, block, celltable.ProbeChunkBlockCount)
		if err != nil {
			return err
		}
		for payload = slices.Clone(payload); len(ids) > 0 && ids[0]/resourceServiceBlockSize == block; ids = ids[1:] {
			binary.LittleEndian.PutUint16(payload[ids[0]%resourceServiceBlockSize*2:], noService)
		}
		offset := table.GetEntryOffset(block, celltable.BlockBytes)
		u.countWrites = append(u.countWrites, frame.Write{Offset: offset, Data: frame.SealEntry(payload, celltable.BlockBytes, offset)})
	}
	return nil
}

// isServiceUsed reports whether a row of service is left, given that removedCount are removed.
func (u *Updater) isServiceUsed(service uint32, removedCount uint64) (bool, error) {
	for _, signal := range record.Signals {
		rowCount, err := u.reader.sumTotals(signal, service<<statusBits, (service+1)<<statusBits, removedCount)
		if err != nil || rowCount > removedCount {
			return true, err
		}
		removedCount -= rowCount
	}
	return false, nil
}

// blankUnusedServices blanks each of the sorted candidates whose rows are all removed.
func (u *Updater) blankUnusedServices(candidates []uint64) error {
	removedCounts := make([]uint64, len(candidates))
	for _, runs := range u.removedRuns {
		for _, run := range runs {
			if index, isCandidate := slices.BinarySearch(candidates, uint64(run.group>>statusBits)); isCandidate {
				removedCounts[index] += uint64(run.rowCount)
			}
		}
	}
	var unused []uint32
	for index, service := range candidates {
		if isUsed, err := u.isServiceUsed(uint32(service), removedCounts[index]); err != nil {
			return err
		} else if !isUsed {
			unused = append(unused, uint32(service))
		}
	}
	reader, table := u.reader, u.patch.Header.Counts.Services
	for len(unused) > 0 {
		if err := reader.loadServices(); err != nil {
			return err
		}
		var values encoding.StringList
		block := unused[0] / ServiceBlockSize
		for service := block * ServiceBlockSize; len(values.Spans) < ServiceBlockSize; service++ {
			value := reader.services.Get(service)
			if len(unused) > 0 && unused[0] == service {
				value, unused = nil, unused[1:]
			}
			values.Add(value)
		}
		for len(values.Spans) > 0 && values.Spans[len(values.Spans)-1].Length() == 0 {
			values.Spans = values.Spans[:len(values.Spans)-1]
		}
		location, err := u.file.ReadBlockEntry(&reader.BlockReader, table, block)
		if err != nil {
			return err
		}
		u.patch.ReplaceBlock(table, block, location, appendServiceBlock(&reader.Columns, nil, values.Text, values.Spans))
	}
	return nil
}
