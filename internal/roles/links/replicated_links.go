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

var replicateLinksMethod = transport.NewMethod[store.LinkDeposit, struct{}]("erasure.deposit_links")

// DepositDerivedLinks implements store.LinkLedger.
func (c *Client) DepositDerivedLinks(ctx context.Context, deposit *store.LinkDeposit) error {
	_, err := control.Call(ctx, c.control, replicateLinksMethod, deposit)
	return err
}

func (s *evidenceStore) handleReplicateLinks(ctx context.Context, _ cluster.NodeID, deposit *store.LinkDeposit) (*struct{}, error) {
	return s.Ledger.Commands.AddDeposit.Propose(ctx, deposit)
}

// runReplicatedLinkResolution settles and deletes deposits while this controller leads.
func (s *evidenceStore) runReplicatedLinkResolution(ctx context.Context) {
	for backoff := (platform.Backoff{Min: ledger.MinRetryDelay, Max: ledger.MaxRetryDelay}); ctx.Err() == nil; {
		ledgerChanged := s.Ledger.Changed()
		keys, deposits, err := ledger.ReadOldestReplicatedLinks(s.Group)
		if err == nil && len(keys) > 0 {
			if err = s.config.SettleDeposits(ctx, deposits); err == nil {
				err = ledger.Propose(ctx, s.Ledger.Commands.DeleteDeposits, &keys)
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
