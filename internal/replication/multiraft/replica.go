package multiraft

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/stores/wal"
)

const (
	// A candidate's clock runs twice as fast for the first fastElectionTicks
	// without a leader, so that a split vote costs at most one more second.
	fastElectionTicks = 30
	// maxDiskTaskCount bounds the disk queue of a follower whose disk is stalled.
	maxDiskTaskCount = 4096
)

// replica is the state that only the loop touches.
type replica struct {
	*Group
	node *raft.RawNode
	// storage holds every entry that was given to the disk goroutine. Raft
	// itself tracks which of them are durable.
	storage *raft.MemoryStorage

	// state is the newest hard state; queuedState is the last one that the disk
	// goroutine was told to write.
	state, queuedState wal.State
	// snapshotIndex starts storage; compactedIndex follows it once the disk has.
	snapshotIndex, compactedIndex uint64
	lastIndex, lastTerm           uint64
	// reportedTerm is the last argument of observeLeaderMessage that had an effect.
	reportedTerm uint64
	// dispatchedIndex is the last index that was given to the apply goroutine.
	dispatchedIndex uint64
	// logBytes is the data in storage; backlogBytes is its part after dispatchedIndex.
	logBytes, backlogBytes int64
	// configurations starts with the one of the snapshot.
	configurations []configuration

	// peerNodes tells where each replica's last message came from.
	peerNodes map[uint64]cluster.NodeID
	// leadership is nil unless Raft is in the leader state.
	leadership               *leadership
	minActiveMatch, minMatch uint64
	// isTransferElection tells whether a leader has asked for the last campaign.
	isTransferElection bool

	// stepDownIfStalled sets these. hasLeftStalledTerm lasts until the replica leads with working links.
	hasLeftStalledTerm      bool
	campaignPausedUntilTick uint64

	tickCount, leaderlessTicks uint64
	// leaderMessageTick is the tickCount at the last message of a leader.
	leaderMessageTick uint64
	leaders           leaderTracker
	// isInTick is set while the loop handles a tick.
	isInTick bool
	// iteratedAt is the start of the last iteration of the loop.
	iteratedAt time.Time
	// diskTaskCount counts unfinished tasks; diskStallTicks, the ticks since one finished.
	diskTaskCount, diskStallTicks int
	// lastSyncTick is the first tick after the last fsync of the log.
	lastSyncTick uint64
}

func (r *replica) run() {
	if err := runRecovering(r.runLoop); err != nil {
		r.fail(err)
	}
	r.endLeadership()
	r.mutex.Lock()
	r.inbox = inbox{}
	r.status.Leader, r.status.IsLeader, r.status.CaughtUp, r.status.MinActiveMatch = raft.None, false, nil, math.MaxUint64
	r.mutex.Unlock()
	r.changed.Notify()
}

func (r *replica) runLoop() error {
	if err := r.checkWitnesses(); err != nil {
		return err
	}
	flushTimer, hedgeTimer := time.NewTimer(0), time.NewTimer(0)
	defer flushTimer.Stop()
	defer hedgeTimer.Stop()
	r.postCommand((*replica).campaignIfOnlyVoter)
	for {
		select {
		case <-r.wake:
		case <-flushTimer.C:
		case <-hedgeTimer.C:
		case <-r.ctx.Done():
			return nil
		}
		r.mutex.Lock()
		box := r.inbox
		r.inbox = inbox{}
		r.mutex.Unlock()

		r.stepDownAfterPause()
		for _, response := range box.responses {
			r.deliver(response)
		}
		for _, received := range box.messages {
			if err := r.receive(received); err != nil {
				return err
			}
		}
		if err := r.processReady(); err != nil {
			return err
		}
		for _, command := range box.commands {
			command(r)
			if err := r.processReady(); err != nil {
				return err
			}
		}
		if box.hasTick {
			r.isInTick = true
			r.tick()
			if err := r.processReady(); err != nil {
				return err
			}
			if r.isInTick = false; r.leadership != nil {
				r.leadership.tickIndex = r.lastIndex
			}
		}
		if r.leadership != nil {
			if delay := r.flushProposals(false); delay > 0 {
				flushTimer.Reset(delay)
			}
			r.startReadRound()
			if delay := r.hedgeReadRound(); delay > 0 {
				hedgeTimer.Reset(delay)
			} else {
				hedgeTimer.Stop()
			}
			if err := r.processReady(); err != nil {
				return err
			}
		}
		if r.leadership != nil {
			r.updateStandby()
		}
		r.publishStatus()
	}
}

