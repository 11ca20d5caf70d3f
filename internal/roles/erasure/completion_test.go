package erasure_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/interfaces/clusterapi"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func expectBlocker(t *testing.T, erasure *client.Erasure, node, cause string, needsOperator bool) {
	t.Helper()
	if erasure.State != client.ErasureBlocked || len(erasure.Blockers) == 0 || erasure.CompletedAt != nil {
		t.Fatalf("status = %+v, expected blocked by %s", erasure, node)
	}
	first := erasure.Blockers[0]
	if first.Node != node || first.Cause != cause || first.Action == "" || first.Since.IsZero() || erasure.NeedsOperator != needsOperator || !strings.Contains(erasure.Reason, " on "+node+" ") {
		t.Fatalf("status = %+v, expected cause %s on %s and needs_operator %t", erasure, cause, node, needsOperator)
	}
}

func TestHealthyClusterCompletesPromptly(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		for _, node := range c.nodes {
			status := node.waitForCompletion(node.erase("user.id", node.name))
			if latency := status.CompletedAt.Sub(status.RequestedAt); latency > 3*time.Second || len(status.Blockers) != 0 || status.Reason != "" {
				t.Errorf("completed after %v with status %+v, expected at most 3s and no blocker", latency, status)
			}
		}
	})
}

func TestEveryKindOfConsumerBlocks(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		consumers := c.nodes[0].agent.Map().ListConsumers()
		for _, kind := range []cluster.ConsumerKind{"log_replica", "spill", "storage_replica", "index", "export", "reader"} {
			consumer := consumers[slices.IndexFunc(consumers, func(consumer cluster.Consumer) bool { return consumer.Kind == kind })]
			node := c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.agent.LocalID() == consumer.Node })]
			// The acknowledgement is current, but names another registration.
			node.setAdjustment(func(acknowledgement *cluster.Acknowledgement) {
				if acknowledgement.Kind == kind && acknowledgement.Epoch == consumer.Epoch {
					acknowledgement.Epoch += 1000
				}
			})
			erasure := node.erase("user.id", string(kind))
			time.Sleep(5 * time.Second)
			status := node.getStatus(erasure)
			expectBlocker(t, status, node.name, "in_progress", false)
			if blocker := status.Blockers[0]; status.BlockerCount != 1 || blocker.Consumer != string(kind) || (blocker.Partition == nil) != (consumer.Partition == nil) {
				t.Errorf("blockers = %+v, expected only %+v", status.Blockers, consumer)
			}
			node.setAdjustment(nil)
			node.waitForCompletion(erasure)
		}
	})
}

func TestStalledConsumerNeedsAnOperator(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		node, leader := c.nodes[1], c.nodes[c.findLeaderIndex()]
		node.holdBack(cluster.ConsumerSpill, watermark.Stamp{})
		node.erase("user.id", "r-1")
		erasure := node.erase("user.id", "r-2")
		time.Sleep(50 * time.Second)
		node.holdBack(cluster.ConsumerSpill, watermark.Stamp{Sequence: 1})
		time.Sleep(50 * time.Second)
		expectBlocker(t, node.getStatus(erasure), node.name, "in_progress", false)
		time.Sleep(15 * time.Second)
		expectBlocker(t, node.getStatus(erasure), node.name, "in_progress", true)
		if age := leader.readGauge("tombline_erasure_oldest_open_age_seconds"); age < 110 || leader.readGauge("tombline_erasure_needs_operator") != 1 {
			t.Errorf("age of the oldest erasure = %v, expected 115 and the operator gauge set", age)
		}
		node.setAdjustment(nil)
		node.waitForCompletion(erasure)
		time.Sleep(time.Second)
		if leader.readGauge("tombline_erasure_oldest_open_age_seconds") != 0 || leader.readGauge("tombline_erasure_completed_sequence") != 2 {
			t.Error("the gauges do not show the completion")
		}
	})
}

func TestLongSweepNeedsNoOperatorWhileItAdvances(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		node := c.nodes[1]
		reportSteps := func(stepCount uint64) {
			node.setAdjustment(func(acknowledgement *cluster.Acknowledgement) {
				if acknowledgement.Kind == cluster.ConsumerSpill {
					acknowledgement.Watermark, acknowledgement.Cause, acknowledgement.SweepStepCount = watermark.Stamp{}, "scrubbing", stepCount
				}
			})
		}
		reportSteps(1)
		erasure := node.erase("user.id", "r-1")
		for stepCount := range uint64(3) {
			reportSteps(stepCount + 2)
			time.Sleep(50 * time.Second)
			expectBlocker(t, node.getStatus(erasure), node.name, "scrubbing", false)
		}
		time.Sleep(15 * time.Second)
		expectBlocker(t, node.getStatus(erasure), node.name, "scrubbing", true)
	})
}

