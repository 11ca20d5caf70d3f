package test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// noRecordedValue stands for a data point with the flag NO_RECORDED_VALUE and the value 0.
const noRecordedValue = -1

// chartCase is the chart of one series, whose bars are one minute each.
type chartCase struct {
	// name is also that of the metric.
	name       string
	metricType pmetric.MetricType
	// values are the sums of a histogram, whose count grows by 10 with each data point.
	values   []float64
	interval time.Duration
	// age is the time from the start of the series to its first data point. If it is negative, there is no start time.
	age time.Duration
	// isZoomed selects the last bar first.
	isZoomed bool
	// expected has the labels of the bars other than "0".
	expected string
}

var chartCases = []chartCase{
	{"ResetWithinABar", pmetric.MetricTypeSum, []float64{1000, 1010, 1030, 1060, 5, 25, 55}, 5 * time.Second, -1, false, "115"},
	{"StartAtTheFirstPoint", pmetric.MetricTypeSum, []float64{900, 904, 910}, time.Minute, 0, false, "4|6"},
	{"StartAtTheFirstPointOfABar", pmetric.MetricTypeSum, []float64{900, 904, 910, 917}, 20 * time.Second, 0, false, "10|7"},
	{"StartBeforeTheFirstPoint", pmetric.MetricTypeSum, []float64{900, 904}, time.Minute, time.Second, false, "900|4"},
	{"GapOfACounter", pmetric.MetricTypeSum, []float64{200, 210, noRecordedValue, 240}, time.Minute, 2 * time.Hour, false, "10|30"},
	{"GapOfAGauge", pmetric.MetricTypeGauge, []float64{7, noRecordedValue, 9}, time.Minute, -1, false, "mean 7|mean 9"},
	{"GapOfAHistogram", pmetric.MetricTypeHistogram, []float64{800, 840, noRecordedValue, 900}, time.Minute, 2 * time.Hour, false, "mean 4|mean 3"},
	{"NegativeObservations", pmetric.MetricTypeHistogram, []float64{800, 840, 820}, time.Minute, 2 * time.Hour, false, "mean 4|mean -2"},
	{"FallingSumWithinABar", pmetric.MetricTypeHistogram, []float64{800, 900, 740}, 5 * time.Second, 2 * time.Hour, false, "mean -3"},
	{"ZoomIntoACounter", pmetric.MetricTypeSum, []float64{200, 210, 240}, time.Minute, 2 * time.Hour, true, "30"},
	{"ZoomIntoAHistogram", pmetric.MetricTypeHistogram, []float64{800, 840, 900}, time.Minute, 2 * time.Hour, true, "mean 6"},
	{"ZoomAfterALongGap", pmetric.MetricTypeSum, []float64{200, 240}, 15 * time.Minute, -1, true, "40"},
	{"ZoomIntoAFirstPoint", pmetric.MetricTypeSum, []float64{25}, time.Minute, 15 * time.Minute, true, "25"},
}

// fillMetric gives metric the data points of c from firstTime on.
func (c chartCase) fillMetric(metric pmetric.Metric, firstTime time.Time) {
	metric.SetName(c.name)
	switch c.metricType {
	case pmetric.MetricTypeSum:
		metric.SetEmptySum().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
		metric.Sum().SetIsMonotonic(true)
	case pmetric.MetricTypeHistogram:
		metric.SetEmptyHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	default:
		metric.SetEmptyGauge()
	}
	var startTime pcommon.Timestamp
	if c.age >= 0 {
		startTime = pcommon.NewTimestampFromTime(firstTime.Add(-c.age))
	}
	for index, value := range c.values {
		timestamp := pcommon.NewTimestampFromTime(firstTime.Add(time.Duration(index) * c.interval))
		var point pmetric.NumberDataPoint
		switch c.metricType {
		case pmetric.MetricTypeHistogram:
			histogram := metric.Histogram().DataPoints().AppendEmpty()
			histogram.SetStartTimestamp(startTime)
			histogram.SetTimestamp(timestamp)
			if histogram.SetSum(max(value, 0)); value == noRecordedValue {
				histogram.SetFlags(pmetric.DefaultDataPointFlags.WithNoRecordedValue(true))
			} else {
				histogram.SetCount(uint64(100 + 10*index))
			}
			continue
		case pmetric.MetricTypeSum:
			point = metric.Sum().DataPoints().AppendEmpty()
		default:
			point = metric.Gauge().DataPoints().AppendEmpty()
		}
		point.SetStartTimestamp(startTime)
		point.SetTimestamp(timestamp)
		point.SetDoubleValue(max(value, 0))
		point.SetFlags(pmetric.DefaultDataPointFlags.WithNoRecordedValue(value == noRecordedValue))
	}
}

