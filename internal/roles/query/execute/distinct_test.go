package execute

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestDistinctKeepsEachLayoutOfBucketsAndQuantiles(t *testing.T) {
	request := pmetric.NewMetrics()
	metrics := request.ResourceMetrics().AppendEmpty().ScopeMetrics().AppendEmpty().Metrics()
	histogram, summary := metrics.AppendEmpty().SetEmptyHistogram(), metrics.AppendEmpty().SetEmptySummary()
	for index, bound := range []float64{0.5, 0.5, 0.9} {
		point := histogram.DataPoints().AppendEmpty()
		point.SetSum(float64(index))
		point.ExplicitBounds().Append(bound)
		point.BucketCounts().Append(uint64(index), 0)
		quantile := summary.DataPoints().AppendEmpty().QuantileValues().AppendEmpty()
		quantile.SetQuantile(bound)
		quantile.SetValue(float64(index))
	}
	body, err := new(pmetric.ProtoMarshaler).MarshalMetrics(request)
	require.NoError(t, err)
	var batch record.Batch
	_, err = otlp.Parse(&batch, record.Metrics, body)
	require.NoError(t, err)
	if retained := new(rowSet).retainNew(batch.Rows, 0); len(retained) != 4 {
		t.Fatalf("%d data points are retained, expected 2 of each metric", len(retained))
	}
}

func TestTraceClassesPartitionAScan(t *testing.T) {
	runCluster(t, 2, func(c *testCluster) {
		c.addSegments(1, 2)
		var scanned []string
		classByTrace := map[[16]byte]uint64{}
		for index := range uint64(3) {
			request := query.ScanRequest{Query: query.Query{Signal: record.Traces}, TraceClass: query.TraceClass{Index: index, Count: 3}}
			_, err := c.engine.Scan(c.t.Context(), c.getView(), request, func(rows []record.Row) error {
				for _, row := range rows {
					if class, isKnown := classByTrace[row.TraceID]; isKnown && class != index {
						return fmt.Errorf("a trace is in the classes %d and %d", class, index)
					}
					classByTrace[row.TraceID], scanned = index, append(scanned, formatRow(&row))
				}
				return nil
			})
			require.NoError(c.t, err)
		}
		c.requireLines("Scan", slices.Sorted(slices.Values(scanned)), slices.Sorted(slices.Values(formatModel(c.selectRows(record.Traces, nil)))))
	})
}

func TestRepeatedListingReadsFewPagesAndNoErasedName(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.offsets[0]++
		rows := make([]record.Row, 2000)
		for index := range rows {
			rows[index] = record.Row{
				Signal: record.Traces, Position: record.Position{Offset: 1, Ordinal: uint32(index)}, Time: uint64(1 + index), Name: []byte("common"),
				Attributes: encodeAttribute(workload.RiderKey, fmt.Sprint("r-", 1_000_000+index)),
			}
		}
		rows[0].Name, rows[1].Name, rows[2].Name = []byte("private"), []byte("shared"), []byte("shared")
		c.getView().Matcher().FillSubjects(&record.Batch{Rows: rows})
		c.storeRows(0, rows, 2)
		countPages := func() (total float64) {
			for _, node := range c.nodes {
				total += readCounter(c.t, node.server.pageCount)
			}
			return total
		}
		requireNames := func(startTime uint64, expected ...string) (pageCount float64) {
			t.Helper()
			before, names := countPages(), map[string]bool{}
			request := query.ScanRequest{Query: query.Query{Signal: record.Traces, StartTime: startTime}, Columns: segment.ColumnName, Distinct: true}
			_, err := c.engine.Scan(c.t.Context(), c.getView(), request, func(rows []record.Row) error {
				for _, row := range rows {
					names[string(row.Name)] = true
				}
				return nil
			})
			require.NoError(c.t, err)
			c.requireLines(fmt.Sprint(names), slices.Sorted(maps.Keys(names)), expected)
			return countPages() - before
		}
		// Each of the two copies may answer.
		var pageCounts []float64
		for range 5 {
			pageCounts = append(pageCounts, requireNames(0, "common", "private", "shared"))
		}
		if slices.Min(pageCounts) > 8 || pageCounts[0] < 30 {
			t.Errorf("the listings read %v pages, expected at least 30 and later at most 8", pageCounts)
		}
		requireNames(3, "common", "shared")
		requireNames(4, "common")
		for index, expected := range [][]string{{"common", "shared"}, {"common", "shared"}, {"common"}} {
			c.erase(fmt.Sprint("r-", 1_000_000+index), slices.Collect(maps.Keys(c.nodes))...)
			requireNames(0, expected...)
			time.Sleep(time.Minute) // The stores scrub.
			requireNames(0, expected...)
		}
	})
}
