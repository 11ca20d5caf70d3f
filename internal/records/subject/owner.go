package subject

import "bytes"

// An owner is the first words of a spelling, such as "user" for user.id.

const (
	// minProseDigitCount tells the ID in "user 48213" from the quantity in "sent the user 1024 bytes".
	minProseDigitCount = 5
	uuidBytes          = 36
)

// classSuffixes end the name of a class that stands for its first words, as in UserDto.
var classSuffixes = wordSet{"dto", "entity", "model", "info", "record", "data", "context", "principal", "details"}

// readOwner reads what follows the first wordCount words of the spelling, which are in
// [start, end): an object with the remaining words as a field, or the value itself.
func (r reader) readOwner(start, end, wordCount int) {
	text := r.text
	suffixEnd := end
	for isAlphanumeric(getByte(text, suffixEnd)) && suffixEnd < end+MaxPatternBytes {
		suffixEnd++
	}
	suffix := text[end:suffixEnd]
	isPlural := len(suffix) == 1 && toLower(suffix[0]) == 's'
	if suffixEnd == len(text) || hasFoldedPrefixAt(text, start-2, "</") && text[suffixEnd] == '>' || len(suffix) > 0 && !isPlural && !classSuffixes.contains(suffix) {
		return
	}
	isJoined := text[suffixEnd] == '-' || text[suffixEnd] == '_'
	if r.source.identifiesOwner(wordCount) && (isPlural || len(suffix) == 0) {
		direct := r
		direct.rank = rankMention
		if uuidEnd := suffixEnd + 1 + uuidBytes; isJoined && uuidEnd <= len(text) && isUUID(text[suffixEnd+1:uuidEnd]) && !isAlphanumeric(getByte(text, uuidEnd)) {
			direct.probeShortest(suffixEnd+1, uuidEnd)
		} else if !isJoined && !isLongerKey(text, start) {
			direct.readOwnerValue(start, suffixEnd, isPlural)
		}
	}
	if !isJoined {
		r.readOwnerObject(start, suffixEnd, r.source.words[wordCount:])
	}
}

// isLongerKey reports whether another word precedes the one at offset in its key, as in cpu.user.
func isLongerKey(text []byte, offset int) bool {
	return len(bytes.Trim(text[findKeyStart(text, offset):offset], "-_.")) > 0
}

// readOwnerValue reads the value in /users/7, user:7, user=7, User(7), user #7 and "user 48213".
func (r reader) readOwnerValue(start, end int, isPlural bool) {
	text := r.text
	switch valueStart, isLoose := r.skipOperator(end); {
	case text[end] == '/':
		r.readPathElement(end + 1)
	case isPlural:
		// In a cache key. "users: 7" and "users:7|g" are counts.
		if text[end] == ':' && (getByte(text, start-1) == ':' || getByte(text, skipName(text, end+1)) == ':') {
			r.readPathElement(end + 1)
		}
	case text[end] == '#' || hasPrefixAt(text, end, " #") || hasPrefixAt(text, end, "::") || hasPrefixAt(text, end, ":{") && getByte(text, skipName(text, end+2)) == '}':
		if valueStart = end + 2; text[end] == '#' {
			valueStart--
		}
		r.readPathElement(valueStart)
	case text[end] == '(' || text[end] == '[':
		if !startsLabel(text, end+1) && isClosingBracket(getByte(text, r.skipValue(end+1))) {
			r.readScalar(end + 1)
		}
	case valueStart < 0:
	case isLoose:
		if hasClass(text, valueStart, classQuote) || getByte(text, valueStart) == '[' {
			valueStart++
		}
		if text[end] == ' ' && valueStart <= end+2 && skipDigits(text, valueStart) >= valueStart+minProseDigitCount && !isUnquotedValue(text, start) {
			r.readPathElement(valueStart)
		}
	case hasClass(text, valueStart, classQuote):
		r.probeElement(valueStart)
	default:
		r.readPathElement(valueStart)
	}
}

func startsLabel(text []byte, offset int) bool {
	_, valueStart := findLabel(text, offset)
	return valueStart >= 0
}

// readPathElement reads the value at start up to the next slash or space, and again without a file extension.
func (r reader) readPathElement(start int) {
	text, end := r.text, start
	for end < len(text) && end-start <= MaxTextValueBytes && (!hasClass(text, end, classDelimiter) || text[end] == ':' || text[end] == '|') {
		end++
	}
	if end == start || text[start] == ':' {
		return
	}
	r.remainingProbes -= (end - start) / bytesPerProbe
	r.probeUnquoted(text[:end], start, start)
	if dot := start + bytes.IndexByte(text[start:end], '.'); text[start-1] == '/' && dot > start && isDigit(text[dot-1]) && isLetter(getByte(text, dot+1)) {
		r.probeShortest(start, dot)
	}
}
