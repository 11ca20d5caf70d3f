package tombstone

import (
	"cmp"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
)

// protection decides whether what row names keeps it in the trace of an erased subject. It scans row at most once under the current rules.
type protection struct {
	view      *View
	row       *record.Row
	named     []record.Owner
	isScanned bool
	// earlier, unless nil, has the rules under which a copy of the stored row may have met the tombstone of the last preventsLink.
	earlier *subject.Matcher
}

// preventsLink reports whether the row stays despite the tombstone or link tombstone with sequence for a subject of key.
// Some copies may have applied that before a rule change, so a stored row stays only if it did then. For a later
// arrival, a value of key or of another party counts under the current rules.
func (p *protection) preventsLink(key record.KeyID, sharedKeys link.AccountKeySet, sequence uint64) (bool, error) {
	current, changes := p.view.Matcher(), p.view.rules.changes
	p.earlier = nil
	if !p.isScanned && len(p.row.Subjects) > 0 {
		p.named, p.isScanned = current.AppendNamedSubjects(nil, p.row), true
	}
	if !current.PreventsLinkInTrace(p.named, key, sharedKeys) {
		return p.preventsLinkUnderLostRules(key, sharedKeys, sequence)
	}
	changeCount := countChangesThrough(changes, sequence)
	precedesEntry := p.view.scope.isStored && p.view.scope.storedSequence < sequence
	if changeCount == len(changes) || !precedesEntry && current.NamesKeyOrOtherParty(p.named, key) {
		return true, nil
	}
	earlier := changes[changeCount-1]
	matcher, err := p.view.MatcherAt(earlier.Sequence)
	if err != nil {
		return false, err
	}
	named := matcher.AppendNamedSubjects(nil, p.row)
	if hasCurrentUpgrade(changes[len(changes)-1].Rules) && !hasCurrentUpgrade(earlier.Rules) {
		return matcher.NamesKeyOrOtherParty(named, key), nil
	}
	if precedesEntry {
		p.earlier = matcher
	}
	return matcher.PreventsLinkInTrace(named, key, sharedKeys), nil
}

// namesOnlyVariants follows preventsLink, and is View.namesOnlyVariants under either of the rules that it has applied.
func (p *protection) namesOnlyVariants(key record.KeyID, sharedKeys link.AccountKeySet, first, last uint64) (bool, error) {
	isLinked, err := p.view.namesOnlyVariants(p.view.Matcher(), p.row, key, sharedKeys, first, last)
	if isLinked || err != nil || p.earlier == nil {
		return isLinked, err
	}
	return p.view.namesOnlyVariants(p.earlier, p.row, key, sharedKeys, first, last)
}

// namesOnlyVariants reports whether row is kept from a link of key only by variants of the
// subjects of the erasures through last, of which one is that of an erasure from first on.
func (v *View) namesOnlyVariants(matcher *subject.Matcher, row *record.Row, key record.KeyID, sharedKeys link.AccountKeySet, first, last uint64) (_ bool, err error) {
	hasVariant := false
	named := matcher.AppendNamedSubjectsInTrace(nil, row, func(digest record.SubjectDigest) bool {
		sequence, isErased, lookupError := v.Lookup(digest)
		isErased, isPlanned := isErased && sequence <= last, v.scope.isPlanned != nil && v.scope.isPlanned(digest)
		hasVariant, err = hasVariant || isPlanned || isErased && sequence >= first, cmp.Or(err, lookupError)
		return isErased || isPlanned
	})
	return hasVariant && !matcher.PreventsLinkInTrace(named, key, sharedKeys), err
}

func hasCurrentUpgrade(rules subject.Rules) bool {
	return rules.Upgrade != nil && rules.Upgrade.MatcherVersion == subject.MatcherVersion
}
