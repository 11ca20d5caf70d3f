package restore

import (
	"slices"
	"sort"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

var idempotentMergeGate = version.NewGate("the idempotent merge of rules", 3)

// mergeWriter appends the entries of another copy of the ledger within one command.
type mergeWriter struct{ *ledger.Writer }

func newMergeWriter(tx *control.Tx) (*mergeWriter, error) {
	writer, err := ledger.NewWriter(tx)
	return &mergeWriter{writer}, err
}

// mergeRules appends a rule change with what is new in rules, if anything is.
func (w *mergeWriter) mergeRules(rules subject.Rules) error {
	return w.appendExtendedRules(w.Rules.Rules, nil, rules)
}

// mergeCompatibleRules is mergeRules for the rules of another copy of the ledger. It keeps
// every key of that copy, and omits the rules that contradict the current ones.
func (w *mergeWriter) mergeCompatibleRules(rules subject.Rules) error {
	if clusterVersion, err := controller.ReadClusterVersion(w.Tx); err != nil {
		return err
	} else if !idempotentMergeGate.IsOpen(clusterVersion) {
		return w.extendByCompatibleRules(rules)
	}
	if merged, changedKeys := w.Rules.Rules.Merge(rules); len(changedKeys) > 0 {
		if err := w.AppendRuleChange(merged, changedKeys); err != nil {
			return err
		}
	}
	return w.mergeUpgrade(rules.Upgrade)
}

// extendByCompatibleRules is mergeCompatibleRules as earlier releases apply it. It can nest a value pattern in itself.
func (w *mergeWriter) extendByCompatibleRules(rules subject.Rules) error {
	base, changedKeys := w.Rules.Rules.AdoptKeys(rules)
	compatible := addCompatibleRules(base, rules)
	// If another rule is omitted, addCompatibleRules omits these too.
	compatible.ExemptKeys, compatible.Upgrade = rules.ExemptKeys, rules.Upgrade
	return w.appendExtendedRules(base, changedKeys, compatible)
}

// appendExtendedRules appends base with rules, unless that changes no key. base differs from the current rules in baseKeys.
func (w *mergeWriter) appendExtendedRules(base subject.Rules, baseKeys []string, rules subject.Rules) error {
	extended, changedKeys, err := base.Extend(rules)
	if changedKeys = append(changedKeys, baseKeys...); err == nil && len(changedKeys) > 0 {
		err = w.AppendRuleChange(extended, changedKeys)
	}
	if err != nil {
		return err
	}
	return w.mergeUpgrade(rules.Upgrade)
}

// mergeDelta appends the rules and tombstones of delta, which another copy of the ledger holds, under
// new sequences: consumers may have acknowledged its own ones. Each sequence with a tombstone takes one.
func (w *mergeWriter) mergeDelta(delta tombstone.Delta) error {
	if err := ledger.EnqueueLinks(w.Tx, delta.Links); err != nil {
		return err
	}
	for _, change := range delta.RuleChanges {
		if err := w.mergeRules(change.Rules); err != nil {
			return err
		}
	}
	if err := w.FlushChunk(); err != nil || len(delta.Tombstones) == 0 {
		return err
	}
	merged := tombstone.Delta{After: w.State.Head.Sequence, Through: w.State.Head.Sequence}
	for index, erased := range delta.Tombstones {
		if index == 0 || erased.Sequence != delta.Tombstones[index-1].Sequence {
			merged.Through++
		}
		erased.Sequence = merged.Through
		merged.Tombstones = append(merged.Tombstones, erased)
	}
	w.State.Head.Sequence = merged.Through
	return w.WriteDelta(merged)
}

// newMergeSource returns the state for a copy that shares the entries through the sequence after.
func (w *mergeWriter) newMergeSource(after logpos.Sequence) (*ledger.MergeSource, error) {
	source := &ledger.MergeSource{}
	count := sort.Search(len(w.Rules.Versions), func(index int) bool { return w.Rules.Versions[index] > after })
	if count == 0 {
		return source, nil
	}
	version := w.Rules.Versions[count-1]
	return source, ledger.ScanDeltas(w.Tx, version-1, func(part *tombstone.Delta) (bool, error) {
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
func (w *mergeWriter) mergeDeltaInOrder(delta tombstone.Delta, source *ledger.MergeSource) error {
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
func (w *mergeWriter) addUnexemptDigests(tombstones []tombstone.Tombstone, source *ledger.MergeSource) (extended []tombstone.Tombstone) {
	keys := slices.DeleteFunc(slices.Clone(w.Rules.Rules.ExemptKeys), func(key string) bool { return slices.Contains(source.ExemptKeys, key) })
	for _, erased := range tombstones {
		extended = append(extended, erased)
		for _, key := range keys {
			extended, source.NeedsRematch = append(extended, tombstone.Tombstone{Sequence: erased.Sequence, Digest: subject.DigestBeforeExemption(erased.Digest, []byte(key))}), true
		}
	}
	return extended
}

// appendRematch has the stored records matched again if source needs it: no index lists the values of an exempt attribute.
func (w *mergeWriter) appendRematch(source *ledger.MergeSource) error {
	if source == nil || !source.NeedsRematch {
		return nil
	}
	rules := w.Rules.Rules
	rules.RematchVersion, source.NeedsRematch = w.State.Head.Sequence+1, false
	return w.AppendRuleChange(rules, nil)
}

// mergeUpgrade adopts the erased keys of upgrade, which another copy of the ledger holds and may be nil.
func (w *mergeWriter) mergeUpgrade(upgrade *subject.Upgrade) error {
	current := w.Rules.Rules.Upgrade
	if upgrade == nil || !slices.ContainsFunc(upgrade.ErasedKeys, func(key string) bool { return current == nil || !slices.Contains(current.ErasedKeys, key) }) {
		return nil
	}
	// The matcher of that copy says nothing about the data of this cluster.
	return w.AppendUpgrade(0, upgrade.ErasedKeys, true)
}
