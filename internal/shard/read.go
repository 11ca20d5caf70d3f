package shard

import (
	"context"
	"iter"
	"slices"

	"github.com/torvik/tombline/internal/layout"
	"github.com/torvik/tombline/internal/status"
	"github.com/torvik/tombline/internal/store"
)

// OpenShards is OpenShard for each of ids, through the round selection.Offsets.Through of the
// layout with version. It calls visit with the error or the snapshot of a shard, and with the
// number of shards in its window. It skips a shard that has no segment for selection.
func (h *Host) OpenShards(ctx context.Context, ids iter.Seq[layout.ShardID], version layout.Version, selection *store.ShardSelection,
	visit func(id layout.ShardID, shardCount int, snapshot *store.Snapshot, err error),
) {
	var (
		through  = layout.Round(selection.Offsets.Through)
		selector = h.set.NewShardSelector(selection)
		self     = h.config.View.LocalID()
		windowID layout.WindowID
		window   *layout.Window
		current  *layout.Layout
		waitErr  error
	)
	for id := range ids {
		if id.Window != windowID || current == nil && waitErr == nil {
			windowID = id.Window
			current, waitErr = h.waitForLayout(ctx, func(l *layout.Layout) bool {
				window = l.FindWindow(windowID)
				return l.Committed >= through || window != nil && window.IsClosed
			})
		}
		if waitErr != nil {
			visit(id, 0, nil, waitErr)
			continue
		}
		var placements []layout.Shard
		if window != nil {
			placements = window.Shards[id.Kind]
		}
		chain, isCommitted := h.findCommittedChain(id, window)
		var err error
		if !isCommitted || int(id.Index) >= len(placements) || !slices.Contains(placements[id.Index].Holders, self) {
			chain, err = h.getAssignedChain(id)
		}
		var snapshot *store.Snapshot
		if err == nil && window == nil {
			err = status.Errorf(status.Unavailable, "layout version %d has no window %d", current.Version, id.Window)
		} else if err == nil {
			snapshot, err = selector.OpenSnapshot(chain, uint64(min(through, window.Through)))
		}
		if err != nil && status.Is(err, status.StaleLayout) && h.config.Layouts.Layout().Version <= version {
			// The caller would wait in vain for a newer layout.
			err = status.Errorf(status.Unavailable, "%v", err)
		}
		if snapshot != nil || err != nil {
			visit(id, len(placements), snapshot, err)
		}
	}
}

// findCommittedChain returns the chain of shard id if it knows of every round of window, which may be nil.
func (h *Host) findCommittedChain(id layout.ShardID, window *layout.Window) (chain store.Shard, isFound bool) {
	h.mutex.Lock()
	held := h.shards[id]
	h.mutex.Unlock()
	if held == nil || window == nil {
		return chain, false
	}
	known := held.chain.Status()
	return held.chain, known.Start == uint64(window.After) && known.Through >= uint64(window.Through)
}
