// Package loki serves the HTTP query API of Loki under /loki, for a subset of
// LogQL. A stream is a resource. Every condition of a query runs on the
// replicas. The invariants of package compat hold.
package loki

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/interfaces/compat"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
)

const (
	defaultLimit = 100
	defaultRange = time.Hour
	// categorizeLabels asks for structured metadata apart from the stream labels.
	categorizeLabels = "categorize-labels"
)

type object = map[string]any

// annotatedData is the result of a handler that can have warnings.
type annotatedData struct {
	data     any
	warnings []string
}

// newResultEncoder returns the member "data" of a query whose result has one element for each of
// items. A streaming decoder needs resultType and encodingFlags before result.
func newResultEncoder[Item any](resultType string, isCategorized bool, items []*Item, addItem func(*api.JSONStream, *Item)) compat.Encoder {
	return func(s *api.JSONStream) {
		if s.AddText(`{"resultType":"` + resultType + `",`); isCategorized {
			s.AddText(`"encodingFlags":["` + categorizeLabels + `"],`)
		}
		s.AddText(`"result":`)
		api.AddJSONArray(s, items, func(item **Item) { addItem(s, *item) })
		s.AddText(`,"stats":{}}`)
	}
}

// addSeries adds a series with labels, whose member name is points.
func addSeries(s *api.JSONStream, labels labelSet, name string, points any) {
	s.AddText(`{"metric":`)
	s.AddStringMap(labels)
	s.AddText(`,"` + name + `":`)
	s.AddValue(points)
	s.AddText("}")
}

// Register adds the routes to mux.
func Register(mux *api.Mux, backend compat.Backend) {
	backend.ParameterNames = []string{"query", "time", "start", "end", "since", "step", "interval", "limit", "direction", "match", "match[]"}
	for path, handler := range map[string]compat.Handler{
		"query": handleInstantQuery, "query_range": handleRangeQuery,
		"labels": handleLabelNames, "label": handleLabelNames, "label/{name}/values": handleLabelValues, "series": handleSeries,
	} {
		wrap := func(ctx context.Context, r *compat.Request) (any, error) {
			data, err := handler(ctx, r)
			result, isAnnotated := data.(annotatedData)
			if isAnnotated {
				data = result.data
			}
			return compat.NewAnnotatedSuccess(data, result.warnings, nil), err
		}
		backend.Handle(mux, "GET /loki/api/v1/"+path, formatError, wrap)
		backend.Handle(mux, "POST /loki/api/v1/"+path, formatError, wrap)
	}
}

func formatError(err *status.Error) (int, any) {
	return err.Code.HTTPStatus(), object{"status": "error", "message": err.Message}
}

// getTime reads an integer of up to 10 digits as seconds, and a longer one as nanoseconds.
func getTime(r *compat.Request, name string, fallback int64) (int64, error) {
	if len(r.Form.Get(name)) <= 10 {
		return r.GetTime(name, time.Second, fallback)
	}
	return r.GetTime(name, time.Nanosecond, fallback)
}

// parseTimeRange reads start, end and since. Without start and since, start is
// defaultSince before end, or 0 if defaultSince is 0.
func parseTimeRange(r *compat.Request, defaultSince time.Duration) (start, end int64, err error) {
	end, endErr := getTime(r, "end", r.Now.UnixNano())
	since, sinceErr := r.GetDuration("since", defaultSince)
	if since > 0 {
		start = max(0, end-int64(since))
	}
	start, startErr := getTime(r, "start", start)
	return start, end, cmp.Or(endErr, sinceErr, startErr, compat.CheckOrder(start, end))
}

// parseQueryParameter charges r for the regular expressions of its result.
func parseQueryParameter(r *compat.Request) (parsedQuery, error) {
	parsed, parseErr := parseQuery(r.Form.Get("query"))
	regexBytes, sizeErr := parsed.regexes.Measure()
	if err := cmp.Or(parseErr, sizeErr); err != nil {
		return parsed, err
	}
	return parsed, r.Memory.Charge(regexBytes)
}

func handleInstantQuery(ctx context.Context, r *compat.Request) (any, error) {
	parsed, parseErr := parseQueryParameter(r)
	instant, timeErr := getTime(r, "time", r.Now.UnixNano())
	if err := cmp.Or(parseErr, timeErr); err != nil {
		return nil, err
	}
	if parsed.operators == "" {
		return nil, status.Errorf(status.InvalidArgument, "a log query is not supported as an instant query: use query_range")
	}
	e := newEvaluation(r, steps{start: instant, count: 1})
	matrix, err := e.evaluateMetric(ctx, parsed)
	if err == nil && parsed.isScalar {
		return object{"resultType": "scalar", "result": matrix[0].Values[0], "stats": object{}}, nil
	}
	data := newResultEncoder("vector", false, matrix, func(s *api.JSONStream, item *series) { addSeries(s, item.Metric, "value", item.Values[0]) })
	return annotatedData{data, e.warnings}, err
}

func handleRangeQuery(ctx context.Context, r *compat.Request) (any, error) {
	parsed, parseErr := parseQueryParameter(r)
	start, end, timeErr := parseTimeRange(r, defaultRange)
	if err := cmp.Or(parseErr, timeErr); err != nil {
		return nil, err
	}
	if parsed.operators == "" {
		return searchLogs(ctx, r, newSelection(r.View, parsed.logs.conditions, start, end), parsed.logs.stages)
	}
	step, err := r.GetDuration("step", max(time.Duration((end-start)/250).Truncate(time.Second), time.Second))
	if err := cmp.Or(err, compat.CheckSteps(start, end, step)); err != nil {
		return nil, err
	}
	e := newEvaluation(r, steps{start: start, interval: int64(step), count: (end-start)/int64(step) + 1})
	matrix, err := e.evaluateMetric(ctx, parsed)
	data := newResultEncoder("matrix", false, matrix, func(s *api.JSONStream, item *series) { addSeries(s, item.Metric, "values", item.Values) })
	return annotatedData{data, e.warnings}, err
}

func searchLogs(ctx context.Context, r *compat.Request, selection query.Query, stages pipeline) (any, error) {
	limit, err := r.GetCount("limit", defaultLimit, query.MaxLimit)
	if err != nil {
		return nil, err
	}
	if interval, err := r.GetDuration("interval", 0); err != nil || interval > 0 {
		return nil, status.Errorf(status.InvalidArgument, "the parameter interval is not supported")
	}
	direction := strings.ToLower(cmp.Or(r.Form.Get("direction"), "backward"))
	if direction != "backward" && direction != "forward" {
		return nil, status.Errorf(status.InvalidArgument, "direction must be backward or forward")
	}
	if err := adaptRequest(ctx, r, &selection); err != nil {
		return nil, err
	}
	rows, err := r.Engine.SearchToLimit(ctx, r.View, query.SearchRequest{Query: selection, Limit: limit, OldestFirst: direction == "forward"})
	if err != nil {
		return nil, err
	}
	isCategorized := strings.Contains(r.HTTP.Header.Get("X-Loki-Response-Encoding-Flags"), categorizeLabels)
	labeler := &lineLabeler{stages: stages, isCategorized: isCategorized, labelsByResource: map[string]labelSet{}}
	stages.setMonitor(expression.NewRegexMonitor(ctx, func() {}))
	streams, err := labeler.groupStreams(ctx, rows, r.Memory.Charge)
	// The answer is sent with the same matches, which the timeout must no longer interrupt.
	stages.setMonitor(nil)
	return newResultEncoder("streams", isCategorized, streams, labeler.addStream), err
}
