package test

import (
	"testing"
	"time"

	"github.com/torvik/tombline/internal/loadtools/load"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

func TestCountsAreExactWithEveryWayToNameARider(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	traits := workload.RealisticTraits
	traits.DeviceAndSessionIDs, traits.NonPersonFraction, traits.MergedKeyFraction = true, 0.3, 0.5
	traits.LateRootFraction, traits.MaxLateRootDelay = 0.1, 2*time.Second
	report, err := load.RunServices(t.Context(), load.ServicesConfig{
		Target:   load.Target{URLs: harness.StartCluster(t, harness.Options{}).ListURLs(), Timeout: harness.Timeout},
		Workload: workload.Config{Seed: 1, BatchSize: 50, RiderCount: 500, Traits: traits},
		Duration: 15 * time.Second, Rate: 3000, Concurrency: 16, GeneratorCount: 1, RetryFraction: 0.1, ErasureRate: 1, Verify: true, SkipUsage: true,
	})
	require.NoError(t, err)
	if !report.Verified || report.ErasureCount == 0 {
		t.Errorf("%d erasures with the violations %+v, expected some erasures and no violation", report.ErasureCount, report.Violations)
	}
}
