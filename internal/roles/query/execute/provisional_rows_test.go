package execute

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/roles/links/provisional"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// runWithEntryCounts runs test with few provisional entries, and with more than a scan probes at once.
func runWithEntryCounts(t *testing.T, test func(c *testCluster, entryCount uint64)) {
	for _, entryCount := range []uint64{2, maxProbedEntryCount + 1} {
		runCluster(t, 3, func(c *testCluster) { test(c, entryCount) })
	}
}

// addProvisionalTraces makes the traces of a regrouped and of a recent span with a rider provisional. Only the
// coordinator knows them. The rest of entryCount entries have no row.
func (c *testCluster) addProvisionalTraces(entryCount uint64) (spans []storedRow) {
	c.addWindows(2, 4)
	c.addSegments(1, 2)
	c.checkAllSpans() // The storage nodes have now confirmed their rows.
	named := c.selectRows(record.Traces, func(row *storedRow) bool {
		_, isNamed := record.FindAttribute(row.Attributes, workload.RiderKey)
		return isNamed
	})
	delta := provisional.Delta{Version: provisional.Version{AddedCount: entryCount}}
	for number := range entryCount - 2 {
		delta.AppendHash(number * 0x9E3779B97F4A7C15)
	}
	for _, isRegrouped := range []bool{true, false} {
		span := named[slices.IndexFunc(named, func(row storedRow) bool {
			return row.Position.Offset <= c.layout.GetFrontier(row.partition) == isRegrouped
		})]
		spans = append(spans, span)
		delta.AppendHash(c.getView().Digester().HashTrace(&span.TraceID))
	}
	require.NoError(c.t, c.nodes[coordinatorID].provisional.Apply(c.t.Context(), delta))
	return spans
}

// resolveAfter erases the rider and the trace of erased after delay, and releases the other one. It updates the model at once.
func (c *testCluster) resolveAfter(delay time.Duration, erased storedRow) {
	value, _ := record.FindAttribute(erased.Attributes, workload.RiderKey)
	rider, err := c.getView().Matcher().DigestSubject(workload.RiderKey, string(value.Bytes()))
	require.NoError(c.t, err)
	c.rows = slices.DeleteFunc(c.rows, func(row storedRow) bool { return row.TraceID == erased.TraceID || slices.Contains(row.Subjects, rider) })
	time.AfterFunc(delay, func() {
		after := c.getView().Stamp().Sequence
		link := tombstone.Link{Sequence: after + 2, Erasure: 1, Trace: c.getView().Digester().DigestTrace(&erased.TraceID)}
		delta := tombstone.Delta{After: after, Through: after + 2, Tombstones: []tombstone.Tombstone{{Sequence: after + 1, Digest: rider}}, Links: []tombstone.Link{link}}
		for _, node := range c.nodes {
			require.NoError(c.t, node.tombstones.Apply(delta))
		}
		entryCount := c.nodes[coordinatorID].provisional.View().AddedCount
		resolved := provisional.Delta{Version: provisional.Version{AddedCount: entryCount, RemovedCount: entryCount}, Sequence: after + 2}
		require.NoError(c.t, c.nodes[coordinatorID].provisional.Apply(context.Background(), resolved))
	})
}

