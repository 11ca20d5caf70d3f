package regroup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/catalog"
)

const (
	// From minLargeNodeCount nodes on, one is often slow or lost. Fewer nodes save the copies that protect
	// a round, unless one has failed within protectionPeriod, and overlap their rounds only when those are behind.
	minLargeNodeCount = 8
	protectionPeriod  = 10 * time.Minute
)

var errNoSource = status.Errorf(status.Unavailable, "no source with rows is left")

func (d *Driver) isLargeCluster(nodeCount int) bool {
	return nodeCount >= cmp.Or(d.MinLargeNodeCount, minLargeNodeCount)
}

func (r *round) isLarge() bool { return r.driver.isLargeCluster(r.input.nodeCount) }

// runExchange plans the round after previous, which may be nil, and runs its exchange if it has parts. It notes its failures.
func (t *term) runExchange(ctx context.Context, previous *round) (*round, error) {
	r, err := t.planNextRound(ctx, previous)
	if err == nil && t.inheritLimit(r.plan) {
		r, err = t.planNextRound(ctx, previous)
	}
	if err == nil {
		r.planFlush = t.startPlanFlush(r.plan)
	}
	if err == nil && r.partCount > 0 {
		if err = t.exchangeRows(ctx, r, previous); err != nil {
			r.cancel()
			t.addSuspects(r)
		}
		t.lateSources = r.lateSources
		t.recordStuckSources(r)
	}
	if err == nil {
		return r, nil
	} else if ctx.Err() == nil {
		t.recordFailure(err)
	}
	return nil, err
}

func (t *term) planNextRound(ctx context.Context, previous *round) (r *round, err error) {
	r = &round{
		driver: t.Driver, compaction: t.getCompaction(), current: t.Registry.Layout(), startedAt: time.Now(), phaseStartedAt: time.Now(), recordedUptime: t.recordedUptime,
		isFinished: make(chan struct{}), successorPrepared: make(chan struct{}, 1), nodeFailures: newNodeFailures(),
	}
	r.input = &planInput{
		limitDivisor: t.limitDivisor, suspects: t.listSuspects(), excesses: t.speeds.listExcesses(),
		dueOrder: t.Clock.GetUptime() - t.Delay.Get(), maxSpan: t.Window.Get(), failedNodes: t.listFailedNodes(), lateSources: t.lateSources,
		stuckSources: t.listStuckSources(),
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
	r.describedNodes = slices.Sorted(maps.Keys(r.input.descriptions))
	r.isProtected = r.isLarge() || t.countFailedNodes(protectionPeriod) > 0
	if r.plan, err = planRound(r.input); err != nil {
		return nil, err
	}
	r.keepsTargetDuration = r.isLarge() && r.lag <= t.Interval.Get()+maxShortRoundLag
	// Rounds at an even pace keep the nodes as busy as the load requires, and leave no remainder for a small one.
	if order, isFound := r.findNextFullOrder(r.input.computeMaxTotalWeight()); isFound && r.isLarge() && r.compaction == nil {
		r.successorDueAt = r.startedAt.Add(min(order-r.input.dueOrder, t.Interval.Get()))
	}
	return r, nil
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
	nodes := slices.Collect(maps.Keys(requests))
	input.nodeCount = len(nodes)
	contexts, cancels := deriveContexts(ctx, len(nodes))
	var mutex sync.Mutex
	input.descriptions = map[cluster.NodeID]*description{}
	isDescribed := make([]bool, len(input.frontier))
	callWithDeadlines(make([]float64, len(nodes)), minLateDuration, func(index int) {
		defer cancels[index]()
		if described, err := callNode(contexts[index], d.Transport, nodes[index], describeMethod, requests[nodes[index]]); err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			input.descriptions[nodes[index]] = described
			for _, replica := range described.Replicas {
				isDescribed[replica.Partition] = isDescribed[replica.Partition] || replica.IsCurrent && !replica.IsCorrupt
			}
		}
	}, func(index int) {
		mutex.Lock()
		defer mutex.Unlock()
		// A round of many nodes gains less from a late one than it loses by waiting.
		if d.isLargeCluster(len(nodes)) && !slices.ContainsFunc(requests[nodes[index]].Replicas, func(replica replicaRequest) bool { return !isDescribed[replica.Partition] }) {
			cancels[index]()
		}
	})
	// A node that restarts is so avoided only while it is away, and does not fail a second attempt.
	for _, node := range input.failedNodes {
		if requests[node] != nil && input.descriptions[node] == nil && !slices.Contains(input.suspects, node) {
			input.suspects = slices.Insert(input.suspects, 0, node)
		}
	}
}

