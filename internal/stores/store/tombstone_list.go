package store

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// maxListedTombstoneCount bounds a list of fingerprints or trace hashes at 8 MiB.
// Beyond it, each row with a subject or a trace is checked against the tombstone set.
const maxListedTombstoneCount = 1 << 20

// hashList is a set of at most a limit of hashes.
type hashList struct {
	hashes []uint64
	// isOverflowed is true if hashes lacks some.
	isOverflowed bool
}

func (l *hashList) add(hash uint64, limit int) {
	if l.isOverflowed = l.isOverflowed || len(l.hashes) >= limit; l.isOverflowed {
		l.hashes = nil
	} else {
		l.hashes = append(l.hashes, hash)
	}
}

// mergeSorted sorts l and adds earlier, which is sorted and stays unchanged.
func (l *hashList) mergeSorted(earlier hashList, limit int) {
	if l.isOverflowed = l.isOverflowed || earlier.isOverflowed; !l.isOverflowed {
		l.hashes = mergeSorted(earlier.hashes, slices.Compact(encoding.SortHashes(l.hashes)), func(hash uint64) uint64 { return hash })
	}
	if l.isOverflowed = l.isOverflowed || len(l.hashes) > limit; l.isOverflowed {
		l.hashes = nil
	}
}

// mergeSorted returns the elements of earlier and added, which are sorted by getHash and stay unchanged.
// It omits an added element that equals the last earlier one with its hash.
func mergeSorted[Element comparable](earlier, added []Element, getHash func(Element) uint64) []Element {
	if len(added) == 0 {
		return earlier
	}
	merged := make([]Element, 0, len(earlier)+len(added))
	for _, element := range added {
		// The search starts at the front, where the position usually is.
		limit := 1
		for limit < len(earlier) && getHash(earlier[limit]) <= getHash(element) {
			limit *= 2
		}
		count := sort.Search(min(limit, len(earlier)), func(index int) bool { return getHash(earlier[index]) > getHash(element) })
		if merged, earlier = append(merged, earlier[:count]...), earlier[count:]; len(merged) == 0 || merged[len(merged)-1] != element {
			merged = append(merged, element)
		}
	}
	return append(merged, earlier...)
}

// regroupedTrace is a trace whose rows without an owner lie in the rounds [first, last].
type regroupedTrace struct {
	hash        uint64
	first, last layout.Round
}

func (t regroupedTrace) overlaps(rounds Range) bool {
	return logpos.Offset(t.first) <= rounds.Through && logpos.Offset(t.last) > rounds.After
}

func (t *regroupedTrace) extend(erased *tombstone.Link) {
	t.first, t.last = min(t.first, erased.FirstRound), max(t.last, erased.LastRound)
}

// tombstoneList holds the index keys of the tombstones and link tombstones in (after, through]. It is immutable.
type tombstoneList struct {
	after, through logpos.Sequence
	// tombstoneCount includes the link tombstones.
	tombstoneCount int
	// subjects includes the owners that the link tombstones resolve. Of those, recordSubjects has only the released ones,
	// since only link rows lose the others.
	subjects, recordSubjects, traces hashList
	// hasInvalidatedOwner is set if one of the link tombstones has InvalidatesOwner.
	hasInvalidatedOwner bool
	// Only regrouped, which is sorted by hash, can match in the rounds through committedRound. listed spans their rounds, and unlisted those of the traces beyond the limit.
	committedRound   layout.Round
	regrouped        []regroupedTrace
	listed, unlisted regroupedTrace
	// tracesByRounds caches selectTraces. The files of a window have the same rounds.
	tracesByRounds sync.Map
	// filter is nil if a list has overflowed.
	filter *match.HashFilter
}

// newTombstoneList returns the empty list at sequence.
func newTombstoneList(sequence logpos.Sequence) *tombstoneList {
	l := &tombstoneList{after: sequence, through: sequence, committedRound: math.MaxUint64}
	l.listed.first, l.unlisted.first = math.MaxUint64, math.MaxUint64
	return l
}

