package loki

import (
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/torvik/tombline/internal/interfaces/compat"
	"github.com/torvik/tombline/internal/roles/query/expression"
)

// A pipeline has at most maxStageCount parsers and changes, of which maxRenameCount renames. A
// rename or a template multiplies the size of a key, which has at most maxKeyNodeCount parts.
const (
	maxStageCount   = 16
	maxRenameCount  = 4
	maxKeyNodeCount = 1200
	// maxFieldCount bounds the named fields of one parser.
	maxFieldCount = 64
)

func (p *parser) parsePipeline() {
	for !p.isBeforeUnwrap() {
		if p.isAt("|= != |~ !~ |> !>") {
			p.parseLineFilter()
		} else if p.accept("|") {
			p.parseStage()
		} else {
			return
		}
	}
}

func (p *parser) parseStage() {
	if !p.isAt(unsupportedStages+" json logfmt pattern regexp drop keep label_format line_format decolorize") || p.isBeforeComparison() {
		p.addFilter(p.parseAlternatives(0))
		return
	} else if p.isAt(unsupportedStages) {
		p.fail("the stage " + p.current.text + " is not supported")
	}
	switch name := strings.ToLower(p.advance().text); name {
	case "json", "logfmt":
		p.parseFieldParser(name == "json")
	case "pattern", "regexp":
		p.parseCaptureParser(expression.Function(name))
	case "drop":
		for _, label := range p.parseStageLabels(name) {
			p.addStage(stage{kind: stageDrop, label: label})
		}
	case "keep":
		p.addStage(stage{kind: stageKeep, labels: p.parseStageLabels(name)})
	case "label_format":
		p.parseLabelFormat()
	case "line_format":
		p.addStage(stage{kind: stageFormatLine, terms: p.parseTemplate()})
	case "decolorize":
		p.addStage(stage{kind: stageFormatLine, terms: []term{p.compileTerm(expression.FunctionDecolorize, "")}})
	}
}

func (p *parser) parseStageLabels(stageName string) (labels []string) {
	for hasLabel := true; hasLabel; hasLabel = p.accept(",") {
		// In Loki, != and !~ after a label are matchers too, not line filters.
		if labels = append(labels, p.expectKind(tokenIdentifier, "a label name")); p.isAt("= =~ != !~") {
			p.fail("matchers in " + stageName + " are not supported")
		}
	}
	return labels
}

func (p *parser) parseFieldParser(isJSON bool) {
	added, function := stage{kind: stageLogfmt}, expression.FunctionLogfmt
	if isJSON {
		added.kind, function = stageJSON, expression.FunctionJSONPath
	}
	if p.isAt("-") {
		p.fail("the flags --strict and --keep-empty are not supported")
	}
	for hasField := p.current.kind == tokenIdentifier; hasField; hasField = p.accept(",") {
		label := p.expectKind(tokenIdentifier, "a label name")
		path := label
		if p.accept("=") {
			path = p.expectKind(tokenString, "a string")
		}
		if !isJSON {
			path = string(expression.AppendFieldName(nil, path))
		}
		if isJSON && strings.Contains(path, expression.PathSeparator) {
			p.fail("a JSON path has a line break")
		}
		field := p.compileTerm(function, path)
		if !isJSON {
			// Loki sets one of the two labels, at random.
			if field.member = expression.ListedField; slices.ContainsFunc(added.terms, func(t term) bool { return t.text == path }) {
				p.fail("logfmt gives one field two labels: copy it with label_format")
			}
		}
		added.kind, added.labels, added.terms = stageExtract, append(added.labels, label), append(added.terms, field)
		if len(added.labels) > maxFieldCount || slices.Contains(added.labels[:len(added.labels)-1], label) {
			p.fail("a parser repeats a label or has more than " + strconv.Itoa(maxFieldCount))
		}
	}
	if isJSON && len(added.terms) > 0 && p.err == nil {
		p.completeJSONFields(&added)
	} else if !isJSON {
		// In Loki, a field with the name of a label sets that label too, unless the list has that field.
		for index, label := range added.labels {
			if !slices.ContainsFunc(added.terms, func(t term) bool { return t.text == label }) {
				added.terms[index].member += label
			}
		}
	}
	p.addStage(added)
}

// completeJSONFields sets the defects of added, and gives each of its terms the other paths that have an index.
func (p *parser) completeJSONFields(added *stage) {
	added.defects = []term{foreignLineStart}
	added.defects[0].member = "start"
	listed := slices.Clone(added.terms)
	for index, field := range listed {
		paths := field.text
		for _, other := range listed {
			if other.text != field.text && other.compiled.HasIndex() {
				paths += expression.PathSeparator + other.text
			}
		}
		added.terms[index] = p.compileTerm(expression.FunctionJSONPath, paths)
		added.defects = append(added.defects, p.compileTerm(expression.FunctionJSONPathError, paths))
	}
}

func (p *parser) parseCaptureParser(function expression.Function) {
	added, capture := stage{kind: stageExtract}, p.compileTerm(function, p.current.text)
	for index, name := range capture.compiled.Captures {
		if capture.member = name; name != "" && len(added.labels) <= maxFieldCount {
			p.setMatchRegex(&capture, index)
			added.labels, added.terms = append(added.labels, name), append(added.terms, capture)
		}
	}
	if p.current.kind != tokenString || len(added.labels) == 0 || len(added.labels) > maxFieldCount {
		p.fail("expected a string with 1 to " + strconv.Itoa(maxFieldCount) + " named captures")
	}
	p.advance()
	p.addStage(added)
}

