package store

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/testsupport/require"
)

var (
	benchmarkRowCount       = flag.Int("store.rows", 2_000_000, "rows in the benchmark store")
	benchmarkSegmentRows    = flag.Int("store.segment-rows", 100_000, "rows in each built segment")
	benchmarkPartitionCount = flag.Int("store.partitions", 1, "partitions that share the batches; the store is one of them")
	benchmarkPageBytes      = flag.Int("store.page-bytes", 0, "Config.PageBytes")
	benchmarkFanIn          = flag.Int("store.fan-in", 0, "Config.FanIn")
	benchmarkMaxSegmentRows = flag.Int64("store.max-segment-rows", 0, "Config.MaxSegmentRowCount")

	benchmarkPhones  = flag.Bool("store.phones", false, "send batches of 10 records from phones")
	benchmarkProfile = flag.String("store.profile", string(workload.Lean), "workload profile")
)

// getCPUTime returns the user and system time of the process.
func getCPUTime(b *testing.B) time.Duration {
	var usage unix.Rusage
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// readCounter returns the value of a store counter, for one operation if it has that label.
func readCounter(t testing.TB, s *Store, name, operation string) float64 {
	families, err := s.env.Metrics.(prometheus.Gatherer).Gather()
	require.NoError(t, err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if labels := metric.GetLabel(); family.GetName() == "tombline_store_"+name && (len(labels) == 0 || labels[0].GetValue() == operation) {
				return metric.GetCounter().GetValue()
			}
		}
	}
	t.Fatalf("no counter %s for operation %q", name, operation)
	return 0
}

func waitForStatus(b *testing.B, s *Store, isReached func(Status) bool) {
	require.NoError(b, s.changed.WaitUntil(b.Context(), func() bool { return isReached(s.Status()) }))
}

// benchmarkStore is a storage replica on the real filesystem.
type benchmarkStore struct {
	*Store
	ledger   *ledger
	source   *source
	rowCount int
	traceIDs [][16]byte
	// subjects is a uniform sample of the distinct subjects, so most are light.
	subjects []record.SubjectDigest
}

// loadBenchmarkStore builds each segment in a spill, sends it to a replica and
// lets the replica merge. It logs the CPU time of each step.
func loadBenchmarkStore(b *testing.B) *benchmarkStore {
	config := workload.Config{Seed: 1, Profile: workload.Profile(*benchmarkProfile)}
	if *benchmarkPhones {
		config.Phones, config.BatchSize = true, 10
	}
	s := &benchmarkStore{ledger: newLedger(b), source: newSource(b, config)}
	open := func(options Options) *Store {
		manager := NewManager(platform.NewSystemEnv(), s.ledger.set, Config{PageBytes: *benchmarkPageBytes, FanIn: *benchmarkFanIn, MaxSegmentRowCount: *benchmarkMaxSegmentRows, IdleMergeDelay: 3 * time.Second})
		opened, err := manager.Open(b.TempDir(), options)
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, manager.Close()) })
		return opened
	}
	spill := open(Options{Spill: true})
	s.Store = open(Options{})
	view, builder, random := s.ledger.set.View(), build.NewBuilder(), rand.New(rand.NewPCG(1, 1))
	subjects := map[record.SubjectDigest]bool{}
	var addTime, buildTime, transferTime, mergeTime time.Duration
	measure := func(total *time.Duration, step func()) {
		start := getCPUTime(b)
		step()
		*total += getCPUTime(b) - start
	}
	for s.rowCount < *benchmarkRowCount {
		for builder.Reset(); builder.RowCount() < *benchmarkSegmentRows; {
			if random.IntN(*benchmarkPartitionCount) != 0 {
				s.source.generateRequest()
				continue
			}
			rows := s.source.nextBatch(view)
			start := time.Now()
			builder.Add(rows)
			addTime += time.Since(start)
			if rows[0].Signal == record.Traces {
				s.traceIDs = append(s.traceIDs, rows[0].TraceID)
			}
			for index := range rows {
				if digests := rows[index].NamedSubjects(); len(digests) > 0 && digests[0][15]%16 == 0 && !subjects[digests[0]] {
					subjects[digests[0]], s.subjects = true, append(s.subjects, digests[0])
				}
			}
		}
		s.rowCount += builder.RowCount()
		measure(&buildTime, func() {
			require.NoError(b, spill.Build(context.Background(), builder, Range{After: spill.Status().Through, Through: s.source.offset}, view.Stamp(), testEpoch, 0))
		})
		measure(&transferTime, func() {
			copySegments(b, spill, s.Store)
			require.NoError(b, spill.DropThrough(s.source.offset))
		})
		measure(&mergeTime, func() {
			waitForStatus(b, s.Store, func(Status) bool {
				s.mutex.Lock()
				defer s.mutex.Unlock()
				inputs, _ := s.compactor.chooseInputsLocked()
				return len(inputs) == 0
			})
		})
	}
	measure(&mergeTime, func() {
		waitForStatus(b, s.Store, func(current Status) bool { return current.PendingCompactionBytes == 0 })
	})
	require.NoError(b, s.collector.collectGarbage())
	random.Shuffle(len(s.subjects), func(i, j int) { s.subjects[i], s.subjects[j] = s.subjects[j], s.subjects[i] })
	perRow := func(total float64) float64 { return total / float64(s.rowCount) }
	fmt.Printf("%d rows in %d segments; CPU ns/row: add %.0f, build %.0f, transfer %.0f, merge %.0f; B/row: built %.1f, written by merges %.1f, stored %.1f\n",
		s.rowCount, s.Status().SegmentCount, perRow(float64(addTime)), perRow(float64(buildTime)), perRow(float64(transferTime)), perRow(float64(mergeTime)),
		perRow(readCounter(b, spill, "written_bytes_total", operationBuild)), perRow(readCounter(b, s.Store, "written_bytes_total", operationMerge)), perRow(float64(s.Status().StoredBytes)))
	return s
}

