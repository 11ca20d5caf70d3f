package test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

func TestRestoreOfAVersion2BackupUpgradesTheMatcherOnce(t *testing.T) {
	t.Parallel()
	fixtureDirectory, manifest := version2Fixture.extractFiles(t)
	backupPath := filepath.Join(fixtureDirectory, fixtureBackupName)
	var ruleVersions []uint64
	for _, rider := range listRiders("restored", 2) {
		directory := t.TempDir()
		require.NoError(t, os.Link(filepath.Join(fixtureDirectory, "secret"), filepath.Join(directory, "secret")))
		cluster := harness.StartCluster(t, harness.Options{Directory: directory, LedgerBackupPath: backupPath})
		node := cluster.Nodes[0]
		erasureID := fileErasure(t, node, rider)
		waitUntilErased(t, node, erasureID)
		listed := getVerifiedReceipt(t, node, erasureID, manifest.ReceiptKey).UncheckedExports
		if !slices.ContainsFunc(listed, func(download client.DownloadedExport) bool {
			return download.ExportID == manifest.Version2.LateExportID
		}) {
			t.Errorf("the receipt lists the unchecked downloads %+v, expected that of export %s", listed, manifest.Version2.LateExportID)
		}
		ruleVersions = append(ruleVersions, harness.Retry(t, node.Client.GetRules).Version)
		exportLedger(t, node, backupPath)
		cluster.KillAll()
	}
	if ruleVersions[1] != ruleVersions[0] {
		t.Errorf("the rule versions are %v, expected no change by the restore of a current backup", ruleVersions)
	}
}
