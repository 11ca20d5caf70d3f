package loki

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/torvik/tombline/internal/interfaces/compat"
	"github.com/torvik/tombline/internal/roles/query/expression"
)

// The stages of a query have at most maxStageCount changes of labels, of which
// maxRenameCount renames. Each rename can double the size of a key.
const (
	maxStageCount  = 16
	maxRenameCount = 4
)

// containsTemplate matches the template of Grafana's link from a trace to its logs.
var containsTemplate = regexp.MustCompile(`^\{\{\s*contains\s+("(?:[^"\\]|\\.)*")\s+__line__\s*\}\}$`)

func (p *parser) parsePipeline() {
	for {
		switch {
		case p.isAt("|= != |~ !~"):
			p.parseLineFilter()
		case !p.accept("|"):
			return
		case p.isAt(unsupportedStages) && !p.isBeforeComparison():
			p.fail("the stage " + p.current.text + " is not supported")
		case p.isAt("json logfmt") && !p.isBeforeComparison():
			kind := stageLogfmt
			if p.isAt("json") {
				kind = stageJSON
			}
			if p.advance(); p.current.kind == tokenIdentifier || p.isAt("-") {
				p.fail("parameters of json and logfmt are not supported")
			}
			p.addStage(stage{kind: kind})
		case !p.isBeforeComparison() && p.accept("drop"):
			for hasLabel := true; hasLabel; hasLabel = p.accept(",") {
				p.addStage(stage{kind: stageDrop, label: p.expectKind(tokenIdentifier, "a label name")})
			}
		case !p.isBeforeComparison() && p.accept("label_format"):
			for hasLabel := true; hasLabel; hasLabel = p.accept(",") {
				p.parseLabelFormat()
			}
		default:
			p.parsedQuery.conditions = append(p.parsedQuery.conditions, p.parseAlternatives(0)...)
		}
	}
}

func (p *parser) addStage(added stage) {
	stages, renameCount := append(p.parsedQuery.stages, added), 0
	for _, s := range stages {
		if s.kind == stageRename {
			renameCount++
		}
	}
	if p.parsedQuery.stages = stages; len(stages) > maxStageCount || renameCount > maxRenameCount {
		p.fail("the query has more than " + strconv.Itoa(maxStageCount) + " parsers and changed labels, or " + strconv.Itoa(maxRenameCount) + " renamed ones")
	}
}

func (p *parser) parseLabelFormat() {
	added := stage{kind: stageRename, label: p.expectKind(tokenIdentifier, "a label name")}
	p.expect("=")
	if added.argument = p.current.text; p.current.kind != tokenIdentifier {
		text, err := strconv.Unquote(containsTemplate.ReplaceAllString(p.current.text, "$1"))
		if err != nil || !containsTemplate.MatchString(p.current.text) {
			p.fail(`label_format takes a label name or the template {{ contains "TEXT" __line__ }}; other templates are not supported`)
		}
		added.kind, added.argument = stageContains, text
	} else if added.argument == added.label {
		p.fail("label_format renames a label to itself")
	}
	p.advance()
	p.addStage(added)
}

// parseAlternatives parses a label filter, and returns conditions that must all hold. As in Loki,
// "and" binds tighter than "or", and a comma or a space joins a condition with all that follows.
func (p *parser) parseAlternatives(depth int) []condition {
	var alternatives [][]condition
	for hasAlternative := true; hasAlternative; hasAlternative = p.accept("or") {
		var terms []condition
		for hasTerm := true; hasTerm; hasTerm = p.accept("and") {
			if p.checkDepth(depth); p.accept("(") {
				terms = append(terms, p.parseAlternatives(depth+1)...)
				p.expect(")")
			} else {
				terms = append(terms, p.parseLabelCondition())
			}
		}
		if p.accept(",") || p.isAt("(") || p.current.kind == tokenIdentifier && !p.isAt("or") {
			terms = append(terms, p.parseAlternatives(depth+1)...)
		}
		alternatives = append(alternatives, terms)
	}
	if len(alternatives) == 1 {
		return alternatives[0]
	}
	return []condition{{alternatives: alternatives}}
}

const labelOperators = "= == != =~ !~ > >= < <="

// isBeforeComparison tells a label from a stage of the same name.
func (p *parser) isBeforeComparison() bool {
	lookahead := *p
	lookahead.advance()
	return lookahead.isAt("= == =~ > >= < <=")
}

func (p *parser) parseLabelCondition() condition {
	filter := condition{label: p.expectKind(tokenIdentifier, "a label name"), stages: slices.Clip(p.parsedQuery.stages)}
	if !p.isAt(labelOperators) {
		p.fail("expected one of " + labelOperators)
	}
	symbol := p.advance().text
	filter.operator = map[string]expression.Operator{
		"=": expression.Equal, "==": expression.Equal, "!=": expression.NotEqual, "=~": expression.Regex, "!~": expression.NotRegex,
		">": expression.Greater, ">=": expression.GreaterOrEqual, "<": expression.Less, "<=": expression.LessOrEqual,
	}[symbol]
	switch {
	case symbol == "=~" || symbol == "!~":
		filter.value = "^(?s:" + p.parseRegex() + ")$"
	case p.current.kind == tokenString && (symbol == "=" || symbol == "!="):
		filter.value = p.advance().text
	default:
		filter.isNumber = true
		filter.value, filter.isDuration = p.parseNumericOperand()
	}
	return filter
}

// parseNumericOperand returns a number, or a duration in seconds, as decimal text.
func (p *parser) parseNumericOperand() (text string, isDuration bool) {
	if p.accept("-") {
		text = "-"
	}
	literal := p.current.text
	duration, isDuration := compat.ParseDuration(literal)
	if _, err := strconv.ParseFloat(literal, 64); p.current.kind == tokenNumber && isDuration && err != nil {
		p.advance()
		return text + strconv.FormatFloat(duration.Seconds(), 'f', -1, 64), true
	}
	// A double would round a long integer, which the engine compares exactly.
	if value := p.parseMagnitude(); strings.Trim(literal, "0123456789") != "" {
		literal = strconv.FormatFloat(value, 'f', -1, 64)
	}
	return text + literal, false
}
