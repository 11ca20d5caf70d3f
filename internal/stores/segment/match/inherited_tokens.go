package match

import (
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/index/hashindex"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

const (
	// Testing the entries of a dictionary block takes as long as reading this many index blocks.
	indexBlocksPerDictionaryBlock = 128
)

type matchingEntries struct {
	// ids is sorted.
	ids [page.TokenColumnCount][]uint32
	// firstPage is the first page that uses one of ids, or the page count.
	firstPage uint32
	// ranges covers the pages that use one of ids.
	ranges []encoding.Span
}

func (e *matchingEntries) isEmpty() bool {
	return len(e.ids[page.SymbolResource])+len(e.ids[page.SymbolScope]) == 0
}

// isUsedBy requires the resource and the scope of r, unless e is empty.
func (e *matchingEntries) isUsedBy(r *page.Row) bool {
	for column, ids := range e.ids {
		if _, isFound := slices.BinarySearch(ids, r.Symbols[column]); isFound {
			return true
		}
	}
	return false
}

// getMatchingEntries looks the fingerprints up in the index, or tests every entry if that reads fewer blocks.
// It requires the read lock.
func getMatchingEntries(f *segment.File, predicate *FilePredicate) (*matchingEntries, error) {
	if entries := predicate.entries.Load(); entries != nil {
		return entries, nil
	}
	header := f.Header()
	if predicate.Candidates == ListedSubjects && min(len(predicate.Fingerprints), int(header.SubjectIndex.Count)) <= indexBlocksPerDictionaryBlock*int(header.Dictionaries[page.SymbolResource].Count) {
		numbers, err := hashindex.FindPages(f, header.SubjectIndex, frame.KindSubjectIndex, predicate.Fingerprints)
		if err != nil {
			return nil, err
		}
		pageCount, _ := slices.BinarySearch(numbers, page.FirstBlockNumber)
		return matchEntries(f, predicate, numbers[pageCount:])
	}
	var numbers []uint32
	for column := range page.TokenColumnCount {
		for block := range header.Dictionaries[column].Count {
			numbers = append(numbers, uint32(hashindex.MakeBlockEntry(0, column, block)))
		}
	}
	return matchEntries(f, predicate, numbers)
}

// matchEntries sets predicate.entries from the dictionary blocks with the sorted numbers.
// It requires the read lock.
func matchEntries(f *segment.File, predicate *FilePredicate, numbers []uint32) (*matchingEntries, error) {
	entries := &matchingEntries{firstPage: f.Header().Pages.Count}
	var scratch *record.Row
	var tokens []uint64
	for _, number := range numbers {
		column, blockIndex := int(number-page.FirstBlockNumber)/page.MaxDictionaryBlockCount, (number-page.FirstBlockNumber)%page.MaxDictionaryBlockCount
		if blockIndex >= f.Header().Dictionaries[column].Count {
			return nil, frame.NewCorruptionError("the subject index lists block %d, which dictionary %d lacks", blockIndex, column)
		}
		block, err := f.LoadDictionaryBlock(f.GetDictionary(column), column, blockIndex)
		if err != nil {
			return nil, err
		}
		if scratch == nil {
			scratch = new(record.Row)
		}
		for index := range uint32(block.Count) {
			if tokens = f.FindTokens.AppendTokens(tokens[:0], scratch, column, block.Get(index)); !predicate.IsCandidate(tokens) {
				continue
			}
			*scratch = page.MakeSymbolRow(column, block.Get(index), scratch.Subjects)
			if isMatch, err := predicate.Confirm(scratch); err != nil {
				return nil, err
			} else if isMatch {
				entries.ids[column] = append(entries.ids[column], blockIndex*page.DictionaryBlockSize+index)
				entries.firstPage, entries.ranges = min(entries.firstPage, block.FirstUses[index]), block.AppendUseRanges(entries.ranges, index)
			}
		}
	}
	predicate.entries.Store(entries)
	return entries, nil
}
