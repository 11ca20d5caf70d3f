package node

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/interfaces/token"
	"github.com/torvik/tombline/internal/roles/erasure/restore"
	"github.com/torvik/tombline/internal/roles/membership"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const offerRetryDelay = time.Second

// openTombstonesBeforeJoin opens the tombstone set with the cluster key of the data directory.
func (n *node) openTombstonesBeforeJoin() (*tombstone.Set, error) {
	clusterKey, err := membership.ReadClusterKey(n.env.FS, n.DataDirectory, n.Secret)
	if err != nil {
		return nil, err
	}
	return tombstone.Open(n.env, n.getPath(datadir.Tombstones), datadir.DeriveDigestKey(clusterKey))
}

// offerLedger implements membership.Config.OfferLedger.
func (n *node) offerLedger(ctx context.Context) error {
	tombstones, err := n.openTombstonesBeforeJoin()
	if errors.Is(err, fs.ErrNotExist) {
		return nil // The node has never joined.
	}
	if err != nil {
		return err
	}
	return errors.Join(
		restore.OfferTombstones(ctx, n.controlClient, tombstones),
		tombstones.Close(),
		token.OfferRevocations(ctx, n.env, n.controlClient, n.getPath(datadir.Revocations)),
	)
}

// offerLateTombstones repeats the offer after each gap and rule change, until ctx ends. A partition
// log can deliver entries of lost controllers until the set has passed their sequences.
func (n *node) offerLateTombstones(ctx context.Context) {
	var offered watermark.Stamp
	for ctx.Err() == nil {
		changed := n.tombstones.Changed()
		if stamp := n.tombstones.View().Stamp(); stamp.Rules != offered.Rules || restore.MayContainGap(offered.Sequence, stamp.Sequence) {
			if err := restore.OfferTombstones(ctx, n.controlClient, n.tombstones); err != nil {
				if platform.Sleep(ctx, offerRetryDelay) == nil {
					n.env.Logger.Warn("offering tombstones to the ledger failed", "error", err)
				}
				continue
			}
			offered = stamp
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (n *node) getTombstoneSequence() logpos.Sequence {
	if !n.isStarted.Load() {
		return 0
	}
	return n.tombstones.View().Stamp().Sequence
}
