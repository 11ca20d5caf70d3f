package prometheus

import (
	"cmp"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/torvik/tombline/internal/base/status"
)

// The PromQL engine allocates a slot for every step of a series before it counts
// a sample, so its own limit does not bound its memory.
// baseSlotCount bounds the selected series times the slots of each, of 16 bytes.
// maxSubqueryStepCount bounds the steps of a subquery over the whole time range.
const maxSubqueryStepCount = 100_000

var errTooManySlots = status.Errorf(status.LimitExceeded,
	"the selected series times the steps (squared, with count_values) exceed %d, or the limit that the loaded samples raise it to: raise step or add matchers", baseSlotCount)

// countSlotsPerSeries returns the most slots that statement allocates for one selected series.
func countSlotsPerSeries(statement *parser.EvalStmt) (int64, error) {
	// The sum of nested ranges can overflow a time.Duration.
	span := statement.End.Sub(statement.Start).Seconds()
	stepCount, hasCountValues := 1.0, false
	if statement.Interval > 0 {
		stepCount += span / statement.Interval.Seconds()
	}
	parser.Inspect(statement.Expr, func(node parser.Node, ancestors []parser.Node) error {
		switch node := node.(type) {
		case *parser.AggregateExpr:
			hasCountValues = hasCountValues || node.Op == parser.COUNT_VALUES
		case *parser.SubqueryExpr:
			subquerySpan := span + node.Range.Seconds()
			for _, ancestor := range ancestors {
				if outer, isSubquery := ancestor.(*parser.SubqueryExpr); isSubquery {
					subquerySpan += outer.Range.Seconds()
				}
			}
			stepCount = max(stepCount, subquerySpan/max(cmp.Or(node.Step, subqueryStep).Truncate(time.Millisecond), 1).Seconds())
		}
		return nil
	})
	if stepCount > maxSubqueryStepCount {
		return 0, status.Errorf(status.LimitExceeded, "a subquery has more than %d steps: raise its step", maxSubqueryStepCount)
	}
	// count_values can make a new series at every step.
	if hasCountValues {
		stepCount *= stepCount
	}
	if stepCount > baseSlotCount {
		return 0, errTooManySlots
	}
	return int64(stepCount), nil
}
