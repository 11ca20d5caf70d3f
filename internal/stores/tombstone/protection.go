package tombstone

import (
	"cmp"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
)

// linkCheck decides whether what row names keeps it in the trace of an erased subject. It scans row at most once under the current rules.
type linkCheck struct {
	view      *View
	row       *record.Row
	named     []record.Owner
	isScanned bool
	// earlier, unless nil, has the rules under which a copy of the stored row may have met the tombstone of the last preventsLink.
	earlier *subject.Matcher
}

// isLinked reports whether the row goes with a subject of key, whose trace has protection. erasure has erased
// that subject, and sequence is that erasure for a stored owner, or else that of the link tombstone.
func (c *linkCheck) isLinked(key record.KeyID, protection link.Protection, erasure, sequence logpos.Sequence) (bool, error) {
	if isPrevented, err := c.preventsLink(key, protection, sequence); !isPrevented || err != nil {
		return err == nil, err
	}
	isLinked, err := c.hasOnlyAffixedIDs(c.view.Matcher(), key, protection, erasure)
	if isLinked || err != nil || c.earlier == nil {
		return isLinked, err
	}
	return c.hasOnlyAffixedIDs(c.earlier, key, protection, erasure)
}

// preventsLink reports whether the row stays despite the tombstone or link tombstone with sequence for a subject of key.
// Some copies may have applied that before a rule change, so a stored row stays only if it did then. For a later
// arrival, a value of key or of another party counts under the current rules.
func (c *linkCheck) preventsLink(key record.KeyID, protection link.Protection, sequence logpos.Sequence) (bool, error) {
	current, changes := c.view.Matcher(), c.view.rules.changes
	c.earlier = nil
	if !c.isScanned && len(c.row.Subjects) > 0 {
		c.named, c.isScanned = current.AppendNamedSubjects(nil, c.row), true
	}
	if !current.KeyGroups().KeepsRecord(c.named, key, protection) {
		return c.preventsLinkUnderLostRules(key, protection, sequence)
	}
	changeCount := countChangesThrough(changes, sequence)
	precedesEntry := c.view.scope.isStored && c.view.scope.storedSequence < sequence
	if changeCount == len(changes) || !precedesEntry && current.KeyGroups().NamesKeyOrOtherParty(c.named, key) {
		return true, nil
	}
	earlier := changes[changeCount-1]
	matcher, err := c.view.MatcherAt(earlier.Sequence)
	if err != nil {
		return false, err
	}
	named := matcher.AppendNamedSubjects(nil, c.row)
	if changes[len(changes)-1].Rules.ReplacesLegacyMatcher(earlier.Rules) {
		return matcher.KeyGroups().NamesKeyOrOtherParty(named, key), nil
	}
	if precedesEntry {
		c.earlier = matcher
	}
	return matcher.KeyGroups().KeepsRecord(named, key, protection), nil
}

// hasOnlyAffixedIDs reports whether the row has an ID of erasure with affixes, and only those and the affixed IDs of earlier erasures keep it.
func (c *linkCheck) hasOnlyAffixedIDs(matcher *subject.Matcher, key record.KeyID, protection link.Protection, erasure logpos.Sequence) (_ bool, err error) {
	hasAffixedID := false
	named := matcher.AppendNamedSubjectsInTrace(nil, c.row, func(stem record.SubjectDigest) bool {
		sequence, isErased, lookupError := c.view.Lookup(stem)
		hasAffixedID, err = hasAffixedID || sequence == erasure, cmp.Or(err, lookupError)
		return isErased && sequence <= erasure
	})
	return err == nil && hasAffixedID && !matcher.KeyGroups().KeepsRecord(named, key, protection), err
}

// isVetoed reports whether the other Owners of the row veto those of key at their erasure. A round stores no vetoed
// owner, but one of an older matcher did. Every copy decides under the rules at erasure.
func (c *linkCheck) isVetoed(key record.KeyID, erasure logpos.Sequence) (bool, error) {
	if !c.view.Matcher().KeyGroups().IsVetoed(c.row.Owners, key) {
		return false, nil
	}
	changes := c.view.rules.changes
	earlier := changes[countChangesThrough(changes, erasure)-1]
	if hasVetoUpgrade(changes[len(changes)-1].Rules) && !hasVetoUpgrade(earlier.Rules) {
		return false, nil
	}
	matcher, err := c.view.MatcherAt(earlier.Sequence)
	return err == nil && matcher.KeyGroups().IsVetoed(c.row.Owners, key), err
}

// vetoMatcherVersion is the first with which an identity vetoes a mention.
const vetoMatcherVersion = 4

func hasVetoUpgrade(rules subject.Rules) bool {
	return rules.Upgrade != nil && rules.Upgrade.MatcherVersion >= vetoMatcherVersion
}
