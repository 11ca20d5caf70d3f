package build

import (
	"slices"
	"unsafe"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// Held is a Builder that waits in memory for its round.
type Held struct {
	Builder  *Builder
	TraceIDs [][16]byte
	order    [len(record.Signals)][]sortedRow
}

// Hold groups the rows of b by trace, and returns a Builder with only its link rows.
func Hold(b *Builder) (*Held, *Builder) {
	w := b.Pool.acquireWriter()
	defer b.Pool.releaseWriter(w)
	h := &Held{Builder: b}
	for index := range b.Tables {
		t := &b.Tables[index]
		rows := slices.Concat(w.sorter.sortRows(t))
		h.order[index] = rows
		var previous [2]uint64
		for position, r := range rows {
			if position+rowPrefetchDistance < len(rows) {
				encoding.Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(t.getPackedRow(rows[position+rowPrefetchDistance].getStart()))), 16))
			}
			if id := t.getPackedRow(r.getStart()).TraceID; id != previous && id != [2]uint64{} {
				h.TraceIDs, previous = append(h.TraceIDs, [16]byte{}), id
				page.StoreTraceID(&h.TraceIDs[len(h.TraceIDs)-1], id)
			}
		}
	}
	return h, &Builder{links: b.links, offsets: b.offsets}
}

// ForEachTable fills table with the next rows that erased does not match, and calls visit.
func (h *Held) ForEachTable(table *page.Table, symbols *[page.SymbolColumnCount][]uint32, erased *match.Predicate, indexKey uint64, visit func() error) error {
	var evaluator match.Evaluator
	b := h.Builder
	for index, signal := range record.Signals {
		t, rows := &b.Tables[index], h.order[index]
		for first := 0; first < len(rows); first += 256 {
			table.Signal, table.Rows, table.Text, table.Attributes, table.Subjects = signal, table.Rows[:0], table.Text[:0], table.Attributes[:0], table.Subjects[:0]
			for position := first; position < min(first+256, len(rows)); position++ {
				if position+rowPrefetchDistance < len(rows) {
					ahead := rows[position+rowPrefetchDistance]
					encoding.Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(t.getPackedRow(ahead.getStart()))), ahead.getPrefetchBytes()))
				}
				packed := t.getPackedRow(rows[position].getStart())
				subjects := packed.getSubjects()
				if erased != nil && (erased.IsCandidate(subjects.Fingerprints) || erased.IsCandidateTrace(signal, packed.TraceID, indexKey)) {
					candidate := &evaluator.Row
					candidate.Signal, candidate.Resource, candidate.Scope, candidate.Name = signal, b.Symbols[0].Get(packed.symbols[0]), b.Symbols[1].Get(packed.symbols[1]), b.Symbols[2].Get(packed.symbols[2])
					b.fillRow(candidate, packed)
					if isErased, err := evaluator.ConfirmCompleteRow(erased); err != nil {
						return err
					} else if isErased {
						continue
					}
				}
				attributes, body, rest := packed.getText()
				r := table.AppendRow(&packed.RowValues, subjects, attributes, body, rest)
				r.Offset = b.getOffset(&packed.RowValues)
				for column := range symbols {
					r.Symbols[column] = symbols[column][packed.symbols[column]]
				}
			}
			if err := visit(); err != nil {
				return err
			}
		}
	}
	return nil
}
