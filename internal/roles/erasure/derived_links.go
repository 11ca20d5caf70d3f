package erasure

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
)

// derivedLinksTimeout allows for a search that probes every row shard.
const derivedLinksTimeout = 10 * time.Minute

var (
	waitForDiscoveryMethod   = transport.NewMethod[sequenceRequest, sequenceRequest]("erasure.wait_for_discovery")
	settleDerivedLinksMethod = transport.NewMethod[derivedLinksRequest, sequenceRequest]("erasure.settle_derived_links")
)

type derivedLinksRequest struct {
	// Rows is the encoded discovery.MarkerRequest.Rows, and Limit is linkBatch.Limit.
	Rows  []byte          `json:"rows"`
	Limit watermark.Stamp `json:"limit"`
}

// WaitForDiscovery implements store.LinkLedger.
func (c *Client) WaitForDiscovery(ctx context.Context, sequence uint64) (uint64, error) {
	if _, err := callLeader(ctx, c, settleTimeout, waitForDiscoveryMethod, &sequenceRequest{Sequence: sequence}); err != nil {
		return 0, err
	}
	head, err := c.readLedgerHead(ctx) // The layout then has every commit.
	if err != nil {
		return 0, err
	}
	return head.Sequence, nil
}

// SettleDerivedLinks implements store.LinkLedger.
func (c *Client) SettleDerivedLinks(ctx context.Context, rows []record.Row, limit watermark.Stamp) error {
	_, err := callLeader(ctx, c, derivedLinksTimeout, settleDerivedLinksMethod, &derivedLinksRequest{Rows: record.AppendBatch(nil, rows), Limit: limit})
	return err
}

func (s *Service) handleWaitForDiscovery(ctx context.Context, _ cluster.NodeID, request *sequenceRequest) (*sequenceRequest, error) {
	if err := s.stateChanged.WaitUntil(ctx, func() bool { return s.state.Load().getLastDiscovered() >= request.Sequence }); err != nil {
		return nil, status.Errorf(status.Unavailable, "wait for the discovery through sequence %d: %v", request.Sequence, err)
	}
	return &sequenceRequest{Sequence: s.Head()}, nil
}

// handleSettleDerivedLinks returns the head. No log has these markers, so a read barrier cannot replace a failed search.
func (s *Service) handleSettleDerivedLinks(ctx context.Context, _ cluster.NodeID, request *derivedLinksRequest) (*sequenceRequest, error) {
	var markers record.Batch
	if err := record.DecodeBatch(&markers, request.Rows); err != nil {
		return nil, status.Errorf(status.InvalidArgument, "decode the derived links: %v", err)
	}
	if err := s.waitUntilCurrent(ctx); err != nil {
		return nil, err
	}
	if err := s.searchMarkers(ctx, markers.Rows, &request.Limit); err != nil {
		return nil, status.Errorf(status.Unavailable, "append the link tombstones of derived links: %v", err)
	}
	return &sequenceRequest{Sequence: s.Head()}, nil
}

// limitToDerivedLinks lowers completed to the Limit of each link batch above the sequence acknowledged.
func limitToDerivedLinks(reader control.Reader, state ledgerState, acknowledged uint64, completed watermark.Stamp) (watermark.Stamp, error) {
	if acknowledged >= state.Links.DerivedThrough {
		return completed, nil
	}
	err := scanLinkBatches(reader, acknowledged, func(batch *linkBatch) bool {
		if batch.Limit != nil {
			completed = completed.Min(*batch.Limit).Max(state.Completed)
		}
		return completed != state.Completed && batch.Through < state.Links.DerivedThrough
	})
	return completed, err
}
