package execute

import (
	"fmt"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/roles/query"
)

func countLostRowShards(window *layout.Window) (lostCount int) {
	for _, shard := range window.Shards[layout.RowShard] {
		if shard.IsLost {
			lostCount++
		}
	}
	return lostCount
}

func (p *ScanPlan) describeSources() query.ScanSources {
	sources := query.ScanSources{
		Committed: p.pinned.Committed, Frontier: p.pinned.Frontier, UnneededOffsets: p.task.Stream.UnneededOffsets, LostShardCounts: map[layout.WindowID]int{},
	}
	for _, window := range p.windows {
		sources.LostShardCounts[window.ID] = countLostRowShards(window)
	}
	return sources
}

// inheritSources makes p deliver the rows of the plan that had the sources earlier, or fail as that plan would have.
func (p *ScanPlan) inheritSources(earlier *query.ScanSources, clusterMap *cluster.Map) error {
	if expiredRound := p.pinned.GetLastExpiredRound(); expiredRound > earlier.Committed {
		return fanout.NewRemovedRowsError(fmt.Sprintf("round %d", expiredRound))
	}
	for id, lostCount := range earlier.LostShardCounts {
		if window := p.pinned.FindWindow(id); window == nil || countLostRowShards(window) > lostCount {
			return fanout.NewRemovedRowsError(fmt.Sprintf("window %d", id))
		}
	}
	for _, window := range p.pinned.Windows {
		if window.Through > earlier.Committed && countLostRowShards(window) > earlier.LostShardCounts[window.ID] {
			return fanout.NewRemovedRowsError(fmt.Sprintf("window %d", window.ID))
		}
	}
	earlierLayout := layout.Layout{Frontier: earlier.Frontier}
	for _, partition := range p.listPartitions() {
		placement, neededAfter := clusterMap.FindPartition(partition.Partition), max(earlierLayout.GetFrontier(partition.Partition), earlier.UnneededOffsets[partition.Partition])
		if placement != nil && min(placement.LostThrough, partition.Through) > neededAfter {
			return fanout.NewRemovedRowsError(partition.String())
		}
	}
	p.task.Stream.UnneededOffsets = earlier.UnneededOffsets
	return nil
}
