package regroup

import (
	"context"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// logBacklog stores due rows for several rounds, whose traces continue from one round to the next.
func (c *testCluster) logBacklog() {
	for _, n := range c.nodes {
		n.host.maxWeight = 6 << 10
	}
	c.logRandomBatches(48)
	_, err := c.term.flushPartitions(c.t.Context(), partitionCount, 0, flushTimeout)
	require.NoError(c.t, err)
	c.advanceTime(time.Minute)
}

// regroupBacklog returns the number of attempts that have failed.
func (c *testCluster) regroupBacklog() (failureCount int) {
	for {
		hasBacklog, err := c.term.runStep(c.t.Context())
		if err == nil && !hasBacklog {
			return failureCount
		} else if err != nil {
			if failureCount++; failureCount > 8 {
				c.t.Fatalf("runStep() = %v after %d failures", err, failureCount)
			}
			c.advanceTime(time.Second)
		}
	}
}

func TestOverlappingRoundsSurviveAFaultAtAnyStep(t *testing.T) {
	failureCount, promotionCounts := 0, map[bool]int{}
	for seed := range uint64(30) {
		runWithCluster(t, seed, func(t *testing.T, c *testCluster) {
			c.term.Window = [...]time.Duration{time.Hour, 15 * time.Second}[seed%2]
			c.logBacklog()
			faultyNode := c.nodes[c.random.IntN(nodeCount)]
			faults := [...]func(){
				func() {},
				faultyNode.machine.Pause,
				func() { c.network.Isolate(getHostName(driverID)) },
				func() { c.network.ResetConnections(getHostName(faultyNode.id)) },
				func() { _, _ = c.CloseWindow(t.Context()) },
			}
			faultDelay := time.Duration(c.random.IntN(4000)) * time.Microsecond
			executeMethod.Handle(faultyNode.host.Transport, func(ctx context.Context, from cluster.NodeID, request *executeRequest) (*result, error) {
				if request.Round == 2 {
					time.AfterFunc(faultDelay, faults[seed%uint64(len(faults))])
					time.AfterFunc(7*time.Second, func() { faultyNode.machine.Resume(); c.network.Heal() })
				}
				return faultyNode.host.executeAttempt(ctx, from, request)
			})
			failureCount += c.regroupBacklog()
			c.advanceTime(2 * prepareTimeout)
			for _, n := range c.nodes {
				n.requireReleased()
			}
			c.requireAllRegrouped()
			for _, promotion := range c.promotions {
				promotionCounts[promotion.StartsWindow]++
			}
		})
	}
	if failureCount < 15 || min(promotionCounts[false], promotionCounts[true]) < 15 {
		t.Errorf("%d attempts have failed, and the promotions by StartsWindow are %v, expected at least 15 of each", failureCount, promotionCounts)
	}
}

func TestReplicaIsReleasedBetweenItsRounds(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		c.logBacklog()
		n, releasedCount := c.nodes[0], 0
		prepareMethod.Handle(n.host.Transport, func(ctx context.Context, from cluster.NodeID, request *prepareRequest) (*watermark.Stamp, error) {
			for id := range n.replicas {
				if !c.term.RequestRelease(id, n.id) {
					continue
				}
				if releasedCount++; len(request.Ranges) > 0 || c.Layout().Committed == 0 {
					t.Errorf("partition %d is released at the start of round %d, expected after its last read", id, request.Round)
				}
			}
			return n.host.prepareAttempt(ctx, from, request)
		})
		if failureCount := c.regroupBacklog(); failureCount > 0 || releasedCount == 0 {
			t.Errorf("%d attempts have failed and %d releases were granted, expected 0 and some", failureCount, releasedCount)
		}
		c.requireAllRegrouped()
	})
}

func TestSuccessorSplitsAndHoldsErasuresBackButWritesNoRun(t *testing.T) {
	for expectedFailureCount := range 2 {
		runWithCluster(t, uint64(expectedFailureCount), func(t *testing.T, c *testCluster) {
			c.logBacklog()
			late := c.nodes[0].host
			executeMethod.Handle(late.Transport, func(ctx context.Context, from cluster.NodeID, request *executeRequest) (*result, error) {
				outcome, err := late.executeAttempt(ctx, from, request)
				if request.Round > 1 {
					return outcome, err
				}
				time.Sleep(time.Second)
				c.eraseRandomRider()
				time.Sleep(2 * stallTimeout)
				for _, n := range c.nodes {
					isSplit, builtRunCount := false, 0
					err := n.host.useAttempt(2, func(a *attempt) error {
						a.updateResult(func(r *result) { isSplit, builtRunCount = a.source == nil || r.PhaseEnds[splitPhase] > 0, len(r.Runs) })
						return nil
					})
					if acknowledged := n.host.Shards.Acknowledge()[0].Watermark; err != nil || !isSplit || builtRunCount > 0 || acknowledged != request.Stamp {
						t.Errorf("node %d has split its rows (%t), built %d runs and acknowledged %v (%v), expected true, 0 and %v", n.id, isSplit, builtRunCount, acknowledged, err, request.Stamp)
					}
				}
				if expectedFailureCount > 0 {
					return nil, errStalled
				}
				return outcome, err
			})
			if failureCount := c.regroupBacklog(); failureCount != expectedFailureCount {
				t.Errorf("%d attempts have failed, expected %d", failureCount, expectedFailureCount)
			}
			c.requireAllRegrouped()
		})
	}
}
