package multiraft

import (
	"cmp"
	"context"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// A follower is active for activeTicks after a message from it.
	activeTicks = 20
	// A follower has caught up if it holds what was committed caughtUpTicks ago.
	caughtUpTicks = 10
	// A leader whose disk finishes nothing for maxDiskStallTicks hands over to a
	// follower that is ahead of it: it could commit, but not apply.
	maxDiskStallTicks = 20
	// A handover waits at most maxHandoverTicks for the leader to apply its log, or
	// maxSyncingHandoverTicks while its fsyncs finish. By then, the proposers have timed out.
	maxHandoverTicks        = 20
	maxSyncingHandoverTicks = 50
)

// leadership is the state of one term as the leader.
type leadership struct {
	term uint64
	// ctx ends with the leadership.
	ctx    context.Context
	cancel context.CancelFunc
	// firstIndex is a committed index of term, or 0 until there is one.
	firstIndex uint64
	startTick  uint64
	followers  map[uint64]*follower
	// commitHistory is a ring of the commit index at each tick.
	commitHistory [caughtUpTicks]uint64
	// Entries after lastCommitIndex have waited for commitStallTicks. The links to a quorum have been stalled for linkStallTicks.
	lastCommitIndex, commitStallTicks, linkStallTicks uint64
	// tickIndex is the last index at the end of the previous tick.
	tickIndex uint64
	// configurationIndex is the index of the last change that was proposed.
	configurationIndex uint64
	standby            standby
	// successor, unless 0, is the target of a handover that has waited since handoverTick.
	successor, handoverTick uint64
	// read is the round in flight, and readNumber identifies it.
	read       *readRound
	readNumber uint64
	readQuorum readQuorum
}

type follower struct {
	lastContactTick uint64
	// isStalled is set while the link to the follower is stalled, although its heartbeats may pass.
	isStalled bool
	// emptyAppend is the newest append without entries that is held back, since emptyAppendTick.
	emptyAppend     *raftpb.Message
	emptyAppendTick uint64
	// snapshotNumber identifies the newest snapshot that was sent.
	snapshotNumber uint64
	latency        acknowledgementLatency
}

func (l *leadership) getFollower(replicaID uint64) *follower {
	if l.followers[replicaID] == nil {
		l.followers[replicaID] = &follower{lastContactTick: l.startTick}
	}
	return l.followers[replicaID]
}

// updateLeadership makes r.leadership follow Raft's state.
func (r *replica) updateLeadership() {
	isLeader := r.node.BasicStatus().RaftState == raft.StateLeader
	if r.leadership != nil && (!isLeader || r.leadership.term != r.state.Term) {
		r.endLeadership()
		r.publishStatus()
	}
	if isLeader && r.leadership == nil {
		r.host.metrics.elections.Inc()
		r.leadership = &leadership{term: r.state.Term, startTick: r.tickCount, tickIndex: r.lastIndex, followers: map[uint64]*follower{}}
		r.leadership.ctx, r.leadership.cancel = context.WithCancel(r.ctx)
		r.mutex.Lock()
		r.proposalTerm = r.state.Term
		r.mutex.Unlock()
	}
}

func (r *replica) endLeadership() {
	l := r.leadership
	if l == nil {
		return
	}
	l.cancel()
	r.leadership = nil
	r.mutex.Lock()
	rounds := [...]*readRound{l.read, r.nextRead}
	r.endedTerm, r.discardedCount = l.term, len(r.proposals.entries)
	r.proposalTerm, r.proposals, r.nextRead = 0, proposalQueue{}, nil
	r.mutex.Unlock()
	for _, round := range rounds {
		if round != nil {
			round.err = r.newNotLeaderError()
			close(round.done)
		}
	}
	r.applyTasks.push(applyTask{endsLeadership: true})
}

// sendAppend holds back an append without entries for one to two ticks. Raft
// sends one after each commit; under load the next entries carry the same news.
func (r *replica) sendAppend(m *raftpb.Message) {
	if r.leadership != nil {
		if r.holdAppend(m) {
			return
		}
		peer := r.leadership.getFollower(m.GetTo())
		if len(m.Entries) == 0 {
			if peer.emptyAppend == nil {
				peer.emptyAppendTick = r.tickCount
			}
			peer.emptyAppend = m
			return
		}
		peer.emptyAppend = nil
	}
	r.send(m)
}

