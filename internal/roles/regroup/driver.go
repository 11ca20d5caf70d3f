package regroup

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/phasetrace"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/settings"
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
	// An erasure waits for both stages of a round, and their sum is overlappedRoundDuration while the rounds of a large
	// cluster overlap. About half of that is independent of the size there, so shorter rounds fall behind.
	overlappedRoundDuration = 22 * time.Second
	// Rounds are behind once rows have been due for an interval and maxLag. They then
	// last catchUpRoundDuration, which spreads their fixed costs over more rows.
	maxLag               = 20 * time.Second
	catchUpRoundDuration = 20 * time.Second
	// Two overlapping rounds of that length hold an erasure for 40 s. A large cluster gains little from
	// them, so it keeps targetRoundDuration until rows have been due for an interval and maxShortRoundLag.
	maxShortRoundLag = 2 * time.Minute
	// Decoding a merged segment can take that long by itself, however few of its rows the round takes.
	dividingRoundDuration = executionTimeout * 3 / 4
)

// Registry is the state of the control leader, as controller.Service describes it.
type Registry interface {
	Map() *cluster.Map
	Layout() *layout.Layout
	ReserveRound(ctx context.Context, round catalog.Registration) (*layout.Layout, catalog.Reservation, error)
	AddSubstitutes(ctx context.Context, substitution catalog.Substitution) (*layout.Layout, error)
	RegisterRound(ctx context.Context, registration catalog.Registration) (*layout.Layout, error)
	CommitRound(ctx context.Context, commit *catalog.Commit) (*layout.Layout, error)
	CloseWindow(ctx context.Context) (*layout.Layout, error)
	RecordRegrouped(uptime time.Duration)
}

// DriverConfig is what a Driver needs.
type DriverConfig struct {
	Transport *transport.Transport
	Registry  Registry
	Clock     *clusterclock.Clock
	IsDown    func(cluster.NodeID) bool
	// FlushPartition returns an offset that covers every acknowledged record of partition, and that segments reach.
	// It may wait maxCutDelay for a cut.
	FlushPartition func(ctx context.Context, partition cluster.PartitionID, maxCutDelay time.Duration) (logpos.Offset, error)
	// GetLinkRules, unless nil, is erasure.Service.GetLinkRules.
	GetLinkRules func() (version logpos.Sequence, isLogged bool)
	// A round starts each Interval, or never if that is 0, and takes the rows that are older than Delay.
	Interval, Delay     settings.Duration
	Window, LinkHorizon settings.Duration
	// MinLargeNodeCount, unless 0, replaces minLargeNodeCount.
	MinLargeNodeCount int
}

// Driver runs the rounds while its node leads the control group. It moves no rows.
type Driver struct {
	DriverConfig
	logger                       *slog.Logger
	phases                       *phasetrace.Recorder
	rounds, events, phaseSeconds *prometheus.CounterVec
	rows                         prometheus.Counter
	roundDuration                prometheus.Histogram

	mutex sync.Mutex
	// compaction, unless nil, is the last request that is not finished.
	compaction *compaction
	requested  platform.Notifier
	// The sources keep the lastRoundBytes for layout.GracePeriod after lastCommitTime.
	lastRoundBytes int64
	lastCommitTime time.Time
	// failureTimes has the last failure of each node in any round.
	failureTimes map[cluster.NodeID]time.Time
}

// term is the state of a Driver for one leadership.
type term struct {
	*Driver
	// ctx ends with the leadership. flushers and executions count the calls that outlast a step.
	ctx                  context.Context
	flushers, executions sync.WaitGroup
	// exchanged, unless nil, is a round whose exchange has overlapped with its predecessor.
	exchanged *round
	// nextRoundAt is round.successorDueAt of the last step.
	nextRoundAt  time.Time
	limitDivisor float64
	// inheritedRowCount, unless 0, is the size of the rounds of the previous leader, until the first backlog or commit.
	inheritedRowCount int64
	suspects          map[cluster.NodeID]suspicion
	speeds            speeds
	// lateSources is that of the last exchange.
	lateSources []cluster.NodeID
	// hasLastCommitted is set from a commit until the next failure.
	hasLastCommitted bool
	// Rounds do not grow for targetRoundDuration after lastNodeFailure, a call of halveLimit, so that they fit between frequent failures.
	lastNodeFailure time.Time
	// regroupedThrough holds for each partition an uptime before which all its rows are committed.
	regroupedThrough []time.Duration
	// recordedUptime is the minimum of regroupedThrough.
	recordedUptime time.Duration
	flushHistory   flushHistory
	// ruleFlush, unless nil, is the first flush that a round has used with its loggedRules and its recoveryCount.
	ruleFlush *flush
}