func (s *benchmarkStore) countRows(b *testing.B, selection Selection, buffer *PageBuffer) (rowCount int) {
	snapshot := s.Snapshot()
	defer snapshot.Release()
	plan, err := snapshot.Plan(selection, s.ledger.set.View())
	require.NoError(b, err)
	for _, page := range plan.Pages {
		rows, err := plan.ReadPage(page, buffer)
		require.NoError(b, err)
		rowCount += len(rows)
	}
	return rowCount
}

// BenchmarkStore loads one store, prints the cost of that, and measures reads and scrubs of it.
func BenchmarkStore(b *testing.B) {
	s := loadBenchmarkStore(b)
	var buffer PageBuffer
	runLookups := func(name string, lookUp func(index int) int) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				if lookUp(index) == 0 {
					b.Fatal("row count = 0, expected at least 1")
				}
			}
		})
	}
	runLookups("trace", func(index int) int {
		return s.countRows(b, Selection{Signal: record.Traces, TraceID: &s.traceIDs[index*7919%len(s.traceIDs)], Columns: segment.AllColumns}, &buffer)
	})
	runLookups("subject", func(index int) (rowCount int) {
		for _, signal := range record.Signals {
			rowCount += s.countRows(b, Selection{Signal: signal, Subject: &s.subjects[index%len(s.subjects)], Columns: segment.AllColumns}, &buffer)
		}
		return rowCount
	})
	runScan := func(name string, selection Selection) {
		selection.Signal = record.Traces
		runLookups(name, func(int) int { return s.countRows(b, selection, &buffer) })
	}
	runScan("service", Selection{ServiceNames: []string{s.source.workload.ServiceName(500)}, Columns: segment.ColumnResource})
	runScan("resources", Selection{Columns: segment.ColumnResource | segment.ColumnAttributes, AttributeKeys: []string{"service.name"}, OmitTime: true, OmitPosition: true})
	runScan("all-columns", Selection{Columns: segment.AllColumns})

	b.Run("scrub", func(b *testing.B) {
		var cpuTime time.Duration
		var maxBytes float64
		count := 0
		for ; b.Loop(); count++ {
			bytesBefore, segmentsBefore := readCounter(b, s.Store, "written_bytes_total", operationScrub), readCounter(b, s.Store, "scrubbed_segments_total", "")
			start := getCPUTime(b)
			s.ledger.erase(s.subjects[count%len(s.subjects)])
			waitForStatus(b, s.Store, func(current Status) bool { return current.Scrubbed == s.ledger.set.View().Stamp() })
			cpuTime += getCPUTime(b) - start
			if readCounter(b, s.Store, "scrubbed_segments_total", "") == segmentsBefore+1 {
				maxBytes = max(maxBytes, readCounter(b, s.Store, "written_bytes_total", operationScrub)-bytesBefore)
			}
		}
		b.ReportMetric(float64(cpuTime)/float64(count), "cpu-ns/op")
		b.ReportMetric(readCounter(b, s.Store, "written_bytes_total", operationScrub)/readCounter(b, s.Store, "scrubbed_segments_total", ""), "B/segment")
		b.ReportMetric(maxBytes, "max-B/segment")
	})
}

// BenchmarkManySegments measures what grows with the segment count: opening a
// store, and a sweep for an erasure that no segment holds.
func BenchmarkManySegments(b *testing.B) {
	const segmentCount = 4000
	l, directory := newLedger(b), b.TempDir()
	manager := NewManager(platform.NewSystemEnv(), l.set, Config{MaxSegmentRowCount: 1, VerifyBytesPerSecond: 1})
	defer func() { require.NoError(b, manager.Close()) }()
	s, err := manager.Open(directory, Options{})
	require.NoError(b, err)
	appendSegments(b, s, newSource(b, workload.Config{Seed: 1}), segmentCount, 2)
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, s.Close())
			s, err = manager.Open(directory, Options{})
			require.NoError(b, err)
		}
	})
	for _, tombstoneCount := range []int{1, 10_000} {
		b.Run(fmt.Sprint("sweep/tombstones=", tombstoneCount), func(b *testing.B) {
			busyBefore := readCounter(b, s, "busy_seconds_total", operationScrub)
			for b.Loop() {
				digests := make([]record.SubjectDigest, tombstoneCount)
				for index := range digests {
					digests[index] = l.digestSubject("user.id", fmt.Sprint("absent-", rand.Uint64()))
				}
				l.erase(digests...)
				waitForStatus(b, s, func(current Status) bool { return current.Scrubbed == l.set.View().Stamp() })
			}
			b.ReportMetric((readCounter(b, s, "busy_seconds_total", operationScrub)-busyBefore)*1e9/float64(b.N)/segmentCount, "busy-ns/segment")
		})
	}
}
