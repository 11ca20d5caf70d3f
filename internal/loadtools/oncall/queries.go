package oncall

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"math"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	searchLimit = 100
	traceLimit  = 20
	busyService = 0
	// mediumService has 0.6% of the records.
	mediumService = 20
)

// Query is one row of the benchmark. Each element of its lists is a panel, and all are sent at once.
type Query struct {
	Name string
	// Signal selects the peer.
	Signal record.Signal
	// Requests is for Tombline, and PeerRequests has each way to ask the peer.
	Requests     []Request
	PeerRequests [][]Request
	// IsUnbounded is true if the answer includes records outside the time range of the data set.
	IsUnbounded bool
}

// shape is what the answer to a question holds.
type shape int

const (
	// counts has the number of matches in each group, and percentiles the p99 of their durations in milliseconds.
	counts shape = iota
	percentiles
	// newest has the times of searchLimit matches, and slowest their durations.
	newest
	slowest
	// listing has the groups.
	listing
	// someTraces has up to traceLimit of the groups, which are trace IDs.
	someTraces
	// wholeTrace has the number of spans.
	wholeTrace
	// calls has the number of spans for each pair of services. No peer computes it on demand.
	calls
)

// question selects spans or log records, in each language.
type question struct {
	name   string
	signal record.Signal
	shape  shape
	// lookback, unless 0, restricts the time range to its end.
	lookback time.Duration
	// service, unless empty, and match, unless nil, select the events. The queries have conditions for both.
	service string
	match   func(*event) bool
	// groupKey is a key of groupValues, or empty.
	groupKey string

	// isNative selects the native API, with filter unless that is zero.
	isNative bool
	filter   client.Filter
	// isLoki selects the Loki API, with the pipeline stages.
	isLoki bool
	stages string
	// jaegerPath, unless empty, is asked of both systems.
	jaegerPath string
	// logsQL is the filter for the peer.
	logsQL string

	// values has the times or durations of the matches of each group, as far as the shape needs them.
	values map[string][]int64
	counts Answer
}

var groupValues = map[string]func(*event) string{
	"":         func(*event) string { return "" },
	serviceKey: (*event).getService,
	"name":     func(e *event) string { return e.name },
	"call":     func(e *event) string { return e.caller + " " + e.getService() },
	"trace_id": func(e *event) string { return hex.EncodeToString(e.traceID[:]) },
	routeKey:   func(e *event) string { return e.route },
	cityKey:    func(e *event) string { return e.city },
	statusCodeKey: func(e *event) string {
		if e.statusCode == 0 {
			return ""
		}
		return strconv.Itoa(e.statusCode)
	},
}

// findOperands returns a span of the busiest service with a ride, and log records with a request ID and a payment ID.
func (d *Dataset) findOperands() (span, request, payment event) {
	skippedCount := min(d.RecordCount/2, 100_000)
	for e := range d.generateEvents() {
		switch skippedCount--; {
		case e.rideID != "" && e.instance == busyService:
			span = *e
		case e.requestID != "":
			request = *e
		case e.paymentID != "":
			payment = *e
		}
		if skippedCount < 0 {
			break
		}
	}
	return span, request, payment
}