func TestDeadDiskBlocksUntilAttested(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		node := c.nodes[3]
		clusterapi.Register(node.mux, node.controlClient)
		earlier := node.waitForCompletion(node.erase("user.id", "r-0"))
		receiptPath := erasuresPath + "/" + earlier.ID + "/receipt"
		earlierReceipt := node.send("GET", receiptPath, "").Body.String()

		c.crashNode(4)
		c.nodes[0].holdBack(cluster.ConsumerLog, watermark.Stamp{Sequence: 1})
		filed := node.erase("user.id", "r-1")
		time.Sleep(10 * time.Second)
		expectBlocker(t, node.getStatus(filed), "n5", "unreachable", false)
		c.nodes[0].setAdjustment(nil)
		if _, err := node.api.GetReceipt(t.Context(), filed.ID); !client.HasStatus(err, http.StatusConflict) {
			t.Errorf("receipt of a blocked erasure: %v, expected 409", err)
		}
		c.startNode(4, vfs.NewCrashableMem(), "/data")
		time.Sleep(3 * time.Second)
		status := node.getStatus(filed)
		expectBlocker(t, status, "n5", "replaced", true)

		// A new leader has no report of the dead disk at all.
		leaderIndex := c.findLeaderIndex()
		c.startNode(leaderIndex, c.crashNode(leaderIndex), "/data")
		time.Sleep(10 * time.Second)
		expectBlocker(t, node.getStatus(filed), "n5", "replaced", true)

		download := client.DownloadedExport{ExportID: "x-1", DownloadedAt: time.Now().UTC(), Caller: "analytics"}
		for range 2 {
			require.NoError(t, node.ledger.Receipts.RecordDownload(t.Context(), ledger.DownloadReport{Export: download, Sequences: []logpos.Sequence{logpos.Sequence(filed.Sequence), logpos.Sequence(earlier.Sequence), 99}}))
		}
		if response := node.send("POST", "/api/v1/nodes/"+status.Blockers[0].NodeID+"/decommission", `{"disk_destroyed": true, "attested_by": "ops"}`); response.Code/100 != 2 {
			t.Fatalf("attestation: %s", response.Body)
		}
		completed := node.waitForCompletion(filed)
		receipt := must(must(c.nodes[4].api.GetReceipt(t.Context(), filed.ID)).Verify(must(node.api.GetReceiptKey(t.Context())).PublicKey))
		if len(receipt.AttestedDisks) != 1 || receipt.AttestedDisks[0].AttestedBy != "ops" || !slices.Equal(receipt.DownloadedExports, []client.DownloadedExport{download}) ||
			!receipt.CompletedAt.Equal(*completed.CompletedAt) || receipt.Consumers["reader"] != 5 || !slices.Equal(receipt.SubjectKeys, []string{"user.id"}) {
			t.Errorf("receipt = %+v", receipt)
		}
		for _, other := range c.nodes {
			if actual := other.send("GET", receiptPath, "").Body.String(); actual != earlierReceipt {
				t.Errorf("the earlier receipt on %s is %s, expected %s", other.name, actual, earlierReceipt)
			}
		}
	})
}

func TestReceiptListsDownloadsRecordedBeforeTheErasure(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		node := c.nodes[0]
		recordDownload := func(exportID, rider string) client.DownloadedExport {
			digest := must(node.tombstones.View().Matcher().DigestSubject("user.id", rider))
			download := client.DownloadedExport{ExportID: exportID, DownloadedAt: time.Now().UTC(), Caller: "analytics"}
			require.NoError(t, node.ledger.Receipts.RecordDownload(t.Context(), ledger.DownloadReport{Export: download, Fingerprints: []uint64{7, binary.LittleEndian.Uint64(digest[:])}}))
			return download
		}
		expected := []client.DownloadedExport{recordDownload("x-1", "r-1")}
		recordDownload("x-2", "r-2")
		filed := node.erase("user.id", "r-1")
		node.waitForCompletion(filed)
		// Neither a retry nor a delayed command changes the receipt.
		recordDownload("x-1", "r-1")
		recordDownload("x-3", "r-1")
		receipt := must(must(node.api.GetReceipt(t.Context(), filed.ID)).Verify(must(node.api.GetReceiptKey(t.Context())).PublicKey))
		if !slices.Equal(receipt.DownloadedExports, expected) {
			t.Errorf("DownloadedExports = %+v, expected %+v", receipt.DownloadedExports, expected)
		}
	})
}

