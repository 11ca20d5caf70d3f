package simulator

import (
	"context"
	"regexp"
	"strconv"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
)

// DivertingDelay is a run queue delay at which a leader diverts every batch that has a target.
const DivertingDelay = time.Second

// measureRunQueueDelay implements platform.Env.MeasureRunQueueDelay. Computation takes no virtual time, so only a fault sets it.
func (m *Machine) measureRunQueueDelay() time.Duration {
	return time.Duration(m.runQueueDelay.Load())
}

// Congest makes m report delay as the wait for its cores, and returns the function that ends that.
func (m *Machine) Congest(delay time.Duration) (end func()) {
	m.runQueueDelay.Store(int64(delay))
	return func() { m.runQueueDelay.Store(0) }
}

// divertsBatches reports whether congestCollectors runs beside the clients.
func (s *simulation) divertsBatches() bool {
	return s.scenario.HasCongestion || s.scenario.Run == nil && s.Seed%3 != 0
}

// congestCollectors keeps changing the collectors that divert all or a part of their batches, until ctx ends.
func (i Injector) congestCollectors(ctx context.Context) {
	for ctx.Err() == nil {
		var ends []func()
		for _, m := range i.ListMachinesWithRole(cluster.RoleCollector) {
			ends = append(ends, m.Congest(Pick(i.Random, 0, 0, 35*time.Millisecond, DivertingDelay, DivertingDelay)))
		}
		_ = platform.Sleep(ctx, DrawDuration(i.Random, 0, 4*time.Second))
		CombineEnds(ends)()
	}
}

var divertedCountPattern = regexp.MustCompile(`(?m)^tombline_ingest_diverted_batches_total (\d+)$`)

// ParseDivertedCount returns the number of diverted batches in the metrics text.
func ParseDivertedCount(text []byte) (count int) {
	if match := divertedCountPattern.FindSubmatch(text); match != nil {
		count, _ = strconv.Atoi(string(match[1])) // It has only digits.
	}
	return count
}
