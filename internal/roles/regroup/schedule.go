package regroup

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
)

const (
	// A task is late once it has taken lateFactor times the median, and at least minLateDuration.
	// Without a backlog, waiting costs less than repeating work, and minIdleLateDuration applies.
	lateFactor          = 2
	minLateDuration     = time.Second
	minIdleLateDuration = 3 * time.Second
	lateCheckInterval   = 100 * time.Millisecond
	// A source whose scan is late is omitted, and has twice the rows in the next round.
	minLateScanDuration = 2 * time.Second
	// A task is stuck once it has taken stuckFactor times the median, and at least stallTimeout.
	stuckFactor = 4
)

var errNoWorker = status.Errorf(status.Unavailable, "no node is left for a task of the round")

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

// deriveContexts returns count children of ctx.
func deriveContexts(ctx context.Context, count int) ([]context.Context, []context.CancelFunc) {
	contexts, cancels := make([]context.Context, count), make([]context.CancelFunc, count)
	for index := range count {
		contexts[index], cancels[index] = context.WithCancel(ctx)
	}
	return contexts, cancels
}

// findMedian sorts values, which is not empty.
func findMedian(values []float64) float64 {
	slices.Sort(values)
	return values[len(values)/2]
}

// isLate reports whether a task that started at startedAt has taken factor times its expected duration.
func isLate(startedAt time.Time, expectedDuration, factor float64, minDuration time.Duration) bool {
	return float64(time.Since(startedAt)) > max(factor*expectedDuration, float64(minDuration))
}

// callWithDeadlines calls call concurrently for each index of sizes, to which its duration should be
// proportional. Once half of the calls have returned, it calls recordLate once for each that is late.
func callWithDeadlines(sizes []float64, minDuration time.Duration, call, recordLate func(index int)) {
	startedAt, finished := time.Now(), make(chan int, len(sizes))
	for index := range sizes {
		go func() {
			call(index)
			finished <- index
		}()
	}
	ticker := time.NewTicker(lateCheckInterval)
	defer ticker.Stop()
	isSettled := make([]bool, len(sizes))
	var unitDurations []float64
	for len(unitDurations) < len(sizes) {
		select {
		case index := <-finished:
			isSettled[index], unitDurations = true, append(unitDurations, float64(time.Since(startedAt))/max(sizes[index], 1))
		case <-ticker.C:
			if 2*len(unitDurations) < len(sizes) {
				continue
			}
			unitDuration, medianSize := findMedian(unitDurations), findMedian(slices.Clone(sizes))
			for index, size := range sizes {
				if !isSettled[index] && isLate(startedAt, unitDuration*max(size, medianSize, 1), lateFactor, minDuration) {
					isSettled[index] = true
					recordLate(index)
				}
			}
		}
	}
}

// execution is one task on one node.
type execution struct {
	index     int
	node      cluster.NodeID
	startedAt time.Time
	cancel    context.CancelFunc
}

// finishedTask is the execution whose result counts.
type finishedTask[Result any] struct {
	*execution
	result *Result
	err    error
	// overtaken, unless nil, is an execution that has started earlier.
	overtaken *execution
}

// schedule is the state of runTasks.
type schedule struct {
	*round
	// candidates is nil for a finished task, and lacks the nodes on which it has failed.
	candidates [][]cluster.NodeID
	// hasInputs reports whether a node can still get the inputs of a task.
	hasInputs     func(index int, node cluster.NodeID) bool
	executions    [][]*execution
	runningCounts map[cluster.NodeID]int
	durations     []float64
	// lateNodes have been overtaken, and take only the tasks that no other node can.
	lateNodes map[cluster.NodeID]bool
	// restrictedNodes are late or have failed a task, and take none of another node.
	restrictedNodes map[cluster.NodeID]bool
	// stuckNodes have had a stuck task. Even a restricted node takes theirs.
	stuckNodes map[cluster.NodeID]bool
}

