package segment

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/torvik/tombline/internal/record"
)

const (
	serviceNameKey   = "service.name"
	serviceTableSlot = 0
	// noService is the index for a resource whose service.name is absent, empty or no string.
	noService = 0
	// cacheEntryOverheadBytes approximates the fixed size of an entry and its value.
	cacheEntryOverheadBytes = 256
)

// serviceTable exists only in the Cache. It numbers the service names in the resource dictionary of a file, and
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
	// One search of the resources that the page stores is far cheaper than parsing each.
	hasInlineName := bytes.Contains(p.inlineSymbols[symbolResource].text, []byte(filter.name))
	for _, index := range selected {
		if symbol := p.rows[index].symbols[symbolResource]; symbol&inlineSymbol != 0 {
			if hasInlineName && string(record.ServiceName(p.getSymbol(symbolResource, symbol))) == filter.name {
				retained = append(retained, index)
			}
		} else if indexByID[symbol] == service.index && service.index != noService {
			retained = append(retained, index)
		}
	}
	return retained, nil
}

// A search reads up to maxUnorderedPageCount listed pages of a segment faster than
// the counts by second that would tell which of them are the newest.
const maxUnorderedPageCount = 128

// forEachServicePage is ForEachPage for a selection with a ServiceName and no index key.
// It requires the read lock.
func (s *Scan) forEachServicePage(visitor pageVisitor) error {
	f, selection := s.file, s.selection
	index, summary := &f.Header().Counts, &f.Header().Signals[selection.Signal-1]
	if s.serviceByTable = (&serviceFilter{name: selection.ServiceName}); index.Services.Count == 0 {
		return f.forEachPageEntry(summary.FirstPage, summary.EndPage, visitor.visitEntry)
	}
	found, err := s.locateService()
	if err != nil {
		return err
	}
	visitEntry := func(number uint32, entry *pageEntry) {
		if entry.flags&flagServiceAttribute != 0 {
			visitor.visitEntry(number, entry)
		} else if maxTime, isPossible := found.boundMaxTime(number, entry); isPossible {
			visitor.visitEntryUntil(number, entry, maxTime)
		}
	}
	if found.isListed && index.ServiceAttributePageCounts[selection.Signal-1] == 0 {
		return f.forEachListedPage(found.pages, visitEntry)
	}
	return f.forEachPageEntry(summary.FirstPage, summary.EndPage, visitEntry)
}

// serviceLocation is what the count index knows about the rows of a service and status.
type serviceLocation struct {
	// If isListed, the sorted pages hold all of the rows.
	isListed bool
	pages    []uint32
	// If hasSeconds, the sorted seconds are those of the rows in the selected time range.
	hasSeconds bool
	seconds    []uint64
}

// boundMaxTime returns an upper bound of the times of the rows in a page. isPossible is false if it has none.
func (l *serviceLocation) boundMaxTime(number uint32, entry *pageEntry) (_ uint64, isPossible bool) {
	if _, isFound := slices.BinarySearch(l.pages, number); l.isListed && !isFound {
		return 0, false
	}
	end, _ := slices.BinarySearch(l.seconds, entry.maxTime/nanosecondsPerSecond+1)
	for position, second := range slices.Backward(l.seconds[:end]) {
		if end-position > maxSecondProbeCount || entry.canHaveSecond(second) {
			start := second * nanosecondsPerSecond
			return start + min(entry.maxTime-start, nanosecondsPerSecond-1), true
		}
	}
	return entry.maxTime, !l.hasSeconds
}

func (s *Scan) locateService() (*serviceLocation, error) {
	selection, header, reader := s.selection, s.file.Header(), s.file.acquireCountReader()
	defer reader.release()
	index, signalIndex, found := &header.Counts, selection.Signal-1, &serviceLocation{isListed: true}
	service, err := reader.findService(encodeServiceName(selection.ServiceName))
	if service == noService {
		return found, err
	}
	firstGroup, groupCount := service<<statusBits, uint32(1<<statusBits)
	if selection.Status != nil {
		firstGroup, groupCount = firstGroup+getStatusClass(*selection.Status), 1
	}
	var totalCount, listedCount uint32
	forEachCell := func(table countTable, firstKey, endKey uint64, visit func(countCell)) {
		err = cmp.Or(err, reader.forEachCellsByKey(table, firstKey, endKey, func(cells []countCell) error {
			for _, cell := range cells {
				visit(cell)
			}
			return nil
		}))
	}
	forEachCell(index.Totals[signalIndex], uint64(firstGroup), uint64(firstGroup+groupCount), func(cell countCell) { totalCount += cell.count })
	if totalCount == 0 {
		return found, err
	}
	pageCount := header.Pages.Count
	forEachCell(index.ByPage[signalIndex], getPageKey(firstGroup, 0, pageCount), getPageKey(firstGroup+groupCount, 0, pageCount), func(cell countCell) {
		found.pages, listedCount = append(found.pages, uint32(cell.key%uint64(pageCount))), listedCount+cell.count
	})
	slices.Sort(found.pages)
	found.pages, found.isListed = slices.Compact(found.pages), listedCount == totalCount
	if found.hasSeconds = !found.isListed || len(found.pages) > maxUnorderedPageCount; !found.hasSeconds || err != nil {
		return found, err
	}
	// An EndTime of 0 wraps around to the highest time.
	timeRange := secondRange{selection.StartTime / nanosecondsPerSecond, (selection.EndTime-1)/nanosecondsPerSecond + 1}
	err = reader.forEachCells(index.BySecond[signalIndex], timeRange, func(cells []countCell) error {
		for _, cell := range cells {
			if uint32(cell.key&groupMask)-firstGroup < groupCount {
				found.seconds = append(found.seconds, cell.key>>groupBits)
			}
		}
		return nil
	})
	found.seconds = slices.Compact(found.seconds)
	return found, err
}
