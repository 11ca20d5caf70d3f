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

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
)

const (
	// maxDirectFanOut is the number of nodes above which a second tier is used.
	maxDirectFanOut = 32
	// sourceTimeout is how long a query looks for a readable copy of a partition or a shard.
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
	// receiver gets the rows of operationStream. Such a task is not hedged: it leaves a
	// node once the call has failed, which firstFrameTimeout, unless 0, brings about early.
	receiver          *rowReceiver
	firstFrameTimeout time.Duration
	// deadline is zero unless the read may be partial. A target that is unread by then has failed.
	deadline time.Time
}

func (f *fanOut) newCall(node cluster.NodeID, targets []target) call {
	c := call{
		node: node, method: scanMethod, request: scanRequest{Task: f.task, Targets: targets},
		memory: f.memory, receiver: f.receiver, firstFrameTimeout: f.firstFrameTimeout,
	}
	f.applyDeadline(&c)
	return c
}

// exclusion lists the nodes that were already asked, and why they did not do.
type exclusion struct {
	nodes []cluster.NodeID
	cause error
}

// branch is one concurrent part of a fan-out. straggling is closed when most
// other branches have long finished.
type branch func(ctx context.Context, straggling <-chan struct{}) (*partialResult, error)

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
	primary := f.newCall(delegate, targets)
	primary.method = delegateMethod
	return f.hedge(ctx, primary, straggling, func(ctx context.Context, targets []target, _ error) (*partialResult, error) {
		return f.readDirectly(ctx, targets)
	})
}

func (f *fanOut) readDirectly(ctx context.Context, targets []target) (*partialResult, error) {
	return f.readStorage(ctx, targets, exclusion{cause: errNoStorageReplica}, f.retryTarget)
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
			return f.hedge(ctx, f.newCall(node, nodeTargets), straggling, func(ctx context.Context, targets []target, cause error) (*partialResult, error) {
				return f.readStorage(ctx, targets, exclusion{append(slices.Clip(excluded.nodes), node), cause}, readFallback)
			})
		})
	}
	return f.mergeBranches(ctx, branches)
}

func (f *fanOut) reportFailure(_ context.Context, failed target, cause error) (*partialResult, error) {
	return newFailedResult(f.task, []target{failed}, cause), nil
}

// retryTarget reads a target that no storage node could serve. Until sourceTimeout, or longer for a silent node, it
// asks them again, and for a partition it alternates between them and the spill.
func (f *fanOut) retryTarget(ctx context.Context, failed target, cause error) (*partialResult, error) {
	retry := *f
	retry.firstFrameTimeout = 0
	// A list of shards can succeed in parts, which completed collects.
	completed, remaining := newPartialResult(f.task), []target{failed}
	end := f.extendRetryEnd(time.Now().Add(sourceTimeout), failed)
	hasTimedOut := func() bool {
		end = f.extendRetryEnd(end, failed)
		return time.Now().After(end)
	}
	for {
		if f.skipsRetry(failed) {
			return completed, f.merge(completed, newFailedResult(f.task, remaining, cause))
		}
		if failed.isPartition() {
			result, err := f.readSpillAndStorage(ctx, failed, cause)
			if err != nil || result.findFailure() == nil || hasTimedOut() {
				return result, err
			}
		}
		if err := platform.Sleep(ctx, platform.AddJitter(retryDelay)); err != nil {
			return nil, err
		}
		f = &retry
		result, err := f.readStorage(ctx, remaining, exclusion{cause: errNoStorageReplica}, f.reportFailure)
		if err == nil {
			err = f.merge(completed, result)
		}
		if cause = completed.findFailure(); err != nil || cause == nil || hasTimedOut() {
			return completed, err
		}
		remaining = completed.takeFailedTargets(remaining)
	}
}

// readSpillAndStorage reads the offsets (Start, Through] from the spill of the
// leader and then exactly (After, Start] from a storage replica. The spill drops a
// segment only after storage has it, so this order misses nothing.
func (f *fanOut) readSpillAndStorage(ctx context.Context, lagging target, storageFailure error) (*partialResult, error) {
	result, err := f.engine.callSpill(ctx, f.newCall(0, []target{lagging}))
	if err != nil {
		if isFatal(err) || ctx.Err() != nil {
			return nil, err
		}
		return f.reportFailure(ctx, lagging, fmt.Errorf("%w; %w", storageFailure, err))
	}
	start := min(result.outcomes[0].Start, result.outcomes[0].Through)
	if start <= lagging.After {
		return result, nil
	}
	prefix := target{Partition: lagging.Partition, After: lagging.After, MinThrough: start, Through: start}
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
		if fallbackDone == nil && f.receiver == nil {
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
			if countSources(failedTargets) == countSources(targets) {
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
