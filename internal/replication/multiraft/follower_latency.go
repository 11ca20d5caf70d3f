package multiraft

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// Each sample moves a mean latency by 1/latencyWeightDivisor towards it, or towards maxLatencySample.
	latencyWeightDivisor = 16
	maxLatencySample     = 100 * time.Millisecond
)

// acknowledgementLatency is the time from an append until a follower has acknowledged it.
type acknowledgementLatency struct {
	// Unless awaitedIndex is 0, the follower has owed its acknowledgement since awaitedSince.
	awaitedIndex uint64
	awaitedSince time.Time
	mean         time.Duration
}

func (a *acknowledgementLatency) getWaitTime(now time.Time) time.Duration {
	if a.awaitedIndex == 0 {
		return 0
	}
	return now.Sub(a.awaitedSince)
}

func (a *acknowledgementLatency) observeProgress(now time.Time, matchIndex, lastIndex uint64) {
	if a.awaitedIndex != 0 && matchIndex >= a.awaitedIndex {
		a.mean += (min(a.getWaitTime(now), maxLatencySample) - a.mean) / latencyWeightDivisor
		a.awaitedIndex = 0
	}
	if a.awaitedIndex == 0 && matchIndex < lastIndex {
		a.awaitedIndex, a.awaitedSince = lastIndex, now
	}
}

// measureLatencies updates the latency of each follower. A standby keeps that from before it became one.
func (r *replica) measureLatencies(now time.Time) {
	l := r.leadership
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if l.standby.isActive && id == l.standby.replicaID {
			l.getFollower(id).latency.awaitedIndex = 0
		} else if id != r.config.ReplicaID {
			l.getFollower(id).latency.observeProgress(now, progress.Match, r.lastIndex)
		}
	})
}