func TestConsoleChartsOfIrregularSeries(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	browser := harness.StartBrowser(t)
	node := harness.StartCluster(t, harness.Options{PartitionCount: 1, Config: "cut_interval: 300ms\n"}).Nodes[0]
	metrics, firstTime := pmetric.NewMetrics(), time.Now().Add(-20*time.Minute).Truncate(time.Minute).Add(10*time.Second)
	group := metrics.ResourceMetrics().AppendEmpty()
	group.Resource().Attributes().PutStr("service.name", "charts")
	for _, testCase := range chartCases {
		testCase.fillMetric(group.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty(), firstTime)
	}
	body, err := (&pmetric.ProtoMarshaler{}).MarshalMetrics(metrics)
	require.NoError(t, err)
	sendBatch(t, node, client.Batch{ID: "charts", Signal: client.SignalMetrics, Body: body})
	waitForCount(t, node, client.SignalMetrics, "service.name", "charts", metrics.DataPointCount())

	for _, testCase := range chartCases {
		if browser.OpenMetricChart(node, testCase.name); testCase.isZoomed {
			browser.ZoomIntoBar(-1)
		}
		labels := slices.DeleteFunc(browser.ListBarLabels(), func(label string) bool { return label == "0" })
		if actual := strings.Join(labels, "|"); actual != testCase.expected {
			t.Errorf("the bars of %s are %q, expected %q", testCase.name, actual, testCase.expected)
		}
	}
}

// Between the two start times, the first series has more data points than a count has groups.
func TestConsoleChartsSeriesThatStartInOneBar(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	const pointCount = 104_000
	browser := harness.StartBrowser(t)
	node := harness.StartCluster(t, harness.Options{PartitionCount: 1, Config: "cut_interval: 300ms\n"}).Nodes[0]
	metrics, firstTime := pmetric.NewMetrics(), time.Now().Add(-20*time.Minute).Truncate(time.Minute).Add(time.Second)
	group := metrics.ResourceMetrics().AppendEmpty()
	group.Resource().Attributes().PutStr("service.name", "charts")
	early := chartCase{name: "restarted.counter", metricType: pmetric.MetricTypeSum, interval: 400 * time.Microsecond, age: 1500 * time.Microsecond}
	for index := range pointCount {
		early.values = append(early.values, float64(index+1))
	}
	late := chartCase{name: early.name, metricType: pmetric.MetricTypeSum, values: []float64{900, 907}, interval: time.Second}
	early.fillMetric(group.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty(), firstTime)
	late.fillMetric(group.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty(), firstTime.Add(50*time.Second+123456789))
	body, err := (&pmetric.ProtoMarshaler{}).MarshalMetrics(metrics)
	require.NoError(t, err)
	sendBatch(t, node, client.Batch{ID: "restarted", Signal: client.SignalMetrics, Body: body})
	waitForCount(t, node, client.SignalMetrics, "service.name", "charts", metrics.DataPointCount())
	browser.OpenMetricChart(node, early.name)
	if labels, expected := browser.ListBarLabels(), []string{"104,007"}; !slices.Equal(labels, expected) {
		t.Errorf("the bars are %q, expected %q", labels, expected)
	}
}

func TestConsoleLabelsAChartWithTooManyPointsAsAnEstimate(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	const batchCount, batchPointCount = 4, 26_000
	browser := harness.StartBrowser(t)
	node := harness.StartCluster(t, harness.Options{PartitionCount: 1, Config: "cut_interval: 300ms\n"}).Nodes[0]
	firstTime := time.Now().Add(-20 * time.Minute).Truncate(time.Minute)
	for batch := range batchCount {
		dense := chartCase{name: "dense.counter", metricType: pmetric.MetricTypeSum, interval: time.Millisecond, age: -1}
		for index := range batchPointCount {
			dense.values = append(dense.values, float64(batch*batchPointCount+index))
		}
		metrics := pmetric.NewMetrics()
		group := metrics.ResourceMetrics().AppendEmpty()
		group.Resource().Attributes().PutStr("service.name", "charts")
		dense.fillMetric(group.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty(), firstTime.Add(time.Duration(batch)*time.Minute))
		body, err := (&pmetric.ProtoMarshaler{}).MarshalMetrics(metrics)
		require.NoError(t, err)
		sendBatch(t, node, client.Batch{ID: fmt.Sprint("dense-", batch), Signal: client.SignalMetrics, Body: body})
	}
	waitForCount(t, node, client.SignalMetrics, "service.name", "charts", batchCount*batchPointCount)
	browser.OpenMetricChart(node, "dense.counter")
	browser.WaitForText("These bars are estimates")
	if labels, expected := browser.ListBarLabels(), []string{"25,999", "26,000", "26,000", "26,000"}; !slices.Equal(labels, expected) {
		t.Errorf("the bars are %q, expected %q", labels, expected)
	}
}

