package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/load"
	"github.com/torvik/tombline/internal/loadtools/workload"
)

const (
	// loadFraction of the peak rate is the load at which latency is measured.
	loadFraction = 0.7
	// scrubErasureRate is 80 times Torvik's, so that a sweep is always due.
	scrubErasureRate = 20
	// latencySeconds includes two rounds of regrouping.
	latencySeconds = 110
)

func (r *runner) addAckLatencies(condition string, acks *load.Histogram) {
	if acks.Count > 0 {
		r.addValue(metric{name: "Ack p99, " + condition, unit: "ms", limit: 100}, acks.P99)
		r.addValue(metric{name: "Ack p99.9, " + condition, unit: "ms"}, acks.P999)
	}
}

func (r *runner) addQueryableLatencies(condition string, report *load.ServicesReport) {
	if delays := report.Latencies[load.LatencyQueryable]; delays != nil {
		r.addValue(metric{name: "Queryable p99, " + condition, unit: "s", limit: 10}, delays.P99/1000)
		r.addValue(metric{name: "Queryable maximum, " + condition, unit: "s", limit: 30}, delays.Max/1000)
	}
}

func (r *runner) addErasureLatency(condition string, report *load.ServicesReport) {
	if delays := report.Latencies[load.LatencyErasure]; delays != nil {
		r.addValue(metric{name: "Erasure completed p99, " + condition, unit: "s", limit: 60}, delays.P99/1000)
	}
}

// measureSustainedPeak returns the records a second at which all passes fill the CPUs. The
// rate of a short closed loop is higher, because it ends before its records are regrouped.
func (r *runner) measureSustainedPeak(ctx context.Context, options clusterOptions, config load.ServicesConfig) (rate float64, err error) {
	err = r.useCluster(ctx, options, func(c *cluster) error {
		report, err := c.measureLoad(ctx, config)
		if err != nil {
			return err
		}
		cpuCount, err := sumMetric(ctx, c.nodes[0].HTTPURL, "go_sched_gomaxprocs_threads")
		rate = min(report.RecordsPerSecond, cpuCount*report.RecordsPerCPUSecond)
		return err
	})
	return rate, err
}

// repeatAtLoadFraction finds the peak rate, then calls measure with an open loop at
// loadFraction of it and an empty cluster.
func (r *runner) repeatAtLoadFraction(ctx context.Context, options clusterOptions, measure func(context.Context, *cluster, load.ServicesConfig) error) error {
	for range r.config.RepeatCount {
		config := newStockLoad(r.scaleSeconds(12))
		peakRate, err := r.measureSustainedPeak(ctx, options, config)
		if err != nil {
			return err
		}
		config.Rate, config.Concurrency, config.ProbeRate, config.SkipUsage = loadFraction*peakRate, openLoopConcurrency, 4, true
		r.addValue(metric{name: "70% of peak in the scenario " + r.scenario, unit: "records/s", isHigherBetter: true}, config.Rate)
		if err := r.useCluster(ctx, options, func(c *cluster) error { return measure(ctx, c, config) }); err != nil {
			return err
		}
	}
	return nil
}

func (r *runner) measureLatency(ctx context.Context) error {
	return r.repeatAtLoadFraction(ctx, clusterOptions{}, r.measureSteadyLatency)
}

func (r *runner) measureScrub(ctx context.Context) error {
	return r.repeatAtLoadFraction(ctx, clusterOptions{}, r.measureScrubLatency)
}

func (r *runner) measureSpill(ctx context.Context) error {
	return r.repeatAtLoadFraction(ctx, clusterOptions{storageNodeCount: 2}, r.measureSpillLatency)
}

