package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/segment"
	"github.com/torvik/tombline/internal/watermark"
)

var errMergeTooSlow = errors.New("merge held back an erasure for too long")

// mergeProgress relates a merge in progress to the scrubs of its inputs.
type mergeProgress struct {
	inputs []*entry
	// generations holds those of the inputs at the start of the merge.
	generations []uint64
}

func listGenerations(entries []*entry) []uint64 {
	generations := make([]uint64, len(entries))
	for index, e := range entries {
		generations[index] = e.file.Generation()
	}
	return generations
}

// computeMinimumStamp requires the mutex.
func computeMinimumStamp(entries []*entry) watermark.Stamp {
	stamp := watermark.Unbounded
	for _, e := range entries {
		stamp = stamp.Min(e.stamp)
	}
	return stamp
}

func areLive(entries []*entry) bool {
	return !slices.ContainsFunc(entries, func(e *entry) bool { return !e.retiredAt.IsZero() })
}

// chooseCompactionLocked returns the segments to merge, or else the time until the policy changes.
func (s *Store) chooseCompactionLocked() (inputs []*entry, delay time.Duration) {
	delay = s.manager.config.IdleMergeDelay - time.Since(s.lastAppendTime)
	policy := s.newMergePolicyLocked(delay <= 0)
	policy.forEachMerge(s.chain, func(group []*entry) bool {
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
	if err := s.merge(ctx, inputs); ctx.Err() == nil {
		return 0, s.ignoreLostInput(inputs, err)
	}
	return 0, nil
}

// merge replaces the pinned inputs with one segment, which inherits their stamp.
func (s *Store) merge(ctx context.Context, inputs []*entry) error {
	mergeCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	progress := &mergeProgress{inputs: inputs}
	metadata := segment.Metadata{Offsets: getOffsets(inputs)}
	var rowCount int64
	for _, e := range inputs {
		header := e.file.Header()
		rowCount += header.RowCount()
		metadata.Arrival, metadata.Level = max(metadata.Arrival, header.Arrival), max(metadata.Level, header.Level+1)
	}
	var d *draft
	s.update(func() {
		// The stamp of a removed input no longer holds the watermark back.
		if areLive(inputs) {
			metadata.Stamp, progress.generations = computeMinimumStamp(inputs), listGenerations(inputs)
			d = s.addDraftLocked(metadata.Stamp)
			d.merge, d.abandon = progress, func() { cancel(errMergeTooSlow) }
		}
	})
	if d == nil {
		return errSuperseded
	}
	defer s.finishDraft(d)
	err := s.encodeMaskedDraft(mergeCtx, d, operationMerge, metadata, func(writer *segment.Writer) error { return writer.AddFiles(listFiles(inputs)) })
	if err == nil {
		err = s.commitDrafts(ctx, []*draft{d}, func() bool { return areLive(inputs) })
	}
	if inputErr, isInputErr := errors.AsType[*segment.InputError](err); isInputErr {
		err = s.checkReadError(inputs[inputErr.Index], err)
	}
	s.update(func() {
		d.merge = nil
		if errors.Is(err, errMergeTooSlow) {
			s.slowMergeRowCount, s.slowMergeTime, err = rowCount, time.Now(), nil
			s.manager.metrics.restartedMerges.Inc()
		} else if errors.Is(err, segment.ErrDictionariesTooLarge) {
			s.largeDictionaryTime, err = time.Now(), nil
		}
	})
	return err
}
