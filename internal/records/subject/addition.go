package subject

import (
	"slices"

	"github.com/torvik/tombline/internal/base/status"
)

// respelledAlias locates an alias of an addition that has the words of the known spelling.
type respelledAlias struct {
	keyIndex, index int
	spelling        string
}

// ResolveAddition returns the argument of Extend for the rules that an operator adds: with the
// spellings of r, without the patterns that r has, and such that no merge narrows a key.
func (r Rules) ResolveAddition(addition Rules) (Rules, error) {
	resolved, err := r.ResolveSpellings(addition)
	if err != nil {
		return Rules{}, err
	}
	return r.keepMergedKeysUnrestricted(r.OmitKnownAlternatives(resolved)), nil
}

// ResolveSpellings returns addition with each key spelled as r, or an earlier key of addition, spells it. Extend
// compares keys exactly, as it must for the commands of existing logs, so device_id would become a key beside device.id.
// An alias that spells another key is status.InvalidArgument, since a merge is permanent and must be explicit.
func (r Rules) ResolveSpellings(addition Rules) (Rules, error) {
	if len(addition.OtherPartyKeys) > MaxPatternCount {
		return Rules{}, status.Errorf(status.InvalidArgument, "other_party_keys has %d elements, maximum %d", len(addition.OtherPartyKeys), MaxPatternCount)
	}
	if err := addition.checkPatternCount(); err != nil {
		return Rules{}, err
	}
	resolved := addition.clone()
	var known []pattern
	addSpelling := func(spelling string) {
		added := pattern{text: spelling}
		if CheckKey(spelling) == nil {
			added.words = splitWords(spelling)
		}
		known = append(known, added)
	}
	for _, rule := range r.Keys {
		for _, spelling := range append([]string{rule.Key}, rule.Aliases...) {
			addSpelling(spelling)
		}
	}
	// findSpelling returns the known spelling of key. It adds key if there is none.
	findSpelling := func(key string) string {
		index := slices.IndexFunc(known, func(candidate pattern) bool { return candidate.text == key })
		if index < 0 && key != "" {
			index = slices.IndexFunc(known, func(candidate pattern) bool { return candidate.isSpelledBy(key) })
		}
		if index < 0 {
			addSpelling(key)
			return key
		}
		return known[index].text
	}
	var respelled []respelledAlias
	for index := range resolved.Keys {
		rule := &resolved.Keys[index]
		rule.Key = findSpelling(rule.Key)
		for aliasIndex, alias := range rule.Aliases {
			spelling := findSpelling(alias)
			if spelling == alias {
				continue
			}
			respelled = append(respelled, respelledAlias{index, aliasIndex, spelling})
			addSpelling(alias)
		}
	}
	extended, _, err := r.Extend(Rules{Keys: resolved.Keys})
	if err != nil {
		return Rules{}, err
	}
	for _, alias := range respelled {
		key, _ := extended.resolveKey(resolved.Keys[alias.keyIndex].Key)
		if owner, _ := extended.resolveKey(alias.spelling); owner != key {
			return Rules{}, status.Errorf(status.InvalidArgument,
				"keys[%d].aliases[%d] is a spelling of the subject key %q; to merge the two keys, name that one", alias.keyIndex, alias.index, owner)
		}
	}
	for index := range resolved.OtherPartyKeys {
		resolved.OtherPartyKeys[index] = findSpelling(resolved.OtherPartyKeys[index])
	}
	for index := range resolved.Markers {
		resolved.Markers[index].Key = findSpelling(resolved.Markers[index].Key)
	}
	return resolved, nil
}

// isSpelledBy reports whether the whole of key, which is not empty, has the words of p.
func (p *pattern) isSpelledBy(key string) bool {
	if p.words == nil {
		return false
	}
	_, end, isComplete := p.matchKeyAt([]byte(key), 0)
	return isComplete && end == len(key)
}
