package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/segment"
	"github.com/torvik/tombline/internal/watermark"
)

// After writing a group index, a store waits groupPauseFactor times as long before the next.
const groupPauseFactor = 10

// group is Config.GroupSize segments with one index from subject fingerprints to
// segments, which spares a sweep two disk reads for each segment without the subject.
//
// The index is a cache. It stays a draft, so it holds back Status.Scrubbed like any
// other file and is removed at start-up; after any error, or a backfill that adds to a
// member, it is discarded. It lists a superset of what its members hold, and its stamp
// follows theirs once the entries of those rows are durably gone from it too.
//
// Store.scrubSlot guards every field, and entry.group.
type group struct {
	draft   *draft
	members []*entry
	// removed holds, by member index, the fingerprints that scrubs have taken out of a
	// page and that the index still lists.
	removed  map[int][]uint64
	isFailed bool

	// hits holds the indexes of the members that can have a candidate of lookedUp.
	lookedUp *segment.Predicate
	hits     []uint32
}

func listFiles(entries []*entry) []*segment.File {
	files := make([]*segment.File, len(entries))
	for index, e := range entries {
		files[index] = e.file
	}
	return files
}

// canSkip reports whether the group index proves that e has no candidate of erased.
func (e *entry) canSkip(erased *segment.Predicate) bool {
	g := e.group
	if g == nil || g.isFailed || erased.Candidates != segment.ListedSubjects {
		return false
	}
	if g.lookedUp != erased {
		hits, err := g.draft.file.FindMembers(erased.Fingerprints)
		g.lookedUp, g.hits, g.isFailed = erased, hits, err != nil
	}
	return !g.isFailed && !slices.Contains(g.hits, uint32(e.groupIndex))
}

// recordPatch tells the group of e that patch is about to change e.
func (e *entry) recordPatch(patch *segment.Patch) {
	if g := e.group; g != nil {
		g.removed[e.groupIndex] = append(g.removed[e.groupIndex], patch.RemovedFingerprints...)
		g.isFailed = g.isFailed || patch.AddsFingerprints
	}
}

// updateGroups brings the group indexes to the stamps of their members, or discards
// them. The caller holds scrubSlot, and no redo batch is pending.
func (s *Store) updateGroups() {
	runConcurrently(len(s.groups), func(index int) {
		g := s.groups[index]
		if g.lookedUp = nil; len(g.removed) > 0 && !g.isFailed {
			patch, err := g.draft.file.PlanGroupPatch(listFiles(g.members), g.removed)
			if err == nil && patch != nil {
				err = g.draft.file.Apply(patch, s.syncFile)
				s.manager.metrics.writtenBytes.WithLabelValues(operationScrub).Add(float64(patch.SizeBytes()))
			}
			clear(g.removed)
			g.isFailed = err != nil
		}
	})
	var discarded []*group
	hasChanged := false
	s.mutex.Lock()
	s.groups = slices.DeleteFunc(s.groups, func(g *group) bool {
		if g.isFailed || !areLive(g.members) {
			discarded = append(discarded, g)
			return true
		}
		if stamp := computeMinimumStamp(g.members); stamp != g.draft.stamp {
			g.draft.stamp, hasChanged = stamp, true
		}
		return false
	})
	s.mutex.Unlock()
	if hasChanged {
		s.update(func() {})
	}
	for _, g := range discarded {
		for _, e := range g.members {
			e.group = nil
		}
		s.finishDraft(g.draft)
	}
}

// chooseMembersLocked returns the oldest GroupSize segments that are in no group, have
// none between them and are unlikely to be merged, or nil.
func (s *Store) chooseMembersLocked() (members []*entry) {
	size := s.manager.config.GroupSize
	if len(s.chain) < size || s.options.Spill || s.chain[len(s.chain)-1].isCorrupt {
		return nil
	}
	policy := s.newMergePolicyLocked(false)
	openWindow := policy.getWindow(s.chain[len(s.chain)-1])
	for _, e := range s.chain {
		switch {
		case e.group != nil:
			members = members[:0]
		case e.isCorrupt || e.stamp.Rules != policy.rules:
		case !policy.isMergeable(e) || policy.getWindow(e) != openWindow:
			if members = append(members, e); len(members) == size {
				return members
			}
		}
	}
	return nil
}

// addGroup writes one group index if one is due, and returns the time until the next
// may be. It delays sweeps by at most Config.MaxMergeDelay.
func (s *Store) addGroup(ctx context.Context) (delay time.Duration) {
	if delay = time.Until(s.nextGroupTime); delay > 0 || s.scrubSlot.Acquire(ctx, 1) != nil {
		return delay
	}
	defer s.scrubSlot.Release(1)
	g := &group{removed: map[int][]uint64{}}
	var stamp watermark.Stamp
	s.mutex.Lock()
	// A pending batch would change the members after their indexes are read.
	if s.pendingRedo == nil {
		g.members = s.chooseMembersLocked()
	}
	if len(g.members) > 0 {
		pinLocked(g.members)
		stamp = computeMinimumStamp(g.members)
		g.draft = s.addDraftLocked(stamp)
	}
	s.mutex.Unlock()
	if len(g.members) == 0 {
		return never
	}
	defer s.unpin(g.members)
	ctx, cancel := context.WithTimeout(ctx, s.manager.config.MaxMergeDelay)
	defer cancel()
	start := time.Now()
	err := s.writeDraft(g.draft, operationIndex, func(output *draftOutput) error {
		writer := segment.NewWriter(ctx, output, s.manager.writerOptions)
		defer writer.Release()
		return writer.FinishGroupIndex(listFiles(g.members), segment.Metadata{Offsets: getOffsets(g.members), Stamp: stamp})
	})
	if inputErr, isInputErr := errors.AsType[*segment.InputError](err); isInputErr {
		err = s.checkReadError(g.members[inputErr.Index], err)
	}
	if delay = groupPauseFactor * time.Since(start); err != nil {
		s.env.Logger.Warn("group index was not written; sweeps read each segment", "directory", s.directory, "error", err)
		s.finishDraft(g.draft)
		delay = slowMergeBackoff
	} else {
		for index, e := range g.members {
			e.group, e.groupIndex = g, index
		}
		s.update(func() { s.groups = append(s.groups, g) })
	}
	s.nextGroupTime = time.Now().Add(delay)
	return delay
}
