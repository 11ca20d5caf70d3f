package query

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/cluster"
	"github.com/torvik/tombline/internal/platform"
)

const (
	// maxDirectFanOut is the number of nodes above which a second tier is used.
	maxDirectFanOut = 32
	// sourceTimeout is how long a query looks for a readable copy of a partition.
	// It spans a leader election.
	sourceTimeout = 3 * time.Second
	retryDelay    = 100 * time.Millisecond
	// stragglerFactor hedges a node that makes progress but takes this many
	// times as long as half of the others did.
	stragglerFactor = 4
	// maxHedgeCount bounds the calls of a node that are duplicated at one time.
	// Under overload every call is slow, and each duplicate adds to the load.
	maxHedgeCount = 4
)

var errNoStorageReplica = errors.New("no storage replica is active")

// fanOut runs one task. Its methods return an error only if it is fatal or ctx
// has ended; any other failure is an outcome of the result.
type fanOut struct {
	engine *Engine
	task   *task
	memory *reservation
}

// exclusion lists the nodes that were already asked, and why they did not do.
type exclusion struct {
	nodes []cluster.NodeID
	cause error
}

// branch is one concurrent part of a fan-out. straggling is closed when most
// other branches have long finished.
type branch func(ctx context.Context, straggling <-chan struct{}) (*partialResult, error)

// groupByNode assigns each target to a storage node outside excluded, or to node 0 if
// there is none. The busiest node sets the time of a query, so it evens out their shares.
func (f *fanOut) groupByNode(targets []target, excluded []cluster.NodeID) map[cluster.NodeID][]target {
	targetsByNode := map[cluster.NodeID][]target{}
	getCost := func(target target, node cluster.NodeID) int {
		// A request to another node costs more than a lookup does.
		if node == target.Node || node == f.engine.cluster.LocalID() && f.task.isLookup() {
			return -1
		}
		return len(targetsByNode[node])
	}
	for _, target := range targets {
		var chosen cluster.NodeID
		for _, node := range f.engine.listStorageNodes(target.Partition) {
			if !slices.Contains(excluded, node) && (chosen == 0 || getCost(target, node) < getCost(target, chosen) && !f.engine.isSuspected(node)) {
				chosen = node
			}
		}
		target.Node = chosen
		targetsByNode[chosen] = append(targetsByNode[chosen], target)
	}
	return targetsByNode
}

// readAll reads targets, through a second tier if they span many nodes.
func (f *fanOut) readAll(ctx context.Context, targets []target) (*partialResult, error) {
	if relay := f.engine.FindRelay(); relay != 0 {
		return f.readThrough(ctx, relay, targets, nil)
	}
	targetsByNode := f.groupByNode(targets, nil)
	if len(targetsByNode) <= f.engine.maxDirectFanOut {
		return f.readDirectly(ctx, targets)
	}
	var branches []branch
	groupSize := int(math.Ceil(math.Sqrt(float64(len(targetsByNode)))))
	for nodes := range slices.Chunk(slices.Sorted(maps.Keys(targetsByNode)), groupSize) {
		var groupTargets []target
		for _, node := range nodes {
			groupTargets = append(groupTargets, targetsByNode[node]...)
		}
		// The choice depends only on the two nodes, so connections are reused and
		// the work of merging is spread. Node 0 is first if it is present.
		delegate := nodes[len(nodes)-1-int(uint64(f.engine.cluster.LocalID())%uint64(max(len(nodes)-1, 1)))]
		branches = append(branches, func(ctx context.Context, straggling <-chan struct{}) (*partialResult, error) {
			return f.readThrough(ctx, delegate, groupTargets, straggling)
		})
	}
	return f.mergeBranches(ctx, branches)
}

// readThrough has delegate read targets, and reads them directly if it fails or stalls.
func (f *fanOut) readThrough(ctx context.Context, delegate cluster.NodeID, targets []target, straggling <-chan struct{}) (*partialResult, error) {
	primary := call{node: delegate, method: delegateMethod, request: scanRequest{Task: f.task, Targets: targets}}
	return f.hedge(ctx, primary, straggling, func(ctx context.Context, targets []target, _ error) (*partialResult, error) {
		return f.readDirectly(ctx, targets)
	})
}

