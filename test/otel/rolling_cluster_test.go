package otel

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/load"
	"github.com/torvik/tombline/internal/loadtools/verify"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

var (
	peakShare = flag.Float64("peak-share", 0, "the load of the rolling restarts as a share of the peak, which is measured first; 0 sends defaultRollingRate")
	nodeCPUs  = flag.String("node-cpus", "", "the CPU list of the nodes of the rolling restarts, for taskset")
)

const (
	defaultRollingRate = 4000
	// stepDuration shapes the restarts: the load runs that long without a node, and again with it. No check depends on it.
	stepDuration = 3 * time.Second
	peakDuration = 15 * time.Second
)

// Rounds and windows are short, so that every step restarts a node that holds shards.
const rollingClusterConfig = "regroup_interval: 5s\nregroup_delay: 5s\nwindow: 30s\n"

const balancerConfig = `
global
  nbthread 1
  maxconn 2000
defaults
  mode tcp
  balance roundrobin
  option redispatch
  option httpchk GET /readyz
  timeout connect 5s
  timeout client 5m
  timeout server 5m
  default-server check check-ssl verify none inter 500ms
`

const balancedCollectorConfig = `
receivers:
  otlp: {protocols: {http: {endpoint: "%[1]s"}}}
extensions:
  file_storage: {directory: "%[2]s"}
exporters:
  otlp_grpc: {endpoint: "%[3]s", %[5]s}
  otlp_http: {endpoint: "https://%[4]s", %[5]s}
service:
  extensions: [file_storage]
  telemetry: {metrics: {level: none}, logs: {level: error}}
  pipelines:
    traces: {receivers: [otlp], exporters: [otlp_grpc]}
    logs: {receivers: [otlp], exporters: [otlp_http]}
    metrics: {receivers: [otlp], exporters: [otlp_http]}
`

// The default of 10 consumers delivers only 10 batches in the time of one acknowledgement, which is less than a load near the peak.
const balancedExporterOptions = `headers: {Authorization: "Bearer %s"}, tls: {ca_file: "%s"}, timeout: 1m, ` +
	`retry_on_failure: {initial_interval: 500ms, max_interval: 5s, max_elapsed_time: 0}, sending_queue: {storage: file_storage, queue_size: 100000, num_consumers: 64}`

// credentials is one copy of ca.pem and admin.token.
type credentials struct {
	token, caFile string
	transport     http.RoundTripper
}

// rollingCluster is a secured cluster behind HAProxy with three loads: half of the records through a Collector,
// half from senders with erasures and lookups, and the history of a verify.Recorder.
type rollingCluster struct {
	*harness.Cluster
	t                    *testing.T
	urls                 []string
	credentialsDirectory string
	credentials          atomic.Pointer[credentials]
	admin                *client.Client
	// rate is the records a second of all loads together.
	rate float64

	balancerGRPCAddress, balancerHTTPAddress string
	collectorAddress, queueDirectory         string
	stopCollector                            func()
}

func startRollingCluster(t *testing.T) *rollingCluster {
	haproxy := harness.FindProgram(t, "haproxy")
	c := &rollingCluster{Cluster: harness.StartCluster(t, harness.Options{Config: rollingClusterConfig}), t: t, rate: defaultRollingRate, queueDirectory: t.TempDir()}
	c.KillAll()
	basePort := harness.ReservePorts(t, 3)
	formatAddress := func(offset int) string { return fmt.Sprint("127.0.0.1:", basePort+offset) }
	c.balancerGRPCAddress, c.balancerHTTPAddress, c.collectorAddress = formatAddress(0), formatAddress(1), formatAddress(2)
	grpcSection, httpSection := "listen grpc\n  bind "+c.balancerGRPCAddress+"\n", "listen http\n  bind "+c.balancerHTTPAddress+"\n"
	for _, node := range c.Nodes {
		var url string
		url, c.credentialsDirectory = node.StartSecured()
		c.urls = append(c.urls, url)
		httpAddress := strings.TrimPrefix(url, "https://")
		_, httpPort, _ := strings.Cut(httpAddress, ":")
		grpcSection += fmt.Sprintf("  server %s %s port %s\n", node.Name, node.GRPCAddress, httpPort)
		httpSection += fmt.Sprintf("  server %s %s\n", node.Name, httpAddress)
		if *nodeCPUs != "" {
			node.Kill()
			node.Command = append([]string{harness.FindProgram(t, "taskset"), "-c", *nodeCPUs}, node.Command...)
			node.Start()
		}
	}
	configPath := filepath.Join(t.TempDir(), "haproxy.cfg")
	require.NoError(t, os.WriteFile(configPath, []byte(balancerConfig+grpcSection+httpSection), 0o600))
	harness.StartProgram(t, haproxy, "-db", "-f", configPath)
	c.loadCredentials()
	c.admin = c.newClient(0)
	for index := range c.Nodes {
		c.waitUntilReady(index)
	}
	if *peakShare > 0 {
		config := c.newSenderConfig()
		config.Rate, config.Duration = 0, peakDuration
		report, err := load.RunServices(t.Context(), config)
		require.NoError(t, err)
		c.rate = *peakShare * report.RecordsPerSecond
		t.Logf("the peak is %.0f records/s, and the load %.0f", report.RecordsPerSecond, c.rate)
	}
	return c
}

