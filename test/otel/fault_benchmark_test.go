package otel

import (
	"fmt"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/load"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// BenchmarkCollectorsThroughFaults checks that Collectors discard nothing while their nodes are stopped, killed,
// paused beyond every timeout of the servers, and then overloaded by the queues. It takes two minutes.
func BenchmarkCollectorsThroughFaults(b *testing.B) {
	cluster := harness.StartCluster(b, harness.Options{})
	config := load.ServicesConfig{
		Target:      load.Target{AttemptTimeout: time.Minute, Timeout: 5 * time.Minute},
		Concurrency: 64, GeneratorCount: 1, Rate: 60_000, Duration: 70 * time.Second, SkipUsage: true,
	}
	// The consumers exceed the streams of one connection.
	const options = "sending_queue: {num_consumers: 400}, retry_on_failure: {initial_interval: 200ms, max_interval: 1s}"
	for _, node := range cluster.Nodes {
		config.Target.URLs = append(config.Target.URLs,
			"http://"+startCollector(b, "otlp_grpc", fmt.Sprintf("endpoint: %q, tls: {insecure: true}, %s", node.GRPCAddress, options)),
			"http://"+startCollector(b, "otlp_http", fmt.Sprintf("endpoint: %q, %s", node.HTTPURL, options)))
	}
	for b.Loop() {
		config.Workload = workload.Config{Seed: platform.RandomUint64()}
		var sent *load.ServicesReport
		result := make(chan error, 1)
		go func() {
			var err error
			sent, err = load.RunServices(b.Context(), config)
			result <- err
		}()
		stopped, killed, paused := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
		for _, step := range []func(){stopped.Stop, stopped.Restart, killed.Kill, killed.Restart, paused.Pause, stopped.Pause, stopped.Resume} {
			time.Sleep(4 * time.Second)
			step()
		}
		time.Sleep(27 * time.Second)
		paused.Resume()
		require.NoError(b, <-result)
		harness.WaitUntil(b, "the stored counts are exact", func() error { return checkStoredCounts(b.Context(), stopped.Node, sent) })
		b.ReportMetric(float64(sent.RecordCount), "records")
	}
}
