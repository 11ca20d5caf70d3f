package store

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// BenchmarkSweepForOtherNodes measures the sweep of a storage replica for link tombstones that match none of its rows.
// Those of 15 s are 225,000 in a cluster that takes 6 million records a second, and 750,000 at 20 million.
func BenchmarkSweepForOtherNodes(b *testing.B) {
	for _, linkCount := range []int{10_000, 225_000, 750_000} {
		b.Run(fmt.Sprint("links=", linkCount), func(b *testing.B) {
			l := newLedger(b)
			s := openStore(b, vfs.NewMem(), l, Config{IsRegrouping: true}, Options{DefersMerges: true})
			rowCount := len(appendSegments(b, s, newSource(b, workload.Config{Seed: 1, BatchSize: 500}), 10, 200))
			var cpuTime time.Duration
			for b.Loop() {
				require.NoError(b, s.scrubber.lock.Acquire(b.Context(), 1))
				delta := tombstone.Delta{After: l.set.View().Stamp().Sequence}
				for index := range linkCount {
					if index%tombstone.MaxEntryLinkCount == 0 {
						delta.Through = max(delta.Through, delta.After) + 1
					}
					added := tombstone.Link{Sequence: delta.Through, Erasure: 1}
					for position := range added.Trace {
						added.Trace[position] = byte(rand.Uint32())
					}
					delta.Links = append(delta.Links, added)
				}
				require.NoError(b, l.set.Apply(delta))
				startTime := getCPUTime(b)
				s.scrubber.lock.Release(1)
				for s.Status().Scrubbed.Sequence < delta.Through {
					time.Sleep(20 * time.Millisecond)
				}
				cpuTime += getCPUTime(b) - startTime
			}
			b.ReportMetric(float64(cpuTime)/float64(b.N*rowCount), "CPU-ns/row")
		})
	}
}
