package node

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func (c *restorableCluster) requireSettings(retention, linkHorizon string, storageCopies int) {
	c.t.Helper()
	if actual := c.getCluster().Settings; actual.Retention != retention || actual.LinkHorizon != linkHorizon || actual.StorageCopies != storageCopies {
		c.t.Fatalf("the settings are %+v, expected %s, %s and %d copies", actual, retention, linkHorizon, storageCopies)
	}
}

func TestRestoreKeepsTheCommittedSettings(t *testing.T) {
	runRestorableCluster(t, func(_ *testing.T, c *restorableCluster) {
		c.storeRecords(1)
		olderDisks := c.copyDisks()
		c.changeSettings(client.SettingsRequest{Retention: "2160h", LinkHorizon: "6h", StorageCopies: new(3), Confirm: true})
		encoded := c.exportLedger()

		c.restart(newEmptyDisks(), encoded)
		c.requireSettings("2160h", "6h", 3)
		c.changeSettings(client.SettingsRequest{Retention: "1000h", Confirm: true})
		c.restart(newEmptyDisks(), c.exportLedger())
		c.requireSettings("1000h", "6h", 3)

		// An added backup lowers nothing.
		c.restart(olderDisks, encoded)
		c.requireSettings("2160h", "12h", 3)
		c.restart(olderDisks, nil)
		c.changeSettings(client.SettingsRequest{Retention: "100h", Confirm: true})
		c.restart(c.copyDisks(), encoded)
		c.requireSettings("100h", "12h", 3)
	})
}

func TestIngestRulesWaitForTheAdoption(t *testing.T) {
	runRecoveryCluster(t, controllerRoles, func(t *testing.T, c *recoveryCluster) {
		rules := c.changeRules(c.admin.DropService(t.Context(), client.ServiceDropRequest{Name: "payments"}))
		c.stopNodes("x")
		c.changeRules(c.admin.LiftServiceDrop(t.Context(), rules.ServiceDrops[0].Digest))
		c.stopNodes("y", "z", "a", "b", "c")
		require.NoError(t, c.attemptRecovery("x", nil))
		c.startNodes("x")
		time.Sleep(40 * time.Second)
		if _, err := c.newHostClient("x").DropService(t.Context(), client.ServiceDropRequest{Name: "other"}); !client.HasStatus(err, http.StatusConflict) {
			t.Errorf("a drop before the nodes have joined returns %v, expected 409", err)
		}
		c.startNodes(restorableHosts...)
		time.Sleep(10 * time.Second)
		c.requireResponse("{}", "batch-1", formatServiceLogs("payments", 1, "", 1))
	})
}

func TestReceiptStatesThatADrainedNodeMayHaveHadDownloads(t *testing.T) {
	runRecoveryCluster(t, controllerRoles, func(t *testing.T, c *recoveryCluster) {
		holder := c.startNode("holder", []cluster.Role{cluster.RoleQuery}, nil, recoveryHosts...)
		time.Sleep(5 * time.Second)
		c.stopNodes("x")
		nodes := c.getCluster().Nodes
		_, err := c.admin.DecommissionNode(t.Context(), nodes[slices.IndexFunc(nodes, func(node client.Node) bool { return node.Name == "holder" })].ID, client.DecommissionRequest{})
		require.NoError(t, err)
		<-holder.exited
		time.Sleep(3 * time.Second)
		c.stopNodes("y", "z")
		require.NoError(t, c.attemptRecovery("x", nil))
		c.startNodes("x")
		time.Sleep(45 * time.Second)
		c.attestNodes("y", "z")
		signed, err := c.admin.GetReceipt(t.Context(), c.eraseSubject("user.id", "r-1", "CASE-A").ID)
		if require.NoError(t, err); decodeJSON[client.Receipt](t, signed.Receipt).DownloadsLostAt.IsZero() {
			t.Errorf("the receipt %s lacks downloads_lost_at", signed.Receipt)
		}
	})
}

// requireDropCount sends a record of r-1 and one of its trace, and checks the drops of the erasure with each of ids.
func (c *restorableCluster) requireDropCount(expectedCounts map[string]uint64) {
	c.t.Helper()
	if c.sendTraceAttribute(7, "user.id", "r-1") || c.sendTraceRecord(1, "") {
		c.t.Fatal("a record of the erased rider is stored")
	}
	for id, expected := range expectedCounts {
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
		drops, err := c.admin.GetDrops(ctx, id)
		cancel()
		if require.NoError(c.t, err); drops.DroppedRecordCount != expected {
			c.t.Errorf("erasure %s has dropped %d records, expected %d", id, drops.DroppedRecordCount, expected)
		}
	}
}

func TestAddedErasureCountsItsDrops(t *testing.T) {
	runRestorableCluster(t, func(_ *testing.T, c *restorableCluster) {
		olderBackup := c.exportLedger()
		c.sendTraceRecord(1, "r-1")
		first, repeated := c.eraseSubject("user.id", "r-1", "CASE-A"), c.eraseSubject("user.id", "r-1", "CASE-B")
		encoded := c.exportLedger()
		c.restart(newEmptyDisks(), olderBackup)
		c.restart(c.copyDisks(), encoded)
		c.waitForReceipt(first.ID)
		c.requireDropCount(map[string]uint64{first.ID: 2, repeated.ID: 0})
	})
}

func TestErasureThatIsFiledAgainAfterARecoveryCountsItsDrops(t *testing.T) {
	runRecoveryCluster(t, controllerRoles, func(t *testing.T, c *recoveryCluster) {
		c.sendTraceRecord(1, "r-1")
		c.stopNodes("x")
		_, err := c.fileErasure("r-1")
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		c.stopNodes("y", "z")
		require.NoError(t, c.attemptRecovery("x", nil))
		c.startNodes("x")
		time.Sleep(45 * time.Second)
		c.attestNodes("y", "z")
		refiled, repeated := c.eraseSubject("user.id", "r-1", "CASE-A"), c.eraseSubject("user.id", "r-1", "CASE-B")
		c.requireDropCount(map[string]uint64{refiled.ID: 2, repeated.ID: 0})
	})
}

func TestEachAddedBackupRaisesTheRetention(t *testing.T) {
	runRestorableCluster(t, func(_ *testing.T, c *restorableCluster) {
		olderDisks := c.copyDisks()
		c.changeSettings(client.SettingsRequest{Retention: "1000h"})
		first := c.exportLedger()
		c.changeSettings(client.SettingsRequest{Retention: "2000h"})
		second := c.exportLedger()
		c.restart(olderDisks, first)
		c.restart(c.copyDisks(), second)
		c.requireSettings("2000h", "12h", 2)
	})
}
