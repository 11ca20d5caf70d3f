package dev

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/interfaces/backup"
	"github.com/torvik/tombline/internal/loadtools/devcluster"
	"github.com/torvik/tombline/internal/roles/membership"
)

// removeUnusedCluster empties the data directories if their cluster formed without its ledger and
// has accepted neither a batch nor an erasure. Its key differs from that of the backup, so the backup
// cannot be added to it. The nodes of any other cluster with another key refuse the backup.
func removeUnusedCluster(ctx context.Context, options Options, nodes []devcluster.Node) error {
	secret, err := security.LoadSecret(filepath.Join(options.Directory, SecretFileName))
	if err != nil {
		return err
	}
	file, err := backup.OpenFile(vfs.Default, options.LedgerBackupPath, secret)
	if err != nil {
		return err
	}
	defer file.Close()
	if !slices.ContainsFunc(nodes, func(node devcluster.Node) bool {
		clusterKey, err := membership.ReadClusterKey(vfs.Default, node.DataDirectory, secret)
		return err == nil && file.CheckClusterKey(clusterKey) != nil
	}) {
		return nil
	}

	// Only a quorum of the controllers knows whether a fresh start was declared.
	options.LedgerBackupPath = ""
	c, err := startNodes(ctx, options, slices.Clone(nodes))
	if err != nil {
		return fmt.Errorf("start the cluster in %s, which has another ledger than the backup: %w", options.Directory, err)
	}
	if c.stopNodes(); !c.IsLedgerMissing || c.ledgerSequence > 0 {
		return nil
	}
	for _, node := range nodes {
		err = errors.Join(err, platform.RemoveDirectory(vfs.Default, node.DataDirectory))
	}
	return err
}
