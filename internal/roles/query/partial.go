package query

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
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
// Only the coordinator may call it: a caller would read a failed partition again.
func (f *fanOut) addSpill(ctx context.Context, result *partialResult, partitions []target) error {
	var branches []branch
	for index := range result.outcomes {
		failed := &result.outcomes[index]
		if failed.Error == nil || len(failed.Shards) > 0 {
			continue
		}
		missing := partitions[slices.IndexFunc(partitions, func(candidate target) bool { return candidate.Partition == failed.Partition })]
		branches = append(branches, func(ctx context.Context, _ <-chan struct{}) (*partialResult, error) {
			spilled, err := f.engine.callSpill(ctx, f.newCall(0, []target{missing}))
			if isFatal(err) || ctx.Err() != nil {
				return nil, errors.Join(err, ctx.Err())
			} else if err != nil {
				return newPartialResult(f.task), nil
			}
			if read := spilled.outcomes[0]; min(read.Start, read.Through) <= missing.After {
				*failed = read
			}
			spilled.outcomes = nil
			return spilled, nil
		})
	}
	spilled, err := f.mergeBranches(ctx, branches)
	if err != nil {
		return err
	}
	return f.merge(result, spilled)
}
