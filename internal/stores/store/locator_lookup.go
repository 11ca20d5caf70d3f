package store

import (
	"cmp"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/locator"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/match"
)

// findRunLocked returns the index of e in a run that lists all of its keys of kind. After a
// rule change, the subject index of e lacks some or is gaining them.
func (l *segmentLocator) findRunLocked(e *entry, kind locator.Kind) runMember {
	member := e.located[kind]
	if member.run == nil || member.run.isDamaged || kind == locator.Subjects && member.run.Rules != l.set.manager.tombstones.View().Stamp().Rules {
		return runMember{}
	}
	return member
}

// keyFilter holds the members of some runs that have one of its keys. Without keys, it excludes no segment.
type keyFilter struct {
	kind locator.Kind
	// keys is sorted.
	keys    []uint64
	members map[*locatorRun]map[int]bool
}

// newSelectionFilter returns the filter for the rows of selection, which are also in one of
// traceIDs unless that is empty. It has searched no run yet.
func (l *segmentLocator) newSelectionFilter(selection *Selection, traceIDs [][16]byte) (filter keyFilter) {
	if selection.TraceID != nil {
		traceIDs = [][16]byte{*selection.TraceID}
	}
	if len(traceIDs) > 0 && selection.Signal != record.Links && !slices.Contains(traceIDs, [16]byte{}) {
		filter.kind = locator.Traces
		for index := range traceIDs {
			filter.keys = append(filter.keys, locator.ConvertTraceHash(record.HashTrace(&traceIDs[index], l.set.manager.writerOptions.IndexKey)))
		}
		slices.Sort(filter.keys)
	} else if selection.Subject != nil {
		filter.kind, filter.keys = locator.Subjects, []uint64{segment.FingerprintSubject(*selection.Subject)}
	}
	return filter
}

// searchRuns looks the keys of filter up in the published runs. One that fails excludes no segment.
func (l *segmentLocator) searchRuns(filter *keyFilter, runs []*locatorRun) {
	results := make([]map[int]bool, len(runs))
	runConcurrently(len(runs), func(index int) {
		if found, err := l.findInRun(runs[index], filter.keys); err == nil {
			results[index] = map[int]bool{}
			for _, listed := range found {
				results[index][listed.Member()] = true
			}
		}
	})
	filter.members = make(map[*locatorRun]map[int]bool, len(runs))
	for index, r := range runs {
		filter.members[r] = results[index]
	}
}

// isExcludedLocked reports whether a run that filter has searched proves that e has none of its keys.
func (l *segmentLocator) isExcludedLocked(filter *keyFilter, e *entry) bool {
	member := l.findRunLocked(e, filter.kind)
	found := filter.members[member.run]
	return found != nil && !found[member.index]
}

// removeExcluded searches the runs that cover entries, and deletes those of entries that have no key of filter.
func (l *segmentLocator) removeExcluded(entries []*entry, filter keyFilter) []*entry {
	if len(filter.keys) == 0 {
		return entries
	}
	var runs []*locatorRun
	l.set.mutex.Lock()
	for _, e := range entries {
		if r := l.findRunLocked(e, filter.kind).run; r != nil && !slices.Contains(runs, r) {
			runs = append(runs, r)
		}
	}
	l.set.mutex.Unlock()
	l.searchRuns(&filter, runs)
	l.set.mutex.Lock()
	defer l.set.mutex.Unlock()
	return slices.DeleteFunc(entries, func(e *entry) bool { return l.isExcludedLocked(&filter, e) })
}

// findInRun is locator.Run.Find with sweepConcurrency reads at once.
func (l *segmentLocator) findInRun(r *locatorRun, keys []uint64) ([]locator.Entry, error) {
	chunks := slices.Collect(slices.Chunk(keys, max(len(keys)/sweepConcurrency, 8)))
	found, errs := make([][]locator.Entry, len(chunks)), make([]error, len(chunks))
	runConcurrently(len(chunks), func(index int) { found[index], errs[index] = r.Find(chunks[index]) })
	err := cmp.Or(errs...)
	l.checkRunError(r, err)
	return slices.Concat(found...), err
}

// listLookup names a list of a predicate by its memory, and a run.
type listLookup struct {
	run    *locatorRun
	first  *uint64
	length int
}

// predicateFilter narrows the predicates of one sweep. It looks each list up once in each run.
type predicateFilter struct {
	set *Set
	// results holds the listed elements by member index, or nil after an error.
	results map[listLookup]map[int][]uint64
}

