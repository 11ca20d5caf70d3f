package subject

import (
	"bytes"

	"github.com/zeebo/xxh3"
)

// This file finds an ID that is joined to a word, as in user_48213007 and user:48213007_profile.

// isLongID reports whether value is distinctive, or a number that is too long for a status, a year or an index.
func (s *scanner) isLongID(value []byte) bool {
	return len(value) >= minProseDigitCount && isNumber(value) || isDistinctive(value, &s.valueTokens)
}

// cutSuffix returns the long ID before the suffix of value, or nil. A suffix has no digit: 48213007-2 is a further account.
func (s *scanner) cutSuffix(value []byte) []byte {
	if len(value) >= uuidBytes && isUUID(value[:uuidBytes]) {
		if isAffixSeparator(getByte(value, uuidBytes)) && !hasDigit(value[uuidBytes:]) {
			return value[:uuidBytes]
		}
		return nil
	}
	var id []byte
	for end := len(value) - 1; end > 0 && !isDigit(value[end]); end-- {
		if isAffixSeparator(value[end]) {
			id = value[:end]
		}
	}
	if id == nil || bytes.IndexByte(value, '@') >= 0 || !s.isLongID(id) {
		return nil
	}
	return id
}

func isAffixSeparator(character byte) bool {
	return character == '_' || character == '-' || character == '.'
}

// hasWordSuffix reports whether value is a long ID, an underscore and a word in lower case, as in a cache key.
func (s *scanner) hasWordSuffix(value []byte) bool {
	const minWordLength = 3
	start := len(value)
	for isLower(getByte(value, start-1)) {
		start--
	}
	return len(value)-start >= minWordLength && getByte(value, start-1) == '_' && !isGeneratedID(value) && s.cutSuffix(value) != nil
}

// recordPrefixedIdentity notes that syntax assigns value to source, if value has the form user_48213007.
// It is then the whole ID or name of a person, and no mention of 48213007.
func (s *scanner) recordPrefixedIdentity(source *pattern, value []byte) {
	if word := source.ownerWord; word == "" || !hasFoldedPrefixAt(value, 0, word) || !isAffixSeparator(getByte(value, len(word))) {
		return
	}
	if s.dependencies |= dependsOnRecord; s.prefixedIdentities == nil {
		s.prefixedIdentities = map[uint64]bool{}
	}
	s.prefixedIdentities[xxh3.Hash(value)] = true
}

// resetPrefixedIdentities starts a record, a resource or a scope.
func (s *scanner) resetPrefixedIdentities() {
	const maxReusedCount = 8
	if count := len(s.prefixedIdentities); count > maxReusedCount {
		s.prefixedIdentities = nil
	} else if count > 0 {
		clear(s.prefixedIdentities)
	}
}

// readJoinedOwner reads the mention in user_48213007 or user-48213007-events, whose owner is in [start, end).
func (r reader) readJoinedOwner(start, end int) {
	text, tokenEnd := r.text, skipName(r.text, end)
	token := bytes.TrimRight(text[start:tokenEnd], ".")
	if getByte(text, tokenEnd) == '@' {
		return
	}
	id := token[end+1-start:]
	if shorter := r.cutSuffix(id); shorter != nil {
		id = shorter
	}
	// In user_table_2027 and user-service-7d9f8b6c5 another word follows the owner.
	if word := id[:max(bytes.IndexAny(id, "_-."), 0)]; len(word) > len("usr") && !hasDigit(word) || !r.isLongID(id) {
		return
	}
	if r.dependencies |= dependsOnRecord; !r.prefixedIdentities[xxh3.Hash(token)] {
		r.probe(r.source, id, rankMention)
	}
}
