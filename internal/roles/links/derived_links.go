package links

import (
	"context"
	"errors"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/links/discovery"
)

const (
	// derivedLinksTimeout allows for a search that probes every row shard.
	derivedLinksTimeout = 10 * time.Minute
	// discoveryTimeout spans a pass, the pause after it and the next one.
	discoveryTimeout = 15 * time.Second
)

var (
	waitForDiscoveryMethod    = transport.NewMethod[ledger.SequenceRequest, ledger.SequenceRequest]("erasure.wait_for_discovery")
	resolveDerivedLinksMethod = transport.NewMethod[derivedLinksRequest, ledger.SequenceRequest]("erasure.settle_derived_links")
)

type derivedLinksRequest struct {
	// Rows is encoded link rows with discovery.MarkerRequest.Markers, and Limit is ledger.LinkBatch.Limit.
	Rows  []byte          `json:"rows"`
	Limit watermark.Stamp `json:"limit"`
}

// WaitForDiscovery implements store.LinkLedger.
func (c *Client) WaitForDiscovery(ctx context.Context, sequence logpos.Sequence) (logpos.Sequence, error) {
	if _, err := ledger.CallLeader(ctx, c.control, discoveryTimeout, waitForDiscoveryMethod, &ledger.SequenceRequest{Sequence: sequence}); err != nil {
		return 0, err
	}
	head, err := c.heads.ReadLedgerHead(ctx) // The layout then has every commit.
	if err != nil {
		return 0, err
	}
	return head.Sequence, nil
}

// CommitDerivedLinks implements store.LinkLedger.
func (c *Client) CommitDerivedLinks(ctx context.Context, rows []record.Row, limit watermark.Stamp) error {
	_, err := ledger.CallLeader(ctx, c.control, derivedLinksTimeout, resolveDerivedLinksMethod, &derivedLinksRequest{Rows: record.AppendBatch(nil, rows), Limit: limit})
	return err
}

func (s *evidenceStore) handleWaitForDiscovery(ctx context.Context, _ cluster.NodeID, request *ledger.SequenceRequest) (*ledger.SequenceRequest, error) {
	if err := s.Ledger.WaitUntil(ctx, func() bool { return s.Ledger.State().GetLastDiscovered() >= request.Sequence }); err != nil {
		return nil, status.Errorf(status.Unavailable, "wait for the discovery through sequence %d: %v", request.Sequence, err)
	}
	if err := s.throttle.waitForTurn(ctx); err != nil {
		return nil, status.Errorf(status.Unavailable, "%v: %v", discovery.ErrUnresolvedTraces, err)
	}
	return &ledger.SequenceRequest{Sequence: s.Ledger.Head()}, nil
}

// handleResolveDerivedLinks returns the head. No log has these markers, so a read barrier cannot replace a failed search.
func (s *evidenceStore) handleResolveDerivedLinks(ctx context.Context, _ cluster.NodeID, request *derivedLinksRequest) (*ledger.SequenceRequest, error) {
	var markers record.Batch
	if err := record.DecodeBatch(&markers, request.Rows); err != nil {
		return nil, status.Errorf(status.InvalidArgument, "decode the derived links: %v", err)
	}
	if err := s.checkCallSpace(len(markers.Rows)); err != nil {
		return nil, err
	}
	if err := s.Sequencer.WaitUntilCurrent(ctx); err != nil {
		return nil, err
	}
	err := s.searchMarkers(ctx, link.ListMarkers(markers.Rows), &request.Limit)
	if err == nil || errors.Is(err, discovery.ErrUnresolvedTraces) {
		s.throttle.isScanning.Store(err != nil)
	}
	if err != nil {
		return nil, status.Errorf(status.Unavailable, "append the link tombstones of derived links: %v", err)
	}
	return &ledger.SequenceRequest{Sequence: s.Ledger.Head()}, nil
}

// evidenceStore serves the links that have no link row: derived links, retained links and shared traces.
type evidenceStore struct {
	*Searcher
	throttle *scanThrottle
}
