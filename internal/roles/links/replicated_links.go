package links

import (
	"context"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/stores/store"
)

var replicateLinksMethod = transport.NewMethod[store.ReplicatedLinkBatch, struct{}]("erasure.deposit_links")

// ReplicateDerivedLinks implements store.LinkLedger.
func (c *Client) ReplicateDerivedLinks(ctx context.Context, linkBatch *store.ReplicatedLinkBatch) error {
	_, err := control.Call(ctx, c.control, replicateLinksMethod, linkBatch)
	return err
}

func (s *evidenceStore) handleReplicateLinks(ctx context.Context, _ cluster.NodeID, linkBatch *store.ReplicatedLinkBatch) (*struct{}, error) {
	return s.Ledger.Commands.AddReplicatedLinks.Propose(ctx, linkBatch)
}

// runReplicatedLinkResolution settles and deletes deposits while this controller leads.
func (s *evidenceStore) runReplicatedLinkResolution(ctx context.Context) {
	for backoff := (platform.Backoff{Min: ledger.MinRetryDelay, Max: ledger.MaxRetryDelay}); ctx.Err() == nil; {
		ledgerChanged := s.Ledger.Changed()
		keys, linkBatches, err := ledger.ReadOldestReplicatedLinks(s.Group)
		if err == nil && len(keys) > 0 {
			if err = s.config.CommitReplicatedLinks(ctx, linkBatches); err == nil {
				err = s.deleteDeferredLinks(ctx, linkBatches)
			}
			if err == nil {
				err = ledger.Propose(ctx, s.Ledger.Commands.DeleteReplicatedLinks, &keys)
			}
		}
		if err != nil {
			if backoff.IsLastBelowMax() && ctx.Err() == nil {
				s.Env.Logger.Info("deposited links are waiting for discovery", "error", err)
			}
			_ = backoff.Wait(ctx)
			continue
		}
		backoff.Reset()
		select {
		case <-ledgerChanged:
		case <-ctx.Done():
		}
	}
}
