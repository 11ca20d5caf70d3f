package execute

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestPackedPointsEqualTheRowsOfAScan(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		g := rowGenerator{rand.New(rand.NewPCG(1, 0))}
		encodeScope := func(temporality byte) []byte {
			return wire.AppendBytes(nil, 2, wire.AppendBytes(nil, int(record.MetricSum), []byte{2 << 3, temporality}))
		}
		for _, deltaRarity := range []int{1 << 30, 300} {
			c.offsets[0]++
			rows := make([]record.Row, 3000)
			for index := range rows {
				rows[index] = record.Row{
					Signal: record.Metrics, Position: record.Position{Offset: c.offsets[0], Ordinal: uint32(index)}, Time: uint64(testEpoch.UnixNano()) + g.Uint64N(1000),
					Resource: wire.AppendBytes(nil, 1, encodeAttribute("a", pick(g, "x", "y"))), Scope: encodeScope(2), Name: []byte(pick(g, "x", "y")), Kind: record.MetricSum,
					Attributes: pick(g, nil, encodeAttribute("a", "x"), slices.Concat(encodeAttribute("b", g.IntN(3)), encodeAttribute("a", "y"))), Rest: []byte{8 << 3, byte(g.IntN(100))},
				}
				if g.IntN(deltaRarity) == 0 {
					rows[index].Scope = encodeScope(1)
				} else if g.IntN(10) == 0 {
					rows[index].Attributes = encodeAttribute(workload.RiderKey, fmt.Sprint("r-100000", g.IntN(3)))
				}
			}
			c.getView().Matcher().FillSubjects(&record.Batch{Rows: rows})
			for _, row := range rows {
				c.rows = append(c.rows, storedRow{Row: row})
			}
			c.storeRows(0, rows, 2)
		}
		listPoints := func(request query.ScanRequest) (points []string, packCount int) {
			_, err := c.engine.Scan(c.t.Context(), c.getView(), request, func(rows []record.Row) error {
				for _, row := range rows {
					if row.Position == fanout.RepeatablePosition && row.IsDelta() {
						c.t.Error("a point with delta temporality is packed")
					} else if row.Position == fanout.RepeatablePosition {
						packCount++
					}
					require.NoError(c.t, query.ForEachPoint(&row, func() error {
						points = append(points, fmt.Sprintf("%x %x %s %d %x %d %x", row.Resource, row.Scope, row.Name, row.Kind, row.Attributes, row.Time, row.Rest))
						return nil
					}))
				}
				return nil
			})
			require.NoError(c.t, err)
			slices.Sort(points)
			return points, packCount
		}
		for _, rider := range []string{"r-1000001", "r-1000002"} {
			for _, key := range []expression.Key{{}, {Name: "name"}, {Name: "a", Scope: expression.ScopeAttributes}, {Name: "a", Scope: expression.ScopeResource}} {
				request := query.ScanRequest{Columns: segment.ColumnResource | segment.ColumnScope | segment.ColumnName | segment.ColumnKind | segment.ColumnAttributes | segment.ColumnRest}
				if request.Query = (query.Query{Signal: record.Metrics, StartTime: uint64(testEpoch.UnixNano()) + 100}); key.Name != "" {
					request.Filters = []expression.Filter{{Key: key, Operator: expression.Equal, Value: "x", CompareText: true}}
				}
				expected, _ := listPoints(request)
				request.PacksPoints = true
				actual, packCount := listPoints(request)
				if c.requireLines(fmt.Sprint("the points with ", key), actual, expected); packCount == 0 {
					c.t.Errorf("no point with %v is packed", key)
				}
			}
			c.erase(rider, slices.Collect(maps.Keys(c.nodes))...)
		}
	})
}
