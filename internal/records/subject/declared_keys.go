package subject

import "slices"

// AdoptKeys returns r with a KeyRule for each key of other, which are the rules of another copy of the ledger,
// and the sorted keys that gained probes. That copy has tombstones under each of its keys, so one whose name is
// an alias in r or in other must become a former key, which Extend does not do. An alias that r lacks stays
// with the key for which it was declared. AdoptKeys merges no keys, and omits what exceeds the limits of Rules.
func (r Rules) AdoptKeys(other Rules) (adopted Rules, changedKeys []string) {
	adopted = r.clone()
	var changed []string
	for _, rule := range other.Keys {
		keyCount := len(adopted.Keys)
		if adopted.findKey(rule.Key) >= 0 {
			continue
		}
		if adopted.Keys = append(adopted.Keys, KeyRule{Key: rule.Key}); adopted.checkPatternCount() != nil || adopted.checkKeyIDs(keyCount) != nil {
			adopted.Keys = adopted.Keys[:keyCount]
			continue
		}
		changed = append(changed, rule.Key)
	}
	for _, rule := range other.Keys {
		index := adopted.findKey(rule.Key)
		for _, alias := range rule.Aliases {
			if _, isKnown := adopted.resolveKey(alias); isKnown || index < 0 {
				continue
			}
			previous := adopted.Keys[index].Aliases
			if adopted.Keys[index].Aliases = append(previous, alias); adopted.checkPatternCount() != nil {
				adopted.Keys[index].Aliases = previous
				continue
			}
			changed = append(changed, rule.Key)
		}
	}
	for _, key := range changed {
		if !slices.Contains(changedKeys, key) {
			changedKeys = append(changedKeys, adopted.listProbedKeys(key)...)
		}
	}
	slices.Sort(changedKeys)
	return adopted, changedKeys
}
