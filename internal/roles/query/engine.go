package query

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/roles/links/provisional"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// Timeout is the longest time that one call of an Engine takes, apart from
	// FlushPartitions and ScanOffsets.
	Timeout = 30 * time.Second
	// DefaultPartialTimeout is the default of Query.PartialTimeout.
	DefaultPartialTimeout = 5 * time.Second
	// MaxPartialTimeout leaves the rest of Timeout to the spill.
	MaxPartialTimeout = 25 * time.Second
	// An Engine runs this many lookups and other queries at once for each CPU, up to
	// maxScaledCPUCount. More would only make all of them late. Another one waits, in order
	// of arrival and before its fan-out, up to admissionTimeout and is then status.Unavailable.
	lookupsPerCPU     = 16
	scansPerCPU       = 4
	maxScaledCPUCount = 4
	admissionTimeout  = 5 * time.Second
)

var errTimeout = status.Errorf(status.Unavailable, "the query exceeded its timeout of %s: narrow the time range or add filters", Timeout)

// Coverage states what a result lacks. It is empty unless Query.AllowPartial is set.
type Coverage = fanout.Coverage

// Engine coordinates the queries of one node. Each method takes the tombstone
// view of the response that it serves. It is safe for concurrent use, and
// starts no goroutine that outlives a call. A large result counts against the
// memory budget as WithMemoryOwner describes.
type Engine struct {
	transport              *transport.Transport
	cluster                cluster.View
	layouts                layout.View
	coordinator            *fanout.Coordinator
	router                 *routing.Router
	provisional            *provisional.Set
	lookupSlots, scanSlots platform.Semaphore
	// partialSlots keeps the scans that may be partial from waiting behind those that wait for storage.
	partialSlots platform.Semaphore
	memory       memoryBudget
	hedgeCount   prometheus.Counter
	duration     *prometheus.HistogramVec

	// These are fanout.Stream.LargeFrameSlot. A query does not wait for an export.
	largeQueryFrameSlot, largeExportFrameSlot platform.Semaphore
}

// NewEngine returns the Engine of a node and registers its second-tier handler.
func NewEngine(env platform.Env, t *transport.Transport, view cluster.View, layouts layout.View, router *routing.Router, entries *provisional.Set) *Engine {
	metrics, cpuCount := promauto.With(env.Metrics), min(platform.GetCoreCount(), maxScaledCPUCount)
	engine := &Engine{
		transport:    t,
		cluster:      view,
		layouts:      layouts,
		router:       router,
		provisional:  entries,
		lookupSlots:  platform.NewSemaphore(lookupsPerCPU * cpuCount),
		scanSlots:    platform.NewSemaphore(scansPerCPU * cpuCount),
		partialSlots: platform.NewSemaphore(scansPerCPU * cpuCount),
		memory:       memoryBudget{availableBytes: responseBudgetBytes},
		hedgeCount: metrics.NewCounter(prometheus.CounterOpts{
			Name: "tombline_query_hedged_requests_total", Help: "Requests that were sent to another replica because the first failed or stalled.",
		}),
		duration: metrics.NewHistogramVec(prometheus.HistogramOpts{
			Name: "tombline_query_duration_seconds", Help: "Duration of the queries that this node coordinated.",
			Buckets: prometheus.ExponentialBuckets(0.001, 3, 11),
		}, []string{"operation", "code"}),
	}
	engine.largeQueryFrameSlot, engine.largeExportFrameSlot = platform.NewSemaphore(1), platform.NewSemaphore(1)
	engine.coordinator = fanout.NewCoordinator(fanout.Config{View: view, Router: router, Layouts: layouts, ObserveFailover: engine.hedgeCount.Inc})
	delegateMethod.Handle(t, engine.handleDelegate)
	return engine
}

// SetRelayFinder may be called before the first query. See fanout.Coordinator.FindRelay.
func (e *Engine) SetRelayFinder(findRelay func() cluster.NodeID) { e.coordinator.FindRelay = findRelay }

// newPolicy returns that of task. The read may be partial unless partialTimeout is 0.
func newPolicy(task *task, partialTimeout time.Duration) fanout.Policy {
	isMerged := task.Operation != operationStream
	policy := fanout.Policy{
		RequiresRemovedShards: task.UnneededOffsets != nil, PrefersLocalCopy: task.isLookup(), UsesDelegates: true,
		IsHedged: isMerged, RetryTimeout: fanout.SourceTimeout, WaitsForSilentNodes: isMerged && partialTimeout == 0,
	}
	if partialTimeout != 0 {
		policy.Deadline = time.Now().Add(partialTimeout)
	}
	return policy
}

