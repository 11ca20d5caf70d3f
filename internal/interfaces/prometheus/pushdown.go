package prometheus

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/torvik/tombline/internal/interfaces/compat"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// maxPatternBytes keeps a pushed regular expression within expression.MaxRegexInstructions.
const maxPatternBytes = 2048

// buildFilters returns filters that every data point passes whose series matchers
// select. They may pass others too, so the matchers still apply afterwards.
// isTargetInfo selects the points whose resource gives such a target_info series.
func buildFilters(view *tombstone.View, matchers []*labels.Matcher, isTargetInfo bool) (filters []expression.Filter) {
	addPattern := func(key expression.Key, pattern string) {
		if len(pattern) <= maxPatternBytes {
			filters = append(filters, expression.Filter{Key: key, Operator: expression.Regex, Value: anchorPattern(pattern), CompareText: true})
		}
	}
	for _, matcher := range matchers {
		values := listValues(matcher)
		pattern := joinPatterns(values, regexp.QuoteMeta)
		switch label := matcher.Name; {
		// A filter travels as JSON, which carries only UTF-8.
		case len(values) == 0 || !utf8.ValidString(pattern+label) || slices.ContainsFunc(values, hasOwnText):
		case label == "" || len(label) > expression.MaxValueBytes || len(filters)+2 > expression.MaxFilterCount:
		case label == model.MetricNameLabel:
			if !isTargetInfo {
				addPattern(expression.Key{Name: "name"}, joinPatterns(values, buildNamePattern))
			}
		case label == model.JobLabel:
			// Without service.name, the label comes from an attribute "job".
			addPattern(expression.Key{Name: keyServiceName, Scope: expression.ScopeResource}, "|"+joinPatterns(values, buildServicePattern))
		case label == model.InstanceLabel:
			addPattern(expression.Key{Name: keyServiceInstance, Scope: expression.ScopeResource}, "|"+pattern)
		case label == model.BucketLabel || label == model.QuantileLabel || strings.HasPrefix(label, renamedLabelPrefix) || translateKey(label) != label:
		// The engine sees one of the attributes that share a label, and not their joined values.
		case !strings.Contains(pattern, collisionSeparator):
			key := compat.GetLabelKey(label)
			if isTargetInfo {
				key.Scope = expression.ScopeResource
			}
			if matcher.Type != labels.MatchEqual || matcher.Value == "" || len(pattern) > maxPatternBytes {
				addPattern(key, pattern)
			} else {
				filters = append(filters, expression.Filter{Key: key, Operator: expression.Equal, Value: matcher.Value, CompareText: true})
			}
			if matcher.Type == labels.MatchEqual && matcher.Value != "" {
				filters = compat.AppendSubjectFilter(filters, view, label, matcher.Value)
			}
		}
	}
	return filters
}

// listValues returns every value that matcher accepts, or nil if they are not few.
func listValues(matcher *labels.Matcher) []string {
	switch matcher.Type {
	case labels.MatchEqual:
		return []string{matcher.Value}
	case labels.MatchRegexp:
		return matcher.SetMatches()
	}
	return nil
}

func joinPatterns(values []string, buildPattern func(string) string) string {
	patterns := make([]string, len(values))
	for index, value := range values {
		patterns[index] = buildPattern(value)
	}
	return strings.Join(patterns, "|")
}

// buildServicePattern matches each service.name that can give job.
func buildServicePattern(job string) string {
	names := []string{job}
	for _, rest, found := strings.Cut(job, "/"); found && len(names) <= maxPatternBytes; _, rest, found = strings.Cut(rest, "/") {
		names = append(names, rest)
	}
	return joinPatterns(names, regexp.QuoteMeta)
}

// buildNamePattern matches each OTLP name that can give the series name. The
// translation keeps the words of a name in order, except "total" and "ratio",
// and appends others.
func buildNamePattern(name string) string {
	const separators = "(?:[^a-zA-Z0-9:]|total|ratio)*"
	words := slices.DeleteFunc(strings.Split(name, "_"), func(word string) bool { return word == "" || word == "total" || word == "ratio" })
	var pattern strings.Builder
	pattern.WriteString(separators)
	for _, word := range words {
		pattern.WriteString("(?:" + regexp.QuoteMeta(word) + separators)
	}
	return pattern.String() + strings.Repeat(")?", len(words))
}
