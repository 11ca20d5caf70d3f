package regroup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/phasetrace"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/roles/catalog"
)

const (
	// executionTimeout bounds the exchange of a round, and then the writing of its runs. Both hold erasures back.
	executionTimeout = time.Minute
	// A node ends its attempt when it learns of the commit. The driver ends it releaseTimeout after that commit.
	releaseTimeout = 10 * time.Second
	// The collect of a round saturates every node, so it waits up to maxCollectDelay until the nodes have prepared the successor.
	maxCollectDelay = time.Second
)

var errInconsistent = errors.New("the counts of the senders and the receivers differ")

// round is the state of the driver for one plan.
type round struct {
	*plan
	driver *Driver
	// input and current are what the plan was made from, and compaction the request at that time, or nil.
	input                     *planInput
	current                   *layout.Layout
	compaction                *compaction
	startedAt, phaseStartedAt time.Time
	// describedNodes is the sorted keys of input.descriptions.
	describedNodes []cluster.NodeID
	// successorDueAt, unless zero, is when enough further rows are due to fill a round.
	successorDueAt time.Time

	// The remaining fields are unused if the plan has no parts.
	registration catalog.Registration
	// planFlush has started after the plan was made. flushed is the one that the round uses, which may be older.
	planFlush, flushed *flush
	// recordedUptime decides which windows the joins read. Their links must not expire before the commit.
	recordedUptime time.Duration
	// With isProtected, the results of the exchange are copied to a second node, so that the round survives the loss of one.
	isProtected bool
	// hasPlannedBacklog is hasBacklog before any source was stopped or omitted.
	hasPlannedBacklog bool
	// minLateDuration is that constant or minIdleLateDuration.
	minLateDuration time.Duration
	// cancel ends the attempts of all nodes. isFinished is closed when the round has committed or failed.
	cancel     context.CancelFunc
	isFinished chan struct{}
	// successorPrepared gets an element when the successor has prepared its nodes, or has ended.
	successorPrepared chan struct{}
	// sourceRanges has the input of each source, and splits the result of each that is in the commit.
	sourceRanges     map[cluster.NodeID][]sourceRange
	splits           map[cluster.NodeID]*splitResult
	exchangeDuration time.Duration

	mutex sync.Mutex
	// changed follows each change of nodeFailures.
	changed platform.Notifier
	nodeFailures
	// joins has an element for each link shard.
	joins []finishedJoin
	// lateSources have been replaced because their scans were late.
	lateSources []cluster.NodeID
}

// endPhase counts the time since the previous call.
func (r *round) endPhase(phase string) {
	r.driver.phaseSeconds.WithLabelValues(phase).Add(time.Since(r.phaseStartedAt).Seconds())
	span := phasetrace.Span{Kind: "round", Name: phase, Key: uint64(r.registration.Round), Value: r.rowCount, StartedAt: r.phaseStartedAt}
	r.driver.phases.Record(span)
	r.phaseStartedAt = time.Now()
}

// isSuspect reports whether node has failed earlier rounds, so that r uses it only if no other will do.
func (r *round) isSuspect(node cluster.NodeID) bool { return slices.Contains(r.input.suspects, node) }

// getConcurrency returns the number of joins or builds that node can run at once, which may be 0.
func (r *round) getConcurrency(node cluster.NodeID) int {
	if described := r.input.descriptions[node]; described != nil && r.canWork(node) {
		return described.BuildConcurrency
	}
	return 0
}

// isReliable reports whether node can join and build, and is neither a suspect nor slow.
func (r *round) isReliable(node cluster.NodeID) bool {
	return r.getConcurrency(node) > 0 && !r.isSuspect(node) && r.input.excesses[node] < layout.SlowExcess
}

// selectWorkers returns those of nodes that can join and build, without the suspects unless it has no others.
func (r *round) selectWorkers(nodes []cluster.NodeID) []cluster.NodeID {
	workers := slices.DeleteFunc(slices.Clone(nodes), func(node cluster.NodeID) bool { return r.getConcurrency(node) == 0 })
	if others := slices.DeleteFunc(slices.Clone(workers), r.isSuspect); len(others) > 0 || len(workers) == 0 {
		return others
	}
	// All tasks choose the same end of a cut link.
	return []cluster.NodeID{slices.MaxFunc(workers, func(first, second cluster.NodeID) int {
		return slices.Index(r.input.suspects, first) - slices.Index(r.input.suspects, second)
	})}
}

// runWithTimeout calls run with a context that ends after executionTimeout.
func runWithTimeout(ctx context.Context, run func(context.Context) error) error {
	limitedCtx, cancel := context.WithTimeout(ctx, executionTimeout)
	defer cancel()
	err := run(limitedCtx)
	if err != nil && limitedCtx.Err() != nil && ctx.Err() == nil {
		return &failure{Message: fmt.Sprintf("no result within %v", executionTimeout), IsTooLarge: true}
	}
	return err
}

