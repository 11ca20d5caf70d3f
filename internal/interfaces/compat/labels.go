package compat

import (
	"maps"
	"slices"
	"strings"

	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// GetLabelKey returns the key of the attributes whose label form is label.
func GetLabelKey(label string) query.Key {
	// A label without an underscore has one spelling, which the store can prune by.
	return query.Key{Name: label, IsLabel: strings.Contains(label, "_"), AttributesOnly: true}
}

// AppendSubjectFilter appends, if key is a subject key or an alias, the filter
// that finds key=value through the subject index.
func AppendSubjectFilter(filters []query.Filter, view *tombstone.View, key, value string) []query.Filter {
	if _, err := view.Matcher().DigestSubject(key, value); err != nil {
		return filters
	}
	return append(filters, query.Filter{Key: query.Key{Name: key}, Operator: query.Equal, Value: value})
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