// dropServiceAndSendUntil returns once node applies the drop of service, and so all earlier rules. It then calls isDone
// after each further batch of service, until that returns nil.
func dropServiceAndSendUntil(t *testing.T, node *harness.Node, service string, isDone func() error) {
	t.Helper()
	harness.Retry(t, func(ctx context.Context) (*client.IngestRules, error) {
		return node.Client.DropService(ctx, client.ServiceDropRequest{Name: service})
	})
	batchCount := 0
	harness.WaitUntil(t, "the service is dropped", func() error {
		batchCount++
		if sendBatch(t, node, newServiceBatch(t, fmt.Sprint(service, "-", batchCount), service, "body=line")).RejectedCount == 0 {
			return fmt.Errorf("a record of %s is stored", service)
		}
		return isDone()
	})
}

func TestConsoleAndCommandRefuseToDropANameWithATrailingSpace(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	const message = "starts or ends with a space"
	browser := harness.StartBrowser(t)
	node := harness.StartCluster(t, harness.Options{PartitionCount: 1}).Nodes[0]
	browser.Open(node.HTTPURL + "/console/#/ingest")
	browser.WaitForText("no service is dropped")
	browser.Click("Service name, exactly")
	browser.TypeKeys("verbose ", harness.KeyEnter)
	browser.Click("Drop its records")
	browser.WaitForText(message, "no service is dropped")

	for _, name := range []string{"verbose ", " verbose", "verbose\n", "verbose\u00a0", "\ufeffverbose", "verbose\u200b", " "} {
		if _, err := node.Client.DropService(t.Context(), client.ServiceDropRequest{Name: name}); !client.HasStatus(err, http.StatusBadRequest) {
			t.Errorf("DropService(%q) = %v, expected a 400", name, err)
		}
	}
	// expectCommandResult splits its arguments at white space, which this character is not.
	expectCommandResult(t, node, "ingest drop verbose\u200b", "", 2, message)
	expectCommandResult(t, node, "ingest rules", "", 0, "no service is dropped")
	expectCommandResult(t, node, "ingest drop verbose", "", 0, "service drop verbose")
	_, err := node.Client.DropService(t.Context(), client.ServiceDropRequest{Name: "zahlungs dienst ü"})
	require.NoError(t, err)
}

func TestConsoleCountsNoDroppedBytesAsStored(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	browser := harness.StartBrowser(t)
	node := harness.StartCluster(t, harness.Options{PartitionCount: 1}).Nodes[0]
	browser.Open(node.HTTPURL + "/console/#/ingest")
	// The values are the stored records, their bytes and the rejected records.
	var values []string
	dropServiceAndSendUntil(t, node, "verbose", func() error {
		values = strings.Split(browser.Evaluate(`[...document.querySelectorAll(".tiles dd")].map((value) => value.textContent).join("|")`), "|")
		if len(values) < 3 || values[0] != "0" || values[2] == "0" {
			return fmt.Errorf("the tiles show %q, expected only rejected records", values)
		}
		return nil
	})
	if strings.HasSuffix(values[1], "B a second") && values[1] != "0 B a second" {
		t.Errorf("0 stored records have %s, expected no bytes", values[1])
	}
	browser.WaitForText("B a second, stored or not")
}

func TestConsoleCallsNoKilledNodeStarting(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	browser := harness.StartBrowser(t)
	cluster := harness.StartCluster(t, harness.Options{PartitionCount: 1})
	killed := cluster.FindNode(harness.Retry(t, cluster.Nodes[0].Client.GetCluster).ControllerLeader)
	entry := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(node *harness.Node) bool { return node != killed })]
	killed.Kill()
	erasureID := fileErasure(t, entry, "r-1")

	// The cause changes 10 s after the election, so the browser gets a saved status.
	target, err := url.Parse(entry.HTTPURL)
	require.NoError(t, err)
	proxy, path := httputil.NewSingleHostReverseProxy(target), "/api/v1/erasures/"+erasureID
	var status []byte
	harness.WaitUntil(t, "the killed node blocks the erasure", func() error {
		recorder := httptest.NewRecorder()
		proxy.ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, entry.HTTPURL+path, nil))
		if status = recorder.Body.Bytes(); recorder.Code != http.StatusOK || !strings.Contains(string(status), fmt.Sprintf("%q", killed.Name)) {
			return fmt.Errorf("the status is %d: %s", recorder.Code, status)
		}
		return nil
	})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != path {
			proxy.ServeHTTP(writer, request)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_, _ = writer.Write(status) // The wait for the page reports a failed write.
	}))
	defer server.Close()
	browser.Open(server.URL + "/console/#/erasures/" + erasureID)
	browser.WaitForText("Waiting for", killed.Name)
	row := browser.Evaluate(fmt.Sprintf(`[...document.querySelectorAll("tr")].find((row) => row.querySelector("strong")?.textContent === %q).textContent`, killed.Name))
	if !strings.Contains(row, "down") || strings.Contains(row, "is starting") {
		t.Errorf("the row of the killed node is %q, expected that it is or may be down", row)
	}
	if text := browser.GetText(); strings.Contains(text, "Nothing needs to be done") {
		t.Errorf("the page is %q, expected a warning", text)
	}
}
