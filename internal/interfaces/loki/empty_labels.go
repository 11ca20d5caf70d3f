package loki

import (
	"slices"

	"github.com/torvik/tombline/internal/roles/query/expression"
)

// A label with an empty value is absent, except for a comparison with a number, a duration or a size, whose conversion it fails.

// jsonLineStart captures the first character of a line for which json with a list of fields sets each of them.
const jsonLineStart = `^[ \t\r\n]*(?P<start>[{\["])`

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
		case isField && s.parsesJSON():
			markers = append(markers, p[:index].resolveTerm(term{function: expression.FunctionRegexp, text: jsonLineStart, member: "start"}))
		}
	}
	return markers
}
