package erasure_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/erasure"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestLargeDownloadAddsFewKeysAndExactReceipts(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		const subjectCount, maxKeyCount = 20_000, 300
		node, report := c.nodes[3], erasure.DownloadReport{Export: client.DownloadedExport{ExportID: "ex-1", Caller: "analyst", DownloadedAt: time.Now().Add(-time.Hour)}}
		for index := range subjectCount {
			digest := node.makeOwner(fmt.Sprint("r-", index)).Digest
			report.Fingerprints = append(report.Fingerprints, binary.LittleEndian.Uint64(digest[:]))
		}
		// The trace set defers the merge until its final lookup.
		report.AnonymousTraces = erasure.EncodeSortedHashes([]uint64{1})
		earlier := node.erase("user.id", "r-1")
		node.waitForCompletion(earlier)
		must(0, node.ledger.RecordDownload(t.Context(), report))
		var receiptChecks []func()
		for index := 0; index < 2*subjectCount; index += subjectCount / 16 {
			filed := node.erase("user.id", fmt.Sprint("r-", index))
			node.waitForCompletion(filed)
			checkReceipt := func() {
				if listed, expectedCount := node.verifyReceipt(filed).DownloadedExports, 1-index/subjectCount; len(listed) != expectedCount {
					t.Errorf("the receipt of subject %d lists %+v, expected %d exports", index, listed, expectedCount)
				}
			}
			checkReceipt()
			receiptChecks = append(receiptChecks, checkReceipt)
		}
		checkEarlierReceipt := func() {
			if listed := node.verifyReceipt(earlier).DownloadedExports; len(listed) > 0 {
				t.Errorf("the receipt from before the download lists %+v, expected no export", listed)
			}
		}
		checkEarlierReceipt()
		countUnmergedKeys := func() (keyCount int) {
			for _, prefix := range []string{"e/s/", "e/w/"} {
				must(0, control.ScanPrefix(c.nodes[0].group, prefix, func(control.Pair) error { keyCount++; return nil }))
			}
			return keyCount
		}
		if keyCount := countUnmergedKeys(); keyCount == 0 || keyCount > maxKeyCount {
			t.Errorf("the ledger has %d keys for %d subjects, expected 1 to %d", keyCount, subjectCount, maxKeyCount)
		}

		time.Sleep(2*linkHorizon + 2*time.Minute)
		if keyCount := countUnmergedKeys(); keyCount > 0 {
			t.Errorf("%d keys of a past hour are not merged, expected 0", keyCount)
		}
		for _, checkReceipt := range append(receiptChecks, checkEarlierReceipt) {
			checkReceipt()
		}
	})
}

func TestLeaderCrashDuringAMergeChangesNoReceipt(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		const subjectCount = 2000
		node, report := c.nodes[3], erasure.DownloadReport{Export: client.DownloadedExport{ExportID: "ex-1", Caller: "analyst", DownloadedAt: time.Now().Add(-time.Hour)}}
		for index := range subjectCount {
			digest := node.makeOwner(fmt.Sprint("r-", index)).Digest
			report.Fingerprints = append(report.Fingerprints, binary.LittleEndian.Uint64(digest[:]))
		}
		must(0, node.ledger.RecordDownload(t.Context(), report))
		expectedCounts := map[*client.Erasure]int{}
		eraseAndCheckReceipts := func(downloadCount int) {
			for range 8 {
				expectedCounts[node.erase("user.id", fmt.Sprint("r-", len(expectedCounts)))] = downloadCount
			}
			for filed, expectedCount := range expectedCounts {
				if listed := node.verifyReceipt(node.waitForCompletion(filed)).DownloadedExports; len(listed) != expectedCount {
					t.Errorf("the receipt of %s lists %+v, expected %d exports", filed.ID, listed, expectedCount)
				}
			}
		}
		listPairs := func(nodeIndex int, prefix string) (pairs []string) {
			must(0, control.ScanPrefix(c.nodes[nodeIndex].group, prefix, func(pair control.Pair) error {
				pairs = append(pairs, string(pair.Key)+string(pair.Value))
				return nil
			}))
			return pairs
		}
		eraseAndCheckReceipts(1)

		leaderIndex := c.findLeaderIndex()
		require.WaitUntil(t, 2*time.Minute, 5*time.Millisecond, "the merge has started", func() bool { return len(listPairs(leaderIndex, "e/x/")) > 64 })
		if len(listPairs(leaderIndex, "e/w/")) == 0 {
			t.Fatal("the merge has finished before the crash, expected unmerged buckets")
		}
		report.Export.ExportID = "ex-2"
		must(0, node.ledger.RecordDownload(t.Context(), report))
		c.startNode(leaderIndex, c.crashNode(leaderIndex), "/data")
		eraseAndCheckReceipts(2)

		time.Sleep(3 * time.Minute)
		eraseAndCheckReceipts(2)
		for index := range controllerCount {
			unmergedCount := len(listPairs(index, "e/w/")) + len(listPairs(index, "e/m/"))
			if isEqual := slices.Equal(listPairs(index, "e/x/"), listPairs(0, "e/x/")); unmergedCount > 0 || !isEqual {
				t.Errorf("controller %d has %d unmerged keys and the trie of controller 0: %t, expected 0 and true", index, unmergedCount, isEqual)
			}
		}
	})
}