// sendHeartbeat sends m, a MsgHeartbeat, if it is needed.
func (r *replica) sendHeartbeat(m *raftpb.Message) {
	if l := r.leadership; l != nil && (!l.readQuorum.admitHeartbeat(m, r.isInTick) || r.isHeartbeatRedundant(m)) {
		return
	}
	// Raft ignores this field. It is 0 for a compacted entry.
	commitTerm, _ := r.storage.Term(m.GetCommit())
	m.LogTerm = &commitTerm
	r.send(m)
}

// isHeartbeatRedundant reports whether m confirms no read, and its follower has acknowledged an entry that
// was appended since the previous tick. The commit index of m is at most what that follower has acknowledged.
func (r *replica) isHeartbeatRedundant(m *raftpb.Message) bool {
	return r.isInTick && len(m.Context) == 0 && m.GetCommit() > r.leadership.tickIndex
}

func (r *replica) tickLeader() {
	l := r.leadership
	l.commitHistory[r.tickCount%caughtUpTicks] = r.state.Commit
	r.tickStandby()
	for id, peer := range l.followers {
		node, isKnown := r.resolveNode(id)
		peer.isStalled = isKnown && r.host.transport.IsStalled(node)
		if peer.emptyAppend != nil && r.tickCount > peer.emptyAppendTick+1 {
			r.send(peer.emptyAppend)
			peer.emptyAppend = nil
		}
	}
	if r.tickCount%concurrencyWindowTicks == 0 {
		r.startConcurrencyWindow()
	}
	// A round cannot finish if the voters that it waits for have been removed.
	if l.read != nil && r.tickCount%electionTicks == 0 {
		r.requestReadIndex()
	}
	if r.diskStallTicks >= maxDiskStallTicks && r.state.Commit > r.dispatchedIndex {
		r.transferToBestVoter(r.getConfiguration().GetVoters())
	}
	r.stepDownIfStalled()
}

func (r *replica) isActive(replicaID uint64) bool {
	if replicaID == r.config.ReplicaID {
		return true
	}
	peer := r.leadership.getFollower(replicaID)
	return r.tickCount-peer.lastContactTick <= activeTicks && !peer.isStalled
}

// measureProgress sets minActiveMatch and minMatch, and appends the members that have caught up, in order.
func (r *replica) measureProgress(caughtUp []uint64) []uint64 {
	r.minActiveMatch, r.minMatch = math.MaxUint64, 0
	l := r.leadership
	if l == nil {
		return caughtUp
	}
	r.minMatch = r.state.Commit
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		r.minMatch = min(r.minMatch, progress.Match)
		if id == r.config.ReplicaID {
			caughtUp = append(caughtUp, id)
		} else if r.isActive(id) {
			r.minActiveMatch = min(r.minActiveMatch, max(progress.Match, progress.PendingSnapshot))
			history := &l.commitHistory
			if id == l.standby.replicaID {
				history = &l.standby.requiredHistory
			}
			if l.firstIndex != 0 && progress.Match >= max(l.firstIndex, history[(r.tickCount+1)%caughtUpTicks]) {
				caughtUp = append(caughtUp, id)
			}
		}
	})
	return caughtUp
}

func (r *replica) transferLeadership(replicaID uint64) {
	if r.leadership == nil || replicaID == r.config.ReplicaID || r.leadership.successor != 0 || r.node.BasicStatus().LeadTransferee != raft.None ||
		!slices.Contains(r.getConfiguration().GetVoters(), replicaID) || !slices.Contains(r.measureProgress(nil), replicaID) {
		return
	}
	r.flushProposals(true)
	r.leadership.successor, r.leadership.handoverTick = replicaID, r.tickCount
	r.continueHandover()
}

// continueHandover starts the transfer to the successor once the whole log is on its way to the state machine.
// The followers can commit entries that a slow leader has not synced, and it would not learn their outcome.
func (r *replica) continueHandover() {
	l := r.leadership
	if l.successor == 0 || r.node.HasReady() {
		return // lastIndex may lack the newest proposals.
	}
	waitedTicks := r.tickCount - l.handoverTick
	isOverdue := waitedTicks >= maxHandoverTicks || r.diskStallTicks >= maxDiskStallTicks
	// One disk task can take several fsyncs.
	isSyncing := r.tickCount-r.lastSyncTick < maxDiskStallTicks && waitedTicks < maxSyncingHandoverTicks
	if r.dispatchedIndex >= r.lastIndex || isOverdue && !isSyncing {
		r.node.TransferLeader(l.successor)
		l.successor = 0
	}
}

