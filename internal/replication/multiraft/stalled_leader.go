package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"
)

// Heartbeats are small and have their own connection, so they can keep a leader whose appends and responses reach nobody.

const (
	// A leader with stalled links steps down after maxCommitStallTicks without a commit. Otherwise it does
	// after maxLinkStallTicks, which outlasts the check of a link that a network partition has left pending.
	maxCommitStallTicks = 2 * electionTicks
	maxLinkStallTicks   = 6 * electionTicks
	// campaignPauseTicks lets the other voters elect first. The longest log would otherwise win again.
	campaignPauseTicks = 5 * electionTicks
)

// stepDownIfStalled ends a leadership if a quorum of followers responds to heartbeats over links that are otherwise
// stalled. Followers that are slow or refuse entries have working links, and no other leader would do better.
func (r *replica) stepDownIfStalled() {
	l := r.leadership
	if l.commitStallTicks++; r.state.Commit >= r.lastIndex || r.state.Commit != l.lastCommitIndex {
		l.lastCommitIndex, l.commitStallTicks = r.state.Commit, 0
	}
	voters, stalledCount := r.getConfiguration().GetVoters(), 0
	for _, id := range voters {
		if peer := l.followers[id]; peer != nil && peer.isStalled && r.tickCount-peer.lastContactTick <= activeTicks {
			stalledCount++
		}
	}
	if l.linkStallTicks++; stalledCount <= len(voters)/2 {
		l.linkStallTicks, r.hasLeftStalledTerm = 0, false
		return
	}
	// If no node can open a connection, as without DNS, each replica steps down only once while the old ones still commit.
	if l.commitStallTicks >= maxCommitStallTicks || l.linkStallTicks >= maxLinkStallTicks && !r.hasLeftStalledTerm {
		r.logger.Warn("the Raft leader steps down: its links to the followers are stalled", "term", l.term)
		r.stepDown()
		r.campaignPausedUntilTick, r.hasLeftStalledTerm = r.tickCount+campaignPauseTicks, true
	}
}

// isCampaignPaused reports whether m asks for a vote during the pause after stepDownIfStalled.
func (r *replica) isCampaignPaused(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgPreVote && r.tickCount < r.campaignPausedUntilTick
}
