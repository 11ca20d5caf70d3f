package erasure_test

import (
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestBlockedErasureStatesTheProgressOfTheSlowestBackfill(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		fast, slow := c.nodes[0], c.nodes[1]
		for _, node := range []*testNode{fast, slow} {
			node.holdBack(cluster.ConsumerStorage, watermark.Stamp{Sequence: watermark.Unbounded.Sequence})
		}
		for _, node := range c.nodes {
			require.NoError(t, node.ledger.EnsureRules(t.Context(), subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", Aliases: []string{"rider_id"}}}}))
		}
		erasure := fast.erase("rider_id", "r-2")
		// Of 10 GiB, slow scans 1 GiB in each step, and fast a little more.
		const stepDuration = 30 * time.Second
		for step := int64(1); step <= 4; step++ {
			for node, scannedBytes := range map[*testNode]int64{slow: step << 30, fast: step<<30 + 1<<29} {
				node.mutex.Lock()
				node.backfill = cluster.BackfillProgress{ScannedBytes: scannedBytes, RemainingBytes: 10<<30 - scannedBytes, Duration: time.Duration(step) * stepDuration}
				node.mutex.Unlock()
			}
			time.Sleep(stepDuration)
			expectBlocker(t, fast.getStatus(erasure), slow.name, "rule_backfill", false)
		}
		requireProgress := func(expected client.BackfillProgress, expectedEnd string) {
			t.Helper()
			status := fast.getStatus(erasure)
			if actual := status.Blockers[0].Backfill; actual == nil || *actual != expected || !strings.HasSuffix(status.Reason, expectedEnd) {
				t.Fatalf("the progress is %+v and the reason %q, expected %+v and the end %q", actual, status.Reason, expected, expectedEnd)
			}
		}
		requireProgress(client.BackfillProgress{ScannedBytes: 4 << 30, RemainingBytes: 6 << 30, EstimatedRemainingSeconds: 180}, ": 4.0 GiB scanned, 6.0 GiB left, about 3m0s")

		time.Sleep(time.Minute)
		expectBlocker(t, fast.getStatus(erasure), slow.name, "rule_backfill", true)
		requireProgress(client.BackfillProgress{ScannedBytes: 4 << 30, RemainingBytes: 6 << 30}, ": 4.0 GiB scanned, 6.0 GiB left")
		fast.setAdjustment(nil)
		slow.setAdjustment(nil)
		fast.waitForCompletion(erasure)
	})
}
