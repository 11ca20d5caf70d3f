package test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/test/harness"
)

// trafficStreamCount is the number of batches that traffic keeps in flight.
const trafficStreamCount = 16

// traffic sends a workload in the background and retries each batch until it is acknowledged.
type traffic struct {
	t     *testing.T
	group errgroup.Group
	// remainingBatchCount is the number of batches that may still be started.
	remainingBatchCount atomic.Int64
	// recordCount is the number of acknowledged records, rejected ones included.
	recordCount atomic.Int64
}

// trafficOptions configures startTraffic.
type trafficOptions struct {
	// firstStream separates the batches from those of other traffic of the same workload.
	firstStream int
	batchCount  int
	// recordsPerSecond limits the rate, unless it is 0.
	recordsPerSecond int
	// onAck, if set, is called for each batch, one call at a time.
	onAck func(*workload.Batch)
}

// startTraffic sends the batches of load directly to the partition leaders, which it learns from nodes.
func startTraffic(t *testing.T, nodes []*harness.Node, load *workload.Workload, options trafficOptions) *traffic {
	t.Helper()
	config := client.SenderConfig{DirectRouting: true, Backoff: client.Backoff{Max: 500 * time.Millisecond}}
	for _, node := range nodes {
		config.URLs = append(config.URLs, node.HTTPURL)
	}
	sender, err := client.NewSender(config)
	if err != nil {
		t.Fatal(err)
	}
	running := &traffic{t: t}
	running.remainingBatchCount.Store(int64(options.batchCount))
	t.Cleanup(func() {
		_ = running.group.Wait() // The context of t is canceled by now.
		sender.Close()
	})
	var interval time.Duration
	if options.recordsPerSecond > 0 {
		interval = time.Second * time.Duration(trafficStreamCount*load.Config().BatchSize) / time.Duration(options.recordsPerSecond)
	}
	var ackMutex sync.Mutex
	for stream := options.firstStream; stream < options.firstStream+trafficStreamCount; stream++ {
		running.group.Go(func() error {
			generator := load.NewGenerator(uint64(stream))
			var batch workload.Batch
			for index := 0; running.remainingBatchCount.Add(-1) >= 0; index++ {
				startedAt := time.Now()
				generator.Next(&batch, startedAt)
				ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
				_, err := sender.Send(ctx, client.Batch{ID: fmt.Sprint(load.RunID(), "-", stream, "-", index), Signal: client.Signal(batch.Signal.String()), Body: batch.Body})
				cancel()
				if err != nil {
					return err
				}
				running.recordCount.Add(int64(len(batch.Riders)))
				if options.onAck != nil {
					ackMutex.Lock()
					options.onAck(&batch)
					ackMutex.Unlock()
				}
				time.Sleep(interval - time.Since(startedAt))
			}
			return nil
		})
	}
	return running
}

// waitUntilSent returns when every batch is acknowledged.
func (r *traffic) waitUntilSent() {
	r.t.Helper()
	if err := r.group.Wait(); err != nil {
		r.t.Fatalf("send the workload: %v", err)
	}
}

// stop starts no more batches and returns when those in flight are acknowledged.
func (r *traffic) stop() {
	r.t.Helper()
	r.remainingBatchCount.Store(0)
	r.waitUntilSent()
}

// sentRecords is the record of what a cluster has acknowledged of one workload.
type sentRecords struct {
	load *workload.Workload
	// streamCount streams of load are used up.
	streamCount int
	// The riders below erasedRiderCount, who are the most active, are erased.
	erasedRiderCount workload.Rider
	// tally and totals may be read only while no traffic runs.
	tally  *workload.Tally
	totals map[client.Signal]int
	// namingTraces maps the key of each trace to the checked rider whom it named before any erasure request for that rider.
	namingTraces map[uint64]workload.Rider
	// mutex orders acknowledgements and erasure requests.
	mutex sync.Mutex
}

// checkedRiderCount is the number of riders whose records are counted one by one.
const checkedRiderCount = 10

func newSentRecords(config workload.Config) *sentRecords {
	tally := workload.NewTally(func(rider workload.Rider) bool { return rider < checkedRiderCount })
	return &sentRecords{load: workload.New(config), tally: tally, totals: map[client.Signal]int{}, namingTraces: map[uint64]workload.Rider{}}
}

// startTraffic sends and records batchCount more batches. Earlier traffic must have ended.
func (s *sentRecords) startTraffic(t *testing.T, nodes []*harness.Node, batchCount, recordsPerSecond int) *traffic {
	s.streamCount += trafficStreamCount
	return startTraffic(t, nodes, s.load, trafficOptions{
		firstStream: s.streamCount, batchCount: batchCount, recordsPerSecond: recordsPerSecond,
		onAck: func(batch *workload.Batch) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			signal := client.Signal(batch.Signal.String())
			s.totals[signal] += len(batch.Riders)
			s.tally.AddBatch(batch)
			for index, rider := range batch.Riders {
				if traceKey := batch.Traces[index].Key; traceKey != 0 && rider >= s.erasedRiderCount && rider < checkedRiderCount {
					s.namingTraces[traceKey] = rider
				}
			}
		},
	})
}

