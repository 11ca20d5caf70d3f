package control

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/keystore"
)

// verifyMethod reads the whole state of the callee.
var verifyMethod = transport.NewMethod[struct{}, verifyResponse]("control.verify")

type verifyResponse struct {
	Node          cluster.NodeID `json:"node"`
	RecoveryCount uint64         `json:"recovery_count"`
}

var errNoDonor = errors.New("no other controller supplies the control state")

func (g *Group) verifyState(context.Context, cluster.NodeID, *struct{}) (*verifyResponse, error) {
	if g.Raft() == nil || g.database.IsDamaged() {
		return nil, status.Errorf(status.Unavailable, "the control state of node %s is damaged or not started", g.transport.LocalID())
	}
	err := g.View(func(state Reader) error { return writeState(io.Discard, state) })
	return &verifyResponse{Node: g.transport.LocalID(), RecoveryCount: g.Raft().Status().RecoveryCount}, err
}

// Database returns the database of the state.
func (g *Group) Database() *keystore.Database { return g.database }

// VerifyOtherCopies returns nil if the log or another voter can supply the state, or
// if the replica cannot continue with Database anyway. The group must be started.
func (g *Group) VerifyOtherCopies(ctx context.Context) error {
	g.applyLock.AcquireUninterruptibly()
	isHalted := g.isHalted
	g.applyLock.Release()
	raftStatus := g.Raft().Status()
	if isHalted || raftStatus.Compacted <= multiraft.BootstrapIndex {
		return nil
	}
	errs := []error{errNoDonor}
	for _, voter := range raftStatus.Voters {
		_, err := verifyMethod.Call(transport.WithFailover(ctx), g.transport, transport.To(cluster.NodeID(voter)), &struct{}{})
		if err == nil {
			return nil
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

// RefillState copies the state from one of donors after Start has failed with lost,
// because the state ends before the log starts. Start can then be called again.
func (g *Group) RefillState(ctx context.Context, lost *multiraft.RestoreError, donors []transport.Target) error {
	errs := []error{errNoDonor}
	for _, target := range donors {
		donor, err := verifyMethod.Call(transport.WithFailover(ctx), g.transport, target, &struct{}{})
		switch {
		case err != nil:
		case donor.RecoveryCount > lost.RecoveryCount:
			return multiraft.ErrSuperseded
		case donor.RecoveryCount < lost.RecoveryCount:
			err = fmt.Errorf("node %s has the recovery count %d, expected %d", donor.Node, donor.RecoveryCount, lost.RecoveryCount)
		default:
			if err = g.fetchState(ctx, target, lost.Index); err == nil {
				return nil
			}
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}
