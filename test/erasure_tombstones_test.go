package test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/test/harness"
)

// periodicMethods are called by time, for each segment or after an election, whatever the records name.
var periodicMethods = []string{
	"controller.heartbeat", "membership.probe", "token.revocations", "partition.poll", "partition.probe_storage", "spill.fetch", "storage.wait_for_merge", "storage.fetch",
	"storage.confirm_history", "partition.history", "partition.first_term", "routing.probe",
}

// maxPeriodicCallRate is the calls a second that the cluster may make of each of them.
// One call for each batch exceeds it, as long as a batch takes less than 40 ms.
const maxPeriodicCallRate = 20

// scanMethods are called by the search for pending markers that starts at most once in scanInterval, whatever
// the batches are. One search makes up to maxScanCallCount calls of each: one for each partition, or for each node.
var scanMethods = []string{"partition.wait_for_erasure", "discovery.read_links"}

const scanInterval, maxScanCallCount = 10 * time.Second, 3

// handoverMethods are called when a leadership returns to its preferred node, about 5 s after a restart.
var handoverMethods = []string{"partition.check_replica", "partition.reserve"}

// maxHandoverCallCount covers each of them for all partitions. It is a tenth of the batches that may make no call.
const maxHandoverCallCount = 12

func TestTombstoneCheckMakesNoRPC(t *testing.T) {
	const tombstoneCount, batchCount, sequentialBatchCount = 30_000, 100, 25
	// A round calls methods that a batch can call too, such as partition.flush. Without rounds, those need no allowance.
	cluster := harness.StartCluster(t, harness.Options{Config: "regroup_interval: 0s"})
	entry, load := cluster.Nodes[0], workload.New(workload.Config{Seed: 4})
	var erasureID string
	for first := workload.Rider(0); first < tombstoneCount; first += 1000 {
		var request client.ErasureRequest
		for rider := first; rider < first+1000; rider++ {
			request.Subjects = append(request.Subjects, client.Subject{Key: workload.RiderKey, Value: load.RiderID(rider)})
		}
		erasureID = harness.Retry(t, func(ctx context.Context) (*client.Erasure, error) { return entry.Client.FileErasure(ctx, request) }).ID
	}
	waitUntilErased(t, entry, erasureID)
	generator, batches := load.NewGenerator(0), make([]client.Batch, batchCount)
	isErased := func(rider workload.Rider) bool { return rider < tombstoneCount }
	total := workload.NewTally(isErased)
	// A first arrival loses at least the records that its own batch links, and at most those that all batches so far link.
	var minRejectedCount, maxRejectedCount int64
	for index := range batches {
		var batch workload.Batch
		generator.Next(&batch, time.Now())
		if total.AddBatch(&batch); index < sequentialBatchCount {
			single := workload.NewTally(isErased)
			single.AddBatch(&batch)
			minRejectedCount, maxRejectedCount = minRejectedCount+single.CountErased(batch.Signal, isErased), 0
			for _, signal := range record.Signals {
				maxRejectedCount += total.CountErased(signal, isErased)
			}
		}
		batches[index] = client.Batch{ID: fmt.Sprint("first-", index), Signal: client.Signal(batch.Signal.String()), Body: batch.Body}
	}

	// The controller leader would settle its markers without a call.
	if harness.Retry(t, entry.Client.GetCluster).ControllerLeader == entry.Name {
		entry = cluster.Nodes[1]
	}
	// A batch with new traces of erased riders costs one search for all of them.
	const maxSearchCallCount = 8
	checkCallCounts(t, cluster.Nodes, maxSearchCallCount, func() (attemptCount int64) {
		var rejectedCount int64
		for _, batch := range batches[:sequentialBatchCount] {
			ack := sendBatch(t, entry, batch)
			rejectedCount, attemptCount = rejectedCount+ack.RejectedCount, attemptCount+int64(ack.AttemptCount)
		}
		if rejectedCount < minRejectedCount || rejectedCount > maxRejectedCount || minRejectedCount < 1000 {
			t.Fatalf("%d records were rejected, expected the %d to %d of erased riders, and at least 1,000", rejectedCount, minRejectedCount, maxRejectedCount)
		}
		return attemptCount
	})
	var senders sync.WaitGroup
	for _, batch := range batches[sequentialBatchCount:] {
		senders.Go(func() { sendBatch(t, entry, batch) })
	}
	senders.Wait()
	waitUntilErased(t, entry, fileErasure(t, entry, "rider-without-records"))
	harness.WaitUntil(t, "the link entries are acknowledged", func() error {
		if description := harness.Retry(t, entry.Client.GetCluster); description.CompletedSequence < description.ErasureSequence {
			return fmt.Errorf("%d of %d sequences are completed", description.CompletedSequence, description.ErasureSequence)
		}
		return nil
	})

	// After a restart, the tombstones come from the disk of each node.
	cluster.KillAll()
	cluster.RestartAll()
	sent := newSentRecords(workload.Config{Seed: 5})
	sent.startTraffic(t, cluster.Nodes, 32, 0).waitUntilSent()

	// A replay under a new ID, a retry and a batch of other riders leave no pending marker, and cost no call at all.
	checkCallCounts(t, cluster.Nodes, 0, func() (attemptCount int64) {
		var rejectedCount, linkedCount int64
		for index, batch := range batches {
			if index%10 == 0 {
				attemptCount += int64(sendBatch(t, entry, batch).AttemptCount)
				attemptCount += int64(sendBatch(t, entry, newBatch(t, fmt.Sprint("other-", index), client.SignalTraces, "retained-rider")).AttemptCount)
			}
			batch.ID = fmt.Sprint("replay-", index)
			ack := sendBatch(t, entry, batch)
			rejectedCount, attemptCount = rejectedCount+ack.RejectedCount, attemptCount+int64(ack.AttemptCount)
		}
		for _, signal := range record.Signals {
			linkedCount += total.CountErased(signal, isErased)
		}
		if rejectedCount != linkedCount || linkedCount < 5000 {
			t.Fatalf("%d records were rejected, expected the %d of erased riders, and at least 5,000", rejectedCount, linkedCount)
		}
		return attemptCount
	})
}