func (d *Dataset) listQuestions() []*question {
	span, request, payment := d.findOperands()
	busy, medium, logs, traces := serviceNames[busyService], serviceNames[mediumService], record.Logs, record.Traces
	// These return a question with only the conditions.
	contains := func(text, logsQL string) question {
		return question{
			signal: logs, filter: client.Filter{Key: "body", Op: "contains", Value: text}, stages: fmt.Sprintf("|= %q", text), logsQL: fmt.Sprintf(logsQL, text),
			match: func(e *event) bool { return strings.Contains(e.body, text) },
		}
	}
	matches := func(expression string, match func(*event) bool) question {
		return question{signal: logs, filter: client.Filter{Key: "body", Op: "regex", Value: expression}, stages: fmt.Sprintf("|~ %q", expression), logsQL: fmt.Sprintf("~%q", expression), match: match}
	}
	equals := func(signal record.Signal, key string, value any, match func(*event) bool) question {
		return question{
			signal: signal, filter: client.Filter{Key: key, Op: "eq", Value: value}, match: match,
			stages: fmt.Sprintf("| %s=%q", getLabel(key), value), logsQL: fmt.Sprintf("%q:=%q", getPeerField(signal, key), fmt.Sprint(value)),
		}
	}
	groups := func(signal record.Signal, key string) question { return question{signal: signal, groupKey: key} }
	searchTraces := func(q question, parameter, value string) question {
		q.groupKey, q.jaegerPath = "trace_id", "/traces?"+url.Values{
			"service": {busy}, parameter: {value}, "limit": {strconv.Itoa(traceLimit)},
			"start": {fmt.Sprint(d.End.Add(-duration).UnixMicro())}, "end": {fmt.Sprint(d.End.Add(time.Second).UnixMicro())},
		}.Encode()
		return q
	}
	const native, loki, jaeger = 1, 2, 0
	var questions []*question
	add := func(name string, apis int, answer shape, service string, q question) *question {
		q.name, q.isNative, q.isLoki, q.shape, q.service = name, apis&native != 0, apis&loki != 0, answer, service
		questions = append(questions, &q)
		return &q
	}
	phrase, retryPattern := contains("connection refused", "%q"), regexp.MustCompile(`upstream pricing-\d+: .* retry [45]`)
	ride := equals(traces, rideKey, span.rideID, func(e *event) bool { return e.rideID == span.rideID })
	route := getRoute(busyService, 3)

	add("request ID in all bodies", native|loki, newest, "", contains(request.requestID, "%q"))
	add("substring of a request ID", native, newest, "", contains(request.requestID[25:35], "~%q"))
	add("common phrase, newest 100", native|loki, newest, "", phrase)
	add("common phrase, count", native, counts, "", phrase)
	add("common phrase, count, last 5 min", native, counts, "", phrase).lookback = 5 * time.Minute
	add("phrase in the busiest service, count", native, counts, busy, phrase)
	add("phrase in a medium service, count", native, counts, medium, phrase)
	add("regex, count", native, counts, "", matches(retryPattern.String(), func(e *event) bool { return e.statusCode != 0 && retryPattern.MatchString(e.body) }))
	add("case-insensitive word, count", loki, counts, "", matches("(?i)timeout", func(e *event) bool { return strings.Contains(strings.ToLower(e.body), "timeout") }))
	add("unique attribute value", native|loki, newest, "", equals(logs, paymentKey, payment.paymentID, func(e *event) bool { return e.paymentID == payment.paymentID }))
	add("count by city", native|loki, counts, "", groups(logs, cityKey))
	add("count by service", native, counts, "", groups(logs, serviceKey))
	add("label values of service_name", loki, listing, "", groups(logs, serviceKey))
	for rank := range 4 {
		for _, panel := range []question{{signal: logs}, phrase, groups(logs, cityKey), contains("cache miss", "%q")} {
			add("20-panel dashboard of four services", loki, counts, serviceNames[rank*rank*rank], panel)
		}
		add("20-panel dashboard of four services", loki, newest, serviceNames[rank*rank*rank], question{signal: logs})
	}

	add("trace by ID", jaeger, wholeTrace, "", question{
		signal: traces, jaegerPath: "/traces/" + hex.EncodeToString(span.traceID[:]), match: func(e *event) bool { return e.traceID == span.traceID },
	})
	add("spans of a rider, count", native, counts, "", equals(traces, riderKey, span.rider, func(e *event) bool { return e.rider == span.rider }))
	add("ride ID in all services", native, newest, "", ride)
	add("ride ID in the busiest service", jaeger, someTraces, busy, searchTraces(ride, "tags", fmt.Sprintf("{%q:%q}", rideKey, span.rideID)))
	add("status code 429, count", native, counts, "", equals(traces, statusCodeKey, 429, func(e *event) bool { return e.statusCode == 429 }))
	add("route-like attribute, count", native, counts, "", equals(traces, routeKey, route, func(e *event) bool { return e.route == route }))
	add("count by status code", native, counts, "", groups(traces, statusCodeKey))
	add("count by status code, last 5 min", native, counts, "", groups(traces, statusCodeKey)).lookback = 5 * time.Minute
	add("count by service", native, counts, "", groups(traces, serviceKey))
	for _, key := range [][2]string{{"span name", "name"}, {"attribute", routeKey}} {
		for _, service := range [][2]string{{"busiest service", busy}, {"medium service", medium}, {"all services", ""}} {
			add("p99 by "+key[0]+", "+service[0], native, percentiles, service[1], groups(traces, key[1]))
		}
	}
	add("100 slowest spans", native, slowest, "", question{signal: traces})
	add("traces over 1 s, busiest service", jaeger, someTraces, busy, searchTraces(question{signal: traces, match: func(e *event) bool { return e.duration >= 1e9 }}, "minDuration", "1s"))
	add("services", jaeger, listing, "", question{signal: traces, groupKey: serviceKey, jaegerPath: "/services"})
	add("operations of the busiest service", jaeger, listing, busy, question{signal: traces, groupKey: "name", jaegerPath: "/services/" + busy + "/operations"})
	add("service graph", jaeger, calls, "", question{
		signal: traces, groupKey: "call", match: func(e *event) bool { return e.caller != "" && e.caller != e.getService() },
		jaegerPath: fmt.Sprintf("/dependencies?endTs=%d&lookback=%d", d.End.UnixMilli(), duration.Milliseconds()),
	})
	return questions
}

