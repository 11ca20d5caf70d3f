package regroup

import (
	"testing"

	"github.com/torvik/tombline/internal/base/logpos"
)

func TestOnlyTracesThatPrecedeARuleChangeGetNoOwners(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		var version uint64
		isLogged := true
		c.term.GetLinkRules = func() (logpos.Sequence, bool) { return logpos.Sequence(version), isLogged }
		regroupTrace := func(trace, expectedOwnerCount int) {
			t.Helper()
			c.logBatch([]modelRecord{{trace: trace, rider: trace}}, nil)
			c.compact()
			if ownerCount, _ := c.requireSafeOwners(); ownerCount != expectedOwnerCount {
				t.Fatalf("the rows have %d owners after the round of trace %d, expected %d", ownerCount, trace, expectedOwnerCount)
			}
		}
		regroupTrace(1, 1)
		version, isLogged = 7, false
		regroupTrace(2, 1)
		isLogged = true
		regroupTrace(3, 1)
		c.term = c.term.startTerm(t.Context())
		regroupTrace(4, 2)
		regroupTrace(4, 3)
		regroupTrace(1, 3)
		regroupTrace(3, 3)
	})
}
