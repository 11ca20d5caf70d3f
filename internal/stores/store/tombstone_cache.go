package store

import (
	"slices"
	"sync"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// A list also serves a range of sequences that has up to 1/surplusDivisor fewer tombstones, since a predicate confirms each candidate.
	// While sweeps lag, each new file has a stamp of its own, and those then share a few lists.
	surplusDivisor = 4
	// The cache holds up to maxCachedListCount lists, and cachedSizeFactor times the hashes of the longest possible one.
	maxCachedListCount = 32
	cachedSizeFactor   = 4
)

// tombstoneListCache shares lists between the stores and readers of a node. It reads and sorts each tombstone
// once for a list, and merges later ones into it.
type tombstoneListCache struct {
	// maxCount is maxListedTombstoneCount, or less in a test.
	maxCount int
	// buildLock is held while a list is read, so that concurrent callers wait for it.
	buildLock platform.Semaphore

	mutex sync.Mutex
	// lists starts with the most recently used.
	lists []*tombstoneList
}

// getList returns a list that includes the tombstones and link tombstones of view after sequence.
func (c *tombstoneListCache) getList(view *tombstone.View, sequence logpos.Sequence) (*tombstoneList, error) {
	if list := c.findList(view, sequence); list != nil && list.through >= view.Stamp().Sequence {
		return list, nil
	}
	c.buildLock.AcquireUninterruptibly()
	defer c.buildLock.Release()
	earlier := c.findList(view, sequence)
	if earlier == nil {
		earlier = newTombstoneList(sequence)
	} else if earlier.through >= view.Stamp().Sequence {
		return earlier, nil
	}
	list, err := extendTombstoneList(earlier, view, c.maxCount)
	if err == nil {
		c.replaceList(earlier, list)
	}
	return list, err
}

// findList returns the newest list that serves the range (sequence, view.Stamp().Sequence] once it is extended to view, or nil.
func (c *tombstoneListCache) findList(view *tombstone.View, sequence logpos.Sequence) *tombstoneList {
	neededCount := countTombstones(view, sequence)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	bestIndex := -1
	for index, list := range c.lists {
		count := list.tombstoneCount + countTombstones(view, list.through)
		isExact := list.after == sequence && list.through <= view.Stamp().Sequence
		// A surplus must not cause an overflow.
		isSimilar := list.after <= sequence && count <= neededCount+neededCount/surplusDivisor && (count <= c.maxCount || neededCount > c.maxCount+c.maxCount/surplusDivisor)
		if (isExact || isSimilar) && (bestIndex < 0 || list.through > c.lists[bestIndex].through) {
			bestIndex = index
		}
	}
	if bestIndex < 0 {
		return nil
	}
	best := c.lists[bestIndex]
	c.lists = slices.Insert(slices.Delete(c.lists, bestIndex, bestIndex+1), 0, best)
	return best
}

// replaceList adds list, removes earlier, and evicts the least recently used lists beyond the limits.
func (c *tombstoneListCache) replaceList(earlier, list *tombstoneList) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lists = slices.Insert(slices.DeleteFunc(c.lists, func(other *tombstoneList) bool { return other == earlier }), 0, list)
	hashCount := 0
	for index, cached := range c.lists {
		hashCount += len(cached.subjects.hashes) + len(cached.recordSubjects.hashes) + len(cached.traces.hashes) + len(cached.regrouped)
		if index == maxCachedListCount || hashCount > cachedSizeFactor*maxListedTombstoneCount {
			c.lists = slices.Delete(c.lists, index, len(c.lists))
			break
		}
	}
}

// countTombstones returns the number of tombstones and link tombstones of view after sequence.
func countTombstones(view *tombstone.View, sequence logpos.Sequence) int {
	return view.CountAfter(sequence) + view.CountLinksAfter(sequence)
}
