package subject

import (
	"bytes"
	"encoding/binary"
)

// An owner is the first words of a spelling, such as "user" for user.id.

const (
	// minProseDigitCount tells the ID in "user 48213" from the quantity in "sent the user 1024 bytes".
	minProseDigitCount = 5
	maxPortDigitCount  = 5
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
	mayHaveValue := r.source.identifiesOwner(wordCount) && (isPlural || len(suffix) == 0)
	mayHaveField := !isJoined && (text[suffixEnd] == pickleMemoize || r.mayHaveWord(wordCount))
	if !mayHaveValue && !mayHaveField {
		return
	}
	valueStart, isLoose := -1, false
	if !isJoined {
		valueStart, isLoose = r.skipOperator(suffixEnd)
	}
	if mayHaveValue {
		direct := r
		direct.isAfterOwner = true
		if uuidEnd := suffixEnd + 1 + uuidBytes; isJoined && uuidEnd <= len(text) && isUUID(text[suffixEnd+1:uuidEnd]) && !isAlphanumeric(getByte(text, uuidEnd)) {
			direct.probeShortest(suffixEnd+1, uuidEnd)
		} else if isJoined && !isPlural && r.source.words[wordCount] == "id" {
			r.joinedOwners = append(r.joinedOwners, keyOccurrence{r.source, span{start, end}})
		} else if !isJoined && (!isLongerKey(text, start) || isQualifiedClass(text, start) && (text[suffixEnd] == '#' || text[suffixEnd] == '.')) {
			direct.readOwnerValue(start, suffixEnd, valueStart, isLoose, isPlural)
			r.recordSeries(valueStart, afterValue)
		}
	}
	if mayHaveField && r.enterLookup(start, valueStart) && r.enterSentenceObject(start, valueStart) {
		r.readOwnerObject(start, suffixEnd, r.source.words[wordCount:])
		if r.source.hasNumbers && len(suffix) == 0 && !isLoose {
			r.probeOwnerField(end, valueStart, r.source.words[wordCount:])
		}
	}
}

// mayHaveWord reports whether the word of r.source with index may be in the text, in any letter case.
// Most spellings share the word "user", and this spares them the search of each object and SQL statement after it.
func (r reader) mayHaveWord(index int) bool {
	const maxSearchedBytes = 1024
	if len(r.text) > maxSearchedBytes {
		return true
	}
	if len(r.folded) == 0 {
		r.folded = appendFolded(r.folded, r.text)
	}
	return bytes.Contains(r.folded, r.source.foldedWords[index])
}

// appendFolded appends text with bit 5 of each byte set, which makes the ASCII cases equal.
func appendFolded(dst, text []byte) []byte {
	for ; len(text) >= 8; text = text[8:] {
		dst = binary.LittleEndian.AppendUint64(dst, binary.LittleEndian.Uint64(text)|0x20*lowBits)
	}
	for _, character := range text {
		dst = append(dst, character|0x20)
	}
	return dst
}

// isLongerKey reports whether another word precedes the one at offset in its key, as in cpu.user.
func isLongerKey(text []byte, offset int) bool {
	return len(bytes.Trim(text[findKeyStart(text, offset):offset], "-_.")) > 0
}

// isQualifiedClass reports whether the word at offset ends a name such as com.torvik.User or App\Models\User.
func isQualifiedClass(text []byte, offset int) bool {
	return isUpper(text[offset]) && (getByte(text, offset-1) == '.' || getByte(text, offset-1) == '\\')
}

