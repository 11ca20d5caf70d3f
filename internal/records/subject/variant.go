package subject

import (
	"bytes"
	"iter"
	"slices"
	"strings"

	"github.com/torvik/tombline/internal/records/record"
)

// A variant is an ID with an affix, or a list with that ID. By itself it can be the ID of someone
// else, so it does not match. In a trace that names that ID, it is no evidence of another person.

// Variant holds the digest of an ID of which an identity may be a variant.
type Variant struct{ Stem record.SubjectDigest }

// maxStemCount bounds the prefixes of one value that are digested. The elements of a list do not overlap, and need no bound.
const maxStemCount = 16

// ownerPrefixes precede an ID in the name of a channel or a cache key.
var ownerPrefixes = [...]string{"user_", "user-", "user:"}

// listStems returns the IDs of which value may be a variant.
func (s *scanner) listStems(value []byte) iter.Seq[[]byte] {
	var stems [][]byte
	if bytes.IndexByte(value, ',') >= 0 {
		if end, mayBeList := skipGroupedNumber(value, 0, true); end == len(value) && !mayBeList {
			return slices.Values(stems)
		}
		return bytes.SplitSeq(value, []byte(","))
	}
	if index := slices.IndexFunc(ownerPrefixes[:], func(prefix string) bool { return hasFoldedPrefixAt(value, 0, prefix) }); index >= 0 {
		unprefixed := value[len(ownerPrefixes[index]):]
		stems = appendUnsuffixed(append(stems, unprefixed), unprefixed)
	}
	return slices.Values(slices.DeleteFunc(appendUnsuffixed(stems, value), func(stem []byte) bool {
		return (len(stem) < minProseDigitCount || skipDigits(stem, 0) < len(stem)) && !isDistinctive(stem, &s.valueTokens)
	}))
}

// appendUnsuffixed appends the prefixes of value that end before a suffix, from the shortest on.
func appendUnsuffixed(stems [][]byte, value []byte) [][]byte {
	if integer, isFloat := bytes.CutSuffix(value, []byte(".0")); isFloat {
		stems = append(stems, integer)
	}
	// A suffix with a digit, as in 48213007-2, is that of a further account.
	for end, maxCount := max(bytes.LastIndexAny(value, "0123456789@"), 0)+1, len(stems)+maxStemCount; end < len(value) && len(stems) < maxCount; end++ {
		if strings.IndexByte("_-.:/", value[end]) >= 0 {
			stems = append(stems, value[:end])
		}
	}
	return stems
}

// isAcceptedVariant reports whether s.acceptVariant returns true for a stem of value under a key of source. It calls that for each.
func (s *scanner) isAcceptedVariant(source *pattern, value []byte) (isAccepted bool) {
	var normalized []byte
	for stem := range s.listStems(value) {
		s.hasVariant = true
		for index := range source.digesters {
			digester := &source.digesters[index]
			if s.acceptVariant(Variant{digester.digestValue(normalizeValue(stem, &normalized))}) {
				isAccepted = true
			}
		}
	}
	return isAccepted
}