func TestReadWaitsOnlyForTheProvisionalTracesOfItsRows(t *testing.T) {
	runWithEntryCounts(t, func(c *testCluster, entryCount uint64) {
		ctx, spans := c.t.Context(), c.addProvisionalTraces(entryCount)
		others := query.Query{Signal: record.Traces}
		for _, span := range spans {
			others.Filters = append(others.Filters, newFilter("trace_id", expression.NotEqual, string(expression.AppendID(nil, span.TraceID[:]))))
			rider, _ := record.FindAttribute(span.Attributes, workload.RiderKey)
			for _, matching := range []query.Query{
				{Signal: record.Traces, StartTime: span.Time, EndTime: span.Time + 1},
				{Signal: record.Traces, Filters: []expression.Filter{newFilter(workload.RiderKey, expression.Equal, string(rider.Bytes()))}},
			} {
				_, countError := c.engine.Count(ctx, c.getView(), query.CountRequest{Query: matching})
				_, searchError := c.engine.Search(ctx, c.getView(), query.SearchRequest{Query: matching, Limit: query.MaxLimit})
				_, keysError := c.engine.ListKeys(ctx, c.getView(), matching)
				_, scanError := c.engine.Scan(ctx, c.getView(), query.ScanRequest{Query: matching}, func([]record.Row) error { return nil })
				_, traceError := c.engine.GetTraces(ctx, c.getView(), [][16]byte{span.TraceID})
				for index, err := range []error{countError, searchError, keysError, scanError, traceError} {
					if !errors.Is(err, provisional.ErrUnresolved) {
						c.t.Errorf("read %d of %+v returns %v, expected provisional.ErrUnresolved", index, matching, err)
					}
				}
			}
			c.engine.coordinator.MaxDirectNodeCount = 1
		}
		c.checkQuery(others, c.selectRows(record.Traces, func(row *storedRow) bool { return row.TraceID != spans[0].TraceID && row.TraceID != spans[1].TraceID }))
		c.checkQuery(query.Query{Signal: record.Metrics}, c.selectRows(record.Metrics, nil))
	})
}

func TestWaitingReadGetsTheResultOfTheSearch(t *testing.T) {
	for erasedIndex := range 2 {
		runWithEntryCounts(t, func(c *testCluster, entryCount uint64) {
			c.resolveAfter(provisional.ReadTimeout/2, c.addProvisionalTraces(entryCount)[erasedIndex])
			var readers sync.WaitGroup
			defer readers.Wait()
			readers.Go(c.checkAllSpans)
			c.requireLines("Search", c.searchAll(query.SearchRequest{Query: query.Query{Signal: record.Traces}, Limit: 500}), formatModel(c.selectRows(record.Traces, nil)))
		})
	}
}

func TestReadWaitsForAsLongAsEntriesAreResolved(t *testing.T) {
	runWithEntryCounts(t, func(c *testCluster, entryCount uint64) {
		const searchDuration = provisional.ReadTimeout * 3 / 4
		c.resolveAfter(2*searchDuration, c.addProvisionalTraces(entryCount)[1])
		time.AfterFunc(searchDuration, func() {
			firstRemoval := provisional.Delta{Version: provisional.Version{AddedCount: entryCount, RemovedCount: 1}}
			require.NoError(c.t, c.nodes[coordinatorID].provisional.Apply(context.Background(), firstRemoval))
		})
		counted, err := c.engine.Count(c.t.Context(), c.getView(), query.CountRequest{Query: query.Query{Signal: record.Traces}})
		if expectedCount := len(c.selectRows(record.Traces, nil)); err != nil || int(counted.Count) != expectedCount {
			c.t.Errorf("Count() = %+v, %v, expected %d", counted, err, expectedCount)
		}
	})
}

func TestPartialReadOmitsExactlyTheProvisionalRowsAndSaysSo(t *testing.T) {
	runWithEntryCounts(t, func(c *testCluster, entryCount uint64) {
		ctx, spans, partial := c.t.Context(), c.addProvisionalTraces(entryCount), query.Query{Signal: record.Traces, AllowPartial: true}
		isProvisional := func(row storedRow) bool { return row.TraceID == spans[0].TraceID || row.TraceID == spans[1].TraceID }
		remaining := c.selectRows(record.Traces, nil)
		counted, err := c.engine.Count(ctx, c.getView(), query.CountRequest{Query: partial})
		require.NoError(c.t, err)
		if expectedCount := len(slices.DeleteFunc(slices.Clone(remaining), isProvisional)); int(counted.Count) != expectedCount || len(counted.MissingPartitions) != 3 {
			c.t.Errorf("the count is %+v, expected %d and every partition as incomplete", counted, expectedCount)
		}
		for request := (query.SearchRequest{Query: partial, Limit: 200}); len(remaining) > 0; {
			page, err := c.engine.Search(ctx, c.getView(), request)
			require.NoError(c.t, err)
			passedCount := len(remaining)
			if request.From = page.Next; page.Next != nil {
				passedCount = slices.IndexFunc(remaining, func(row storedRow) bool { return !page.Next.IsLess(row.getKey()) })
			}
			expected := slices.DeleteFunc(slices.Clone(remaining[:passedCount]), isProvisional)
			if c.requireLines("page", formatRows(page.Rows), formatModel(expected)); len(expected) < passedCount && len(page.MissingPartitions) == 0 {
				c.t.Fatal("a page that is not partial has passed an omitted row")
			}
			remaining = remaining[passedCount:]
		}
	})
}

