package oncall

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/record"
)

// Answer is the form that every response is reduced to.
type Answer map[string]float64

// Request is an HTTP request and what it must return.
type Request struct {
	// Path includes the URL parameters.
	Path string
	// JSONBody, unless nil, is sent with POST.
	JSONBody []byte

	decode   func(body []byte, answer Answer) error
	expected Answer
	// tolerance is the relative error of a value.
	tolerance float64
	// maxKeyCount, unless 0, accepts any subset of expected with that many keys.
	maxKeyCount int
}

// CheckResponse returns an error unless body is the expected answer.
func (r *Request) CheckResponse(body []byte) error {
	answer := Answer{}
	if err := r.decode(body, answer); err != nil {
		return fmt.Errorf("decode the response %.200q: %w", body, err)
	}
	for key, value := range answer {
		if expected, found := r.expected[key]; !found || !(math.Abs(value-expected) <= r.tolerance*expected) {
			return fmt.Errorf("the answer has %v for %q, expected %v", value, key, expected)
		}
	}
	expectedCount := len(r.expected)
	if r.maxKeyCount > 0 {
		expectedCount = min(expectedCount, r.maxKeyCount)
	}
	if len(answer) != expectedCount {
		return fmt.Errorf("the answer has %d elements, expected %d", len(answer), expectedCount)
	}
	return nil
}

// decodeJSON returns a Request.decode that calls add with each JSON value of the body.
func decodeJSON[Response any](add func(*Response, Answer)) func([]byte, Answer) error {
	return func(body []byte, answer Answer) error {
		for decoder := json.NewDecoder(bytes.NewReader(body)); decoder.More(); {
			var response Response
			if err := decoder.Decode(&response); err != nil {
				return err
			}
			add(&response, answer)
		}
		return nil
	}
}

// parseNumber returns NaN, which equals no expected value, if text is malformed.
func parseNumber(text any) float64 {
	number, err := strconv.ParseFloat(fmt.Sprint(text), 64)
	if err != nil {
		return math.NaN()
	}
	return number
}

func getLabel(key string) string { return strings.ReplaceAll(key, ".", "_") }

func (d *Dataset) newSelection(q *question) client.Selection {
	selection := client.Selection{Signal: q.signal.String(), Start: d.getStart(q), End: d.End}
	if q.service != "" {
		selection.Filters = []client.Filter{{Key: serviceKey, Op: "eq", Value: q.service}}
	}
	if q.filter.Key != "" {
		selection.Filters = append(selection.Filters, q.filter)
	}
	return selection
}

func (d *Dataset) newNativeRequest(q *question, expected Answer) Request {
	request, body := Request{Path: "/api/v1/count", expected: expected}, client.CountRequest{QueryRequest: client.QueryRequest{Selection: d.newSelection(q)}}
	if q.groupKey != "" {
		body.GroupBy = []string{q.groupKey}
	}
	switch q.shape {
	case percentiles:
		body.Measure, request.tolerance = "duration_ms", 0.016
	case slowest:
		body.Order = client.OrderSlowest
		fallthrough
	case newest:
		request.Path = "/api/v1/query"
	}
	request.JSONBody, _ = json.Marshal(body) // It has only strings, numbers and times.
	request.decode = decodeJSON(func(response *struct {
		client.CountResponse
		Records []struct {
			Time     time.Time
			Duration float64 `json:"duration_ms"`
		}
	}, answer Answer) {
		if q.shape == counts && q.groupKey == "" && response.Count > 0 {
			answer[""] = float64(response.Count)
		}
		for _, group := range response.Groups {
			var key string
			if value := group.Keys[q.groupKey]; value != nil {
				key = fmt.Sprint(value)
			}
			if answer[key] += float64(group.Count); group.Statistics != nil {
				answer[key] = group.Statistics.P99
			}
		}
		for _, found := range response.Records {
			if q.shape == slowest {
				answer[fmt.Sprintf("%.0f", found.Duration*1e6)]++
			} else {
				answer[fmt.Sprint(found.Time.UnixNano())]++
			}
		}
	})
	return request
}

// matrixResponse is that of a range query of Prometheus or Loki.
type matrixResponse struct {
	Data struct {
		Result []struct {
			Metric map[string]string
			Value  []any
			Values [][]any
		}
	}
}

var decodeListing = decodeJSON(func(response *struct{ Data []string }, answer Answer) {
	for _, value := range response.Data {
		answer[value]++
	}
})

