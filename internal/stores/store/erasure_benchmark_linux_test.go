package store

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/testsupport/require"
)

var benchmarkStoreCount = flag.Int("store.stores", 1, "BenchmarkErasure: how many of the partitions are stored")

const (
	benchmarkGeneratorCount = 8
	// One rider in riderSampleFactor is in the sample.
	riderSampleFactor = 128
)

// benchmarkNode is the storage replicas of several partitions on the real filesystem.
type benchmarkNode struct {
	ledger *ledger
	stores []*Store
	// riders is a uniform sample of the riders that have a row.
	riders   []record.SubjectDigest
	rowCount atomic.Int64
}

// partitionLoader builds the segments of one store from the batches of all generators.
type partitionLoader struct {
	mutex   sync.Mutex
	store   *Store
	builder build.Builder
	offset  logpos.Offset
	riders  map[record.SubjectDigest]bool
}

func (p *partitionLoader) addBatch(b *testing.B, rows []record.Row) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.offset++
	for index := range rows {
		rows[index].Position = record.Position{Offset: p.offset, Ordinal: uint32(index)}
		if digests := rows[index].NamedSubjects(); len(digests) > 0 && digests[0][15]%riderSampleFactor == 0 {
			p.riders[digests[0]] = true
		}
	}
	if p.builder.Add(rows); p.builder.RowCount() < *benchmarkSegmentRows {
		return nil
	}
	defer p.builder.Reset()
	return p.store.Build(b.Context(), &p.builder, Range{After: p.store.Status().Through, Through: p.offset}, p.store.MinWatermark(), testEpoch, 0)
}

func loadBenchmarkNode(b *testing.B) *benchmarkNode {
	n := &benchmarkNode{ledger: newLedger(b)}
	config := Config{
		PageBytes: *benchmarkPageBytes, FanIn: *benchmarkFanIn, MaxSegmentRowCount: *benchmarkMaxSegmentRows,
		IdleMergeDelay: 5 * time.Second, MergeConcurrency: *benchmarkStoreCount,
	}
	manager := NewManager(platform.NewSystemEnv(), n.ledger.set, config)
	loaders := make([]partitionLoader, *benchmarkStoreCount)
	for index := range loaders {
		s, err := manager.Open(b.TempDir(), Options{})
		require.NoError(b, err)
		n.stores, loaders[index].store, loaders[index].riders = append(n.stores, s), s, map[record.SubjectDigest]bool{}
	}
	b.Cleanup(func() { require.NoError(b, manager.Close()) })
	traffic, matcher := workload.New(workload.Config{Seed: 1, Profile: workload.Profile(*benchmarkProfile)}), n.ledger.set.View().Matcher()
	var generators sync.WaitGroup
	errs := make([]error, benchmarkGeneratorCount)
	for stream := range uint64(benchmarkGeneratorCount) {
		generators.Go(func() {
			generator, random := traffic.NewGenerator(stream), rand.New(rand.NewPCG(stream, 1))
			var request workload.Batch
			var batch record.Batch
			for now := testEpoch; errs[stream] == nil && n.rowCount.Load() < int64(*benchmarkRowCount); now = now.Add(time.Millisecond) {
				generator.Next(&request, now)
				if partition := random.IntN(*benchmarkPartitionCount); partition < len(loaders) {
					batch.Reset()
					_, err := otlp.Parse(&batch, request.Signal, request.Body)
					matcher.FillSubjects(&batch)
					errs[stream] = errors.Join(err, loaders[partition].addBatch(b, batch.Rows))
					n.rowCount.Add(int64(len(batch.Rows)))
				}
			}
		})
	}
	generators.Wait()
	require.NoError(b, errors.Join(errs...))
	riders := map[record.SubjectDigest]bool{}
	for index, s := range n.stores {
		n.rowCount.Add(-int64(loaders[index].builder.RowCount()))
		waitForStatus(b, s, func(current Status) bool { return current.PendingCompactionBytes == 0 })
		require.NoError(b, s.collector.collectGarbage())
		for rider := range loaders[index].riders {
			if !riders[rider] {
				riders[rider], n.riders = true, append(n.riders, rider)
			}
		}
	}
	rand.Shuffle(len(n.riders), func(i, j int) { n.riders[i], n.riders[j] = n.riders[j], n.riders[i] })
	return n
}

