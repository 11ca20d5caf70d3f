package shard

import (
	"context"
	"slices"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/stores/store"
)

// role is what a layout says about the copy of a shard on this node.
type role uint8

const (
	// roleUnknown means that the layout has no such shard. It may be older than the copy.
	roleUnknown role = iota
	// roleObsolete means that the shard has expired or is declared lost.
	roleObsolete
	// roleUnlisted means that the shard names only other nodes.
	roleUnlisted
	roleJoining
	roleHolder
)

// assignment is one shard in one layout. window and placement are nil below roleUnlisted.
type assignment struct {
	role      role
	window    *layout.Window
	placement *layout.Shard
}

func (a assignment) isListed() bool { return a.role >= roleJoining }

func (a assignment) getRounds() store.Range {
	return store.Range{After: logpos.Offset(a.window.After), Through: logpos.Offset(a.window.Through)}
}

func (h *Host) findAssignment(current *layout.Layout, id layout.ShardID) assignment {
	found := assignment{role: roleUnlisted, window: current.FindWindow(id.Window), placement: current.FindShard(id)}
	switch self := h.config.View.LocalID(); {
	case id.Window <= current.ExpiredThrough, found.placement != nil && found.placement.IsLost:
		return assignment{role: roleObsolete}
	case found.placement == nil:
		return assignment{role: roleUnknown}
	case slices.Contains(found.placement.Holders, self):
		found.role = roleHolder
	case slices.Contains(found.placement.Joining, self):
		found.role = roleJoining
	}
	return found
}

// followLayout plans each shard again when its window changes or it is found corrupt.
func (h *Host) followLayout(ctx context.Context) {
	applied := new(layout.Layout)
	for ctx.Err() == nil {
		layoutChanged, setChanged := h.config.Layouts.LayoutChanged(), h.set.Changed()
		if current := h.config.Layouts.Layout(); current.Version != applied.Version {
			h.config.Tombstones.Removals().ConfirmRound(uint64(current.Committed))
			h.planChangedWindows(applied, current)
			applied = current
		}
		h.planCorruptShards()
		select {
		case <-layoutChanged:
		case <-setChanged:
		case <-ctx.Done():
		}
	}
}

func (h *Host) planChangedWindows(previous, current *layout.Layout) {
	for _, window := range current.Windows {
		if known := previous.FindWindow(window.ID); known == nil || known.Version != window.Version {
			h.planWindow(current, window)
		}
	}
	if current.ExpiredThrough == previous.ExpiredThrough {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for id, held := range h.shards {
		if id.Window <= current.ExpiredThrough {
			h.planLocked(held)
		}
	}
}

func (h *Host) planWindow(current *layout.Layout, window *layout.Window) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for id := range window.AllShards() {
		if h.shards[id] != nil || h.findAssignment(current, id).isListed() {
			h.planLocked(h.addShardLocked(id))
		}
	}
}

func (h *Host) planCorruptShards() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, name := range h.set.TakeDamagedShardNames() {
		id, _ := parseShardID(name) // Start has checked the names.
		if held := h.shards[id]; held != nil {
			h.planLocked(held)
		}
	}
}

// allowMerges lets merges take the rounds that settled has committed.
func (h *Host) allowMerges(settled *layout.Layout) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.mergeableThrough = settled.Committed
	h.jobsChanged.Notify()
}
