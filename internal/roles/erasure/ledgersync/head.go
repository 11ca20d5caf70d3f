package ledgersync

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/links/provisional"
	"github.com/torvik/tombline/internal/roles/membership"
)

// barrierPollInterval spaces the round trips of a read that waits for a read barrier.
const barrierPollInterval = 100 * time.Millisecond

// HeadReader reads the ledger head linearizably. Concurrent reads of one node share a round trip.
type HeadReader struct {
	control   *control.Client
	agent     *membership.Agent
	transport *transport.Transport
	syncer    *Syncer
	headReads headReads
	peerReads sharedReads
	entries   *provisional.Set

	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// NewHeadReader returns the reader of the node of syncer, which it informs of each head.
func NewHeadReader(syncer *Syncer) *HeadReader {
	ctx, cancel := context.WithCancel(context.Background())
	r := &HeadReader{
		control: syncer.control, agent: syncer.agent, transport: syncer.transport, syncer: syncer,
		headReads: headReads{requested: make(chan struct{}, 1), closed: ctx.Done()}, cancel: cancel,
	}
	r.entries = provisional.NewSet(syncer.tombstones, func(ctx context.Context, peer cluster.NodeID) error {
		_, err := r.ReadHeadOnNode(ctx, peer)
		return err
	})
	r.entries.Poll = r.pollRemoval
	readPeerHeadMethod.Handle(r.transport, r.handleReadPeerHead)
	r.goroutines.Go(func() { r.runHeadReads(ctx) })
	return r
}

// ProvisionalSet returns the set of this node, which each read of the head advances.
func (r *HeadReader) ProvisionalSet() *provisional.Set { return r.entries }

// Close stops the goroutine of r. Later reads fail.
func (r *HeadReader) Close() {
	r.cancel()
	r.goroutines.Wait()
}

// headRead is one round trip for the ledger head. response and err are set before done is closed.
type headRead struct {
	// needsEntries is set if a caller applies Head.Provisional.
	needsEntries bool
	done         chan struct{}
	response     *Head
	err          error
}

// headReads hands each caller a round trip that has not started yet (I9).
type headReads struct {
	mutex     sync.Mutex
	next      *headRead
	requested chan struct{}
	closed    <-chan struct{}
}

func (h *headReads) joinNext(needsEntries bool) *headRead {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.next == nil {
		h.next = &headRead{done: make(chan struct{})}
		h.requested <- struct{}{} // There is room: one value is sent for each round trip, and received before takeNext.
	}
	h.next.needsEntries = h.next.needsEntries || needsEntries
	return h.next
}

func (h *headReads) takeNext() *headRead {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	read := h.next
	h.next = nil
	return read
}

// ReadHead returns a sequence that is at least that of every erasure filed before
// the call. On return the map of this node has every partition that existed at the
// call (I11), and its layout every commit (I12). The late links of every acknowledged batch have their link
// tombstones through it, or are in ProvisionalSet (I14). Without a controller quorum the error is status.Unavailable.
func (r *HeadReader) ReadHead(ctx context.Context) (logpos.Sequence, error) {
	head, err := r.readSharedHead(ctx, true)
	if err != nil {
		return 0, err
	}
	if wait, isOptional := ctx.Value(barrierWaitKey{}).(*BarrierWait); isOptional {
		var sequence logpos.Sequence
		sequence, wait.Err = r.waitForBarrier(ctx, head, 0, wait.Timeout)
		return max(sequence, head.Sequence), nil
	}
	return r.waitForBarrier(ctx, head, 0, ledger.ReadTimeout)
}

// ReadDiscoveredHead is ReadHead that also covers the link tombstones of every erasure filed before the call.
func (r *HeadReader) ReadDiscoveredHead(ctx context.Context) (logpos.Sequence, error) {
	head, err := r.readSharedHead(ctx, true)
	if err != nil {
		return 0, err
	}
	return r.waitForBarrier(ctx, head, head.Sequence, 2*ledger.ReadTimeout)
}

// BarrierWait limits the wait of one ReadHead for a read barrier to Timeout. If that ends first, the
// call sets Err and succeeds. Its caller must then return no span or log record.
type BarrierWait struct {
	Timeout time.Duration
	Err     error
}

type barrierWaitKey struct{}

// WithBarrierWait returns a context that applies wait to ReadHead.
func WithBarrierWait(ctx context.Context, wait *BarrierWait) context.Context {
	return context.WithValue(ctx, barrierWaitKey{}, wait)
}

// waitForBarrier returns the head sequence once the read barrier of head has ended, and discovery has reached minDiscovered. Only then
// does it apply the provisional entries: the barrier may stand for entries which this node has and the controllers have lost.
func (r *HeadReader) waitForBarrier(ctx context.Context, head *Head, minDiscovered logpos.Sequence, timeout time.Duration) (_ logpos.Sequence, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for barrier := head.BarrierSequence; max(head.Discovered, head.SearchedBarrier) < barrier || head.Discovered < minDiscovered || head.MayLackLinks; {
		previous := head
		if err = platform.Sleep(ctx, barrierPollInterval); err == nil {
			head, err = r.readSharedHead(ctx, true)
		}
		if err != nil {
			return 0, status.Errorf(status.Unavailable, "a batch has named an erased subject in a new trace, or the controllers were restarted or recovered, "+
				"and the search for links has not ended: it needs a leader for every partition and a copy of every link shard")
		}
		if previous.MayLackLinks || previous.Provisional.Epoch != head.Provisional.Epoch {
			barrier = head.BarrierSequence
		}
	}
	delta := head.Provisional
	if delta.Epoch != r.entries.View().Epoch {
		// The link tombstones of lost entries follow the barrier that starts the epoch.
		delta.Sequence = head.Sequence
	}
	return head.Sequence, r.entries.Apply(ctx, delta)
}

// ReadLedgerHead is ReadHead without the wait for a read barrier, and without the provisional entries.
func (r *HeadReader) ReadLedgerHead(ctx context.Context) (*Head, error) {
	return r.readSharedHead(ctx, false)
}

func (r *HeadReader) readSharedHead(ctx context.Context, needsEntries bool) (*Head, error) {
	timeout := time.NewTimer(ledger.ReadTimeout)
	defer timeout.Stop()
	read := r.headReads.joinNext(needsEntries)
	select {
	case <-read.done:
		return read.response, read.err
	case <-timeout.C:
		return nil, status.Errorf(status.Unavailable, "read the erasure ledger: no controller quorum answered within %s", ledger.ReadTimeout)
	case <-ctx.Done():
		return nil, status.Errorf(status.Unavailable, "read the erasure ledger: %v", ctx.Err())
	case <-r.headReads.closed:
		return nil, status.Errorf(status.Unavailable, "read the erasure ledger: the node is stopping")
	}
}

func (r *HeadReader) runHeadReads(ctx context.Context) {
	for {
		select {
		case <-r.headReads.requested:
		case <-ctx.Done():
			return
		}
		read := r.headReads.takeNext()
		if read.response, read.err = r.fetchHead(ctx, read.needsEntries); read.err != nil {
			read.err = status.Errorf(status.Unavailable, "read the erasure ledger: %v", read.err)
		}
		close(read.done)
	}
}

func (r *HeadReader) fetchHead(ctx context.Context, needsEntries bool) (*Head, error) {
	ctx, cancel := context.WithTimeout(ctx, ledger.ReadTimeout)
	defer cancel()
	response, err := control.Call(ctx, r.control, readHeadMethod, &headRequest{Known: r.entries.View().Version, NeedsEntries: needsEntries})
	if err != nil {
		return nil, err
	}
	r.syncer.ObserveHead(response.Sequence)
	// A node that was paused or cut off can get this answer before that of a heartbeat.
	for changed := r.agent.MapChanged(); len(r.agent.Map().Partitions) < response.PartitionCount; changed = r.agent.MapChanged() {
		r.agent.ReportSoon()
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, fmt.Errorf("wait for a map with %d partitions: %w", response.PartitionCount, ctx.Err())
		}
	}
	_, err = r.agent.Layouts().WaitForLayout(ctx, response.LayoutVersion)
	return response, err
}
