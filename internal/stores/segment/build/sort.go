package build

import (
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// traceSlotBits sizes the table of recent traces. It groups the spans of a trace
// that arrive within some hundred thousand rows, and fits the L2 cache.
const traceSlotBits = 15

// sortedRow is a row of a Builder in storage order: 24 bits that are 0 if it has no clustering key and else
// nearly always tell that key from its neighbors, the bytes to prefetch divided by rowAlignment, and builderRow.start.
type sortedRow uint64

const prefetchSizeBits = 8

func (r sortedRow) getKey() uint64 { return uint64(r >> (32 + prefetchSizeBits)) }

func (r sortedRow) getPrefetchBytes() int { return int(uint8(r>>32)) * rowAlignment }

func (r sortedRow) getStart() uint32 { return uint32(r) }

// rowGroup is the rows of one trace that have the same first subject or none.
type rowGroup struct {
	// key is the clustering key plus 1, or 0 if no row has one.
	key uint64
	// position is first the row count, then the index of the next row in the output.
	position uint32
}

// rowSorter holds the scratch space for ordering the rows of a Builder.
type rowSorter struct {
	traceSlots     [1 << traceSlotBits]uint64
	groups         []rowGroup
	groupByRow     []uint32
	order, scratch []uint64
	sorted         []sortedRow
}

// groupRows sets s.groups, in order of arrival, and s.groupByRow.
func (s *rowSorter) groupRows(rows []builderRow) {
	slots, slotBits := s.traceSlots[:], uint(traceSlotBits)
	for ; slotBits > 4 && 1<<slotBits > 8*len(rows); slotBits-- {
		slots = slots[:len(slots)/2]
	}
	clear(slots)
	groups, groupByRow := s.groups[:0], encoding.Resize(s.groupByRow, len(rows))
	for index := range rows {
		r := &rows[index]
		// A slot is the hash and a group index. A false match only affects the order.
		key, position, tag := r.keyAndSize>>prefetchSizeBits, r.traceHash>>((32-slotBits)&31), uint64(r.traceHash)
		if slots[position^1]>>page.NumberBits == tag {
			position ^= 1
		}
		group := slots[position] % maxBuilderRowCount
		isFound := slots[position]>>page.NumberBits == tag && r.traceHash != 0
		if isFound {
			if g := &groups[group]; min(g.key, key) == 0 || g.key == key {
				g.key, g.position, groupByRow[index] = g.key|key, g.position+1, uint32(group)
				continue
			}
		} else if slots[position^1]%maxBuilderRowCount < group {
			position ^= 1 // Replace the older trace of the pair.
		}
		slots[position], groupByRow[index] = tag<<page.NumberBits|uint64(len(groups)), uint32(len(groups))
		groups = append(groups, rowGroup{key: key, position: 1})
	}
	s.groups, s.groupByRow = groups, groupByRow
}

// sortRows returns the rows of t in storage order.
// Traces without a subject come first, in order of arrival. The other rows
// are sorted by clustering key, then by trace.
// A row without a subject stays
// with its trace, which shares the trace ID and the parent IDs.
func (s *rowSorter) sortRows(t *builderTable) (anonymous, clustered []sortedRow) {
	s.groupRows(t.rows)
	var total uint32
	s.order = s.order[:0]
	for index := range s.groups {
		if g := &s.groups[index]; g.key == 0 {
			g.position, total = total, total+g.position
		} else {
			s.order = append(s.order, (g.key-1)<<page.NumberBits|uint64(index))
			g.key = (g.key<<1 | 1) << (32 + prefetchSizeBits)
		}
	}
	anonymousCount := total
	s.order, s.scratch = encoding.SortByHighBits(s.order, s.scratch, page.NumberBits)
	for _, item := range s.order {
		g := &s.groups[item%maxBuilderRowCount]
		g.position, total = total, total+g.position
	}
	if cap(s.sorted) < len(t.rows) {
		s.sorted = growArena(s.sorted[:0], len(t.rows)+len(t.rows)/4)
	}
	s.sorted = s.sorted[:len(t.rows)]
	for index, group := range s.groupByRow {
		g, r := &s.groups[group], &t.rows[index]
		s.sorted[g.position] = sortedRow(g.key | uint64(uint8(r.keyAndSize))<<32 | uint64(r.start))
		g.position++
	}
	return s.sorted[:anonymousCount], s.sorted[anonymousCount:]
}
