package prometheus

import (
	"maps"
	"math"
	"regexp/syntax"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/torvik/tombline/internal/base/status"
)

// The PromQL engine counts no label bytes, and cannot be interrupted in label_replace.
// baseLabelBytes bounds the labels that an evaluation holds at once.
const (
	// maxLabelRegexWork bounds the bytes that label_replace matches times the instructions of its expression.
	maxLabelRegexWork = 1e9
	// numberLabelBytes approximates a label that holds a sample value.
	numberLabelBytes = 32
)

var (
	errLabelsTooLarge = status.Errorf(status.LimitExceeded,
		"the labels of the query can exceed %d bytes, or the limit that the loaded series raise it to: add matchers, or copy fewer labels with label_replace, label_join or a group modifier", baseLabelBytes)
	errLabelRegexTooSlow = status.Errorf(status.LimitExceeded,
		"the label bytes that label_replace reads times the instructions of its regular expression can exceed %d: add matchers or shorten the expression", int64(maxLabelRegexWork))
)

// labelSize bounds one label of a result, in bytes: the sum of its values, the longest
// of them, and the sum of its names.
type labelSize struct{ valueBytes, maxValueBytes, nameBytes float64 }

// labelBound bounds the labels of the result of an expression.
type labelBound struct {
	seriesCount float64
	sizes       map[string]labelSize
}

func (b *labelBound) measure() (sizeBytes float64) {
	for _, size := range b.sizes {
		sizeBytes += size.valueBytes + size.nameBytes
	}
	return sizeBytes
}

func (b *labelBound) addLabel(name string, added labelSize) {
	if b.sizes == nil {
		b.sizes = map[string]labelSize{}
	}
	size := b.sizes[name]
	b.sizes[name] = labelSize{size.valueBytes + added.valueBytes, max(size.maxValueBytes, added.maxValueBytes), size.nameBytes + added.nameBytes}
}

// addToEachSeries adds a label with a value of valueBytes to every series.
func (b *labelBound) addToEachSeries(name string, valueBytes float64) {
	b.addLabel(name, labelSize{b.seriesCount * valueBytes, valueBytes, b.seriesCount * float64(len(name))})
}

// addConcatenation adds the label name, whose value has constantBytes and those of the labels sources.
func (b *labelBound) addConcatenation(name string, constantBytes int, sources []string) {
	added := labelSize{b.seriesCount * float64(constantBytes), float64(constantBytes), b.seriesCount * float64(len(name))}
	for _, source := range sources {
		added.valueBytes += b.sizes[source].valueBytes
		added.maxValueBytes += b.sizes[source].maxValueBytes
	}
	// A series keeps either its old value or the new one, and added covers both if name is a source.
	if slices.Contains(sources, name) {
		delete(b.sizes, name)
	}
	b.addLabel(name, added)
}

// labelEstimator follows the order in which the engine evaluates an expression.
type labelEstimator struct {
	// selections holds the series of the selectors that follow.
	selections [][]*series
	// slotsPerSeries is the result of countSlotsPerSeries.
	slotsPerSeries int64
	regexWork      float64
	budget         *budget
	err            error
}

// checkLabelCost returns status.LimitExceeded if the labels of expression can exceed a limit.
// selections is nil, or has the series of each selector.
func checkLabelCost(expression parser.Expr, selections [][]*series, slotsPerSeries int64, loaded *budget) error {
	estimator := &labelEstimator{selections: selections, slotsPerSeries: slotsPerSeries, budget: loaded}
	estimator.estimateNode(expression, 0)
	return estimator.err
}

// estimateNode takes heldBytes, the labels of the results that wait for that of node.
func (e *labelEstimator) estimateNode(node parser.Node, heldBytes float64) (bound labelBound) {
	var operands []labelBound
	operandBytes := 0.0
	for child := range parser.ChildrenIter(node) {
		if operands = append(operands, e.estimateNode(child, heldBytes+operandBytes)); e.err != nil {
			return bound
		}
		operandBytes += operands[len(operands)-1].measure()
	}
	// Most nodes have one operand with labels, which they keep.
	for _, operand := range operands {
		if operand.seriesCount > 0 && bound.seriesCount == 0 {
			bound = operand
		}
	}
	switch node := node.(type) {
	case *parser.VectorSelector:
		if len(e.selections) > 0 {
			bound, e.selections = measureSelection(e.selections[0]), e.selections[1:]
		}
	case *parser.AggregateExpr:
		e.applyAggregation(node, &bound)
	case *parser.BinaryExpr:
		if node.VectorMatching != nil && node.LHS.Type() == parser.ValueTypeVector && node.RHS.Type() == parser.ValueTypeVector {
			bound = joinBounds(node, operands[0], operands[1])
		}
	case *parser.Call:
		e.applyCall(node, &bound)
	}
	if isAdmitted, err := e.budget.admitExpansion(heldBytes+bound.measure(), baseLabelBytes); !isAdmitted {
		e.err = errLabelsTooLarge
	} else if err != nil {
		e.err = err
	}
	return bound
}

