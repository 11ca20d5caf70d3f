package execute

import (
	"testing"

	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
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
