package segment

import (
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
// It calls visit if the file has postings, and else visitEntry for every page.
func (s *Scan) forEachServicePage(visit func(PageSummary), visitEntry func(number uint32, entry *pageEntry)) error {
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
		return f.withSharedLock(func() error { return f.forEachPageEntry(summary.FirstPage, summary.EndPage, visitEntry) })
	}
	for _, page := range postings.listPages(filter.name, selection.Status != nil && *selection.Status == statusCodeError) {
		if selection.overlapsTime(page.MinTime, page.MaxTime) {
			visit(page)
		}
	}
	return nil
}
