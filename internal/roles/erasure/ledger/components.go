// Package ledger is the erasure ledger in the control group: its keys and values (docs/internals/format/ledger.md),
// the commands that change them, and the functions that read them.
//
// Invariants:
//   - A command depends only on its request and its control.Tx, and replays as it first applied.
//   - An entry is an erasure, a rule change, link tombstones or their expiry. A sequence is skipped, not issued,
//     if lost controllers may have issued it.
//   - The acknowledged watermark is the minimum over every registered consumer, checked
//     against the registry when it commits (I6). It only advances.
//   - An erasure is completed when that watermark covers it and the link entries of its discovery.
package ledger

import (
	"cmp"
	"context"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/controller"
)

// Components is what each service that builds on the ledger needs of its controller.
type Components struct {
	Env        platform.Env
	Group      *control.Group
	Controller *controller.Service
	Ledger     *Replica
	Sequencer  *Sequencer
}

// ConfirmNotFound returns err, the result of a lookup by ID, but status.Unavailable instead of
// status.NotFound while a controller that a recovery has left out may have the erasure.
func (c Components) ConfirmNotFound(err error) error {
	if !status.Is(err, status.NotFound) {
		return err
	}
	return cmp.Or(c.Controller.CheckControllersMerged(), err)
}

// Register adds the ledger to group. Call it before group.Start.
func Register(env platform.Env, group *control.Group, controllerService *controller.Service) Components {
	replica := NewReplica(controllerService)
	replica.registerCommands(group)
	group.OnRestore(func() error {
		state, err := ReadState(group)
		if err == nil {
			replica.publishState(state)
		}
		return err
	})
	controllerService.OnPossibleRollback(func(ctx context.Context) error {
		_, err := replica.Commands.Provisional.Invalidate.Propose(ctx, &struct{}{})
		return err
	})
	sequencer := &Sequencer{env: env, group: group, controller: controllerService, ledger: replica, upgradeLock: platform.NewSemaphore(1)}
	group.RunWhileLeader(sequencer.runUpgrade)
	return Components{Env: env, Group: group, Controller: controllerService, Ledger: replica, Sequencer: sequencer}
}
