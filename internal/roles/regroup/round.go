package regroup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/catalog"
)

// executionTimeout bounds the time for which an attempt that makes progress holds erasures back.
const executionTimeout = time.Minute

var errInconsistent = errors.New("the counts of the senders and the receivers differ")

// callConcurrently returns the result of call for each index below count, or the first error.
func callConcurrently[Result any](ctx context.Context, count int, call func(ctx context.Context, index int) (Result, error)) ([]Result, error) {
	results := make([]Result, count)
	group, ctx := errgroup.WithContext(ctx)
	for index := range count {
		group.Go(func() (err error) {
			results[index], err = call(ctx, index)
			return err
		})
	}
	return results, group.Wait()
}

// describePartitions sets the frontier of input and the descriptions of the nodes that respond. Another node becomes a first
// suspect if it was silent before or an attempt has failed. In a large cluster, the controller takes 16 s to declare a node down.
func (t *term) describePartitions(ctx context.Context, current *layout.Layout, input *planInput) {
	requests := map[cluster.NodeID][]replicaRequest{}
	if open := current.FindOpenWindow(); open != nil {
		for _, placement := range open.AllShards() {
			for _, holder := range placement.Holders {
				requests[holder] = nil
			}
		}
	}
	for index, placement := range t.Registry.Map().Partitions {
		input.frontier = append(input.frontier, current.GetFrontier(placement.ID))
		for _, replica := range placement.Storage {
			node := t.Registry.Map().FindNode(replica.Node)
			if replica.State == cluster.ReplicaActive && node != nil && !node.Quarantined && !t.releases.isRequested(placement.ID, replica.Node) {
				requests[replica.Node] = append(requests[replica.Node], replicaRequest{placement.ID, input.frontier[index], input.getTarget(index)})
			}
		}
	}
	ctx, cancel := context.WithTimeout(transport.WithFailover(ctx), prepareTimeout)
	defer cancel()
	var mutex sync.Mutex
	var group sync.WaitGroup
	input.descriptions = map[cluster.NodeID]*description{}
	for node, replicas := range requests {
		group.Go(func() {
			if described, err := callNode(ctx, t.Transport, node, describeMethod, &describeRequest{replicas, input.limitDivisor}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				input.descriptions[node] = described
			}
		})
	}
	group.Wait()
	silentNodes := slices.DeleteFunc(slices.Sorted(maps.Keys(requests)), func(node cluster.NodeID) bool { return input.descriptions[node] != nil })
	for _, node := range silentNodes {
		if slices.Contains(t.silentNodes, node) || t.suspects[node].failureCount > 0 || t.hasFailed {
			input.suspects = slices.Insert(input.suspects, 0, node)
		}
	}
	t.silentNodes = silentNodes
}

// setLookaheads completes the ranges of next. Their rows were logged before the flush that
// returned flushed, so that covers whatever was acknowledged before one of them was sent.
func (d *Driver) setLookaheads(ctx context.Context, next *plan, flushed []uint64) error {
	ctx, cancel := context.WithTimeout(ctx, lookaheadTimeout+prepareTimeout)
	defer cancel()
	newestOrder := slices.Max(next.orders)
	_, err := callConcurrently(ctx, len(next.ranges), func(ctx context.Context, partition int) (*uint64, error) {
		input := &next.ranges[partition]
		request := &lookaheadRequest{replicaRequest{input.Partition, input.Offsets.After, max(flushed[partition], input.Offsets.Through)}, newestOrder, d.Delay}
		lookahead, err := lookaheadMethod.Call(ctx, d.Transport, transport.To(next.sources[partition]), request)
		if err == nil {
			input.Lookahead = max(*lookahead, input.Offsets.Through)
		} else if !status.Is(err, status.OutOfRange) {
			err = attributeError(next.sources[partition], err)
		}
		return lookahead, err
	})
	// The rest of one partition may hold the ninth value of any trace.
	next.omitsOwners = slices.ContainsFunc(next.ranges, func(input sourceRange) bool { return input.Lookahead < flushed[input.Partition] })
	if next.omitsOwners {
		for partition, input := range next.ranges {
			next.ranges[partition].Lookahead = input.Offsets.Through
		}
	}
	return err
}

