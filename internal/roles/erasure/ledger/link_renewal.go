package ledger

import (
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/replication/control"
)

// LinkRenewalGate covers the fields that keep the link tombstones of an erasure for one horizon after its completion.
var LinkRenewalGate = version.NewGate("erasure.link_renewal", 3)

// LinkRenewal postpones the expiry of the LinkBatch that ends at Through. Batches expire in order, so it keeps all later ones too.
type LinkRenewal struct {
	Through   logpos.Sequence `json:"through"`
	ExpiresAt time.Duration   `json:"expires_at"`
}

// FindOpenLinkBatch returns the first batch that follows an open erasure, or nil.
func FindOpenLinkBatch(reader control.Reader, state State) (*LinkBatch, error) {
	var oldest *Erasure
	if err := ScanOpenErasures(reader, state, func(erasure Erasure) bool { oldest = &erasure; return false }); oldest == nil || err != nil {
		return nil, err
	}
	return FindLinkBatch(reader, oldest.Sequence)
}

// ComputeLinkRenewal returns what keeps the link tombstones of the open erasures for one horizon after uptime, or nil if they last that long.
func ComputeLinkRenewal(reader control.Reader, state State, uptime time.Duration) (*LinkRenewal, error) {
	batch, err := FindOpenLinkBatch(reader, state)
	if batch == nil || batch.ExpiresAt >= uptime+batch.Horizon {
		return nil, err
	}
	return &LinkRenewal{Through: batch.Through, ExpiresAt: uptime + batch.Horizon}, nil
}

// apply does nothing if r is nil.
func (r *LinkRenewal) apply(tx *control.Tx) error {
	if r == nil {
		return nil
	}
	var batch LinkBatch
	key := MakeKey(LinkBatchPrefix, uint64(r.Through))
	if found, err := ReadValue(tx, key, &batch); !found || err != nil {
		return err
	}
	batch.ExpiresAt = max(batch.ExpiresAt, r.ExpiresAt)
	return WriteValue(tx, key, batch)
}
