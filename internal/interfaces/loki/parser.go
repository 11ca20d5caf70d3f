package loki

import (
	"errors"
	"math"
	"regexp"
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/interfaces/compat"
	"github.com/torvik/tombline/internal/roles/query/expression"
)

// The words of LogQL that are not supported. An error repeats a word of the
// query only if it is listed here, because any other may be a subject value.
const (
	unsupportedFunctions = "avg min max count stddev stdvar topk bottomk approx_topk sort sort_desc label_replace variants " +
		"bytes_rate bytes_over_time absent_over_time rate_counter sum_over_time avg_over_time min_over_time max_over_time " +
		"first_over_time last_over_time stdvar_over_time stddev_over_time quantile_over_time ip"
	unsupportedStages    = "pattern regexp unpack line_format unwrap keep decolorize distinct"
	unsupportedModifiers = "without offset"
	unsupportedOperators = "+ - * / % ^ == != > >= < <= and or unless |> !>"
)

// maxNestingDepth bounds the recursion of the parser.
const maxNestingDepth = 64

// condition is a matcher, a label filter or a line filter.
type condition struct {
	// label is empty for a line filter.
	label    string
	operator expression.Operator
	// value is ready for the engine: the regular expression of a label is anchored.
	value    string
	isNumber bool
	// isDuration makes value a number of seconds, and the label a duration such as 5ms.
	isDuration bool
	// stages precede the condition.
	stages pipeline
	// alternatives, unless empty, replaces the other fields. All conditions of one of them must hold.
	alternatives [][]condition
}

type expressionKind uint8

const (
	// kindLogs selects log records.
	kindLogs expressionKind = iota
	// kindRange is count_over_time or rate, for each stream.
	kindRange
	// kindSum is a sum of a kindRange.
	kindSum
	// kindConstant is vector(N), or a sum of those.
	kindConstant
)

// parsedQuery is a parsed query.
type parsedQuery struct {
	kind       expressionKind
	conditions []condition
	stages     pipeline
	// window is the range of a kindRange or kindSum. isRate divides counts by it.
	window  time.Duration
	isRate  bool
	groupBy []string
	// constant is the value of a kindConstant.
	constant float64
}

// parser keeps its first error. After it, every token is tokenInvalid, which ends each loop.
type parser struct {
	lexer       lexer
	current     token
	err         error
	parsedQuery parsedQuery
}

// parseQuery parses the supported subset of LogQL, whose grammar is in docs/compatible-apis.md.
func parseQuery(source string) (parsedQuery, error) {
	p := &parser{lexer: lexer{source: source}}
	p.advance()
	p.parseExpression(0)
	if p.current.kind != tokenEnd {
		p.failUnexpected("the end of the query")
	}
	return p.parsedQuery, p.err
}

func (p *parser) advance() token {
	previous := p.current
	if p.err == nil {
		p.current = p.lexer.readToken()
	}
	return previous
}

func (p *parser) fail(message string) {
	if p.err == nil {
		p.err = status.Errorf(status.InvalidArgument, "LogQL error at byte %d: %s", p.current.offset+1, message)
		p.current = token{kind: tokenInvalid}
	}
}

// isAt reports whether the current token is one of words, in any case, which spaces separate.
func (p *parser) isAt(words string) bool {
	return (p.current.kind == tokenIdentifier || p.current.kind == tokenSymbol) && slices.Contains(strings.Fields(words), strings.ToLower(p.current.text))
}

func (p *parser) failUnexpected(expected string) {
	switch {
	case p.isAt(unsupportedFunctions):
		p.fail("the function " + p.current.text + " is not supported")
	case p.isAt(unsupportedModifiers):
		p.fail("the modifier " + p.current.text + " is not supported")
	case p.isAt(unsupportedOperators):
		p.fail("the operator " + p.current.text + " is not supported here")
	default:
		p.fail("expected " + expected)
	}
}

func (p *parser) accept(words string) bool {
	found := p.isAt(words)
	if found {
		p.advance()
	}
	return found
}

func (p *parser) expect(word string) {
	if !p.accept(word) {
		p.failUnexpected("'" + word + "'")
	}
}

func (p *parser) expectKind(kind tokenKind, description string) string {
	if p.current.kind != kind {
		p.failUnexpected(description)
	}
	return p.advance().text
}

func (p *parser) checkDepth(depth int) {
	if depth > maxNestingDepth {
		p.fail("the query is nested more than " + strconv.Itoa(maxNestingDepth) + " levels deep")
	}
}

