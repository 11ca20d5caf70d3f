package segment

import (
	"slices"

	"github.com/torvik/tombline/internal/records/record"
)

// Reading the detail frame of a page takes as long as reading this many index blocks.
const indexBlocksPerDetailFrame = 4

// isCandidateTrace reports whether the TraceID of a row with signal makes it a candidate.
func (p *Predicate) isCandidateTrace(signal record.Signal, traceID [2]uint64, indexKey uint64) bool {
	if p.Candidates == AnySubjectOrTrace || len(p.TraceHashes) == 0 || traceID == [2]uint64{} {
		return p.Candidates == AnySubjectOrTrace && traceID != [2]uint64{}
	}
	var id [16]byte
	storeTraceID(&id, traceID)
	_, isListed := slices.BinarySearch(p.TraceHashes, hashRowTrace(signal, &id, indexKey))
	return isListed
}

// hashRowTrace returns the hash of the trace of a row with signal and traceID.
func hashRowTrace(signal record.Signal, traceID *[16]byte, indexKey uint64) uint64 {
	if signal == record.Links {
		return record.TraceDigest(*traceID).Hash()
	}
	return record.HashTrace(traceID, indexKey)
}

// ForEachTraceID visits, a page at a time and without a lock, the trace IDs of the rows in offsets, except
// link rows. An ID may repeat. offsets.Through 0 is unbounded. ids is valid during the call, and an error ends the visits.
func (f *File) ForEachTraceID(offsets Range, visit func(ids [][16]byte) error) error {
	var p page
	var ids [][16]byte
	header, scan := f.Header(), f.NewScan(&Selection{Offsets: offsets}, nil, nil)
	offsets, coversOffsets := scan.selection.GetOffsets(), scan.coversOffsets()
	listIDs := func(number uint32, signal record.Signal) error {
		if err := f.loadPage(&p, number, ColumnTraceID); err != nil || p.signal != signal {
			return err
		}
		if coversOffsets {
			for stored := p.getStoredTraceIDs(); len(stored) >= 16; stored = stored[16:] {
				ids = append(ids, [16]byte(stored))
			}
			return nil
		}
		err := p.decode(ColumnTraceID | columnPosition)
		var previous [2]uint64
		for index := 0; err == nil && index < len(p.rows); index++ {
			if r := &p.rows[index]; r.traceID != previous && r.traceID != [2]uint64{} && offsets.Contains(r.offset) {
				ids, previous = append(ids, [16]byte{}), r.traceID
				storeTraceID(&ids[len(ids)-1], r.traceID)
			}
		}
		return err
	}
	for index, signal := range record.Signals {
		for number := header.Signals[index].FirstPage; number < header.Signals[index].EndPage && offsets.Overlaps(header.Offsets); number++ {
			ids = ids[:0]
			err := f.withSharedLock(func() error { return listIDs(number, signal) })
			if err == nil && len(ids) > 0 {
				err = visit(ids)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// ForEachTraceHash is ForEachTraceID for all offsets, with the record.HashTrace of each ID.
func (f *File) ForEachTraceHash(visit func(hashes []uint64) error) error {
	var hashes []uint64
	return f.ForEachTraceID(Range{}, func(ids [][16]byte) error {
		hashes = resize(hashes, len(ids))
		for index := range ids {
			hashes[index] = record.HashTrace(&ids[index], f.indexKey)
		}
		return visit(hashes)
	})
}

// The methods below require the read lock.

// forEachTracePage visits the pages that the index lists for the TraceDigests or the TraceID of the selection.
func (s *Scan) forEachTracePage(visitor pageVisitor) error {
	f, selection := s.file, s.selection
	hashes := make([]uint64, len(selection.TraceDigests))
	for index, digest := range selection.TraceDigests {
		hashes[index] = digest.Hash()
	}
	if selection.TraceDigests == nil {
		hashes = append(hashes, hashRowTrace(selection.Signal, selection.TraceID, f.indexKey))
	}
	numbers, err := f.findTracePages(selection.Signal == record.Links, hashes)
	if err != nil {
		return err
	}
	return f.forEachListedPage(numbers, visitor.visitEntry)
}

// getCandidateTracePages returns the sorted pages that the indexes list for predicate.TraceHashes.
func (f *File) getCandidateTracePages(predicate *filePredicate) ([]uint32, error) {
	if len(predicate.TraceHashes) == 0 {
		return nil, nil
	}
	if cached := predicate.tracePages.Load(); cached != nil {
		return *cached, nil
	}
	var pages []uint32
	for _, isLinks := range [...]bool{false, true} {
		found, err := f.findTracePages(isLinks, predicate.TraceHashes)
		if err != nil {
			return nil, err
		}
		pages = append(pages, found...)
	}
	slices.Sort(pages)
	predicate.tracePages.Store(&pages)
	return pages, nil
}

// canHaveCandidateTrace reports whether the trace IDs of the loaded page p have to be tested. A scan of
// few pages tests all of them, and a longer one searches the index once that is cheaper.
func (f *File) canHaveCandidateTrace(predicate *filePredicate, p *page) (bool, error) {
	if predicate.Candidates == AnySubjectOrTrace || len(predicate.TraceHashes) == 0 {
		return predicate.Candidates == AnySubjectOrTrace, nil
	}
	blockCount := min(len(predicate.TraceHashes), int(f.Header().TraceIndex.Count+f.Header().LinkIndex.Count))
	if predicate.tracePages.Load() == nil && predicate.detailReadCount.Add(1)*indexBlocksPerDetailFrame < int64(blockCount) {
		return true, nil
	}
	pages, err := f.getCandidateTracePages(predicate)
	_, isListed := slices.BinarySearch(pages, p.number)
	return isListed, err
}
