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

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/catalog"
)

const (
	// An exchange that loses a source before its joins have ended is repeated at once, up to maxExchangeCount times in all.
	maxExchangeCount = 2
	// From minLargeNodeCount nodes on, one is often slow or lost. Fewer nodes save the copies that protect
	// a round, unless one has failed within protectionPeriod, and overlap their rounds only when those are behind.
	minLargeNodeCount = 8
	protectionPeriod  = 10 * time.Minute
)

func (r *round) isLarge() bool {
	return len(r.input.descriptions) >= cmp.Or(r.driver.MinLargeNodeCount, minLargeNodeCount)
}

// runExchange plans the round after previous, which may be nil, and runs its exchange if it has parts. It notes its failures.
func (t *term) runExchange(ctx context.Context, previous *round) (r *round, err error) {
	for count := 1; ; count++ {
		if r, err = t.planNextRound(ctx, previous); err == nil && r.partCount > 0 {
			if err = t.exchangeRows(ctx, r, previous); err != nil {
				r.cancel()
				t.addSuspects(r)
			}
		}
		if err == nil {
			return r, nil
		} else if ctx.Err() != nil {
			return nil, err
		}
		if cause, isAttributed := errors.AsType[*failure](err); !isAttributed || cause.endsRound() || count == maxExchangeCount {
			t.noteFailure(err)
			return nil, err
		}
		// One loss says nothing about the size of the round.
		t.countEvent("exchange_repeated")
		t.logger.Debug("the exchange of a round has failed and is repeated", "error", err)
	}
}

func (t *term) planNextRound(ctx context.Context, previous *round) (r *round, err error) {
	r = &round{
		driver: t.Driver, compaction: t.getCompaction(), current: t.Registry.Layout(), startedAt: time.Now(), phaseStartedAt: time.Now(), notedUptime: t.notedUptime,
		isFinished: make(chan struct{}), failedNodes: map[cluster.NodeID]bool{}, suspectedNodes: map[cluster.NodeID]bool{},
	}
	r.input = &planInput{
		limitDivisor: t.limitDivisor, suspects: t.listSuspects(), excesses: t.speeds.listExcesses(),
		dueOrder: t.Clock.GetUptime() - t.Delay.Get(), maxSpan: t.Window.Get(), failedNodes: slices.Sorted(maps.Keys(t.suspects)),
	}
	if r.compaction != nil {
		r.input.targets = r.compaction.targets
	}
	r.registration.After = r.current.Committed
	for _, partition := range t.Registry.Map().Partitions {
		r.input.frontier = append(r.input.frontier, r.current.GetFrontier(partition.ID))
	}
	if previous != nil {
		r.registration.After = previous.registration.Round
		for partition, input := range previous.ranges {
			r.input.frontier[partition] = input.Offsets.Through
		}
	}
	t.describeNodes(ctx, r.input)
	for node, described := range r.input.descriptions {
		if described.IsStarting {
			r.input.excesses[node] = max(r.input.excesses[node], startingExcess)
		}
	}
	r.isProtected = r.isLarge() || t.countFailedNodes(protectionPeriod) > 0
	r.plan, err = planRound(r.input)
	return r, err
}

