package ledgersync

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/links/provisional"
)

// A node that scans reads the head through its caller, and a delegate through the node of the query. Each
// has one read and one poll in flight for each route, so the calls follow neither the reads nor their waits.

const (
	// A delegate asks the controllers itself if its call fails: it may not reach the node that has reached it. It also
	// does so after originTimeout, which is long because that node is mostly slow when the controllers are.
	originTimeout = 5 * time.Second
	// A poll ends after pollTimeout without a removal. Meanwhile the node of
	// the query reads the head with a delay that doubles within these bounds.
	pollTimeout                        = time.Second
	minHeadPollDelay, maxHeadPollDelay = 20 * time.Millisecond, 100 * time.Millisecond
)

// readPeerHeadMethod is served by every node with ReadHead.
var readPeerHeadMethod = transport.NewMethod[peerHeadRequest, peerHead]("erasure.read_peer_head")

type peerHeadRequest struct {
	Known provisional.Version `json:"known,omitzero"`
	// Origin, unless 0, is the node that the callee asks in turn; see provisional.WithOrigin.
	Origin cluster.NodeID `json:"origin,omitempty"`
	// IsPoll asks for provisional.Set.Poll. The response then has no Sequence, and is not linearizable.
	IsPoll bool `json:"is_poll,omitempty"`
}

// peerHead has those fields of a Head that matter behind its read barrier.
type peerHead struct {
	Sequence    logpos.Sequence
	Provisional provisional.Delta
}

func (h *peerHead) listNumbers() [5]*uint64 {
	delta := &h.Provisional
	return [...]*uint64{(*uint64)(&h.Sequence), (*uint64)(&delta.Sequence), (*uint64)(&delta.Epoch), &delta.AddedCount, &delta.RemovedCount}
}

func (h *peerHead) AppendBinary(dst []byte) ([]byte, error) {
	for _, number := range h.listNumbers() {
		dst = binary.AppendUvarint(dst, *number)
	}
	return append(dst, h.Provisional.Hashes...), nil
}

func (h *peerHead) UnmarshalBinary(data []byte) error {
	input := codec.Decoder{Data: data}
	for _, number := range h.listNumbers() {
		*number = input.ReadUvarint()
	}
	if input.Failed {
		return errors.New("the ledger head of a peer is truncated")
	}
	h.Provisional.Hashes = bytes.Clone(input.Data)
	return nil
}

// peerRoute identifies the calls that can share a round trip. Its peer is 0 for the controllers.
type peerRoute struct {
	peer, origin cluster.NodeID
	isPoll       bool
}

// ReadHeadOnNode is ReadHead on peer, which may be this node. It advances the ProvisionalSet of both.
func (r *HeadReader) ReadHeadOnNode(ctx context.Context, peer cluster.NodeID) (logpos.Sequence, error) {
	route := peerRoute{peer: peer, origin: provisional.FindOrigin(ctx)}
	shared := r.peerReads.acquireRead(route)
	defer r.peerReads.releaseRead(route)
	return shared.readHead(ctx, func() (logpos.Sequence, error) { return r.callPeer(ctx, route, r.entries.View().Version) })
}

// pollRemoval is provisional.Set.Poll. It asks the controllers if peer is 0.
func (r *HeadReader) pollRemoval(ctx context.Context, peer cluster.NodeID, known provisional.Version) error {
	if r.entries.View().HasRemovedSince(known) {
		return nil
	}
	route := peerRoute{peer: peer, origin: provisional.FindOrigin(ctx), isPoll: true}
	shared := r.peerReads.acquireRead(route)
	defer r.peerReads.releaseRead(route)
	return shared.poll(ctx, func() (err error) {
		switch current := r.entries.View().Version; {
		case current.HasRemovedSince(known):
		case peer == 0:
			err = r.pollControllers(ctx, current)
		default:
			_, err = r.callPeer(ctx, route, current)
		}
		return err
	})
}

func (r *HeadReader) pollControllers(ctx context.Context, known provisional.Version) error {
	for startedAt, backoff := time.Now(), (platform.Backoff{Min: minHeadPollDelay, Max: maxHeadPollDelay}); ; {
		if _, err := r.ReadHead(ctx); err != nil || r.entries.View().HasRemovedSince(known) || time.Since(startedAt) >= pollTimeout {
			return err
		}
		if err := backoff.Wait(ctx); err != nil {
			return err
		}
	}
}

// callPeer makes one round trip on route. known is a version that this node has had.
func (r *HeadReader) callPeer(ctx context.Context, route peerRoute, known provisional.Version) (logpos.Sequence, error) {
	request := &peerHeadRequest{Known: known, Origin: route.origin, IsPoll: route.isPoll}
	head, err := readPeerHeadMethod.Call(transport.WithFailover(ctx), r.transport, transport.To(route.peer), request)
	if err != nil {
		return 0, status.Errorf(status.Unavailable, "read the erasure ledger through node %v: %v", route.peer, err)
	}
	ctx, cancel := context.WithTimeout(ctx, ledger.ReadTimeout)
	defer cancel()
	return head.Sequence, r.entries.Apply(ctx, head.Provisional)
}

func (r *HeadReader) handleReadPeerHead(ctx context.Context, _ cluster.NodeID, request *peerHeadRequest) (_ *peerHead, err error) {
	// A call to this node has the values of the context of its caller.
	ctx = provisional.WithOrigin(ctx, 0)
	var response peerHead
	hasOrigin := request.Origin != 0 && request.Origin != r.transport.LocalID()
	if hasOrigin {
		response.Sequence, err = r.forwardToOrigin(ctx, request)
	}
	switch {
	case hasOrigin && err == nil:
	case request.IsPoll:
		err = r.pollRemoval(ctx, 0, request.Known)
	default:
		response.Sequence, err = r.ReadHead(ctx)
	}
	response.Provisional = r.entries.View().ComputeDelta(request.Known)
	return &response, err
}

func (r *HeadReader) forwardToOrigin(ctx context.Context, request *peerHeadRequest) (logpos.Sequence, error) {
	ctx, cancel := context.WithTimeout(ctx, originTimeout)
	defer cancel()
	if request.IsPoll {
		return 0, r.pollRemoval(ctx, request.Origin, request.Known)
	}
	return r.ReadHeadOnNode(ctx, request.Origin)
}
