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

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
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
	// Rounds are behind once rows have been due for an interval and maxLag. They then
	// last catchUpRoundDuration, which spreads their fixed costs over more rows.
	maxLag               = 20 * time.Second
	catchUpRoundDuration = 20 * time.Second
	// Decoding a merged segment can take that long by itself, however few of its rows the round takes.
	dividingRoundDuration = executionTimeout * 3 / 4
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
	// GetLinkRules, unless nil, is erasure.Service.GetLinkRules.
	GetLinkRules func() (version uint64, isLogged bool)
	// A round starts each Interval, or never if that is 0, and takes the rows that are older than Delay.
	Interval, Delay     settings.Duration
	Window, LinkHorizon settings.Duration
}

// Driver runs the rounds while its node leads the control group. It moves no rows.
type Driver struct {
	DriverConfig
	logger        *slog.Logger
	rounds        *prometheus.CounterVec
	rows          prometheus.Counter
	roundDuration prometheus.Histogram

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
	speeds       speeds
	// Rounds do not grow for targetRoundDuration after lastNodeFailure, so that they fit between frequent failures.
	lastNodeFailure time.Time
	// regroupedThrough holds for each partition an uptime before which all its rows are committed.
	regroupedThrough []time.Duration
	// notedUptime is the last argument of Registry.NoteRegrouped.
	notedUptime time.Duration
	// flushes holds those of the last rounds, oldest first. The newest may be in progress.
	flushes  []*flush
	flushers sync.WaitGroup
	// ruleFlush, unless nil, is the first flush that a round has used with its loggedRules and its recoveryCount.
	ruleFlush *flush
}

type suspicion struct {
	failureCount int
	lastFailure  time.Time
}

// NewDriver returns a Driver whose Run is not called yet.
func NewDriver(env platform.Env, config DriverConfig) *Driver {
	factory := promauto.With(env.Metrics)
	return &Driver{
		DriverConfig: config, logger: env.Logger,
		rounds: factory.NewCounterVec(prometheus.CounterOpts{Name: "tombline_regroup_rounds_total", Help: "Rounds that this node has driven."}, []string{"outcome"}),
		rows:   factory.NewCounter(prometheus.CounterOpts{Name: "tombline_regroup_rows_total", Help: "Rows of the rounds that this node has committed."}),
		roundDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "tombline_regroup_round_seconds", Help: "Time from the registration of a round to its commit.", Buckets: prometheus.ExponentialBuckets(0.125, 2, 10),
		}),
	}
}

func (d *Driver) startTerm() *term {
	return &term{Driver: d, limitDivisor: 1, suspects: map[cluster.NodeID]suspicion{}, speeds: speeds{}}
}

// Run drives rounds until ctx, that of a leadership, ends.
func (d *Driver) Run(ctx context.Context) {
	t := d.startTerm()
	// A new leader does not know how fast the nodes are, and may find a backlog.
	t.limitDivisor = maxSlowDivisor
	defer t.flushers.Wait()
	backoff := platform.Backoff{Min: minRetryDelay, Max: maxRetryDelay}
	for ctx.Err() == nil {
		requested, startedAt := d.requested.Changed(), time.Now()
		interval := d.Interval.Get()
		if interval == 0 {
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
		case hasBacklog:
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

// runStep runs at most one round, and reports whether the next is due at once.
func (t *term) runStep(ctx context.Context) (hasBacklog bool, err error) {
	defer func() {
		if err != nil && ctx.Err() == nil {
			t.noteFailure(err)
		}
	}()
	request, current := t.getCompaction(), t.Registry.Layout()
	input := &planInput{
		limitDivisor: t.limitDivisor, suspects: t.listSuspects(), excesses: t.speeds.listExcesses(),
		dueOrder: t.Clock.GetUptime() - t.Delay.Get(), maxSpan: t.Window.Get(), failedNodes: slices.Sorted(maps.Keys(t.suspects)),
	}
	if request != nil {
		input.targets = request.targets
	}
	t.describePartitions(ctx, current, input)
	next, err := planRound(input)
	if err != nil {
		return false, err
	}
	if next.partCount > 0 {
		err = t.runRound(ctx, current, next, input.suspects)
	} else {
		err = t.runIdleStep(ctx, current, next)
	}
	if err == nil && request != nil {
		err = t.finishCompaction(ctx, request, next)
	}
	return next.hasBacklog, err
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
		return w.IsClosed && !w.IsEmpty() && !w.HasExpiredLinks && (w.NewestArrival+t.LinkHorizon.Get() < now || w.ID <= current.RowsExpiredThrough)
	}) {
		return nil
	}
	flushed, err := t.flushPartitions(ctx, len(idle.ranges), t.getMaxCutDelay(), flushTimeout)
	if err == nil {
		t.noteRegrouped(idle, flushed, now)
	}
	return err
}

// noteRegrouped follows the commit of committed. flushed is the result of a flush after the uptime flushedAt.
func (t *term) noteRegrouped(committed *plan, flushed []uint64, flushedAt time.Duration) {
	for len(t.regroupedThrough) < len(flushed) {
		// The partition did not exist at the last note.
		t.regroupedThrough = append(t.regroupedThrough, t.notedUptime)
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
	t.notedUptime = slices.Min(t.regroupedThrough)
	t.Registry.NoteRegrouped(t.notedUptime)
}

// reaches reports whether partition has no row through offset left after p.
func (p *plan) reaches(partition int, offset uint64) bool {
	return max(p.ranges[partition].Offsets.Through, p.replicas[partition].Offsets.After) >= offset
}

func (t *term) noteFailure(err error) {
	t.rounds.WithLabelValues("failed").Inc()
	t.logger.Debug("a round of regrouping has failed", "error", err)
	switch cause, _ := errors.AsType[*failure](err); {
	case cause == nil:
	case cause.IsTooLarge:
		t.limitDivisor = min(4*t.limitDivisor, maxLimitDivisor)
	case cause.Suspect != 0:
		// A large round can also starve a node until it counts as stalled or unreachable.
		t.limitDivisor = max(t.limitDivisor, min(2*t.limitDivisor, maxSlowDivisor))
		t.lastNodeFailure = time.Now()
		t.suspects[cause.Suspect] = suspicion{t.suspects[cause.Suspect].failureCount + 1, t.lastNodeFailure}
	}
}

func (d *Driver) isBehind(next *plan) bool { return next.lag > d.Interval.Get()+maxLag }

// adjustLimit follows the round committed, which took duration.
func (t *term) adjustLimit(committed *plan, duration time.Duration, isNearLimit bool) {
	excess := duration.Seconds() / targetRoundDuration.Seconds()
	if t.isBehind(committed) && committed.dividesLargeSegment {
		excess = duration.Seconds() / dividingRoundDuration.Seconds()
	} else if t.isBehind(committed) {
		excess = duration.Seconds() / catchUpRoundDuration.Seconds()
	}
	if excess > 1 {
		t.limitDivisor = max(t.limitDivisor, min(t.limitDivisor*excess/min(committed.limitUsage, 1), maxSlowDivisor))
	} else if !isNearLimit && (committed.hasBacklog || excess < 0.5) && time.Since(t.lastNodeFailure) >= targetRoundDuration {
		t.limitDivisor = max(t.limitDivisor*max(excess, 0.5), 1)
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