// eraseNextRider files the erasure of the most active rider who is not erased yet.
func (s *sentRecords) eraseNextRider(t *testing.T, node *harness.Node) (erasureID string) {
	t.Helper()
	s.mutex.Lock()
	s.erasedRiderCount++
	s.mutex.Unlock()
	return fileErasure(t, node, s.load.RiderID(s.erasedRiderCount-1))
}

func (s *sentRecords) listErasedIDs() (riderIDs []string) {
	for rider := range s.erasedRiderCount {
		riderIDs = append(riderIDs, s.load.RiderID(rider))
	}
	return riderIDs
}

// countTraceRecords returns the number of spans and log records in the traces that named one of the
// first riderCount riders before the request for that rider.
func (s *sentRecords) countTraceRecords(t *testing.T, node *harness.Node, riderCount workload.Rider) (count int) {
	t.Helper()
	var prefixes []string
	s.mutex.Lock()
	for traceKey, rider := range s.namingTraces {
		if rider < riderCount {
			prefixes = append(prefixes, fmt.Sprintf("%016x", traceKey))
		}
	}
	s.mutex.Unlock()
	if len(prefixes) == 0 {
		t.Fatalf("no trace names one of the first %d riders", riderCount)
	}
	for chunk := range slices.Chunk(prefixes, 50) {
		filters := []client.Filter{{Key: "trace_id", Op: "regex", Value: "^(" + strings.Join(chunk, "|") + ").*"}}
		for _, signal := range []client.Signal{client.SignalTraces, client.SignalLogs} {
			count += countSelection(t, node, client.Selection{Signal: string(signal), Filters: filters})
		}
	}
	return count
}

// expectCounts waits until node counts exactly the acknowledged records less those of the erased riders.
func (s *sentRecords) expectCounts(t *testing.T, node *harness.Node) {
	t.Helper()
	for _, stored := range record.Signals {
		signal := client.Signal(stored.String())
		erasedCount := s.tally.CountErased(stored, func(rider workload.Rider) bool { return rider < s.erasedRiderCount })
		waitForCount(t, node, signal, workload.RunKey, s.load.RunID(), s.totals[signal]-int(erasedCount))
		for rider := range workload.Rider(checkedRiderCount) {
			expectedCount := 0
			if rider >= s.erasedRiderCount {
				expectedCount = int(s.tally.CountNamed(stored, rider))
			}
			waitForCount(t, node, signal, workload.RiderKey, s.load.RiderID(rider), expectedCount)
		}
	}
}

// expectOverload sends batch once, and expects a 503 with Retry-After whose message contains cause.
func expectOverload(t *testing.T, node *harness.Node, batch client.Batch, cause string) {
	t.Helper()
	answer := postOnce(t.Context(), node, "/v1/"+string(batch.Signal), batch.Body, "Content-Type", "application/x-protobuf", "Idempotency-Key", batch.ID)
	if answer.statusCode != http.StatusServiceUnavailable || !answer.hasRetryAfter || !strings.Contains(answer.text, cause) {
		t.Fatalf("%s answers %+v, expected 503 with Retry-After and %q", node.Name, answer, cause)
	}
}

// httpAnswer is the outcome of one request. Without a response, statusCode is 0 and text is the error.
type httpAnswer struct {
	statusCode    int
	hasRetryAfter bool
	// text is the start of the body.
	text string
}

// postOnce sends one request with headers, which are pairs of a name and a value.
func postOnce(ctx context.Context, node *harness.Node, path string, body []byte, headers ...string) httpAnswer {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, node.HTTPURL+path, bytes.NewReader(body))
	if err != nil {
		return httpAnswer{text: err.Error()}
	}
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return httpAnswer{text: err.Error()}
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(response.Body, 400))
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		return httpAnswer{text: err.Error()}
	}
	return httpAnswer{response.StatusCode, response.Header.Get("Retry-After") != "", string(text)}
}

// memoryCapBytes is the memory within which a node must live.
const memoryCapBytes = 1 << 30

// memoryLimitVariable gives a node the Go memory limit that it derives from a cgroup of memoryCapBytes.
var memoryLimitVariable = fmt.Sprint("GOMEMLIMIT=", memoryCapBytes*6/10)

func expectMemoryWithinCap(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	for _, node := range cluster.Nodes {
		peakBytes := node.ReadPeakResidentBytes()
		t.Logf("the peak resident size of %s is %d MiB", node.Name, peakBytes>>20)
		if peakBytes > memoryCapBytes {
			t.Errorf("%s has exceeded %d MiB", node.Name, memoryCapBytes>>20)
		}
	}
}
