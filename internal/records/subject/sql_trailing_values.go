package subject

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
)

// This file binds placeholders to the text after a statement, as in "d = $1 AND user_id = $2; 2027-01-09, 7".

var (
	// rowUnits follow the size of the result of a statement.
	rowUnits     = wordSet{"row", "rows"}
	literalWords = wordSet{"null", "none", "nil", "undefined", "true", "false"}
)

// bindTrailingValues binds the placeholders of the command before the semicolon at offset to the rest of its line, if that has
// one element for each. They stay pending, because a labeled list may follow. Only several literals are certainly parameters.
func (r reader) bindTrailingValues(lastPlaceholder, offset int) (isCertain bool) {
	text, p := r.text, &r.parameters
	if next := skipSpace(text, offset+1); isLineEnd(text, offset+1) || statementVerbs.contains(text[next:skipName(text, next)]) {
		p.commandStart = offset
	}
	if lastPlaceholder < p.commandStart {
		return false
	}
	elements := r.splitTrailingValues(offset + 1)
	if len(elements) == 0 || len(p.listPlaceholders(len(elements)-1)) == 0 || len(p.listPlaceholders(len(elements))) > 0 || !r.isWithinNextLine(lastPlaceholder, offset) {
		return false
	}
	isCertain = len(elements) > 1 && !slices.ContainsFunc(elements, func(element span) bool {
		value := bytes.TrimPrefix(text[element.start:element.end], []byte("-"))
		return !isDigit(getByte(value, 0)) && !hasClass(value, 0, classQuote|classOpeningBracket) && !literalWords.contains(value)
	})
	minRank := rankMention
	if isCertain {
		minRank = rankAttribute
	}
	for index, element := range elements {
		// Several words are no ID, but a note such as "Elapsed time: 3ms" may follow the last value.
		end := r.skipValue(element.start)
		if end != element.end && (index < len(elements)-1 || isLetter(text[element.start]) || getByte(text, end) != ' ' || isLower(getByte(text, end+1))) {
			continue
		}
		for _, placeholder := range p.listPlaceholders(index) {
			p.bindings = append(p.bindings, binding{placeholder, element.start, minRank})
		}
	}
	p.commandStart = offset
	return isCertain
}

// listPlaceholders returns the offsets of the pending placeholders for the parameter with index in the current command.
func (p *parameters) listPlaceholders(index int) []int {
	if p.named["1"] != nil {
		offsets := p.named[strconv.Itoa(index+1)]
		first, _ := slices.BinarySearch(offsets, p.commandStart)
		return offsets[first:]
	}
	first, _ := slices.BinarySearch(p.positional, p.commandStart)
	return p.positional[min(first+index, len(p.positional)):min(first+index+1, len(p.positional))]
}

// splitTrailingValues returns the elements, separated by commas, from the space at offset to the end of the
// line or of the string around it. It returns nil if that text is no list, or ends in a row count or a duration.
func (r reader) splitTrailingValues(offset int) (elements []span) {
	text := r.text
	for hasNext := getByte(text, offset) == ' '; hasNext; hasNext = getByte(text, offset) == ',' {
		if offset++; getByte(text, offset) == ' ' {
			offset++
		}
		start := offset
		for !isLineEnd(text, offset) && strings.IndexByte(`,;\`, text[offset]) < 0 && (text[offset] != '"' || offset == start) {
			if isOpeningBracket(text[offset]) {
				offset = r.skipGroup(offset)
			} else {
				offset = r.skipString(offset)
			}
		}
		elements = append(elements, span{start, start + len(bytes.TrimRight(text[start:offset], " "))})
	}
	// A single group is a list of its own, which isUnlabeledList finds.
	if len(elements) == 0 || !isLineEnd(text, offset) && text[offset] != '"' || len(elements) == 1 && isOpeningBracket(getByte(text, elements[0].start)) {
		return nil
	}
	if end := r.skipScalar(elements[len(elements)-1].start); isDigit(getByte(text, end-1)) && getByte(text, end) == ' ' {
		if unit := text[end+1 : skipName(text, end+1)]; rowUnits.contains(unit) || durationUnits.contains(unit) {
			return nil
		}
	}
	return elements
}
