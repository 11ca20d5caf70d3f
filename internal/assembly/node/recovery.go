package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
// last sequence of the ledger that the controller had; requests filed after it are
// lost unless another survivor has them. Until the node next runs, a further call
// repeats the result, continues an interrupted recovery or needs a confirmation.
func RecoverControllers(ctx context.Context, env platform.Env, options Options) (keptSequence logpos.Sequence, err error) {
	if _, err := env.FS.Stat(env.FS.PathJoin(options.DataDirectory, datadir.Control)); err != nil {
		return 0, fmt.Errorf("the data directory is not that of a controller: %w", err)
	}
	// The node listens on a port that no other node knows, so it serves nobody meanwhile.
	if options.PeerListen, err = getUnknownAddress(options.PeerListen); err != nil {
		return 0, err
	}
	n := newNode(env, options)
	defer func() { err = errors.Join(err, n.close()) }()
	if err := n.openMembership(); err != nil {
		return 0, err
	}
	attempt, err := n.beginRecoveryAttempt()
	if err != nil || attempt.IsFinished {
		return attempt.KeptSequence, err
	}
	if attempt.KeptSequence, err = n.recoverControl(ctx, &attempt); err != nil {
		if !attempt.IsCommitted {
			err = &RefusedRecoveryError{err, attempt.Confirmation}
		}
		return 0, err
	}
	attempt.IsFinished = true
	return attempt.KeptSequence, n.writeRecoveryAttempt(attempt)
}

// recoverControl makes or continues attempt, and commits it before it supersedes another log.
func (n *node) recoverControl(ctx context.Context, attempt *recoveryAttempt) (keptSequence logpos.Sequence, err error) {
	if !attempt.IsCommitted && erasure.HasQuorum(ctx, n.controlClient) {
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
	role, err := n.openControl(datadir.Control)
	if err == nil && !attempt.IsCommitted {
		err = role.group.CopyNewestLog(ctx, n.agent.ListControllers())
	}
	if err == nil {
		err = role.group.CheckRecoverable()
	}
	if err != nil {
		return 0, err
	}
	attempt.IsCommitted = true
	if err := n.writeRecoveryAttempt(*attempt); err != nil {
		return 0, err
	}
	if err := role.group.Recover(); err != nil {
		return 0, err
	}
	for err = role.group.ReadIndex(ctx); status.Is(err, status.NotLeader); err = role.group.ReadIndex(ctx) {
		if err := platform.Sleep(ctx, recoveryRetryDelay); err != nil {
			return 0, err
		}
	}
	if err = cmp.Or(err, role.registry.RecoverRegistry(ctx), n.identity.MarkRecoverySeed()); err != nil {
		return 0, err
	}
	return role.ledger.Recoverer.RecoverLedger(ctx, tombstones)
}
