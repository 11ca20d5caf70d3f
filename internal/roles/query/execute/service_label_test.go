package execute

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// encodeAttributes takes alternating keys and arguments of encodeValue.
func encodeAttributes(pairs ...any) (list []byte) {
	for pair := range slices.Chunk(pairs, 2) {
		list = append(list, encodeAttribute(pair[0].(string), pair[1])...)
	}
	return list
}

func (c *testCluster) countReadPages() (pageCount int) {
	for _, node := range c.nodes {
		pageCount += int(readCounter(c.t, node.server.pageCount))
	}
	return pageCount
}

// addLabeledSegment stores a segment in which a few rows of each signal have resourceAttributes and attributes.
func (c *testCluster) addLabeledSegment(resourceAttributes, attributes []byte) {
	rows, rowCounts := c.generateRows(0, 30), map[record.Signal]int{}
	for index := range rows {
		row := &rows[index]
		if rowCounts[row.Signal]++; rowCounts[row.Signal] <= 3 {
			row.Resource, row.Attributes = wire.AppendBytes(nil, 1, resourceAttributes), attributes
			row.TraceID, row.Body = [16]byte{}, nil // The rows then share a page.
			c.getView().Matcher().SetSubjects(row)
		}
		c.rows = append(c.rows, storedRow{Row: *row})
	}
	c.storeRows(0, rows, 2)
}

var streamLabelKey = expression.Key{Name: segment.ServiceLabel, IsLabel: true, Scope: expression.ScopeResource}

func TestServiceLabelQueriesMatchAPlainScan(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		for _, resourceAttributes := range [][]any{
			{"service.name", "7"}, {"service.name", "8"}, {"service.name", 7}, {"service.name", []any{"7"}}, {"service.name", ""}, {"service.name", nil}, {},
			{"service_name", "7"}, {"service→name", 7}, {"service_name", "7", "service.name", "7"},
			{"service-name", "7", "service.name", "other"}, {"service.name", "other", "service_name", "7"},
		} {
			c.addLabeledSegment(encodeAttributes(resourceAttributes...), nil)
		}
		for _, key := range []string{"service.name", "service_name", "service/name"} {
			c.addLabeledSegment(encodeAttributes("service.name", "other"), encodeAttributes(key, "7"))
		}
		for _, signal := range []record.Signal{record.Logs, record.Metrics} {
			for _, key := range []expression.Key{streamLabelKey, {Name: segment.ServiceLabel, IsLabel: true, Scope: expression.ScopeAttributes}, {Name: expression.ServiceNameKey, Scope: expression.ScopeResource}, {Name: expression.ServiceNameKey}} {
				for _, filter := range []expression.Filter{{Operator: expression.Equal, Value: "7"}, {Operator: expression.Equal}, {Operator: expression.Regex, Value: "^(?s:7|8|absent)$"}, {Operator: expression.Regex, Value: "^(?s:|7)$"}} {
					filter.Key, filter.CompareText = key, key != expression.Key{Name: expression.ServiceNameKey}
					compiled, err := expression.CompileFilter(signal, filter)
					require.NoError(t, err)
					plain := expression.NewEvaluator([]*expression.Condition{compiled}, nil, nil)
					plain.BeginPage()
					expected := c.selectRows(signal, func(row *storedRow) bool { return plain.MatchRow(&row.Row) })
					if c.checkQuery(query.Query{Signal: signal, Filters: []expression.Filter{filter}}, expected); len(expected) == 0 {
						t.Fatalf("no row of %v matches %+v", signal, filter)
					}
				}
			}
		}
		expected, label := map[string]uint64{}, expression.NewAccessor(record.Logs, streamLabelKey)
		for _, row := range c.selectRows(record.Logs, nil) {
			expected[string(label.AppendText(nil, &row.Row, new([]byte)))]++
		}
		if actual := c.countByStreamLabel(); !maps.Equal(actual, expected) {
			t.Fatalf("%d counts by label differ from the %d expected", len(actual), len(expected))
		}
	})
}

func (c *testCluster) countByStreamLabel() map[string]uint64 {
	result, err := c.engine.Count(context.Background(), c.getView(), query.CountRequest{Query: query.Query{Signal: record.Logs}, GroupBy: []expression.Key{streamLabelKey}})
	require.NoError(c.t, err)
	counts := map[string]uint64{}
	for _, group := range result.Groups {
		counts[group.Values[0].Text] += group.Count
	}
	return counts
}

func TestServiceLabelQueriesReadOnlyThePagesOfTheirServices(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		for index := range 3 {
			c.addLabeledSegment(encodeAttributes("service.name", fmt.Sprint("labeled-", index)), nil)
		}
		if c.countByStreamLabel(); c.countReadPages() != 0 {
			t.Fatalf("a count by label read %d pages, expected 0", c.countReadPages())
		}
		c.addLabeledSegment(encodeAttributes("service_name", "labeled-3"), nil)
		for signal, key := range map[record.Signal]expression.Key{record.Logs: streamLabelKey, record.Metrics: {Name: segment.ServiceLabel, IsLabel: true, Scope: expression.ScopeAttributes}} {
			previousCount, rowCount := c.countReadPages(), 0
			filter := expression.Filter{Key: key, Operator: expression.Regex, Value: "^(?s:labeled-1|labeled-3)$", CompareText: true}
			_, err := c.engine.Scan(context.Background(), c.getView(), query.ScanRequest{Query: query.Query{Signal: signal, Filters: []expression.Filter{filter}}}, func(rows []record.Row) error {
				rowCount += len(rows)
				return nil
			})
			require.NoError(t, err)
			if pageCount := c.countReadPages() - previousCount; rowCount != 6 || pageCount != 2 {
				t.Errorf("a scan of %v found %d rows in %d pages, expected 6 in 2", signal, rowCount, pageCount)
			}
		}
	})
}
