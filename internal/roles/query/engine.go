package query

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// Timeout is the longest time that one call of an Engine takes, apart from
	// FlushPartitions and ScanOffsets.
	Timeout = 30 * time.Second
	// An Engine runs this many lookups and other queries at once for each CPU, up to
	// maxScaledCPUCount. More would only make all of them late. Another one waits, in order
	// of arrival and before its fan-out, up to admissionTimeout and is then status.Unavailable.
	lookupsPerCPU     = 16
	scansPerCPU       = 4
	maxScaledCPUCount = 4
	admissionTimeout  = 5 * time.Second
)

var errTimeout = status.Errorf(status.Unavailable, "the query exceeded its timeout of %s: narrow the time range or add filters", Timeout)

// Engine coordinates the queries of one node. Each method takes the tombstone
// view of the response that it serves. It is safe for concurrent use, and
// starts no goroutine that outlives a call. A large result counts against the
// memory budget as WithMemoryOwner describes.
type Engine struct {
	// FindRelay may be set before the first query. It returns 0, or the node through
	// which to read because this one is cut off from storage.
	FindRelay func() cluster.NodeID

	transport              *transport.Transport
	cluster                cluster.View
	layouts                layout.View
	assignment             atomic.Pointer[shardAssignment]
	router                 *routing.Router
	lookupSlots, scanSlots platform.Semaphore
	// partialSlots keeps the scans that may be partial from waiting behind those that wait for storage.
	partialSlots    platform.Semaphore
	hedgeSlots      chan struct{}
	memory          memoryBudget
	maxDirectFanOut int
	hedgeCount      prometheus.Counter
	duration        *prometheus.HistogramVec

	// These serve targetStream.admitLargeFrame. A query does not wait for an export.
	largeQueryFrameSlot, largeExportFrameSlot platform.Semaphore

	mutex       sync.Mutex
	suspectedAt map[cluster.NodeID]time.Time
	silences    map[cluster.NodeID]silence
	// readOffsets keeps reads through this node from going back.
	readOffsets map[cluster.PartitionID]readOffset
}

// readOffset is the highest offset that was read from a partition. A recovery
// can lower the offsets, so it holds only for one history.
type readOffset struct {
	history partitionHistory
	through uint64
}

type partitionHistory struct{ recoveryCount, lostThrough uint64 }

func getHistory(partition *cluster.Partition) partitionHistory {
	return partitionHistory{partition.LogRecoveryCount, partition.GetLastLostOffset()}
}

// NewEngine returns the Engine of a node and registers its second-tier handler.
func NewEngine(env platform.Env, t *transport.Transport, view cluster.View, layouts layout.View, router *routing.Router) *Engine {
	metrics, cpuCount := promauto.With(env.Metrics), min(platform.GetCoreCount(), maxScaledCPUCount)
	engine := &Engine{
		FindRelay:       func() cluster.NodeID { return 0 },
		transport:       t,
		cluster:         view,
		layouts:         layouts,
		router:          router,
		lookupSlots:     platform.NewSemaphore(lookupsPerCPU * cpuCount),
		scanSlots:       platform.NewSemaphore(scansPerCPU * cpuCount),
		partialSlots:    platform.NewSemaphore(scansPerCPU * cpuCount),
		hedgeSlots:      make(chan struct{}, maxHedgeCount),
		memory:          memoryBudget{availableBytes: responseBudgetBytes},
		maxDirectFanOut: maxDirectFanOut,
		suspectedAt:     map[cluster.NodeID]time.Time{},
		silences:        map[cluster.NodeID]silence{},
		readOffsets:     map[cluster.PartitionID]readOffset{},
		hedgeCount: metrics.NewCounter(prometheus.CounterOpts{
			Name: "tombline_query_hedged_requests_total", Help: "Requests that were sent to another replica because the first failed or stalled.",
		}),
		duration: metrics.NewHistogramVec(prometheus.HistogramOpts{
			Name: "tombline_query_duration_seconds", Help: "Duration of the queries that this node coordinated.",
			Buckets: prometheus.ExponentialBuckets(0.001, 3, 11),
		}, []string{"operation", "code"}),
	}
	engine.largeQueryFrameSlot, engine.largeExportFrameSlot = platform.NewSemaphore(1), platform.NewSemaphore(1)
	delegateMethod.Handle(t, engine.handleDelegate)
	return engine
}

