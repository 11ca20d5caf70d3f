package subject

import "slices"

// Subtract returns a matcher with only those spellings and markers of m that older
// lacks, or probes under fewer keys or another value pattern.
// Each but the userSpellings is matched independently of the others, so
// in any record m finds exactly the subjects that older or the result finds.
// The result must not be used to resolve a key or digest a subject.
// It is m itself after the merge of an exempt key, whose tombstones then match any token.
func (m *Matcher) Subtract(older Rules) *Matcher {
	if m.GetVersion() >= TraceMatcherVersion && !slices.Equal(older.listMergedExemptKeys(), m.rules.listMergedExemptKeys()) {
		return m
	}
	added := &Matcher{spellings: map[string]*pattern{}, tokenDigester: m.tokenDigester}
	added.history.GetInitialVersion = m.GetVersion
	isChanged := func(current *pattern) bool {
		_, isKnown := older.resolveKey(current.spelling)
		if current.markerKind != "" {
			isKnown = slices.Contains(older.Markers, Marker{Key: current.spelling, Kind: current.markerKind, Text: current.text})
		}
		return !isKnown || !slices.Equal(older.listProbedKeys(current.spelling), current.probedKeys) ||
			!slices.Equal(older.listValuePatterns(current.spelling), m.rules.listValuePatterns(current.spelling))
	}
	hasUserSpelling := slices.ContainsFunc(m.patterns, func(current *pattern) bool {
		return current.ownerWord == "user" && current.hasNumbers && isChanged(current)
	})
	for _, current := range m.patterns {
		if hasUserSpelling && current.ownerWord == "user" || isChanged(current) {
			added.addPattern(*current)
		}
	}
	added.finishPatterns()
	return added
}

// ProbesKey reports whether m can find a subject that is digested under key.
func (m *Matcher) ProbesKey(key string) bool {
	return slices.ContainsFunc(m.patterns, func(p *pattern) bool { return slices.Contains(p.probedKeys, key) })
}
