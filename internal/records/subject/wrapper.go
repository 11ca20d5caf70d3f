package subject

import (
	"bytes"
	"slices"
	"strings"
)

// maxWrapperDepth is the most wrappers and objects between a key and its value.
const maxWrapperDepth = 12

var (
	// scalarTypes name the type of an ID, without a width such as 64.
	scalarTypes = wordSet{
		"int", "uint", "integer", "long", "bigint", "i", "u", "float", "double", "decimal", "number", "numeric",
		"str", "string", "text", "varchar", "uuid", "guid",
	}
	// prefixWrappers precede a value after a space, as in "Some 7".
	prefixWrappers = wordSet{"some", "just", "new"}
	// listTypes end the name of a wrapper whose arguments are all values.
	listTypes = wordSet{"list", "set", "seq", "array", "vector", "tuple", "of", "frozenset", "deque", "any", "values"}
	// sizedContainers end a type that is followed by its length in parentheses.
	sizedContainers = wordSet{"array", "map", "set"}
	// valueLabels end the name of a field that holds the value of the object around it.
	valueLabels = wordSet{"value", "values", "val"}
	// byteLabels name the bytes of a Buffer of Node.js and of a pgtype.UUID.
	byteLabels = wordSet{"data", "buffer", "bytes"}
	// shortValueLabels are the whole name of such a field in MongoDB, DynamoDB, Prisma, Elasticsearch and audit logs.
	shortValueLabels = wordSet{"v", "s", "n", "ss", "ns", "id", "eq", "in", "equals", "old", "new", "query", "oid", "numberlong", "numberint", "numberdecimal"}
)

func isScalarType(name []byte) bool {
	return scalarTypes.contains(bytes.TrimRight(name[bytes.LastIndexByte(name, '.')+1:], "0123456789"))
}

// isValueLabel reports whether a field with name holds the value of the object around it. An array index does.
func isValueLabel(name []byte) bool {
	name = bytes.TrimLeft(name, "$_")
	return valueLabels.containsLastWord(name) || shortValueLabels.contains(name) || isScalarType(name) || isIndex(name)
}

func isIndex(name []byte) bool { return len(name) <= maxIndexDigitCount && isNumber(name) }

func isNumber(value []byte) bool { return len(value) > 0 && skipDigits(value, 0) == len(value) }

func hasDigit(value []byte) bool { return slices.ContainsFunc(value, isDigit) }

// readValue reads the scalar or wrapped value at start, and returns the offset after it.
func (r reader) readValue(start int) int {
	if end := r.readWrapped(start); end >= 0 {
		return end
	}
	return r.readScalar(start)
}

// readScalar reads the value at start, and returns the offset after it. No reading passes a comma or a bracket.
func (r reader) readScalar(start int) int {
	if hasClass(r.text, start, classQuote) {
		return max(r.probeElement(start), start+1)
	}
	if end := r.skipListedPlaceholder(start); end >= 0 {
		return end
	}
	limit := start
	for spaceCount := 0; spaceCount < maxReadingCount; spaceCount++ {
		if limit = r.skipScalar(limit); getByte(r.text, limit) != ' ' || isDigit(getByte(r.text, start)) {
			break
		}
		limit++
	}
	if limit > start {
		r.probeUnquoted(r.text[:limit], start, start)
	}
	return r.skipScalar(start)
}

// skipScalar returns the offset of the first space, quote, bracket, comma, semicolon or ampersand from start on.
func (r reader) skipScalar(start int) int {
	end := start
	for end < len(r.text) && end-start <= MaxTextValueBytes && (!hasClass(r.text, end, classDelimiter) || strings.IndexByte(":/?#|", r.text[end]) >= 0) {
		end++
	}
	r.consumeLookahead(end - start)
	return end
}

