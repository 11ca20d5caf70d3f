package subject

import "bytes"

// maxJSONDepth is the deepest object in a text whose dotted paths are matched.
const maxJSONDepth = 64

// scanJSONPaths finds dotted paths in nested JSON objects, such as
// {"user": {"id": 7}}. It tolerates surrounding text and truncation. Unlike
// readObject it needs no lookahead, so it is exact for objects of any size.
func (s *scanner) scanJSONPaths(l *layer) {
	text := l.text
	offset := bytes.IndexByte(text, '{')
	if offset < 0 || bytes.IndexByte(text[offset+1:], '{') < 0 {
		return
	}
	// s.path[base:] has the current key of each open object, up to maxJSONDepth.
	base, depth := len(s.path), 0
	for ; offset < len(text) && s.remainingProbes >= 0; offset++ {
		switch character := text[offset]; {
		case character == '{' && (depth > 0 || startsObject(l, offset)):
			if depth++; depth <= maxJSONDepth {
				s.path = append(s.path, nil)
			}
		case character == '}' && depth > 0:
			depth--
			s.path = s.path[:base+min(depth, maxJSONDepth)]
			// If the parent object is truncated, the objects of the next log entry do not belong to its key.
			if next := getByte(text, skipClass(text, offset+1, classSpace)); depth > 0 && depth <= maxJSONDepth && next != ',' && next != '{' && !isClosingBracket(next) {
				s.path[len(s.path)-1] = nil
			}
		case character == '"' && depth > 0:
			end, valueStart := readJSONString(l, offset)
			if valueStart >= 0 && depth <= maxJSONDepth {
				key, last := text[offset+1:end], len(s.path)-1
				s.path[last] = key
				s.forEachPathSpelling(s.path[base:last], key, func(spelling *pattern) {
					if s.isSelected(spelling) {
						s.startReader(l, spelling).readSeparatedValue(valueStart, valueStart, false)
					}
				})
			}
			offset = end
		}
	}
	s.path = s.path[:base]
}

// startsObject reports whether a key and a colon follow the brace at offset.
func startsObject(l *layer, offset int) bool {
	start := skipClass(l.text, offset+1, classSpace)
	if !hasPrefixAt(l.text, start, `"`) {
		return false
	}
	_, valueStart := readJSONString(l, start)
	return valueStart >= 0
}

// readJSONString returns the offset of the quote that closes the one at start,
// or of the end of the text. valueStart is -1 unless the string is a key.
func readJSONString(l *layer, start int) (end, valueStart int) {
	if end = findClosingQuote(l, start, len(l.text)); end < 0 {
		return len(l.text), -1
	}
	if colon := skipClass(l.text, end+1, classSpace); hasPrefixAt(l.text, colon, ":") {
		return end, skipClass(l.text, colon+1, classSpace)
	}
	return end, -1
}