func (f *fanOut) readDirectly(ctx context.Context, targets []target) (*partialResult, error) {
	return f.readStorage(ctx, targets, exclusion{cause: errNoStorageReplica}, f.readLagging)
}

// readStorage sends one request to each storage node that targets need. It calls
// readFallback for a target whose storage replicas are all excluded or have failed.
func (f *fanOut) readStorage(ctx context.Context, targets []target, excluded exclusion,
	readFallback func(context.Context, target, error) (*partialResult, error),
) (*partialResult, error) {
	var branches []branch
	for node, nodeTargets := range f.groupByNode(targets, excluded.nodes) {
		if node == 0 {
			for _, target := range nodeTargets {
				branches = append(branches, func(ctx context.Context, _ <-chan struct{}) (*partialResult, error) {
					return readFallback(ctx, target, excluded.cause)
				})
			}
			continue
		}
		branches = append(branches, func(ctx context.Context, straggling <-chan struct{}) (*partialResult, error) {
			primary := call{node: node, method: scanMethod, request: scanRequest{Task: f.task, Targets: nodeTargets}}
			return f.hedge(ctx, primary, straggling, func(ctx context.Context, targets []target, cause error) (*partialResult, error) {
				return f.readStorage(ctx, targets, exclusion{append(slices.Clip(excluded.nodes), node), cause}, readFallback)
			})
		})
	}
	return f.mergeBranches(ctx, branches)
}

func (f *fanOut) reportFailure(_ context.Context, failed target, cause error) (*partialResult, error) {
	return newFailedResult(f.task, []target{failed}, cause), nil
}

// readLagging reads a partition that has no current storage replica. Until
// sourceTimeout it alternates between the spill and the storage replicas.
func (f *fanOut) readLagging(ctx context.Context, lagging target, cause error) (*partialResult, error) {
	started := time.Now()
	for {
		result, err := f.readSpillAndStorage(ctx, lagging, cause)
		if err != nil || result.findFailure() == nil || time.Since(started) > sourceTimeout {
			return result, err
		}
		if err := platform.Sleep(ctx, platform.AddJitter(retryDelay)); err != nil {
			return nil, err
		}
		result, err = f.readStorage(ctx, []target{lagging}, exclusion{cause: errNoStorageReplica}, f.reportFailure)
		if err != nil {
			return nil, err
		}
		if cause = result.findFailure(); cause == nil || time.Since(started) > sourceTimeout {
			return result, nil
		}
	}
}

// readSpillAndStorage reads the offsets (Start, Through] from the spill of the
// leader and then exactly (0, Start] from a storage replica. The spill drops a
// segment only after storage has it, so this order misses nothing.
func (f *fanOut) readSpillAndStorage(ctx context.Context, lagging target, storageFailure error) (*partialResult, error) {
	result, err := f.engine.callSpill(ctx, call{memory: f.memory, request: scanRequest{Task: f.task, Targets: []target{lagging}}})
	if err != nil {
		if isFatal(err) || ctx.Err() != nil {
			return nil, err
		}
		return f.reportFailure(ctx, lagging, fmt.Errorf("%w; %w", storageFailure, err))
	}
	start := result.outcomes[0].Start
	if start == 0 {
		return result, nil
	}
	prefix := target{Partition: lagging.Partition, MinThrough: start, Through: start}
	stored, err := f.readStorage(ctx, []target{prefix}, exclusion{cause: errNoStorageReplica}, f.reportFailure)
	if err != nil || stored.findFailure() != nil {
		_ = f.memory.add(-result.measure()) // Only growth can fail.
		return stored, err
	}
	stored.outcomes = nil
	return result, f.merge(result, stored)
}

// merge adds other to result. The nodes mostly report the same groups, so that frees most of its memory.
func (f *fanOut) merge(result, other *partialResult) error {
	separateBytes := result.measure() + other.measure()
	if err := result.merge(other); err != nil {
		return err
	}
	return f.memory.add(result.measure() - separateBytes)
}

