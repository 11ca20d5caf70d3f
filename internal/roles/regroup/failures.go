package regroup

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/transport"
)

const (
	// The driver notices the loss of a node within lossNoticeDelay after the first task that reads from it.
	lossNoticeDelay = 300 * time.Millisecond
	// The calls of avoidMethod for the failures of one avoidInterval are combined.
	avoidInterval = 50 * time.Millisecond
)

// nodeFailures is what a round knows of its nodes. Each failure costs the round at most one timeout.
type nodeFailures struct {
	// failedNodes run no further task, and suspectedNodes count as having failed the round.
	failedNodes, suspectedNodes map[cluster.NodeID]bool
	// lostNodes have failed, and their results cannot be read either.
	lostNodes map[cluster.NodeID]*failure
	// reporters lists for each node those that have found it silent. With one, the link between them is cut. With two, it is lost.
	reporters map[cluster.NodeID][]cluster.NodeID
	// cutLinks lists the other ends for each node, unless one end is lost.
	cutLinks map[cluster.NodeID][]cluster.NodeID
	// blamedBySource has, for each source whose split could not read from another node, that node. Only the exchange uses it.
	blamedBySource map[cluster.NodeID]cluster.NodeID
}

func newNodeFailures() nodeFailures {
	return nodeFailures{
		failedNodes: map[cluster.NodeID]bool{}, suspectedNodes: map[cluster.NodeID]bool{},
		lostNodes: map[cluster.NodeID]*failure{}, reporters: map[cluster.NodeID][]cluster.NodeID{}, blamedBySource: map[cluster.NodeID]cluster.NodeID{},
	}
}

func (f *nodeFailures) updateCutLinks() {
	f.cutLinks = map[cluster.NodeID][]cluster.NodeID{}
	for node, reporters := range f.reporters {
		if reporter := reporters[0]; f.lostNodes[node] == nil && f.lostNodes[reporter] == nil {
			f.cutLinks[node], f.cutLinks[reporter] = append(f.cutLinks[node], reporter), append(f.cutLinks[reporter], node)
		}
	}
}

// recordFailure records the error of a call to node, unless that only follows the end of ctx.
func (r *round) recordFailure(ctx context.Context, node cluster.NodeID, err error) *failure {
	cause := asFailure(node, err)
	if ctx.Err() != nil {
		return cause
	}
	r.driver.logger.Debug("a task of a round has failed", "round", r.registration.Round, "node", node, "error", err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if cause.Suspect == node || cause.Suspect == 0 {
		r.failedNodes[node] = true
	}
	if !cause.endsRound() {
		r.suspectedNodes[cause.Suspect] = true
		r.driver.recordFailureTime(cause.Suspect)
	}
	return cause
}

// recordLoss is recordFailure for a node that has no attempt, or cannot be reached.
func (r *round) recordLoss(ctx context.Context, node cluster.NodeID, err error) *failure {
	cause := r.recordFailure(ctx, node, err)
	if ctx.Err() == nil && cause.Suspect == node {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.lostNodes[node] = cause
		r.updateCutLinks()
		r.changed.Notify()
	}
	return cause
}

// observeReport records that a task of reporter could not read from cause.Suspect, and waits briefly for that node to count as lost.
func (r *round) observeReport(ctx context.Context, reporter cluster.NodeID, cause *failure) {
	waitCtx, cancel := context.WithTimeout(ctx, lossNoticeDelay)
	defer cancel()
	if r.changed.WaitUntil(waitCtx, func() bool { return r.isLost(cause.Suspect) || r.isCut(reporter, cause.Suspect) }) == nil || !cause.IsSilent {
		return
	}
	r.mutex.Lock()
	if !slices.Contains(r.reporters[cause.Suspect], reporter) {
		r.reporters[cause.Suspect] = append(r.reporters[cause.Suspect], reporter)
	}
	reporterCount := len(r.reporters[cause.Suspect])
	r.updateCutLinks()
	r.mutex.Unlock()
	if r.changed.Notify(); reporterCount > 1 {
		_ = r.recordLoss(ctx, cause.Suspect, cause)
	}
}

func (r *round) hasFailed(node cluster.NodeID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.failedNodes[node]
}

// findLoss returns nil unless node is lost.
func (r *round) findLoss(node cluster.NodeID) *failure {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.lostNodes[node]
}

func (r *round) isLost(node cluster.NodeID) bool { return r.findLoss(node) != nil }

func (r *round) listLostNodes() []cluster.NodeID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Sorted(maps.Keys(r.lostNodes))
}

func (r *round) isCut(first, second cluster.NodeID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Contains(r.cutLinks[first], second)
}

// canWork reports whether node can take a join or a build, each of which reads from all sources.
func (r *round) canWork(node cluster.NodeID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !r.failedNodes[node] && len(r.cutLinks[node]) == 0
}

func (r *round) listSuspectedNodes() []cluster.NodeID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Sorted(maps.Keys(r.suspectedNodes))
}

// watchFailures returns a context that ends with the first result of findFailure that is not nil. The caller must call cancel.
func (r *round) watchFailures(ctx context.Context, findFailure func() *failure) (_ context.Context, cancel func()) {
	ctx, cancelWithCause := context.WithCancelCause(ctx)
	if cause := findFailure(); cause != nil {
		cancelWithCause(cause)
	}
	go func() {
		var cause *failure
		if r.changed.WaitUntil(ctx, func() bool { cause = findFailure(); return cause != nil }) == nil {
			cancelWithCause(cause)
		}
	}()
	return ctx, func() { cancelWithCause(nil) }
}

// runOnNode is callTask for a task of r. It ends when node is lost, and records a failure that node blames on another.
func runOnNode[Request, Result any](ctx context.Context, r *round, node cluster.NodeID, method transport.Method[Request, taskResponse[Result]], request *Request) (*Result, error) {
	callCtx, cancel := r.watchFailures(ctx, func() *failure { return r.findLoss(node) })
	defer cancel()
	result, err := callTask(callCtx, r.driver.Transport, node, method, request)
	if err == nil {
		return result, nil
	} else if loss := r.findLoss(node); loss != nil {
		return nil, loss
	}
	if cause := asFailure(node, err); cause.Suspect != node && !cause.endsRound() {
		r.observeReport(ctx, node, cause)
	}
	return nil, err
}

// announceFailures tells each node those that it cannot read from, until ctx ends.
func (t *term) announceFailures(ctx context.Context, r *round) {
	announced := map[cluster.NodeID][]cluster.NodeID{}
	for changed := r.changed.Changed(); ; {
		r.mutex.Lock()
		lostNodes, cutLinks := slices.Sorted(maps.Keys(r.lostNodes)), r.cutLinks
		r.mutex.Unlock()
		for node := range r.input.descriptions {
			if avoided := slices.Concat(lostNodes, cutLinks[node]); !slices.Equal(avoided, announced[node]) && !slices.Contains(lostNodes, node) {
				announced[node] = avoided
				// Without this call, the tasks of node fail later.
				t.executions.Go(func() {
					_, _ = callTask(ctx, t.Transport, node, avoidMethod, &avoidRequest{r.newTaskRequest(), avoided})
				})
			}
		}
		if platform.Sleep(ctx, avoidInterval) != nil {
			return
		}
		select {
		case <-changed:
			changed = r.changed.Changed()
		case <-ctx.Done():
			return
		}
	}
}
