package subject

import (
	"bytes"
	"slices"
)

// maxClauseBytes bounds the distance from a table name to a condition on it.
const maxClauseBytes = 512

// readColumn reads the values for the column whose name ends at end, in
// "(a, user_id) VALUES (1, 7), (2, 8)" or "(a, user_id)=(1, 7)". It reports whether the text has that shape.
func (r reader) readColumn(start, end int) bool {
	text, columnIndex := r.text, 0
	isInColumnList := func(offset int) bool {
		character := getByte(text, offset)
		return (isKeyByte(character) || hasClass(text, offset, classSpace|classQuote) || character == ',' || character == '[' || character == ']') && r.consumeLookahead(1)
	}
	for isInColumnList(end) {
		end++
	}
	if getByte(text, end) != ')' {
		return false
	}
	offset := skipSpace(text, end+1)
	switch {
	case getByte(text, offset) == '=':
		offset++
	case hasFoldedPrefixAt(text, offset, "values"):
		offset += len("values")
	case hasFoldedPrefixAt(text, offset, "in (("):
		offset += len("in (")
	default:
		return false
	}
	for start--; isInColumnList(start); start-- {
		if text[start] == ',' {
			columnIndex++
		}
	}
	if offset = skipSpace(text, offset); getByte(text, start) != '(' || getByte(text, offset) != '(' {
		return false
	}
	r.readRows(offset, columnIndex)
	return true
}

// rowLabels name the rows that follow a list of column names in JSON.
var rowLabels = wordSet{"values", "rows", "data"}

// readArrayColumn is readColumn for {"columns": ["a", "user_id"], "values": [[1, 7]]}.
func (r reader) readArrayColumn(start, end int) bool {
	text := r.text
	before, after := text[max(start-maxClauseBytes, 0):start], text[end:min(end+maxClauseBytes, len(text))]
	opening, closing := bytes.LastIndexByte(before, '['), bytes.IndexByte(after, ']')
	if opening < 0 || closing < 0 || getByte(text, end+closing+1) != ',' {
		return false
	}
	name, valueStart := findLabel(text, skipSpace(text, end+closing+2))
	if !rowLabels.contains(name) || getByte(text, valueStart) != '[' || getByte(text, skipSpace(text, valueStart+1)) != '[' {
		return false
	}
	columnIndex := 0
	for offset := r.skipElement(start-len(before)+opening+1, false); offset < start; offset = r.skipElement(offset+1, false) {
		if text[offset] != ',' {
			return false // The list closes before the key.
		}
		columnIndex++
	}
	r.readRows(skipSpace(text, valueStart+1), columnIndex)
	return true
}

// duplicateKeyInfix follows the value in the error of MySQL for a unique column.
const duplicateKeyInfix = "' for key '"

// readLeftOperand reads the value of "WHERE 7 = user_id" or "Duplicate entry '7' for key 'user_id'"
// for the key in [start, end). It reports whether the text has that shape.
func (r reader) readLeftOperand(start, end int) bool {
	start = findKeyStart(r.text, start)
	// The value of an index over several columns has dashes between them, and then equals no ID.
	if valueEnd := start - len(duplicateKeyInfix); valueEnd > 0 && r.text[end] == '\'' && hasPrefixAt(r.text, valueEnd, duplicateKeyInfix) {
		windowStart := max(valueEnd-MaxPatternBytes, 0)
		if quote := bytes.LastIndexByte(r.text[windowStart:valueEnd], '\''); quote >= 0 {
			r.readScalar(windowStart + quote)
		}
		return true
	}
	valueEnd := start - len(" = ")
	if valueEnd <= 0 || isKeyByte(getByte(r.text, end)) || !hasPrefixAt(r.text, valueEnd, " = ") || !conditionKeywords.contains(findKeywordBefore(r.text, valueEnd)) {
		return false
	}
	r.readScalar(bytes.LastIndexByte(r.text[:valueEnd], ' ') + 1)
	return true
}

// readRows reads the element with columnIndex of each of the lists, separated by commas, from offset on.
func (r reader) readRows(offset, columnIndex int) {
	text := r.text
	for opening := text[offset]; getByte(text, offset) == opening && r.consumeLookahead(1); {
		for index := 0; index == 0 || getByte(text, offset) == ','; index++ {
			if offset = skipSpace(text, offset+1); index == columnIndex {
				r.readValue(offset)
			}
			offset = r.skipElement(offset, false)
		}
		if offset = skipSpace(text, offset+1); getByte(text, offset) != ',' {
			break
		}
		offset = skipSpace(text, offset+1)
	}
}

// skipElement returns the offset of the comma or the closing bracket after the list element at
// offset, or of the end of the text or, if endsAtLine is set, of the line.
func (r reader) skipElement(offset int, endsAtLine bool) int {
	for offset < len(r.text) && r.consumeLookahead(1) {
		switch character := r.text[offset]; {
		case character == ',' || isClosingBracket(character) || endsAtLine && character == '\n':
			return offset
		case isOpeningBracket(character):
			offset = r.skipGroup(offset)
		default:
			offset = r.skipString(offset)
		}
	}
	return len(r.text)
}

