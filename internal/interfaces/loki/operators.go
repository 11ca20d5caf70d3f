package loki

import (
	"context"
	"errors"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	promqlparser "github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/query"
)

// maxSampleCount bounds the points of the operands and of the result of an operator.
const maxSampleCount = 2*maxPointCount + 100_000

// The operators and vector aggregations of LogQL are those of PromQL, so its engine evaluates them. It
// sees step N at second N, and with its short lookback no sample of an earlier step.
var (
	operatorParser = promqlparser.NewParser(promqlparser.Options{})
	operatorEngine = promql.NewEngine(promql.EngineOpts{MaxSamples: maxSampleCount, Timeout: query.Timeout, LookbackDelta: time.Millisecond, Parser: operatorParser})
)

// operatorLabelPrefix precedes each label in the engine, which would otherwise treat one such as __name__ specially.
const operatorLabelPrefix = "label_"

// checkOperands validates the types in a result of parseMetric, and reports whether it is a scalar.
func checkOperands(text string) (isScalar bool, _ error) {
	parsed, err := operatorParser.ParseExpr(text)
	if err == nil {
		return parsed.Type() == promqlparser.ValueTypeScalar, nil
	}
	message := "a label or a modifier of a binary operator is invalid"
	// The other messages can quote the query.
	for _, cause := range []string{
		"comparisons between scalars must use BOOL modifier", "bool modifier can only be used on comparison operators", "not allowed in binary scalar expression",
		"vector matching only allowed between instant vectors", "no grouping allowed", "expected type instant vector", "must not occur in ON and GROUP clause at once",
	} {
		if strings.Contains(err.Error(), cause) {
			message = "invalid operands: " + cause
		}
	}
	return false, status.Errorf(status.InvalidArgument, "LogQL error: %s", message)
}

// rangeQuerier returns the results of the range aggregations by formatRangeName.
type rangeQuerier struct {
	storage.Querier
	times   steps
	results [][]*series
}

func (q *rangeQuerier) Select(_ context.Context, _ bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	index, _ := strconv.Atoi(strings.TrimPrefix(matchers[0].Value, "range")) // parseMetric has written it.
	return &rangeSeriesSet{times: q.times, remaining: q.results[index]}
}

type rangeSeriesSet struct {
	times     steps
	current   *series
	remaining []*series
}

func (s *rangeSeriesSet) Next() bool {
	if len(s.remaining) == 0 {
		return false
	}
	s.current, s.remaining = s.remaining[0], s.remaining[1:]
	return true
}

func (s *rangeSeriesSet) At() storage.Series {
	points := make([]promql.FPoint, len(s.current.Values))
	for index, p := range s.current.Values {
		points[index] = promql.FPoint{T: (p.time - s.times.start) / max(s.times.interval, 1) * 1000, F: p.value}
	}
	builder := labels.NewScratchBuilder(len(s.current.Metric))
	for name, value := range s.current.Metric {
		builder.Add(operatorLabelPrefix+name, value)
	}
	builder.Sort()
	return promql.NewStorageSeries(promql.Series{Metric: builder.Labels(), Floats: points})
}

func (*rangeSeriesSet) Err() error                        { return nil }
func (*rangeSeriesSet) Warnings() annotations.Annotations { return nil }

// applyOperators evaluates parsed.operators on the result of each of parsed.ranges.
func (e *evaluation) applyOperators(ctx context.Context, parsed parsedQuery, results [][]*series) ([]*series, error) {
	// The engine holds a copy of the operands, and a result of at most their size.
	if err := e.chargeMemory(2 * int(e.seriesCount*e.times.count) * pointBytes); err != nil {
		return nil, err
	}
	root, err := operatorParser.ParseExpr(parsed.operators)
	if err != nil {
		return nil, convertOperatorError(err)
	}
	querier := &rangeQuerier{storage.NoopQuerier(), e.times, results}
	if err := e.replaceDivisors(ctx, querier, root); err != nil {
		return nil, err
	}
	matrix, err := e.evaluateExpression(ctx, querier, root)
	if !parsed.isSorted || e.times.count > 1 {
		seriesByLabels := map[string]*series{}
		for _, s := range matrix {
			seriesByLabels[s.Metric.format()] = s
		}
		matrix = listByKey(seriesByLabels)
	}
	return matrix, err
}

