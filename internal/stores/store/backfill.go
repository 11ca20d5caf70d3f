package store

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/tombstone"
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

func (c stampClass) needsBackfill(rules uint64) bool {
	return !c.isCorrupt && !c.isRetired && c.stamp.Rules < rules
}

// chooseBackfillLocked returns a batch of the segments with the oldest rules, so that frequent
// rule changes starve none. The newest of them go first, because most queries read those.
func (s *Set) chooseBackfillLocked() (entries []*entry) {
	rules := s.manager.tombstones.View().Stamp().Rules
	for class, members := range s.classes {
		if !class.needsBackfill(rules) {
			continue
		}
		for e := range members.entries {
			// A merge relies on the subjects of its inputs. It ends at a rule change.
			if !e.offsets.Overlaps(e.chain.mergingOffsets) {
				entries = append(entries, e)
			}
		}
	}
	slices.SortFunc(entries, func(a, b *entry) int {
		return cmp.Or(cmp.Compare(a.stamp.Rules, b.stamp.Rules), cmp.Compare(b.offsets.Through, a.offsets.Through), cmp.Compare(b.id, a.id))
	})
	var sizeBytes int64
	for index, e := range entries {
		if e.stamp.Rules != entries[0].stamp.Rules || sizeBytes >= backfillBatchBytes {
			return entries[:index]
		}
		sizeBytes += e.sizeBytes
	}
	return entries
}

// runBackfill brings one batch of segments to the current rules.
func (s *Set) runBackfill(ctx context.Context) (time.Duration, error) {
	if s.Status().IntactScrubbed.Rules >= s.manager.tombstones.View().Stamp().Rules {
		return never, nil
	}
	if err := s.manager.backfillSlots.Acquire(ctx, 1); err != nil {
		return never, err
	}
	defer s.manager.backfillSlots.Release(1)
	// Its progress changes the set, which starts the next batch.
	return never, s.backfillBatch(ctx)
}

func (s *Set) backfillBatch(ctx context.Context) error {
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

// examineEntry finds the pages of the pinned entry e that the current rules affect,
// unless they are too many to patch, or its index has to be built again.
func (s *Set) examineEntry(ctx context.Context, e *entry) (change ruleChange, canPatch bool, err error) {
	defer s.manager.metrics.addBusyTime(operationBackfill, time.Now())
	s.mutex.Lock()
	change = e.getRuleChangeLocked(s.manager.tombstones.View())
	s.mutex.Unlock()
	maxGrowthBytes := e.file.Header().SizeBytes * s.manager.config.MaxBackfillGrowthPercent / 100
	if s.isDiskLow != nil && s.isDiskLow() {
		maxGrowthBytes = 0
	}
	var scheduler yielder
	pace := func() error {
		scheduler.yieldIfDue()
		return ctx.Err()
	}
	if canPatch, err = e.file.HasCompleteTokenIndex(pace); canPatch && err == nil {
		canPatch, err = e.file.CanPatch(change.RuleChange, maxGrowthBytes, pace)
	}
	return change, canPatch, s.checkReadError(e, err)
}

// patchEntries applies changes to the pinned entries in place: it removes the rows
// with an added subject that is erased, indexes the others, and records the new stamps.
func (s *Set) patchEntries(ctx context.Context, entries []*entry, changes []ruleChange) error {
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
	return s.withScrubLock(ctx, func() error {
		defer s.manager.metrics.addBusyTime(operationBackfill, time.Now())
		// No sweep can pass a view that is taken in the slot.
		view, scrubs := s.manager.tombstones.View(), make([]*fileScrub, len(entries))
		for index, e := range entries {
			stamp, _ := s.getEntryState(e)
			erased, err := s.manager.newErasurePredicate(view, stamp.Sequence)
			if err != nil {
				return err
			}
			scrubs[index] = &fileScrub{
				entry: e, erased: s.trackRemovals(s.limitView(view.LimitToStoredRecords(stamp.Sequence), e.offsets), extendErasurePredicate(view, erased, changes[index]), e.chain.findAttempt(e.offsets)),
				stamp: watermark.Stamp{Sequence: view.Stamp().Sequence, Rules: changes[index].rules}, storesStamp: true,
			}
		}
		run := scrubRun{pending: scrubs}
		for len(run.pending) > 0 {
			if err := s.applyNextPatches(ctx, &run); err != nil {
				return err
			}
		}
		return run.firstErr
	})
}

// rewriteEntry replaces the pinned entry e with a segment that is clustered and indexed under the current rules.
func (s *Set) rewriteEntry(ctx context.Context, e *entry) error {
	return e.chain.rewriteRows(ctx, []*entry{e}, operationBackfill, e.file.Header().Metadata, nil)
}

// rewriteRows replaces the pinned inputs with one segment that has metadata, except for its
// stamp. It holds those of their rows that isRetained, unless nil, accepts.
func (c *Chain) rewriteRows(ctx context.Context, inputs []*entry, operation string, metadata segment.Metadata, isRetained func(*record.Row) bool) error {
	s := c.set
	if err := s.checkLinksApplied(inputs...); err != nil {
		return err
	}
	// The newest view covers everything that the set has acknowledged.
	var view *tombstone.View
	var d *draft
	s.update(func() {
		view = s.manager.tombstones.View()
		d = s.addDraftLocked(view.Stamp())
		newest := slices.MaxFunc(inputs, func(first, second *entry) int { return cmp.Compare(first.stamp.Sequence, second.stamp.Sequence) })
		view = view.LimitToStoredRecords(newest.stamp.Sequence)
	})
	defer s.finishDraft(d)
	metadata.Stamp = view.Stamp()
	forEachRow := func(visit func(*record.Row) error) error {
		for _, e := range inputs {
			if err := e.file.ForEachRow(func(row *record.Row) error {
				if isRetained != nil && !isRetained(row) {
					return ctx.Err()
				}
				return visit(row)
			}); err != nil {
				return s.checkReadError(e, err)
			}
		}
		return nil
	}
	if err := s.encodeMaskedDraft(ctx, d, operation, metadata, func(writer *segment.Writer) error {
		return c.addReindexedRows(ctx, writer, view, metadata.Offsets, forEachRow, nil)
	}); err != nil {
		return err
	}
	return s.publishDrafts(ctx, c, []*draft{d}, func() bool { return areLiveLocked(inputs) }, c.installLocked)
}
