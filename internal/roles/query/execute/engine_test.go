package execute

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func newFilter(key string, operator expression.Operator, value string) expression.Filter {
	return expression.Filter{Key: expression.Key{Name: key}, Operator: operator, Value: value}
}

func getServiceName(row *storedRow) string { return string(record.ServiceName(row.Resource)) }

func TestQueriesMatchModel(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.addSegments(3, 2)
		spans := c.selectRows(record.Traces, nil)
		sample := &spans[len(spans)/2]
		service, riderID := getServiceName(sample), c.findRiderID()
		hasRider := func(row *storedRow) bool {
			return bytes.Contains(slices.Concat(row.Attributes, row.Body, row.Rest), []byte(riderID))
		}
		for index, test := range []struct {
			query query.Query
			keep  func(*storedRow) bool
		}{
			{query.Query{Signal: record.Traces}, nil},
			{query.Query{Signal: record.Logs}, nil},
			{query.Query{Signal: record.Metrics}, nil},
			{query.Query{Signal: record.Logs, Filters: []expression.Filter{newFilter("body", expression.Contains, "for trip a")}}, func(row *storedRow) bool { return bytes.Contains(row.Body, []byte("for trip a")) }},
			{query.Query{Signal: record.Logs, Filters: []expression.Filter{newFilter("body", expression.NotContains, "for trip")}}, func(row *storedRow) bool { return !bytes.Contains(row.Body, []byte("for trip")) }},
			{query.Query{Signal: record.Traces, StartTime: spans[900].Time, EndTime: spans[100].Time}, func(row *storedRow) bool { return row.Time >= spans[900].Time && row.Time < spans[100].Time }},
			{query.Query{Signal: record.Traces, Filters: []expression.Filter{newFilter("service.name", expression.Equal, service)}}, func(row *storedRow) bool { return getServiceName(row) == service }},
			{query.Query{Signal: record.Traces, Filters: []expression.Filter{newFilter("service.name", expression.NotRegex, "^"+service[:1])}}, func(row *storedRow) bool { return getServiceName(row)[0] != service[0] }},
			{query.Query{Signal: record.Traces, Filters: []expression.Filter{{Key: expression.Key{Name: "service_name", IsLabel: true}, Operator: expression.Equal, Value: service, CompareText: true}}}, func(row *storedRow) bool { return getServiceName(row) == service }},
			{query.Query{Signal: record.Traces, Filters: []expression.Filter{newFilter("name", expression.Equal, string(sample.Name))}}, func(row *storedRow) bool { return bytes.Equal(row.Name, sample.Name) }},
			{query.Query{Signal: record.Traces, Filters: []expression.Filter{newFilter("status", expression.Equal, "error")}}, func(row *storedRow) bool { return row.Status == 2 }},
			{query.Query{Signal: record.Traces, Filters: []expression.Filter{newFilter("duration_ms", expression.GreaterOrEqual, fmt.Sprint(float64(sample.Duration)/1e6))}}, func(row *storedRow) bool { return row.Duration >= sample.Duration }},
			{query.Query{Signal: record.Traces, Filters: []expression.Filter{newFilter("trace_id", expression.Equal, strings.ToUpper(hex.EncodeToString(sample.TraceID[:])))}}, func(row *storedRow) bool { return row.TraceID == sample.TraceID }},
			{query.Query{Signal: record.Traces, Filters: []expression.Filter{newFilter("enduser.id", expression.Equal, riderID)}}, hasRider},
			{query.Query{Signal: record.Traces, Filters: []expression.Filter{newFilter("user.id", expression.NotEqual, riderID)}}, func(row *storedRow) bool { return !hasRider(row) }},
			{query.Query{Signal: record.Traces, Filters: []expression.Filter{newFilter("user.id", expression.Exists, "")}}, func(row *storedRow) bool {
				_, found := record.FindAttribute(row.Attributes, "user.id")
				return found
			}},
		} {
			expected := c.selectRows(test.query.Signal, test.keep)
			if len(expected) == 0 {
				t.Fatalf("query %d matches no row of the model", index)
			}
			c.checkQuery(test.query, expected)
		}
		c.checkQuery(query.Query{Signal: record.Traces, Filters: []expression.Filter{newFilter("user.id", expression.Equal, riderID), newFilter("user.id", expression.Equal, "nobody")}}, nil)
	})
}

