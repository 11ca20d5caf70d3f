package compat

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/torvik/tombline/test/harness"
)

func (f *fixture) testPrometheus(t *testing.T) {
	// Export 20 is at 300 seconds.
	for query, expectedValues := range map[string]string{
		`1+1 + vector(0)`: `["2"]`,
		`1 / sum by (job) (rate(bookings_total{instance="a"}[1s]))`: `["0.05"]`,
		`max(rate(bookings_total[10s])) ^ 2`:                        `["4"]`,
		`missing`:                                                   `[]`,
		`count(trip_distance_meters{service_name="dispatch", user_id="` + retainedRider + `"})`:   `["2"]`,
		`sort(count by (job) (target_info))`:                                                      `["1", "1", "2"]`,
		`count(http_server_duration_seconds_bucket{instance="a"})`:                                `["4"]`,
		`count(gc_pause_milliseconds{quantile="0.99"})`:                                           `["3"]`,
		`histogram_count(fare_amount{instance="b"}) > bool 0`:                                     `["1"]`,
		`increase(bookings_total{instance="a"}[1m])`:                                              `["74"]`,
		`sum(rate(bookings_total[1m] offset 1m)) * 60`:                                            `["174"]`,
		`count_over_time(bookings_total{job="billing/payments"}[1m])`:                             `["4"]`,
		`count(rate({__name__=~"bookings_total|http_server_requests_total"}[1m]))`:                `["9"]`,
		`histogram_count(increase(tip_amount{instance="a"}[15s])) - histogram_count(fare_amount)`: `["0"]`,
	} {
		f.expectJSON(t, buildPath("/prometheus/api/v1/query", "query", query, "time", f.formatTime(300)), expectedValues, "data", "result", "*", "value", 1)
	}
	f.expectJSON(t, "/prometheus/api/v1/metadata?metric=http_server_duration_seconds",
		`{"http_server_duration_seconds": [{"type": "histogram", "help": "About http.server.duration", "unit": "seconds"}]}`, "data")
	f.expectJSON(t, "/prometheus/api/v1/label/job/values?limit=1", `{"status": "success", "data": ["billing/payments"], "warnings": ["results truncated due to limit"]}`)

	_, reply := sendRequest(t, http.MethodPost, f.url+"/prometheus/api/v1/query", url.Values{"query": {"1+1"}, "time": {"4"}}.Encode(),
		http.Header{"Content-Type": {"application/x-www-form-urlencoded"}})
	if expected := `{"resultType": "scalar", "result": [4, "2"]}`; !reflect.DeepEqual(selectJSON(t, reply, "data"), selectJSON(t, expected)) {
		t.Errorf("the health check returns %s, expected the data %s", reply, expected)
	}
}

func runProgram(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...).CombinedOutput()
	if err != nil {
		t.Fatalf("run %v: %v: %s", arguments, err, output)
	}
	return string(output)
}

func (f *fixture) testPromtool(t *testing.T) {
	promtool, server := harness.FindProgram(t, "promtool"), f.url+"/prometheus"
	for expected, arguments := range map[string][]string{
		`{job="dispatch"} => 4 @[` + f.formatTime(300) + `]`: {"instant", "--time", f.formatTime(300), server, "count by (job) (trip_distance_meters)"},
		"222 @[" + f.formatTime(300) + "]":                   {"range", "--start", f.formatTime(0), "--end", f.formatTime(600), "--step", "1m", server, "sum(increase(bookings_total[1m]))"},
		`le="2.5"`:                                           {"series", "--match", "http_server_duration_seconds_bucket", server},
		"billing/payments\ndispatch\n":                       {"labels", server, "job"},
	} {
		if output := runProgram(t, append([]string{promtool, "query"}, arguments...)...); !strings.Contains(output, expected) {
			t.Errorf("promtool query %v prints %s, expected %s in it", arguments, output, expected)
		}
	}
}

