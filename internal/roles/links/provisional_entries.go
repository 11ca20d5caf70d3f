package links

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/links/provisional"
)

const (
	// commitInterval is the least time between the starts of two commits of entries, and so the longest wait for one.
	commitInterval = 10 * time.Millisecond
	// A leader that grants a call budget has spare cores, and uses fastCommitInterval instead.
	fastCommitInterval = 2 * time.Millisecond
	// After a commit of maxFastCallTime, the leader waits slowCommitPause for the next calls of the delegates that it has
	// just responded to, whose pauses add up to 3 times forwardInterval. Otherwise two delegates take turns, and each of their calls waits for two commits.
	slowCommitPause = 5 * forwardInterval
	// All partitions commit at the same times, so under load their markers arrive in bursts. Without a call budget, a
	// group that starts within burstInterval of the last commit waits burstDuration for the rest of its burst.
	burstDuration = 5 * time.Millisecond
	burstInterval = 100 * time.Millisecond
	// defaultMaxProvisionalCount entries take 36 MiB on a controller, and 16 MiB on each node that reads. At 20 million
	// records a second, of which 0.25% make a late link, they span 20 s, and so the election of a partition leader.
	defaultMaxProvisionalCount = 1 << 20
	// A search takes groups of provisional entries until it has targetSearchMarkerCount, which usually fit one request.
	targetSearchMarkerCount = 120_000
	// A search waits for the slowest node, so up to maxSearchCount overlap, and each may take 9.6 s at 50,000 entries
	// a second before the queue grows. They are at least minOverlapInterval apart, unless the next one is full.
	maxSearchCount     = 4
	minOverlapInterval = time.Second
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
	routes        *markerRoutes
	added         platform.Notifier
	// searchEnded is notified when a search has succeeded.
	searchEnded platform.Notifier
}

// runCommits commits one group after another while this controller leads.
func (q *provisionalQueue) runCommits(ctx context.Context) {
	var nextCommitAt, expectsBurstUntil time.Time
	budgets := newBudgetController(q.config.CoreCount)
	defer q.metrics.callBudget.Set(0)
	for q.markers.waitForGroup(ctx) == nil {
		delay := time.Until(nextCommitAt)
		if delay <= 0 && time.Now().Before(expectsBurstUntil) {
			delay = burstDuration
		}
		if platform.Sleep(ctx, delay) != nil {
			return
		}
		startedAt := time.Now()
		nextCommitAt, expectsBurstUntil = startedAt.Add(commitInterval), startedAt.Add(burstInterval)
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
			budget := q.limitCallBudget(budgets.recordCommit(time.Since(startedAt)))
			if q.metrics.callBudget.Set(float64(budget)); budget > 0 {
				nextCommitAt, expectsBurstUntil = startedAt.Add(fastCommitInterval), time.Time{}
			} else if time.Since(startedAt) >= maxFastCallTime {
				nextCommitAt = time.Now().Add(slowCommitPause)
			}
			return markersResponse{Witnessed: state.Epoch, Head: q.Ledger.Head(), CallBudget: budget}, nil
		})
	}
}

// limitCallBudget returns 0 before callBudgetGate opens, and in a cluster without delegates.
func (q *provisionalQueue) limitCallBudget(callsPerSecond uint64) uint64 {
	if tree := q.routes.getTree(); tree.counts[0] == 0 || !callBudgetGate.IsOpen(tree.clusterMap.ClusterVersion) {
		return 0
	}
	return callsPerSecond
}

// prepareEpoch returns once a command may append the ledger entry that starts an epoch.
func (q *provisionalQueue) prepareEpoch(ctx context.Context) error {
	if err := q.Sequencer.EnsureUpgraded(ctx); err != nil {
		return err
	}
	return q.Sequencer.PrepareSequences(ctx)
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