// readOwnerValue reads the value in /users/7, user:7, user=7, User(7), user #7 and "user 48213".
// valueStart and isLoose are the result of skipOperator for the owner in [start, end).
func (r reader) readOwnerValue(start, end, valueStart int, isLoose, isPlural bool) {
	text := r.text
	switch {
	case text[end] == '/':
		r.readPathElement(end + 1)
	case text[end] == '.':
		// A topic such as users.48213.events.
		if digitsEnd := skipDigits(text, end+1); digitsEnd > end+minProseDigitCount && (hasClass(text, digitsEnd, classSpace|classQuote) || digitsEnd == len(text) || text[digitsEnd] == '.' && isLetter(getByte(text, digitsEnd+1))) {
			r.probeShortest(end+1, digitsEnd)
		}
	case isPlural && !hasPrefixAt(text, end, "::") && (text[end] != '(' || getByte(text, start-1) != '/'):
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
	case hasPrefixAt(text, end, " object ("):
		r.readPathElement(end + len(" object ("))
	case hasPrefixAt(text, end, "] ") && isQualifiedClass(text, start) && text[start-1] == '\\':
		r.readPathElement(end + len("] "))
	case valueStart < 0:
	case isLoose:
		if hasClass(text, valueStart, classQuote) || getByte(text, valueStart) == '[' {
			valueStart++
		}
		numberEnd, mayBeList := skipGroupedNumber(text, valueStart, false)
		isLongNumber := skipDigits(text, valueStart) >= valueStart+minProseDigitCount || !mayBeList && numberEnd >= valueStart+len("1,000,000")
		if text[end] == ' ' && valueStart <= end+2 && isLongNumber && !isUnquotedValue(text, start) {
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
	if numberEnd, mayBeList := skipGroupedNumber(text, start, getByte(text, start-1) == '/'); !mayBeList {
		end = max(end, numberEnd)
	}
	if end == start || text[start] == ':' || r.isRouteElement(start, end) {
		return
	}
	r.remainingProbes -= (end - start) / bytesPerProbe
	r.rank, r.isAfterOwner = r.rankPathElement(start, end), false
	if value, _, _ := bytes.Cut(bytes.TrimRight(text[start:end], ".!"), []byte(":")); text[start-1] == ':' {
		if id := r.cutSuffix(value); r.mayBeOwnerID(id) && !hasEscape(text, start, end, r.character[:]) {
			r.probe(r.source, id, rankMention)
			r.rank = max(r.rank, rankUncounted)
		}
	}
	if r.source.hasNumbers && r.readBareList(start, false) {
		r.rank = max(r.rank, rankMention)
	}
	r.probeUnquoted(text[:end], start, start)
	if dot := start + bytes.IndexByte(text[start:end], '.'); text[start-1] == '/' && dot > start && isDigit(text[dot-1]) && isLetter(getByte(text, dot+1)) {
		if r.rank = rankRecordOnly; skipDigits(text, start) == dot {
			r.rank = r.rankPathElement(start, dot)
		}
		r.probeShortest(start, dot)
	}
}

// mayBeOwnerID reports whether value, which follows an owner, has the form of an ID. Another value only matches.
func (r reader) mayBeOwnerID(value []byte) bool {
	return r.source.words[len(r.source.words)-1] == "id" && !bytes.ContainsAny(value, "@.|") && r.isLongID(value)
}

// rankPathElement returns the rank of an identity only if the value in [start, end) follows a slash or a colon and has
// the form of an ID. If /users/v2 or user:8080 named a user, its record would not be linked to the user of its trace.
func (r reader) rankPathElement(start, end int) rank {
	value, _, _ := bytes.Cut(r.text[start:end], []byte(":"))
	value = bytes.TrimRight(value, ".!")
	previous := r.text[start-1]
	isRouteID := isNumber(value) && hasFoldedPrefixAt(r.text, start-2, "s/") && r.source.words[len(r.source.words)-1] == "id"
	switch {
	case !isRouteID && !r.mayBeOwnerID(value), isActorPath(r.text, start):
		return rankRecordOnly
	case previous != '/' && previous != ':' && previous != '{', hasClass(r.text, start-2, classQuote):
		return rankMention
	case !isRouteID && len(value) <= maxPortDigitCount:
		return rankRecordOnly
	case !mayBeFixedElement(r.text, start, start+len(value)):
		return rankInText
	case previous == ':':
		return rankMention
	}
	return rankUncounted
}

// mayBeFixedElement reports whether the path element in [start, end) is more likely the tag of an
// image, as in torvik/user:20270109, the year of /users/2027/01/09, or the size of /users/1024x1024.
func mayBeFixedElement(text []byte, start, end int) bool {
	if text[start-1] == ':' {
		return mayBeImageReference(text[max(start-MaxPatternBytes, 0):start-1], text[start:end]) && getByte(text, end) != ':' && getByte(text, end) != '/'
	}
	digitsEnd := skipDigits(text, start)
	if digitsEnd == end {
		return end-start == len("2027") && hasPrefixAt(text, start, "20") && getByte(text, end) == '/' && skipDigits(text, end+1) == end+len("/01")
	}
	return digitsEnd > start && text[digitsEnd] == 'x' && skipDigits(text, digitsEnd+1) == end && end-start <= len("1024x1024")
}