func (p *parser) addStage(added stage) {
	stages, stageCount, renameCount := append(p.logs.stages, added), 0, 0
	for _, s := range stages {
		if s.kind != stageCompare {
			stageCount++
		}
		if s.kind == stageRename {
			renameCount++
		}
	}
	if p.logs.stages = stages; stageCount > maxStageCount || renameCount > maxRenameCount {
		p.fail("the query has more than " + strconv.Itoa(maxStageCount) + " parsers and changed labels, or " + strconv.Itoa(maxRenameCount) + " renamed ones")
	}
	p.checkKeySize(stages)
}

func (p *parser) checkKeySize(stages pipeline) {
	if counts := stages.countKeyNodes(); max(counts.label, counts.line, counts.errorLabel) > maxKeyNodeCount {
		p.fail("the templates and comparisons expand to more than " + strconv.Itoa(maxKeyNodeCount) + " terms: use fewer that read each other's results")
	}
}

// addFilter adds conditions that must all hold.
func (p *parser) addFilter(conditions []condition) {
	p.logs.stages, _ = p.bindConditions(conditions, p.logs.stages, comparisonError)
	p.logs.conditions = append(p.logs.conditions, conditions...)
}

// bindConditions sets the stages of conditions, each of which sees the errors of those before it. It returns
// the stages after them, in which a failed conversion sets errorValue, and a bound on the keys that they consist of.
func (p *parser) bindConditions(conditions []condition, stages pipeline, errorValue string) (_ pipeline, totalNodeCount int) {
	for index := 0; index < len(conditions) && p.err == nil; index++ {
		c, nodeCount := &conditions[index], 0
		for _, alternative := range c.alternatives {
			_, alternativeNodeCount := p.bindConditions(alternative, stages, errorValue)
			nodeCount += alternativeNodeCount
		}
		if len(c.alternatives) == 0 {
			c.stages, nodeCount = slices.Clip(stages), stages.countKeyNodes().countCondition(*c)
		}
		if totalNodeCount += nodeCount; c.containsCondition(func(nested condition) bool { return nested.isNumber }) {
			stages = append(slices.Clip(stages), stage{kind: stageCompare, comparison: &comparison{condition: *c, errorValue: errorValue, nodeCount: nodeCount}})
			p.checkKeySize(stages)
		}
	}
	return stages, totalNodeCount
}

// parseLabelFormat adds a stage for each label. The templates all read the labels as they are before the first.
func (p *parser) parseLabelFormat() {
	var labels []string
	templateDistance := 0
	for hasLabel := true; hasLabel; hasLabel = p.accept(",") {
		added := stage{kind: stageRename, label: p.parseLabel()}
		if slices.Contains(labels, added.label) {
			p.fail("label_format sets a label twice")
		}
		if p.expect("="); p.current.kind != tokenIdentifier {
			added.kind, added.terms, added.templateDistance = stageFormatLabel, p.parseTemplate(), templateDistance
		} else if p.current.text == added.label {
			p.fail("label_format renames a label to itself")
		} else {
			added.argument = p.parseLabel()
			if markers := p.logs.stages.listEmptyMarkers(added.argument); len(markers) > 0 && p.err == nil {
				added.emptyArgument = &markerAccessor{key: newFirstKey(markers...)}
			}
		}
		if added.label == labelError || added.argument == labelError {
			p.fail("label_format cannot set or rename " + labelError)
		}
		if labels = append(labels, added.label); templateDistance > 0 || added.kind == stageFormatLabel {
			templateDistance++
		}
		p.addStage(added)
	}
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
				terms = append(terms, p.parseLabelCondition(anchorFilterRegex))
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

func (p *parser) parseLabelCondition(anchorMatcher func(regex string) string) condition {
	filter := condition{label: p.parseLabel()}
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
		filter.value = anchorMatcher(p.parseRegex())
	case p.current.kind == tokenString && (symbol == "=" || symbol == "!="):
		filter.value = p.advance().text
	case p.isAt("ip") && (symbol == "=" || symbol == "!="):
		return p.parseAddressFilter(filter, symbol == "!=")
	default:
		filter.isNumber = true
		filter.value, filter.function = p.parseNumericOperand()
	}
	return filter
}

// parseNumericOperand returns a number, a duration in seconds or a size in bytes as decimal text, and what converts a label to that unit.
func (p *parser) parseNumericOperand() (text string, conversion expression.Function) {
	if p.accept("-") {
		text = "-"
	}
	literal := p.current.text
	if _, err := strconv.ParseFloat(literal, 64); p.current.kind == tokenNumber && err != nil {
		if duration, isDuration := compat.ParseDuration(literal); isDuration {
			p.advance()
			return text + strconv.FormatFloat(duration.Seconds(), 'f', -1, 64), expression.FunctionSeconds
		} else if byteCount, err := humanize.ParseBytes(literal); err == nil {
			p.advance()
			return text + strconv.FormatUint(byteCount, 10), expression.FunctionBytes
		}
	}
	// A double would round a long integer, which the engine compares exactly.
	if value := p.parseMagnitude(); strings.Trim(literal, "0123456789") != "" {
		literal = strconv.FormatFloat(value, 'f', -1, 64)
	}
	return text + literal, ""
}
