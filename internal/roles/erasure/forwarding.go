package erasure

import (
	"context"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/erasure/receipt"
	"github.com/torvik/tombline/internal/roles/links"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// This file forwards the names that assembly/node and roles/export still use to the packages that define them.

type (
	// LinkConfig is links.Config.
	LinkConfig = links.Config
	// DownloadReport is ledger.DownloadReport.
	DownloadReport = ledger.DownloadReport
)

// UnknownRules is ledger.UnknownRules.
const UnknownRules = ledger.UnknownRules

// The forwarded functions.
var (
	ListUnresolvedExports = ledger.ListUnresolvedExports
	EncodeTraceHashes     = ledger.EncodeTraceHashes
)

type (
	linkClient    = links.Client
	receiptClient = receipt.Client
)

// SettlePendingMarkers is links.Client.CommitLinkTombstones.
func (c *Client) SettlePendingMarkers(ctx context.Context, partition cluster.PartitionID, encodedRows string) error {
	return c.Links.CommitLinkTombstones(ctx, partition, encodedRows)
}

// SettleResentMarkers is links.Client.CommitResentLinkTombstones.
func (c *Client) SettleResentMarkers(ctx context.Context, partition cluster.PartitionID, encodedRows string) error {
	return c.Links.CommitResentLinkTombstones(ctx, partition, encodedRows)
}

// Head is ledger.Replica.Head.
func (s *Service) Head() uint64 { return s.Ledger.Head() }

// GetLinkRules is links.Searcher.GetLinkRules.
func (s *Service) GetLinkRules() (uint64, bool) { return s.Links.GetLinkRules() }

// SkipLostSequences is restore.Recoverer.SkipLostSequences.
func (s *Service) SkipLostSequences(ctx context.Context, seenSequence uint64) error {
	return s.Recoverer.SkipLostSequences(ctx, seenSequence)
}

// RecoverLedger is restore.Recoverer.RecoverLedger.
func (s *Service) RecoverLedger(ctx context.Context, tombstones *tombstone.Set) (uint64, error) {
	return s.Recoverer.RecoverLedger(ctx, tombstones)
}

// WaitForRestoredTombstones is ledgersync.Syncer.WaitForRestoredTombstones.
func (c *Client) WaitForRestoredTombstones(ctx context.Context) error {
	return c.Syncer.WaitForRestoredTombstones(ctx)
}
