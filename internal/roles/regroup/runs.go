package regroup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/catalog"
	"github.com/torvik/tombline/internal/stores/store"
)

const (
	// Each pass over the shards builds and copies the runs that a failure has left.
	maxPassCount = 4
	// A copy has stallTimeout and the time for its bytes at minCopyBytesPerSecond. If another node could
	// take it, it has only lateCopyFactor times the duration of the build, and at least minCopyTimeout.
	// That exceeds the time in which the receiver reports a silent sender.
	minCopyBytesPerSecond = 8 << 20
	lateCopyFactor        = 3
	minCopyTimeout        = 7 * time.Second
)

// runWriter has the runs of one round built and copied.
type runWriter struct {
	*round
	runs []*pendingRun
	// omittedSources are not in the commit.
	omittedSources []cluster.NodeID
	// With isFullyProtected, two nodes of each shard collect all its slices, so that the round survives the loss of several.
	isFullyProtected bool

	// substitutionLock serializes the calls of addSubstitutes.
	substitutionLock platform.Semaphore

	// round.mutex guards the remaining fields and the runs during a pass.
	// refusingNodes have failed to store a copy, and lostSenders to supply one.
	refusingNodes, lostSenders map[cluster.NodeID]bool
	// stuckBuilders do not count as builders when substitutes are chosen.
	stuckBuilders map[cluster.NodeID]bool
	lastError     error
	buildWork     map[cluster.NodeID]work
	isNearLimit   bool
}

// pendingRun is the run of one shard.
type pendingRun struct {
	catalog.Run
	id       layout.ShardID
	stamp    watermark.Stamp
	rowCount int64
	// plannedBuilder may be 0.
	plannedBuilder cluster.NodeID
	// collectors have copied all its slices, and extraCollector that of extraSource.
	collectors                  []cluster.NodeID
	extraCollector, extraSource cluster.NodeID
	buildDuration               time.Duration
}

func newRunWriter(r *round) *runWriter {
	return &runWriter{
		round: r, isFullyProtected: r.driver.areFailuresFrequent(), substitutionLock: platform.NewSemaphore(1),
		refusingNodes: map[cluster.NodeID]bool{}, lostSenders: map[cluster.NodeID]bool{}, stuckBuilders: map[cluster.NodeID]bool{}, buildWork: map[cluster.NodeID]work{},
	}
}

func (w *runWriter) registerRound(ctx context.Context) error {
	registry := w.driver.Registry
	// The rows of a window expire with the newest.
	if open := registry.Layout().FindOpenWindow(); open != nil && !open.IsEmpty() && w.newestArrival-open.OldestArrival > w.driver.Window.Get() {
		w.registration.OpensWindow = true
	}
	registered, err := registry.RegisterRound(ctx, w.registration)
	if err != nil {
		return err
	}
	for id := range registered.FindOpenWindow().AllShards() {
		w.runs = append(w.runs, &pendingRun{id: id, stamp: watermark.Unbounded})
	}
	minBuilderCount := 1
	if w.isFullyProtected {
		minBuilderCount = 2
	}
	return w.addSubstitutes(ctx, minBuilderCount)
}

// findShard returns the current placement of the shard of run, and the request for a node of it.
func (w *runWriter) findShard(run *pendingRun) (*layout.Shard, runRequest) {
	current := w.driver.Registry.Layout()
	return cmp.Or(current.FindShard(run.id), new(layout.Shard)), runRequest{run.id, current.Version}
}

// findSender returns a node that can supply run, or 0 if it must be built.
func (w *runWriter) findSender(run *pendingRun) cluster.NodeID {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, node := range run.Holders {
		if !w.lostSenders[node] && (w.lostNodes[node] == nil || !w.lostNodes[node].IsSilent) {
			return node
		}
	}
	return 0
}

func (w *runWriter) isRefusing(node cluster.NodeID) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// A node that has restarted can store a copy, but a silent one would only cost a further timeout.
	return w.refusingNodes[node] || w.lostNodes[node] != nil && w.lostNodes[node].IsSilent
}

