package scan

import (
	"sync/atomic"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/index/countindex"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// Scan reads the selected rows of one File. It is safe for concurrent use.
type Scan struct {
	attributes   []attributeFilter
	symbolHashes [page.SymbolColumnCount]symbolHashes
	// distinct is nil without Selection.DistinctKey.
	distinct        *distinctScan
	file            *segment.File
	selection       *Selection
	subject, erased *match.FilePredicate

	service, resource, onlyResource, name, fallback symbolFilter
	nested                                          nestedKeySet
	nameClasses                                     nameClasses
	attributeKeys                                   page.KeySet
	// serviceByTable, once ForEachPage has set it, replaces service.match.
	serviceByTable *countindex.ServiceFilter

	// indexedPages, once ForEachPage has set hasIndexedPages, holds the pages that the index lists for subject.
	indexedPages    []uint32
	hasIndexedPages bool
	usedPageTimes   bool

	// listedCount pages, from firstListed to lastListed, have passed the tests of their entries.
	listedCount, firstListed, lastListed uint32
	prefetchedEnd                        atomic.Int64

	groupCounts scanTally
	// indexedCount is set by ForEachPage if the count index answers a part of the scan.
	indexedCount *countindex.Count
}

// New returns a scan of the rows of selection that subject matches and erased
// does not. Either may be nil. subject takes the place of selection.Subject.
func New(f *segment.File, selection *Selection, subject, erased *match.Predicate) *Scan {
	selection = selection.resolveServiceLabel(f.Header())
	s := &Scan{file: f, selection: selection, subject: match.BindPredicate(subject), erased: match.BindPredicate(erased)}
	s.service.column, s.resource.column, s.name.column = page.SymbolResource, page.SymbolResource, page.SymbolName
	s.resource.match, s.name.match = selection.MatchResource, selection.MatchName
	s.resource.overridingKeys, s.attributeKeys = page.NewKeySet(selection.ResourceHintKeys...), page.NewKeySet(selection.AttributeKeys...)
	s.attributes = newAttributeFilters(selection.AttributeHints)
	s.fallback.column, s.fallback.match = page.SymbolResource, selection.NeedsFallback
	if len(selection.NestedKeys) > 0 {
		s.nested.setKeys(selection.Signal, selection.NestedKeys)
		s.onlyResource.column, s.onlyResource.match, s.onlyResource.overridingKeys = page.SymbolResource, selection.MatchOnlyResource, s.resource.overridingKeys
	}
	if len(selection.ServiceNames) > 0 {
		s.service.overridingKeys = page.NewKeySet(page.ServiceNameKey)
		s.service.match = func(resource []byte) bool { return countindex.HasServiceName(resource, selection.ServiceNames) }
	}
	return s
}

// coversOffsets reports whether the selection has every offset of the file.
func (s *Scan) coversOffsets() bool {
	offsets, stored := s.selection.GetOffsets(), s.file.Header().Offsets
	return offsets.After <= stored.After && offsets.Through >= stored.Through && s.selection.PartitionOffsets == nil
}

// PageBuffer holds decoded rows. The zero value is ready for use.
type PageBuffer struct {
	Page                   page.Page
	Evaluator              match.Evaluator
	selected, fallbackRows []uint16
	rows                   []record.Row
	// columns holds the fields of rows that may not be zero.
	columns page.Columns
	arena   []byte
	entries segment.EntryWindow
	// valueResults holds what a hint or a Classifier has found in the strings of Page.
	valueResults []uint64
}

// ReadPage returns the selected rows of a page, valid until the next use of buffer.
func (s *Scan) ReadPage(number uint32, buffer *PageBuffer) ([]record.Row, error) {
	return s.readPage(number, s.getColumns(), s.selection.AttributeKeys, buffer, nil, nil)
}

func (s *Scan) getColumns() page.Columns {
	columns := s.selection.Columns & (page.AllColumns | page.ColumnOwners)
	if !s.selection.OmitTime {
		columns |= page.ColumnTime
	}
	if !s.selection.OmitPosition {
		columns |= page.ColumnPosition
	}
	return columns
}

// getEagerColumns returns those of columns that most pages will be asked for. The detail
// frame is otherwise read on demand.
func (s *Scan) getEagerColumns(columns page.Columns, attributeKeys []string) page.Columns {
	switch {
	case s.listsPagesByService() && attributeKeys == nil:
	case s.service.match != nil || s.resource.match != nil || s.name.match != nil:
		return 0
	case attributeKeys != nil:
		return columns &^ page.ColumnAttributes
	}
	return columns
}

// sequentialPrefetchBytes follow the page in a prefetch of a sequential scan. The kernel limits a request to 128 KiB by default.
const sequentialPrefetchBytes = 96 << 10

// isSequential reports whether s reads, in their order, most of the pages between its first and its last.
func (s *Scan) isSequential() bool {
	const minPageCount = 64
	return s.selection.UsesGroupCounts && s.listedCount >= minPageCount && 3*s.listedCount >= 2*(s.lastListed-s.firstListed)
}

// PrefetchPage starts to read page from the disk, unless it is in the page cache.
func (s *Scan) PrefetchPage(page PageSummary) {
	start, end := page.offset, page.offset+int64(page.length)
	if s.isSequential() && page.length > 0 {
		// One request to the kernel covers the next pages too.
		if prefetchedEnd := s.prefetchedEnd.Load(); end <= prefetchedEnd && start >= prefetchedEnd-2*sequentialPrefetchBytes {
			return
		}
		end += sequentialPrefetchBytes
		s.prefetchedEnd.Store(end)
	}
	if page.length > 0 && !s.canSkipPage(page.Number) && s.needsPage(page.Number) {
		// ReadPage reports any error.
		_ = s.file.WithSharedLock(func() error {
			s.file.Frames.Prefetch(start, end-start)
			return nil
		})
	}
}

// ReadFullPage is ReadPage with all columns and all attributes.
func (s *Scan) ReadFullPage(number uint32, buffer *PageBuffer) ([]record.Row, error) {
	return s.readPage(number, page.RowColumns, nil, buffer, nil, nil)
}

// readPage counts rows in tally instead of returning them, unless tally is nil. classifier may be nil too.
func (s *Scan) readPage(number uint32, columns page.Columns, attributeKeys []string, buffer *PageBuffer, groupCounts *GroupCounts, classifier *Classifier) ([]record.Row, error) {
	if classifier != nil {
		classifier.Classes = classifier.Classes[:0]
	}
	if s.canSkipPage(number) {
		return nil, nil
	}
	if err := s.file.LockShared(); err != nil {
		return nil, err
	}
	defer s.file.UnlockShared()
	p := &buffer.Page
	if err := s.file.LoadNearbyPage(p, &buffer.entries, number, s.getEagerColumns(columns, attributeKeys)); err != nil {
		return nil, err
	}
	if err := s.selectServiceRows(buffer); err != nil || len(buffer.selected) == 0 {
		return nil, err
	}
	canHaveNestedKey, err := s.canHaveNestedKey(buffer)
	if err != nil {
		return nil, err
	}
	resourceFilter := &s.resource
	if !canHaveNestedKey && s.onlyResource.match != nil && !p.Entry.CanHaveAttribute(s.nested.attributeKeys) {
		resourceFilter = &s.onlyResource
	}
	selected, err := s.selectRows(buffer, resourceFilter, canHaveNestedKey)
	if err != nil || len(selected) == 0 {
		return nil, err
	}
	if attributeKeys != nil && !p.Entry.CanHaveAttribute(s.attributeKeys) {
		columns &^= page.ColumnAttributes
	}
	if s.fallback.match != nil && canHaveNestedKey {
		if buffer.fallbackRows, err = s.retainBySymbol(p, &s.fallback, append(buffer.fallbackRows[:0], selected...)); err != nil {
			return nil, err
		} else if len(buffer.fallbackRows) > 0 {
			columns, groupCounts, classifier = columns|s.selection.FallbackColumns, nil, nil
		}
	}
	if groupCounts != nil && columns&page.ColumnAttributes == 0 {
		if selected, err = s.tallyRows(p, selected, groupCounts); err != nil || len(selected) == 0 {
			return nil, err
		}
	}
	if projection := s.selection.Projection; classifier != nil && projection != nil && projection.canClassify(columns) {
		if selected, err = s.classifyRows(buffer, classifier, columns, selected); err != nil || len(selected) == 0 {
			return nil, err
		}
	}
	if err := s.file.DecodeSelectedRows(p, columns, selected); err != nil {
		return nil, err
	}
	if buffer.columns&^columns != 0 {
		clear(buffer.rows[:cap(buffer.rows)])
	}
	buffer.rows, buffer.columns, buffer.arena = encoding.Resize(buffer.rows, len(selected)), columns, buffer.arena[:0]
	for index, rowIndex := range selected {
		buffer.arena = p.FillRow(&buffer.rows[index], &p.Rows[rowIndex], columns, attributeKeys, buffer.arena)
	}
	return buffer.rows, nil
}

// DropIfOversized frees the memory of b, and with it the rows that it holds, if a large record has made it grow.
func (b *PageBuffer) DropIfOversized() {
	if b.Page.IsOversized() || cap(b.Page.Frames)+cap(b.arena) > page.MaxRetainedBytes {
		*b = PageBuffer{}
	}
}
