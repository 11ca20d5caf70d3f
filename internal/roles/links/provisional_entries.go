package links

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/links/provisional"
)

const (
	// commitInterval is the least time between the starts of two commits of entries, and so the longest wait for one.
	commitInterval = 10 * time.Millisecond
	// All partitions commit at the same times, so under load their markers arrive in bursts. Without delegates, a
	// group that starts within burstInterval of the last commit waits burstDuration for the rest of its burst.
	burstDuration = 5 * time.Millisecond
	burstInterval = 100 * time.Millisecond
	// defaultMaxProvisionalCount entries take 36 MiB on a controller, and 16 MiB on each node that reads. At 20 million
	// records a second, of which 0.25% make a late link, they span 20 s, and so the election of a partition leader.
	defaultMaxProvisionalCount = 1 << 20
	// A search takes groups of provisional entries until it has targetSearchMarkerCount, which usually fit one request.
	// It waits for the slowest node, and may take 2.4 s at 50,000 entries a second before the queue grows.
	targetSearchMarkerCount = 120_000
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
	markers       *markerQueue
	added         platform.Notifier
	// searchedMarkers is the buffer of resolveOldestEntries.
	searchedMarkers []link.Marker
}

// runCommits commits one group after another while this controller leads.
func (q *provisionalQueue) runCommits(ctx context.Context) {
	var nextCommitAt, expectsBurstUntil time.Time
	for q.markers.waitForGroup(ctx) == nil {
		delay := time.Until(nextCommitAt)
		if delay <= 0 && time.Now().Before(expectsBurstUntil) {
			delay = burstDuration
		}
		if platform.Sleep(ctx, delay) != nil {
			return
		}
		nextCommitAt, expectsBurstUntil = time.Now().Add(commitInterval), time.Now().Add(burstInterval)
		q.markers.completeGroup(func(entries provisional.Entries) (markersResponse, error) {
			if err := q.prepareEpoch(ctx); err != nil {
				return markersResponse{}, err
			}
			state, err := q.Ledger.Commands.Provisional.Add.Propose(ctx, &ledger.AddProvisionalRequest{
				Entries: entries, MaxCount: cmp.Or(q.config.MaxProvisionalCount, defaultMaxProvisionalCount),
			})
			if err != nil {
				return markersResponse{}, err
			}
			q.added.Notify()
			return markersResponse{Witnessed: state.Epoch, Head: q.Ledger.Head()}, nil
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
	var removal ledger.RemoveProvisionalRequest
	q.searchedMarkers = q.searchedMarkers[:0]
	err := ledger.ScanProvisionalGroups(q.Group, after, func(entries provisional.Entries, through uint64) bool {
		q.searchedMarkers, removal.Through = entries.AppendMarkers(q.searchedMarkers), through
		return len(q.searchedMarkers) < targetSearchMarkerCount
	})
	if err == nil {
		err = q.searchMarkers(ctx, q.searchedMarkers, nil)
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
		err = ledger.ScanProvisionalGroups(s.Group, state.RemovedCount, func(entries provisional.Entries, _ uint64) bool {
			arrival = entries.GetArrival(0)
			return false
		})
	}
	return arrival, err
}
