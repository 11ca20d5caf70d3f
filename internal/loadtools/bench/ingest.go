package bench

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/load"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
)

const pairName, baselineName = "Victoria pair", "baseline"

func newEfficiencyMetric(name, reference string, minAdvantage float64) metric {
	return metric{name: name, unit: "records/CPU-s", reference: reference, isHigherBetter: true, minAdvantage: minAdvantage}
}

// selectSignal returns config with only spans or only log records.
func selectSignal(config load.ServicesConfig, signal record.Signal) load.ServicesConfig {
	config.Workload.Mix = map[record.Signal]workload.Mix{record.Traces: {Spans: 1}, record.Logs: {Logs: 1}}[signal]
	return config
}

// newStockLoad is newLoad as an unmodified exporter sends it: gRPC with gzip, to any node, while erased riders still send.
func newStockLoad(duration time.Duration) load.ServicesConfig {
	config := newLoad(platform.RandomUint64(), duration)
	config.Target.GRPCAddresses, config.Target.Gzip = []string{}, true
	config.ErasedFraction = workload.DefaultErasedFraction
	return config
}

// newIngestScenario returns a scenario of the stock load with profile and mix.
func newIngestScenario(name, description string, profile workload.Profile, mix workload.Mix) scenario {
	return scenario{name, func(r *runner, ctx context.Context) error {
		for range r.config.RepeatCount {
			config := newStockLoad(r.scaleSeconds(45))
			config.Workload.Profile, config.Workload.Mix = profile, mix
			if _, err := r.compareIngest(ctx, description, config); err != nil {
				return fmt.Errorf("%s: %w", description, err)
			}
		}
		return nil
	}}
}

// compareIngest sends config to an empty cluster, whose report it returns, and then to the baseline and the peers.
func (r *runner) compareIngest(ctx context.Context, description string, config load.ServicesConfig) (*load.ServicesReport, error) {
	report, err := r.measureEmptyCluster(ctx, clusterOptions{}, config)
	if err != nil {
		return nil, err
	}
	efficiency := newEfficiencyMetric("Ingest, "+description, pairName, 0)
	size := metric{name: "Stored size, " + description, unit: "B/record", reference: pairName}
	r.addValue(efficiency, report.RecordsPerCPUSecond)
	r.addValue(size, computeBytesPerRecord(report))
	if r.config.Baseline != "" {
		earlier, err := r.measureEmptyCluster(ctx, clusterOptions{isBaseline: true}, config)
		if err != nil {
			return nil, fmt.Errorf("baseline: %w", err)
		}
		comparison := newEfficiencyMetric("Ingest, "+description+", against the baseline", baselineName, 0)
		r.addValue(comparison, report.RecordsPerCPUSecond)
		r.addReference(comparison, earlier.RecordsPerCPUSecond)
	}
	if r.hasPeers() {
		// VictoriaLogs has no gRPC.
		config.Duration, config.Target.GRPCAddresses = r.scaleSeconds(20), nil
		span, err := r.measurePeer(ctx, victoriaTraces, selectSignal(config, record.Traces))
		if err != nil {
			return nil, err
		}
		log, err := r.measurePeer(ctx, victoriaLogs, selectSignal(config, record.Logs))
		if err != nil {
			return nil, err
		}
		pair := weighCosts(span, log, cmp.Or(config.Workload.Mix, workload.DefaultMix))
		r.printProgress("%s spans and %s log records a CPU-second in the peers", formatNumber(1/span.cpuSeconds), formatNumber(1/log.cpuSeconds))
		r.addReference(efficiency, 1/pair.cpuSeconds)
		r.addReference(size, pair.storedBytes)
	}
	return report, nil
}

// measureBatchShapes covers the senders that differ from the stock load in one respect.
func (r *runner) measureBatchShapes(ctx context.Context) error {
	shapes := []struct {
		name   string
		modify func(*load.ServicesConfig)
	}{
		{"Ingest, HTTP", func(config *load.ServicesConfig) { config.Target.GRPCAddresses = nil }},
		{"Ingest, uncompressed", func(config *load.ServicesConfig) { config.Target.Gzip = false }},
		{"Ingest, direct routing", func(config *load.ServicesConfig) { config.Target.DirectRouting = true }},
		{"Ingest, gateway batches", func(config *load.ServicesConfig) { config.Workload.BatchSize, config.Concurrency = 8000, 12 }},
	}
	for range r.config.RepeatCount {
		for _, shape := range shapes {
			config := newStockLoad(r.scaleSeconds(15))
			shape.modify(&config)
			report, err := r.measureEmptyCluster(ctx, clusterOptions{}, config)
			if err != nil {
				return fmt.Errorf("%s: %w", shape.name, err)
			}
			r.addValue(newEfficiencyMetric(shape.name, "", 0), report.RecordsPerCPUSecond)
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
		config := newStockLoad(r.scaleSeconds(20))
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
