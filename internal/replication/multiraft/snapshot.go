package multiraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
)

// snapshotRetryDelay is the pause before a failed snapshot is sent again.
const snapshotRetryDelay = 500 * time.Millisecond

// snapshotMethod returns when the receiver has restored the snapshot or does not need it.
var snapshotMethod = transport.NewMethod[snapshotRequest, struct{}]("raft.snapshot")

type snapshotRequest struct {
	GroupID       uint64 `json:"group_id"`
	RecoveryCount uint64 `json:"recovery_count"`
	// Message is a MsgSnap in protobuf encoding.
	Message []byte `json:"message"`
}

// sendSnapshot sends m in the background and reports the outcome to Raft.
func (r *replica) sendSnapshot(m *raftpb.Message) {
	l, to := r.leadership, m.GetTo()
	if l == nil {
		return
	}
	// Raft refuses a snapshot that does not list the receiver, which is the case
	// if it was added after the last Compact. As a learner it counts in no
	// quorum, and the entries after the snapshot give it its real role.
	members := raftpb.EnsureSnapshot(m.Snapshot).GetMetadata().GetConfState()
	if !slices.Contains(members.Voters, to) && !slices.Contains(members.Learners, to) {
		members.Learners = append(slices.Clone(members.Learners), to)
		slices.Sort(members.Learners)
	}
	peer := l.getFollower(to)
	peer.snapshotNumber++
	number := peer.snapshotNumber
	node, isResolved := r.resolveNode(to)
	request := &snapshotRequest{GroupID: r.config.GroupID, RecoveryCount: r.state.RecoveryCount}
	r.goroutines.Go(func() {
		var err error
		if request.Message, err = proto.Marshal(m); err == nil && isResolved {
			_, err = snapshotMethod.Call(l.ctx, r.host.transport, transport.To(node), request)
		}
		outcome := raft.SnapshotFinish
		if err != nil || !isResolved {
			outcome = raft.SnapshotFailure
			r.logger.Warn("sending a Raft snapshot failed", "to", to, "error", err)
			_ = platform.Sleep(l.ctx, snapshotRetryDelay) // The report is ignored if l has ended.
		}
		r.postCommand(func(r *replica) {
			if r.leadership == l && peer.snapshotNumber == number {
				r.node.ReportSnapshot(to, outcome)
			}
		})
	})
}

func (h *Host) handleSnapshot(ctx context.Context, from cluster.NodeID, request *snapshotRequest) (*struct{}, error) {
	m := &raftpb.Message{}
	if err := proto.Unmarshal(request.Message, m); err != nil || m.GetType() != raftpb.MsgSnap || raft.IsEmptySnap(m.Snapshot) {
		return nil, status.Errorf(status.InvalidArgument, "snapshot of group %d is malformed", request.GroupID)
	}
	if err := validateHeader(m); err != nil {
		return nil, err
	}
	g := h.getGroup(request.GroupID)
	if g == nil {
		return nil, status.Errorf(status.Unavailable, "group %d is not running", request.GroupID)
	}
	return &struct{}{}, g.receiveSnapshot(ctx, envelope{recoveryCount: request.RecoveryCount, message: m, node: from})
}

func (g *Group) receiveSnapshot(ctx context.Context, received envelope) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(g.ctx, cancel)()
	if err := g.snapshotSlot.Acquire(ctx); err != nil {
		return err
	}
	defer g.snapshotSlot.Release()
	snapshot := received.message.Snapshot
	index := snapshot.GetMetadata().GetIndex()
	isNeeded := false
	var dispatchedIndex uint64
	err := g.callLoop(func(r *replica, result chan<- error) {
		// With a matching entry, the log already leads to the snapshot's state.
		term, _ := r.storage.Term(index)
		isNeeded = index > r.state.Commit && term != snapshot.GetMetadata().GetTerm()
		dispatchedIndex = r.dispatchedIndex
		result <- r.checkSnapshot(received)
	})
	if err != nil {
		return err
	}
	if isNeeded {
		// PrepareSnapshot may compare the applied state with that of the sender.
		if err := g.waitUntilApplied(ctx, logpos.Index(dispatchedIndex)); err != nil {
			return err
		}
		if err := g.config.StateMachine.PrepareSnapshot(ctx, received.node, logpos.Index(index), snapshot.GetData()); err != nil {
			if errors.Is(err, ErrDiverged) {
				g.postCommand(func(r *replica) { r.failIfConfirmed(received.message.GetTerm(), r.newDivergenceError(index)) })
			}
			return fmt.Errorf("prepare snapshot %d: %w", index, err)
		}
	}
	err = g.callLoop(func(r *replica, result chan<- error) { result <- r.stepSnapshot(received, isNeeded) })
	if err != nil {
		return err
	}
	// The slot stays taken even if the sender cancels, so that no other
	// PrepareSnapshot runs before Restore.
	return g.waitUntilApplied(g.ctx, logpos.Index(index))
}

func (r *replica) checkSnapshot(received envelope) error {
	isAdmitted, err := r.admit(received)
	if err != nil {
		r.fail(err)
		return err
	}
	if term := received.message.GetTerm(); !isAdmitted || term < r.state.Term || r.isLeaderIgnored(term) {
		return fmt.Errorf("snapshot of term %d is obsolete or for another replica", term)
	}
	metadata := received.message.Snapshot.GetMetadata()
	if err = cmp.Or(r.checkLeaderEntry(metadata.GetIndex(), metadata.GetTerm()), r.checkSnapshotTerms(received.message.Snapshot)); err != nil {
		r.failIfConfirmed(received.message.GetTerm(), err)
	}
	return err
}

func (r *replica) failIfConfirmed(term uint64, contradiction error) {
	if err := r.confirmContradiction(term, contradiction); err != nil {
		r.fail(err)
	}
}

// stepSnapshot returns nil if the index of the snapshot is committed afterwards.
func (r *replica) stepSnapshot(received envelope, isPrepared bool) error {
	if err := r.checkSnapshot(received); err != nil {
		return err
	}
	metadata := received.message.Snapshot.GetMetadata()
	index := metadata.GetIndex()
	if term, _ := r.storage.Term(index); isPrepared || index <= r.state.Commit || term == metadata.GetTerm() {
		r.step(received.message)
	}
	if r.node.BasicStatus().GetCommit() < index {
		return fmt.Errorf("snapshot %d was not installed", index)
	}
	return nil
}
