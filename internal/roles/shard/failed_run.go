package shard

import (
	"context"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/transport"
)

// successorWindowCount windows can have the rows of a failed round, since those of a lost source wait for one more.
const successorWindowCount = 2

// ReturnRowsFunc stores those of the rows of a run that no shard or replica has. forEachRow can be called repeatedly.
// isEveryShardLost is set if no row shard survives that can have held them.
type ReturnRowsFunc func(ctx context.Context, forEachRow func(visit func(*record.Row) error) error, isEveryShardLost bool) error

// SetReturnRows lets h delete the runs of failed rounds that may be the last copy of their rows.
func (h *Host) SetReturnRows(returnRows ReturnRowsFunc) { h.returnRows.Store(&returnRows) }

// findFailedRound returns the round of the uncommitted run of held, and whether a later window has its rows.
func findFailedRound(current *layout.Layout, held *localShard) (round layout.Round, isFailed bool) {
	_, attempt := held.chain.ListSegments()
	round, own := layout.Round(attempt), current.FindWindow(held.id.Window)
	// The oldest window expires at once if all its rounds have failed, while their rows are in the next one.
	return round, held.id.Kind == layout.RowShard && round > current.GetLastExpiredRound() && (own == nil || round > own.Through) && round < current.Committed
}

// HasFailedRun returns catalog.NodeReport.HasFailedRun.
func (h *Host) HasFailedRun() bool {
	if !cluster.ReturnedRowsGate.IsOpen(h.config.View.Map().ClusterVersion) {
		return false
	}
	current := h.config.Layouts.Layout()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, held := range h.scheduled {
		if _, isFailed := findFailedRound(current, held); isFailed {
			return true
		}
	}
	return false
}

// releaseFailedRun returns nil once the run of a failed round in held, if any, may be deleted. A later
// round has put its rows into another window. If a recovery has given up a shard of that, the run supplies them again.
func (h *Host) releaseFailedRun(ctx context.Context, held *localShard) error {
	current := h.config.Layouts.Layout()
	round, isFailed := findFailedRound(current, held)
	if !isFailed {
		return nil
	}
	successors := slices.DeleteFunc(slices.Clone(current.Windows), func(window *layout.Window) bool { return window.IsEmpty() || window.Through <= round })
	isIntact, hasLostShard, hasSurvivingShard := map[cluster.NodeID]bool{}, false, false
	checkHolder := func(node cluster.NodeID) bool {
		if _, isKnown := isIntact[node]; !isKnown && !h.config.View.IsDown(node) {
			ctx, cancel := context.WithTimeout(transport.WithFailover(ctx), describeTimeout)
			defer cancel()
			_, err := checkIntactMethod.Call(ctx, h.config.Transport, transport.To(node), &struct{}{})
			isIntact[node] = err == nil
		}
		return isIntact[node]
	}
	for _, window := range successors[:min(len(successors), successorWindowCount)] {
		for _, placement := range window.Shards[layout.RowShard] {
			// Holders that do not respond may be lost.
			if !placement.IsLost && !slices.ContainsFunc(placement.Holders, checkHolder) {
				return errNotReady
			}
			hasLostShard, hasSurvivingShard = hasLostShard || placement.IsLost, hasSurvivingShard || !placement.IsLost
		}
	}
	if !hasLostShard {
		return nil
	}
	returnRows := h.returnRows.Load()
	if returnRows == nil {
		return errNotReady
	}
	return (*returnRows)(ctx, func(visit func(*record.Row) error) error {
		return held.chain.ForEachAttemptRow(logpos.Offset(round), visit)
	}, !hasSurvivingShard)
}
