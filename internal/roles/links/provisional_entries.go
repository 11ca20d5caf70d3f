package links

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
)

const (
	// A search takes groups of provisional entries until it has targetSearchRowCount.
	targetSearchRowCount = 16 << 10
	// An epoch ends after epochIdleTimeout without an entry. The next one costs a ledger entry, and so a write on every node.
	epochIdleTimeout = 10 * time.Second
	// maxSearchRetryDelay bounds the time from the end of an outage to the next search.
	maxSearchRetryDelay = time.Second
)

// provisionalQueue commits the pending markers of batches as provisional entries, and replaces
// those with link tombstones. The two steps share only the control log, so any leader continues.
type provisionalQueue struct {
	*Searcher
	searchLimiter *rate.Limiter
	markers       markerQueue
	added         platform.Notifier
}

// runCommits commits one group after another while this controller leads.
func (q *provisionalQueue) runCommits(ctx context.Context) {
	var (
		recent recentMarkers
		epoch  uint64
	)
	for q.markers.waitForGroup(ctx) == nil {
		q.markers.completeGroup(func(rows []record.Row) (markersResponse, error) {
			if rows = recent.selectUnknownRows(rows); len(rows) == 0 {
				return markersResponse{Witnessed: epoch, Head: q.Ledger.Head()}, nil
			}
			if err := q.prepareEpoch(ctx); err != nil {
				return markersResponse{}, err
			}
			state, err := q.Ledger.Commands.Provisional.Add.Propose(ctx, &ledger.AddProvisionalRequest{Rows: record.AppendBatch(nil, rows), RowCount: len(rows)})
			if err != nil {
				return markersResponse{}, err
			}
			q.added.Notify()
			recent.addCommittedRows(rows)
			epoch = state.Epoch
			return markersResponse{Witnessed: epoch, Head: q.Ledger.Head()}, nil
		})
	}
}

// prepareEpoch returns once a command may append the ledger entry that starts an epoch.
func (q *provisionalQueue) prepareEpoch(ctx context.Context) error {
	if err := q.Sequencer.EnsureUpgraded(ctx); err != nil {
		return err
	}
	return q.Sequencer.PrepareSequences(ctx)
}

// runResolution empties the queue while this controller leads.
func (q *provisionalQueue) runResolution(ctx context.Context) {
	for backoff := (platform.Backoff{Min: searchRetryDelay, Max: maxSearchRetryDelay}); ctx.Err() == nil; {
		err := q.runResolutionStep(ctx)
		if err == nil {
			backoff.Reset()
			continue
		}
		if backoff.IsLastBelowMax() && ctx.Err() == nil {
			q.Env.Logger.Warn("the search for the links of provisional entries keeps failing", "error", err)
		}
		_ = backoff.Wait(ctx)
	}
}

func (q *provisionalQueue) runResolutionStep(ctx context.Context) error {
	added := q.added.Changed()
	if err := q.Sequencer.WaitUntilCurrent(ctx); err != nil {
		return err
	}
	state, err := ledger.ReadProvisionalState(q.Group)
	switch {
	case err != nil:
	case state.MayLackEntries:
		if err = q.prepareEpoch(ctx); err == nil {
			_, err = q.Ledger.Commands.Provisional.Repair.Propose(ctx, &struct{}{})
		}
	case state.CountEntries() > 0:
		err = q.resolveOldestEntries(ctx, state.RemovedCount)
	default:
		select {
		case <-added:
		case <-ctx.Done():
		case <-time.After(epochIdleTimeout):
			if state.IsOpen {
				_, err = q.Ledger.Commands.Provisional.Close.Propose(ctx, &struct{}{})
			}
		}
	}
	return err
}

// resolveOldestEntries commits the link tombstones of the first entries above the number after, and then removes exactly those.
func (q *provisionalQueue) resolveOldestEntries(ctx context.Context, after uint64) error {
	if err := q.searchLimiter.Wait(ctx); err != nil {
		return err
	}
	var (
		searched []record.Row
		removal  ledger.RemoveProvisionalRequest
	)
	err := ledger.ScanProvisionalGroups(q.Group, after, func(rows []record.Row, through uint64) bool {
		searched, removal.Through = append(searched, rows...), through
		return len(searched) < targetSearchRowCount
	})
	if err == nil {
		err = q.searchMarkers(ctx, searched, nil)
	}
	if err == nil {
		_, err = q.Ledger.Commands.Provisional.Remove.Propose(ctx, &removal)
	}
	return err
}

// findOldestProvisionalArrival returns the arrival of the first provisional entry, or 0.
func (s *Searcher) findOldestProvisionalArrival() (arrival time.Duration, err error) {
	state, err := ledger.ReadProvisionalState(s.Group)
	if err == nil {
		err = ledger.ScanProvisionalGroups(s.Group, state.RemovedCount, func(rows []record.Row, _ uint64) bool {
			arrival = time.Duration(rows[0].Time)
			return false
		})
	}
	return arrival, err
}
