package regroup

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestRoundsCommitWhileOneNodeAfterAnotherRestarts(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		for _, node := range c.nodes {
			c.logRandomBatches(20)
			_, err := c.term.RequestCompaction(t.Context(), 0, nil)
			require.NoError(t, err)
			// One participant of each attempt restarts while it executes, and is back for the next.
			var lostRanges []sourceRange
			executeMethod.Handle(node.host.Transport, func(_ context.Context, _ cluster.NodeID, request *executeRequest) (*taskResponse[struct{}], error) {
				return nil, node.host.useAttempt(request.Round, func(a *attempt) error {
					lostRanges = a.Ranges
					return status.Errorf(status.Unavailable, "the node restarts")
				})
			})
			previous, startedAt := c.Layout().Reserved, time.Now()
			hasBacklog, err := c.term.runStep(t.Context())
			if err != nil || !hasBacklog || len(lostRanges) == 0 || c.Layout().Committed != previous+1 {
				t.Fatalf("runStep() = %t, %v with the lost ranges %v, expected the commit of its first round, and a backlog", hasBacklog, err, lostRanges)
			}
			for _, r := range c.records {
				if r.round == 0 && !slices.ContainsFunc(lostRanges, func(lost sourceRange) bool { return uint32(lost.Partition) == r.position.Partition }) {
					t.Fatalf("%+v is not regrouped, although only the source of %+v has restarted", r, lostRanges)
				}
			}
			c.checkAgainstModel()
			executeMethod.Handle(node.host.Transport, node.host.executeAttempt)
			// After a backlog, Driver.Run starts the next step at once. So a restart costs one further exchange, and no wait or repair.
			hasBacklog, err = c.term.runStep(t.Context())
			if elapsed := time.Since(startedAt); err != nil || hasBacklog || c.Layout().Committed != previous+2 || elapsed > time.Second {
				t.Fatalf("the next runStep() = %t, %v with round %d committed %v after the first began, expected no backlog and round %d within 1s", hasBacklog, err, c.Layout().Committed, elapsed, previous+2)
			}
			c.requireAllRegrouped()
			c.repairShards()
			c.advanceTime(2 * prepareTimeout)
		}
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
		c.term.recordFailure(&failure{Suspect: 1})
		for _, expected := range []float64{2, 1} {
			if c.term.adjustLimit(&plan{hasBacklog: true}, c.term.limitDivisor, time.Second, false); c.term.limitDivisor != expected {
				t.Fatalf("limitDivisor = %v, expected %v", c.term.limitDivisor, expected)
			}
			time.Sleep(targetRoundDuration)
		}
	})
}
