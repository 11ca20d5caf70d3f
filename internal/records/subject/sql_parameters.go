package subject

import (
	"bytes"
	"encoding/json"
	"slices"
	"strconv"
	"strings"
)

// skipPlaceholder returns the offset after the placeholder at offset, or -1. name is
// empty for "?" and "%s", and else what follows the "$", ":" or "@", or is in "%(name)s".
func skipPlaceholder(text []byte, offset int) (end int, name []byte) {
	previous := getByte(text, offset-1)
	if previous != ' ' && previous != '\n' && strings.IndexByte("=(,<>", previous) < 0 {
		return -1, nil
	}
	start := offset + 1
	if hasPrefixAt(text, offset, "%(") {
		start++
	}
	for end = start; hasClass(text, end, classWord) && end < start+MaxPatternBytes; {
		end++
	}
	switch name = text[start:end]; {
	case text[offset] == '?' && (len(name) == 0 || isIndex(name)), strings.IndexByte("$:@", text[offset]) >= 0 && len(name) > 0:
		return end, name
	case text[offset] == '%' && start == offset+1 && (string(name) == "s" || string(name) == "d"):
		return end, nil
	case start > offset+1 && hasPrefixAt(text, end, ")s"):
		return end + len(")s"), name
	}
	return -1, nil
}

// maxReadPlaceholderCount is how many placeholders after one key are read as values, for the sake of a literal erasure.
// With all of them, an ordinary batch of SQL statements would exceed MaxProbeCount.
const maxReadPlaceholderCount = 2

// skipListedPlaceholder returns the offset after the element of a list at start, if that is a placeholder which
// no ID resembles, such as ?, $7 and @p7, and follows maxReadPlaceholderCount others. Otherwise it returns -1.
func (r reader) skipListedPlaceholder(start int) int {
	if r.version < TraceMatcherVersion || strings.IndexByte(placeholderSigns, getByte(r.text, start)) < 0 {
		return -1
	}
	end, name := skipPlaceholder(r.text, start)
	if end < 0 {
		return -1
	}
	if hasPrefixAt(r.text, end, "::") {
		end = skipName(r.text, end+len("::"))
	}
	stem := bytes.TrimRight(name, "0123456789_")
	number := name[len(bytes.TrimRight(name, "0123456789")):]
	isPlaceholder := r.text[start] == '%' || len(number) <= len("65535") && (len(stem) == 0 || variableStems.contains(stem) || identifierSuffixes.containsLastWord(stem))
	if following := getByte(r.text, skipSpace(r.text, end)); !isPlaceholder || following != ',' && following != ')' {
		return -1
	}
	if r.placeholderCount++; r.placeholderCount <= maxReadPlaceholderCount {
		return -1
	}
	return end
}

// binding gives the placeholder at an offset of a text the value at another.
type binding struct {
	placeholder, value int
	// minRank is the best rank of the value.
	minRank rank
}

// parameters holds the bindings of one text, in the order of their placeholders.
type parameters struct {
	isResolved bool
	bindings   []binding
	// positional and named hold the offsets of the placeholders that no list has followed yet.
	positional []int
	named      map[string][]int
	// listEnd is the offset at which the last bound list ends, or -1. statementStart is that of the statement being bound, or 0.
	listEnd, statementStart int
	skipped                 []skippedStatements
	// commandStart is the offset of the last semicolon that certainly ends a command, or 0.
	commandStart int
}

// skippedStatements holds the placeholders of several statements, of which only the last was bound to the list at listStart.
type skippedStatements struct {
	named     map[string][]int
	listStart int
}

