package prometheus

import (
	"context"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
)

// The PromQL engine calls a function of a range vector for all steps of a series before it
// checks its context or counts the result. So each such function is wrapped in both checks.

// minMonitoredFloatCount is the smallest range of floats whose calls are checked.
const minMonitoredFloatCount = 64

// callMonitor is the state of one parser.Call of a running query.
type callMonitor struct {
	ctx            context.Context
	maxSampleCount int
	// seriesBytes is the size of the histograms that the call has returned for the current
	// series, whose latest step has the time stepTime.
	seriesBytes int
	stepTime    int64
}

// callMonitors maps the address of the first argument of a call to its *callMonitor.
// The arguments are all that a function receives of its query.
var callMonitors sync.Map

func init() {
	for name, function := range promql.FunctionCalls {
		if function != nil && takesRangeVector(parser.Functions[name]) {
			promql.FunctionCalls[name] = wrapRangeFunction(function)
		}
	}
}

func takesRangeVector(function *parser.Function) bool {
	return function != nil && slices.Contains(function.ArgTypes, parser.ValueTypeMatrix)
}

// wrapRangeFunction reports an error as the functions of the engine do: by a panic that the engine recovers.
func wrapRangeFunction(function promql.FunctionCall) promql.FunctionCall {
	return func(vectors []promql.Vector, matrix promql.Matrix, arguments parser.Expressions, helper *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		result, warnings := function(vectors, matrix, arguments, helper)
		if len(matrix) == 0 || len(matrix[0].Floats) < minMonitoredFloatCount && len(matrix[0].Histograms) == 0 {
			return result, warnings
		}
		if monitor, isMonitored := callMonitors.Load(&arguments[0]); isMonitored {
			if err := monitor.(*callMonitor).checkStep(helper.Ts, result); err != nil {
				panic(err)
			}
		}
		return result, warnings
	}
}

func (m *callMonitor) checkStep(stepTime int64, result promql.Vector) error {
	if stepTime <= m.stepTime {
		m.seriesBytes = 0
	}
	if m.stepTime = stepTime; len(result) > 0 && result[0].H != nil {
		m.seriesBytes += result[0].H.Size()
	}
	if m.seriesBytes > m.maxSampleCount*floatBytes {
		return promql.ErrTooManySamples("query execution")
	}
	return m.ctx.Err()
}

// monitorRangeFunctions makes the calls of expression end with ctx, until the call of stop.
func monitorRangeFunctions(ctx context.Context, expression parser.Expr, maxSampleCount int) (stop func()) {
	var keys []*parser.Expr
	parser.Inspect(expression, func(node parser.Node, _ []parser.Node) error {
		if call, isCall := node.(*parser.Call); isCall && takesRangeVector(call.Func) {
			keys = append(keys, &call.Args[0])
			callMonitors.Store(&call.Args[0], &callMonitor{ctx: ctx, maxSampleCount: maxSampleCount})
		}
		return nil
	})
	return func() {
		for _, key := range keys {
			callMonitors.Delete(key)
		}
	}
}
