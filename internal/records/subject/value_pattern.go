package subject

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/torvik/tombline/internal/base/status"
)

// maxValuePatternBytes is the longest value_pattern of a key, with all its alternatives.
const maxValuePatternBytes = 1024

// compileValuePattern returns the expression that accepts the whole values which one of alternatives matches, or nil if there is none.
func compileValuePattern(alternatives ...string) (*regexp.Regexp, error) {
	if len(alternatives) == 0 {
		return nil, nil
	}
	return regexp.Compile(`\A(?:(?:` + strings.Join(alternatives, `)|(?:`) + `))\z`)
}

// checkValuePattern returns status.InvalidArgument unless the value pattern of rule is empty or valid.
func checkValuePattern(rule KeyRule) error {
	if rule.ValuePattern == "" {
		return nil
	}
	if size := len(rule.ValuePattern); size > maxValuePatternBytes {
		return status.Errorf(status.InvalidArgument, "the value_pattern of %q has %d bytes, maximum %d", rule.Key, size, maxValuePatternBytes)
	}
	if strings.TrimSpace(rule.ValuePattern) != rule.ValuePattern || strings.ContainsFunc(rule.ValuePattern, func(character rune) bool { return !unicode.IsPrint(character) }) {
		return status.Errorf(status.InvalidArgument, "the value_pattern of %q has surrounding white space or an invisible character", rule.Key)
	}
	if strings.HasPrefix(rule.ValuePattern, "/") && strings.HasSuffix(rule.ValuePattern, "/") {
		return status.Errorf(status.InvalidArgument, "the value_pattern of %q has slashes around it, expected the expression alone", rule.Key)
	}
	_, aloneError := regexp.Compile(rule.ValuePattern)
	if _, err := compileValuePattern(rule.ValuePattern); aloneError != nil || err != nil {
		return status.Errorf(status.InvalidArgument, "the value_pattern of %q is no RE2 expression: %v", rule.Key, cmp.Or(aloneError, err))
	}
	return nil
}

// widenValuePattern returns current, which may be empty, with the alternative added, unless it has that.
// A new alternative goes first, so that no flag of an earlier one applies to it.
func widenValuePattern(current, added string) string {
	switch alternative := "(?:" + added + ")|"; {
	case current == "":
		return added
	case added == "", added == current, strings.HasSuffix(current, ")|"+added), strings.Contains("|"+current, "|"+alternative):
		return current
	default:
		return alternative + current
	}
}

// listValuePatterns returns the value patterns of the key of spelling and of the keys merged with it.
func (r Rules) listValuePatterns(spelling string) (patterns []string) {
	for _, key := range r.listProbedKeys(spelling) {
		if valuePattern := r.Keys[r.findKey(key)].ValuePattern; valuePattern != "" {
			patterns = append(patterns, valuePattern)
		}
	}
	return patterns
}

// acceptsValue reports whether the normalized value fits the value pattern of p, if it has one.
func (p *pattern) acceptsValue(value []byte) bool {
	return p.valuePattern == nil || p.valuePattern.Match(value)
}

// AcceptsValue reports whether value fits the value pattern of key. It is true for a key that is unknown or has none.
func (m *Matcher) AcceptsValue(key, value string) bool {
	spelling := m.resolveSpelling(key)
	return spelling == nil || spelling.acceptsValue(normalizeValue(norm.NFC.Bytes([]byte(value)), new([]byte)))
}

// isErased reports whether the normalized value may have a tombstone under a key of source.
func (s *scanner) isErased(source *pattern, value []byte) bool {
	return slices.ContainsFunc(source.digesters, func(d digester) bool { return s.wasErased(d.digestValue(value), math.MaxUint64) })
}
