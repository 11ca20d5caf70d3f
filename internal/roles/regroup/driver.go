package regroup

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/clusterclock"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/catalog"
)

const (
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 8 * time.Second
	// A round holds erasures back, so its size is scaled to last targetRoundDuration, down to
	// 1/maxSlowDivisor of the limit. After one that is too large it goes down to 1/maxLimitDivisor.
	targetRoundDuration = 12 * time.Second
	maxSlowDivisor      = 8
	maxLimitDivisor     = 1 << 10
	// Rounds are behind once rows have been due for an interval and maxLag. They then
	// last catchUpRoundDuration, which spreads their fixed costs over more rows.
	maxLag               = 20 * time.Second
	catchUpRoundDuration = 20 * time.Second
	// A successor shares the nodes with the rounds before and after it.
	successorDuration = 30 * time.Second
	// While rounds keep up, a source reads at most maxSteadyWeight, because larger rounds only take more memory.
	maxSteadyWeight = 2 * maxCoreWeight
	// A node is avoided after minSuspectCount failures without a commit that it has held,
	// for minSuspectPeriod. Each further failure doubles that, at most maxDoublingCount times.
	minSuspectCount  = 2
	minSuspectPeriod = 2 * time.Minute
	maxDoublingCount = 5
)

// Registry is the state of the control leader, as controller.Service describes it.
type Registry interface {
	Map() *cluster.Map
	Layout() *layout.Layout
	RegisterRound(ctx context.Context, registration catalog.Registration) (*layout.Layout, error)
	PromoteRound(ctx context.Context, promotion catalog.Promotion) (*layout.Layout, error)
	CommitRound(ctx context.Context, commit *catalog.Commit) (*layout.Layout, error)
	CloseWindow(ctx context.Context) (*layout.Layout, error)
	NoteRegrouped(uptime time.Duration)
}

// DriverConfig is what a Driver needs.
type DriverConfig struct {
	Transport *transport.Transport
	Registry  Registry
	Clock     *clusterclock.Clock
	// FlushPartition returns an offset that covers every acknowledged record of partition, and that segments reach.
	// It may wait maxCutDelay for a cut.
	FlushPartition func(ctx context.Context, partition cluster.PartitionID, maxCutDelay time.Duration) (uint64, error)
	// A round starts each Interval, or never if that is 0, and takes the rows that are older than Delay.
	Interval, Delay     time.Duration
	Window, LinkHorizon time.Duration
}

// Driver runs the rounds while its node leads the control group. It moves no rows.
type Driver struct {
	DriverConfig
	logger   *slog.Logger
	metrics  *driverMetrics
	releases releases

	mutex sync.Mutex
	// compaction, unless nil, is the last request that is not finished.
	compaction *compaction
	requested  platform.Notifier
	// The sources keep the lastRoundBytes for layout.GracePeriod after lastCommitTime.
	lastRoundBytes int64
	lastCommitTime time.Time
}

// term is the state of a Driver for one leadership.
type term struct {
	*Driver
	limitDivisor float64
	suspects     map[cluster.NodeID]suspicion
	// silentNodes did not answer the last describeMethod. hasFailed is set from the failure of a node to the next commit.
	silentNodes []cluster.NodeID
	hasFailed   bool
	speeds      speeds
	// regroupedThrough holds for each partition an uptime before which all its rows are committed.
	regroupedThrough []time.Duration
	// running, unless nil, is the oldest round that finishRound has not seen.
	running *round
	// wasCatchingUp is set if the last plan was behind, or that of a successor.
	wasCatchingUp bool
	// plannedAt is the start of the last plan, and placedAt the time at which the term last placed a window.
	plannedAt, placedAt time.Time
	workers             sync.WaitGroup

	flushMutex sync.Mutex
	// flushes holds those of the last plans, oldest first. isFlushing has the partitions for which completeFlushes runs.
	flushes    []*flush
	isFlushing map[int]bool
}

type suspicion struct {
	failureCount int
	lastFailure  time.Time
}

// NewDriver returns a Driver whose Run is not called yet.
func NewDriver(env platform.Env, config DriverConfig) *Driver {
	return &Driver{DriverConfig: config, logger: env.Logger, metrics: newDriverMetrics(env.Metrics)}
}

func (d *Driver) startTerm() *term {
	return &term{Driver: d, limitDivisor: 1, suspects: map[cluster.NodeID]suspicion{}, speeds: speeds{}, isFlushing: map[int]bool{}}
}