// describeNodes sets the descriptions of the nodes that respond. It prepends to input.suspects those of input.failedNodes that do not.
func (d *Driver) describeNodes(ctx context.Context, input *planInput) {
	clusterMap, requests := d.Registry.Map(), map[cluster.NodeID]*describeRequest{}
	addNode := func(id cluster.NodeID) {
		if requests[id] == nil {
			requests[id] = &describeRequest{LimitDivisor: input.limitDivisor}
		}
	}
	for _, node := range clusterMap.Nodes {
		if node.HasRole(cluster.RoleStorage) && !node.Quarantined && !node.Decommissioned && !d.IsDown(node.ID) {
			addNode(node.ID)
		}
	}
	for index, placement := range clusterMap.Partitions[:len(input.frontier)] {
		for _, replica := range placement.Storage {
			if node := clusterMap.FindNode(replica.Node); replica.State == cluster.ReplicaActive && node != nil && !node.Quarantined {
				addNode(node.ID)
				requests[node.ID].Replicas = append(requests[node.ID].Replicas, replicaRequest{placement.ID, input.frontier[index], input.getTarget(index)})
			}
		}
	}
	ctx, cancel := context.WithTimeout(transport.WithFailover(ctx), prepareTimeout)
	defer cancel()
	var mutex sync.Mutex
	var group sync.WaitGroup
	input.descriptions = map[cluster.NodeID]*description{}
	for node, request := range requests {
		group.Go(func() {
			if described, err := callNode(ctx, d.Transport, node, describeMethod, request); err == nil {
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

// exchangeRows leaves the slices and the link rows of r in the memory of its nodes, until r.cancel is called.
func (t *term) exchangeRows(ctx context.Context, r, previous *round) (err error) {
	var attemptCtx context.Context
	attemptCtx, r.cancel = context.WithCancel(t.ctx)
	if r.flushed, err = t.waitForFlush(ctx, r.plan); err != nil {
		return err
	}
	if err := t.setLookaheads(ctx, r.plan, r.flushed.offsets); err != nil {
		// Storage may never reach the offsets of a log that is lost.
		if cause, isAttributed := errors.AsType[*failure](err); isAttributed && ctx.Err() == nil {
			t.flushes, r.suspectedNodes[cause.Suspect] = nil, true
		}
		return err
	}
	if r.minLateDuration = minIdleLateDuration; r.hasBacklog {
		r.minLateDuration = minLateDuration
	}
	isOutdated, _ := t.checkOutdatedRows(r.current, r.plan, r.flushed)
	r.omitsOwners = r.omitsOwners || isOutdated
	r.registration.RowCount, r.registration.SizeBytes = r.rowCount, r.sizeBytes
	r.registration.SuspectNodes, r.registration.Excesses = r.input.suspects, r.input.excesses
	var reserved *layout.Layout
	if reserved, r.registration.Reservation, err = t.Registry.ReserveRound(ctx, r.registration); err != nil {
		return err
	}
	r.endPhase("plan")
	startedAt := time.Now()
	defer func() { r.exchangeDuration = time.Since(startedAt) }()
	return runWithTimeout(ctx, func(ctx context.Context) error {
		stamp, err := r.prepareNodes(ctx, reserved)
		if err != nil {
			return err
		}
		// Every join needs every source, so the loss of one makes the other scans useless.
		scanCtx, cancelScans := context.WithCancelCause(ctx)
		defer cancelScans(nil)
		for node := range r.input.descriptions {
			if !r.hasFailed(node) {
				t.executions.Go(func() {
					// The commit ends the call with an error that has no suspect.
					if _, err := callTask(attemptCtx, t.Transport, node, executeMethod, &executeRequest{r.newTaskRequest(), stamp}); !asFailure(node, err).endsRound() {
						if cause := r.noteFailure(attemptCtx, node, err); r.sourceRanges[node] != nil {
							cancelScans(cause)
						}
					}
				})
			}
		}
		scanned, err := r.scanSources(scanCtx)
		if err != nil {
			return cmp.Or(context.Cause(scanCtx), err)
		}
		r.endPhase("scan")
		if err := r.joinTraces(ctx, reserved, previous, scanned); err != nil {
			return err
		}
		r.endPhase("join")
		defer r.endPhase("split")
		return r.splitSources(ctx)
	})
}

func (r *round) newTaskRequest() taskRequest { return taskRequest{r.registration.Round} }

func (r *round) listSources() []cluster.NodeID { return slices.Sorted(maps.Keys(r.sourceRanges)) }

// prepareNodes returns a stamp that covers the one which each node holds. Only the sources must answer.
func (r *round) prepareNodes(ctx context.Context, reserved *layout.Layout) (stamp watermark.Stamp, err error) {
	r.sourceRanges = map[cluster.NodeID][]sourceRange{}
	for partition, input := range r.ranges {
		if input.Lookahead > input.Offsets.After {
			r.sourceRanges[r.sources[partition]] = append(r.sourceRanges[r.sources[partition]], input)
		}
	}
	// No window from MinLinkArrival on can lose its links during the round, so discovery finds whatever the join copies.
	template := prepareRequest{
		Round: r.registration.Round, After: r.registration.After, Version: reserved.Version, ShardCounts: r.registration.ShardCounts, Sources: r.listSources(),
		OldestArrival: r.oldestArrival, NewestArrival: r.newestArrival, MinLinkArrival: catalog.ComputeLinkExpiry(r.notedUptime, r.driver.LinkHorizon.Get()) + 1,
		IsSmallest: r.input.limitDivisor == maxLimitDivisor, IsBehind: r.driver.isBehind(r.plan), OmitsOwners: r.omitsOwners,
	}
	// A lost link row may have had the ninth value of any trace. Discovery counts those from the records.
	for _, window := range reserved.Windows {
		if !window.HasExpiredLinks && window.NewestArrival >= template.MinLinkArrival && reserved.HasLostLinks(window) {
			template.OmitsOwners = true
		}
	}
	nodes := slices.Collect(maps.Keys(r.input.descriptions))
	heldStamps, err := callConcurrently(ctx, len(nodes), func(ctx context.Context, index int) (watermark.Stamp, error) {
		request := template
		request.Ranges = r.sourceRanges[nodes[index]]
		callCtx, cancel := context.WithTimeout(ctx, prepareTimeout)
		defer cancel()
		held, err := callNode(callCtx, r.driver.Transport, nodes[index], prepareMethod, &request)
		if err == nil {
			return *held, nil
		}
		if _ = r.noteFailure(ctx, nodes[index], err); request.Ranges == nil {
			err = nil
		}
		return watermark.Stamp{}, err
	})
	for _, held := range heldStamps {
		stamp = stamp.Max(held)
	}
	return stamp, err
}

// scanSources needs every source, because the link rows of any partition may hold the ninth value of a trace.
func (r *round) scanSources(ctx context.Context) (total counts, err error) {
	sources := r.listSources()
	results, err := callConcurrently(ctx, len(sources), func(ctx context.Context, index int) (counts, error) {
		scanned, err := callTask(ctx, r.driver.Transport, sources[index], scanMethod, new(r.newTaskRequest()))
		if err != nil {
			return counts{}, r.noteFailure(ctx, sources[index], err)
		}
		return *scanned, nil
	})
	for _, scanned := range results {
		total.add(scanned)
	}
	return total, err
}

// listJoinCandidates returns two or more nodes for each link shard if it can, the planned one first. It prefers those with its history.
func (r *round) listJoinCandidates(reserved *layout.Layout) [][]cluster.NodeID {
	candidates := make([][]cluster.NodeID, r.registration.ShardCounts[layout.LinkShard])
	spareNodes := r.selectWorkers(slices.Sorted(maps.Keys(r.input.descriptions)))
	if slices.ContainsFunc(spareNodes, r.isReliable) {
		spareNodes = slices.DeleteFunc(spareNodes, func(node cluster.NodeID) bool { return !r.isReliable(node) })
	}
	for index := range candidates {
		if last := len(reserved.Windows) - 1; last >= 0 && len(reserved.Windows[last].Shards[layout.LinkShard]) == len(candidates) {
			candidates[index] = slices.DeleteFunc(slices.Clone(reserved.Windows[last].Shards[layout.LinkShard][index].Holders), func(node cluster.NodeID) bool { return !r.isReliable(node) })
		}
		for step := 0; len(candidates[index]) < 2 && step < len(spareNodes); step++ {
			if node := spareNodes[(index+step)%len(spareNodes)]; !slices.Contains(candidates[index], node) {
				candidates[index] = append(candidates[index], node)
			}
		}
	}
	return candidates
}

// joinTraces sets the first of each element of r.linkNodes.
func (r *round) joinTraces(ctx context.Context, reserved *layout.Layout, previous *round, scanned counts) error {
	candidates := r.listJoinCandidates(reserved)
	if len(candidates[0]) == 0 {
		return errNoWorker
	}
	layout.BalanceFirstNodes(candidates, r.input.excesses)
	previousNodes := make([][]cluster.NodeID, len(candidates))
	if previous != nil && len(previous.linkNodes) == len(candidates) {
		previousNodes = previous.linkNodes
	} else if previous != nil {
		<-previous.isFinished
	}
	r.linkNodes = make([][]cluster.NodeID, len(candidates))
	var received counts
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	errs, err := runTasks(ctx, r, candidates, func(ctx context.Context, index int, node cluster.NodeID) (*joinResult, error) {
		result, err := callTask(ctx, r.driver.Transport, node, joinMethod, &joinRequest{r.newTaskRequest(), uint32(index), previousNodes[index]})
		// Any other node would need the same peer.
		if err != nil && asFailure(node, err).Suspect != node && ctx.Err() == nil {
			cancel(r.noteFailure(ctx, node, err))
		}
		return result, err
	}, func(finished finishedTask[joinResult]) {
		received.add(finished.result.Received)
		r.linkNodes[finished.index], r.hasOmittedOwners = []cluster.NodeID{finished.node}, r.hasOmittedOwners || finished.result.HasOmittedOwners
	})
	err = cmp.Or(err, cmp.Or(errs...))
	if err == nil && received != scanned {
		err = fmt.Errorf("%w: the joins of round %d have received %+v, expected %+v", errInconsistent, r.registration.Round, received, scanned)
	}
	return err
}

// splitSources sets r.splits. A late source contributes what it has, and a failed one nothing.
func (r *round) splitSources(ctx context.Context) error {
	request := &splitRequest{taskRequest: r.newTaskRequest()}
	for _, nodes := range r.linkNodes {
		request.Joiners = append(request.Joiners, nodes[0])
	}
	var helpers sync.WaitGroup
	defer helpers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	copyCtx, cancelCopies := context.WithCancel(ctx)
	defer cancelCopies()
	var linkCopies sync.WaitGroup
	if r.isProtected {
		linkCopies.Go(func() { r.copyLinkRows(copyCtx) })
	}

	sources := r.listSources()
	sizes, results, errs := make([]float64, len(sources)), make([]*splitResult, len(sources)), make([]error, len(sources))
	for index, node := range sources {
		for _, input := range r.sourceRanges[node] {
			sizes[index] += float64(input.RowCount)
		}
	}
	r.callWithDeadlines(sizes, func(index int) {
		if results[index], errs[index] = callTask(ctx, r.driver.Transport, sources[index], splitMethod, request); errs[index] != nil && r.noteFailure(ctx, sources[index], errs[index]).endsRound() {
			cancel()
		}
	}, func(index int) {
		r.driver.countEvent("split_stopped")
		// If this call fails, so does the split.
		helpers.Go(func() {
			_, _ = callTask(ctx, r.driver.Transport, sources[index], stopSplitMethod, &request.taskRequest)
		})
	})
	copyTimer := time.AfterFunc(prepareTimeout, cancelCopies)
	defer copyTimer.Stop()
	linkCopies.Wait()
	r.splits = map[cluster.NodeID]*splitResult{}
	var err error
	for index, node := range sources {
		if errs[index] == nil {
			r.splits[node] = results[index]
		} else if err = errs[index]; asFailure(node, err).endsRound() {
			return err
		}
	}
	if ctx.Err() != nil || !r.truncateRanges() {
		return errors.Join(err, ctx.Err())
	}
	for index, nodes := range r.linkNodes {
		if len(nodes) == 1 && r.hasFailed(nodes[0]) {
			return &failure{Suspect: nodes[0], Message: fmt.Sprintf("it had the only copy of the rows of link shard %d", index)}
		}
	}
	return nil
}

// truncateRanges limits the plan to the rows of r.splits, and reports whether any offset is left.
func (r *round) truncateRanges() (hasOffsets bool) {
	for node, inputs := range r.sourceRanges {
		for index, input := range inputs {
			through := input.Offsets.After
			if split := r.splits[node]; split != nil {
				through = split.Through[index]
			}
			r.truncateRange(input.Partition, through)
			hasOffsets = hasOffsets || through > input.Offsets.After
		}
	}
	return hasOffsets
}

// copyLinkRows adds a second node to each element of r.linkNodes if it can.
func (r *round) copyLinkRows(ctx context.Context) {
	requests := map[cluster.NodeID]*collectRequest{}
	for index, candidates := range r.listJoinCandidates(r.driver.Registry.Layout()) {
		joiner := r.linkNodes[index][0]
		if rank := slices.IndexFunc(candidates, func(node cluster.NodeID) bool { return node != joiner }); rank >= 0 {
			request := r.getCollectRequest(requests, candidates[rank])
			request.LinkShards[joiner] = append(request.LinkShards[joiner], uint32(index))
		}
	}
	nodes := slices.Collect(maps.Keys(requests))
	platform.RunConcurrently(len(nodes), len(nodes), func(index int) {
		// The failure of a node also ends its call of executeMethod.
		result, err := callTask(ctx, r.driver.Transport, nodes[index], collectMethod, requests[nodes[index]])
		for joiner, linkShards := range requests[nodes[index]].LinkShards {
			for _, linkShard := range linkShards {
				if err == nil && !slices.Contains(result.FailedNodes, joiner) {
					r.linkNodes[linkShard] = append(r.linkNodes[linkShard], nodes[index])
				}
			}
		}
	})
}

// getCollectRequest returns requests[node], which it adds if that is nil.
func (r *round) getCollectRequest(requests map[cluster.NodeID]*collectRequest, node cluster.NodeID) *collectRequest {
	if requests[node] == nil {
		requests[node] = &collectRequest{taskRequest: r.newTaskRequest(), ExtraRowShards: map[cluster.NodeID][]uint32{}, LinkShards: map[cluster.NodeID][]uint32{}}
	}
	return requests[node]
}
