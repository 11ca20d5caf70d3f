package execute

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/plan"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	flushConcurrency = 512
	minRetryDelay    = 100 * time.Millisecond
	maxRetryDelay    = 2 * time.Second
	// LargeFrameBytes is the size above which the rows of a visit hold a large record. An
	// Engine decodes and visits such rows for one Scan, and for one ScanOffsets, at a time.
	LargeFrameBytes = 8 << 20
)

// Scan streams every matching row to visit exactly once. visit owns the rows unless request.BorrowsRows,
// is called by one goroutine at a time, and ends the scan by returning an error.
// With AllowPartial, some rows of a missing partition or shard may have been visited.
func (e *Engine) Scan(ctx context.Context, view *tombstone.View, request query.ScanRequest, visit func([]record.Row) error) (query.Coverage, error) {
	task, err := plan.NewTask(plan.OperationStream, view, request.Query)
	if err != nil {
		return query.Coverage{}, err
	}
	task.Stream = plan.StreamOptions{Columns: request.Columns, Distinct: request.Distinct, ReadsOnlyKeys: request.ReadsOnlyKeys, Keys: request.Keys}
	task.TraceIDs, task.Stream.TraceClass, task.Stream.PacksPoints = request.TraceIDs, request.TraceClass, request.PacksPoints
	var (
		visitLock = platform.NewSemaphore(1)
		rowCount  int
		visitErr  error
	)
	visitSerially := func(rows []record.Row, _ layout.Round) error {
		visitLock.AcquireUninterruptibly()
		defer visitLock.Release()
		if rowCount += len(rows); visitErr == nil && request.MaxRowCount > 0 && rowCount > request.MaxRowCount {
			visitErr = NewTooManyRowsError(request.MaxRowCount)
		}
		if visitErr == nil {
			visitErr = visit(rows)
		}
		return visitErr
	}
	return e.coordinate(ctx, task, request.GetPartialTimeout(), func(ctx context.Context, pinned *layout.Layout, partitions []fanout.Target) (fanout.Report, error) {
		stream := e.newStream(task, visitSerially)
		stream.Call = (&scanClient{transport: e.transport, task: task, borrowsRows: request.BorrowsRows}).streamRows
		return e.coordinator.RunStream(ctx, stream, pinned, partitions)
	})
}

// NewTooManyRowsError returns the error of a scan that exceeds its MaxRowCount.
func NewTooManyRowsError(maxRowCount int) error {
	return status.Errorf(status.LimitExceeded, "the query matches more than %d records: narrow the time range or add filters", maxRowCount)
}

// newStream returns the interactive stream of task.
func (e *Engine) newStream(task *plan.Task, visit fanout.VisitFunc) fanout.Stream {
	client := &scanClient{transport: e.transport, task: task}
	return fanout.Stream{Call: client.streamRows, Visit: visit, LargeFrameSlot: e.largeQueryFrameSlot, PrefersLocalCopy: task.IsLookup()}
}

// OutageFunc is that of ScanOffsets.
type OutageFunc = fanout.OutageFunc

// VisitFunc is that of ScanOffsets.
type VisitFunc = fanout.VisitFunc

// FlushPartitions returns, for each partition in the order of IDs, a readable
// offset that no record acknowledged before the call exceeds. It retries until ctx ends.
func (e *Engine) FlushPartitions(ctx context.Context) ([]logpos.Offset, error) {
	offsets := make([]logpos.Offset, len(e.cluster.Map().Partitions))
	if len(offsets) == 0 {
		return nil, fanout.ErrNoPartitions
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(flushConcurrency)
	for index := range offsets {
		id := cluster.PartitionID(index)
		flush := func(ctx context.Context, leader cluster.NodeID) error {
			response, err := partitionrpc.FlushMethod.Call(ctx, e.transport, transport.To(leader), &partitionrpc.FlushRequest{Partition: id})
			if err == nil {
				offsets[index] = response.Offset
			}
			return err
		}
		group.Go(func() error {
			backoff, attemptTimeouts := platform.Backoff{Min: minRetryDelay, Max: maxRetryDelay}, platform.Backoff{Min: fanout.SourceTimeout, Max: query.Timeout}
			for {
				// CallLeader retries until its context ends, and may wait that long for a silent node.
				attemptContext, cancel := context.WithTimeout(ctx, attemptTimeouts.Next())
				err := e.router.CallLeader(attemptContext, id, flush)
				cancel()
				if err == nil {
					return nil
				}
				if backoff.Wait(ctx) != nil {
					return fmt.Errorf("flush partition %d: %w", id, err)
				}
			}
		})
	}
	return offsets, group.Wait()
}

// ScanOffsets streams every row of plan to visit exactly once, or fails: with status.Gone if retention or a
// recovery has removed rows before they were read. It has no timeout, continues on another copy when one
// fails, and follows rows that a round moves. visit owns the rows and is called concurrently. The rows are
// masked by the view of plan, and not necessarily by later erasures.
func (e *Engine) ScanOffsets(ctx context.Context, plan *ScanPlan, reportOutage OutageFunc, visit VisitFunc) error {
	stream := e.newStream(plan.task, visit)
	stream.Call = (&scanClient{transport: e.transport, task: plan.task}).streamAllRows
	stream.LargeFrameSlot, stream.Bulk = e.largeExportFrameSlot, &fanout.BulkOptions{Windows: plan.windows, ReportOutage: reportOutage}
	_, err := e.coordinator.RunStream(ctx, stream, plan.pinned, plan.listPartitions())
	return err
}