// readWrapped reads the values in the wrapper, list or SQL placeholder at start. It
// returns the offset after that, or -1 if a plain value or nothing starts there.
func (r reader) readWrapped(start int) int {
	text := r.text
	if r.depth++; start >= len(text) || isDigit(text[start]) || r.depth > maxWrapperDepth || !r.consumeLookahead(1) {
		return -1
	}
	if valueStart := skipValuePrefix(text, start); valueStart >= 0 {
		return r.readValue(valueStart)
	}
	if valueStart, valueRank := skipFilterOperator(text, start); valueStart >= 0 {
		r.rank = max(r.rank, valueRank)
		r.probe(r.source, text[start:r.skipScalar(start)], rankRecordOnly)
		return r.readValue(skipSpace(text, valueStart))
	}
	first, second := text[start], getByte(text, start+1)
	switch {
	case hasClass(text, start, classQuote):
		// A string that holds a list or a wrapper, such as '{7,8}' in PostgreSQL.
		if end := r.skipQuoted(start); end > start+2 && isClosingBracket(text[end-2]) && r.readWrapped(start+1) >= 0 {
			r.probe(r.source, text[start+1:end-1], rankRecordOnly)
			return end
		}
		return -1
	case first == '-' && second == ' ':
		return r.readSequence(start)
	case hasPrefixAt(text, start, "<![CDATA["):
		return r.readGroup(start+len("<![CDATA"), false)
	case hasPrefixAt(text, start, "<<"):
		if end := r.readByteArray(start + 1); end >= 0 {
			return end
		}
		return r.readValue(start + 2)
	case strings.IndexByte("#&*@", first) >= 0 && (isDigit(second) || isOpeningBracket(second) || second == '"') && !hasPrefixAt(text, start, "#0"):
		return r.readValue(start + 1)
	case first == '(':
		if valueStart := r.skipCast(start); valueStart >= 0 {
			return r.readValue(valueStart)
		}
		if end := r.skipSubquery(start); end >= 0 {
			return end
		}
	}
	if end := r.readPlaceholder(start); end >= 0 {
		return end
	}
	end := r.skipTypeName(start)
	if end == start && (isOpeningBracket(first) || first == '<' && second != '/') {
		return r.readGroup(start, true)
	}
	if end == start || r.isLoose {
		return -1
	}
	return r.readTyped(text[start:end], end)
}

// readTyped reads the value after the type name that ends at offset, or returns -1.
func (r reader) readTyped(name []byte, offset int) int {
	const maxStringPrefixBytes = 2
	text := r.text
	// Unlike a wrapper such as Optional, a function, an array or a type of SQL may have any argument.
	if isLower(getByte(name, bytes.LastIndexByte(name, '.')+1)) && getByte(text, offset) != '{' && hasClass(text, offset, classOpeningBracket) || isScalarType(name) && getByte(text, offset) == '(' {
		r.syntax = SyntaxArgument
	}
	switch following, next := getByte(text, offset), skipSpace(text, offset); {
	case hasClass(text, offset, classQuote):
		// The prefix of b'7' and N'7'. A value of that length may also end the string around the key.
		if len(name) <= maxStringPrefixBytes && isAlphanumeric(getByte(text, offset+1)) {
			return r.readScalar(offset)
		}
	case following == '(':
		if valueStart := skipLength(text, offset); valueStart > offset {
			return r.readValue(valueStart)
		}
		return r.readGroup(offset, listTypes.containsLastWord(name))
	case isOpeningBracket(following):
		return r.readGroup(offset, true)
	case next == offset:
	case isOpeningBracket(getByte(text, next)) && listTypes.contains(name), getByte(text, next) == '{' && next == offset+1 && isUpper(name[0]):
		return r.readGroup(next, true)
	case isScalarType(name) && hasPrefixAt(text, offset, " = "):
		return r.readValue(offset + len(" = "))
	case next == offset+1 && (prefixWrappers.contains(name) && (name[0] != 'n' || isUpper(getByte(text, next))) || len(name) > 1 && isScalarType(bytes.TrimLeft(name, "!"))):
		return r.readValue(next)
	}
	return -1
}

// skipLength returns the offset of the value after the parentheses of `string(8) "` or `Map(2) {` at offset, or offset.
func skipLength(text []byte, offset int) int {
	if end := skipDigits(text, offset+1); (hasPrefixAt(text, end, `) "`) && hasFoldedPrefixAt(text, offset-len("string"), "string")) ||
		(hasPrefixAt(text, end, ") {") && sizedContainers.containsLastWord(text[:offset])) {
		return end + len(") ")
	}
	return offset
}

// skipCast returns the offset of the value after "(int)", "(*main.User)", "(len=8)" or an address at offset, or -1.
func (r reader) skipCast(offset int) int {
	text := r.text
	content, _, isClosed := bytes.Cut(text[offset+1:min(len(text), offset+MaxPatternBytes)], []byte(")"))
	if !isClosed || len(content) == 0 {
		return -1
	}
	end := offset + len(content) + 2
	isQualifiedType := isLower(content[0]) && skipName(content, 0) == len(content) && isUpper(getByte(content, bytes.IndexByte(content, '.')+1))
	isCast := isScalarType(content) || isQualifiedType || content[0] == '*' || hasPrefixAt(content, 0, "[]") || hasPrefixAt(content, 0, "len=") || hasPrefixAt(content, 0, "map[") ||
		hasPrefixAt(content, 0, "0x") && getByte(text, end) == '('
	if !isCast {
		return -1
	}
	return skipSpace(text, end)
}

