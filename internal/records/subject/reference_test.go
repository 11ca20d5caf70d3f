package subject_test

import (
	"encoding/json"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/torvik/tombline/internal/records/subject"
)

// reference is a naive matcher for a key as it is written, a separator and a value,
// built from regular expressions and strings. It shares no code with Matcher, which
// must find at least the same: tombstones of every release rely on these matches.
type reference struct {
	rules subject.Rules
	// found has the key or alias and the value, not normalized, of each subject.
	found map[[2]string]bool
	// skipsNextLine ignores a value that only white space with a line break separates from its key, which may end a header.
	// It also ignores the first groups of a number with separators. Only an erasure before an upgrade matches those.
	skipsNextLine bool
}

const (
	spacePattern     = `[\t-\r \x{85}\p{Z}]`
	openingPattern   = `[(\[{<\p{Ps}\p{Pi}]`
	delimiterPattern = "(?:" + spacePattern + "|[()\\[\\]{}<>\"'`,;:&/?#|\\p{Ps}\\p{Pe}\\p{Pi}\\p{Pf}])"
)

var (
	separatorExpression     = regexp.MustCompile("^(?:/|[\"'`]?\\]?(?:" + spacePattern + "*(?:=>|==|:=|=|:|>)" + spacePattern + "*|" + spacePattern + "+))")
	delimiterExpression     = regexp.MustCompile(`^(?:[.!]{16}|[.!]*(?:$|` + delimiterPattern + `))`)
	listStartExpression     = regexp.MustCompile(`^` + openingPattern + spacePattern + `*`)
	listCommaExpression     = regexp.MustCompile(`^(?:` + spacePattern + `*,` + spacePattern + `*|` + spacePattern + `+)`)
	listEndExpression       = regexp.MustCompile(`^(?:$|` + delimiterPattern + `)`)
	wordPairExpression      = regexp.MustCompile(`^\w\w`)
	jsonNumberExpression    = regexp.MustCompile(`^([-0-9]*)\.0+$`)
	groupedNumberExpression = regexp.MustCompile(`[1-9]\d{0,2}(?:(?:,\d{3}){2,}|,0\d\d|(?:['’\x{a0}\x{202f}]\d{3})+)\b`)
	escapeExpressions       = []*regexp.Regexp{
		regexp.MustCompile(`\\u[dD][89abAB][[:xdigit:]]{2}\\u[dD][c-fC-F][[:xdigit:]]{2}|\\u[[:xdigit:]]{4}|\\["'\\/bfnrt]`),
		regexp.MustCompile(`%[[:xdigit:]]{2}`),
	}
)

func (r *reference) listSpellings() (spellings []string) {
	for _, rule := range r.rules.Keys {
		spellings = append(append(spellings, rule.Key), rule.Aliases...)
	}
	return spellings
}

// entry is one entry of a map value, which is a []entry. An array value is a []any.
type entry struct {
	key   string
	value any
}

func (r *reference) scanValue(path []string, value any) {
	switch value := value.(type) {
	case []entry:
		for _, entry := range value {
			r.scanText(entry.key)
			r.scanValue(append(slices.Clone(path), entry.key), entry.value)
		}
	case []any:
		for _, element := range value {
			r.scanValue(path, element)
		}
	default:
		text, isString := value.(string)
		if isString {
			r.scanText(text)
		} else {
			encoded, _ := json.Marshal(value)
			text = string(encoded)
		}
		for start := range path {
			if key := strings.Join(path[start:], "."); slices.Contains(r.listSpellings(), key) {
				r.found[[2]string{key, text}] = true
			}
		}
	}
}

// decodedText is a text with the number of the pass that decoded each byte.
type decodedText struct {
	text   string
	passes []int
}

func (r *reference) scanText(text string) {
	current := decodedText{text, make([]int, len(text))}
	for pass := 1; pass <= 7; pass++ {
		for offset := range len(current.text) {
			if offset == 0 || !wordPairExpression.MatchString(current.text[offset-1:]) {
				r.matchAt(current, offset)
			}
		}
		index := slices.IndexFunc(escapeExpressions, func(expression *regexp.Regexp) bool { return expression.MatchString(current.text) })
		if index < 0 {
			return
		}
		for _, match := range slices.Backward(escapeExpressions[index].FindAllStringIndex(current.text, -1)) {
			decoded := decodeEscape(current.text[match[0]:match[1]])
			current.text = current.text[:match[0]] + decoded + current.text[match[1]:]
			current.passes = slices.Replace(current.passes, match[0], match[1], slices.Repeat([]int{pass}, len(decoded))...)
		}
	}
}

