package subject

import "bytes"

// readRejectedInput reads the value that a validation error of pydantic reports for the key that ends at end:
// `'loc': ('user_id',), 'msg': '...', 'input': 7`, or a next line such as `  ... [type=a, input_value=7, input_type=int]`.
func (r reader) readRejectedInput(end int) {
	valueStart := -1
	if hasPrefixAt(r.text, end, "\n  ") {
		valueStart = r.findInputInLine(end + 1)
	} else if hasClass(r.text, end, classQuote) {
		valueStart = r.findInputAfterPath(end + 1)
	}
	// The input of a missing field is the object around it.
	if valueStart >= 0 && valueStart < len(r.text) && !isOpeningBracket(r.text[valueStart]) {
		// A rejected value may be any word, whether or not it is quoted.
		r.syntax = SyntaxUnquoted
		r.probeElement(valueStart)
	}
}

func (r reader) findInputInLine(offset int) (valueStart int) {
	const label, maxMessageBytes = ", input_value=", 256
	line, _, _ := bytes.Cut(r.text[offset:min(len(r.text), offset+maxMessageBytes)], []byte("\n"))
	if distance := bytes.Index(line, []byte(label)); r.consumeLookahead(len(line)) && distance >= 0 {
		return offset + distance + len(label)
	}
	return -1
}

func (r reader) findInputAfterPath(offset int) (valueStart int) {
	if getByte(r.text, offset) == ',' {
		offset++
	}
	if !isClosingBracket(getByte(r.text, offset)) || getByte(r.text, offset+1) != ',' {
		return -1
	}
	name, valueStart := findLabel(r.text, skipSpace(r.text, offset+2))
	if string(name) != "msg" {
		return -1
	}
	if offset = r.skipString(valueStart); getByte(r.text, offset) != ',' {
		return -1
	}
	if name, valueStart = findLabel(r.text, skipSpace(r.text, offset+1)); string(name) != "input" {
		return -1
	}
	return valueStart
}