// listHolders returns the nodes that have stored run so far.
func (w *runWriter) listHolders(run *pendingRun) []cluster.NodeID {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(run.Holders)
}

// listBuilders returns the nodes that can build run.
func (w *runWriter) listBuilders(run *pendingRun) []cluster.NodeID {
	shard, _ := w.findShard(run)
	return w.selectWorkers(slices.DeleteFunc(slices.Concat(shard.Holders, shard.Joining), func(node cluster.NodeID) bool {
		return w.isRefusing(node) || !w.hasInputs(run, node)
	}))
}

// listReceivers returns the nodes that should copy run: its holders, and as many of the joining nodes and the suspects as it needs.
func (w *runWriter) listReceivers(run *pendingRun) (receivers []cluster.NodeID) {
	shard, _ := w.findShard(run)
	isHolder := func(node cluster.NodeID) bool { return slices.Contains(shard.Holders, node) }
	hasRun := func(node cluster.NodeID) bool { return slices.Contains(run.Holders, node) }
	listed := slices.Concat(shard.Holders, shard.Joining)
	missingCount := w.registration.CopyCount - len(slices.DeleteFunc(slices.Clone(listed), func(node cluster.NodeID) bool { return !hasRun(node) }))
	hasHolder := slices.ContainsFunc(run.Holders, isHolder)
	getRank := func(node cluster.NodeID) int {
		switch {
		case w.isSuspect(node):
			return 3
		case isHolder(node):
			return 0
		case w.getConcurrency(node) > 0:
			return 1
		}
		return 2
	}
	slices.SortStableFunc(listed, func(first, second cluster.NodeID) int { return getRank(first) - getRank(second) })
	for _, node := range listed {
		if !hasRun(node) && !w.isRefusing(node) && (getRank(node) == 0 || len(receivers) < missingCount || isHolder(node) && !hasHolder) {
			receivers, hasHolder = append(receivers, node), hasHolder || isHolder(node)
		}
	}
	return receivers
}

// addSubstitutes asks for a further node for each shard that has too few for its copies, or fewer than minBuilderCount for its build.
func (w *runWriter) addSubstitutes(ctx context.Context, minBuilderCount int) error {
	w.substitutionLock.AcquireUninterruptibly()
	defer w.substitutionLock.Release()
	substitution := catalog.Substitution{Round: w.registration.Round, AvoidedNodes: map[cluster.NodeID]bool{}}
	for _, run := range w.runs {
		shard, _ := w.findShard(run)
		usable := slices.DeleteFunc(slices.Concat(shard.Holders, shard.Joining), func(node cluster.NodeID) bool {
			return !slices.Contains(w.listHolders(run), node) && (w.isRefusing(node) || w.isSuspect(node))
		})
		// Without a backlog, a slow build costs less than a further copy of the shard.
		builders := slices.DeleteFunc(slices.Clone(usable), func(node cluster.NodeID) bool {
			return w.getConcurrency(node) == 0 || w.hasBacklog && !w.isReliable(node) || w.isStuck(node)
		})
		if len(usable) < w.registration.CopyCount || w.findSender(run) == 0 && len(builders) < minBuilderCount {
			substitution.Shards = append(substitution.Shards, run.id)
		}
	}
	if len(substitution.Shards) == 0 {
		return nil
	}
	for _, node := range w.driver.Registry.Map().Nodes {
		substitution.AvoidedNodes[node.ID] = !w.isReliable(node.ID) || w.isRefusing(node.ID) || w.isStuck(node.ID)
	}
	w.driver.countEvent("substitution")
	_, err := w.driver.Registry.AddSubstitutes(ctx, substitution)
	return err
}

func (w *runWriter) isStuck(node cluster.NodeID) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.stuckBuilders[node]
}

