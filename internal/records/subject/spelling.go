package subject

import "strings"

// maxJoinerBytes is the longest text between two words of a key, as in `users"]["id`.
const maxJoinerBytes = 6

// maxIndexDigitCount tells an array index from an ID.
const maxIndexDigitCount = 3

func isDigit(character byte) bool        { return character-'0' < 10 }
func isUpper(character byte) bool        { return character-'A' < 26 }
func isLower(character byte) bool        { return character-'a' < 26 }
func isLetter(character byte) bool       { return isLower(character | 0x20) }
func isAlphanumeric(character byte) bool { return isLetter(character) || isDigit(character) }

func toLower(character byte) byte {
	if isUpper(character) {
		return character | 0x20
	}
	return character
}

// isKeyByte reports whether character can be inside an unquoted key.
func isKeyByte(character byte) bool {
	return characterClasses[character]&classWord != 0 || character == '-' || character == '.'
}

// getByte returns the byte of text at offset, or 0 outside of text.
func getByte(text []byte, offset int) byte {
	if uint(offset) < uint(len(text)) {
		return text[offset]
	}
	return 0
}

// hasFoldedPrefixAt is hasPrefixAt for a prefix in lower case and a text in any ASCII case.
func hasFoldedPrefixAt(text []byte, offset int, prefix string) bool {
	if offset < 0 || len(text)-offset < len(prefix) {
		return false
	}
	for index := range len(prefix) {
		if toLower(text[offset+index]) != prefix[index] {
			return false
		}
	}
	return true
}

// wordSet is a list of words in lower case.
type wordSet []string

// contains reports whether name is one of w, in any case.
func (w wordSet) contains(name []byte) bool {
	for _, word := range w {
		if len(word) == len(name) && hasFoldedPrefixAt(name, 0, word) {
			return true
		}
	}
	return false
}

// containsLastWord reports whether name ends in one of w, as stringValue does in "value".
func (w wordSet) containsLastWord(name []byte) bool {
	for _, word := range w {
		if start := len(name) - len(word); hasFoldedPrefixAt(name, start, word) && isWordStart(name, start) {
			return true
		}
	}
	return false
}

// isWordStart reports whether a word of a key can start at offset: after anything
// but a letter or a digit, or at a change of case as in currentUser and HTTPUser.
func isWordStart(text []byte, offset int) bool {
	previous, character := getByte(text, offset-1), text[offset]
	return !isAlphanumeric(previous) || !isAlphanumeric(character) ||
		isUpper(character) && (!isUpper(previous) || isLower(getByte(text, offset+1)))
}

// splitWords returns the words of key in ASCII lower case. One of ".", "_", "-" and " "
// between two letters or digits separates words. Any other byte is part of a word.
func splitWords(key string) (words []string) {
	text, word := []byte(key), []byte(nil)
	for offset, character := range text {
		followsWord := isAlphanumeric(getByte(text, offset-1))
		isSeparator := followsWord && strings.IndexByte("._- ", character) >= 0 && isAlphanumeric(getByte(text, offset+1))
		if isSeparator || followsWord && isUpper(character) && isWordStart(text, offset) {
			words, word = append(words, string(word)), nil
		}
		if !isSeparator {
			word = append(word, toLower(character))
		}
	}
	return append(words, string(word))
}

// matchWords returns how many of words occur from start on, and the offset after the last of those.
func matchWords(text []byte, start int, words []string) (wordCount, end int) {
	end = start
	for index, word := range words {
		wordStart := end
		if !hasFoldedPrefixAt(text, wordStart, word) {
			if index == 0 {
				return 0, start
			}
			if wordStart = skipJoiner(text, start, end, word); wordStart < 0 {
				return index, end
			}
		}
		end = wordStart + len(word)
	}
	return len(words), end
}

