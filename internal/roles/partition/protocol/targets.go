package protocol

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

const (
	// A forwarder draws its targets from the partitions of its last recentRouteCount calls. Among hundreds
	// of partitions, it knows the present queue delay of no others.
	recentRouteCount = 32
	// A queue delay is unknown after maxTargetAge for a target, and after maxOwnerAge for an owner.
	maxTargetAge = 2 * time.Second
	maxOwnerAge  = 5 * time.Second
	// A target with at most lowQueueDelay needs no comparison, and one above maxTargetDelay has no spare capacity.
	lowQueueDelay  = minDivertedDelay / 2
	maxTargetDelay = 100 * time.Millisecond
)

// routeLoad is the result of the last call of a partition.
type routeLoad struct {
	// Target has the slot of that call.
	Target
	leader    cluster.NodeID
	updatedAt time.Time
}

// recordLoad keeps the queue delay in the response of leader to a call for id. err is the error of that call.
func (f *Forwarder) recordLoad(route *partitionRoute, leader cluster.NodeID, id Digest, response *AppendResponse, err error) {
	load := routeLoad{Target{Slot: idempotency.GetSlot(id)}, leader, time.Now()}
	if err == nil {
		load.QueueDelay = response.QueueDelay
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	route.load, route.hasFailed = load, err != nil
	if err == nil && leader != f.view.LocalID() {
		f.recentRoutes[f.recentCallCount%recentRouteCount] = route
		f.recentCallCount++
	}
}

// selectTarget returns the Target for a batch whose owner has ownerLeader, or nil. A local one saves the transfer of the body.
func (f *Forwarder) selectTarget(ownerLeader cluster.NodeID) *Target {
	clusterMap := f.view.Map()
	if !cluster.DiversionGate.IsOpen(clusterMap.ClusterVersion) || len(clusterMap.Partitions) < 2 || ownerLeader == 0 {
		return nil
	}
	var best *Target
	if f.FindLocalTarget != nil && ownerLeader != f.view.LocalID() {
		best = f.FindLocalTarget()
	}
	now := time.Now()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if best != nil {
		if partition, _ := clusterMap.RouteSlot(best.Slot); f.routes[partition] != nil && f.routes[partition].isStalled(now) {
			best = nil
		} else if best.QueueDelay <= lowQueueDelay {
			return best
		}
	}
	for range 2 {
		route := f.drawRecentRouteLocked(ownerLeader, now)
		if route == nil && ownerLeader == f.view.LocalID() {
			return f.drawUnknownTargetLocked(clusterMap, now)
		}
		if route != nil && (best == nil || route.load.QueueDelay < best.QueueDelay) {
			best = new(route.load.Target)
		}
	}
	if best == nil || best.QueueDelay > maxTargetDelay {
		return nil
	}
	return best
}

// drawRecentRouteLocked returns a route whose last call was recent, fast and not to ownerLeader, or nil.
func (f *Forwarder) drawRecentRouteLocked(ownerLeader cluster.NodeID, now time.Time) *partitionRoute {
	routes := f.recentRoutes[:min(f.recentCallCount, recentRouteCount)]
	start := rand.IntN(max(len(routes), 1))
	for index := range routes {
		route := routes[(start+index)%len(routes)]
		if route.load.leader != ownerLeader && route.isResponsive(now) && now.Sub(route.load.updatedAt) < maxTargetAge {
			return route
		}
	}
	return nil
}

// drawUnknownTargetLocked returns a random Target on another node, or nil. A node whose senders route their batches knows the queue delay of none.
func (f *Forwarder) drawUnknownTargetLocked(clusterMap *cluster.Map, now time.Time) *Target {
	slot := cluster.Slot(rand.IntN(cluster.SlotCount))
	partition, _ := clusterMap.RouteSlot(slot)
	if leader, route := f.router.GuessLeader(partition), f.routes[partition]; leader == 0 || leader == f.view.LocalID() ||
		route != nil && (route.isStalled(now) || now.Sub(route.load.updatedAt) < maxTargetAge) {
		return nil
	}
	return &Target{Slot: slot, QueueDelay: lowQueueDelay}
}

func (r *partitionRoute) isResponsive(now time.Time) bool {
	return !r.hasFailed && !r.needsCredit && !r.isStalled(now)
}

// bindWithoutBody returns the binding of request if its owner was last known to divert every batch, and otherwise nil.
// The binding of a small batch takes no call of its own.
func (f *Forwarder) bindWithoutBody(ctx context.Context, route *partitionRoute, leader cluster.NodeID, request *AppendRequest, deadline time.Time) *AppendResponse {
	if request.Target == nil || leader == 0 || leader == f.view.LocalID() || request.GetBodyBytes() <= MaxGroupedBodyBytes {
		return nil
	}
	startedAt := time.Now()
	f.mutex.Lock()
	isDue := startedAt.Sub(route.load.updatedAt) < maxOwnerAge && request.Target.ComputeDivertedShare(route.load.QueueDelay) == 1 && !route.isStalled(startedAt)
	f.mutex.Unlock()
	if !isDue {
		return nil
	}
	ctx, cancel := context.WithDeadline(transport.WithFailover(ctx), deadline)
	defer cancel()
	f.beginCall(route, false, startedAt)
	response, err := BindMethod.Call(ctx, f.transport, transport.To(leader), &BindRequest{Partition: request.Partition, ID: request.ID, TargetSlot: request.Target.Slot})
	f.endCall(route, false, startedAt, err != nil || response.Binding == nil && response.IsCongested)
	if f.recordLoad(route, leader, request.ID, response, err); err != nil || response.Binding == nil {
		return nil
	}
	return response
}
