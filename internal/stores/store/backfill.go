package store

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/segment/index/hashindex"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/segment/scrub"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// Segments share a redo log until they have backfillBatchBytes, which bounds the work that a crash loses.
const backfillBatchBytes = 16 << 20

// backfiller indexes the segments of a Set under the current matching rules.
type backfiller struct{ set *Set }

// ruleChange is what the rules of version rules add to the subjects of an entry.
type ruleChange struct {
	*match.RuleChange
	added *subject.Matcher
	rules logpos.Sequence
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
	change := ruleChange{added: added, rules: rules}
	if tombstones := e.chain.set.manager.tombstones; added == view.Matcher() {
		// The whole matcher also finds what is indexed already.
		change.RuleChange = match.NewRematch(e.file, added.AppendSubjects, func(subjects []record.SubjectDigest) (bool, error) {
			return hasErasedSubject(tombstones.View(), subjects)
		})
	} else {
		change.RuleChange = match.NewRuleChange(e.file, added.AppendSubjects)
	}
	if rules > e.change.rules {
		e.change = change
	}
	return change
}

func (c stampClass) needsBackfill(rules logpos.Sequence) bool {
	return !c.isCorrupt && !c.isRetired && c.stamp.Rules < rules
}

// chooseEntriesLocked returns a batch of the segments with the oldest rules, so that frequent
// rule changes starve none. The newest of them go first, because most queries read those.
func (b *backfiller) chooseEntriesLocked() (entries []*entry) {
	rules := b.set.manager.tombstones.View().Stamp().Rules
	for class, members := range b.set.classes {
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
	slices.SortFunc(entries, func(first, second *entry) int {
		return cmp.Or(cmp.Compare(first.stamp.Rules, second.stamp.Rules),
			cmp.Compare(second.offsets.Through, first.offsets.Through), cmp.Compare(second.id, first.id))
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
func (b *backfiller) runBackfill(ctx context.Context) (time.Duration, error) {
	rules, view := b.set.Status().IntactScrubbed.Rules, b.set.manager.tombstones.View()
	if rules >= view.Stamp().Rules {
		return never, nil
	}
	// The search of derived links waits for the scan of the upgrade.
	if err := b.set.manager.linkBacklog.CheckSpace(); err != nil && rules >= view.Matcher().GetTraceUpgradeVersion() {
		return never, err
	}
	if err := b.set.manager.backfillSlots.Acquire(ctx, 1); err != nil {
		return never, err
	}
	defer b.set.manager.backfillSlots.Release(1)
	// Its progress changes the set, which starts the next batch.
	return never, b.backfillBatch(ctx)
}

func (b *backfiller) backfillBatch(ctx context.Context) error {
	b.set.mutex.Lock()
	entries := b.chooseEntriesLocked()
	pinLocked(entries)
	var batchBytes int64
	for _, e := range entries {
		batchBytes += e.sizeBytes
	}
	b.set.mutex.Unlock()
	defer b.set.unpin(entries)
	var patched, rewritten []*entry
	var changes []ruleChange
	for _, e := range entries {
		switch change, canPatch, err := b.examineEntry(ctx, e); {
		case err != nil:
			return b.set.ignoreLostInput(entries, err)
		case canPatch:
			patched, changes = append(patched, e), append(changes, change)
		default:
			rewritten = append(rewritten, e)
		}
	}
	err := b.patchEntries(ctx, patched, changes)
	for index := 0; err == nil && index < len(rewritten); index++ {
		err = b.rewriteEntry(ctx, rewritten[index])
	}
	if err == nil {
		b.set.manager.backfillMeter.scannedBytes.Add(batchBytes)
	}
	return b.set.ignoreLostInput(entries, err)
}

// examineEntry finds the pages of the pinned entry e that the current rules affect,
// unless they are too many to patch, or its index has to be built again.
func (b *backfiller) examineEntry(ctx context.Context, e *entry) (change ruleChange, canPatch bool, err error) {
	defer b.set.manager.metrics.addBusyTime(operationBackfill, time.Now())
	b.set.mutex.Lock()
	change = e.getRuleChangeLocked(b.set.manager.tombstones.View())
	b.set.mutex.Unlock()
	maxGrowthBytes := e.file.Header().SizeBytes * b.set.manager.config.MaxBackfillGrowthPercent / 100
	if b.set.isDiskLow != nil && b.set.isDiskLow() {
		maxGrowthBytes = 0
	}
	paces := b.newPaces(ctx)
	canPatch, err = hashindex.HasCompleteTokenIndex(e.file, paces[0])
	if canPatch && err == nil && change.IsRematch() {
		var tokenEntries []uint64
		if tokenEntries, canPatch, err = hashindex.ListTokenEntries(e.file, paces[0]); err == nil {
			change.SetTokenEntries(e.file, tokenEntries)
		}
	}
	if canPatch && err == nil {
		checksTraceIDs := change.IsRematch() && change.added.GetVersion() >= subject.TraceMatcherVersion
		canPatch, err = scrub.CanPatch(e.file, change.RuleChange, checksTraceIDs, maxGrowthBytes, paces...)
	}
	return change, canPatch, b.set.checkReadError(e, err)
}

// newPaces returns the function that each goroutine of an examination, on three quarters of the cores, calls after a page.
// All but the first pause while commits are slow. Erasures wait for the backfill, and reads repeat its work until it
// ends, so the first computes as long as it has waited. A yield every yieldInterval left it 3% of a saturated core.
func (b *backfiller) newPaces(ctx context.Context) []func() error {
	paces := make([]func() error, max(platform.GetCoreCount()*3/4, 1))
	for index := range paces {
		var nextYieldTime time.Time
		paces[index] = func() error {
			if start := time.Now(); start.After(nextYieldTime) {
				workTime := yieldInterval
				if runtime.Gosched(); index > 0 {
					b.set.manager.YieldToCommits(yieldInterval)
				} else {
					workTime = max(workTime, time.Since(start))
				}
				nextYieldTime = time.Now().Add(workTime)
			}
			return ctx.Err()
		}
	}
	return paces
}

// patchEntries applies changes to the pinned entries in place: it removes the rows
// with an added subject that is erased, indexes the others, and records the new stamps.
func (b *backfiller) patchEntries(ctx context.Context, entries []*entry, changes []ruleChange) error {
	if len(entries) == 0 {
		return nil
	}
	// The added subjects must meet every tombstone that a stamp covers. A received segment can be ahead of this node.
	for _, e := range entries {
		stamp, _ := b.set.getEntryState(e)
		if _, err := b.set.waitForStamp(ctx, stamp); err != nil {
			return err
		}
	}
	return b.set.scrubber.withLock(ctx, func() error {
		defer b.set.manager.metrics.addBusyTime(operationBackfill, time.Now())
		// No sweep can pass a view that is taken in the slot.
		view, scrubs := b.set.manager.tombstones.View(), make([]*fileScrub, len(entries))
		for index, e := range entries {
			stamp, _ := b.set.getEntryState(e)
			erased, err := b.set.manager.newErasurePredicate(view, stamp.Sequence)
			if err != nil {
				return err
			}
			scrubs[index] = &fileScrub{
				entry: e, erased: b.set.removals.trackRemovals(b.set.limitView(view.LimitToStoredRecords(stamp.Sequence), e.offsets), extendErasurePredicate(view, erased, changes[index]), e.chain.findAttempt(e.offsets)),
				stamp: watermark.Stamp{Sequence: view.Stamp().Sequence, Rules: changes[index].rules}, storesStamp: true,
			}
		}
		run := scrubRun{pending: scrubs}
		for len(run.pending) > 0 {
			if err := b.set.scrubber.applyNextPatches(ctx, &run); err != nil {
				return err
			}
		}
		return run.firstErr
	})
}

// rewriteEntry replaces the pinned entry e with a segment that is clustered and indexed under the current rules.
func (b *backfiller) rewriteEntry(ctx context.Context, e *entry) error {
	manager, sizeBytes := b.set.manager, e.file.Header().SizeBytes
	mergingBytes := manager.mergingBytes.Add(sizeBytes)
	defer manager.mergingBytes.Add(-sizeBytes)
	if manager.config.CanBackfill != nil && !manager.config.CanBackfill(mergingBytes) {
		return fmt.Errorf("the remaining disk reserve is kept for the logs, not for the backfill of a segment of %d bytes: %w", sizeBytes, syscall.ENOSPC)
	}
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
	var d *pendingFile
	s.update(func() {
		view = s.manager.tombstones.View()
		d = s.pending.addFileLocked(view.Stamp())
		newest := slices.MaxFunc(inputs, func(first, second *entry) int { return cmp.Compare(first.stamp.Sequence, second.stamp.Sequence) })
		view = view.LimitToStoredRecords(newest.stamp.Sequence)
	})
	defer s.pending.finishFile(d)
	metadata.Stamp, d.mayUseReserve = view.Stamp(), s.partition != nil && metadata.Level == FilteredLevel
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
	if err := s.pending.encodeMaskedFile(ctx, d, operation, metadata, func(writer *build.Writer) error {
		return c.addReindexedRows(ctx, writer, &c.set.removals, view, metadata.Offsets, forEachRow, nil)
	}); err != nil {
		return err
	}
	return s.committer.publishFiles(ctx, c, []*pendingFile{d}, func() bool { return areLiveLocked(inputs) }, c.installLocked)
}
