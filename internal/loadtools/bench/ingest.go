package bench

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/load"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
)

const pairName = "Victoria pair"

func newEfficiencyMetric(name, reference string, minAdvantage float64) metric {
	return metric{name: name, unit: "records/CPU-s", reference: reference, isHigherBetter: true, minAdvantage: minAdvantage}
}

// selectSignal returns config with only the records of signal.
func selectSignal(config load.ServicesConfig, signal record.Signal) load.ServicesConfig {
	config.Workload.Mix = map[record.Signal]workload.Mix{record.Traces: {Spans: 1}, record.Logs: {Logs: 1}, record.Metrics: {Points: 1}}[signal]
	return config
}

// measureEfficiency adds the records a CPU-second of config on an empty cluster to m.
func (r *runner) measureEfficiency(ctx context.Context, m metric, config load.ServicesConfig) (*load.ServicesReport, error) {
	report, err := r.measureEmptyCluster(ctx, clusterOptions{}, config)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", m.name, err)
	}
	r.addValue(m, report.RecordsPerCPUSecond)
	return report, nil
}

// measurePair returns the cost of a span and of a log record of config.
func (r *runner) measurePair(ctx context.Context, config load.ServicesConfig) (span, log cost, err error) {
	if span, err = r.measurePeer(ctx, victoriaTraces, selectSignal(config, record.Traces)); err == nil {
		log, err = r.measurePeer(ctx, victoriaLogs, selectSignal(config, record.Logs))
	}
	return span, log, err
}

