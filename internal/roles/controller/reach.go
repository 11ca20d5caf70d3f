package controller

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
)

const (
	// While nodes are down or its links to them are broken, the leader compares its reach with that of the other voters every reachInterval.
	reachInterval = 3 * time.Second
	// maxReachSampleCount bounds the nodes that are down and that one comparison probes.
	maxReachSampleCount = 4
	maxConcurrentProbes = 32
	reachProbeTimeout   = time.Second
	reachCallTimeout    = 15 * time.Second
)

var pingMethod = transport.NewMethod[struct{}, struct{}]("controller.ping")

// ServePings makes t respond to the pings of a controller, unless its own link to that controller is stalled. Every node must call it.
func ServePings(t *transport.Transport) {
	pingMethod.Handle(t, func(_ context.Context, from cluster.NodeID, _ *struct{}) (*struct{}, error) {
		if t.IsStalled(from) {
			return nil, status.Errorf(status.Unavailable, "node %s cannot connect to node %s", t.LocalID(), from)
		}
		return &struct{}{}, nil
	})
}

// reachMethod has a controller ping nodes.
var reachMethod = transport.NewMethod[reachRequest, reachResponse]("controller.reach")

type reachRequest struct {
	Nodes []cluster.NodeID `json:"nodes"`
}

type reachResponse struct {
	ReachedCount int `json:"reached_count"`
}

func (s *Service) handleReach(ctx context.Context, _ cluster.NodeID, request *reachRequest) (*reachResponse, error) {
	var reachedCount atomic.Int64
	var probes errgroup.Group
	probes.SetLimit(maxConcurrentProbes)
	for _, node := range request.Nodes {
		probes.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, reachProbeTimeout)
			defer cancel()
			if _, err := pingMethod.Call(ctx, s.transport, transport.To(node), &struct{}{}); err == nil && !s.transport.IsStalled(node) {
				reachedCount.Add(1)
			}
			return nil
		})
	}
	_ = probes.Wait() // No probe returns an error.
	return &reachResponse{ReachedCount: int(reachedCount.Load())}, nil
}

// countReached returns how many of nodes answer the controller voter, or -1 if it does not answer itself.
func (l *leadership) countReached(ctx context.Context, voter cluster.NodeID, nodes []cluster.NodeID) int {
	ctx, cancel := context.WithTimeout(transport.WithFailover(ctx), reachCallTimeout)
	defer cancel()
	response, err := reachMethod.Call(ctx, l.transport, transport.To(voter), &reachRequest{Nodes: nodes})
	if err != nil {
		return -1
	}
	return response.ReachedCount
}

// handOverForReach passes the leadership to a voter that reaches more nodes, until ctx ends. A
// leader that is cut off from healthy nodes counts them as down, which stops erasures and rounds.
func (l *leadership) handOverForReach(ctx context.Context) {
	// A node that starts between two probes must not cause a handover, so two comparisons have to agree.
	var previous cluster.NodeID
	for platform.Sleep(ctx, reachInterval) == nil {
		voter := l.findVoterWithMoreReach(ctx)
		if voter != 0 && voter == previous {
			l.env.Logger.Warn("another controller reaches nodes that this one does not, and becomes the leader", "id", voter)
			l.group.Raft().TransferLeadership(uint64(voter))
		}
		previous = voter
	}
}

// findVoterWithMoreReach returns 0, or a voter that reaches every node that is up and that this one reaches,
// and more of the others. So two leaders with different gaps do not alternate.
func (l *leadership) findVoterWithMoreReach(ctx context.Context) cluster.NodeID {
	var up, down []cluster.NodeID
	links := l.liveness.listBrokenLinks(l.state.Load())
	for id, node := range l.liveness.listStatuses(l.state.Load()) {
		if node.State == StateDown && !node.Replaced || links[l.localID][id] > 0 {
			down = append(down, id)
		} else if node.State != StateDown && node.State != StateDecommissioned {
			up = append(up, id)
		}
	}
	raftStatus := l.group.Raft().Status()
	if len(down) == 0 || len(raftStatus.Voters) < 2 {
		return 0
	}
	rand.Shuffle(len(down), func(first, second int) { down[first], down[second] = down[second], down[first] })
	down = down[:min(len(down), maxReachSampleCount)]
	localCount := l.countReached(ctx, l.localID, down)
	for _, id := range raftStatus.Voters {
		if voter := cluster.NodeID(id); voter != l.localID && localCount >= 0 && slices.Contains(raftStatus.CaughtUp, id) &&
			l.countReached(ctx, voter, down) > localCount && l.countReached(ctx, voter, up) == len(up) {
			return voter
		}
	}
	return 0
}