func measureSelection(selected []*series) labelBound {
	bound := labelBound{seriesCount: float64(len(selected))}
	// Adjacent series mostly have the same names, so the sums are by position until a name changes.
	var names []string
	var sizes []labelSize
	for _, s := range selected {
		index := 0
		s.Metric.Range(func(label labels.Label) {
			if index == len(names) {
				names, sizes = append(names, label.Name), append(sizes, labelSize{})
			} else if names[index] != label.Name {
				bound.addLabel(names[index], sizes[index])
				names[index], sizes[index] = label.Name, labelSize{}
			}
			size, valueBytes := &sizes[index], float64(len(label.Value))
			*size, index = labelSize{size.valueBytes + valueBytes, max(size.maxValueBytes, valueBytes), size.nameBytes + float64(len(label.Name))}, index+1
		})
	}
	for index, name := range names {
		bound.addLabel(name, sizes[index])
	}
	return bound
}

func (e *labelEstimator) applyAggregation(aggregation *parser.AggregateExpr, bound *labelBound) {
	switch aggregation.Op {
	case parser.TOPK, parser.BOTTOMK, parser.LIMITK, parser.LIMIT_RATIO:
		return
	}
	maps.DeleteFunc(bound.sizes, func(name string, _ labelSize) bool {
		return slices.Contains(aggregation.Grouping, name) == aggregation.Without
	})
	if aggregation.Op != parser.COUNT_VALUES {
		if len(bound.sizes) == 0 {
			bound.seriesCount = min(bound.seriesCount, 1)
		}
		return
	}
	// Each step of each series can make a new one.
	stepCount := math.Sqrt(float64(e.slotsPerSeries))
	bound.seriesCount *= stepCount
	for name, size := range bound.sizes {
		bound.sizes[name] = labelSize{size.valueBytes * stepCount, size.maxValueBytes, size.nameBytes * stepCount}
	}
	bound.addToEachSeries(getStringArgument(aggregation.Param), numberLabelBytes)
}

func joinBounds(binary *parser.BinaryExpr, left, right labelBound) labelBound {
	if binary.Op == parser.LOR {
		left.seriesCount += right.seriesCount
		for name, size := range right.sizes {
			left.addLabel(name, size)
		}
	}
	if binary.VectorMatching.Card == parser.CardOneToMany {
		left, right = right, left
	}
	for _, name := range binary.VectorMatching.Include {
		left.addToEachSeries(name, right.sizes[name].maxValueBytes)
	}
	return left
}

func (e *labelEstimator) applyCall(call *parser.Call, bound *labelBound) {
	texts := make([]string, len(call.Args))
	for index, argument := range call.Args {
		texts[index] = getStringArgument(argument)
	}
	switch call.Func.Name {
	case "label_replace":
		name, replacement, source, pattern := texts[1], texts[2], texts[3], texts[4]
		if e.regexWork += bound.sizes[source].valueBytes * float64(countInstructions(pattern)); e.regexWork > maxLabelRegexWork {
			e.err = errLabelRegexTooSlow
		}
		bound.addConcatenation(name, len(replacement), slices.Repeat([]string{source}, strings.Count(replacement, "$")))
	case "label_join":
		name, separator, sources := texts[1], texts[2], texts[3:]
		bound.addConcatenation(name, len(separator)*len(sources), sources)
	case "absent", "absent_over_time":
		// The one series has the labels of the equality matchers.
		*bound = labelBound{seriesCount: 1}
		for _, matcher := range slices.Concat(parser.ExtractSelectors(call)...) {
			bound.addToEachSeries(matcher.Name, float64(len(matcher.Value)))
		}
	default:
		// vector and the functions of time return a series without an operand that has one.
		if call.Type() == parser.ValueTypeVector {
			bound.seriesCount = max(bound.seriesCount, 1)
		} else {
			*bound = labelBound{}
		}
	}
}

// getStringArgument returns "" unless argument is a string.
func getStringArgument(argument parser.Expr) string {
	switch argument := argument.(type) {
	case *parser.StringLiteral:
		return argument.Val
	case *parser.ParenExpr:
		return getStringArgument(argument.Expr)
	case *parser.StepInvariantExpr:
		return getStringArgument(argument.Expr)
	}
	return ""
}

// countInstructions returns 0 if pattern is invalid, which the engine reports.
func countInstructions(pattern string) int {
	parsed, err := syntax.Parse(anchorPattern(pattern), syntax.Perl)
	if err != nil {
		return 0
	}
	program, err := syntax.Compile(parsed.Simplify())
	if err != nil {
		return 0
	}
	return len(program.Inst)
}
