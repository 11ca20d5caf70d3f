package otel

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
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
	// A count scans every record. A pause of countPauseFactor times its duration leaves the CPU to the delivery.
	countPauseFactor = 10
	maxCountPause    = 20 * time.Second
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

const balancedExporterOptions = `headers: {Authorization: "Bearer %s"}, tls: {ca_file: "%s"}, timeout: 1m, ` +
	`retry_on_failure: {initial_interval: 500ms, max_interval: 5s, max_elapsed_time: 0}, sending_queue: {storage: file_storage, queue_size: 100000}`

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
	// senderReports holds the runs of runBesideSenders, whose stored counts runBesideCollector compares.
	senderReports []*load.ServicesReport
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
		c.rate = *peakShare * c.measurePeak()
		t.Logf("the load is %.0f records/s", c.rate)
	}
	return c
}

// measurePeak returns the records a second that the nodes sustain: the CPU time that they get in a closed loop, times
// the records a CPU-second of all passes. The rate of that loop overstates it, because rounds and merges fall behind.
func (c *rollingCluster) measurePeak() (peak float64) {
	config := c.newSenderConfig()
	config.Rate, config.SkipUsage, config.SkipCounts = 0, false, false
	for _, node := range c.Nodes {
		config.PIDs = append(config.PIDs, node.PID)
	}
	readCPUSeconds := func() (total float64) {
		for _, pid := range config.PIDs {
			seconds, err := load.ReadProcessCPUSeconds(pid)
			require.NoError(c.t, err)
			total += seconds
		}
		return total
	}
	var coreCount float64
	c.runBesideLoad(config, func() {
		start, startSeconds := time.Now(), readCPUSeconds()
		time.Sleep(peakDuration)
		coreCount = (readCPUSeconds() - startSeconds) / time.Since(start).Seconds()
	}, func(report *load.ServicesReport) {
		if !report.Verified || report.RecordsPerCPUSecond == 0 {
			c.t.Fatalf("the peak is not verified or has no CPU time: %+v, %q", report.Violations, report.Warnings)
		}
		c.t.Logf("a closed loop reaches %.0f records/s on %.2f cores, at %.0f records a CPU-second", report.RecordsPerSecond, coreCount, report.RecordsPerCPUSecond)
		peak = coreCount * report.RecordsPerCPUSecond
	})
	return peak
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
	c.completeErasure(fmt.Sprint("r-", time.Now().UnixNano()))
}

func (c *rollingCluster) completeErasure(rider string) {
	request := client.ErasureRequest{Subjects: []client.Subject{{Key: "user.id", Value: rider}}}
	erasure := harness.Retry(c.t, func(ctx context.Context) (*client.Erasure, error) { return c.admin.FileErasure(ctx, request) })
	harness.WaitUntil(c.t, "the erasure completes", func() error {
		_, err := c.admin.GetReceipt(c.t.Context(), erasure.ID)
		if client.HasStatus(err, http.StatusConflict) {
			var state json.RawMessage
			stateErr := c.admin.DoJSON(c.t.Context(), http.MethodGet, "/api/v1/erasures/"+erasure.ID, nil, &state)
			return errors.Join(fmt.Errorf("%w: %s", err, state), stateErr)
		}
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
		RetryFraction: 0.05, ErasedFraction: workload.DefaultErasedFraction, ErasureRate: 1, LookupRate: 2, Verify: true, SkipUsage: true, SkipCounts: true,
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

// runBesideLoad runs config while steps do, and passes its report to check, also after a fatal error of steps.
func (c *rollingCluster) runBesideLoad(config load.ServicesConfig, steps func(), check func(*load.ServicesReport)) {
	started, stop, ended := make(startDetector), make(chan struct{}), make(chan struct{})
	config.Progress, config.Stop = started, stop
	var report *load.ServicesReport
	var err error
	go func() {
		defer close(ended)
		report, err = load.RunServices(c.t.Context(), config)
	}()
	defer func() {
		close(stop)
		<-ended
		require.NoError(c.t, err)
		if report.RecordCount == 0 {
			c.t.Fatal("the load has sent no record")
		}
		check(report)
	}()
	select {
	case <-started:
		steps()
	case <-ended:
	}
}

// runBesideSenders runs steps beside the load of newSenderConfig, whose credentials do not change.
func (c *rollingCluster) runBesideSenders(steps func()) {
	c.runBesideLoad(c.newSenderConfig(), steps, func(report *load.ServicesReport) {
		var text strings.Builder
		require.NoError(c.t, report.WriteText(&text))
		if c.t.Logf("senders, whose counts are compared later:\n%s", &text); report.ViolationCount > 0 {
			c.t.Errorf("the load of the senders has violations: %+v", report.Violations)
		}
		c.senderReports = append(c.senderReports, report)
	})
}

// compareStoredCounts waits until the cluster holds the records of sent. A failure does not end the test, so the other checks still run.
func (c *rollingCluster) compareStoredCounts(source string, sent *load.ServicesReport) {
	for _, signal := range signals {
		var request client.CountRequest
		request.Signal, request.Filters = string(signal), []client.Filter{{Key: workload.RunKey, Op: "eq", Value: sent.RunIDs[0]}}
		expectedCount, start := sent.ExpectedCounts[string(signal)], time.Now()
		for {
			countStart := time.Now()
			response, err := c.admin.Count(c.t.Context(), request)
			if err == nil && (expectedCount == 0 || int64(response.Count) != expectedCount) {
				err = fmt.Errorf("the count is %d, expected %d and more than 0", response.Count, expectedCount)
			}
			if err == nil {
				c.t.Logf("%s of %s: exactly %d are stored after %v", signal, source, expectedCount, time.Since(start).Round(100*time.Millisecond))
				break
			}
			if time.Since(start) > harness.Timeout {
				c.t.Errorf("%s of %s after %v: %v", signal, source, harness.Timeout, err)
				break
			}
			time.Sleep(min(countPauseFactor*time.Since(countStart), maxCountPause))
		}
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
	c.runBesideLoad(load.ServicesConfig{
		Target:   load.Target{URLs: []string{"http://" + c.collectorAddress}, OmitIngestID: true, Timeout: harness.Timeout},
		Workload: workload.Config{Traits: workload.RealisticTraits}, Rate: c.rate / 2, Concurrency: 64, GeneratorCount: 2, SkipUsage: true,
	}, steps, func(sent *load.ServicesReport) {
		stopRecording()
		recording.Wait()
		t.Logf("the Collector has received %.0f records/s", sent.RecordsPerSecond)
		c.compareStoredCounts("the Collector", sent)
		for _, report := range c.senderReports {
			c.compareStoredCounts("the senders", report)
		}
		c.checkHistory(recorder)
	})
}

func (c *rollingCluster) checkHistory(recorder *verify.Recorder) {
	t := c.t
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