// NewDriver returns a Driver whose Run is not called yet.
func NewDriver(env platform.Env, config DriverConfig) *Driver {
	factory := promauto.With(env.Metrics)
	return &Driver{
		DriverConfig: config, logger: env.Logger, phases: env.Phases, failureTimes: map[cluster.NodeID]time.Time{},
		rounds:       factory.NewCounterVec(prometheus.CounterOpts{Name: "tombline_regroup_rounds_total", Help: "Rounds that this node has driven."}, []string{"outcome"}),
		events:       factory.NewCounterVec(prometheus.CounterOpts{Name: "tombline_regroup_task_events_total", Help: "Departures of rounds from their plans."}, []string{"event"}),
		phaseSeconds: factory.NewCounterVec(prometheus.CounterOpts{Name: "tombline_regroup_phase_seconds_total", Help: "Time that rounds have spent in each phase."}, []string{"phase"}),
		rows:         factory.NewCounter(prometheus.CounterOpts{Name: "tombline_regroup_rows_total", Help: "Rows of the rounds that this node has committed."}),
		roundDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "tombline_regroup_round_seconds", Help: "Time from the planning of a round to its commit.", Buckets: prometheus.ExponentialBuckets(0.125, 2, 10),
		}),
	}
}

func (d *Driver) countEvent(event string) { d.events.WithLabelValues(event).Inc() }

func (d *Driver) startTerm(ctx context.Context) *term {
	return &term{Driver: d, ctx: ctx, limitDivisor: 1, suspects: map[cluster.NodeID]suspicion{}, speeds: speeds{}}
}

// Run drives rounds until ctx, that of a leadership, ends.
func (d *Driver) Run(ctx context.Context) {
	t := d.startTerm(ctx)
	// A new leader does not know how fast the nodes are, and may find a backlog.
	t.limitDivisor, t.inheritedRowCount = maxSlowDivisor, computeMeanRowCount(d.Registry.Layout())
	defer t.flushers.Wait()
	defer t.executions.Wait()
	t.flushers.Go(t.runPeriodicFlushes)
	backoff := platform.Backoff{Min: minRetryDelay, Max: maxRetryDelay}
	for ctx.Err() == nil {
		requested, startedAt := d.requested.Changed(), time.Now()
		interval := d.Interval.Get()
		if interval == 0 {
			t.discardExchanged()
			d.waitForNextStep(ctx, settings.Unlimited, interval, nil)
			continue
		}
		hasBacklog, err := t.runStep(ctx)
		delay := interval - time.Since(startedAt)
		switch {
		case err != nil && ctx.Err() == nil:
			// One line for each run of failures, once it is more than a passing race.
			if backoff.IsLastBelowMax() {
				d.logger.Warn("rounds of regrouping fail", "error", err)
			}
			delay = min(backoff.Next(), max(interval, time.Second))
		case t.exchanged == nil && !t.nextRoundAt.IsZero() && d.getCompaction() == nil:
			delay = time.Until(t.nextRoundAt)
			backoff.Reset()
		case hasBacklog || t.exchanged != nil:
			delay = 0
			backoff.Reset()
		default:
			backoff.Reset()
		}
		d.waitForNextStep(ctx, delay, interval, requested)
	}
}

// waitForNextStep returns after delay, or once requested is closed or d.Interval differs from interval.
func (d *Driver) waitForNextStep(ctx context.Context, delay, interval time.Duration, requested <-chan struct{}) {
	const pollInterval = time.Second
	for deadline := time.Now().Add(delay); time.Now().Before(deadline) && d.Interval.Get() == interval; {
		select {
		case <-time.After(min(time.Until(deadline), pollInterval)):
		case <-requested:
			return
		case <-ctx.Done():
			return
		}
	}
}

// runStep commits at most one round, and reports whether the next is due at once.
func (t *term) runStep(ctx context.Context) (hasBacklog bool, err error) {
	r := t.exchanged
	if t.exchanged = nil; r == nil {
		if r, err = t.runExchange(ctx, nil); err != nil {
			return false, err
		}
	}
	if r.partCount > 0 {
		err = t.finishRound(ctx, r)
	} else {
		err = t.runIdleStep(ctx, r.current, r.plan)
	}
	if err == nil && r.compaction != nil {
		err = t.finishCompaction(ctx, r.compaction, r.plan)
	}
	if err != nil && ctx.Err() == nil {
		t.recordFailure(err)
	}
	request := t.getCompaction()
	t.nextRoundAt = r.successorDueAt
	return r.hasBacklog || request != nil && request != r.compaction, err
}

