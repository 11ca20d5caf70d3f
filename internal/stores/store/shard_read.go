package store

import (
	"maps"
	"slices"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// ShardSelection states which segments of many shards one read needs.
type ShardSelection struct {
	// Selection.Offsets is rounds.
	Selection
	// TraceIDs, unless empty, restricts the rows to these traces.
	TraceIDs [][16]byte
	// View is the one that the snapshots are planned with.
	View *tombstone.View
}

// ShardSelector opens the snapshots of one ShardSelection. One goroutine uses it.
type ShardSelector struct {
	selection  Selection
	afterRound uint64
	filter     keyFilter
}

// NewShardSelector returns the selector for the shards of s.
func (s *Set) NewShardSelector(selection *ShardSelection) *ShardSelector {
	filter := s.locator.newSelectionFilter(&selection.Selection, selection.TraceIDs)
	filter.members = map[*locatorRun]map[int]bool{}
	return &ShardSelector{selection: selection.Selection, afterRound: uint64(selection.Offsets.After), filter: filter}
}

// OpenSnapshot is Shard.SnapshotThrough for only the segments that can hold a selected row.
// It returns nil if there is none. It reads a run of the locator when the first segment
// in the time range needs it.
func (s *ShardSelector) OpenSnapshot(c Shard, round uint64) (*Snapshot, error) {
	for {
		snapshot, unsearched, err := s.tryOpenSnapshot(c, round)
		if len(unsearched) == 0 {
			return snapshot, err
		}
		searched := s.filter
		c.set.locator.searchRuns(&searched, unsearched)
		maps.Copy(s.filter.members, searched.members)
	}
}

func (s *ShardSelector) tryOpenSnapshot(c Shard, round uint64) (_ *Snapshot, unsearched []*locatorRun, _ error) {
	c.set.mutex.Lock()
	defer c.set.mutex.Unlock()
	if err := c.checkCutLocked(round); err != nil {
		return nil, nil, err
	}
	// The locator excludes nearly every shard of a lookup. That needs no header, which is seldom in a CPU cache.
	mayHaveKey := func(e *entry) bool { return !c.set.locator.isExcludedLocked(&s.filter, e) }
	if len(s.filter.keys) > 0 && len(c.published.Corrupt) == 0 && !slices.ContainsFunc(c.entries, mayHaveKey) {
		return nil, nil, nil
	}
	unpinned := Snapshot{start: c.start, entries: c.entries, corrupt: c.published.Corrupt}
	s.selection.Offsets = Range{After: logpos.Offset(s.afterRound), Through: logpos.Offset(round)}
	entries, err := unpinned.findEntries(&s.selection)
	if len(s.filter.keys) > 0 {
		entries = slices.DeleteFunc(entries, func(e *entry) bool {
			if c.set.locator.isExcludedLocked(&s.filter, e) {
				return true
			}
			run := c.set.locator.findRunLocked(e, s.filter.kind).run
			if _, isSearched := s.filter.members[run]; run != nil && !isSearched && !slices.Contains(unsearched, run) {
				unsearched = append(unsearched, run)
			}
			return false
		})
	}
	if len(entries) == 0 || len(unsearched) > 0 {
		return nil, unsearched, err
	}
	pinLocked(entries)
	return &Snapshot{chain: c.Chain, start: c.start, through: logpos.Offset(round), entries: entries, isLocated: len(s.filter.keys) == 1}, nil, nil
}
