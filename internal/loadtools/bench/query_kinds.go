package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
)

// queryKind is one row of the table: a query with varying operands.
type queryKind struct {
	name         string
	signal       record.Signal
	minAdvantage float64
	expected     matchTable
	// Each round takes the next queryCount operands, so that none finds its own pages in a cache.
	operands   []string
	queryCount int
	// key is the field that the operand selects. Without one, the query counts by service.
	key string
	// isErrorSearch adds status=error.
	isErrorSearch bool
	// isCountByMinute counts the selected records instead of returning them.
	isCountByMinute bool
	// isLokiSearch selects the operand with the label service_name of the Loki API.
	isLokiSearch bool
	// start and end, unless zero, bound the time range.
	start, end time.Time
}

// listServiceNames returns ten services, the busiest being of rank 0.
func listServiceNames(w *workload.Workload, firstRank, rankStep int) (names []string) {
	for index := range 10 {
		names = append(names, w.ServiceName(firstRank+index*rankStep))
	}
	return names
}

// listQueryKinds returns the queries of the idle measurement.
func listQueryKinds(o *oracle, w *workload.Workload) []queryKind {
	// A lookup returns all of its matches.
	listOperands := func(table matchTable) []string {
		return slices.DeleteFunc(slices.Sorted(maps.Keys(table)), func(operand string) bool { return table[operand].count > searchLimit })
	}
	spans, logs := o.signals[record.Traces], o.signals[record.Logs]
	busy, rare := listServiceNames(w, 0, 1), listServiceNames(w, firstRareRank, 300)
	newLookup := func(name string, signal record.Signal, key string, expected matchTable) queryKind {
		return queryKind{name: name, signal: signal, minAdvantage: 5, expected: expected, operands: listOperands(expected), queryCount: 15, key: key}
	}
	newSearch := func(name string, signal record.Signal, expected matchTable, services []string, isErrorSearch bool) queryKind {
		return queryKind{
			name: name, signal: signal, minAdvantage: 1, expected: expected, operands: services, queryCount: len(services), key: serviceKey, isErrorSearch: isErrorSearch,
		}
	}
	newCount := func(name string, signal record.Signal, expected matchTable, start time.Time) queryKind {
		return queryKind{name: name, signal: signal, minAdvantage: 1, expected: expected, operands: []string{""}, queryCount: 3, start: start}
	}
	return []queryKind{
		newLookup("Trace by ID", record.Traces, "trace_id", spans.traces),
		newLookup("Spans of a rider", record.Traces, workload.RiderKey, spans.riders),
		newLookup("Log records of a trace", record.Logs, "trace_id", logs.traces),
		newLookup("Log records of a rider", record.Logs, workload.RiderKey, logs.riders),
		newSearch("Newest 100 errors of a rare service", record.Traces, spans.failedServices, rare, true),
		newSearch("Newest 100 errors of a busy service", record.Traces, spans.failedServices, busy, true),
		newSearch("Newest 100 spans of a rare service", record.Traces, spans.services, rare, false),
		newSearch("Newest 100 spans of a busy service", record.Traces, spans.services, busy, false),
		newSearch("Newest 100 log records of a rare service", record.Logs, logs.services, rare, false),
		newSearch("Newest 100 log records of a busy service", record.Logs, logs.services, busy, false),
		{name: "Text search in log bodies", signal: record.Logs, expected: logs.texts, operands: slices.Sorted(maps.Keys(logs.texts)), queryCount: 3, key: "body"},
		newCount("Count of all spans by service", record.Traces, spans.services, time.Time{}),
		newCount("Count of all log records by service", record.Logs, logs.services, time.Time{}),
		newCount("Count of spans by service, time range without the late replays", record.Traces, spans.recentServices, o.start),
		newCount("Count of log records by service, time range without the late replays", record.Logs, logs.recentServices, o.start),
	}
}

// queryFunc sends one query and checks its answer. It returns the time until the
// answer was received, which does not include decoding it.
type queryFunc func(ctx context.Context, operand string) (time.Duration, error)

