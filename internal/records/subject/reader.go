package subject

import (
	"bytes"
	"slices"
	"strings"
)

// reader reads the values that belong to one occurrence of source in a layer.
type reader struct {
	*scanner
	*layer
	source *pattern
	// rank is that of the shortest reading of a value.
	rank rank
	// isInForm also reads each plus sign as a space.
	isInForm bool
	// isLoose is set if no operator precedes the value, which may then be any word of a sentence.
	isLoose bool
	// isAfterOwner is set if only the owner precedes the value, as in user=7.
	isAfterOwner bool
	// isInList is set if a comma ends the value whatever follows it.
	isInList bool
	// followsComma is set if commas without spaces separate the fields of the text.
	followsComma bool
	// syntax, unless it is SyntaxWhole, applies to quoted and unquoted values alike.
	syntax ValueSyntax
	// depth counts the wrappers and objects around the value.
	depth uint8
}

// startReader returns a reader for an occurrence of source in l, and selects the lookahead of source.
func (s *scanner) startReader(l *layer, source *pattern) reader {
	s.lookahead.selectBudget(source.budgetIndex)
	s.placeholderCount = 0
	return reader{scanner: s, layer: l, source: source, rank: rankInText}
}

// readWholeKey is readKey for a key with all words of its spelling. It notes a key without a value for the fallback.
func (r reader) readWholeKey(start, end int) {
	text, valueCount := r.text, r.namedValueCount
	r.keyPrefix = text[findKeyStart(text, start):start]
	hasLayout := r.readKey(start, end)
	r.keyPrefix = nil
	switch occurrence := (keyOccurrence{r.source, span{start, end}}); {
	case !r.source.hasNumbers:
	case hasLayout || r.namedValueCount > valueCount:
		if !slices.Contains(r.readSpellings, r.source) {
			r.readSpellings = append(r.readSpellings, r.source)
		}
	case text[end] == '_' || text[end] == '-':
		r.joinedOwners = append(r.joinedOwners, occurrence)
	case !isAlphanumeric(text[end]) && (text[end] != '.' || !isAlphanumeric(getByte(text, end+1))):
		r.unreadKeys = append(r.unreadKeys, occurrence)
	}
}

// readKey reads the values of the key in [start, end). hasLayout is true if the key is in a pair, a list of columns or the header of a table.
func (r reader) readKey(start, end int) (hasLayout bool) {
	text, before := r.text, getByte(r.text, findKeyStart(r.text, start)-1)
	r.followsComma = before == ','
	if r.isInForm = before == '?' || before == '&'; isRouteParameter(text, findKeyStart(text, start), end) {
		r.rank = rankRecordOnly
	}
	if text[end] == pickleMemoize {
		r.readPickle(end, nil)
	}
	r.readDottedCondition(end)
	if toLower(text[end]) == 's' && r.source.words != nil {
		if getByte(text, end+1) == pickleMemoize {
			r.readPickle(end+1, nil)
		}
		if valueStart, _ := r.skipOperator(skipIndex(text, end+1)); valueStart >= 0 {
			r.recordSeries(valueStart, afterPlural)
			r.readPlural(valueStart, skipIndex(text, end+1) > end+1)
		}
		return false
	}
	valueStart, isLoose := r.skipOperator(skipKeyWrapper(text, start, skipIndex(text, end), before))
	if valueStart >= 0 && (!r.enterLookup(start, valueStart) || isMeasurementOfFunction(text, start, end, valueStart)) {
		return false
	}
	if (valueStart < 0 || isLoose) && (r.readLabeledPair(start, end) || r.readTuple(start, end) || r.readLeftOperand(start, end)) {
		valueStart, hasLayout = -1, true
	}
	if isLoose && valueStart >= 0 || text[end] == '(' {
		r.syntax = SyntaxArgument
	}
	if valueStart < 0 && isOpeningBracket(text[end]) {
		r.readGroup(end, text[end] != '(')
	}
	isHeader := r.readTableColumn(start, end)
	r.readHTMLColumn(start, end)
	r.readRejectedInput(end)
	// A key at the end of a line is more often the name of a column, or part of a sentence.
	if isLoose && isLineEnd(text, end) {
		r.rank = rankRecordOnly
	} else if valueStart >= 0 && isComparison(text, start, end, valueStart) {
		r.rank = max(r.rank, rankComparison)
	} else if valueStart >= 0 && isDatabaseLogin(text, start, end) {
		r.rank = max(r.rank, rankUncounted)
	}
	findingCount := len(r.findings)
	r.readSeparatedValue(valueStart, skipSeparator(text, end), isLoose)
	// After the last name of a header, that value is the first cell of the next row.
	if isHeader && isLoose && valueStart >= skipLine(text, end) && startsCell(text, findKeyStart(text, start)) {
		r.restrictToEarlierErasures(findingCount)
	}
	if !isHeader && isLoose && !isInStatement(text, start) {
		r.recordSeries(valueStart, afterWords)
	} else if !isHeader {
		r.recordSeries(valueStart, afterValue)
	}
	return hasLayout || isHeader
}

