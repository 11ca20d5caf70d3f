package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

const (
	// The slowest span has slowTraceID, stackTrace and one log record.
	slowTraceID = "ab770000000000000000000000000000"
	stackTrace  = "CardError: declined\n\tat charge(Pay.java:42)\n\tat main(App.java:7)"
)

// sendIncident sends 200 spans of dispatch and 120 of payments, which take 10 ms to 1.2 s
// and fail from the 101st on, a gauge that rises from 5 to 500, and a histogram.
func sendIncident(t *testing.T, node *harness.Node) {
	start := time.Now().Add(-11 * time.Minute).Truncate(time.Minute)
	getTime := func(seconds int) pcommon.Timestamp {
		return pcommon.NewTimestampFromTime(start.Add(time.Duration(seconds) * time.Second))
	}
	traces, logs, metrics := ptrace.NewTraces(), plog.NewLogs(), pmetric.NewMetrics()
	for service, spanCount := range map[string]int{"dispatch": 200, "payments": 120} {
		group := traces.ResourceSpans().AppendEmpty()
		group.Resource().Attributes().PutStr("service.name", service)
		spans := group.ScopeSpans().AppendEmpty().Spans()
		for index := range spanCount {
			span := spans.AppendEmpty()
			span.SetName(fmt.Sprint(service, "-", index))
			span.SetSpanID(pcommon.SpanID{1})
			span.SetStartTimestamp(getTime(index * 600 / spanCount))
			span.SetEndTimestamp(span.StartTimestamp() + 1e6)
			if span.SetTraceID(pcommon.TraceID{1, byte(index)}); service != "payments" {
				continue
			}
			span.SetTraceID(pcommon.TraceID{0xab, byte(index)})
			span.SetEndTimestamp(span.StartTimestamp() + pcommon.Timestamp(index+1)*10e6)
			if span.Attributes().PutStr("user.id", subjectPrefix+"1"); index >= 100 {
				span.Status().SetCode(ptrace.StatusCodeError)
				span.Events().AppendEmpty().Attributes().PutStr("exception.stacktrace", stackTrace)
			}
		}
	}
	logRecords := logs.ResourceLogs().AppendEmpty().ScopeLogs().AppendEmpty().LogRecords()
	for index, body := range []string{"another trace", `{"message": "card declined", "stack": "Error\n at retry"}`} {
		logRecord := logRecords.AppendEmpty()
		logRecord.SetTimestamp(getTime(595))
		logRecord.SetTraceID(pcommon.TraceID{0xab, byte(118 + index)})
		logRecord.Body().SetStr(body)
	}
	metricList := metrics.ResourceMetrics().AppendEmpty().ScopeMetrics().AppendEmpty().Metrics()
	gauge, histogram := metricList.AppendEmpty(), metricList.AppendEmpty()
	gauge.SetName("queue.depth")
	histogram.SetName("charge.duration")
	gaugePoints, histogramPoints := gauge.SetEmptyGauge().DataPoints(), histogram.SetEmptyHistogram().DataPoints()
	histogram.Histogram().SetAggregationTemporality(pmetric.AggregationTemporalityDelta)
	for index := range 100 {
		point, histogramPoint := gaugePoints.AppendEmpty(), histogramPoints.AppendEmpty()
		point.SetTimestamp(getTime(6 * index))
		point.SetIntValue(int64(5 * (index + 1)))
		histogramPoint.SetTimestamp(getTime(6 * index))
		histogramPoint.SetCount(4)
		histogramPoint.SetSum(30)
	}
	send := func(signal client.Signal) func([]byte, error) {
		return func(body []byte, err error) {
			require.NoError(t, err)
			sendBatch(t, node, client.Batch{Signal: signal, Body: body})
		}
	}
	send(client.SignalTraces)((&ptrace.ProtoMarshaler{}).MarshalTraces(traces))
	send(client.SignalLogs)((&plog.ProtoMarshaler{}).MarshalLogs(logs))
	send(client.SignalMetrics)((&pmetric.ProtoMarshaler{}).MarshalMetrics(metrics))
	// The cluster has one partition, so the last batch is the last to become queryable.
	waitForCount(t, node, client.SignalMetrics, "name", "queue.depth", 100)
}

func TestConsoleFollowsAnIncident(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	browser := harness.StartBrowser(t)
	cluster := harness.StartCluster(t, harness.Options{PartitionCount: 1})
	node := cluster.Nodes[0]
	sendIncident(t, node)
	browser.SetViewport(1280, 1000)
	browser.Open(node.HTTPURL + "/console/#/search")
	findSlowestSpan(t, browser)
	restoreSearch(t, browser)
	drawMetrics(t, browser)
	showLargeCluster(t, browser, node)
	queryIncidentByCommand(t, node)
	followLinkThroughSignIn(t, browser, cluster.Nodes[2])
	for _, address := range browser.ListURLs() {
		if strings.Contains(address, subjectPrefix) {
			t.Errorf("the URL %s names a subject", address)
		}
	}
	if messages := browser.ListScriptErrors(); len(messages) > 0 {
		t.Errorf("the browser reports %q", messages)
	}
}

