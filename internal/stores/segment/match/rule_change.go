package match

import (
	"cmp"
	"math"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// RuleChange finds the subjects that newer matching rules add to the rows of one File.
// A row, page or dictionary block with such a subject is affected. Scrubs only remove
// rows, so one that is unaffected stays so, and is examined once for all scans and the
// backfill. It holds no subject, and is safe for concurrent use.
type RuleChange struct {
	appendAdded func(dst []record.SubjectDigest, row *record.Row) []record.SubjectDigest
	pages       encoding.ResultSet
	// blocks is by signal, which decides how a dictionary entry is parsed.
	blocks [len(record.Signals)][page.SymbolColumnCount]encoding.ResultSet
	// rematch is nil, except after NewRematch.
	rematch *rematch
}

// NewRuleChange returns the change whose subjects appendAdded finds. The subjects
// that it finds in a row must be the union of those in each field and each attribute, less
// any that an attribute of the row rules out.
func NewRuleChange(f *segment.File, appendAdded func(dst []record.SubjectDigest, row *record.Row) []record.SubjectDigest) *RuleChange {
	header := f.Header()
	change := &RuleChange{appendAdded: appendAdded, pages: encoding.NewResultSet(int(header.Pages.Count))}
	for signalIndex := range change.blocks {
		for column, table := range header.Dictionaries {
			change.blocks[signalIndex][column] = encoding.NewResultSet(int(table.Count))
		}
	}
	return change
}

// CanAffect reports whether c, which may be nil, is not known to leave a page as it is.
func (c *RuleChange) CanAffect(pageNumber uint32) bool {
	return c != nil && c.pages.Get(pageNumber) != encoding.ResultKnown
}

// addedSubjects holds what a RuleChange adds to the rows of one page.
type addedSubjects struct {
	Digests []record.SubjectDigest
	// Rows holds a range of digests for each row. It is empty if the page is unaffected.
	Rows []encoding.Span

	part  record.Row
	arena []byte
	rematchBuffers
}

func (a *addedSubjects) Get(rowIndex uint16) []record.SubjectDigest {
	if len(a.Rows) == 0 {
		return nil
	}
	return a.Digests[a.Rows[rowIndex].Start:a.Rows[rowIndex].End]
}

// isPartAffected reports whether change finds a subject in a.part.
func (a *addedSubjects) isPartAffected(change *RuleChange) bool {
	a.Digests = change.appendAdded(a.Digests[:0], &a.part)
	return len(a.Digests) > 0
}

func (a *addedSubjects) hasAffectedSymbol(change *RuleChange, signal record.Signal, column int, text []byte, spans []encoding.Span) bool {
	a.part = record.Row{Signal: signal}
	field := page.GetSymbolField(&a.part, column)
	return slices.ContainsFunc(spans, func(s encoding.Span) bool {
		*field = text[s.Start:s.End]
		return s.Length() > 0 && a.isPartAffected(change)
	})
}

// Find sets a for the loaded page p of f. change may be nil. It requires the read lock.
func (a *addedSubjects) Find(change *RuleChange, f *segment.File, p *page.Page) error {
	if a.Rows, a.isChanged = a.Rows[:0], a.isChanged[:0]; len(p.Rows) == 0 || !change.CanAffect(p.Number) {
		return nil
	}
	if p.Signal == record.Links {
		change.pages.Set(p.Number, false)
		return nil
	}
	if canCompare, err := change.canCompareRows(f); err != nil {
		return err
	} else if canCompare {
		return a.findChangedRows(change, f, p)
	}
	columns, err := a.findAffectedColumns(change, f, p)
	if err != nil {
		return err
	}
	a.Digests, a.part = a.Digests[:0], record.Row{}
	for index := 0; columns != 0 && index < len(p.Rows); index++ {
		r, examined := &p.Rows[index], columns|page.ColumnKind|page.ColumnAttributes
		for column, symbol := range r.Symbols {
			if block := symbol / page.DictionaryBlockSize; columns&(1<<column) == 0 || symbol&page.InlineSymbol != 0 {
				continue
			} else if change.blocks[p.Signal-1][column].Get(block) == encoding.ResultKnown {
				examined &^= 1 << column
			} else if _, err := f.LoadDictionaryBlock(p.Dictionaries[column], column, block); err != nil {
				return err
			}
		}
		a.part.Resource, a.part.Scope, a.part.Name = nil, nil, nil
		a.arena = p.FillRow(&a.part, r, examined, nil, a.arena[:0])
		start := len(a.Digests)
		a.Digests = change.appendAdded(a.Digests, &a.part)
		a.Rows = append(a.Rows, encoding.Span{Start: uint32(start), End: uint32(len(a.Digests))})
	}
	if change.rematch == nil { // A page without subjects can have obsolete fingerprints.
		change.pages.Set(p.Number, len(a.Digests) > 0)
	}
	if len(a.Digests) == 0 {
		a.Rows = a.Rows[:0]
	}
	return nil
}

// findAffectedColumns returns the columns of p that can hold an added subject. It
// examines each distinct value once, and builds no row.
func (a *addedSubjects) findAffectedColumns(change *RuleChange, f *segment.File, p *page.Page) (columns page.Columns, _ error) {
	if err := f.DecodePage(p, page.SymbolColumns|page.ColumnKind|page.ColumnAttributes|page.ColumnBody|page.ColumnRest); err != nil {
		return 0, err
	}
	for column := range page.SymbolColumnCount {
		isAffected, err := a.canAffectSymbols(change, f, p, column)
		if err != nil {
			return 0, err
		}
		if isAffected {
			columns |= 1 << column
		}
	}
	// The distinct attributes are adjacent. Each is examined alone, because it may rule out a subject of its own rows only.
	distinct := encoding.Span{Start: math.MaxUint32}
	for _, s := range p.Attributes {
		distinct = encoding.Span{Start: min(distinct.Start, s.Start), End: max(distinct.End, s.End)}
	}
	a.part = record.Row{Signal: p.Signal}
	for offset := distinct.Start; offset < distinct.End && columns&page.ColumnAttributes == 0; offset += uint32(len(a.part.Attributes)) {
		remaining := p.GetText(encoding.Span{Start: offset, End: distinct.End})
		_, _, _, size := wire.ReadField(remaining)
		if a.part.Attributes = remaining[:cmp.Or(size, len(remaining))]; a.isPartAffected(change) {
			columns |= page.ColumnAttributes
		}
	}
	// A value that ends at or before an earlier one repeats it. The kind of a metric decides how its rest is parsed.
	a.part = record.Row{Signal: p.Signal}
	var bodyEnd, restEnd uint32
	for index := range p.Rows {
		r := &p.Rows[index]
		if r.Body.End <= bodyEnd && r.Rest.End <= restEnd && p.Signal != record.Metrics {
			continue
		}
		bodyEnd, restEnd = max(bodyEnd, r.Body.End), max(restEnd, r.Rest.End)
		if a.part.Kind, a.part.Body, a.part.Rest = r.Kind, p.GetText(r.Body), p.GetText(r.Rest); a.isPartAffected(change) {
			return columns | page.ColumnBody | page.ColumnRest, nil
		}
	}
	return columns, nil
}

// canAffectSymbols reports whether p has an affected value in a symbol column, or refers to an affected block.
func (a *addedSubjects) canAffectSymbols(change *RuleChange, f *segment.File, p *page.Page, column int) (bool, error) {
	results, inline := change.blocks[p.Signal-1][column], &p.InlineSymbols[column]
	var union uint32
	for index := range p.Rows {
		symbol := p.Rows[index].Symbols[column]
		if symbol&page.InlineSymbol != 0 {
			continue
		}
		number := symbol / page.DictionaryBlockSize
		result := results.Get(number)
		if result == 0 {
			block, err := f.LoadDictionaryBlock(p.Dictionaries[column], column, number)
			if err != nil {
				return false, err
			}
			result = results.Set(number, a.hasAffectedSymbol(change, p.Signal, column, block.Text, block.Spans[:block.Count]))
		}
		union |= result
	}
	return union&encoding.ResultMatch != 0 || a.hasAffectedSymbol(change, p.Signal, column, inline.Text, inline.Spans), nil
}
