package segment

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/torvik/tombline/internal/records/record"
)

// An inherited token is a distinctive value without a key in a resource or a scope, such
// as the ID of a pod. Most rows have several, so the subject index lists such a token
// once for its dictionary block, under a number above every page number.

const (
	// tokenColumnCount symbol columns have inherited tokens: the resource and the scope.
	tokenColumnCount        = symbolName
	maxDictionaryBlockCount = maxDictionaryEntryCount / dictionaryBlockSize
	firstBlockNumber        = maxPageCount - tokenColumnCount*maxDictionaryBlockCount
	// Testing the entries of a dictionary block takes as long as reading this many index blocks.
	indexBlocksPerDictionaryBlock = 16
)

// TokenFinder sets the Subjects of row and their counts. It must give the same inherited
// tokens for the life of a file, and at least those that the rows of a Builder have. nil finds none.
type TokenFinder func(row *record.Row)

func makeBlockEntry(fingerprint uint64, column int, block uint32) uint64 {
	return fingerprint<<pageNumberBits | uint64(firstBlockNumber+uint32(column)*maxDictionaryBlockCount+block)
}

// makeSymbolRow returns a row with nothing but value. The scope of a data point has every field that another scope has.
func makeSymbolRow(column int, value []byte, subjects []record.SubjectDigest) record.Row {
	row := record.Row{Signal: record.Metrics, Subjects: subjects[:0]}
	*getSymbolField(&row, column) = value
	return row
}

// appendTokens appends the fingerprints of the inherited tokens of value. scratch is a buffer.
func (find TokenFinder) appendTokens(dst []uint64, scratch *record.Row, column int, value []byte) []uint64 {
	if find == nil || column >= tokenColumnCount || len(value) == 0 {
		return dst
	}
	*scratch = makeSymbolRow(column, value, scratch.Subjects)
	find(scratch)
	*getSymbolField(scratch, column) = nil
	return appendFingerprints(dst, scratch.Subjects[len(scratch.Subjects)-int(scratch.InheritedTokenCount):])
}

// tokenLists holds a list of fingerprints for each element of spans.
type tokenLists struct {
	fingerprints []uint64
	spans        []span
}

func (l *tokenLists) get(index uint32) []uint64 {
	return l.fingerprints[l.spans[index].start:l.spans[index].end]
}

func (l *tokenLists) isEmpty() bool { return len(l.fingerprints) == 1 }

// reset leaves count empty lists. The zero span of each tells it from a computed one.
func (l *tokenLists) reset(count int) {
	l.fingerprints, l.spans = append(l.fingerprints[:0], 0), resize(l.spans, count)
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
	listedIDs [maxDictionaryEntryCount / 64]uint64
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
	if lists.spans[symbol] == (span{}) {
		start := len(lists.fingerprints)
		lists.fingerprints = w.options.FindTokens.appendTokens(lists.fingerprints, &w.symbolRow, column, w.symbols[column].values.get(symbol))
		lists.spans[symbol] = span{uint32(start), uint32(len(lists.fingerprints))}
	}
	return lists.get(symbol)
}

func (w *Writer) getInlineTokens(column int, value []byte) []uint64 {
	t := &w.tokens[column]
	if !bytes.Equal(t.inlineValue, value) {
		t.inlineValue, t.inlineTokens = append(t.inlineValue[:0], value...), w.options.FindTokens.appendTokens(t.inlineTokens[:0], &w.symbolRow, column, value)
	}
	return t.inlineTokens
}

// hasCandidateToken reports whether an inherited token of any value of w.symbols is a candidate of erased.
func (w *Writer) hasCandidateToken(erased *Predicate) (hasCandidate bool) {
	for column := range tokenColumnCount {
		// The values are read in the order of their memory, unlike when a row first needs them.
		for symbol := range w.symbols[column].ids {
			tokens := w.getSymbolTokens(column, uint32(symbol))
			hasCandidate = hasCandidate || erased != nil && erased.isCandidate(tokens)
		}
	}
	return hasCandidate
}

// hasCandidateSymbol reports whether an inherited token of symbols is a candidate of erased.
func (w *Writer) hasCandidateSymbol(erased *Predicate, symbols *[symbolColumnCount]uint32) bool {
	return erased.isCandidate(w.getSymbolTokens(symbolResource, symbols[symbolResource])) || erased.isCandidate(w.getSymbolTokens(symbolScope, symbols[symbolScope]))
}

