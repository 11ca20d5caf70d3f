package subject

import "bytes"

// This file holds the words that stand where an ID can, and are the same for everyone. They still match,
// but are no other person in the trace of an erased one. TraceMatcherVersion brought them.

// isFixedValue reports whether value, under the key of source, is one of routeWords, which a router passes as the parameter of /users/:userId.
func (s *scanner) isFixedValue(source *pattern, value []byte) bool {
	const maxWordBytes = 16
	return len(value) <= maxWordBytes && isLetter(value[len(value)-1]) && source.hasNumbers && s.version >= TraceMatcherVersion && routeWords.contains(bytes.TrimPrefix(value, []byte("@")))
}

// rankMarkedValue returns the best rank of the value at start, which the marker r.source has found. A numbered word is a fixed element
// of a path, as in /riders/oauth2, or the name of a field, as in rider_e164=7. A value pattern decides instead, if there is one.
func (r reader) rankMarkedValue(start int) rank {
	if r.version < TraceMatcherVersion || r.source.valuePattern != nil {
		return r.rank
	}
	end := skipName(r.text, start)
	value := r.text[start:end]
	if hasClass(r.text, end, classQuote) {
		end++
	}
	isField := r.source.markerKind == MarkerPrefix && (r.isInKey || getByte(r.text, end) == '=' || getByte(r.text, end) == ':')
	if isField && hasOnlyNumberedWords(value) || r.source.markerKind == MarkerAfter && getByte(r.text, start-1) == '/' && len(value) > 0 && mayBeFieldName(value) {
		return rankUncounted
	}
	return r.rank
}

// hasOnlyNumberedWords reports whether each part of name is a word with at most a short number at one end, as in rider_e164 and rider_2fa.
func hasOnlyNumberedWords(name []byte) bool {
	for part := range bytes.FieldsFuncSeq(name, isPunctuation) {
		word := bytes.TrimRight(part, "0123456789")
		if len(word) == len(part) && isDigit(word[0]) {
			word = word[1:]
		}
		if len(word) == 0 || hasDigit(word) || len(part)-len(word) > maxIndexDigitCount {
			return false
		}
	}
	return true
}
