package erasure_test

import (
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/interfaces/clusterapi"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/roles/erasure/restore"
	"github.com/torvik/tombline/internal/roles/links/discovery"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func (n *testNode) addAlias(t *testing.T) {
	must(n.ledger.AddRules(t.Context(), subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", Aliases: []string{"holder"}}}}))
}

func (n *testNode) retainLink(t *testing.T, trace record.TraceDigest, rider string) {
	require.NoError(t, n.ledger.Links.RetainLinks(t.Context(), []record.Row{{Signal: record.Links, TraceID: trace, Owners: []record.Owner{n.makeOwner(rider)}}}, 0))
}

// eraseAndReadLinkLoss erases rider, and reports whether the receipt has links_lost_at.
func (n *testNode) eraseAndReadLinkLoss(t *testing.T, rider string) bool {
	completed := n.waitForCompletion(n.erase("user.id", rider))
	return !must(must(n.api.GetReceipt(t.Context(), completed.ID)).Verify(n.ledger.Receipts.GetReceiptKey().PublicKey)).LinksLostAt.IsZero()
}

// restartControllers starts them on copies of snapshots, or of their own disks if that is nil. It returns those.
func (c *testCluster) restartControllers(snapshots []vfs.FS) []vfs.FS {
	for index := range controllerCount {
		if disk := c.crashNode(index); len(snapshots) == index {
			snapshots = append(snapshots, disk)
		}
	}
	var starts sync.WaitGroup
	for index, disk := range snapshots {
		starts.Go(func() { c.startNode(index, disk.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}), "/data") })
	}
	starts.Wait()
	time.Sleep(30 * time.Second)
	return snapshots
}

func TestLinkEvidenceExpiresByTheCurrentRetention(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		node, retained, shared := c.nodes[3], makeTrace(1), makeTrace(2)
		node.addAlias(t)
		node.retainLink(t, retained, "r-1")
		sharedTraces := c.nodes[c.findLeaderIndex()].service.Links.GetHistory().SharedTraces
		require.NoError(t, sharedTraces.AddSharedTraces(t.Context(), []discovery.SharedTrace{{Trace: shared, Keys: []record.KeyID{link.PersonKey}}}))
		c.addedRetention = 2 * retention
		c.restartControllers(nil)
		for _, expectedCount := range []int{2, 0} {
			time.Sleep(retention + linkHorizon)
			// Shared traces expire with link entries.
			c.finder.addLinks(1, 10, 1)
			time.Sleep(2 * linkHorizon)
			var stored record.Batch
			require.NoError(t, record.DecodeBatch(&stored, must(node.ledger.Links.ReadLinkHistory(t.Context(), slices.Concat(retained[:], shared[:]))).Rows))
			if len(stored.Rows) != expectedCount {
				t.Errorf("the ledger has the evidence of %d traces, expected %d", len(stored.Rows), expectedCount)
			}
		}
	})
}

func TestReceiptStatesALinkLossOfControllersAfterARuleChange(t *testing.T) {
	for _, hasAlias := range []bool{false, true} {
		runCluster(t, 4, func(t *testing.T, c *testCluster) {
			node := c.nodes[3]
			if hasAlias {
				node.addAlias(t)
			}
			if node.eraseAndReadLinkLoss(t, "r-1") {
				t.Error("the receipt before the recovery has links_lost_at")
			}
			require.NoError(t, c.nodes[c.findLeaderIndex()].service.Recoverer.SkipLostSequences(t.Context(), 100))
			if hasLinkLoss := node.eraseAndReadLinkLoss(t, "r-2"); hasLinkLoss != hasAlias {
				t.Errorf("the receipt after the recovery has links_lost_at: %t, expected %t", hasLinkLoss, hasAlias)
			}
		})
	}
}

// A retained link takes no sequence, so no node can prove this rollback.
func TestUndetectedRollbackOfAllControllersLosesARetainedLink(t *testing.T) {
	runCluster(t, controllerCount, func(t *testing.T, c *testCluster) {
		c.nodes[0].addAlias(t)
		earlier, later := makeTrace(1), makeTrace(2)
		c.nodes[0].retainLink(t, earlier, "r-1")
		snapshots := c.restartControllers(nil)
		c.nodes[0].retainLink(t, later, "r-1")
		c.restartControllers(snapshots)
		node := c.nodes[0]
		node.waitForCompletion(node.erase("user.id", "r-1"))
		for trace, expectedCount := range map[record.TraceDigest]int{earlier: 1, later: 0} {
			if count := len(must(node.tombstones.View().FindLinks(trace))); count != expectedCount {
				t.Errorf("trace %x has %d link tombstones, expected %d", trace, count, expectedCount)
			}
		}
	})
}

func TestReceiptStatesALinkLossAfterAnAttestationDuringABackfill(t *testing.T) {
	for _, isBackfilling := range []bool{false, true} {
		runCluster(t, 5, func(t *testing.T, c *testCluster) {
			node, lost := c.nodes[3], c.nodes[4]
			if isBackfilling {
				lost.holdBack(cluster.ConsumerStorage, watermark.Stamp{Sequence: math.MaxUint64})
			}
			node.addAlias(t)
			time.Sleep(time.Minute)
			c.crashNode(4)
			time.Sleep(time.Minute)
			clusterapi.Register(node.mux, node.controlClient)
			if response := node.send("POST", "/api/v1/nodes/"+lost.agent.LocalID().String()+"/decommission", `{"disk_destroyed": true, "attested_by": "ops"}`); response.Code/100 != 2 {
				t.Fatalf("attestation: %s", response.Body)
			}
			if hasLinkLoss := node.eraseAndReadLinkLoss(t, "r-1"); hasLinkLoss != isBackfilling {
				t.Errorf("the receipt has links_lost_at: %t, expected %t", hasLinkLoss, isBackfilling)
			}
		})
	}
}

func TestCopyBeforeDiscoveryLacksItsErasure(t *testing.T) {
	runCluster(t, controllerCount, func(t *testing.T, c *testCluster) {
		leader := c.nodes[c.findLeaderIndex()]
		c.finder.addLinks(1, 0, 1)
		filed := leader.waitForCompletion(leader.erase("user.id", "r-1"))
		for sequence, expected := range map[logpos.Sequence]bool{logpos.Sequence(filed.Sequence): true, leader.service.Ledger.Head(): false} {
			if isIncomplete := must(restore.HasTombstonesAfter(leader.group, sequence)); isIncomplete != expected {
				t.Errorf("HasTombstonesAfter(%d) = %t, expected %t", sequence, isIncomplete, expected)
			}
		}
	})
}

func TestErasureNamesTheConsumerThatLacksItsDerivedLinks(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		node := c.nodes[0]
		node.holdBack(cluster.ConsumerReader, watermark.Stamp{})
		erasure := node.erase("user.id", "r-1")
		time.Sleep(5 * time.Second)
		derived := record.Row{Signal: record.Links, TraceID: makeTrace(1), Owners: []record.Owner{link.NewPendingMarker(0, 1)}}
		require.NoError(t, node.ledger.Links.CommitDerivedLinks(t.Context(), []record.Row{derived}, watermark.Stamp{}))
		node.holdBack(cluster.ConsumerReader, watermark.Stamp{Sequence: 1})
		time.Sleep(5 * time.Second)
		expectBlocker(t, node.getStatus(erasure), node.name, "in_progress", false)
		node.setAdjustment(nil)
		node.waitForCompletion(erasure)
	})
}
