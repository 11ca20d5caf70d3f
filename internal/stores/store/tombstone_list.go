package store

import (
	"math"
	"slices"
	"sync"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// maxListedTombstoneCount bounds a list of fingerprints or trace hashes at 8 MiB.
	// Beyond it, each row with a subject or a trace is checked against the tombstone set.
	maxListedTombstoneCount    = 1 << 20
	cachedFingerprintListCount = 4
)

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

func (l *hashList) sortDistinct() {
	slices.Sort(l.hashes)
	l.hashes = slices.Compact(l.hashes)
}

// regroupedTrace is a trace whose rows without an owner lie in the rounds [first, last].
type regroupedTrace struct {
	hash        uint64
	first, last layout.Round
}

func (t regroupedTrace) overlaps(rounds Range) bool {
	return uint64(t.first) <= rounds.Through && uint64(t.last) > rounds.After
}

func (t *regroupedTrace) extend(erased *tombstone.Link) {
	t.first, t.last = min(t.first, erased.FirstRound), max(t.last, erased.LastRound)
}

// tombstoneList holds the index keys of the tombstones and link tombstones in (after, through].
type tombstoneList struct {
	after, through uint64
	// subjects includes the owners that the link tombstones resolve.
	subjects, traces hashList
	// hasReleasedOwner is set if one of the link tombstones has ReleasesOwner.
	hasReleasedOwner bool
	// Only regrouped can match in the rounds through committedRound. listed spans their rounds, and unlisted those of the traces beyond the limit.
	committedRound   layout.Round
	regrouped        []regroupedTrace
	listed, unlisted regroupedTrace
	// tracesByRounds caches selectTraces. The files of a window have the same rounds.
	tracesByRounds sync.Map
}

func readTombstoneList(view *tombstone.View, after uint64, limit int) (*tombstoneList, error) {
	l := &tombstoneList{after: after, through: view.Stamp().Sequence, committedRound: math.MaxUint64}
	l.listed.first, l.unlisted.first = math.MaxUint64, math.MaxUint64
	addSubject := func(digest record.SubjectDigest) { l.subjects.add(segment.FingerprintSubject(digest), limit) }
	if l.subjects.isOverflowed = view.CountAfter(after) > limit; !l.subjects.isOverflowed {
		if err := view.ForEachAfter(after, addSubject); err != nil {
			return nil, err
		}
	}
	if view.CountLinksAfter(after) > 0 {
		addSubject(link.NewPendingMarker(0, 0).Digest)
	}
	var lastOwner record.Owner
	err := view.ForEachLinkAfter(after, func(erased *tombstone.Link) {
		if erased.Owner != lastOwner && link.GetKind(erased.Owner) == link.Subject {
			lastOwner = erased.Owner
			addSubject(lastOwner.Digest)
		}
		l.hasReleasedOwner = l.hasReleasedOwner || erased.ReleasesOwner
		if !erased.IsShared {
			l.addTrace(erased, limit)
		}
	})
	l.subjects.sortDistinct()
	l.traces.sortDistinct()
	return l, err
}

func (l *tombstoneList) addTrace(erased *tombstone.Link, limit int) {
	l.traces.add(erased.Trace.Hash(), limit)
	l.committedRound = min(l.committedRound, erased.CommittedRound)
	switch {
	case erased.LastRound == 0:
	case len(l.regrouped) < limit:
		l.regrouped = append(l.regrouped, regroupedTrace{erased.Trace.Hash(), erased.FirstRound, erased.LastRound})
		l.listed.extend(erased)
	default:
		l.unlisted.extend(erased)
	}
}

// selectTraces returns those of l.traces that can have a row without its owner in rounds.
func (l *tombstoneList) selectTraces(rounds Range) *hashList {
	if rounds.Through > uint64(l.committedRound) || l.unlisted.overlaps(rounds) {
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
	selected.sortDistinct()
	l.tracesByRounds.Store(rounds, selected)
	return selected
}

// fingerprintCache shares the newest lists between the stores and readers of a node.
type fingerprintCache struct {
	// maxCount is maxListedTombstoneCount, or less in a test.
	maxCount int

	mutex sync.Mutex
	lists []*tombstoneList
}

func (c *fingerprintCache) getList(view *tombstone.View, after uint64) (*tombstoneList, error) {
	c.mutex.Lock()
	for _, list := range c.lists {
		if list.after == after && list.through == view.Stamp().Sequence {
			c.mutex.Unlock()
			return list, nil
		}
	}
	c.mutex.Unlock()
	list, err := readTombstoneList(view, after, c.maxCount)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lists = slices.Insert(c.lists[:min(len(c.lists), cachedFingerprintListCount-1)], 0, list)
	return list, nil
}
