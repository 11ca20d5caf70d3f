package query

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
)

const (
	// DefaultPartialTimeout is the default of Query.PartialTimeout.
	DefaultPartialTimeout = 5 * time.Second
	// MaxPartialTimeout leaves the rest of Timeout to the spill.
	MaxPartialTimeout = 25 * time.Second
	// suspectedNodeTimeout is how long a partial read waits for the first frame of a suspected node.
	suspectedNodeTimeout = 500 * time.Millisecond
	// delegateMargin lets the result of a delegate arrive before the deadline of its caller.
	delegateMargin = 300 * time.Millisecond
	// maxSpillCallsPerLeader bounds the concurrent scans of one read on a collector. More would only hold results there.
	maxSpillCallsPerLeader = maxShortScanCount
	// maxMergeSlotCount is above 1 so that a node that stalls within its response delays no other.
	maxMergeSlotCount = 4
)

var errPartialTimeout = errors.New("the node did not finish within partial_timeout")

// computeDeadline returns the time after timeout, or the zero time if timeout is 0.
func computeDeadline(timeout time.Duration) time.Time {
	if timeout == 0 {
		return time.Time{}
	}
	return time.Now().Add(timeout)
}

// applyDeadline bounds c by the deadline of f, if that has one.
func (f *fanOut) applyDeadline(c *call) {
	if f.deadline.IsZero() {
		return
	}
	c.deadline, c.request.PartialTimeout = f.deadline, max(time.Until(f.deadline)-delegateMargin, time.Millisecond)
	if c.node != 0 && f.engine.isSuspected(c.node) {
		c.firstFrameTimeout = suspectedNodeTimeout
	}
}

// skipsRetry reports whether f is a partial read that is past its deadline, or
// that suspects every node with a copy of failed.
func (f *fanOut) skipsRetry(failed target) bool {
	if f.deadline.IsZero() {
		return false
	}
	var nodes []cluster.NodeID
	if failed.isPartition() {
		nodes = f.engine.listStorageNodes(failed.Partition)
	}
	for _, assigned := range assignShards(f.engine.layouts.Layout(), failed.Shards, nil, f.engine.isSuspected) {
		nodes = append(nodes, assigned.Node)
	}
	return time.Now().After(f.deadline) || !slices.ContainsFunc(nodes, func(node cluster.NodeID) bool { return node != 0 && !f.engine.isSuspected(node) })
}

// addSpill adds to result the spill of each of partitions that has failed in it, and so has
// no row in it. Such a partition stays failed unless its spill has every offset above the frontier.
// A spill that is unread after timeout is left out. Only the coordinator may call it: a caller would read a failed partition again.
func (f *fanOut) addSpill(ctx context.Context, result *partialResult, partitions []target, timeout time.Duration) error {
	failures := map[cluster.PartitionID]*outcome{}
	for index := range result.outcomes {
		if failed := &result.outcomes[index]; failed.Error != nil && len(failed.Shards) == 0 {
			failures[failed.Partition] = failed
		}
	}
	if len(failures) == 0 {
		return nil
	}
	var missing []target
	targetsByLeader, frontiers := map[cluster.NodeID][]target{}, map[cluster.PartitionID]uint64{}
	for _, partition := range partitions {
		if failures[partition.Partition] != nil {
			leader := f.engine.router.GuessLeader(partition.Partition)
			missing, targetsByLeader[leader] = append(missing, partition), append(targetsByLeader[leader], partition)
			frontiers[partition.Partition] = partition.After
		}
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)-delegateMargin)
	}
	var (
		read    = &fanOut{engine: f.engine, task: f.task, memory: f.memory, deadline: time.Now().Add(timeout)}
		spilled *partialResult
		err     error
	)
	if len(targetsByLeader) > f.engine.maxDirectFanOut {
		spilled, err = read.readThroughDelegates(ctx, targetsByLeader, cluster.RoleCollector, read.readSpills)
	} else {
		spilled, err = read.readSpills(ctx, missing)
	}
	if err != nil {
		return err
	}
	for _, spill := range spilled.outcomes {
		if spill.Error == nil && min(spill.Start, spill.Through) <= frontiers[spill.Partition] {
			*failures[spill.Partition] = spill
		}
	}
	spilled.outcomes = nil
	return f.merge(result, spilled)
}

// readSpills reads the spill of each of partitions from its leader. Its decoded results are the
// merged one and maxMergeSlotCount large ones, whatever the number of partitions.
func (f *fanOut) readSpills(ctx context.Context, partitions []target) (*partialResult, error) {
	var mutex sync.Mutex
	merged, mergeSlots := newPartialResult(f.task), platform.NewSemaphore(maxMergeSlotCount)
	group, ctx := errgroup.WithContext(ctx)
	readSpill := func(partition target) error {
		spillCall, hasSlot := f.newCall(0, []target{partition}), false
		spillCall.acquireMergeSlot = func(ctx context.Context) (err error) {
			if !hasSlot {
				err = mergeSlots.Acquire(ctx)
				hasSlot = err == nil
			}
			return err
		}
		spilled, err := f.engine.callSpill(ctx, spillCall)
		if hasSlot {
			defer mergeSlots.Release()
		}
		if isFatal(err) || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		} else if err != nil {
			spilled = newFailedResult(f.task, []target{partition}, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		return f.merge(merged, spilled)
	}
	slotsByLeader := map[cluster.NodeID]platform.Semaphore{}
	for _, partition := range partitions {
		leader := f.engine.router.GuessLeader(partition.Partition)
		callSlots, isFound := slotsByLeader[leader]
		// A partition without a known leader can take sourceTimeout to fail, so it shares no slots.
		if !isFound || leader == 0 {
			callSlots = platform.NewSemaphore(maxSpillCallsPerLeader)
			slotsByLeader[leader] = callSlots
		}
		group.Go(func() error {
			if err := callSlots.Acquire(ctx); err != nil {
				return err
			}
			defer callSlots.Release()
			return readSpill(partition)
		})
	}
	return merged, group.Wait()
}
