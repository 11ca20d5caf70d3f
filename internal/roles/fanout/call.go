package fanout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
)

const (
	// DefaultSilenceTimeout is the default of Policy.SilenceTimeout.
	DefaultSilenceTimeout = 3 * time.Second
	// progressTimeout ends a call whose frames show no progress.
	progressTimeout = 10 * time.Second
)

var (
	errSilent           = errors.New("the node does not answer")
	errNoProgress       = errors.New("the node makes no progress")
	errIncompleteReport = errors.New("the response does not have one result for each partition")
)

// Operation is what a Read does on each node. Its methods are called concurrently.
type Operation[Value any] interface {
	// Call sends call.Request to call.Node, and passes each frame of the response through call.HandleFrame.
	// Any error but a fatal one fails all targets of the call on that node only.
	Call(ctx context.Context, call *Call) (Result[Value], error)
	// NewValue returns the value of no targets.
	NewValue() Value
	// Merge returns the value of the disjoint targets of first and second, which it may reuse. Its error is fatal.
	Merge(first, second Value) (Value, error)
	// Discard releases a value that a retry replaces.
	Discard(value Value)
}

// CallFunc is an Operation without a value, which consumes its rows as they arrive.
type CallFunc func(ctx context.Context, call *Call) (Report, error)

// Call implements Operation.
func (f CallFunc) Call(ctx context.Context, call *Call) (Result[struct{}], error) {
	report, err := f(ctx, call)
	return Result[struct{}]{Report: report}, err
}

// NewValue implements Operation.
func (CallFunc) NewValue() struct{} { return struct{}{} }

// Merge implements Operation.
func (CallFunc) Merge(_, _ struct{}) (struct{}, error) { return struct{}{}, nil }

// Discard implements Operation.
func (CallFunc) Discard(struct{}) {}

type fatalError struct{ error }

func (e fatalError) Unwrap() error { return e.error }

// MarkFatal returns err, unless it is nil, as an error that ends the whole read, because no other copy can avoid it.
// status.InvalidArgument, status.LimitExceeded and status.StaleLayout are always fatal as the error of a call.
func MarkFatal(err error) error {
	if err == nil {
		return nil
	}
	return fatalError{err}
}

func isFatal(err error) bool {
	_, isMarked := errors.AsType[fatalError](err)
	return isMarked || status.Is(err, status.InvalidArgument) || status.Is(err, status.LimitExceeded) || status.Is(err, status.StaleLayout)
}

// Call is one request to one node.
type Call struct {
	Node cluster.NodeID
	Request
	// IsDelegated asks Node to pass Request to Read.ReadDirectly, as the second tier.
	IsDelegated bool

	silenceTimeout, firstFrameTimeout time.Duration
	// deadline, unless zero, ends the call with errPartialTimeout.
	deadline time.Time
	// stallTimer, unless nil, is restarted with stallTimeout after each frame that shows progress.
	stallTimer   *time.Timer
	stallTimeout time.Duration

	// rowCount, unless nil, counts the rows of a hedged stream as streamHedge does.
	rowCount *atomic.Int64

	silenceTimer *time.Timer
	progressedAt time.Time
}

// HandleFrame records the arrival of a frame, and calls handle. The time that handle
// takes does not count as silence. hasProgress is false for a mere heartbeat.
func (c *Call) HandleFrame(hasProgress bool, handle func() error) error {
	if c.silenceTimer.Stop(); !hasProgress && time.Since(c.progressedAt) > progressTimeout {
		return errNoProgress
	}
	restartsStallTimer := hasProgress && c.stallTimer != nil
	if restartsStallTimer {
		c.stallTimer.Stop()
	}
	err := handle()
	if c.silenceTimer.Reset(c.silenceTimeout); hasProgress {
		c.progressedAt = time.Now()
	}
	if restartsStallTimer {
		c.stallTimer.Reset(c.stallTimeout)
	}
	return err
}

func (r *Read[Value]) newCall(node cluster.NodeID, targets []Target) Call {
	call := Call{
		Node: node, Request: Request{Pin: r.pin, Targets: targets},
		silenceTimeout: cmp.Or(r.policy.SilenceTimeout, DefaultSilenceTimeout), firstFrameTimeout: r.policy.FirstFrameTimeout,
	}
	r.applyDeadline(&call)
	return call
}

// execute makes call within its timeouts, and records the health of its node.
func (r *Read[Value]) execute(ctx context.Context, call Call) (Result[Value], error) {
	if r.policy.MaxCallCount > 0 {
		if err := r.callSlots.Acquire(ctx); err != nil {
			return Result[Value]{}, err
		}
		defer r.callSlots.Release()
	}
	callContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if !call.deadline.IsZero() {
		if !time.Now().Before(call.deadline) {
			return Result[Value]{}, errPartialTimeout
		}
		defer time.AfterFunc(time.Until(call.deadline), func() { cancel(errPartialTimeout) }).Stop()
	}
	call.silenceTimer, call.progressedAt = time.AfterFunc(cmp.Or(call.firstFrameTimeout, call.silenceTimeout), func() { cancel(errSilent) }), time.Now()
	result, err := r.operation.Call(callContext, &call)
	if call.silenceTimer.Stop(); err == nil && !result.hasEveryPartition(call.Targets) {
		r.operation.Discard(result.Value)
		err = errIncompleteReport
	}
	if isSilent := err != nil && errors.Is(context.Cause(callContext), errSilent); err == nil || isSilent {
		r.health.recordSilence(call.Node, isSilent)
	}
	if err == nil || isFatal(err) || ctx.Err() != nil {
		return result, err
	}
	if err = cmp.Or(context.Cause(callContext), err); !errors.Is(err, errPartialTimeout) {
		r.SuspectNode(call.Node)
	}
	return Result[Value]{}, fmt.Errorf("node %s: %w", r.getMap().GetNodeName(call.Node), err)
}

// callSpill reads partition from a spill, or fails. Without Policy.SpillNodes it
// looks for the leader, and fails after SourceTimeout without one.
func (r *Read[Value]) callSpill(ctx context.Context, partition Target) (result Result[Value], err error) {
	call := r.newCall(0, []Target{partition})
	call.FromSpill, call.deadline = true, time.Time{}
	callNode := func(ctx context.Context, node cluster.NodeID) (err error) {
		call.Node = node
		if result, err = r.execute(ctx, call); err != nil {
			return err
		}
		return result.FindFailure()
	}
	if r.policy.SpillNodes != nil {
		err = callNode(ctx, r.policy.SpillNodes[partition.Partition])
	} else {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		// A starved leader can take that long to report that its builds are late.
		if call.stallTimeout = SourceTimeout; r.policy.WaitsForSilentNodes {
			call.stallTimeout = progressTimeout
		}
		call.stallTimer = time.AfterFunc(call.stallTimeout, cancel)
		defer call.stallTimer.Stop()
		startedAt := time.Now()
		err = r.config.Router.CallLeader(ctx, partition.Partition, func(ctx context.Context, node cluster.NodeID) error {
			// The frame with which a follower refuses restarts the timer too.
			err := callNode(ctx, node)
			if err != nil && time.Since(startedAt) >= SourceTimeout {
				cancel()
			}
			return err
		})
	}
	if err != nil {
		return Result[Value]{}, fmt.Errorf("spill: %w", err)
	}
	return result, nil
}