func TestPagingInBothDirections(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.addSegments(2, 2)
		expected := formatModel(c.selectRows(record.Traces, nil))
		c.requireLines("newest first", c.searchAll(query.SearchRequest{Query: query.Query{Signal: record.Traces}, Limit: 37}), expected)
		slices.Reverse(expected)
		c.requireLines("oldest first", c.searchAll(query.SearchRequest{Query: query.Query{Signal: record.Traces}, Limit: 37, OldestFirst: true}), expected)
	})
}

func TestRecordAttributeWinsOverResourceHint(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		rows := c.generateRows(0, 10)
		row := &rows[slices.IndexFunc(rows, func(row record.Row) bool { return row.Signal == record.Traces })]
		row.Attributes = slices.Concat(row.Attributes, encodeAttribute("service.name", "own"), encodeAttribute(workload.RunKey, "own"))
		c.storeRows(0, rows, 2)
		for _, key := range []string{"service.name", workload.RunKey} {
			c.checkQuery(query.Query{Signal: record.Traces, Filters: []expression.Filter{newFilter(key, expression.Equal, "own")}}, []storedRow{{Row: *row}})
		}
	})
}

func TestTextSearchFindsABodyThatIsNoString(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		rows := c.generateRows(0, 10)
		row := &rows[slices.IndexFunc(rows, func(row record.Row) bool { return row.Signal == record.Logs })]
		row.Body = encodeValue(true)
		c.storeRows(0, rows, 2)
		c.checkQuery(query.Query{Signal: record.Logs, Filters: []expression.Filter{newFilter("body", expression.Contains, "true")}}, []storedRow{{Row: *row}})
	})
}

func TestPageIsFullWhenOnePartitionHasAllMatches(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.addSegment(1, 20)
		result, err := c.engine.Search(context.Background(), c.getView(), query.SearchRequest{Query: query.Query{Signal: record.Traces}, Limit: 100})
		require.NoError(t, err)
		c.requireLines("first page", formatRows(result.Rows), formatModel(c.selectRows(record.Traces, nil)[:100]))
	})
}

func TestServiceSearchPagesInBothDirections(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.addSegment(0, 200)
		service := c.workload.ServiceName(20)
		expected := formatModel(c.selectRows(record.Traces, func(row *storedRow) bool { return getServiceName(row) == service }))
		selected := query.Query{Signal: record.Traces, Filters: []expression.Filter{newFilter("service.name", expression.Equal, service)}}
		c.requireLines("all pages", c.searchAll(query.SearchRequest{Query: selected, Limit: 7}), expected)
		slices.Reverse(expected)
		c.requireLines("oldest first", c.searchAll(query.SearchRequest{Query: selected, Limit: 7, OldestFirst: true}), expected)
	})
}

func TestSearchEndsEarly(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.addSegments(20, 2)
		countPages := func() float64 { return readCounter(t, c.nodes[firstStorageID].server.pageCount) }
		_, err := c.engine.Search(context.Background(), c.getView(), query.SearchRequest{Query: query.Query{Signal: record.Traces}, Limit: 5})
		require.NoError(t, err)
		searchedCount := countPages()
		_, err = c.engine.Count(context.Background(), c.getView(), query.CountRequest{Query: query.Query{Signal: record.Traces}, Step: time.Nanosecond})
		require.NoError(t, err)
		if totalCount := countPages() - searchedCount; searchedCount > totalCount/3 {
			t.Fatalf("the search read %v of %v pages", searchedCount, totalCount)
		}
	})
}

func TestSearchPageEndsAtResultBytes(t *testing.T) {
	top := topRows{limit: 10}
	body := make([]byte, expression.MaxResultBytes/3)
	for index := range uint64(5) {
		top.add(topEntry{key: query.Cursor{Time: index}, row: &record.Row{Time: index, Body: body}})
	}
	if next, rows := top.next, top.takeRows(); len(rows) != 2 || rows[1].Time != 3 || next.Time != 2 {
		t.Fatalf("kept %d rows before %+v, expected the times 4 and 3 before 2", len(rows), next)
	}
}

