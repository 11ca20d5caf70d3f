package execute

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/roles/query/plan"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/testsupport/require"
)

var (
	nodeSegmentCount  = flag.Int("node.segments", 192, "built segments of each partition in BenchmarkStorageNode; each 128 are merged")
	nodeWorkloadCount = flag.Int("node.workloads", 1, "workloads of 28,000 resources each; with more than 1, they overflow the dictionaries")
)

// A storage node of a cluster that takes 3.1 million records a second.
const (
	clusterPartitionCount = 80
	nodePartitionCount    = 4
	nodeSegmentRowCount   = 60_000
	nodeSegmentInterval   = 1400 * time.Millisecond
	// A partition takes one of batchSampleInterval batches, so it holds only parts of traces.
	batchSampleInterval = 6
)

// benchmarkNode is a storage node on the real filesystem.
type benchmarkNode struct {
	*testNode
	directory string
	manager   *store.Manager
	// samples holds one span with a subject of each segment of partition 0.
	samples []record.Row
}

// reopenStores discards what the process has cached. With isDiskCold it evicts the page cache too.
func (n *benchmarkNode) reopenStores(b *testing.B, isDiskCold bool) {
	if n.manager != nil {
		require.NoError(b, n.manager.Close())
	}
	paths, err := filepath.Glob(filepath.Join(n.directory, "*", "*"+segment.FileSuffix))
	require.NoError(b, err)
	for index := 0; isDiskCold && index < len(paths); index++ {
		file, err := os.Open(paths[index])
		require.NoError(b, err)
		require.NoError(b, errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
	}
	n.manager = store.NewManager(platform.NewSystemEnv(), n.tombstones, store.Config{IdleMergeDelay: time.Hour, MergeConcurrency: nodePartitionCount, VerifyBytesPerSecond: 1})
	for id := range cluster.PartitionID(nodePartitionCount) {
		n.storage[id], err = n.manager.Open(filepath.Join(n.directory, fmt.Sprint(id)), store.Options{})
		require.NoError(b, err)
	}
}

func (n *benchmarkNode) loadPartition(b *testing.B, id cluster.PartitionID) {
	var request workload.Batch
	var batch record.Batch
	var generators []*workload.Generator
	for seed := range uint64(*nodeWorkloadCount) {
		generators = append(generators, workload.New(workload.Config{Seed: 1 + seed, ReplayFraction: 0.02}).NewGenerator(uint64(id)))
	}
	builder, random := build.NewBuilder(), rand.New(rand.NewPCG(1, uint64(id)))
	var offsets store.Range
	for index := range *nodeSegmentCount {
		for builder.Reset(); builder.RowCount() < nodeSegmentRowCount; {
			age := nodeSegmentInterval*time.Duration(*nodeSegmentCount-index) - nodeSegmentInterval*time.Duration(builder.RowCount())/nodeSegmentRowCount
			if generators[offsets.Through%logpos.Offset(len(generators))].Next(&request, testEpoch.Add(-age)); random.IntN(batchSampleInterval) != 0 {
				continue
			}
			_, err := otlp.Parse(&batch, request.Signal, request.Body)
			require.NoError(b, err)
			n.tombstones.View().Matcher().FillSubjects(&batch)
			offsets.Through++
			for ordinal := range batch.Rows {
				row := &batch.Rows[ordinal]
				row.Position = record.Position{Offset: offsets.Through, Ordinal: uint32(ordinal)}
				if id == 0 && len(n.samples) == index && row.Signal == record.Traces && len(row.NamedSubjects()) > 0 {
					n.samples = append(n.samples, row.Clone())
				}
			}
			builder.Add(batch.Rows)
		}
		require.NoError(b, n.storage[id].Build(context.Background(), builder, offsets, watermark.Stamp{}, testEpoch, 0))
		offsets.After = offsets.Through
	}
	for n.storage[id].Status().SegmentCount > *nodeSegmentCount/128+*nodeSegmentCount%128 {
		time.Sleep(100 * time.Millisecond)
	}
}

// BenchmarkStorageNode runs the queries of "tombline-load services" on the share of one
// storage node of a large cluster. Run it with "-cpu 1 -benchtime 10x".
func BenchmarkStorageNode(b *testing.B) {
	previousCount := runtime.GOMAXPROCS(1)
	c := newTestCluster(b, 1, workload.Config{Seed: 1, ReplayFraction: 0.02}, store.Config{})
	n := &benchmarkNode{testNode: c.nodes[firstStorageID], directory: b.TempDir()}
	runtime.GOMAXPROCS(runtime.NumCPU())
	n.reopenStores(b, false)
	defer func() { require.NoError(b, n.manager.Close()) }()
	var loaders sync.WaitGroup
	var targets []fanout.Target
	policy := fanout.Policy{Map: new(cluster.Map)}
	for id := range cluster.PartitionID(nodePartitionCount) {
		loaders.Go(func() { n.loadPartition(b, id) })
		policy.Map.Partitions = append(policy.Map.Partitions, cluster.Partition{ID: id, Storage: []cluster.Replica{{Node: n.id, State: cluster.ReplicaActive}}})
		targets = append(targets, fanout.Target{Partition: id})
	}
	loaders.Wait()
	runtime.GOMAXPROCS(previousCount)
	n.reopenStores(b, false)
	status := n.storage[0].Status()
	fmt.Printf("each partition has %d segments and %.2f B/row\n", status.SegmentCount, float64(status.StoredBytes)/float64(*nodeSegmentCount*nodeSegmentRowCount))

	getStartTime := func(age time.Duration) uint64 { return uint64(testEpoch.Add(-age).UnixNano()) - 123_456_789 }
	newSearch := func(signal record.Signal, filters ...expression.Filter) *plan.Task {
		return &plan.Task{Operation: plan.OperationSearch, Signal: signal, StartTime: getStartTime(time.Hour), Filters: filters, Search: plan.SearchOptions{Limit: 100, PartitionCount: clusterPartitionCount}}
	}
	newCount := func(age, step time.Duration, groupBy ...expression.Key) *plan.Task {
		return &plan.Task{Operation: plan.OperationCount, Signal: record.Traces, StartTime: getStartTime(age), Count: expression.Grouping{GroupBy: groupBy, Step: step}}
	}
	selectService := func(rank int) expression.Filter {
		return newFilter(expression.ServiceNameKey, expression.Equal, c.workload.ServiceName(rank))
	}
	isError, byService, duration := newFilter("status", expression.Equal, "error"), expression.Key{Name: expression.ServiceNameKey}, time.Duration(*nodeSegmentCount)*nodeSegmentInterval
	tests := []struct {
		name    string
		newTask func(index int) *plan.Task
	}{
		{"trace", func(index int) *plan.Task {
			return &plan.Task{Operation: plan.OperationSearch, Signal: record.Traces, TraceIDs: [][16]byte{n.samples[index*37%len(n.samples)].TraceID}, Search: plan.SearchOptions{Limit: 100}}
		}},
		{"rider", func(index int) *plan.Task {
			return &plan.Task{Operation: plan.OperationSearch, Signal: record.Traces, Subjects: []expression.SubjectFilter{{Digest: n.samples[index*37%len(n.samples)].NamedSubjects()[0]}}, Search: plan.SearchOptions{Limit: 100}}
		}},
		{"errors", func(index int) *plan.Task { return newSearch(record.Traces, selectService(99-index*11%100), isError) }},
		{"rare_service", func(index int) *plan.Task { return newSearch(record.Traces, selectService(3000+index%1000)) }},
		{"rare_errors", func(index int) *plan.Task { return newSearch(record.Traces, selectService(3000+index%1000), isError) }},
		{"text", func(index int) *plan.Task {
			return newSearch(record.Logs, newFilter("body", expression.Contains, fmt.Sprintf("for trip %03x", index%4096)))
		}},
		{"absent_text", func(int) *plan.Task {
			return newSearch(record.Logs, newFilter("body", expression.Contains, "for trip xyz"))
		}},
		{"count_hour", func(index int) *plan.Task { return newCount(time.Hour+time.Duration(index)*time.Minute, 0, byService) }},
		{"count_service", func(index int) *plan.Task {
			count := newCount(time.Hour, 0)
			count.Filters = []expression.Filter{selectService(index)}
			return count
		}},
		{"count_half", func(int) *plan.Task { return newCount(duration/2, 0, byService) }},
		{"count_steps", func(int) *plan.Task { return newCount(time.Hour, time.Minute) }},
		{"count_by_run", func(int) *plan.Task { return newCount(time.Hour, 0, expression.Key{Name: workload.RunKey}) }},
	}
	for _, state := range []string{"repeated", "reopened", "evicted"} {
		for _, test := range tests {
			b.Run(state+"/"+test.name, func(b *testing.B) {
				var maxDuration time.Duration
				for index := 0; b.Loop(); index++ {
					if b.StopTimer(); state != "repeated" {
						n.reopenStores(b, state == "evicted")
					}
					b.StartTimer()
					started := time.Now()
					result, err := c.engine.newRead(test.newTask(index), policy, fanout.Pin{}, nil).ReadStorageOnce(context.Background(), targets)
					require.NoError(b, err)
					require.NoError(b, result.FindFailure())
					maxDuration = max(maxDuration, time.Since(started))
				}
				b.ReportMetric(maxDuration.Seconds()*1000, "max-ms")
			})
		}
	}
}
