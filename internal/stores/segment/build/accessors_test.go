package build

import (
	"slices"

	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// CountFreeWriters returns the number of Writers that p keeps.
func (p *Pool) CountFreeWriters() int { return len(p.writers) }

// LimitUnion replaces maxUnionBytes for w.
func (w *Writer) LimitUnion(sizeBytes int) { w.options.unionBytes = sizeBytes }

// CountSymbols returns the number of distinct values of column that w has loaded.
func (w *Writer) CountSymbols(column int) int { return len(w.symbols[column].ids) }

// CountDictionaryEntries returns the number of values that the dictionary of column has admitted.
func (w *Writer) CountDictionaryEntries(column int) int {
	return len(w.dictionaries[column].firstUses) - 1
}

// ShiftResourceTokens lists the inherited tokens of each resource under an ID that is higher by distance, as a merge of release 0.2.0 could.
func (w *Writer) ShiftResourceTokens(distance int) {
	lists := &w.tokens[page.SymbolResource].byID
	lists.spans = slices.Insert(lists.spans, 1, make([]encoding.Span, distance)...)
}
