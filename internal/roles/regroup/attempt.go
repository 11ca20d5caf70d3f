package regroup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

var (
	errFinished    = errors.New("the task has finished")
	errNotExecuted = errors.New("the driver has not started the attempt")
	errSuperseded  = &failure{Message: "the attempt can no longer commit"}
	errNoResult    = status.Errorf(status.Gone, "the node does not have that result of the round")
)

func canCommit(current *layout.Layout, round layout.Round) bool {
	return current.Attempt <= round && current.Committed < round
}

// attempt is the state of one node in one round. It keeps the results of its tasks until ctx ends.
type attempt struct {
	*prepareRequest
	host          *Host
	outdatedRound layout.Round

	ctx            context.Context
	cancel         context.CancelCauseFunc
	startedAt      time.Time
	executionTimer *time.Timer
	// users counts the goroutines that use the memory.
	users sync.WaitGroup

	// The pacers add their work to chargedWork, and limit it to pacedCoreCount cores unless that is 0.
	throttle       platform.Throttle
	pacedCoreCount float64
	chargedWork    atomic.Int64

	// Every row and link row covers stamp. It and view are set before isStarted is closed.
	stamp     watermark.Stamp
	view      *tombstone.View
	isStarted chan struct{}
	source    *source
	// idleReader, unless nil, has decoded the symbols of some collectedSlices.
	idleReader atomic.Pointer[sliceReader]

	mutex       sync.Mutex
	joinOutputs map[joinKey]*joinOutput
	// linkScans holds the stream of each link shard.
	linkScans       map[cluster.PartitionID][][][]byte
	collectedSlices map[sliceKey]collectedSlice
	// peerLinks has the nodes that the attempt has read from or avoids.
	peerLinks map[cluster.NodeID]peerLink
}

func newAttempt(h *Host, request *prepareRequest) *attempt {
	a := &attempt{
		prepareRequest: request, host: h, outdatedRound: h.Layouts.Layout().OutdatedRound, startedAt: time.Now(), isStarted: make(chan struct{}),
		joinOutputs: map[joinKey]*joinOutput{}, linkScans: map[cluster.PartitionID][][][]byte{}, collectedSlices: map[sliceKey]collectedSlice{}, peerLinks: map[cluster.NodeID]peerLink{},
	}
	a.ctx, a.cancel = context.WithCancelCause(h.ctx)
	a.source, a.pacedCoreCount = &source{attempt: a, ranges: request.Ranges}, a.computePacedCoreCount()
	a.executionTimer = time.AfterFunc(prepareTimeout+time.Second, func() { a.cancel(errNotExecuted) })
	return a
}

// start lets the tasks run at stamp, or ends the attempt.
func (a *attempt) start(stamp watermark.Stamp) {
	view, err := a.host.waitForStamp(a.ctx, stamp)
	switch {
	case err != nil:
		a.cancel(err)
	case view.Stamp().Rules != stamp.Rules:
		a.cancel(&failure{Message: fmt.Sprintf("rules version is %d, expected %d", view.Stamp().Rules, stamp.Rules)})
	default:
		a.stamp, a.view = stamp, view
		close(a.isStarted)
	}
}

func (h *Host) waitForStamp(ctx context.Context, stamp watermark.Stamp) (*tombstone.View, error) {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	return h.Tombstones.WaitFor(ctx, max(stamp.Sequence, stamp.Rules))
}

// waitUntilEnded ends the attempt when the layout commits or supersedes it.
func (a *attempt) waitUntilEnded() {
	defer a.executionTimer.Stop()
	for a.ctx.Err() == nil {
		changed := a.host.Layouts.LayoutChanged()
		if !canCommit(a.host.Layouts.Layout(), a.Round) {
			a.cancel(errSuperseded)
		}
		select {
		case <-changed:
		case <-a.ctx.Done():
		}
	}
}

// releaseMemory follows the last user, and precedes the release of the stamp.
func (a *attempt) releaseMemory() {
	if a.source.releaseSnapshots(); a.source.splitter == nil {
		return
	}
	a.source.splitter.Release()
	if a.source.isSplit.Load() && a.source.isIn(a.host.Layouts.Layout()) {
		a.updateWorkPerRow()
	} else {
		a.host.Tombstones.Removals().RejectRound(uint64(a.Round))
	}
}

// task is one call of the driver within an attempt. Its first error ends ctx.
type task struct {
	*attempt
	ctx    context.Context
	cancel context.CancelCauseFunc
}

// runTask returns the error of run, or returns before run once ctx, the task or the attempt has ended.
func (a *attempt) runTask(ctx context.Context, run func(*task) error) error {
	t := &task{attempt: a}
	t.ctx, t.cancel = context.WithCancelCause(a.ctx)
	defer context.AfterFunc(ctx, func() { t.cancel(context.Cause(ctx)) })()
	a.users.Go(func() {
		select {
		case <-a.isStarted:
			t.checkError(run(t))
			t.cancel(errFinished)
		case <-t.ctx.Done():
		}
	})
	<-t.ctx.Done()
	if err := context.Cause(t.ctx); !errors.Is(err, errFinished) {
		return err
	}
	return nil
}

// forEachIndex calls run concurrently for each index below count, and waits for those calls. An error ends t.
func (t *task) forEachIndex(count int, run func(index int) error) error {
	platform.RunConcurrently(count, count, func(index int) { t.checkError(run(index)) })
	return context.Cause(t.ctx)
}

func (t *task) checkError(err error) {
	if err != nil {
		t.cancel(err)
	}
}