// Run drives rounds until ctx, that of a leadership, ends.
func (d *Driver) Run(ctx context.Context) {
	if d.Interval == 0 {
		return
	}
	t := d.startTerm()
	// A new leader does not know how fast the nodes are, and may find a backlog.
	t.limitDivisor = maxSlowDivisor
	defer t.workers.Wait()
	backoff := platform.Backoff{Min: minRetryDelay, Max: maxRetryDelay}
	for ctx.Err() == nil {
		requested, startedAt := d.requested.Changed(), time.Now()
		hasBacklog, err := t.runStep(ctx)
		delay := d.Interval - time.Since(t.plannedAt)
		switch {
		case t.isFirstFailureOfNode(err):
			delay = min(delay, minRetryDelay)
		case err != nil && ctx.Err() == nil:
			// One line for each run of failures, once it is more than a passing race.
			if backoff.IsLastBelowMax() {
				d.logger.Warn("rounds of regrouping fail", "error", err)
			}
			delay = min(backoff.Next(), max(d.Interval, time.Second)) - time.Since(startedAt)
		case hasBacklog:
			delay = 0
			backoff.Reset()
		default:
			backoff.Reset()
		}
		timer := time.NewTimer(delay)
		select {
		case <-timer.C:
		case <-requested:
		case <-ctx.Done():
		}
		timer.Stop()
	}
}

// runStep finishes at most one round, and reports whether the next is due at once or running.
func (t *term) runStep(ctx context.Context) (hasBacklog bool, err error) {
	defer func() {
		if t.releases.finishPlans(t.running != nil); err != nil && ctx.Err() == nil {
			t.noteFailure(err)
		}
	}()
	request := t.getCompaction()
	if t.running == nil {
		current := t.Registry.Layout()
		next, err := t.planNextRound(ctx, current, request)
		if err != nil {
			return false, err
		}
		if next.partCount == 0 {
			if err := t.runIdleStep(ctx, current, next); err != nil || request == nil {
				return false, err
			}
			return false, t.finishCompaction(ctx, request, next)
		}
		if t.running, err = t.startRound(ctx, current, next); err != nil {
			return false, err
		}
	}
	finished := t.running
	t.running = t.startSuccessor(ctx)
	if err = t.finishRound(finished); err != nil && t.running != nil {
		<-t.running.isDone
		t.running = nil
	}
	// Closing the window would end a successor.
	if err == nil && t.running == nil && finished.compaction != nil {
		err = t.finishCompaction(ctx, finished.compaction, finished.plan)
	}
	return finished.hasBacklog || t.running != nil || request != finished.compaction, err
}

// planNextRound plans the round after the frontier of current. request may be nil.
func (t *term) planNextRound(ctx context.Context, current *layout.Layout, request *compaction) (*plan, error) {
	t.plannedAt = time.Now()
	t.releases.startPlan()
	input := &planInput{
		limitDivisor: t.limitDivisor, suspects: t.listSuspects(), excesses: t.speeds.listExcesses(),
		dueOrder: t.Clock.GetUptime() - t.Delay, maxSpan: t.Window,
	}
	if request != nil {
		input.targets = request.targets
	}
	t.describePartitions(ctx, current, input)
	next, err := t.planWithinLimit(input)
	if err == nil {
		next.compaction = request
		t.metrics.lag.Set(max(next.lag, 0).Seconds())
	}
	return next, err
}

// planWithinLimit is planRound with at most maxSteadyWeight for each source, unless rounds are catching up.
func (t *term) planWithinLimit(input *planInput) (*plan, error) {
	if t.running == nil && !t.wasCatchingUp {
		for _, described := range input.descriptions {
			described.MaxWeight = min(described.MaxWeight, int64(maxSteadyWeight/input.limitDivisor))
		}
	}
	next, err := planRound(input)
	if err == nil {
		t.wasCatchingUp = t.running != nil || t.isBehind(next)
	}
	return next, err
}