// replaceStuckBuilder adds a substitute to each shard that only stuck can build, and returns the builders of each of runs.
// The build of stuck continues, because it may only be slow.
func (w *runWriter) replaceStuckBuilder(ctx context.Context, stuck cluster.NodeID, runs []*pendingRun) (builders [][]cluster.NodeID) {
	w.mutex.Lock()
	w.stuckBuilders[stuck] = true
	w.mutex.Unlock()
	// After an error, the round waits for stuck.
	_ = w.addSubstitutes(ctx, 1)
	for _, run := range runs {
		builders = append(builders, w.listBuilders(run))
	}
	return builders
}

// explainMissingBuilder returns the error of a round that has no node left to build run.
func (w *runWriter) explainMissingBuilder(run *pendingRun) error {
	for _, node := range w.listLostNodes() {
		if w.splits[node] != nil && run.id.Kind == layout.RowShard {
			return &failure{Suspect: node, Message: fmt.Sprintf("it is lost, and no builder of shard %v has its slice", run.id)}
		}
	}
	return cmp.Or(w.lastError, errNoWorker)
}

// planBuilds returns those of the runs of kind that must be built, and the argument of runTasks for them.
func (w *runWriter) planBuilds(kind layout.ShardKind) (runs []*pendingRun, candidates [][]cluster.NodeID, err error) {
	isPlanned := true
	for _, run := range w.runs {
		if run.id.Kind != kind || w.findSender(run) != 0 || len(run.Holders) > 0 && len(w.listReceivers(run)) == 0 {
			continue
		}
		builders, preferred := w.listBuilders(run), run.plannedBuilder
		if len(builders) == 0 {
			return nil, nil, w.explainMissingBuilder(run)
		}
		if kind == layout.LinkShard {
			preferred = w.locateJoin(int(run.id.Index)).Joiner
		}
		if rank := slices.Index(builders, preferred); rank > 0 {
			builders[0], builders[rank] = builders[rank], builders[0]
		}
		runs, candidates, isPlanned = append(runs, run), append(candidates, builders), isPlanned && preferred != 0 && kind == layout.RowShard
	}
	if !isPlanned {
		layout.BalanceFirstNodes(candidates, w.input.excesses)
	}
	return runs, candidates, nil
}

