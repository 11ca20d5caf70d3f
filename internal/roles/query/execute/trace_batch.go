package execute

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/links/provisional"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/plan"
)

// A trace lookup calls every storage node. While maxTraceFanOutCount of them are running,
// later ones therefore wait, up to maxTraceBatchDelay, and then share one fan-out.
const (
	maxTraceFanOutCount = 2
	maxTraceBatchDelay  = 100 * time.Millisecond
	maxTraceBatchLength = 64
	// With fewer partitions, the calls of a lookup cost less than its reads.
	minBatchedPartitionCount = 16
)

// newTraceTask returns the search for every span of traceIDs, which it reorders.
func newTraceTask(stamp watermark.Stamp, traceIDs [][16]byte) *plan.Task {
	slices.SortFunc(traceIDs, func(first, second [16]byte) int { return bytes.Compare(first[:], second[:]) })
	return &plan.Task{
		Operation: plan.OperationSearch, Sequence: stamp.Sequence, Rules: stamp.Rules, Signal: record.Traces,
		TraceIDs: slices.Compact(traceIDs), Search: plan.SearchOptions{Limit: query.MaxTraceSpanCount, OldestFirst: true, SharesResources: true},
	}
}

// traceBatch is lookups whose fan-out starts after each has read the ledger head (I9). The first one runs it.
type traceBatch struct {
	// traceIDs has an element for each lookup, and stamp covers their views. Both are final once the batch is not open.
	traceIDs [][16]byte
	stamp    watermark.Stamp
	// done is closed once rows and err are set. If both are nil, each lookup must run by itself.
	done chan struct{}
	rows map[[16]byte][]*record.Row
	err  error
}

type traceBatcher struct {
	slots platform.Semaphore
	// minPartitionCount is minBatchedPartitionCount, or less in a test.
	minPartitionCount int

	mutex sync.Mutex
	// open takes further lookups, unless it is nil.
	open *traceBatch
}

func (b *traceBatcher) joinBatch(task *plan.Task) (_ *traceBatch, isFirst bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isFirst = b.open == nil || len(b.open.traceIDs) == maxTraceBatchLength; isFirst {
		b.open = &traceBatch{done: make(chan struct{})}
	}
	b.open.traceIDs = append(b.open.traceIDs, task.TraceIDs[0])
	b.open.stamp = b.open.stamp.Max(watermark.Stamp{Sequence: task.Sequence, Rules: task.Rules})
	return b.open, isFirst
}

// closeBatch waits for the turn of batch. The caller must call release after the fan-out.
func (b *traceBatcher) closeBatch(ctx context.Context, batch *traceBatch) (release func()) {
	ctx, cancel := context.WithTimeout(ctx, maxTraceBatchDelay)
	defer cancel()
	release = b.slots.Release
	if b.slots.Acquire(ctx) != nil {
		release = func() {}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.open == batch {
		b.open = nil
	}
	return release
}

type batchKey struct{}

// isBatch reports whether ctx is that of several lookups. They do not wait for the provisional trace of one.
func isBatch(ctx context.Context) bool { return ctx.Value(batchKey{}) != nil }

// runInBatch is run for a result of newTraceTask with one trace.
func (e *Engine) runInBatch(ctx context.Context, task *plan.Task) (result mergedResult, err error) {
	if len(e.cluster.Map().Partitions) >= e.traceBatches.minPartitionCount {
		batch, isFirst := e.traceBatches.joinBatch(task)
		if isFirst {
			defer e.traceBatches.closeBatch(ctx, batch)()
			if len(batch.traceIDs) > 1 {
				e.runBatch(ctx, batch)
			}
			close(batch.done)
		}
		select {
		case <-batch.done:
		case <-ctx.Done():
			return result, ctx.Err()
		}
		if batch.err != nil {
			return result, batch.err
		} else if batch.rows != nil {
			return e.copyBatchRows(ctx, task, batch.rows[task.TraceIDs[0]])
		}
	}
	result, _, err = e.run(ctx, task, query.Query{})
	return result, err
}

// runBatch sets the rows of batch, or an error that each of its lookups would get by itself, or neither.
func (e *Engine) runBatch(ctx context.Context, batch *traceBatch) {
	memory := &reservation{budget: &e.memory, isLookup: true}
	defer memory.release()
	result, _, err := e.runWithReservation(context.WithValue(ctx, batchKey{}, batch), newTraceTask(batch.stamp, batch.traceIDs), query.Query{}, memory)
	switch {
	case err == nil && result.Value.top.next == nil:
		batch.rows = map[[16]byte][]*record.Row{}
		for _, entry := range result.Value.top.entries {
			batch.rows[entry.row.TraceID] = append(batch.rows[entry.row.TraceID], entry.row)
		}
	case errors.Is(err, provisional.ErrUnresolved) || errors.Is(err, errMemoryExhausted) || ctx.Err() != nil:
	case status.Is(err, status.Unavailable):
		batch.err = err
	}
}

// copyBatchRows returns rows as the result of task, and charges it as run does.
func (e *Engine) copyBatchRows(ctx context.Context, task *plan.Task, rows []*record.Row) (mergedResult, error) {
	memory, result := e.newReservation(ctx, task), newPartialResult(task)
	defer memory.releaseAfter(getMemoryOwner(ctx))
	for _, row := range rows {
		if !result.top.sharesResourceOf(row) {
			row = new(row.Clone())
		}
		result.top.add(topEntry{key: result.top.getKey(row), row: row})
	}
	if err := memory.add(result.measure()); err != nil {
		return mergedResult{}, err
	}
	return mergedResult{Value: result}, memory.chargeExpansion(result)
}