// runIdleStep closes a large window once no row is waiting, and lets links expire while no round does.
func (t *term) runIdleStep(ctx context.Context, current *layout.Layout, idle *plan) error {
	now, open := t.Clock.GetUptime(), current.FindOpenWindow()
	hasRows := slices.ContainsFunc(idle.replicas, func(replica *replicaDescription) bool { return len(replica.Parts) > 0 })
	if open != nil && !open.IsSmall() && !hasRows && now-open.NewestArrival > layout.IdleDelay {
		if _, err := t.Registry.CloseWindow(ctx); err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(current.Windows, func(w *layout.Window) bool {
		return w.IsClosed && !w.IsEmpty() && !w.HasExpiredLinks && w.NewestArrival+t.LinkHorizon < now
	}) {
		return nil
	}
	flushed, err := t.flushPartitions(ctx, len(idle.ranges), t.getMaxCutDelay(), flushTimeout)
	if err == nil {
		t.noteRegrouped(idle.advanceUptimes(t.regroupedThrough, flushed, now))
	}
	return err
}

// findOldestUptime returns the uptime before which all partitions are regrouped, or 0 if it is unknown.
func findOldestUptime(regroupedThrough []time.Duration) time.Duration {
	if len(regroupedThrough) == 0 {
		return 0
	}
	return slices.Min(regroupedThrough)
}

func (d *Driver) computeMinLinkArrival(regroupedThrough []time.Duration) time.Duration {
	return catalog.ComputeLinkExpiry(findOldestUptime(regroupedThrough), d.LinkHorizon) + 1
}

// advanceUptimes returns term.regroupedThrough after the commit of p. flushed is the result of a flush after the uptime flushedAt.
func (p *plan) advanceUptimes(previous []time.Duration, flushed []uint64, flushedAt time.Duration) []time.Duration {
	// A partition beyond previous did not exist then.
	uptimes := slices.Concat(previous, slices.Repeat([]time.Duration{findOldestUptime(previous)}, max(len(flushed)-len(previous), 0)))
	for partition, offset := range flushed {
		if p.reaches(partition, offset) {
			uptimes[partition] = max(uptimes[partition], flushedAt)
		} else if p.replicas[partition].IsCurrent {
			// The Order of a replica that lags is too high if it ends within an outage of the controllers.
			uptimes[partition] = max(uptimes[partition], p.orders[partition])
		}
	}
	return uptimes
}

func (t *term) noteRegrouped(regroupedThrough []time.Duration) {
	t.regroupedThrough = regroupedThrough
	t.Registry.NoteRegrouped(findOldestUptime(regroupedThrough))
}

// reaches reports whether partition has no row through offset left after p.
func (p *plan) reaches(partition int, offset uint64) bool {
	return max(p.ranges[partition].Offsets.Through, p.replicas[partition].Offsets.After) >= offset
}

func (t *term) noteFailure(err error) {
	t.metrics.rounds.WithLabelValues("failed").Inc()
	t.logger.Debug("a round of regrouping has failed", "error", err)
	switch cause, _ := errors.AsType[*failure](err); {
	case cause == nil:
	case cause.IsTooLarge:
		t.limitDivisor = min(4*t.limitDivisor, maxLimitDivisor)
	case cause.Suspect != 0:
		// A smaller round fits between frequent faults, and starves no node until it counts as stalled or unreachable.
		if t.hasFailed {
			t.limitDivisor = max(t.limitDivisor, min(2*t.limitDivisor, maxSlowDivisor))
		}
		t.hasFailed = true
		t.suspects[cause.Suspect] = suspicion{t.suspects[cause.Suspect].failureCount + 1, time.Now()}
	}
}

// isFirstFailureOfNode reports whether err, which noteFailure has counted, names a node without an earlier failure.
func (t *term) isFirstFailureOfNode(err error) bool {
	cause, isAttributed := errors.AsType[*failure](err)
	return isAttributed && !cause.IsTooLarge && t.suspects[cause.Suspect].failureCount == 1
}

func (d *Driver) isBehind(next *plan) bool { return next.lag > d.Interval+maxLag }

// adjustLimit scales the limit with which committed was planned.
func (t *term) adjustLimit(committed *round) {
	targetDuration := targetRoundDuration
	if committed.template.Predecessor != 0 {
		targetDuration = successorDuration
	} else if t.isBehind(committed.plan) || t.running != nil {
		targetDuration = catchUpRoundDuration
	}
	excess, divisor := committed.duration.Seconds()/targetDuration.Seconds(), committed.limitDivisor
	isNearLimit := slices.ContainsFunc(committed.results, func(outcome *result) bool { return outcome.IsNearLimit })
	if excess > 1 {
		t.limitDivisor = max(divisor, min(divisor*excess/min(committed.limitUsage, 1), maxSlowDivisor))
	} else if !isNearLimit && (committed.hasBacklog || excess < 0.5) {
		t.limitDivisor = max(divisor*max(excess, 0.5), 1)
	}
}

// listSuspects returns the nodes that have made recent attempts fail, the most frequent first.
func (t *term) listSuspects() []cluster.NodeID {
	nodes := slices.SortedFunc(maps.Keys(t.suspects), func(first, second cluster.NodeID) int {
		return cmp.Or(t.suspects[second].failureCount-t.suspects[first].failureCount, cmp.Compare(first, second))
	})
	return slices.DeleteFunc(nodes, func(node cluster.NodeID) bool {
		excess := t.suspects[node].failureCount - minSuspectCount
		return excess < 0 || time.Since(t.suspects[node].lastFailure) > minSuspectPeriod<<min(excess, maxDoublingCount)
	})
}

// clearSuspects forgets the failures of the holders of window, which has got a round.
func (t *term) clearSuspects(window *layout.Window) {
	for _, placement := range window.AllShards() {
		for _, holder := range placement.Holders {
			delete(t.suspects, holder)
		}
	}
}
