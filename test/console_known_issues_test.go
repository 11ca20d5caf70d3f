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

// chartIssue is an open bug of the chart of one series, whose bars are one minute each.
type chartIssue struct {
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
	// expected and knownWrong are the labels of the bars other than "0". Any third result fails the test.
	expected, knownWrong string
}

var chartIssues = []chartIssue{
	{"ResetWithinABar", pmetric.MetricTypeSum, []float64{200, 210, 240, 5, 30}, 5 * time.Second, -1, false, "70", "235"},
	{"StartAtTheFirstPoint", pmetric.MetricTypeSum, []float64{900, 904, 910}, time.Minute, 0, false, "4|6", "900|4|6"},
	{"GapOfACounter", pmetric.MetricTypeSum, []float64{200, 210, noRecordedValue, 240}, time.Minute, 2 * time.Hour, false, "10|30", "10|240"},
	{"GapOfAGauge", pmetric.MetricTypeGauge, []float64{7, noRecordedValue, 9}, time.Minute, -1, false, "mean 7|mean 9", "mean 7|mean 0|mean 9"},
	{"NegativeObservations", pmetric.MetricTypeHistogram, []float64{800, 840, 820}, time.Minute, 2 * time.Hour, false, "mean 4|mean -2", "mean 4|mean 82"},
	{"ZoomIntoACounter", pmetric.MetricTypeSum, []float64{200, 210, 240}, time.Minute, 2 * time.Hour, true, "30", ""},
	{"ZoomIntoAHistogram", pmetric.MetricTypeHistogram, []float64{800, 840, 900}, time.Minute, 2 * time.Hour, true, "mean 6", ""},
}

// fillMetric gives metric the data points of c from firstTime on.
func (c chartIssue) fillMetric(metric pmetric.Metric, firstTime time.Time) {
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
			histogram.SetCount(uint64(100 + 10*index))
			histogram.SetSum(value)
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

// readBars draws the chart of c, and returns its bars in the form of c.expected.
func (c chartIssue) readBars(browser *harness.Browser, node *harness.Node) string {
	browser.Open(node.HTTPURL + "/console/#/search")
	browser.Reload()
	browser.Click("Metrics")
	browser.Click("Last hour")
	browser.Evaluate(`document.querySelector("#search").click()`)
	browser.WaitForText("Select the name of a metric")
	browser.Click(c.name)
	browser.WaitForText(" and shows ")
	if c.isZoomed {
		const caption = `document.querySelector("figcaption")?.textContent`
		previous := browser.Evaluate(caption)
		browser.Evaluate(`[...document.querySelectorAll(".bars button")].at(-1).click()`)
		browser.WaitForScript(fmt.Sprintf("![undefined, %q].includes(%s)", previous, caption))
	}
	return browser.Evaluate(`[...document.querySelectorAll(".bars button")].map((bar) => bar.title.split("UTC: ")[1]).filter((label) => label !== "0").join("|")`)
}

func TestConsoleChartsOfIrregularSeries(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	browser := harness.StartBrowser(t)
	node := harness.StartCluster(t, harness.Options{PartitionCount: 1, Config: "cut_interval: 300ms\n"}).Nodes[0]
	metrics, firstTime := pmetric.NewMetrics(), time.Now().Add(-20*time.Minute).Truncate(time.Minute).Add(10*time.Second)
	group := metrics.ResourceMetrics().AppendEmpty()
	group.Resource().Attributes().PutStr("service.name", "charts")
	for _, issue := range chartIssues {
		issue.fillMetric(group.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty(), firstTime)
	}
	body, err := (&pmetric.ProtoMarshaler{}).MarshalMetrics(metrics)
	require.NoError(t, err)
	sendBatch(t, node, client.Batch{ID: "charts", Signal: client.SignalMetrics, Body: body})
	waitForCount(t, node, client.SignalMetrics, "service.name", "charts", metrics.DataPointCount())

	for _, issue := range chartIssues {
		actual := issue.readBars(browser, node)
		t.Run(issue.name, func(t *testing.T) {
			var violation error
			if actual != issue.expected {
				if violation = fmt.Errorf("the bars are %q, expected %q", actual, issue.expected); actual != issue.knownWrong {
					t.Fatalf("%v, or %q while the bug is open", violation, issue.knownWrong)
				}
			}
			require.ExpectFailure(t, "the console draws wrong bars for an irregular series", violation)
		})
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

func TestConsoleDropsAServiceThatIsTypedWithATrailingSpace(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	browser := harness.StartBrowser(t)
	node := harness.StartCluster(t, harness.Options{PartitionCount: 1}).Nodes[0]
	browser.Open(node.HTTPURL + "/console/#/ingest")
	browser.WaitForText("no service is dropped")
	browser.Click("Service name, exactly")
	browser.TypeKeys("verbose ", harness.KeyEnter)
	browser.Click("Drop its records")
	browser.WaitForScript(`document.body.innerText.includes("Service dropped") || [...document.querySelectorAll("main [role=alert]")].at(-1).innerText !== ""`)
	isListed := strings.Contains(browser.GetText(), "Service dropped")

	dropServiceAndSendUntil(t, node, "marker", func() error { return nil })
	var violation error
	if ack := sendBatch(t, node, newServiceBatch(t, "after-the-drop", "verbose", "body=line")); isListed && ack.RejectedCount != 1 {
		violation = fmt.Errorf("the drop is listed and %d records are rejected, expected 1 or an error in the form", ack.RejectedCount)
	}
	require.ExpectFailure(t, "the console lists a drop without effect for a name with a trailing space", violation)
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
	var violation error
	if strings.HasSuffix(values[1], "B a second") && values[1] != "0 B a second" {
		violation = fmt.Errorf("0 stored records have %s, expected no bytes", values[1])
	}
	require.ExpectFailure(t, "the stored bytes of the console include dropped ones", violation)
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
	var violation error
	if strings.Contains(row, "is starting") {
		violation = fmt.Errorf("the row of the killed node is %q, expected that it is down or has not reported", row)
	}
	// On a starved host, the first status can be later than those 10 s.
	require.ExpectIntermittentFailure(t, "the console calls a killed leader of the controllers starting", violation)
}
