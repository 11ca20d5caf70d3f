package fanout

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
)

const (
	// suspectedNodeTimeout is how long a partial read waits for the first frame of a suspected node.
	suspectedNodeTimeout = 500 * time.Millisecond
	// delegateMargin lets the result of a delegate arrive before the deadline of its caller.
	delegateMargin = 300 * time.Millisecond
)

var errPartialTimeout = errors.New("the node did not finish within partial_timeout")

// applyDeadline bounds call by Policy.Deadline, if that is set.
func (s *selector) applyDeadline(call *Call) {
	if s.policy.Deadline.IsZero() {
		return
	}
	call.deadline, call.PartialTimeout = s.policy.Deadline, max(time.Until(s.policy.Deadline)-delegateMargin, time.Millisecond)
	if call.Node != 0 && s.isSuspected(call.Node) {
		call.firstFrameTimeout = suspectedNodeTimeout
	}
}

// skipsRetry reports whether s belongs to a partial read that is past its deadline, or
// that suspects every node with a copy of failed.
func (s *selector) skipsRetry(failed Target) bool {
	if s.policy.Deadline.IsZero() {
		return false
	}
	isHealthy := func(node cluster.NodeID) bool { return node != 0 && !s.isSuspected(node) }
	return time.Now().After(s.policy.Deadline) || !slices.ContainsFunc(s.listCopyNodes(failed, s.isSuspected), isHealthy)
}

// AddSpill returns result with the spill of each of partitions that has failed in it, and so has
// no row in it. Such a partition stays failed unless its spill has every offset above the frontier.
// A delegate must not call it: its caller would read a failed partition again.
func (r *Read[Value]) AddSpill(ctx context.Context, result Result[Value], partitions []Target) (Result[Value], error) {
	var branches []branch[Value]
	for index := range result.Targets {
		failed := &result.Targets[index]
		if failed.Error == nil || len(failed.Shards) > 0 {
			continue
		}
		missing := partitions[slices.IndexFunc(partitions, func(candidate Target) bool { return candidate.Partition == failed.Partition })]
		branches = append(branches, func(ctx context.Context, _ <-chan struct{}) (Result[Value], error) {
			spilled, err := r.callSpill(ctx, missing)
			if isFatal(err) || ctx.Err() != nil {
				return spilled, errors.Join(err, ctx.Err())
			} else if err != nil {
				return Result[Value]{Value: r.operation.NewValue()}, nil
			}
			if read := spilled.Targets[0]; min(read.Start, read.Through) <= missing.After {
				*failed = read
			}
			spilled.Targets = nil
			return spilled, nil
		})
	}
	spilled, err := r.mergeBranches(ctx, branches)
	if err != nil {
		return spilled, err
	}
	return r.merge(result, spilled)
}
