package test

import (
	"fmt"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// newChartMetrics returns series that have two data points in each of the three minutes from start.
func newChartMetrics(start time.Time) pmetric.Metrics {
	getTime := func(pointIndex int) pcommon.Timestamp {
		return pcommon.NewTimestampFromTime(start.Add(time.Duration(10+30*pointIndex) * time.Second))
	}
	metrics, earlyStart := pmetric.NewMetrics(), getTime(-1000)
	addMetric := func(host, name, unit string) pmetric.Metric {
		group := metrics.ResourceMetrics().AppendEmpty()
		group.Resource().Attributes().PutStr("service.name", "charts")
		group.Resource().Attributes().PutStr("host.name", host)
		metric := group.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
		metric.SetName(name)
		metric.SetUnit(unit)
		return metric
	}
	addCounter := func(host, city, name string, temporality pmetric.AggregationTemporality, startTime pcommon.Timestamp, firstIndex int, values ...int64) {
		sum := addMetric(host, name, "{ride}").SetEmptySum()
		sum.SetAggregationTemporality(temporality)
		sum.SetIsMonotonic(true)
		for index, value := range values {
			point := sum.DataPoints().AppendEmpty()
			point.Attributes().PutStr("city", city)
			point.SetStartTimestamp(startTime)
			point.SetTimestamp(getTime(firstIndex + index))
			point.SetIntValue(value)
		}
	}
	const delta, cumulative = pmetric.AggregationTemporalityDelta, pmetric.AggregationTemporalityCumulative
	addCounter("a", "oslo", "delta.counter", delta, 0, 0, 5, 25, 12_000, 345, 1_234_560, 7)
	addCounter("a", "oslo", "cumulative.counter", cumulative, earlyStart, 0, 1000, 1010, 1020, 1030)
	addCounter("a", "oslo", "cumulative.counter", cumulative, getTime(3), 4, 10, 20)
	addCounter("a", "bergen", "cumulative.counter", cumulative, earlyStart, 0, 50, 51, 52, 53, 54, 55)
	addCounter("b", "oslo", "cumulative.counter", cumulative, earlyStart, 0, 500, 600, 700, 800, 900, 1000)
	addCounter("a", "oslo", "restarted.counter", cumulative, 0, 0, 100, 110, 120, 5, 15, 25)
	addCounter("a", "oslo", "mixed.counter", delta, 0, 0, 1, 1, 2)
	addCounter("b", "oslo", "mixed.counter", cumulative, earlyStart, 0, 100, 107)
	gauge := addMetric("a", "large.gauge", "By").SetEmptyGauge().DataPoints().AppendEmpty()
	gauge.SetTimestamp(getTime(0))
	gauge.SetDoubleValue(12_345.25)
	for name, temporality := range map[string]pmetric.AggregationTemporality{"delta.histogram": delta, "cumulative.histogram": cumulative} {
		histogram := addMetric("a", name, "ms").SetEmptyHistogram()
		histogram.SetAggregationTemporality(temporality)
		count, sum := uint64(1000), 10_000.0
		for index, observation := range []float64{10, 10, 1000, 1000, 10, 10} {
			if temporality == delta {
				count, sum = 0, 0
			}
			count, sum = count+5, sum+5*observation
			point := histogram.DataPoints().AppendEmpty()
			point.SetStartTimestamp(earlyStart)
			point.SetTimestamp(getTime(index))
			point.SetCount(count)
			point.SetSum(sum)
		}
	}
	return metrics
}

func TestConsoleChartsFollowTheTypeOfAMetric(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	browser := harness.StartBrowser(t)
	node := harness.StartCluster(t, harness.Options{PartitionCount: 1, Config: "cut_interval: 300ms\n"}).Nodes[0]
	metrics := newChartMetrics(time.Now().Add(-20 * time.Minute).Truncate(time.Minute))
	body, err := (&pmetric.ProtoMarshaler{}).MarshalMetrics(metrics)
	require.NoError(t, err)
	sendBatch(t, node, client.Batch{ID: "charts", Signal: client.SignalMetrics, Body: body})
	waitForCount(t, node, client.SignalMetrics, "service.name", "charts", metrics.DataPointCount())

	browser.Open(node.HTTPURL + "/console/#/search")
	browser.Click("Metrics")
	browser.Click("Last hour")
	browser.Evaluate(`document.querySelector("#search").click()`)
	for name, expectedBars := range map[string]string{
		"delta.counter":        "30 ride|12,345 ride|1,234,567 ride",
		"cumulative.counter":   "111 ride|222 ride|222 ride",
		"restarted.counter":    "10 ride|15 ride|20 ride",
		"mixed.counter":        "2 ride|2 ride|7 ride",
		"large.gauge":          "mean 12,345.25 bytes",
		"delta.histogram":      "mean 10 ms|mean 1,000 ms|mean 10 ms",
		"cumulative.histogram": "mean 10 ms|mean 1,000 ms|mean 10 ms",
	} {
		browser.WaitForText("Select the name of a metric")
		// Until the table of groups has arrived, the first element with name is a record.
		browser.WaitForScript(`document.querySelector("main td button") !== null`)
		browser.Click(name)
		browser.WaitForText(" and shows ")
		if actual := browser.Evaluate(`[...document.querySelectorAll(".bars button")].map((bar) => bar.title.split("UTC: ")[1]).join("|")`); actual != expectedBars {
			t.Errorf("the bars of %s are %q, expected %q", name, actual, expectedBars)
		}
		browser.SaveScreenshot(fmt.Sprint("chart-", name))
		browser.GoBack()
	}
	if messages := browser.ListScriptErrors(); len(messages) > 0 {
		t.Errorf("the browser reports %q", messages)
	}
}
