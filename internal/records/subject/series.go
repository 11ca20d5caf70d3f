package subject

import (
	"bytes"
	"unicode"
	"unicode/utf8"
)

// This file reads a series: further values of a key in the same clause, whatever joins them, as in
// "user_id changed from 48213007 to 48213008". They can be other numbers, so each only removes its record.

// minNameBytes is the length from which a word names the number after it. Conjunctions and prepositions are shorter.
const minNameBytes = 5

// seriesKind tells what the key of a series has announced.
type seriesKind uint8

const (
	// afterValue: the key has a readable value, with which the series must start.
	afterValue seriesKind = iota
	// afterWords: the key has no readable value, so words may precede the series.
	afterWords
	// afterPlural: as afterWords, but a series directly after the key may have one value, and values of any form.
	afterPlural
)

// seriesStart is the offset after the operator of a key or an owner in the current layer.
type seriesStart struct {
	source *pattern
	offset int
	kind   seriesKind
}

// recordSeries queues the series at offset for the last layer of the text. offset may be -1.
func (r reader) recordSeries(offset int, kind seriesKind) {
	if offset >= 0 {
		r.series = append(r.series, seriesStart{r.source, offset, kind})
	}
}

// probeSeries records the values in the clause from offset on that have the form of the first one, and that one.
// The clause ends at the next field, identifier or named number, and with its brackets, its sentence or its line.
func (s *scanner) probeSeries(source *pattern, text []byte, offset int, kind seriesKind) {
	if !source.hasNumbers {
		return
	}
	var first []byte
	var hasWord, followsName, startsLine, hasProbedFirst bool
	for depth, isInPath := 0, getByte(text, offset-1) == '/'; offset < len(text) && depth >= 0 && s.remainingProbes >= 0; {
		token, end := findSeriesToken(text, offset)
		isList := kind == afterPlural && !hasWord
		switch character := text[offset]; {
		case len(token) > 0 && endsFieldName(text, end), character == ':', character == '/' && isInPath, character == '=' && getByte(text, end) != '>':
			return
		case len(token) > 0 && isDigit(token[len(token)-1]):
			isValue, isRepeated := isSeriesValue(text, offset, token), first != nil && s.hasSameForm(first, token)
			if followsName || !isRepeated && (startsLine || first != nil && (!isList || !isNumber(token))) {
				return
			}
			if first == nil {
				first = token
			}
			if isValue && (isRepeated || isList && isNumber(token)) {
				if isRepeated && !hasProbedFirst && isLongEnough(first) {
					s.probe(source, first, rankRecordOnly)
					hasProbedFirst = true
				}
				s.probe(source, token, rankRecordOnly)
			}
			startsLine = false
		case len(token) > 0:
			if startsLine || first == nil && kind == afterValue || !isProseWord(token, source) {
				return
			}
			followsName = len(token) >= minNameBytes || bytes.EqualFold(token, []byte("id")) || isEntityNoun(string(bytes.ToLower(token)))
			hasWord = hasWord || first == nil
		case isOpeningBracket(character):
			depth++
		case isClosingBracket(character):
			depth--
		case character == '\n' && !continuesOnNextLine(text, offset):
			if startsLine = true; !isList {
				return
			}
		}
		if offset = end; len(token) > 0 && text[end-1] == '.' && text[end-2] != '.' {
			return
		}
	}
}

// findSeriesToken returns the word or the number at start without the dots and dashes that follow it, and the offset after those.
// token is empty for punctuation.
func findSeriesToken(text []byte, start int) (token []byte, end int) {
	for end = start; end < len(text); {
		character, size := rune(text[end]), 1
		if character >= utf8.RuneSelf {
			character, size = utf8.DecodeRune(text[end:])
		}
		if !isKeyByte(text[end]) && character != '$' && character != '@' && (size == 1 || !unicode.IsLetter(character)) {
			break
		}
		end += size
	}
	return bytes.TrimRight(text[start:end], ".-"), max(end, start+1)
}

// endsFieldName reports whether the token that ends at offset is the name of a field or the left operand of a comparison.
func endsFieldName(text []byte, offset int) bool {
	if isDigit(text[offset-1]) || text[offset-1] == '-' {
		return hasClass(text, offset, classQuote) && getByte(text, offset+1) == ':'
	}
	next := getByte(text, skipSpace(text, skipKeyClosing(text, offset)))
	return next == '=' || next == '<' || next == '>'
}

// isLongEnough reports whether value is no number, or one that is too long for a status, a year or an index.
func isLongEnough(value []byte) bool { return len(value) >= minProseDigitCount || !isNumber(value) }

// isSeriesValue reports whether token, which starts at offset, can be an ID and is no quantity.
func isSeriesValue(text []byte, offset int, token []byte) bool {
	if isNumber(token) {
		return isLongNumber(text, offset, offset+len(token))
	}
	return isLetter(token[0])
}

// isProseWord reports whether word has only letters, is not in camel case, and starts no further key of source.
// The last condition keeps the clauses of a pattern disjoint, and so the time linear.
func isProseWord(word []byte, source *pattern) bool {
	for offset, character := range word {
		if character < utf8.RuneSelf && !isLetter(character) || isUpper(character) && isLower(getByte(word, offset-1)) || hasFoldedPrefixAt(word, offset, source.words[0]) {
			return false
		}
	}
	return true
}