// extendTombstoneList returns a new list with those of earlier and the later tombstones of view.
func extendTombstoneList(earlier *tombstoneList, view *tombstone.View, limit int) (*tombstoneList, error) {
	after := earlier.through
	l := &tombstoneList{
		after: earlier.after, through: view.Stamp().Sequence, tombstoneCount: earlier.tombstoneCount + countTombstones(view, after),
		hasInvalidatedOwner: earlier.hasInvalidatedOwner, committedRound: earlier.committedRound, listed: earlier.listed, unlisted: earlier.unlisted,
	}
	addRecordSubject := func(digest record.SubjectDigest) { l.recordSubjects.add(segment.FingerprintSubject(digest), limit) }
	if l.recordSubjects.isOverflowed = view.CountAfter(after) > limit; !l.recordSubjects.isOverflowed {
		if err := view.ForEachAfter(after, addRecordSubject); err != nil {
			return nil, err
		}
	}
	l.subjects = hashList{slices.Clone(l.recordSubjects.hashes), l.recordSubjects.isOverflowed}
	addSubject := func(digest record.SubjectDigest) { l.subjects.add(segment.FingerprintSubject(digest), limit) }
	if view.CountLinksAfter(after) > 0 {
		addSubject(link.NewPendingMarker(0, 0).Digest)
	}
	var lastOwner record.Owner
	err := view.ForEachLinkAfter(after, func(erased *tombstone.Link) {
		if erased.Owner != lastOwner && link.GetKind(erased.Owner) == link.Subject {
			lastOwner = erased.Owner
			addSubject(lastOwner.Digest)
		}
		if erased.InvalidatesOwner {
			l.hasInvalidatedOwner = true
			addRecordSubject(erased.Owner.Digest)
		}
		if !erased.IsShared {
			l.addTrace(erased, limit, limit-len(earlier.regrouped))
		}
	})
	l.subjects.mergeSorted(earlier.subjects, limit)
	l.recordSubjects.mergeSorted(earlier.recordSubjects, limit)
	l.traces.mergeSorted(earlier.traces, limit)
	slices.SortFunc(l.regrouped, func(first, second regroupedTrace) int { return cmp.Compare(first.hash, second.hash) })
	l.regrouped = mergeSorted(earlier.regrouped, l.regrouped, func(trace regroupedTrace) uint64 { return trace.hash })
	if !l.subjects.isOverflowed && !l.traces.isOverflowed {
		// A released owner may be a marker, which subjects lacks.
		l.filter = match.NewHashFilter(slices.Concat(l.subjects.hashes, l.recordSubjects.hashes), l.traces.hashes)
	}
	return l, err
}

func (l *tombstoneList) addTrace(erased *tombstone.Link, limit, regroupedLimit int) {
	l.traces.add(erased.Trace.Hash(), limit)
	l.committedRound = min(l.committedRound, erased.CommittedRound)
	switch {
	case erased.LastRound == 0:
	case len(l.regrouped) < regroupedLimit:
		l.regrouped = append(l.regrouped, regroupedTrace{erased.Trace.Hash(), erased.FirstRound, erased.LastRound})
		l.listed.extend(erased)
	default:
		l.unlisted.extend(erased)
	}
}

// selectTraces returns those of l.traces that can have a row without its owner in rounds.
func (l *tombstoneList) selectTraces(rounds Range) *hashList {
	if rounds.Through > logpos.Offset(l.committedRound) || l.unlisted.overlaps(rounds) {
		return &l.traces
	}
	if !l.listed.overlaps(rounds) {
		return &noTraces
	}
	if cached, isCached := l.tracesByRounds.Load(rounds); isCached {
		return cached.(*hashList)
	}
	selected := new(hashList)
	for _, trace := range l.regrouped {
		if trace.overlaps(rounds) {
			selected.hashes = append(selected.hashes, trace.hash)
		}
	}
	selected.hashes = slices.Compact(selected.hashes)
	l.tracesByRounds.Store(rounds, selected)
	return selected
}
