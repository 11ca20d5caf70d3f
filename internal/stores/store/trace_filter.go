package store

import (
	"slices"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/locator"
	"github.com/torvik/tombline/internal/stores/segment/match"
)

// TraceFilter restricts the plans of one read to some traces, or to all others. It compares only their hashes,
// and searches each run of a locator once. It is safe for concurrent use.
type TraceFilter struct {
	*traceLookup
	isExclusion bool
}

type traceLookup struct {
	hashes []uint64
	// lock guards located, and is held while a locator is read.
	lock    platform.Semaphore
	located predicateFilter
}

// NewTraceFilter returns the filter that selects the traces whose record.HashTrace is among the sorted hashes.
func NewTraceFilter(hashes []uint64) *TraceFilter {
	located := predicateFilter{results: map[listLookup]map[int][]uint64{}}
	return &TraceFilter{traceLookup: &traceLookup{hashes: hashes, lock: platform.NewSemaphore(1), located: located}}
}

// Invert returns the filter that selects the rows which f does not.
func (f *TraceFilter) Invert() *TraceFilter { return &TraceFilter{f.traceLookup, !f.isExclusion} }

// listHashes returns those that e can have.
func (l *traceLookup) listHashes(e *entry) []uint64 {
	l.lock.AcquireUninterruptibly()
	defer l.lock.Release()
	l.located.set = e.chain.set
	return l.located.narrowList(e, locator.Traces, l.hashes)
}

// restrict applies f, which may be nil, to the predicates of a scan of e. Either may be nil. canMatch is false if e has no selected row.
func (f *TraceFilter) restrict(e *entry, subject, mask *match.Predicate) (_, _ *match.Predicate, canMatch bool) {
	if f == nil {
		return subject, mask, true
	}
	hashes := f.listHashes(e)
	if len(hashes) == 0 {
		return subject, mask, f.isExclusion
	}
	if !f.isExclusion {
		selected := &match.Predicate{TraceHashes: hashes, Confirm: func(*record.Row) (bool, error) { return true, nil }}
		if subject != nil {
			selected.Confirm = subject.Confirm
		}
		return selected, mask, true
	}
	var extended match.Predicate
	if mask != nil {
		extended = *mask
	}
	extended.TraceHashes = mergeSorted(extended.TraceHashes, hashes, func(hash uint64) uint64 { return hash })
	extended.Filter, extended.ClassifyTrace, extended.Mask = nil, nil, nil
	indexKey := e.chain.set.manager.writerOptions.IndexKey
	extended.Confirm = func(row *record.Row) (bool, error) {
		_, isListed := slices.BinarySearch(hashes, record.HashTrace(&row.TraceID, indexKey))
		if isExcluded := isListed && row.CanLink(); isExcluded || mask == nil {
			return isExcluded, nil
		}
		return mask.Confirm(row)
	}
	return subject, &extended, true
}
