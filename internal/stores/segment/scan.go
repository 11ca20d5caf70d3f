package segment

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/torvik/tombline/internal/records/record"
)

// stringValueTag starts a canonical AnyValue that is a string.
const stringValueTag = 1<<3 | 2

// Selection states which rows and fields a scan needs.
type Selection struct {
	Signal record.Signal
	// Offsets restricts the rows to a range; Through 0 is unbounded.
	Offsets Range
	// PartitionOffsets, unless nil, restricts the rows of each Position.Partition to a range, and
	// selects none of a partition beyond it. A count then has to read the pages.
	PartitionOffsets []Range
	// StartTime and EndTime restrict Row.Time to [StartTime, EndTime); EndTime 0 is unbounded.
	StartTime, EndTime uint64
	// PageTimes, unless nil, lets ForEachPage omit the pages without a selected row in it, and
	// a PageSummary bound only the rows in it. ReadPage ignores it.
	PageTimes *TimeRange
	TraceID   *[16]byte
	// TraceDigests, unless nil, is sorted, and restricts a scan of link rows to these traces.
	// A digest whose second half is zero selects every trace with its hash.
	TraceDigests []record.TraceDigest
	Subject      *record.SubjectDigest
	// SubjectKey, unless empty, is the subject key that Subject is digested under.
	SubjectKey string
	// Columns holds the fields to decode; the others are zero.
	Columns Columns
	// FallbackColumns holds further fields to decode for each row whose Resource
	// NeedsFallback accepts. That runs about once for each distinct value, from any goroutine.
	FallbackColumns Columns
	NeedsFallback   func(resource []byte) bool
	// NestedKeys, unless empty, lists the only keys needed in FallbackColumns, for the
	// outermost attribute lists of Row.Scope, Row.Body and Row.Rest.
	NestedKeys []string
	// OmitTime and OmitPosition leave Row.Time and Row.Position zero in ReadPage.
	OmitTime, OmitPosition bool
	// AttributeKeys lists the only keys needed in Row.Attributes; nil is all.
	AttributeKeys []string
	// UsesTally states that every page is read with TallyPage, and the remaining rows
	// with ForEachTallied. ForEachPage may then leave out rows that are counted already.
	UsesTally bool
	// NeedsOnlyServiceName lets ForEachTallied report a row with another resource
	// that has the same service.name.
	NeedsOnlyServiceName bool
	// UsesServiceLabel states that NeedsOnlyServiceName and ServiceNames may refer to the ServiceLabel, or
	// to the text of a service.name of any type. A data point with that label is then never omitted for ServiceNames.
	UsesServiceLabel bool
	// StepSeconds, unless 0, lets ForEachTallied report a row with another time of its
	// bucket. Buckets start at StepPhaseSeconds, which is lower, plus a multiple of it.
	StepSeconds, StepPhaseSeconds uint64

	// The fields below are hints: a scan may omit the rows that fail one.

	// ServiceNames, unless empty, includes the service.name of the resource; "" stands for an
	// absent one too. A row with a record attribute of that name is never omitted for it.
	ServiceNames []string
	// MatchResource and MatchName, unless nil, are predicates on Row.Resource and
	// Row.Name. They run about once for each distinct value, from any goroutine.
	MatchResource, MatchName func(value []byte) bool
	// MatchOnlyResource, unless nil, is a stricter MatchResource for the rows that have
	// none of NestedKeys outside their resource.
	MatchOnlyResource func(resource []byte) bool
	// ResourceHintKeys lists the attributes that MatchResource tests. A row with a
	// record attribute of one of these keys is never omitted for MatchResource.
	ResourceHintKeys []string
	// BodyText, unless empty, occurs in Row.Body if that is a string.
	BodyText []byte
	// Status, unless nil, equals Row.Status.
	Status *int32
	// MinDuration and MaxDuration bound Row.Duration, inclusive; MaxDuration 0 is unbounded.
	MinDuration, MaxDuration uint64
}

// GetOffsets returns Offsets with an explicit upper bound.
func (s *Selection) GetOffsets() Range {
	if s.Offsets.Through == 0 {
		return Range{After: s.Offsets.After, Through: math.MaxUint64}
	}
	return s.Offsets
}

// getTimes returns the selected times. An EndTime of 0 wraps around to the highest time.
func (s *Selection) getTimes() TimeRange { return TimeRange{s.StartTime, s.EndTime - 1} }

