package segment

import (
	"encoding/binary"
	"slices"

	"github.com/torvik/tombline/internal/record"
)

// Service tables and postings exist only in the Cache. They cost ingest nothing,
// and a scrub has nothing of them to clean (journal/service-search.md).

const (
	serviceNameKey = "service.name"
	// serviceTableSlot is no signal. The postings of a signal have its number as their slot.
	serviceTableSlot = 0
	// noService is the index for a resource whose service.name is absent, empty or no string.
	noService = 0
	// cacheEntryOverheadBytes approximates the fixed size of an entry and its value.
	cacheEntryOverheadBytes = 256
	statusCodeError         = 2
)

// serviceTable numbers the service names in the resource dictionary of a file. It
// stays valid for the rows that a patch leaves, because their IDs do not change.
type serviceTable struct {
	indexByID []uint32
	names     stringList
	// resources holds for each name one resource that has it.
	resources stringList
}

// findIndex returns noService if no resource in the dictionary has name.
func (t *serviceTable) findIndex(name string) uint32 {
	for index := range uint32(len(t.names.spans)) {
		if string(t.names.get(index)) == name {
			return index
		}
	}
	return noService
}

// getServiceTable requires the read lock.
func (f *File) getServiceTable() (*serviceTable, error) {
	key := cacheKey{f, serviceTableSlot}
	if cached := f.cache.services.get(key); cached != nil {
		return cached.(*serviceTable), nil
	}
	blockCount := f.Header().Dictionaries[symbolResource].Count
	t := &serviceTable{indexByID: make([]uint32, blockCount*dictionaryBlockSize)}
	indexByName := map[string]uint32{"": t.names.add(nil)}
	t.resources.add(nil)
	reader, block := acquireBlockReader(), new(dictionaryBlock)
	defer releaseBlockReader(reader)
	for id := range uint32(len(t.indexByID)) {
		if id%dictionaryBlockSize == 0 {
			if err := f.readDictionaryBlock(reader, block, symbolResource, id/dictionaryBlockSize); err != nil {
				return nil, err
			}
		}
		name := record.ServiceName(block.get(id))
		index, isKnown := indexByName[string(name)]
		if !isKnown {
			index = t.names.add(name)
			t.resources.add(block.get(id))
			indexByName[string(name)] = index
		}
		t.indexByID[id] = index
	}
	t.resources.text = slices.Clone(t.resources.text)
	sizeBytes := 4*len(t.indexByID) + cap(t.names.text) + cap(t.resources.text) + 16*cap(t.names.spans) + cacheEntryOverheadBytes
	return f.cache.services.add(key, t, int64(sizeBytes)).(*serviceTable), nil
}

// servicePostings lists the pages of one signal that hold a row of each service.
// It stays a superset after a patch, because page numbers do not change.
type servicePostings struct {
	// table numbers lists.
	table *serviceTable
	// An element of a list is a uvarint: the distance from the previous page number,
	// shifted left by 1, and in bit 0 whether a row of the service has the status
	// error. List noService has the pages that can hold any service.
	lists stringList
}