// writeRuns returns once every run is on as many nodes as can take it.
func (w *runWriter) writeRuns(ctx context.Context) error {
	var relays sync.WaitGroup
	defer relays.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if w.isFullyProtected {
		relays.Go(func() { w.restoreSliceCopies(ctx) })
	}
	for range maxPassCount {
		if err := w.substituteCollectors(ctx); err != nil {
			return err
		}
		if err := w.addSubstitutes(ctx, 1); err != nil {
			return err
		}
		if !slices.ContainsFunc(w.runs, func(run *pendingRun) bool { return len(run.Holders) == 0 || len(w.listReceivers(run)) > 0 }) {
			break
		}
		if err := w.runPass(ctx); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(w.runs, func(run *pendingRun) bool { return len(run.Holders) < catalog.MinCopyCount }) {
		return cmp.Or(w.lastError, errNoWorker)
	}
	return nil
}

// runPass builds the runs that no node can supply, and copies all. It fails only if a further pass cannot help.
func (w *runWriter) runPass(ctx context.Context) error {
	var runs [len(layout.ShardKinds)][]*pendingRun
	var candidates [len(layout.ShardKinds)][][]cluster.NodeID
	for _, kind := range layout.ShardKinds {
		var err error
		if runs[kind], candidates[kind], err = w.planBuilds(kind); err != nil {
			return err
		}
	}
	copiedRuns := slices.DeleteFunc(slices.Clone(w.runs), func(run *pendingRun) bool { return w.findSender(run) == 0 })
	var copies sync.WaitGroup
	defer copies.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, run := range copiedRuns {
		copies.Go(func() { w.copyRun(ctx, run, w.findSender(run)) })
	}
	builds, buildCtx := errgroup.WithContext(ctx)
	for _, kind := range layout.ShardKinds {
		builds.Go(func() error {
			return w.buildRuns(buildCtx, runs[kind], candidates[kind], func(run *pendingRun, builder cluster.NodeID) {
				copies.Go(func() { w.copyRun(ctx, run, builder) })
			})
		})
	}
	if err := builds.Wait(); err != nil {
		return err
	}
	copies.Wait()
	return ctx.Err()
}

// buildRuns calls recordBuilt for each of runs that one of its candidates has built.
func (w *runWriter) buildRuns(ctx context.Context, runs []*pendingRun, candidates [][]cluster.NodeID, recordBuilt func(*pendingRun, cluster.NodeID)) error {
	errs, err := runTasks(ctx, w.round, candidates, func(index int, node cluster.NodeID) bool { return w.hasInputs(runs[index], node) }, func(ctx context.Context, index int, node cluster.NodeID) (*buildResult, error) {
		request := &buildRequest{taskRequest: w.newTaskRequest(), OmittedSources: w.omittedSources}
		if _, request.runRequest = w.findShard(runs[index]); request.Shard.Kind == layout.LinkShard {
			request.Join = w.locateJoin(int(request.Shard.Index))
		}
		return runOnNode(ctx, w.round, node, buildMethod, request)
	}, func(finished finishedTask[buildResult]) {
		run, built := runs[finished.index], finished.result
		w.addHolder(run, finished.node, built.Run)
		w.mutex.Lock()
		run.rowCount, run.buildDuration, w.isNearLimit = built.RowCount, built.Duration, w.isNearLimit || built.IsNearLimit
		if run.id.Kind == layout.RowShard {
			w.buildWork[finished.node] = w.buildWork[finished.node].add(built.work)
			if late := finished.overtaken; late != nil {
				// Its progress is unknown, and taken as half.
				w.buildWork[late.node] = w.buildWork[late.node].add(work{built.RowCount / 2, time.Since(late.startedAt)})
			}
		}
		w.mutex.Unlock()
		recordBuilt(run, finished.node)
	}, func(ctx context.Context, stuck cluster.NodeID) [][]cluster.NodeID {
		return w.replaceStuckBuilder(ctx, stuck, runs)
	})
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.lastError = cmp.Or(cmp.Or(errs...), w.lastError)
	return err
}

func (w *runWriter) addHolder(run *pendingRun, node cluster.NodeID, stored store.SegmentInfo) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !slices.Contains(run.Holders, node) {
		run.Holders = append(run.Holders, node)
	}
	run.SizeBytes, run.stamp = stored.SizeBytes, run.stamp.Min(stored.Stamp)
}

// copyRun has the receivers of run copy it from sender, one after another. A receiver that fails is
// replaced at once, because the run is lost with its builder until it has a copy.
func (w *runWriter) copyRun(ctx context.Context, run *pendingRun, sender cluster.NodeID) {
	for count := 0; count < maxPassCount && ctx.Err() == nil; count++ {
		for _, node := range w.listReceivers(run) {
			if !w.copyRunTo(ctx, run, sender, node) {
				w.replaceSender(ctx, run)
				return
			}
		}
		// If this call fails, so does the one before the next pass.
		if len(run.Holders) >= w.registration.CopyCount || w.addSubstitutes(ctx, 0) != nil || len(w.listReceivers(run)) == 0 {
			return
		}
	}
}

// replaceSender builds run again if it must, and copies it. Only one node may be left with its slices, so it does not wait for the next pass.
func (w *runWriter) replaceSender(ctx context.Context, run *pendingRun) {
	if builders := w.listBuilders(run); w.findSender(run) == 0 && len(builders) > 0 {
		// After an error, the next pass tries again.
		_ = w.buildRuns(ctx, []*pendingRun{run}, [][]cluster.NodeID{builders}, func(*pendingRun, cluster.NodeID) {})
	}
	if sender := w.findSender(run); sender != 0 {
		w.copyRun(ctx, run, sender)
	}
}

