package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/interfaces/backup"
	"github.com/torvik/tombline/internal/interfaces/riderservice"
	"github.com/torvik/tombline/internal/interfaces/token"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/roles/audit"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/roles/erasure"
	"github.com/torvik/tombline/internal/roles/export"
	"github.com/torvik/tombline/internal/roles/regroup"
)

// controllerRole is the control group with its services.
type controllerRole struct {
	group    *control.Group
	registry *controller.Service
	ledger   *erasure.Service
	rounds   *regroup.Driver
	backups  *backup.Service
}

// openControl returns the controller role with the group in the entry directoryName of the data directory. It is not started yet.
func (n *node) openControl(directoryName string) (*controllerRole, error) {
	group, err := control.Open(n.env, n.raft, n.transport, n.getPath(directoryName))
	if err != nil {
		return nil, err
	}
	n.onClose(group.Close)
	role := &controllerRole{group: group}
	var machineChecker controller.MachineChecker
	if n.Config.MachineCheck.IsEnabled() {
		machineChecker = &n.Config.MachineCheck
	}
	role.registry = controller.NewService(n.env, group, n.transport, controller.Config{
		PartitionCount: n.Config.Partitions, ExpectedNodeCount: n.Config.ExpectedNodes, Settings: n.fileSettings,
		Secret: n.Secret, Clock: n.identity.Clock(), LedgerHead: func() logpos.Sequence { return role.ledger.Ledger.Head() },
		MinRunRowCount: n.MinRunRowCount, ReadExportPin: export.ReadOldestPin, ReadRevocationVersion: token.ReadRevocationVersion,
		MachineChecker: machineChecker, MachineCheckInterval: n.Config.MachineCheck.Interval,
		DescribeLedger: func(description *client.Cluster) error {
			role.rounds.AddPendingWork(description)
			origin, err := token.ReadOrigin(group)
			if err != nil {
				return err
			}
			description.LedgerMissing = origin.IsLedgerMissing
			return role.ledger.DescribeLedger(description)
		},
		RecoverLedger: func(ctx context.Context, seenSequence logpos.Sequence) error {
			return role.ledger.Recoverer.SkipLostSequences(ctx, seenSequence)
		},
	})
	n.controllerService.Store(role.registry)
	role.ledger = erasure.NewService(n.env, group, n.transport, role.registry, n.newLinkConfig(role.registry))
	export.RegisterCatalog(n.env, group, n.transport)
	audit.RegisterService(group)
	token.RegisterService(group)
	riderservice.RegisterService(group)
	n.registerBackupService(role)
	n.registerRegroupDriver(role)
	return role, nil
}

func (n *node) startControl(initialVoters []cluster.NodeID) error {
	role, err := n.openControl(datadir.Control)
	if err != nil {
		return err
	}
	n.controlGroup = role.group
	role.group.ListWitnesses = n.agent.ListControlWitnesses
	return role.group.Start(initialVoters)
}

// watchControl acts on a failure of the replica of the control group, until ctx ends.
func (n *node) watchControl(ctx context.Context, stop func(error)) {
	for {
		changed := n.controlGroup.Raft().Changed()
		var divergence *multiraft.DivergenceError
		switch err := n.controlGroup.Raft().Status().Failure; {
		case errors.Is(err, multiraft.ErrSuperseded):
			stop(err)
		case errors.Is(err, multiraft.ErrLogLost):
			n.agent.RequestQuarantine(err)
		case errors.As(err, &divergence):
			n.handleControlDivergence(ctx, divergence)
			return
		case err != nil:
			// A quarantine is permanent, so it is not the answer to a failure that a
			// restart may cure or that may hit every controller at once.
			n.env.Fail(fmt.Errorf("the replica of the control group has stopped: %w", err))
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