// countHits returns the number of segments and of pages that hold rider.
func (n *benchmarkNode) countHits(b *testing.B, rider record.SubjectDigest) (segmentCount, pageCount int) {
	for _, s := range n.stores {
		snapshot, entries := s.Snapshot(), map[*entry]bool{}
		for _, signal := range record.Signals {
			plan, err := snapshot.Plan(Selection{Signal: signal, Subject: &rider}, n.ledger.set.View())
			require.NoError(b, err)
			pageCount += len(plan.Pages)
			for _, e := range plan.entries {
				entries[e] = true
			}
		}
		segmentCount += len(entries)
		snapshot.Release()
	}
	return segmentCount, pageCount
}

// evictDirectory makes the next reads of the files in directory go to the disk.
func evictDirectory(b *testing.B, directory string) {
	files, err := os.ReadDir(directory)
	require.NoError(b, err)
	for _, listed := range files {
		// The state file can be in the middle of its replacement.
		if file, err := os.Open(filepath.Join(directory, listed.Name())); err == nil {
			require.NoError(b, errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
		}
	}
}

// runSweeps erases the result of next in each iteration and reports the means of a sweep.
func (n *benchmarkNode) runSweeps(b *testing.B, isCold bool, next func() []record.SubjectDigest) {
	first := n.stores[0]
	bytesBefore, segmentsBefore := readCounter(b, first, "written_bytes_total", operationScrub), readCounter(b, first, "scrubbed_segments_total", "")
	var cpuTime, elapsed time.Duration
	totalPageCount := 0
	for b.Loop() {
		riders := next()
		for _, rider := range riders {
			_, pageCount := n.countHits(b, rider)
			totalPageCount += pageCount
		}
		if isCold {
			for _, s := range n.stores {
				evictDirectory(b, s.directory.Path)
			}
		}
		// The scrubber pauses after a sweep.
		time.Sleep(min(sweepPauseFactor*elapsed, maxSweepPause))
		start, startTime := getCPUTime(b), time.Now()
		n.ledger.erase(riders...)
		for _, s := range n.stores {
			waitForStatus(b, s, func(current Status) bool { return current.Scrubbed == n.ledger.set.View().Stamp() })
		}
		cpuTime, elapsed = cpuTime+getCPUTime(b)-start, time.Since(startTime)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(cpuTime.Microseconds())/float64(b.N), "cpu-us/op")
	b.ReportMetric((readCounter(b, first, "written_bytes_total", operationScrub)-bytesBefore)/float64(b.N), "written-B/op")
	b.ReportMetric((readCounter(b, first, "scrubbed_segments_total", "")-segmentsBefore)/float64(b.N), "segments/op")
	b.ReportMetric(float64(totalPageCount)/float64(b.N), "pages/op")
}

// BenchmarkErasure loads stores and measures sweeps for a rider without rows, for one
// rider, and for so many riders that a sweep changes most segments, as it does on a
// large node. Run it with a count, such as -benchtime 40x.
func BenchmarkErasure(b *testing.B) {
	n := loadBenchmarkNode(b)
	var segmentCount, segmentHitCount, pageHitCount int
	var storedBytes int64
	for _, s := range n.stores {
		segmentCount, storedBytes = segmentCount+s.Status().SegmentCount, storedBytes+s.Status().StoredBytes
	}
	for _, rider := range n.riders {
		segments, pages := n.countHits(b, rider)
		segmentHitCount, pageHitCount = segmentHitCount+segments, pageHitCount+pages
	}
	perRow := func(count int) float64 { return float64(count) * riderSampleFactor / float64(n.rowCount.Load()) }
	fmt.Printf("%d rows of %d riders in %d segments, %.1f B/row; per row: %.4f (rider, segment) pairs, %.4f (rider, page) pairs\n", n.rowCount.Load(),
		len(n.riders)*riderSampleFactor, segmentCount, float64(storedBytes)/float64(n.rowCount.Load()), perRow(segmentHitCount), perRow(pageHitCount))
	groupSize := max(segmentCount*len(n.riders)/segmentHitCount, 1)
	for _, cache := range []string{"warm", "cold"} {
		b.Run(cache+"/absent", func(b *testing.B) {
			n.runSweeps(b, cache == "cold", func() []record.SubjectDigest {
				return []record.SubjectDigest{n.ledger.digestSubject("user.id", fmt.Sprint("absent-", rand.Uint64()))}
			})
		})
		for _, riderCount := range slices.Compact([]int{1, groupSize}) {
			b.Run(fmt.Sprint(cache, "/riders=", riderCount), func(b *testing.B) {
				n.runSweeps(b, cache == "cold", func() (riders []record.SubjectDigest) {
					if len(n.riders) < riderCount {
						b.Fatal("the sample of riders is used up; lower -benchtime")
					}
					riders, n.riders = n.riders[:riderCount], n.riders[riderCount:]
					return riders
				})
			})
		}
	}
}