func (r *runner) measureSteadyLatency(ctx context.Context, c *cluster, config load.ServicesConfig) error {
	config.Duration = r.scaleSeconds(latencySeconds)
	compactionSeconds := map[int64]bool{}
	report, err := c.applyLoadDuring(ctx, config, func(ctx context.Context) error {
		for end := time.Now().Add(config.Duration); time.Now().Before(end); {
			status, err := c.client.GetCluster(ctx)
			if err != nil && !client.IsTransient(err) {
				return err
			}
			for index := 0; err == nil && index < len(status.Nodes); index++ {
				if status.Nodes[index].PendingCompactionBytes > 0 {
					// A node's report is up to a second old.
					compactionSeconds[time.Now().Unix()], compactionSeconds[time.Now().Unix()-1] = true, true
				}
			}
			if err := platform.Sleep(ctx, time.Second/2); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	r.addAckLatencies("70% of peak", report.Latencies[load.LatencyAck])
	r.addAckLatencies("70% of peak, seconds with compaction", report.SummarizeAcks(func(unixTime int64) bool { return compactionSeconds[unixTime] }))
	r.addQueryableLatencies("70% of peak", report)
	r.addErasureLatency("70% of peak", report)
	return nil
}

func (r *runner) measureScrubLatency(ctx context.Context, c *cluster, config load.ServicesConfig) error {
	config.Duration, config.ErasureRate = r.scaleSeconds(latencySeconds), scrubErasureRate
	report, err := c.applyLoad(ctx, config)
	if err != nil {
		return err
	}
	condition := fmt.Sprintf("70%% of peak, %d erasures/s", scrubErasureRate)
	r.addAckLatencies(condition, report.Latencies[load.LatencyAck])
	r.addErasureLatency(condition, report)
	return nil
}

// measureSpillLatency pauses the storage nodes for 98% of the load, so that it goes to spill.
func (r *runner) measureSpillLatency(ctx context.Context, c *cluster, config load.ServicesConfig) error {
	const pauseDuration, runDuration = 980 * time.Millisecond, 20 * time.Millisecond
	signalStorage := func(signal os.Signal) (err error) {
		for _, node := range c.nodes[collectorCount:] {
			err = errors.Join(err, signalProcess(node.PID, signal))
		}
		return err
	}
	config.Duration, config.ErasureRate = r.scaleSeconds(40), 0
	var spillBytes int64
	report, err := c.applyLoadDuring(ctx, config, func(ctx context.Context) error {
		for end := time.Now().Add(config.Duration); time.Now().Before(end); {
			if err := errors.Join(signalStorage(syscall.SIGSTOP), platform.Sleep(ctx, pauseDuration),
				signalStorage(syscall.SIGCONT), platform.Sleep(ctx, runDuration)); err != nil {
				return err
			}
		}
		status, err := c.client.GetCluster(ctx)
		for index := 0; err == nil && index < len(status.Nodes); index++ {
			spillBytes += status.Nodes[index].SpillBytes
		}
		return err
	})
	if err != nil {
		return err
	}
	const condition = "70% of peak, storage lagging"
	r.addAckLatencies(condition, report.Latencies[load.LatencyAck])
	r.addQueryableLatencies(condition, report)
	r.addValue(metric{name: "Spill at the end, " + condition, unit: "MB"}, float64(spillBytes)/1e6)
	return nil
}

func signalProcess(pid int, signal os.Signal) error {
	process, err := os.FindProcess(pid)
	if err != nil {
		return err
	}
	return errors.Join(process.Signal(signal), process.Release())
}

// applyLoadDuring is applyLoad with action running beside it.
func (c *cluster) applyLoadDuring(ctx context.Context, config load.ServicesConfig, action func(context.Context) error) (report *load.ServicesReport, err error) {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		report, err = c.applyLoad(ctx, config)
		return err
	})
	group.Go(func() error { return action(ctx) })
	err = group.Wait()
	return report, err
}

// measureFailover kills each node in turn, in a cluster of its own, at peak load.
// The verification of the load shows that nothing was lost.
func (r *runner) measureFailover(ctx context.Context) error {
	for index := range r.config.RepeatCount {
		if err := r.useCluster(ctx, clusterOptions{}, func(c *cluster) error { return r.failNode(ctx, c, index%collectorCount) }); err != nil {
			return err
		}
	}
	return nil
}

func (r *runner) failNode(ctx context.Context, c *cluster, nodeIndex int) error {
	var restarted *process
	defer func() {
		if restarted != nil {
			restarted.stop()
		}
	}()
	stop := make(chan struct{})
	config := newStockLoad(0)
	config.Stop, config.SkipUsage = stop, true
	report, err := c.applyLoadDuring(ctx, config, func(ctx context.Context) error {
		defer close(stop)
		if err := platform.Sleep(ctx, r.scaleSeconds(6)); err != nil {
			return err
		}
		outage, err := c.killLeader(ctx, nodeIndex)
		if err != nil {
			return err
		}
		r.addValue(metric{name: "Node killed at peak: its partitions take writes after", unit: "s", limit: 3}, outage.Seconds())
		if err := waitUntilExited(ctx, c.nodes[nodeIndex].PID); err != nil {
			return err
		}
		if restarted, err = r.startProcess(c.nodes[nodeIndex].Command); err != nil {
			return err
		}
		return platform.Sleep(ctx, r.scaleSeconds(6))
	})
	if err != nil {
		return err
	}
	r.addValue(metric{name: "Node killed at peak: ack p99", unit: "ms"}, report.Latencies[load.LatencyAck].P99)
	r.addValue(metric{name: "Node killed at peak: ack p99.9", unit: "ms"}, report.Latencies[load.LatencyAck].P999)
	return nil
}

// killLeader sends SIGKILL to a node and returns the time until every partition has
// acknowledged a new batch that was sent through another node.
func (c *cluster) killLeader(ctx context.Context, nodeIndex int) (time.Duration, error) {
	routing, err := c.client.GetRouting(ctx)
	if err != nil {
		return 0, err
	}
	partitions, isLeader := map[uint32]bool{}, false
	for _, slots := range routing.Ranges {
		partitions[slots.Partition] = true
		isLeader = isLeader || slots.HTTPURL == c.nodes[nodeIndex].HTTPURL
	}
	if !isLeader {
		return 0, fmt.Errorf("node %s leads no partition", c.nodes[nodeIndex].Name)
	}
	var probe workload.Batch
	workload.New(workload.Config{Phones: true, BatchSize: 1, Mix: workload.Mix{Spans: 1}}).NewGenerator(0).Next(&probe, time.Now())
	sender, err := client.NewSender(client.SenderConfig{
		URLs: []string{c.nodes[(nodeIndex+1)%collectorCount].HTTPURL}, Backoff: client.Backoff{Min: pollInterval, Max: pollInterval},
	})
	if err != nil {
		return 0, err
	}
	defer sender.Close()
	start := time.Now()
	if err := signalProcess(c.nodes[nodeIndex].PID, syscall.SIGKILL); err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	var group errgroup.Group
	for len(partitions) > 0 {
		ingestID := rand.Text()
		if slots := routing.FindRange(ingestID); slots != nil && partitions[slots.Partition] {
			delete(partitions, slots.Partition)
			group.Go(func() error {
				return sender.Deliver(ctx, client.Batch{ID: ingestID, Signal: client.SignalTraces, Body: probe.Body})
			})
		}
	}
	err = group.Wait()
	return time.Since(start), err
}
