package segment

import (
	"math/bits"

	"github.com/torvik/tombline/internal/record"
)

// A tally counts rows by dictionary ID, so that a count builds one record.Row for
// each distinct value of a segment instead of one for each row.

// Tally holds the counts of one goroutine until it moves to another Scan or calls
// Flush. The zero value is ready for use.
type Tally struct {
	scan   *Scan
	counts []uint32
}

// Flush hands the counts of t to their Scan.
func (t *Tally) Flush() {
	if t.scan == nil {
		return
	}
	s := t.scan
	s.tallyMutex.Lock()
	defer s.tallyMutex.Unlock()
	if s.tallied == nil {
		s.tallied = make([]uint32, len(t.counts))
	}
	for id, count := range t.counts {
		s.tallied[id] += count
	}
	t.scan = nil
}

// getTallyColumns returns the symbol column that rows are counted by, or 0 for none.
// isPossible is false if the rows of the selection can differ in another column
// than that one and the attributes.
func (s *Scan) getTallyColumns() (columns Columns, isPossible bool) {
	selection := s.selection
	columns = selection.Columns & AllColumns
	if selection.Status != nil {
		columns &^= ColumnStatus
	}
	if selection.AttributeKeys != nil {
		columns &^= ColumnAttributes
	}
	return columns, selection.OmitTime && selection.OmitPosition && columns&^symbolColumns == 0 && columns&(columns-1) == 0
}

// TallyPage is ReadPage, except that it adds to tally the rows that it can count
// without building them. ForEachTallied reports those.
func (s *Scan) TallyPage(number uint32, buffer *PageBuffer, tally *Tally) ([]record.Row, error) {
	if _, isPossible := s.getTallyColumns(); !isPossible {
		tally = nil
	}
	return s.readPage(number, s.getColumns(), s.selection.AttributeKeys, buffer, tally)
}

// tallyRows returns those of selected that it has not counted. It requires the read lock.
func (s *Scan) tallyRows(p *page, selected []uint16, tally *Tally) ([]uint16, error) {
	columns, _ := s.getTallyColumns()
	if err := s.file.decodePage(p, columns); err != nil {
		return nil, err
	}
	column, idLimit := bits.TrailingZeros16(uint16(columns)), 1
	if columns != 0 {
		idLimit = p.dictionaries[column].getIDLimit()
	}
	if tally.scan != s {
		tally.Flush()
		tally.scan, tally.counts = s, resize(tally.counts, idLimit)
		clear(tally.counts)
	}
	counts, remaining := tally.counts, selected[:0]
	if columns == 0 {
		counts[0] += uint32(len(selected))
		return remaining, nil
	}
	for _, index := range selected {
		if symbol := p.rows[index].symbols[column]; symbol&inlineSymbol == 0 {
			counts[symbol]++
		} else {
			remaining = append(remaining, index)
		}
	}
	return remaining, nil
}

// ForEachTallied calls visit with each distinct row that TallyPage has counted,
// after every Tally is flushed. The row is valid during the call, its slices for
// ever. It may leave out rows that were scrubbed after they were counted.
func (s *Scan) ForEachTallied(visit func(row *record.Row, count uint64) error) error {
	counts, f := s.tallied, s.file
	if counts == nil {
		return nil
	}
	s.tallied = nil
	row := record.Row{Signal: s.selection.Signal}
	if s.selection.Status != nil {
		row.Status = *s.selection.Status
	}
	columns, _ := s.getTallyColumns()
	if columns == 0 {
		return visit(&row, uint64(counts[0]))
	}
	column := bits.TrailingZeros16(uint16(columns))
	field := [symbolColumnCount]*[]byte{symbolResource: &row.Resource, symbolScope: &row.Scope, symbolName: &row.Name}[column]
	visitValue := func(value []byte, count uint32) error {
		if count == 0 || len(value) == 0 {
			return nil
		}
		*field = value
		return visit(&row, uint64(count))
	}
	return f.withSharedLock(func() error {
		if column == symbolResource && s.selection.NeedsOnlyServiceName {
			if err := f.takeServiceCounts(counts, visitValue); err != nil {
				return err
			}
		}
		dictionary := f.getDictionary(column)
		for id, count := range counts {
			if count == 0 {
				continue
			}
			block, err := f.loadDictionaryBlock(dictionary, column, uint32(id/dictionaryBlockSize))
			if err == nil {
				err = visitValue(block.get(uint32(id)), count)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// takeServiceCounts visits one resource of each service with the sum of counts over
// its resource IDs, and sets those counts to 0. It requires the read lock.
func (f *File) takeServiceCounts(counts []uint32, visit func(resource []byte, count uint32) error) error {
	table, err := f.getServiceTable()
	if err != nil {
		return err
	}
	sums := make([]uint32, len(table.names.spans))
	for id, service := range table.indexByID {
		if service != noService {
			sums[service] += counts[id]
			counts[id] = 0
		}
	}
	for service, sum := range sums {
		if err := visit(table.resources.get(uint32(service)), sum); err != nil {
			return err
		}
	}
	return nil
}
