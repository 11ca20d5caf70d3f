package erasure_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const anonymousTrace, identifiedTrace, absentTrace = 1, 2, 3

func (n *testNode) recordTraceDownload() {
	must(0, n.ledger.Receipts.RecordDownload(context.Background(), ledger.DownloadReport{
		Export:           client.DownloadedExport{ExportID: "ex-1", Caller: "analyst"},
		AnonymousTraces:  ledger.EncodeTraceHashes([]uint64{1, 2, 3, 4, makeTrace(anonymousTrace).Hash()}),
		IdentifiedTraces: ledger.EncodeTraceHashes([]uint64{makeTrace(identifiedTrace).Hash()}),
	}))
}

func (n *testNode) makeOwner(userID string) record.Owner {
	return record.Owner{Digest: must(n.tombstones.View().Matcher().ListTombstones("user.id", userID))[0]}
}

func TestLinkTombstonesAreComparedWithDownloadedTraces(t *testing.T) {
	for name, test := range map[string]struct {
		trace                                int
		isShared, isPending, isRecordedLater bool
		expectedCounts                       [2]int
	}{
		"anonymous rows":                {trace: anonymousTrace, expectedCounts: [2]int{1, 0}},
		"identified rows":               {trace: identifiedTrace, expectedCounts: [2]int{0, 1}},
		"absent trace":                  {trace: absentTrace},
		"shared trace":                  {trace: anonymousTrace, isShared: true},
		"pending marker":                {trace: identifiedTrace, isPending: true, expectedCounts: [2]int{0, 1}},
		"recorded after the link entry": {trace: anonymousTrace, isRecordedLater: true, expectedCounts: [2]int{1, 0}},
	} {
		runCluster(t, 4, func(t *testing.T, c *testCluster) {
			node := c.nodes[3]
			erased := tombstone.Link{Erasure: 1, Owner: node.makeOwner("r-1"), Trace: makeTrace(test.trace), IsShared: test.isShared}
			if test.isPending {
				erased.Owner = link.NewPendingMarker(0, 1)
			}
			c.finder.update(func() { c.finder.links = []tombstone.Link{erased} })
			if !test.isRecordedLater {
				node.recordTraceDownload()
			}
			node.holdBack(cluster.ConsumerExport, watermark.Stamp{})
			filed := node.erase("user.id", "r-1")
			waitUntil(t, "the link entry is appended", func() bool { return node.countLinks() == 1 })
			if test.isRecordedLater {
				node.recordTraceDownload()
			}
			node.setAdjustment(nil)
			node.waitForCompletion(filed)
			if receipt := node.verifyReceipt(filed); [2]int{len(receipt.DownloadedExports), len(receipt.UncheckedExports)} != test.expectedCounts {
				t.Errorf("%s: receipt = %+v, expected %v downloaded and unchecked exports", name, receipt, test.expectedCounts)
			}
		})
	}
}

func TestDownloadedTracesAreReplacedByTheirSubjects(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		node := c.nodes[3]
		expectKeyCounts := func(expectedCounts map[string]int) {
			t.Helper()
			for prefix, expectedCount := range expectedCounts {
				count := 0
				must(0, control.ScanPrefix(c.nodes[0].group, prefix, func(control.Pair) error { count++; return nil }))
				if count != expectedCount {
					t.Errorf("the ledger has %d keys with the prefix %s, expected %d", count, prefix, expectedCount)
				}
			}
		}
		node.recordTraceDownload()
		// The links arrive at the end of the horizon, and are unreadable when the final lookup is due.
		time.Sleep(linkHorizon)
		c.finder.update(func() {
			c.finder.ownersByHash = map[uint64]record.Owner{makeTrace(anonymousTrace).Hash(): node.makeOwner("r-1"), makeTrace(identifiedTrace).Hash(): node.makeOwner("r-2")}
			c.finder.failure = errors.New("no copy is readable")
		})
		time.Sleep(linkHorizon / 2)
		expectKeyCounts(map[string]int{"e/h/": 2, "e/u/": 2, "e/s/": 0})
		c.finder.update(func() { c.finder.failure = nil })
		time.Sleep(linkHorizon / 4)
		expectKeyCounts(map[string]int{"e/h/": 0, "e/u/": 0, "e/s/": 2})
		for userID, expectedCounts := range map[string][2]int{"r-1": {1, 0}, "r-2": {0, 1}, "r-3": {}} {
			filed := node.erase("user.id", userID)
			node.waitForCompletion(filed)
			if receipt := node.verifyReceipt(filed); [2]int{len(receipt.DownloadedExports), len(receipt.UncheckedExports)} != expectedCounts {
				t.Errorf("receipt of %s = %+v, expected %v downloaded and unchecked exports", userID, receipt, expectedCounts)
			}
		}
	})
}

// Under load each FindSubjects waits for a cut of every partition, however few traces it has.
func TestSlowLookupsOfManyTraceSetsPrecedeRetention(t *testing.T) {
	const exportCount, partCount = 8, 16
	for name, test := range map[string]struct {
		// Retention removes the link rows expiryDelay after the downloads.
		linkArrival, expiryDelay time.Duration
		partTraceCount           int
	}{
		"final lookup":      {linkHorizon / 2, retention, 1},
		"two early lookups": {time.Second, time.Minute, 2500},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, func(t *testing.T, c *testCluster) {
				node := c.nodes[3]
				c.finder.update(func() {
					c.finder.ownersByHash, c.finder.lookupDuration, c.finder.linkArrival = map[uint64]record.Owner{}, 3*time.Second, test.linkArrival
				})
				for part := range exportCount * partCount {
					exportID, hash := fmt.Sprint("ex-", part/partCount), makeTrace(part).Hash()
					var hashes []uint64
					for index := 1; index < test.partTraceCount; index++ {
						hashes = append(hashes, uint64(index))
					}
					// Only the last part of each export has a link. Its rider has the name of the export.
					if part%partCount == partCount-1 {
						c.finder.update(func() { c.finder.ownersByHash[hash] = node.makeOwner(exportID) })
					}
					must(0, node.ledger.Receipts.RecordDownload(t.Context(), ledger.DownloadReport{
						Export: client.DownloadedExport{ExportID: exportID, Caller: "analyst"}, AnonymousTraces: ledger.EncodeTraceHashes(append(hashes, hash)),
					}))
				}
				time.Sleep(test.expiryDelay)
				c.finder.update(func() { c.finder.ownersByHash, c.finder.lookupDuration = nil, 0 })
				for index := range exportCount {
					exportID := fmt.Sprint("ex-", index)
					filed := node.erase("user.id", exportID)
					node.waitForCompletion(filed)
					if listed := node.verifyReceipt(filed).DownloadedExports; len(listed) != 1 || listed[0].ExportID != exportID {
						t.Errorf("the receipt lists %+v, expected export %s", listed, exportID)
					}
				}
			})
		})
	}
}