// checkWidths checks that the page fits a phone and that its fields are usable there, and saves a screenshot of each width.
func checkWidths(t *testing.T, browser *harness.Browser, name string) {
	t.Helper()
	browser.SaveScreenshot(name)
	browser.SetViewport(390, 1500)
	browser.SaveScreenshot(name + "-narrow")
	const isUsable = `document.documentElement.scrollWidth <= 390 && [...document.querySelectorAll(".stacking .table")].every((table) => table.scrollWidth <= table.clientWidth) &&
		[...document.querySelectorAll("input[type=text]")].every((input) => input.offsetWidth >= 120)`
	if browser.Evaluate(isUsable) != "true" {
		t.Errorf("at 390 px, the page %s overflows or has a field below 120 px", name)
	}
	browser.SetViewport(1280, 1000)
}

func findSlowestSpan(t *testing.T, browser *harness.Browser) {
	browser.WaitForText("320 spans", "Each bar is 10 s", "payments\t120\t20\t16.7%\ndispatch\t200\t0")
	browser.Click("Latency percentiles")
	browser.Click("Slowest first")
	browser.Click("Add filter")
	browser.WaitForScript(`!!document.querySelector("#keys [value='user.id']") && !!document.querySelector("#keys [value=status_message]")`)
	browser.TypeKeys("service.name", harness.KeyTab, harness.KeyTab)
	browser.WaitForScript(`[...document.querySelectorAll("#values option")].map((option) => option.value).join() === "dispatch,payments"`)
	browser.Click("Remove")
	browser.Click("Group by")
	browser.TypeKeys(harness.KeyEnter)
	browser.WaitForText("Each bar is 10 s", "16.7%\t600 ms\t1.14 s\t1.2 s\t1.2 s", "payments-119")
	browser.Click("payments")
	browser.WaitForText("120 spans")
	browser.Click("payments-119")
	browser.WaitForText("events.0.attributes.exception.stacktrace", stackTrace)
	checkWidths(t, browser, "search")

	browser.Click("Open the trace")
	browser.Click("payments-119")
	browser.WaitForText("Service and name", stackTrace)
	checkWidths(t, browser, "trace")
	browser.Click("Logs of this trace")
	browser.WaitForText("1 log record\n")
	browser.Click("card declined")
	browser.WaitForText("body.stack\nError\n at retry")
	checkWidths(t, browser, "logs")
	browser.GoBack()
	browser.WaitForText("Service and name")
	browser.GoBack()
	browser.WaitForText("120 spans", stackTrace)
}

func restoreSearch(t *testing.T, browser *harness.Browser) {
	browser.Click("Add filter")
	browser.TypeKeys("user.id", harness.KeyTab, harness.KeyTab, subjectPrefix+"1", harness.KeyEnter)
	browser.WaitForText("120 spans", "Each bar is 10 s")
	browser.Evaluate(`document.querySelector(".bars button").click()`)
	browser.WaitForText("2 spans\n", "Each bar is 1 s")
	browser.GoBack()
	browser.Click("Show more")
	browser.Click("payments-25")
	browser.Click("Open the trace")
	browser.WaitForText("Service and name")
	browser.GoBack()
	browser.WaitForScript(`document.querySelectorAll(".record").length === 100 && scrollY > 1000 && document.querySelector("[open] .record-details") !== null`)
	if filter := browser.Evaluate(`document.querySelectorAll(".filter [list=values]")[1].value`); filter != subjectPrefix+"1" {
		t.Errorf("the restored filter is %q, expected the subject", filter)
	}
	if stored := browser.Evaluate(`JSON.stringify([history.state, sessionStorage, localStorage])`); !regexp.MustCompile(`^\[\{"searchID":[-.e\d]+\},\{\},\{\}\]$`).MatchString(stored) {
		t.Errorf("the browser stores %s, expected only the ID of the search", stored)
	}
}

func drawMetrics(t *testing.T, browser *harness.Browser) {
	browser.Reload()
	browser.Click("Metrics")
	browser.Click("Group by")
	browser.TypeKeys(harness.KeyEnter)
	browser.WaitForText("200 data points", "Select the name of a metric")
	browser.WaitForScript(`document.querySelector("main td button") !== null`)
	browser.Click("queue.depth")
	browser.WaitForText("100 data points", "500\n0")
	browser.WaitForScript(`/^[^|]*mean 7.5, from 5 to 10\|.*mean 500$/.test([...document.querySelectorAll(".bars button")].map((bar) => bar.title).join("|"))`)
	checkWidths(t, browser, "metric")
	browser.GoBack()
	browser.Click("charge.duration")
	browser.WaitForText("the mean of the observations", "7.5\n0")
}