// skipTypeName returns the offset after a type such as Optional, sql.NullInt64, Some<Id>,
// []string or map[string]interface {} at offset, or offset.
func (r reader) skipTypeName(offset int) int {
	text, end := r.text, offset
	for end < offset+2 && getByte(text, end) != 0 && strings.IndexByte("&*%~!\\", text[end]) >= 0 {
		end++
	}
	if digitsEnd := skipDigits(text, end+1); getByte(text, end) == '[' && getByte(text, digitsEnd) == ']' {
		if end = digitsEnd + 1; getByte(text, end) == '*' {
			end++
		}
	}
	if hasPrefixAt(text, end, "map[string]") {
		end += len("map[string]")
	}
	if hasPrefixAt(text, end, "interface {}") {
		return end + len("interface {}")
	}
	if !isLetter(getByte(text, end)) {
		return offset
	}
	for end = skipName(text, end); end < offset+MaxPatternBytes; {
		switch {
		case hasPrefixAt(text, end, "::") && isLetter(getByte(text, end+2)):
			end = skipName(text, end+2)
		case getByte(text, end) == '\\' && isUpper(getByte(text, end+1)):
			end = skipName(text, end+1)
		case getByte(text, end) == '<' && getByte(text, skipName(text, end+1)) == '>':
			return skipName(text, end+1) + 1
		default:
			return end
		}
	}
	return end
}

// readGroup reads the values in the brackets that open at start, and returns the offset
// after them. Unless isList is set, only the first element may lack a label.
func (r reader) readGroup(start int, isList bool) int {
	if end := r.readByteArray(start); end >= 0 {
		return end
	}
	text, opening := r.text, r.text[start]
	offset := skipSpace(text, start+1)
	r.isLoose = false
	var long splitInteger
	for isFirst := true; offset < len(text) && !closesGroup(text, offset, opening) && r.consumeLookahead(1); isFirst = false {
		end := offset
		switch name, valueStart := findLabel(text, offset); {
		case valueStart >= 0 && isValueLabel(name):
			end, isList = r.readValue(valueStart), false
		case valueStart >= 0:
			end, isList = r.skipValue(valueStart), false
			if long.addField(name, text[valueStart:end]) {
				r.probeSplitInteger(r.source, long, r.rank)
			} else if byteLabels.contains(name) {
				r.readByteArray(valueStart)
			}
		case isFirst || isList:
			end = r.readValue(offset)
			// What follows a word without a digit is a sentence or a subquery.
			if next := skipSpace(text, end); next > end && isAlphanumeric(getByte(text, next)) && skipName(text, offset) == end && !hasDigit(text[offset:end]) ||
				hasFoldedPrefixAt(text, offset, "select ") {
				return r.skipGroupRest(end, opening)
			}
		}
		if hasPrefixAt(text, end, "::") {
			end = skipName(text, end+2)
		}
		if offset = skipSpace(text, end); getByte(text, offset) == ',' {
			offset = skipSpace(text, offset+1)
		} else if offset == end {
			break
		}
	}
	return r.skipGroupRest(offset, opening)
}

// skipValue returns the offset after the scalar or wrapped value at start.
func (r reader) skipValue(start int) int {
	if hasClass(r.text, start, classQuote) {
		return r.skipString(start)
	}
	if hasPrefixAt(r.text, start, `<<"`) {
		return min(r.skipString(start+len("<<"))+len(">>"), len(r.text))
	}
	end := r.skipScalar(start)
	if opensGroup(r.text, end) {
		return r.skipGroup(end)
	}
	return end
}

// readSequence reads the items of a YAML list whose first dash is at offset, and returns the offset after the last.
func (r reader) readSequence(offset int) (end int) {
	column := measureIndentation(r.text, offset)
	for {
		if end = offset + 2; !startsField(r.text, end) {
			end = r.readValue(end)
		}
		offset = skipSpace(r.text, end)
		if column < 0 || !hasPrefixAt(r.text, offset, "- ") || measureIndentation(r.text, offset) != column || !r.consumeLookahead(1+column) {
			return end
		}
	}
}

func startsField(text []byte, offset int) bool {
	_, valueStart := findLabel(text, offset)
	return valueStart >= 0 && hasClass(text, valueStart-1, classSpace)
}

// measureIndentation returns the number of spaces between the start of a line and offset, or -1 if anything else is there.
func measureIndentation(text []byte, offset int) int {
	start := offset
	for getByte(text, start-1) == ' ' {
		start--
	}
	if start > 0 && text[start-1] != '\n' {
		return -1
	}
	return offset - start
}
