package regroup

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
)

// Each node is back at once, with its replicas, but takes no further task of the round.
func TestRoundCommitsAfterBothReplicasOfAPartitionRestart(t *testing.T) {
	var violation error
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		c.prepareRound()
		for _, n := range c.nodes[:2] {
			var hasRestarted atomic.Bool
			n.interceptTasks(func(name string, running *task, _ bool) error {
				if name == "scan" && !hasRestarted.Swap(true) {
					running.attempt.cancel(errors.New("the node restarts"))
				}
				return running.attempt.ctx.Err()
			})
		}
		_, violation = c.term.runStep(t.Context())
		c.checkAgainstModel()
		c.requireRepaired()
	})
	require.ExpectFailure(t, "a round fails if both replicas of a partition restart during its exchange", violation)
}
