package test

import (
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/test/harness"
)

var (
	spillMegabytes    = flag.Int64("spill.megabytes", 4, "spill of each collector")
	spillPaddingBytes = flag.Int("spill.padding", 0, "random bytes in each span, which fill a large spill sooner")
)

// startClusterWithStorageNodes returns a cluster of three collectors and two storage nodes.
func startClusterWithStorageNodes(t *testing.T, config string, environment ...string) (cluster *harness.Cluster, collectors, storage []*harness.Node) {
	cluster = harness.StartCluster(t, harness.Options{StorageNodeCount: 2, Config: config, Environment: environment})
	return cluster, cluster.Nodes[:3], cluster.Nodes[3:]
}

func TestSpillSurvivesCrashesAndErasures(t *testing.T) {
	harness.SkipUnlessSlow(t)
	harness.MarkCPUBound(t)
	cluster, collectors, storage := startClusterWithStorageNodes(t, "", memoryLimitVariable)
	targetBytes := *spillMegabytes * 1e6
	sent := newSentRecords(workload.Config{Seed: 2, Profile: workload.Rich, PaddingBytes: *spillPaddingBytes})

	startedAt := time.Now()
	healthy := sent.startTraffic(t, collectors, int(min(max(targetBytes/500_000, 32), 4000)), 0)
	healthy.waitUntilSent()
	peakRate := float64(healthy.recordCount.Load()) / time.Since(startedAt).Seconds()
	sent.expectCounts(t, collectors[0])
	if sent.countTraceRecords(t, collectors[0], checkedRiderCount) == 0 {
		t.Fatal("the query for the traces of the riders finds no record before their erasure")
	}
	for _, node := range storage {
		node.Pause()
	}

	// The rate lets a small spill grow for long enough that each crash interrupts it.
	startedAt = time.Now()
	filling := sent.startTraffic(t, collectors, math.MaxInt, int(targetBytes/400))
	var erasureIDs []string
	var slowestRestart time.Duration
	eraseAndCrash := func(node *harness.Node) {
		erasureIDs = append(erasureIDs, sent.eraseNextRider(t, node))
		node.Kill()
		killedAt := time.Now()
		node.Restart()
		slowestRestart = max(slowestRestart, time.Since(killedAt))
		t.Logf("%s was ready %v after its crash", node.Name, time.Since(killedAt))
	}
	for index, node := range collectors {
		waitForSpill(t, collectors, func(smallest, _ int64) bool { return smallest >= targetBytes*int64(index+1)/3 })
		eraseAndCrash(node)
	}
	filling.stop()
	spilledBytes := waitForSpill(t, collectors, func(smallest, _ int64) bool { return smallest >= targetBytes })
	bytesPerRecord := float64(spilledBytes) / float64(filling.recordCount.Load())
	t.Logf("%d records filled %d MB of spill on a collector in %v", filling.recordCount.Load(), spilledBytes/1e6, time.Since(startedAt))

	startedAt = time.Now()
	waitUntilBlockedOnlyBy(t, collectors[0], erasureIDs[len(erasureIDs)-1], storage)
	t.Logf("the spills were scrubbed %v later", time.Since(startedAt))
	expectOnlyLinkRows(t, collectors[2], sent.listErasedIDs())
	for _, erasureID := range erasureIDs {
		if erasure := getErasure(t, collectors[0], erasureID); erasure.State != client.ErasureBlocked {
			t.Fatalf("erasure = %+v while storage is paused, expected blocked", erasure)
		}
	}

	loadRate := 0.3 * peakRate
	draining := sent.startTraffic(t, collectors, math.MaxInt, int(loadRate))
	startedAt = time.Now()
	for _, node := range storage {
		node.Resume()
	}
	for index, node := range collectors {
		// The last crash precedes the end of the replay, whose time includes all three.
		waitForSpill(t, collectors, func(_, largest int64) bool { return index == 0 || largest <= spilledBytes*int64(4-index)/4 })
		eraseAndCrash(node)
	}
	// Under load, a spill holds the last few seconds of records.
	waitForSpill(t, collectors, func(_, largest int64) bool { return float64(largest) <= 5*loadRate*bytesPerRecord })
	drainRate := float64(spilledBytes) / time.Since(startedAt).Seconds()
	t.Logf("the spill drained in %v, at %.1f MB/s; 30%% of the peak of %.0f records/s fills it at %.1f MB/s",
		time.Since(startedAt), drainRate/1e6, peakRate, loadRate*bytesPerRecord/1e6)
	draining.stop()

	for _, erasureID := range erasureIDs {
		waitUntilErased(t, collectors[0], erasureID)
	}
	t.Logf("the erasures were completed %v after storage resumed; the slowest restart took %v", time.Since(startedAt), slowestRestart)
	expectLinkedRecordsErased(t, collectors[0], sent)
	sent.expectCounts(t, collectors[1])
	expectMemoryWithinCap(t, cluster)
	expectNoBytes(t, cluster, sent.listErasedIDs()...)
}

