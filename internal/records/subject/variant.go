package subject

import (
	"bytes"
	"slices"
	"strings"
)

// A variant is an ID with an affix, or a list with that ID. By itself it can be the ID of someone
// else, so it does not match. In a trace that names that ID, it is no evidence of another person.

// maxStemCount bounds the digests of one value.
const maxStemCount = 16

// ownerPrefixes precede an ID in the name of a channel or a cache key.
var ownerPrefixes = [...]string{"user_", "user-", "user:"}

// listStems returns the IDs of which value may be a variant.
func (s *scanner) listStems(value []byte) (stems [][]byte) {
	if bytes.IndexByte(value, ',') >= 0 {
		if end, mayBeList := skipGroupedNumber(value, 0, true); end == len(value) && !mayBeList {
			return nil
		}
		return bytes.SplitN(value, []byte(","), maxStemCount)
	}
	for _, prefix := range ownerPrefixes {
		if hasFoldedPrefixAt(value, 0, prefix) {
			stems = append(stems, value[len(prefix):])
		}
	}
	if integer, isFloat := bytes.CutSuffix(value, []byte(".0")); isFloat {
		stems = append(stems, integer)
	}
	// A suffix with a digit, as in 48213007-2, is that of a further account.
	for end := len(value) - 1; end > 0 && !isDigit(value[end]) && value[end] != '@' && len(stems) < maxStemCount; end-- {
		if strings.IndexByte("_-.", value[end]) >= 0 {
			stems = append(stems, value[:end])
		}
	}
	return slices.DeleteFunc(stems, func(stem []byte) bool {
		return (len(stem) < minProseDigitCount || skipDigits(stem, 0) < len(stem)) && !isDistinctive(stem, &s.valueTokens)
	})
}

// isVariantOfErased reports whether s.isErased reports a stem of value under a key of source.
func (s *scanner) isVariantOfErased(source *pattern, value []byte) bool {
	var normalized []byte
	for _, stem := range s.listStems(value) {
		for index := range source.digesters {
			if s.isErased(source.digesters[index].digestValue(normalizeValue(stem, &normalized))) {
				return true
			}
		}
	}
	return false
}
