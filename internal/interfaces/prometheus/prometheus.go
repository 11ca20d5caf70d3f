// Package prometheus serves the HTTP query API of Prometheus under /prometheus.
// It evaluates PromQL with the engine of Prometheus, over the series that its
// OTLP receiver would make of the stored data points with every resource
// attribute promoted. The invariants of package compat hold.
package prometheus

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/interfaces/compat"
)

const (
	// maxQueryBytes bounds the recursion of the PromQL engine.
	maxQueryBytes = 32 << 10
	// subqueryStep is the step of a subquery that gives none.
	subqueryStep       = time.Minute
	maxAnnotationCount = 10
)

type object = map[string]any

type handlers struct{ parser parser.Parser }

// Register adds the routes to mux.
func Register(mux *api.Mux, backend compat.Backend) {
	backend.ParameterNames = []string{"query", "time", "start", "end", "step", "timeout", "limit", "lookback_delta", "match[]", "metric", "limit_per_metric"}
	backend.ReadsOnlyMetrics = true
	h := &handlers{parser: parser.NewParser(parser.Options{})}
	nodeTiers := newNodeTiers(h.parser)
	for path, handle := range map[string]handler{
		"query": h.handleInstantQuery, "query_range": h.handleRangeQuery,
		"labels": h.handleLabels, "label/{name}/values": h.handleLabels, "series": h.handleSeries, "metadata": handleMetadata,
		"rules": func(context.Context, request) (any, error) {
			return compat.NewSuccess(object{"groups": []any{}}), nil
		},
	} {
		backend.Handle(mux, "GET /prometheus/api/v1/"+path, formatError, nodeTiers.admit(handle))
		backend.Handle(mux, "POST /prometheus/api/v1/"+path, formatError, nodeTiers.admit(handle))
	}
}

func formatError(err *status.Error) (int, any) {
	httpStatus, errorType := err.Code.HTTPStatus(), "bad_data"
	switch err.Code {
	case status.LimitExceeded:
		httpStatus, errorType = http.StatusUnprocessableEntity, "execution"
	case status.Unavailable:
		errorType = "unavailable"
	}
	return httpStatus, object{"status": "error", "errorType": errorType, "error": err.Message}
}

// redactMessage cuts a message of the PromQL parser or engine where it starts to
// quote the query or a label.
func redactMessage(message string) string {
	if index := strings.IndexAny(message, "\"'`{["); index >= 0 {
		message = message[:index]
	}
	if function, _, found := strings.Cut(message, "(): "); found {
		message = function + "()"
	}
	return strings.TrimRight(message, " :(")
}

func convertParseError(err error) error {
	if parseErrors, ok := errors.AsType[parser.ParseErrors](err); ok && len(parseErrors) > 0 {
		first := parseErrors[0]
		return status.Errorf(status.InvalidArgument, "PromQL parse error at byte %d: %s", first.PositionRange.Start+1, redactMessage(first.Err.Error()))
	}
	return status.Errorf(status.InvalidArgument, "invalid PromQL: %s", redactMessage(err.Error()))
}

func parseQueryOptions(r request) (promql.QueryOpts, error) {
	lookbackDelta, err := r.GetDuration("lookback_delta", 0)
	return promql.NewPrometheusQueryOpts(false, lookbackDelta, nil), err
}

// truncateSeries returns at most limit series of value, and whether it has more.
func truncateSeries(value parser.Value, limit int) (parser.Value, bool) {
	switch series := value.(type) {
	case promql.Vector:
		return series[:min(limit, len(series))], len(series) > limit
	case promql.Matrix:
		return series[:min(limit, len(series))], len(series) > limit
	}
	return value, false
}

func (h *handlers) handleInstantQuery(ctx context.Context, r request) (any, error) {
	instant, timeErr := r.GetTime("time", time.Second, r.Now.UnixNano())
	options, optionsErr := parseQueryOptions(r)
	if err := cmp.Or(timeErr, optionsErr); err != nil {
		return nil, err
	}
	return h.evaluate(ctx, r, func(engine *promql.Engine, source *queryable, text string) (promql.Query, error) {
		return engine.NewInstantQuery(ctx, source, options, text, time.Unix(0, instant))
	})
}

