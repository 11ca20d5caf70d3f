package tombstone

import (
	"sync"

	"github.com/torvik/tombline/internal/subject"
)

// ruleVersions holds the rules as of one rule change and those before it.
type ruleVersions struct {
	changes []RuleChange
	matcher *subject.Matcher
	// addedSince caches the results of View.MatcherAfter by version.
	addedSince sync.Map
}

// compileRules takes the default rules as version 0, then every rule change of a prefix of the ledger.
func compileRules(digestKey [32]byte, changes []RuleChange) (*ruleVersions, error) {
	matcher, err := subject.NewMatcher(digestKey, changes[len(changes)-1].Rules)
	return &ruleVersions{changes: changes, matcher: matcher}, err
}

// MatcherAfter returns a matcher for what the rule changes after version have added:
// it finds every subject that Matcher finds and the rules of version do not. For an
// unknown version it is Matcher.
func (v *View) MatcherAfter(version uint64) *subject.Matcher {
	if added, isCached := v.rules.addedSince.Load(version); isCached {
		return added.(*subject.Matcher)
	}
	added := v.rules.matcher
	for _, change := range v.rules.changes {
		if change.Sequence == version {
			added = added.Subtract(change.Rules)
		}
	}
	v.rules.addedSince.Store(version, added)
	return added
}
