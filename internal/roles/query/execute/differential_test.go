package execute

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// rowGenerator makes rows and queries from few keys and values, so that each key occurs
// in every source, under several spellings and with every type.
type rowGenerator struct{ *rand.Rand }

var seedCount = flag.Int("seeds", 2, "seeds of TestScansEqualTheEvaluationOfWholeRows")

var (
	generatedKeys  = []string{"a", "a.b", "a_b", "b", "service.name", "service_name", "name", "level", "other"}
	generatedTexts = []string{"", "x", "7", "7.0", "true", "Kelvin", "\u212Aelvin", "a x b", "retry 4 of 5", `{"a":"x"}`, "a=7", "\xffx", "warn", "0a1b2c3d-4e", "1b2c3d-4", "Infinity", "12345678", "MDEyMzQ1Njc4"}
)

func pick[Element any](g rowGenerator, elements ...Element) Element {
	return elements[g.IntN(len(elements))]
}

func (g rowGenerator) generateValue() []byte {
	if g.IntN(12) == 0 {
		return wire.AppendBytes(nil, int(record.MapValue), g.generateAttributes(1, 2))
	}
	if g.IntN(30) == 0 {
		return pick(g, wire.AppendBytes(nil, int(record.BytesValue), "012345678"), encodeValue(math.Inf(1)), encodeValue(12345678))
	}
	text := pick(g, generatedTexts...)
	return encodeValue(pick[any](g, text, text, text, text, text, 7, 7.5, true, []any{text, 7}, nil))
}

// generateAttributes returns up to maxCount attributes under field.
func (g rowGenerator) generateAttributes(field, maxCount int) (list []byte) {
	for range g.IntN(maxCount + 1) {
		list = wire.AppendBytes(list, field, wire.AppendBytes(wire.AppendBytes(nil, 1, pick(g, generatedKeys...)), 2, g.generateValue()))
	}
	return list
}

// generateRows returns a segment in which each source of attributes is absent, rare or common.
func (g rowGenerator) generateRows(c *testCluster, rowCount int) (rows []record.Row) {
	c.offsets[0]++
	var resources, scopes [][]byte
	for range 6 {
		resources = append(resources, wire.AppendBytes(nil, 1, append(g.generateAttributes(1, 3), encodeAttribute("service.name", pick(g, "x", "7", "Kelvin"))...)))
		scopes = append(scopes, wire.AppendBytes(nil, 1, g.generateAttributes(3, g.IntN(8)/7)))
	}
	attributeRarity, nestedRarity := pick(g, 1, 1, 50), pick(g, 3, 100, 10_000)
	for ordinal := range rowCount {
		row := record.Row{
			Signal: pick(g, record.Traces, record.Logs), Position: record.Position{Offset: c.offsets[0], Ordinal: uint32(ordinal)},
			Time: uint64(testEpoch.Add(time.Duration(g.IntN(400)) * 10 * time.Millisecond).UnixNano()), Duration: uint64(g.IntN(9)) * 1e6,
			Resource: pick(g, resources...), Scope: pick(g, scopes...), Name: []byte(pick(g, "", "x", "7")), Kind: g.Int32N(3),
		}
		if g.IntN(attributeRarity) == 0 {
			row.Attributes = g.generateAttributes(1, 4)
		}
		if g.IntN(500) == 0 {
			row.Attributes = append(slices.Repeat(encodeAttribute("other", 1), 300), row.Attributes...)
		}
		if g.IntN(10) == 0 {
			row.Attributes = append(row.Attributes, encodeAttribute(workload.RiderKey, fmt.Sprint("r-100000", g.IntN(9)))...)
		}
		if g.IntN(40) == 0 {
			row.Resource = wire.AppendBytes(nil, 1, append(g.generateAttributes(1, 3), encodeAttribute("large", fmt.Sprint(ordinal, strings.Repeat("-", 5000)))...))
		}
		switch isNested := g.IntN(nestedRarity) == 0; {
		case row.Signal == record.Traces:
			if row.Status = g.Int32N(3); isNested {
				row.Rest = wire.AppendBytes(nil, 11, g.generateAttributes(3, 2))
			}
		case isNested:
			row.Body = g.generateValue()
		default:
			row.Body = encodeValue(pick(g, generatedTexts...) + pick(g, generatedTexts...))
		}
		rows = append(rows, row)
	}
	c.getView().Matcher().FillSubjects(&record.Batch{Rows: rows})
	return rows
}

func (g rowGenerator) generateKey() expression.Key {
	name := pick(g, generatedKeys...)
	switch g.IntN(12) {
	case 0, 1:
		return expression.Key{Name: pick(g, "body", "body", "body", "name", "kind", "status", "duration_ms", ".attributes.a", ".resource.a.b", "events.attributes.a")}
	case 2:
		return expression.Key{Name: pick(g, expression.DerivedResource, expression.DerivedLevel), Scope: expression.ScopeDerived}
	case 3:
		return expression.NewComputedKey(pick(g, expression.FunctionFirst, expression.FunctionJSON), "a", g.generateKey(), g.generateKey())
	case 4, 5, 6:
		return expression.Key{Name: name}
	}
	scope := pick(g, expression.ScopeAttributes, expression.ScopeResource, expression.ScopeLogLabel, expression.ScopeTag)
	return expression.Key{Name: name, Scope: scope, IsLabel: scope != expression.ScopeTag && strings.Contains(name, "_")}
}

