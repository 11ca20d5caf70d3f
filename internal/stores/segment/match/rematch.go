package match

import (
	"slices"
	"sync/atomic"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/index/hashindex"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// rematch is the state of a RuleChange after a change of the matcher itself, whose additions no smaller matcher finds.
// A row is unchanged if the file indexes it under exactly its subjects, and none of those is erased.
type rematch struct {
	hasErased func(subjects []record.SubjectDigest) (bool, error)
	// Until index is set, rows are not compared, and uncomparedPageCount counts the examined pages.
	index               atomic.Pointer[symbolIndex]
	uncomparedPageCount atomic.Int64
}

// symbolIndex states how the dictionary entries of a file are indexed.
type symbolIndex struct {
	// tokenEntries is the result of hashindex.ListTokenEntries.
	tokenEntries []uint64
	// symbols has ResultMatch for each dictionary entry with a subject that is erased, or is no indexed inherited token.
	symbols [len(record.Signals)][page.SymbolColumnCount]encoding.ResultSet
}

// indexBlocksPerPage blocks of the subject index take as long to read as the matcher takes for a page.
const indexBlocksPerPage = 32

// NewRematch returns a RuleChange that affects only the rows of f whose subjects differ from their fingerprints, or
// include one for which hasErased is true. hasErased must know every tombstone that an earlier matcher has applied to f.
func NewRematch(f *segment.File, appendSubjects func(dst []record.SubjectDigest, row *record.Row) []record.SubjectDigest,
	hasErased func([]record.SubjectDigest) (bool, error),
) *RuleChange {
	change := NewRuleChange(f, appendSubjects)
	change.rematch = &rematch{hasErased: hasErased}
	return change
}

// IsRematch reports whether c, which may be nil, is a result of NewRematch.
func (c *RuleChange) IsRematch() bool { return c != nil && c.rematch != nil }

// SetTokenEntries passes the result of hashindex.ListTokenEntries to a rematch of f. Only
// then does a Scrub also remove the fingerprints that the matcher no longer finds.
func (c *RuleChange) SetTokenEntries(f *segment.File, tokenEntries []uint64) {
	index := &symbolIndex{tokenEntries: tokenEntries}
	for signalIndex := range index.symbols {
		for column, table := range f.Header().Dictionaries {
			index.symbols[signalIndex][column] = encoding.NewResultSet(int(table.Count) * page.DictionaryBlockSize)
		}
	}
	c.rematch.index.CompareAndSwap(nil, index)
}

// canCompareRows reports whether c is a rematch with token entries. It reads those once the pages
// of f have cost as much, so a lookup does not, and a long scan helps the backfill. It requires the read lock.
func (c *RuleChange) canCompareRows(f *segment.File) (_ bool, err error) {
	if c.rematch == nil || c.rematch.index.Load() != nil {
		return c.rematch != nil, nil
	}
	blockCount := f.Header().SubjectIndex.Count
	if c.rematch.uncomparedPageCount.Add(1) != int64(1+blockCount/indexBlocksPerPage) {
		return false, nil
	}
	var tokenEntries []uint64
	for block := range blockCount {
		if tokenEntries, err = hashindex.AppendTokenEntries(tokenEntries, f, block); err != nil {
			return false, err
		}
	}
	c.SetTokenEntries(f, tokenEntries)
	return true, nil
}

// rematchBuffers is the part of addedSubjects that only a rematch uses.
type rematchBuffers struct {
	// isChanged is empty, or has an element for each of addedSubjects.Rows.
	isChanged []bool
	// tokens holds the sorted result of appendIndexedTokens for the resource and the scope tokenSymbols, if hasTokens.
	tokens       []uint64
	tokenSymbols [page.TokenColumnCount]uint32
	hasTokens    bool

	found, listed []uint64
	symbolRow     record.Row
}

// IsComplete reports whether the fingerprints of a row that Get lacks are obsolete.
func (a *addedSubjects) IsComplete(rowIndex uint16) bool {
	return len(a.Rows) > 0 && len(a.isChanged) > 0 && a.isChanged[rowIndex]
}

// findChangedRows is Find for a rematch. Each changed row gets its subjects, except inherited tokens that need no mention.
func (a *addedSubjects) findChangedRows(change *RuleChange, f *segment.File, p *page.Page) error {
	const matchedColumns = page.SymbolColumns | page.ColumnKind | page.ColumnAttributes | page.ColumnBody | page.ColumnRest
	if err := f.DecodePage(p, matchedColumns|page.ColumnSubjects); err != nil {
		return err
	}
	a.Digests, a.hasTokens = a.Digests[:0], false
	for index := range p.Rows {
		r, start := &p.Rows[index], len(a.Digests)
		skipped, err := a.findIndexedSymbols(change, f, p, r)
		if err != nil {
			return err
		}
		isChanged, err := a.compareRow(change, f, p, r, matchedColumns&^skipped)
		if isChanged && skipped != 0 && err == nil {
			// The row may also list an inherited token itself.
			if a.Digests, err = a.Digests[:start], loadSymbols(f, p, r); err == nil {
				isChanged, err = a.compareRow(change, f, p, r, matchedColumns)
			}
		}
		if err != nil {
			return err
		}
		if !isChanged {
			a.Digests = a.Digests[:start]
		}
		a.Rows, a.isChanged = append(a.Rows, encoding.Span{Start: uint32(start), End: uint32(len(a.Digests))}), append(a.isChanged, isChanged)
	}
	isAffected := slices.Contains(a.isChanged, true)
	if change.pages.Set(p.Number, isAffected); !isAffected {
		a.Rows = a.Rows[:0]
	}
	return nil
}

func loadSymbols(f *segment.File, p *page.Page, r *page.Row) (err error) {
	for column := 0; column < len(r.Symbols) && err == nil; column++ {
		err = loadSymbol(f, p, column, r.Symbols[column])
	}
	return err
}

func loadSymbol(f *segment.File, p *page.Page, column int, symbol uint32) (err error) {
	if symbol&page.InlineSymbol == 0 {
		_, err = f.LoadDictionaryBlock(p.Dictionaries[column], column, symbol/page.DictionaryBlockSize)
	}
	return err
}

// findIndexedSymbols returns the symbol columns of r that the matcher can skip, and loads the others.
func (a *addedSubjects) findIndexedSymbols(change *RuleChange, f *segment.File, p *page.Page, r *page.Row) (skipped page.Columns, _ error) {
	for column, symbol := range r.Symbols {
		if symbol&page.InlineSymbol != 0 {
			continue
		}
		results := change.rematch.index.Load().symbols[p.Signal-1][column]
		result := results.Get(symbol)
		if result != encoding.ResultKnown {
			if err := loadSymbol(f, p, column, symbol); err != nil {
				return 0, err
			}
		}
		if result == 0 {
			start := len(a.Digests)
			a.part = record.Row{Signal: p.Signal}
			*page.GetSymbolField(&a.part, column) = p.GetSymbol(column, symbol)
			a.Digests = change.appendAdded(a.Digests, &a.part)
			isErased, err := change.rematch.hasErased(a.Digests[start:])
			if err != nil {
				return 0, err
			}
			a.listed = a.appendIndexedTokens(a.listed[:0], change, f, p, column, symbol)
			a.found = page.AppendFingerprints(a.found[:0], a.Digests[start:])
			a.Digests, result = a.Digests[:start], results.Set(symbol, isErased || !a.areFingerprintsEqual())
		}
		if result == encoding.ResultKnown {
			skipped |= 1 << column
		}
	}
	return skipped, nil
}

// appendIndexedTokens appends the inherited tokens by which the subject index leads to a loaded symbol.
func (a *addedSubjects) appendIndexedTokens(dst []uint64, change *RuleChange, f *segment.File, p *page.Page, column int, symbol uint32) []uint64 {
	if symbol&page.InlineSymbol != 0 {
		return dst
	}
	start := len(dst)
	dst = f.FindTokens.AppendTokens(dst, &a.symbolRow, column, p.GetSymbol(column, symbol))
	return dst[:start+len(slices.DeleteFunc(dst[start:], func(token uint64) bool {
		_, isIndexed := slices.BinarySearch(change.rematch.index.Load().tokenEntries, hashindex.MakeBlockEntry(token, column, symbol/page.DictionaryBlockSize))
		return !isIndexed
	}))]
}

// areFingerprintsEqual compares found and listed as sets, and may reorder both.
func (a *rematchBuffers) areFingerprintsEqual() bool {
	if slices.Equal(a.found, a.listed) {
		return true
	}
	slices.Sort(a.found)
	slices.Sort(a.listed)
	return slices.Equal(slices.Compact(a.found), slices.Compact(a.listed))
}

// compareRow appends to a.Digests the subjects in columns of r, whose symbols are loaded, and reports whether r has changed.
func (a *addedSubjects) compareRow(change *RuleChange, f *segment.File, p *page.Page, r *page.Row, columns page.Columns) (bool, error) {
	a.part.Resource, a.part.Scope, a.part.Name = nil, nil, nil
	a.arena = p.FillRow(&a.part, r, columns, nil, a.arena[:0])
	start := len(a.Digests)
	if a.Digests = change.appendAdded(a.Digests, &a.part); len(a.Digests) == start {
		return r.Subjects.Length() > 0, nil
	}
	if isErased, err := change.rematch.hasErased(a.Digests[start:]); isErased || err != nil {
		return isErased, err
	}
	a.listed = append(a.listed[:0], p.GetSubjects(r)...)
	if columns&(page.ColumnResource|page.ColumnScope) != 0 {
		if err := a.setTokens(change, f, p, r); err != nil {
			return false, err
		}
		slices.Sort(a.listed)
		a.Digests = a.Digests[:start+len(slices.DeleteFunc(a.Digests[start:], func(digest record.SubjectDigest) bool {
			_, isInherited := slices.BinarySearch(a.tokens, page.FingerprintSubject(digest))
			_, isListed := slices.BinarySearch(a.listed, page.FingerprintSubject(digest))
			return isInherited && !isListed
		}))]
	}
	a.found = page.AppendFingerprints(a.found[:0], a.Digests[start:])
	return !a.areFingerprintsEqual(), nil
}

// setTokens sets a.tokens for r.
func (a *addedSubjects) setTokens(change *RuleChange, f *segment.File, p *page.Page, r *page.Row) error {
	symbols := [page.TokenColumnCount]uint32(r.Symbols[:])
	if a.hasTokens && symbols == a.tokenSymbols {
		return nil
	}
	if err := loadSymbols(f, p, r); err != nil {
		return err
	}
	a.tokens, a.tokenSymbols, a.hasTokens = a.tokens[:0], symbols, true
	for column, symbol := range symbols {
		a.tokens = a.appendIndexedTokens(a.tokens, change, f, p, column, symbol)
	}
	slices.Sort(a.tokens)
	return nil
}
