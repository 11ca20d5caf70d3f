package execute

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestDurationsMatchModel(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.addWindows(2, 3)
		c.addSegments(2, 2)
		c.erase(c.findRiderID(), slices.Collect(maps.Keys(c.nodes))...)
		spans, durationsByService := c.selectRows(record.Traces, nil), map[string][]float64{}
		for _, span := range spans {
			durationsByService[getServiceName(&span)] = append(durationsByService[getServiceName(&span)], expression.GetDurationMilliseconds(&span.Row))
		}
		selected := query.Query{Signal: record.Traces}
		counted, err := c.engine.Count(context.Background(), c.getView(), query.CountRequest{Query: selected, GroupBy: []expression.Key{{Name: expression.ServiceNameKey}}, Measure: &expression.Key{Name: "duration_ms"}})
		require.NoError(t, err)
		if len(counted.Groups) != len(durationsByService) {
			t.Fatalf("Count has %d groups, expected %d", len(counted.Groups), len(durationsByService))
		}
		for _, group := range counted.Groups {
			expectDurations(t, group.Statistics, durationsByService[group.Values[0].Text])
		}

		slices.SortStableFunc(spans, func(first, second storedRow) int { return cmp.Compare(second.SpanDuration(), first.SpanDuration()) })
		c.requireLines("slowest first", c.searchAll(query.SearchRequest{Query: selected, SlowestFirst: true, Limit: len(spans)/20 + 1}), formatModel(spans))
	})
}

func expectDurations(t testing.TB, actual *expression.Statistics, values []float64) {
	t.Helper()
	slices.Sort(values)
	var sum, magnitude float64
	for _, value := range values {
		sum, magnitude = sum+value, magnitude+math.Abs(value)
	}
	if actual.Count != uint64(len(values)) || actual.Min != values[0] || actual.Max != values[len(values)-1] || math.Abs(actual.Sum-sum) > 1e-9*magnitude {
		t.Fatalf("the statistics are %+v, expected those of %v", actual, values)
	}
	for _, percent := range []int{1, 50, 90, 99, 100} {
		expected := values[(len(values)*percent+99)/100-1]
		if estimate := actual.EstimatePercentile(uint64(percent)); math.Abs(estimate-expected) > math.Abs(expected)/64 {
			t.Fatalf("EstimatePercentile(%d) = %g, expected %g", percent, estimate, expected)
		}
	}
}
