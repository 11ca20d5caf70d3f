package store

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/segment"
	"github.com/torvik/tombline/internal/subject"
	"github.com/torvik/tombline/internal/tombstone"
	"github.com/torvik/tombline/internal/watermark"
)

// Segments share a redo log until they have backfillBatchBytes, which bounds the work that a crash loses.
const backfillBatchBytes = 16 << 20

// ruleChange is what the rules of version rules add to the subjects of an entry.
type ruleChange struct {
	*segment.RuleChange
	added *subject.Matcher
	rules uint64
}

// getRuleChangeLocked returns the change to the rules of view, or the zero
// value if e is indexed under them. Scans and the backfill share it.
func (e *entry) getRuleChangeLocked(view *tombstone.View) ruleChange {
	rules := view.Stamp().Rules
	if e.stamp.Rules >= rules {
		return ruleChange{}
	}
	if e.change.rules == rules {
		return e.change
	}
	added := view.MatcherAfter(e.stamp.Rules)
	change := ruleChange{e.file.NewRuleChange(added.AppendSubjects), added, rules}
	if rules > e.change.rules {
		e.change = change
	}
	return change
}

// chooseBackfillLocked returns a batch of the segments with the oldest rules, so that frequent
// rule changes starve none. The newest of them go first, because most queries read those.
func (s *Store) chooseBackfillLocked() (entries []*entry) {
	rules := s.manager.tombstones.View().Stamp().Rules
	var sizeBytes int64
	for _, e := range slices.Backward(s.chain) {
		// A merge relies on the subjects of its inputs. It ends at a rule change.
		if e.isCorrupt || e.stamp.Rules >= rules || e.offsets.Overlaps(s.mergingOffsets) {
			continue
		}
		if len(entries) > 0 && e.stamp.Rules < entries[0].stamp.Rules {
			entries, sizeBytes = entries[:0], 0
		}
		if len(entries) == 0 || e.stamp.Rules == entries[0].stamp.Rules && sizeBytes < backfillBatchBytes {
			entries, sizeBytes = append(entries, e), sizeBytes+e.file.Header().SizeBytes
		}
	}
	return entries
}

// runBackfill brings one batch of segments to the current rules.
func (s *Store) runBackfill(ctx context.Context) (time.Duration, error) {
	if s.Status().Scrubbed.Rules >= s.manager.tombstones.View().Stamp().Rules {
		return never, nil
	}
	if err := s.manager.backfillSlots.Acquire(ctx, 1); err != nil {
		return never, err
	}
	defer s.manager.backfillSlots.Release(1)
	// Its progress changes the store, which starts the next batch.
	return never, s.backfillBatch(ctx)
}

func (s *Store) backfillBatch(ctx context.Context) error {
	s.mutex.Lock()
	entries := s.chooseBackfillLocked()
	pinLocked(entries)
	s.mutex.Unlock()
	defer s.unpin(entries)
	var patched, rewritten []*entry
	var changes []ruleChange
	for _, e := range entries {
		switch change, canPatch, err := s.examineEntry(ctx, e); {
		case err != nil:
			return s.ignoreLostInput(entries, err)
		case canPatch:
			patched, changes = append(patched, e), append(changes, change)
		default:
			rewritten = append(rewritten, e)
		}
	}
	err := s.patchEntries(ctx, patched, changes)
	for index := 0; err == nil && index < len(rewritten); index++ {
		err = s.rewriteEntry(ctx, rewritten[index])
	}
	return s.ignoreLostInput(entries, err)
}

// ignoreLostInput returns err, unless it says that one of inputs has left the chain or
// is damaged. Status.Corrupt reports damage, and the next choice of inputs avoids both.
func (s *Store) ignoreLostInput(inputs []*entry, err error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if errors.Is(err, errSuperseded) || errors.Is(err, os.ErrClosed) && !areLive(inputs) ||
		errors.Is(err, segment.ErrCorrupt) && slices.ContainsFunc(inputs, func(e *entry) bool { return e.isCorrupt }) {
		return nil
	}
	return err
}

// examineEntry finds the pages of the pinned entry e that the current rules affect,
// unless they are too many to patch.
func (s *Store) examineEntry(ctx context.Context, e *entry) (change ruleChange, canPatch bool, err error) {
	defer s.manager.metrics.addBusyTime(operationBackfill, time.Now())
	s.mutex.Lock()
	change = e.getRuleChangeLocked(s.manager.tombstones.View())
	s.mutex.Unlock()
	maxGrowthBytes := e.file.Header().SizeBytes * s.manager.config.MaxBackfillGrowthPercent / 100
	if s.options.IsDiskLow != nil && s.options.IsDiskLow() {
		maxGrowthBytes = 0
	}
	var scheduler yielder
	canPatch, err = e.file.CanPatch(change.RuleChange, maxGrowthBytes, func() error {
		scheduler.yieldIfDue()
		return ctx.Err()
	})
	return change, canPatch, s.checkReadError(e, err)
}

// patchEntries applies changes to the pinned entries in place: it removes the rows
// with an added subject that is erased, indexes the others, and records the new stamps.
func (s *Store) patchEntries(ctx context.Context, entries []*entry, changes []ruleChange) error {
	if len(entries) == 0 {
		return nil
	}
	// The added subjects must meet every tombstone that a stamp covers. A received segment can be ahead of this node.
	for _, e := range entries {
		stamp, _ := s.getEntryState(e)
		if _, err := s.waitForStamp(ctx, stamp); err != nil {
			return err
		}
	}
	return s.withScrubSlot(ctx, func() error {
		defer s.manager.metrics.addBusyTime(operationBackfill, time.Now())
		// No sweep can pass a view that is taken in the slot.
		view, scrubs := s.manager.tombstones.View(), make([]fileScrub, len(entries))
		for index, e := range entries {
			stamp, _ := s.getEntryState(e)
			erased, err := s.manager.newErasurePredicate(view, stamp.Sequence)
			if err != nil {
				return err
			}
			f := &scrubs[index]
			f.entry, f.stamp = e, watermark.Stamp{Sequence: view.Stamp().Sequence, Rules: changes[index].rules}
			if f.scrub, f.err = e.file.NewScrub(extendErasurePredicate(view, erased, changes[index])); f.err == nil {
				f.scrub.RecordStamp(f.stamp)
			}
		}
		var run scrubRun
		if err := s.scrubFiles(ctx, &run, scrubs); err != nil {
			return err
		}
		return s.finishScrubs(ctx, &run)
	})
}

// rewriteEntry replaces the pinned entry e with a segment that is clustered and indexed under the current rules.
func (s *Store) rewriteEntry(ctx context.Context, e *entry) error {
	// The newest view covers everything that the store has acknowledged.
	var view *tombstone.View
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
