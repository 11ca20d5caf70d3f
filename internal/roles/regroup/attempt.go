package regroup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// peerReportDelay is the time in which a node that has failed reports the cause to the driver.
const peerReportDelay = time.Second

var (
	errFinished    = errors.New("the attempt has finished")
	errNotExecuted = errors.New("the driver has not started the attempt")
	errSuperseded  = status.Errorf(status.Conflict, "the attempt can no longer commit")
)

func canCommit(current *layout.Layout, round layout.Round) bool {
	return current.Attempt == round && current.Committed != round && current.FindOpenWindow() != nil
}

// attempt is the state of one node in one round. The first error ends ctx.
type attempt struct {
	*prepareRequest
	host   *Host
	layout *layout.Layout
	window *layout.Window

	ctx            context.Context
	cancel         context.CancelCauseFunc
	startedAt      time.Time
	executionTimer *time.Timer
	// users counts the goroutines that use the memory, and tasks those that execute waits for.
	users, tasks    sync.WaitGroup
	finishedStreams chan struct{}

	// The pacers add their work to chargedWork, and limit it to pacedCoreCount cores unless that is 0.
	throttle       platform.Throttle
	pacedCoreCount float64
	chargedWork    atomic.Int64

	// source is nil on a node without Ranges. joins has the link shards whose first holder is this node.
	source *source
	joins  map[uint32]*join
	// Every row and link row covers stamp.
	stamp watermark.Stamp
	view  *tombstone.View

	mutex           sync.Mutex
	expectedStreams map[streamKey]bool
	result          result
}

type streamKey struct {
	method    transport.StreamMethod[streamRequest]
	reader    cluster.NodeID
	linkShard uint32
}

func newAttempt(h *Host, request *prepareRequest, registered *layout.Layout) *attempt {
	a := &attempt{
		prepareRequest: request, host: h, layout: registered, window: registered.FindOpenWindow(),
		startedAt: time.Now(), joins: map[uint32]*join{}, expectedStreams: map[streamKey]bool{},
	}
	a.ctx, a.cancel = context.WithCancelCause(h.ctx)
	a.pacedCoreCount = a.computePacedCoreCount()
	a.executionTimer = time.AfterFunc(prepareTimeout+time.Second, func() { a.cancel(errNotExecuted) })
	for id, placement := range a.window.AllShards() {
		switch builder := placement.Holders[0]; {
		case len(a.Ranges) == 0:
		case id.Kind == layout.LinkShard:
			a.expectedStreams[streamKey{tracesMethod, builder, id.Index}] = true
		default:
			a.expectedStreams[streamKey{slicesMethod, builder, 0}] = true
		}
	}
	for _, index := range a.listBuiltShards(layout.LinkShard, h.localID) {
		a.joins[index] = newJoin(len(a.Sources))
		for _, node := range a.Sources {
			a.expectedStreams[streamKey{ownersMethod, node, index}] = true
		}
	}
	if len(a.Ranges) > 0 {
		a.source = newSource(a)
	}
	a.finishedStreams = make(chan struct{}, len(a.expectedStreams))
	return a
}

// listBuiltShards returns the indexes of the shards of kind whose first holder is node.
func (a *attempt) listBuiltShards(kind layout.ShardKind, node cluster.NodeID) (indexes []uint32) {
	for index := range a.window.Shards[kind] {
		if a.window.Shards[kind][index].Holders[0] == node {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes
}

// waitUntilEnded ends the attempt when the layout supersedes it.
func (a *attempt) waitUntilEnded() {
	defer a.executionTimer.Stop()
	for a.ctx.Err() == nil {
		changed := a.host.Layouts.LayoutChanged()
		if !canCommit(a.host.Layouts.Layout(), a.Round) {
			a.cancel(&failure{Message: errSuperseded.Error()})
		}
		select {
		case <-changed:
		case <-a.ctx.Done():
		}
	}
}

func (a *attempt) releaseMemory() {
	if a.source != nil && a.source.splitter != nil {
		a.source.splitter.Release()
	}
}

// startTask runs task concurrently. Its error ends the attempt.
func (a *attempt) startTask(task func() error) {
	a.tasks.Go(func() { a.checkError(task()) })
}

// forEachIndex is startTask for each index below count, and waits for those tasks.
func (a *attempt) forEachIndex(count int, task func(index int) error) error {
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() { a.checkError(task(index)) })
	}
	group.Wait()
	return context.Cause(a.ctx)
}

func (a *attempt) checkError(err error) {
	if err != nil {
		a.cancel(err)
	}
}

// failAfterPeer ends the attempt with err, which is probably only a consequence of the failure of a peer.
func (a *attempt) failAfterPeer(err error) {
	_ = platform.Sleep(a.ctx, peerReportDelay)
	a.cancel(err)
}

func (a *attempt) execute(stamp watermark.Stamp) {
	var err error
	if a.view, err = a.host.waitForStamp(a.ctx, stamp); err != nil {
		a.cancel(err)
		return
	}
	if rules := a.view.Stamp().Rules; rules != stamp.Rules {
		a.cancel(&failure{Message: fmt.Sprintf("rules version is %d, expected %d", rules, stamp.Rules)})
		return
	}
	if a.stamp = stamp; a.source != nil {
		a.startTask(a.source.run)
	}
	for index, j := range a.joins {
		a.startTask(func() error { return a.runJoin(index, j) })
	}
	a.startTask(a.buildRowShards)
	a.tasks.Wait()
	for range cap(a.finishedStreams) {
		if a.waitFor(a.finishedStreams) != nil {
			return
		}
	}
	a.updateWorkPerRow()
	a.cancel(errFinished)
}

func (h *Host) waitForStamp(ctx context.Context, stamp watermark.Stamp) (*tombstone.View, error) {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	return h.Tombstones.WaitFor(ctx, max(stamp.Sequence, stamp.Rules))
}

func (a *attempt) waitFor(event <-chan struct{}) error {
	select {
	case <-event:
		return nil
	case <-a.ctx.Done():
		return context.Cause(a.ctx)
	}
}

// getResult requires that the attempt has ended.
func (a *attempt) getResult() *result {
	if err := context.Cause(a.ctx); !errors.Is(err, errFinished) {
		return &result{Failure: asFailure(a.host.localID, err)}
	}
	return new(a.result)
}

func (a *attempt) updateResult(update func(*result)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	update(&a.result)
}

func (a *attempt) claimStream(key streamKey) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	defer delete(a.expectedStreams, key)
	return a.expectedStreams[key]
}

// peerStream attributes its errors to node.
type peerStream struct {
	io.ReadCloser
	attempt *attempt
	node    cluster.NodeID
}

func (a *attempt) openStream(method transport.StreamMethod[streamRequest], node cluster.NodeID, linkShard uint32) (peerStream, error) {
	stream, err := method.Open(a.ctx, a.host.Transport, transport.To(node), &streamRequest{Round: a.Round, LinkShard: linkShard})
	return peerStream{stream, a, node}, attributeError(node, err)
}

func (s peerStream) Read(buffer []byte) (int, error) {
	count, err := s.ReadCloser.Read(buffer)
	if status.Is(err, status.Gone) {
		s.attempt.failAfterPeer(attributeError(s.node, err))
	}
	return count, attributeError(s.node, err)
}

// readEnd fails unless the stream has no further byte and its sender has succeeded.
func (s peerStream) readEnd() error {
	count, err := io.Copy(io.Discard, s.ReadCloser)
	if err == nil && count > 0 {
		err = fmt.Errorf("a stream has %d bytes after its last message", count)
	}
	return attributeError(s.node, err)
}