// readPlaceholder reads the parameters that are logged for the placeholder at start.
// It returns the offset after the placeholder, or -1 if it has no value or is none.
func (r reader) readPlaceholder(start int) int {
	if strings.IndexByte(placeholderSigns, r.text[start]) < 0 {
		return -1
	}
	end, _ := skipPlaceholder(r.text, start)
	if end < 0 {
		return -1
	}
	if !r.parameters.isResolved {
		// The result must not depend on the occurrence that needs it first.
		budgetIndex := r.lookahead.selectBudget(sharedBudgetIndex)
		reader{scanner: r.scanner, layer: r.layer}.resolveParameters()
		r.lookahead.selectBudget(budgetIndex)
	}
	bindings := r.parameters.bindings
	index, isBound := slices.BinarySearchFunc(bindings, start, func(b binding, offset int) int { return b.placeholder - offset })
	if !isBound {
		return -1
	}
	keyRank := r.rank
	for r.isLoose, r.syntax = false, SyntaxWhole; index < len(bindings) && bindings[index].placeholder == start && r.consumeLookahead(1); index++ {
		r.rank = max(keyRank, bindings[index].minRank)
		// MyBatis puts the type after the value: r-7(String).
		value := bindings[index].value
		if typeStart := r.skipScalar(value) + 1; getByte(r.text, typeStart-1) == '(' && isScalarType(r.text[typeStart:skipName(r.text, typeStart)]) {
			r.readScalar(value)
		} else if nameEnd := r.skipString(value + 1); hasPrefixAt(r.text, value, `["`) && hasPrefixAt(r.text, nameEnd, ", ") && !bytes.ContainsAny(r.text[value:nameEnd], "0123456789@") {
			// Active Record puts the column before it: ["user_id", 7].
			r.probe(r.source, r.text[value+2:max(nameEnd-1, value+2)], rankRecordOnly)
			r.readGroup(nameEnd, true)
		} else {
			r.readValue(value)
		}
	}
	return end
}

const placeholderSigns = "?$:@%"

// parameterLabels end the word before the parameters of a statement.
var parameterLabels = wordSet{"parameters", "params", "args", "arguments", "bind", "binds", "bindings", "values", "vars", "replacements"}

// resolveParameters binds each placeholder of the text to the first list of parameters after it.
// Such a list follows one of parameterLabels, or ends a line in brackets or after a semicolon.
func (r reader) resolveParameters() {
	text, p := r.text, &r.parameters
	p.isResolved, p.bindings, p.positional, p.named = true, p.bindings[:0], p.positional[:0], nil
	p.listEnd, p.commandStart = -1, 0
	// Entity Framework logs "[@name=value]" before the statement.
	earlierList, firstPlaceholder, lastPlaceholder := -1, 0, 0
	// Knex logs its bindings before the statement too. isNumbered is set after a line of Hibernate.
	unusedList, isNumbered := -1, false
	// hasTrailingList is set if bindTrailingValues has certainly found the parameters of the pending placeholders.
	hasTrailingList := false
	for offset := 0; offset < len(text) && r.consumeLookahead(1); {
		character, isPending, next := text[offset], len(p.positional)+len(p.named) > 0, offset+1
		switch {
		case strings.IndexByte(placeholderSigns, character) >= 0:
			if end, name := skipPlaceholder(text, offset); end >= 0 {
				if hasTrailingList {
					p.positional, p.named, isPending, hasTrailingList = p.positional[:0], nil, false, false
				}
				if !isPending {
					firstPlaceholder = offset
				}
				if isNumbered {
					p.positional, isNumbered = p.positional[:0], false
				}
				if p.addPlaceholder(offset, name); character == '@' && earlierList >= 0 {
					r.bindList(earlierList)
				}
				lastPlaceholder, next = offset, end
			}
		case isLetter(character):
			if next = skipName(text, offset); isPending && string(text[offset:next]) == "parameter" {
				if end := r.bindNumberedParameter(next, !isNumbered); end >= 0 {
					next, isNumbered = end, true
				}
				break
			}
			if !parameterLabels.containsLastWord(text[offset:next]) {
				break
			}
			// VALUES without an operator belongs to the statement.
			if start, isLoose := r.skipOperator(next); start >= 0 && (!isLoose || isOpeningBracket(getByte(text, start)) && toLower(character) != 'v') {
				if hasPrefixAt(text, start, "[@") {
					earlierList = start
				}
				if !isPending {
					r.bindSkippedStatements(start)
				}
				if unusedList = -1; isPending && r.hasUndecodedEscape(firstPlaceholder, offset) {
					// The escape may hide an earlier list, so a later layer binds these placeholders.
					p.positional, p.named = p.positional[:0], nil
				} else if isPending {
					next = r.bindList(start)
				} else if toLower(character) == 'b' && getByte(text, start) == '[' {
					unusedList = start
				}
			}
		case isPending && isOpeningBracket(character) && strings.IndexByte(" \n,", text[offset-1]) >= 0:
			if r.isUnlabeledList(offset) && r.isWithinNextLine(lastPlaceholder, offset) {
				next = r.bindList(offset)
			}
		case character == ';' && p.named["1"] != nil && r.isBareList(offset+1) && r.isWithinNextLine(lastPlaceholder, offset):
			next = r.bindList(offset + len("; "))
		case character == ';' && isPending:
			hasTrailingList = r.bindTrailingValues(lastPlaceholder, offset) || hasTrailingList
		}
		offset = next
	}
	if unusedList >= 0 && !isNumbered && r.countElements(unusedList+1, true) == len(p.positional)+len(p.named) {
		r.bindList(unusedList)
	}
	slices.SortStableFunc(p.bindings, func(a, b binding) int { return a.placeholder - b.placeholder })
	p.named, p.skipped = nil, nil
}

