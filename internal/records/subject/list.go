package subject

import (
	"bytes"
	"slices"
	"strings"
)

// This file reads a list without brackets, as in user_id=48213007,48213008. The same text can be
// one ID before other fields, so its elements must have the same form, and each is a mention.

// skipListSeparator returns the offset of the element after the separator at offset, or -1.
func skipListSeparator(text []byte, offset int, allowsSpace bool) int {
	switch separator := getByte(text, offset); {
	case separator == ' ' && allowsSpace:
	case !isListSeparator(separator):
		return -1
	case getByte(text, offset+1) == ' ':
		offset++
	}
	return offset + 1
}

func hasListSeparator(value []byte) bool {
	return slices.ContainsFunc(value, isListSeparator)
}

func isListSeparator(character byte) bool {
	return character == ',' || character == ';' || character == '|'
}

// findListElement returns the quoted or unquoted token at start, and the offset after it. It is empty if a field starts there.
func findListElement(text []byte, start int) (element []byte, end int) {
	quoteBytes := 0
	if hasClass(text, start, classQuote) {
		quoteBytes = 1
	}
	end = skipName(text, start+quoteBytes)
	if quoteBytes > 0 && getByte(text, end) != text[start] || strings.IndexByte("=:@%", getByte(text, end+quoteBytes)) >= 0 {
		return nil, start
	}
	return bytes.TrimRight(text[start+quoteBytes:end], "."), end + quoteBytes
}

// hasSameForm reports whether first and second differ only in their numbers, whose lengths may differ by 1, or are distinctive and equally long.
func (s *scanner) hasSameForm(first, second []byte) bool {
	const digits = "0123456789"
	if difference := len(first) - len(second); difference < -1 || difference > 1 || !hasDigit(second) {
		return false
	}
	return bytes.Equal(bytes.TrimRight(first, digits), bytes.TrimRight(second, digits)) && hasDigit(first) ||
		len(first) == len(second) && isDistinctive(first, &s.valueTokens) && isDistinctive(second, &s.valueTokens)
}

// findListEnd returns the offset after the last element that has the form of the one at start, or -1 if there is none.
// Directly after a comma, any long number continues a list of numbers, unless commas separate the fields of the text.
func (s *scanner) findListEnd(text []byte, start int, allowsSpace, hasCommaFields bool) (listEnd int) {
	first, end := findListElement(text, start)
	for listEnd = -1; len(first) > 0; {
		previousEnd, next := end, skipListSeparator(text, end, allowsSpace)
		if next < 0 {
			break
		}
		var element []byte
		if element, end = findListElement(text, next); isNumber(element) != isNumber(first) || isNumber(element) && isQuantity(text, end) {
			break
		}
		followsComma := next == previousEnd+1 && text[previousEnd] == ','
		if s.hasSameForm(first, element) || followsComma && !hasCommaFields && isNumber(element) && len(element) >= minProseDigitCount {
			listEnd = end
		} else if !isNumber(element) {
			break
		}
	}
	return listEnd
}

// probeListElements records each element of the list from start to the end of text.
func (s *scanner) probeListElements(source *pattern, text []byte, start int, valueRank rank) {
	for start >= 0 && s.remainingProbes >= 0 {
		element, end := findListElement(text, start)
		s.probe(source, element, max(valueRank, rankMention))
		start = skipListSeparator(text, end, true)
	}
}

// isOneNumber reports whether a number with group separators starts at start, and cannot be a list of equally long numbers.
func isOneNumber(text []byte, start int) bool {
	end, mayBeList := skipGroupedNumber(text, start, true)
	return end > start && (!mayBeList || skipDigits(text, start) < start+digitsPerGroup)
}

// readBareList reads the list without brackets at start, and reports whether commas separate its elements.
func (r reader) readBareList(start int, allowsSpace bool) (hasCommas bool) {
	end := r.findListEnd(r.text, start, allowsSpace, r.followsComma)
	if end < 0 || isOneNumber(r.text, start) || !r.consumeLookahead(end-start) {
		return false
	}
	if r.matcher.isLegacyReader {
		first, _ := findListElement(r.text, start)
		r.probe(r.source, first, r.rank)
	}
	r.probeListElements(r.source, r.text[:end], start, r.rank)
	return bytes.IndexByte(r.text[start:end], ',') >= 0
}

// probeWholeList records the elements of value, a string with valueRank, if all of it is a list. It returns the rank of value itself.
func (s *scanner) probeWholeList(source *pattern, value []byte, valueRank rank) rank {
	if !hasListSeparator(value) || s.findListEnd(value, 0, false, false) != len(value) || isOneNumber(value, 0) {
		return valueRank
	}
	s.probeListElements(source, value, 0, valueRank)
	switch numberEnd, _ := skipGroupedNumber(value, 0, true); {
	case numberEnd > 0:
		return max(valueRank, rankMention)
	case bytes.IndexByte(value, ',') >= 0:
		return rankRecordOnly
	}
	return valueRank // Other separators also join the parts of one ID.
}
