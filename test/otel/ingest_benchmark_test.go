package otel

import (
	"context"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/devcluster"
	"github.com/torvik/tombline/internal/loadtools/load"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

var (
	clusterFile  = flag.String("ingest.cluster-file", "", `cluster.json of a running "tombline dev" of any version (default: a new cluster)`)
	ingestRate   = flag.Float64("ingest.rate", 250_000, "spans and log records a second")
	loadDuration = flag.Duration("ingest.duration", 45*time.Second, "duration of the load")
)

// BenchmarkIngestThroughCollectors sends the Torvik workload through one Collector for each node.
// Their exporters have the default settings: gRPC with gzip, a queue, and no ingest ID.
func BenchmarkIngestThroughCollectors(b *testing.B) {
	path := *clusterFile
	if path == "" {
		path = harness.StartCluster(b, harness.Options{}).DescriptionPath()
	}
	description, err := devcluster.Read(path)
	require.NoError(b, err)
	base := load.ServicesConfig{Target: load.Target{AttemptTimeout: time.Minute, Timeout: 5 * time.Minute}, Concurrency: 256, GeneratorCount: 2}
	sending, settling := base, base
	sending.Rate, sending.Duration, sending.SkipUsage = *ingestRate, *loadDuration, true
	// A load without records waits until every pass has finished.
	settling.Source, settling.SettleTime = func(*workload.Batch) bool { return false }, 3*time.Second
	for _, node := range description.Nodes {
		address := startCollector(b, "otlp_grpc", fmt.Sprintf("endpoint: %q, tls: {insecure: true}", node.GRPCAddress))
		sending.Target.URLs, settling.Target.URLs = append(sending.Target.URLs, "http://"+address), append(settling.Target.URLs, node.HTTPURL)
	}
	var recordCount, cpuSeconds float64
	for b.Loop() {
		sending.Workload = workload.Config{Seed: platform.RandomUint64(), ReplayFraction: 0.02}
		startSeconds := sumCPUSeconds(b, description.Nodes)
		sent, err := load.RunServices(b.Context(), sending)
		require.NoError(b, err)
		settled, err := load.RunServices(b.Context(), settling)
		require.NoError(b, err)
		if len(settled.Warnings) > 0 {
			b.Fatalf("the measurement is not valid: %q", settled.Warnings)
		}
		recordCount, cpuSeconds = recordCount+float64(sent.RecordCount), cpuSeconds+sumCPUSeconds(b, description.Nodes)-startSeconds
		require.NoError(b, checkStoredCounts(b.Context(), description.Nodes[0], sent))
	}
	b.ReportMetric(recordCount/cpuSeconds, "records/CPU-s")
}

func sumCPUSeconds(b *testing.B, nodes []devcluster.Node) (total float64) {
	for _, node := range nodes {
		seconds, err := load.ReadProcessCPUSeconds(node.PID)
		require.NoError(b, err)
		total += seconds
	}
	return total
}

func checkStoredCounts(ctx context.Context, node devcluster.Node, sent *load.ServicesReport) error {
	nodeClient, err := client.New(client.Config{URL: node.HTTPURL})
	if err != nil {
		return err
	}
	for _, signal := range signals {
		selection := client.Selection{Signal: string(signal), Filters: []client.Filter{{Key: workload.RunKey, Op: "eq", Value: sent.RunIDs[0]}}}
		response, err := nodeClient.Count(ctx, client.CountRequest{QueryRequest: client.QueryRequest{Selection: selection}})
		if err != nil {
			return err
		}
		if expectedCount := sent.ExpectedCounts[string(signal)]; int64(response.Count) != expectedCount {
			return fmt.Errorf("the cluster holds %d records of %s, expected %d", response.Count, signal, expectedCount)
		}
	}
	return nil
}
