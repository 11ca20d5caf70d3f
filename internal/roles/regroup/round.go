package regroup

import (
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

// describePartitions sets the frontier of input, and the descriptions of the nodes that respond.
// It prepends to input.suspects those of input.failedNodes that do not respond.
func (d *Driver) describePartitions(ctx context.Context, current *layout.Layout, input *planInput) {
	requests := map[cluster.NodeID][]replicaRequest{}
	for index, placement := range d.Registry.Map().Partitions {
		input.frontier = append(input.frontier, current.GetFrontier(placement.ID))
		for _, replica := range placement.Storage {
			if node := d.Registry.Map().FindNode(replica.Node); replica.State == cluster.ReplicaActive && node != nil && !node.Quarantined {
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
			if described, err := callNode(ctx, d.Transport, node, describeMethod, &describeRequest{replicas, input.limitDivisor}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				input.descriptions[node] = described
			}
		})
	}
	group.Wait()
	// A node that restarts is so avoided only while it is away, and does not fail a second attempt.
	for _, node := range input.failedNodes {
		if requests[node] != nil && input.descriptions[node] == nil && !slices.Contains(input.suspects, node) {
			input.suspects = slices.Insert(input.suspects, 0, node)
		}
	}
}

// setLookaheads completes the ranges of next. Their rows were logged before the flush that
// returned flushed, so that covers whatever was acknowledged before one of them was sent.
func (d *Driver) setLookaheads(ctx context.Context, next *plan, flushed []uint64) error {
	ctx, cancel := context.WithTimeout(ctx, lookaheadTimeout+prepareTimeout)
	defer cancel()
	newestOrder := slices.Max(next.orders)
	_, err := callConcurrently(ctx, len(next.ranges), func(ctx context.Context, partition int) (*uint64, error) {
		input := &next.ranges[partition]
		request := &lookaheadRequest{replicaRequest{input.Partition, input.Offsets.After, max(flushed[partition], input.Offsets.Through)}, newestOrder, d.Delay.Get()}
		lookahead, err := callNode(ctx, d.Transport, next.sources[partition], lookaheadMethod, request)
		if err == nil {
			input.Lookahead = max(*lookahead, input.Offsets.Through)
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

// runRound makes one attempt at next, which was planned from current.
func (t *term) runRound(ctx context.Context, current *layout.Layout, next *plan, suspects []cluster.NodeID) error {
	flushed, err := t.waitForFlush(ctx, next)
	if err != nil {
		return err
	}
	if err := t.setLookaheads(ctx, next, flushed.offsets); err != nil {
		// Storage may never reach the offsets of a log that is lost.
		t.flushes = nil
		return err
	}
	isOutdated, reachedRules := t.checkOutdatedRows(current, next, flushed)
	next.omitsOwners = next.omitsOwners || isOutdated
	// The rows of a window expire with the newest.
	if open := current.FindOpenWindow(); open != nil && !open.IsEmpty() && next.newestArrival-open.OldestArrival > t.Window.Get() {
		if _, err := t.Registry.CloseWindow(ctx); err != nil {
			return err
		}
	}
	registration := catalog.Registration{After: current.Committed, RowCount: next.rowCount, SizeBytes: next.sizeBytes, SuspectNodes: suspects}
	registered, err := t.Registry.RegisterRound(ctx, registration)
	if err != nil {
		return err
	}
	startedAt := time.Now()
	results, err := t.executeRound(ctx, registered, next)
	if err != nil {
		return fmt.Errorf("round %d: %w", registered.Attempt, err)
	}
	commit, err := buildCommit(registered, next, results)
	if err != nil {
		t.logger.Error("a round of regrouping is inconsistent and is repeated", "error", err)
		return err
	}
	commit.Rules = reachedRules
	if _, err := t.Registry.CommitRound(ctx, commit); err != nil {
		return err
	}
	t.clearSuspects(registered.FindOpenWindow())
	t.noteCommit(next.sizeBytes)
	t.noteRegrouped(next, flushed.offsets, flushed.startedAt)
	t.adjustLimit(next, time.Since(startedAt), slices.ContainsFunc(results, func(outcome *result) bool { return outcome.IsNearLimit }))
	t.rounds.WithLabelValues("committed").Inc()
	t.rows.Add(float64(commit.RowCount))
	t.roundDuration.Observe(time.Since(startedAt).Seconds())
	return nil
}

// executeRound returns the results of the sources and the first holders.
func (t *term) executeRound(ctx context.Context, registered *layout.Layout, next *plan) ([]*result, error) {
	ranges := map[cluster.NodeID][]sourceRange{}
	for partition, input := range next.ranges {
		if input.Lookahead > input.Offsets.After {
			ranges[next.sources[partition]] = append(ranges[next.sources[partition]], input)
		}
	}
	// No window from MinLinkArrival on can lose its links during the round, so discovery finds whatever the join copies.
	template := prepareRequest{
		Round: registered.Attempt, Version: registered.Version, Sources: slices.Sorted(maps.Keys(ranges)), IsSmallest: t.limitDivisor == maxLimitDivisor,
		OldestArrival: next.oldestArrival, NewestArrival: next.newestArrival, MinLinkArrival: catalog.ComputeLinkExpiry(t.notedUptime, t.LinkHorizon.Get()) + 1,
	}
	template.IsBehind, template.OmitsOwners = t.isBehind(next), next.omitsOwners
	// A lost link row may have had the ninth value of any trace. Discovery counts those from the records.
	for _, window := range registered.Windows {
		if !window.HasExpiredLinks && window.NewestArrival >= template.MinLinkArrival && registered.HasLostLinks(window) {
			template.OmitsOwners = true
		}
	}
	template.Builders = t.speeds.selectBuilders(registered.FindOpenWindow())
	nodes := slices.Concat(template.Sources, template.Builders)
	for _, placement := range registered.FindOpenWindow().Shards[layout.LinkShard] {
		nodes = append(nodes, placement.Holders[0])
	}
	slices.Sort(nodes)
	nodes = slices.Compact(nodes)

	prepareCtx, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	heldStamps, err := callConcurrently(prepareCtx, len(nodes), func(ctx context.Context, index int) (*watermark.Stamp, error) {
		request := template
		request.Ranges = ranges[nodes[index]]
		return callNode(ctx, t.Transport, nodes[index], prepareMethod, &request)
	})
	if err != nil {
		return nil, err
	}
	request := &executeRequest{Round: registered.Attempt, Stamp: registered.AttemptFloor}
	for _, held := range heldStamps {
		request.Stamp = request.Stamp.Max(*held)
	}
	ctx, cancel = context.WithTimeout(ctx, executionTimeout)
	defer cancel()
	results, err := callConcurrently(ctx, len(nodes), func(ctx context.Context, index int) (*result, error) {
		outcome, err := callNode(ctx, t.Transport, nodes[index], executeMethod, request)
		if err == nil && outcome.Failure != nil {
			err = outcome.Failure
		}
		return outcome, err
	})
	if err != nil && ctx.Err() != nil {
		return nil, &failure{Message: fmt.Sprintf("no result within %v", executionTimeout), IsTooLarge: true}
	}
	if err == nil {
		t.speeds.addRound(nodes, results)
	}
	return results, err
}

// buildCommit checks that everything that the sources have sent has arrived exactly once.
func buildCommit(registered *layout.Layout, next *plan, results []*result) (*catalog.Commit, error) {
	commit := &catalog.Commit{Round: registered.Attempt, OldestArrival: next.oldestArrival, NewestArrival: next.newestArrival, Stamp: watermark.Unbounded}
	for _, input := range next.ranges {
		commit.Frontier = append(commit.Frontier, input.Offsets.Through)
	}
	for kind, shards := range registered.FindOpenWindow().Shards {
		commit.Runs[kind] = make([]catalog.Run, len(shards))
	}
	var sent, received counts
	for _, outcome := range results {
		commit.HasOmittedOwners = commit.HasOmittedOwners || outcome.HasOmittedOwners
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
