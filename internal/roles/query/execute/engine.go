// Package execute runs the reads of package query. An Engine fans a task out to one copy of each
// partition and of each row shard, and merges the results. A Server scans the copies of its node.
//
// Invariants:
//   - Every replica masks its rows with a tombstone view that covers the sequence
//     of the caller's view (I9), and returns no row of a provisional trace (I14).
//   - Each record is read exactly once, or its partition or shard is reported as missing (I11).
//   - No error message and no cursor holds a filter value.
package execute

import (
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
	"github.com/torvik/tombline/internal/base/phasetrace"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/roles/links/provisional"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/roles/query/plan"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// An Engine runs this many lookups and other queries at once for each CPU, up to
	// maxScaledCPUCount. More would only make all of them late. Another one waits, in order
	// of arrival and before its fan-out, up to admissionTimeout and is then status.Unavailable.
	lookupsPerCPU     = 16
	scansPerCPU       = 4
	maxScaledCPUCount = 4
	admissionTimeout  = 5 * time.Second
	// After longQueryDuration a scan moves to one of longScansPerCPU further slots if one is
	// free, so a cheap query does not wait for the end of the expensive ones before it.
	longQueryDuration = 50 * time.Millisecond
	longScansPerCPU   = 24
)

var errTimeout = status.Errorf(status.Unavailable, "the query exceeded its timeout of %s: narrow the time range or add filters", query.Timeout)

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
	partialSlots  platform.Semaphore
	longScanSlots platform.Semaphore
	memory        memoryBudget
	shardLists    fanout.ShardListCache
	traceBatches  traceBatcher
	hedgeCount    prometheus.Counter
	duration      *prometheus.HistogramVec

	// These are fanout.Stream.LargeFrameSlot. A query does not wait for an export.
	largeQueryFrameSlot, largeExportFrameSlot platform.Semaphore
}

