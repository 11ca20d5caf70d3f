package segment

// traceSlotBits sizes the table of recent traces. It groups the spans of a trace
// that arrive within some hundred thousand rows, and fits the L2 cache.
const traceSlotBits = 15

// sortedRow is a row of a Builder in storage order.
type sortedRow struct {
	// key is the clustering fingerprint, or 0 if the row has none.
	key uint64
	// start is that of builderRow, and end that of the next row, if any.
	start, end uint32
	// symbols index the values of the symbolTable.
	symbols [symbolColumnCount]uint32
}

// rowGroup is the rows of one trace that have the same first subject or none.
type rowGroup struct {
	// key is that of builderRow; it is 0 if no row has a subject.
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
	groups, groupByRow := s.groups[:0], resize(s.groupByRow, len(rows))
	for index := range rows {
		r := &rows[index]
		// A slot is 40 bits of the hash and a group index. A false match only affects the order.
		position, tag := r.traceHash>>((64-slotBits)&63), r.traceHash>>pageNumberBits|1
		if slots[position^1]>>pageNumberBits == tag {
			position ^= 1
		}
		group := slots[position] % maxBuilderRowCount
		isFound := slots[position]>>pageNumberBits == tag && r.traceHash != 0
		if isFound {
			if g := &groups[group]; min(g.key, r.key) == 0 || g.key == r.key {
				g.key, g.position, groupByRow[index] = g.key|r.key, g.position+1, uint32(group)
				continue
			}
		} else if slots[position^1]%maxBuilderRowCount < group {
			position ^= 1 // Replace the older trace of the pair.
		}
		slots[position], groupByRow[index] = tag<<pageNumberBits|uint64(len(groups)), uint32(len(groups))
		groups = append(groups, rowGroup{key: r.key, position: 1})
	}
	s.groups, s.groupByRow = groups, groupByRow
}

// sortRows returns the rows of t in storage order, with each symbol translated by
// symbols. Traces without a subject come first, in order of arrival. The other rows
// are sorted by primary fingerprint, then by trace. A row without a subject stays
// with its trace, which shares the trace ID and the parent IDs.
func (s *rowSorter) sortRows(t *builderTable, symbols *[symbolColumnCount][]uint32) (anonymous, clustered []sortedRow) {
	s.groupRows(t.rows)
	var total uint32
	s.order = s.order[:0]
	for index := range s.groups {
		if g := &s.groups[index]; g.key == 0 {
			g.position, total = total, total+g.position
		} else {
			g.key--
			s.order = append(s.order, g.key<<pageNumberBits|uint64(index))
		}
	}
	anonymousCount := total
	s.order, s.scratch = sortByHighBits(s.order, s.scratch, pageNumberBits)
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
		sorted := &s.sorted[g.position]
		g.position++
		sorted.key, sorted.start, sorted.end = g.key, r.start, r.start
		if index+1 < len(t.rows) {
			sorted.end = t.rows[index+1].start
		}
		sorted.symbols[0], sorted.symbols[1], sorted.symbols[2] = symbols[0][r.symbols[0]], symbols[1][r.symbols[1]], symbols[2][r.symbols[2]]
	}
	return s.sorted[:anonymousCount], s.sorted[anonymousCount:]
}
