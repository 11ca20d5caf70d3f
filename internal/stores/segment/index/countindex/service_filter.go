package countindex

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/celltable"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// serviceTable exists only in the Cache. It numbers the service names in the resource dictionary of a file, and
// stays valid for the rows that a patch leaves, because their IDs do not change.
type serviceTable struct {
	// indexByID holds the low bits of each index. Only names can have more, and a filter may then retain other rows.
	indexByID []uint16
	// names is empty if the count index has the table, and an index is its service number.
	names encoding.StringList
}

// findIndexes returns the indexes that the resources with one of names have in the dictionary of f.
func (t *serviceTable) findIndexes(f *segment.File, names []string) (indexes []uint16, _ error) {
	if len(t.names.Spans) > 0 {
		for index := range uint32(len(t.names.Spans)) {
			if slices.Contains(names, string(t.names.Get(index))) {
				indexes = append(indexes, uint16(index))
			}
		}
		return indexes, nil
	}
	reader := acquireCountReader(f)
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

// HasServiceName reports whether the service.name of resource is one of names.
func HasServiceName(resource []byte, names []string) bool {
	name := record.ServiceName(resource)
	return slices.ContainsFunc(names, func(candidate string) bool { return candidate == string(name) })
}

// getServiceTable requires the read lock.
func getServiceTable(f *segment.File) (*serviceTable, error) {
	return segment.GetCached(&f.Cache.Services, segment.CacheKey{File: f, Slot: segment.GetSlot(segment.SlotServiceTable, 0, 0)}, func() (*serviceTable, int, error) {
		t := &serviceTable{indexByID: make([]uint16, f.Header().Dictionaries[page.SymbolResource].Count*page.DictionaryBlockSize)}
		load := t.parseResources
		if f.Header().Times.ResourceServices.Count > 0 {
			load = t.readResourceServices
		}
		err := load(f)
		return t, 2*len(t.indexByID) + cap(t.names.Text) + 8*cap(t.names.Spans), err
	})
}

func (t *serviceTable) readResourceServices(f *segment.File) error {
	reader, table, serviceCount := acquireCountReader(f), f.Header().Times.ResourceServices, f.Header().Counts.Services.Count*ServiceBlockSize
	defer reader.release()
	for block, services := uint32(0), t.indexByID; block < table.Count && len(services) > 0; block++ {
		payload, err := reader.ReadPayload(table, block, celltable.MaxPreloadedBlockCount)
		if err != nil {
			return err
		}
		for ; len(payload) >= 2 && len(services) > 0; payload, services = payload[2:], services[1:] {
			if services[0] = binary.LittleEndian.Uint16(payload); uint32(services[0]) >= serviceCount {
				return errUnknownService
			}
		}
	}
	return nil
}

func (t *serviceTable) parseResources(f *segment.File) error {
	var names encoding.Interner
	names.Reset()
	reader, block := segment.AcquireBlockReader(), new(page.DictionaryBlock)
	defer segment.ReleaseBlockReader(reader)
	for id := range uint32(len(t.indexByID)) {
		if id%page.DictionaryBlockSize == 0 {
			if err := f.ReadDictionaryBlock(reader, block, page.SymbolResource, id/page.DictionaryBlockSize); err != nil {
				return err
			}
		}
		t.indexByID[id] = uint16(names.Intern(record.ServiceName(block.Get(id))))
	}
	t.names = names.StringList
	return nil
}

// ServiceFilter selects the rows of some services without the resource dictionary.
type ServiceFilter struct {
	Names []string
	// service is set by the first page that is read, so a segment without one costs no table.
	service atomic.Pointer[tableService]
}

type tableService struct {
	table   *serviceTable
	indexes []uint16
}

// retainByID is RetainRows without decoding the rows, for one service and a page without inline resources.
func (s *tableService) retainByID(p *page.Page, selected []uint16) (retained []uint16, isDone bool) {
	if len(s.indexes) != 1 || p.CanHaveInlineSymbol(page.SymbolResource) {
		return nil, false
	}
	ids, indexByID, retainedCount := p.ReadSymbolIDs(page.SymbolResource), s.table.indexByID, 0
	if len(ids) == 0 {
		return nil, false
	} else if _, maxID := encoding.FindBounds(ids); maxID >= uint64(len(indexByID)) {
		return nil, false
	}
	for expected, position := s.indexes[0], 0; position < len(selected); position++ {
		index := selected[position]
		selected[retainedCount] = index
		retainedCount += int(codec.EncodeBool(indexByID[ids[index]] == expected))
	}
	return selected[:retainedCount], true
}

// RetainRows requires the read lock.
func (filter *ServiceFilter) RetainRows(f *segment.File, p *page.Page, selected []uint16) ([]uint16, error) {
	service := filter.service.Load()
	if service == nil {
		table, err := getServiceTable(f)
		if err != nil {
			return nil, err
		}
		service = &tableService{table: table}
		if service.indexes, err = table.findIndexes(f, filter.Names); err != nil {
			return nil, err
		}
		filter.service.Store(service)
	}
	if retained, isDone := service.retainByID(p, selected); isDone {
		return retained, nil
	}
	if err := f.DecodePage(p, page.ColumnResource); err != nil {
		return nil, err
	}
	// One search of the resources that the page stores is far cheaper than parsing each.
	hasInlineName := slices.ContainsFunc(filter.Names, func(name string) bool { return bytes.Contains(p.InlineSymbols[page.SymbolResource].Text, []byte(name)) })
	retained, rows, indexByID, indexes := selected[:0], p.Rows, service.table.indexByID, service.indexes
	for _, index := range selected {
		if symbol := rows[index].Symbols[page.SymbolResource]; symbol&page.InlineSymbol != 0 {
			if hasInlineName && HasServiceName(p.GetSymbol(page.SymbolResource, symbol), filter.Names) {
				retained = append(retained, index)
			}
		} else if slices.Contains(indexes, indexByID[symbol]) {
			retained = append(retained, index)
		}
	}
	return retained, nil
}