// bindNumberedParameter binds one placeholder by ` [2] as [BIGINT] - [7]` or ` (2:BIGINT) <- [7]`
// at offset. It returns the offset after the value, or -1 if the text has another shape.
func (r reader) bindNumberedParameter(offset int, isFirst bool) int {
	text, p := r.text, &r.parameters
	if !hasPrefixAt(text, offset, " [") && !hasPrefixAt(text, offset, " (") {
		return -1
	}
	const maxTypeBytes = 48
	start := offset + len(" [")
	end := skipDigits(text, start)
	distance := bytes.Index(text[end:min(end+maxTypeBytes, len(text))], []byte("- ["))
	if !isIndex(text[start:end]) || distance < 0 {
		return -1
	}
	if isFirst {
		r.dropEarlierStatements(offset)
	}
	value := end + distance + len("- ")
	if number, _ := strconv.Atoi(string(text[start:end])); number >= 1 && number <= len(p.positional) {
		p.bindings = append(p.bindings, binding{placeholder: p.positional[number-1], value: value + 1})
	}
	return r.skipGroup(value)
}

// dropEarlierStatements forgets the placeholders in excess of the numbered parameters from offset on,
// up to the last statement boundary among them.
func (r reader) dropEarlierStatements(offset int) {
	text, p := r.text, &r.parameters
	numbered, _, _ := bytes.Cut(text[offset:], []byte("?"))
	excessCount := len(p.positional) - max(bytes.Count(numbered, []byte("- [")), 1)
	if !r.consumeLookahead(len(numbered)) || excessCount <= 0 {
		return
	}
	// The last statement has more placeholders than parameters if the text is truncated.
	for ; excessCount > 0; excessCount-- {
		start, end := p.positional[excessCount-1], p.positional[excessCount]
		if !r.consumeLookahead(end-start) || r.hasUndecodedEscape(start, end) {
			p.positional = p.positional[:0] // A later layer has the line ends.
			return
		}
		if hasStatementBoundary(text, start, end) {
			p.positional = p.positional[excessCount:]
			return
		}
	}
}

// hasUndecodedEscape reports whether a later layer decodes an escape in [start, end).
// It ignores proxyQuote, which most texts keep in every layer.
func (r reader) hasUndecodedEscape(start, end int) bool {
	for part := range bytes.SplitSeq(r.text[start:end], []byte(proxyQuote)) {
		if hasEscape(part, 0, len(part), r.character[:]) {
			return true
		}
	}
	return false
}