func TestShortPageIsContinuedWithinResultBytes(t *testing.T) {
	runCluster(t, 2, func(c *testCluster) {
		c.addSegments(1, 2)
		request := query.SearchRequest{Query: query.Query{Signal: record.Traces}, Limit: 20}
		// The first two pages each lose their last row, as to a concurrent scrub.
		pageCount := 0
		rows, err := collectPages(request, func(request query.SearchRequest) (*query.SearchResult, error) {
			result, err := c.engine.Search(context.Background(), c.getView(), request)
			require.NoError(c.t, err)
			if pageCount++; pageCount <= 2 {
				result.Rows = result.Rows[:len(result.Rows)-1]
			}
			return result, nil
		})
		require.NoError(c.t, err)
		c.requireLines("collectPages", formatRows(rows), formatModel(slices.Delete(c.selectRows(record.Traces, nil), 19, 21)[:20]))

		largeRow := record.Row{Body: make([]byte, expression.MaxResultBytes/3)}
		_, err = collectPages(request, func(query.SearchRequest) (*query.SearchResult, error) {
			return &query.SearchResult{Rows: []record.Row{largeRow, largeRow}, Next: &query.Cursor{}}, nil
		})
		if !status.Is(err, status.LimitExceeded) || !strings.HasSuffix(err.Error(), "lower limit to 2") {
			c.t.Fatalf("collectPages() of large rows = %v, expected an error that advises a limit of 2", err)
		}
	})
}

func TestGroupsOfResourcesAndNames(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.addSegments(2, 2)
		spans := c.selectRows(record.Traces, nil)
		getValue := func(row *storedRow, key string) expression.Value {
			if value, found := record.FindAttribute(record.ResourceAttributes(row.Resource), key); found {
				return expression.Value{Type: expression.TypeString, Text: string(value.Bytes())}
			}
			return expression.Value{Type: expression.TypeString, Text: string(row.Name)}
		}
		filters := map[*expression.Filter]func(*storedRow) bool{
			new(newFilter("service.name", expression.Exists, "")): func(*storedRow) bool { return true },
			new(newFilter("status", expression.Equal, "error")):   func(row *storedRow) bool { return row.Status == 2 },
			new(newFilter("host.id", expression.Contains, "a")):   func(row *storedRow) bool { return strings.Contains(getValue(row, "host.id").Text, "a") },
		}
		for filter, keep := range filters {
			for _, key := range []string{"service.name", "host.id", "name"} {
				expected, actual := map[expression.Value]uint64{}, map[expression.Value]uint64{}
				for index := range spans {
					if keep(&spans[index]) {
						expected[getValue(&spans[index], key)]++
					}
				}
				result, err := c.engine.Count(context.Background(), c.getView(), query.CountRequest{Query: query.Query{Signal: record.Traces, Filters: []expression.Filter{*filter}}, GroupBy: []expression.Key{{Name: key}}})
				require.NoError(t, err)
				for _, group := range result.Groups {
					actual[group.Values[0]] = group.Count
				}
				if !maps.Equal(actual, expected) {
					t.Fatalf("by %s with %+v, %d groups differ from the %d expected", key, filter, len(actual), len(expected))
				}
			}
		}
	})
}

