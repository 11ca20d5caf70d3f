package compat

import (
	"maps"
	"slices"
	"strings"

	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// GetLabelKey returns the key of the attributes whose label form is label.
func GetLabelKey(label string) expression.Key {
	// A label without an underscore has one spelling, which the store can prune by.
	return expression.Key{Name: label, IsLabel: strings.Contains(label, "_"), Scope: expression.ScopeAttributes}
}

// AppendSubjectFilter appends, if key is a subject key or an alias, the filter
// that finds key=value through the subject index.
func AppendSubjectFilter(filters []expression.Filter, view *tombstone.View, key, value string) []expression.Filter {
	if _, err := view.Matcher().DigestSubject(key, value); err != nil {
		return filters
	}
	return append(filters, expression.Filter{Key: expression.Key{Name: key}, Operator: expression.Equal, Value: value})
}

// StringSet is a set of strings that are not empty.
type StringSet map[string]struct{}

// Add adds value unless it is empty.
func (s StringSet) Add(value string) {
	if value != "" {
		s[value] = struct{}{}
	}
}

// ListSorted returns the members in order. The result is never nil.
func (s StringSet) ListSorted() []string {
	values := slices.AppendSeq(make([]string, 0, len(s)), maps.Keys(s))
	slices.Sort(values)
	return values
}
