package subject

import (
	"bytes"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

// This file recognizes values that describe the value of a subject key: flags, aggregates and status codes.

var (
	// predicateWords make a key a flag, as in has_user_id. optionWords also precede an ID, as in missing_user_id.
	predicateWords = []string{"has", "have", "had", "is"}
	optionWords    = []string{"missing", "no", "without", "valid", "invalid", "use", "uses", "include", "includes", "contains", "require", "requires", "needs", "show", "hide", "sort", "projection"}
	// prepositions relate a predicate to a person, as in is_owned_by_user_id.
	prepositions = []string{"by", "for", "from", "of", "to", "with", "as"}
	// aggregateWords directly precede the key of a count or a bound, as in distinct_user_id.
	aggregateWords = wordSet{"count", "distinct", "num", "len", "length", "min", "max"}
	// flagValues lacks 0, true and false, which are placeholders under any key.
	flagValues = wordSet{"1", "yes", "no", "y", "n", "t", "f", "on", "off"}
	// grpcStatusNames is indexed by the status code.
	grpcStatusNames = strings.Fields(`OK CANCELLED UNKNOWN INVALID_ARGUMENT DEADLINE_EXCEEDED NOT_FOUND ALREADY_EXISTS PERMISSION_DENIED
		RESOURCE_EXHAUSTED FAILED_PRECONDITION ABORTED OUT_OF_RANGE UNIMPLEMENTED INTERNAL UNAVAILABLE DATA_LOSS UNAUTHENTICATED`)
)

// rankPrefixedValue returns the best rank of value under a key in which keyPrefix precedes the subject key.
func rankPrefixedValue(keyPrefix, value []byte) rank {
	if len(keyPrefix) == 0 {
		return rankAttribute
	}
	if isNumber(value) && aggregateWords.containsLastWord(bytes.TrimRight(keyPrefix, "._-")) {
		return rankRecordOnly
	}
	if isIndex(value) && isFunctionName(keyPrefix) {
		return rankUncounted
	}
	if !flagValues.contains(value) {
		return rankAttribute
	}
	words := splitKeyPrefix(keyPrefix)
	hasAnyOf := func(candidates []string) bool {
		return slices.ContainsFunc(words, func(word string) bool { return slices.Contains(candidates, word) })
	}
	switch {
	case slices.Contains(prepositions, words[len(words)-1]):
	case hasAnyOf(predicateWords):
		return rankRecordOnly
	case hasAnyOf(optionWords):
		return rankUncounted
	}
	return rankAttribute
}

// startsWithStatus reports whether text starts with a status code of HTTP or gRPC and the name of that code, as in "404 Not Found".
func startsWithStatus(text []byte) bool {
	const maxSeparatorBytes = len(" - ")
	end := skipDigits(text, 0)
	if !isIndex(text[:end]) || getByte(text, end) != ' ' && getByte(text, end) != ':' {
		return false
	}
	code, _ := strconv.Atoi(string(text[:end])) // isIndex has checked the digits.
	for limit := end + maxSeparatorBytes; end < limit && strings.IndexByte(" :-(", getByte(text, end)) >= 0; {
		end++
	}
	// In lower case, the name of a gRPC code is more likely a sentence about a rider with a short ID.
	if code < len(grpcStatusNames) {
		return hasPrefixAt(text, end, grpcStatusNames[code]) && skipPhrase(text, end, grpcStatusNames[code]) >= 0
	}
	if code < http.StatusBadRequest {
		// In "201 created a trip" the name is the verb of a sentence.
		end = skipPhrase(text, end, http.StatusText(code))
		return end >= 0 && (code == http.StatusOK || getByte(text, end) != ' ' || !isLetter(getByte(text, end+1)))
	}
	// Python's requests puts the class of the code before its name.
	class := "Client Error"
	if code >= http.StatusInternalServerError {
		class = "Server Error"
	}
	return skipPhrase(text, end, http.StatusText(code)) >= 0 || skipPhrase(text, end, class) >= 0
}

// skipPhrase returns the offset after the words of phrase at offset, in any case and joined by a
// space, an underscore or nothing. It returns -1 if they are absent, or start a longer word or a field.
func skipPhrase(text []byte, offset int, phrase string) int {
	for _, expected := range []byte(phrase) {
		switch actual := getByte(text, offset); {
		case toLower(actual) == toLower(expected), expected == ' ' && actual == '_':
			offset++
		case expected != ' ':
			return -1
		}
	}
	if phrase == "" || hasClass(text, offset, classWord) || getByte(text, offset) == '=' {
		return -1
	}
	return offset
}
