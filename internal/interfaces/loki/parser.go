package loki

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/query/expression"
)

// The words of LogQL that are not supported. An error repeats a word of the
// query only if it is listed here, because any other may be a subject value.
const (
	unsupportedFunctions = "approx_topk label_replace variants rate_counter first_over_time last_over_time stdvar_over_time stddev_over_time"
	unsupportedStages    = "unpack distinct"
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
	// isSample is set for the conversion of unwrap, which skips an empty label.
	isSample bool
	// function, unless empty, is applied with the text argument to the label or the line before the comparison.
	function expression.Function
	argument string
	// stages precede the condition.
	stages pipeline
	// alternatives, unless empty, replaces the other fields. All conditions of one of them must hold.
	alternatives [][]condition
	// terms, unless empty, replace the line by the last of them, which is absent if any is.
	terms []term
}

// logQuery selects and transforms lines.
type logQuery struct {
	conditions []condition
	// matcherCount is the number of conditions that are in the stream selector.
	matcherCount int
	stages       pipeline
}

// parsedQuery is a log query if operators is empty, and otherwise a metric query.
type parsedQuery struct {
	logs logQuery
	// operators is PromQL on the results of ranges; see formatRangeName.
	operators          string
	ranges             []*rangeAggregation
	isScalar, isSorted bool
	// regexes has those of the parsers, which this node applies to the lines too.
	regexes expression.RegexSet
}

// parser keeps its first error. After it, every token is tokenInvalid, which ends each loop.
type parser struct {
	parsedQuery
	lexer         lexer
	current       token
	err           error
	operatorCount int
}

// parseQuery parses the supported subset of LogQL, whose grammar is in docs/reference/compatible-apis.md.
func parseQuery(source string) (parsedQuery, error) {
	p := &parser{lexer: lexer{source: source}}
	p.advance()
	lookahead, depth := *p, 0
	for ; lookahead.accept("("); depth++ {
		lookahead.checkDepth(depth + 1)
	}
	if lookahead.isAt("{") {
		*p = lookahead
		p.parseSelector()
		p.parsePipeline()
		for range depth {
			p.expect(")")
		}
	} else {
		p.operators = p.parseMetric(0)
		p.logs = logQuery{}
	}
	if p.isBeforeUnwrap() {
		p.fail("the stage unwrap needs a function such as sum_over_time")
	} else if p.current.kind != tokenEnd {
		p.failUnexpected("the end of the query")
	}
	if p.err == nil && p.operators != "" {
		p.isScalar, p.err = checkOperands(p.operators)
	}
	return p.parsedQuery, p.err
}

func (p *parser) advance() token {
	previous := p.current
	if p.err == nil {
		if p.current = p.lexer.readToken(); p.current.kind == tokenSymbol && (p.current.text == "/*" || p.current.text == "//") {
			p.fail("a comment with " + p.current.text + " is not supported: start it with #")
		}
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
	return (p.current.kind == tokenIdentifier || p.current.kind == tokenSymbol) && containsWord(words, strings.ToLower(p.current.text))
}

func (p *parser) failUnexpected(expected string) {
	switch {
	case p.isAt(unsupportedFunctions):
		p.fail("the function " + p.current.text + " is not supported")
	case p.isAt("offset"):
		p.fail("the modifier offset must follow the range")
	case p.isAt(binaryOperators):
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

func (p *parser) parseSelector() {
	p.expect("{")
	for hasMatcher := !p.isAt("}"); hasMatcher; hasMatcher = p.accept(",") {
		p.addFilter([]condition{p.parseLabelCondition(anchorRegex)})
	}
	p.logs.matcherCount = len(p.logs.conditions)
	p.expect("}")
}

func (p *parser) parseLineFilter() {
	symbol, stages := p.advance().text, slices.Clip(p.logs.stages)
	isNegated := symbol[0] == '!'
	var values, regexes []string
	var filters []condition
	for hasValue := true; hasValue; hasValue = p.accept("or") {
		switch {
		case symbol[1] == '~':
			regexes = append(regexes, "(?:"+p.parseRegex()+")")
		case symbol[1] == '>':
			filters = append(filters, p.parsePatternFilter(stages, isNegated))
		case p.isAt("ip"):
			filters = append(filters, p.parseAddressFilter(condition{stages: stages}, isNegated))
		default:
			value := p.expectKind(tokenString, "a string")
			values, regexes = append(values, value), append(regexes, regexp.QuoteMeta(value))
		}
	}
	filter := condition{operator: pickOperator(isNegated, expression.Regex, expression.NotRegex), value: strings.Join(regexes, "|"), stages: stages}
	if len(values) == 1 {
		filter.operator, filter.value = pickOperator(isNegated, expression.Contains, expression.NotContains), values[0]
	}
	if len(regexes) > 0 {
		// Grafana's query builder always sends an empty filter, which matches every line.
		if filter.value == "" && !isNegated {
			return
		}
		filters = append(filters, filter)
	}
	if len(filters) > 1 && !isNegated {
		filters = []condition{{alternatives: slices.Collect(slices.Chunk(filters, 1))}}
	} else if len(filters) == 1 && len(filters[0].alternatives) == 1 {
		// Only a filter outside alternatives gives hints.
		filters = filters[0].alternatives[0]
	}
	p.logs.conditions = append(p.logs.conditions, filters...)
}

// parseAddressFilter completes filter with the call of ip at the current token.
func (p *parser) parseAddressFilter(filter condition, isNegated bool) condition {
	p.advance()
	p.expect("(")
	filter.function, filter.argument = expression.FunctionContainsIP, p.compileTerm(expression.FunctionContainsIP, p.current.text).text
	filter.operator, filter.value = expression.Equal, strconv.FormatBool(!isNegated)
	p.expectKind(tokenString, "a string")
	p.expect(")")
	return filter
}

func (p *parser) compileTerm(function expression.Function, text string) term {
	compiled, err := expression.CompileLineFunction(function, text)
	if err != nil {
		p.fail(err.Error())
	}
	p.regexes.AddKeys(expression.NewComputedKey(function, text))
	return term{function: function, text: text, compiled: compiled}
}

func pickOperator(isNegated bool, positive, negated expression.Operator) expression.Operator {
	if isNegated {
		return negated
	}
	return positive
}

// anchorRegex returns the expression that matches the texts which regex matches entirely.
func anchorRegex(regex string) string { return "^(?s:" + regex + ")$" }

// parseLabel returns the name of a label whose value the query reads.
func (p *parser) parseLabel() string {
	p.checkLabel(p.current.text)
	return p.expectKind(tokenIdentifier, "a label name")
}

func (p *parser) checkLabel(label string) {
	if label == labelErrorDetails {
		p.fail("the label " + labelErrorDetails + " is not supported: use " + labelError)
	}
}

// parseRegex returns an expression that is valid by itself, so that it cannot close a group around it.
func (p *parser) parseRegex() string {
	if p.current.kind == tokenString {
		if _, _, err := expression.ParseRegex(p.current.text); err != nil {
			p.fail(err.Error())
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
		p.fail("expected a finite number, or in a label filter a duration or a size")
	}
	p.expectKind(tokenNumber, "a number or, after = and !=, a string")
	return value
}
