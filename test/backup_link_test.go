package test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

func TestLedgerExportWritesTheTargetOfASymbolicLink(t *testing.T) {
	t.Parallel()
	node, directory := harness.StartCluster(t, harness.Options{}).Nodes[0], t.TempDir()
	linkPath := filepath.Join(directory, "ledger.backup")
	require.NoError(t, os.Symlink("offsite.backup", linkPath))
	if output, err := runTombline(t, "ledger", "export", "--output", linkPath, "--url", node.HTTPURL); err == nil {
		t.Fatalf("an export to a dangling link printed %q, expected an error", output)
	}
	exportLedger(t, node, filepath.Join(directory, "offsite.backup"))
	previous := readFiles(t, directory, "offsite.backup")[0]
	exportLedger(t, node, linkPath)
	if _, err := os.Readlink(linkPath); err != nil || bytes.Equal(readFiles(t, directory, "offsite.backup")[0], previous) {
		t.Errorf("Readlink returned %v, expected the link and a new backup in its target", err)
	}
}