// newLokiRequest counts by minute, as a panel does, and adds the minutes up.
func (d *Dataset) newLokiRequest(q *question, expected Answer) Request {
	query, start := `{service_name=~".+"} `+q.stages, d.getStart(q)
	if q.service != "" {
		query = fmt.Sprintf("{service_name=%q} %s", q.service, q.stages)
	}
	if q.shape == counts {
		query, start = fmt.Sprintf("sum by (%s) (count_over_time(%s [1m]))", getLabel(q.groupKey), query), start.Add(time.Minute)
	}
	parameters := url.Values{"start": {fmt.Sprint(start.UnixNano())}, "end": {fmt.Sprint(d.End.UnixNano())}}
	if q.shape == listing {
		return Request{Path: "/loki/api/v1/label/" + getLabel(q.groupKey) + "/values?" + parameters.Encode(), expected: expected, decode: decodeListing}
	}
	parameters["query"], parameters["step"] = []string{query}, []string{"60"}
	return Request{Path: "/loki/api/v1/query_range?" + parameters.Encode(), expected: expected, decode: decodeJSON(func(response *matrixResponse, answer Answer) {
		for _, series := range response.Data.Result {
			for _, value := range series.Values {
				if q.shape == counts {
					answer[series.Metric[getLabel(q.groupKey)]] += parseNumber(value[1])
				} else {
					answer[fmt.Sprint(value[0])]++
				}
			}
		}
	})}
}

var decodeCalls = decodeJSON(func(response *struct {
	Data []struct {
		Parent, Child string
		CallCount     float64
	}
}, answer Answer) {
	for _, edge := range response.Data {
		answer[edge.Parent+" "+edge.Child] += edge.CallCount
	}
})

func newJaegerRequest(prefix string, q *question, expected Answer) Request {
	request := Request{Path: prefix + q.jaegerPath, expected: expected, decode: decodeListing}
	if q.shape == listing {
		return request
	}
	request.maxKeyCount, request.decode = traceLimit, decodeJSON(func(response *struct {
		Data []struct {
			TraceID string
			Spans   []struct{}
		}
	}, answer Answer) {
		for _, trace := range response.Data {
			if q.shape == wholeTrace {
				answer[""] += float64(len(trace.Spans))
			} else {
				answer[fmt.Sprintf("%032s", trace.TraceID)]++
			}
		}
	})
	return request
}

func getPeerField(signal record.Signal, key string) string {
	switch {
	case signal == record.Logs || key == "name":
		return key
	case key == serviceKey:
		return "resource_attr:" + key
	}
	return "span_attr:" + key
}

// formatLogsQLPath returns the path of the query for the records of q, followed by pipes.
func (d *Dataset) formatLogsQLPath(q *question, pipes string, limit int) string {
	query := fmt.Sprintf("_time:[%s, %s) ", d.getStart(q).UTC().Format(time.RFC3339), d.End.UTC().Format(time.RFC3339))
	if q.service != "" {
		query += fmt.Sprintf("{%q=%q} ", getPeerField(q.signal, serviceKey), q.service)
	} else if q.signal == record.Traces && q.logsQL == "" {
		query += fmt.Sprintf("{%q!=\"\"} ", getPeerField(q.signal, serviceKey)) // The rows of the trace index have none.
	}
	return "/select/logsql/query?" + url.Values{"query": {query + q.logsQL + pipes}, "limit": {strconv.Itoa(limit)}, "disable_latency_offset": {"true"}}.Encode()
}

// listLogsQLRequests returns two ways to ask VictoriaLogs or VictoriaTraces, which may be the same.
func (d *Dataset) listLogsQLRequests(q *question, expected Answer) []Request {
	field, by := getPeerField(q.signal, q.groupKey), ""
	if q.groupKey != "" {
		by = fmt.Sprintf("by (%q)", field)
	}
	request := Request{expected: expected, decode: decodeJSON(func(line *map[string]string, answer Answer) {
		switch fields := *line; q.shape {
		case counts:
			if count := parseNumber(fields["result"]); count != 0 {
				answer[fields[field]] += count
			}
		case percentiles:
			answer[fields[field]] = parseNumber(fields["result"]) / 1e6
		case listing:
			answer[fields[field]]++
		case slowest:
			answer[fields["duration"]]++
		case newest:
			if instant, err := time.Parse(time.RFC3339Nano, fields["_time"]); err == nil && q.signal == record.Logs {
				fields["start_time_unix_nano"] = fmt.Sprint(instant.UnixNano())
			}
			answer[fields["start_time_unix_nano"]]++
		}
	})}
	request.Path = d.formatLogsQLPath(q, map[shape]string{
		counts: " | stats " + by + " count() as result", percentiles: " | stats " + by + " quantile(0.99, duration) as result", listing: " | uniq " + by,
		slowest: fmt.Sprint(" | sort by (duration desc) limit ", searchLimit), newest: fmt.Sprint(" | sort by (_time desc) limit ", searchLimit),
	}[q.shape], 0)
	if q.shape == percentiles {
		request.tolerance = 1 // The peer samples the values, and in a small group takes the next rank.
	}
	other := request
	if q.shape == newest {
		// The parameter finds the newest records by narrowing the time range.
		other.Path = d.formatLogsQLPath(q, "", searchLimit)
	}
	return []Request{request, other}
}

func (d *Dataset) newPeerExport(q *question) Request {
	return Request{Path: d.formatLogsQLPath(q, "", 0), expected: q.counts, decode: func(body []byte, answer Answer) error {
		answer[""] = float64(bytes.Count(body, []byte("\n")))
		return nil
	}}
}
