package subject

import (
	"bytes"
	"slices"
	"strings"
)

// This file holds the fallback for a text that has a key but no readable value for it. The long
// numbers near the key match, unless syntax assigns them to another field. They only remove their record.

const (
	// maxFallbackBytes is the distance from the key, in each direction, within which a number matches.
	maxFallbackBytes = 512
	// maxIDDigitCount is that of a 64-bit integer.
	maxIDDigitCount = 20
)

// keyOccurrence is a key, or its owner, in the current layer.
type keyOccurrence struct {
	source *pattern
	span
}

// probeFallback applies the fallback to l, the last layer of a text, for each of s.unreadKeys whose spelling had no value in the text.
func (s *scanner) probeFallback(l *layer) {
	for _, key := range s.unreadKeys {
		if !slices.Contains(s.readSpellings, key.source) && s.startReader(l, key.source).hasReadableValue(key.span) {
			s.readSpellings = append(s.readSpellings, key.source)
		}
	}
	for _, key := range s.unreadKeys {
		if r := s.startReader(l, key.source); !slices.Contains(s.readSpellings, key.source) && r.consumeLookahead(2*maxFallbackBytes) {
			r.probeUnassignedNumbers(key.span)
		}
	}
}

// hasReadableValue reports whether key, which named nobody, has a value such as ?, $1, null or an
// expression, or needs none, as a column of SQL, the parameter of a route or the argument of a function.
func (r reader) hasReadableValue(key span) bool {
	text := r.text
	start, isLoose := r.skipOperator(skipKeyWrapper(text, key.start, key.end, getByte(text, findKeyStart(text, key.start)-1)))
	switch first := getByte(text, start); {
	case isRouteParameter(text, findKeyStart(text, key.start), key.end), text[key.end] == '+', text[key.end] == ')' && isLetter(getByte(text, findKeyStart(text, key.start)-2)):
		return true
	case start < 0 || isLoose:
		return isInStatement(text, key.start) || start >= 0 && literalWords.contains(text[start:skipName(text, start)])
	case first == ':' || first == '@' || first == '$':
		return !isLetter(getByte(text, start+1))
	}
	return true
}

// isInStatement reports whether a verb of SQL precedes offset.
func isInStatement(text []byte, offset int) bool {
	for start := max(offset-maxFallbackBytes, 0); start < offset; start++ {
		end := skipName(text, start)
		if word := text[start:end]; statementVerbs.contains(word) && hasClass(text, end, classSpace) && (isUpper(text[end-1]) || toLower(word[0]) == 's') && getByte(text, end+1) != '/' {
			return true
		}
		start = end
	}
	return false
}

// findEntry returns the line that holds key, with the indented lines that continue it, as far as they lie in bounds.
func findEntry(text []byte, key, bounds span) (entry span) {
	startsEntry := func(offset int) bool { return text[offset-1] == '\n' && text[offset] != ' ' && text[offset] != '\t' }
	for entry = key; entry.start > bounds.start && !startsEntry(entry.start); {
		entry.start--
	}
	for entry.end < bounds.end && !startsEntry(entry.end) {
		entry.end++
	}
	return entry
}

// probeUnassignedNumbers records the long numbers around key that belong to no other field. A number belongs to the last
// name before it on its line, or else to that of the brackets around it. One before the key needs a field such as "id".
// Outside the entry of the key, a number must follow the name of the key's placeholder, or be the first that is alone on a later line.
func (r reader) probeUnassignedNumbers(key span) {
	text, bounds := r.text, span{findKeyStart(r.text, max(key.start-maxFallbackBytes, 0)), min(len(r.text), key.end+maxFallbackBytes)}
	var placeholder []byte
	if start, isLoose := r.skipOperator(key.end); start >= 0 && start < len(text) && !isLoose {
		placeholder = text[start+1 : skipName(text, start+1)]
	}
	// Bit 0 of isAssigned is for the current field, and each higher one for a group around it.
	var isAssigned uint64
	var followsName, hasLoneNumber bool
	entry, placeholderEntry := findEntry(text, key, bounds), span{}
	for offset := bounds.start; offset < bounds.end; offset++ {
		switch character := text[offset]; {
		case isOpeningBracket(character):
			isAssigned = isAssigned<<1 | isAssigned&1
		case isClosingBracket(character):
			isAssigned, followsName = inheritAssignment(isAssigned>>1), false
		case character == '\n' && !continuesOnNextLine(text, offset):
			isAssigned, followsName = inheritAssignment(isAssigned), false
		case isKeyByte(character):
			end := skipName(text, offset)
			switch token := bytes.TrimRight(text[offset:end], "."); {
			case offset < key.end && end > key.start:
				isAssigned = 0
			case len(token) > 0 && bytes.Equal(token, placeholder):
				if isAssigned, followsName = isAssigned&^1, true; offset >= placeholderEntry.end {
					placeholderEntry = findEntry(text, span{offset, end}, bounds)
				}
			case isNumber(token):
				isInScope := entry.start <= offset && offset < entry.end || offset < placeholderEntry.end
				if !hasLoneNumber && offset > key.start && text[offset-1] == '\n' && (isLineEnd(text, end) || text[end] == '"') {
					isInScope, hasLoneNumber = true, true
				}
				if isInScope && isAssigned&1 == 0 && (offset > key.start || followsName) && isLongNumber(text, offset, offset+len(token)) {
					r.probe(r.source, token, rankRecordOnly)
				}
			case len(bytes.Trim(token, "-_")) == 0, wordOperators.contains(token), getByte(text, offset-2) == '.' && hasClass(text, offset-1, classQuote|classOpeningBracket):
			case getByte(text, offset-1) == ':' && hasClass(text, offset-2, classQuote) && hasClass(text, end, classQuote) && placeholder == nil:
				isAssigned, followsName = isAssigned&^1, true // The key may have an alias, so any parameter may be its value.
			case len(token) == 1, bytes.EqualFold(token, []byte("id")):
				// In "trip id 7" a word qualifies the field.
				if followsName = true; getByte(text, offset-1) != ' ' || !isLetter(getByte(text, offset-2)) {
					isAssigned = inheritAssignment(isAssigned)
				}
			case offset > key.start && !isFieldName(text, offset, end):
				isAssigned = inheritAssignment(isAssigned)
			default:
				isAssigned |= 1
			}
			offset = end - 1
		}
	}
}