// newRead returns the read of a task whose results are merged and charged to memory, which may be nil.
func (e *Engine) newRead(task *task, policy fanout.Policy, pin fanout.Pin, memory *reservation) *fanout.Read[*partialResult] {
	return fanout.NewRead(e.coordinator, policy, pin, &scanClient{e.transport, task, memory})
}

func (e *Engine) handleDelegate(ctx context.Context, _ cluster.NodeID, request *scanRequest, output io.Writer) error {
	if request.Task == nil {
		return status.Errorf(status.InvalidArgument, "the request has no task")
	}
	return respond(ctx, output, func(writer *frameWriter) error {
		// The delegate hedges by itself, so a stall below it is no reason to replace it.
		writer.isAlwaysProgressing.Store(true)
		task, policy := request.Task, newPolicy(request.Task, request.PartialTimeout)
		if task.Operation == operationStream {
			receiver := fanout.NewReceiver(func(rows []record.Row) error { return writer.writeFrame(ctx, encodeRowFrame(nil, rows)) })
			operation := receiver.NewOperation((&scanClient{transport: e.transport, task: task}).streamRows)
			result, err := fanout.NewRead(e.coordinator, policy, request.Pin, operation).ReadDirectly(ctx, request.Targets)
			if err != nil {
				return err
			}
			return writer.writeResult(ctx, result.Report, newPartialResult(task))
		}
		memory := &reservation{budget: &e.memory, isLookup: task.isLookup()}
		defer memory.release()
		result, err := e.newRead(task, policy, request.Pin, memory).ReadDirectly(ctx, request.Targets)
		if err != nil {
			return err
		}
		return writer.writeResult(ctx, result.Report, result.Value)
	})
}

// Search returns one page of matching rows, in the order of request.
func (e *Engine) Search(ctx context.Context, view *tombstone.View, request SearchRequest) (*SearchResult, error) {
	if request.Limit < 1 || request.Limit > MaxLimit {
		return nil, status.Errorf(status.InvalidArgument, "limit is %d, expected 1 to %d", request.Limit, MaxLimit)
	}
	if request.SlowestFirst && (request.Signal != record.Traces || request.OldestFirst) {
		return nil, status.Errorf(status.InvalidArgument, "only spans can be ordered by duration")
	}
	if request.From != nil && request.From.Duration > 0 && !request.SlowestFirst {
		return nil, status.Errorf(status.InvalidArgument, "cursor belongs to a query with another order")
	}
	task, err := newTask(operationSearch, view, request.Query)
	if err != nil {
		return nil, err
	}
	task.Limit, task.From, task.ListsTerms = request.Limit, request.From, true
	task.OmitsContent = request.OmitsContent
	task.OldestFirst, task.SlowestFirst = request.OldestFirst, request.SlowestFirst
	task.PartitionCount = len(e.cluster.Map().Partitions)
	ctx, cancel := context.WithTimeoutCause(ctx, Timeout, errTimeout)
	defer cancel()
	memory := e.newReservation(ctx, task)
	defer memory.releaseAfter(getMemoryOwner(ctx))
	result, coverage, err := e.runWithReservation(ctx, task, request.Query, memory)
	if err == nil && result.Value.top.next != nil && len(result.Value.top.entries) < task.Limit {
		// One node has more than its share of the answer. A cancelled request can still read task.
		unshared := *task
		unshared.PartitionCount = 0
		memory.discardUsage()
		result, coverage, err = e.runWithReservation(ctx, &unshared, request.Query, memory)
	}
	if err == nil {
		err = checkCursorTerm(result.Targets, request.From)
	}
	if err != nil {
		memory.release()
		return nil, err
	}
	if next := result.Value.top.next; next != nil {
		next.Term, _ = findTerm(result.Targets, next)
	}
	return &SearchResult{Coverage: coverage, Next: result.Value.top.next, Rows: result.Value.top.takeRows()}, nil
}

// SearchToLimit is Search for an API without a cursor, whose client takes fewer than
// request.Limit rows for all that there are. It fails if the rows exceed MaxResultBytes.
func (e *Engine) SearchToLimit(ctx context.Context, view *tombstone.View, request SearchRequest) ([]record.Row, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, Timeout, errTimeout)
	defer cancel()
	return collectPages(request, func(request SearchRequest) (*SearchResult, error) { return e.Search(ctx, view, request) })
}

