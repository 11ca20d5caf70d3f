package jaeger

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/interfaces/compat"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/execute"
	"github.com/torvik/tombline/internal/roles/query/expression"
)

const (
	defaultTraceCount = 100
	// A search without an end time ends clockSkewTolerance after now, so that the spans of a wrong clock do not fill its result.
	clockSkewTolerance = time.Minute
	// maxSearchedSpanCount bounds the matching spans that a search reads to find its traces.
	maxSearchedSpanCount = 100_000
)

// searchParameters holds the names of the parameters of one form of the API.
type searchParameters struct {
	service, operation, tags, start, end, minDuration, maxDuration, limit string
}

func searchClassic(ctx context.Context, r *compat.Request) ([][]record.Row, error) {
	if texts := r.Form["traceID"]; len(texts) > 0 {
		return getTracesByText(ctx, r, texts)
	}
	return searchTraces(ctx, r, searchParameters{"service", "operation", "tags", "start", "end", "minDuration", "maxDuration", "limit"})
}

func searchV3(ctx context.Context, r *compat.Request) ([][]record.Row, error) {
	// raw_traces has no effect, because no trace is adjusted.
	knownNames := []string{"raw_traces", "rawTraces"}
	// Releases of Jaeger differ in their spelling.
	pickName := func(names ...string) string {
		knownNames = append(knownNames, names...)
		return "query." + names[max(0, slices.IndexFunc(names, func(name string) bool { return r.Form.Has("query." + name) }))]
	}
	names := searchParameters{
		pickName("service_name", "serviceName"), pickName("operation_name", "operationName"), pickName("attributes"),
		pickName("start_time_min", "startTimeMin"), pickName("start_time_max", "startTimeMax"),
		pickName("duration_min", "durationMin"), pickName("duration_max", "durationMax"),
		pickName("search_depth", "searchDepth", "num_traces", "numTraces"),
	}
	for parameter := range r.Form {
		name, isCondition := strings.CutPrefix(parameter, "query.")
		if _, isTag := parseMapKey(parameter, names.tags); isCondition && !isTag && !slices.Contains(knownNames, name) {
			return nil, status.Errorf(status.InvalidArgument, "a parameter is unknown, expected query. and attributes[KEY] or one of %s", strings.Join(knownNames, ", "))
		}
	}
	return searchTraces(ctx, r, names)
}

// parseMapKey returns KEY if parameter is mapName[KEY], the form of a map entry in grpc-gateway.
func parseMapKey(parameter, mapName string) (key string, isEntry bool) {
	key, hasPrefix := strings.CutPrefix(parameter, mapName+"[")
	key, hasSuffix := strings.CutSuffix(key, "]")
	return key, hasPrefix && hasSuffix
}

// searchTraces returns the traces with the newest matching spans, newest first.
func searchTraces(ctx context.Context, r *compat.Request, names searchParameters) ([][]record.Row, error) {
	selection, err := parseSearch(r, names)
	if err != nil {
		return nil, err
	}
	limit, err := r.GetCount(names.limit, defaultTraceCount, query.MaxTraceCount)
	if err != nil {
		return nil, err
	}
	matches, err := findTraces(ctx, r, selection, limit, names.limit)
	if err != nil {
		return nil, err
	}
	// A value can be both a text ID, which the subject index has, and the display of another type, which takes a scan.
	// Most IDs can be base64 without padding, so those are scanned only if nothing else is found.
	for step, needsScan := range []func(value string) bool{differsFromIndexedText, mayBeBase64} {
		if (step == 0 || len(matches) == 0) && scanSubjectTags(r, selection.Filters, needsScan) {
			scanned, err := findTraces(ctx, r, selection, limit, names.limit)
			if err != nil {
				return nil, err
			}
			matches = append(matches, scanned...)
		}
	}
	slices.SortStableFunc(matches, func(a, b traceMatch) int { return cmp.Compare(b.time, a.time) })
	var traceIDs [][16]byte
	isFound := map[[16]byte]bool{}
	for _, match := range matches {
		if !isFound[match.traceID] && len(traceIDs) < limit {
			isFound[match.traceID], traceIDs = true, append(traceIDs, match.traceID)
		}
	}
	return getTraces(ctx, r, traceIDs)
}

// traceMatch is a trace with the time of its newest matching span.
type traceMatch struct {
	traceID [16]byte
	time    uint64
}

