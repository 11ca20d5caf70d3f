package shard

import (
	"context"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/catalog"
)

// salvageRuns serves catalog.SalvageMethod.
func (h *Host) salvageRuns(ctx context.Context, _ cluster.NodeID, request *catalog.SalvageRequest) (_ *catalog.SalvageResponse, err error) {
	rowCounts := make([]int64, len(request.Shards))
	for index, id := range request.Shards {
		h.mutex.Lock()
		held := h.shards[id]
		h.mutex.Unlock()
		if held == nil {
			continue
		}
		if rowCounts[index], err = salvageRun(ctx, held, &request.Salvage); err != nil {
			return nil, err
		}
	}
	return &catalog.SalvageResponse{RowCounts: rowCounts}, nil
}

// salvageRun filters the run of salvage.Round, and keeps every link row, because a repeated one has no
// effect. It drops a run that is corrupt or of an earlier attempt, which is then repaired as a missing one.
func salvageRun(ctx context.Context, held *localShard, salvage *layout.Salvage) (rowCount int64, err error) {
	err = held.chain.FilterAttempt(ctx, uint64(salvage.Round), func(row *record.Row) bool {
		if held.id.Kind == layout.LinkShard {
			return true
		}
		isLastCopy := salvage.IsLastCopy(cluster.PartitionID(row.Position.Partition), row.Position.Offset)
		if isLastCopy {
			rowCount++
		}
		return isLastCopy
	})
	if status.Is(err, status.NotFound) {
		return 0, held.chain.DropAttempt(ctx, uint64(salvage.Round))
	}
	return rowCount, err
}

// findDueSalvage returns the salvage of current that held must apply before its run counts as committed, or nil.
// A quarantined node has missed catalog.SalvageMethod, and filtering twice has no effect.
func (held *localShard) findDueSalvage(current *layout.Layout) *layout.Salvage {
	for index, salvage := range current.Salvages {
		if salvage.Window != held.id.Window || held.isSalvaged.Load() {
			continue
		}
		if _, attempt := held.chain.ListSegments(); uint64(salvage.After) < attempt && attempt <= uint64(salvage.Round) {
			return &current.Salvages[index]
		}
	}
	return nil
}
