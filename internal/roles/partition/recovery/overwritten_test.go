package recovery

import (
	"testing"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

// An entry of a diverged tail is stored even if another payload has taken its ID.
func TestTermWhoseTagIsNotAppliedYetIsNoDivergence(t *testing.T) {
	first := partitionrpc.Term{Number: 5, Start: 1, Tag: 50}
	history := &partitionrpc.History{Through: 136, Terms: partitionrpc.Terms{first, {Number: 7, Start: 119, Tag: 70}}}
	for name, test := range map[string]struct {
		terms    partitionrpc.Terms
		applied  logpos.Offset
		expected bool
	}{
		"before the term":          {partitionrpc.Terms{first}, 118, false},
		"before its tag":           {partitionrpc.Terms{first, {Number: 7, Start: 119}}, 119, false},
		"after its tag":            {history.Terms, 120, false},
		"longer earlier term":      {partitionrpc.Terms{first}, 119, true},
		"other term without a tag": {partitionrpc.Terms{first, {Number: 6, Start: 119}}, 119, true},
		"other start":              {partitionrpc.Terms{first, {Number: 7, Start: 120}}, 120, true},
		"other tag":                {partitionrpc.Terms{first, {Number: 7, Start: 119, Tag: 71}}, 120, true},
	} {
		repair := &OverwriteRepair{log: &raftlog.Log{}}
		repair.log.State.Terms, repair.log.State.Offset = test.terms, test.applied
		if actual := repair.isInDivergedTail(121, history); actual != test.expected {
			t.Errorf("%s: isInDivergedTail() = %t, expected %t", name, actual, test.expected)
		}
	}
}
