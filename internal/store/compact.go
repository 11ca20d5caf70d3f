package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/record"
	"github.com/torvik/tombline/internal/segment"
	"github.com/torvik/tombline/internal/watermark"
)

var (
	errMergeTooSlow    = errors.New("merge held back an erasure for too long")
	errSubjectsChanged = errors.New("a row has other subjects under the new rules")
)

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

// chooseCompactionLocked returns one segment to backfill or several to merge, or
// else the time until the policy changes.
func (s *Store) chooseCompactionLocked() (inputs []*entry, delay time.Duration) {
	delay = s.manager.config.IdleMergeDelay - time.Since(s.lastAppendTime)
	policy := s.newMergePolicyLocked(delay <= 0)
	// The oldest rules go first. Otherwise each rule change restarts the backfill, and frequent ones starve it.
	lowestRules := policy.rules
	for index, e := range s.chain {
		if !e.isCorrupt && e.stamp.Rules < lowestRules {
			inputs, lowestRules = s.chain[index:index+1], e.stamp.Rules
		}
	}
	if inputs != nil {
		return inputs, 0
	}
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

// runCompaction runs one backfill or merge.
func (s *Store) runCompaction(ctx context.Context) (time.Duration, error) {
	s.mutex.Lock()
	inputs, delay := s.chooseCompactionLocked()
	s.mutex.Unlock()
	if len(inputs) == 0 {
		return delay, nil
	}
	var peerSegment Range
	if len(inputs) > 1 {
		var isReplaced bool
		if isReplaced, peerSegment = s.mergeOnPeer(ctx, inputs); isReplaced {
			return 0, nil
		}
	}
	if err := s.manager.mergeSlots.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer s.manager.mergeSlots.Release(1)
	s.update(func() {
		inputs, _ = s.chooseCompactionLocked()
		if last := slices.IndexFunc(inputs, func(e *entry) bool { return e.offsets.Through == peerSegment.Through }); last > 0 {
			inputs = inputs[:last+1]
		}
		pinLocked(inputs)
	})
	defer s.unpin(inputs)
	var err error
	if len(inputs) == 1 {
		err = s.backfill(ctx, inputs[0])
	} else if len(inputs) > 1 {
		err = s.merge(ctx, inputs)
	}
	// Status.Corrupt reports damage, and the next choice avoids it.
	if errors.Is(err, errSuperseded) || errors.Is(err, segment.ErrCorrupt) && s.hasCorruptEntry(inputs) {
		err = nil
	}
	return 0, err
}

func (s *Store) hasCorruptEntry(entries []*entry) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(entries, func(e *entry) bool { return e.isCorrupt })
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

// backfill brings the pinned entry e to the current rules. It rewrites e only if
// a row has other subjects under them.
func (s *Store) backfill(ctx context.Context, e *entry) error {
	view, start := s.manager.tombstones.View(), time.Now()
	err := e.file.ForEachRow(func(row *record.Row, fingerprints []uint64) error {
		row.Subjects = view.Matcher().AppendSubjects(row.Subjects[:0], row)
		for _, digest := range row.Subjects {
			if !slices.Contains(fingerprints, segment.FingerprintSubject(digest)) {
				return errSubjectsChanged
			}
		}
		return ctx.Err()
	})
	s.manager.metrics.addBusyTime(operationBackfill, start)
	if err == nil {
		s.update(func() { e.stamp.Rules = view.Stamp().Rules })
	}
	if !errors.Is(err, errSubjectsChanged) {
		return s.checkReadError(e, err)
	}
	// The newest view covers everything that the store has acknowledged.
	var d *draft
	s.update(func() {
		view = s.manager.tombstones.View()
		d = s.addDraftLocked(view.Stamp())
	})
	defer s.finishDraft(d)
	metadata := e.file.Header().Metadata
	metadata.Stamp = view.Stamp()
	if err := s.encodeMaskedDraft(ctx, d, operationBackfill, metadata, func(writer *segment.Writer) error {
		return s.addReindexedSegment(ctx, writer, view, e.offsets, e)
	}); err != nil {
		return err
	}
	return s.commitDrafts(ctx, []*draft{d}, func() bool { return areLive([]*entry{e}) })
}
