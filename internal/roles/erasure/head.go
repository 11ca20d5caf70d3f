package erasure

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
)

// barrierPollInterval spaces the round trips of a read that waits for a read barrier.
const barrierPollInterval = 100 * time.Millisecond

// readPeerHeadMethod is served by every node with ReadHead.
var readPeerHeadMethod = transport.NewMethod[struct{}, sequenceRequest]("erasure.read_peer_head")

// headRead is one round trip for the ledger head. response and err are set before done is closed.
type headRead struct {
	done     chan struct{}
	response *headResponse
	err      error
}

// headReads hands each caller a round trip that has not started yet (I9).
type headReads struct {
	mutex     sync.Mutex
	next      *headRead
	requested chan struct{}
	closed    <-chan struct{}
}

func (h *headReads) joinNext() *headRead {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.next == nil {
		h.next = &headRead{done: make(chan struct{})}
		h.requested <- struct{}{} // There is room: one value is sent for each round trip, and received before takeNext.
	}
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
// call (I11), and its layout every commit (I12). It also covers the link tombstones of every
// acknowledged batch (I14). Without a controller quorum the error is status.Unavailable.
func (c *Client) ReadHead(ctx context.Context) (uint64, error) {
	head, err := c.readLedgerHead(ctx)
	if err != nil {
		return 0, err
	}
	if wait, isOptional := ctx.Value(barrierWaitKey{}).(*BarrierWait); isOptional {
		var sequence uint64
		sequence, wait.Err = c.waitForBarrier(ctx, head, wait.Timeout)
		return max(sequence, head.Sequence), nil
	}
	return c.waitForBarrier(ctx, head, readTimeout)
}

// ReadDiscoveredHead is ReadHead that also covers the link tombstones of every erasure filed before the call.
func (c *Client) ReadDiscoveredHead(ctx context.Context) (uint64, error) {
	shared, err := c.readLedgerHead(ctx)
	if err != nil {
		return 0, err
	}
	head := *shared
	head.BarrierSequence = head.Sequence
	return c.waitForBarrier(ctx, &head, 2*readTimeout)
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

// waitForBarrier returns the head sequence once discovery has passed the read barrier of head.
func (c *Client) waitForBarrier(ctx context.Context, head *headResponse, timeout time.Duration) (_ uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for barrier := head.BarrierSequence; head.Discovered < barrier || head.LacksWitnesses; {
		mayLackBarrier := head.LacksWitnesses
		if err = platform.Sleep(ctx, barrierPollInterval); err == nil {
			head, err = c.readLedgerHead(ctx)
		}
		if err != nil {
			return 0, status.Errorf(status.Unavailable, "a batch has named an erased subject in a new trace, or the controllers were restarted or recovered, "+
				"and the search for links has not ended: it needs a leader for every partition and a copy of every link shard")
		}
		if mayLackBarrier {
			barrier = head.BarrierSequence
		}
	}
	return head.Sequence, nil
}

// ReadHeadOnNode is ReadHead on peer, which may be this node.
func (c *Client) ReadHeadOnNode(ctx context.Context, peer cluster.NodeID) (uint64, error) {
	head, err := readPeerHeadMethod.Call(transport.WithFailover(ctx), c.transport, transport.To(peer), &struct{}{})
	if err != nil {
		return 0, status.Errorf(status.Unavailable, "read the erasure ledger through node %v: %v", peer, err)
	}
	return head.Sequence, nil
}

func (c *Client) handleReadPeerHead(ctx context.Context, _ cluster.NodeID, _ *struct{}) (*sequenceRequest, error) {
	head, err := c.ReadHead(ctx)
	return &sequenceRequest{Sequence: head}, err
}

// readLedgerHead is ReadHead without the wait for a read barrier.
func (c *Client) readLedgerHead(ctx context.Context) (*headResponse, error) {
	timeout := time.NewTimer(readTimeout)
	defer timeout.Stop()
	read := c.headReads.joinNext()
	select {
	case <-read.done:
		return read.response, read.err
	case <-timeout.C:
		return nil, status.Errorf(status.Unavailable, "read the erasure ledger: no controller quorum answered within %s", readTimeout)
	case <-ctx.Done():
		return nil, status.Errorf(status.Unavailable, "read the erasure ledger: %v", ctx.Err())
	case <-c.headReads.closed:
		return nil, status.Errorf(status.Unavailable, "read the erasure ledger: the node is stopping")
	}
}

func (c *Client) runHeadReads(ctx context.Context) {
	for {
		select {
		case <-c.headReads.requested:
		case <-ctx.Done():
			return
		}
		read := c.headReads.takeNext()
		if read.response, read.err = c.fetchHead(ctx); read.err != nil {
			read.err = status.Errorf(status.Unavailable, "read the erasure ledger: %v", read.err)
		}
		close(read.done)
	}
}

func (c *Client) fetchHead(ctx context.Context) (*headResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	response, err := control.Call(ctx, c.control, readHeadMethod, &struct{}{})
	if err != nil {
		return nil, err
	}
	c.noteHead(response.Sequence)
	// A node that was paused or cut off can get this answer before that of a heartbeat.
	for changed := c.agent.MapChanged(); len(c.agent.Map().Partitions) < response.PartitionCount; changed = c.agent.MapChanged() {
		c.agent.ReportSoon()
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, fmt.Errorf("wait for a map with %d partitions: %w", response.PartitionCount, ctx.Err())
		}
	}
	_, err = c.agent.Layouts().WaitForLayout(ctx, response.LayoutVersion)
	return response, err
}
