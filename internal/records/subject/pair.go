package subject

import "bytes"

// maxPairFieldCount is how many fields after the key of a pair may hold its value.
const maxPairFieldCount = 4

var (
	// keyLabels end the name of the field that holds the key of a pair.
	keyLabels = wordSet{"key", "k", "name", "field", "column", "attribute", "property", "header", "param", "parameter", "path", "type", "first", "item1"}
	// pairValueLabels are names of the field that holds the value of a pair, besides valueLabels and scalarTypes.
	pairValueLabels = wordSet{"v", "content", "second", "item2"}
)

func isPairValueLabel(name []byte) bool {
	return valueLabels.containsLastWord(name) || pairValueLabels.contains(name) || len(name) > 1 && isScalarType(name)
}

// readLabeledPair reads the value for a key in [start, end) that is itself a value or a tag, as in
// {"key": "user.id", "value": 7}, <name>user_id</name><value>7</value> and <user_id type="int">7.
// It reports whether it found one.
func (r reader) readLabeledPair(start, end int) (isFound bool) {
	text, labelEnd := r.text, findKeyStart(r.text, start)
	isTag := findTagStart(text, start) >= 0
	// A JSON Pointer starts with a slash.
	if getByte(text, labelEnd-1) == '/' && hasClass(text, labelEnd-2, classQuote) {
		labelEnd--
	}
	if hasClass(text, labelEnd-1, classQuote) && hasClass(text, end, classQuote) {
		labelEnd, end = labelEnd-1, end+1
	}
	const maxOperatorBytes = 8
	before := text[max(labelEnd-maxOperatorBytes, 0):labelEnd]
	operator := before[len(bytes.TrimRight(before, " :=>\"'")):]
	labelEnd -= len(operator)
	if !isTag && (!bytes.ContainsAny(operator, ":=>") || !keyLabels.containsLastWord(text[findKeyStart(text, labelEnd):labelEnd])) {
		return false
	}
	if hasPrefixAt(text, end, "</") {
		return r.readNextElement(skipName(text, end+2) + 1)
	}
	if getByte(text, skipSpace(text, end)) == '}' {
		return r.readPrecedingValue(findKeyStart(text, labelEnd))
	}
	for range maxPairFieldCount {
		offset := skipSpace(text, end)
		if getByte(text, offset) == '>' {
			r.readValue(skipSpace(text, offset+1))
			return true
		}
		if separator := getByte(text, offset); separator == ',' || separator == '&' || separator == ';' {
			offset = skipSpace(text, offset+1)
		}
		if prefixEnd := skipName(text, offset); isTag && getByte(text, prefixEnd) == ':' && isLetter(getByte(text, prefixEnd+1)) {
			offset = prefixEnd + 1 // The namespace of xsi:type.
		}
		switch name, valueStart := findLabel(text, offset); {
		case hasPrefixAt(text, offset, "value {"):
			r.readGroup(offset+len("value "), false)
			return true
		case valueStart < 0 || bytes.EqualFold(name, text[findKeyStart(text, labelEnd):labelEnd]) || !r.consumeLookahead(valueStart-end):
			return isFound
		case isPairValueLabel(name):
			// Go prints an empty field as "String: ", so the next field may follow.
			if _, nextValueStart := findLabel(text, valueStart); nextValueStart >= 0 && isUpper(text[valueStart]) && text[valueStart-1] == ' ' {
				end = valueStart
			} else {
				end, isFound = r.readValue(valueStart), true
			}
		default:
			end = r.skipValue(valueStart)
		}
	}
	return isFound
}

// readPrecedingValue reads the value of {"value": 7, "key": "user.id"}, whose second label starts at labelStart.
func (r reader) readPrecedingValue(labelStart int) (isFound bool) {
	windowStart := max(labelStart-MaxPatternBytes, 0)
	opening := bytes.LastIndexByte(r.text[windowStart:labelStart], '{')
	name, valueStart := findLabel(r.text, skipSpace(r.text, windowStart+opening+1))
	if opening < 0 || valueStart < 0 || !isPairValueLabel(name) {
		return false
	}
	if end := r.skipValue(valueStart); end > labelStart || len(bytes.Trim(r.text[end:labelStart], ", \n\"'")) > 0 {
		return false
	}
	r.readValue(valueStart)
	return true
}

// readNextElement reads the content of the XML elements such as <value><int> that open after offset.
func (r reader) readNextElement(offset int) (isFound bool) {
	text := r.text
	for range maxPairFieldCount {
		offset = skipSpace(text, offset)
		end := skipName(text, offset+1)
		if getByte(text, offset) != '<' || getByte(text, end) != '>' || !isPairValueLabel(text[offset+1:end]) {
			break
		}
		offset, isFound = end+1, true
	}
	if isFound {
		r.readValue(offset)
	}
	return isFound
}

// readTuple reads the value for a key in [start, end) that is an element of a list: a column
// of SQL, or the first half of a pair such as ('user_id', 7). It reports whether it found one.
func (r reader) readTuple(start, end int) bool {
	text := r.text
	start = findKeyStart(text, start)
	isQuoted := hasClass(text, start-1, classQuote) && hasClass(text, end, classQuote) || getByte(text, start-1) == '[' && text[end] == ']'
	if isQuoted {
		if start, end = start-1, end+1; hasPrefixAt(text, end-1, erlangClosing) {
			end += len(erlangClosing) - 1
		}
	}
	end = skipSpace(text, end)
	if following := getByte(text, end); following != ',' && following != ')' && following != ']' {
		return false
	}
	if r.readColumn(start, end) || isQuoted && r.readArrayColumn(start, end) {
		return true
	}
	valueStart := skipSpace(text, end+1)
	if _, fieldValueStart := findLabel(text, valueStart); text[end] != ',' || fieldValueStart >= 0 || valueStart >= len(text) {
		return false
	}
	// The triple ("user_id", "=", 7) of a query builder.
	if operatorEnd := valueStart + len(`"=",`); isQuoted && hasClass(text, valueStart, classQuote) && getByte(text, valueStart+1) == '=' && getByte(text, operatorEnd-1) == ',' {
		valueStart = skipSpace(text, operatorEnd)
	}
	// In "missing user_id, 7 retries left" the comma is not that of a pair.
	if valueEnd := r.skipValue(valueStart); !isQuoted && !isClosingBracket(getByte(text, valueEnd)) && (measureIndentation(text, start) < 0 || !isLineEnd(text, valueEnd)) {
		return false
	}
	if before := bytes.TrimSuffix(text[:start], []byte(":")); !isQuoted && measureIndentation(text, start) < 0 && !isOpeningBracket(getByte(before, len(before)-1)) {
		return false
	}
	if r.readWrapped(valueStart) < 0 {
		r.isLoose = true
		r.readScalar(valueStart)
	}
	return true
}

func isLineEnd(text []byte, offset int) bool {
	return offset >= len(text) || text[offset] == '\n' || text[offset] == '\r'
}