// overlapsTime reports whether a time in [minTime, maxTime] can be selected.
func (s *Selection) overlapsTime(minTime, maxTime uint64) bool {
	return maxTime >= s.StartTime && (s.EndTime == 0 || minTime < s.EndTime)
}

// CanMatch reports whether the segment with header can hold a selected row.
func (s *Selection) CanMatch(header *Header) bool {
	if !isValidSignal(s.Signal) {
		return false
	}
	summary, times := &header.Signals[s.Signal-1], s.getTimes()
	return summary.RowCount > 0 && s.GetOffsets().Overlaps(header.Offsets) && (times == allTimes || !header.narrowTimes(s.Signal, times).IsEmpty())
}

// PageSummary describes one page.
type PageSummary struct {
	// MinTime and MaxTime bound the times of the rows that pass the hints, inclusive.
	MinTime, MaxTime uint64
	// offset and length locate the bytes that reading the page starts with. length is 0 if they are unknown.
	offset int64
	length uint32
	Number uint32
}

// Scan reads the selected rows of one File. It is safe for concurrent use.
type Scan struct {
	file            *File
	selection       *Selection
	subject, erased *filePredicate

	service, resource, onlyResource, name, fallback symbolFilter
	nested                                          nestedKeySet
	attributeKeys                                   keySet
	// serviceByTable, once ForEachPage has set it, replaces service.match.
	serviceByTable *serviceFilter

	// indexedPages, once ForEachPage has set hasIndexedPages, holds the pages that the index lists for subject.
	indexedPages    []uint32
	hasIndexedPages bool
	usedPageTimes   bool

	tally scanTally
	// indexed is set by ForEachPage if the count index answers a part of the scan.
	indexed *indexedCount
}

// NewScan returns a scan of the rows of selection that subject matches and erased
// does not. Either may be nil. subject takes the place of selection.Subject.
func (f *File) NewScan(selection *Selection, subject, erased *Predicate) *Scan {
	selection = selection.resolveServiceLabel(f.Header())
	s := &Scan{file: f, selection: selection, subject: bindPredicate(subject), erased: bindPredicate(erased)}
	s.service.column, s.resource.column, s.name.column = symbolResource, symbolResource, symbolName
	s.resource.match, s.name.match = selection.MatchResource, selection.MatchName
	s.resource.overridingKeys, s.attributeKeys = newKeySet(selection.ResourceHintKeys...), newKeySet(selection.AttributeKeys...)
	s.fallback.column, s.fallback.match = symbolResource, selection.NeedsFallback
	if len(selection.NestedKeys) > 0 {
		s.nested.setKeys(selection.Signal, selection.NestedKeys)
		s.onlyResource.column, s.onlyResource.match, s.onlyResource.overridingKeys = symbolResource, selection.MatchOnlyResource, s.resource.overridingKeys
	}
	if len(selection.ServiceNames) > 0 {
		s.service.overridingKeys = newKeySet(serviceNameKey)
		s.service.match = func(resource []byte) bool { return hasServiceName(resource, selection.ServiceNames) }
	}
	return s
}

// coversOffsets reports whether the selection has every offset of the file.
func (s *Scan) coversOffsets() bool {
	offsets, stored := s.selection.GetOffsets(), s.file.Header().Offsets
	return offsets.After <= stored.After && offsets.Through >= stored.Through && s.selection.PartitionOffsets == nil
}

// pageVisitor passes on the pages whose entries admit a selected row.
type pageVisitor struct {
	selection   *Selection
	readsDetail bool
	// detailKeys adds to readsDetail the pages that can have one of these attributes.
	detailKeys keySet
	visit      func(PageSummary)
}

func (v pageVisitor) visitEntry(number uint32, entry *pageEntry) {
	v.visitEntryWithin(number, entry, allTimes)
}

// visitEntryWithin is visitEntry for a page whose selected rows are within times.
func (v pageVisitor) visitEntryWithin(number uint32, entry *pageEntry, times TimeRange) {
	selection := v.selection
	if entry.signal != selection.Signal || entry.maxDuration < selection.MinDuration || selection.Status != nil && entry.flags&getStatusFlag(*selection.Status) == 0 {
		return
	}
	length := entry.summaryLength
	if v.readsDetail || entry.canHaveAttribute(v.detailKeys) {
		length = entry.length
	}
	times = times.intersect(selection.getTimes())
	if maxTime, isPossible := entry.narrowMaxTime(times.MinTime, times.MaxTime); isPossible {
		v.visit(PageSummary{Number: number, MinTime: max(entry.minTime, times.MinTime), MaxTime: maxTime, offset: entry.offset, length: length})
	}
}

