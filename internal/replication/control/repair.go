package control

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/keystore"
	"github.com/torvik/tombline/internal/stores/wal"
)

// verifyMethod reads the whole state of the callee.
var verifyMethod = transport.NewMethod[struct{}, verifyResponse]("control.verify")

type verifyResponse struct {
	Node          cluster.NodeID `json:"node"`
	RecoveryCount uint64         `json:"recovery_count"`
}

var errNoSource = errors.New("no other controller supplies the control state")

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
// if the replica can never continue with Database anyway. The group must be started.
func (g *Group) VerifyOtherCopies(ctx context.Context) error {
	raftStatus := g.Raft().Status()
	if g.isHalted.Load() && !g.database.HasReadError() || raftStatus.Compacted <= multiraft.BootstrapIndex {
		return nil
	}
	var voters []transport.Target
	for _, voter := range raftStatus.Voters {
		voters = append(voters, transport.To(cluster.NodeID(voter)))
	}
	return verifyAnyReplica(ctx, g.transport, voters)
}

func verifyAnyReplica(ctx context.Context, t *transport.Transport, sources []transport.Target) error {
	errs := []error{errNoSource}
	for _, source := range sources {
		_, err := verifyMethod.Call(transport.WithFailover(ctx), t, source, &struct{}{})
		if err == nil {
			return nil
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

// ResetUnreadableState makes the next Open of directory start with an empty state, provided that
// the log or one of sources can supply that. The replica must not be running.
func ResetUnreadableState(ctx context.Context, env platform.Env, t *transport.Transport, directory string, sources []transport.Target) error {
	log, content, err := wal.Open(env, env.FS.PathJoin(directory, logDirectoryName), wal.Options{})
	if err != nil {
		return err
	}
	if err = log.Close(); err == nil && content.Snapshot.GetMetadata().GetIndex() != multiraft.BootstrapIndex {
		err = verifyAnyReplica(ctx, t, sources)
	}
	if err != nil {
		return err
	}
	return keystore.RequestReset(env.FS, env.FS.PathJoin(directory, stateDirectoryName))
}

// RefillState copies the state from one of sources after Start has failed with lost,
// because the state ends before the log starts. Start can then be called again.
func (g *Group) RefillState(ctx context.Context, lost *multiraft.RestoreError, sources []transport.Target) error {
	errs := []error{errNoSource}
	for _, target := range sources {
		source, err := verifyMethod.Call(transport.WithFailover(ctx), g.transport, target, &struct{}{})
		switch {
		case err != nil:
		case source.RecoveryCount > lost.RecoveryCount:
			return multiraft.ErrSuperseded
		case source.RecoveryCount < lost.RecoveryCount:
			err = fmt.Errorf("node %s has the recovery count %d, expected %d", source.Node, source.RecoveryCount, lost.RecoveryCount)
		default:
			if err = g.fetchState(ctx, target, lost.Index); err == nil {
				return nil
			}
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}
