package loki

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/torvik/tombline/internal/interfaces/compat"
	"github.com/torvik/tombline/internal/roles/query/expression"
)

// A query has at most maxRangeCount range aggregations, each of which is a scan, and maxOperatorCount binary operators.
const maxRangeCount, maxOperatorCount = 16, 64

const (
	lineFunctions      = "count_over_time rate bytes_over_time bytes_rate absent_over_time"
	unwrappedFunctions = "rate sum_over_time absent_over_time " + groupableFunctions
	groupableFunctions = "avg_over_time min_over_time max_over_time quantile_over_time"
	aggregations       = "sum avg min max count stddev stdvar topk bottomk sort sort_desc"
	binaryOperators    = "+ - * / % ^ == != > >= < <= and or unless"
)

// combinedFunctions has, for an aggregation, the range functions whose result for a group of
// series is that aggregation of their results for each series.
var combinedFunctions = map[string]string{
	"sum": "count_over_time rate bytes_over_time bytes_rate sum_over_time", "min": "min_over_time", "max": "max_over_time",
}

// scaledRange matches a result of parseMetric that multiplies or divides one range by numbers, and so commutes with sum.
var scaledRange = regexp.MustCompile(`^(?:\([-+.0-9e]+\) \* )*range\d+(?: [*/] \([-+.0-9e]+\))*$`)

func containsWord(words, word string) bool { return slices.Contains(strings.Fields(words), word) }

// grouping is a by or without clause.
type grouping struct {
	labels    []string
	isWithout bool
}

// rangeAggregation is a function of the lines of each series in a sliding window.
type rangeAggregation struct {
	logQuery
	function       string
	quantile       float64
	window, offset time.Duration
	// unwrapped, unless nil, is the key of the sample values.
	unwrapped      *expression.Key
	unwrappedLabel string
	// grouping, unless nil, merges the series.
	grouping *grouping
	// isAggregated is set if grouping is that of an aggregation around it.
	isAggregated bool
	// keepsErrors is set if the query asks for the samples with labelError. Otherwise one of them fails it.
	keepsErrors bool
}

// formatRangeName returns the metric name that stands for a range aggregation in PromQL.
func formatRangeName(index int) string { return "range" + strconv.Itoa(index) }

func formatLabelList(labels []string) string {
	quoted := make([]string, len(labels))
	for index, label := range labels {
		quoted[index] = operatorLabelPrefix + label
	}
	return "(" + strings.Join(quoted, ",") + ")"
}

// parseMetric returns an expression as PromQL, whose operators have the same precedence.
func (p *parser) parseMetric(depth int) string {
	text := p.parseOperand(depth)
	for p.isAt(binaryOperators) {
		if p.operatorCount++; p.operatorCount > maxOperatorCount {
			p.fail(fmt.Sprintf("the query has more than %d binary operators", maxOperatorCount))
		}
		if text += " " + strings.ToLower(p.advance().text); p.accept("bool") {
			text += " bool"
		}
		for _, keywords := range []string{"on ignoring", "group_left group_right"} {
			if !p.isAt(keywords) {
				break
			}
			keyword, labels := strings.ToLower(p.advance().text), []string(nil)
			if keywords == "on ignoring" || p.isBeforeLabelList() {
				labels = p.parseLabelList()
			}
			text += " " + keyword + formatLabelList(labels)
		}
		text += " " + p.parseOperand(depth)
	}
	return text
}

// isBeforeLabelList tells a list of labels from an operand in parentheses.
func (p *parser) isBeforeLabelList() bool {
	lookahead := *p
	lookahead.parseLabelList()
	return lookahead.err == nil
}

func (p *parser) parseOperand(depth int) (text string) {
	p.checkDepth(depth)
	switch {
	case p.accept("("):
		if text = p.parseMetric(depth + 1); strings.Contains(text, " ") {
			text = "(" + text + ")"
		}
		p.expect(")")
	case p.isAt(lineFunctions + " " + unwrappedFunctions):
		return p.parseRange()
	case p.isAt(aggregations):
		return p.parseAggregation(depth)
	case p.accept("vector"):
		p.expect("(")
		text = fmt.Sprintf("vector(%g)", p.parseNumber())
		p.expect(")")
	case p.accept("+") || p.isAt("-") || p.current.kind == tokenNumber:
		return fmt.Sprintf("(%g)", p.parseNumber())
	case p.isAt("{"):
		p.fail("a log query is no operand: put it in a function such as count_over_time")
	default:
		p.failUnexpected("a stream selector, a function or a number")
	}
	return text
}

func (p *parser) parseAggregation(depth int) string {
	operator, firstRange := strings.ToLower(p.advance().text), len(p.ranges)
	clause, parameter := p.parseGrouping(), ""
	p.expect("(")
	if containsWord("topk bottomk", operator) {
		count, err := strconv.ParseUint(p.current.text, 10, 31)
		if p.current.kind != tokenNumber || err != nil || count == 0 {
			p.fail("expected a positive integer")
		}
		p.advance()
		p.expect(",")
		parameter = fmt.Sprint(count, ",")
	}
	operand := p.parseMetric(depth + 1)
	if p.expect(")"); clause == nil {
		clause = p.parseGrouping()
	}
	if strings.HasPrefix(operator, "sort") {
		if p.isSorted = true; clause != nil {
			p.fail(operator + " takes no grouping")
		}
		return operator + "(" + operand + ")"
	}
	clause = cmp.Or(clause, new(grouping))
	for _, r := range p.ranges[firstRange:] {
		r.keepsErrors = r.keepsErrors || !clause.isWithout && slices.Contains(clause.labels, labelError)
	}
	isRange := operand == formatRangeName(firstRange)
	if (isRange || operator == "sum" && scaledRange.MatchString(operand)) && p.ranges[firstRange].grouping == nil && containsWord(combinedFunctions[operator], p.ranges[firstRange].function) {
		if p.ranges[firstRange].grouping, p.ranges[firstRange].isAggregated = clause, true; isRange {
			return operand
		}
		return "(" + operand + ")"
	}
	if clause.isWithout {
		return operator + " without" + formatLabelList(clause.labels) + "(" + parameter + operand + ")"
	}
	return operator + " by" + formatLabelList(clause.labels) + "(" + parameter + operand + ")"
}

