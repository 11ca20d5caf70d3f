package execute

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// checkRandomQuery compares a count and a search by service, status and time with the model.
func (c *testCluster) checkRandomQuery(random *rand.Rand) {
	pickRow := func() *storedRow { return &c.rows[random.IntN(len(c.rows))] }
	sample := pickRow()
	service := getServiceName(sample)
	request := query.CountRequest{Query: query.Query{Signal: sample.Signal, StartTime: pickRow().Time * random.Uint64N(2), EndTime: pickRow().Time * random.Uint64N(2)}}
	request.Step = [...]time.Duration{0, 0, time.Second, 3 * time.Second, 1500 * time.Millisecond}[random.IntN(5)]
	request.StepOrigin = random.Uint64N(10) * uint64(time.Second/2)
	var tests []func(*storedRow) bool
	for _, candidate := range []struct {
		filter expression.Filter
		test   func(*storedRow) bool
	}{
		{newFilter(expression.ServiceNameKey, expression.Equal, service), func(row *storedRow) bool { return getServiceName(row) == service }},
		{newFilter(expression.ServiceNameKey, expression.NotContains, "z"), func(row *storedRow) bool { return !strings.Contains(getServiceName(row), "z") }},
		{newFilter("status", expression.Equal, "error"), func(row *storedRow) bool { return row.Status == 2 }},
	} {
		if random.IntN(3) == 0 {
			request.Filters, tests = append(request.Filters, candidate.filter), append(tests, candidate.test)
		}
	}
	if random.IntN(3) > 0 {
		request.GroupBy = []expression.Key{{Name: expression.ServiceNameKey, Scope: []expression.Scope{expression.ScopeResource, expression.ScopeDisplayed}[random.IntN(2)]}}
	}
	rows := c.selectRows(request.Signal, func(row *storedRow) bool {
		return row.Time >= request.StartTime && (request.EndTime == 0 || row.Time < request.EndTime) &&
			!slices.ContainsFunc(tests, func(test func(*storedRow) bool) bool { return !test(row) })
	})
	expected, actual := map[string]uint64{}, map[string]uint64{}
	for index := 0; index < len(rows) && (request.Step > 0 || request.GroupBy != nil); index++ {
		var bucket uint64
		if request.Step > 0 {
			bucket = rows[index].Time - (rows[index].Time-request.StepOrigin)%uint64(request.Step)
		}
		expected[fmt.Sprint(bucket, []expression.Value{{Type: expression.TypeString, Text: getServiceName(&rows[index])}}[:len(request.GroupBy)])]++
	}
	result, err := c.engine.Count(context.Background(), c.getView(), request)
	require.NoError(c.t, err)
	for _, group := range result.Groups {
		actual[fmt.Sprint(group.Time, group.Values)] = group.Count
	}
	if !maps.Equal(actual, expected) || result.Count != uint64(len(rows)) {
		c.t.Fatalf("Count(%+v) = %d in %d groups, expected %d in %d", request, result.Count, len(actual), len(rows), len(expected))
	}
	found, err := c.engine.Search(context.Background(), c.getView(), query.SearchRequest{Query: request.Query, Limit: 10})
	require.NoError(c.t, err)
	c.requireLines(fmt.Sprintf("Search(%+v)", request.Query), formatRows(found.Rows), formatModel(rows[:min(len(rows), 10)]))
}

func TestRandomQueriesMatchModelDuringErasuresAndMerges(t *testing.T) {
	runCluster(t, 2, func(c *testCluster) {
		random := rand.New(rand.NewPCG(1, 1))
		for round := range 8 {
			c.addSegments(1, 2)
			c.rows = slices.DeleteFunc(c.rows, func(row storedRow) bool {
				sequence, err := c.getView().FindErasure(row.Subjects)
				require.NoError(t, err)
				return sequence != 0
			})
			for range 4 {
				c.erase(c.findRiderID(), slices.Collect(maps.Keys(c.nodes))...)
				for range 5 {
					c.checkRandomQuery(random)
				}
			}
			if round == 4 {
				time.Sleep(time.Minute) // An idle store merges its segments.
				if count := c.nodes[firstStorageID].storage[0].Status().SegmentCount; count != 1 {
					t.Fatalf("segment count = %d, expected 1", count)
				}
			}
		}
	})
}

