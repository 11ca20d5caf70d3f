package execute

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/links/provisional"
	"github.com/torvik/tombline/internal/testsupport/require"
)

type traceResult struct {
	lines    []string
	err      error
	duration time.Duration
}

func runBatchingCluster(t *testing.T, test func(*testCluster)) {
	runCluster(t, 3, func(c *testCluster) {
		c.engine.traceBatches.minPartitionCount = 0
		test(c)
	})
}

// lookUpAtOnce looks each of traceIDs up while the running fan-outs are at their limit. They join one batch in order.
func (c *testCluster) lookUpAtOnce(firstContext context.Context, traceIDs [][16]byte) []traceResult {
	batcher, results := &c.engine.traceBatches, make([]traceResult, len(traceIDs))
	for range maxTraceFanOutCount {
		batcher.slots.AcquireUninterruptibly()
		defer batcher.slots.Release()
	}
	var lookups sync.WaitGroup
	for index, traceID := range traceIDs {
		ctx, startedAt := c.t.Context(), time.Now()
		if index == 0 {
			ctx = firstContext
		}
		lookups.Go(func() {
			rows, err := c.engine.GetTraces(ctx, c.getView(), [][16]byte{traceID})
			results[index] = traceResult{formatRows(rows), err, time.Since(startedAt)}
		})
		time.Sleep(time.Microsecond)
	}
	lookups.Wait()
	return results
}

// sampleTraceIDs returns an absent trace, and count stored ones with repetitions.
func (c *testCluster) sampleTraceIDs(count int) [][16]byte {
	spans, traceIDs := c.selectRows(record.Traces, nil), [][16]byte{{1}}
	for index := range count {
		traceIDs = append(traceIDs, spans[index/2*2*len(spans)/count].TraceID)
	}
	return traceIDs
}

func (c *testCluster) requireTraces(traceIDs [][16]byte, results []traceResult) {
	c.t.Helper()
	for index, traceID := range traceIDs {
		require.NoError(c.t, results[index].err)
		expected := c.selectRows(record.Traces, func(row *storedRow) bool { return row.TraceID == traceID })
		slices.Reverse(expected)
		c.requireLines(fmt.Sprint("lookup ", index), results[index].lines, formatModel(expected))
	}
}

func (c *testCluster) countOpenedCopies() (count int64) {
	for _, node := range c.nodes {
		count += node.openCount.Swap(0)
	}
	return count
}

func TestConcurrentTraceLookupsShareFanOutsAndEqualTheModel(t *testing.T) {
	runBatchingCluster(t, func(c *testCluster) {
		c.addWindows(2, 4)
		c.addSegments(1, 2)
		traceIDs := c.sampleTraceIDs(maxTraceBatchLength + 10)
		c.countOpenedCopies()
		c.requireTraces(traceIDs, c.lookUpAtOnce(c.t.Context(), traceIDs))
		if count := c.countOpenedCopies(); count != 2*3 {
			c.t.Errorf("%d lookups opened %d copies of partitions, expected the 3 of each of 2 batches", len(traceIDs), count)
		}
	})
}

// The storage nodes get the tombstone late, and only the last lookup of the batch must see it.
func TestTraceBatchIsMaskedByItsNewestView(t *testing.T) {
	runBatchingCluster(t, func(c *testCluster) {
		c.addSegments(1, 2)
		c.checkAllSpans()
		riderID, spans := c.findRiderID(), c.selectRows(record.Traces, nil)
		var background sync.WaitGroup
		background.Go(func() { require.NoError(c.t, c.lookUpAtOnce(c.t.Context(), [][16]byte{{1}})[0].err) })
		time.Sleep(time.Millisecond)
		c.erase(riderID, coordinatorID)
		erased := spans[slices.IndexFunc(spans, func(span storedRow) bool {
			return !slices.ContainsFunc(c.rows, func(row storedRow) bool { return row.Position == span.Position })
		})]
		background.Go(func() {
			time.Sleep(2 * maxTraceBatchDelay)
			c.erase(riderID, leaderID, firstStorageID, firstStorageID+1, firstStorageID+2)
		})
		rows, err := c.engine.GetTraces(c.t.Context(), c.getView(), [][16]byte{erased.TraceID})
		background.Wait()
		c.requireTraces([][16]byte{erased.TraceID}, []traceResult{{lines: formatRows(rows), err: err}})
	})
}

func TestTraceBatchSurvivesTheCancellationOfItsFirstLookup(t *testing.T) {
	runBatchingCluster(t, func(c *testCluster) {
		c.addSegments(1, 2)
		ctx, cancel := context.WithTimeout(c.t.Context(), maxTraceBatchDelay/2)
		defer cancel()
		traceIDs := c.sampleTraceIDs(6)
		c.requireTraces(traceIDs[1:], c.lookUpAtOnce(ctx, traceIDs)[1:])
	})
}

func TestProvisionalTraceDelaysOnlyItsOwnLookupOfABatch(t *testing.T) {
	runBatchingCluster(t, func(c *testCluster) {
		spans := c.addProvisionalTraces(2)
		others := slices.DeleteFunc(c.sampleTraceIDs(6), func(id [16]byte) bool { return id == spans[0].TraceID || id == spans[1].TraceID })
		results := c.lookUpAtOnce(c.t.Context(), append([][16]byte{spans[0].TraceID}, others...))
		if !errors.Is(results[0].err, provisional.ErrUnresolved) {
			c.t.Errorf("the lookup of a provisional trace returns %v, expected provisional.ErrUnresolved", results[0].err)
		}
		c.requireTraces(others, results[1:])
		if duration := results[1].duration; duration >= provisional.ReadTimeout/2 {
			c.t.Errorf("another lookup took %v of virtual time, expected no wait for the provisional trace", duration)
		}
	})
}

func TestTraceBatchFailsWithoutACopy(t *testing.T) {
	runBatchingCluster(t, func(c *testCluster) {
		c.addSegments(1, 2)
		for _, id := range []cluster.NodeID{firstStorageID, firstStorageID + 1} {
			c.nodes[id].host.Pause()
		}
		for index, result := range c.lookUpAtOnce(c.t.Context(), c.sampleTraceIDs(4)) {
			if !status.Is(result.err, status.Unavailable) {
				c.t.Errorf("lookup %d returns %d spans and %v, expected status.Unavailable", index, len(result.lines), result.err)
			}
		}
	})
}