// expectLinkedRecordsErased follows the completion of the erasures of sent. A trace that named a rider before the
// request must be gone by then.
func expectLinkedRecordsErased(t *testing.T, node *harness.Node, sent *sentRecords) {
	t.Helper()
	if count := sent.countTraceRecords(t, node, sent.erasedRiderCount); count != 0 {
		t.Fatalf("%d records remain after the completion, in traces that named a rider before the request", count)
	}
}

// expectOnlyLinkRows requires that node holds nothing of riderIDs but link rows and their
// index entries, which an open erasure keeps until it has found the traces (I13).
func expectOnlyLinkRows(t *testing.T, node *harness.Node, riderIDs []string) {
	t.Helper()
	var report inspect.Report
	_, output := node.Inspect(workload.RiderKey, riderIDs...)
	if json.Unmarshal([]byte(output), &report) != nil || slices.ContainsFunc(report.Files, func(file inspect.FileMatches) bool {
		return file.LinkCount == 0 || file.RecordCount+file.DictionaryCount+file.TextCount > 0
	}) {
		t.Fatalf("inspect finds erased riders on %s, which has acknowledged: %s", node.Name, output)
	}
}

func TestSpillIsQueryableWhileStorageIsFullAndRefusesAtItsQuota(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	cluster, collectors, storage := startClusterWithStorageNodes(t, "spill_quota: 4MiB\ncut_interval: 500ms\n")
	entry := collectors[0]
	sent := newSentRecords(workload.Config{Seed: 3, Profile: workload.Rich})
	sent.startTraffic(t, collectors, 16, 0).waitUntilSent()
	sent.expectCounts(t, entry)

	// No disk has this much free space, so the storage nodes take no segment but answer queries.
	for _, node := range storage {
		node.Kill()
		node.SetConfig("disk_reserve: 1000TiB\n")
		node.Restart()
	}
	sent.startTraffic(t, collectors, 16, 0).waitUntilSent()
	sent.expectCounts(t, entry)

	filling := sent.startTraffic(t, collectors, math.MaxInt, 20_000)
	waitForSpill(t, collectors, func(smallest, _ int64) bool { return smallest >= 4<<20 })
	for index, node := range collectors {
		expectOverload(t, node, newBatch(t, fmt.Sprint("over-quota-", index), client.SignalLogs, "rider-over-quota"), "spill quota")
	}
	if readCallCounts(t, collectors)["spill.fetch"] == 0 {
		t.Error("no collector has fetched a segment, expected followers to copy those of their leaders")
	}
	erasureID := sent.eraseNextRider(t, entry)
	// The storage nodes scrub within their reserve, and the collectors scrub the spill.
	waitUntilErased(t, entry, erasureID)
	expectNoBytes(t, cluster, sent.listErasedIDs()...)
	expectLinkedRecordsErased(t, entry, sent)

	for _, node := range storage {
		node.Kill()
		node.SetConfig("")
		node.Restart()
	}
	filling.stop()
	expectLinkedRecordsErased(t, entry, sent)
	sent.expectCounts(t, entry)
	waitForCount(t, entry, client.SignalLogs, workload.RiderKey, "rider-over-quota", 0)
	expectNoBytes(t, cluster, sent.listErasedIDs()...)
}