func (f *fanOut) mergeBranches(ctx context.Context, branches []branch) (*partialResult, error) {
	if len(branches) == 1 {
		return branches[0](ctx, nil)
	}
	var (
		mutex          sync.Mutex
		merged         = newPartialResult(f.task)
		finishedCount  int
		stragglerTimer *time.Timer
	)
	started, straggling := time.Now(), make(chan struct{})
	group, ctx := errgroup.WithContext(ctx)
	for _, branch := range branches {
		group.Go(func() error {
			result, err := branch(ctx, straggling)
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			if finishedCount++; finishedCount == (len(branches)+1)/2 {
				delay := max((stragglerFactor-1)*time.Since(started), 2*hedgeDelay)
				stragglerTimer = time.AfterFunc(delay, func() { close(straggling) })
			}
			return f.merge(merged, result)
		})
	}
	err := group.Wait()
	if stragglerTimer != nil {
		stragglerTimer.Stop()
	}
	return merged, err
}

type attempt struct {
	result *partialResult
	err    error
}

// hedge makes the call primary. If that fails or stalls, it also runs fallback
// on the same targets, and returns one of the two results, never a mixture.
// An attempt that fails, even fatally, does not cancel the other one.
func (f *fanOut) hedge(ctx context.Context, primary call, straggling <-chan struct{},
	fallback func(ctx context.Context, targets []target, cause error) (*partialResult, error),
) (*partialResult, error) {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	attemptContext, cancelAttempts := context.WithCancel(ctx)
	defer cancelAttempts()
	startAttempt := func(run func() (*partialResult, error)) <-chan attempt {
		done := make(chan attempt, 1)
		attempts.Go(func() {
			result, err := run()
			done <- attempt{result, err}
		})
		return done
	}

	stallTimer := time.NewTimer(hedgeDelay)
	defer stallTimer.Stop()
	primary.onProgress = func() { stallTimer.Reset(hedgeDelay) }
	primary.memory = f.memory
	targets := primary.request.Targets
	primaryDone := startAttempt(func() (*partialResult, error) { return f.engine.execute(attemptContext, primary) })
	var (
		fallbackDone   <-chan attempt
		failedFallback *attempt
	)
	startFallback := func(cause error) {
		if fallbackDone == nil {
			f.engine.hedgeCount.Inc()
			fallbackDone = startAttempt(func() (*partialResult, error) { return fallback(attemptContext, targets, cause) })
		}
	}
	// A hedge is a fallback beside a primary that has not failed. It needs a slot.
	var (
		hedgeSlots chan<- struct{}
		hedgeCause error
		hasSlot    bool
	)
	releaseSlot := func() {
		if hasSlot {
			<-f.engine.hedgeSlots
		}
		hedgeSlots, hasSlot = nil, false
	}
	defer releaseSlot()
	requestHedge := func(cause error) {
		if fallbackDone == nil {
			hedgeSlots, hedgeCause = f.engine.hedgeSlots, cause
		}
	}
	for primaryDone != nil || failedFallback == nil {
		select {
		case hedgeSlots <- struct{}{}:
			hedgeSlots, hasSlot = nil, true
			startFallback(hedgeCause)
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-straggling:
			straggling = nil
			requestHedge(errNoProgress)
		case <-stallTimer.C:
			requestHedge(fmt.Errorf("node %s: %w", f.engine.cluster.Map().GetNodeName(primary.node), errSilent))
		case done := <-fallbackDone:
			releaseSlot()
			if done.err == nil && done.result.findFailure() == nil {
				if primaryDone != nil {
					f.engine.suspectNode(primary.node)
				}
				return done.result, nil
			}
			failedFallback = &done
		case done := <-primaryDone:
			primaryDone = nil
			releaseSlot()
			if done.err != nil {
				if isFatal(done.err) && fallbackDone == nil {
					return nil, done.err
				}
				startFallback(done.err)
				continue
			}
			cause := done.result.findFailure()
			if cause == nil {
				return done.result, nil
			}
			failedTargets := done.result.takeFailedTargets(targets)
			if len(failedTargets) == len(targets) {
				startFallback(cause)
				continue
			}
			cancelAttempts()
			remainder, err := fallback(ctx, failedTargets, cause)
			if err != nil {
				return nil, err
			}
			return done.result, f.merge(done.result, remainder)
		}
	}
	return failedFallback.result, failedFallback.err
}
