package match

import (
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/index/hashindex"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// findSubjectPages returns the sorted pages with a row that lists or inherits one of predicate.Fingerprints.
// It requires the read lock.
func findSubjectPages(f *segment.File, predicate *FilePredicate) ([]uint32, error) {
	numbers, err := hashindex.FindPages(f, f.Header().SubjectIndex, frame.KindSubjectIndex, predicate.Fingerprints)
	if err != nil {
		return nil, err
	}
	pageCount, _ := slices.BinarySearch(numbers, page.FirstBlockNumber)
	entries, err := matchEntries(f, predicate, numbers[pageCount:])
	if numbers = numbers[:pageCount]; err != nil || entries.isEmpty() {
		return numbers, err
	}
	var p page.Page
	for number := range f.Header().ListDataPages(entries.ranges) {
		if err := f.LoadPage(&p, number, 0); err != nil {
			return nil, err
		}
		if err := f.DecodePage(&p, page.ColumnResource|page.ColumnScope); err != nil {
			return nil, err
		}
		for index := range p.Rows {
			if entries.isUsedBy(&p.Rows[index]) {
				numbers = append(numbers, number)
				break
			}
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers), nil
}

// FindIndexedPages returns the sorted pages that an index lists for predicate. It requires the read lock.
func FindIndexedPages(f *segment.File, predicate *FilePredicate) ([]uint32, error) {
	pages, err := findSubjectPages(f, predicate)
	if err != nil {
		return nil, err
	}
	tracePages, err := getCandidateTracePages(f, predicate)
	pages = append(pages, tracePages...)
	slices.Sort(pages)
	return slices.Compact(pages), err
}

// ForEachCandidatePage visits the pages that can hold a candidate of predicate,
// in order. The caller holds the read lock.
func ForEachCandidatePage(f *segment.File, predicate *FilePredicate, visit func(number uint32, entry *page.Entry)) error {
	if predicate.Mask != nil {
		listed, err := listMaskedPages(f, predicate)
		if err != nil {
			return err
		}
		return f.ForEachListedPage(listed, visit)
	}
	header := f.Header()
	if predicate.Candidates == ListedSubjects {
		listed, err := FindIndexedPages(f, predicate)
		if err != nil {
			return err
		}
		for number := uint32(0); predicate.Change != nil && number < header.Pages.Count; number++ {
			if predicate.Change.CanAffect(number) {
				listed = append(listed, number)
			}
		}
		slices.Sort(listed)
		return f.ForEachListedPage(slices.Compact(listed), visit)
	}
	entries, err := getMatchingEntries(f, predicate)
	if err != nil {
		return err
	}
	tracePages, err := getCandidateTracePages(f, predicate)
	if err != nil {
		return err
	}
	return f.ForEachPageEntry(0, header.Pages.Count, func(number uint32, entry *page.Entry) {
		_, hasTrace := slices.BinarySearch(tracePages, number)
		if hasTrace || predicate.Candidates&AnyTrace != 0 || entry.HasFingerprints() || number >= entries.firstPage || predicate.Change.CanAffect(number) {
			visit(number, entry)
		}
	})
}

// getCandidateTracePages returns the sorted pages that the indexes list for predicate.TraceHashes.
// It requires the read lock.
func getCandidateTracePages(f *segment.File, predicate *FilePredicate) ([]uint32, error) {
	if len(predicate.TraceHashes) == 0 {
		return nil, nil
	}
	if cached := predicate.tracePages.Load(); cached != nil {
		return *cached, nil
	}
	pages, err := findRecordPages(f, predicate.TraceHashes)
	if err == nil && !predicate.FindsLinkRowsByOwners {
		var linkPages []uint32
		linkPages, err = hashindex.FindTracePages(f, true, predicate.TraceHashes)
		pages = append(pages, linkPages...)
	}
	if err != nil {
		return nil, err
	}
	slices.Sort(pages)
	predicate.tracePages.Store(&pages)
	return pages, nil
}

// findRecordPages returns the pages that can hold a record with one of the sorted hashes.
func findRecordPages(f *segment.File, hashes []uint64) (pages []uint32, err error) {
	header := f.Header()
	// The link tombstones of a large cluster far outnumber the rows of a segment. With short fingerprints, they hit every page by chance.
	const minUnsearchedHashCount, maxFalseHitsPerPage = 1 << 15, 2
	falseHitCount := int64(len(hashes)) * int64(header.TraceIndex.Count) * hashindex.IndexBlockEntryCount >> (page.FingerprintBits - header.TraceShift)
	if len(hashes) < minUnsearchedHashCount || falseHitCount < maxFalseHitsPerPage*int64(header.Pages.Count) {
		return hashindex.FindTracePages(f, false, hashes)
	}
	err = f.ForEachPageEntry(0, header.Pages.Count, func(number uint32, entry *page.Entry) {
		if entry.Signal != record.Links {
			pages = append(pages, number)
		}
	})
	return pages, err
}

// canHaveCandidateTrace reports whether the trace IDs of the loaded page p have to be tested. A scan of
// few pages tests all of them, and a longer one searches the index once that is cheaper.
// It requires the read lock.
func canHaveCandidateTrace(f *segment.File, predicate *FilePredicate, p *page.Page) (bool, error) {
	if predicate.Candidates&AnyTrace != 0 || len(predicate.TraceHashes) == 0 {
		return predicate.Candidates&AnyTrace != 0, nil
	}
	if predicate.testsAllTraces {
		return true, nil
	}
	blockCount := min(len(predicate.TraceHashes), int(f.Header().TraceIndex.Count+f.Header().LinkIndex.Count))
	if predicate.tracePages.Load() == nil && predicate.detailReadCount.Add(1)*hashindex.IndexBlocksPerDetailFrame < int64(blockCount) {
		return true, nil
	}
	pages, err := getCandidateTracePages(f, predicate)
	_, isListed := slices.BinarySearch(pages, p.Number)
	return isListed, err
}