func (e *Engine) handleDelegate(ctx context.Context, _ cluster.NodeID, request *scanRequest, output io.Writer) error {
	if request.Task == nil {
		return status.Errorf(status.InvalidArgument, "the request has no task")
	}
	return respond(ctx, output, func(writer *frameWriter) error {
		// The delegate hedges by itself, so a stall below it is no reason to replace it.
		writer.isAlwaysProgressing.Store(true)
		memory := &reservation{budget: &e.memory, isLookup: request.Task.isLookup()}
		defer memory.release()
		read := &fanOut{engine: e, task: request.Task, memory: memory, deadline: computeDeadline(request.PartialTimeout)}
		if request.Task.Operation == operationStream {
			read.receiver = &rowReceiver{visit: func(rows []record.Row, _ int) error { return writer.writeFrame(ctx, encodeRowFrame(nil, rows)) }}
		}
		result, err := read.readDirectly(ctx, request.Targets)
		if err != nil {
			return err
		}
		return writer.writeResult(ctx, result)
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
	if err == nil && result.top.next != nil && len(result.top.entries) < task.Limit {
		// One node has more than its share of the answer. A cancelled request can still read task.
		unshared := *task
		unshared.PartitionCount = 0
		memory.discardUsage()
		result, coverage, err = e.runWithReservation(ctx, &unshared, request.Query, memory)
	}
	if err == nil {
		err = checkCursorTerm(result.outcomes, request.From)
	}
	if err != nil {
		memory.release()
		return nil, err
	}
	if next := result.top.next; next != nil {
		next.Term, _ = findTerm(result.outcomes, next)
	}
	return &SearchResult{Coverage: coverage, Next: result.top.next, Rows: result.top.takeRows()}, nil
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
	if result.top.next != nil {
		return nil, status.Errorf(status.LimitExceeded,
			"the result exceeds %d spans or %d bytes: page through it with a query that filters on trace_id", MaxTraceSpanCount, MaxResultBytes)
	}
	rows := result.top.takeRows()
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
	groups, err := decodeGroups(&result.groups, len(task.GroupBy))
	if err != nil {
		return nil, err
	}
	return &CountResult{Coverage: coverage, Count: result.count, Groups: groups}, nil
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
	for index := range result.groups.counters {
		key := string(result.groups.getKey(index))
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

// run executes task under the AllowPartial and PartialTimeout of query.
func (e *Engine) run(ctx context.Context, task *task, query Query) (*partialResult, Coverage, error) {
	memory := e.newReservation(ctx, task)
	defer memory.releaseAfter(getMemoryOwner(ctx))
	return e.runWithReservation(ctx, task, query, memory)
}

func (e *Engine) newReservation(ctx context.Context, task *task) *reservation {
	return &reservation{budget: &e.memory, done: getMemoryOwner(ctx).Done(), isLookup: task.isLookup()}
}

// runWithReservation is run with the result charged to memory, which the caller releases.
func (e *Engine) runWithReservation(ctx context.Context, task *task, query Query, memory *reservation) (result *partialResult, coverage Coverage, err error) {
	coverage, err = e.coordinate(ctx, task, query.AllowPartial, func(ctx context.Context, pinned *layout.Layout, partitions []target) (outcomes []outcome, err error) {
		for index := range partitions {
			partitions[index].After = pinned.GetFrontier(partitions[index].Partition)
		}
		targets := append(partitions, e.listShardTargets(pinned)...)
		if outcomes = listBarrierOutcomes(ctx, targets); outcomes != nil {
			result = newPartialResult(task)
			return outcomes, nil
		}
		read := &fanOut{engine: e, task: task.withLayout(pinned), memory: memory}
		if query.AllowPartial {
			read.deadline = computeDeadline(cmp.Or(query.PartialTimeout, DefaultPartialTimeout))
		}
		if until := read.probeOwnerShards(ctx, pinned); until != nil {
			// A cancelled request can still read the task of the probe.
			read.task = task.withLayout(pinned)
			read.task.Until = until
		}
		if result, err = read.readAll(ctx, targets); err == nil && query.AllowPartial {
			err = read.addSpill(ctx, result, partitions)
		}
		if err != nil {
			memory.discardUsage()
			return nil, err
		}
		if query.IsEncodedByRow {
			return result.outcomes, memory.chargeRowByRow(result)
		}
		return result.outcomes, memory.chargeExpansion(result)
	})
	return result, coverage, err
}

// coordinate calls read with a layout and a target for every partition, within the limits
// of a query, and turns the failed outcomes into a Coverage or an error. After
// status.StaleLayout it calls read again with a newer layout.
func (e *Engine) coordinate(ctx context.Context, task *task, allowPartial bool,
	read func(context.Context, *layout.Layout, []target) ([]outcome, error),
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
	slots, err := e.admit(ctx, task, allowPartial)
	if err != nil {
		return Coverage{}, err
	}
	defer slots.Release()

	// The ledger read of the caller has brought the layout up to date.
	for pinned := e.layouts.Layout(); err == nil; {
		clusterMap := e.cluster.Map()
		if len(clusterMap.Partitions) == 0 {
			return Coverage{}, errNoPartitions
		}
		var outcomes []outcome
		if outcomes, err = read(ctx, pinned, e.listTargets(clusterMap)); err == nil {
			e.noteOutcomes(clusterMap, outcomes)
			return checkCoverage(outcomes, len(clusterMap.Partitions), allowPartial)
		}
		if status.Is(err, status.StaleLayout) {
			pinned, err = e.waitForNewerLayout(ctx, pinned.Version)
		}
	}
	if errors.Is(context.Cause(ctx), errTimeout) {
		err = errTimeout
	}
	return Coverage{}, err
}

// waitForNewerLayout returns a layout after version stale, which another node has reported to exist.
func (e *Engine) waitForNewerLayout(ctx context.Context, stale layout.Version) (*layout.Layout, error) {
	ctx, cancel := context.WithTimeout(ctx, sourceTimeout)
	defer cancel()
	return e.layouts.WaitForLayout(ctx, stale+1)
}

var errNoPartitions = status.Errorf(status.Unavailable, "the cluster has no partitions yet")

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

func (e *Engine) listTargets(clusterMap *cluster.Map) []target {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	targets := make([]target, len(clusterMap.Partitions))
	for index := range clusterMap.Partitions {
		partition := &clusterMap.Partitions[index]
		targets[index].Partition = partition.ID
		if offset := e.readOffsets[partition.ID]; offset.history == getHistory(partition) {
			targets[index].MinThrough = offset.through
		}
	}
	return targets
}

func (e *Engine) noteOutcomes(clusterMap *cluster.Map, outcomes []outcome) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, outcome := range outcomes {
		partition := clusterMap.FindPartition(outcome.Partition)
		if outcome.Error != nil || partition == nil {
			continue
		}
		previous := e.readOffsets[outcome.Partition]
		if history := getHistory(partition); previous.history != history || previous.through < outcome.Through {
			e.readOffsets[outcome.Partition] = readOffset{history, outcome.Through}
		}
	}
}
