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
	maxListedTombstoneCount = 1 << 20
	cachedListCount         = 4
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

// sequenceRange is the ledger entries (after, through].
type sequenceRange struct{ after, through uint64 }

// tombstoneList holds the index keys of the tombstones and link tombstones of a sequenceRange.
type tombstoneList struct {
	// subjects includes linkList.owners.
	subjects hashList
	*linkList
}

// linkList holds the index keys of the link tombstones of a sequenceRange.
type linkList struct {
	// owners holds those that the link tombstones settle.
	owners, traces hashList
	// Only regrouped can match in the rounds through committedRound. listed spans their rounds, and unlisted those of the traces beyond the limit.
	committedRound   layout.Round
	regrouped        []regroupedTrace
	listed, unlisted regroupedTrace
	// tracesByRounds caches selectTraces. The files of a window have the same rounds.
	tracesByRounds sync.Map
}

func readTombstoneList(view *tombstone.View, after uint64, links *linkList, limit int) (*tombstoneList, error) {
	l := &tombstoneList{linkList: links}
	if l.subjects.isOverflowed = links.owners.isOverflowed || view.CountAfter(after) > limit; l.subjects.isOverflowed {
		return l, nil
	}
	l.subjects.hashes = slices.Clone(links.owners.hashes)
	err := view.ForEachAfter(after, func(digest record.SubjectDigest) { l.subjects.add(segment.FingerprintSubject(digest), limit) })
	l.subjects.sortDistinct()
	return l, err
}

func readLinkList(view *tombstone.View, after uint64, limit int) (*linkList, error) {
	l := &linkList{committedRound: math.MaxUint64}
	l.listed.first, l.unlisted.first = math.MaxUint64, math.MaxUint64
	addOwner := func(owner record.Owner) { l.owners.add(segment.FingerprintSubject(owner.Digest), limit) }
	if view.CountLinksAfter(after) > 0 {
		addOwner(link.NewPendingMarker(0, 0))
	}
	var lastOwner record.Owner
	err := view.ForEachLinkAfter(after, func(erased *tombstone.Link) {
		if erased.Owner != lastOwner && link.GetKind(erased.Owner) == link.Subject {
			lastOwner = erased.Owner
			addOwner(lastOwner)
		}
		if !erased.IsShared {
			l.addTrace(erased, limit)
		}
	})
	l.owners.sortDistinct()
	l.traces.sortDistinct()
	return l, err
}

func (l *linkList) addTrace(erased *tombstone.Link, limit int) {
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
func (l *linkList) selectTraces(rounds Range) *hashList {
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

// listCache keeps the cachedListCount lists that were used last. Concurrent calls for one range share its read.
type listCache[List any] struct {
	mutex   sync.Mutex
	entries []*cachedList[List]
}

type cachedList[List any] struct {
	sequences sequenceRange
	get       func() (*List, error)
}

func (c *listCache[List]) getList(sequences sequenceRange, read func() (*List, error)) (*List, error) {
	var cached *cachedList[List]
	c.mutex.Lock()
	if index := slices.IndexFunc(c.entries, func(e *cachedList[List]) bool { return e.sequences == sequences }); index >= 0 {
		cached = c.entries[index]
		c.entries = slices.Delete(c.entries, index, index+1)
	} else {
		cached = &cachedList[List]{sequences, sync.OnceValues(read)}
	}
	c.entries = slices.Insert(c.entries[:min(len(c.entries), cachedListCount-1)], 0, cached)
	c.mutex.Unlock()
	list, err := cached.get()
	if err != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.entries = slices.DeleteFunc(c.entries, func(e *cachedList[List]) bool { return e == cached })
	}
	return list, err
}

// fingerprintCache shares the newest lists between the stores and readers of a node.
type fingerprintCache struct {
	// maxCount is maxListedTombstoneCount, or less in a test.
	maxCount   int
	tombstones listCache[tombstoneList]
	// The ranges of links end at link entries, so an erasure without one does not outdate them.
	links listCache[linkList]
}

func (c *fingerprintCache) getList(view *tombstone.View, after uint64) (*tombstoneList, error) {
	return c.tombstones.getList(sequenceRange{after, view.Stamp().Sequence}, func() (*tombstoneList, error) {
		links, err := c.getLinks(view, after)
		if err != nil {
			return nil, err
		}
		return readTombstoneList(view, after, links, c.maxCount)
	})
}

func (c *fingerprintCache) getLinks(view *tombstone.View, after uint64) (*linkList, error) {
	read := func() (*linkList, error) { return readLinkList(view, after, c.maxCount) }
	if view.CountLinksAfter(after) == 0 {
		return read()
	}
	return c.links.getList(sequenceRange{view.Truncate(after).LastLinkSequence(), view.LastLinkSequence()}, read)
}
