package loki

import (
	"cmp"
	"fmt"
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
	// usedLabels are named by the operations around it, up to the first that discards labels, which sets isEnclosed.
	usedLabels []string
	isEnclosed bool
}

// formatRangeName returns the metric name that stands for a range aggregation in PromQL.
func formatRangeName(index int) string { return "range" + strconv.Itoa(index) }

func formatLabelList(labels []string) string {
	quoted := make([]string, len(labels))
	for index, label := range labels {
		quoted[index] = strconv.Quote(label)
	}
	return "(" + strings.Join(quoted, ",") + ")"
}

// parseMetric returns an expression as PromQL, whose operators have the same precedence.
func (p *parser) parseMetric(depth int) string {
	firstRange := len(p.ranges)
	text := p.parseOperand(depth)
	for p.isAt(binaryOperators) {
		if p.operatorCount++; p.operatorCount > maxOperatorCount {
			p.fail(fmt.Sprintf("the query has more than %d binary operators", maxOperatorCount))
		}
		if text += " " + strings.ToLower(p.advance().text); p.accept("bool") {
			text += " bool"
		}
		var usedLabels []string
		for _, keywords := range []string{"on ignoring", "group_left group_right"} {
			if !p.isAt(keywords) {
				break
			}
			keyword, labels := strings.ToLower(p.advance().text), []string(nil)
			if keywords == "on ignoring" || p.isBeforeLabelList() {
				labels = p.parseLabelList()
			}
			if text += " " + keyword + formatLabelList(labels); keyword != "ignoring" {
				usedLabels = append(usedLabels, labels...)
			}
		}
		text += " " + p.parseOperand(depth)
		p.useLabels(firstRange, usedLabels, false)
	}
	return text
}

// isBeforeLabelList tells a list of labels from an operand in parentheses.
func (p *parser) isBeforeLabelList() bool {
	lookahead := *p
	lookahead.parseLabelList()
	return lookahead.err == nil
}

// useLabels makes the series of the ranges from firstRange on have labels.
func (p *parser) useLabels(firstRange int, labels []string, discardsOthers bool) {
	for _, r := range p.ranges[firstRange:] {
		if !r.isEnclosed {
			r.usedLabels, r.isEnclosed = append(r.usedLabels, labels...), discardsOthers
		}
	}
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
	selectsSeries := containsWord("topk bottomk sort sort_desc", operator)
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
	if operand == formatRangeName(firstRange) && p.ranges[firstRange].grouping == nil && containsWord(combinedFunctions[operator], p.ranges[firstRange].function) {
		p.ranges[firstRange].grouping = clause
		return operand
	}
	if clause.isWithout {
		return operator + " without" + formatLabelList(clause.labels) + "(" + parameter + operand + ")"
	}
	p.useLabels(firstRange, clause.labels, !selectsSeries)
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
		labels = append(labels, p.expectKind(tokenIdentifier, "a label name"))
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
		r.unwrappedLabel = p.expectKind(tokenIdentifier, "a label name")
		conversion := map[string]expression.Function{
			"duration": expression.FunctionSeconds, "duration_seconds": expression.FunctionSeconds, "bytes": expression.FunctionBytes,
		}[r.unwrappedLabel]
		if conversion != "" && p.accept("(") {
			r.unwrappedLabel = p.expectKind(tokenIdentifier, "a label name")
			p.expect(")")
		} else {
			conversion = ""
		}
		if p.err != nil {
			return
		}
		if r.unwrapped = new(p.logs.stages.resolveKey(r.unwrappedLabel)); conversion != "" {
			r.unwrapped = new(expression.NewComputedKey(conversion, "", *r.unwrapped))
		}
	}
	for p.accept("|") {
		p.logs.conditions = append(p.logs.conditions, p.parseAlternatives(0)...)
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