// round is the state of the driver for one registered round.
type round struct {
	*plan
	// template lacks Ranges. nodes lists the sources, the builders and the joins.
	template   prepareRequest
	nodes      []cluster.NodeID
	registered *layout.Layout
	// regroupedThrough replaces that of the term after the commit.
	regroupedThrough []time.Duration
	startedAt        time.Time
	// isPrepared is closed once each of nodes has its attempt, and isPromoted once the round is layout.Layout.Attempt.
	isPrepared, isPromoted chan struct{}
	// These fields are set before isDone is closed. err is nil if the round has committed.
	results  []*result
	duration time.Duration
	err      error
	isDone   chan struct{}
}

// completePlan sets the lookaheads of next, and returns the flush that follows its rows. A flush outlives stepCtx, but not ctx.
func (t *term) completePlan(ctx, stepCtx context.Context, next *plan) (*flush, error) {
	flushed, err := t.waitForFlush(ctx, stepCtx, next)
	if err != nil {
		return nil, err
	}
	return flushed, t.setLookaheads(stepCtx, next, flushed.offsets)
}

// startRound starts one attempt at next, which was planned from current.
func (t *term) startRound(ctx context.Context, current *layout.Layout, next *plan) (*round, error) {
	flushed, err := t.completePlan(ctx, ctx, next)
	if err != nil {
		return nil, err
	}
	// The rows of a window expire with the newest.
	if open := current.FindOpenWindow(); open != nil && !open.IsEmpty() && next.newestArrival-open.OldestArrival > t.Window {
		if _, err := t.Registry.CloseWindow(ctx); err != nil {
			return nil, err
		}
	}
	r, err := t.registerRound(ctx, next, flushed, catalog.Registration{After: current.Committed})
	if err != nil {
		return nil, err
	}
	if open := r.registered.FindOpenWindow(); open.ID > current.LastWindow {
		t.placedAt = time.Now()
	}
	close(r.isPromoted)
	t.workers.Go(func() { t.runRound(ctx, r) })
	return r, nil
}

// registerRound completes registration from next, and divides the work among the nodes.
func (t *term) registerRound(ctx context.Context, next *plan, flushed *flush, registration catalog.Registration) (*round, error) {
	registration.RowCount, registration.SizeBytes, registration.SuspectNodes = next.rowCount, next.sizeBytes, next.suspects
	registration.IsBehind = t.isBehind(next)
	registered, err := t.Registry.RegisterRound(ctx, registration)
	if err != nil {
		return nil, err
	}
	r := &round{plan: next, registered: registered, startedAt: time.Now(), isPrepared: make(chan struct{}), isPromoted: make(chan struct{}), isDone: make(chan struct{})}
	r.template = prepareRequest{
		Round: registered.Attempt, Version: registered.Version, Sources: slices.Sorted(maps.Keys(next.groupRanges())), IsSmallest: next.limitDivisor == maxLimitDivisor,
		OldestArrival: next.oldestArrival, NewestArrival: next.newestArrival, IsBehind: t.isBehind(next), OmitsOwners: next.omitsOwners,
	}
	regroupedThrough := t.regroupedThrough
	if registration.IsSuccessor {
		r.template.Round, r.template.Predecessor, regroupedThrough = registered.Successor, registration.After, t.running.regroupedThrough
	}
	// No window from MinLinkArrival on can lose its links during the round, so discovery finds whatever the join copies.
	r.template.MinLinkArrival = t.computeMinLinkArrival(regroupedThrough)
	r.regroupedThrough = next.advanceUptimes(regroupedThrough, flushed.offsets, flushed.startedAt)

	window := registered.FindOpenWindow()
	builders := t.speeds.selectBuilders(window)
	for index, placement := range window.Shards[layout.RowShard] {
		r.template.BuilderRanks = append(r.template.BuilderRanks, uint8(slices.Index(placement.Holders, builders[index])))
	}
	r.nodes = slices.Concat(r.template.Sources, builders)
	for _, placement := range window.Shards[layout.LinkShard] {
		r.nodes = append(r.nodes, placement.Holders[0])
	}
	slices.Sort(r.nodes)
	r.nodes = slices.Compact(r.nodes)
	return r, nil
}

