package segment

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/torvik/tombline/internal/records/record"
)

const (
	serviceNameKey = "service.name"
	// noService is the index for a resource whose service.name is absent, empty or no string.
	noService = 0
)

// serviceTable exists only in the Cache. It numbers the service names in the resource dictionary of a file, and
// stays valid for the rows that a patch leaves, because their IDs do not change.
type serviceTable struct {
	// indexByID holds the low bits of each index. Only names can have more, and a filter may then retain other rows.
	indexByID []uint16
	// names is empty if the count index has the table, and an index is its service number.
	names stringList
}

// findIndexes returns the indexes that the resources with one of names have in the dictionary of f.
func (t *serviceTable) findIndexes(f *File, names []string) (indexes []uint16, _ error) {
	if len(t.names.spans) > 0 {
		for index := range uint32(len(t.names.spans)) {
			if slices.Contains(names, string(t.names.get(index))) {
				indexes = append(indexes, uint16(index))
			}
		}
		return indexes, nil
	}
	reader := f.acquireCountReader()
	defer reader.release()
	for _, value := range listServiceValues(names) {
		if isFound, err := reader.selectService(value); err != nil {
			return nil, err
		} else if isFound {
			indexes = append(indexes, uint16(reader.selectedService))
		}
	}
	return indexes, nil
}

func hasServiceName(resource []byte, names []string) bool {
	name := record.ServiceName(resource)
	return slices.ContainsFunc(names, func(candidate string) bool { return candidate == string(name) })
}

// getServiceTable requires the read lock.
func (f *File) getServiceTable() (*serviceTable, error) {
	return getCached(&f.cache.services, cacheKey{f, getSlot(slotServiceTable, 0, 0)}, func() (*serviceTable, int, error) {
		t := &serviceTable{indexByID: make([]uint16, f.Header().Dictionaries[symbolResource].Count*dictionaryBlockSize)}
		load := t.parseResources
		if f.Header().Times.ResourceServices.Count > 0 {
			load = t.readResourceServices
		}
		err := load(f)
		return t, 2*len(t.indexByID) + cap(t.names.text) + 8*cap(t.names.spans), err
	})
}

func (t *serviceTable) readResourceServices(f *File) error {
	reader, table, serviceCount := f.acquireCountReader(), f.Header().Times.ResourceServices, f.Header().Counts.Services.Count*serviceBlockSize
	defer reader.release()
	for block, services := uint32(0), t.indexByID; block < table.Count && len(services) > 0; block++ {
		payload, err := reader.readPayload(table, block, maxPreloadedBlockCount)
		if err != nil {
			return err
		}
		for ; len(payload) >= 2 && len(services) > 0; payload, services = payload[2:], services[1:] {
			if services[0] = littleEndian.Uint16(payload); uint32(services[0]) >= serviceCount {
				return errUnknownService
			}
		}
	}
	return nil
}

func (t *serviceTable) parseResources(f *File) error {
	var names interner
	names.reset()
	reader, block := acquireBlockReader(), new(dictionaryBlock)
	defer releaseBlockReader(reader)
	for id := range uint32(len(t.indexByID)) {
		if id%dictionaryBlockSize == 0 {
			if err := f.readDictionaryBlock(reader, block, symbolResource, id/dictionaryBlockSize); err != nil {
				return err
			}
		}
		t.indexByID[id] = uint16(names.intern(record.ServiceName(block.get(id))))
	}
	t.names = names.stringList
	return nil
}

// serviceFilter selects the rows of some services without the resource dictionary.
type serviceFilter struct {
	names []string
	// service is set by the first page that is read, so a segment without one costs no table.
	service atomic.Pointer[tableService]
}

type tableService struct {
	table   *serviceTable
	indexes []uint16
}

// retainRows requires the read lock.
func (filter *serviceFilter) retainRows(f *File, p *page, selected []uint16) ([]uint16, error) {
	service := filter.service.Load()
	if service == nil {
		table, err := f.getServiceTable()
		if err != nil {
			return nil, err
		}
		service = &tableService{table: table}
		if service.indexes, err = table.findIndexes(f, filter.names); err != nil {
			return nil, err
		}
		filter.service.Store(service)
	}
	if err := f.decodePage(p, ColumnResource); err != nil {
		return nil, err
	}
	// One search of the resources that the page stores is far cheaper than parsing each.
	hasInlineName := slices.ContainsFunc(filter.names, func(name string) bool { return bytes.Contains(p.inlineSymbols[symbolResource].text, []byte(name)) })
	retained, rows, indexByID, indexes := selected[:0], p.rows, service.table.indexByID, service.indexes
	for _, index := range selected {
		if symbol := rows[index].symbols[symbolResource]; symbol&inlineSymbol != 0 {
			if hasInlineName && hasServiceName(p.getSymbol(symbolResource, symbol), filter.names) {
				retained = append(retained, index)
			}
		} else if slices.Contains(indexes, indexByID[symbol]) {
			retained = append(retained, index)
		}
	}
	return retained, nil
}
