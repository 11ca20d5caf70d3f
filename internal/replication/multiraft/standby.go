package multiraft

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
)

const (
	// standbyWindowTicks is the period over which the load is measured.
	standbyWindowTicks = 10
	// The standby gets all its entries when the other follower owes an acknowledgement for
	// minStallTimeout plus the time that sending them takes at catchUpBytesPerSecond, plus stallLatencyFactor
	// times the latency of the standby. That is high if the leader itself is slow, and catching up would add to its load.
	minStallTimeout       = 50 * time.Millisecond
	stallLatencyFactor    = 3
	catchUpBytesPerSecond = 100 << 20
	// The faster follower is the primary if their latencies differ by minLatencyGain.
	minLatencyGain = 8 * time.Millisecond
	// The latency of the standby loses 1/latencyDecayDivisor in each window, so that a slow primary is compared with it again.
	latencyDecayDivisor = 64
	// The pauses before a group has a standby again.
	pauseAfterChange  = 3 * time.Second
	pauseAfterTimeout = 30 * time.Second
)

// StandbyConfig lets a busy group of three voters commit on the leader and one follower. The leader holds
// back the entries for the other follower, the standby, until they can be sent in a smaller form.
// To Raft that is a slow link. journal/measurements/stock-traffic.md has the measurements.
type StandbyConfig struct {
	// MaxDelay is how long an entry waits for ReduceEntry before all are sent whole.
	MaxDelay time.Duration
	// ReduceEntry returns the data that the standby gets for an entry, or nil if it must wait. Any
	// replica may apply the result in place of data, and pass it on as a leader. It must not block.
	ReduceEntry func(index logpos.Index, data []byte) []byte
	// GetZone, if set, returns the zone of a node. It must not block.
	GetZone func(node cluster.NodeID) string
}

// standby is the state of a leader for StandbyConfig.
type standby struct {
	isActive bool
	// replicaID and primaryID are the two followers. They stay set while the standby catches up.
	replicaID, primaryID uint64
	// isSwapped is set if the default primary has stalled last. It decides between followers of equal latency.
	isSwapped, isPrimaryDefault bool
	// held continues the log after sentIndex, which has sentTerm.
	held                []heldEntry
	heldBytes           int64
	sentIndex, sentTerm uint64
	// requiredHistory replaces leadership.commitHistory for replicaID.
	requiredHistory [caughtUpTicks]uint64
	pausedUntil     time.Time
	// windowBytes is the data that was proposed in the current window.
	windowBytes int64
}

type heldEntry struct {
	*raftpb.Entry
	since time.Time
}

// holdAppend reports whether it has taken over m.
func (r *replica) holdAppend(m *raftpb.Message) bool {
	s := &r.leadership.standby
	if !s.isActive || m.GetTo() != s.replicaID {
		return false
	}
	if len(s.held) == 0 {
		s.sentIndex, s.sentTerm = m.GetIndex(), m.GetLogTerm()
	}
	isConfChange := func(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal }
	if m.GetIndex() != s.sentIndex+uint64(len(s.held)) || slices.ContainsFunc(m.Entries, isConfChange) {
		r.endStandby(pauseAfterChange)
		return false
	}
	now := time.Now()
	for _, entry := range m.Entries {
		s.held = append(s.held, heldEntry{entry, now})
	}
	s.heldBytes += sumDataBytes(m.Entries)
	return len(s.held) > 0
}

// releaseEntries sends the held entries up to the first for which reduce returns nil.
func (r *replica) releaseEntries(reduce func(index logpos.Index, data []byte) []byte) {
	s := &r.leadership.standby
	for {
		var entries []*raftpb.Entry
		var messageBytes int
		for _, held := range s.held {
			data := held.Data
			if len(data) > 0 {
				if data = reduce(logpos.Index(held.GetIndex()), data); data == nil {
					break
				}
			}
			if messageBytes += len(data); messageBytes > maxMessageBytes && len(entries) > 0 {
				break
			}
			entries = append(entries, &raftpb.Entry{Index: held.Index, Term: held.Term, Type: held.Type, Data: data})
			s.heldBytes -= int64(len(held.Data))
		}
		if len(entries) == 0 {
			return
		}
		r.send(&raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: new(r.config.ReplicaID), To: new(s.replicaID), Term: new(r.leadership.term),
			Index: new(s.sentIndex), LogTerm: new(s.sentTerm), Commit: new(r.state.Commit), Entries: entries,
		})
		last := entries[len(entries)-1]
		s.held, s.sentIndex, s.sentTerm = slices.Delete(s.held, 0, len(entries)), last.GetIndex(), last.GetTerm()
	}
}

