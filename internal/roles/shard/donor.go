package shard

import (
	"context"
	"io"
	"time"

	"golang.org/x/time/rate"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/transfer"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/store"
)

const describeTimeout = 5 * time.Second

// description is the state of the copy of a shard on one node. It is empty if there is none.
type description struct {
	// Segments lists the committed segments in order.
	Segments []store.SegmentInfo `json:"segments"`
	// PlannedVersion is the Window.Version as of which HasPendingMerge holds.
	PlannedVersion  layout.Version `json:"planned_version"`
	HasPendingMerge bool           `json:"has_pending_merge,omitempty"`
}

// hasIntact reports whether intact segments cover rounds.
func (d *description) hasIntact(rounds store.Range) bool {
	for _, candidate := range d.Segments {
		if !candidate.IsCorrupt && candidate.Offsets.Contains(rounds.After+1) {
			rounds.After = candidate.Offsets.Through
		}
	}
	return rounds.After >= rounds.Through
}

type fetchRequest struct {
	Shard   layout.ShardID  `json:"shard"`
	Rounds  store.Range     `json:"rounds"`
	Minimum watermark.Stamp `json:"minimum"`
	// IsSalvage selects store.Chain.SendReadable.
	IsSalvage bool `json:"is_salvage,omitempty"`
}

var (
	describeMethod = transport.NewMethod[layout.ShardID, description]("shard.describe")
	fetchMethod    = transport.NewStreamMethod[fetchRequest]("shard.fetch")
)

// serveDonations lets other nodes copy the segments of this one.
func (h *Host) serveDonations() {
	checkIntactMethod.Handle(h.config.Transport, h.checkIntact)
	describeMethod.Handle(h.config.Transport, func(_ context.Context, _ cluster.NodeID, id *layout.ShardID) (*description, error) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		response := new(description)
		if held := h.shards[*id]; held != nil {
			response.Segments, _ = held.chain.ListSegments()
			response.HasPendingMerge = held.job.kind >= jobDropAttempt
			if held.job.window != nil {
				response.PlannedVersion = held.job.window.Version
			}
		}
		return response, nil
	})
	fetchMethod.Handle(h.config.Transport, func(ctx context.Context, _ cluster.NodeID, request *fetchRequest, destination io.Writer) error {
		h.mutex.Lock()
		held := h.shards[request.Shard]
		h.mutex.Unlock()
		switch {
		case held == nil:
			return status.Errorf(status.OutOfRange, "node %s does not hold shard %v", h.config.View.LocalID(), request.Shard)
		case request.IsSalvage:
			return held.chain.SendReadable(ctx, destination, request.Rounds, request.Minimum)
		}
		return held.chain.Send(ctx, destination, request.Rounds, request.Minimum)
	})
}

// describeCopy returns the state of shard id on node.
func (h *Host) describeCopy(ctx context.Context, node cluster.NodeID, id layout.ShardID) (*description, error) {
	if h.config.View.IsDown(node) {
		return nil, status.Errorf(status.Unavailable, "node %s is down", node)
	}
	ctx, cancel := context.WithTimeout(transport.WithFailover(ctx), describeTimeout)
	defer cancel()
	return describeMethod.Call(ctx, h.config.Transport, transport.To(node), &id)
}

// newOpener returns a function that completes template and sends it to node. limiter may be nil.
func (h *Host) newOpener(node cluster.NodeID, template fetchRequest, limiter *rate.Limiter) store.OpenStream {
	return func(ctx context.Context, rounds store.Range, minimum watermark.Stamp) (io.ReadCloser, error) {
		request := template
		request.Rounds, request.Minimum = rounds, minimum
		stream, err := fetchMethod.Open(ctx, h.config.Transport, transport.To(node), &request)
		if err != nil {
			return nil, err
		}
		return transfer.LimitStream(ctx, stream, limiter), nil
	}
}