// waitForSpill waits until isReached accepts the smallest and the largest spill of
// collectors, and returns the smallest. It fails if they do not change for harness.Timeout.
func waitForSpill(t *testing.T, collectors []*harness.Node, isReached func(smallest, largest int64) bool) (smallest int64) {
	t.Helper()
	for isDone := false; !isDone; {
		harness.WaitUntil(t, "the spill changes", func() error {
			described, err := collectors[0].Client.GetCluster(t.Context())
			if err != nil {
				return err
			}
			var sizes []int64
			for _, node := range described.Nodes {
				if slices.Contains(node.Roles, "collector") {
					if node.State != client.NodeUp {
						return fmt.Errorf("%s is %s", node.Name, node.State)
					}
					sizes = append(sizes, node.SpillBytes)
				}
			}
			previous := smallest
			smallest = slices.Min(sizes)
			if isDone = isReached(smallest, slices.Max(sizes)); !isDone && smallest == previous {
				return fmt.Errorf("spill_bytes = %v", sizes)
			}
			return nil
		})
	}
	return smallest
}

// waitUntilBlockedOnlyBy returns the erasure once every blocker is one of nodes. It fails if the erasure completes.
func waitUntilBlockedOnlyBy(t *testing.T, entry *harness.Node, erasureID string, nodes []*harness.Node) (erasure *client.Erasure) {
	t.Helper()
	harness.WaitUntil(t, "the other nodes have acknowledged the erasure", func() error {
		if erasure = getErasure(t, entry, erasureID); erasure.State != client.ErasureBlocked || erasure.Reason == "" {
			t.Fatalf("erasure = %+v, expected blocked with a reason", erasure)
		}
		for _, blocker := range erasure.Blockers {
			if !slices.ContainsFunc(nodes, func(node *harness.Node) bool { return node.Name == blocker.Node }) {
				return fmt.Errorf("blocker = %+v", blocker)
			}
		}
		return nil
	})
	return erasure
}

func TestEveryLeaderRefusesAtTheSpillQuotaOfAFollower(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	_, collectors, storage := startClusterWithStorageNodes(t, "cut_interval: 200ms\n")
	reconfigure := func(config string, nodes ...*harness.Node) {
		for _, node := range nodes {
			node.Kill()
			node.SetConfig(config)
			node.Restart()
		}
	}
	// Each batch has a new ID, so 32 equal responses in a row cover all partitions.
	batchCount := 0
	waitForStatusCode := func(expected int, cause string) {
		t.Helper()
		harness.WaitUntil(t, fmt.Sprint("every partition responds with ", expected), func() error {
			for range 32 {
				batchCount++
				batch := newBatch(t, fmt.Sprint("batch-", batchCount), client.SignalLogs, "rider-1")
				response := postOnce(t.Context(), collectors[0], "/v1/logs", batch.Body, "Content-Type", "application/x-protobuf", "Idempotency-Key", batch.ID)
				if response.statusCode != expected || !strings.Contains(response.text, cause) {
					return fmt.Errorf("response is %+v", response)
				}
			}
			return nil
		})
	}
	reconfigure("spill_quota: 1\n", collectors[2])
	reconfigure("disk_reserve: 1000TiB\n", storage...)
	waitForStatusCode(http.StatusServiceUnavailable, "spill quota")
	collectors[2].Kill()
	waitForStatusCode(http.StatusOK, "")
}
