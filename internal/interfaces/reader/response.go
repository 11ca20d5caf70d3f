package reader

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// sendGracePeriod is how long a response that is being sent, and that no
	// recheck has cleared, may hold an erasure back, or memory that other queries need.
	sendGracePeriod = 5 * time.Second
	// computeGracePeriod is the same for a response that has sent nothing yet. It
	// exceeds the timeout of any query, so it only ends a handler that is stuck.
	computeGracePeriod = 2 * time.Minute
	recheckRetryDelay  = 250 * time.Millisecond
	// The kernel does not signal an empty send queue, so it is polled with a
	// delay that doubles within these bounds.
	minDrainPollDelay = time.Millisecond
	maxDrainPollDelay = 250 * time.Millisecond
)

// phase is a step in the life of a response. The steps only go forward.
type phase int

const (
	phaseComputing phase = iota
	phaseSending
	// phaseDraining follows the return of the handler.
	phaseDraining
	phaseEnded
)

// Recheck reports whether a response holds no record that view erases.
type Recheck = func(ctx context.Context, view *tombstone.View) (untouched bool, err error)

// Response is one live response.
type Response struct {
	registry   *Registry
	connection *connection
	view       *tombstone.View
	recheck    atomic.Pointer[Recheck]
	wake       chan struct{}

	// The fields below are guarded by connection.mutex. endOffset is the
	// number of bytes written to the connection when phaseDraining began.
	phase        phase
	endOffset    int64
	sendingSince time.Time
}

// View returns the tombstones that mask the response. They include every
// erasure that was answered before Begin was called.
func (r *Response) View() *tombstone.View { return r.view }

// Sequence returns the ledger sequence of View.
func (r *Response) Sequence() logpos.Sequence { return r.view.Stamp().Sequence }

// SetRecheck lets a slow response outlive erasures. recheck must judge every
// record that the response has sent or will send. It is called for each newer
// view, one call at a time, on another goroutine, and also after the handler has
// returned. If it reports a touched record, or fails for the grace period, the
// connection is reset.
func (r *Response) SetRecheck(recheck Recheck) {
	r.recheck.Store(&recheck)
	r.wakeSupervisor()
}

// Abort resets the connection unless the response has ended. On return, no more
// of its bytes leave this node.
func (r *Response) Abort() {
	if r.connection.getPhase(r) != phaseEnded {
		r.connection.reset()
	}
}

func (r *Response) wakeSupervisor() {
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

// supervise returns when r has ended.
func (r *Response) supervise() {
	g := r.registry
	// The times since which r has been behind the tombstones: in any phase, and while sending.
	var staleSince, sendingStaleSince time.Time
	drainPoll := platform.Backoff{Min: minDrainPollDelay, Max: maxDrainPollDelay}
	timer := time.NewTimer(computeGracePeriod)
	defer timer.Stop()
	for {
		tombstonesChanged := g.tombstones.Changed()
		current := r.connection.getPhase(r)
		if current == phaseEnded {
			return
		}
		delay := computeGracePeriod
		if view := g.tombstones.View(); g.getStamp(r).Covers(view.Stamp()) {
			staleSince, sendingStaleSince = time.Time{}, time.Time{}
		} else {
			if staleSince.IsZero() {
				staleSince = time.Now()
			}
			deadline := staleSince.Add(computeGracePeriod)
			if current != phaseComputing {
				if sendingStaleSince.IsZero() {
					sendingStaleSince = time.Now()
				}
				deadline = sendingStaleSince.Add(sendGracePeriod)
			}
			if delay = r.catchUp(view, deadline); delay == 0 {
				staleSince, sendingStaleSince = time.Time{}, time.Time{}
				continue
			}
		}
		if current == phaseDraining {
			delay = min(delay, drainPoll.Next())
		}
		timer.Reset(delay)
		select {
		case <-tombstonesChanged:
		case <-r.wake:
		case <-timer.C:
		case <-g.ctx.Done():
			r.Abort()
			return
		}
	}
}

// catchUp rechecks r against view or resets it, and returns 0. If it can do
// neither before deadline yet, it returns the time to wait.
func (r *Response) catchUp(view *tombstone.View, deadline time.Time) time.Duration {
	g := r.registry
	delay := time.Until(deadline)
	if recheck := r.recheck.Load(); recheck != nil && delay > 0 {
		ctx, cancel := context.WithDeadline(g.ctx, deadline)
		isUntouched, err := (*recheck)(ctx, view)
		cancel()
		switch {
		case err != nil:
			delay = min(time.Until(deadline), recheckRetryDelay)
		case isUntouched:
			g.raiseStamp(r, view.Stamp())
			return 0
		default:
			delay = 0
		}
	}
	if delay > 0 {
		return delay
	}
	if r.connection.getPhase(r) != phaseEnded {
		g.resetCount.Inc()
		r.connection.reset()
	}
	return 0
}