// readSeparatedValue reads the value at start through its wrappers, and the text at
// literalStart as it stands. Either offset may be -1.
func (r reader) readSeparatedValue(start, literalStart int, isLoose bool) {
	if r.isLoose = isLoose; start >= 0 && r.readWrapped(start) < 0 {
		if r.readBareList(start, false) {
			r.rank = max(r.rank, rankMention)
		}
		if r.probeElement(start); start == literalStart && !hasClass(r.text, start, classOpeningBracket|classNonASCII) {
			return
		}
	}
	if r.rank = rankRecordOnly; literalStart >= 0 {
		findingCount := len(r.findings)
		if r.probeTextValue(literalStart); getByte(r.text, literalStart) == '(' && r.skipSubquery(literalStart) >= 0 {
			r.restrictToEarlierErasures(findingCount)
		}
	}
}

// readPlural reads the list after a key such as user_ids. A single unindexed value may be a count.
func (r reader) readPlural(start int, hasIndex bool) {
	if r.readWrapped(start) >= 0 {
		return
	}
	if end := r.skipScalar(start); hasIndex || getByte(r.text, end) == ',' && isAlphanumeric(getByte(r.text, end+1)) {
		for end = r.readScalar(start); getByte(r.text, end) == ',' && r.consumeLookahead(1); {
			end = r.readScalar(end + 1)
		}
	} else if end = r.skipString(start); end > start+1 {
		r.probeWholeList(r.source, r.text[start+1:end-1], r.rank)
	}
	r.readBareList(start, true)
}

var (
	// operators has each one before its prefixes.
	operators = []string{"===", "<=>", "=>", "==", ":=", "->", "=", ":", "!=", "<>", "<=", ">=", "< ", ">", "| ", "│", "→", "："}
	// wordOperators are those of SQL, OData and prose.
	wordOperators = wordSet{"in", "not", "is", "was", "eq", "equals", "like", "ilike", "between"}
)

// startsCell reports whether a separator of cells or a gap between columns precedes offset. In a sentence a single space does.
func startsCell(text []byte, offset int) bool {
	return getByte(text, offset-1) != ' ' || getByte(text, offset-2) == ' ' || getByte(text, offset-2) == '|' || hasFoldedPrefixAt(text, offset-len("│ "), "│ ")
}

// routeParameterPrefixes precede the name of a parameter in the template of a route, whose constraint or next element follows it.
var routeParameterPrefixes = [...]string{"/:", "/{", "/{*", "/<", "/[", "/$", "/*", "(?<", "(?p<"}

// isRouteParameter reports whether the key in [start, end) is a parameter, as in /users/:userId/2fa and /users/{userId:length(8)}.
func isRouteParameter(text []byte, start, end int) bool {
	// The next element, a closing bracket or a constraint follows a parameter. Anything else is an operator, as in /*user_id='7'*/.
	constraintStart := getByte(text, end+1)
	hasConstraint := text[end] == ':' && getByte(text, start-1) == '{' && (isLetter(constraintStart) || strings.IndexByte(`[(\^`, constraintStart) >= 0) && !bytes.ContainsAny(text[end:skipName(text, end+1)], "0123456789")
	if !hasConstraint && strings.IndexByte("/>]}(?", text[end]) < 0 {
		return false
	}
	// Flask has a converter before the name, as in /<int:user_id>.
	if getByte(text, start-1) == ':' && isLetter(getByte(text, start-2)) {
		start = findKeyStart(text, start-1)
		return hasFoldedPrefixAt(text, start-len("/<"), "/<")
	}
	for _, prefix := range routeParameterPrefixes {
		if hasFoldedPrefixAt(text, start-len(prefix), prefix) {
			return true
		}
	}
	return false
}

// comparisonOperators select others than the person with the value.
var comparisonOperators = wordSet{"<", "<=", ">", ">=", "!=", "<>", "between", "not"}