// skipJoiner returns the offset of word if only a joiner lies between it and the
// preceding words in [keyStart, offset), or -1.
func skipJoiner(text []byte, keyStart, offset int, word string) int {
	isPlural := toLower(getByte(text, offset)) == 's'
	if isPlural {
		offset = skipIndex(text, offset+1)
	} else if hasPrefixAt(text, offset, " with ") {
		offset += len(" with")
	} else if hasPrefixAt(text, offset, "'s ") {
		offset += len("'s")
	}
	end := offset
	for end < min(len(text), offset+maxJoinerBytes) && !isAlphanumeric(text[end]) {
		end++
	}
	if !hasFoldedPrefixAt(text, end, word) {
		return -1
	}
	switch string(text[offset:end]) {
	case ".", "_", "-", "__", "._", "/", ":", "::", "->", `"."`, "`.`", "].[", "[", "][", "[:", "][:", `["`, `"]["`, `['`, `']['`:
		return end
	case "?", ";":
		// The first parameter of a path, as in /users?id=7.
		if getByte(text, keyStart-1) == '/' {
			return end
		}
	case " ", " '", ` "`:
		// In "role=user id=7" the first word is the value of another key.
		if !isPlural && !isUnquotedValue(text, keyStart) {
			return end
		}
	}
	return -1
}

// skipIndex returns the offset after an array index such as "[0]", "[]", ".0" or "_1" at offset, or offset.
func skipIndex(text []byte, offset int) int {
	end := offset + 1
	for end <= offset+maxIndexDigitCount && isDigit(getByte(text, end)) {
		end++
	}
	switch opening := getByte(text, offset); {
	case opening == '[' && getByte(text, end) == ']':
		return end + 1
	case (opening == '.' || opening == '_') && end > offset+1 && !isAlphanumeric(getByte(text, end)):
		return end
	}
	return offset
}

// findKeyStart returns the start of the longer key, such as "x-user-id", that includes offset.
func findKeyStart(text []byte, offset int) int {
	for limit := offset - MaxPatternBytes; offset > limit && isKeyByte(getByte(text, offset-1)); {
		offset--
	}
	return offset
}

// isUnquotedValue reports whether the word at offset directly follows "name=", "name:" or a slash.
func isUnquotedValue(text []byte, offset int) bool {
	offset = findKeyStart(text, offset)
	previous := getByte(text, offset-1)
	return previous == '/' || (previous == '=' || previous == ':') && isLetter(getByte(text, offset-2))
}

// matchKeyAt returns how many words of the spelling p occur at offset, and their end.
// isComplete is true if those are all of them.
func (p *pattern) matchKeyAt(text []byte, offset int) (wordCount, end int, isComplete bool) {
	if !isWordStart(text, offset) {
		return 0, offset, false
	}
	return p.matchAtWordStart(text, offset, isSystemAccount(text, offset))
}

// matchAtWordStart is matchKeyAt after the checks that are the same for all patterns.
func (p *pattern) matchAtWordStart(text []byte, offset int, isSystemAccount bool) (wordCount, end int, isComplete bool) {
	isExact := getByte(text, offset+len(p.text)-1) == p.text[len(p.text)-1] && hasPrefixAt(text, offset, p.text)
	switch {
	case p.words == nil:
		isInsideWord := offset > 0 && characterClasses[text[offset]]&characterClasses[text[offset-1]]&classWord != 0
		return 0, offset + len(p.text), isExact && !isInsideWord
	case isSystemAccount:
		return 0, offset, false
	case isExact:
		return len(p.words), offset + len(p.text), true
	}
	wordCount, end = matchWords(text, offset, p.words)
	return wordCount, end, wordCount == len(p.words)
}

// identifiesOwner reports whether the first wordCount words of p name what its value
// identifies, as "user" does for user.id. Its value can then follow "/users/" and "user:".
func (p *pattern) identifiesOwner(wordCount int) bool {
	return wordCount == len(p.words)-1 && (p.words[wordCount] == "id" || p.words[wordCount] == "name")
}

// getFirstWord returns what each occurrence of p starts with, also one that is split over nested objects.
func (p *pattern) getFirstWord() string {
	word := p.text
	if p.words != nil {
		word = p.words[0]
	}
	if p.markerKind == "" {
		word, _, _ = strings.Cut(word, ".")
	}
	return word
}
