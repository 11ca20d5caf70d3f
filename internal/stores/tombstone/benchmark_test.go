package tombstone

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func measureHeapMegabytes() float64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc) / 1e6
}

// BenchmarkTenMillion loads 10 million tombstones into a temporary directory
// (about 400 MB) and measures the heap, Open, misses and hits.
func BenchmarkTenMillion(b *testing.B) {
	const tombstoneCount, batchSize, rowCount = 10_000_000, 10_000, 500
	env, directory := platform.NewSystemEnv(), b.TempDir()
	initialHeap := measureHeapMegabytes()
	set, err := Open(env, directory, [32]byte{})
	require.NoError(b, err)
	var applyTime, maxApplyTime time.Duration
	var maxHeap float64
	for after := logpos.Sequence(0); after < tombstoneCount; after += batchSize {
		delta := makeDelta(after, after+batchSize)
		start := time.Now()
		require.NoError(b, set.Apply(delta))
		applyTime, maxApplyTime = applyTime+time.Since(start), max(maxApplyTime, time.Since(start))
		maxHeap = max(maxHeap, measureHeapMegabytes()-initialHeap)
	}
	b.Logf("load: %v, slowest Apply %v, peak heap %.1f MB, %d runs", applyTime, maxApplyTime, maxHeap, len(set.index.listRuns()))
	require.NoError(b, set.Close())

	b.Run("Open", func(b *testing.B) {
		for b.Loop() {
			set, err = Open(env, directory, [32]byte{})
			require.NoError(b, err)
			require.NoError(b, set.Close())
		}
	})
	set, err = Open(env, directory, [32]byte{})
	require.NoError(b, err)
	defer set.Close()
	b.Logf("heap after Open: %.1f MB", measureHeapMegabytes()-initialHeap)

	view, random := set.View(), rand.New(rand.NewPCG(1, 0))
	rows := make([]record.Row, rowCount)
	for index := range rows {
		rows[index].Subjects = make([]record.SubjectDigest, 1)
	}
	// measure reports the time of probe alone, on new subjects from firstNumber on.
	measure := func(name string, firstNumber uint64, probe func()) {
		b.Run(name, func(b *testing.B) {
			var elapsed time.Duration
			for b.Loop() {
				for index := range rows {
					rows[index].Subjects[0] = makeDigest(firstNumber + random.Uint64N(tombstoneCount))
				}
				start := time.Now()
				probe()
				elapsed += time.Since(start)
			}
			b.ReportMetric(float64(elapsed)/float64(b.N*rowCount), "ns/row")
		})
	}
	var sequences []logpos.Sequence
	probeBatch := func() { sequences, _, _ = view.FindErasures(sequences, rows) }
	measure("MissByRow", 1<<40, func() {
		for index := range rows {
			_, _ = view.FindErasure(rows[index].Subjects)
		}
	})
	measure("MissByBatch", 1<<40, probeBatch)
	measure("Hit", 1, probeBatch)
}
