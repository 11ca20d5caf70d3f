package regroup

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestRoundWaitsForASlowNode(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		c.logRandomBatches(20)
		slow := c.nodes[0]
		executeMethod.Handle(slow.host.Transport, func(ctx context.Context, from cluster.NodeID, request *executeRequest) (*taskResponse[struct{}], error) {
			time.AfterFunc(3*time.Second, slow.machine.Resume)
			slow.machine.Pause()
			return slow.host.executeAttempt(ctx, from, request)
		})
		if failureCount := c.compact(); failureCount > 0 {
			t.Fatalf("%d attempts have failed, expected 0", failureCount)
		}
		c.requireAllRegrouped()
	})
}

func TestRoundWaitsForASlowFlushAndReusesItAfterAFailure(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		c.logRandomBatches(20)
		_, err := c.term.flushPartitions(t.Context(), partitionCount, 0, flushTimeout)
		require.NoError(t, err)
		c.advanceTime(time.Minute)
		c.term.FlushPartition = func(ctx context.Context, id cluster.PartitionID, _ time.Duration) (logpos.Offset, error) {
			time.Sleep(2 * flushTimeout)
			offset, err := c.cutPartition(ctx, id, 0)
			return offset, errors.Join(err, ctx.Err())
		}
		host := c.nodes[0].host
		serveTask(host, scanMethod, func(*task, *scanRequest) (*struct{}, error) { return nil, &failure{Message: "test failure"} })
		if _, err := c.term.runStep(t.Context()); err == nil || c.Layout().Reserved != 1 {
			t.Fatalf("runStep() = %v and has reserved round %d, expected a failure of round 1", err, c.Layout().Reserved)
		}
		serveTask(host, scanMethod, (*task).scanRanges)
		c.term.FlushPartition = func(context.Context, cluster.PartitionID, time.Duration) (logpos.Offset, error) {
			return 0, context.DeadlineExceeded
		}
		_, err = c.term.runStep(t.Context())
		require.NoError(t, err)
		c.requireAllRegrouped()
	})
}

func TestPlanFitsALaggingReplicaAndTheFreeSpace(t *testing.T) {
	for name, test := range map[string]struct {
		isCurrent         bool
		spareBytes        int64
		suspects          []cluster.NodeID
		expectedPartCount int
	}{
		"healthy":            {true, 1 << 20, nil, 12},
		"lagging replicas":   {false, 1 << 20, nil, 6},
		"little free space":  {true, 20 * spareBytesDivisor, nil, 4},
		"no free space":      {true, -1, nil, 1},
		"one node a suspect": {true, 1 << 20, []cluster.NodeID{1}, 8},
	} {
		parts := listParts(10, 10, 1, 2, 3, 4, 5, 6)
		input := &planInput{frontier: make([]logpos.Offset, 2), descriptions: map[cluster.NodeID]*description{}, suspects: test.suspects, dueOrder: time.Hour, maxSpan: time.Hour}
		for index := range input.frontier {
			replica := replicaDescription{Partition: cluster.PartitionID(index), Offsets: store.Range{Through: 6}, Parts: parts, NewestOrder: parts[5].Order, IsCurrent: test.isCurrent}
			input.descriptions[cluster.NodeID(index+1)] = &description{MaxWeight: 80, MaxSourceWeight: 80, SpareBytes: test.spareBytes, Replicas: []replicaDescription{replica}}
		}
		planned, err := planRound(input)
		require.NoError(t, err)
		if planned.partCount != test.expectedPartCount || planned.lag != 59*time.Minute {
			t.Errorf("%s: the plan has %d parts and a lag of %v, expected %d and 59m", name, planned.partCount, planned.lag, test.expectedPartCount)
		}
		if _, isFound := selectLookahead(parts, 6, &lookaheadRequest{replicaRequest{MinThrough: 100}, planned.orders[0], 0}); !isFound && !test.isCurrent {
			t.Errorf("%s: the replica has no lookahead for the plan", name)
		}
	}
}