// collectPages continues after each page that is short because a row was scrubbed
// between the two passes of a search.
func collectPages(request SearchRequest, search func(SearchRequest) (*SearchResult, error)) ([]record.Row, error) {
	var rows []record.Row
	limit, sizeBytes := request.Limit, 0
	for {
		result, err := search(request)
		if err != nil {
			return nil, err
		}
		for index := range result.Rows {
			if sizeBytes += measureRow(&result.Rows[index]); sizeBytes > MaxResultBytes && len(rows)+index > 0 {
				return nil, status.Errorf(status.LimitExceeded, "%d records exceed %d bytes: lower limit to %d", limit, MaxResultBytes, len(rows)+index)
			}
		}
		if rows = append(rows, result.Rows...); len(rows) == limit || result.Next == nil {
			return rows, nil
		}
		request.Limit, request.From = limit-len(rows), result.Next
	}
}

// GetTraces returns every span of the traces in traceIDs, in one fan-out. They are oldest first, apart from GroupSharedResources.
func (e *Engine) GetTraces(ctx context.Context, view *tombstone.View, traceIDs [][16]byte) ([]record.Row, error) {
	result, err := e.SearchTraces(ctx, view, traceIDs, false)
	if err != nil {
		return nil, err
	}
	return result.Rows, nil
}

// SearchTraces is GetTraces with allowPartial as Query.AllowPartial. The result has no Next.
func (e *Engine) SearchTraces(ctx context.Context, view *tombstone.View, traceIDs [][16]byte, allowPartial bool) (*SearchResult, error) {
	if len(traceIDs) > MaxTraceCount {
		return nil, status.Errorf(status.InvalidArgument, "%d trace IDs were requested, expected at most %d", len(traceIDs), MaxTraceCount)
	}
	traceIDs = slices.DeleteFunc(slices.Clone(traceIDs), func(id [16]byte) bool { return id == [16]byte{} })
	if len(traceIDs) == 0 {
		return new(SearchResult), nil
	}
	slices.SortFunc(traceIDs, func(first, second [16]byte) int { return bytes.Compare(first[:], second[:]) })
	task := &task{
		Operation: operationSearch, Sequence: view.Stamp().Sequence, Signal: record.Traces,
		TraceIDs: slices.Compact(traceIDs), Limit: MaxTraceSpanCount, OldestFirst: true, SharesResources: true,
	}
	result, coverage, err := e.run(ctx, task, Query{AllowPartial: allowPartial})
	if err != nil {
		return nil, err
	}
	if result.Value.top.next != nil {
		return nil, status.Errorf(status.LimitExceeded,
			"the result exceeds %d spans or %d bytes: page through it with a query that filters on trace_id", MaxTraceSpanCount, MaxResultBytes)
	}
	rows := result.Value.top.takeRows()
	GroupSharedResources(rows)
	return &SearchResult{Coverage: coverage, Rows: rows}, nil
}

// Count returns the number of matching rows, in total and by group.
func (e *Engine) Count(ctx context.Context, view *tombstone.View, request CountRequest) (*CountResult, error) {
	task, err := newTask(operationCount, view, request.Query)
	if err != nil {
		return nil, err
	}
	if err := validateGrouping(request); err != nil {
		return nil, err
	}
	task.GroupBy, task.Step, task.StepOrigin, task.Measure = request.GroupBy, request.Step, request.StepOrigin, request.Measure
	result, coverage, err := e.run(ctx, task, request.Query)
	if err != nil {
		return nil, err
	}
	groups, err := decodeGroups(&result.Value.groups, len(task.GroupBy))
	if err != nil {
		return nil, err
	}
	return &CountResult{Coverage: coverage, Count: result.Value.count, Groups: groups}, nil
}

// ListKeys returns the distinct attribute keys of the matching rows.
func (e *Engine) ListKeys(ctx context.Context, view *tombstone.View, query Query) (*KeysResult, error) {
	task, err := newTask(operationKeys, view, query)
	if err != nil {
		return nil, err
	}
	result, coverage, err := e.run(ctx, task, query)
	if err != nil {
		return nil, err
	}
	keys := &KeysResult{Coverage: coverage}
	for index := range result.Value.groups.counters {
		key := string(result.Value.groups.getKey(index))
		if name, isResourceKey := strings.CutPrefix(key, resourceKeyPrefix); isResourceKey {
			keys.ResourceKeys = append(keys.ResourceKeys, name)
		} else {
			keys.RecordKeys = append(keys.RecordKeys, strings.TrimPrefix(key, recordKeyPrefix))
		}
	}
	slices.Sort(keys.RecordKeys)
	slices.Sort(keys.ResourceKeys)
	return keys, nil
}

