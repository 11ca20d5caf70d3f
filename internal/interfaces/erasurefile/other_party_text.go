package erasurefile

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
)

// maxValueDistanceBytes is how far behind its key the value of another party is looked for.
const maxValueDistanceBytes = 200

var (
	// otherPartyKey matches the word for another party where an identifier follows it, in any notation.
	otherPartyKey = func() *regexp.Regexp {
		const (
			// escapedQuote is a quote or a bracket after percent, HTML or backslash escaping.
			escapedQuote = `%[0-9a-f]{2}|&#?\w+;|\\(?:u00|x)[0-9a-f]{2}|\\[nrt]`
			punctuation  = `(?:` + escapedQuote + `|[\W_])`
			// opensValue is the rest of a key, or the first attribute of an XML element, and a separator.
			opensValue = `[\w.-]*(?: \w+)?(?:` + escapedQuote + `|[\\"' \]])*(?:[=:>{(\[#]|%3[ade]|&gt;)`
		)
		identifierKey := `s?` + punctuation + `*(?:` + strings.Join(identifierWords, "|") + `)\b`
		return regexp.MustCompile(`(?i)(?:` + strings.Join(otherPartyWords, "|") + `)` + identifierKey +
			`|(?:` + strings.Join(roleWords, "|") + `)(?:` + opensValue + `|s?` + punctuation + `+([\w.+-]*[\d@]))`)
	}()
	// roleIdentifier matches the rest of a key after one of roleWords, and its value. A class path or a stack frame has none.
	roleIdentifier  = regexp.MustCompile(`^(?:[\W_]*(?:` + strings.Join(identifierWords, "|") + `)\W+|=\W*|[\\"']+: ?[\\"']*)([\w.+-]*@[\w.-]*\w|[\w-]*\d[\w-]*)`)
	identifierToken = regexp.MustCompile(`[\w.+-]*@[\w.-]*\w|[\w-]*\d[\w-]*`)
)

// findOtherParties returns a value for each second person whom text identifies, which is empty if it has no digit
// and is no address. hasRoleWord is also set if text only has a word such as "driver".
func findOtherParties(text []byte) (values []string, hasRoleWord bool) {
	// The regular expression is too slow for every string of a rider with many records.
	lower := strings.ToLower(string(text))
	isInText := func(word string) bool { return strings.Contains(lower, word) }
	if !slices.ContainsFunc(otherPartyWords, isInText) {
		return nil, false
	}
	for _, match := range otherPartyKey.FindAllSubmatchIndex(text, -1) {
		if bytes.HasSuffix(text[:match[0]], []byte("</")) {
			continue
		}
		start := match[1]
		if match[2] >= 0 {
			start = match[2]
		}
		values = append(values, string(identifierToken.Find(text[start:min(start+maxValueDistanceBytes, len(text))])))
	}
	return values, slices.ContainsFunc(roleWords, isInText)
}

// findRoleIdentifiers returns the values of keys such as driver_id in text, which describes a program, in lower case.
func findRoleIdentifiers(text []byte) (values []string) {
	lower := strings.ToLower(string(text))
	// The regular expression is too slow for a whole class path in every record.
	for _, word := range roleWords {
		for _, rest, isFound := strings.Cut(lower, word); isFound; _, rest, isFound = strings.Cut(rest, word) {
			if match := roleIdentifier.FindStringSubmatch(rest[:min(len(rest), maxValueDistanceBytes)]); match != nil {
				values = append(values, match[1])
			}
		}
	}
	return values
}

// findExceptionMessage returns the first line of stackTrace, or the last if it is one of Python.
func findExceptionMessage(stackTrace []byte) []byte {
	if stackTrace = bytes.TrimSpace(stackTrace); bytes.HasPrefix(stackTrace, []byte("Traceback")) {
		return stackTrace[bytes.LastIndexByte(stackTrace, '\n')+1:]
	}
	message, _, _ := bytes.Cut(stackTrace, []byte("\n"))
	return message
}
