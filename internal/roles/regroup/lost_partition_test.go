package regroup

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// restartAtTask has each of nodes restart once, when any node starts a task with taskName.
// It is back at once, with its replicas, but takes no further task of the round.
func (c *testCluster) restartAtTask(taskName string, nodes ...*testNode) {
	var hasRestarted atomic.Bool
	for _, n := range c.nodes {
		n.interceptTasks(func(name string, running *task, _ bool) error {
			if name == taskName && !hasRestarted.Swap(true) {
				for _, restarted := range nodes {
					restarted.host.mutex.Lock()
					for _, lost := range restarted.host.attempts {
						lost.cancel(errors.New("the node restarts"))
					}
					restarted.host.mutex.Unlock()
				}
			}
			return running.attempt.ctx.Err()
		})
	}
}

func TestRoundCommitsAfterBothReplicasOfAPartitionRestart(t *testing.T) {
	for _, taskName := range []string{"scan", "join"} {
		for seed := range uint64(2 * nodeCount) {
			runWithCluster(t, seed, func(t *testing.T, c *testCluster) {
				c.term.Transport.RaiseClusterVersion(version.Version(3))
				c.prepareRound()
				c.logSharedTraces()
				c.restartAtTask(taskName, c.nodes[seed%nodeCount], c.nodes[(seed+1)%nodeCount])
				if c.requireCommit(); c.countEvents("owners_omitted") != 1 || c.Layout().UnownedFrontier == nil {
					t.Fatalf("%d rounds have omitted their owners, and the layout has the unowned frontier %v", c.countEvents("owners_omitted"), c.Layout().UnownedFrontier)
				}
				c.requireRepairedWithCheck(func() {
					if _, lateCount := c.requireSafeOwners(); lateCount == 0 {
						t.Error("no row lacks an owner")
					}
				})
			})
		}
	}
}

// A node of an earlier release would ignore joinInputs.LacksPartition, and give owners.
func TestRoundWithoutAPartitionFailsBelowClusterVersion3(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		c.prepareRound()
		c.restartAtTask("scan", c.nodes[:2]...)
		if _, err := c.term.runStep(t.Context()); err == nil {
			t.Fatal("runStep() has committed a round, expected an error")
		}
		c.checkAgainstModel()
		c.requireRepaired()
	})
}

func TestRoundTakesTheRowsOfASourceThatRestarts(t *testing.T) {
	var violation error
	runWithCluster(t, 1, func(_ *testing.T, c *testCluster) {
		c.prepareRound()
		c.restartAtTask("scan", c.nodes[0])
		if c.requireCommit(); c.countEvents("source_omitted") > 0 {
			violation = errors.New("the round has omitted a source, although the other replicas have its rows")
		}
	})
	require.ExpectFailure(t, "a round leaves the rows of a lost source to the next one", violation)
}