// runTasks runs each task once successfully if it can, and passes that execution to finish. Each element of candidates lists the nodes
// that can run a task, the planned one first. An idle node takes a waiting task of another, or duplicates a late one. errs has
// the error of each task that no candidate has finished, and err one that ends the round. Calls of finish do not overlap.
// replaceStuckNode, unless nil, is called once for each node with a stuck task, and returns further candidates of each task.
func runTasks[Result any](ctx context.Context, r *round, candidates [][]cluster.NodeID, hasInputs func(index int, node cluster.NodeID) bool,
	run func(ctx context.Context, index int, node cluster.NodeID) (*Result, error), finish func(finishedTask[Result]),
	replaceStuckNode func(context.Context, cluster.NodeID) [][]cluster.NodeID,
) (errs []error, err error) {
	s := &schedule{
		round: r, hasInputs: hasInputs, candidates: make([][]cluster.NodeID, len(candidates)), executions: make([][]*execution, len(candidates)),
		runningCounts: map[cluster.NodeID]int{}, lateNodes: map[cluster.NodeID]bool{}, restrictedNodes: map[cluster.NodeID]bool{}, stuckNodes: map[cluster.NodeID]bool{},
	}
	errs = make([]error, len(candidates))
	for index := range candidates {
		s.candidates[index], errs[index] = slices.Clone(candidates[index]), errNoWorker
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// inputErrors has the error of each unfinished task that a peer has caused.
	inputErrors := map[int]error{}
	ended := make(chan finishedTask[Result])
	ticker := time.NewTicker(lateCheckInterval)
	defer ticker.Stop()
	for {
		s.startTasks(func(started *execution) {
			var taskCtx context.Context
			taskCtx, started.cancel = context.WithCancel(ctx)
			calls.Go(func() {
				defer started.cancel()
				result, err := run(taskCtx, started.index, started.node)
				select {
				case ended <- finishedTask[Result]{execution: started, result: result, err: err}:
				case <-taskCtx.Done():
				}
			})
		})
		for index, inputError := range inputErrors {
			// A further candidate would lack the same input.
			if len(s.candidates[index]) == 0 && len(s.executions[index]) == 0 {
				return errs, inputError
			}
		}
		if len(s.runningCounts) == 0 {
			return errs, nil
		}
		select {
		case <-ctx.Done():
			return errs, context.Cause(ctx)
		case <-ticker.C:
			if replaceStuckNode != nil {
				for _, node := range s.markStuckNodes() {
					s.addCandidates(node, replaceStuckNode(ctx, node))
				}
			}
		case task := <-ended:
			switch {
			case !slices.Contains(s.executions[task.index], task.execution):
			case task.err == nil:
				task.overtaken, errs[task.index] = s.finishTask(task.execution), nil
				delete(inputErrors, task.index)
				finish(task)
			default:
				s.removeExecution(task.execution)
				s.candidates[task.index] = slices.DeleteFunc(s.candidates[task.index], func(node cluster.NodeID) bool { return node == task.node })
				s.restrictedNodes[task.node] = true
				r.driver.countEvent("failed")
				cause := r.recordFailure(ctx, task.node, task.err)
				if errs[task.index] = cause; cause.endsRound() {
					return errs, cause
				} else if cause.Suspect != task.node && !r.isCut(task.node, cause.Suspect) {
					inputErrors[task.index] = cause
				}
			}
		}
	}
}

func (s *schedule) removeExecution(removed *execution) {
	removed.cancel()
	s.executions[removed.index] = slices.DeleteFunc(s.executions[removed.index], func(other *execution) bool { return other == removed })
	if s.runningCounts[removed.node]--; s.runningCounts[removed.node] == 0 {
		delete(s.runningCounts, removed.node)
	}
}

// finishTask abandons the other executions of the task of winner.
func (s *schedule) finishTask(winner *execution) (overtaken *execution) {
	if first := s.executions[winner.index][0]; first != winner {
		overtaken, s.lateNodes[first.node], s.restrictedNodes[first.node] = first, true, true
	}
	for _, running := range slices.Clone(s.executions[winner.index]) {
		s.removeExecution(running)
	}
	s.candidates[winner.index], s.durations = nil, append(s.durations, float64(time.Since(winner.startedAt)))
	return overtaken
}

// findMedianDuration returns 0 until a task has finished.
func (s *schedule) findMedianDuration() float64 {
	if len(s.durations) == 0 {
		return 0
	}
	return findMedian(s.durations)
}

// markStuckNodes returns the nodes that it adds to stuckNodes. Until one of several tasks has finished, all may only be long.
func (s *schedule) markStuckNodes() (nodes []cluster.NodeID) {
	if len(s.durations) == 0 && len(s.candidates) > 1 {
		return nil
	}
	medianDuration := s.findMedianDuration()
	for _, running := range slices.Concat(s.executions...) {
		if !s.stuckNodes[running.node] && isLate(running.startedAt, medianDuration, stuckFactor, stallTimeout) {
			s.stuckNodes[running.node], nodes = true, append(nodes, running.node)
		}
	}
	return nodes
}

// addCandidates adds added[index] to the candidates of each unfinished task that stuck can run.
func (s *schedule) addCandidates(stuck cluster.NodeID, added [][]cluster.NodeID) {
	for index, nodes := range added {
		for _, node := range nodes {
			if slices.Contains(s.candidates[index], stuck) && !slices.Contains(s.candidates[index], node) {
				s.candidates[index] = append(s.candidates[index], node)
			}
		}
	}
}

// mayTakeOver reports whether node may move or duplicate a task of previous.
func (s *schedule) mayTakeOver(node, previous cluster.NodeID) bool {
	return !s.restrictedNodes[node] || s.stuckNodes[previous] && !s.stuckNodes[node]
}

// startTasks calls start for each execution that can begin now.
func (s *schedule) startTasks(start func(*execution)) {
	tryStart := func(index int, node cluster.NodeID) bool {
		if s.runningCounts[node] >= s.getConcurrency(node) || !s.hasInputs(index, node) {
			return false
		}
		started := &execution{index: index, node: node, startedAt: time.Now()}
		s.executions[index] = append(s.executions[index], started)
		s.runningCounts[node]++
		start(started)
		return true
	}
	for index, nodes := range s.candidates {
		if len(nodes) == 0 || len(s.executions[index]) > 0 {
			continue
		}
		nodes = slices.DeleteFunc(nodes, func(node cluster.NodeID) bool { return !s.canWork(node) || !s.hasInputs(index, node) })
		if rank := slices.IndexFunc(nodes, func(node cluster.NodeID) bool { return !s.lateNodes[node] }); rank > 0 {
			nodes[0], nodes[rank] = nodes[rank], nodes[0]
		}
		// A task that only one node can run comes first.
		if s.candidates[index] = nodes; len(nodes) == 1 {
			tryStart(index, nodes[0])
		}
	}
	waitingCounts := map[cluster.NodeID]int{}
	for index, nodes := range s.candidates {
		if len(nodes) > 0 && len(s.executions[index]) == 0 && !tryStart(index, nodes[0]) {
			waitingCounts[nodes[0]]++
		}
	}
	getSlowness := func(node cluster.NodeID) float64 { return 1 + s.input.excesses[node] }
	medianDuration := s.findMedianDuration()
	isBlocked := map[cluster.NodeID]bool{}
	for _, running := range slices.Concat(s.executions...) {
		isBlocked[running.node] = isBlocked[running.node] || isLate(running.startedAt, medianDuration, lateFactor, s.minLateDuration)
	}
	for index, nodes := range slices.Backward(s.candidates) {
		// A task that moves reads its inputs a second time, which is worth it only in a backlog or behind a late task.
		if len(nodes) == 0 || !s.hasPlannedBacklog && !isBlocked[nodes[0]] && !s.restrictedNodes[nodes[0]] {
			continue
		}
		for rank := 1; rank < len(nodes) && len(s.executions[index]) == 0; rank++ {
			// The running tasks of the planned node are half finished on average.
			plannedDuration := (float64(waitingCounts[nodes[0]]) + 0.5) * getSlowness(nodes[0])
			if s.mayTakeOver(nodes[rank], nodes[0]) && getSlowness(nodes[rank]) < plannedDuration && tryStart(index, nodes[rank]) {
				waitingCounts[nodes[0]]--
				s.driver.countEvent("moved")
			}
		}
	}
	if len(s.durations) == 0 && len(s.stuckNodes) == 0 {
		return
	}
	for index, nodes := range s.candidates {
		for _, node := range nodes {
			if running := s.executions[index]; len(running) == 1 && node != running[0].node && s.mayTakeOver(node, running[0].node) &&
				isLate(running[0].startedAt, medianDuration, max(lateFactor, getSlowness(node)), s.minLateDuration) && tryStart(index, node) {
				s.driver.countEvent("duplicated")
			}
		}
	}
}
