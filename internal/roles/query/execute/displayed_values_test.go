package execute

import (
	"math"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// runWithSpans stores spans that edit has changed, each of 10 ms before, and calls test with them.
func runWithSpans(t *testing.T, edit func(spans []record.Row), test func(c *testCluster, spans []storedRow)) {
	runCluster(t, 1, func(c *testCluster) {
		rows := slices.DeleteFunc(c.generateRows(0, 4), func(row record.Row) bool { return row.Signal != record.Traces })
		for index := range rows {
			rows[index].Duration = 10_000_000
		}
		edit(rows)
		c.storeRows(0, rows, 2)
		var spans []storedRow
		for _, row := range rows {
			spans = append(spans, storedRow{Row: row})
		}
		test(c, spans)
	})
}

func (c *testCluster) listGroupKeys(key string) (keys []string) {
	result, err := c.engine.Count(c.t.Context(), c.getView(), query.CountRequest{Query: query.Query{Signal: record.Traces}, GroupBy: []expression.Key{{Name: key}}})
	require.NoError(c.t, err)
	for _, group := range result.Groups {
		keys = append(keys, group.Values[0].Text)
	}
	return slices.Sorted(slices.Values(keys))
}

func TestSpanWithoutAValidEndHasNoDurationInCounts(t *testing.T) {
	runWithSpans(t, func(spans []record.Row) {
		spans[0].Duration, spans[1].Duration = -spans[0].Time, math.MaxUint64
	}, func(c *testCluster, _ []storedRow) {
		c.checkQuery(query.Query{Signal: record.Traces, Filters: []expression.Filter{newFilter("duration_ms", expression.Greater, "500")}}, nil)
		c.requireLines("groups", c.listGroupKeys("duration_ms"), []string{"0", "10"})
	})
}

func TestNonFiniteValuesAreFoundByTheirDisplayedText(t *testing.T) {
	texts := []string{"-Infinity", "Infinity", "NaN"}
	runWithSpans(t, func(spans []record.Row) {
		for index, value := range []float64{math.Inf(-1), math.Inf(1), math.NaN()} {
			spans[index].Attributes = slices.Concat(spans[index].Attributes, encodeAttribute("ratio", value))
		}
	}, func(c *testCluster, spans []storedRow) {
		for index, text := range texts {
			c.checkQuery(query.Query{Signal: record.Traces, Filters: []expression.Filter{newFilter("ratio", expression.Equal, text)}}, spans[index:index+1])
		}
		c.checkQuery(query.Query{Signal: record.Traces, Filters: []expression.Filter{newFilter("ratio", expression.Greater, "5")}}, spans[1:2])
		c.requireLines("groups", c.listGroupKeys("ratio"), append([]string{""}, texts...))
	})
}

func TestEmptySpanNameIsFoundByItsText(t *testing.T) {
	runWithSpans(t, func(spans []record.Row) { spans[0].Name = nil }, func(c *testCluster, spans []storedRow) {
		for _, filter := range []expression.Filter{newFilter("name", expression.Equal, ""), newFilter("name", expression.Regex, "^$"), newFilter("name", expression.NotExists, "")} {
			c.checkQuery(query.Query{Signal: record.Traces, Filters: []expression.Filter{filter}}, spans[:1])
		}
	})
}
