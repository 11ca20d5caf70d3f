package tombstone

import (
	"sort"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

// MinSequenceGap is the least number of sequences that a recovery skips, unless they already follow the clock.
const MinSequenceGap = 1 << 30

// preventsLinkUnderLostRules is preventsLink as of the last recovery of the controllers after sequence, if rules from
// before it are missing. A recovery repeats the rules of its survivor, and adopts the later ones only afterwards.
func (c *linkCheck) preventsLinkUnderLostRules(key record.KeyID, protection link.Protection, sequence logpos.Sequence) (bool, error) {
	changes := c.view.rules.changes
	index := len(changes) - 1
	for index > 0 && changes[index].Sequence-changes[index-1].Sequence < MinSequenceGap && changes[index].Sequence > sequence {
		index--
	}
	if index == 0 || changes[index].Sequence < sequence+MinSequenceGap {
		return false, nil
	}
	// As in preventsLink, a row that precedes the entry stays only under the rules of that.
	lost, current := changes[index-1], changes[len(changes)-1]
	if c.view.scope.isStored && c.view.scope.storedSequence < sequence {
		lost = changes[countChangesThrough(changes, sequence)-1]
	}
	matcher, err := c.view.MatcherAt(lost.Sequence)
	if err != nil || current.Rules.ReplacesLegacyMatcher(lost.Rules) || !matcher.KeyGroups().KeepsRecord(matcher.AppendNamedSubjects(nil, c.row), key, protection) {
		return false, err
	}
	_, missingKeys, conflict := current.Rules.Extend(current.Rules.OmitKnownAlternatives(lost.Rules))
	c.earlier = matcher
	return len(missingKeys) > 0 && conflict == nil, nil
}

// countChangesThrough includes the initial rules.
func countChangesThrough(changes []RuleChange, sequence logpos.Sequence) int {
	return max(sort.Search(len(changes), func(index int) bool { return changes[index].Sequence > sequence }), 1)
}
