package segment

import (
	"slices"
	"sync/atomic"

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
	var names interner
	names.reset()
	reader, block := acquireBlockReader(), new(dictionaryBlock)
	defer releaseBlockReader(reader)
	for id := range uint32(len(t.indexByID)) {
		if id%dictionaryBlockSize == 0 {
			if err := f.readDictionaryBlock(reader, block, symbolResource, id/dictionaryBlockSize); err != nil {
				return nil, err
			}
		}
		t.indexByID[id] = names.intern(record.ServiceName(block.get(id)))
	}
	t.names = names.stringList
	sizeBytes := 4*len(t.indexByID) + cap(t.names.text) + 8*cap(t.names.spans) + cacheEntryOverheadBytes
	return f.cache.services.add(key, t, int64(sizeBytes)).(*serviceTable), nil
}

// serviceFilter selects the rows of one service without the resource dictionary.
type serviceFilter struct {
	name string
	// hasPostings is set if the pages of the scan come from postings.
	hasPostings bool
	// service is set by the first page that is read, so a segment without one costs no table.
	service atomic.Pointer[tableService]
}

type tableService struct {
	table *serviceTable
	index uint32
}

// retainRows requires the read lock.
func (filter *serviceFilter) retainRows(f *File, p *page, selected []uint16) ([]uint16, error) {
	service := filter.service.Load()
	if service == nil {
		table, err := f.getServiceTable()
		if err != nil {
			return nil, err
		}
		service = &tableService{table, table.findIndex(filter.name)}
		filter.service.Store(service)
	}
	if err := f.decodePage(p, ColumnResource); err != nil {
		return nil, err
	}
	retained, indexByID := selected[:0], service.table.indexByID
	for _, index := range selected {
		if symbol := p.rows[index].symbols[symbolResource]; symbol&inlineSymbol != 0 {
			if string(record.ServiceName(p.getSymbol(symbolResource, symbol))) == filter.name {
				retained = append(retained, index)
			}
		} else if indexByID[symbol] == service.index && service.index != noService {
			retained = append(retained, index)
		}
	}
	return retained, nil
}

// forEachServicePage is ForEachPage for a selection with a ServiceName and no index key.
func (s *Scan) forEachServicePage(visitor pageVisitor) error {
	f, selection := s.file, s.selection
	postings, err := f.findPostings(selection.Signal)
	if err != nil {
		return err
	}
	s.serviceByTable = &serviceFilter{name: selection.ServiceName, hasPostings: postings != nil}
	if postings == nil {
		return f.withSharedLock(func() error { return s.forEachPageOfServiceSeconds(visitor) })
	}
	for _, page := range postings.listPages(selection.ServiceName, selection.Status != nil && *selection.Status == statusCodeError) {
		if selection.overlapsTime(page.MinTime, page.MaxTime) {
			visitor.visit(page)
		}
	}
	return nil
}

// forEachPageOfServiceSeconds visits the pages with a row in a second in which the count
// index has a row of the selected service and status. It requires the read lock.
func (s *Scan) forEachPageOfServiceSeconds(visitor pageVisitor) error {
	f, signal := s.file, s.selection.Signal
	index, summary := &f.Header().Counts, &f.Header().Signals[signal-1]
	if index.Services.Count == 0 {
		return f.forEachPageEntry(summary.FirstPage, summary.EndPage, visitor.visitEntry)
	}
	seconds, err := s.listServiceSeconds()
	if err != nil || len(seconds) == 0 && index.ServiceAttributePageCounts[signal-1] == 0 {
		return err
	}
	return f.forEachPageEntry(summary.FirstPage, summary.EndPage, func(number uint32, entry *pageEntry) {
		if entry.flags&flagServiceAttribute != 0 {
			visitor.visitEntry(number, entry)
			return
		}
		end, _ := slices.BinarySearch(seconds, entry.maxTime/nanosecondsPerSecond+1)
		for position, second := range slices.Backward(seconds[:end]) {
			if end-position > maxSecondProbeCount || entry.canHaveSecond(second) {
				start := second * nanosecondsPerSecond
				visitor.visitEntryUntil(number, entry, start+min(entry.maxTime-start, nanosecondsPerSecond-1))
				return
			}
		}
	})
}

// listServiceSeconds returns the sorted seconds of the time range that have a row of
// the selected service and status.
func (s *Scan) listServiceSeconds() (seconds []uint64, _ error) {
	selection, index, reader := s.selection, &s.file.Header().Counts, s.file.acquireCountReader()
	defer reader.release()
	service, err := reader.findService(encodeServiceName(selection.ServiceName))
	if service == noService {
		return nil, err
	}
	group, mask := uint64(service)<<statusBits, uint64(groupMask&^statusMask)
	if selection.Status != nil {
		group, mask = group|uint64(getStatusClass(*selection.Status)), groupMask
	}
	if hasRow, err := reader.hasCell(index.Totals[selection.Signal-1], allSeconds, func(cell countCell) bool { return cell.key&mask == group }); !hasRow || err != nil {
		return nil, err
	}
	// An EndTime of 0 wraps around to the highest time.
	timeRange := secondRange{selection.StartTime / nanosecondsPerSecond, (selection.EndTime-1)/nanosecondsPerSecond + 1}
	err = reader.forEachCells(index.BySecond[selection.Signal-1], timeRange, func(cells []countCell) error {
		for _, cell := range cells {
			if cell.key&mask == group {
				seconds = append(seconds, cell.key>>groupBits)
			}
		}
		return nil
	})
	return slices.Compact(seconds), err
}
