package regroup

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
)

// collectInputs makes the sources of the round final. In a protected round, the planned builders first copy their slices.
// It adds to extraCollects the calls that continue until ctx ends.
func (w *runWriter) collectInputs(ctx context.Context, extraCollects *sync.WaitGroup) error {
	if w.isProtected {
		c := &collection{runWriter: w, reporters: map[cluster.NodeID]map[cluster.NodeID]bool{}}
		if err := c.collectSlices(ctx); err != nil {
			return err
		}
		// One report may come from a builder that is cut off.
		c.probeReportedSources(ctx)
		w.omitSources(func(node cluster.NodeID) bool { return w.hasFailed(node) || len(c.reporters[node]) > 1 })
		c.startExtraCollects(ctx, extraCollects)
	}
	return ctx.Err()
}

// dropOmittedRanges limits the plan to the sources that are not omitted.
func (w *runWriter) dropOmittedRanges() error {
	if !w.truncateRanges() {
		return &failure{Suspect: w.omittedSources[0], Message: errNoSource.Error()}
	}
	return nil
}

// probeReportedSources records the failure of each source that only the last builder has found to be lost.
func (c *collection) probeReportedSources(ctx context.Context) {
	sources := slices.DeleteFunc(slices.Sorted(maps.Keys(c.reporters)), func(node cluster.NodeID) bool { return len(c.reporters[node]) > 1 || c.hasFailed(node) })
	platform.RunConcurrently(len(sources), len(sources), func(index int) {
		c.callCollect(ctx, sources[index], &collectRequest{taskRequest: c.newTaskRequest()})
	})
}

func (w *runWriter) omitSources(isLost func(cluster.NodeID) bool) {
	for _, node := range w.listSources() {
		if !slices.Contains(w.omittedSources, node) && (w.splits[node] == nil || isLost(node)) {
			delete(w.splits, node)
			w.omittedSources = append(w.omittedSources, node)
			w.driver.countEvent("source_omitted")
		}
	}
}

// hasInputs reports whether node has, or can read, the slice of run from each source in the commit.
func (w *runWriter) hasInputs(run *pendingRun, node cluster.NodeID) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if run.id.Kind == layout.LinkShard || slices.Contains(run.collectors, node) {
		return true
	}
	for lost := range w.lostNodes {
		if w.splits[lost] != nil && (lost != run.extraSource || node != run.extraCollector) {
			return false
		}
	}
	return true
}

// collection has the slices of a round copied to their builders.
type collection struct {
	*runWriter
	// builders has the candidates for each row shard, the planned one first.
	builders [][]cluster.NodeID
	// reporters has for each source the nodes that have failed to read from it. round.mutex guards it.
	reporters map[cluster.NodeID]map[cluster.NodeID]bool
}

// collectRequests is keyed by the callee.
type collectRequests map[cluster.NodeID]*collectRequest

// getRequest returns requests[node], which it adds if that is nil.
func (c *collection) getRequest(requests collectRequests, node cluster.NodeID) *collectRequest {
	if requests[node] == nil {
		requests[node] = &collectRequest{
			taskRequest: c.newTaskRequest(), Version: c.driver.Registry.Layout().Version, OmittedSources: c.omittedSources, ExtraRowShards: map[cluster.NodeID][]uint32{},
		}
	}
	return requests[node]
}

