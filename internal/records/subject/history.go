package subject

import (
	"crypto/subtle"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/records/record"
)

// MatcherVersion is the matcher of every cluster version. A release that finds or names other subjects under the same rules
// keeps it, and does so only if Matcher.GetVersion is higher, which needs the cluster version in ledger.matcherGates.
const MatcherVersion = 4

// TraceMatcherVersion brought otlp.ResolveTraceID, the links of rejected records, fixed words,
// dotted operators, the placeholders in lists, and the keyless matches of an exempt key that is merged.
const TraceMatcherVersion = 5

// TraceMatcherGate opens with the cluster version whose nodes all implement TraceMatcherVersion.
var TraceMatcherGate = version.NewGate("matcher version 5", 3)

// LastLegacyMatcherVersion is that of release 0.2.0. Its erasures keep some matches and links that later ones lack.
const LastLegacyMatcherVersion = 2

// UnstatedMatcherVersion is that of a logged command or an Upgrade that states none.
const UnstatedMatcherVersion = 2

// Upgrade describes the rule change that brought the current matcher to a cluster with older data.
type Upgrade struct {
	// Version is the ledger sequence of the change. Data that is indexed under an earlier version is matched again in full.
	Version logpos.Sequence `json:"version"`
	// MatcherVersion is the version that the change brought. It is absent for UnstatedMatcherVersion.
	MatcherVersion int `json:"matcher_version,omitempty"`
	// ErasedKeys lists the subject keys of the erasures of matcher version 1. Those have no tombstone for
	// a value without its key, so each distinctive value is also digested under these keys.
	ErasedKeys []string `json:"erased_keys"`
	// LegacyEnd, unless nil, replaces Version as the sequence that follows the erasures of legacy matchers. It is 0 if there were none.
	LegacyEnd *logpos.Sequence `json:"legacy_end,omitempty"`
}

// GetLegacyEnd returns the sequence before which a legacy matcher may have applied the erasures, or 0.
func (r Rules) GetLegacyEnd() logpos.Sequence {
	switch {
	case r.Upgrade == nil:
		return 0
	case r.Upgrade.LegacyEnd != nil:
		return *r.Upgrade.LegacyEnd
	}
	return r.Upgrade.Version
}

// ReplacesLegacyMatcher reports whether a legacy matcher applied the rules earlier, and an upgrade lies between those and r.
func (r Rules) ReplacesLegacyMatcher(earlier Rules) bool {
	hasUpgrade := func(rules Rules) bool {
		return rules.Upgrade != nil && rules.Upgrade.MatcherVersion > LastLegacyMatcherVersion
	}
	return r.GetLegacyEnd() > 0 && hasUpgrade(r) && !hasUpgrade(earlier)
}

// GetTraceUpgradeVersion returns the rule version before which a stored record may lack its otlp.ResolveTraceID, or 0.
func (r Rules) GetTraceUpgradeVersion() logpos.Sequence {
	if r.Upgrade == nil || r.Upgrade.MatcherVersion < TraceMatcherVersion {
		return 0
	}
	return r.Upgrade.Version
}

// GetTraceUpgradeVersion is that of the rules of m.
func (m *Matcher) GetTraceUpgradeVersion() logpos.Sequence { return m.rules.GetTraceUpgradeVersion() }

// ApplyUpgrade returns r with upgrade and the default aliases that it lacks. From TraceMatcherVersion on, it undoes the patterns that merges have imposed.
func (r Rules) ApplyUpgrade(upgrade Upgrade) Rules {
	upgraded := r.addSynonyms().clone()
	if upgrade.MatcherVersion >= TraceMatcherVersion {
		upgraded.undoImposedPatterns()
	}
	upgraded.Upgrade = &upgrade
	return upgraded
}

// History tells a Matcher about the erasures that precede an exemption or an Upgrade.
type History struct {
	// ExemptSince holds the version that added each of Rules.ExemptKeys. The
	// erasures before it keep matching, because some copies have already lost their records.
	ExemptSince map[string]logpos.Sequence
	// HasTombstone reports whether digest may have a tombstone with at most sequence. nil stands for no tombstones.
	HasTombstone func(digest record.SubjectDigest, sequence logpos.Sequence) bool
	// GetInitialVersion returns the matcher of the first records of the cluster, which is decided before they
	// arrive. A lower result stands for MatcherVersion, and nil for the newest matcher.
	GetInitialVersion func() int
}

// GetVersion returns the matcher version that m implements.
func (m *Matcher) GetVersion() int {
	if m.history.GetInitialVersion == nil {
		return TraceMatcherVersion
	}
	current := max(m.history.GetInitialVersion(), MatcherVersion)
	if upgrade := m.rules.Upgrade; upgrade != nil {
		return max(current, upgrade.MatcherVersion)
	}
	return current
}

// wasErased reports whether digest may have a tombstone with at most sequence.
func (s *scanner) wasErased(digest record.SubjectDigest, sequence logpos.Sequence) bool {
	s.dependencies |= dependsOnHistory
	return s.matcher.history.HasTombstone != nil && s.matcher.history.HasTombstone(digest, sequence)
}

// WithHistory returns a copy of m that also finds the digests which only the erasures of history need.
func (m *Matcher) WithHistory(history History) *Matcher {
	extended := *m
	extended.history = history
	return &extended
}

// restrictToEarlierErasures drops the findings from the index first on, unless a legacy matcher has applied
// their erasure. Some copies have lost the records that such an erasure matched, so it keeps matching.
func (s *scanner) restrictToEarlierErasures(first int) {
	legacyEnd := s.matcher.rules.GetLegacyEnd()
	retained := slices.DeleteFunc(s.findings[first:], func(found finding) bool {
		return legacyEnd == 0 || !s.wasErased(found.digest, legacyEnd)
	})
	s.findings = s.findings[:first+len(retained)]
}

// DigestBeforeExemption returns the digest whose tombstone states that the erasure of digest precedes the exemption
// of key. A tombstone from another copy of the ledger needs it, because its new sequence follows that exemption.
func DigestBeforeExemption(digest record.SubjectDigest, key []byte) record.SubjectDigest {
	mask := xxh3.Hash128(key).Bytes()
	subtle.XORBytes(digest[:], digest[:], mask[:])
	return digest
}

// precedesExemption reports whether digest has an erasure that the exemption of the current attribute does not apply to.
func (s *scanner) precedesExemption(digest record.SubjectDigest) bool {
	return s.wasErased(digest, s.exemptSince) || s.wasErased(DigestBeforeExemption(digest, s.exemptKey), math.MaxUint64)
}

func (m *Matcher) isExemptKey(key []byte) bool {
	return len(m.rules.ExemptKeys) > 0 && slices.Contains(m.rules.ExemptKeys, string(key))
}

// enterAttribute applies the exemption of key, if it has one, and returns the value
// that s.exemptSince is set to again after the attribute.
func (s *scanner) enterAttribute(key []byte) (outerExemptSince logpos.Sequence) {
	outerExemptSince = s.exemptSince
	if s.matcher.isExemptKey(key) {
		ruleVersion, isKnown := s.matcher.history.ExemptSince[string(key)]
		if !isKnown {
			ruleVersion = math.MaxUint64
		}
		if s.exemptSince == 0 || ruleVersion < s.exemptSince {
			s.exemptSince, s.exemptKey = ruleVersion, key
		}
	}
	return outerExemptSince
}
