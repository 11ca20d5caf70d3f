package scan

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/index/countindex"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// A tally counts rows by dictionary ID, so that a count builds one record.Row for
// each distinct value of a segment instead of one for each row.

// GroupCounts holds the counts of one goroutine until it moves to another Scan or calls
// Flush. The zero value is ready for use.
type GroupCounts struct {
	scan   *Scan
	counts []uint32
	countindex.ServiceCounts
}

// Flush hands the counts of t to their Scan.
func (t *GroupCounts) Flush() {
	if t.scan == nil {
		return
	}
	total := &t.scan.groupCounts
	total.mutex.Lock()
	defer total.mutex.Unlock()
	if total.counts == nil {
		total.counts = make([]uint32, len(t.counts))
	}
	for id, count := range t.counts {
		total.counts[id] += count
	}
	t.scan = nil
}

// segmentCounts is the result of a tally by resource of all rows of one signal.
type segmentCounts struct {
	// counts is indexed by dictionary ID.
	counts []uint32
	// uncountedPages holds the pages with a row that is not in counts: one whose
	// resource is stored in the page, that may have one of attributeKeys, or that needs fallbackColumns.
	uncountedPages            []uint32
	attributeKeys, nestedKeys []string
	fallbackColumns           page.Columns
}

// scanTally is the state of the tally of one Scan.
type scanTally struct {
	// isCached is set if segmentCounts came from the Cache, and so is complete.
	isCached bool
	// isCacheable is set if segmentCounts will hold the whole file at generation,
	// once no page is left to read.
	isCacheable bool
	generation  uint64

	mutex sync.Mutex
	segmentCounts
	unreadPageCount int
}

// isWholeCount reports whether s groupCounts all rows of its signal, by resource or by nothing.
func (s *Scan) isWholeCount() bool {
	selection, header := s.selection, s.file.Header()
	if columns, isPossible := s.getGroupCountColumns(); !isPossible || columns&^page.ColumnResource != 0 || !selection.CanMatch(header) {
		return false
	}
	summary := &header.Signals[selection.Signal-1]
	return s.subject == nil && s.erased == nil && s.service.match == nil && s.resource.match == nil && s.name.match == nil && len(s.attributes) == 0 &&
		selection.TraceID == nil && selection.Status == nil && selection.MinDuration == 0 && selection.MaxDuration == 0 &&
		selection.OverlapsTime(summary.MinTime, summary.MinTime) && selection.OverlapsTime(summary.MaxTime, summary.MaxTime) && s.coversOffsets()
}

// forEachUncountedPage is ForEachPage if isWholeCount. It takes the counts from the
// header or from the Cache where it can.
func (s *Scan) forEachUncountedPage(visit func(PageSummary), visitEntry func(number uint32, entry *page.Entry)) error {
	f, selection, groupCounts := s.file, s.selection, &s.groupCounts
	return f.WithSharedLock(func() error {
		summary := &f.Header().Signals[selection.Signal-1]
		if selection.Columns == 0 {
			groupCounts.counts = []uint32{uint32(summary.RowCount)}
			return nil
		}
		cached, _ := f.Cache.Services.Get(segment.CacheKey{File: f, Slot: segment.GetSlot(segment.SlotCounts, selection.Signal, 0)}).(*segmentCounts)
		if cached != nil && slices.Equal(cached.attributeKeys, selection.AttributeKeys) &&
			slices.Equal(cached.nestedKeys, selection.NestedKeys) && cached.fallbackColumns == selection.FallbackColumns {
			groupCounts.isCached, groupCounts.counts = true, slices.Clone(cached.counts)
			for _, number := range cached.uncountedPages {
				visit(PageSummary{Number: number, MinTime: summary.MinTime, MaxTime: summary.MaxTime})
			}
			return nil
		}
		groupCounts.isCacheable, groupCounts.generation, groupCounts.attributeKeys = selection.Columns&page.ColumnResource != 0, f.Generation(), selection.AttributeKeys
		return f.ForEachPageEntry(summary.FirstPage, summary.EndPage, func(number uint32, entry *page.Entry) {
			groupCounts.unreadPageCount++
			visitEntry(number, entry)
		})
	})
}

// HasTallied reports whether ForEachPage has left out rows that ForEachTallied reports.
func (s *Scan) HasTallied() bool { return s.groupCounts.counts != nil || s.indexedCount != nil }

// cacheCounts requires the read lock.
func (s *Scan) cacheCounts() {
	f, groupCounts := s.file, &s.groupCounts
	if groupCounts.isCacheable && groupCounts.unreadPageCount == 0 && groupCounts.generation == f.Generation() {
		slices.Sort(groupCounts.uncountedPages)
		cached := &segmentCounts{slices.Clone(groupCounts.counts), groupCounts.uncountedPages, groupCounts.attributeKeys, s.selection.NestedKeys, s.selection.FallbackColumns}
		f.Cache.Services.Replace(segment.CacheKey{File: f, Slot: segment.GetSlot(segment.SlotCounts, s.selection.Signal, 0)}, cached, int64(4*(len(cached.counts)+cap(cached.uncountedPages))+segment.CacheEntryOverheadBytes))
	}
}

