package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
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
				cpuTime += measureLinkSweep(b, l, s, listRandomTraces(linkCount))
			}
			b.ReportMetric(float64(cpuTime)/float64(b.N*rowCount), "CPU-ns/row")
		})
	}
}

// BenchmarkSweepForLateTraces measures the sweep of a storage replica that has built its segments before
// the link tombstones for 1% of their traces. Those are among the 225,000 of the whole cluster.
func BenchmarkSweepForLateTraces(b *testing.B) {
	const maxSweepCount = 8
	l, directory := newLedger(b), b.TempDir()
	manager := NewManager(platform.NewSystemEnv(), l.set, Config{IsRegrouping: true, Links: new(recordingLinkLedger)})
	b.Cleanup(func() { require.NoError(b, manager.Close()) })
	s, err := manager.Open(directory, Options{DefersMerges: true})
	require.NoError(b, err)
	rows := appendSegments(b, s, newSource(b, workload.Config{Seed: 1, BatchSize: 500}), 5, 250)
	rowCount, lateTraces := len(rows), [maxSweepCount]map[record.TraceDigest]bool{}
	for index := range rows {
		trace := l.set.View().Digester().DigestTrace(&rows[index].TraceID)
		if sweep := trace.Hash() % 100; sweep < maxSweepCount && rows[index].CanLink() {
			if lateTraces[sweep] == nil {
				lateTraces[sweep] = map[record.TraceDigest]bool{}
			}
			lateTraces[sweep][trace] = true
		}
	}
	var cpuTime time.Duration
	for sweep := range maxSweepCount {
		traces := slices.AppendSeq(listRandomTraces(225_000), maps.Keys(lateTraces[sweep]))
		rand.Shuffle(len(traces), func(first, second int) { traces[first], traces[second] = traces[second], traces[first] })
		cpuTime += measureLinkSweep(b, l, s, traces)
	}
	b.ReportMetric(float64(cpuTime)/float64(maxSweepCount*rowCount), "CPU-ns/row")
	b.ReportMetric(readCounter(b, s, "scrubbed_rows_total", "")/maxSweepCount, "removed-rows")
}

func listRandomTraces(count int) []record.TraceDigest {
	traces := make([]record.TraceDigest, count)
	for index := range traces {
		for position := range traces[index] {
			traces[index][position] = byte(rand.Uint32())
		}
	}
	return traces
}

// measureLinkSweep appends a link tombstone for each of traces, and returns the CPU time until s is scrubbed to them.
func measureLinkSweep(b *testing.B, l *ledger, s *Store, traces []record.TraceDigest) time.Duration {
	require.NoError(b, s.scrubber.lock.Acquire(b.Context(), 1))
	delta := tombstone.Delta{After: l.set.View().Stamp().Sequence}
	for index, trace := range traces {
		if index%tombstone.MaxEntryLinkCount == 0 {
			delta.Through = max(delta.Through, delta.After) + 1
		}
		delta.Links = append(delta.Links, tombstone.Link{Sequence: delta.Through, Erasure: 1, Trace: trace})
	}
	require.NoError(b, l.set.Apply(delta))
	startTime := getCPUTime(b)
	s.scrubber.lock.Release(1)
	for s.Status().Scrubbed.Sequence < delta.Through {
		time.Sleep(20 * time.Millisecond)
	}
	return getCPUTime(b) - startTime
}