func (h *handlers) handleRangeQuery(ctx context.Context, r request) (any, error) {
	if r.Form.Get("start") == "" || r.Form.Get("end") == "" {
		return nil, status.Errorf(status.InvalidArgument, "the parameters start and end are required")
	}
	start, startErr := r.GetTime("start", time.Second, 0)
	end, endErr := r.GetTime("end", time.Second, 0)
	step, stepErr := r.GetDuration("step", 0)
	options, optionsErr := parseQueryOptions(r)
	if err := cmp.Or(startErr, endErr, stepErr, optionsErr, compat.CheckSteps(start, end, step)); err != nil {
		return nil, err
	}
	return h.evaluate(ctx, r, func(engine *promql.Engine, source *queryable, text string) (promql.Query, error) {
		return engine.NewRangeQuery(ctx, source, options, text, time.Unix(0, start), time.Unix(0, end), step)
	})
}

type queryConstructor = func(engine *promql.Engine, source *queryable, text string) (promql.Query, error)

// evaluate runs the parameter query as it is, and again in the forms of
// rewriteForDeltas if it selects a delta series. The replicas are read only once.
func (h *handlers) evaluate(ctx context.Context, r request, newQuery queryConstructor) (any, error) {
	text := r.Form.Get("query")
	if len(text) > maxQueryBytes {
		return nil, status.Errorf(status.InvalidArgument, "query has %d bytes, expected at most %d", len(text), maxQueryBytes)
	}
	source := newQueryable(r)
	response, err := executeQuery(ctx, source, text, newQuery)
	if errors.Is(err, errDelta) {
		response, err = h.executeRewritten(ctx, source, text, false, newQuery)
	}
	if errors.Is(err, errMixed) {
		response, err = h.executeRewritten(ctx, source, text, true, newQuery)
	}
	return response, err
}

func (h *handlers) executeRewritten(ctx context.Context, source *queryable, text string, isMixed bool, newQuery queryConstructor) (any, error) {
	expression, err := h.parser.ParseExpr(text)
	if err != nil {
		return nil, convertParseError(err)
	}
	return executeQuery(ctx, source, rewriteForDeltas(expression, isMixed).String(), newQuery)
}

// executeQuery repeats an evaluation that exceeds the small tier.
func executeQuery(ctx context.Context, source *queryable, text string, newQuery queryConstructor) (any, error) {
	r := source.request
	if err := r.admitRegexes(text); err != nil {
		return nil, err
	}
	current := r.getTier()
	response, err := executeInTier(ctx, current, source, text, newQuery)
	if current == r.large || !errors.Is(err, errTooManySamples) {
		return response, err
	}
	if err := r.promote(); err != nil {
		return nil, err
	}
	return executeInTier(ctx, r.large, source, text, newQuery)
}

var errTooManySamples = status.Errorf(status.LimitExceeded, "%v", promql.ErrTooManySamples("query execution"))

func executeInTier(ctx context.Context, t *tier, source *queryable, text string, newQuery queryConstructor) (any, error) {
	limit, err := source.request.GetCount("limit", math.MaxInt32, math.MaxInt32)
	if err != nil {
		return nil, err
	}
	prepared, err := newQuery(t.engine, source, text)
	if err != nil {
		return nil, convertParseError(err)
	}
	// Close recycles the samples, so newResultEncoder copies them.
	defer prepared.Close()
	statement := prepared.Statement().(*parser.EvalStmt)
	source.slotCount, source.tier = 0, t
	if source.slotsPerSeries, err = countSlotsPerSeries(statement); err != nil {
		return nil, err
	}
	if err := source.beginEvaluation(statement.Expr); err != nil {
		return nil, err
	}
	defer monitorRangeFunctions(ctx, statement.Expr, t.scaleLimit(baseEvaluatedSampleCount))()
	result := prepared.Exec(ctx)
	if statusErr, ok := errors.AsType[*status.Error](result.Err); ok {
		return nil, statusErr
	} else if errors.As(result.Err, new(promql.ErrTooManySamples)) {
		return nil, errTooManySamples
	} else if result.Err != nil {
		return nil, status.Errorf(status.LimitExceeded, "%s", redactMessage(result.Err.Error()))
	}
	value, isTruncated := truncateSeries(result.Value, limit)
	encode, err := newResultEncoder(value, source.request.Memory.Charge)
	if err != nil {
		return nil, err
	}
	warnings, infos := result.Warnings.AsStrings("", maxAnnotationCount, maxAnnotationCount)
	if isTruncated {
		warnings = append(warnings, truncationWarning)
	}
	return compat.NewAnnotatedSuccess(encode, warnings, infos), nil
}