// setLookaheads completes the ranges of next. Their rows were logged before the flush that
// returned flushed, so that covers whatever was acknowledged before one of them was sent.
func (r *round) setLookaheads(ctx context.Context, flushed []logpos.Offset) error {
	d, next := r.driver, r.plan
	ctx, cancel := context.WithTimeout(ctx, lookaheadTimeout+prepareTimeout)
	defer cancel()
	newestOrder := slices.Max(next.orders)
	_, err := callConcurrently(ctx, len(next.ranges), func(ctx context.Context, partition int) (*logpos.Offset, error) {
		input := &next.ranges[partition]
		request := &lookaheadRequest{replicaRequest{input.Partition, input.Offsets.After, max(flushed[partition], input.Offsets.Through)}, newestOrder, d.Delay.Get()}
		lookahead, err := callNode(ctx, d.Transport, next.sources[partition], lookaheadMethod, request)
		if err != nil && ctx.Err() == nil {
			_ = r.recordLoss(ctx, next.sources[partition], err)
			// The link scans of that source will read from these nodes.
			if others := r.listOtherReplicas(input.Partition); len(others) > 0 {
				lookahead, err = callNode(transport.WithFailover(ctx), d.Transport, others[0], lookaheadMethod, request)
			}
		}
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
	if r.flushed, err = t.waitForFlush(ctx, r); err != nil {
		return err
	}
	if err := r.setLookaheads(ctx, r.flushed.offsets); err != nil {
		// Storage may never reach the offsets of a log that is lost.
		if cause, isAttributed := errors.AsType[*failure](err); isAttributed && ctx.Err() == nil {
			t.flushHistory.discardFlushes()
			r.suspectedNodes[cause.Suspect] = true
		}
		return err
	}
	if r.hasPlannedBacklog, r.minLateDuration = r.hasBacklog, minIdleLateDuration; r.hasBacklog {
		r.minLateDuration = minLateDuration
	}
	isOutdated, _ := t.checkOutdatedRows(r.current, r.plan, r.flushed)
	r.omitsOwners = r.omitsOwners || isOutdated
	r.registration.RowCount, r.registration.SizeBytes, r.registration.LaterRowCount = r.rowCount, r.sizeBytes, r.countDescribedRows()-r.rowCount
	r.registration.SuspectNodes, r.registration.Excesses = r.input.suspects, r.input.excesses
	var reserved *layout.Layout
	if reserved, r.registration.Reservation, err = t.Registry.ReserveRound(ctx, r.registration); err != nil {
		return err
	}
	r.endPhase("plan")
	startedAt := time.Now()
	defer func() { r.exchangeDuration = time.Since(startedAt) }()
	return runWithTimeout(ctx, func(ctx context.Context) error {
		stamp, err := r.prepareNodes(ctx, reserved, previous != nil)
		if err != nil {
			return err
		}
		if previous != nil {
			previous.signalSuccessorPrepared()
		}
		for node := range r.input.descriptions {
			if !r.hasFailed(node) {
				t.executions.Go(func() {
					// The commit ends the call with an error that has no suspect.
					if _, err := callTask(attemptCtx, t.Transport, node, executeMethod, &executeRequest{r.newTaskRequest(), stamp}); !asFailure(node, err).endsRound() {
						_ = r.recordLoss(attemptCtx, node, err)
					}
				})
			}
		}
		t.executions.Go(func() { t.announceFailures(attemptCtx, r) })
		scans, err := r.scanSources(ctx)
		if err != nil {
			return err
		}
		r.endPhase("scan")
		if err := scans.joinTraces(ctx, reserved, previous); err != nil {
			return err
		}
		r.endPhase("join")
		if r.isProtected {
			t.executions.Go(func() { r.restoreJoinCopies(attemptCtx, reserved) })
		}
		defer r.endPhase("split")
		return r.splitSources(ctx, scans.inputs.ReplacedSources)
	})
}

func (r *round) newTaskRequest() taskRequest { return taskRequest{r.registration.Round} }

func (r *round) listSources() []cluster.NodeID { return slices.Sorted(maps.Keys(r.sourceRanges)) }

// prepareNodes returns a stamp that covers the one which each node holds. A node that does not answer is lost.
func (r *round) prepareNodes(ctx context.Context, reserved *layout.Layout, isOverlapping bool) (stamp watermark.Stamp, err error) {
	r.sourceRanges = map[cluster.NodeID][]sourceRange{}
	for partition, input := range r.ranges {
		if input.Lookahead > input.Offsets.After {
			r.sourceRanges[r.sources[partition]] = append(r.sourceRanges[r.sources[partition]], input)
		}
	}
	// No window from MinLinkArrival on can lose its links during the round, so discovery finds whatever the join copies.
	template := prepareRequest{
		Round: r.registration.Round, After: r.registration.After, Version: reserved.Version, ShardCounts: r.registration.ShardCounts, Sources: r.listSources(),
		OldestArrival: r.oldestArrival, NewestArrival: r.newestArrival, MinLinkArrival: catalog.ComputeLinkExpiry(r.recordedUptime, r.driver.LinkHorizon.Get()) + 1,
		IsSmallest: r.input.limitDivisor == maxLimitDivisor, IsBehind: r.driver.isBehind(r.plan), OmitsOwners: r.omitsOwners,
	}
	// A lost link row may have had the ninth value of any trace. Discovery counts those from the records.
	for _, window := range reserved.Windows {
		if !window.HasExpiredLinks && window.NewestArrival >= template.MinLinkArrival && reserved.HasLostLinks(window) {
			template.OmitsOwners = true
		}
	}
	nodes := r.describedNodes
	heldStamps, err := callConcurrently(ctx, len(nodes), func(ctx context.Context, index int) (watermark.Stamp, error) {
		if r.isLost(nodes[index]) {
			return watermark.Stamp{}, nil
		}
		request := template
		request.Ranges = r.sourceRanges[nodes[index]]
		callCtx, cancel := context.WithTimeout(ctx, prepareTimeout)
		defer cancel()
		// A node that receives the slices of the previous round can be silent for longer than a failover waits.
		if !isOverlapping {
			callCtx = transport.WithFailover(callCtx)
		}
		held, err := callNode(callCtx, r.driver.Transport, nodes[index], prepareMethod, &request)
		if err == nil {
			return *held, nil
		}
		// After so short a silence, it is worth asking the node for its copies.
		cause := asFailure(nodes[index], err)
		if cause.IsSilent = false; !r.recordLoss(ctx, nodes[index], cause).endsRound() {
			err = nil
		}
		return watermark.Stamp{}, err
	})
	for _, held := range heldStamps {
		stamp = stamp.Max(held)
	}
	return stamp, err
}

// countRows returns the planned rows of each of sources.
func (r *round) countRows(sources []cluster.NodeID) []float64 {
	rowCounts := make([]float64, len(sources))
	for index, node := range sources {
		for _, input := range r.sourceRanges[node] {
			rowCounts[index] += float64(input.RowCount)
		}
	}
	return rowCounts
}

// splitSources sets r.splits. A late source contributes what it has, and a failed or a replaced one nothing.
func (r *round) splitSources(ctx context.Context, replacedSources []cluster.NodeID) error {
	request := &splitRequest{taskRequest: r.newTaskRequest()}
	r.mutex.Lock()
	for _, finished := range r.joins {
		request.JoinNodes = append(request.JoinNodes, finished.nodes)
	}
	r.mutex.Unlock()
	var helpers sync.WaitGroup
	defer helpers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sources := slices.DeleteFunc(r.listSources(), func(node cluster.NodeID) bool { return slices.Contains(replacedSources, node) })
	results, errs := make([]*splitResult, len(sources)), make([]error, len(sources))
	callWithDeadlines(r.countRows(sources), r.minLateDuration, func(index int) {
		results[index], errs[index] = runOnNode(ctx, r, sources[index], splitMethod, request)
		if errs[index] != nil && r.recordFailure(ctx, sources[index], errs[index]).endsRound() {
			cancel()
		}
	}, func(index int) {
		r.driver.countEvent("split_stopped")
		// If this call fails, so does the split.
		helpers.Go(func() { _, _ = runOnNode(ctx, r, sources[index], stopSplitMethod, &request.taskRequest) })
	})
	r.splits = map[cluster.NodeID]*splitResult{}
	var err error
	for index, node := range sources {
		if errs[index] == nil {
			r.splits[node] = results[index]
		} else if err = errs[index]; asFailure(node, err).endsRound() {
			return err
		} else if blamed := asFailure(node, err).Suspect; blamed != node && ctx.Err() == nil {
			r.blamedBySource[node] = blamed
		}
	}
	if ctx.Err() != nil || !r.truncateRanges() {
		return errors.Join(cmp.Or(err, errNoSource), ctx.Err())
	}
	return r.checkJoins()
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