// checkCallCounts allows the nodes, for each attempt of sendBatches, its forwarding and maxAttemptCallCount calls of each other method.
func checkCallCounts(t *testing.T, nodes []*harness.Node, maxAttemptCallCount int64, sendBatches func() (attemptCount int64)) {
	t.Helper()
	startedAt, before := time.Now(), readCallCounts(t, nodes)
	attemptCount := sendBatches()
	after := readCallCounts(t, nodes)
	duration := time.Since(startedAt)
	for method, count := range after {
		maxCount := maxAttemptCallCount * attemptCount
		if method == "partition.append" {
			// Forwarding takes one call, or one for each log replica when the leader has changed.
			maxCount = 3 * attemptCount
		} else if method == "erasure.settle_markers" {
			// So does the one commit for all late links of a batch.
			maxCount = min(maxCount, 3*attemptCount)
		} else if slices.Contains(periodicMethods, method) {
			maxCount += int64(maxPeriodicCallRate * (duration + time.Second).Seconds())
		} else if slices.Contains(handoverMethods, method) {
			maxCount += maxHandoverCallCount
		} else if slices.Contains(scanMethods, method) {
			maxCount += maxScanCallCount * int64(2+duration/scanInterval)
		}
		if count -= before[method]; count > maxCount {
			t.Errorf("%s was called %d times while %d batches were checked in %v, expected at most %d", method, count, attemptCount, duration, maxCount)
		}
	}
}

// readCallCounts returns the number of calls that nodes have made, by method.
func readCallCounts(t *testing.T, nodes []*harness.Node) map[string]int64 {
	t.Helper()
	counts := map[string]int64{}
	pattern := regexp.MustCompile(`(?m)^tombline_transport_calls_total\{method="(.+)"\} (\d+)$`)
	for _, node := range nodes {
		text := harness.Retry(t, func(ctx context.Context) ([]byte, error) {
			request, err := node.Client.NewRequest(ctx, http.MethodGet, "/metrics", nil)
			if err != nil {
				return nil, err
			}
			response, err := node.Client.Do(request)
			if err != nil {
				return nil, err
			}
			defer response.Body.Close()
			return io.ReadAll(response.Body)
		})
		for _, match := range pattern.FindAllStringSubmatch(string(text), -1) {
			count, _ := strconv.ParseInt(match[2], 10, 64)
			counts[match[1]] += count
		}
	}
	if counts["controller.heartbeat"] == 0 {
		t.Fatalf("call counts = %v, expected heartbeats among them", counts)
	}
	return counts
}
