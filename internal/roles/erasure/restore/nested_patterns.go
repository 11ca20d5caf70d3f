package restore

import (
	"slices"

	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// omitRepeatedPatterns prepares delta for extendByCompatibleRules, which doubles a value pattern at each rule change that
// has an unknown one. The first change in gaps with a pattern of a key gets all missing alternatives, and the later ones none.
func omitRepeatedPatterns(reader control.Reader, delta *tombstone.Delta) error {
	clusterVersion, err := controller.ReadClusterVersion(reader)
	if err != nil || idempotentMergeGate.IsOpen(clusterVersion) || len(delta.RuleChanges) == 0 {
		return err
	}
	gaps, err := ledger.ListGaps(reader, nil)
	if err != nil {
		return err
	}
	current, err := ledger.ReadRuleState(reader)
	if err != nil {
		return err
	}
	missingByKey := map[string]string{}
	for _, rule := range current.Rules.OmitKnownAlternatives(delta.RuleChanges[len(delta.RuleChanges)-1].Rules).Keys {
		missingByKey[rule.Key] = rule.ValuePattern
	}
	delta.RuleChanges = slices.Clone(delta.RuleChanges)
	for index, change := range delta.RuleChanges {
		if !slices.ContainsFunc(*gaps, func(gap ledger.SequenceGap) bool {
			return gap.After < change.Sequence && change.Sequence <= gap.Through
		}) {
			continue
		}
		var keys []subject.KeyRule
		for _, rule := range change.Rules.Keys {
			if rule.ValuePattern != "" {
				rule.ValuePattern = missingByKey[rule.Key]
				delete(missingByKey, rule.Key)
			}
			keys = append(keys, rule)
		}
		delta.RuleChanges[index].Rules.Keys = keys
	}
	return nil
}
