package bench

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/load"
)

const (
	overloadConcurrency = 8192
	// overloadSenderCount gRPC connections to each node carry that many streams.
	overloadSenderCount = 64
	// bystanderRate is 40 batches a second.
	bystanderRate = 17_000
)

// computeGoodput returns the records a second that were acknowledged in the whole seconds
// of the sending, which excludes the retries after its end.
func computeGoodput(report *load.ServicesReport, config load.ServicesConfig) float64 {
	firstSecond, endSecond := report.Start.Unix()+1, report.Start.Add(config.Duration).Unix()
	if endSecond <= firstSecond {
		return report.RecordsPerSecond
	}
	var recordCount int64
	for _, second := range report.Series {
		if second.UnixTime >= firstSecond && second.UnixTime < endSecond {
			recordCount += second.RecordCount
		}
	}
	return float64(recordCount) / float64(endSecond-firstSecond)
}

// newGzipLoad returns a load for which the generator needs about as much CPU time as the servers.
func (r *runner) newGzipLoad(seconds float64) load.ServicesConfig {
	config := newLoad(platform.RandomUint64(), r.scaleSeconds(seconds))
	if config.Target.Gzip, config.GeneratorCount = true, 4; r.config.SkipErasures {
		config.ErasureRate = 0
	}
	return config
}

func (r *runner) newOverloadLoad() load.ServicesConfig {
	config := r.newGzipLoad(15)
	config.SkipUsage = true
	return config
}

func (r *runner) measureHTTPOverload(ctx context.Context) error {
	return r.measureOverload(ctx, "HTTP", nil)
}

func (r *runner) measureGRPCOverload(ctx context.Context) error {
	return r.measureOverload(ctx, "gRPC", []string{})
}

// measureOverload finds the peak rate, and offers twice that to an empty cluster.
func (r *runner) measureOverload(ctx context.Context, protocol string, grpcAddresses []string) error {
	measureGoodput := func(config load.ServicesConfig) (goodput float64, err error) {
		err = r.useCluster(ctx, clusterOptions{}, func(c *cluster) error {
			// The open loop falls behind its schedule, which measureLoad would refuse.
			report, err := c.applyLoad(ctx, config)
			if err == nil {
				goodput = computeGoodput(report, config)
				r.printProgress("%.0f records/s with %d in flight, %d failed attempts", goodput, config.Concurrency, report.FailedAttemptCount)
			}
			return err
		})
		return goodput, err
	}
	for range r.config.RepeatCount {
		config := r.newOverloadLoad()
		config.Target.GRPCAddresses = grpcAddresses
		peak, err := measureGoodput(config)
		if err != nil {
			return fmt.Errorf("peak: %w", err)
		}
		config.Rate, config.Concurrency, config.Target.SenderCount = 2*peak, overloadConcurrency, overloadSenderCount
		goodput, err := measureGoodput(config)
		if err != nil {
			return fmt.Errorf("overload: %w", err)
		}
		r.addValue(metric{name: "Peak, " + protocol + " with gzip", unit: "records/s", isHigherBetter: true}, peak)
		r.addValue(metric{name: "Goodput at twice the peak, " + protocol, unit: "% of peak", isHigherBetter: true, limit: 90}, 100*goodput/peak)
	}
	return nil
}

// measureFairness compares the latency of a token on an idle cluster with that while another token floods it.
func (r *runner) measureFairness(ctx context.Context) error {
	for range r.config.RepeatCount {
		if err := r.useSecureCluster(ctx, r.config.Tombline, func(c *cluster) (err error) {
			flood := r.newOverloadLoad()
			flood.Concurrency = overloadConcurrency
			if flood.Target.Token, err = r.createToken(ctx, c, "flood"); err != nil {
				return err
			}
			measureBystander := func(condition string, seconds float64) error {
				config := r.newOverloadLoad()
				config.Duration, config.Rate, config.Concurrency, config.ErasureRate = r.scaleSeconds(seconds), bystanderRate, openLoopConcurrency, 0
				report, err := c.applyLoad(ctx, config)
				if err == nil {
					acks := report.Latencies[load.LatencyAck]
					r.addValue(metric{name: "Ack p50 of a token, " + condition, unit: "ms"}, acks.P50)
					r.addValue(metric{name: "Ack p99 of a token, " + condition, unit: "ms"}, acks.P99)
					r.addValue(metric{name: "Failed attempts of a token, " + condition, unit: "attempts"}, float64(report.FailedAttemptCount))
				}
				return err
			}
			if err := measureBystander("idle cluster", 4); err != nil {
				return err
			}
			var group errgroup.Group
			group.Go(func() error {
				_, err := c.applyLoad(ctx, flood)
				return err
			})
			group.Go(func() error {
				// The senders of the flood first open their connections.
				if err := platform.Sleep(ctx, r.scaleSeconds(5)); err != nil {
					return err
				}
				return measureBystander("beside a flooding token", 10)
			})
			return group.Wait()
		}); err != nil {
			return err
		}
	}
	return nil
}
