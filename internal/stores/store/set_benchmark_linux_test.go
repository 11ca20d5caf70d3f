package store

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/locator"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/testsupport/require"
)

var (
	benchmarkFileCount    = flag.Int("store.files", 12_000, "files in the set of BenchmarkLargeSet")
	benchmarkLocatorCount = flag.Int("store.locator-segments", 0, "Config.MinLocatorSegmentCount")
)

// BenchmarkLargeSet restarts a set with as many files as a storage node has on day 30, from a
// cold page cache, and then erases a burst. Each rider has as many files and rows in each file as
// the mean rider, but a file has only eight riders, so its indexes are far smaller than a block's.
func BenchmarkLargeSet(b *testing.B) {
	const filesPerRider, rowsPerRider, ridersPerFile = 43, 800, 8
	l, directory, groupCount := newLedger(b), b.TempDir(), *benchmarkFileCount/filesPerRider
	openSet := func() *Set {
		set, err := NewManager(platform.NewSystemEnv(), l.set, Config{MinLocatorSegmentCount: *benchmarkLocatorCount}).OpenSet(directory, SetOptions{})
		require.NoError(b, err)
		return set
	}
	set, builder := openSet(), build.NewBuilder()
	templates := filterRows(newSource(b, workload.Config{Seed: 1}).nextRows(l.set.View(), 100), func(row *record.Row) bool { return len(row.NamedSubjects()) == 0 })
	for group := range groupCount {
		rows := slices.Clone(templates[:rowsPerRider*ridersPerFile])
		for index := range rows {
			rows[index].Attributes = slices.Concat(rows[index].Attributes, encodeAttributes("user.id", fmt.Sprint("r", group, "x", index%ridersPerFile)))
			rows[index].Subjects = nil
			l.set.View().Matcher().SetSubjects(&rows[index])
		}
		builder.Reset()
		builder.Add(rows)
		for window := range filesPerRider {
			_, err := set.GetShard(fmt.Sprint(window, ".rows.", group)).BuildRun(b.Context(), builder, Range{Through: 1}, watermark.Stamp{}, time.Now())
			require.NoError(b, err)
		}
	}
	time.Sleep(2 * locatorBuildInterval)
	require.NoError(b, set.Close())
	erasedCount := 0
	eraseRiders := func(count int) {
		for ; count > 0; count, erasedCount = count-1, erasedCount+1 {
			l.erase(l.digestSubject("user.id", fmt.Sprint("r", erasedCount%groupCount, "x", erasedCount/groupCount)))
		}
	}
	waitForSequence := func(sequence int) {
		require.NoError(b, set.changed.WaitUntil(b.Context(), func() bool { return set.Status().Scrubbed.Sequence >= logpos.Sequence(sequence) }))
	}

	eraseRiders(maxUnrecordedTombstoneCount)
	evictDirectory(b, directory)
	start := time.Now()
	set = openSet()
	defer set.Close()
	b.ReportMetric(time.Since(start).Seconds(), "open-s")
	waitForSequence(erasedCount)
	b.ReportMetric(time.Since(start).Seconds(), "restart-s")

	time.Sleep(maxSweepPause)
	evictDirectory(b, directory)
	start = time.Now()
	eraseRiders(1)
	waitForSequence(erasedCount)
	b.ReportMetric(time.Since(start).Seconds(), "one-erasure-s")

	evictDirectory(b, directory)
	burstCount := groupCount * ridersPerFile / 2
	start, startCPU := time.Now(), getCPUTime(b)
	eraseRiders(burstCount)
	waitForSequence(erasedCount - burstCount + minSweepWeight/2)
	b.ReportMetric(time.Since(start).Seconds(), "first-64-s")
	waitForSequence(erasedCount)
	b.ReportMetric(float64(burstCount)/time.Since(start).Seconds(), "erasures/s")
	b.ReportMetric((getCPUTime(b)-startCPU).Seconds()*1000/float64(burstCount*filesPerRider), "cpu-ms/file")
}

// BenchmarkLocator covers 32 runs of 400,000 rows one at a time, and reports the CPU time of that and of the merges.
func BenchmarkLocator(b *testing.B) {
	l, rows, builder := newLedger(b), newSource(b, workload.Config{Seed: 1, Profile: workload.Profile(*benchmarkProfile)}), build.NewBuilder()
	// The set runs no task.
	set, err := NewManager(platform.NewSystemEnv(), l.set, Config{MinLocatorSegmentCount: 1}).loadSet(b.TempDir(), SetOptions{})
	require.NoError(b, err)
	defer set.Close()
	var cpuTimes [locator.KindCount]time.Duration
	var rowCount float64
	for index := range 32 {
		for builder.Reset(); builder.RowCount() < 400_000; {
			builder.Add(rows.nextBatch(l.set.View()))
		}
		run, err := set.GetShard(fmt.Sprint(index)).BuildRun(b.Context(), builder, Range{Through: 1}, watermark.Stamp{}, time.Now())
		require.NoError(b, err)
		rowCount += float64(run.RowCount)
		for kind := range locator.KindCount {
			start := getCPUTime(b)
			set.locator.nextBuildTimes[kind] = time.Time{}
			for delay := time.Duration(0); delay == 0; require.NoError(b, err) {
				delay, err = set.locator.maintainRuns(b.Context(), kind)
			}
			cpuTimes[kind] += getCPUTime(b) - start
		}
	}
	for kind := range locator.KindCount {
		var entryCount int64
		for _, r := range set.locator.listRunsLocked(kind) {
			entryCount += r.liveEntryCount
		}
		b.ReportMetric(float64(cpuTimes[kind])/rowCount, fmt.Sprint(kind, "-ns/row"))
		b.ReportMetric(float64(entryCount)/rowCount, fmt.Sprint(kind, "/row"))
	}
}