// measureRound returns the median time of the queries of one round, in milliseconds.
func (k *queryKind) measureRound(ctx context.Context, round int, query queryFunc) (float64, error) {
	if len(k.operands) == 0 {
		return 0, fmt.Errorf("%s: the data set has no operand", k.name)
	}
	var times []float64
	for index := range k.queryCount {
		operand := k.operands[(round*k.queryCount+index)%len(k.operands)]
		duration, err := query(ctx, operand)
		if err != nil {
			return 0, fmt.Errorf("%s, operand %q: %w", k.name, operand, err)
		}
		times = append(times, duration.Seconds()*1000)
	}
	return computeMedian(times), nil
}

func (k *queryKind) checkGroups(counts map[string]int, isPeer bool) error {
	expected := map[string]int{}
	for service, m := range k.expected {
		if isPeer && m.peerCount > 0 {
			expected[service] = m.peerCount
		} else if !isPeer && m.count > 0 {
			expected[service] = m.count
		}
	}
	system := "Tombline"
	if isPeer {
		system = getPeerName(k.signal)
	}
	for service, count := range expected {
		if counts[service] != count {
			return fmt.Errorf("%s counts %d records of service %s, expected %d", system, counts[service], service, count)
		}
	}
	if len(counts) != len(expected) {
		return fmt.Errorf("%s counts %d services, expected %d", system, len(counts), len(expected))
	}
	return nil
}

// newTomblineQuery returns the query in the native API of c, unless isLokiSearch is set.
func (k *queryKind) newTomblineQuery(c *cluster) queryFunc {
	if k.isLokiSearch {
		return k.newLokiQuery(c)
	}
	return func(ctx context.Context, operand string) (time.Duration, error) {
		request := client.CountRequest{QueryRequest: client.QueryRequest{Selection: client.Selection{Signal: k.signal.String(), Start: k.start, End: k.end}}}
		path, check := "/api/v1/query", func(body []byte) error { return checkRecords(body, k.expected.getMatches([]byte(operand))) }
		switch k.key {
		case "":
			request.GroupBy, path, check = []string{serviceKey}, "/api/v1/count", k.checkCount
		case "body":
			request.Filters = []client.Filter{{Key: k.key, Op: "contains", Value: operand}}
		default:
			request.Filters = []client.Filter{{Key: k.key, Op: "eq", Value: operand}}
		}
		if k.isCountByMinute {
			request.Step, path = "1m", "/api/v1/count"
			check = func(body []byte) error { return checkBuckets(body, k.expected.getMatches([]byte(operand))) }
		}
		if k.isErrorSearch {
			request.Filters = append(request.Filters, client.Filter{Key: "status", Op: "eq", Value: "error"})
		}
		requestBody, err := json.Marshal(request)
		if err != nil {
			return 0, err
		}
		start := time.Now()
		body, err := postBody(ctx, c.nodes[0].HTTPURL+path, "application/json", requestBody)
		if err != nil {
			return 0, err
		}
		duration := time.Since(start)
		return duration, check(body)
	}
}

func checkRecords(body []byte, expected *matches) error {
	var response struct{ Records []struct{ Time time.Time } }
	if err := json.Unmarshal(body, &response); err != nil {
		return err
	}
	var times []uint64
	for _, found := range response.Records {
		times = append(times, uint64(found.Time.UnixNano()))
	}
	return checkTimes(times, expected)
}

func checkTimes(times []uint64, expected *matches) error {
	if expectedTimes := expected.listNewestTimes(); !slices.Equal(times, expectedTimes) {
		return fmt.Errorf("the records have the times %v, expected %v", times, expectedTimes)
	}
	return nil
}

func checkBuckets(body []byte, expected *matches) error {
	var response client.CountResponse
	if err := json.Unmarshal(body, &response); err != nil {
		return err
	}
	total := 0
	for _, group := range response.Groups {
		total += int(group.Count)
	}
	if total != expected.count {
		return fmt.Errorf("the buckets count %d records, expected %d", total, expected.count)
	}
	return nil
}

func (k *queryKind) checkCount(body []byte) error {
	var response client.CountResponse
	if err := json.Unmarshal(body, &response); err != nil {
		return err
	}
	counts := map[string]int{}
	for _, group := range response.Groups {
		counts[fmt.Sprint(group.Keys[serviceKey])] += int(group.Count)
	}
	return k.checkGroups(counts, false)
}