func TestOnlyAffectedErasuresWaitForBackfill(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		node := c.nodes[0]
		node.holdBack(cluster.ConsumerReader, watermark.Stamp{Sequence: watermark.Unbounded.Sequence})
		before := node.erase("user.id", "r-1")
		addition := subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", Aliases: []string{"rider_id"}}}}
		for _, other := range c.nodes {
			require.NoError(t, other.ledger.EnsureRules(t.Context(), addition))
		}
		affected := c.nodes[1].erase("rider_id", "r-2")
		unaffected := node.erase("device.id", "d-1")
		node.waitForCompletion(before)
		node.waitForCompletion(unaffected)
		expectBlocker(t, node.getStatus(affected), node.name, "rule_backfill", false)
		// Before that heartbeat, AddRules would ask the partition leaders, which this cluster lacks.
		waitUntil(t, "the node knows that the rule change is completed", func() bool { return node.agent.Completed().Sequence >= 2 })
		if rules := must(node.api.AddRules(t.Context(), addition)); rules.Version != 2 || rules.BackfilledVersion != 0 || affected.Sequence != 3 {
			t.Errorf("rules = %+v and the next sequence is %d, expected version 2, not backfilled, and 3", rules, affected.Sequence)
		}
		if blocked := must(node.api.ListErasures(t.Context(), client.ErasureFilter{State: client.ErasureBlocked})).Erasures; len(blocked) != 1 || blocked[0].ID != affected.ID {
			t.Errorf("blocked erasures = %+v, expected only %s", blocked, affected.ID)
		}
		node.setAdjustment(nil)
		if completed := node.waitForCompletion(affected); !completed.CompletedAt.After(*node.getStatus(unaffected).CompletedAt) {
			t.Error("completed_at of the affected erasure precedes its backfill")
		}
		if sequence := c.nodes[2].findTombstone("user.id", "r-2"); sequence != logpos.Sequence(affected.Sequence) {
			t.Errorf("the alias has its tombstone at %d, expected %d", sequence, affected.Sequence)
		}
		if _, err := node.api.AddRules(t.Context(), client.Rules{Markers: []client.Marker{{Key: "unknown", Kind: "after", Text: "/x/"}}}); !client.HasStatus(err, 400) {
			t.Errorf("invalid rules: %v, expected 400", err)
		}
	})
}

func TestCutOffLeaderNeverAnswersWithAnOlderState(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		node, leader := c.nodes[3], c.nodes[c.findLeaderIndex()]
		node.holdBack(cluster.ConsumerReader, watermark.Stamp{})
		erasure := node.erase("user.id", "r-1")
		time.Sleep(3 * time.Second)
		c.network.Isolate(leader.name)
		if _, err := leader.api.GetErasure(t.Context(), erasure.ID); !client.HasStatus(err, 503) {
			t.Errorf("status on a cut-off leader: %v, expected 503", err)
		}
		node.setAdjustment(nil)
		c.network.Heal()
		completed := node.waitForCompletion(erasure)
		// A consumer that restarts reports less than it did.
		node.holdBack(cluster.ConsumerReader, watermark.Stamp{})
		node.erase("user.id", "r-2")
		time.Sleep(3 * time.Second)
		for _, other := range c.nodes {
			if status := other.getStatus(erasure); status.State != client.ErasureCompleted || !status.CompletedAt.Equal(*completed.CompletedAt) {
				t.Errorf("status on %s = %+v, expected %+v", other.name, status, completed)
			}
		}
	})
}

func TestChangedReceiptIsInvalid(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		node := c.nodes[0]
		request := makeRequest("user.id", "r-1")
		request.Reference = "R&D <ü> 1"
		erasure := node.waitForCompletion(must(node.api.FileErasure(t.Context(), request)))
		key := must(node.api.GetReceiptKey(t.Context())).PublicKey
		var indented bytes.Buffer
		require.NoError(t, json.Indent(&indented, node.send("GET", erasuresPath+"/"+erasure.ID+"/receipt", "").Body.Bytes(), "", "\t"))
		var signed client.SignedReceipt
		require.NoError(t, json.Unmarshal(indented.Bytes(), &signed))
		if receipt := must(signed.Verify(key)); receipt.Reference != request.Reference || receipt.ErasureID != erasure.ID {
			t.Errorf("receipt = %+v", receipt)
		}
		signed.Receipt = bytes.Replace(signed.Receipt, []byte("user.id"), []byte("user.xx"), 1)
		if _, err := signed.Verify(key); err == nil {
			t.Error("a changed receipt is valid")
		}
		otherKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		signed.Receipt = must(json.Marshal(signed.Receipt))
		signed.PublicKey, signed.Signature = otherKey.Public().(ed25519.PublicKey), ed25519.Sign(otherKey, signed.Receipt)
		if _, err := signed.Verify(key); err == nil {
			t.Error("a receipt of another signer is valid")
		}
	})
}