func TestCountOfMoreServicesThanAWorkerHolds(t *testing.T) {
	const serviceCount = 600
	padding := strings.Repeat("x", 2*maxWorkerGroupBytes/serviceCount)
	runCluster(t, 1, func(c *testCluster) {
		expected, actual := map[string]uint64{}, map[string]uint64{}
		// Each segment has few enough services for a count index, and shares half of them with the next.
		for firstService := 0; firstService < serviceCount; firstService += 50 {
			spans := slices.DeleteFunc(c.generateRows(0, 10), func(row record.Row) bool { return row.Signal != record.Traces })[:100]
			for index := range spans {
				name := fmt.Sprint(padding, (firstService+index)%serviceCount)
				spans[index].Resource = wire.AppendBytes(nil, 1, encodeAttribute("service.name", name))
				expected[name]++
			}
			c.storeRows(0, spans, 2)
		}
		result, err := c.engine.Count(context.Background(), c.getView(), query.CountRequest{Query: query.Query{Signal: record.Traces}, GroupBy: []expression.Key{{Name: "service.name"}}})
		require.NoError(t, err)
		for _, group := range result.Groups {
			actual[group.Values[0].Text] = group.Count
		}
		if !maps.Equal(actual, expected) || result.Count != 2*serviceCount {
			t.Fatalf("%d records in %d groups, expected 2 in each of %d", result.Count, len(actual), serviceCount)
		}
	})
}

func TestCountOfAServiceIncludesItsRecordAttribute(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		expected := map[string]map[uint64]uint64{"booking": {}, "pricing": {}, "refunds": {}}
		// Only the second segment has the record attribute, so the count index counts the first.
		for _, recordServices := range [][]string{{""}, {"", "booking", "refunds"}} {
			spans := slices.DeleteFunc(c.generateRows(0, 10), func(row record.Row) bool { return row.Signal != record.Traces })
			for index := range spans {
				span, resourceService, recordService := &spans[index], [...]string{"", "booking", "pricing"}[index%3], recordServices[index/3%len(recordServices)]
				if span.Resource = nil; resourceService != "" {
					span.Resource = wire.AppendBytes(nil, 1, encodeAttribute("service.name", resourceService))
				}
				if recordService != "" {
					span.Attributes = slices.Concat(span.Attributes, encodeAttribute("service.name", recordService))
				}
				if service := cmp.Or(recordService, resourceService); service != "" {
					expected[service][span.Time-span.Time%uint64(time.Second)]++
				}
			}
			c.storeRows(0, spans, 2)
		}
		for service, expectedBySecond := range expected {
			request := query.CountRequest{Query: query.Query{Signal: record.Traces, Filters: []expression.Filter{newFilter("service.name", expression.Equal, service)}}}
			total, err := c.engine.Count(context.Background(), c.getView(), request)
			require.NoError(t, err)
			request.Step = time.Second
			stepped, err := c.engine.Count(context.Background(), c.getView(), request)
			require.NoError(t, err)
			actualBySecond := map[uint64]uint64{}
			for _, group := range stepped.Groups {
				actualBySecond[group.Time] = group.Count
			}
			if total.Count == 0 || total.Count != stepped.Count || !maps.Equal(actualBySecond, expectedBySecond) {
				t.Fatalf("service %s has %d spans, by second %v, expected %v", service, total.Count, actualBySecond, expectedBySecond)
			}
		}
	})
}

func TestRepeatedCountOfAServiceReadsNoFile(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.addSegments(2, 2)
		service := getServiceName(&c.selectRows(record.Traces, nil)[0])
		expectedCount := len(c.selectRows(record.Traces, func(row *storedRow) bool { return getServiceName(row) == service }))
		request := query.CountRequest{Query: query.Query{Signal: record.Traces, Filters: []expression.Filter{newFilter(expression.ServiceNameKey, expression.Equal, service)}}, Step: time.Second}
		for _, isCached := range []bool{false, true} {
			previousCount := c.fileReadCount.Load()
			result, err := c.engine.Count(context.Background(), c.getView(), request)
			require.NoError(t, err)
			if readCount := c.fileReadCount.Load() - previousCount; result.Count != uint64(expectedCount) || isCached != (readCount == 0) {
				t.Fatalf("counted %d spans with %d reads, expected %d and isCached = %t", result.Count, readCount, expectedCount, isCached)
			}
		}
	})
}
