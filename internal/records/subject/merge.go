package subject

import "slices"

// Merge returns r with each rule of other, the rules of another copy of the ledger, that does not contradict it, and the
// changed keys as Extend does. It keeps every key of other, never fails, and changes nothing when it is repeated.
func (r Rules) Merge(other Rules) (merged Rules, changedKeys []string) {
	merged, changedKeys = r.AdoptKeys(other)
	extend := func(addition Rules) bool {
		extended, keys, err := merged.Extend(addition)
		if err == nil {
			merged, changedKeys = extended, append(changedKeys, keys...)
		}
		return err == nil
	}
	addPatterns := func(areAliases bool) {
		for _, rule := range other.Keys {
			key, isKnown := merged.resolveKey(rule.Key)
			// The pattern of a merged key must not be the first of a key that has accepted every value.
			if !isKnown || areAliases != (key != rule.Key) || areAliases && len(merged.listValuePatterns(key)) == 0 {
				continue
			}
			if !extend(Rules{Keys: merged.listMissingAlternatives(rule)}) {
				// The alternatives exceed maxValuePatternBytes. Without one of them, real IDs would be nobody.
				merged.Keys[merged.findKey(key)].ValuePattern, changedKeys = anyValuePattern, append(changedKeys, merged.listProbedKeys(key)...)
			}
		}
	}
	addPatterns(false)
	for _, rule := range other.Keys {
		for _, alias := range rule.Aliases {
			addition := Rules{Keys: []KeyRule{{Key: rule.Key, Aliases: []string{alias}}}}
			if len(other.listValuePatterns(rule.Key)) == 0 {
				addition = merged.keepMergedKeysUnrestricted(addition)
			}
			extend(addition)
		}
	}
	addPatterns(true)
	for _, marker := range other.Markers {
		extend(Rules{Markers: []Marker{marker}})
	}
	for _, key := range other.ExemptKeys {
		extend(Rules{ExemptKeys: []string{key}})
	}
	for _, key := range other.OtherPartyKeys {
		extend(Rules{OtherPartyKeys: []string{key}})
	}
	slices.Sort(changedKeys)
	return merged, slices.Compact(changedKeys)
}