// getGroupCountColumns returns the symbol column that rows are counted by, or 0 for none.
// isPossible is false if the rows of the selection can differ in another column
// than that one and the attributes.
func (s *Scan) getGroupCountColumns() (columns page.Columns, isPossible bool) {
	selection := s.selection
	columns = selection.Columns & page.AllColumns
	if selection.Status != nil {
		columns &^= page.ColumnStatus
	}
	if selection.AttributeKeys != nil {
		columns &^= page.ColumnAttributes
	}
	return columns, selection.UsesGroupCounts && selection.OmitTime && selection.OmitPosition && columns&^page.SymbolColumns == 0 && columns&(columns-1) == 0
}

// CountPage is ReadPage, except that it adds to tally the rows that it can count
// without building them. ForEachTallied reports those. Of the others it returns what classifier, which may be nil, states.
func (s *Scan) CountPage(number uint32, buffer *PageBuffer, groupCounts *GroupCounts, classifier *Classifier) ([]record.Row, error) {
	if number&maskedPageBit != 0 {
		if classifier != nil {
			classifier.Classes = classifier.Classes[:0]
		}
		return nil, s.indexedCount.ReadMaskedPage(int(number-maskedPageBit), &buffer.Page, &buffer.Evaluator)
	}
	if _, isPossible := s.getGroupCountColumns(); !isPossible {
		groupCounts = nil
	}
	rows, err := s.readPage(number, s.getColumns(), s.selection.AttributeKeys, buffer, groupCounts, classifier)
	if err == nil && s.groupCounts.isCacheable {
		s.groupCounts.mutex.Lock()
		defer s.groupCounts.mutex.Unlock()
		if s.groupCounts.unreadPageCount--; len(rows) > 0 || classifier != nil && len(classifier.Classes) > 0 {
			s.groupCounts.uncountedPages = append(s.groupCounts.uncountedPages, number)
		}
	}
	return rows, err
}

// tallyRows returns those of selected that it has not counted. It requires the read lock.
func (s *Scan) tallyRows(p *page.Page, selected []uint16, groupCounts *GroupCounts) ([]uint16, error) {
	columns, _ := s.getGroupCountColumns()
	if err := s.file.DecodePage(p, columns); err != nil {
		return nil, err
	}
	column, idLimit := bits.TrailingZeros16(uint16(columns)), 1
	if columns != 0 {
		idLimit = p.Dictionaries[column].GetIDLimit()
	}
	if s.groupCounts.isCached {
		return slices.DeleteFunc(selected, func(index uint16) bool { return p.Rows[index].Symbols[column]&page.InlineSymbol == 0 }), nil
	}
	if groupCounts.scan != s {
		groupCounts.Flush()
		groupCounts.scan, groupCounts.counts = s, encoding.Resize(groupCounts.counts, idLimit)
		clear(groupCounts.counts)
	}
	counts, remaining := groupCounts.counts, selected[:0]
	if columns == 0 {
		counts[0] += uint32(len(selected))
		return remaining, nil
	}
	for _, index := range selected {
		if symbol := p.Rows[index].Symbols[column]; symbol&page.InlineSymbol == 0 {
			counts[symbol]++
		} else {
			remaining = append(remaining, index)
		}
	}
	return remaining, nil
}

// ForEachTallied calls visit with each distinct row that CountPage has counted,
// after every GroupCounts is flushed, and at most once. The row is valid during the call, its slices for
// ever. It may leave out rows that were scrubbed after they were counted. It adds some rows to
// tally instead, whose ForEachService reports them.
func (s *Scan) ForEachTallied(buffer *PageBuffer, groupCounts *GroupCounts, visit func(row *record.Row, count uint64) error) error {
	counts, f := s.groupCounts.counts, s.file
	if s.indexedCount != nil {
		if err := f.WithSharedLock(func() error {
			return s.indexedCount.Report(&buffer.Page, &buffer.Evaluator, &groupCounts.ServiceCounts, visit)
		}); err != nil {
			return err
		}
	}
	if counts == nil {
		return nil
	}
	row := record.Row{Signal: s.selection.Signal}
	if s.selection.Status != nil {
		row.Status = *s.selection.Status
	}
	columns, _ := s.getGroupCountColumns()
	if columns == 0 && counts[0] == 0 {
		return nil
	}
	if columns == 0 {
		return visit(&row, uint64(counts[0]))
	}
	column := bits.TrailingZeros16(uint16(columns))
	field := page.GetSymbolField(&row, column)
	visitValue := func(value []byte, count uint32) error {
		if count == 0 || len(value) == 0 {
			return nil
		}
		*field = value
		return visit(&row, uint64(count))
	}
	return f.WithSharedLock(func() error {
		s.cacheCounts()
		dictionary := f.GetDictionary(column)
		for id, count := range counts {
			if count == 0 {
				continue
			}
			block, err := f.LoadDictionaryBlock(dictionary, column, uint32(id/page.DictionaryBlockSize))
			if err == nil {
				err = visitValue(block.Get(uint32(id)), count)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// TakeServices moves the counts by service of other into t.
func (t *GroupCounts) TakeServices(other *GroupCounts) { t.TakeCounts(&other.ServiceCounts) }