// loadCredentials gives the Collector, which it restarts, and the history the current files of c.credentialsDirectory.
func (c *rollingCluster) loadCredentials() {
	loaded := &credentials{caFile: filepath.Join(c.t.TempDir(), "ca.pem")}
	authorities, err := os.ReadFile(filepath.Join(c.credentialsDirectory, "ca.pem"))
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(loaded.caFile, authorities, 0o600))
	loaded.token, err = client.ReadTokenFile(filepath.Join(c.credentialsDirectory, "admin.token"))
	require.NoError(c.t, err)
	httpClient, err := client.NewHTTPClient(loaded.caFile)
	require.NoError(c.t, err)
	loaded.transport = httpClient.Transport
	c.credentials.Store(loaded)
	if c.stopCollector != nil {
		c.stopCollector()
	}
	c.stopCollector = runCollector(c.t, "yaml:"+fmt.Sprintf(balancedCollectorConfig, c.collectorAddress, c.queueDirectory,
		c.balancerGRPCAddress, c.balancerHTTPAddress, fmt.Sprintf(balancedExporterOptions, loaded.token, loaded.caFile)))
}

// RoundTrip sends request with the credentials that were loaded last.
func (c *rollingCluster) RoundTrip(request *http.Request) (*http.Response, error) {
	current, request := c.credentials.Load(), request.Clone(request.Context())
	request.Header.Set("Authorization", "Bearer "+current.token)
	return current.transport.RoundTrip(request)
}

func (c *rollingCluster) newClient(nodeIndex int) *client.Client {
	apiClient, err := client.New(client.Config{URL: c.urls[nodeIndex], HTTPClient: &http.Client{Transport: c}})
	require.NoError(c.t, err)
	return apiClient
}

func (c *rollingCluster) waitUntilReady(nodeIndex int) {
	harness.WaitUntil(c.t, c.Nodes[nodeIndex].Name+" is ready", func() error {
		return c.newClient(nodeIndex).DoJSON(c.t.Context(), http.MethodGet, "/readyz", nil, nil)
	})
}

// stopNode stops a node as soon as the cluster says that this is safe.
func (c *rollingCluster) stopNode(nodeIndex int) {
	node, start := c.Nodes[nodeIndex], time.Now()
	harness.WaitUntil(c.t, node.Name+" is safe to stop", func() error {
		check, err := c.admin.CheckStop(c.t.Context(), client.StopRequest{Nodes: []string{node.Name}})
		if err == nil && !check.IsSafe {
			err = fmt.Errorf("%q", check.Reasons)
		}
		return err
	})
	c.t.Logf("%s is safe to stop after %v", node.Name, time.Since(start).Round(100*time.Millisecond))
	node.Stop()
}

// startNode starts a stopped node with binary. It does not wait for readiness.
func (c *rollingCluster) startNode(nodeIndex int, binary string) {
	node := c.Nodes[nodeIndex]
	node.Command[slices.Index(node.Command, "node")-1] = binary
	node.Start()
}

// restartNodes restarts one node after the other with binary, and then completes an erasure, which needs every node.
func (c *rollingCluster) restartNodes(binary string, nodeIndexes ...int) {
	for _, index := range nodeIndexes {
		c.stopNode(index)
		time.Sleep(stepDuration)
		c.startNode(index, binary)
		c.waitUntilReady(index)
		time.Sleep(stepDuration)
	}
	request := client.ErasureRequest{Subjects: []client.Subject{{Key: "user.id", Value: fmt.Sprint("r-", time.Now().UnixNano())}}}
	erasure := harness.Retry(c.t, func(ctx context.Context) (*client.Erasure, error) { return c.admin.FileErasure(ctx, request) })
	harness.WaitUntil(c.t, "the erasure completes", func() error {
		_, err := c.admin.GetReceipt(c.t.Context(), erasure.ID)
		return err
	})
}