// measureIngest covers the Torvik workload and each signal alone.
func (r *runner) measureIngest(ctx context.Context) error {
	roundRobin := newEfficiencyMetric("Ingest, Torvik workload, round-robin", pairName, 5)
	direct := newEfficiencyMetric("Ingest, Torvik workload, direct routing", pairName, 5)
	baseline := newEfficiencyMetric("Ingest, Torvik workload, against an earlier build", "baseline", 0)
	size := metric{name: "Stored size, one copy", unit: "B/record", reference: pairName, limit: 40}
	signals := map[record.Signal]metric{
		record.Traces:  newEfficiencyMetric("Ingest, spans alone", getPeerName(record.Traces), 2),
		record.Logs:    newEfficiencyMetric("Ingest, log records alone", getPeerName(record.Logs), 2),
		record.Metrics: newEfficiencyMetric("Ingest, metric points alone", "", 0),
	}
	for range r.config.RepeatCount {
		seed := platform.RandomUint64()
		config := newLoad(seed, r.scaleSeconds(45))
		report, err := r.measureEfficiency(ctx, roundRobin, config)
		if err != nil {
			return err
		}
		r.addValue(metric{name: "Ingest, Torvik workload, round-robin, peak", unit: "records/s", isHigherBetter: true}, report.RecordsPerSecond)
		r.addValue(size, computeBytesPerRecord(report))
		if r.config.Baseline != "" {
			earlier, err := r.measureEmptyCluster(ctx, clusterOptions{isBaseline: true}, config)
			if err != nil {
				return fmt.Errorf("baseline: %w", err)
			}
			r.addValue(baseline, report.RecordsPerCPUSecond)
			r.addReference(baseline, earlier.RecordsPerCPUSecond)
		}
		if r.hasPeers() {
			span, log, err := r.measurePair(ctx, newLoad(seed, r.scaleSeconds(20)))
			if err != nil {
				return err
			}
			pair := weighCosts(span, log)
			r.addReference(roundRobin, 1/pair.cpuSeconds)
			r.addReference(direct, 1/pair.cpuSeconds)
			r.addReference(size, pair.storedBytes)
			r.addReference(signals[record.Traces], 1/span.cpuSeconds)
			r.addReference(signals[record.Logs], 1/log.cpuSeconds)
		}
		config.Target.DirectRouting = true
		if _, err := r.measureEfficiency(ctx, direct, config); err != nil {
			return err
		}
		for _, signal := range record.Signals {
			if _, err := r.measureEfficiency(ctx, signals[signal], selectSignal(newLoad(seed, r.scaleSeconds(20)), signal)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *runner) measureRichProfile(ctx context.Context) error {
	efficiency := newEfficiencyMetric("Ingest, rich profile", pairName, 4)
	size := metric{name: "Stored size, rich profile", unit: "B/record", reference: pairName}
	for range r.config.RepeatCount {
		config := newLoad(platform.RandomUint64(), r.scaleSeconds(45))
		config.Workload.Profile = workload.Rich
		report, err := r.measureEfficiency(ctx, efficiency, config)
		if err != nil {
			return err
		}
		r.addValue(size, computeBytesPerRecord(report))
		if r.hasPeers() {
			config.Duration = r.scaleSeconds(20)
			span, log, err := r.measurePair(ctx, config)
			if err != nil {
				return err
			}
			pair := weighCosts(span, log)
			r.addReference(efficiency, 1/pair.cpuSeconds)
			r.addReference(size, pair.storedBytes)
		}
	}
	return nil
}

// measureBatchShapes covers the protocols, compression and batch sizes.
func (r *runner) measureBatchShapes(ctx context.Context) error {
	const gatewayBatchSize = 8000
	shapes := []struct {
		name                   string
		batchSize, concurrency int
		isGRPC, isGzip         bool
	}{
		{name: "Ingest, gRPC", concurrency: closedLoopConcurrency, isGRPC: true},
		{name: "Ingest, gzip", concurrency: closedLoopConcurrency, isGzip: true},
		{name: "Ingest, gateway batches", batchSize: gatewayBatchSize, concurrency: 12},
		{name: "Ingest, gateway batches, gzip", batchSize: gatewayBatchSize, concurrency: 12, isGzip: true},
	}
	for range r.config.RepeatCount {
		for _, shape := range shapes {
			config := newLoad(platform.RandomUint64(), r.scaleSeconds(10))
			config.Workload.BatchSize = shape.batchSize
			config.Concurrency, config.Target.Gzip = shape.concurrency, shape.isGzip
			if shape.isGRPC {
				config.Target.GRPCAddresses = []string{}
			}
			if _, err := r.measureEfficiency(ctx, newEfficiencyMetric(shape.name, "", 0), config); err != nil {
				return err
			}
		}
	}
	return nil
}

// measureTombstones loads two clusters, only one of which has tombstones, at the same time
// on the same cores. Between consecutive runs, the machine drifts by more than their cost.
func (r *runner) measureTombstones(ctx context.Context) error {
	return r.useCluster(ctx, clusterOptions{}, func(with *cluster) error {
		preload := newLoad(platform.RandomUint64(), r.scaleSeconds(1))
		preload.TombstoneCount, preload.Rate = r.config.TombstoneCount, 10_000
		if _, err := with.applyLoad(ctx, preload); err != nil {
			return err
		}
		return r.useCluster(ctx, clusterOptions{portOffset: secondPortOffset}, func(without *cluster) error {
			preload.TombstoneCount = 0
			if _, err := without.applyLoad(ctx, preload); err != nil {
				return err
			}
			return r.compareTombstoneCost(ctx, with, without)
		})
	})
}

func (r *runner) compareTombstoneCost(ctx context.Context, with, without *cluster) error {
	name := formatNumber(float64(r.config.TombstoneCount)) + " tombstones"
	efficiency := newEfficiencyMetric("Ingest with "+name, "without", 0.95)
	// After a load, the pooled buffers of two clusters differ by tens of megabytes.
	heapBytesWith, err := with.readHeapBytes(ctx)
	if err != nil {
		return err
	}
	heapBytesWithout, err := without.readHeapBytes(ctx)
	if err != nil {
		return err
	}
	r.addValue(metric{name: "Added heap of a node with " + name + " and their ledger", unit: "MB", limit: 64}, (heapBytesWith-heapBytesWithout)/1e6)
	for range r.config.RepeatCount {
		if err := waitUntilIdle(ctx, append(with.listPIDs(), without.listPIDs()...)); err != nil {
			return err
		}
		config := newLoad(platform.RandomUint64(), r.scaleSeconds(20))
		var efficiencies [2]float64
		var group errgroup.Group
		for index, c := range []*cluster{with, without} {
			group.Go(func() error {
				report, err := c.measureLoad(ctx, config)
				if err == nil {
					efficiencies[index] = report.RecordsPerCPUSecond
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		r.addValue(efficiency, efficiencies[0])
		r.addReference(efficiency, efficiencies[1])
	}
	return nil
}