// endStandby sends every held entry whole.
func (r *replica) endStandby(pause time.Duration) {
	s := &r.leadership.standby
	r.host.metrics.standbyCatchUpBytes.Add(float64(s.heldBytes))
	r.releaseEntries(func(_ logpos.Index, data []byte) []byte { return data })
	s.isActive, s.pausedUntil = false, time.Now().Add(pause)
}

// inspectFollowers returns the match index of replicaID, and whether the group is three voters that replicate steadily.
func (r *replica) inspectFollowers(replicaID uint64) (matchIndex uint64, isSteady bool) {
	memberCount, steadyCount := 0, 0
	r.node.WithProgress(func(id uint64, kind raft.ProgressType, progress tracker.Progress) {
		if memberCount++; kind == raft.ProgressTypePeer && progress.State == tracker.StateReplicate && r.isActive(id) {
			steadyCount++
		}
		if id == replicaID {
			matchIndex = progress.Match
		}
	})
	return matchIndex, memberCount == 3 && steadyCount == 3 && r.node.BasicStatus().LeadTransferee == raft.None
}

func (r *replica) mayHaveStandby() bool {
	return r.host.config.StandbyBytesPerSecond > 0 && r.config.Standby.ReduceEntry != nil
}

// updateStandby sends the entries that can be reduced, or all if the standby is needed.
func (r *replica) updateStandby() {
	s := &r.leadership.standby
	if !r.mayHaveStandby() {
		return
	}
	now := time.Now()
	if r.measureLatencies(now); !s.isActive {
		return
	}
	r.releaseEntries(r.config.Standby.ReduceEntry)
	_, isSteady := r.inspectFollowers(raft.None)
	primary, standbyLatency := &r.leadership.getFollower(s.primaryID).latency, r.leadership.getFollower(s.replicaID).latency.mean
	switch {
	case !isSteady:
		r.endStandby(pauseAfterChange)
	case primary.getWaitTime(now) > minStallTimeout+stallLatencyFactor*standbyLatency+time.Duration(s.heldBytes)*time.Second/catchUpBytesPerSecond:
		r.endStandby(pauseAfterChange)
		s.isSwapped = s.isPrimaryDefault
	case primary.mean > 2*(standbyLatency+minLatencyGain):
		r.endStandby(pauseAfterChange)
	case len(s.held) > 0 && now.Sub(s.held[0].since) > r.config.Standby.MaxDelay:
		r.endStandby(pauseAfterTimeout)
	}
}

func (r *replica) tickStandby() {
	s := &r.leadership.standby
	requiredIndex := r.state.Commit
	if s.isActive {
		requiredIndex = min(requiredIndex, s.sentIndex)
	}
	s.requiredHistory[r.tickCount%caughtUpTicks] = requiredIndex
	if r.tickCount%standbyWindowTicks != 0 || !r.mayHaveStandby() {
		return
	}
	load := float64(s.windowBytes) / (standbyWindowTicks * r.host.config.TickInterval).Seconds() / float64(r.host.config.StandbyBytesPerSecond)
	if s.windowBytes = 0; s.isActive {
		latency := &r.leadership.getFollower(s.replicaID).latency
		latency.mean -= latency.mean / latencyDecayDivisor
	}
	if s.isActive && load < 0.5 {
		r.endStandby(0)
	} else if !s.isActive && load >= 1 && !time.Now().Before(s.pausedUntil) {
		r.startStandby()
	}
}

func (r *replica) startStandby() {
	members := r.measureProgress(nil)
	if _, isSteady := r.inspectFollowers(raft.None); !isSteady || len(members) != 3 {
		return
	}
	// The primary is in the next zone, or else on the next node. That evens out the load where
	// the groups of a node have their leaders in different zones, or where three nodes share all of theirs.
	slices.SortFunc(members, func(first, second uint64) int {
		firstNode, _ := r.resolveNode(first)
		secondNode, _ := r.resolveNode(second)
		if getZone := r.config.Standby.GetZone; getZone != nil && getZone(firstNode) != getZone(secondNode) {
			return cmp.Compare(getZone(firstNode), getZone(secondNode))
		}
		return cmp.Compare(firstNode, secondNode)
	})
	s, leaderIndex := &r.leadership.standby, slices.Index(members, r.config.ReplicaID)
	s.primaryID, s.replicaID = members[(leaderIndex+1)%3], members[(leaderIndex+2)%3]
	gain := r.leadership.getFollower(s.primaryID).latency.mean - r.leadership.getFollower(s.replicaID).latency.mean
	if s.isPrimaryDefault = gain < -minLatencyGain || gain <= minLatencyGain && !s.isSwapped; !s.isPrimaryDefault {
		s.primaryID, s.replicaID = s.replicaID, s.primaryID
	}
	s.isActive = true
	s.sentIndex, _ = r.inspectFollowers(s.replicaID)
}
