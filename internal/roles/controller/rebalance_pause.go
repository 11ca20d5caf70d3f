package controller

import (
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
)

const (
	// Rebalancing pauses when erasures are open and none has completed for maxCompletionStall.
	maxCompletionStall = 30 * time.Second
	// A replica that has caught up acknowledges the open erasures within acknowledgementTime.
	acknowledgementTime = 30 * time.Second
)

// rebalancePause keeps a series of moves from starving the erasures. A new replica holds the
// completed sequence at its floor until it has caught up, so overlapping moves never let it advance.
type rebalancePause struct {
	completedSequence uint64
	// The stall counts from stalledSince. lastJoining is the last time at which a replica was catching up.
	stalledSince, lastJoining time.Time
}

// update reports whether no move may start at now. A pause ends with the next completion, or
// acknowledgementTime after the last catch-up, because the stall then has another cause.
func (p *rebalancePause) update(now time.Time, headSequence, completedSequence uint64, hasJoiningReplica bool) bool {
	if hasJoiningReplica {
		p.lastJoining = now
	}
	if completedSequence >= headSequence || completedSequence != p.completedSequence || now.Sub(p.lastJoining) > acknowledgementTime {
		p.completedSequence, p.stalledSince = completedSequence, now
	}
	return now.Sub(p.stalledSince) > maxCompletionStall
}

// hasJoiningReplica reports whether a replica catches up on a node for which isUp is true.
func hasJoiningReplica(clusterMap *cluster.Map, isUp func(cluster.NodeID) bool) bool {
	isJoining := func(replica cluster.Replica) bool {
		return replica.State == cluster.ReplicaJoining && isUp(replica.Node)
	}
	return slices.ContainsFunc(clusterMap.Partitions, func(partition cluster.Partition) bool {
		return slices.ContainsFunc(partition.Log, isJoining) || slices.ContainsFunc(partition.Storage, isJoining)
	})
}
