package segment

import (
	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/record"
)

func hashService(name []byte) uint32 { return uint32(xxh3.Hash(name) >> fingerprintBits) }

func hashResource(resource []byte) uint32 { return hashService(record.ServiceName(resource)) }

// makeSortKey orders by the hash of the service, then by time in units of about 1 ms.
func makeSortKey(service uint32, time uint64) uint64 {
	return uint64(service)<<fingerprintBits | time>>20&fingerprintMask
}

// sortedRow is a row of a Builder in storage order.
type sortedRow struct {
	// key is the clustering fingerprint, or 0 if the row has none.
	key uint64
	// The packed row is at [start, end) of the arena.
	start, end uint32
	// symbols index the values of the symbolTable.
	symbols [symbolColumnCount]uint32
}

// rowSorter holds the scratch space for ordering the rows of a Builder.
type rowSorter struct {
	order, scratch []uint64
	sorted         []sortedRow
}

// sortRows returns the rows of t by service and time, with each symbol translated by symbols.
func (s *rowSorter) sortRows(t *builderTable, symbols *[symbolColumnCount][]uint32, services []uint32) []sortedRow {
	s.order = resize(s.order, len(t.rows))
	for index := range t.rows {
		s.order[index] = makeSortKey(0, t.rows[index].time)<<pageNumberBits | uint64(index)
	}
	s.order, s.scratch = sortByHighBits(s.order, s.scratch, pageNumberBits)
	for position, item := range s.order {
		index := item % maxBuilderRowCount
		s.order[position] = uint64(services[symbols[0][t.rows[index].symbols[0]]])<<fingerprintBits | index
	}
	s.order, s.scratch = sortByHighBits(s.order, s.scratch, fingerprintBits)
	s.sorted = resize(s.sorted, len(t.rows))
	for position, item := range s.order {
		index := int(item % maxBuilderRowCount)
		sorted, r := &s.sorted[position], &t.rows[index]
		sorted.key, sorted.start, sorted.end = makeSortKey(uint32(item>>fingerprintBits), r.time), r.start, uint32(len(t.arena))
		if index+1 < len(t.rows) {
			sorted.end = t.rows[index+1].start
		}
		sorted.symbols[0], sorted.symbols[1], sorted.symbols[2] = symbols[0][r.symbols[0]], symbols[1][r.symbols[1]], symbols[2][r.symbols[2]]
	}
	return s.sorted
}
