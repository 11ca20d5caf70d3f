package subject

// SplitKeyWords returns the words of an attribute key, in lower case.
func SplitKeyWords(key string) []string { return splitWords(key) }

// ResolveAttributeKey returns the subject key whose value an attribute with the dotted path holds, and
// the prefix of path before the longest spelling of that key, such as "driver." of driver.device.id.
// isElement is set for an element of an array, which a plural also names.
func (m *Matcher) ResolveAttributeKey(path string, isElement bool) (key, prefix string, isKnown bool) {
	text := []byte(path)
	for limit := max(len(text)-2*MaxPatternBytes, 0) + 1; limit <= len(text) && !isKnown; limit++ {
		m.forEachKeyMatch(text, limit, func(spelling *pattern, match keyMatch, _ int) {
			if !isKnown && (match == matchWhole || match == matchPlural && isElement) {
				key, prefix, isKnown = spelling.probedKeys[0], path[:limit-1], true
			}
		})
	}
	return key, prefix, isKnown
}