// addEntryTokens records the tokens of the dictionary entry id, whose first row has subjects. Skipped IDs have none.
func (t *columnTokens) addEntryTokens(id uint32, tokens []uint64, subjects subjectList) {
	// A merge finds an entry again for each row whose page has stored the value.
	if int(id) < len(t.byID.spans) {
		return
	}
	t.byID.spans = append(t.byID.spans, make([]span, int(id)-len(t.byID.spans))...)
	start := len(t.byID.fingerprints)
	for _, token := range tokens {
		if !slices.Contains(subjects.fingerprints, token) {
			t.byID.fingerprints = append(t.byID.fingerprints, token)
			continue
		}
		if t.listedByID == nil {
			t.listedByID = map[uint32][]uint64{}
		}
		t.listedByID[id] = append(t.listedByID[id], token)
		t.listedIDs[id/64] |= 1 << (id % 64)
	}
	t.byID.spans = append(t.byID.spans, span{uint32(start), uint32(len(t.byID.fingerprints))})
}

// addMentions returns subjects with those of tokens that it lacks. The result is valid until the next row.
func (w *Writer) addMentions(subjects subjectList, tokens []uint64) subjectList {
	// Linear searches of more than maxSearchCount subjects would take quadratic time.
	const maxSearchCount = 64
	if len(tokens) == 0 {
		return subjects
	}
	w.extendedSubjects = append(w.extendedSubjects[:0], subjects.fingerprints...)
	if len(subjects.fingerprints) > maxSearchCount {
		w.extendedSubjects = append(w.extendedSubjects, subtractSorted(tokens, sortDistinct(subjects.fingerprints))...)
		return subjectList{w.extendedSubjects, subjects.namedCount}
	}
	for _, token := range tokens {
		if !slices.Contains(subjects.fingerprints, token) {
			w.extendedSubjects = append(w.extendedSubjects, token)
		}
	}
	return subjectList{w.extendedSubjects, subjects.namedCount}
}

// addBlockEntries adds the tokens of the dictionaries to the subject index, after its last page.
func (w *Writer) addBlockEntries() {
	for column := range tokenColumnCount {
		lists := &w.tokens[column].byID
		for id := range uint32(len(lists.spans)) {
			for _, token := range lists.get(id) {
				w.subjectEntries.current = append(w.subjectEntries.current, makeBlockEntry(token, column, id/dictionaryBlockSize))
			}
		}
	}
}

// filePredicate is a Predicate with the dictionary entries of one File that it matches.
// A scrub only blanks entries that no row uses, so they stay valid.
type filePredicate struct {
	*Predicate
	entries atomic.Pointer[matchingEntries]
	// tracePages, once it is set, holds the sorted pages that the indexes list for TraceHashes.
	// Until then detailReadCount counts the detail frames that were read instead.
	tracePages      atomic.Pointer[[]uint32]
	detailReadCount atomic.Int64
}

type matchingEntries struct {
	// ids is sorted.
	ids [tokenColumnCount][]uint32
	// firstPage is the first page that uses one of ids, or the page count.
	firstPage uint32
	// ranges covers the pages that use one of ids.
	ranges []span
}

func bindPredicate(predicate *Predicate) *filePredicate {
	if predicate == nil {
		return nil
	}
	return &filePredicate{Predicate: predicate}
}

func (e *matchingEntries) isEmpty() bool {
	return len(e.ids[symbolResource])+len(e.ids[symbolScope]) == 0
}

// isUsedBy requires the resource and the scope of r, unless e is empty.
func (e *matchingEntries) isUsedBy(r *row) bool {
	for column, ids := range e.ids {
		if _, isFound := slices.BinarySearch(ids, r.symbols[column]); isFound {
			return true
		}
	}
	return false
}

// The methods below require the read lock.

