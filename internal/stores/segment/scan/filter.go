package scan

import (
	"cmp"
	"math"
	"sync"

	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// selectServiceRows sets buffer.selected to the rows that s.serviceByTable, if there is one, retains.
func (s *Scan) selectServiceRows(buffer *PageBuffer) (err error) {
	p := &buffer.Page
	if buffer.selected = page.SelectAll(buffer.selected, p); s.serviceByTable != nil && len(p.Rows) > 0 && !p.Entry.CanHaveAttribute(s.service.overridingKeys) {
		buffer.selected, err = s.serviceByTable.RetainRows(s.file, p, buffer.selected)
	}
	return err
}

// selectRows narrows buffer.selected by each condition, and decodes the column
// of a condition only while a row is left.
func (s *Scan) selectRows(buffer *PageBuffer, resourceFilter *symbolFilter, canHaveNestedKey bool) (selected []uint16, err error) {
	f, p, selection := s.file, &buffer.Page, s.selection
	selected = buffer.selected
	isDecoded := func(column page.Columns) bool {
		if err == nil && len(selected) > 0 {
			err = f.DecodeRows(p, column, selected)
		}
		return err == nil && len(selected) > 0
	}
	retain := func(column page.Columns, test func(r *page.Row) bool) {
		if !isDecoded(column) {
			return
		}
		retained := selected[:0]
		for _, index := range selected {
			if test(&p.Rows[index]) {
				retained = append(retained, index)
			}
		}
		selected = retained
	}
	if selection.TraceID != nil {
		traceID := page.SplitTraceID(selection.TraceID)
		retain(page.ColumnTraceID, func(r *page.Row) bool { return r.TraceID == traceID })
	}
	if selection.TraceDigests != nil && isDecoded(page.ColumnTraceID) {
		selected = p.RetainListedLinks(selected, selection.TraceDigests)
	}
	if selection.Status != nil {
		retain(page.ColumnStatus, func(r *page.Row) bool { return r.Status == *selection.Status })
	}
	for _, filter := range [...]*symbolFilter{&s.service, resourceFilter, &s.name} {
		isApplied := filter == &s.service && s.serviceByTable != nil
		if filter.match != nil && !isApplied && !p.Entry.CanHaveAttribute(filter.overridingKeys) && err == nil {
			selected, err = s.retainBySymbol(p, filter, selected)
		}
	}
	if selection.MinDuration > 0 || selection.MaxDuration > 0 {
		maxDuration := cmp.Or(selection.MaxDuration, math.MaxUint64)
		retain(page.ColumnDuration, func(r *page.Row) bool { return r.Duration >= selection.MinDuration && r.Duration <= maxDuration })
	}
	if p.Entry.MinTime < selection.StartTime || selection.EndTime != 0 && p.Entry.MaxTime >= selection.EndTime {
		retain(page.ColumnTime, func(r *page.Row) bool { return selection.OverlapsTime(r.Time, r.Time) })
	}
	for index := range s.attributes {
		if filter := &s.attributes[index]; (!filter.IsNested || !canHaveNestedKey) && isDecoded(0) {
			selected, err = s.retainByHint(buffer, filter, selected)
		}
	}
	if textStart := len(p.Text); selection.FindInBodies != nil && len(selected) > page.MaxSparseRowCount && isDecoded(page.ColumnBody) {
		selected = retainByBody(buffer, selection.FindInBodies, textStart, selected)
	}
	if s.indexedCount != nil {
		retain(page.ColumnTime, func(r *page.Row) bool { return !s.indexedCount.CoversTime(r.Time) })
	}
	contentRowCount := len(selected)
	if offsets := selection.GetOffsets(); !s.coversOffsets() {
		byPartition := selection.PartitionOffsets
		retain(page.ColumnPosition, func(r *page.Row) bool {
			return offsets.Contains(r.Offset) && (byPartition == nil || int(r.Partition) < len(byPartition) && byPartition[r.Partition].Contains(r.Offset))
		})
	}
	if s.subject != nil && isDecoded(0) {
		selected, err = match.FilterRows(f, &buffer.Evaluator, p, selected, s.subject, true)
	}
	if s.erased != nil && isDecoded(0) {
		selected, err = match.FilterRows(f, &buffer.Evaluator, p, selected, s.erased, false)
	}
	if s.distinct != nil && len(selected) < contentRowCount {
		s.distinct.hasOmittedRow.Store(true)
	}
	return selected, err
}

// symbolFilter evaluates match once for each dictionary ID of a symbol column.
type symbolFilter struct {
	column int
	match  func(value []byte) bool
	// overridingKeys disable the filter for a page with such a record attribute.
	overridingKeys page.KeySet
	allocate       sync.Once
	results        encoding.ResultSet
	uniformity
}

// getResult returns that of the dictionary entry value as the bits of an encoding.ResultSet.
func (filter *symbolFilter) getResult(value []byte) uint64 {
	if filter.match(value) {
		return encoding.ResultKnown | encoding.ResultMatch
	}
	return encoding.ResultKnown
}

// retainBySymbol returns those of selected that filter accepts. It requires the read lock.
func (s *Scan) retainBySymbol(p *page.Page, filter *symbolFilter, selected []uint16) ([]uint16, error) {
	if len(selected) == 0 {
		return selected, nil
	}
	if result := filter.findCommonResult(s.file, p, filter.column, len(selected), filter.getResult); result&encoding.ResultMatch != 0 {
		return selected, nil
	} else if result != 0 {
		return selected[:0], nil
	}
	idLimit := uint64(s.file.Header().Dictionaries[filter.column].Count) * page.DictionaryBlockSize
	filter.allocate.Do(func() { filter.results = encoding.NewResultSet(int(idLimit)) })
	// If every result is known, the rows need not be decoded.
	if ids := p.ReadSymbolIDs(filter.column); ids != nil {
		results, knownCount, retainedCount := filter.results, 0, 0
		for _, index := range selected {
			id := ids[index]
			if id >= idLimit {
				break
			}
			result := results.Get(uint32(id))
			if result == 0 {
				break
			}
			selected[retainedCount], knownCount = index, knownCount+1
			retainedCount += int(result / encoding.ResultMatch)
		}
		if selected = append(selected[:retainedCount], selected[knownCount:]...); retainedCount == len(selected) {
			return selected, nil
		}
	}
	if err := s.file.DecodeRows(p, 1<<filter.column, selected); err != nil {
		return nil, err
	}
	return filter.retainRows(p, selected), nil
}

// retainRows is retainBySymbol for decoded rows. It sets no result for ID 0.
func (filter *symbolFilter) retainRows(p *page.Page, selected []uint16) []uint16 {
	column := filter.column
	retained := selected[:0]
	for _, index := range selected {
		symbol := p.Rows[index].Symbols[column]
		var isMatch bool
		if symbol&page.InlineSymbol != 0 {
			isMatch = filter.match(p.GetSymbol(column, symbol))
		} else if result := filter.results.Get(symbol); result != 0 {
			isMatch = result&encoding.ResultMatch != 0
		} else {
			isMatch = filter.match(p.GetSymbol(column, symbol))
			filter.results.Set(symbol, isMatch)
		}
		if isMatch {
			retained = append(retained, index)
		}
	}
	return retained
}

// SelectPageRows loads both frames of a page into buffer.Page, and returns the indexes of its selected rows
// without building them. It requires the read lock, and a selection without ServiceNames.
func (s *Scan) SelectPageRows(number uint32, buffer *PageBuffer) ([]uint16, error) {
	if err := s.file.LoadPage(&buffer.Page, number, page.EveryColumn); err != nil {
		return nil, err
	}
	buffer.selected = page.SelectAll(buffer.selected, &buffer.Page)
	return s.selectRows(buffer, &s.resource, true)
}
