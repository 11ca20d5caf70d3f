package fanout

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
)

var errNoStorageReplica = errors.New("no storage replica is active")

// Read runs one Operation under one Pin. Its methods return an error only if it is
// fatal or ctx has ended; any other failure is in the Report of the result.
type Read[Value any] struct {
	selector
	pin       Pin
	operation Operation[Value]
	// callSlots serves Policy.MaxCallCount.
	callSlots platform.Semaphore
}

// NewRead returns a Read.
func NewRead[Value any](c *Coordinator, policy Policy, pin Pin, operation Operation[Value]) *Read[Value] {
	r := &Read[Value]{selector: selector{c, policy}, pin: pin, operation: operation}
	if policy.MaxCallCount > 0 {
		r.callSlots = platform.NewSemaphore(policy.MaxCallCount)
	}
	return r
}

// exclusion lists the nodes that were already asked, and the error of the last one.
type exclusion struct {
	nodes []cluster.NodeID
	cause error
}

var noExclusion = exclusion{cause: errNoStorageReplica}

// ReadAll reads targets. With Policy.UsesDelegates, it does so through a second tier if they span many nodes.
func (r *Read[Value]) ReadAll(ctx context.Context, targets []Target) (Result[Value], error) {
	if !r.policy.UsesDelegates {
		return r.ReadDirectly(ctx, targets)
	}
	if r.FindRelay != nil {
		if relay := r.FindRelay(); relay != 0 {
			return r.readThrough(ctx, relay, targets, nil)
		}
	}
	targetsByNode := r.groupByNode(targets, nil)
	if len(targetsByNode) <= r.MaxDirectNodeCount {
		return r.ReadDirectly(ctx, targets)
	}
	var branches []branch[Value]
	groupSize := int(math.Ceil(math.Sqrt(float64(len(targetsByNode)))))
	for nodes := range slices.Chunk(slices.Sorted(maps.Keys(targetsByNode)), groupSize) {
		var groupTargets []Target
		for _, node := range nodes {
			groupTargets = append(groupTargets, targetsByNode[node]...)
		}
		// The choice depends only on the two nodes, so connections are reused and
		// the work of merging is spread. Node 0 is first if it is present.
		delegate := nodes[len(nodes)-1-int(uint64(r.config.View.LocalID())%uint64(max(len(nodes)-1, 1)))]
		branches = append(branches, func(ctx context.Context, straggling <-chan struct{}) (Result[Value], error) {
			return r.readThrough(ctx, delegate, groupTargets, straggling)
		})
	}
	return r.mergeBranches(ctx, branches)
}

// readThrough has delegate read targets, and reads them directly if it fails or stalls.
func (r *Read[Value]) readThrough(ctx context.Context, delegate cluster.NodeID, targets []Target, straggling <-chan struct{}) (Result[Value], error) {
	primary := r.newCall(delegate, targets)
	primary.IsDelegated = true
	return r.hedge(ctx, primary, straggling, func(ctx context.Context, targets []Target, _ error) (Result[Value], error) {
		return r.ReadDirectly(ctx, targets)
	})
}

// ReadDirectly is ReadAll without a second tier.
func (r *Read[Value]) ReadDirectly(ctx context.Context, targets []Target) (Result[Value], error) {
	var branches []branch[Value]
	stored := make([]Target, 0, len(targets))
	for _, target := range targets {
		switch {
		case target.IsPartition() && r.policy.PrefersSpill:
			branches = append(branches, func(ctx context.Context, _ <-chan struct{}) (Result[Value], error) {
				return r.readSpillAndStorage(ctx, target, func(ctx context.Context, whole Target, _ error) (Result[Value], error) {
					return r.ReadStorageOnce(ctx, []Target{whole})
				})
			})
		case target.IsPartition() && r.policy.IsHedged && r.policy.Deadline.IsZero() && r.lags.isLagging(target.Partition):
			branches = append(branches, func(ctx context.Context, _ <-chan struct{}) (Result[Value], error) { return r.readLagging(ctx, target) })
		default:
			stored = append(stored, target)
		}
	}
	return r.mergeBranches(ctx, append(branches, r.listStorageBranches(stored, noExclusion, r.retryTarget)...))
}

// readLagging starts with the spill. Each storage replica would first refuse partition, and a lagging one is often slow to do so.
func (r *Read[Value]) readLagging(ctx context.Context, partition Target) (Result[Value], error) {
	result, err := r.readSpillAndStorage(ctx, partition, func(ctx context.Context, whole Target, cause error) (Result[Value], error) {
		r.lags.forgetPartition(whole.Partition)
		return r.reportFailure(ctx, whole, cause)
	})
	if err != nil || result.FindFailure() == nil {
		return result, err
	}
	return r.readStorage(ctx, []Target{partition}, noExclusion, r.retryTarget)
}

// ReadStorageOnce asks each storage copy of targets at most once, and no spill.
func (r *Read[Value]) ReadStorageOnce(ctx context.Context, targets []Target) (Result[Value], error) {
	return r.readStorage(ctx, targets, noExclusion, r.reportFailure)
}

// CallNode makes one call without targets, for what only node has.
func (r *Read[Value]) CallNode(ctx context.Context, node cluster.NodeID) (Value, error) {
	result, err := r.execute(ctx, r.newCall(node, nil))
	return result.Value, err
}

