package subject

import "bytes"

// maxFormBytesFactor limits the form values of all layers of a text to this multiple of its length, which keeps the time linear.
const maxFormBytesFactor = 4

// appendFormValues appends a copy, with a space for each plus sign, of each value of a query string or a form in l that has one.
// Such a value can be a text of its own, as in ?q=user_id%3A7+AND+status%3Aopen.
func appendFormValues(values [][]byte, l *layer, remainingBytes *int) [][]byte {
	text := l.text
	if bytes.IndexByte(text, '+') < 0 {
		return values
	}
	for offset := 0; offset < len(text); offset++ {
		distance := bytes.IndexByte(text[offset:], '=')
		if distance < 0 {
			break
		}
		if offset += distance; !startsFormField(text, offset) {
			continue
		}
		start, separatorDepth, hasSpace := offset+1, l.getDepth(offset), false
		for offset = start; offset < len(text) && !hasClass(text, offset, classSpace) && text[offset] != '&' && text[offset] != '"' && text[offset] != '#'; offset++ {
			// A plus sign that was escaped within the value is no space.
			hasSpace = hasSpace || text[offset] == '+' && l.getDepth(offset) <= separatorDepth
		}
		value := text[start:offset]
		if !hasSpace || len(value) > *remainingBytes || !isFormEncoded(value) {
			continue
		}
		value = bytes.Clone(value)
		for index, character := range value {
			if character == '+' && l.getDepth(start+index) <= separatorDepth {
				value[index] = ' '
			}
		}
		values, *remainingBytes = append(values, value), *remainingBytes-len(value)
	}
	return values
}

// isFormEncoded reports whether the plus signs of value are spaces. They are not beside a percent escape for a space, or if each can
// be the tag of a literal address, as in ada+1@example.com. A backslash leaves the decision to a later layer.
func isFormEncoded(value []byte) bool {
	return bytes.IndexByte(value, '\\') < 0 && !bytes.Contains(value, []byte("%20")) && !bytes.Contains(value, []byte("%2520")) &&
		bytes.Count(value, []byte("+")) > bytes.Count(value, []byte("@"))
}

// startsFormField reports whether the name before the "=" at offset starts a text, a word or a parameter.
func startsFormField(text []byte, offset int) bool {
	start := offset
	for start > offset-MaxPatternBytes && (isKeyByte(getByte(text, start-1)) || start > 0 && bytes.IndexByte([]byte("%[]$"), text[start-1]) >= 0) {
		start--
	}
	previous := getByte(text, start-1)
	return start < offset && (start == 0 || previous == '?' || previous == '&' || hasClass(text, start-1, classSpace|classQuote))
}