// narrowPredicate returns erased with only the fingerprints and traces that e can have, or nil if there is none.
func (p *predicateFilter) narrowPredicate(e *entry, erased *match.Predicate) *match.Predicate {
	if erased == nil || erased.Candidates != match.ListedSubjects {
		return erased
	}
	fingerprints, hashes := p.narrowList(e, locator.Subjects, erased.Fingerprints), p.narrowList(e, locator.Traces, erased.TraceHashes)
	if len(fingerprints)+len(hashes) == 0 {
		return nil
	}
	narrowed := *erased
	narrowed.Fingerprints, narrowed.TraceHashes = fingerprints, hashes
	return &narrowed
}

// narrowList returns those of the sorted fingerprints or trace hashes that e can have.
func (p *predicateFilter) narrowList(e *entry, kind locator.Kind, values []uint64) []uint64 {
	if len(values) == 0 {
		return nil
	}
	p.set.mutex.Lock()
	member := p.set.locator.findRunLocked(e, kind)
	p.set.mutex.Unlock()
	if member.run == nil {
		return values
	}
	lookup := listLookup{member.run, &values[0], len(values)}
	byMember, isKnown := p.results[lookup]
	if !isKnown {
		byMember = p.groupByMember(member.run, values)
		p.results[lookup] = byMember
	}
	if byMember == nil {
		return values
	}
	return byMember[member.index]
}

func (p *predicateFilter) groupByMember(r *locatorRun, values []uint64) map[int][]uint64 {
	keys := values
	if r.Kind != locator.Subjects {
		keys = make([]uint64, len(values))
		for index, hash := range values {
			keys[index] = locator.ConvertTraceHash(hash)
		}
	}
	found, err := p.set.locator.findInRun(r, slices.Compact(slices.Clone(keys)))
	if err != nil {
		return nil
	}
	byMember := map[int][]uint64{}
	for _, listed := range found {
		for index, _ := slices.BinarySearch(keys, listed.Key()); index < len(keys) && keys[index] == listed.Key(); index++ {
			byMember[listed.Member()] = append(byMember[listed.Member()], values[index])
		}
	}
	return byMember
}

// LinkNarrower searches the locator once for the scans of many link shards. The zero value is
// ready for use by one goroutine.
type LinkNarrower struct {
	filter predicateFilter
	hashes map[*record.TraceDigest][]uint64
}

func (n *LinkNarrower) prepare(snapshot *Snapshot) {
	if n.filter.set = snapshot.chain.set; n.hashes == nil {
		n.hashes, n.filter.results = map[*record.TraceDigest][]uint64{}, map[listLookup]map[int][]uint64{}
	}
}

// NarrowOwners returns owners, which may be nil, with only the fingerprints that snapshot can have.
// Calls with the same owners share their lookups.
func (n *LinkNarrower) NarrowOwners(snapshot *Snapshot, owners *match.Predicate) *match.Predicate {
	if owners == nil || owners.Candidates != match.ListedSubjects {
		return owners
	}
	n.prepare(snapshot)
	narrowed := *owners
	narrowed.Fingerprints = nil
	for _, e := range snapshot.entries {
		listed := n.filter.narrowList(e, locator.Subjects, owners.Fingerprints)
		if len(listed) == len(owners.Fingerprints) {
			return owners
		}
		narrowed.Fingerprints = append(narrowed.Fingerprints, listed...)
	}
	slices.Sort(narrowed.Fingerprints)
	narrowed.Fingerprints = slices.Compact(narrowed.Fingerprints)
	return &narrowed
}

// NarrowTraces returns those of the sorted traces that snapshot can have link rows of; it is nil only
// if traces is. Calls with the same slice share their lookups, and other slices must not overlap it.
func (n *LinkNarrower) NarrowTraces(snapshot *Snapshot, traces []record.TraceDigest) []record.TraceDigest {
	// A filtered shard has one segment.
	if len(traces) == 0 || len(snapshot.entries) != 1 {
		return traces
	}
	n.prepare(snapshot)
	hashes := n.hashes[&traces[0]]
	for _, trace := range traces[len(hashes):] {
		hashes = append(hashes, trace.Hash())
	}
	n.hashes[&traces[0]] = hashes
	listed := n.filter.narrowList(snapshot.entries[0], locator.Links, hashes)
	if len(listed) == len(traces) {
		return traces
	}
	narrowed := make([]record.TraceDigest, 0, len(listed))
	for _, hash := range listed {
		index, _ := slices.BinarySearch(hashes, hash)
		narrowed, hashes, traces = append(narrowed, traces[index]), hashes[index+1:], traces[index+1:]
	}
	return narrowed
}
