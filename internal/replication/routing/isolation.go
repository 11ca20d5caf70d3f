package routing

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/transport"
)

const (
	probeInterval = 2 * time.Second
	// probeTimeout is that of a slow peer. The transport detects a silent one sooner.
	probeTimeout = 5 * time.Second
	// controllerTimeout bounds the call that tells whether the controllers are reachable.
	controllerTimeout = time.Second
	// probedPartitionCount bounds the probes of a node in a large cluster.
	probedPartitionCount = 5
	// The nodes that a check needs only after a failure are probed if the others have not responded within probeHedgeDelay.
	probeHedgeDelay = 100 * time.Millisecond
	// minFailureCount is the number of consecutive failed checks after which a node is isolated.
	minFailureCount = 2
)

var probeMethod = transport.NewMethod[struct{}, struct{}]("routing.probe")

// IsolationMonitor detects that this node cannot reach most partition logs, while other nodes may.
// An outage of only the controllers is no isolation, and neither is one of collectors that the controllers confirm.
type IsolationMonitor struct {
	view       cluster.View
	transport  *transport.Transport
	isIsolated atomic.Bool
}

// NewIsolationMonitor returns a monitor that probes through t, and makes t respond to the probes of other nodes.
func NewIsolationMonitor(view cluster.View, t *transport.Transport) *IsolationMonitor {
	probeMethod.Handle(t, func(context.Context, cluster.NodeID, *struct{}) (*struct{}, error) { return &struct{}{}, nil })
	return &IsolationMonitor{view: view, transport: t}
}

// IsIsolated returns the current state. It never blocks.
func (m *IsolationMonitor) IsIsolated() bool { return m.isIsolated.Load() }

// Run updates the state until ctx ends. callControllers must succeed only if a quorum of the controllers is reachable.
func (m *IsolationMonitor) Run(ctx context.Context, logger *slog.Logger, callControllers func(context.Context) error) {
	for failureCount, interval := 0, probeInterval; platform.Sleep(ctx, interval) == nil; {
		if m.checkReachability(ctx, callControllers) {
			failureCount, interval = 0, probeInterval
		} else if ctx.Err() == nil {
			failureCount, interval = failureCount+1, probeInterval/4
		}
		switch isIsolated := failureCount >= minFailureCount; {
		case m.isIsolated.Swap(isIsolated) == isIsolated:
		case isIsolated:
			logger.Warn("the node is not ready: it cannot reach most partition logs")
		default:
			logger.Info("the node reaches the partition logs again")
		}
	}
}

func (m *IsolationMonitor) checkReachability(ctx context.Context, callControllers func(context.Context) error) bool {
	voterSets := m.sampleVoterSets()
	isReachable := m.probeNodes(ctx, voterSets)
	if haveMostQuorums(voterSets, isReachable) {
		return true
	}
	if !haveMostQuorums(voterSets, func(node cluster.NodeID) bool { return isReachable(node) || m.view.IsDown(node) }) {
		return false
	}
	// The result of IsDown is stale on a node that cannot reach the controllers.
	ctx, cancel := context.WithTimeout(ctx, controllerTimeout)
	defer cancel()
	return callControllers(ctx) == nil
}

// sampleVoterSets returns the voting log replicas of up to probedPartitionCount partitions. The sample
// depends on the node ID, so that the probes of a cluster spread over all collectors and reuse their connections.
func (m *IsolationMonitor) sampleVoterSets() (voterSets [][]cluster.NodeID) {
	partitions := m.view.Map().Partitions
	sampleSize := min(len(partitions), probedPartitionCount)
	for sampleIndex := range sampleSize {
		firstIndex := int(uint64(m.transport.LocalID()) % uint64(len(partitions)))
		var voters []cluster.NodeID
		for _, replica := range partitions[(firstIndex+sampleIndex*len(partitions)/sampleSize)%len(partitions)].Log {
			if replica.State == cluster.ReplicaActive || replica.State == cluster.ReplicaLeaving {
				voters = append(voters, replica.Node)
			}
		}
		if len(voters) > 0 {
			voterSets = append(voterSets, voters)
		}
	}
	return voterSets
}

// probeNodes probes each node of voterSets at most once, in parallel. It ends early if
// a majority in a majority of voterSets responds at once, and the others then count as unreachable.
func (m *IsolationMonitor) probeNodes(ctx context.Context, voterSets [][]cluster.NodeID) (isReachable func(cluster.NodeID) bool) {
	ctx, cancel := context.WithTimeout(transport.WithFailover(ctx), probeTimeout)
	defer cancel()
	results := map[cluster.NodeID]*atomic.Bool{}
	var probes sync.WaitGroup
	startProbes := func(nodes []cluster.NodeID) {
		for _, node := range nodes {
			if results[node] != nil {
				continue
			}
			hasResponded := new(atomic.Bool)
			results[node] = hasResponded
			probes.Go(func() {
				_, err := probeMethod.Call(ctx, m.transport, transport.To(node), &struct{}{})
				hasResponded.Store(err == nil || transport.IsUnknownMethod(err)) // A node that is starting has no handler yet.
			})
		}
	}
	for _, voters := range selectMajority(voterSets) {
		startProbes(selectMajority(voters))
	}
	isReachable = func(node cluster.NodeID) bool { return results[node] != nil && results[node].Load() }
	if platform.Sleep(ctx, probeHedgeDelay) == nil && !haveMostQuorums(voterSets, isReachable) {
		startProbes(slices.Concat(voterSets...))
	}
	probes.Wait()
	return isReachable
}

// selectMajority returns the shortest prefix that has more than half of values.
func selectMajority[T any](values []T) []T { return values[:min(len(values)/2+1, len(values))] }

// haveMostQuorums reports whether isAvailable holds for a majority in more than half of voterSets, or there are none.
func haveMostQuorums(voterSets [][]cluster.NodeID, isAvailable func(cluster.NodeID) bool) bool {
	quorumCount := 0
	for _, voters := range voterSets {
		availableCount := 0
		for _, node := range voters {
			if isAvailable(node) {
				availableCount++
			}
		}
		if 2*availableCount > len(voters) {
			quorumCount++
		}
	}
	return len(voterSets) == 0 || 2*quorumCount > len(voterSets)
}
