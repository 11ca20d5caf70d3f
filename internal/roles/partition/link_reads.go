package partition

import (
	"context"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/stores/store"
)

// OpenSpillThrough is OpenSpill for a reader that needs no offset above through. It succeeds while later builds lag.
func (h *Host) OpenSpillThrough(ctx context.Context, partition cluster.PartitionID, through uint64) (*store.Snapshot, error) {
	r, err := h.findReplica(partition)
	if err != nil {
		return nil, err
	}
	if r.spill.Status().Through < through {
		return r.openSpill(ctx)
	}
	if _, err := r.confirmLeadership(ctx, confirmationInterval); err != nil {
		return nil, err
	}
	return r.spill.Snapshot(), nil
}