// getPartialTimeout returns 0 unless q.AllowPartial is set.
func (q *Query) getPartialTimeout() time.Duration {
	if !q.AllowPartial {
		return 0
	}
	return cmp.Or(q.PartialTimeout, DefaultPartialTimeout)
}

// run executes task under the AllowPartial and PartialTimeout of query.
func (e *Engine) run(ctx context.Context, task *task, query Query) (mergedResult, Coverage, error) {
	memory := e.newReservation(ctx, task)
	defer memory.releaseAfter(getMemoryOwner(ctx))
	return e.runWithReservation(ctx, task, query, memory)
}

func (e *Engine) newReservation(ctx context.Context, task *task) *reservation {
	return &reservation{budget: &e.memory, done: getMemoryOwner(ctx).Done(), isLookup: task.isLookup()}
}

// runWithReservation is run with the result charged to memory, which the caller releases.
func (e *Engine) runWithReservation(ctx context.Context, task *task, query Query, memory *reservation) (result mergedResult, coverage Coverage, err error) {
	partialTimeout := query.getPartialTimeout()
	coverage, err = e.coordinate(ctx, task, partialTimeout, func(ctx context.Context, pinned *layout.Layout, partitions []fanout.Target) (_ fanout.Report, err error) {
		partitions = fanout.NewPass(pinned, partitions).Partitions
		targets := append(partitions, e.coordinator.ListRowShards(pinned)...)
		if cause := findOpenBarrier(ctx); cause != nil {
			result = mergedResult{Value: newPartialResult(task)}
			return fanout.NewFailedReport(targets, cause), nil
		}
		// A cancelled request can still read the task of the probe.
		policy, bounded := newPolicy(task, partialTimeout), *task
		bounded.Until = e.probeOwnerShards(ctx, &scanClient{e.transport, task, memory}, policy, pinned)
		read := e.newRead(&bounded, policy, fanout.NewPin(pinned), memory)
		if result, err = read.ReadAll(ctx, targets); err == nil && query.AllowPartial {
			result, err = read.AddSpill(ctx, result, partitions)
		}
		if err != nil {
			memory.discardUsage()
			return fanout.Report{}, err
		}
		if query.IsEncodedByRow {
			return result.Report, memory.chargeRowByRow(result.Value)
		}
		return result.Report, memory.chargeExpansion(result.Value)
	})
	return result, coverage, err
}

// coordinate is fanout.Coordinator.ReadNewest within the limits of a query. It sets task.Links.
func (e *Engine) coordinate(ctx context.Context, task *task, partialTimeout time.Duration,
	read func(context.Context, *layout.Layout, []fanout.Target) (fanout.Report, error),
) (coverage Coverage, err error) {
	defer func(started time.Time) {
		code := "ok"
		if err != nil {
			code = string(status.FromError(err).Code)
		}
		e.duration.WithLabelValues(string(task.Operation), code).Observe(time.Since(started).Seconds())
	}(time.Now())
	ctx, cancel := context.WithTimeoutCause(ctx, Timeout, errTimeout)
	defer cancel()
	allowPartial := partialTimeout > 0
	task.Links = e.newLinkPolicy(task.Signal, partialTimeout)
	slots, err := e.admit(ctx, task, allowPartial)
	if err != nil {
		return Coverage{}, err
	}
	defer slots.Release()

	// The ledger read of the caller has brought the layout up to date.
	coverage, err = e.coordinator.ReadNewest(ctx, allowPartial, func(pinned *layout.Layout, partitions []fanout.Target) (fanout.Report, error) {
		return read(ctx, pinned, partitions)
	})
	if err != nil && errors.Is(context.Cause(ctx), errTimeout) {
		err = errTimeout
	}
	return coverage, err
}

// admit returns the semaphore that it has acquired for task.
func (e *Engine) admit(ctx context.Context, task *task, allowPartial bool) (platform.Semaphore, error) {
	slots := e.scanSlots
	if task.isLookup() {
		slots = e.lookupSlots
	} else if allowPartial {
		slots = e.partialSlots
	}
	waitContext, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	if slots.Acquire(waitContext) != nil {
		return slots, cmp.Or(ctx.Err(), status.Errorf(status.Unavailable, "this node has been running its limit of queries for %s", admissionTimeout))
	}
	return slots, nil
}
