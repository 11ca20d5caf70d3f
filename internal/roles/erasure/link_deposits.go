package erasure

import (
	"context"
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/store"
)

const (
	// A key with depositPrefix ends in the limit of a store.LinkDeposit and a hash of its links.
	// Deposits concern only the stored records of this cluster, so they are outside KeyPrefix and its backups.
	depositPrefix = "deposits/"
	// Deposits share one search until they have maxSettledDepositBytes.
	maxSettledDepositBytes = 128 << 10
)

var depositLinksMethod = transport.NewMethod[store.LinkDeposit, struct{}]("erasure.deposit_links")

// DepositDerivedLinks implements store.LinkLedger.
func (c *Client) DepositDerivedLinks(ctx context.Context, deposit *store.LinkDeposit) error {
	_, err := control.Call(ctx, c.control, depositLinksMethod, deposit)
	return err
}

func (s *Service) serveDeposits() {
	addCommand := registerLinkCommand(s, depositLinksMethod.Name(), func(w *ledgerWriter, deposit *store.LinkDeposit) error {
		if deposit.IsLost {
			w.state.Links.LostAt = w.tx.Time().UnixNano()
			return nil
		}
		return writeValue(w.tx, makeKey(depositPrefix, deposit.Limit.Sequence, deposit.Limit.Rules, xxh3.Hash(deposit.Links)), deposit)
	})
	deleteCommand := registerLinkCommand(s, "erasure.delete_deposits", func(w *ledgerWriter, keys *[][]byte) error {
		for _, key := range *keys {
			w.tx.Delete(key)
		}
		return nil
	})
	control.HandleOnLeader(s.group, depositLinksMethod, func(ctx context.Context, _ cluster.NodeID, deposit *store.LinkDeposit) (*struct{}, error) {
		return addCommand.Propose(ctx, deposit)
	})
	s.group.RunWhileLeader(func(ctx context.Context) { s.runDepositSettlement(ctx, deleteCommand) })
}

// runDepositSettlement settles and deletes deposits while this controller leads.
func (s *Service) runDepositSettlement(ctx context.Context, deleteCommand control.Command[[][]byte, struct{}]) {
	for backoff := (platform.Backoff{Min: minRetryDelay, Max: maxRetryDelay}); ctx.Err() == nil; {
		ledgerChanged := s.stateChanged.Changed()
		keys, deposits, err := readOldestDeposits(s.group)
		if err == nil && len(keys) > 0 {
			if err = s.links.SettleDeposits(ctx, deposits); err == nil {
				err = propose(ctx, deleteCommand, &keys)
			}
		}
		if err != nil {
			if backoff.IsLastBelowMax() && ctx.Err() == nil {
				s.env.Logger.Info("deposited links are waiting for discovery", "error", err)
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

func readOldestDeposits(reader control.Reader) (keys [][]byte, deposits []store.LinkDeposit, err error) {
	sizeBytes := 0
	scanError := reader.Scan([]byte(depositPrefix), control.PrefixEnd([]byte(depositPrefix)), false, func(key, value []byte) bool {
		var deposit store.LinkDeposit
		err = decodeValue(key, value, &deposit)
		keys, deposits, sizeBytes = append(keys, append([]byte(nil), key...)), append(deposits, deposit), sizeBytes+len(deposit.Links)
		return err == nil && sizeBytes < maxSettledDepositBytes
	})
	return keys, deposits, errors.Join(err, scanError)
}

// limitToDeposits lowers completed to the limit of each deposit.
func limitToDeposits(reader control.Reader, state ledgerState, completed watermark.Stamp) (watermark.Stamp, error) {
	err := reader.Scan([]byte(depositPrefix), control.PrefixEnd([]byte(depositPrefix)), false, func(key, _ []byte) bool {
		limit := watermark.Stamp{Sequence: getLastNumber(key[:len(key)-16]), Rules: getLastNumber(key[:len(key)-8])}
		completed = completed.Min(limit).Max(state.Completed)
		return completed != state.Completed
	})
	return completed, err
}