// step ignores Raft's errors, which only say that it dropped m.
func (r *replica) step(m *raftpb.Message) {
	if kind := m.GetType(); kind == raftpb.MsgPreVoteResp || kind == raftpb.MsgTimeoutNow {
		r.stepElection(m)
	} else {
		_ = r.node.Step(m)
	}
}

// admit reports whether a peer's message belongs to this replica's group.
func (r *replica) admit(received envelope) (bool, error) {
	if received.message.GetTo() != r.config.ReplicaID || received.recoveryCount < r.state.RecoveryCount {
		return false, nil
	}
	if received.recoveryCount > r.state.RecoveryCount {
		if r.snapshotIndex > 0 {
			return false, ErrSuperseded
		}
		r.state.RecoveryCount = received.recoveryCount
	}
	r.peerNodes[received.message.GetFrom()] = received.node
	return true, nil
}

func (r *replica) receive(received envelope) error {
	if isAdmitted, err := r.admit(received); !isAdmitted {
		return err
	}
	m := received.message
	if kind := m.GetType(); kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat {
		if r.isLeaderIgnored(m.GetTerm()) {
			return nil
		}
		r.observeLeaderMessage(m.GetTerm()) // One of them precedes any snapshot.
		if err := r.checkLeaderMessage(m); err != nil {
			return r.confirmContradiction(m.GetTerm(), err)
		}
	}
	switch m.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if r.snapshotIndex == 0 || !r.isEligibleCandidate(m) {
			return nil
		}
	case raftpb.MsgApp:
		isBacklogged := r.backlogBytes > maxBacklogBytes && r.dispatchedIndex < r.state.Commit
		if isBacklogged || r.diskTaskCount > maxDiskTaskCount {
			return nil
		}
	}
	if r.leadership != nil {
		r.leadership.getFollower(m.GetFrom()).lastContactTick = r.tickCount
		if m.GetType() == raftpb.MsgHeartbeatResp {
			r.leadership.readQuorum.recordResponse(m, r.getConfiguration().GetVoters())
		}
	}
	r.step(m)
	return nil
}

// deliver steps m if it is for this replica, and sends it otherwise.
func (r *replica) deliver(m *raftpb.Message) {
	if m.GetTo() == r.config.ReplicaID {
		r.step(m)
	} else {
		r.send(m)
	}
}

func (r *replica) resolveNode(replicaID uint64) (cluster.NodeID, bool) {
	if node, ok := r.config.ResolveNode(replicaID); ok {
		return node, true
	}
	node, ok := r.peerNodes[replicaID]
	return node, ok
}

func (r *replica) send(m *raftpb.Message) {
	node, ok := r.resolveNode(m.GetTo())
	sent := envelope{groupID: r.config.GroupID, recoveryCount: r.state.RecoveryCount, message: m}
	if parts := sent.encodeParts(); ok && r.host.sendMessage(node, m, parts) {
		r.host.metrics.messages.Inc()
	} else {
		r.node.ReportUnreachable(m.GetTo())
	}
}

func (r *replica) campaign() {
	if slices.Contains(r.getConfiguration().GetVoters(), r.config.ReplicaID) {
		_ = r.node.Campaign() // Stepping MsgHup returns no error.
	}
}

func (r *replica) campaignIfOnlyVoter() {
	if len(r.getConfiguration().GetVoters()) == 1 && r.node.BasicStatus().RaftState == raft.StateFollower {
		r.campaign()
	}
}

