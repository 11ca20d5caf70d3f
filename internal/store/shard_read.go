package store

import (
	"slices"

	"github.com/torvik/tombline/internal/tombstone"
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

// NewShardSelector returns the selector for the shards of s. It reads the locator.
func (s *Set) NewShardSelector(selection *ShardSelection) *ShardSelector {
	filter := s.newSelectionFilter(&selection.Selection, selection.TraceIDs)
	if len(filter.keys) > 0 {
		s.mutex.Lock()
		runs := slices.DeleteFunc(s.listRunsLocked(filter.kind), func(r *locatorRun) bool { return !r.isPublished })
		s.mutex.Unlock()
		s.searchRuns(&filter, runs)
	}
	return &ShardSelector{selection: selection.Selection, afterRound: selection.Offsets.After, filter: filter}
}

// OpenSnapshot is Shard.SnapshotThrough for only the segments that can hold a selected row.
// It returns nil if there is none.
func (s *ShardSelector) OpenSnapshot(c Shard, round uint64) (*Snapshot, error) {
	c.set.mutex.Lock()
	defer c.set.mutex.Unlock()
	if err := c.checkCutLocked(round); err != nil {
		return nil, err
	}
	unpinned := Snapshot{start: c.start, entries: c.entries, corrupt: c.published.Corrupt}
	s.selection.Offsets = Range{After: s.afterRound, Through: round}
	entries, err := unpinned.findEntries(&s.selection)
	entries = slices.DeleteFunc(entries, func(e *entry) bool { return c.set.isExcludedLocked(&s.filter, e) })
	if len(entries) == 0 {
		return nil, err
	}
	pinLocked(entries)
	return &Snapshot{chain: c.Chain, start: c.start, through: round, entries: entries}, nil
}