// scanSubjectTags replaces each lookup in filters whose value needsScan, and reports whether there was one.
func scanSubjectTags(r *compat.Request, filters []expression.Filter, needsScan func(value string) bool) (isChanged bool) {
	for index, filter := range filters {
		if _, isSubjectKey := r.View.Matcher().ResolveKey(filter.Key.Name); isSubjectKey && filter.Key.Scope == expression.ScopeTag && needsScan(filter.Value) {
			filters[index], isChanged = bypassSubjectIndex(filter), true
		}
	}
	return isChanged
}

// bypassSubjectIndex returns a filter that compares the tag itself. The engine uses no index in alternatives.
func bypassSubjectIndex(filter expression.Filter) expression.Filter {
	return expression.Filter{Alternatives: [][]expression.Filter{{filter}}}
}

// mayBeBase64 reports whether value can be the display of a byte string. A decimal or hexadecimal number is taken for an ID.
func mayBeBase64(value string) bool {
	_, err := base64.StdEncoding.Strict().DecodeString(value)
	return err == nil && strings.Trim(value, "0123456789abcdef") != ""
}

// differsFromIndexedText reports whether value can display an array, a map, bytes or a number whose subjects have another text.
func differsFromIndexedText(value string) bool {
	return strings.HasPrefix(value, "[") || strings.HasPrefix(value, "{") || strings.HasSuffix(value, "=") && mayBeBase64(value) ||
		slices.Contains([]string{"-0", "NaN", "Infinity", "-Infinity"}, value)
}

// findTraces returns up to limit traces of selection. limitName is the parameter that has set limit.
func findTraces(ctx context.Context, r *compat.Request, selection query.Query, limit int, limitName string) ([]traceMatch, error) {
	var matches []traceMatch
	isFound := map[[16]byte]bool{{}: true}
	request := query.SearchRequest{Query: selection, Limit: min(4*limit, query.MaxLimit), OmitsContent: true}
	for spanCount := 0; spanCount < maxSearchedSpanCount; request.Limit = min(4*request.Limit, query.MaxLimit) {
		// Only the trace IDs of a page are kept.
		pageContext, cancel := context.WithCancel(ctx)
		result, err := r.Engine.Search(execute.WithMemoryOwner(pageContext), r.View, request)
		if cancel(); err != nil {
			return nil, err
		}
		for index := range result.Rows {
			if id := result.Rows[index].TraceID; !isFound[id] && len(matches) < limit {
				isFound[id], matches = true, append(matches, traceMatch{id, result.Rows[index].Time})
			}
		}
		if len(matches) == limit || result.Next == nil {
			return matches, nil
		}
		spanCount, request.From = spanCount+len(result.Rows), result.Next
	}
	return nil, status.Errorf(status.LimitExceeded, "the newest %d matching spans belong to fewer than %d traces: lower %s", maxSearchedSpanCount, limit, limitName)
}

func parseSearch(r *compat.Request, names searchParameters) (query.Query, error) {
	start, startErr := r.GetTime(names.start, time.Microsecond, 0)
	end, endErr := r.GetTime(names.end, time.Microsecond, max(r.Now.Add(clockSkewTolerance).UnixNano(), start))
	minDuration, minErr := r.GetDuration(names.minDuration, 0)
	maxDuration, maxErr := r.GetDuration(names.maxDuration, 0)
	tags, tagsErr := parseTags(r, names.tags)
	if err := cmp.Or(startErr, endErr, minErr, maxErr, tagsErr, compat.CheckOrder(start, end)); err != nil {
		return query.Query{}, err
	}
	// The end is inclusive, at the resolution of Jaeger.
	selection := query.Query{Signal: record.Traces, StartTime: uint64(start), EndTime: uint64(end) + uint64(time.Microsecond)}
	addFieldFilter := func(field string, operator expression.Operator, value string) {
		selection.Filters = append(selection.Filters, expression.Filter{Key: expression.Key{Name: field}, Operator: operator, Value: value})
	}
	formatMilliseconds := func(duration time.Duration) string { return strconv.FormatFloat(float64(duration)/1e6, 'f', -1, 64) }
	if service := r.Form.Get(names.service); service != "" {
		selection.Filters = append(selection.Filters, newServiceFilter(service))
	}
	if operation := r.Form.Get(names.operation); operation != "" {
		addFieldFilter("name", expression.Equal, operation)
	}
	if minDuration > 0 {
		addFieldFilter("duration_ms", expression.GreaterOrEqual, formatMilliseconds(minDuration))
	}
	if maxDuration > 0 {
		// A duration is displayed without its nanoseconds.
		addFieldFilter("duration_ms", expression.LessOrEqual, formatMilliseconds(max(maxDuration, maxDuration.Truncate(time.Microsecond)+time.Microsecond-1)))
	}
	for _, tag := range tags {
		selection.Filters = append(selection.Filters, newTagFilter(r, tag[0], tag[1]))
	}
	return selection, nil
}