// listPeerQueries returns the ways to ask p the query.
func (k *queryKind) listPeerQueries(p *peer) []queryFunc {
	serviceField, riderField := serviceKey, workload.RiderKey
	if p.signal == record.Traces {
		serviceField, riderField = "resource_attr:"+serviceKey, "span_attr:"+workload.RiderKey
	}
	formatFilter := func(operand string) string {
		switch {
		case k.key == "":
			filter := "*"
			if !k.start.IsZero() {
				filter = "_time:>=" + k.start.UTC().Format(time.RFC3339Nano)
			}
			return fmt.Sprintf("%s | stats by (%q) count() as count | rename %[2]q as service", filter, serviceField)
		case k.key == "body":
			return fmt.Sprintf("%q*", operand)
		case k.key == workload.RiderKey:
			return fmt.Sprintf("%q:=%q", riderField, operand)
		case k.key != serviceKey || p.peerKind == victoriaLogs:
			return fmt.Sprintf("%q:=%q", k.key, operand)
		case k.isErrorSearch:
			return fmt.Sprintf("{%q=%q} status_code:=%d", serviceField, operand, statusCodeError)
		}
		return fmt.Sprintf("{%q=%q}", serviceField, operand)
	}
	newQuery := func(pipe, limit string) queryFunc {
		return func(ctx context.Context, operand string) (time.Duration, error) {
			form, start := url.Values{"query": {formatFilter(operand) + pipe}, "limit": {limit}, "disable_latency_offset": {"true"}}, time.Now()
			body, err := postBody(ctx, p.url+"/select/logsql/query", "application/x-www-form-urlencoded", []byte(form.Encode()))
			if err != nil {
				return 0, err
			}
			duration := time.Since(start)
			return duration, k.checkPeerAnswer(body, operand)
		}
	}
	if k.key == "trace_id" && p.signal == record.Traces {
		return []queryFunc{newQuery("", "0"), k.newJaegerQuery(p)}
	}
	if k.key != serviceKey && k.key != "body" {
		return []queryFunc{newQuery("", "0")}
	}
	// The parameter "limit" finds the newest records by narrowing the time range.
	return []queryFunc{newQuery("", strconv.Itoa(searchLimit)), newQuery(fmt.Sprintf(" | sort by (_time desc) limit %d", searchLimit), "0")}
}

// newJaegerQuery returns the lookup of a trace that uses the trace index of VictoriaTraces.
func (k *queryKind) newJaegerQuery(p *peer) queryFunc {
	return func(ctx context.Context, traceID string) (time.Duration, error) {
		start := time.Now()
		body, err := fetchBody(ctx, p.url+"/select/jaeger/api/traces/"+traceID)
		if err != nil {
			return 0, err
		}
		duration := time.Since(start)
		var answer struct{ Data [1]struct{ Spans []struct{} } }
		if err := json.Unmarshal(body, &answer); err != nil {
			return 0, err
		}
		if count, expected := len(answer.Data[0].Spans), k.expected.getMatches([]byte(traceID)).peerCount; count != expected {
			return 0, fmt.Errorf("the peer returned %d spans, expected %d", count, expected)
		}
		return duration, nil
	}
}

// checkPeerAnswer checks the JSON lines of a LogsQL answer.
func (k *queryKind) checkPeerAnswer(body []byte, operand string) error {
	if k.key != "" {
		if count, expected := bytes.Count(body, []byte("\n")), min(k.expected.getMatches([]byte(operand)).peerCount, searchLimit); count != expected {
			return fmt.Errorf("the peer returned %d records, expected %d", count, expected)
		}
		return nil
	}
	counts := map[string]int{}
	for line := range bytes.Lines(body) {
		var group struct {
			Service string `json:"service"`
			Count   int    `json:"count,string"`
		}
		if err := json.Unmarshal(line, &group); err != nil {
			return err
		}
		counts[group.Service] += group.Count
	}
	// The rows of the trace index of VictoriaTraces have no service.
	delete(counts, "")
	// Newer versions of VictoriaTraces select a span by its start time, as Tombline does.
	if k.checkGroups(counts, false) == nil {
		return nil
	}
	return k.checkGroups(counts, true)
}