func TestGroupsTracesAndKeys(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.addSegments(2, 2)
		ctx, spans := context.Background(), c.selectRows(record.Traces, nil)
		const step, origin = uint64(time.Second), uint64(300 * time.Millisecond)
		for _, secondKey := range []string{"status", "absent"} {
			expected, actual := map[string]uint64{}, map[string]uint64{}
			for _, row := range spans {
				second := map[string]expression.Value{"status": {Type: expression.TypeString, Text: []string{"unset", "ok", "error"}[row.Status]}}[secondKey]
				expected[fmt.Sprint((row.Time-origin)/step*step+origin, []expression.Value{{Type: expression.TypeString, Text: getServiceName(&row)}, second})]++
			}
			result, err := c.engine.Count(ctx, c.getView(), query.CountRequest{
				Query: query.Query{Signal: record.Traces}, GroupBy: []expression.Key{{Name: "service.name"}, {Name: secondKey}}, Step: time.Second, StepOrigin: origin,
			})
			require.NoError(t, err)
			for _, group := range result.Groups {
				actual[fmt.Sprint(group.Time, group.Values)] = group.Count
			}
			if !maps.Equal(actual, expected) {
				t.Fatalf("by %s, %d groups differ from the %d expected", secondKey, len(actual), len(expected))
			}
		}

		traceIDs := [][16]byte{spans[0].TraceID, spans[500].TraceID, spans[0].TraceID, {9}}
		rows, err := c.engine.GetTraces(ctx, c.getView(), traceIDs)
		require.NoError(t, err)
		slices.Reverse(rows)
		c.requireLines("GetTraces", formatRows(rows), formatModel(c.selectRows(record.Traces, func(row *storedRow) bool { return slices.Contains(traceIDs, row.TraceID) })))

		keys, err := c.engine.ListKeys(ctx, c.getView(), query.Query{Signal: record.Traces})
		require.NoError(t, err)
		if !slices.Contains(keys.RecordKeys, "user.id") || !slices.Contains(keys.ResourceKeys, "service.name") || slices.Contains(keys.RecordKeys, "service.name") {
			t.Fatalf("ListKeys = %+v", keys)
		}
	})
}

func TestReplicaWithoutTombstoneIsNotRead(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.addSegments(2, 2)
		c.erase(c.findRiderID(), coordinatorID, firstStorageID+1)
		c.checkAllSpans()
	})
}

func TestLaggingStorageIsCompletedFromSpill(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.addSegments(1, 2)
		c.addSegments(1, 1)
		c.addSegments(1, 0)
		c.setLagging(true)
		c.checkAllSpans()
		// A replica that is still confirmed must not take this node's reads back.
		c.setLagging(false)
		c.checkAllSpans()
	})
}

func TestFailedReplicaCostsUnderOneSecond(t *testing.T) {
	for name, fail := range map[string]func(*testNode){
		"paused": func(n *testNode) { n.host.Pause() }, "killed": func(n *testNode) { n.host.Kill() }, "crashed": func(n *testNode) { n.host.Crash() },
	} {
		for _, maxDirect := range []int{fanout.DefaultMaxDirectNodeCount, 2} {
			t.Run(fmt.Sprint(name, maxDirect), func(t *testing.T) {
				runCluster(t, 5, func(c *testCluster) {
					c.engine.coordinator.MaxDirectNodeCount = maxDirect
					c.addSegments(1, 2)
					c.checkAllSpans()
					fail(c.nodes[firstStorageID+1])
					started := time.Now()
					c.checkAllSpans()
					if elapsed := time.Since(started); elapsed > time.Second {
						t.Fatalf("the queries took %s", elapsed)
					}
				})
			})
		}
	}
}

func TestHedgedRequestIsCountedOnce(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.addSegments(1, 2)
		// Both the first and the hedged request of each partition are answered.
		c.network.SetLatency(50*time.Millisecond, 300*time.Millisecond)
		c.checkAllSpans()
		if readCounter(t, c.engine.hedgeCount) == 0 {
			t.Fatal("no request was hedged")
		}
	})
}

func TestUnreadablePartition(t *testing.T) {
	runCluster(t, 4, func(c *testCluster) {
		c.addSegments(1, 2)
		c.nodes[firstStorageID+1].host.Kill()
		c.nodes[firstStorageID+2].host.Pause()
		request := query.CountRequest{Query: query.Query{Signal: record.Traces}}
		// Only the first read waits for the paused node, in case it has merely stalled.
		for _, maxDuration := range []time.Duration{fanout.MaxSilenceWait + 2*fanout.SourceTimeout, 2 * fanout.SourceTimeout} {
			started := time.Now()
			_, err := c.engine.Count(context.Background(), c.getView(), request)
			if !status.Is(err, status.Unavailable) || !strings.Contains(err.Error(), "partition 1 ") || time.Since(started) > maxDuration {
				t.Fatalf("Count failed with %v after %s, expected partition 1 to be unavailable within %s", err, time.Since(started), maxDuration)
			}
		}
		request.AllowPartial = true
		result, err := c.engine.Count(context.Background(), c.getView(), request)
		require.NoError(t, err)
		expectedCount := len(c.selectRows(record.Traces, func(row *storedRow) bool { return row.partition != 1 }))
		if result.Count != uint64(expectedCount) || !slices.Equal(result.MissingPartitions, []cluster.PartitionID{1}) {
			t.Fatalf("Count = %+v, expected %d without partition 1", result, expectedCount)
		}
	})
}

