package control

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/wal"
)

// survivorStartTimeout exceeds the 30 s for which a starting controller waits for its witnesses.
const survivorStartTimeout = 40 * time.Second

// progressMethod is served by every running replica, also without a leader.
var progressMethod = transport.NewMethod[struct{}, progressResponse]("control.progress")

type progressResponse struct {
	Node          cluster.NodeID        `json:"node"`
	RecoveryCount uint64                `json:"recovery_count"`
	AppliedIndex  uint64                `json:"applied_index"`
	TermStarts    []multiraft.TermStart `json:"term_starts"`
}

func (g *Group) handleProgress(context.Context, cluster.NodeID, *struct{}) (*progressResponse, error) {
	if g.Raft() == nil || g.Raft().Status().Failure != nil || g.database.IsDamaged() {
		return nil, status.Errorf(status.Unavailable, "the control replica of node %s is damaged or not running", g.transport.LocalID())
	}
	raftStatus := g.Raft().Status()
	starts, err := g.Raft().ListTermStarts()
	return &progressResponse{Node: g.transport.LocalID(), RecoveryCount: raftStatus.RecoveryCount, AppliedIndex: raftStatus.Applied, TermStarts: starts}, err
}

// extendsLog reports whether p has applied more than content holds, and no undetected rollback has given it other committed entries.
func (p *progressResponse) extendsLog(content wal.Content) bool {
	snapshot := content.Snapshot.GetMetadata()
	if p.RecoveryCount != content.State.RecoveryCount || p.AppliedIndex <= snapshot.GetIndex()+uint64(len(content.Entries)) {
		return false
	}
	commitTerm := snapshot.GetTerm()
	if committedCount := content.State.Commit - snapshot.GetIndex(); committedCount > 0 {
		commitTerm = content.Entries[committedCount-1].GetTerm()
	}
	for _, start := range slices.Backward(p.TermStarts) {
		if start.Index <= content.State.Commit {
			return start.Term == commitTerm
		}
	}
	return true
}

// readProgress waits until deadline for a known controller that answers, but has not started its replica.
func (g *Group) readProgress(ctx context.Context, target transport.Target, deadline time.Time) (*progressResponse, error) {
	for {
		response, err := progressMethod.Call(transport.WithFailover(ctx), g.transport, target, &struct{}{})
		isDown := transport.IsUnreachable(err) && !transport.IsUnknownMethod(err)
		if err == nil || isDown || target.ID == 0 || time.Now().After(deadline) || platform.Sleep(ctx, maxRetryDelay) != nil {
			return response, err
		}
	}
}

// CopyNewestState precedes Recover, which makes the other survivors delete their
// states. It takes the most recent state of those of survivors that are running.
func (g *Group) CopyNewestState(ctx context.Context, survivors []transport.Target) error {
	log, content, err := wal.Open(g.env, g.getLogDirectory(), wal.Options{})
	if err != nil {
		return err
	}
	if err := log.Close(); err != nil || content.Snapshot == nil {
		return err // Recover refuses an empty log.
	}
	deadline := time.Now().Add(survivorStartTimeout)
	for _, target := range survivors {
		if target.ID == g.transport.LocalID() {
			continue
		}
		switch other, err := g.readProgress(ctx, target, deadline); {
		case err != nil:
			g.env.Logger.Info("the state of a controller is not compared", "node", target, "error", err)
		case other.RecoveryCount > content.State.RecoveryCount:
			return fmt.Errorf("this controller has missed an earlier recovery: recover node %s instead", other.Node)
		case other.extendsLog(content):
			if err := g.fetchState(ctx, other.Node, other.AppliedIndex); err != nil {
				return fmt.Errorf("copy the more recent control state of node %s: %w", other.Node, err)
			}
		}
	}
	return ctx.Err()
}
