package scan

import (
	"bytes"
	"encoding/base64"
	"slices"

	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/index/hashindex"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

const (
	// Reading a page costs as much as testing the filters of about pagesPerCandidate. A scan reads up to minCandidateCount
	// and one in that many pages without another index.
	pagesPerCandidate, minCandidateCount = 64, 4
	// A value that is on most pages in the first filterSampleBytes of a table is not searched in the rest.
	filterSampleBytes, minSampledPageCount = 16 << 10, 16
)

// valueProbe tests the value filters of a page.
type valueProbe struct {
	// hashes must all be present. nestedHashes need not be in a page that can have a nested key.
	hashes, nestedHashes []uint64
	// grams, unless nil, has those of each of Selection.BodyTexts.
	grams [][]uint64
}

// The results of a valueProbe.
const (
	canMatch = iota
	needsNestedKey
	cannotMatch
)

func (p *valueProbe) testFilters(filters *page.ValueFilters) uint8 {
	lacksValue := func(hash uint64) bool { return !filters.CanHaveValue(hash) }
	switch {
	case slices.ContainsFunc(p.hashes, lacksValue) || p.grams != nil && !slices.ContainsFunc(p.grams, filters.CanHaveGrams):
		return cannotMatch
	case slices.ContainsFunc(p.nestedHashes, lacksValue):
		return needsNestedKey
	}
	return canMatch
}

// listGrams returns the grams of each of texts, or nil if one has none.
func listGrams(texts [][]byte) (grams [][]uint64) {
	for _, text := range texts {
		hashes := page.AppendGramHashes(nil, text)
		if len(hashes) == 0 {
			return nil
		}
		grams = append(grams, hashes)
	}
	return grams
}

// newValueProbe leaves out the hints that an entry of a dictionary can pass. It requires the read lock.
func (s *Scan) newValueProbe() (*valueProbe, error) {
	probe := &valueProbe{grams: listGrams(s.selection.BodyTexts)}
	for index := range s.attributes {
		hint := &s.attributes[index]
		if len(hint.Value) < page.MinFilteredBytes || hint.IsNested && len(s.nested.hashes) == 0 {
			continue
		}
		decoded, decodeErr := base64.StdEncoding.AppendDecode(nil, hint.Value)
		isInteger := len(bytes.Trim(hint.Value, "-0123456789")) == 0
		hasValue := func(text []byte) bool {
			return isInteger || bytes.Contains(text, hint.Value) || decodeErr == nil && bytes.Contains(text, decoded)
		}
		isInDictionary, err := s.hasDictionaryMatch(&hint.resource, hasValue)
		if err == nil && !isInDictionary && hint.IsNested {
			isInDictionary, err = s.hasDictionaryMatch(&s.nested.scope, func([]byte) bool { return true })
		}
		switch {
		case err != nil:
			return nil, err
		case isInDictionary:
		case hint.IsNested:
			probe.nestedHashes = append(probe.nestedHashes, page.HashValue(hint.Value))
		default:
			probe.hashes = append(probe.hashes, page.HashValue(hint.Value))
		}
	}
	return probe, nil
}

// hasDictionaryMatch reports whether filter and hasValue accept an entry. hasValue accepts each text that contains such an entry.
func (s *Scan) hasDictionaryMatch(filter *symbolFilter, hasValue func(text []byte) bool) (bool, error) {
	dictionary, err := s.file.LoadDictionary(filter.column)
	for index := 0; err == nil && index < len(dictionary.Blocks); index++ {
		if block := dictionary.Blocks[index].Load(); hasValue(block.Text) {
			for id := range uint32(block.Count) {
				if entry := block.Get(id); hasValue(entry) && filter.match(entry) {
					return true, nil
				}
			}
		}
	}
	return false, err
}

// findCandidatePages returns in order the pages that the value filters do not exclude, unless isFiltered is false. It requires the read lock.
func (s *Scan) findCandidatePages() (numbers []uint32, isFiltered bool, _ error) {
	f, header := s.file, s.file.Header()
	table, summary := header.GetFilterTable(s.selection.Signal), &header.Signals[s.selection.Signal-1]
	if table.Count == 0 || len(s.attributes)+len(s.selection.BodyTexts) == 0 || s.selection.BoundServiceRows(f) < int(summary.EndPage-summary.FirstPage)/pagesPerCandidate {
		return nil, false, nil
	}
	probe, err := s.newValueProbe()
	if err != nil || len(probe.hashes)+len(probe.nestedHashes)+len(probe.grams) == 0 {
		return nil, false, err
	}
	results, testedCount, matchCount := make([]uint8, header.Pages.Count), 0, 0
	test := func(filters *page.FilterFrame) {
		if results[filters.PageNumber], testedCount = probe.testFilters(&filters.ValueFilters), testedCount+1; results[filters.PageNumber] == canMatch && filters.PageOffset != 0 {
			matchCount++
		}
	}
	offset, err := f.VisitFilters(table, table.Offset, filterSampleBytes, test)
	end := table.Offset + int64(table.Count)
	if err != nil || offset < end && testedCount >= minSampledPageCount && matchCount > testedCount*7/8 {
		return nil, false, err
	}
	for err == nil && offset < end {
		offset, err = f.VisitFilters(table, offset, frame.MaxChunkBytes, test)
	}
	if err != nil {
		return nil, false, err
	}
	for _, hint := range s.selection.AttributeHints {
		if hint.TraceID == nil {
			continue
		}
		tracePages, err := hashindex.FindTracePages(f, false, []uint64{page.HashRowTrace(s.selection.Signal, hint.TraceID, f.IndexKey)})
		if err != nil {
			return nil, false, err
		}
		for _, number := range tracePages {
			if int(number) < len(results) {
				results[number] = canMatch
			}
		}
	}
	err = f.ForEachPageEntry(summary.FirstPage, summary.EndPage, func(number uint32, entry *page.Entry) {
		if result := results[number]; entry.Signal == s.selection.Signal && (result == canMatch || result == needsNestedKey && s.nested.canBeInRecords(entry)) {
			numbers = append(numbers, number)
		}
	})
	return numbers, true, err
}
