package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/devcluster"
	"github.com/torvik/tombline/internal/loadtools/load"
	"github.com/torvik/tombline/internal/loadtools/workload"
)

const (
	// torvikErasureRate is 20,000 erasures a day, rounded up.
	torvikErasureRate = 0.25
	// closedLoopConcurrency batches in flight saturate a few cores.
	closedLoopConcurrency = 64
	openLoopConcurrency   = 1024
	collectorCount        = 3
	portsPerNode          = 10
	// secondPortOffset separates two stores that are up at the same time.
	secondPortOffset = 100
)

// cluster is a running "tombline dev" with three collectors.
type cluster struct {
	nodes []devcluster.Node
	// processes holds "tombline dev", and then each node that was started beside it.
	processes []*process
	directory string
	// client calls the first node.
	client *client.Client
	// token and caFile are set by useSecureCluster.
	token, caFile string
}

// clusterOptions are the differences from the default cluster.
type clusterOptions struct {
	isBaseline       bool
	portOffset       int
	storageNodeCount int
	// configuration is the content of the configuration file.
	configuration string
}

// useCluster calls use with an empty cluster, which it then stops and deletes.
func (r *runner) useCluster(ctx context.Context, options clusterOptions, use func(*cluster) error) (err error) {
	if err := checkPortsFree(r.basePort+options.portOffset, portsPerNode*(collectorCount+options.storageNodeCount)); err != nil {
		return err
	}
	c := &cluster{}
	if c.directory, err = os.MkdirTemp(r.directory, "cluster-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(c.directory)) }()
	defer c.stop()
	if err := r.startCluster(ctx, c, options); err != nil {
		return err
	}
	return use(c)
}

// startCluster stops c if it runs, and starts it on its data.
func (r *runner) startCluster(ctx context.Context, c *cluster, options clusterOptions) (err error) {
	c.stop()
	program := r.config.Tombline
	if options.isBaseline {
		program = r.config.Baseline
	}
	descriptionPath, configurationPath := filepath.Join(c.directory, devcluster.FileName), filepath.Join(c.directory, "configuration.yaml")
	if err := errors.Join(os.RemoveAll(descriptionPath), os.WriteFile(configurationPath, []byte(options.configuration), 0o600)); err != nil {
		return err
	}
	dev, err := r.startProcess([]string{program, "dev", "--dir", c.directory, "--config", configurationPath,
		"--base-port", strconv.Itoa(r.basePort + options.portOffset), "--storage-nodes", strconv.Itoa(options.storageNodeCount)})
	if err != nil {
		return err
	}
	c.processes = append(c.processes, dev)
	if err := dev.waitUntilReady(ctx, func() error {
		description, err := devcluster.Read(descriptionPath)
		c.nodes = description.Nodes
		return err
	}); err != nil {
		return err
	}
	c.client, err = client.New(client.Config{URL: c.nodes[0].HTTPURL})
	return err
}

func (c *cluster) stop() {
	for _, p := range c.processes {
		p.stop()
	}
	c.processes = nil
}

func (c *cluster) listPIDs() []int {
	var pids []int
	for _, node := range c.nodes {
		pids = append(pids, node.PID)
	}
	return pids
}

// newLoad returns the closed-loop Torvik workload, without a server.
func newLoad(seed uint64, duration time.Duration) load.ServicesConfig {
	return load.ServicesConfig{
		Target:   load.Target{AttemptTimeout: time.Minute, Timeout: waitTimeout},
		Workload: workload.Config{Seed: seed, ReplayFraction: 0.02},
		Duration: duration, Concurrency: closedLoopConcurrency, GeneratorCount: 2,
		RetryFraction: 0.05, ErasureRate: torvikErasureRate, ProbeRate: 0.5,
		// The last segment is cut within this time. The wait for compaction follows it.
		SettleTime: 3 * time.Second,
	}
}

// applyLoad sends config to the collectors of c and verifies the answers and the
// stored counts. An empty, non-nil Target.GRPCAddresses selects gRPC.
func (c *cluster) applyLoad(ctx context.Context, config load.ServicesConfig) (*load.ServicesReport, error) {
	config.Verify, config.PIDs = true, c.listPIDs()
	config.Target.Token, config.Target.CAFile = cmp.Or(config.Target.Token, c.token), c.caFile
	for _, node := range c.nodes[:collectorCount] {
		config.Target.URLs = append(config.Target.URLs, node.HTTPURL)
		if config.Target.GRPCAddresses != nil {
			config.Target.GRPCAddresses = append(config.Target.GRPCAddresses, node.GRPCAddress)
		}
	}
	report, err := load.RunServices(ctx, config)
	if err == nil && report.ViolationCount > 0 {
		err = fmt.Errorf("found %d violations: %q", report.ViolationCount, report.Descriptions)
	}
	return report, err
}

// measureLoad is applyLoad for a run whose CPU time must be complete.
func (c *cluster) measureLoad(ctx context.Context, config load.ServicesConfig) (*load.ServicesReport, error) {
	report, err := c.applyLoad(ctx, config)
	if err == nil && len(report.Warnings) > 0 {
		err = fmt.Errorf("the measurement is not valid: %q", report.Warnings)
	}
	return report, err
}

// measureEmptyCluster is measureLoad on a cluster of its own.
func (r *runner) measureEmptyCluster(ctx context.Context, options clusterOptions, config load.ServicesConfig) (report *load.ServicesReport, err error) {
	err = r.useCluster(ctx, options, func(c *cluster) (err error) {
		report, err = c.measureLoad(ctx, config)
		return err
	})
	return report, err
}

// computeBytesPerRecord returns the size of one of the two copies of a record or point.
func computeBytesPerRecord(report *load.ServicesReport) float64 {
	return float64(report.StoredBytes) / 2 / float64(report.RecordCount+report.PointCount)
}

// readHeapBytes returns the largest live heap of a node.
func (c *cluster) readHeapBytes(ctx context.Context) (float64, error) {
	largest := 0.0
	for _, node := range c.nodes {
		// A sync.Pool keeps its buffers through one collection.
		for range 2 {
			if _, err := fetchBody(ctx, node.HTTPURL+"/debug/pprof/heap?gc=1"); err != nil {
				return 0, err
			}
		}
		heapBytes, err := sumMetric(ctx, node.HTTPURL, "go_memstats_heap_alloc_bytes")
		if err != nil {
			return 0, err
		}
		largest = max(largest, heapBytes)
	}
	return largest, nil
}