// inheritAssignment sets bit 0 of isAssigned to bit 1.
func inheritAssignment(isAssigned uint64) uint64 { return isAssigned&^1 | isAssigned>>1&1 }

// isFieldName reports whether the word in [start, end) can name what follows it, unlike a preposition or a tag such as <AttributeValue>.
func isFieldName(text []byte, start, end int) bool {
	word := text[start:end]
	if getByte(text, end) == '>' {
		return getByte(text, start-1) != '/' && !isPairValueLabel(word)
	}
	return getByte(text, end) != ' ' || !lookupPrepositions.contains(word) && string(word) != "to"
}

// continuesOnNextLine reports whether the field before the line end at offset has its value, or an item of it, on the next line.
func continuesOnNextLine(text []byte, offset int) bool {
	line := bytes.TrimRight(text[max(offset-MaxPatternBytes, 0):offset], " \r")
	return strings.IndexByte(":=,", getByte(line, len(line)-1)) >= 0 || hasPrefixAt(text, skipSpace(text, offset), "- ")
}

// isLongNumber reports whether the digits in [start, end) can be an ID, and are no quantity and no part of an address.
func isLongNumber(text []byte, start, end int) bool {
	return end-start >= minProseDigitCount && end-start <= maxIDDigitCount && text[start] != '0' && getByte(text, end) != '@' && !isQuantity(text, end)
}

// isQuantity reports whether a unit or a plural follows the number that ends at offset, as in "512 bytes" and "30 ms".
func isQuantity(text []byte, offset int) bool {
	if getByte(text, offset) != ' ' {
		return false
	}
	end := skipName(text, offset+1)
	word := bytes.TrimRight(text[offset+1:end], ".")
	isPlural := getByte(word, len(word)-1) == 's' && getByte(word, len(word)-2) != 's' && (len(word) <= 2 || word[len(word)-2] != 'u') // Unlike "success" and "status".
	return isPlural && !wordOperators.contains(word) && string(word) != "has" && strings.IndexByte("=:", getByte(text, end)) < 0
}

// probeOwnerField is the fallback for an owner that ends at offset, whose value is the field with words, as in sentry.user="id:48213007".
// start is the offset after its operator, or -1.
func (r reader) probeOwnerField(offset, start int, words []string) {
	text := r.text
	if closing := skipKeyClosing(text, offset); closing > offset && getByte(text, closing) == ',' {
		// The value of a pair.
		start = skipSpace(text, closing+1)
		if name, valueStart := findLabel(text, start); isPairValueLabel(name) {
			start = valueStart
		}
	}
	if start < 0 || bytes.IndexByte(text[offset:start], '\n') >= 0 {
		return
	}
	if hasClass(text, start, classQuote) {
		start++
	} else if text[skipKeyClosing(text, offset)] == ',' {
		return
	}
	if wordCount, end := matchWords(text, start, words); wordCount == len(words) && (getByte(text, end) == ':' || getByte(text, end) == '=') {
		start = skipSpace(text, end+1)
		if number := bytes.TrimRight(text[start:skipName(text, start)], "."); isNumber(number) && isLongNumber(text, start, start+len(number)) && !continuesInEscape(text, start+len(number)) {
			r.probe(r.source, number, rankRecordOnly)
		}
	}
}