// isWithinNextLine reports whether at most one line ends in [start, end). An escape leaves that to a later layer.
func (r reader) isWithinNextLine(start, end int) bool {
	return r.consumeLookahead(end-start) && bytes.Count(r.text[start:end], []byte("\n")) <= 1 && !r.hasUndecodedEscape(start, end)
}

// isUnlabeledList reports whether the brackets that open at offset hold parameters, unlike "(3 rows)" and "[parameters: ...]".
func (r reader) isUnlabeledList(offset int) bool {
	text, end, firstEnd := r.text, r.skipGroup(offset), skipName(r.text, offset+1)
	isQuantity := isDigit(getByte(text, offset+1)) && getByte(text, firstEnd) == ' ' && isLetter(getByte(text, firstEnd+1)) && skipName(text, firstEnd+1) == end-1
	return (isLineEnd(text, end) || text[end] == '"') && !isQuantity && !parameterLabels.containsLastWord(text[offset+1:firstEnd]) &&
		!bytes.ContainsAny(text[offset:end], "?$%") && (text[offset] != '(' || getByte(text, firstEnd) != ' ' && !followsKeyword(text, offset))
}

// isBareList reports whether a JSON value for each pending placeholder follows the space at offset, as in the log of Sequelize.
// Before a labeled list on the next line, either may hold the parameters, which bindTrailingValues handles.
func (r reader) isBareList(offset int) bool {
	text := r.text
	for remainingCount := len(r.parameters.named); getByte(text, offset) == ' '; offset++ {
		switch offset++; {
		case getByte(text, offset) == '"':
			offset = r.skipString(offset)
		case isOpeningBracket(getByte(text, offset)) && text[offset-2] == ',':
			offset = r.skipGroup(offset)
		case isDigit(getByte(text, offset)), getByte(text, offset) == '-', wordSet{"true", "false", "null"}.contains(text[offset:skipName(text, offset)]):
			start := offset
			if offset = r.skipScalar(start); !json.Valid(text[start:offset]) {
				return false
			}
		default:
			return false
		}
		if remainingCount--; remainingCount == 0 || getByte(text, offset) != ',' {
			if remainingCount != 0 || !isLineEnd(text, offset) && text[offset] != '"' {
				return false
			}
			nextStart := skipSpace(text, offset)
			return !parameterLabels.contains(text[nextStart:skipName(text, nextStart)])
		}
	}
	return false
}

// groupKeywords precede parentheses that are part of a statement.
var groupKeywords = wordSet{"in", "and", "or", "not", "values", "any", "on", "by", "limit", "offset", "exists", "where", "returning"}

func followsKeyword(text []byte, offset int) bool {
	return groupKeywords.contains(text[findKeyStart(text, offset-1):offset-1]) || strings.IndexByte("=<>+-*/", getByte(text, offset-2)) >= 0
}

func (p *parameters) addPlaceholder(offset int, name []byte) {
	if len(name) == 0 {
		p.positional = append(p.positional, offset)
		return
	}
	if p.named == nil {
		p.named = map[string][]int{}
	}
	p.named[string(name)] = append(p.named[string(name)], offset)
}

// bindList binds the pending placeholders to the list at start, and returns the offset after it.
func (r reader) bindList(start int) int {
	p := &r.parameters
	r.skipEarlierStatements(start)
	p.listEnd = r.bindElements(start)
	p.positional, p.named, p.statementStart = p.positional[:0], nil, 0
	return p.listEnd
}

// serverParameterLabel precedes the parameters in the log of a PostgreSQL server, in lower case.
const serverParameterLabel = "detail:  parameters: "

