package test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// expireFirstWindow leaves the catalog entry of an export from before any round, and a window that retention has removed.
func expireFirstWindow(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	entry := cluster.Nodes[0]
	deleteReadyExport(t, entry, createExport(t, entry, client.ExportRequest{Selection: client.Selection{Signal: "logs"}}))
	restartAfter(cluster, func(node *harness.Node) { node.SetConfig(frequentRounds + "window: 1ms\n") })
	changeSettings(t, entry, client.SettingsRequest{Retention: "3s"})
	defer changeSettings(t, entry, client.SettingsRequest{Retention: "876000h"})
	sendAndWaitForRound(t, entry, func() { sendTraceLogs(t, entry, expiredTrace, "user.id=expired-rider") })
	harness.WaitUntil(t, "the record has expired", func() error {
		if count := countRecords(t, entry, client.SignalLogs, "label", expiredTrace); count != 0 {
			return fmt.Errorf("the trace has %d records", count)
		}
		return nil
	})
}

// addForkedHistory erases forkedRider, rolls every node back, gives that sequence to
// another erasure, exempts forkExemptKey, and then adds a backup of the first history.
func (m *version3Manifest) addForkedHistory(t *testing.T, cluster *harness.Cluster, key *client.ReceiptKey) {
	t.Helper()
	entry, directory := cluster.Nodes[0], t.TempDir()
	restartAfter(cluster, func(node *harness.Node) {
		node.SetConfig(fixtureConfig)
		require.NoError(t, os.CopyFS(filepath.Join(directory, node.Name), os.DirFS(node.DataDirectory)))
	})
	firstID, backupPath := fileErasure(t, entry, forkedRider), filepath.Join(directory, fixtureBackupName)
	waitUntilErased(t, entry, firstID)
	exportLedger(t, entry, backupPath)
	restartAfter(cluster, func(node *harness.Node) {
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, os.Rename(filepath.Join(directory, node.Name), node.DataDirectory))
	})
	m.PairErasureID = fileSubjects(t, entry, erasedPair[0], erasedPair[1])
	waitUntilErased(t, entry, m.PairErasureID)
	harness.Retry(t, func(ctx context.Context) (*client.RuleSet, error) {
		return entry.Client.AddRules(ctx, client.Rules{ExemptKeys: []string{forkExemptKey}})
	})
	restartAfter(cluster, func(node *harness.Node) {
		if node.Roles[0] != "storage" {
			node.Command = append(node.Command, "--restore-ledger", backupPath)
		}
	})
	if m.ForkedErasureID = fileErasure(t, entry, forkedRider); m.ForkedErasureID == firstID {
		t.Fatalf("erasure %s has kept its ID, expected a new one", firstID)
	}
	waitUntilErased(t, entry, m.ForkedErasureID)
	m.ForkedReceipt = getVerifiedReceipt(t, entry, m.ForkedErasureID, key)
}

// skipSequences files an erasure while a node is silent after a restart of all controllers.
func skipSequences(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	cluster.KillAll()
	for _, node := range cluster.Nodes[:fixtureNodeCount-1] {
		node.Start()
	}
	erasureID := fileErasure(t, cluster.Nodes[0], "rider-after-gap")
	cluster.Nodes[fixtureNodeCount-1].Restart()
	waitUntilErased(t, cluster.Nodes[0], erasureID)
}

// eraseFromJob erases the rider of jobTrace, and then deletes an export that has lost a revision by that.
func eraseFromJob(t *testing.T, node *harness.Node) {
	t.Helper()
	bodies := []string{"user.id=job-rider-1"}
	for index := range link.MaxValueCount + 1 {
		bodies = append(bodies, fmt.Sprintf("email=rider%d@example.com", index))
	}
	sendTraceLogs(t, node, jobTrace, bodies...)
	exportID := createExport(t, node, client.ExportRequest{Selection: client.Selection{Signal: "logs", Filters: []client.Filter{{Key: "label", Op: "eq", Value: jobTrace}}}})
	waitUntilExportIsReady(t, node, exportID)
	waitUntilErased(t, node, fileErasure(t, node, "job-rider-1"))
	deleteReadyExport(t, node, exportID)
}

func deleteReadyExport(t *testing.T, node *harness.Node, exportID string) {
	t.Helper()
	waitUntilExportIsReady(t, node, exportID)
	_, err := node.Client.DeleteExport(t.Context(), exportID)
	require.NoError(t, err)
}