var (
	// tableKeywords precede the table that an unqualified column belongs to.
	tableKeywords = wordSet{"from", "update"}
	// otherTableKeywords bring another table into a statement.
	otherTableKeywords = wordSet{"join", "from", "using"}
	// conditionKeywords precede a condition.
	conditionKeywords = wordSet{"where", "and", "or"}
)

// skipSubquery returns the offset after "(SELECT user_id FROM trips WHERE id = 7)" at offset, whose condition
// is on another column than its result, or -1. In "(SELECT id FROM riders WHERE id = 7)" the value is the result.
func (r reader) skipSubquery(offset int) int {
	start := skipSpace(r.text, offset+1)
	if !hasFoldedPrefixAt(r.text, start, "select") || !hasClass(r.text, start+len("select"), classSpace) {
		return -1
	}
	end := r.skipGroup(offset)
	words := bytes.Fields(bytes.ToLower(r.text[start:min(end, start+maxClauseBytes)]))
	fromIndex := slices.IndexFunc(words, wordSet{"from"}.contains)
	if fromIndex < 0 || !slices.ContainsFunc(words, wordSet{"where"}.contains) {
		return -1
	}
	if column := words[fromIndex-1]; string(bytes.Trim(column[bytes.LastIndexByte(column, '.')+1:], "\"`[]")) == "id" {
		return -1
	}
	return end
}

// findKeywordBefore returns the word before the table name, with its schema and its quotes, that includes offset.
func findKeywordBefore(text []byte, offset int) []byte {
	window := text[max(offset-MaxPatternBytes, 0):offset]
	window = bytes.TrimSpace(window[:max(bytes.LastIndexAny(window, " \t\n"), 0)])
	return window[findKeyStart(window, len(window)):]
}

// followsComma reports whether a comma precedes the table name that includes offset, as in "FROM trips t, users u".
func followsComma(text []byte, offset int) bool {
	start := findKeyStart(text, offset)
	return bytes.HasSuffix(bytes.TrimRight(text[max(start-MaxPatternBytes, 0):start], " \t\r\n\"`["), []byte(","))
}

// readWhereClause finds the column with words in "FROM users u WHERE u.id = 7". The table name includes start, and offset is after it.
// Once a statement has another table, only a column with the alias counts.
func (r reader) readWhereClause(start, offset int, words []string) {
	text, keyword := r.text, findKeywordBefore(r.text, start)
	hasOtherTable := !tableKeywords.contains(keyword)
	if hasOtherTable && !otherTableKeywords.contains(keyword) && !followsComma(text, start) || !r.enterTable(start, nil) {
		return
	}
	aliasStart := offset
	if hasFoldedPrefixAt(text, offset, "as ") {
		aliasStart += len("as ")
	}
	if hasClass(text, aliasStart, classQuote) || getByte(text, aliasStart) == '[' {
		aliasStart++
	}
	alias := text[aliasStart:skipName(text, aliasStart)]
	// Each "=" extends limit, but after nearLimit only a condition after "where" counts, because the text may be prose.
	nearLimit := offset + maxClauseBytes
	depth, isCondition, hasWhere := 0, false, false
	for limit := nearLimit; offset < min(len(text), limit) && text[offset] != ';' && depth >= 0; {
		end := skipName(text, offset)
		if !r.consumeLookahead(max(end-offset, 1)) {
			return
		}
		switch name := text[offset:end]; {
		case text[offset] == '\'':
			end = r.skipString(offset)
			limit += end - offset
		case text[offset] == '=':
			limit = max(limit, offset+maxClauseBytes)
		case text[offset] == '(':
			depth++
		case text[offset] == ')':
			depth--
		case statementVerbs.contains(name) && depth > 0:
			end, depth, isCondition = r.skipGroupRest(end, '('), depth-1, false
			limit += end - offset
		case bytes.EqualFold(name, []byte("select")), bytes.EqualFold(name, []byte("update")), hasOtherTable && bytes.EqualFold(name, []byte("from")):
			return
		case len(name) > 0:
			if isCondition && (hasWhere || offset < nearLimit || hasOtherTable) {
				r.readCondition(offset, end, alias, hasOtherTable, words)
			}
			hasOtherTable, hasWhere = hasOtherTable || otherTableKeywords.contains(name), hasWhere || bytes.EqualFold(name, []byte("where"))
			isCondition = conditionKeywords.contains(name) || hasOtherTable && bytes.EqualFold(name, []byte("on"))
		}
		offset = max(end, offset+1)
	}
}

// readCondition reads the condition whose first name is in [start, end), if that is the column with words of the table with alias.
func (r reader) readCondition(start, end int, alias []byte, needsAlias bool, words []string) {
	name := r.text[start:end]
	switch qualifier, column, isQualified := bytes.Cut(name, []byte(".")); {
	case bytes.Equal(name, alias) && getByte(r.text, end+1) == '.' && !isKeyByte(getByte(r.text, end+2)):
		r.readField(end+len(`"."`), words)
	case !isQualified && !needsAlias:
		r.readField(start, words)
	case isQualified && bytes.Equal(qualifier, alias):
		r.readField(end-len(column), words)
	}
}
