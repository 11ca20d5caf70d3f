package build

import (
	"bytes"
	"slices"

	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/index/hashindex"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// tokenLists holds a list of fingerprints for each element of spans.
type tokenLists struct {
	fingerprints []uint64
	spans        []encoding.Span
}

func (l *tokenLists) get(index uint32) []uint64 {
	return l.fingerprints[l.spans[index].Start:l.spans[index].End]
}

func (l *tokenLists) isEmpty() bool { return len(l.fingerprints) == 1 }

// reset leaves count empty lists. The zero span of each tells it from a computed one.
func (l *tokenLists) reset(count int) {
	l.fingerprints, l.spans = append(l.fingerprints[:0], 0), encoding.Resize(l.spans, count)
	clear(l.spans)
}

// columnTokens is the state of a Writer for the inherited tokens of one symbol column.
type columnTokens struct {
	// bySymbol follows the symbolTable, and byID the dictionary.
	bySymbol, byID tokenLists
	// listedByID holds the tokens of a dictionary entry that its first row has as subjects. An
	// operator's key names those, so each row lists them, and the index leads straight to its page.
	listedByID map[uint32][]uint64
	// listedIDs has a bit for each key of listedByID, which spares most rows the lookup.
	listedIDs [page.MaxDictionaryEntryCount / 64]uint64
	// inlineTokens are those of inlineValue, the last value outside the symbolTable.
	inlineValue  []byte
	inlineTokens []uint64
}

func (t *columnTokens) reset() {
	t.byID.reset(1)
	clear(t.listedIDs[:])
	t.listedByID, t.inlineValue, t.inlineTokens = nil, nil, t.inlineTokens[:0]
}

// getSymbolTokens returns the inherited tokens of a value of the symbolTable.
func (w *Writer) getSymbolTokens(column int, symbol uint32) []uint64 {
	lists := &w.tokens[column].bySymbol
	if lists.spans[symbol] == (encoding.Span{}) {
		start := len(lists.fingerprints)
		lists.fingerprints = w.options.FindTokens.AppendTokens(lists.fingerprints, &w.symbolRow, column, w.symbols[column].values.Get(symbol))
		lists.spans[symbol] = encoding.Span{Start: uint32(start), End: uint32(len(lists.fingerprints))}
	}
	return lists.get(symbol)
}

func (w *Writer) getInlineTokens(column int, value []byte) []uint64 {
	t := &w.tokens[column]
	if !bytes.Equal(t.inlineValue, value) {
		t.inlineValue, t.inlineTokens = append(t.inlineValue[:0], value...), w.options.FindTokens.AppendTokens(t.inlineTokens[:0], &w.symbolRow, column, value)
	}
	return t.inlineTokens
}

// hasCandidateToken reports whether an inherited token of any value of w.symbols is a candidate of erased.
func (w *Writer) hasCandidateToken(erased *match.Predicate) (hasCandidate bool) {
	for column := range page.TokenColumnCount {
		// The values are read in the order of their memory, unlike when a row first needs them.
		for symbol := range w.symbols[column].ids {
			tokens := w.getSymbolTokens(column, uint32(symbol))
			hasCandidate = hasCandidate || erased != nil && erased.IsCandidate(tokens)
		}
	}
	return hasCandidate
}

// hasCandidateSymbol reports whether an inherited token of symbols is a candidate of erased.
func (w *Writer) hasCandidateSymbol(erased *match.Predicate, symbols *[page.SymbolColumnCount]uint32) bool {
	return erased.IsCandidate(w.getSymbolTokens(page.SymbolResource, symbols[page.SymbolResource])) || erased.IsCandidate(w.getSymbolTokens(page.SymbolScope, symbols[page.SymbolScope]))
}

// addEntryTokens records the tokens of the dictionary entry id, whose first row has subjects. Skipped IDs have none.
func (t *columnTokens) addEntryTokens(id uint32, tokens []uint64, subjects page.SubjectList) {
	// A merge finds an entry again for each row whose page has stored the value.
	if int(id) < len(t.byID.spans) {
		return
	}
	t.byID.spans = append(t.byID.spans, make([]encoding.Span, int(id)-len(t.byID.spans))...)
	start := len(t.byID.fingerprints)
	for _, token := range tokens {
		if !slices.Contains(subjects.Fingerprints, token) {
			t.byID.fingerprints = append(t.byID.fingerprints, token)
			continue
		}
		if t.listedByID == nil {
			t.listedByID = map[uint32][]uint64{}
		}
		t.listedByID[id] = append(t.listedByID[id], token)
		t.listedIDs[id/64] |= 1 << (id % 64)
	}
	t.byID.spans = append(t.byID.spans, encoding.Span{Start: uint32(start), End: uint32(len(t.byID.fingerprints))})
}

// addMentions returns subjects with those of tokens that it lacks. The result is valid until the next row.
func (w *Writer) addMentions(subjects page.SubjectList, tokens []uint64) page.SubjectList {
	// Linear searches of more than maxSearchCount subjects would take quadratic time.
	const maxSearchCount = 64
	if len(tokens) == 0 {
		return subjects
	}
	w.extendedSubjects = append(w.extendedSubjects[:0], subjects.Fingerprints...)
	if len(subjects.Fingerprints) > maxSearchCount {
		w.extendedSubjects = append(w.extendedSubjects, encoding.SubtractSorted(tokens, encoding.SortDistinct(subjects.Fingerprints))...)
		return page.SubjectList{Fingerprints: w.extendedSubjects, NamedCount: subjects.NamedCount}
	}
	for _, token := range tokens {
		if !slices.Contains(subjects.Fingerprints, token) {
			w.extendedSubjects = append(w.extendedSubjects, token)
		}
	}
	return page.SubjectList{Fingerprints: w.extendedSubjects, NamedCount: subjects.NamedCount}
}

// addBlockEntries adds the tokens of the dictionaries to the subject index, after its last page.
func (w *Writer) addBlockEntries() {
	for column := range page.TokenColumnCount {
		lists := &w.tokens[column].byID
		for id := range uint32(len(lists.spans)) {
			for _, token := range lists.get(id) {
				w.subjectEntries.Current = append(w.subjectEntries.Current, hashindex.MakeBlockEntry(token, column, id/page.DictionaryBlockSize))
			}
		}
	}
}
