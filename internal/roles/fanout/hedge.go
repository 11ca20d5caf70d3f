package fanout

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// HedgeDelay is how long a node may show no progress before another copy is asked too.
	HedgeDelay = 250 * time.Millisecond
	// stragglerFactor hedges a node that makes progress but takes this many
	// times as long as half of the others did.
	stragglerFactor = 4
	// maxHedgeCount bounds the calls of a node that are duplicated at one time.
	// Under overload every call is slow, and each duplicate adds to the load.
	maxHedgeCount = 4
)

// branch is one concurrent part of a read. straggling is closed when most
// other branches have long finished.
type branch[Value any] func(ctx context.Context, straggling <-chan struct{}) (Result[Value], error)

// computeStragglerDelay returns how much longer than halfDuration, which half of the branches took, one may take.
func computeStragglerDelay(halfDuration time.Duration) time.Duration {
	return max((stragglerFactor-1)*halfDuration, 2*HedgeDelay)
}

func (r *Read[Value]) mergeBranches(ctx context.Context, branches []branch[Value]) (Result[Value], error) {
	if len(branches) == 1 {
		return branches[0](ctx, nil)
	}
	var (
		mutex          sync.Mutex
		merged         = Result[Value]{Value: r.operation.NewValue()}
		finishedCount  int
		stragglerTimer *time.Timer
	)
	startedAt, straggling := time.Now(), make(chan struct{})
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
				stragglerTimer = time.AfterFunc(computeStragglerDelay(time.Since(startedAt)), func() { close(straggling) })
			}
			merged, err = r.merge(merged, result)
			return err
		})
	}
	err := group.Wait()
	if stragglerTimer != nil {
		stragglerTimer.Stop()
	}
	return merged, err
}

type attempt[Value any] struct {
	result Result[Value]
	err    error
}

// hedge makes the call primary. If that fails, or stalls under Policy.IsHedged, it also runs
// fallback on the same targets, and returns one of the two results for each target.
// An attempt that fails, even fatally, does not cancel the other one.
func (r *Read[Value]) hedge(ctx context.Context, primary Call, straggling <-chan struct{},
	fallback func(ctx context.Context, targets []Target, cause error) (Result[Value], error),
) (Result[Value], error) {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	attemptContext, cancelAttempts := context.WithCancel(ctx)
	defer cancelAttempts()
	startAttempt := func(run func() (Result[Value], error)) <-chan attempt[Value] {
		done := make(chan attempt[Value], 1)
		attempts.Go(func() {
			result, err := run()
			done <- attempt[Value]{result, err}
		})
		return done
	}

	primary.stallTimer, primary.stallTimeout = time.NewTimer(HedgeDelay), HedgeDelay
	defer primary.stallTimer.Stop()
	targets := primary.Targets
	mayHedge := r.policy.IsHedged
	var limitReached <-chan struct{}
	if stream := r.policy.streamHedge; stream != nil {
		mayHedge, limitReached, primary.rowCount = stream.rowCount.Load() < maxHedgedRowCount, stream.limitReached, new(atomic.Int64)
		// Only the first call has had the whole time of the target.
		if !stream.hasStarted.Swap(true) && straggling == nil {
			straggling = stream.straggling
		}
	}
	primaryContext, cancelPrimary := context.WithCancel(attemptContext)
	defer cancelPrimary()
	primaryDone := startAttempt(func() (Result[Value], error) { return r.execute(primaryContext, primary) })
	var (
		fallbackDone   <-chan attempt[Value]
		failedFallback *attempt[Value]
		cancelFallback context.CancelFunc
	)
	startFallback := func(cause error) {
		if fallbackDone != nil {
			return
		}
		if r.config.ObserveFailover != nil {
			r.config.ObserveFailover()
		}
		fallbackContext, cancel := context.WithCancel(attemptContext)
		fallbackDone, cancelFallback = startAttempt(func() (Result[Value], error) { return fallback(fallbackContext, targets, cause) }), cancel
	}
	// A hedge is a fallback beside a primary that has not failed. It needs a slot.
	var (
		hedgeSlots chan<- struct{}
		hedgeCause error
		hasSlot    bool
	)
	releaseSlot := func() {
		if hasSlot {
			<-r.hedgeSlots
		}
		hedgeSlots, hasSlot = nil, false
	}
	defer releaseSlot()
	requestHedge := func(cause error) {
		if fallbackDone == nil && mayHedge {
			hedgeSlots, hedgeCause = r.hedgeSlots, cause
		}
	}
	for primaryDone != nil || failedFallback == nil {
		select {
		case hedgeSlots <- struct{}{}:
			hedgeSlots, hasSlot = nil, true
			startFallback(hedgeCause)
		case <-ctx.Done():
			return Result[Value]{}, ctx.Err()
		case <-limitReached:
			// Only the attempt with more rows continues.
			if mayHedge, limitReached = false, nil; hasSlot && 2*primary.rowCount.Load() < r.policy.streamHedge.rowCount.Load() {
				r.SuspectNode(primary.Node)
				cancelPrimary()
			} else if hasSlot {
				cancelFallback()
				fallbackDone = nil
			}
			releaseSlot()
		case <-straggling:
			straggling = nil
			requestHedge(errNoProgress)
		case <-primary.stallTimer.C:
			requestHedge(fmt.Errorf("node %s: %w", r.getMap().GetNodeName(primary.Node), errSilent))
		case done := <-fallbackDone:
			releaseSlot()
			if done.err == nil && done.result.FindFailure() == nil {
				if primaryDone != nil {
					r.SuspectNode(primary.Node)
				}
				return done.result, nil
			}
			failedFallback = &done
		case done := <-primaryDone:
			primaryDone = nil
			releaseSlot()
			if done.err != nil {
				if isFatal(done.err) && fallbackDone == nil {
					return Result[Value]{}, done.err
				}
				startFallback(done.err)
				continue
			}
			cause := done.result.FindFailure()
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
				return remainder, err
			}
			return r.merge(done.result, remainder)
		}
	}
	return failedFallback.result, failedFallback.err
}
