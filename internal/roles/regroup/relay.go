package regroup

import (
	"context"
	"io"
	"slices"
	"sync"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/roles/catalog"
)

// Among frequent failures, a round can lose both nodes that have collected the slices of a shard. After the first
// loss, the other therefore relays them to a third node, which the layout lists only if it has to build the run.

// relaySlice is sendSlices for the one slice of request that the node has collected from request.Source.
func (a *attempt) relaySlice(request *streamRequest, w io.Writer) error {
	collected, isCollected := a.findSlice(sliceKey{request.Source, request.RowShards[0]})
	if !isCollected {
		return errNoResult
	}
	return writeMessages(w, slices.Concat(*collected.symbols, [][]byte{nil}, collected.blocks))
}

// listCollectors returns the nodes that have collected the slices of run and can still build it.
func (w *runWriter) listCollectors(run *pendingRun) []cluster.NodeID {
	w.mutex.Lock()
	collectors := slices.Compact(slices.Sorted(slices.Values(run.collectors)))
	w.mutex.Unlock()
	return slices.DeleteFunc(collectors, func(node cluster.NodeID) bool { return w.getConcurrency(node) == 0 })
}

// restoreSliceCopies calls relaySlices for each row shard after each failure, until ctx ends.
func (w *runWriter) restoreSliceCopies(ctx context.Context) {
	for ctx.Err() == nil {
		changed := w.changed.Changed()
		var relays sync.WaitGroup
		for _, run := range w.runs {
			if run.id.Kind == layout.RowShard {
				relays.Go(func() { w.relaySlices(ctx, run) })
			}
		}
		relays.Wait()
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// relaySlices gives run a second collector, if it has only one and is not built.
func (w *runWriter) relaySlices(ctx context.Context, run *pendingRun) {
	collectors := w.listCollectors(run)
	if len(collectors) != 1 || len(w.listHolders(run)) > 0 {
		return
	}
	nodes := w.describedNodes
	shard, _ := w.findShard(run)
	candidates := slices.Concat(shard.Holders, shard.Joining, nodes[int(run.id.Index)%len(nodes):], nodes)
	rank := slices.IndexFunc(candidates, func(node cluster.NodeID) bool { return node != collectors[0] && w.getConcurrency(node) > 0 })
	if rank < 0 {
		return
	}
	request := &collectRequest{taskRequest: w.newTaskRequest(), RowShards: []uint32{run.id.Index}, OmittedSources: w.omittedSources, Relay: collectors[0]}
	// The relay fails once it has built the run. The loss of either node causes a further call.
	if result, err := runOnNode(ctx, w.round, candidates[rank], collectMethod, request); err == nil && len(result.SourceFailures) == 0 {
		w.driver.countEvent("slices_relayed")
		w.mutex.Lock()
		defer w.mutex.Unlock()
		run.collectors = append(run.collectors, candidates[rank])
	}
}

// substituteCollectors adds a collector to each shard whose run no listed node can supply or build.
func (w *runWriter) substituteCollectors(ctx context.Context) error {
	shardsByNode := map[cluster.NodeID][]layout.ShardID{}
	for _, run := range w.runs {
		if collectors := w.listCollectors(run); len(collectors) > 0 && w.findSender(run) == 0 && len(w.listBuilders(run)) == 0 {
			shardsByNode[collectors[0]] = append(shardsByNode[collectors[0]], run.id)
		}
	}
	for collector, shards := range shardsByNode {
		substitution := catalog.Substitution{Round: w.registration.Round, Shards: shards, AvoidedNodes: map[cluster.NodeID]bool{}}
		for _, node := range w.driver.Registry.Map().Nodes {
			substitution.AvoidedNodes[node.ID] = node.ID != collector
		}
		w.driver.countEvent("substitution")
		if _, err := w.driver.Registry.AddSubstitutes(ctx, substitution); err != nil {
			return err
		}
	}
	return nil
}
