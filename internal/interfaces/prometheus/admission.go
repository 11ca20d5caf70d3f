package prometheus

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"runtime/debug"
	"sync"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/interfaces/compat"
	"github.com/torvik/tombline/internal/roles/query"
)

// Every request starts in the small tier, so a cheap one never waits for an expensive one. It moves to
// the large tier when it exceeds a limit or smallTierTimeout. If that is full, it starts again when its turn comes.
const (
	// unitHeapBytes of the heap limit pay for one request at the base limits, which takes about 200 MB.
	unitHeapBytes = 300 << 20
	// maxScale times the base limits take about as long as a request may.
	maxScale             = 16
	smallScale           = 1.0 / 16
	smallSlotsPerCore    = 4
	maxSmallSlotsPerUnit = 4
	smallTierTimeout     = 2 * time.Second

	// The base limits are those of a node with 1 GiB.
	baseLoadedBytes          = 96 << 20
	basePointCount           = 10_000_000
	baseEvaluatedSampleCount = 2_000_000
	baseSlotCount            = 10_000_000
	baseLabelBytes           = 128 << 20
	baseRegexBytes           = 48 << 20
)

var errTierFull = status.Errorf(status.Unavailable, "the node is running its limit of large PromQL requests")

// tier is the requests whose limits are scale times the base limits.
type tier struct {
	scale  float64
	slots  platform.Semaphore
	engine *promql.Engine
}

func newTier(queryParser parser.Parser, scale float64, slotCount int) *tier {
	t := &tier{scale: scale, slots: platform.NewSemaphore(slotCount)}
	t.engine = promql.NewEngine(promql.EngineOpts{
		// The engine would log queries, which can name a subject.
		Logger: slog.New(slog.DiscardHandler), Parser: queryParser, MaxSamples: t.scaleLimit(baseEvaluatedSampleCount), Timeout: 2 * query.Timeout,
		NoStepSubqueryIntervalFn: func(int64) int64 { return subqueryStep.Milliseconds() }, EnableAtModifier: true, EnableNegativeOffset: true,
	})
	return t
}

func (t *tier) scaleLimit(baseLimit int) int { return int(t.scale * float64(baseLimit)) }

// tiers admits the requests of a node.
type tiers struct{ small, large *tier }

func newNodeTiers(queryParser parser.Parser) tiers {
	return newTiers(queryParser, debug.SetMemoryLimit(-1), platform.GetCoreCount())
}

func newTiers(queryParser parser.Parser, heapBytes int64, coreCount int) tiers {
	unitCount := max(int(heapBytes/unitHeapBytes), 2)
	scale := min(unitCount/2, maxScale)
	return tiers{
		small: newTier(queryParser, smallScale, min(smallSlotsPerCore*coreCount, maxSmallSlotsPerUnit*unitCount)),
		large: newTier(queryParser, float64(scale), min(unitCount/scale, max(coreCount, 2))),
	}
}

// admission is the slot of one attempt at a request. It is safe for concurrent use.
type admission struct {
	tiers
	mutex sync.Mutex
	// current is nil after release.
	current *tier
	// cancel ends the attempt.
	cancel context.CancelCauseFunc
}

func (a *admission) getTier() *tier {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.current
}

// promote moves a to the large tier, or else ends the attempt and returns errTierFull.
func (a *admission) promote() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.current != a.small {
		return nil
	}
	if !a.large.slots.TryAcquire() {
		a.cancel(errTierFull)
		return errTierFull
	}
	a.small.slots.Release()
	a.current = a.large
	return nil
}

// admitAmount reports whether amount is within baseLimit at the scale of the large tier. It promotes a if amount needs that.
func (a *admission) admitAmount(amount float64, baseLimit int) (isAdmitted bool, _ error) {
	switch {
	case amount <= a.small.scale*float64(baseLimit):
		return true, nil
	case amount > a.large.scale*float64(baseLimit):
		return false, nil
	}
	return true, a.promote()
}

func (a *admission) release() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.current.slots.Release()
	a.current = nil
}

// request is a compat.Request that has been admitted.
type request struct {
	*compat.Request
	*admission
}

type handler = func(context.Context, request) (any, error)

// admit returns handle within the slots of t and the parameter timeout.
func (t tiers) admit(handle handler) compat.Handler {
	return func(ctx context.Context, r *compat.Request) (any, error) {
		timeout, err := r.GetDuration("timeout", 0)
		if err != nil {
			return nil, err
		}
		errTimeout := status.Errorf(status.Unavailable, "the request exceeded its parameter timeout")
		ctx, cancel := context.WithTimeoutCause(ctx, cmp.Or(timeout, compat.MaxDuration), errTimeout)
		defer cancel()
		response, err := t.attempt(ctx, t.small, r, handle)
		if errors.Is(err, errTierFull) {
			return t.attempt(ctx, t.large, r, handle)
		}
		return response, err
	}
}

func (t tiers) attempt(ctx context.Context, first *tier, r *compat.Request, handle handler) (any, error) {
	if err := first.slots.Acquire(ctx); err != nil {
		return nil, context.Cause(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	a := &admission{tiers: t, current: first, cancel: cancel}
	defer a.release()
	defer time.AfterFunc(smallTierTimeout, func() { _ = a.promote() }).Stop() // The context reports a failure.
	response, err := handle(ctx, request{r, a})
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return response, err
}

// budget counts the bytes of series and samples that a request has loaded.
type budget struct {
	*admission
	sizeBytes int
	// admittedBytes need no further check.
	admittedBytes int
}

func (b *budget) charge(sizeBytes int) error {
	if b.sizeBytes += sizeBytes; b.sizeBytes <= b.admittedBytes {
		return nil
	}
	isAdmitted, err := b.admitAmount(float64(b.sizeBytes), baseLoadedBytes)
	if !isAdmitted {
		return status.Errorf(status.LimitExceeded, "the request loads more than %d bytes of series and samples: narrow the time range or add matchers", b.large.scaleLimit(baseLoadedBytes))
	}
	if err == nil {
		b.admittedBytes = b.getTier().scaleLimit(baseLoadedBytes)
	}
	return err
}

// admitExpansion is admitAmount for what an evaluation makes of the loaded data. A request
// gets more than baseLimit only in proportion to that, as if it had the base limit of it.
func (b *budget) admitExpansion(amount float64, baseLimit int) (isAdmitted bool, _ error) {
	const factor = 4
	if amount > float64(baseLimit)*(1+factor*float64(b.sizeBytes)/baseLoadedBytes) {
		return false, nil
	}
	return b.admitAmount(amount, baseLimit)
}
