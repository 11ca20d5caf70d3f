package bench

import (
	"context"
	"fmt"

	"github.com/torvik/tombline/internal/loadtools/load"
)

const phoneBatchSize, phoneConcurrency = 10, 1024

func (r *runner) newPhoneLoad(seconds float64) load.ServicesConfig {
	config := r.newGzipLoad(seconds)
	config.Workload.BatchSize, config.Workload.Phones = phoneBatchSize, true
	config.Concurrency = phoneConcurrency
	return config
}

// measurePhones covers phone batches at peak, on connections that stay open.
func (r *runner) measurePhones(ctx context.Context) error {
	for range r.config.RepeatCount {
		report, err := r.compareIngest(ctx, "phone batches", r.newPhoneLoad(15))
		if err != nil {
			return err
		}
		r.addValue(metric{name: "Phone batches, gzip", unit: "requests/CPU-s", isHigherBetter: true, limit: 10_000}, report.RequestsPerCPUSecond)
		r.addValue(metric{name: "Phone batches, gzip, peak", unit: "requests/s", isHigherBetter: true}, float64(report.RequestCount)/report.End.Sub(report.Start).Seconds())
		r.addValue(metric{name: "Phone batches, gzip, ack p99 at peak", unit: "ms"}, report.Latencies[load.LatencyAck].P99)
	}
	return nil
}

// newTLSPhoneScenario returns a scenario of phone batches with TLS and a token.
func newTLSPhoneScenario(name, description string, mode load.ConnectionMode) scenario {
	return scenario{name, func(r *runner, ctx context.Context) error {
		for range r.config.RepeatCount {
			config := r.newPhoneLoad(15)
			config.Target.ConnectionMode = mode
			if err := r.useSecureCluster(ctx, r.config.Tombline, func(c *cluster) error {
				report, err := c.measureLoad(ctx, config)
				if err != nil {
					return err
				}
				r.addValue(metric{name: "Phone batches, " + description, unit: "requests/CPU-s", isHigherBetter: true}, report.RequestsPerCPUSecond)
				if mode == load.ConnectionResume {
					r.addValue(metric{name: "Resumed TLS handshakes", unit: "%", isHigherBetter: true}, 100*float64(report.ResumedHandshakeCount)/float64(report.HandshakeCount))
				}
				return nil
			}); err != nil {
				return fmt.Errorf("%s: %w", description, err)
			}
		}
		return nil
	}}
}
