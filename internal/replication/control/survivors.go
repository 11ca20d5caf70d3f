package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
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
	LastIndex     uint64                `json:"last_index"`
	TermStarts    []multiraft.TermStart `json:"term_starts"`
	// Members lists the voters and learners that the replica has applied.
	Members []transport.Target `json:"members"`
}

func (g *Group) handleProgress(context.Context, cluster.NodeID, *struct{}) (*progressResponse, error) {
	if g.Raft() == nil || g.Raft().Status().Failure != nil {
		return nil, status.Errorf(status.Unavailable, "the control replica of node %s is not running", g.transport.LocalID())
	}
	raftStatus := g.Raft().Status()
	starts, err := g.Raft().ListTermStarts()
	response := &progressResponse{Node: g.transport.LocalID(), RecoveryCount: raftStatus.RecoveryCount, LastIndex: uint64(raftStatus.LastIndex), TermStarts: starts}
	for _, id := range slices.Concat(raftStatus.Voters, raftStatus.Learners) {
		member := transport.To(cluster.NodeID(id))
		member.Address, _ = g.transport.ResolveAddress(member) // The caller resolves an empty address itself.
		response.Members = append(response.Members, member)
	}
	return response, err
}

// supersedesLog reports whether Raft would elect p rather than the replica with content,
// and no undetected rollback has given p other committed entries.
func (p *progressResponse) supersedesLog(content wal.Content) bool {
	snapshot := content.Snapshot.GetMetadata()
	getTerm := func(index uint64) uint64 {
		if index > snapshot.GetIndex() {
			return content.Entries[index-snapshot.GetIndex()-1].GetTerm()
		}
		return snapshot.GetTerm()
	}
	lastIndex := snapshot.GetIndex() + uint64(len(content.Entries))
	if cmp.Or(cmp.Compare(p.TermStarts[len(p.TermStarts)-1].Term, getTerm(lastIndex)), cmp.Compare(p.LastIndex, lastIndex)) <= 0 {
		return false
	}
	for _, start := range slices.Backward(p.TermStarts) {
		if start.Index <= content.State.Commit {
			return start.Term == getTerm(content.State.Commit)
		}
	}
	return true
}

// callProgress has a timeout, because a rolled-back replica does not respond while it waits for the other voters.
func (g *Group) callProgress(ctx context.Context, target transport.Target) (*progressResponse, error) {
	const progressTimeout = 5 * time.Second
	ctx, cancel := context.WithTimeout(transport.WithFailover(ctx), progressTimeout)
	defer cancel()
	return progressMethod.Call(ctx, g.transport, target, &struct{}{})
}

// readProgress waits until deadline for a known controller that answers, but has not started its replica.
func (g *Group) readProgress(ctx context.Context, target transport.Target, deadline time.Time) (*progressResponse, error) {
	for {
		response, err := g.callProgress(ctx, target)
		isDown := transport.IsUnreachable(err) && !transport.IsUnknownMethod(err)
		if err == nil || isDown || target.ID == 0 || time.Now().After(deadline) || platform.Sleep(ctx, maxRetryDelay) != nil {
			return response, err
		}
	}
}

// CopyNewestLog precedes Recover, which supersedes the logs of the other survivors. It takes the most
// recent log among the running nodes of survivors and of the members that those know. That includes the
// entries which no survivor has applied: a follower learns of a commit only after the proposer does.
func (g *Group) CopyNewestLog(ctx context.Context, survivors []transport.Target) (err error) {
	log, content, err := wal.Open(g.env, g.getLogDirectory(), wal.Options{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	deadline := time.Now().Add(survivorStartTimeout)
	isCompared, isCalled := map[cluster.NodeID]bool{g.transport.LocalID(): true}, map[transport.Target]bool{}
	for pending := slices.Clone(survivors); len(pending) > 0; pending = pending[1:] {
		target := pending[0]
		if isCompared[target.ID] || isCalled[target] {
			continue
		}
		isCalled[target] = true
		other, err := g.readProgress(ctx, target, deadline)
		if err != nil {
			g.env.Logger.Info("the log of a controller is not compared", "node", target, "error", err)
			continue
		}
		isCompared[other.Node], pending = true, append(pending, other.Members...)
		if content.Snapshot != nil && other.RecoveryCount > content.State.RecoveryCount {
			return fmt.Errorf("this controller has missed an earlier recovery: recover node %s instead", other.Node)
		}
		if other.RecoveryCount >= content.State.RecoveryCount && other.supersedesLog(content) {
			if content, err = g.replaceLog(ctx, log, content.State, target); err != nil {
				return fmt.Errorf("copy the more recent control log of node %s: %w", other.Node, err)
			}
		}
	}
	return ctx.Err()
}

// replaceLog durably replaces log, which has state, with the log of source, and returns that.
func (g *Group) replaceLog(ctx context.Context, log *wal.Log, state wal.State, source transport.Target) (wal.Content, error) {
	content, err := g.fetchLog(ctx, source)
	if err != nil {
		return content, err
	}
	if err := g.fetchState(ctx, source, logpos.Index(content.Snapshot.GetMetadata().GetIndex())); err != nil {
		return content, err
	}
	if state.Term >= content.State.Term {
		content.State.Term, content.State.Vote = state.Term, state.Vote
	}
	return content, log.Reset(ctx, content.State, content.Snapshot, content.Entries)
}

// CheckRecoverable returns an error if Recover would fail, because the log is empty or the state does not reach it.
func (g *Group) CheckRecoverable() error {
	log, content, err := wal.Open(g.env, g.getLogDirectory(), wal.Options{})
	if err != nil {
		return err
	}
	if content.Snapshot == nil {
		err = errors.New("an empty replica cannot be the seed of a recovery")
	}
	return errors.Join(err, g.checkStateCovers(logpos.Index(content.Snapshot.GetMetadata().GetIndex())), log.Close())
}
