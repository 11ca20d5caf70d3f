package bench

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/load"
)

const (
	// The storm is gateways that replay their buffers as fast as they are acknowledged.
	stormBatchSize, stormConcurrency = 8000, 256
	// The live traffic is an open loop at livePeakFraction of the peak, which is within its share of a half.
	liveBatchSize    = 250
	livePeakFraction = 0.3
)

// measureReplayStorm measures the live traffic of one token while another replays, alternately with the baseline if there is one.
func (r *runner) measureReplayStorm(ctx context.Context) error {
	for range r.config.RepeatCount {
		if err := r.measureStormOf(ctx, r.config.Tombline, r.addValue); err != nil {
			return err
		}
		if r.config.Baseline != "" {
			if err := r.measureStormOf(ctx, r.config.Baseline, r.addReference); err != nil {
				return fmt.Errorf("baseline: %w", err)
			}
		}
	}
	return nil
}

func (r *runner) measureStormOf(ctx context.Context, program string, addValue func(metric, float64)) error {
	var peak float64
	if err := r.useSecureCluster(ctx, program, func(c *cluster) error {
		config := r.newOverloadLoad()
		config.SkipCounts = true
		report, err := c.applyLoad(ctx, config)
		if err == nil {
			peak = computeGoodput(report, config)
		}
		return err
	}); err != nil {
		return fmt.Errorf("peak: %w", err)
	}
	storm, live := r.newOverloadLoad(), r.newOverloadLoad()
	storm.Duration, storm.Concurrency = r.scaleSeconds(20), stormConcurrency
	storm.Workload.BatchSize, storm.Workload.ReplayFraction = stormBatchSize, 1
	live.Rate, live.Concurrency, live.Workload.BatchSize, live.ErasureRate = livePeakFraction*peak, openLoopConcurrency, liveBatchSize, 0
	var stormReport, liveReport *load.ServicesReport
	if err := r.useSecureCluster(ctx, program, func(c *cluster) (err error) {
		if storm.Target.Token, err = r.createToken(ctx, c, "gateways"); err != nil {
			return err
		}
		var group errgroup.Group
		group.Go(func() (err error) {
			stormReport, err = c.applyLoad(ctx, storm)
			return err
		})
		group.Go(func() (err error) {
			// Both end together, so that neither verifies its counts during the other.
			if err = platform.Sleep(ctx, storm.Duration-live.Duration); err == nil {
				liveReport, err = c.applyLoad(ctx, live)
			}
			return err
		})
		return group.Wait()
	}); err != nil {
		return err
	}
	addStormValue := func(m metric, value float64) {
		if m.name += ", beside a replay storm"; r.config.Baseline != "" {
			m.reference = baselineName
		}
		addValue(m, value)
	}
	stormReport.Start = liveReport.Start
	liveRate, acks := computeGoodput(liveReport, live), liveReport.Latencies[load.LatencyAck]
	r.printProgress("the peak is %.0f records/s", peak)
	addStormValue(metric{name: "Live records that pass", unit: "% of offered", isHigherBetter: true, limit: 97}, 100*liveRate/live.Rate)
	addStormValue(metric{name: "Live ack p50", unit: "ms"}, acks.P50)
	addStormValue(metric{name: "Live ack p99", unit: "ms"}, acks.P99)
	addStormValue(metric{name: "Live failed attempts", unit: "attempts"}, float64(liveReport.FailedAttemptCount))
	addStormValue(metric{name: "Goodput of both tokens", unit: "% of peak", isHigherBetter: true, limit: 90}, 100*(liveRate+computeGoodput(stormReport, live))/peak)
	return nil
}
