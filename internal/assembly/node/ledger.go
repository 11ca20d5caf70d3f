package node

import (
	"context"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/interfaces/backup"
	"github.com/torvik/tombline/internal/interfaces/token"
	"github.com/torvik/tombline/internal/roles/membership"
)

// getLedgerRestorer returns membership.Config.RestoreLedger.
func (n *node) getLedgerRestorer() func(context.Context) error {
	if n.LedgerBackup == nil {
		return nil
	}
	return func(ctx context.Context) error {
		// The leader checks the key too, but there is none once two controllers have exited on its refusal.
		if clusterKey, err := membership.ReadClusterKey(n.env.FS, n.DataDirectory, n.Secret); err == nil {
			if err := n.LedgerBackup.CheckClusterKey(clusterKey); err != nil {
				return err
			}
		}
		return n.LedgerBackup.Restore(ctx, n.env, n.controlClient)
	}
}

func (n *node) registerBackupService(role *controllerRole) {
	config := backup.Config{Secret: n.Secret, AwaitsRestore: n.agent.AwaitsRestore(), HasSecretFormedCluster: n.hasSecretMarker, HasJoined: n.agent.HasJoined}
	if n.LedgerBackup != nil {
		config.PendingBackupID = n.LedgerBackup.ID
	}
	role.backups = backup.NewService(n.env, role.group, n.transport, role.registry, role.ledger, config)
	role.registry.SetLedger(role.backups)
}

func (n *node) registerLedgerRoutes(mux *api.Mux, authorizer *token.Authorizer) {
	authorizer.JoinCluster(n.transport, n.agent)
	backup.Register(mux, n.controlClient, n.transport, authorizer)
	promauto.With(n.registry).NewCounterFunc(prometheus.CounterOpts{
		Name: "tombline_ledger_missing_refusals_total", Help: "Requests that got 503 because the cluster lacks the ledger of their sender.",
	}, func() float64 { return float64(authorizer.CountLedgerRefusals()) })
}

// hasSecretMarker reports whether a node with this secret has joined a cluster before.
func (n *node) hasSecretMarker() bool {
	if n.SecretMarkerPath == "" {
		return false
	}
	content, err := platform.ReadFile(n.env.FS, n.SecretMarkerPath)
	return err == nil && string(content) == n.formatSecretMarker()
}

func (n *node) formatSecretMarker() string {
	return fmt.Sprintf("Secret %.8x has formed a Tombline cluster. Another one with it accepts no batch until its ledger is restored.\n", n.Secret.DeriveKey("secret marker"))
}

// writeSecretMarker leaves evidence of the cluster outside the data directory. It tolerates a
// failure: the directory of a secret is often read-only, and most tokens carry the same evidence.
func (n *node) writeSecretMarker() {
	if n.SecretMarkerPath == "" || n.hasSecretMarker() {
		return
	}
	// The nodes of one machine can share the marker, but not its temporary file.
	ownPath := fmt.Sprintf("%s.%v", n.SecretMarkerPath, n.agent.LocalID())
	err := platform.WriteFileAtomically(n.env.FS, ownPath, []byte(n.formatSecretMarker()))
	if err == nil {
		err = n.env.FS.Rename(ownPath, n.SecretMarkerPath)
	}
	if err == nil {
		err = platform.SyncDirectory(n.env.FS, n.env.FS.PathDir(n.SecretMarkerPath))
	}
	if err != nil {
		n.env.Logger.Warn("cannot mark the secret as used: set --secret-marker-file to a writable path", "error", err)
	}
}