func TestExportScanOutlastsProvisionalTracesAndOmitsNoRow(t *testing.T) {
	runWithEntryCounts(t, func(c *testCluster, entryCount uint64) {
		c.resolveAfter(2*provisional.ReadTimeout, c.addProvisionalTraces(entryCount)[0])
		plan, err := c.engine.PlanScan(c.t.Context(), c.getView(), query.OffsetScanRequest{Query: query.Query{Signal: record.Traces}, Offsets: c.offsets})
		require.NoError(c.t, err)
		var (
			mutex     sync.Mutex
			lines     []string
			hasOutage bool
		)
		require.NoError(c.t, c.engine.ScanOffsets(c.t.Context(), plan, func(string, error) {
			mutex.Lock()
			defer mutex.Unlock()
			hasOutage = true
		}, func(rows []record.Row, _ layout.Round) error {
			mutex.Lock()
			defer mutex.Unlock()
			lines = append(lines, formatRows(rows)...)
			return nil
		}))
		c.requireLines("ScanOffsets", slices.Sorted(slices.Values(lines)), slices.Sorted(slices.Values(formatModel(c.selectRows(record.Traces, nil)))))
		if !hasOutage {
			c.t.Error("the scan has reported no outage")
		}
	})
}

func TestCountThatWaitsForManyEntriesEqualsTheModel(t *testing.T) {
	for erasedIndex := range 2 {
		runCluster(t, 3, func(c *testCluster) {
			c.resolveAfter(provisional.ReadTimeout/firstWaitDivisor/2, c.addProvisionalTraces(maxProbedEntryCount + 1)[erasedIndex])
			counted, err := c.engine.Count(c.t.Context(), c.getView(), query.CountRequest{Query: query.Query{Signal: record.Traces}})
			require.NoError(c.t, err)
			if expectedCount := len(c.selectRows(record.Traces, nil)); int(counted.Count) != expectedCount {
				c.t.Errorf("the count is %d, expected %d", counted.Count, expectedCount)
			}
		})
	}
}

func TestLookupFailsExactlyIfItHasARowOfAProvisionalTrace(t *testing.T) {
	runWithEntryCounts(t, func(c *testCluster, entryCount uint64) {
		spans, all := c.addProvisionalTraces(entryCount), c.selectRows(record.Traces, nil)
		isProvisional := func(row storedRow) bool { return row.TraceID == spans[0].TraceID || row.TraceID == spans[1].TraceID }
		checkCount := func(selected query.Query, isMatch func(*storedRow) bool) {
			expected := c.selectRows(record.Traces, isMatch)
			counted, err := c.engine.Count(c.t.Context(), c.getView(), query.CountRequest{Query: selected})
			if isUnresolved := slices.ContainsFunc(expected, isProvisional); isUnresolved != errors.Is(err, provisional.ErrUnresolved) || !isUnresolved && (err != nil || int(counted.Count) != len(expected)) {
				c.t.Errorf("Count(%+v) = %+v, %v, expected %d rows or an unresolved entry: %t", selected, counted, err, len(expected), isUnresolved)
			}
		}
		samples := slices.Clone(spans)
		for index := 0; index < len(all); index += len(all) / 20 {
			samples = append(samples, all[index])
		}
		for _, span := range samples {
			checkCount(newTraceQuery(span.TraceID), func(row *storedRow) bool { return row.TraceID == span.TraceID })
			if value, isNamed := record.FindAttribute(span.Attributes, workload.RiderKey); isNamed {
				rider, err := c.getView().Matcher().DigestSubject(workload.RiderKey, string(value.Bytes()))
				require.NoError(c.t, err)
				byRider := query.Query{Signal: record.Traces, Filters: []expression.Filter{newFilter(workload.RiderKey, expression.Equal, string(value.Bytes()))}}
				checkCount(byRider, func(row *storedRow) bool { return slices.Contains(row.Subjects, rider) })
			}
		}
	})
}