// collectSlices returns once a builder of each shard has its slices, or knows which sources it lacks.
func (c *collection) collectSlices(ctx context.Context) (err error) {
	if _, c.builders, err = c.planBuilds(layout.RowShard); err != nil {
		return err
	}
	requests := collectRequests{}
	for index, builders := range c.builders {
		c.runs[index].plannedBuilder = builders[0]
		request := c.getRequest(requests, builders[0])
		request.RowShards = append(request.RowShards, uint32(index))
		if len(builders) > 1 && c.isFullyProtected {
			request = c.getRequest(requests, builders[1])
			request.RowShards = append(request.RowShards, uint32(index))
		}
	}
	if !c.isFullyProtected {
		c.requestExtraSlices(requests)
	}
	nodes := slices.Collect(maps.Keys(requests))
	sizes := make([]float64, len(nodes))
	for index, node := range nodes {
		sizes[index] = float64(len(requests[node].RowShards))
	}
	var helpers sync.WaitGroup
	defer helpers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	contexts, cancels := deriveContexts(ctx, len(nodes))
	callWithDeadlines(sizes, c.minLateDuration, func(index int) {
		defer cancels[index]()
		c.callCollect(contexts[index], nodes[index], requests[nodes[index]])
	}, func(index int) {
		// The cause may be a silent source, which no other builder could read either.
		helpers.Go(func() {
			if c.collectElsewhere(contexts[index], nodes[index], requests[nodes[index]].RowShards) {
				cancels[index]()
			}
		})
	})
	return nil
}

// requestExtraSlices adds to requests a second copy of each slice that its planned builder has split itself, and that has none.
func (c *collection) requestExtraSlices(requests collectRequests) {
	for index, builders := range c.builders {
		run := c.runs[index]
		rank := slices.IndexFunc(builders, func(node cluster.NodeID) bool { return node != run.plannedBuilder && c.canWork(node) })
		if rank >= 0 && run.extraSource != run.plannedBuilder && !slices.Contains(run.collectors, builders[rank]) {
			extra := c.getRequest(requests, builders[rank]).ExtraRowShards
			extra[run.plannedBuilder] = append(extra[run.plannedBuilder], uint32(index))
		}
	}
}

// startExtraCollects has the late builders collect the extra slices that they have left, and those of their replacements.
// No build waits for that.
func (c *collection) startExtraCollects(ctx context.Context, calls *sync.WaitGroup) {
	requests := collectRequests{}
	c.requestExtraSlices(requests)
	for node, request := range requests {
		calls.Go(func() { c.callCollect(ctx, node, request) })
	}
}

// collectElsewhere has another builder of each of rowShards collect it in place of late. It reports whether all have.
func (c *collection) collectElsewhere(ctx context.Context, late cluster.NodeID, rowShards []uint32) bool {
	requests := collectRequests{}
	for _, rowShard := range rowShards {
		rank := slices.IndexFunc(c.builders[rowShard], func(node cluster.NodeID) bool { return node != late && c.canWork(node) })
		if rank < 0 {
			return false
		}
		request := c.getRequest(requests, c.builders[rowShard][rank])
		request.RowShards = append(request.RowShards, rowShard)
	}
	nodes := slices.Collect(maps.Keys(requests))
	var hasFailed atomic.Bool
	platform.RunConcurrently(len(nodes), len(nodes), func(index int) {
		if !c.callCollect(ctx, nodes[index], requests[nodes[index]]) {
			hasFailed.Store(true)
			return
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for _, rowShard := range requests[nodes[index]].RowShards {
			c.runs[rowShard].plannedBuilder = nodes[index]
		}
	})
	return !hasFailed.Load()
}

// callCollect reports whether node has finished request.
func (c *collection) callCollect(ctx context.Context, node cluster.NodeID, request *collectRequest) bool {
	result, err := runOnNode(ctx, c.round, node, collectMethod, request)
	if err != nil {
		_ = c.recordFailure(ctx, node, err)
		return false
	}
	c.mutex.Lock()
	for _, rowShard := range request.RowShards {
		c.runs[rowShard].collectors = append(c.runs[rowShard].collectors, node)
	}
	for source, rowShards := range request.ExtraRowShards {
		for _, rowShard := range rowShards {
			c.runs[rowShard].extraSource, c.runs[rowShard].extraCollector = source, node
		}
	}
	c.mutex.Unlock()
	platform.RunConcurrently(len(result.SourceFailures), len(result.SourceFailures), func(index int) {
		cause := result.SourceFailures[index]
		c.observeReport(ctx, node, cause)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.reporters[cause.Suspect] == nil {
			c.reporters[cause.Suspect] = map[cluster.NodeID]bool{}
		}
		c.reporters[cause.Suspect][node] = true
	})
	return true
}