// copyRunTo reports whether sender can still supply run.
func (w *runWriter) copyRunTo(ctx context.Context, run *pendingRun, sender, node cluster.NodeID) bool {
	timeout := stallTimeout + time.Duration(run.SizeBytes/minCopyBytesPerSecond)*time.Second
	if len(w.input.descriptions) > w.registration.CopyCount {
		timeout = min(timeout, max(lateCopyFactor*run.buildDuration, minCopyTimeout))
	}
	request := &copyRequest{Rounds: store.Range{After: logpos.Offset(w.registration.After), Through: logpos.Offset(w.registration.Round)}, Source: sender}
	_, request.runRequest = w.findShard(run)
	callCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if w.hasFailed(node) || w.input.descriptions[node] == nil {
		// It may have restarted, or be silent.
		callCtx = transport.WithFailover(callCtx)
	}
	callCtx, stopWatching := w.watchFailures(callCtx, func() *failure { return w.findCopyFailure(sender, node) })
	defer stopWatching()
	copied, err := callTask(callCtx, w.driver.Transport, node, copyMethod, request)
	if err == nil {
		w.addHolder(run, node, *copied)
		return true
	}
	if cause := asFailure(node, err); cause.Suspect == sender {
		w.observeReport(ctx, node, cause)
	} else if w.hasFailed(sender) && !w.hasFailed(node) {
		err = &failure{Suspect: sender, Message: err.Error()}
	}
	if known := w.findCopyFailure(sender, node); known != nil {
		err = known
	}
	cause := w.recordFailure(ctx, node, err)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.lastError = cause; cause.Suspect == sender {
		w.lostSenders[sender], w.failedNodes[sender] = true, true
		return false
	}
	w.refusingNodes[node] = true
	return true
}

// findCopyFailure returns nil unless a copy from sender to receiver would end in a timeout.
func (r *round) findCopyFailure(sender, receiver cluster.NodeID) *failure {
	for _, node := range [...]cluster.NodeID{receiver, sender} {
		if loss := r.findLoss(node); loss != nil && loss.IsSilent {
			return loss
		}
	}
	if r.isCut(sender, receiver) {
		return &failure{Suspect: receiver, Message: fmt.Sprintf("it cannot reach node %s", sender)}
	}
	return nil
}

// commitRound checks that every row of the sources is in exactly one run, and moves the frontier.
func (w *runWriter) commitRound(ctx context.Context, reachedRules logpos.Sequence) error {
	commit := &catalog.Commit{
		Round: w.registration.Round, OldestArrival: w.oldestArrival, NewestArrival: w.newestArrival, ArrivalLead: w.oldestArrival - w.oldestRowArrival,
		Stamp: watermark.Unbounded, Rules: reachedRules,
	}
	w.mutex.Lock()
	commit.HasOmittedOwners = slices.ContainsFunc(w.joins, func(finished finishedJoin) bool { return finished.HasOmittedOwners })
	w.mutex.Unlock()
	for _, input := range w.ranges {
		commit.Frontier = append(commit.Frontier, input.Offsets.Through)
	}
	for _, run := range w.runs {
		commit.Runs[run.id.Kind] = append(commit.Runs[run.id.Kind], run.Run)
		commit.Stamp, commit.RowCount = commit.Stamp.Min(run.stamp), commit.RowCount+run.rowCount
	}
	var splitCount int64
	for _, split := range w.splits {
		splitCount, w.isNearLimit = splitCount+split.RowCount, w.isNearLimit || split.IsNearLimit
	}
	if commit.RowCount != splitCount {
		return fmt.Errorf("%w: the builds have read %d rows, expected %d", errInconsistent, commit.RowCount, splitCount)
	}
	if _, err := w.driver.Registry.CommitRound(ctx, commit); err != nil {
		return err
	}
	w.driver.rounds.WithLabelValues("committed").Inc()
	w.driver.rows.Add(float64(commit.RowCount))
	return nil
}

// listSucceededNodes returns the nodes that have stored a run, and have not been suspected in this round.
func (w *runWriter) listSucceededNodes() (nodes []cluster.NodeID) {
	suspected := w.listSuspectedNodes()
	for _, run := range w.runs {
		nodes = append(nodes, run.Holders...)
	}
	return slices.DeleteFunc(nodes, func(node cluster.NodeID) bool { return slices.Contains(suspected, node) })
}
