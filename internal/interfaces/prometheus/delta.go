package prometheus

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/torvik/tombline/internal/base/status"
)

// A matcher on temporalityLabel tells queryable.Select which series its caller
// can evaluate. Without one, a delta series is errDelta.
const (
	temporalityLabel = "__tombline_temporality__"
	selectCumulative = "cumulative"
	selectDelta      = "delta"
	selectBoth       = "both"
	// requireDelta makes a cumulative series errMixed.
	requireDelta = "only_delta"
)

var errDelta = status.Errorf(status.LimitExceeded,
	"a selector matches a metric with delta temporality, which is supported only as the argument of rate, increase, sum_over_time or count_over_time")

var errMixed = status.Errorf(status.LimitExceeded, "a selector of delta series matches a cumulative series")

// rewriteForDeltas returns expression, which it modifies, with each function that
// has a meaning for delta series in a form that evaluates them: the increase
// over a range is the sum of the deltas in it, without extrapolation. Unless
// isMixed, the form is faster and rate and increase accept only delta series.
func rewriteForDeltas(expression parser.Expr, isMixed bool) parser.Expr {
	switch e := expression.(type) {
	case *parser.AggregateExpr:
		_, isCall := e.Expr.(*parser.Call)
		e.Expr, e.Param = rewriteForDeltas(e.Expr, isMixed), rewriteForDeltas(e.Param, isMixed)
		// The sum of rates divides once for each group, not for each series.
		if parenthesized, ok := e.Expr.(*parser.ParenExpr); ok && isCall && !isMixed && e.Op == parser.SUM {
			if division, ok := parenthesized.Expr.(*parser.BinaryExpr); ok {
				e.Expr, division.LHS = division.LHS, e
				return parenthesized
			}
		}
	case *parser.BinaryExpr:
		e.LHS, e.RHS = rewriteForDeltas(e.LHS, isMixed), rewriteForDeltas(e.RHS, isMixed)
	case *parser.ParenExpr:
		e.Expr = rewriteForDeltas(e.Expr, isMixed)
	case *parser.SubqueryExpr:
		e.Expr = rewriteForDeltas(e.Expr, isMixed)
	case *parser.UnaryExpr:
		e.Expr = rewriteForDeltas(e.Expr, isMixed)
	case *parser.Call:
		for index, argument := range e.Args {
			e.Args[index] = rewriteForDeltas(argument, isMixed)
		}
		if len(e.Args) == 1 {
			if matrix, ok := e.Args[0].(*parser.MatrixSelector); ok && matrix.RangeExpr == nil {
				return rewriteCall(e, matrix, isMixed)
			}
		}
	}
	return expression
}

// setTemporalityLabel returns vector with value as its temporalityLabel. An empty value removes that label.
func setTemporalityLabel(vector parser.Expr, value string) parser.Expr {
	arguments := parser.Expressions{vector}
	for _, text := range [...]string{temporalityLabel, value, "", ""} {
		arguments = append(arguments, &parser.StringLiteral{Val: text})
	}
	return &parser.Call{Func: parser.Functions["label_replace"], Args: arguments}
}

func rewriteCall(call *parser.Call, matrix *parser.MatrixSelector, isMixed bool) parser.Expr {
	buildCall := func(function, temporality string) parser.Expr {
		vector := *matrix.VectorSelector.(*parser.VectorSelector)
		vector.LabelMatchers = append(slices.Clone(vector.LabelMatchers), labels.MustNewMatcher(labels.MatchEqual, temporalityLabel, temporality))
		return &parser.Call{Func: parser.Functions[function], Args: parser.Expressions{&parser.MatrixSelector{VectorSelector: &vector, Range: matrix.Range}}}
	}
	switch function := call.Func.Name; function {
	case "sum_over_time", "count_over_time":
		return buildCall(function, selectBoth)
	case "rate", "increase":
		deltas := buildCall("sum_over_time", requireDelta)
		if isMixed {
			deltas = buildCall("sum_over_time", selectDelta)
		}
		if function == "rate" {
			deltas = &parser.BinaryExpr{Op: parser.DIV, LHS: deltas, RHS: &parser.NumberLiteral{Val: matrix.Range.Seconds()}}
		}
		if isMixed {
			// "or" would drop a delta series with the labels of a cumulative one. Like this, they collide as two cumulative series do.
			union := &parser.BinaryExpr{Op: parser.LOR, LHS: buildCall(function, selectCumulative), RHS: setTemporalityLabel(deltas, selectDelta)}
			deltas = setTemporalityLabel(union, "")
		}
		return &parser.ParenExpr{Expr: deltas}
	}
	return call
}
