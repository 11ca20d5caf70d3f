package partitionrpc

import (
	"testing"

	"github.com/torvik/tombline/internal/base/logpos"
)

func TestHistoriesDifferOnlyWhereBothKnowOtherTerms(t *testing.T) {
	common := Term{Number: 2, Start: 1, Tag: 20}
	lost := History{Terms: Terms{common}, Through: 30}
	current := Terms{common, {Number: 5, Start: 11, Tag: 50}}
	for name, test := range map[string]struct {
		other    History
		offset   logpos.Offset
		expected bool
	}{
		"before the rollback":      {History{current, 40}, 10, false},
		"after the rollback":       {History{current, 40}, 11, true},
		"beyond the lost history":  {History{current, 40}, 35, true},
		"same number, another tag": {History{Terms{{Number: 2, Start: 1, Tag: 21}}, 40}, 20, true},
		"term without its tag yet": {History{Terms{{Number: 2, Start: 1}}, 40}, 20, false},
		"lagging replica":          {History{Terms{common, {Number: 5, Start: 31, Tag: 50}}, 40}, 40, false},
		"forgotten term":           {History{current[1:], 40}, 10, false},
		"unknown history":          {History{}, 20, false},
		"log recovery":             {History{current, ComputeOffset(1, 40)}, 20, false},
	} {
		if lost.DiffersThrough(test.other, test.offset) != test.expected || test.other.DiffersThrough(lost, test.offset) != test.expected {
			t.Errorf("%s: DiffersThrough() = %t in one direction, expected %t", name, !test.expected, test.expected)
		}
	}
}