// newLargeCluster returns the status of 800 nodes, of which one is down. Its sizes grow with refreshCount.
func newLargeCluster(refreshCount int64) client.Cluster {
	shards := client.ShardCounts{ShardCount: 192, UnderReplicatedCount: 7, SizeBytes: 1 << 39}
	large := client.Cluster{ControllerLeader: "n0", Layout: client.Layout{WindowCount: 1, ShardCounts: shards, Windows: []client.Window{{ShardCounts: shards}}}}
	large.Health.Data = client.Condition{State: client.DataDegraded, Description: fmt.Sprint("Refresh ", refreshCount)}
	large.Health.Writes.State = client.WritesAccepted
	for index := range 800 {
		name := fmt.Sprint("n", index)
		large.Nodes = append(large.Nodes, client.Node{ID: fmt.Sprintf("%016x", index), Name: name, Roles: []string{"storage"}, State: client.NodeUp, StoredBytes: refreshCount << 30})
		replicas := []client.Replica{{Node: name, NodeID: large.Nodes[index].ID, State: "active"}}
		large.Partitions = append(large.Partitions, client.Partition{ID: uint32(index), Leader: name, Log: replicas, Storage: replicas})
	}
	large.Nodes[777].State = client.NodeDown
	return large
}

func showLargeCluster(t *testing.T, browser *harness.Browser, node *harness.Node) {
	browser.Click("Cluster")
	browser.WaitForText("Data is safe", "Writes are accepted")
	checkWidths(t, browser, "cluster")

	target, err := url.Parse(node.HTTPURL)
	require.NoError(t, err)
	var refreshCount atomic.Int64
	mux := http.NewServeMux()
	mux.Handle("/", httputil.NewSingleHostReverseProxy(target))
	mux.HandleFunc("/api/v1/cluster", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(newLargeCluster(refreshCount.Add(1))) // The page reports a failed write.
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	browser.Open(server.URL + "/console/#/cluster")
	browser.WaitForText("799 of 800", "n777 ", "The 50 least healthy of 800", "7 under-replicated")
	checkWidths(t, browser, "cluster-large")
	browser.SetViewport(390, 800)
	browser.Evaluate(`(window.table = document.querySelector(".table"), table.focus(), table.scrollLeft = 90, scrollTo(0, 1200))`)
	browser.WaitForText(fmt.Sprint("Refresh ", refreshCount.Load()+1))
	if state := browser.Evaluate(`[document.activeElement === table, table.scrollLeft, scrollY]`); state != "true,90,1200" {
		t.Errorf("after a refresh, the focus and the scroll positions are %s, expected true,90,1200", state)
	}
	browser.SetViewport(1280, 1000)
	browser.Click("Filter by node")
	browser.TypeKeys("n654")
	browser.WaitForText("n654 ")
	expectTextAbsent(t, browser, "n777")
}

func queryIncidentByCommand(t *testing.T, node *harness.Node) {
	for arguments, expected := range map[string]string{
		"--group-by service.name --measure duration_ms": `payments +120 +605 +10 +600 +1072 +1136 +1200 +1200\n`,
		"--order slowest --limit 1":                     `payments-119 +1200.0ms`,
		"--keys":                                        `user.id +record\nservice.name +resource`,
		"--trace " + strings.ToUpper(slowTraceID):       regexp.QuoteMeta(stackTrace),
	} {
		if output, _ := runCommand(t, strings.Fields("query --url "+node.HTTPURL+" "+arguments)...); !regexp.MustCompile(expected).Match(output) {
			t.Errorf("tombline query %s printed\n%s\nexpected %s", arguments, output, expected)
		}
	}
}

func followLinkThroughSignIn(t *testing.T, browser *harness.Browser, node *harness.Node) {
	node.Stop()
	securedURL, credentialsDirectory := node.StartSecured()
	token, err := exec.Command(harness.GetBinary(t, "tombline"), "token", "create", "--name", "on-call", "--scopes", "query",
		"--secret-file", filepath.Join(credentialsDirectory, "cluster.secret")).Output()
	require.NoError(t, err)
	anonymous := newTokenClient(t, securedURL, credentialsDirectory, "")
	harness.WaitUntil(t, "the node is ready", func() error { return anonymous.DoJSON(t.Context(), http.MethodGet, "/readyz", nil, nil) })
	browser.Open(securedURL + "/console/#/traces/" + strings.ToUpper(slowTraceID))
	browser.WaitForText("needs an access token")
	checkWidths(t, browser, "sign-in")
	browser.TypeKeys(strings.TrimSpace(string(token)), harness.KeyEnter)
	browser.WaitForText("Service and name", "payments-119")
	browser.Open(securedURL + "/console/#/traces/" + slowTraceID[1:])
	browser.WaitForText("Page not found")
	// The token lacks the scope of the Erasures page.
	browser.Click("Tombline")
	browser.WaitForText("320 spans")
}