// findSubjectPages returns the sorted pages with a row that lists or inherits one of predicate.Fingerprints.
func (f *File) findSubjectPages(predicate *filePredicate) ([]uint32, error) {
	numbers, err := f.findPages(f.Header().SubjectIndex, frameSubjectIndex, predicate.Fingerprints)
	if err != nil {
		return nil, err
	}
	pageCount, _ := slices.BinarySearch(numbers, firstBlockNumber)
	entries, err := f.matchEntries(predicate, numbers[pageCount:])
	if numbers = numbers[:pageCount]; err != nil || entries.isEmpty() {
		return numbers, err
	}
	var p page
	for number := range f.Header().listDataPages(entries.ranges) {
		if err := f.loadPage(&p, number, 0); err != nil {
			return nil, err
		}
		if err := f.decodePage(&p, ColumnResource|ColumnScope); err != nil {
			return nil, err
		}
		for index := range p.rows {
			if entries.isUsedBy(&p.rows[index]) {
				numbers = append(numbers, number)
				break
			}
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers), nil
}

// getMatchingEntries looks the fingerprints up in the index, or tests every entry if that reads fewer blocks.
func (f *File) getMatchingEntries(predicate *filePredicate) (*matchingEntries, error) {
	if entries := predicate.entries.Load(); entries != nil {
		return entries, nil
	}
	header := f.Header()
	if predicate.Candidates == ListedSubjects && len(predicate.Fingerprints) <= indexBlocksPerDictionaryBlock*int(header.Dictionaries[symbolResource].Count) {
		numbers, err := f.findPages(header.SubjectIndex, frameSubjectIndex, predicate.Fingerprints)
		if err != nil {
			return nil, err
		}
		pageCount, _ := slices.BinarySearch(numbers, firstBlockNumber)
		return f.matchEntries(predicate, numbers[pageCount:])
	}
	var numbers []uint32
	for column := range tokenColumnCount {
		for block := range header.Dictionaries[column].Count {
			numbers = append(numbers, uint32(makeBlockEntry(0, column, block)))
		}
	}
	return f.matchEntries(predicate, numbers)
}

// matchEntries sets predicate.entries from the dictionary blocks with the sorted numbers.
func (f *File) matchEntries(predicate *filePredicate, numbers []uint32) (*matchingEntries, error) {
	entries := &matchingEntries{firstPage: f.Header().Pages.Count}
	var scratch *record.Row
	var tokens []uint64
	for _, number := range numbers {
		column, blockIndex := int(number-firstBlockNumber)/maxDictionaryBlockCount, (number-firstBlockNumber)%maxDictionaryBlockCount
		if blockIndex >= f.Header().Dictionaries[column].Count {
			return nil, newCorruptionError("the subject index lists block %d, which dictionary %d lacks", blockIndex, column)
		}
		block, err := f.loadDictionaryBlock(f.getDictionary(column), column, blockIndex)
		if err != nil {
			return nil, err
		}
		if scratch == nil {
			scratch = new(record.Row)
		}
		for index := range uint32(block.count) {
			if tokens = f.findTokens.appendTokens(tokens[:0], scratch, column, block.get(index)); !predicate.isCandidate(tokens) {
				continue
			}
			*scratch = makeSymbolRow(column, block.get(index), scratch.Subjects)
			if isMatch, err := predicate.Confirm(scratch); err != nil {
				return nil, err
			} else if isMatch {
				entries.ids[column] = append(entries.ids[column], blockIndex*dictionaryBlockSize+index)
				entries.firstPage, entries.ranges = min(entries.firstPage, block.firstUses[index]), block.appendUseRanges(entries.ranges, index)
			}
		}
	}
	predicate.entries.Store(entries)
	return entries, nil
}

// removeBlockEntries takes the tokens that only the blanked entries of a dictionary block had out of the subject index.
func (n *patchPlanner) removeBlockEntries(column int, number uint32, block *dictionaryBlock, isBlanked []bool) {
	listTokens := func(expected bool) (tokens []uint64) {
		for index := range uint32(block.count) {
			if isBlanked[index] == expected {
				tokens = n.file.findTokens.appendTokens(tokens, &n.evaluator.row, column, block.get(index))
			}
		}
		return sortDistinct(tokens)
	}
	if removed := listTokens(true); len(removed) > 0 && n.patch.header.SubjectIndex.Count > 0 {
		for _, token := range subtractSorted(removed, listTokens(false)) {
			n.obsoleteEntries = append(n.obsoleteEntries, makeBlockEntry(token, column, number))
		}
	}
}
