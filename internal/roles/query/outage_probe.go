package query

import (
	"context"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
)

// outageProbe is one read of a target whose storage nodes are all down.
type outageProbe struct {
	done chan struct{}
	// Both fields are valid once done is closed. failure is nil unless the target was unreadable.
	failure     error
	wasCanceled bool
}

// checkOutage returns the error of a query without AllowPartial if a target whose storage nodes are all
// down is unreadable. The query would otherwise scan every other copy and spill before it fails.
// Such a target can still be readable, from the spill or from a node that is cut off only
// from the controllers, so it is probed. Concurrent queries share the probe.
func (e *Engine) checkOutage(ctx context.Context, queried *task) error {
	for failure := error(nil); ctx.Err() == nil; {
		pinned := e.layouts.Layout()
		down, isFound := e.findDownTarget(pinned)
		if !isFound {
			return nil
		} else if failure != nil {
			return failure
		}
		probe := &outageProbe{done: make(chan struct{})}
		if e.runningProbe.CompareAndSwap(nil, probe) {
			probe.failure = e.probeTarget(ctx, queried, pinned, down)
			probe.wasCanceled = ctx.Err() != nil
			e.runningProbe.Store(nil)
			close(probe.done)
		} else if probe = e.runningProbe.Load(); probe == nil {
			continue
		}
		select {
		case <-probe.done:
			if probe.wasCanceled {
				continue
			}
			if failure = probe.failure; failure == nil {
				return nil
			}
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// probeTarget opens probed with the retries of a query, and reads no page. It returns nil unless probed is unreadable.
func (e *Engine) probeTarget(ctx context.Context, queried *task, pinned *layout.Layout, probed target) error {
	listing := &task{Operation: operationWindows, Sequence: queried.Sequence, Signal: queried.Signal}
	var outcomes []outcome
	if result, err := (&fanOut{engine: e, task: listing.withLayout(pinned)}).readAll(ctx, []target{probed}); err == nil {
		outcomes = result.outcomes
	}
	_, err := checkCoverage(outcomes, 0, false)
	return err
}

// findDownTarget returns one shard, or else one partition, that has no copy on a storage node that is up.
func (e *Engine) findDownTarget(pinned *layout.Layout) (_ target, isFound bool) {
	clusterMap, isDown := e.cluster.Map(), e.cluster.IsDown
	if !slices.ContainsFunc(clusterMap.Nodes, func(node cluster.Node) bool { return node.HasRole(cluster.RoleStorage) && isDown(node.ID) }) {
		return target{}, false
	}
	for _, assigned := range e.listShardTargets(pinned) {
		if !isDown(assigned.Node) {
			continue
		}
		if reassigned := assignShards(pinned, assigned.Shards, isDown, isDown); len(reassigned) > 0 && reassigned[0].Node == 0 {
			var first shardListBuilder
			first.add(reassigned[0].Shards.getFirst())
			return target{Shards: first.list}, true
		}
	}
	partitions := e.listTargets(clusterMap)
	e.mutex.Lock()
	firstIndex := int(e.lastFailedPartition)
	e.mutex.Unlock()
	for offset := range partitions {
		index := (firstIndex + offset) % len(partitions)
		if !slices.ContainsFunc(clusterMap.Partitions[index].ListStorageNodes(), func(node cluster.NodeID) bool { return !isDown(node) }) {
			partition := partitions[index]
			partition.After = pinned.GetFrontier(partition.Partition)
			return partition, true
		}
	}
	return target{}, false
}
