package loki

import (
	"regexp"
	"regexp/syntax"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query/expression"
)

// A label with an empty value is absent, except for a comparison with a number, a duration or a size, whose
// conversion it fails, and for a rename, whose target it empties.

// jsonLineStart captures the first character of a line for which json with a list of fields sets each of them.
const jsonLineStart = `^(?P<start>[{\["])`

// resolveComparedKey is resolveKey, but its value is a text that does not convert if label is set and empty.
func (p pipeline) resolveComparedKey(label string) expression.Key {
	if markers := p.listEmptyMarkers(label); len(markers) > 0 {
		return newFirstKey(slices.Insert(markers, 0, p.resolveKey(label))...)
	}
	return p.resolveKey(label)
}

// listEmptyMarkers returns keys of which one is present if p sets label, given that label has no value after p.
func (p pipeline) listEmptyMarkers(label string) (markers []expression.Key) {
	for index, s := range slices.Backward(p) {
		field, isField := s.findField(label)
		switch {
		case s.removes(label) || label == labelError:
			return markers
		case s.kind == stageFormatLabel && label == s.label, s.kind == stageExtract && isField && field.function == expression.FunctionLogfmt:
			return append(markers, expression.NewComputedKey(expression.FunctionConstant, "empty"))
		case s.kind == stageRename && label == s.label:
			markers = append(markers, p[:index].listEmptyMarkers(s.argument)...)
		case s.kind == stageJSON:
			markers = append(markers, p[:index].resolveTerm(term{function: expression.FunctionJSONEmpty, text: label}))
		case isField && field.matchRegex != "":
			isSet := p[:index].resolveTerm(term{function: expression.FunctionRegexp, text: field.matchRegex, member: matchCapture})
			if field.isSetInEmptyLine {
				isSet = newFirstKey(isSet, newEmptinessKey(p[:index].resolveLine()...))
			}
			markers = append(markers, newLastKey(isSet, expression.NewComputedKey(expression.FunctionConstant, "empty")))
		case isField && s.parsesJSON():
			markers = append(markers, p[:index].resolveTerm(term{function: expression.FunctionRegexp, text: jsonLineStart, member: "start"}))
		}
	}
	return markers
}

const matchCapture = "__match__"

// setMatchRegex completes capture, which has index among those of its parser. A regular expression
// sets all its captures if it matches. A pattern sets each capture that follows the literals which it finds.
func (p *parser) setMatchRegex(capture *term, index int) {
	if capture.function == expression.FunctionPattern {
		capture.matchRegex = joinQuotedLiterals(capture.compiled.Literals[:index+1], ".*?")
	} else if parsed, err := syntax.Parse(capture.text, syntax.Perl); capture.matchRegex != "" || err != nil {
		return
	} else {
		// Unlike the text, the printed form has no \Q without its end.
		capture.matchRegex = ".*?(?-s:" + parsed.String() + ")"
		capture.isSetInEmptyLine, _ = regexp.MatchString(capture.text, "")
	}
	capture.matchRegex = "(?s)^(?P<" + matchCapture + ">" + capture.matchRegex + ".?)"
	p.compileTerm(expression.FunctionRegexp, capture.matchRegex)
}

// newEmptinessKey returns a key that is present if operand, or without one the body, is empty.
func newEmptinessKey(operand ...expression.Key) expression.Key {
	key := expression.NewComputedKey(expression.FunctionRegexp, "^(?P<zero>0)$", expression.NewComputedKey(expression.FunctionLength, "", operand...))
	key.Computation.Member = "zero"
	return key
}

// markerAccessor evaluates key for pipeline.apply.
type markerAccessor struct {
	key      expression.Key
	accessor *expression.Accessor
	monitor  *expression.RegexMonitor
}

func (m *markerAccessor) isPresent(row *record.Row) bool {
	if m.accessor == nil {
		m.accessor = new(expression.NewAccessor(record.Logs, m.key))
	}
	m.accessor.SetMonitor(m.monitor)
	return len(m.accessor.AppendText(nil, row, new([]byte))) > 0
}