// newSenderConfig returns a verified load that ingests through the balancer, and reads from the nodes.
func (c *rollingCluster) newSenderConfig() load.ServicesConfig {
	current := c.credentials.Load()
	return load.ServicesConfig{
		Target: load.Target{
			URLs: c.urls, GRPCAddresses: []string{c.balancerGRPCAddress}, SenderCount: 6, Gzip: true, Token: current.token, CAFile: current.caFile, Timeout: harness.Timeout,
		},
		Workload: workload.Config{Traits: workload.RealisticTraits}, Rate: c.rate / 2, Concurrency: 64, GeneratorCount: 2,
		RetryFraction: 0.05, ErasedFraction: workload.DefaultErasedFraction, ErasureRate: 1, LookupRate: 2, Verify: true, SkipUsage: true,
	}
}

// startDetector is a load.ServicesConfig.Progress that is closed when the load starts to send.
type startDetector chan struct{}

func (d startDetector) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("sending with")) {
		close(d)
	}
	return len(line), nil
}

// runBesideLoad returns the report of config, which runs while steps do.
func (c *rollingCluster) runBesideLoad(config load.ServicesConfig, steps func()) (report *load.ServicesReport) {
	started, stop, ended := make(startDetector), make(chan struct{}), make(chan struct{})
	config.Progress, config.Stop = started, stop
	var err error
	go func() {
		defer close(ended)
		report, err = load.RunServices(c.t.Context(), config)
	}()
	select {
	case <-started:
		steps()
	case <-ended:
	}
	close(stop)
	<-ended
	require.NoError(c.t, err)
	if report.RecordCount == 0 {
		c.t.Fatal("the load has sent no record")
	}
	return report
}

// runBesideSenders runs steps beside the load of newSenderConfig, whose credentials do not change.
func (c *rollingCluster) runBesideSenders(steps func()) {
	report := c.runBesideLoad(c.newSenderConfig(), steps)
	var text strings.Builder
	require.NoError(c.t, report.WriteText(&text))
	if c.t.Logf("senders:\n%s", &text); !report.Verified {
		c.t.Errorf("the load of the senders is not verified: %+v", report.Violations)
	}
}

// runBesideCollector runs steps beside a load through the Collector and a history, and checks both.
func (c *rollingCluster) runBesideCollector(steps func()) {
	t := c.t
	recorder, err := verify.NewRecorder(verify.Config{
		Name: "rolling", Seed: 1, URLs: c.urls, HTTPClient: &http.Client{Transport: c}, ErasureRate: 1, ExportRate: 0.2, CompatibleReadRate: 1,
	})
	require.NoError(t, err)
	recordingCtx, stopRecording := context.WithCancel(t.Context())
	defer stopRecording()
	var recording sync.WaitGroup
	recording.Go(func() { recorder.Run(recordingCtx) })
	sent := c.runBesideLoad(load.ServicesConfig{
		Target:   load.Target{URLs: []string{"http://" + c.collectorAddress}, OmitIngestID: true, Timeout: harness.Timeout},
		Workload: workload.Config{Traits: workload.RealisticTraits}, Rate: c.rate / 2, Concurrency: 64, GeneratorCount: 2, SkipUsage: true,
	}, steps)
	stopRecording()
	recording.Wait()

	for _, signal := range signals {
		var request client.CountRequest
		request.Signal, request.Filters = string(signal), []client.Filter{{Key: "service.namespace", Op: "eq", Value: sent.RunIDs[0]}}
		expectedCount := sent.ExpectedCounts[string(signal)]
		harness.WaitUntil(t, "the Collector has delivered its "+string(signal), func() error {
			response, err := c.admin.Count(t.Context(), request)
			if err == nil && (expectedCount == 0 || int64(response.Count) != expectedCount) {
				err = fmt.Errorf("the count is %d, expected %d and more than 0", response.Count, expectedCount)
			}
			return err
		})
	}
	t.Logf("the Collector has received %.0f records/s and delivered exactly %v", sent.RecordsPerSecond, sent.ExpectedCounts)

	finishCtx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	recorder.Finish(finishCtx)
	report := verify.Check(recorder.History())
	var text strings.Builder
	require.NoError(t, report.WriteText(&text))
	t.Logf("history:\n%s", &text)
	downloads := report.Operations[verify.KindDownload]
	if report.ViolationCount > 0 || report.CompletedErasureCount == 0 || report.ReturnedRecordCount == 0 || downloads == nil || downloads.Succeeded == 0 {
		t.Error("expected completed erasures, returned records, a download and no violation")
	}
}