// isComparison reports whether one of comparisonOperators lies between the key in [start, end) and valueStart.
func isComparison(text []byte, start, end, valueStart int) bool {
	if text[end] == '=' || text[end] == ':' || hasPrefixAt(text, end, `":`) && valueStart <= end+len(`": `) {
		return false
	}
	// A tag ends in <userId> and in <entry key="user_id">.
	if closing := skipKeyClosing(text, end); getByte(text, closing) == '>' && (findTagStart(text, start) >= 0 || closing > end && getByte(text, findKeyStart(text, start)-2) == '=') {
		return false
	}
	for word := range bytes.FieldsSeq(text[end:valueStart]) {
		if comparisonOperators.contains(bytes.TrimLeft(word, "\"`])")) {
			return true
		}
	}
	return false
}

// skipOperator returns the offset of the value after a key that ends at offset, or -1.
// isLoose is true if only white space or words lie between them.
func (r reader) skipOperator(offset int) (valueStart int, isLoose bool) {
	text := r.text
	if operator := getByte(text, offset); operator == '=' && isAlphanumeric(getByte(text, offset+1)) {
		return offset + 1, false
	}
	if start := skipFraming(text, offset); start >= 0 {
		return start, false
	}
	if following := getByte(text, offset); following == '/' || following == '|' && isAlphanumeric(getByte(text, offset+1)) {
		return offset + 1, true
	}
	isQuoted := hasClass(text, offset, classQuote)
	offset = skipKeyClosing(text, offset)
	start := skipSpace(text, offset)
	// The type of "userId (Long): 7".
	if getByte(text, start) == '(' {
		if end := skipName(text, start+1); getByte(text, end) == ')' && isScalarType(text[start+1:end]) {
			start = skipSpace(text, end+1)
		}
	}
	if first := getByte(text, start); !isAlphanumeric(first) {
		for _, operator := range operators {
			if first == operator[0] && hasPrefixAt(text, start, operator) {
				// Form encoding turns the space of `"user_id": 7` into a plus sign.
				if start += len(operator); isQuoted && operator == ":" && getByte(text, start) == '+' {
					start++
				}
				return skipSpace(text, start), operator == "| " || operator == "│"
			}
		}
	}
	if start == offset {
		return -1, false
	}
	isLoose = true
	for range 2 {
		if end := skipName(text, start); wordOperators.contains(text[start:end]) {
			if hasPrefixAt(text, end, ": ") {
				end++
			}
			start = skipSpace(text, end)
			isLoose = !isOpeningBracket(getByte(text, start))
		}
	}
	return start, isLoose
}

// erlangClosing ends a binary such as <<"user_id">>.
const erlangClosing = `">>`

// skipKeyClosing returns the offset after what closes a key that ends at offset:
// a quote, a bracket, the parentheses of a getter, or the visibility in PHP.
func skipKeyClosing(text []byte, offset int) int {
	if hasPrefixAt(text, offset, "()") || hasPrefixAt(text, offset, "**") {
		return offset + 2
	}
	if hasPrefixAt(text, offset, erlangClosing) {
		return offset + len(erlangClosing)
	}
	if hasClass(text, offset, classQuote) {
		offset++
	}
	// The cast of "(user_id)::text = '7'".
	if hasPrefixAt(text, offset, ")::") {
		offset++
	}
	if getByte(text, offset) == ':' {
		const maxVisibilityBytes = 64
		if getByte(text, offset+1) == ':' {
			if end := skipName(text, offset+2); isScalarType(text[offset+2 : end]) {
				return end
			}
		}
		visibility, _, isClosed := bytes.Cut(text[offset:min(len(text), offset+maxVisibilityBytes)], []byte("]"))
		if isClosed && (bytes.HasSuffix(visibility, []byte(":private")) || bytes.HasSuffix(visibility, []byte(":protected"))) && bytes.IndexByte(visibility, ' ') < 0 {
			offset += len(visibility)
		}
	}
	if getByte(text, offset) == ']' {
		offset++
	}
	return offset
}

// skipDigits returns the offset after at most MaxPatternBytes digits from offset on.
func skipDigits(text []byte, offset int) int {
	for limit := offset + MaxPatternBytes; offset < limit && isDigit(getByte(text, offset)); {
		offset++
	}
	return offset
}

// skipName returns the offset after at most MaxPatternBytes of an unquoted key or a type name from offset on.
func skipName(text []byte, offset int) int {
	for limit := offset + MaxPatternBytes; offset < limit && (isKeyByte(getByte(text, offset)) || getByte(text, offset) == '$'); {
		offset++
	}
	return offset
}

func isOpeningBracket(character byte) bool {
	return character == '(' || character == '[' || character == '{'
}

func isClosingBracket(character byte) bool {
	return character == ')' || character == ']' || character == '}'
}

