package subject

import (
	"bytes"
	"slices"
	"strings"

	"github.com/torvik/tombline/internal/records/record"
)

// A variant is an ID with an affix, or a list with that ID. By itself it can be the ID of someone
// else, so it does not match. In a trace that names that ID, it is no evidence of another person.

// Variant holds the digests of a certain value and of an ID of which it may be a variant.
type Variant struct {
	Value, Stem record.SubjectDigest
	isList      bool
}

// ForEachVariant visits the variants in row, except those in its resource and scope, and lists, which can name other people too.
func (m *Matcher) ForEachVariant(row *record.Row, visit func(Variant)) {
	m.appendNamedSubjects(nil, row, func(variant Variant) bool {
		if !variant.isList {
			visit(variant)
		}
		return false
	})
}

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

// isAcceptedVariant reports whether s.acceptVariant returns true for a stem of value under a key of source.
func (s *scanner) isAcceptedVariant(source *pattern, value []byte) bool {
	var normalized []byte
	for _, stem := range s.listStems(value) {
		for index := range source.digesters {
			digester := &source.digesters[index]
			if s.acceptVariant(Variant{digester.digestValue(value), digester.digestValue(normalizeValue(stem, &normalized)), bytes.IndexByte(value, ',') >= 0}) {
				return true
			}
		}
	}
	return false
}
