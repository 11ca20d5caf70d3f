package test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/load"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/test/harness"
)

// runUnderLoad calls injectFaults during an open loop with retries and erasures,
// then expects the cluster to hold exactly the acknowledged records of the riders
// that were not erased. waitForProgress returns once new records are queryable
// through the given node.
func runUnderLoad(t *testing.T, cluster *harness.Cluster, injectFaults func(waitForProgress func(*harness.Node))) {
	stop, done := make(chan struct{}), make(chan struct{})
	config := load.ServicesConfig{
		Target:   load.Target{URLs: cluster.ListURLs(), Timeout: harness.Timeout},
		Workload: workload.Config{Seed: 1, BatchSize: 50, RiderCount: 5000, ReplayFraction: 0.2},
		Stop:     stop, Rate: 5000, Concurrency: 64, GeneratorCount: 1, RetryFraction: 0.1, ErasureRate: 1, ProbeRate: 0.5, Verify: true,
	}
	var report *load.ServicesReport
	var err error
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer close(done)
		report, err = load.RunServices(ctx, config)
	}()
	defer func() {
		cancel()
		<-done
	}()
	runID := workload.New(config.Workload).RunID()
	injectFaults(func(node *harness.Node) {
		// More than can be in flight, so that new batches were acknowledged.
		expectedCount := countRecords(t, node, client.SignalTraces, workload.RunKey, runID) + 2*config.Concurrency*config.Workload.BatchSize
		harness.WaitUntil(t, "new records are queryable", func() error {
			select {
			case <-done:
				t.Fatalf("the load ended early: %v", err)
			default:
			}
			if count := countRecords(t, node, client.SignalTraces, workload.RunKey, runID); count < expectedCount {
				return fmt.Errorf("%d spans, expected at least %d", count, expectedCount)
			}
			return nil
		})
	})
	close(stop)
	<-done
	if err == nil {
		err = report.WriteText(t.Output())
	}
	if err == nil && (!report.Verified || report.RetryCount == 0 || report.ErasureCount == 0 || report.FailedAttemptCount == 0) {
		err = errors.New("expected a verified run with retries, erasures and failed attempts")
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestKillingEachNodeUnderLoadLosesAndRepeatsNothing(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	runUnderLoad(t, cluster, func(waitForProgress func(*harness.Node)) {
		for index, node := range cluster.Nodes {
			waitForProgress(node)
			node.Kill()
			waitForProgress(cluster.Nodes[(index+1)%len(cluster.Nodes)])
			node.Restart()
		}
	})
}

func TestKillingAllNodesUnderLoadLosesAndRepeatsNothing(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{StorageNodeCount: 2})
	runUnderLoad(t, cluster, func(waitForProgress func(*harness.Node)) {
		for range 2 {
			waitForProgress(cluster.Nodes[0])
			cluster.KillAll()
			cluster.RestartAll()
		}
		waitForProgress(cluster.Nodes[0])
	})
}

func TestIngestContinuesWithoutAControllerQuorum(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	entry := cluster.Nodes[0]
	cluster.AddNodes(2, "controller")
	harness.WaitUntil(t, "all 5 controllers vote", func() error {
		if nodes := harness.Retry(t, entry.Client.GetCluster).Nodes; slices.ContainsFunc(nodes, func(node client.Node) bool { return !node.ControlVoter }) {
			return fmt.Errorf("nodes = %+v", nodes)
		}
		return nil
	})
	waitUntilErased(t, entry, fileErasure(t, entry, "erased"))

	// That leaves 2 of the 5 controllers and 2 of the 3 collectors.
	for _, node := range cluster.Nodes[2:] {
		node.Kill()
	}
	if _, err := entry.Client.Query(t.Context(), client.QueryRequest{Selection: client.Selection{Signal: "logs"}}); !client.HasStatus(err, http.StatusServiceUnavailable) {
		t.Fatalf("query without a controller quorum: error = %v, expected 503", err)
	}
	const batchCount = 16
	for index := range batchCount {
		if ack := sendBatch(t, entry, newBatch(t, fmt.Sprint("batch-", index), client.SignalLogs, "erased", "kept")); ack.RejectedCount != 1 {
			t.Fatalf("answer = %+v, expected 1 rejected record", ack)
		}
	}
	cluster.Nodes[2].Restart()
	waitForCount(t, entry, client.SignalLogs, "user.id", "kept", batchCount)
}
