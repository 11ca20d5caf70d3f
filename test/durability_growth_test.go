package test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/test/harness"
)

// checkBalance returns an error unless state has partitionCount partitions with equal
// shares of the slots, no move in progress, and nodes that differ by at most one
// leadership, log replica and storage replica.
func checkBalance(state *client.Cluster, partitionCount int) error {
	if len(state.Partitions) != partitionCount {
		return fmt.Errorf("partition count = %d, expected %d", len(state.Partitions), partitionCount)
	}
	slotCounts := make([]int, partitionCount)
	for _, slots := range state.Slots {
		if slots.MovingFrom != nil {
			return fmt.Errorf("slots %d to %d are moving", slots.First, slots.Last)
		}
		slotCounts[slots.Partition] += int(slots.Last-slots.First) + 1
	}
	if slices.Min(slotCounts) < cluster.SlotCount/partitionCount {
		return fmt.Errorf("slot counts = %v, expected equal shares", slotCounts)
	}
	counts := map[string]map[string]int{"leader": {}, "log": {}, "storage": {}}
	for _, partition := range state.Partitions {
		if partition.Leader == "" || partition.UnderReplicated || len(partition.Log) != 3 || len(partition.Storage) != 2 {
			return fmt.Errorf("partition = %+v, expected a leader, 3 log replicas and 2 storage replicas", partition)
		}
		counts["leader"][partition.Leader]++
		for kind, replicas := range map[string][]client.Replica{"log": partition.Log, "storage": partition.Storage} {
			for _, replica := range replicas {
				counts[kind][replica.Node]++
			}
		}
	}
	for kind, countByName := range counts {
		var nodeCounts []int
		for _, node := range state.Nodes {
			if node.State != client.NodeDecommissioned {
				nodeCounts = append(nodeCounts, countByName[node.Name])
			}
		}
		if slices.Max(nodeCounts)-slices.Min(nodeCounts) > 1 {
			return fmt.Errorf("%s counts of the nodes = %v, expected a difference of at most 1", kind, nodeCounts)
		}
	}
	return nil
}

// retryChecker sends batches in each step of a test, and retries those of all earlier steps.
type retryChecker struct {
	t         *testing.T
	cluster   *harness.Cluster
	batches   []client.Batch
	firstAcks []client.Ack
}

func (r *retryChecker) finishStep(step string, partitionCount int) {
	const batchCountPerStep, addedNodeCount = 40, 9
	entry, start := r.cluster.Nodes[0], time.Now()
	harness.WaitUntil(r.t, "the cluster is balanced "+step, func() error {
		return checkBalance(harness.Retry(r.t, entry.Client.GetCluster), partitionCount)
	})
	r.t.Logf("balanced %s in %.1f s", step, time.Since(start).Seconds())
	for index, batch := range r.batches {
		expectFirstAnswer(r.t, r.cluster.Nodes[3+index%addedNodeCount], batch, r.firstAcks[index])
	}
	for range batchCountPerStep {
		batch := newBatch(r.t, fmt.Sprint("batch-", len(r.batches)), client.SignalLogs, "erased-before", "erased-later", "kept")
		r.batches, r.firstAcks = append(r.batches, batch), append(r.firstAcks, sendBatch(r.t, entry, batch))
	}
}

func TestGrowthDrainAndRollingRestartUnderLoad(t *testing.T) {
	harness.SkipUnlessSlow(t)
	harness.MarkCPUBound(t)
	const initialPartitionCount = 6
	c := harness.StartCluster(t, harness.Options{PartitionCount: initialPartitionCount})
	entry, drained, retries := c.Nodes[0], c.Nodes[1], &retryChecker{t: t, cluster: c}
	waitUntilErased(t, entry, fileErasure(t, entry, "erased-before"))
	runUnderLoad(t, c, func(waitForProgress func(*harness.Node)) {
		waitForProgress(entry)
		retries.finishStep("with 3 nodes", initialPartitionCount)
		oldBatches := retries.batches

		// The slots move while the replicas of the old partitions do.
		c.AddNodes(9, "collector", "storage", "query")
		harness.Retry(t, func(ctx context.Context) (any, error) {
			return nil, entry.Client.SetPartitionCount(ctx, 2*initialPartitionCount)
		})
		erasureID := fileErasure(t, entry, "erased-later")
		retries.finishStep("with 12 nodes and 12 partitions", 2*initialPartitionCount)
		waitUntilErased(t, entry, erasureID)
		state := harness.Retry(t, entry.Client.GetCluster)
		if !slices.ContainsFunc(oldBatches, func(batch client.Batch) bool {
			slot := uint16(cluster.HashIngestID(batch.ID))
			index := slices.IndexFunc(state.Slots, func(slots client.SlotRange) bool { return slots.Last >= slot })
			return state.Slots[index].Partition >= initialPartitionCount
		}) {
			t.Fatal("no retried batch belongs to a slot that has moved")
		}

		drainedID := state.Nodes[slices.IndexFunc(state.Nodes, func(node client.Node) bool { return node.Name == drained.Name })].ID
		harness.Retry(t, func(ctx context.Context) (*client.Node, error) {
			return entry.Client.DecommissionNode(ctx, drainedID, client.DecommissionRequest{})
		})
		drained.WaitUntilExited()
		retries.finishStep("after a drain", 2*initialPartitionCount)

		for _, node := range c.Nodes {
			if node != drained {
				node.Stop()
				node.Restart()
			}
		}
		retries.finishStep("after a rolling restart", 2*initialPartitionCount)
		waitForProgress(entry)
	})
	waitUntilErased(t, entry, fileErasure(t, entry, "nobody"))
	for userID, expectedCount := range map[string]int{"kept": len(retries.batches), "erased-before": 0, "erased-later": 0, "other-payload": 0} {
		waitForCount(t, entry, client.SignalLogs, "user.id", userID, expectedCount)
	}
}