// transferToBestVoter hands the leadership to the voter among candidates with the longest log.
func (r *replica) transferToBestVoter(candidates []uint64) {
	var bestID, bestMatch uint64
	r.node.WithProgress(func(id uint64, kind raft.ProgressType, progress tracker.Progress) {
		if kind == raft.ProgressTypePeer && id != r.config.ReplicaID && slices.Contains(candidates, id) && r.isActive(id) && progress.Match > bestMatch {
			bestID, bestMatch = id, progress.Match
		}
	})
	r.transferLeadership(bestID)
}

func (r *replica) reconcileMembers(members []uint64) {
	l := r.leadership
	if l.firstIndex == 0 || l.configurationIndex > r.dispatchedIndex || len(members) == 0 {
		return
	}
	change := r.chooseConfChange(members)
	if change == nil {
		return
	}
	if change.GetType() == raftpb.ConfChangeRemoveNode && change.GetNodeId() == r.config.ReplicaID {
		r.transferToBestVoter(members)
	} else if r.node.ProposeConfChange(change) == nil {
		l.configurationIndex = r.lastIndex + 1
		if change.GetType() == raftpb.ConfChangeAddLearnerNode && !slices.Contains(r.getConfiguration().GetVoters(), change.GetNodeId()) {
			l.getFollower(change.GetNodeId()).lastContactTick = r.tickCount
		}
	}
}

func (r *replica) chooseConfChange(members []uint64) *raftpb.ConfChange {
	voters, learners := r.getConfiguration().GetVoters(), r.getConfiguration().GetLearners()
	caughtUp := r.measureProgress(nil)
	for _, id := range members {
		if id != raft.None && !slices.Contains(voters, id) && !slices.Contains(learners, id) {
			return newConfChange(raftpb.ConfChangeAddLearnerNode, id)
		}
	}
	for _, id := range learners {
		if !slices.Contains(members, id) {
			return newConfChange(raftpb.ConfChangeRemoveNode, id)
		}
		if slices.Contains(caughtUp, id) {
			return cmp.Or(r.chooseReplacedVoter(members, caughtUp), newConfChange(raftpb.ConfChangeAddNode, id))
		}
	}
	// A voter that lags is removed before one that has caught up.
	var change *raftpb.ConfChange
	for _, id := range voters {
		if !slices.Contains(members, id) && r.canRemoveVoter(id, len(members), caughtUp) && (change == nil || !slices.Contains(caughtUp, id)) {
			change = newConfChange(raftpb.ConfChangeRemoveNode, id)
		}
	}
	return change
}

// chooseReplacedVoter returns the change that must precede the promotion of a learner that has caught up, or nil.
// As the fourth voter beside a silent one, it would be needed for every commit.
func (r *replica) chooseReplacedVoter(members, caughtUp []uint64) *raftpb.ConfChange {
	voters := r.getConfiguration().GetVoters()
	index := slices.IndexFunc(voters, func(id uint64) bool { return !r.isActive(id) && r.canRemoveVoter(id, len(members), caughtUp) })
	switch {
	case index < 0 || len(voters)%2 == 0:
		return nil
	case !slices.Contains(members, voters[index]):
		return newConfChange(raftpb.ConfChangeRemoveNode, voters[index])
	case len(members) == len(voters)+1:
		return newConfChange(raftpb.ConfChangeAddLearnerNode, voters[index]) // It is promoted again if it returns.
	}
	return nil
}

func (r *replica) canRemoveVoter(replicaID uint64, memberCount int, caughtUp []uint64) bool {
	voters := r.getConfiguration().GetVoters()
	minVoterCount, healthyCount := 2, 0
	if r.isActive(replicaID) {
		minVoterCount = 3
	}
	for _, id := range voters {
		if id != replicaID && slices.Contains(caughtUp, id) {
			healthyCount++
		}
	}
	remainingCount := len(voters) - 1
	return remainingCount >= min(memberCount, minVoterCount) && healthyCount > remainingCount/2
}