// startPrometheus returns the URL of a Prometheus that holds sent: all of it if
// it has an OTLP receiver that can promote every resource attribute, else sent.openMetrics.
func startPrometheus(t *testing.T, sent *sentMetrics) (address string, hasOTLP bool) {
	prometheus, directory := harness.FindProgram(t, "prometheus"), t.TempDir()
	writeFile := func(name, content string) string {
		path := filepath.Join(directory, name)
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	listenAddress, dataDirectory := fmt.Sprintf("127.0.0.1:%d", harness.ReservePorts(t, 1)), filepath.Join(directory, "data")
	arguments := []string{prometheus, "--web.listen-address=" + listenAddress, "--storage.tsdb.path=" + dataDirectory}
	help := runProgram(t, prometheus, "--help")
	if hasOTLP = strings.Contains(help, "web.enable-otlp-receiver"); hasOTLP {
		config := "otlp: {promote_all_resource_attributes: true, keep_identifying_resource_attributes: true}"
		arguments = append(arguments, "--config.file="+writeFile("config.yaml", config), "--web.enable-otlp-receiver", "--enable-feature=otlp-native-delta-ingestion")
	} else {
		runProgram(t, harness.FindProgram(t, "promtool"), "tsdb", "create-blocks-from", "openmetrics", writeFile("samples.txt", sent.openMetrics.String()), dataDirectory)
		arguments = append(arguments, "--config.file="+writeFile("config.yaml", ""))
	}
	harness.StartProgram(t, arguments...)
	address = "http://" + listenAddress
	getBody(t, address+"/-/ready")
	for index := 0; hasOTLP && index < len(sent.requests); index++ {
		httpStatus, reply := sendRequest(t, http.MethodPost, address+"/api/v1/otlp/v1/metrics", string(sent.requests[index]), http.Header{"Content-Type": {"application/x-protobuf"}})
		if httpStatus != http.StatusOK {
			t.Fatalf("Prometheus answers request %d with %d: %s", index, httpStatus, reply)
		}
	}
	return address, hasOTLP
}

func (f *fixture) testAgainstPrometheus(t *testing.T, sent *sentMetrics) {
	reference, hasOTLP := startPrometheus(t, sent)
	queries := []string{
		`trip_distance_meters`, `trip_distance_meters{user_id="` + retainedRider + `", job="billing/payments"}`,
		`trip_distance_meters{instance=~"a|c", host_name!="host-a"}`, `topk(2, avg_over_time(trip_distance_meters[2m] offset 30s))`,
		`trip_distance_meters{service_name="dispatch", missing=""} * on(job, instance) group_left(host_name) target_info`,
		`http_server_requests_total{http_status_code=~"5.."}`, `sum by (job) (rate(http_server_requests_total[1m]))`,
		`increase(http_server_requests_total{instance="b"}[2m])`, `irate(http_server_requests_total[1m])`, `resets(http_server_requests_total[10m])`,
		`max_over_time(sum(rate(http_server_requests_total[1m] offset 500ms))[5m:37s])`, `{__name__=~"http_server_duration_seconds_.+"}`,
		`histogram_quantile(0.5, sum by (le, job) (rate(http_server_duration_seconds_bucket[2m])))`,
		`{__name__=~"gc_pause_milliseconds(_sum|_count)?"}`, `target_info{job!="erased-phone"}`, `absent(missing{job="dispatch"})`,
	}
	listings := []string{"label/le/values?", "label/instance/values?", "labels?match[]=gc_pause_milliseconds&", "series?match[]=http_server_duration_seconds_bucket&"}
	if hasOTLP {
		queries = append(queries, `fare_amount`, `histogram_quantile(0.9, rate(fare_amount[2m]))`, `sum(increase(fare_amount[1m]))`,
			`{__name__=~".*queue.*"}`, `_2nd_queue_total_size_bytes_per_second{a_b="dash;dot", host_name="override", key_1st="true"}`,
			`{__name__=~".*queue.*", _private="", "a.b"=""}`, `{gr__e="[1,\"x\"]", job="dispatch"}`, `{user_id="`+erasedRider+`"}`, `target_info`, `erased_battery_ratio`,
			`sum_over_time(bookings_total[1m])`, `sum_over_time(tip_amount[1m])`)
		listings = append(listings, "labels?", "label/host_name/values?", "label/a_b/values?", "label/user_id/values?match[]=target_info&", "label/__name__/values?", "label/job/values?", `series?match[]={job=~".%2B"}&`)
	}
	var paths []string
	for _, query := range queries {
		// No sample is on the start of a range, which Prometheus 2 includes and Prometheus 3 excludes.
		// The steps of a subquery are whole seconds whatever the query time, so it has an offset.
		paths = append(paths, buildPath("query", "query", query, "time", f.formatTime(272)+".5"),
			buildPath("query_range", "query", query, "start", f.formatTime(127)+".25", "end", f.formatTime(580), "step", "20"))
	}
	for _, listing := range listings {
		paths = append(paths, listing+"start="+f.formatTime(0)+"&end="+f.formatTime(600))
	}
	for _, path := range paths {
		actual, expected := getSortedData(t, f.url+"/prometheus/api/v1/"+path), getSortedData(t, reference+"/api/v1/"+path)
		if len(expected) == 0 || !isNearlyEqual(actual, expected) {
			t.Errorf("GET %s:\n%.1500s\nPrometheus answers:\n%.1500s", path, fmt.Sprint(actual), fmt.Sprint(expected))
		}
	}
	t.Logf("compared %d answers; OTLP receiver: %t", len(paths), hasOTLP)
}

// getSortedData returns the items of a listing or the series of a result.
func getSortedData(t *testing.T, address string) []any {
	data := selectJSON(t, getBody(t, address), "data")
	if members, isResult := data.(object); isResult {
		data = members["result"]
	}
	items, _ := data.([]any)
	formatKey := func(item any) string {
		if members, _ := item.(object); members["metric"] != nil {
			return fmt.Sprint(members["metric"])
		}
		return fmt.Sprint(item)
	}
	slices.SortFunc(items, func(first, second any) int { return cmp.Compare(formatKey(first), formatKey(second)) })
	return items
}

// isNearlyEqual compares JSON values. Numbers in strings may differ by rounding, which depends on the order of a sum.
func isNearlyEqual(first, second any) bool {
	switch first := first.(type) {
	case []any:
		elements, isArray := second.([]any)
		return isArray && slices.EqualFunc(first, elements, isNearlyEqual)
	case object:
		members, _ := second.(object)
		for name, value := range first {
			if !isNearlyEqual(value, members[name]) {
				return false
			}
		}
		return len(first) == len(members)
	case string:
		firstNumber, firstErr := strconv.ParseFloat(first, 64)
		secondNumber, secondErr := strconv.ParseFloat(fmt.Sprint(second), 64)
		if firstErr == nil && secondErr == nil && math.Abs(firstNumber-secondNumber) <= 1e-12*math.Abs(secondNumber) && !math.IsInf(secondNumber, 0) {
			return true
		}
	}
	return first == second
}