// finishRound writes and commits the runs of r. Meanwhile it runs the exchange of the next round, if that is due.
func (t *term) finishRound(ctx context.Context, r *round) error {
	startedAt, w := time.Now(), newRunWriter(r)
	r.endPhase("wait")
	var successor, extraCollects sync.WaitGroup
	cancelSuccessor := func() {}
	defer func() { cancelSuccessor() }()
	var reachedRules logpos.Sequence
	var isSuccessorDue bool
	// The successor continues the frontier of r, so it starts again if that changes.
	settleFrontier := func() error {
		cancelSuccessor()
		successor.Wait()
		t.discardExchanged()
		if err := w.dropOmittedRanges(); err != nil {
			return err
		}
		_, reachedRules = t.checkOutdatedRows(r.current, r.plan, r.flushed)
		// The rows of a few omitted sources are not worth a round that starts early.
		if r.hasPlannedBacklog && (r.isLarge() || t.isBehind(r.plan)) || !r.successorDueAt.IsZero() {
			successorCtx, cancel := context.WithCancel(ctx)
			cancelSuccessor = cancel
			successor.Go(func() {
				defer r.signalSuccessorPrepared()
				t.runSuccessor(successorCtx, r)
			})
			isSuccessorDue = !r.successorDueAt.After(time.Now())
		}
		return nil
	}
	err := runWithTimeout(ctx, func(limitedCtx context.Context) error {
		if err := w.registerRound(limitedCtx); err != nil {
			return err
		}
		w.omitSources(w.hasFailed)
		if err := settleFrontier(); err != nil {
			return err
		}
		if isSuccessorDue && r.isLarge() {
			select {
			case <-r.successorPrepared:
			case <-time.After(maxCollectDelay):
			}
		}
		omittedCount := len(w.omittedSources)
		if err := w.collectInputs(limitedCtx, &extraCollects); err != nil {
			return err
		}
		if len(w.omittedSources) > omittedCount {
			if err := settleFrontier(); err != nil {
				return err
			}
		}
		r.endPhase("collect")
		return w.writeRuns(limitedCtx)
	})
	if extraCollects.Wait(); err == nil {
		err = w.commitRound(ctx, reachedRules)
	}
	r.endPhase("build")
	writeDuration := time.Since(startedAt)
	if close(r.isFinished); err != nil {
		cancelSuccessor()
		r.cancel()
	} else {
		time.AfterFunc(releaseTimeout, r.cancel)
		t.observeCommit(r.sizeBytes)
		t.roundDuration.Observe(time.Since(r.startedAt).Seconds())
	}
	successor.Wait()
	if t.exchanged != nil && (err != nil || t.exchanged.partCount == 0) {
		t.discardExchanged()
	}
	// Once the window has closed, every node refuses its runs.
	if current := t.Registry.Layout(); err == nil || current.FindOpenWindow() != nil {
		t.addSuspects(r)
	}
	t.speeds.addRound(listSplitWork(r.splits), w.buildWork)
	if err != nil {
		return fmt.Errorf("round %d: %w", r.registration.Round, err)
	}
	t.hasLastCommitted, t.inheritedRowCount = true, 0
	t.clearSuspects(w.listSucceededNodes())
	t.recordRegrouped(r.plan, r.flushed.offsets, r.flushed.startedAt)
	t.adjustLimit(r.plan, r.input.limitDivisor, r.computeSizingDuration(writeDuration, t.exchanged != nil), w.isNearLimit)
	return nil
}

func (r *round) signalSuccessorPrepared() {
	select {
	case r.successorPrepared <- struct{}{}:
	default:
	}
}

// runSuccessor sets t.exchanged, and owns t until it returns. It repeats an exchange that a node has failed while previous is in progress.
func (t *term) runSuccessor(ctx context.Context, previous *round) {
	if delay := time.Until(previous.successorDueAt); delay > 0 {
		select {
		case <-time.After(delay):
		case <-previous.isFinished:
			return
		case <-ctx.Done():
			return
		}
	}
	t.countEvent("overlap")
	for ctx.Err() == nil {
		var err error
		t.exchanged, err = t.runExchange(ctx, previous)
		if cause, isAttributed := errors.AsType[*failure](err); !isAttributed || cause.endsRound() {
			return
		}
		select {
		case <-time.After(minRetryDelay):
		case <-previous.isFinished:
			return
		}
	}
}

func (t *term) discardExchanged() {
	if t.exchanged != nil && t.exchanged.cancel != nil {
		t.exchanged.cancel()
	}
	t.exchanged = nil
}
