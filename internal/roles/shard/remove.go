package shard

import (
	"cmp"
	"context"
	"fmt"

	"github.com/torvik/tombline/internal/roles/catalog"
)

// releaseShard removes a copy that the layout does not name, once it has at least two holders and each has all
// of its rounds. The layout alone is no proof: controllers that were recovered may have an old one.
func (h *Host) releaseShard(ctx context.Context, held *localShard, assigned assignment) error {
	segments, attempt := held.chain.ListSegments()
	if attempt > uint64(h.config.Layouts.Layout().Attempt) {
		return fmt.Errorf("the layout does not know round %d", attempt)
	}
	if len(segments) == 0 {
		return h.removeShard(ctx, held)
	}
	// The copy of a former holder is the second one until its substitute is a holder.
	if len(assigned.placement.Holders) < catalog.MinCopyCount {
		held.isNeededElsewhere = true
		return errNotReady
	}
	for _, holder := range assigned.placement.Holders {
		other, err := h.describeCopy(ctx, holder, held.id)
		// A holder that does not answer may be lost, and a recovery must then know of this copy.
		if held.isNeededElsewhere = err != nil || !other.hasIntact(getRounds(segments)); held.isNeededElsewhere {
			return cmp.Or(err, errNotReady)
		}
	}
	return h.removeShard(ctx, held)
}

// removeShard deletes the local copy, unless the layout has named this node again.
func (h *Host) removeShard(ctx context.Context, held *localShard) error {
	isListed := func() bool { return h.findAssignment(h.config.Layouts.Layout(), held.id).isListed() }
	if isListed() {
		return nil
	}
	if err := h.releaseFailedRun(ctx, held); err != nil {
		return err
	}
	if err := held.chain.Remove(ctx); err != nil {
		return err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.shards, held.id)
	delete(h.scheduled, held.id)
	delete(h.reports, held.id)
	if isListed() {
		h.planLocked(h.addShardLocked(held.id))
	}
	return nil
}
