package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/erasure"
)

const recoveryRetryDelay = 100 * time.Millisecond

// RecoverControllers makes the stopped controller of options the only member of
// the control group, after the others are permanently lost (I8). It returns the
// last sequence of the ledger that the controller had; requests filed after it
// may be lost. If it is interrupted, it must be run again before the node starts.
func RecoverControllers(ctx context.Context, env platform.Env, options Options) (keptSequence logpos.Sequence, err error) {
	if _, err := env.FS.Stat(env.FS.PathJoin(options.DataDirectory, datadir.Control)); err != nil {
		return 0, fmt.Errorf("the data directory is not that of a controller: %w", err)
	}
	// The node listens on a port that no other node knows, so it serves nobody meanwhile.
	host, _, err := net.SplitHostPort(options.PeerListen)
	if err != nil {
		return 0, err
	}
	options.PeerListen = net.JoinHostPort(host, "0")
	n := newNode(env, options)
	defer func() { err = errors.Join(err, n.close()) }()
	if err := n.openMembership(); err != nil {
		return 0, err
	}
	if erasure.HasQuorum(ctx, n.controlClient) {
		return 0, errors.New("the other controllers have a quorum, so the control group needs no recovery")
	}
	tombstones, err := n.openTombstonesBeforeJoin()
	if err != nil {
		return 0, err
	}
	n.onClose(tombstones.Close)
	if err := n.identity.ResetControlLogPosition(); err != nil {
		return 0, err
	}
	role, err := n.openControl()
	if err == nil {
		err = role.group.CopyNewestLog(ctx, n.agent.ListControllers())
	}
	if err == nil {
		err = role.group.Recover()
	}
	if err != nil {
		return 0, err
	}
	for err = role.group.ReadIndex(ctx); status.Is(err, status.NotLeader); err = role.group.ReadIndex(ctx) {
		if err := platform.Sleep(ctx, recoveryRetryDelay); err != nil {
			return 0, err
		}
	}
	if err = cmp.Or(err, role.registry.RecoverRegistry(ctx)); err != nil {
		return 0, err
	}
	return role.ledger.Recoverer.RecoverLedger(ctx, tombstones)
}