func decodeEscape(escape string) string {
	if escape[0] == '%' {
		value, _ := strconv.ParseUint(escape[1:], 16, 8)
		return string([]byte{byte(value)})
	}
	decoded := "'"
	_ = json.Unmarshal([]byte(`"`+escape+`"`), &decoded) // Only \' is not JSON.
	return decoded
}

// isPartOfNumber reports whether value consists of the first groups of a number with separators in text.
func isPartOfNumber(text, value string) bool {
	return slices.ContainsFunc(groupedNumberExpression.FindAllString(text, -1), func(number string) bool {
		rest, isPrefix := strings.CutPrefix(number, value)
		return isPrefix && rest != "" && !unicode.IsDigit(rune(rest[0]))
	})
}

func (r *reference) addValue(t decodedText, key, value string) {
	if !r.skipsNextLine || !isPartOfNumber(t.text, value) {
		r.found[[2]string{key, value}] = true
	}
}

func (r *reference) matchAt(t decodedText, offset int) {
	for _, key := range r.listSpellings() {
		rest, isKey := strings.CutPrefix(t.text[offset:], key)
		if !isKey {
			continue
		}
		if separator := separatorExpression.FindString(rest); separator != "" {
			if r.skipsNextLine && strings.Contains(separator, "\n") && !strings.ContainsAny(separator, "=:>") {
				continue
			}
			readValue(t, offset+len(key)+len(separator), func(value string, isQuoted bool) {
				r.addValue(t, key, value)
				if match := jsonNumberExpression.FindStringSubmatch(value); !isQuoted && rest[0] == '"' && match != nil {
					r.addValue(t, key, match[1])
				}
				if !isQuoted && rest[0] != '"' && offset > 0 && strings.Contains("?&", t.text[offset-1:offset]) {
					r.addValue(t, key, strings.ReplaceAll(value, "+", " "))
				}
			})
		}
	}
	for _, marker := range r.rules.Markers {
		rest, isMarker := strings.CutPrefix(t.text[offset:], marker.Text)
		switch {
		case !isMarker || rest == "":
		case marker.Kind == subject.MarkerAfter:
			start := len(t.text) - len(strings.TrimLeftFunc(rest, unicode.IsSpace))
			readValue(t, start, func(value string, _ bool) { r.addValue(t, marker.Key, value) })
		default:
			for _, end := range listUnquotedEnds(t.text, offset, offset+len(marker.Text)) {
				r.addValue(t, marker.Key, t.text[offset:end])
			}
		}
	}
}

func readValue(t decodedText, start int, report func(value string, isQuoted bool)) {
	readElement(t, start, report)
	for separator := listStartExpression.FindString(t.text[start:]); separator != ""; separator = listCommaExpression.FindString(t.text[start:]) {
		start += len(separator)
		if !startsWithQuote(t.text[start:]) && listEndExpression.MatchString(t.text[start:]) {
			return
		}
		if start = readElement(t, start, report); start < 0 {
			return
		}
	}
}

func startsWithQuote(text string) bool { return strings.IndexAny(text, "\"'`") == 0 }

// readElement returns the end of the first reading, or -1.
func readElement(t decodedText, start int, report func(value string, isQuoted bool)) int {
	if startsWithQuote(t.text[start:]) {
		isEscaped := false
		for end := start + 1; end < len(t.text) && end-start-1 <= subject.MaxTextValueBytes; end++ {
			isSyntax := !isEscaped && t.passes[end] <= t.passes[start]
			if isSyntax && t.text[end] == t.text[start] {
				report(t.text[start+1:end], true)
				return end + 1
			}
			isEscaped = isSyntax && t.text[end] == '\\'
		}
		start++
	}
	ends := listUnquotedEnds(t.text, start, start)
	for _, end := range ends {
		report(t.text[start:end], false)
	}
	return append(ends, -1)[0]
}

func listUnquotedEnds(text string, start, end int) (ends []int) {
	for len(ends) < 4 && end <= len(text) && end-start <= subject.MaxTextValueBytes {
		if delimiterExpression.MatchString(text[end:]) {
			ends = append(ends, end)
		}
		_, size := utf8.DecodeRuneInString(text[end:])
		end += max(size, 1)
	}
	return ends
}
