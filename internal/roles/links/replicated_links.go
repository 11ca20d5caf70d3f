package links

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/stores/store"
)

const (
	// maxLowDiskDepositBytes is the backlog that the disk reserve of a controller takes: about what one resolution reads.
	maxLowDiskDepositBytes = 6 << 20
	depositRecheckInterval = 200 * time.Millisecond
)

var errDepositBacklogFull = status.Errorf(status.Overloaded, "a controller is below its disk reserve, and has %d bytes of deposited links", maxLowDiskDepositBytes)

var replicateLinksMethod = transport.NewMethod[store.ReplicatedLinkBatch, struct{}]("erasure.deposit_links")

// ReplicateDerivedLinks implements store.LinkLedger.
func (c *Client) ReplicateDerivedLinks(ctx context.Context, linkBatch *store.ReplicatedLinkBatch) error {
	_, err := control.Call(ctx, c.control, replicateLinksMethod, linkBatch)
	return err
}

func (s *evidenceStore) handleReplicateLinks(ctx context.Context, _ cluster.NodeID, linkBatch *store.ReplicatedLinkBatch) (*struct{}, error) {
	if !linkBatch.IsLost && s.Controller.HasControllerBelowDiskReserve() {
		if err := s.checkDepositBacklog(); err != nil {
			return nil, err
		}
	}
	return s.Ledger.Commands.AddReplicatedLinks.Propose(ctx, linkBatch)
}

// checkDepositBacklog returns errDepositBacklogFull once the deposits have maxLowDiskDepositBytes. Their senders keep the links and retry.
func (s *evidenceStore) checkDepositBacklog() error {
	// Each retry would read the whole backlog again.
	if fullAt := s.depositsFullAt.Load(); fullAt != nil && time.Since(*fullAt) < depositRecheckInterval {
		return errDepositBacklogFull
	}
	isFull, err := ledger.HasReplicatedLinkBytes(s.Group, maxLowDiskDepositBytes)
	if isFull {
		s.depositsFullAt.Store(new(time.Now()))
		return errDepositBacklogFull
	}
	return err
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
