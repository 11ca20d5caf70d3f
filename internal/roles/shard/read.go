package shard

import (
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/stores/store"
)

// OpenShards is OpenShard for the row shards ids, through the round selection.Offsets.Through of the
// layout with version. It calls visit with the error or the snapshot of a shard, and with the
// number of shards in its window. It skips a shard that has no segment for selection.
func (h *Host) OpenShards(ctx context.Context, ids iter.Seq[layout.ShardID], version layout.Version, selection *store.ShardSelection,
	visit func(id layout.ShardID, shardCount int, snapshot *store.Snapshot, err error),
) {
	var (
		through   = layout.Round(selection.Offsets.Through)
		selector  = h.set.NewShardSelector(selection)
		window    localWindow
		windowErr error
	)
	for id := range ids {
		if id.Window != window.id {
			window, windowErr = h.waitForWindow(ctx, id.Window, through)
		}
		var snapshot *store.Snapshot
		chain, err := window.getChain(id.Index), windowErr
		if err == nil && chain.Chain == nil {
			chain, err = h.getAssignedChain(id)
		}
		if err == nil {
			snapshot, err = selector.OpenSnapshot(chain, uint64(min(through, window.through)))
		}
		if err != nil && status.Is(err, status.StaleLayout) && h.config.Layouts.Layout().Version <= version {
			// The caller would wait in vain for a newer layout.
			err = status.Errorf(status.Unavailable, "%v", err)
		}
		if snapshot != nil || err != nil {
			visit(id, len(window.chains), snapshot, err)
		}
	}
}

// localWindow is the row shards that one version of a window assigns to this node. It is
// immutable. A chain that is removed later reports its rounds as missing.
type localWindow struct {
	id      layout.WindowID
	version layout.Version
	through layout.Round
	// chains has a zero element for each other row shard.
	chains []store.Shard
}

func (w *localWindow) getChain(index uint32) store.Shard {
	if int(index) >= len(w.chains) {
		return store.Shard{}
	}
	return w.chains[index]
}

// waitForWindow returns window id once this node knows of all its rounds up to through.
func (h *Host) waitForWindow(ctx context.Context, id layout.WindowID, through layout.Round) (localWindow, error) {
	var window *layout.Window
	current, err := h.waitForLayout(ctx, func(l *layout.Layout) bool {
		window = l.FindWindow(id)
		return l.Committed >= through || window != nil && window.IsClosed
	})
	if err == nil && window == nil {
		err = status.Errorf(status.StaleLayout, "layout version %d has no window %d", current.Version, id)
	}
	if err != nil {
		return localWindow{id: id}, err
	}
	h.mutex.Lock()
	held := h.localWindows[id]
	h.mutex.Unlock()
	if held.id == id && held.version == window.Version && held.through == window.Through {
		return held, nil
	}
	held = localWindow{id, window.Version, window.Through, make([]store.Shard, len(window.Shards[layout.RowShard]))}
	for index, placement := range window.Shards[layout.RowShard] {
		if slices.Contains(placement.Holders, h.config.View.LocalID()) {
			// After an error, OpenShards asks again and reports it.
			held.chains[index], _ = h.getAssignedChain(layout.ShardID{Window: id, Index: uint32(index)})
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.localWindows[id] = held
	if len(h.localWindows) > len(current.Windows) {
		maps.DeleteFunc(h.localWindows, func(id layout.WindowID, _ localWindow) bool { return id <= current.ExpiredThrough })
	}
	return held, nil
}
