package test

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/test/harness"
)

// expectFirstAnswer resends batch through node with both protocols, then sends
// another payload under its ID.
func expectFirstAnswer(t *testing.T, node *harness.Node, batch client.Batch, first client.Ack) {
	t.Helper()
	for protocol, send := range map[string]func(client.Batch) (client.Ack, error){"HTTP": node.Send, "gRPC": node.SendGRPC} {
		ack, err := send(batch)
		expected := first
		expected.Replayed, expected.AttemptCount = true, ack.AttemptCount
		if err != nil || ack != expected {
			t.Fatalf("%s retry of %s through %s = %+v, %v, expected %+v", protocol, batch.ID, node.Name, ack, err, expected)
		}
		if _, err := send(newBatch(t, batch.ID, batch.Signal, "other-payload")); !client.HasStatus(err, http.StatusConflict) {
			t.Fatalf("%s request with another payload under %s through %s = %v, expected HTTP 409", protocol, batch.ID, node.Name, err)
		}
	}
}

func findLeader(t *testing.T, cluster *harness.Cluster, position string) (leader *harness.Node) {
	t.Helper()
	partitionText, _, _ := strings.Cut(position, ":")
	partition, err := strconv.Atoi(partitionText)
	if err != nil {
		t.Fatalf("position = %q, expected PARTITION:OFFSET", position)
	}
	harness.WaitUntil(t, "the partition has a leader", func() error {
		name := harness.Retry(t, cluster.Nodes[0].Client.GetCluster).Partitions[partition].Leader
		if name == "" {
			return fmt.Errorf("partition %d has no leader", partition)
		}
		leader = cluster.FindNode(name)
		return nil
	})
	return leader
}

func TestRetryGetsTheFirstAnswer(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	entry := cluster.Nodes[0]
	waitUntilErased(t, entry, fileErasure(t, entry, "erased-before"))
	var batches []client.Batch
	var firstAcks []client.Ack
	for index := range 6 {
		batch := newBatch(t, fmt.Sprint("batch-", index), allSignals[index%3], "erased-before", "erased-later", "kept")
		ack := sendBatch(t, entry, batch)
		if ack.RejectedCount != 1 || ack.Message == "" || strings.Contains(ack.Message, "erased-before") || (ack.Replayed && ack.AttemptCount == 1) {
			t.Fatalf("first answer = %+v, expected no replay, 1 rejected record and a message that names nobody", ack)
		}
		batches, firstAcks = append(batches, batch), append(firstAcks, ack)
	}
	retryAll := func(step string, excluded *harness.Node) {
		t.Log("retrying", step)
		for _, node := range cluster.Nodes {
			for index := 0; index < len(batches) && node != excluded; index++ {
				expectFirstAnswer(t, node, batches[index], firstAcks[index])
			}
		}
	}
	retryAll("through every node", nil)

	leader := findLeader(t, cluster, firstAcks[0].Position)
	leader.Kill()
	retryAll("after a failover", leader)
	leader.Restart()

	waitUntilErased(t, entry, fileErasure(t, entry, "erased-later"))
	retryAll("after an erasure", nil)

	cluster.KillAll()
	cluster.RestartAll()
	retryAll("after a restart of every node", nil)

	// A completed erasure has made every earlier record queryable or removed it.
	waitUntilErased(t, entry, fileErasure(t, entry, "nobody"))
	for _, signal := range allSignals {
		for userID, expectedCount := range map[string]int{"kept": 2, "erased-before": 0, "erased-later": 0, "other-payload": 0} {
			waitForCount(t, entry, signal, "user.id", userID, expectedCount)
		}
	}
}

func TestDropCountIncludesRetriesAndSurvivesARestart(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	entry := cluster.Nodes[0]
	storedBatch := newBatch(t, "stored", client.SignalLogs, "rider-1", "rider-10")
	arrivalCount := sendBatch(t, entry, storedBatch).AttemptCount - 1
	erasureID := fileErasure(t, entry, "rider-1")
	waitUntilErased(t, entry, erasureID)
	lateBatch := newBatch(t, "late", client.SignalTraces, "rider-1", "rider-10")
	for _, node := range cluster.Nodes {
		arrivalCount += sendBatch(t, node, lateBatch).AttemptCount + sendBatch(t, node, storedBatch).AttemptCount
	}
	cluster.KillAll()
	cluster.RestartAll()
	// An attempt that failed may have arrived too.
	minCount := 2 * len(cluster.Nodes)
	dropCount := harness.Retry(t, func(ctx context.Context) (uint64, error) { return entry.Client.GetDroppedRecordCount(ctx, erasureID) })
	if int(dropCount) < minCount || int(dropCount) > arrivalCount {
		t.Fatalf("drop count = %d, expected %d to %d", dropCount, minCount, arrivalCount)
	}
}
