// Package routing finds the leader of a partition. What it knows is only a
// guess: the callee decides whether it leads.
package routing

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
)

// The delay between two passes over the replicas doubles within these bounds.
// The maximum adds to the time of a failover.
const (
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 150 * time.Millisecond
)

// confirmedLeader is a node that has responded as the leader of a partition.
type confirmedLeader struct {
	node cluster.NodeID
	// guess is what the view guessed at that time. A different guess is newer.
	guess cluster.NodeID
	// wasDown is set if the view reported node as down although it responded.
	wasDown bool
}

// Router calls partition leaders. It is safe for concurrent use.
type Router struct {
	view cluster.View
	// Latencies receives the appends of the node.
	Latencies LatencyMonitor

	mutex   sync.RWMutex
	leaders map[cluster.PartitionID]confirmedLeader
}

// NewRouter returns a Router that takes placements and first guesses from view.
func NewRouter(view cluster.View) *Router {
	return &Router{view: view, leaders: make(map[cluster.PartitionID]confirmedLeader)}
}

// GuessLeader returns the most likely leader of partition, or 0.
func (r *Router) GuessLeader(partition cluster.PartitionID) cluster.NodeID {
	guess := r.guessFromView(partition)
	r.mutex.RLock()
	confirmed, ok := r.leaders[partition]
	r.mutex.RUnlock()
	if ok && (confirmed.guess == guess || guess == 0) && (confirmed.wasDown || !r.view.IsDown(confirmed.node)) {
		return confirmed.node
	}
	return guess
}

// guessFromView returns the reported leader, else the preferred one, or 0 if both are down.
func (r *Router) guessFromView(partition cluster.PartitionID) cluster.NodeID {
	if guess := r.view.GuessLeader(partition); guess != 0 && !r.view.IsDown(guess) {
		return guess
	}
	if placement := r.view.Map().FindPartition(partition); placement != nil && !r.view.IsDown(placement.GetPreferredNode()) {
		return placement.GetPreferredNode()
	}
	return 0
}

// CallLeader runs call for one node after another until one neither returns
// status.NotLeader nor is unreachable, and returns the result for that node. When
// ctx ends first, it returns status.Unavailable. call must be safe to repeat,
// and must pass its context to the transport, which then abandons a paused or
// cut-off node but not a slow one.
func (r *Router) CallLeader(ctx context.Context, partition cluster.PartitionID, call func(ctx context.Context, leader cluster.NodeID) error) error {
	callContext := transport.WithFailover(ctx)
	lastErr := status.Errorf(status.Unavailable, "it has no log replica yet")
	tried := make([]cluster.NodeID, 0, 8)
	backoff := platform.Backoff{Min: minRetryDelay, Max: maxRetryDelay}
	for {
		tried = tried[:0]
		for node := r.selectNode(partition, r.GuessLeader(partition), tried); node != 0 && ctx.Err() == nil; {
			err := call(callContext, node)
			var hint cluster.NodeID
			switch {
			case err == nil:
				r.ConfirmLeader(partition, node)
				return nil
			case status.Is(err, status.NotLeader):
				hint = cluster.NodeID(status.FromError(err).Leader)
			case !transport.IsUnreachable(err):
				return err
			}
			lastErr = err
			tried = append(tried, node)
			node = r.selectNode(partition, hint, tried)
		}
		if backoff.Wait(ctx) != nil {
			return status.Errorf(status.Unavailable, "partition %d has no reachable leader: %v", partition, lastErr)
		}
	}
}

// selectNode returns a node that is not in tried, or 0: hint, else a log replica.
// A replica that the controller reports as down comes last.
func (r *Router) selectNode(partition cluster.PartitionID, hint cluster.NodeID, tried []cluster.NodeID) cluster.NodeID {
	if hint != 0 && !slices.Contains(tried, hint) {
		return hint
	}
	placement := r.view.Map().FindPartition(partition)
	if placement == nil {
		return 0
	}
	var downNode cluster.NodeID
	for _, replica := range placement.Log {
		switch {
		case replica.State == cluster.ReplicaDestroying || slices.Contains(tried, replica.Node):
		case !r.view.IsDown(replica.Node):
			return replica.Node
		default:
			downNode = replica.Node
		}
	}
	return downNode
}

// ConfirmLeader records that node has just acted as the leader of partition.
func (r *Router) ConfirmLeader(partition cluster.PartitionID, node cluster.NodeID) {
	confirmed := confirmedLeader{node: node, guess: r.guessFromView(partition), wasDown: r.view.IsDown(node)}
	r.mutex.RLock()
	isKnown := r.leaders[partition] == confirmed
	r.mutex.RUnlock()
	if !isKnown {
		r.mutex.Lock()
		r.leaders[partition] = confirmed
		r.mutex.Unlock()
	}
}