// runIdleStep closes a large window once no row is waiting, and lets links expire while no round does.
func (t *term) runIdleStep(ctx context.Context, current *layout.Layout, idle *plan) error {
	now, open := t.Clock.GetUptime(), current.FindOpenWindow()
	if open != nil && !open.IsSmall() && !idle.hasDescribedParts() && now-open.NewestArrival > layout.IdleDelay {
		if _, err := t.Registry.CloseWindow(ctx); err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(current.Windows, func(w *layout.Window) bool {
		return w.IsClosed && !w.IsEmpty() && !w.HasExpiredLinks && (w.NewestArrival+t.LinkHorizon.Get() < now || w.ID <= current.RowsExpiredThrough)
	}) {
		return nil
	}
	flushed, err := t.flushPartitions(ctx, len(idle.ranges), t.getMaxCutDelay(), flushTimeout)
	if err == nil {
		t.recordRegrouped(idle, flushed, now)
	}
	return err
}

// recordRegrouped follows the commit of committed. flushed is the result of a flush after the uptime flushedAt.
func (t *term) recordRegrouped(committed *plan, flushed []logpos.Offset, flushedAt time.Duration) {
	for len(t.regroupedThrough) < len(flushed) {
		// The partition did not exist at the last note.
		t.regroupedThrough = append(t.regroupedThrough, t.recordedUptime)
	}
	for partition, offset := range flushed {
		var uptime time.Duration
		if committed.reaches(partition, offset) {
			uptime = flushedAt
		} else if committed.replicas[partition].IsCurrent {
			// The Order of a replica that lags is too high if it ends within an outage of the controllers.
			uptime = committed.wholeOrders[partition]
		}
		t.regroupedThrough[partition] = max(t.regroupedThrough[partition], uptime)
	}
	t.recordedUptime = slices.Min(t.regroupedThrough)
	if t.exchanged != nil {
		t.Registry.RecordRegrouped(min(t.recordedUptime, t.exchanged.recordedUptime))
	} else {
		t.Registry.RecordRegrouped(t.recordedUptime)
	}
}

// reaches reports whether partition has no row through offset left after p.
func (p *plan) reaches(partition int, offset logpos.Offset) bool {
	return max(p.ranges[partition].Offsets.Through, p.replicas[partition].Offsets.After) >= offset
}

func (t *term) recordFailure(err error) {
	t.rounds.WithLabelValues("failed").Inc()
	if errors.Is(err, errInconsistent) {
		t.logger.Error("a round of regrouping is inconsistent and is repeated", "error", err)
	} else {
		t.logger.Info("a round of regrouping has failed", "error", err)
	}
	switch cause, _ := errors.AsType[*failure](err); {
	case cause == nil:
	case cause.IsTooLarge:
		t.limitDivisor = min(4*t.limitDivisor, maxLimitDivisor)
	case cause.Suspect != 0 && !t.hasLastCommitted:
		// One loss says nothing about the size, but a large round can also starve a node until it counts as stalled or unreachable.
		t.halveLimit()
	}
	t.hasLastCommitted = false
}

// computeMeanRowCount returns the rows of a round in the last window that has one, or 0.
func computeMeanRowCount(current *layout.Layout) int64 {
	for _, window := range slices.Backward(current.Windows) {
		if window.RoundCount > 0 {
			return window.RowCount / window.RoundCount
		}
	}
	return 0
}

// inheritLimit raises the limit if it has kept first below the rounds of the previous leader, and reports whether it has.
func (t *term) inheritLimit(first *plan) bool {
	if !first.hasBacklog || t.inheritedRowCount == 0 {
		return false
	}
	share := float64(first.rowCount) / float64(t.inheritedRowCount)
	if t.inheritedRowCount = 0; share >= 1 || t.limitDivisor > maxSlowDivisor {
		return false
	}
	t.limitDivisor = max(t.limitDivisor*share, 1)
	return true
}

func (t *term) halveLimit() {
	t.limitDivisor, t.lastNodeFailure = max(t.limitDivisor, min(2*t.limitDivisor, maxSlowDivisor)), time.Now()
}

func (d *Driver) isBehind(next *plan) bool { return next.lag > d.Interval.Get()+maxLag }

// computeSizingDuration returns the duration that adjustLimit compares with its target. hasSuccessor is set if another exchange has overlapped r.
func (r *round) computeSizingDuration(writeDuration time.Duration, hasSuccessor bool) time.Duration {
	total := r.exchangeDuration + writeDuration
	if r.keepsTargetDuration && (hasSuccessor || r.hasPlannedBacklog) {
		return time.Duration(float64(total) * targetRoundDuration.Seconds() / overlappedRoundDuration.Seconds())
	} else if hasSuccessor {
		return max(r.exchangeDuration, writeDuration)
	}
	return total
}

// adjustLimit follows the round committed, which was planned with limitDivisor and took duration.
func (t *term) adjustLimit(committed *plan, limitDivisor float64, duration time.Duration, isNearLimit bool) {
	excess := duration.Seconds() / targetRoundDuration.Seconds()
	if t.isBehind(committed) && committed.dividesLargeSegment {
		excess = duration.Seconds() / dividingRoundDuration.Seconds()
	} else if t.isBehind(committed) && !committed.keepsTargetDuration {
		excess = duration.Seconds() / catchUpRoundDuration.Seconds()
	}
	if excess > 1 {
		t.limitDivisor = max(t.limitDivisor, min(limitDivisor*excess/min(committed.limitUsage, 1), maxSlowDivisor))
	} else if !isNearLimit && (committed.hasBacklog || excess < 0.5) && time.Since(t.lastNodeFailure) >= targetRoundDuration {
		t.limitDivisor = max(limitDivisor*max(excess, 0.5), t.limitDivisor/2, 1)
	}
}
