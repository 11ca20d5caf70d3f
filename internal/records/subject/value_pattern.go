package subject

import (
	"cmp"
	"errors"
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/torvik/tombline/internal/base/regexsize"
	"github.com/torvik/tombline/internal/base/status"
)

// maxValuePatternBytes is the longest value_pattern of a key, with all its alternatives.
const maxValuePatternBytes = 1024

const maxCompiledValuePatternBytes = 1 << 20

// anyValuePattern is the alternative that undoes a value pattern.
const anyValuePattern = ".+"

// compileValuePattern returns the expression that accepts the whole values which one of alternatives matches, or nil if there is none.
func compileValuePattern(alternatives ...string) (*regexp.Regexp, error) {
	if len(alternatives) == 0 {
		return nil, nil
	}
	expression := `\A(?:(?:` + strings.Join(alternatives, `)|(?:`) + `))\z`
	// Stored rules stay valid beyond the limits of regexsize.
	_, size, _ := regexsize.Parse(expression)
	return regexsize.Compile(expression, size)
}

// CheckValuePatternSizes returns status.InvalidArgument if a value pattern of r is too large for every node to keep. It is
// for a request, before anything compiles r. Extend must accept the same rules in every release, and reports all other errors.
func (r Rules) CheckValuePatternSizes() error {
	for _, rule := range r.Keys {
		if len(rule.ValuePattern) > maxValuePatternBytes {
			continue
		}
		if _, size, err := regexsize.Parse(rule.ValuePattern); errors.Is(err, regexsize.ErrTooManyClasses) || size.GetCompiledBytes() > maxCompiledValuePatternBytes {
			return status.Errorf(status.InvalidArgument, "the value_pattern of %q needs more than %d bytes of memory", rule.Key, maxCompiledValuePatternBytes)
		}
	}
	return nil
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

// splitValuePattern returns the patterns that widenValuePattern has joined in valuePattern, the oldest first.
func splitValuePattern(valuePattern string) []string {
	const opening, separator = "(?:", ")|"
	isValid := func(part string) bool { return part != "" && checkValuePattern(KeyRule{ValuePattern: part}) == nil }
	for end := len(opening); strings.HasPrefix(valuePattern, opening) && end < len(valuePattern); end++ {
		if newest := valuePattern[len(opening):end]; strings.HasPrefix(valuePattern[end:], separator) && isValid(newest) && isValid(valuePattern[end+len(separator):]) {
			return append(splitValuePattern(valuePattern[end+len(separator):]), splitValuePattern(newest)...)
		}
	}
	return []string{valuePattern}
}

// listMissingAlternatives returns a KeyRule for each alternative of the value pattern of rule that would widen its key in r.
func (r Rules) listMissingAlternatives(rule KeyRule) (missing []KeyRule) {
	if rule.ValuePattern == "" {
		return nil
	}
	var known []string
	if _, isKnown := r.resolveKey(rule.Key); isKnown {
		for _, valuePattern := range r.listValuePatterns(rule.Key) {
			known = append(known, splitValuePattern(valuePattern)...)
		}
	}
	for _, alternative := range splitValuePattern(rule.ValuePattern) {
		if !slices.Contains(known, alternative) && !slices.Contains(known, anyValuePattern) {
			known, missing = append(known, alternative), append(missing, KeyRule{Key: rule.Key, ValuePattern: alternative})
		}
	}
	return missing
}

// OmitKnownAlternatives returns addition with only those alternatives of its value patterns that r lacks. Extend compares
// whole patterns, as it must for the commands of existing logs, so it would nest one that contains the current pattern.
func (r Rules) OmitKnownAlternatives(addition Rules) Rules {
	reduced := addition.clone()
	for index, rule := range addition.Keys {
		if checkValuePattern(rule) != nil {
			continue // Extend reports it.
		}
		reduced.Keys[index].ValuePattern = ""
		for _, alternative := range r.listMissingAlternatives(rule) {
			reduced.Keys[index].ValuePattern = widenValuePattern(reduced.Keys[index].ValuePattern, alternative.ValuePattern)
		}
	}
	return reduced
}

// keepMergedKeysUnrestricted returns addition with anyValuePattern for each key of r without a value pattern that a merge
// would give the pattern of another key. It leaves a key for which, or for whose new owner, addition declares the first pattern.
func (r Rules) keepMergedKeysUnrestricted(addition Rules) Rules {
	extended, _, err := r.Extend(addition)
	if err != nil {
		return addition
	}
	isUnrestricted := func(key string) bool { return r.findKey(key) < 0 || len(r.listValuePatterns(key)) == 0 }
	isDeclared := func(key string) bool {
		return isUnrestricted(key) && slices.ContainsFunc(addition.Keys, func(rule KeyRule) bool {
			declaredKey, _ := r.resolveKey(rule.Key)
			return rule.ValuePattern != "" && declaredKey == key
		})
	}
	widened := addition.clone()
	for _, rule := range r.Keys {
		key, _ := r.resolveKey(rule.Key)
		owner, _ := extended.resolveKey(key)
		isMerged := len(extended.listProbedKeys(key)) > len(r.listProbedKeys(key))
		if key == rule.Key && isMerged && isUnrestricted(key) && len(extended.listValuePatterns(key)) > 0 && !isDeclared(key) && !isDeclared(owner) {
			widened.Keys = append(widened.Keys, KeyRule{Key: owner, ValuePattern: anyValuePattern})
		}
	}
	return widened
}

// undoImposedPatterns gives anyValuePattern to each key whose only value patterns are those of merged keys. Earlier releases have left those.
func (r Rules) undoImposedPatterns() {
	for index, rule := range r.Keys {
		if key, _ := r.resolveKey(rule.Key); key == rule.Key && rule.ValuePattern == "" && len(r.listValuePatterns(key)) > 0 {
			r.Keys[index].ValuePattern = anyValuePattern
		}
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
