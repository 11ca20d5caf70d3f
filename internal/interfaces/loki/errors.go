package loki

import (
	"slices"
	"strings"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/query/expression"
)

const (
	labelError        = "__error__"
	labelErrorDetails = "__error_details__"
	// errorField holds a parsed field with the name labelError. As in Loki, a log query displays it, but it is no error and no stage reads it.
	errorField = "field " + labelError
)

// The values of labelError.
const (
	jsonError       = "JSONParserErr"
	comparisonError = "LabelFilterErr"
	sampleError     = "SampleExtractionErr"
)

var errInvalidSample = status.Errorf(status.InvalidArgument,
	`LogQL error: pipeline error %s: a label of unwrap is no finite number. Add | __error__="" after unwrap to skip texts, and a label filter to skip NaN and Inf`, sampleError)

// newPipelineError takes the value of labelError, which can come from an attribute.
func newPipelineError(value string) error {
	if value != jsonError && value != comparisonError {
		value = labelError
	}
	return status.Errorf(status.InvalidArgument, `LogQL error: pipeline error %s in a line of a metric query: add | __error__="" to skip such lines, or | drop __error__ to count them`, value)
}

// findErrorStage returns the index of the last stage whose errors remain after p, or -1.
func (p pipeline) findErrorStage() int {
	for index, s := range slices.Backward(p) {
		if s.removes(labelError) {
			break
		} else if s.parsesJSON() || s.kind == stageCompare {
			return index
		}
	}
	return -1
}

// containsCondition reports whether isMatch accepts c or a condition in its alternatives.
func (c condition) containsCondition(isMatch func(condition) bool) bool {
	return isMatch(c) || slices.ContainsFunc(slices.Concat(c.alternatives...), func(nested condition) bool { return nested.containsCondition(isMatch) })
}

func (c condition) rejectsErrors() bool {
	return c.label == labelError && (c.operator == expression.Equal && c.value == "" || c.operator == expression.Regex && c.value == anchorRegex(""))
}

// asksForErrors reports whether a part of c can select a line by its error.
func (c condition) asksForErrors() bool {
	return c.containsCondition(func(nested condition) bool { return nested.label == labelError && !nested.rejectsErrors() })
}

// canHaveErrors reports whether a line that passes r can have labelError.
func (r *rangeAggregation) canHaveErrors() bool {
	index := r.stages.findErrorStage()
	return index >= 0 && !slices.ContainsFunc(r.conditions, func(c condition) bool { return c.rejectsErrors() && len(c.stages) > index })
}

// resolveErrorKey returns the key of labelError in the samples of r. As in Loki, json
// stops reading a line, and so sees no later defect, once it has every label that r needs.
func (r *rangeAggregation) resolveErrorKey() expression.Key {
	if r.grouping == nil || r.grouping.isWithout || r.keepsErrors {
		return r.stages.resolveKey(labelError)
	}
	needed := append(slices.Clone(r.grouping.labels), r.unwrappedLabel)
	for _, c := range r.conditions[r.matcherCount:] {
		c.containsCondition(func(nested condition) bool {
			needed = append(needed, nested.label)
			return false
		})
	}
	for _, s := range r.stages {
		needed = append(needed, s.argument)
		for _, t := range s.terms {
			needed = append(needed, t.label)
		}
	}
	slices.Sort(needed)
	needed = slices.DeleteFunc(slices.Compact(needed), func(label string) bool { return label == "" })
	stages := slices.Clone(r.stages)
	for index := range stages {
		stages[index].neededFields = strings.Join(needed, ",")
	}
	return stages.resolveKey(labelError)
}