func (g rowGenerator) generateFilter() expression.Filter {
	if g.IntN(15) == 0 {
		return expression.Filter{Alternatives: [][]expression.Filter{{g.generateFilter()}, {g.generateFilter(), g.generateFilter()}}}
	}
	filter := expression.Filter{Key: g.generateKey(), Value: strings.ToValidUTF8(pick(g, generatedTexts...), ""), CompareText: g.IntN(3) == 0}
	filter.Operator = pick(g, expression.Equal, expression.Equal, expression.Equal, expression.NotEqual, expression.Less, expression.GreaterOrEqual,
		expression.Contains, expression.NotContains, expression.Regex, expression.Regex, expression.NotRegex, expression.Exists, expression.NotExists)
	if strings.HasSuffix(string(filter.Operator), "regex") {
		filter.Value = pick(g, "(?i)kelvin", "(?i:KEL)vin|true", `retry \d`, "^(?s:x|7)$", "^(?s:.+)$", "x?", `\x{FFFD}x`, "a.*b", "0a1b2c3d|12345678")
	}
	filter.IsNumber = strings.HasPrefix(filter.Value, "7") && g.IntN(2) == 0
	return filter
}

func formatGroups(groups []expression.Group) (lines []string) {
	for _, group := range groups {
		line := fmt.Sprint(group.Time, group.Values, group.Count)
		if s := group.Statistics; s != nil {
			line += fmt.Sprintf(" %d %v %v %.9g %v", s.Count, s.Min, s.Max, s.Sum, s.EstimatePercentile(50))
		}
		lines = append(lines, line)
	}
	return lines
}

// checkAgainstWholeRows compares request with its evaluation on each whole row of the model, which uses no index, hint or cache.
func (c *testCluster) checkAgainstWholeRows(request query.CountRequest) {
	var conditions []*expression.Condition
	for _, filter := range request.Filters {
		condition, err := expression.CompileFilter(request.Signal, filter)
		if err != nil {
			return
		}
		conditions = append(conditions, condition)
	}
	grouping := expression.Grouping{GroupBy: request.GroupBy, Step: request.Step, StepOrigin: request.StepOrigin, Measure: request.Measure}
	if grouping.Validate(request.Signal) != nil {
		return
	}
	evaluator, grouper := expression.NewEvaluator(conditions, nil, nil), expression.NewGrouper(request.Signal, grouping)
	rows := c.selectRows(request.Signal, func(row *storedRow) bool {
		evaluator.BeginPage()
		return row.Time >= request.StartTime && row.Time < cmp.Or(request.EndTime, row.Time+1) && evaluator.MatchRow(&row.Row)
	})
	expectedNames, actualNames := map[string]bool{}, map[string]bool{}
	for index := range rows {
		grouper.BeginPage()
		require.NoError(c.t, grouper.AddRows(&rows[index].Row, 1))
		expectedNames[fmt.Sprint(string(rows[index].Name), rows[index].Kind)] = true
	}
	expected, err := expression.DecodeGroups(&grouper.Groups, len(request.GroupBy))
	require.NoError(c.t, err)
	description := fmt.Sprintf("%+v measure %+v", request, request.Measure)
	counted, err := c.engine.Count(context.Background(), c.getView(), request)
	require.NoError(c.t, err)
	if counted.Count != uint64(len(rows)) {
		c.t.Fatalf("Count(%s) = %d, expected %d", description, counted.Count, len(rows))
	} else if len(request.GroupBy) > 0 || request.Step > 0 || request.Measure != nil {
		c.requireLines("Count "+description, formatGroups(counted.Groups), formatGroups(expected))
	}
	found, err := c.engine.Search(context.Background(), c.getView(), query.SearchRequest{Query: request.Query, Limit: 20})
	require.NoError(c.t, err)
	c.requireLines("Search "+description, formatRows(found.Rows), formatModel(rows[:min(len(rows), 20)]))
	listing := query.ScanRequest{Query: request.Query, Columns: segment.ColumnName | segment.ColumnKind, Distinct: true}
	_, err = c.engine.Scan(context.Background(), c.getView(), listing, func(rows []record.Row) error {
		for index := range rows {
			actualNames[fmt.Sprint(string(rows[index].Name), rows[index].Kind)] = true
		}
		return nil
	})
	if require.NoError(c.t, err); !maps.Equal(actualNames, expectedNames) {
		c.t.Fatalf("the distinct rows of %s are %v, expected %v", description, actualNames, expectedNames)
	}
}

func TestScansEqualTheEvaluationOfWholeRows(t *testing.T) {
	for seed := range uint64(*seedCount) {
		runCluster(t, 1, func(c *testCluster) {
			g := rowGenerator{rand.New(rand.NewPCG(seed, 0))}
			for range 3 {
				rows := g.generateRows(c, 400)
				for _, row := range rows {
					c.rows = append(c.rows, storedRow{Row: row})
				}
				c.storeRows(0, rows, 2)
			}
			for range 6 {
				var requests []query.CountRequest
				for range 25 {
					request := query.CountRequest{Query: query.Query{Signal: pick(g, record.Traces, record.Logs)}, Step: pick(g, 0, 0, time.Second, 700*time.Millisecond), StepOrigin: g.Uint64N(2)}
					request.StartTime, request.EndTime = pick(g, 0, 0, pick(g, c.rows...).Time), pick(g, 0, 0, pick(g, c.rows...).Time)
					for range g.IntN(3) {
						request.Filters = append(request.Filters, g.generateFilter())
					}
					for range g.IntN(3) {
						request.GroupBy = append(request.GroupBy, g.generateKey())
					}
					request.Measure = pick(g, nil, nil, &expression.Key{Name: "duration_ms"}, new(g.generateKey()))
					c.checkAgainstWholeRows(request)
					requests = append(requests, request)
				}
				// What the nodes have cached must not show an erased row.
				c.erase(c.findRiderID(), slices.Collect(maps.Keys(c.nodes))...)
				for _, request := range requests {
					c.checkAgainstWholeRows(request)
				}
			}
		})
	}
}
