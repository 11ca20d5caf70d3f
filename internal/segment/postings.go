package segment

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/torvik/tombline/internal/codec"
	"github.com/torvik/tombline/internal/record"
)

const (
	statusCodeError = 2
	ageMantissaBits = 10
	// Adding a page to the postings takes about postingsCostFactor times as long as searching it.
	postingsCostFactor = 2
)

// servicePostings lists the pages of one signal that hold a row of each service,
// with the newest time of those rows, so that a search for the newest rows reads
// about one page a row. Its bounds stay true after a patch, which only removes rows.
type servicePostings struct {
	// table numbers the services.
	table *serviceTable
	// minTime and maxTime bound the rows of the signal.
	minTime, maxTime uint64
	// lists is indexed by getListIndex. An element is the uvarint distance from the
	// previous page number and two bytes of encodeAge(maxTime - time). The lists of
	// noService have the pages that can hold any service.
	lists stringList
}

// getListIndex selects the list of all rows of a service, or that of its errors.
func getListIndex(service uint32, isErrorOnly bool) uint32 {
	if isErrorOnly {
		return 2*service + 1
	}
	return 2 * service
}

// encodeAge rounds age down to a floating-point number.
func encodeAge(age uint64) uint16 {
	exponent := max(bits.Len64(age)-ageMantissaBits, 0)
	return uint16(exponent<<ageMantissaBits) | uint16(age>>exponent)
}

func decodeAge(code uint16) uint64 {
	return uint64(code%(1<<ageMantissaBits)) << (code >> ageMantissaBits)
}

// listPages returns the pages that can hold a row of service, in storage order.
func (p *servicePostings) listPages(service string, isErrorOnly bool) []PageSummary {
	var pages []PageSummary
	appendList := func(service uint32) {
		var number uint32
		for d := (codec.Decoder{Data: p.lists.get(getListIndex(service, isErrorOnly))}); len(d.Data) > 0; {
			number += uint32(d.ReadUvarint())
			pages = append(pages, PageSummary{Number: number, MinTime: p.minTime, MaxTime: p.maxTime - decodeAge(littleEndian.Uint16(d.ReadBytes(2)))})
		}
	}
	appendList(noService)
	sharedCount := len(pages)
	if index := p.table.findIndex(service); index != noService {
		appendList(index)
	}
	if sharedCount == 0 {
		return pages
	}
	slices.SortFunc(pages, func(first, second PageSummary) int {
		return cmp.Or(cmp.Compare(first.Number, second.Number), cmp.Compare(second.MaxTime, first.MaxTime))
	})
	return slices.CompactFunc(pages, func(first, second PageSummary) bool { return first.Number == second.Number })
}

// findPostings returns nil until searches without postings have cost about as
// much as building them does, so a search that is not repeated pays nothing.
func (f *File) findPostings(signal record.Signal) (*servicePostings, error) {
	key := cacheKey{f, int(signal)}
	if cached := f.cache.services.get(key); cached != nil {
		return cached.(*servicePostings), nil
	}
	generation := f.Generation()
	summary, searchedCount := &f.Header().Signals[signal-1], &f.searchedPageCounts[signal-1]
	if count := searchedCount.Load(); count < postingsCostFactor*int64(summary.EndPage-summary.FirstPage) || !searchedCount.CompareAndSwap(count, 0) {
		return nil, nil
	}
	var table *serviceTable
	if err := f.withSharedLock(func() (err error) {
		table, err = f.getServiceTable()
		return err
	}); err != nil {
		return nil, err
	}
	postings := &servicePostings{table: table, minTime: summary.MinTime, maxTime: summary.MaxTime}
	builder := postingsBuilder{postings: postings, lists: make([]postingList, 2*len(table.names.spans))}
	for number := summary.FirstPage; number < summary.EndPage; number++ {
		// The lock is taken for each page, so that a scrub does not wait for all of them.
		if err := f.withSharedLock(func() error { return builder.addPage(f, number) }); err != nil {
			return nil, err
		}
	}
	builder.finish()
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
	lastAge  uint16
}

func (l *postingList) add(number uint32, age uint16) {
	if len(l.encoded) == 0 || l.lastPage != number {
		l.encoded, l.lastPage, l.lastAge = append(binary.AppendUvarint(l.encoded, uint64(number-l.lastPage)), 0, 0), number, age
	}
	l.lastAge = min(l.lastAge, age)
	littleEndian.PutUint16(l.encoded[len(l.encoded)-2:], l.lastAge)
}

type postingsBuilder struct {
	postings *servicePostings
	lists    []postingList
	page     page
	// indexByName serves the resources that are stored in their page.
	indexByName map[string]uint32
}

// addPage requires the read lock.
func (b *postingsBuilder) addPage(f *File, number uint32) error {
	p := &b.page
	if err := f.loadPage(p, number, 0); err != nil || len(p.rows) == 0 {
		return err
	}
	if p.entry.flags&flagServiceAttribute != 0 {
		b.addRow(noService, number, p.entry.maxTime, true)
		return nil
	}
	if err := f.decodePage(p, ColumnResource|ColumnStatus|columnTime); err != nil {
		return err
	}
	indexByID := b.postings.table.indexByID
	for index := range p.rows {
		r := &p.rows[index]
		if symbol := r.symbols[symbolResource]; symbol&inlineSymbol == 0 {
			if service := indexByID[symbol]; service != noService {
				b.addRow(service, number, r.time, r.status == statusCodeError)
			}
		} else if name := record.ServiceName(p.getSymbol(symbolResource, symbol)); len(name) > 0 {
			b.addRow(b.findService(name), number, r.time, r.status == statusCodeError)
		}
	}
	return nil
}

func (b *postingsBuilder) addRow(service, number uint32, time uint64, isError bool) {
	age := encodeAge(b.postings.maxTime - min(time, b.postings.maxTime))
	b.lists[getListIndex(service, false)].add(number, age)
	if isError {
		b.lists[getListIndex(service, true)].add(number, age)
	}
}

// findService is serviceTable.findIndex with a map.
func (b *postingsBuilder) findService(name []byte) uint32 {
	if names := &b.postings.table.names; b.indexByName == nil {
		b.indexByName = make(map[string]uint32, len(names.spans))
		for index := range uint32(len(names.spans)) {
			b.indexByName[string(names.get(index))] = index
		}
	}
	return b.indexByName[string(name)]
}

func (b *postingsBuilder) finish() {
	sizeBytes := 0
	for index := range b.lists {
		sizeBytes += len(b.lists[index].encoded)
	}
	b.postings.lists = stringList{make([]byte, 0, sizeBytes), make([]span, 0, len(b.lists))}
	for index := range b.lists {
		b.postings.lists.add(b.lists[index].encoded)
	}
}
