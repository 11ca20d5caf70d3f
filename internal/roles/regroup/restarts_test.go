package regroup

import (
	"context"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestRoundsCommitWhileOneNodeAfterAnotherRestarts(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		c.logRandomBatches(20)
		_, err := c.term.RequestCompaction(t.Context(), 0, nil)
		require.NoError(t, err)
		// One participant of each attempt restarts while it executes, and is back for the next.
		restarts := make(chan struct{}, 1)
		for _, node := range c.nodes {
			executeMethod.Handle(node.host.Transport, func(ctx context.Context, from cluster.NodeID, request *executeRequest) (*taskResponse[struct{}], error) {
				select {
				case <-restarts:
					return nil, status.Errorf(status.Unavailable, "the node restarts")
				default:
					return node.host.executeAttempt(ctx, from, request)
				}
			})
		}
		restarts <- struct{}{}
		if _, err := c.term.runStep(t.Context()); err != nil || len(restarts) > 0 {
			t.Fatalf("runStep() = %v with %d restarts left, expected a commit after the restart", err, len(restarts))
		}
		c.requireAllRegrouped()
	})
}

func TestRestartFailsNoStepAndLeavesNoSuspect(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		for _, node := range c.nodes {
			c.logRandomBatches(20)
			_, err := c.term.RequestCompaction(t.Context(), 0, nil)
			require.NoError(t, err)
			endpoint, errRestart := node.host.Transport, status.Errorf(status.Unavailable, "the node restarts")
			executeMethod.Handle(endpoint, func(context.Context, cluster.NodeID, *executeRequest) (*taskResponse[struct{}], error) {
				describeMethod.Handle(endpoint, func(context.Context, cluster.NodeID, *describeRequest) (*description, error) { return nil, errRestart })
				return nil, errRestart
			})
			if failureCount, suspects := c.compact(), c.term.listSuspects(); failureCount != 0 || len(suspects) > 0 {
				t.Fatalf("the restart of node %v failed %d steps and left the suspects %v, expected none", node.id, failureCount, suspects)
			}
			describeMethod.Handle(endpoint, node.host.describeReplicas)
			executeMethod.Handle(endpoint, node.host.executeAttempt)
		}
		c.requireAllRegrouped()
	})
}

func TestRoundsDoNotGrowDirectlyAfterANodeFailure(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		c.term.noteFailure(&failure{Suspect: 1})
		for _, expected := range []float64{2, 1} {
			if c.term.adjustLimit(&plan{hasBacklog: true}, c.term.limitDivisor, time.Second, false); c.term.limitDivisor != expected {
				t.Fatalf("limitDivisor = %v, expected %v", c.term.limitDivisor, expected)
			}
			time.Sleep(targetRoundDuration)
		}
	})
}