// parseGrouping returns nil if no clause follows.
func (p *parser) parseGrouping() *grouping {
	if !p.isAt("by without") {
		return nil
	}
	isWithout := strings.EqualFold(p.advance().text, "without")
	return &grouping{labels: p.parseLabelList(), isWithout: isWithout}
}

func (p *parser) parseLabelList() (labels []string) {
	p.expect("(")
	for hasLabel := !p.isAt(")"); hasLabel; hasLabel = p.accept(",") {
		labels = append(labels, p.parseLabel())
	}
	p.expect(")")
	return labels
}

func (p *parser) parseRange() string {
	r := &rangeAggregation{function: strings.ToLower(p.advance().text)}
	if p.ranges = append(p.ranges, r); len(p.ranges) > maxRangeCount {
		p.fail(fmt.Sprintf("the query has more than %d range aggregations", maxRangeCount))
	}
	if p.expect("("); r.function == "quantile_over_time" {
		if r.quantile = p.parseNumber(); r.quantile < 0 || r.quantile > 1 {
			p.fail("expected a quantile from 0 to 1")
		}
		p.expect(",")
	}
	isParenthesized := p.accept("(")
	p.logs = logQuery{}
	p.parseSelector()
	if p.parseRangePipeline(r); isParenthesized {
		p.expect(")")
	}
	p.expect("[")
	if r.window = p.parseDuration(); r.window == 0 {
		p.fail("expected a positive duration such as 5m")
	}
	if p.expect("]"); p.accept("offset") {
		if p.accept("-") {
			r.offset = -p.parseDuration()
		} else {
			r.offset = p.parseDuration()
		}
	}
	p.parseRangePipeline(r)
	if r.logQuery = p.logs; r.unwrapped == nil && !containsWord(lineFunctions, r.function) {
		p.fail(r.function + " needs the stage unwrap")
	} else if r.unwrapped != nil && !containsWord(unwrappedFunctions, r.function) {
		p.fail(r.function + " takes no stage unwrap")
	}
	p.expect(")")
	r.keepsErrors = slices.ContainsFunc(r.conditions, condition.asksForErrors)
	if r.grouping = p.parseGrouping(); r.grouping != nil && !containsWord(groupableFunctions, r.function) {
		p.fail(r.function + " takes no grouping: put it in sum")
	}
	return formatRangeName(len(p.ranges) - 1)
}

// parseRangePipeline parses stages, then optionally unwrap and the label filters after it.
func (p *parser) parseRangePipeline(r *rangeAggregation) {
	if r.unwrapped == nil {
		if p.parsePipeline(); !p.isBeforeUnwrap() {
			return
		}
		p.advance()
		p.advance()
		r.unwrappedLabel = p.parseLabel()
		conversion := map[string]expression.Function{
			"duration": expression.FunctionSeconds, "duration_seconds": expression.FunctionSeconds, "bytes": expression.FunctionBytes,
		}[r.unwrappedLabel]
		if conversion != "" && p.accept("(") {
			r.unwrappedLabel = p.parseLabel()
			p.expect(")")
		} else {
			conversion = expression.FunctionNumber
		}
		if p.err != nil {
			return
		}
		r.unwrapped = new(expression.NewComputedKey(expression.FunctionSample, string(conversion), p.logs.stages.resolveKey(r.unwrappedLabel)))
	}
	for p.accept("|") {
		conditions, sample := p.parseAlternatives(0), r.unwrapped.Computation
		if slices.ContainsFunc(conditions, condition.rejectsErrors) {
			sample.Function = expression.FunctionLenientSample
		} else if slices.ContainsFunc(conditions, func(c condition) bool {
			return c.containsCondition(func(nested condition) bool { return nested.label == labelError })
		}) {
			// Only such a filter pays for a second conversion, which sets the label.
			conversion := condition{label: r.unwrappedLabel, operator: expression.Equal, value: "0", isNumber: true, isSample: true, function: expression.Function(sample.Text)}
			p.logs.stages, _ = p.bindConditions([]condition{conversion}, p.logs.stages, sampleError)
		}
		p.addFilter(conditions)
	}
}

func (p *parser) isBeforeUnwrap() bool {
	lookahead := *p
	return lookahead.accept("|") && lookahead.isAt("unwrap") && !lookahead.isBeforeComparison()
}

func (p *parser) parseDuration() time.Duration {
	duration, ok := compat.ParseDuration(p.current.text)
	if !ok || p.current.kind != tokenNumber {
		p.fail("expected a positive duration such as 5m")
	}
	p.advance()
	return duration
}
