package tombstone

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
)

// ruleVersions holds the rules as of one rule change and those before it.
type ruleVersions struct {
	changes []RuleChange
	matcher *subject.Matcher
	// addedSince caches the results of View.MatcherAfter by version.
	addedSince sync.Map
	// earlier caches the results of View.MatcherAt by version.
	earlier sync.Map
	// legacyReader caches the result of getLegacyReader.
	legacyReader     *subject.LegacyReader
	legacyReaderOnce sync.Once
	// firstErasure caches the result of View.findFirstErasure, once there is a tombstone.
	firstErasure atomic.Uint64
}

// compileRules takes the default rules as version 0, then every rule change of a prefix of the ledger.
func (s *Set) compileRules(changes []RuleChange) (*ruleVersions, error) {
	history := subject.History{ExemptSince: map[string]logpos.Sequence{}, HasTombstone: s.mayHaveTombstone, GetInitialVersion: s.getInitialMatcherVersion}
	rules := changes[len(changes)-1].Rules
	for _, change := range slices.Backward(changes) {
		for _, key := range change.Rules.ExemptKeys {
			// A recovery repeats the rules of its survivor, and adopts the later exemptions only afterwards.
			if history.ExemptSince[key] = change.Sequence; !slices.Contains(rules.ExemptKeys, key) {
				if extended, _, err := rules.Extend(subject.Rules{ExemptKeys: []string{key}}); err == nil { // Otherwise it cannot be adopted.
					rules = extended
				}
			}
		}
	}
	matcher, err := subject.NewMatcher(s.digestKey, rules)
	if err != nil {
		return nil, err
	}
	return &ruleVersions{changes: changes, matcher: matcher.WithHistory(history)}, nil
}

// mayHaveTombstone is true after a read error too, so that the caller's own lookup of digest decides or fails.
func (s *Set) mayHaveTombstone(digest record.SubjectDigest, through logpos.Sequence) bool {
	if !s.index.filter.Load().mayContain(&digest) {
		return false
	}
	sequence, err := s.index.lookup(digest, min(through, s.View().stamp.Sequence))
	return sequence != 0 || err != nil
}

// BaseMatcher returns a new matcher of subject.BaseRules, whose results no rule change affects.
func (s *Set) BaseMatcher() *subject.Matcher {
	matcher, err := subject.NewMatcher(s.digestKey, subject.BaseRules())
	if err != nil {
		panic(err) // The base rules are valid.
	}
	return matcher.WithHistory(subject.History{GetInitialVersion: func() int { return subject.MatcherVersion }})
}

// MatcherAt returns the matcher of the rules with version. For an unknown version it is Matcher.
func (v *View) MatcherAt(version logpos.Sequence) (*subject.Matcher, error) {
	index := slices.IndexFunc(v.rules.changes, func(change RuleChange) bool { return change.Sequence == version })
	if index < 0 || index == len(v.rules.changes)-1 {
		return v.rules.matcher, nil
	}
	if cached, isCached := v.rules.earlier.Load(version); isCached {
		return cached.(*subject.Matcher), nil
	}
	compiled, err := v.set.compileRules(v.rules.changes[:index+1])
	if err != nil {
		return nil, err
	}
	v.rules.earlier.Store(version, compiled.matcher)
	return compiled.matcher, nil
}

// MatcherAfter returns a matcher for what the rule changes after version have added:
// it finds every subject that Matcher finds and the rules of version do not. For an
// unknown version, and for one before an upgrade of the matcher or a RematchVersion, it is Matcher.
func (v *View) MatcherAfter(version logpos.Sequence) *subject.Matcher {
	if added, isCached := v.rules.addedSince.Load(version); isCached {
		return added.(*subject.Matcher)
	}
	added := v.rules.matcher
	current := v.rules.changes[len(v.rules.changes)-1].Rules
	for _, change := range v.rules.changes {
		if change.Sequence == version && version >= current.RematchVersion && (current.Upgrade == nil || version >= current.Upgrade.Version) {
			added = added.Subtract(change.Rules)
		}
	}
	v.rules.addedSince.Store(version, added)
	return added
}