// replaceDivisors evaluates each divisor in node, and puts in its position a range whose zeros
// are NaN. A division by zero is then NaN as in Loki, and not infinite as in PromQL.
func (e *evaluation) replaceDivisors(ctx context.Context, querier *rangeQuerier, node promqlparser.Node) error {
	for _, child := range promqlparser.Children(node) {
		if err := e.replaceDivisors(ctx, querier, child); err != nil {
			return err
		}
	}
	division, isBinary := node.(*promqlparser.BinaryExpr)
	if !isBinary || division.Op != promqlparser.DIV {
		return nil
	}
	divisor, err := e.evaluateExpression(ctx, querier, division.RHS)
	if err != nil {
		return err
	}
	for _, s := range divisor {
		if err := e.chargeMemory(len(s.Values) * pointBytes); err != nil {
			return err
		}
		for index := range s.Values {
			if s.Values[index].value == 0 {
				s.Values[index].value = math.NaN()
			}
		}
	}
	if division.RHS.Type() == promqlparser.ValueTypeScalar {
		division.RHS = &promqlparser.ParenExpr{Expr: &promqlparser.NumberLiteral{Val: divisor[0].Values[0].value}}
	} else {
		division.RHS = &promqlparser.VectorSelector{Name: formatRangeName(len(querier.results))}
		querier.results = append(querier.results, divisor)
	}
	return nil
}

// evaluateExpression returns the series of root in the order of the engine.
func (e *evaluation) evaluateExpression(ctx context.Context, querier *rangeQuerier, root promqlparser.Expr) ([]*series, error) {
	source := storage.QueryableFunc(func(int64, int64) (storage.Querier, error) { return querier, nil })
	// Only an instant query keeps the order of sort.
	prepared, err := operatorEngine.NewInstantQuery(ctx, source, nil, root.String(), time.Unix(0, 0))
	if e.times.count > 1 {
		prepared, err = operatorEngine.NewRangeQuery(ctx, source, nil, root.String(), time.Unix(0, 0), time.Unix(e.times.count-1, 0), time.Second)
	}
	if err != nil {
		return nil, convertOperatorError(err)
	}
	defer prepared.Close()
	result := prepared.Exec(ctx)
	if result.Err != nil {
		return nil, convertOperatorError(result.Err)
	}
	matrix, _ := result.Value.(promql.Matrix)
	switch value := result.Value.(type) {
	case promql.Scalar:
		matrix = promql.Matrix{{Floats: []promql.FPoint{{F: value.V}}}}
	case promql.Vector:
		for _, sample := range value {
			matrix = append(matrix, promql.Series{Metric: sample.Metric, Floats: []promql.FPoint{{F: sample.F}}})
		}
	}
	converted := make([]*series, len(matrix))
	for index, source := range matrix {
		target := &series{Metric: labelSet{}, Values: make([]point, len(source.Floats))}
		source.Metric.Range(func(label labels.Label) {
			target.Metric[strings.TrimPrefix(label.Name, operatorLabelPrefix)] = label.Value
		})
		for index, p := range source.Floats {
			target.Values[index] = point{e.times.getTime(p.T / 1000), p.F}
		}
		converted[index] = target
	}
	return converted, nil
}

// convertOperatorError drops the text of err, which can hold label values (I10).
func convertOperatorError(err error) error {
	if _, isTooLarge := errors.AsType[promql.ErrTooManySamples](err); isTooLarge {
		return status.Errorf(status.LimitExceeded, "the operators hold more than %d points: raise step, add filters or sum by fewer labels", maxSampleCount)
	}
	_, isTimeout := errors.AsType[promql.ErrQueryTimeout](err)
	if _, isCanceled := errors.AsType[promql.ErrQueryCanceled](err); isTimeout || isCanceled || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return status.Errorf(status.Unavailable, "the operators were canceled or exceeded the timeout of %s: raise step or sum by fewer labels", query.Timeout)
	}
	return status.Errorf(status.InvalidArgument, "LogQL error: several series of a binary operator have the same matching labels: aggregate them, or use group_left or group_right")
}