// A lookup runs before its probe, which masks with the newest tombstones of the node.
// interruptRead runs read, and calls interrupt once each of its workers has had turnCount turns.
func (c *testCluster) interruptRead(turnCount int, read, interrupt func()) {
	var heldBuffers []chan *store.PageBuffer
	for _, node := range c.nodes {
		for range cap(node.server.workers.buffers) {
			<-node.server.workers.buffers
			heldBuffers = append(heldBuffers, node.server.workers.buffers)
		}
	}
	var reader sync.WaitGroup
	defer reader.Wait()
	reader.Go(read)
	for range turnCount {
		time.Sleep(10 * time.Millisecond)
		for _, node := range c.nodes {
			// The receiver queues behind the waiting workers, so each of those gets one turn.
			var receiver sync.WaitGroup
			receiver.Go(func() { <-node.server.workers.buffers })
			synctest.Wait()
			node.server.workers.buffers <- new(store.PageBuffer)
			receiver.Wait()
		}
	}
	interrupt()
	time.Sleep(20 * time.Millisecond)
	for _, buffers := range heldBuffers {
		buffers <- new(store.PageBuffer)
	}
}

func TestCountHasNoProvisionalRowThatAnAliasSelectsAfterItsProbe(t *testing.T) {
	for turnCount := range 5 {
		runCluster(t, 3, func(c *testCluster) {
			const aliasKey, value = "customer", "70000001"
			// A lookup that finds no row at first has no probe.
			keys, aliasedTrace := []string{workload.RiderKey, aliasKey}, [16]byte{1}
			c.addEditedSegment(20, func(_ int, row *record.Row) {
				if len(keys) > 0 && row.Signal == record.Traces {
					row.Attributes, row.TraceID, keys = encodeAttribute(keys[0], value), [16]byte{byte(len(keys))}, keys[1:]
				}
			})
			c.checkAllSpans()
			delta := provisional.Delta{Version: provisional.Version{AddedCount: 1}}
			delta.AppendHash(c.getView().Digester().HashTrace(&aliasedTrace))
			require.NoError(c.t, c.nodes[coordinatorID].provisional.Apply(c.t.Context(), delta))
			rules, _, err := c.getView().Matcher().Rules().Extend(subject.Rules{Keys: []subject.KeyRule{{Key: workload.RiderKey, Aliases: []string{aliasKey}}}})
			require.NoError(c.t, err)
			c.interruptRead(turnCount, func() {
				lookup := query.Query{Signal: record.Traces, Filters: []expression.Filter{newFilter(workload.RiderKey, expression.Equal, value)}}
				counted, err := c.engine.Count(c.t.Context(), c.getView(), query.CountRequest{Query: lookup})
				if !errors.Is(err, provisional.ErrUnresolved) && (err != nil || counted.Count != 1) {
					c.t.Errorf("Count() = %+v, %v with the alias after %d turns, expected 1 or provisional.ErrUnresolved", counted, err, turnCount)
				}
			}, func() {
				time.Sleep(10 * time.Millisecond)
				for _, node := range c.nodes {
					require.NoError(c.t, node.tombstones.Apply(tombstone.Delta{Through: 1, RuleChanges: []tombstone.RuleChange{{Sequence: 1, Rules: rules}}}))
				}
			})
		})
	}
}

func TestLookupCountsNoRowWhoseLinkTombstoneArrivesBetweenTwoTurns(t *testing.T) {
	for turnCount := range 5 {
		runCluster(t, 3, func(c *testCluster) {
			span := c.addProvisionalTraces(2)[1]
			c.interruptRead(turnCount, func() {
				lookup := query.Query{Signal: record.Traces, Filters: []expression.Filter{newFilter("trace_id", expression.Equal, string(expression.AppendID(nil, span.TraceID[:])))}}
				if counted, err := c.engine.Count(c.t.Context(), c.getView(), query.CountRequest{Query: lookup}); err != nil || counted.Count != 0 {
					c.t.Errorf("Count() = %+v, %v with the link tombstone after %d turns, expected 0", counted, err, turnCount)
				}
			}, func() { c.resolveAfter(10*time.Millisecond, span) })
		})
	}
}
