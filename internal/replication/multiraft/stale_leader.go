package multiraft

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// While a leader is paused, a rolled-back voter can elect another in a lower term.
// The first messages after the pause would then stop both replicas of the new history.

const (
	// A leader without a quorum steps down within maxStepDownTicks.
	maxStepDownTicks = 2 * electionTicks
	// contradictionDelayTicks covers that, even if another follower notices the contradiction later.
	contradictionDelayTicks = 5 * electionTicks
)

// leaderTracker holds what a replica knows about its recent leaders. A tick of 0 means never.
type leaderTracker struct {
	// lastTerm had a leader at lastTick, and an earlier term at earlierTick.
	lastTerm, lastTick, earlierTick uint64
	// The leader of ignoredTerm is ignored before ignoredUntilTick.
	ignoredTerm, ignoredUntilTick uint64
}

func (t *leaderTracker) observeLeader(term, tick uint64) {
	if term != t.lastTerm {
		t.earlierTick = t.lastTick
	}
	t.lastTerm, t.lastTick = term, tick
}

// stepDownAfterPause precedes each iteration of the loop. It does what the skipped ticks would have done.
func (r *replica) stepDownAfterPause() {
	now := time.Now()
	if r.leadership != nil && now.Sub(r.iteratedAt) > maxStepDownTicks*r.host.config.TickInterval {
		r.stepDown()
	}
	r.iteratedAt = now
}

// stepDown fails the quorum check of Raft. The first check marks every follower as inactive.
func (r *replica) stepDown() {
	for range 2 {
		r.step(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalApplyThread)})
	}
}

func (r *replica) isLeaderIgnored(term uint64) bool {
	return term == r.leaders.ignoredTerm && r.tickCount < r.leaders.ignoredUntilTick
}

// confirmContradiction returns err, by which the leader of term contradicts the log, unless that leader has just displaced
// another. Its clock may have stopped in a pause, so it is ignored for a while, which only one with a quorum survives.
func (r *replica) confirmContradiction(term uint64, err error) error {
	t := &r.leaders
	if t.observeLeader(term, r.tickCount); term != t.ignoredTerm && t.earlierTick > 0 && r.tickCount-t.earlierTick <= contradictionDelayTicks {
		r.logger.Warn("ignoring a new leader that contradicts the log", "term", term, "error", err)
		t.ignoredTerm, t.ignoredUntilTick = term, r.tickCount+contradictionDelayTicks
	}
	if r.isLeaderIgnored(term) {
		return nil
	}
	return err
}