// NewEngine returns the Engine of a node and registers its second-tier handler.
func NewEngine(env platform.Env, t *transport.Transport, view cluster.View, layouts layout.View, router *routing.Router, entries *provisional.Set) *Engine {
	metrics, cpuCount := promauto.With(env.Metrics), min(platform.GetCoreCount(), maxScaledCPUCount)
	engine := &Engine{
		transport:     t,
		cluster:       view,
		layouts:       layouts,
		router:        router,
		provisional:   entries,
		lookupSlots:   platform.NewSemaphore(lookupsPerCPU * cpuCount),
		scanSlots:     platform.NewSemaphore(scansPerCPU * cpuCount),
		partialSlots:  platform.NewSemaphore(scansPerCPU * cpuCount),
		longScanSlots: platform.NewSemaphore(longScansPerCPU * cpuCount),
		memory:        memoryBudget{availableBytes: responseBudgetBytes},
		traceBatches:  traceBatcher{slots: platform.NewSemaphore(maxTraceFanOutCount), minPartitionCount: minBatchedPartitionCount},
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

// SetMaxDirectNodeCount may be called before the first query. It gives a cluster of over
// nodeCount storage nodes the delegates of a large one, and any cluster its shared trace lookups.
func (e *Engine) SetMaxDirectNodeCount(nodeCount int) {
	e.coordinator.MaxDirectNodeCount, e.traceBatches.minPartitionCount = nodeCount, 0
}

// newPolicy returns that of task. The read may be partial unless partialTimeout is 0.
func newPolicy(task *plan.Task, partialTimeout time.Duration) fanout.Policy {
	isMerged := task.Operation != plan.OperationStream
	policy := fanout.Policy{
		RequiresRemovedShards: task.Stream.UnneededOffsets != nil, PrefersLocalCopy: task.IsLookup(), UsesDelegates: true,
		IsHedged: isMerged, RetryTimeout: fanout.SourceTimeout, WaitsForSilentNodes: isMerged && partialTimeout == 0,
	}
	if partialTimeout != 0 {
		policy.Deadline = time.Now().Add(partialTimeout)
	}
	return policy
}

// newRead returns the read of a task whose results are merged and charged to memory, which may be nil.
func (e *Engine) newRead(task *plan.Task, policy fanout.Policy, pin fanout.Pin, memory *reservation) *fanout.Read[*partialResult] {
	return fanout.NewRead(e.coordinator, policy, pin, &scanClient{transport: e.transport, task: task, memory: memory})
}

func (e *Engine) handleDelegate(ctx context.Context, caller cluster.NodeID, request *scanRequest, output io.Writer) error {
	if request.Task == nil {
		return status.Errorf(status.InvalidArgument, "the request has no task")
	}
	ctx = provisional.WithOrigin(ctx, caller)
	return respond(ctx, output, func(writer *frameWriter) error {
		if !e.shardLists.RestoreRequest(&request.Request) {
			return errUnknownShards
		}
		// The delegate hedges by itself, so a stall below it is no reason to replace it.
		writer.isAlwaysProgressing.Store(true)
		task, policy := request.Task, newPolicy(request.Task, request.PartialTimeout)
		if task.Operation == plan.OperationStream {
			receiver := fanout.NewReceiver(func(rows []record.Row) error { return writer.writeFrame(ctx, encodeRowFrame(nil, rows)) })
			operation := receiver.NewOperation((&scanClient{transport: e.transport, task: task}).streamRows)
			result, err := fanout.NewRead(e.coordinator, policy, request.Pin, operation).ReadDirectly(ctx, request.Targets)
			if err != nil {
				return err
			}
			return writer.writeResult(ctx, result.Report, newPartialResult(task))
		}
		memory := &reservation{budget: &e.memory, isLookup: task.IsLookup()}
		defer memory.release()
		result, err := e.newRead(task, policy, request.Pin, memory).ReadDirectly(ctx, request.Targets)
		if err != nil {
			return err
		}
		return writer.writeResult(ctx, result.Report, result.Value)
	})
}

// Search returns one page of matching rows, in the order of request.
func (e *Engine) Search(ctx context.Context, view *tombstone.View, request query.SearchRequest) (*query.SearchResult, error) {
	if request.Limit < 1 || request.Limit > query.MaxLimit {
		return nil, status.Errorf(status.InvalidArgument, "limit is %d, expected 1 to %d", request.Limit, query.MaxLimit)
	}
	if request.SlowestFirst && (request.Signal != record.Traces || request.OldestFirst) {
		return nil, status.Errorf(status.InvalidArgument, "only spans can be ordered by duration")
	}
	if request.From != nil && request.From.Duration > 0 && !request.SlowestFirst {
		return nil, status.Errorf(status.InvalidArgument, "cursor belongs to a query with another order")
	}
	task, err := plan.NewTask(plan.OperationSearch, view, request.Query)
	if err != nil {
		return nil, err
	}
	task.Search.Limit, task.Search.From, task.Search.ListsTerms = request.Limit, request.From, true
	task.Search.OmitsContent = request.OmitsContent
	task.Search.OldestFirst, task.Search.SlowestFirst = request.OldestFirst, request.SlowestFirst
	task.Search.PartitionCount = len(e.cluster.Map().Partitions)
	ctx, cancel := context.WithTimeoutCause(ctx, query.Timeout, errTimeout)
	defer cancel()
	memory := e.newReservation(ctx, task)
	defer memory.releaseAfter(getMemoryOwner(ctx))
	result, coverage, err := e.runWithReservation(ctx, task, request.Query, memory)
	if err == nil && result.Value.top.next != nil && len(result.Value.top.entries) < task.Search.Limit {
		// One node has more than its share of the response. A cancelled request can still read task.
		unshared := *task
		unshared.Search.PartitionCount = 0
		memory.resetUsage(0)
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
	return &query.SearchResult{Coverage: coverage, Next: result.Value.top.next, Rows: result.Value.top.takeRows()}, nil
}

// SearchToLimit is Search for an API without a cursor, whose client takes fewer than
// request.Limit rows for all that there are. It fails if the rows exceed MaxResultBytes.
func (e *Engine) SearchToLimit(ctx context.Context, view *tombstone.View, request query.SearchRequest) ([]record.Row, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, query.Timeout, errTimeout)
	defer cancel()
	return collectPages(request, func(request query.SearchRequest) (*query.SearchResult, error) { return e.Search(ctx, view, request) })
}

// collectPages continues after each page that is short because a row was scrubbed
// between the two passes of a search.
func collectPages(request query.SearchRequest, search func(query.SearchRequest) (*query.SearchResult, error)) ([]record.Row, error) {
	var rows []record.Row
	limit, sizeBytes := request.Limit, 0
	for {
		result, err := search(request)
		if err != nil {
			return nil, err
		}
		for index := range result.Rows {
			if sizeBytes += measureRow(&result.Rows[index]); sizeBytes > expression.MaxResultBytes && len(rows)+index > 0 {
				return nil, status.Errorf(status.LimitExceeded, "%d records exceed %d bytes: lower limit to %d", limit, expression.MaxResultBytes, len(rows)+index)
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
func (e *Engine) SearchTraces(ctx context.Context, view *tombstone.View, traceIDs [][16]byte, allowPartial bool) (*query.SearchResult, error) {
	if len(traceIDs) > query.MaxTraceCount {
		return nil, status.Errorf(status.InvalidArgument, "%d trace IDs were requested, expected at most %d", len(traceIDs), query.MaxTraceCount)
	}
	traceIDs = slices.DeleteFunc(slices.Clone(traceIDs), func(id [16]byte) bool { return id == [16]byte{} })
	if len(traceIDs) == 0 {
		return new(query.SearchResult), nil
	}
	var result mergedResult
	var coverage query.Coverage
	var err error
	if task := newTraceTask(view.Stamp(), traceIDs); len(task.TraceIDs) == 1 && !allowPartial && findOpenBarrier(ctx) == nil {
		result, err = e.runInBatch(ctx, task)
	} else {
		result, coverage, err = e.run(ctx, task, query.Query{AllowPartial: allowPartial})
	}
	if err != nil {
		return nil, err
	}
	if result.Value.top.next != nil {
		return nil, status.Errorf(status.LimitExceeded,
			"the result exceeds %d spans or %d bytes: page through it with a query that filters on trace_id", query.MaxTraceSpanCount, expression.MaxResultBytes)
	}
	rows := result.Value.top.takeRows()
	GroupSharedResources(rows)
	return &query.SearchResult{Coverage: coverage, Rows: rows}, nil
}

// CheckGate returns an error unless every node supports gate.
func (e *Engine) CheckGate(gate version.Gate) error { return gate.Check(e.transport.ClusterVersion()) }

// Count returns the number of matching rows, in total and by group.
func (e *Engine) Count(ctx context.Context, view *tombstone.View, request query.CountRequest) (*query.CountResult, error) {
	task, err := plan.NewTask(plan.OperationCount, view, request.Query)
	if err != nil {
		return nil, err
	}
	task.Count = expression.Grouping{GroupBy: request.GroupBy, Step: request.Step, StepOrigin: request.StepOrigin, Measure: request.Measure}
	task.Count.KeepsIntegers = request.Measure != nil && expression.IntegerBoundsGate.IsOpen(e.transport.ClusterVersion())
	if err := task.Count.Validate(request.Signal); err != nil {
		return nil, err
	}
	result, coverage, err := e.run(ctx, task, request.Query)
	if err != nil {
		return nil, err
	}
	groups, err := expression.DecodeGroups(&result.Value.groups, len(task.Count.GroupBy))
	if err != nil {
		return nil, err
	}
	return &query.CountResult{Coverage: coverage, Count: result.Value.count, Groups: groups}, nil
}

// ListKeys returns the distinct attribute keys of the matching rows.
func (e *Engine) ListKeys(ctx context.Context, view *tombstone.View, selected query.Query) (*query.KeysResult, error) {
	task, err := plan.NewTask(plan.OperationKeys, view, selected)
	if err != nil {
		return nil, err
	}
	result, coverage, err := e.run(ctx, task, selected)
	if err != nil {
		return nil, err
	}
	keys := &query.KeysResult{Coverage: coverage}
	for index := range result.Value.groups.Counters {
		key := string(result.Value.groups.GetKey(index))
		if name, isResourceKey := strings.CutPrefix(key, expression.ResourceKeyPrefix); isResourceKey {
			keys.ResourceKeys = append(keys.ResourceKeys, name)
		} else {
			keys.RecordKeys = append(keys.RecordKeys, strings.TrimPrefix(key, expression.RecordKeyPrefix))
		}
	}
	slices.Sort(keys.RecordKeys)
	slices.Sort(keys.ResourceKeys)
	return keys, nil
}

// run executes task under the AllowPartial and PartialTimeout of query.
func (e *Engine) run(ctx context.Context, task *plan.Task, selected query.Query) (mergedResult, query.Coverage, error) {
	memory := e.newReservation(ctx, task)
	defer memory.releaseAfter(getMemoryOwner(ctx))
	return e.runWithReservation(ctx, task, selected, memory)
}

func (e *Engine) newReservation(ctx context.Context, task *plan.Task) *reservation {
	return &reservation{budget: &e.memory, done: getMemoryOwner(ctx).Done(), isLookup: task.IsLookup()}
}

// runWithReservation is run with the result charged to memory, which the caller releases.
func (e *Engine) runWithReservation(ctx context.Context, task *plan.Task, selected query.Query, memory *reservation) (result mergedResult, coverage query.Coverage, err error) {
	partialTimeout := selected.GetPartialTimeout()
	coverage, err = e.coordinate(ctx, task, partialTimeout, func(ctx context.Context, pinned *layout.Layout, partitions []fanout.Target) (_ fanout.Report, err error) {
		partitions = fanout.NewPass(pinned, partitions).Partitions
		targets := append(partitions, e.coordinator.ListRowShards(pinned)...)
		if cause := findOpenBarrier(ctx); cause != nil {
			result = mergedResult{Value: newPartialResult(task)}
			return fanout.NewFailedReport(targets, cause), nil
		}
		// A cancelled request can still read the task of the probe.
		policy, bounded := newPolicy(task, partialTimeout), *task
		bounded.Search.Until = e.probeOwnerShards(ctx, &scanClient{transport: e.transport, task: task, memory: memory}, policy, pinned)
		read := e.newRead(&bounded, policy, fanout.NewPin(pinned), memory)
		if result, err = read.ReadAll(ctx, targets); err == nil && selected.AllowPartial {
			result, err = read.AddSpill(ctx, result, partitions)
		}
		if err != nil {
			memory.resetUsage(0)
			return fanout.Report{}, err
		}
		if selected.IsEncodedByRow {
			return result.Report, memory.chargeRowByRow(result.Value)
		}
		return result.Report, memory.chargeExpansion(result.Value)
	})
	return result, coverage, err
}

// coordinate is fanout.Coordinator.ReadNewest within the limits of a query. It sets task.Links.
func (e *Engine) coordinate(ctx context.Context, task *plan.Task, partialTimeout time.Duration,
	read func(context.Context, *layout.Layout, []fanout.Target) (fanout.Report, error),
) (coverage query.Coverage, err error) {
	defer func(started time.Time) {
		code := "ok"
		if err != nil {
			code = string(status.FromError(err).Code)
		}
		e.duration.WithLabelValues(string(task.Operation), code).Observe(time.Since(started).Seconds())
		span := phasetrace.Span{Kind: "query", Name: string(task.Operation), Value: phasetrace.EncodeFailure(err), StartedAt: started}
		if task.IsLookup() {
			span.Name = "lookup"
		}
		e.transport.GetPhaseRecorder().Record(span)
	}(time.Now())
	ctx, cancel := context.WithTimeoutCause(ctx, query.Timeout, errTimeout)
	defer cancel()
	allowPartial := partialTimeout > 0
	if task.Links = e.newLinkPolicy(task.Signal, partialTimeout); isBatch(ctx) {
		task.Links.Timeout = 0
	}
	release, err := e.admit(ctx, task, allowPartial)
	if err != nil {
		return query.Coverage{}, err
	}
	defer release()

	// The ledger read of the caller has brought the layout up to date.
	coverage, err = e.coordinator.ReadNewest(ctx, allowPartial, func(pinned *layout.Layout, partitions []fanout.Target) (fanout.Report, error) {
		return read(ctx, pinned, partitions)
	})
	if err != nil && errors.Is(context.Cause(ctx), errTimeout) {
		err = errTimeout
	}
	return coverage, err
}

// admit acquires a slot for task.
func (e *Engine) admit(ctx context.Context, task *plan.Task, allowPartial bool) (release func(), _ error) {
	slots := e.scanSlots
	if task.IsLookup() {
		slots = e.lookupSlots
	} else if allowPartial {
		slots = e.partialSlots
	}
	waitContext, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	if slots.Acquire(waitContext) != nil {
		return nil, cmp.Or(ctx.Err(), status.Errorf(status.Unavailable, "this node has been running its limit of queries for %s", admissionTimeout))
	}
	if slots != e.scanSlots {
		return slots.Release, nil
	}
	moved := make(chan struct{})
	timer := time.AfterFunc(longQueryDuration, func() {
		defer close(moved)
		if e.longScanSlots.TryAcquire() {
			slots.Release()
			slots = e.longScanSlots
		}
	})
	return func() {
		if !timer.Stop() {
			<-moved
		}
		slots.Release()
	}, nil
}