// ForEachPage visits the pages that can hold a selected row, in storage order. It
// must not run at the same time as another method of s.
func (s *Scan) ForEachPage(visit func(PageSummary)) error {
	f, selection := s.file, s.selection
	isTraceLookup := selection.TraceID != nil && *selection.TraceID != [16]byte{} || selection.TraceDigests != nil
	if len(selection.ServiceNames) > 0 && selection.Signal != record.Links && s.subject == nil && !isTraceLookup {
		s.serviceByTable = &serviceFilter{names: selection.ServiceNames}
	}
	visitor := pageVisitor{selection: selection, readsDetail: s.getEagerColumns(s.getColumns(), selection.AttributeKeys)&detailColumns != 0, visit: visit}
	if s.listsPagesByService() {
		// A search fetches most of these pages. Reading a detail frame on demand would start the readahead of the kernel.
		visitor.readsDetail, visitor.detailKeys = visitor.readsDetail || !selection.UsesTally, s.attributeKeys
	}
	if selection.Signal != record.Links && s.canUseCountIndex() {
		if err := f.withSharedLock(func() error { return s.planIndexedCount(visitor) }); err != nil || s.indexed != nil {
			return err
		}
	}
	if s.isWholeCount() {
		return s.forEachUncountedPage(visit, visitor.visitEntry)
	}
	return f.withSharedLock(func() error {
		header, times := f.Header(), selection.getTimes()
		if selection.PageTimes != nil {
			times = times.intersect(*selection.PageTimes)
		}
		switch {
		case !selection.CanMatch(header):
			return nil
		case isTraceLookup:
			return s.forEachTracePage(visitor)
		case s.subject != nil:
			return s.forEachSubjectPage(visitor)
		case len(selection.ServiceNames) > 0 && selection.Signal != record.Links && header.Counts.Services.Count > 0, header.isSelectiveRange(selection.Signal, times):
			return s.forEachCountedPage([]secondRange{times.getSeconds()}, visitor)
		}
		summary := &header.Signals[selection.Signal-1]
		return f.forEachPageEntry(summary.FirstPage, summary.EndPage, visitor.visitEntry)
	})
}

// UsedPageTimes reports whether ForEachPage may have omitted a page for Selection.PageTimes.
func (s *Scan) UsedPageTimes() bool { return s.usedPageTimes }

func (s *Scan) forEachSubjectPage(visitor pageVisitor) (err error) {
	f, subject := s.file, s.subject
	if s.hasIndexedPages = subject.Change != nil && subject.Candidates == ListedSubjects; s.hasIndexedPages {
		if s.indexedPages, err = f.findIndexedPages(subject); err != nil {
			return err
		}
	}
	return f.forEachCandidatePage(subject, visitor.visitEntry)
}

// canSkipPage reports whether a page was listed only for a rule change, and has since been found unaffected.
func (s *Scan) canSkipPage(number uint32) bool {
	_, isIndexed := slices.BinarySearch(s.indexedPages, number)
	return s.hasIndexedPages && !isIndexed && !s.subject.Change.canAffect(number)
}

// PageBuffer holds decoded rows. The zero value is ready for use.
type PageBuffer struct {
	page                   page
	evaluator              predicateEvaluator
	selected, fallbackRows []uint16
	rows                   []record.Row
	// columns holds the fields of rows that may not be zero.
	columns Columns
	arena   []byte
}

// ReadPage returns the selected rows of a page, valid until the next use of buffer.
func (s *Scan) ReadPage(number uint32, buffer *PageBuffer) ([]record.Row, error) {
	return s.readPage(number, s.getColumns(), s.selection.AttributeKeys, buffer, nil)
}

func (s *Scan) getColumns() Columns {
	columns := s.selection.Columns & (AllColumns | ColumnOwners)
	if !s.selection.OmitTime {
		columns |= columnTime
	}
	if !s.selection.OmitPosition {
		columns |= columnPosition
	}
	return columns
}

// listsPagesByService reports whether each page that ForEachPage visits is likely to have a row of a selected service.
func (s *Scan) listsPagesByService() bool {
	return s.serviceByTable != nil && s.file.Header().Times.ResourceServices.Count > 0
}