func (p *parser) parseExpression(depth int) {
	p.checkDepth(depth)
	switch e := &p.parsedQuery; {
	case p.accept("("):
		p.parseExpression(depth + 1)
		p.expect(")")
	case p.isAt("{"):
		p.parseSelector()
		p.parsePipeline()
	case p.isAt("count_over_time rate"):
		p.parseRange()
	case p.accept("sum"):
		groupBy := p.parseGrouping()
		p.expect("(")
		if p.parseExpression(depth + 1); e.kind != kindRange {
			p.fail("sum of anything but count_over_time or rate is not supported")
		}
		if p.expect(")"); groupBy == nil {
			groupBy = p.parseGrouping()
		}
		e.kind, e.groupBy = kindSum, groupBy
	case p.isAt("vector"):
		e.kind = kindConstant
		for hasTerm := true; hasTerm; hasTerm = p.accept("+") {
			p.expect("vector")
			p.expect("(")
			e.constant += p.parseNumber()
			p.expect(")")
		}
	case p.current.kind == tokenNumber:
		p.fail("scalar literals are not supported")
	default:
		p.failUnexpected("a stream selector, count_over_time, rate or sum")
	}
}

// parseGrouping returns nil if no by clause follows.
func (p *parser) parseGrouping() []string {
	if !p.accept("by") {
		return nil
	}
	labels := []string{}
	p.expect("(")
	for hasLabel := !p.isAt(")"); hasLabel; hasLabel = p.accept(",") {
		labels = append(labels, p.expectKind(tokenIdentifier, "a label name"))
	}
	p.expect(")")
	return labels
}

func (p *parser) parseRange() {
	e := &p.parsedQuery
	e.kind, e.isRate = kindRange, strings.EqualFold(p.advance().text, "rate")
	p.expect("(")
	isParenthesized := p.accept("(")
	p.parseSelector()
	p.parsePipeline()
	if isParenthesized {
		p.expect(")")
	}
	p.expect("[")
	window, ok := compat.ParseDuration(p.current.text)
	if !ok || window == 0 || p.current.kind != tokenNumber {
		p.fail("expected a positive duration such as 5m")
	}
	e.window = window
	p.advance()
	p.expect("]")
	p.parsePipeline()
	p.expect(")")
}

func (p *parser) parseSelector() {
	p.expect("{")
	for hasMatcher := !p.isAt("}"); hasMatcher; hasMatcher = p.accept(",") {
		p.parsedQuery.conditions = append(p.parsedQuery.conditions, p.parseLabelCondition())
	}
	p.expect("}")
}

func (p *parser) parseLineFilter() {
	symbol := p.advance().text
	isRegex, isNegated := symbol[1] == '~', symbol[0] == '!'
	var values, alternatives []string
	for hasValue := true; hasValue; hasValue = p.accept("or") {
		if isRegex {
			alternatives = append(alternatives, "(?:"+p.parseRegex()+")")
			continue
		}
		value := p.expectKind(tokenString, "a string")
		values, alternatives = append(values, value), append(alternatives, regexp.QuoteMeta(value))
	}
	filter := condition{operator: pickOperator(isNegated, expression.Regex, expression.NotRegex), value: strings.Join(alternatives, "|")}
	if len(values) == 1 {
		filter = condition{operator: pickOperator(isNegated, expression.Contains, expression.NotContains), value: values[0]}
	}
	// Grafana's query builder always sends an empty filter, which matches every line.
	if filter.value != "" || isNegated {
		p.parsedQuery.conditions = append(p.parsedQuery.conditions, filter)
	}
}

func pickOperator(isNegated bool, positive, negated expression.Operator) expression.Operator {
	if isNegated {
		return negated
	}
	return positive
}

// parseRegex returns an expression that is valid by itself, so that it cannot close a group around it.
func (p *parser) parseRegex() string {
	if p.current.kind == tokenString {
		_, err := syntax.Parse(p.current.text, syntax.Perl)
		if syntaxError, isInvalid := errors.AsType[*syntax.Error](err); isInvalid {
			p.fail("invalid regular expression: " + syntaxError.Code.String())
		}
	}
	return p.expectKind(tokenString, "a string")
}

func (p *parser) parseNumber() float64 {
	if p.accept("-") {
		return -p.parseMagnitude()
	}
	return p.parseMagnitude()
}

func (p *parser) parseMagnitude() float64 {
	value, err := strconv.ParseFloat(p.current.text, 64)
	if p.current.kind == tokenNumber && (err != nil || math.IsInf(value, 0)) {
		p.fail("byte literals are not supported: expected a number or a duration")
	}
	p.expectKind(tokenNumber, "a number or, after = and !=, a string")
	return value
}
