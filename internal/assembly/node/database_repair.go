package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/membership"
	"github.com/torvik/tombline/internal/stores/keystore"
)

// The delay between two attempts to repair a database doubles within these bounds.
const (
	minRepairRetryDelay = 500 * time.Millisecond
	maxRepairRetryDelay = 15 * time.Second
)

var errDatabaseReset = fmt.Errorf("a damaged database is reset or opened again: %w", membership.ErrRestart)

// databaseOwner is a role that refills its database from other nodes at startup.
type databaseOwner interface {
	Database() *keystore.Database
	VerifyOtherCopies(ctx context.Context) error
}

// watchDatabase restarts the node with an empty database once that of owner is
// damaged. Until other nodes can replace its content, its intact part stays in use.
func (n *node) watchDatabase(ctx context.Context, directory string, owner databaseOwner) {
	isDamaged := promauto.With(n.registry).NewGauge(prometheus.GaugeOpts{
		Name: "tombline_database_damaged", Help: "1 while the database has a damaged block and is not refilled.", ConstLabels: prometheus.Labels{"database": directory},
	})
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	n.onClose(func() error { cancel(); watcher.Wait(); return nil })
	watcher.Go(func() {
		select {
		case <-owner.Database().Damaged():
			isDamaged.Set(1)
		case <-ctx.Done():
			return
		}
		if n.retryRepair(ctx, func() error {
			if owner.Database().HasReadError() && owner.Database().VerifyAllKeys(ctx) == nil {
				return nil // The errors have ended, so the node restarts on the same files.
			}
			if err := owner.VerifyOtherCopies(ctx); err != nil {
				return err
			}
			return owner.Database().RequestReset()
		}) == nil {
			n.stopRun(errDatabaseReset)
		}
	})
}

// startAndRepairControl is startControl that also replaces a damaged or lost state.
func (n *node) startAndRepairControl(ctx context.Context, initialVoters []cluster.NodeID) error {
	err := n.startControl(initialVoters)
	group := n.controlGroup
	if errors.Is(err, keystore.ErrUnreadable) || err != nil && group != nil && group.Database().HasReadError() {
		return n.restartAfterReadErrors(err, control.ResetUnreadableState(ctx, n.env, n.transport, n.getPath(datadir.Control), n.agent.ListControllers()))
	}
	if group == nil {
		return err
	}
	if lost, isLost := errors.AsType[*multiraft.RestoreError](err); isLost {
		n.env.Logger.Error("the control state is lost, and is copied from another controller", "error", err)
		if err = n.retryRepair(ctx, func() error { return group.RefillState(ctx, lost, n.agent.ListControllers()) }); err == nil {
			err = group.Start(initialVoters)
		}
	}
	if err == nil {
		n.watchDatabase(ctx, datadir.Control, group)
	} else if group.Database().IsDamaged() && group.Database().RequestReset() == nil {
		return errDatabaseReset
	}
	return err
}

// restartAfterReadErrors returns the error that ends a start which has failed with readError. resetError is nil if a reset is requested.
func (n *node) restartAfterReadErrors(readError, resetError error) error {
	if resetError != nil {
		n.env.Logger.Error("an unreadable database is kept, because no other copy is known", "error", resetError)
	}
	return fmt.Errorf("%w: %w", readError, membership.ErrRestart)
}

// verifyIdempotencyMethod succeeds on a collector whose whole idempotency database is readable.
var verifyIdempotencyMethod = transport.NewMethod[struct{}, struct{}]("node.verify_idempotency")

func (n *node) verifyIdempotency(ctx context.Context, _ cluster.NodeID, _ *struct{}) (*struct{}, error) {
	return &struct{}{}, n.collector.Database().VerifyAllKeys(ctx)
}

// resetUnreadableIdempotency requests a reset if each local log replica has an active peer with a readable database.
func (n *node) resetUnreadableIdempotency(ctx context.Context) error {
	isReadable := map[cluster.NodeID]bool{}
	isSource := func(replica cluster.Replica) bool {
		if _, isKnown := isReadable[replica.Node]; !isKnown {
			_, err := verifyIdempotencyMethod.Call(transport.WithFailover(ctx), n.transport, transport.To(replica.Node), &struct{}{})
			isReadable[replica.Node] = err == nil
		}
		return replica.State == cluster.ReplicaActive && isReadable[replica.Node]
	}
	for _, placement := range n.agent.Map().Partitions {
		isLocal := slices.ContainsFunc(placement.Log, func(replica cluster.Replica) bool { return replica.Node == n.agent.LocalID() })
		if isLocal && !slices.ContainsFunc(placement.Log, isSource) {
			return fmt.Errorf("no other log replica of partition %d has a readable idempotency database", placement.ID)
		}
	}
	return keystore.RequestReset(n.env.FS, n.getPath(datadir.Idempotency))
}

// retryRepair calls attempt until it succeeds, the control group is superseded or ctx ends.
func (n *node) retryRepair(ctx context.Context, attempt func() error) error {
	backoff := platform.Backoff{Min: minRepairRetryDelay, Max: maxRepairRetryDelay}
	for {
		err := attempt()
		if err == nil || ctx.Err() != nil || errors.Is(err, multiraft.ErrSuperseded) {
			return err
		}
		n.env.Logger.Error("a damaged database cannot be repaired yet", "error", err)
		if err := backoff.Wait(ctx); err != nil {
			return err
		}
	}
}