// listEndOffsets returns the frontier after p.
func (p *plan) listEndOffsets() (offsets []uint64) {
	for _, input := range p.ranges {
		offsets = append(offsets, input.Offsets.Through)
	}
	return offsets
}

// groupRanges returns the input of each source.
func (p *plan) groupRanges() map[cluster.NodeID][]sourceRange {
	ranges := map[cluster.NodeID][]sourceRange{}
	for partition, input := range p.ranges {
		if input.Lookahead > input.Offsets.After {
			ranges[p.sources[partition]] = append(ranges[p.sources[partition]], input)
		}
	}
	return ranges
}

// runRound executes and commits r. It uses no state of the term.
func (d *Driver) runRound(ctx context.Context, r *round) {
	defer close(r.isDone)
	if r.results, r.err = d.executeRound(ctx, r); r.err != nil {
		r.err = fmt.Errorf("round %d: %w", r.template.Round, cmp.Or(context.Cause(ctx), r.err))
		return
	}
	var commit *catalog.Commit
	if commit, r.err = r.buildCommit(); r.err != nil {
		d.logger.Error("a round of regrouping is inconsistent and is repeated", "error", r.err)
		return
	}
	if _, r.err = d.Registry.CommitRound(ctx, commit); r.err != nil {
		return
	}
	r.duration = time.Since(r.startedAt)
	d.noteCommit(r.sizeBytes)
	d.metrics.observeCommit(r, commit.RowCount)
}

// finishRound waits for r, and returns its error.
func (t *term) finishRound(r *round) error {
	if <-r.isDone; r.err != nil {
		return r.err
	}
	t.hasFailed = false
	t.clearSuspects(r.registered.FindOpenWindow())
	t.speeds.addRound(r.nodes, r.results)
	t.noteRegrouped(r.regroupedThrough)
	t.adjustLimit(r)
	return nil
}

// executeRound returns the results of r.nodes.
func (d *Driver) executeRound(ctx context.Context, r *round) ([]*result, error) {
	prepareCtx, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	ranges := r.groupRanges()
	heldStamps, err := callConcurrently(prepareCtx, len(r.nodes), func(ctx context.Context, index int) (*watermark.Stamp, error) {
		request := r.template
		request.Ranges = ranges[r.nodes[index]]
		return callNode(ctx, d.Transport, r.nodes[index], prepareMethod, &request)
	})
	if err != nil {
		return nil, err
	}
	close(r.isPrepared)
	request := &executeRequest{Round: r.template.Round, Stamp: r.registered.AttemptFloor}
	for _, held := range heldStamps {
		request.Stamp = request.Stamp.Max(*held)
	}
	ctx, cancel = context.WithTimeout(ctx, executionTimeout)
	defer cancel()
	results, err := callConcurrently(ctx, len(r.nodes), func(ctx context.Context, index int) (*result, error) {
		outcome, err := callNode(ctx, d.Transport, r.nodes[index], executeMethod, request)
		if err == nil && outcome.Failure != nil {
			err = outcome.Failure
		}
		return outcome, err
	})
	if err != nil && ctx.Err() != nil {
		return nil, &failure{Message: fmt.Sprintf("no result within %v", executionTimeout), IsTooLarge: true}
	}
	return results, err
}

// buildCommit checks that everything that the sources have sent has arrived exactly once.
func (r *round) buildCommit() (*catalog.Commit, error) {
	commit := &catalog.Commit{Round: r.template.Round, OldestArrival: r.oldestArrival, NewestArrival: r.newestArrival, Stamp: watermark.Unbounded}
	commit.Frontier = r.listEndOffsets()
	for kind, shards := range r.registered.FindOpenWindow().Shards {
		commit.Runs[kind] = make([]catalog.Run, len(shards))
	}
	var sent, received counts
	for _, outcome := range r.results {
		sent.add(outcome.Sent)
		received.add(outcome.Received)
		for _, run := range outcome.Runs {
			commit.Runs[run.Shard.Kind][run.Shard.Index], commit.Stamp = run.Run, commit.Stamp.Min(run.Stamp)
		}
	}
	if commit.RowCount = received.RowCount; received != sent {
		return nil, fmt.Errorf("%w: round %d has received %+v, expected %+v", errInconsistent, commit.Round, received, sent)
	}
	return commit, nil
}
