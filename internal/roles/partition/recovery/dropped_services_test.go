package recovery

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/torvik/tombline/internal/records/record"
)

// newServiceRows returns a row of the service with each letter of names.
func newServiceRows(names string) (rows []record.Row) {
	appendField := func(dst []byte, number protowire.Number, value []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(dst, number, protowire.BytesType), value)
	}
	for _, name := range []byte(names) {
		attribute := appendField(appendField(nil, 1, []byte("service.name")), 2, appendField(nil, 1, []byte{name}))
		rows = append(rows, record.Row{Signal: record.Logs, Resource: appendField(nil, 1, appendField(nil, 1, attribute))})
	}
	return rows
}

func TestDroppedServicesAreThoseThatEverySumNeeds(t *testing.T) {
	for name, test := range map[string]struct {
		rows, missing             string
		droppedCount, erasedCount int
		expected                  string
	}{
		"no drop":                         {"aabb", "aa", 0, 0, ""},
		"beside a partly lost service":    {"aabbb", "aabb", 2, 0, "a"},
		"beside a wholly lost service":    {"aabbb", "aabbb", 2, 0, "a"},
		"two dropped services":            {"abbbbcc", "abbbbcc", 5, 0, "ab"},
		"an erased record of the service": {"aaabbbbb", "aaabbbbb", 2, 1, "a"},
		"services of equal size":          {"aabb", "aabb", 2, 0, ""},
		"restored by an earlier release":  {"aabbb", "b", 2, 0, ""},
	} {
		isDropped := findDroppedServices(newServiceRows(test.rows), newServiceRows(test.missing), test.droppedCount, test.erasedCount)
		if actual := strings.Join(slices.Sorted(maps.Keys(isDropped)), ""); actual != test.expected {
			t.Errorf("%s: the dropped services are %q, expected %q", name, actual, test.expected)
		}
	}
}