// skipEarlierStatements restricts the list at listStart to the last statement, if the numbering restarts at $1 there.
func (r reader) skipEarlierStatements(listStart int) {
	p := &r.parameters
	offsets := p.named["1"]
	// A list without a label on a line of its own may belong to any of the statements.
	if len(offsets) < 2 || getByte(r.text, listStart-1) == '\n' || listStart < offsets[0] {
		return
	}
	start, end := min(p.listEnd+1, offsets[0]), offsets[len(offsets)-1]
	if !r.consumeLookahead(end - start) {
		return
	}
	if r.hasUndecodedEscape(start, end) {
		p.named = nil // A later layer has the line ends and keywords.
		return
	}
	p.statementStart = findLastStatement(r.text[:end], start, offsets[0])
	// A prepared statement of PostgreSQL has one command, and the server logs the parameters in the same entry.
	isServerLog := hasFoldedPrefixAt(r.text, listStart-len(serverParameterLabel), serverParameterLabel)
	if isServerLog {
		p.statementStart = max(p.statementStart, findLastCommand(r.text[:end], offsets[0]))
	}
	if p.statementStart > 0 && !isServerLog {
		p.skipped = append(p.skipped, skippedStatements{p.named, listStart})
	}
}

// bindSkippedStatements handles a list at start that has no statement. The log entries are then
// interleaved in an unknown order, so each skipped statement is bound to both lists.
func (r reader) bindSkippedStatements(start int) {
	p := &r.parameters
	for _, statements := range p.skipped {
		p.named = statements.named
		r.bindElements(statements.listStart)
		if !r.consumeLookahead(r.bindElements(start) - start) {
			break
		}
	}
	p.named, p.skipped = nil, nil
}

func (r reader) bindElements(offset int) int {
	text, p := r.text, &r.parameters
	if hasClass(text, offset, classQuote) && isOpeningBracket(getByte(text, offset+1)) {
		offset++
	}
	isBracketed := isOpeningBracket(getByte(text, offset))
	if isBracketed {
		offset++
	}
	// Any surplus placeholders belong to earlier statements.
	positional := p.positional[max(len(p.positional)-r.countElements(offset, isBracketed), 0):]
	for index := 0; ; index, offset = index+1, offset+1 {
		offset = skipSpace(text, offset)
		name, value := findLabel(text, offset)
		var placeholders []int
		switch {
		case value >= 0:
			placeholders = p.named[string(bytes.TrimPrefix(name, []byte("$")))]
		case getByte(text, offset) == '(' && r.depth < maxWrapperDepth:
			// A statement that runs for several rows has a list of lists.
			inner := r
			inner.depth = maxWrapperDepth
			inner.bindElements(offset)
		case p.named["1"] != nil:
			placeholders, value = p.named[strconv.Itoa(index+1)], offset
		case p.named["p0"] != nil:
			placeholders, value = p.named["p"+strconv.Itoa(index)], offset
		case index < len(positional):
			placeholders, value = positional[index:index+1], offset
		}
		for _, placeholder := range placeholders {
			if !r.consumeLookahead(1) {
				break
			}
			// A parameter that the last statement does not use belongs to an earlier one.
			if placeholder >= p.statementStart || placeholders[len(placeholders)-1] < p.statementStart {
				p.bindings = append(p.bindings, binding{placeholder: placeholder, value: value})
			}
		}
		end, hasNext := r.findSeparator(offset, isBracketed)
		if offset = end; !hasNext {
			return offset
		}
	}
}

// findSeparator returns the offset after the parameter at start, and whether another follows.
func (r reader) findSeparator(start int, isBracketed bool) (end int, hasNext bool) {
	text := r.text
	// Go separates the elements of a slice by spaces.
	if end = r.skipValue(start); isBracketed && getByte(text, end) == ' ' && isAlphanumeric(getByte(text, end+1)) && !startsLabel(text, start) {
		return end, true
	}
	end = r.skipElement(start, !isBracketed)
	return end, getByte(text, end) == ',' && !isClosingBracket(getByte(text, end+1)) && r.consumeLookahead(1)
}

// countElements returns the number of parameters in the list whose content starts at offset.
func (r reader) countElements(offset int, isBracketed bool) (count int) {
	for end, hasNext := offset-1, true; hasNext; count++ {
		end, hasNext = r.findSeparator(skipSpace(r.text, end+1), isBracketed)
	}
	return count
}