func (d *Dataset) getStart(q *question) time.Time { return d.End.Add(-cmp.Or(q.lookback, duration)) }

// addEvent adds e to the expected answer if q selects it, apart from the time range.
func (q *question) addEvent(e *event) {
	if e.signal != q.signal || q.service != "" && e.getService() != q.service || q.match != nil && !q.match(e) {
		return
	}
	group, value := groupValues[q.groupKey](e), e.duration
	switch q.shape {
	case counts, wholeTrace, calls:
		q.counts[group]++
	case listing, someTraces:
		q.counts[group] = 1
	case newest:
		value = e.time
		fallthrough
	default:
		if q.values[group] = append(q.values[group], value); q.shape != percentiles && len(q.values[group]) == 10*searchLimit {
			q.values[group] = listGreatest(q.values[group])
		}
	}
}

func listGreatest(values []int64) []int64 {
	slices.SortFunc(values, func(a, b int64) int { return cmp.Compare(b, a) })
	return values[:min(len(values), searchLimit)]
}

func (q *question) computeAnswer() Answer {
	answer := maps.Clone(q.counts)
	for group, values := range q.values {
		if q.shape == percentiles {
			slices.Sort(values)
			answer[group] = float64(values[int(math.Ceil(0.99*float64(len(values))))-1]) / 1e6
			continue
		}
		for _, value := range listGreatest(values) {
			answer[strconv.FormatInt(value, 10)]++
		}
	}
	return answer
}

// Export is the selection of the export, with its number of rows and the request for the same rows of the peer.
type Export struct {
	Selection   client.Selection
	RowCount    int64
	PeerRequest Request
}

// ListQueries generates the data set to compute the expected answers.
func (d *Dataset) ListQueries() ([]Query, Export) {
	export := &question{signal: record.Traces, service: serviceNames[busyService]}
	questions := d.listQuestions()
	all, starts := append(slices.Clip(questions), export), []int64{}
	for _, q := range all {
		q.counts, q.values, starts = Answer{}, map[string][]int64{}, append(starts, d.getStart(q).UnixNano())
	}
	for e := range d.generateEvents() {
		for index, q := range all {
			if e.time >= starts[index] {
				q.addEvent(e)
			}
		}
	}
	queries := d.listMetricQueries()
	for _, q := range questions {
		expected := q.computeAnswer()
		add := func(api string, request Request, peerRequests ...Request) {
			queries = addPanel(queries, Query{Name: fmt.Sprintf("%v: %s, %s", q.signal, q.name, api), Signal: q.signal, IsUnbounded: q.name == "services"}, request, peerRequests...)
		}
		if q.isNative {
			add("native", d.newNativeRequest(q, expected), d.listLogsQLRequests(q, expected)...)
		}
		if q.isLoki {
			add("Loki", d.newLokiRequest(q, expected), d.listLogsQLRequests(q, expected)...)
		}
		if q.shape == calls {
			add("Jaeger", Request{Path: "/jaeger/api" + q.jaegerPath, expected: expected, decode: decodeCalls})
		} else if q.jaegerPath != "" {
			add("Jaeger", newJaegerRequest("/jaeger/api", q, expected), newJaegerRequest("/select/jaeger/api", q, expected))
		}
	}
	return queries, Export{d.newSelection(export), int64(export.counts[""]), d.newPeerExport(export)}
}

// addPanel adds a request to the last of queries if that has the name of query, and otherwise to query, which it appends.
func addPanel(queries []Query, query Query, request Request, peerRequests ...Request) []Query {
	if len(queries) == 0 || queries[len(queries)-1].Name != query.Name {
		query.PeerRequests = make([][]Request, len(peerRequests))
		queries = append(queries, query)
	}
	last := &queries[len(queries)-1]
	last.Requests = append(last.Requests, request)
	for index := range last.PeerRequests {
		last.PeerRequests[index] = append(last.PeerRequests[index], peerRequests[index])
	}
	return queries
}
