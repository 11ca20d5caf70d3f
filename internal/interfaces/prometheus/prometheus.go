// Package prometheus serves the HTTP query API of Prometheus under /prometheus.
// It evaluates PromQL with the engine of Prometheus, over the series that its
// OTLP receiver would make of the stored data points with every resource
// attribute promoted. The invariants of package compat hold.
package prometheus

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/interfaces/compat"
	"github.com/torvik/tombline/internal/roles/query"
)

const (
	// maxEvaluatedSampleCount bounds the samples that the PromQL engine holds for one query.
	maxEvaluatedSampleCount = 2_000_000
	// maxInFlightCount is the number of requests that a node runs at once. Others wait.
	// One at its limits takes about 200 MB.
	maxInFlightCount = 2
	// maxQueryBytes bounds the recursion of the PromQL engine.
	maxQueryBytes = 32 << 10
	// subqueryStep is the step of a subquery that gives none.
	subqueryStep       = time.Minute
	maxAnnotationCount = 10
)

type object = map[string]any

type handlers struct {
	parser   parser.Parser
	engine   *promql.Engine
	inFlight platform.Semaphore
}

// Register adds the routes to mux.
func Register(mux *api.Mux, backend compat.Backend) {
	backend.ParameterNames = []string{"query", "time", "start", "end", "step", "timeout", "limit", "lookback_delta", "match[]", "metric", "limit_per_metric"}
	backend.ReadsOnlyMetrics = true
	h := &handlers{parser: parser.NewParser(parser.Options{}), inFlight: platform.NewSemaphore(maxInFlightCount)}
	h.engine = promql.NewEngine(promql.EngineOpts{
		// The engine would log queries, which can name a subject.
		Logger: slog.New(slog.DiscardHandler), Parser: h.parser, MaxSamples: maxEvaluatedSampleCount, Timeout: 2 * query.Timeout,
		NoStepSubqueryIntervalFn: func(int64) int64 { return subqueryStep.Milliseconds() }, EnableAtModifier: true, EnableNegativeOffset: true,
	})
	for path, handler := range map[string]compat.Handler{
		"query": h.handleInstantQuery, "query_range": h.handleRangeQuery,
		"labels": h.handleLabels, "label/{name}/values": h.handleLabels, "series": h.handleSeries, "metadata": handleMetadata,
		"rules": func(context.Context, *compat.Request) (any, error) {
			return compat.NewSuccess(object{"groups": []any{}}), nil
		},
	} {
		backend.Handle(mux, "GET /prometheus/api/v1/"+path, formatError, h.limitConcurrency(handler))
		backend.Handle(mux, "POST /prometheus/api/v1/"+path, formatError, h.limitConcurrency(handler))
	}
}

func (h *handlers) limitConcurrency(handler compat.Handler) compat.Handler {
	return func(ctx context.Context, r *compat.Request) (any, error) {
		timeout, err := r.GetDuration("timeout", 0)
		if err != nil {
			return nil, err
		}
		errTimeout := status.Errorf(status.Unavailable, "the request exceeded its parameter timeout")
		ctx, cancel := context.WithTimeoutCause(ctx, cmp.Or(timeout, compat.MaxDuration), errTimeout)
		defer cancel()
		if err := h.inFlight.Acquire(ctx); err != nil {
			return nil, context.Cause(ctx)
		}
		defer h.inFlight.Release()
		response, err := handler(ctx, r)
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		return response, err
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

func parseQueryOptions(r *compat.Request) (promql.QueryOpts, error) {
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

func (h *handlers) handleInstantQuery(ctx context.Context, r *compat.Request) (any, error) {
	instant, timeErr := r.GetTime("time", time.Second, r.Now.UnixNano())
	options, optionsErr := parseQueryOptions(r)
	if err := cmp.Or(timeErr, optionsErr); err != nil {
		return nil, err
	}
	return h.evaluate(ctx, r, func(source *queryable, text string) (promql.Query, error) {
		return h.engine.NewInstantQuery(ctx, source, options, text, time.Unix(0, instant))
	})
}

func (h *handlers) handleRangeQuery(ctx context.Context, r *compat.Request) (any, error) {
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
	return h.evaluate(ctx, r, func(source *queryable, text string) (promql.Query, error) {
		return h.engine.NewRangeQuery(ctx, source, options, text, time.Unix(0, start), time.Unix(0, end), step)
	})
}

type queryConstructor = func(source *queryable, text string) (promql.Query, error)

// evaluate runs the parameter query as it is, and again in the forms of
// rewriteForDeltas if it selects a delta series. The replicas are read only once.
func (h *handlers) evaluate(ctx context.Context, r *compat.Request, newQuery queryConstructor) (any, error) {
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

func executeQuery(ctx context.Context, source *queryable, text string, newQuery queryConstructor) (any, error) {
	limit, err := source.request.GetCount("limit", math.MaxInt32, math.MaxInt32)
	if err != nil {
		return nil, err
	}
	prepared, err := newQuery(source, text)
	if err != nil {
		return nil, convertParseError(err)
	}
	// Close recycles the samples, so newResultEncoder copies them.
	defer prepared.Close()
	statement := prepared.Statement().(*parser.EvalStmt)
	source.slotCount = 0
	if source.slotsPerSeries, err = countSlotsPerSeries(statement); err != nil {
		return nil, err
	}
	if err := source.beginEvaluation(statement.Expr); err != nil {
		return nil, err
	}
	defer monitorRangeFunctions(ctx, statement.Expr)()
	result := prepared.Exec(ctx)
	if statusErr, ok := errors.AsType[*status.Error](result.Err); ok {
		return nil, statusErr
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
