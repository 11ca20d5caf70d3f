package store

import (
	"context"
	"errors"
	"slices"
	"time"
)

// chooseCompactionLocked returns the segments to merge, or else the time until the policy changes.
func (s *Store) chooseCompactionLocked() (inputs []*entry, delay time.Duration) {
	delay = s.manager.config.IdleMergeDelay - time.Since(s.lastAppendTime)
	policy := s.newMergePolicyLocked(delay <= 0)
	policy.forEachMerge(s.entries, func(group []*entry) bool {
		inputs = group
		return false
	})
	if delay <= 0 {
		if delay = slowMergeBackoff - time.Since(s.slowMergeTime); time.Since(s.slowMergeTime) >= slowMergeBackoff {
			delay = never
		}
	}
	return inputs, delay
}

// runCompaction runs one merge.
func (s *Store) runCompaction(ctx context.Context) (time.Duration, error) {
	s.mutex.Lock()
	inputs, delay := s.chooseCompactionLocked()
	s.mutex.Unlock()
	if len(inputs) == 0 {
		return delay, nil
	}
	// Erasures can wait for the backfill of the inputs, so it must not wait for their merge.
	stamp, _ := s.getEntryState(inputs[0])
	ctx, stop := s.withRules(ctx, stamp.Rules)
	defer stop()
	isReplaced, peerSegment := s.mergeOnPeer(ctx, inputs)
	if isReplaced || s.manager.mergeSlots.Acquire(ctx, 1) != nil {
		return 0, nil
	}
	defer s.manager.mergeSlots.Release(1)
	s.update(func() {
		inputs, _ = s.chooseCompactionLocked()
		if last := slices.IndexFunc(inputs, func(e *entry) bool { return e.offsets.Through == peerSegment.Through }); last > 0 {
			inputs = inputs[:last+1]
		}
		if pinLocked(inputs); len(inputs) > 0 {
			s.mergingOffsets = getOffsets(inputs)
		}
	})
	if len(inputs) == 0 {
		return 0, nil
	}
	defer s.unpin(inputs)
	defer s.update(func() { s.mergingOffsets = Range{} })
	switch err := s.merge(ctx, inputs); {
	case errors.Is(err, ErrMergeTooSlow):
		var rowCount int64
		for _, e := range inputs {
			rowCount += e.file.Header().RowCount()
		}
		s.update(func() { s.slowMergeRowCount, s.slowMergeTime = rowCount, time.Now() })
	case ctx.Err() == nil:
		return 0, s.ignoreLostInput(inputs, err)
	}
	return 0, nil
}