// fallbackFunc continues the read of a target that has failed with cause.
type fallbackFunc[Value any] func(ctx context.Context, failed Target, cause error) (Result[Value], error)

// readStorage sends one request to each storage node that targets need. It calls
// fallback for a target whose storage copies are all excluded or have failed.
func (r *Read[Value]) readStorage(ctx context.Context, targets []Target, excluded exclusion, fallback fallbackFunc[Value]) (Result[Value], error) {
	return r.mergeBranches(ctx, r.listStorageBranches(targets, excluded, fallback))
}

func (r *Read[Value]) listStorageBranches(targets []Target, excluded exclusion, fallback fallbackFunc[Value]) (branches []branch[Value]) {
	for node, nodeTargets := range r.groupByNode(targets, excluded.nodes) {
		if node == 0 {
			for _, target := range nodeTargets {
				branches = append(branches, func(ctx context.Context, _ <-chan struct{}) (Result[Value], error) {
					return fallback(ctx, target, excluded.cause)
				})
			}
			continue
		}
		branches = append(branches, func(ctx context.Context, straggling <-chan struct{}) (Result[Value], error) {
			return r.hedge(ctx, r.newCall(node, nodeTargets), straggling, func(ctx context.Context, targets []Target, cause error) (Result[Value], error) {
				return r.readStorage(ctx, targets, exclusion{append(slices.Clip(excluded.nodes), node), cause}, fallback)
			})
		})
	}
	return branches
}

func (r *Read[Value]) newFailedResult(targets []Target, cause error) Result[Value] {
	return Result[Value]{NewFailedReport(targets, cause), r.operation.NewValue()}
}

// reportFailure is the fallbackFunc that tries nothing else.
func (r *Read[Value]) reportFailure(_ context.Context, failed Target, cause error) (Result[Value], error) {
	return r.newFailedResult([]Target{failed}, cause), nil
}

// retryTarget reads a target that no storage node could serve. Until Policy.RetryTimeout, or longer for a
// silent node or late builds, it asks them again, and for a partition it alternates between them and the spill.
func (r *Read[Value]) retryTarget(ctx context.Context, failed Target, cause error) (Result[Value], error) {
	retry := *r
	retry.policy.FirstFrameTimeout = 0
	// A list of shards can succeed in parts, which completed collects.
	completed, remaining := Result[Value]{Value: r.operation.NewValue()}, []Target{failed}
	end := r.extendRetryEnd(time.Now().Add(r.policy.RetryTimeout), failed)
	hasTimedOut := func() bool {
		end = r.extendRetryEnd(end, failed)
		return !time.Now().Before(end)
	}
	for current := r; ; current = &retry {
		if r.skipsRetry(failed) || !failed.IsPartition() && hasTimedOut() {
			return r.merge(completed, r.newFailedResult(remaining, cause))
		}
		if failed.IsPartition() {
			result, err := current.readSpillAndStorage(ctx, failed, func(ctx context.Context, whole Target, spillFailure error) (Result[Value], error) {
				if r.policy.WaitsForSilentNodes && status.Is(spillFailure, status.Overloaded) {
					end = time.Now().Add(lateBuildRetryTimeout)
				}
				return r.reportFailure(ctx, whole, fmt.Errorf("%w; %w", cause, spillFailure))
			})
			if err != nil || result.FindFailure() == nil || hasTimedOut() {
				return result, err
			}
		}
		if err := platform.Sleep(ctx, platform.AddJitter(retryDelay)); err != nil {
			return Result[Value]{}, err
		}
		result, err := retry.ReadStorageOnce(ctx, remaining)
		if err == nil {
			completed, err = r.merge(completed, result)
		}
		if cause = completed.FindFailure(); err != nil || cause == nil || hasTimedOut() {
			return completed, err
		}
		remaining = completed.takeFailedTargets(remaining)
	}
}

// readSpillAndStorage reads the offsets (Start, Through] from a spill and then exactly (After, Start] from a storage
// replica. The spill drops a segment only after storage has it, so this order misses nothing. It calls fallback if the spill fails.
func (r *Read[Value]) readSpillAndStorage(ctx context.Context, partition Target, fallback fallbackFunc[Value]) (Result[Value], error) {
	spilled, err := r.callSpill(ctx, partition)
	if err != nil {
		if isFatal(err) || ctx.Err() != nil {
			return spilled, err
		}
		return fallback(ctx, partition, err)
	}
	r.lags.recordSpill(spilled.Targets[0])
	start := min(spilled.Targets[0].Start, spilled.Targets[0].Through)
	if start <= partition.After {
		return spilled, nil
	}
	stored, err := r.ReadStorageOnce(ctx, []Target{NewOffsetTarget(partition.Partition, partition.After, start)})
	if err != nil || stored.FindFailure() != nil {
		r.operation.Discard(spilled.Value)
		return stored, err
	}
	stored.Targets = nil
	return r.merge(spilled, stored)
}

// merge returns the result of the targets of first and second, which it may reuse.
func (r *Read[Value]) merge(first, second Result[Value]) (_ Result[Value], err error) {
	first.merge(second.Report)
	first.Value, err = r.operation.Merge(first.Value, second.Value)
	return first, err
}
