package multiraft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/torvik/tombline/internal/base/platform"
)

const (
	// maxSkippedTermCount is the inverse of the probability that two elections from one term reach the same term.
	maxSkippedTermCount = 1 << 20
	// A candidate whose term history starts after the commit index gets a vote only after
	// unverifiedVoteDelayTicks without a leader, so the other voters have two election timeouts first.
	unverifiedVoteDelayTicks = 5 * electionTicks
)

// stepElection steps m, which may make the replica a candidate. A candidate skips a random number of terms.
// A voter that was rolled back can vote twice in a term, and Raft takes entries with equal index and term for equal.
func (r *replica) stepElection(m *raftpb.Message) {
	previousTerm := r.node.BasicStatus().GetTerm()
	_ = r.node.Step(m) // An error only says that Raft dropped m.
	basic := r.node.BasicStatus()
	if basic.RaftState != raft.StateCandidate || basic.GetTerm() == previousTerm {
		return
	}
	if r.isTransferElection = m.GetType() == raftpb.MsgTimeoutNow; r.isTransferElection {
		r.handoverSource.Store(m.GetFrom())
	} else {
		r.handoverSource.Store(0)
	}
	// Raft adopts the term of this message, and campaigns in the next without another pre-vote.
	_ = r.node.Step(&raftpb.Message{
		Type: raftpb.MsgTimeoutNow.Enum(), From: new(r.config.ReplicaID), To: new(r.config.ReplicaID),
		Term: new(basic.GetTerm() + 1 + platform.RandomUint64()%maxSkippedTermCount),
	})
}

// campaignAfterLease campaigns once, as soon as the other followers no longer wait for leaderID. Beside a standby only
// one follower can win, whose random timeout would add up to 0.9 s. Two candidates split no vote, because their terms differ.
func (r *replica) campaignAfterLease(leaderID uint64) {
	if leaderID != raft.None && r.tickCount-r.leaderMessageTick == electionTicks+1 {
		r.campaign()
	}
}

// sendVoteRequest sends m, a MsgVote or MsgPreVote, with the term history of the log.
func (r *replica) sendVoteRequest(m *raftpb.Message) {
	if r.isCampaignPaused(m) {
		return
	}
	if m.GetType() == raftpb.MsgVote {
		if m.GetTerm() != r.state.Term {
			return // stepElection has skipped that term.
		}
		if !r.isTransferElection {
			m.Context = nil // The context of MsgTimeoutNow would override the lease of a leader.
		}
	}
	m.Entries = encodeTermStarts(r.listTermStarts())
	r.send(m)
}

// isEligibleCandidate reports whether the log of the sender of m, a MsgVote or MsgPreVote, may have every committed entry.
// Raft compares only the last entries, by which a diverged log with a later term would win and stop its voters.
func (r *replica) isEligibleCandidate(m *raftpb.Message) bool {
	if r.config.GetCommittedIndex != nil && m.GetIndex() < uint64(r.config.GetCommittedIndex()) {
		return false
	}
	localTerm, err := r.storage.Term(r.state.Commit)
	// Raft rejects an earlier last term itself, and that answer tells the candidate the current term.
	if err != nil || m.GetLogTerm() <= localTerm {
		return true
	}
	if candidateTerm, isKnown := findTerm(m.Entries, r.state.Commit); isKnown {
		return candidateTerm == localTerm
	}
	// An earlier release sends no term history.
	return len(m.Entries) == 0 || r.leaderlessTicks >= unverifiedVoteDelayTicks
}
