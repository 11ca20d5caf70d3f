package controller

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/catalog"
	"github.com/torvik/tombline/internal/roles/placement"
)

// salvageTimeout is the time in which a holder must rewrite its runs of one round.
const salvageTimeout = 2 * time.Minute

// planSalvage returns the next step that keeps the runs of the last attempt of lost controllers,
// or nil if they can be dropped. That attempt may have committed, and its sources may be lost too.
func (l *leadership) planSalvage(conditions placement.Input, input catalog.Input) (*catalog.Delta, error) {
	shardsByNode, hasUnknownRun := catalog.ListAttemptShards(input)
	if len(shardsByNode) == 0 && !hasUnknownRun {
		return nil, nil
	}
	surviving, err := placement.ListSurvivingRanges(conditions)
	if len(surviving) == 0 {
		return nil, err
	}
	for id := range shardsByNode {
		if node := input.Nodes[id]; node == nil || node.Report == nil {
			return nil, fmt.Errorf("node %s has not reported its shards", id)
		}
	}
	// A layout with the lost commit would need the whole runs.
	if input.Layout.Version != l.salvageVersion {
		delta := catalog.SkipVersion(input.Layout, l.skipLostNumbers)
		l.salvageVersion = delta.Header.Version
		return delta, nil
	}
	hasGap := false
	for id, offsets := range surviving {
		hasGap = hasGap || offsets == layout.SurvivingRange{} || offsets.After > max(offsets.CopiedThrough, input.Layout.GetFrontier(id))
	}
	salvage := layout.Salvage{Window: input.Layout.FindOpenWindow().ID, After: input.Layout.Committed, Round: input.Layout.Attempt, Surviving: surviving}
	rowCount, err := l.salvageRuns(salvage, shardsByNode)
	if err != nil || rowCount == 0 && (!hasUnknownRun || !hasGap) {
		return nil, err
	}
	l.env.Logger.Warn("keeping records whose last copies are the runs of a round of the lost controllers", "round", input.Layout.Attempt, "record_count", rowCount)
	return catalog.CommitSalvage(input.Layout, salvage, rowCount, input.Uptime), nil
}

// salvageRuns sends salvage to each holder, and returns the number of rows that stay.
func (l *leadership) salvageRuns(salvage layout.Salvage, shardsByNode map[cluster.NodeID][]layout.ShardID) (rowCount int64, err error) {
	ctx, cancel := context.WithTimeout(transport.WithFailover(l.ctx), salvageTimeout)
	defer cancel()
	var calls errgroup.Group
	var mutex sync.Mutex
	rowCounts := map[layout.ShardID]int64{}
	for node, shards := range shardsByNode {
		calls.Go(func() error {
			request := catalog.SalvageRequest{Salvage: salvage, Shards: shards}
			response, err := catalog.SalvageMethod.Call(ctx, l.transport, transport.To(node), &request)
			if err != nil {
				return fmt.Errorf("salvage the runs of node %s: %w", node, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for index, id := range shards[:min(len(shards), len(response.RowCounts))] {
				rowCounts[id] = max(rowCounts[id], response.RowCounts[index])
			}
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		return 0, err
	}
	for _, count := range rowCounts {
		rowCount += count
	}
	return rowCount, nil
}
