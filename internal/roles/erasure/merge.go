package erasure

import (
	"slices"
	"sort"
	"time"

	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// minSequenceGap exceeds the number of entries that a copy of the ledger can have missed.
const minSequenceGap = tombstone.MinSequenceGap

// ComputeUnusedSequence returns a sequence above those of every lost ledger that continued one
// with head. Such a ledger may itself have skipped sequences, so a constant gap is not enough: the
// result is at least the Unix time in microseconds, which rises faster than erasures can be filed.
func ComputeUnusedSequence(head uint64, now time.Time) uint64 {
	return max(head+minSequenceGap, uint64(max(now.UnixMicro(), 0)))
}

// computeSkip is ComputeUnusedSequence at the time of the command. A head on the clock stays on it:
// a ledger that ran ahead would leave later skips nothing to tell them from its own.
func (w *ledgerWriter) computeSkip(head uint64) uint64 {
	// maxClockLead covers the entries of one instant, and the clocks of two leaders.
	const maxClockLead = uint64(time.Second / time.Microsecond)
	if now := uint64(max(w.tx.Time().UnixMicro(), 0)); w.followsClock && now > minSequenceGap && head < now+maxClockLead {
		return max(now, head+1)
	}
	return ComputeUnusedSequence(head, w.tx.Time())
}

// skipSequences raises the head to through, without an entry.
func (w *ledgerWriter) skipSequences(through uint64) error {
	if err := w.flushChunk(); err != nil || through <= w.state.Head.Sequence {
		return err
	}
	gap := tombstone.Delta{After: w.state.Head.Sequence, Through: through}
	w.state.Head.Sequence = through
	return w.writeDelta(gap)
}

// mergeRules appends a rule change with what is new in rules, if anything is.
func (w *ledgerWriter) mergeRules(rules subject.Rules) error {
	return w.appendExtendedRules(w.rules.Rules, nil, rules)
}

// mergeCompatibleRules is mergeRules for the rules of another copy of the ledger. It keeps
// every key of that copy, and omits the rules that contradict the current ones.
func (w *ledgerWriter) mergeCompatibleRules(rules subject.Rules) error {
	base, changedKeys := w.rules.Rules.AdoptKeys(rules)
	compatible := addCompatibleRules(base, rules)
	// If another rule is omitted, addCompatibleRules omits these too.
	compatible.ExemptKeys, compatible.Upgrade = rules.ExemptKeys, rules.Upgrade
	return w.appendExtendedRules(base, changedKeys, compatible)
}

// appendExtendedRules appends base with rules, unless that changes no key. base differs from the current rules in baseKeys.
func (w *ledgerWriter) appendExtendedRules(base subject.Rules, baseKeys []string, rules subject.Rules) error {
	extended, changedKeys, err := base.Extend(rules)
	if changedKeys = append(changedKeys, baseKeys...); err == nil && len(changedKeys) > 0 {
		err = w.appendRuleChange(extended, changedKeys)
	}
	if err != nil {
		return err
	}
	return w.mergeUpgrade(rules.Upgrade)
}

// mergeDelta appends the rules and tombstones of delta, which another copy of the ledger holds, under
// new sequences: consumers may have acknowledged its own ones. Each sequence with a tombstone takes one.
func (w *ledgerWriter) mergeDelta(delta tombstone.Delta) error {
	if err := enqueueLinks(w.tx, delta.Links); err != nil {
		return err
	}
	for _, change := range delta.RuleChanges {
		if err := w.mergeRules(change.Rules); err != nil {
			return err
		}
	}
	if err := w.flushChunk(); err != nil || len(delta.Tombstones) == 0 {
		return err
	}
	merged := tombstone.Delta{After: w.state.Head.Sequence, Through: w.state.Head.Sequence}
	for index, erased := range delta.Tombstones {
		if index == 0 || erased.Sequence != delta.Tombstones[index-1].Sequence {
			merged.Through++
		}
		erased.Sequence = merged.Through
		merged.Tombstones = append(merged.Tombstones, erased)
	}
	w.state.Head.Sequence = merged.Through
	return w.writeDelta(merged)
}

// mergeSource is the state of a merge from another copy of the ledger.
type mergeSource struct {
	// ExemptKeys are those of that copy after the last merged entry.
	ExemptKeys []string `json:"exempt_keys,omitempty"`
	// NeedsRematch is set from a tombstone of subject.DigestBeforeExemption until appendRematch.
	NeedsRematch bool `json:"needs_rematch,omitempty"`
}

// newMergeSource returns the state for a copy that shares the entries through the sequence after.
func (w *ledgerWriter) newMergeSource(after uint64) (*mergeSource, error) {
	source := &mergeSource{}
	count := sort.Search(len(w.rules.Versions), func(index int) bool { return w.rules.Versions[index] > after })
	if count == 0 {
		return source, nil
	}
	version := w.rules.Versions[count-1]
	return source, scanDeltas(w.tx, version-1, func(part *tombstone.Delta) (bool, error) {
		for _, change := range part.RuleChanges {
			if change.Sequence == version {
				source.ExemptKeys = change.Rules.ExemptKeys
			}
		}
		return false, nil
	})
}

// mergeDeltaInOrder is mergeDelta with each tombstone before the rule changes that follow it in
// delta, since an exemption applies only to later erasures. It omits rules that contradict the current ones.
func (w *ledgerWriter) mergeDeltaInOrder(delta tombstone.Delta, source *mergeSource) error {
	for _, change := range delta.RuleChanges {
		earlierCount := sort.Search(len(delta.Tombstones), func(index int) bool { return delta.Tombstones[index].Sequence > change.Sequence })
		if err := w.mergeDelta(tombstone.Delta{Tombstones: w.addUnexemptDigests(delta.Tombstones[:earlierCount], source)}); err != nil {
			return err
		}
		delta.Tombstones, source.ExemptKeys = delta.Tombstones[earlierCount:], change.Rules.ExemptKeys
		if err := w.mergeCompatibleRules(change.Rules); err != nil {
			return err
		}
	}
	return w.mergeDelta(tombstone.Delta{Tombstones: w.addUnexemptDigests(delta.Tombstones, source), Links: delta.Links})
}

// addUnexemptDigests returns tombstones with those that lift each exemption which the ledger has and source lacks.
func (w *ledgerWriter) addUnexemptDigests(tombstones []tombstone.Tombstone, source *mergeSource) (extended []tombstone.Tombstone) {
	keys := slices.DeleteFunc(slices.Clone(w.rules.Rules.ExemptKeys), func(key string) bool { return slices.Contains(source.ExemptKeys, key) })
	for _, erased := range tombstones {
		extended = append(extended, erased)
		for _, key := range keys {
			extended, source.NeedsRematch = append(extended, tombstone.Tombstone{Sequence: erased.Sequence, Digest: subject.DigestBeforeExemption(erased.Digest, []byte(key))}), true
		}
	}
	return extended
}

// appendRematch has the stored records matched again if source needs it: no index lists the values of an exempt attribute.
func (w *ledgerWriter) appendRematch(source *mergeSource) error {
	if source == nil || !source.NeedsRematch {
		return nil
	}
	rules := w.rules.Rules
	rules.RematchVersion, source.NeedsRematch = w.state.Head.Sequence+1, false
	return w.appendRuleChange(rules, nil)
}
