package partition

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

const (
	// A storage node is unreachable after unreachableProbeCount failed probes in a row.
	// probeInterval is the mean time between two probes, and the timeout of each.
	probeInterval         = time.Second
	unreachableProbeCount = 3
)

// handoverMethod asks the leader to pass the leadership to the caller.
var handoverMethod = transport.NewMethod[handoverRequest, struct{}]("partition.hand_over")

type handoverRequest struct {
	Partition  cluster.PartitionID `json:"partition"`
	Epoch      cluster.Epoch       `json:"epoch"`
	MapVersion uint64              `json:"map_version"`
}

// failedProbeCounts holds, for each storage node, the number of probes that have failed in a row.
type failedProbeCounts map[cluster.NodeID]int

// runProbes finds the storage nodes that this node cannot reach, until ctx ends. The
// controller then prefers other leaders, because storage pulls only from the leader.
func (h *Host) runProbes(ctx context.Context) {
	h.Router.Latencies.SetReportSoon(h.ReportSoon)
	h.load.mutex.Lock()
	h.load.latencies = &h.Router.Latencies
	h.load.mutex.Unlock()
	for dueAt := time.Now(); platform.Sleep(ctx, time.Until(dueAt)) == nil; {
		// A fixed interval would lock to the phase of a process that is paused periodically, and miss its pauses.
		nextAt := time.Now().Add(probeInterval/2 + time.Duration(platform.RandomUint64()%uint64(probeInterval)))
		roundCtx, cancel := context.WithTimeout(ctx, probeInterval)
		h.probeStorage(roundCtx, dueAt)
		cancel()
		if dueAt = time.Now(); dueAt.Before(nextAt) {
			dueAt = nextAt
		}
	}
}

func (h *Host) probeStorage(ctx context.Context, dueAt time.Time) {
	var calls sync.WaitGroup
	var nodes []cluster.NodeID
	var leaderCount int
	for _, r := range h.replicas.List() {
		if r.log.Group.Status().IsLeader {
			leaderCount++
		}
		nodes = append(nodes, r.listStorageNodes()...)
		calls.Go(func() { r.requestHandover(ctx) })
		calls.Go(func() { r.spill.ReportFullSpill(ctx, r.divergence.MayHaveDiverged) })
	}
	nodes = slices.Compact(slices.Sorted(slices.Values(nodes)))
	errs := make([]error, len(nodes))
	var firstDelay atomic.Int64
	for index, node := range nodes {
		calls.Go(func() {
			if _, errs[index] = partitionrpc.ProbeMethod.Call(ctx, h.Transport, transport.To(node), &struct{}{}); errs[index] == nil {
				firstDelay.CompareAndSwap(0, int64(time.Since(dueAt)))
			}
		})
	}
	calls.Wait()
	h.load.addSample(leaderCount, time.Duration(firstDelay.Load()))
	previous, counts := *h.failedProbes.Load(), failedProbeCounts{}
	hasChanged := false
	for index, node := range nodes {
		if errs[index] != nil {
			counts[node] = previous[node] + 1
		}
		hasChanged = hasChanged || counts[node] == unreachableProbeCount
	}
	if h.failedProbes.Store(&counts); hasChanged {
		h.ReportSoon()
	}
}

// listStorageNodes returns the nodes of the active storage replicas that the controller has not declared down.
func (r *replica) listStorageNodes() (nodes []cluster.NodeID) {
	for _, storage := range r.log.GetPlacement().Storage {
		if storage.State == cluster.ReplicaActive && !r.log.View.IsDown(storage.Node) {
			nodes = append(nodes, storage.Node)
		}
	}
	return nodes
}

func (r *replica) listUnreachableStorage() []cluster.NodeID {
	counts := *r.host.failedProbes.Load()
	return slices.DeleteFunc(r.listStorageNodes(), func(node cluster.NodeID) bool { return counts[node] < unreachableProbeCount })
}

func (h *Host) isCutOffFromStorage(partition cluster.PartitionID) bool {
	r, found := h.replicas.Find(partition)
	return found && len(r.listUnreachableStorage()) > 0
}

// FindRelay returns 0, or, if this node reaches no storage replica of one of
// its partitions, another node that can run its queries.
func (h *Host) FindRelay() (relay cluster.NodeID) {
	counts := *h.failedProbes.Load()
	if len(counts) == 0 {
		return 0
	}
	for _, r := range h.replicas.List() {
		if unreachableCount := len(r.listUnreachableStorage()); unreachableCount == 0 || unreachableCount < len(r.listStorageNodes()) {
			continue
		}
		placement := r.log.GetPlacement()
		for _, peer := range placement.Log {
			isUsable := peer.Epoch != r.log.Epoch && counts[peer.Node] == 0 && !h.View.IsDown(peer.Node)
			// The controller prefers a leader that reaches storage.
			if isUsable && (relay == 0 || peer.Epoch == placement.PreferredLeader) {
				relay = peer.Node
			}
		}
	}
	return relay
}

// requestHandover takes the leadership from a leader that is cut off from the
// controllers, and so does not learn that another is preferred. That one may not reach it either.
func (r *replica) requestHandover(ctx context.Context) {
	clusterMap := r.log.View.Map()
	leader, isKnown := r.log.ResolveNode(r.log.Group.Status().Leader)
	if isKnown && r.log.View.IsDown(leader) && clusterMap.FindPartition(r.log.Partition).GetPreferredNode() != leader {
		request := &handoverRequest{Partition: r.log.Partition, Epoch: r.log.Epoch, MapVersion: clusterMap.GetPlacementVersion()}
		_, _ = handoverMethod.Call(ctx, r.log.Transport, transport.To(leader), request) // The next probe repeats it.
	}
}

func (r *replica) handleHandover(_ context.Context, request *handoverRequest) (*struct{}, error) {
	if request.MapVersion > r.log.View.Map().GetPlacementVersion() {
		r.log.Group.TransferLeadership(uint64(request.Epoch))
	}
	return &struct{}{}, nil
}