func TestScanOffsetsSurvivesFailures(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.addSegments(40, 2)
		c.addSegments(3, 0)
		var causes []error
		reportOutage := func(_ string, cause error) { causes = append(causes, cause) }
		offsets, err := c.engine.FlushPartitions(context.Background())
		require.NoError(t, err)
		expected := formatModel(c.selectRows(record.Traces, nil))
		c.addSegments(1, 0)
		var (
			scanned []string
			outage  sync.Once
		)
		require.NoError(t, c.engine.ScanOffsets(context.Background(), c.planScan(query.OffsetScanRequest{Query: query.Query{Signal: record.Traces}, Offsets: offsets}), reportOutage, func(rows []record.Row, _ layout.Round) error {
			if scanned = append(scanned, formatRows(rows)...); len(scanned) > 200 {
				outage.Do(func() {
					c.nodes[firstStorageID].host.Kill()
					c.nodes[firstStorageID+1].host.Pause()
					time.AfterFunc(time.Minute, c.nodes[firstStorageID+1].host.Resume)
				})
			}
			return nil
		}))
		if c.nodes[firstStorageID+1].openCount.Load() < 2 {
			t.Fatal("the scan did not move to the second replica")
		}
		if errors.Join(causes...) == nil || causes[len(causes)-1] != nil {
			t.Fatalf("reported causes = %v, expected an outage and its end", causes)
		}
		c.requireLines("ScanOffsets", slices.Sorted(slices.Values(scanned)), slices.Sorted(slices.Values(expected)))
	})
}

func TestLimits(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.addSegments(1, 2)
		ctx, spans := context.Background(), query.Query{Signal: record.Traces}
		_, err := c.engine.Scan(ctx, c.getView(), query.ScanRequest{Query: spans, MaxRowCount: 10}, func([]record.Row) error { return nil })
		if !status.Is(err, status.LimitExceeded) {
			t.Errorf("Scan beyond MaxRowCount: %v", err)
		}
		var groups expression.GroupCounts
		for index := 0; index <= expression.MaxGroupCount; index++ {
			err = groups.Add(fmt.Append(nil, index), expression.GroupCounter{Count: 1})
		}
		if !status.Is(err, status.LimitExceeded) {
			t.Errorf("group beyond MaxGroupCount: %v", err)
		}
		for _, filter := range []expression.Filter{
			newFilter("k", expression.Regex, "(secret"), newFilter("k", expression.Regex, strings.Repeat("(secret){900}", 3)), newFilter("k", "secret", "secret"),
			newFilter("duration_ms", expression.Less, "secret"), newFilter("kind", expression.Less, "secret"), newFilter("", expression.Equal, "secret"),
			newFilter("user.id", expression.Equal, " "), newFilter("k", expression.Equal, strings.Repeat("secret", expression.MaxValueBytes)),
		} {
			_, err := c.engine.Count(ctx, c.getView(), query.CountRequest{Query: query.Query{Signal: record.Traces, Filters: []expression.Filter{filter}}})
			if !status.Is(err, status.InvalidArgument) || strings.Contains(err.Error(), "secret") {
				t.Errorf("filter on %q with op %q: %v", filter.Key.Name, filter.Operator, err)
			}
		}
		c.engine.scanSlots = platform.NewSemaphore(0)
		if _, err := c.engine.Count(ctx, c.getView(), query.CountRequest{Query: spans}); !status.Is(err, status.Unavailable) {
			t.Errorf("query without a slot: %v", err)
		}
	})
}

func encodeAttribute(key string, value any) []byte {
	return wire.AppendBytes(nil, 1, wire.AppendBytes(wire.AppendBytes(nil, 1, key), 2, encodeValue(value)))
}

func readCounter(t testing.TB, counter prometheus.Counter) float64 {
	var metric dto.Metric
	require.NoError(t, counter.Write(&metric))
	return metric.GetCounter().GetValue()
}