// skipQuoted returns the offset after the string that starts at offset, or -1 if it does not close within MaxTextValueBytes.
func (r reader) skipQuoted(offset int) int {
	end := findClosingQuote(r.layer, offset, MaxTextValueBytes)
	if end < 0 {
		r.consumeLookahead(min(len(r.text)-offset, MaxTextValueBytes))
		return -1
	}
	r.consumeLookahead(end - offset)
	return end + 1
}

// skipString returns the offset after the string of any length that starts at
// offset, or after that byte if none does. The apostrophe of O'Brien starts none, unlike that of N'Oslo'.
func (r reader) skipString(offset int) int {
	if !hasClass(r.text, offset, classQuote) {
		return offset + 1
	}
	hasPrefix := isAlphanumeric(getByte(r.text, offset-1))
	if hasPrefix && (r.text[offset] != '\'' || !followsStringPrefix(r.text, offset)) {
		return offset + 1
	}
	end := findClosingQuote(r.layer, offset, max(r.lookahead.getRemainingBytes(), 0))
	if end < 0 {
		r.consumeLookahead(len(r.text) - offset)
		return offset + 1
	}
	if r.consumeLookahead(end - offset); hasPrefix && isAlphanumeric(getByte(r.text, end+1)) {
		return offset + 1
	}
	return end + 1
}

// opensGroup reports whether a bracket opens at offset. "<" does so in #<Trip id: 7> and <Trip 7>, unlike in a comparison.
func opensGroup(text []byte, offset int) bool {
	return isOpeningBracket(getByte(text, offset)) || getByte(text, offset) == '<' && isLetter(getByte(text, offset+1))
}

// closesGroup reports whether the byte at offset ends a group that opening started.
func closesGroup(text []byte, offset int, opening byte) bool {
	return isClosingBracket(text[offset]) || opening == '<' && text[offset] == '>' && strings.IndexByte("=-", text[offset-1]) < 0
}

// skipClosing returns the offset after the bracket at offset, unless that closes a group around an unclosed "<".
func skipClosing(text []byte, offset int, opening byte) int {
	if opening == '<' && text[offset] != '>' {
		return offset
	}
	return offset + 1
}

// skipGroupRest returns the offset after the bracket that closes the group which
// opening started and offset is in, or the end of the text.
func (r reader) skipGroupRest(offset int, opening byte) int {
	text := r.text
	if r.depth++; r.depth > maxJSONDepth {
		return len(text)
	}
	for offset < len(text) && r.consumeLookahead(1) {
		switch {
		case characterClasses[text[offset]]&classDelimiter == 0:
			offset++
		case closesGroup(text, offset, opening):
			return skipClosing(text, offset, opening)
		case opensGroup(text, offset):
			offset = r.skipGroup(offset)
		default:
			offset = r.skipString(offset)
		}
	}
	return len(text)
}

// skipGroup returns the offset after the group whose opening bracket is at offset.
func (r reader) skipGroup(offset int) int { return r.skipGroupRest(offset+1, r.text[offset]) }

// symbolLabel starts the name of a field in Node.js, as in `[Symbol(eq)]: 7`.
const symbolLabel = "[Symbol("

// findLabel returns the name of the field that starts at offset, as in `name=`, `"name":`,
// `:name =>` and `[0] =>`, and the offset of its value. valueStart is -1 if no field starts there.
func findLabel(text []byte, offset int) (name []byte, valueStart int) {
	if hasPrefixAt(text, offset, symbolLabel) {
		if end := skipName(text, offset+len(symbolLabel)); hasPrefixAt(text, end, ")]: ") {
			return text[offset+len(symbolLabel) : end], end + len(")]: ")
		}
	}
	isBracketed := getByte(text, offset) == '['
	if isBracketed || getByte(text, offset) == ':' || getByte(text, offset) == '@' {
		offset++
	}
	isQuoted := hasClass(text, offset, classQuote)
	if isQuoted {
		offset++
	}
	end := skipName(text, offset)
	if end == offset || isQuoted != hasClass(text, end, classQuote) {
		return nil, -1
	}
	if name, offset = text[offset:end], end; isQuoted {
		offset++
	}
	if isBracketed != (getByte(text, offset) == ']') {
		return nil, -1
	}
	if isBracketed {
		offset++
	}
	switch offset = skipSpace(text, offset); {
	case hasPrefixAt(text, offset, "=>"):
		return name, skipSpace(text, offset+2)
	case hasPrefixAt(text, offset, "::"), hasPrefixAt(text, offset, "=="):
	case getByte(text, offset) == ':' || getByte(text, offset) == '=':
		return name, skipSpace(text, offset+1)
	}
	return nil, -1
}