// getEagerColumns returns those of columns that most pages will be asked for. The detail
// frame is otherwise read on demand.
func (s *Scan) getEagerColumns(columns Columns, attributeKeys []string) Columns {
	switch {
	case s.listsPagesByService() && attributeKeys == nil:
	case s.service.match != nil || s.resource.match != nil || s.name.match != nil:
		return 0
	case attributeKeys != nil:
		return columns &^ ColumnAttributes
	}
	return columns
}

// PrefetchPage starts to read page from the disk, unless it is in the page cache.
func (s *Scan) PrefetchPage(page PageSummary) {
	if page.length > 0 && !s.canSkipPage(page.Number) {
		// ReadPage reports any error.
		_ = s.file.withSharedLock(func() error { return s.file.file.Prefetch(page.offset, int64(page.length)) })
	}
}

// ReadFullPage is ReadPage with all columns and all attributes.
func (s *Scan) ReadFullPage(number uint32, buffer *PageBuffer) ([]record.Row, error) {
	return s.readPage(number, rowColumns, nil, buffer, nil)
}

// readPage counts rows in tally instead of returning them, unless tally is nil.
func (s *Scan) readPage(number uint32, columns Columns, attributeKeys []string, buffer *PageBuffer, tally *Tally) ([]record.Row, error) {
	if s.canSkipPage(number) {
		return nil, nil
	}
	if err := s.file.lockShared(); err != nil {
		return nil, err
	}
	defer s.file.unlockShared()
	p := &buffer.page
	if err := s.file.loadPage(p, number, s.getEagerColumns(columns, attributeKeys)); err != nil {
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
	if !canHaveNestedKey && s.onlyResource.match != nil && !p.entry.canHaveAttribute(s.nested.attributeKeys) {
		resourceFilter = &s.onlyResource
	}
	selected, err := s.selectRows(buffer, resourceFilter)
	if err != nil || len(selected) == 0 {
		return nil, err
	}
	if attributeKeys != nil && !p.entry.canHaveAttribute(s.attributeKeys) {
		columns &^= ColumnAttributes
	}
	if s.fallback.match != nil && canHaveNestedKey {
		if err := s.file.decodeRows(p, ColumnResource, selected); err != nil {
			return nil, err
		}
		if buffer.fallbackRows = s.fallback.retainRows(p, append(buffer.fallbackRows[:0], selected...)); len(buffer.fallbackRows) > 0 {
			columns, tally = columns|s.selection.FallbackColumns, nil
		}
	}
	if tally != nil && columns&ColumnAttributes == 0 {
		if selected, err = s.tallyRows(p, selected, tally); err != nil || len(selected) == 0 {
			return nil, err
		}
	}
	if err := s.file.decodeSelectedRows(p, columns, selected); err != nil {
		return nil, err
	}
	if buffer.columns&^columns != 0 {
		clear(buffer.rows[:cap(buffer.rows)])
	}
	buffer.rows, buffer.columns, buffer.arena = resize(buffer.rows, len(selected)), columns, buffer.arena[:0]
	for index, rowIndex := range selected {
		buffer.arena = p.fillRow(&buffer.rows[index], &p.rows[rowIndex], columns, attributeKeys, buffer.arena)
	}
	return buffer.rows, nil
}

// selectServiceRows sets buffer.selected to the rows that s.serviceByTable, if there is one, retains.
func (s *Scan) selectServiceRows(buffer *PageBuffer) (err error) {
	p := &buffer.page
	if buffer.selected = selectAll(buffer.selected, p); s.serviceByTable != nil && len(p.rows) > 0 && !p.entry.canHaveAttribute(s.service.overridingKeys) {
		buffer.selected, err = s.serviceByTable.retainRows(s.file, p, buffer.selected)
	}
	return err
}

// selectRows narrows buffer.selected by each condition, and decodes the column
// of a condition only while a row is left.
func (s *Scan) selectRows(buffer *PageBuffer, resourceFilter *symbolFilter) (selected []uint16, err error) {
	f, p, selection := s.file, &buffer.page, s.selection
	selected = buffer.selected
	isDecoded := func(column Columns) bool {
		if err == nil && len(selected) > 0 {
			err = f.decodeRows(p, column, selected)
		}
		return err == nil && len(selected) > 0
	}
	retain := func(column Columns, test func(r *row) bool) {
		if !isDecoded(column) {
			return
		}
		retained := selected[:0]
		for _, index := range selected {
			if test(&p.rows[index]) {
				retained = append(retained, index)
			}
		}
		selected = retained
	}
	if selection.TraceID != nil {
		traceID := splitTraceID(selection.TraceID)
		retain(ColumnTraceID, func(r *row) bool { return r.traceID == traceID })
	}
	if selection.TraceDigests != nil && isDecoded(ColumnTraceID) {
		selected = p.retainListedLinks(selected, selection.TraceDigests)
	}
	if selection.Status != nil {
		retain(ColumnStatus, func(r *row) bool { return r.status == *selection.Status })
	}
	for _, filter := range [...]*symbolFilter{&s.service, resourceFilter, &s.name} {
		isApplied := filter == &s.service && s.serviceByTable != nil
		if filter.match != nil && !isApplied && !p.entry.canHaveAttribute(filter.overridingKeys) && isDecoded(1<<filter.column) {
			selected = filter.retainRows(p, selected)
		}
	}
	if selection.MinDuration > 0 || selection.MaxDuration > 0 {
		maxDuration := cmp.Or(selection.MaxDuration, math.MaxUint64)
		retain(ColumnDuration, func(r *row) bool { return r.duration >= selection.MinDuration && r.duration <= maxDuration })
	}
	if len(selection.BodyText) > 0 && isDecoded(ColumnBody) {
		// One search of the text of the page is far cheaper than one for each row.
		hasText := bytes.Contains(p.text, selection.BodyText)
		retain(ColumnBody, func(r *row) bool {
			body := p.getText(r.body)
			return len(body) == 0 || body[0] != stringValueTag || hasText && bytes.Contains(body, selection.BodyText)
		})
	}
	if p.entry.minTime < selection.StartTime || selection.EndTime != 0 && p.entry.maxTime >= selection.EndTime {
		retain(columnTime, func(r *row) bool { return selection.overlapsTime(r.time, r.time) })
	}
	if s.indexed != nil {
		retain(columnTime, func(r *row) bool { return !s.indexed.seconds.contains(r.time / nanosecondsPerSecond) })
	}
	if offsets := selection.GetOffsets(); !s.coversOffsets() {
		byPartition := selection.PartitionOffsets
		retain(columnPosition, func(r *row) bool {
			return offsets.Contains(r.offset) && (byPartition == nil || int(r.partition) < len(byPartition) && byPartition[r.partition].Contains(r.offset))
		})
	}
	if s.subject != nil && isDecoded(0) {
		selected, err = f.filterRows(&buffer.evaluator, p, selected, s.subject, true)
	}
	if s.erased != nil && isDecoded(0) {
		selected, err = f.filterRows(&buffer.evaluator, p, selected, s.erased, false)
	}
	return selected, err
}

// symbolFilter evaluates match once for each dictionary ID of a symbol column.
type symbolFilter struct {
	column int
	match  func(value []byte) bool
	// overridingKeys disable the filter for a page with such a record attribute.
	overridingKeys keySet
	allocate       sync.Once
	results        resultSet
}

func (filter *symbolFilter) retainRows(p *page, selected []uint16) []uint16 {
	column := filter.column
	filter.allocate.Do(func() { filter.results = newResultSet(p.dictionaries[column].getIDLimit()) })
	retained := selected[:0]
	for _, index := range selected {
		symbol := p.rows[index].symbols[column]
		var isMatch bool
		if symbol&inlineSymbol != 0 {
			isMatch = filter.match(p.getSymbol(column, symbol))
		} else if result := filter.results.get(symbol); result != 0 {
			isMatch = result&resultMatch != 0
		} else {
			isMatch = filter.match(p.getSymbol(column, symbol))
			filter.results.set(symbol, isMatch)
		}
		if isMatch {
			retained = append(retained, index)
		}
	}
	return retained
}

// ForEachRow calls visit for each row and link row, with all columns and Owners, until visit returns an error.
// The row is valid during the call. visit may use row.Subjects as a buffer.
func (f *File) ForEachRow(visit func(row *record.Row) error) error {
	var p page
	var decoded record.Row
	var arena []byte
	var selected []uint16
	for number := range f.Header().Pages.Count {
		err := f.withSharedLock(func() error {
			if err := f.loadPage(&p, number, everyColumn); err != nil {
				return err
			}
			selected = selectAll(selected, &p)
			return f.decodeRows(&p, rowColumns, selected)
		})
		for index := 0; err == nil && index < len(p.rows); index++ {
			arena = p.fillRow(&decoded, &p.rows[index], rowColumns, nil, arena[:0])
			err = visit(&decoded)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
