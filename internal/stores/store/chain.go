package store

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/stores/segment"
)

// Range is the offsets in (After, Through].
type Range = segment.Range

// ChainStatus is the state of a Chain.
type ChainStatus struct {
	// The chain covers the offsets (Start, Through].
	Start, Through logpos.Offset
	// Corrupt lists the ranges that are damaged or missing, in order. It must not be modified.
	Corrupt []Range
}

// Chain is segments of one Set with adjacent offsets. It has no goroutine, file or lock
// of its own: Set.mutex guards it. A Store or a Shard adds the segments.
type Chain struct {
	set *Set
	// name starts the file names. It is empty in a Store, whose offsets are those of a
	// partition log. The offsets of every other chain are rounds, which no row carries.
	name string

	start, through logpos.Offset
	// historyID is the result of Snapshot.GetHistoryID.
	historyID uint64
	// entries is in offset order. It is replaced, never modified.
	entries []*entry
	// attempt, unless nil, is the run of a Shard that ends after through.
	attempt *entry
	// isJoining is set while the missing offsets are not damage but a copy in progress.
	isJoining bool
	// mergingOffsets holds the inputs of the merge in progress.
	mergingOffsets Range
	// These describe the last segment that extended the chain.
	lastAppendTime  time.Time
	lastAppendBytes int64
	published       ChainStatus
}

// lastHistoryID is the highest Chain.historyID of the process.
var lastHistoryID atomic.Uint64

// getChainLocked returns the chain with name, which it creates if the set has none.
func (s *Set) getChainLocked(name string) *Chain {
	if s.chains[name] == nil {
		s.chains[name] = &Chain{set: s, name: name, historyID: lastHistoryID.Add(1), lastAppendTime: time.Now()}
	}
	return s.chains[name]
}

// Status returns the current state.
func (c *Chain) Status() ChainStatus {
	c.set.mutex.Lock()
	defer c.set.mutex.Unlock()
	return c.published
}

// getRowOffsets returns the range of the Position.Offset of the rows that the chain holds at offsets.
func (c *Chain) getRowOffsets(offsets Range) Range {
	if c.name != "" {
		return Range{Through: math.MaxUint64}
	}
	return offsets
}

// publishLocked computes the ChainStatus. The caller is within Set.update.
func (c *Chain) publishLocked() {
	current, end := ChainStatus{Start: c.start, Through: c.through}, c.start
	addCorruptRange := func(after, through logpos.Offset) {
		if after < through {
			current.Corrupt = append(current.Corrupt, Range{After: after, Through: through})
		}
	}
	for _, e := range c.entries {
		addCorruptRange(end, e.offsets.After)
		end = e.offsets.Through
		if e.isCorrupt {
			addCorruptRange(max(e.offsets.After, c.start), end)
		}
	}
	addCorruptRange(end, c.through)
	if current.Start != c.published.Start || current.Through != c.published.Through || !slices.Equal(current.Corrupt, c.published.Corrupt) {
		c.published, c.set.hasChainChanged = current, true
	}
	if len(current.Corrupt) > 0 && !c.isJoining {
		c.set.corruptChains[c] = struct{}{}
	} else {
		delete(c.set.corruptChains, c)
	}
}

// replaceLocked puts replacements in the chain and retires the entries that they
// overlap or that end at or before the start.
func (c *Chain) replaceLocked(replacements ...*entry) {
	var covered Range
	if len(replacements) > 0 {
		covered = getOffsets(replacements)
		if covered.After == c.through {
			c.lastAppendTime, c.lastAppendBytes = time.Now(), replacements[0].sizeBytes
		}
	}
	entries := make([]*entry, 0, len(c.entries)+len(replacements))
	for _, e := range c.entries {
		if e.offsets.Through > covered.After {
			entries, replacements = append(entries, replacements...), nil
		}
		if e.offsets.Overlaps(covered) || e.offsets.Through <= c.start {
			c.set.retireLocked(e)
		} else {
			entries = append(entries, e)
		}
	}
	c.entries, c.through = append(entries, replacements...), max(c.through, covered.Through)
	c.publishLocked()
}

// commitFiles adds pendingFiles, which are durable and adjacent, to the chain in place
// of the entries that they overlap. isCurrentLocked runs first.
func (c *Chain) commitFiles(ctx context.Context, pendingFiles []*pendingFile, isCurrentLocked func() bool) error {
	return c.set.committer.publishFiles(ctx, c, pendingFiles, isCurrentLocked, c.replaceLocked)
}

// findEntryLocked returns the index of the first entry that ends after offset.
func (c *Chain) findEntryLocked(offset logpos.Offset) int {
	index, _ := slices.BinarySearchFunc(c.entries, offset, func(e *entry, offset logpos.Offset) int {
		if e.offsets.Through > offset {
			return 1
		}
		return -1
	})
	return index
}

// listOverlappingLocked returns the entries that overlap the non-empty offsets.
func (c *Chain) listOverlappingLocked(offsets Range) []*entry {
	first := c.findEntryLocked(offsets.After)
	end := first
	for end < len(c.entries) && c.entries[end].offsets.After < offsets.Through {
		end++
	}
	return c.entries[first:end]
}
