package shard

import (
	"context"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/catalog"
)

// successorWindowCount windows can have the rows of a failed round, since those of a lost source wait for one more.
const successorWindowCount = 2

// ReturnRowsFunc stores those of the rows of a run that no shard or replica has. forEachRow can be called repeatedly.
type ReturnRowsFunc func(ctx context.Context, forEachRow func(visit func(*record.Row) error) error, loss layout.RunLoss) error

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
			h.observeLinks()
			return true
		}
	}
	return false
}

// linkState is a layout, and a sequence whose erasures had completed before it.
type linkState struct {
	layout    *layout.Layout
	completed logpos.Sequence
}

// observeLinks updates h.linkState, unless the layout is outdated or has lost links.
func (h *Host) observeLinks() {
	if h.config.GetAnnouncedVersion == nil {
		return
	}
	completed := h.config.View.Completed().Sequence
	announced := h.config.GetAnnouncedVersion()
	if current := h.config.Layouts.Layout(); current.Version >= announced && !catalog.HasLostLinks(current) {
		h.linkState.Store(&linkState{current, completed})
	}
}

// releaseFailedRun returns nil once the run of a failed round in held, if any, may be deleted. A later
// round has put its rows into another window. If a recovery has given up a shard of that, the run supplies them again.
func (h *Host) releaseFailedRun(ctx context.Context, held *localShard) error {
	current := h.config.Layouts.Layout()
	round, isFailed := findFailedRound(current, held)
	if !isFailed {
		return nil
	}
	isIntact, hasLostShard := map[cluster.NodeID]bool{}, false
	checkHolder := func(node cluster.NodeID) bool {
		if _, isKnown := isIntact[node]; !isKnown && !h.config.View.IsDown(node) {
			ctx, cancel := context.WithTimeout(transport.WithFailover(ctx), describeTimeout)
			defer cancel()
			_, err := checkIntactMethod.Call(ctx, h.config.Transport, transport.To(node), &struct{}{})
			isIntact[node] = err == nil
		}
		return isIntact[node]
	}
	for _, window := range listSuccessors(current, round) {
		for _, placement := range window.Shards[layout.RowShard] {
			// Holders that do not respond may be lost.
			if !placement.IsLost && !slices.ContainsFunc(placement.Holders, checkHolder) {
				return errNotReady
			}
			hasLostShard = hasLostShard || placement.IsLost
		}
	}
	if !hasLostShard {
		return nil
	}
	returnRows := h.returnRows.Load()
	if returnRows == nil {
		return errNotReady
	}
	earlier := h.linkState.Load()
	return (*returnRows)(ctx, func(visit func(*record.Row) error) error {
		return held.chain.ForEachAttemptRow(logpos.Offset(round), visit)
	}, describeRunLoss(earlier.layout, current, round, earlier.completed))
}

// listSuccessors returns the windows of current that can have the rows of the failed round.
func listSuccessors(current *layout.Layout, round layout.Round) []*layout.Window {
	successors := slices.DeleteFunc(slices.Clone(current.Windows), func(window *layout.Window) bool { return window.IsEmpty() || window.Through <= round })
	return successors[:min(len(successors), successorWindowCount)]
}

// describeRunLoss describes the loss of rows of the failed round in current. The erasures through completed had completed before the layout earlier.
func describeRunLoss(earlier, current *layout.Layout, round layout.Round, completed logpos.Sequence) (loss layout.RunLoss) {
	hasExpiredLinks := func(window *layout.Window) bool { return window.HasExpiredLinks }
	hadLostLinks := catalog.HasLostLinks(earlier)
	if !hadLostLinks && !slices.ContainsFunc(listSuccessors(earlier, round), hasExpiredLinks) {
		loss.LinkedThrough = completed
	}
	successors := listSuccessors(current, round)
	loss.HasExpiredLinks = slices.ContainsFunc(successors, hasExpiredLinks)
	loss.IsTotal = !hadLostLinks && !slices.ContainsFunc(successors, func(window *layout.Window) bool {
		return slices.ContainsFunc(window.Shards[layout.RowShard], func(placement layout.Shard) bool { return !placement.IsLost })
	})
	return loss
}
