package links

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/links/provisional"
)

// provisionalSearch commits the link tombstones of the entries between its predecessor and the number through.
type provisionalSearch struct {
	through   uint64
	startedAt time.Time
	// duration, that of the last attempt, is set before hasSucceeded.
	duration     time.Duration
	hasSucceeded atomic.Bool
	failureCount atomic.Int64
}

// provisionalResolver empties the queue in one term. Its searches overlap, and their entries are removed in order (I14).
type provisionalResolver struct {
	*provisionalQueue
	// searches has those whose entries are not removed yet, oldest first.
	searches []*provisionalSearch
	// lastDuration is that of the search that was removed last.
	lastDuration time.Duration
	goroutines   sync.WaitGroup
}

// runResolution empties the queue while this controller leads.
func (q *provisionalQueue) runResolution(ctx context.Context) {
	r := &provisionalResolver{provisionalQueue: q}
	defer r.goroutines.Wait()
	for ctx.Err() == nil {
		q.retryUntilSuccess(ctx, func() error { return r.runStep(ctx) })
	}
}

// retryUntilSuccess returns false if ctx ends first.
func (q *provisionalQueue) retryUntilSuccess(ctx context.Context, attempt func() error) bool {
	for backoff := (platform.Backoff{Min: searchRetryDelay, Max: maxSearchRetryDelay}); ; {
		err := attempt()
		if err == nil {
			return true
		}
		if backoff.IsLastBelowMax() && ctx.Err() == nil {
			q.Env.Logger.Warn("the search for the links of provisional entries keeps failing", "error", err)
		}
		if backoff.Wait(ctx) != nil {
			return false
		}
	}
}

func (r *provisionalResolver) runStep(ctx context.Context) error {
	added, searchEnded := r.added.Changed(), r.searchEnded.Changed()
	if err := r.Sequencer.WaitUntilCurrent(ctx); err != nil {
		return err
	}
	state, err := ledger.ReadProvisionalState(r.Group)
	switch {
	case err != nil:
	case state.MayLackEntries:
		if err = r.prepareEpoch(ctx); err == nil {
			_, err = r.Ledger.Commands.Provisional.Repair.Propose(ctx, &struct{}{})
		}
	case len(r.searches) > 0 && r.searches[0].hasSucceeded.Load():
		err = r.removeSearchedEntries(ctx)
	case len(r.searches) > 0:
		last := r.searches[len(r.searches)-1]
		if r.canOverlap(state.AddedCount - last.through) {
			return r.startSearch(ctx, last.through)
		}
		select {
		case <-searchEnded:
		case <-ctx.Done():
		case <-time.After(searchInterval):
		}
	case state.CountEntries() > 0:
		err = r.startSearch(ctx, state.RemovedCount)
	default:
		select {
		case <-added:
		case <-ctx.Done():
		case <-time.After(epochIdleTimeout):
			if state.IsOpen {
				_, err = r.Ledger.Commands.Provisional.Close.Propose(ctx, &struct{}{})
			}
		}
	}
	return err
}

// canOverlap reports whether a search for waitingCount entries may start beside r.searches. In an outage, it would only fail too.
func (r *provisionalResolver) canOverlap(waitingCount uint64) bool {
	runningCount := 0
	for _, search := range r.searches {
		if search.hasSucceeded.Load() {
			continue
		}
		if runningCount++; runningCount == maxSearchCount || search.failureCount.Load() > 1 {
			return false
		}
	}
	isDue := time.Since(r.searches[len(r.searches)-1].startedAt) >= max(minOverlapInterval, r.lastDuration/maxSearchCount)
	return isDue && waitingCount > 0 || waitingCount >= targetSearchMarkerCount
}

// startSearch adds the search for the first entries above the number after.
func (r *provisionalResolver) startSearch(ctx context.Context, after uint64) error {
	if err := r.searchLimiter.Wait(ctx); err != nil {
		return err
	}
	var markers []link.Marker
	search := &provisionalSearch{startedAt: time.Now()}
	err := ledger.ScanProvisionalGroups(r.Group, after, func(entries provisional.Entries, through uint64) bool {
		markers, search.through = entries.AppendMarkers(markers), through
		return len(markers) < targetSearchMarkerCount
	})
	if err != nil || len(markers) == 0 {
		return err
	}
	r.searches = append(r.searches, search)
	r.goroutines.Go(func() {
		search.hasSucceeded.Store(r.retryUntilSuccess(ctx, func() error { return r.attemptSearch(ctx, search, markers) }))
		r.searchEnded.Notify()
	})
	return nil
}

func (r *provisionalResolver) attemptSearch(ctx context.Context, search *provisionalSearch, markers []link.Marker) error {
	startedAt := time.Now()
	err := r.Sequencer.WaitUntilCurrent(ctx)
	if err == nil {
		err = r.searchMarkers(ctx, markers, nil)
	}
	if search.duration = time.Since(startedAt); err != nil {
		search.failureCount.Add(1)
	}
	return err
}

// removeSearchedEntries removes the entries of the first searches, as far as all have succeeded.
func (r *provisionalResolver) removeSearchedEntries(ctx context.Context) error {
	count := 1
	for count < len(r.searches) && r.searches[count].hasSucceeded.Load() {
		count++
	}
	last := r.searches[count-1]
	_, err := r.Ledger.Commands.Provisional.Remove.Propose(ctx, &ledger.RemoveProvisionalRequest{Through: last.through})
	if err == nil {
		r.searches, r.lastDuration = slices.Delete(r.searches, 0, count), last.duration
	}
	return err
}