// newTagFilter returns the filter for the spans that display key with value, as a tag, a process tag or a log field.
func newTagFilter(r *compat.Request, key, value string) expression.Filter {
	tagKey := expression.Key{Name: key, Scope: expression.ScopeTag, FallbackPath: pathsByTag[key]}
	attribute := expression.Filter{Key: tagKey, Operator: expression.Equal, Value: value}
	field := expression.Filter{Key: expression.Key{Name: "status"}, Operator: expression.Equal, Value: strings.ToLower(value), CompareText: true}
	switch {
	case key == tagError && value == "true":
		field.Value = "error"
	case key == tagError && value == "false":
		field.Operator, field.Value = expression.NotEqual, "error"
	case key == tagSpanKind:
		field.Key.Name = "kind"
	case key != tagStatusCode:
		// The subject index lacks the values that name no subject, such as "".
		_, isSubjectKey := r.View.Matcher().ResolveKey(key)
		if _, err := r.View.Matcher().DigestLookup(key, value); isSubjectKey && err != nil {
			return bypassSubjectIndex(attribute)
		}
		return attribute
	}
	return expression.Filter{Alternatives: [][]expression.Filter{{field}, {attribute}}}
}

// parseTags returns the keys and values of the JSON objects in the parameter
// name, and of the parameters name[KEY]=VALUE and tag=KEY:VALUE.
func parseTags(r *compat.Request, name string) (tags [][2]string, err error) {
	for _, text := range r.Form[name] {
		var values map[string]string
		if text != "" && json.Unmarshal([]byte(text), &values) != nil {
			return nil, status.Errorf(status.InvalidArgument, "%s is not a JSON object of strings", name)
		}
		for key, value := range values {
			tags = append(tags, [2]string{key, value})
		}
	}
	for parameter, values := range r.Form {
		if key, isEntry := parseMapKey(parameter, name); isEntry {
			for _, value := range values {
				tags = append(tags, [2]string{key, value})
			}
		}
	}
	for _, text := range r.Form["tag"] {
		key, value, found := strings.Cut(text, ":")
		if !found {
			return nil, status.Errorf(status.InvalidArgument, "tag is not KEY:VALUE")
		}
		tags = append(tags, [2]string{key, value})
	}
	return tags, nil
}

func getTrace(ctx context.Context, r *compat.Request) ([][]record.Row, error) {
	traces, err := getTracesByText(ctx, r, []string{r.HTTP.PathValue("trace_id")})
	if err == nil && len(traces) == 0 {
		err = status.Errorf(status.NotFound, "trace not found")
	}
	return traces, err
}

// getTracesByText is getTraces for hexadecimal IDs, whose leading zeros are optional.
func getTracesByText(ctx context.Context, r *compat.Request, texts []string) ([][]record.Row, error) {
	traceIDs := make([][16]byte, len(texts))
	for index, text := range texts {
		var ok bool
		if traceIDs[index], ok = expression.ParseTraceID(strings.Repeat("0", max(0, 32-len(text))) + text); !ok {
			return nil, status.Errorf(status.InvalidArgument, "a trace ID must be at most 32 hexadecimal digits")
		}
	}
	return getTraces(ctx, r, traceIDs)
}

// getTraces returns the spans of each trace that has any, in the order of traceIDs.
func getTraces(ctx context.Context, r *compat.Request, traceIDs [][16]byte) (traces [][]record.Row, err error) {
	rows, err := r.Engine.GetTraces(ctx, r.View, traceIDs)
	spansByTrace := map[[16]byte][]record.Row{}
	for _, row := range rows {
		spansByTrace[row.TraceID] = append(spansByTrace[row.TraceID], row)
	}
	for _, id := range traceIDs {
		if spans := spansByTrace[id]; len(spans) > 0 {
			traces = append(traces, spans)
			delete(spansByTrace, id)
		}
	}
	return traces, err
}