func (r *replica) tick() {
	r.tickCount++
	if r.hasSynced.Swap(false) {
		r.lastSyncTick = r.tickCount
	}
	if r.diskTaskCount > 0 {
		r.diskStallTicks++
	} else if r.state != r.queuedState {
		r.queueDiskTask(diskTask{writesState: true})
	}
	basic := r.node.BasicStatus()
	// A learner never campaigns, so Raft keeps its leader. It may have missed its promotion.
	isLeaderSilent := basic.RaftState != raft.StateLeader && r.tickCount-r.leaderMessageTick > 2*electionTicks
	if r.leaderlessTicks++; basic.Lead != raft.None && !isLeaderSilent {
		r.leaderlessTicks = 0
		r.leaders.observeLeader(r.state.Term, r.tickCount)
	}
	switch basic.RaftState {
	case raft.StateLeader:
		r.tickLeader()
	case raft.StateCandidate, raft.StatePreCandidate:
		if r.diskStallTicks > 1 {
			return // The candidate's own vote is not durable yet; a new term would discard it.
		}
		if r.leaderlessTicks < fastElectionTicks {
			r.node.Tick()
		}
	case raft.StateFollower:
		r.campaignIfOnlyVoter()
		r.campaignAfterLease(basic.Lead)
	}
	r.node.Tick()
}

// processReady carries out Raft's output until there is none.
func (r *replica) processReady() error {
	for r.node.HasReady() {
		ready := r.node.Ready()
		if !raft.IsEmptyHardState(ready.HardState) {
			r.state.Term, r.state.Vote, r.state.Commit = ready.GetTerm(), ready.GetVote(), ready.GetCommit()
		}
		r.updateLeadership()
		// Appends leave before the local write starts, and run in parallel with it.
		for _, m := range ready.Messages {
			var err error
			switch m.GetType() {
			case raftpb.MsgStorageAppend:
				err = r.dispatchAppend(m)
			case raftpb.MsgStorageApply:
				err = r.dispatchApply(m)
			case raftpb.MsgSnap:
				r.sendSnapshot(m)
			case raftpb.MsgApp:
				r.sendAppend(m)
			case raftpb.MsgHeartbeat:
				r.sendHeartbeat(m)
			case raftpb.MsgVote, raftpb.MsgPreVote:
				r.sendVoteRequest(m)
			default:
				r.send(m)
			}
			if err != nil {
				return err
			}
		}
		for _, read := range ready.ReadStates {
			r.finishReadRound(read)
		}
	}
	return nil
}

func (r *replica) publishStatus() {
	basic, members := r.node.BasicStatus(), r.getConfiguration()
	var buffer [8]uint64
	caughtUp := r.measureProgress(buffer[:0])

	r.mutex.Lock()
	s := &r.status
	isLeaderChanged := s.Leader != basic.Lead
	if s.FirstLeaderTerm == 0 && basic.Lead != raft.None {
		s.FirstLeaderTerm = r.state.Term
	}
	isChanged := isLeaderChanged || s.Term != r.state.Term || s.Compacted != logpos.Index(r.compactedIndex) ||
		!slices.Equal(s.Voters, members.Voters) || !slices.Equal(s.Learners, members.Learners)
	if !slices.Equal(s.CaughtUp, caughtUp) {
		s.CaughtUp, isChanged = append([]uint64(nil), caughtUp...), true
	}
	s.Term, s.Leader, s.IsLeader, s.RecoveryCount = r.state.Term, basic.Lead, r.leadership != nil, r.state.RecoveryCount
	s.IsFollowerOfLastTerm = r.state.Term == r.lastTerm && r.state.Vote != r.config.ReplicaID
	s.HasReplacedLeader = s.IsLeader && !r.isTransferElection && s.FirstLeaderTerm < s.Term
	s.Committed, s.Compacted, s.LastIndex, s.LastTerm, s.LogBytes = logpos.Index(r.state.Commit), logpos.Index(r.compactedIndex), logpos.Index(r.lastIndex), r.lastTerm, r.logBytes
	s.Voters, s.Learners, s.MinActiveMatch, s.MinMatch = members.Voters, members.Learners, logpos.Index(r.minActiveMatch), logpos.Index(r.minMatch)
	r.proposals.backlogBytes, r.proposals.backlogCount = r.backlogBytes, int(r.lastIndex-r.dispatchedIndex)
	r.mutex.Unlock()

	if isLeaderChanged {
		r.logger.Info("Raft leader changed", "leader", basic.Lead, "term", r.state.Term)
	}
	if isChanged {
		r.changed.Notify()
	}
}