// listPages returns the sorted numbers of the pages that can hold a row of service.
func (p *servicePostings) listPages(service string, isErrorOnly bool) []uint32 {
	var numbers []uint32
	for _, index := range [...]uint32{p.table.findIndex(service), noService} {
		var number uint32
		for d := (decoder{data: p.lists.get(index)}); len(d.data) > 0; {
			element := d.readUvarint()
			if number += uint32(element >> 1); !isErrorOnly || element&1 != 0 {
				numbers = append(numbers, number)
			}
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// findPostings returns nil until searches without postings have read half as many
// pages as building them takes. A search that is not repeated then pays nothing,
// and a series of searches at most three times the least possible.
func (f *File) findPostings(signal record.Signal, table *serviceTable) (*servicePostings, error) {
	key := cacheKey{f, int(signal)}
	if cached := f.cache.services.get(key); cached != nil {
		return cached.(*servicePostings), nil
	}
	summary, searchedCount := &f.Header().Signals[signal-1], &f.searchedPageCounts[signal-1]
	if count := searchedCount.Load(); 2*count < int64(summary.EndPage-summary.FirstPage) || !searchedCount.CompareAndSwap(count, 0) {
		return nil, nil
	}
	generation := f.Generation()
	builder := postingsBuilder{table: table, lists: make([]postingList, len(table.names.spans)), overridingKeys: newKeyFilters([]string{serviceNameKey})}
	for number := summary.FirstPage; number < summary.EndPage; number++ {
		// The lock is taken for each page, so that a scrub does not wait for all of them.
		if err := f.withSharedLock(func() error { return builder.addPage(f, number) }); err != nil {
			return nil, err
		}
	}
	postings := builder.finish()
	return postings, f.withSharedLock(func() error {
		// table may be older than generation, so it is compared too.
		if f.Generation() == generation && f.cache.services.get(cacheKey{f, serviceTableSlot}) == any(table) {
			f.cache.services.add(key, postings, int64(cap(postings.lists.text)+8*cap(postings.lists.spans)+cacheEntryOverheadBytes))
		}
		return nil
	})
}

type postingList struct {
	encoded  []byte
	lastPage uint32
	// lastStart is the index in encoded of the element for lastPage.
	lastStart uint32
}

func (l *postingList) add(number uint32, hasError bool) {
	if len(l.encoded) == 0 || l.lastPage != number {
		l.lastStart = uint32(len(l.encoded))
		l.encoded, l.lastPage = binary.AppendUvarint(l.encoded, uint64(number-l.lastPage)<<1), number
	}
	if hasError {
		l.encoded[l.lastStart] |= 1
	}
}

type postingsBuilder struct {
	table          *serviceTable
	lists          []postingList
	overridingKeys []keyFilter
	page           page
	// indexByName serves the resources that are stored in their page.
	indexByName map[string]uint32
}

// addPage requires the read lock.
func (b *postingsBuilder) addPage(f *File, number uint32) error {
	p := &b.page
	if err := f.loadPage(p, number, 0); err != nil || len(p.rows) == 0 {
		return err
	}
	if p.entry.attributeKeys.canContainAny(b.overridingKeys) {
		b.lists[noService].add(number, true)
		return nil
	}
	if err := f.decodePage(p, ColumnResource|ColumnStatus); err != nil {
		return err
	}
	for index := range p.rows {
		r := &p.rows[index]
		if symbol := r.symbols[symbolResource]; symbol&inlineSymbol != 0 {
			b.addInlineResource(p.getSymbol(symbolResource, symbol), number, r.status == statusCodeError)
		} else if service := b.table.indexByID[symbol]; service != noService {
			b.lists[service].add(number, r.status == statusCodeError)
		}
	}
	return nil
}

func (b *postingsBuilder) addInlineResource(resource []byte, number uint32, hasError bool) {
	if b.indexByName == nil {
		b.indexByName = make(map[string]uint32, len(b.lists))
		for index := range uint32(len(b.lists)) {
			b.indexByName[string(b.table.names.get(index))] = index
		}
	}
	// A name that is not in the table selects noService.
	if name := record.ServiceName(resource); len(name) > 0 {
		b.lists[b.indexByName[string(name)]].add(number, hasError)
	}
}

func (b *postingsBuilder) finish() *servicePostings {
	sizeBytes := 0
	for index := range b.lists {
		sizeBytes += len(b.lists[index].encoded)
	}
	postings := &servicePostings{table: b.table, lists: stringList{make([]byte, 0, sizeBytes), make([]span, 0, len(b.lists))}}
	for index := range b.lists {
		postings.lists.add(b.lists[index].encoded)
	}
	return postings
}

// serviceFilter selects the rows of one service without the resource dictionary.
type serviceFilter struct {
	name  string
	table *serviceTable
	index uint32
	// hasPostings is set if the pages of the scan come from postings.
	hasPostings bool
}

func (filter *serviceFilter) retainRows(p *page, selected []uint16) []uint16 {
	retained, indexByID := selected[:0], filter.table.indexByID
	for _, index := range selected {
		if symbol := p.rows[index].symbols[symbolResource]; symbol&inlineSymbol != 0 {
			if string(record.ServiceName(p.getSymbol(symbolResource, symbol))) == filter.name {
				retained = append(retained, index)
			}
		} else if indexByID[symbol] == filter.index && filter.index != noService {
			retained = append(retained, index)
		}
	}
	return retained
}

// forEachServicePage is ForEachPage for a selection with a ServiceName and no index key.
func (s *Scan) forEachServicePage(visit func(number uint32, entry *pageEntry)) error {
	f, selection, filter := s.file, s.selection, &serviceFilter{name: s.selection.ServiceName}
	if err := f.withSharedLock(func() (err error) {
		filter.table, err = f.getServiceTable()
		return err
	}); err != nil {
		return err
	}
	postings, err := f.findPostings(selection.Signal, filter.table)
	if err != nil {
		return err
	}
	filter.index, filter.hasPostings, s.serviceByTable = filter.table.findIndex(filter.name), postings != nil, filter
	summary := &f.Header().Signals[selection.Signal-1]
	if postings == nil {
		return f.withSharedLock(func() error { return f.forEachPageEntry(summary.FirstPage, summary.EndPage, visit) })
	}
	numbers := postings.listPages(filter.name, selection.Status != nil && *selection.Status == statusCodeError)
	return f.withSharedLock(func() error { return f.forEachListedPage(numbers, visit) })
}
