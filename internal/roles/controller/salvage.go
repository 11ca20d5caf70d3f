package controller

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/catalog"
	"github.com/torvik/tombline/internal/roles/placement"
)

// salvageTimeout is the time in which a holder must rewrite its runs of one round.
const salvageTimeout = 2 * time.Minute

var errSalvageRunning = errors.New("the holders are filtering their runs")

// salvageState is the progress of planSalvage. It is used within Service.update, which orders the accesses.
type salvageState struct {
	// version is that of the layout that catalog.SkipVersion has returned.
	version layout.Version
	worker  sync.WaitGroup
	// result is nil unless worker has been started, and receives its outcome.
	result chan salvageResult
	// delay is the last error of planSalvage.
	delay error
}

type salvageResult struct {
	layout.Salvage
	rowCount int64
	err      error
}

// planSalvage returns the next step that keeps the runs of the last attempt of lost controllers,
// or nil if they can be dropped. That attempt may have committed, and its sources may be lost too.
func (l *leadership) planSalvage(conditions placement.Input, input catalog.Input) (*catalog.Delta, error) {
	shardsByNode, hasUnknownRun := catalog.ListAttemptShards(input)
	if l.salvage.result != nil {
		if len(l.salvage.result) == 0 {
			return nil, errSalvageRunning
		}
		result := <-l.salvage.result
		if l.salvage.result = nil; input.Layout.Version == l.salvage.version {
			return l.finishSalvage(input, result, hasUnknownRun)
		}
	}
	if len(shardsByNode) == 0 && !hasUnknownRun {
		return nil, nil
	}
	lost, err := placement.ListLostOffsets(conditions)
	if len(lost) == 0 {
		return nil, err
	}
	for id := range shardsByNode {
		if node := input.Nodes[id]; node == nil || node.Report == nil {
			return nil, fmt.Errorf("node %s has not reported its shards", id)
		}
	}
	// A layout with the lost commit would need the whole runs.
	if input.Layout.Version != l.salvage.version {
		delta := catalog.SkipVersion(input.Layout, l.skipLostNumbers)
		l.salvage.version = delta.Header.Version
		return delta, nil
	}
	salvage := layout.Salvage{Window: input.Layout.FindOpenWindow().ID, After: input.Layout.Committed, Round: input.Layout.Attempt, Lost: lost}
	result := make(chan salvageResult, 1)
	l.salvage.result = result
	l.salvage.worker.Go(func() {
		rowCount, err := l.salvageRuns(salvage, shardsByNode)
		result <- salvageResult{salvage, rowCount, err}
		l.requestPlan()
	})
	return nil, errSalvageRunning
}

// finishSalvage commits the filtered runs, unless they have no row. With hasUnknownRun, a quarantined node may have some.
func (l *leadership) finishSalvage(input catalog.Input, result salvageResult, hasUnknownRun bool) (*catalog.Delta, error) {
	hasGap := false
	for _, offsets := range result.Lost {
		hasGap = hasGap || offsets.GapThrough > 0 || offsets.TailAfter == 0
	}
	if result.err != nil || result.rowCount == 0 && (!hasUnknownRun || !hasGap) {
		return nil, result.err
	}
	l.env.Logger.Warn("keeping records whose last copies are the runs of a round of the lost controllers", "round", result.Round, "record_count", result.rowCount)
	return catalog.CommitSalvage(input.Layout, result.Salvage, result.rowCount, input.Uptime), nil
}

// recordSalvageDelay records err, a result of planSalvage, and logs it if it is new.
func (l *leadership) recordSalvageDelay(err error) {
	if err != nil && fmt.Sprint(err) != fmt.Sprint(l.salvage.delay) {
		l.env.Logger.Warn("the layout waits for the salvage of the last round", "error", err)
	}
	l.salvage.delay = err
}

// newSalvageError returns the error of a recovery that must wait for planSalvage.
func (l *leadership) newSalvageError() error {
	if l.salvage.delay == nil {
		return errLayoutNotCurrent
	}
	return status.Errorf(status.Unavailable, "the last round of the lost controllers may hold last copies, and is not salvaged yet: %v", l.salvage.delay)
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
