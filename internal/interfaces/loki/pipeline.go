package loki

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/query/expression"
)

const (
	labelError = "__error__"
	// jsonError is the value of labelError for a line that the stage json cannot parse.
	jsonError = "JSONParserErr"

	// maxLineLabelBytes bounds the names of the fields of one line, with labelOverheadBytes
	// for each. A name repeats the keys of all objects around its field.
	maxLineLabelBytes, labelOverheadBytes = 16 << 20, 64
)

var errTooManyFields = status.Errorf(status.LimitExceeded,
	"the field names of a line exceed %d bytes, with %d for each field: add a line filter or remove the parser", maxLineLabelBytes, labelOverheadBytes)

type stageKind uint8

const (
	stageJSON stageKind = iota
	stageLogfmt
	// stageDrop removes label.
	stageDrop
	// stageRename moves the label argument to label.
	stageRename
	// stageContains sets label to whether the line contains argument.
	stageContains
)

// stage changes the labels of a line.
type stage struct {
	kind            stageKind
	label, argument string
}

// pipeline has two evaluations that must agree: resolveKey for the filters and
// groups that run on the replicas, and apply for the lines of an answer.
type pipeline []stage

// resolveKey returns the key that holds the value of label after p.
func (p pipeline) resolveKey(label string) expression.Key {
	if len(p) == 0 {
		return getKey(label)
	}
	earlier, last := p[:len(p)-1], p[len(p)-1]
	switch {
	case last.kind == stageJSON && label == labelError:
		return expression.NewComputedKey(expression.FunctionFirst, "", earlier.resolveKey(label), expression.NewComputedKey(expression.FunctionJSONError, jsonError))
	case (last.kind == stageJSON || last.kind == stageLogfmt) && label != labelError:
		function := expression.FunctionJSON
		if last.kind == stageLogfmt {
			function = expression.FunctionLogfmt
		}
		sources := []expression.Key{earlier.resolveKey(label), expression.NewComputedKey(function, label)}
		if displaced, hasSuffix := strings.CutSuffix(label, displacedSuffix); hasSuffix && displaced != "" {
			sources = append(sources, expression.NewComputedKey(expression.FunctionLast, "", getKey(displaced), expression.NewComputedKey(function, displaced)))
		}
		return expression.NewComputedKey(expression.FunctionFirst, "", sources...)
	case last.kind == stageDrop && label == last.label, last.kind == stageRename && label == last.argument:
		return expression.NewComputedKey(expression.FunctionFirst, "")
	case last.kind == stageRename && label == last.label:
		return expression.NewComputedKey(expression.FunctionFirst, "", earlier.resolveKey(last.argument), earlier.resolveKey(label))
	case last.kind == stageContains && label == last.label:
		return expression.NewComputedKey(expression.FunctionContains, last.argument)
	}
	return earlier.resolveKey(label)
}

// overwrites reports whether a stage of p sets label to something other than a field of that name.
func (p pipeline) overwrites(label string) bool {
	return slices.ContainsFunc(p, func(s stage) bool { return s.label == label })
}

// apply returns the labels of line after p. original holds those before it.
func (p pipeline) apply(line string, original labelSet) (labelSet, error) {
	labels := maps.Clone(original)
	for _, s := range p {
		switch s.kind {
		case stageJSON, stageLogfmt:
			forEachField, fields, sizeBytes := expression.ForEachJSONField, labelSet{}, 0
			if s.kind == stageLogfmt {
				forEachField = expression.ForEachLogfmtField
			}
			if !forEachField(line, func(name []byte, value string) bool {
				fields.addIfAbsent(string(name), value)
				sizeBytes += len(name) + labelOverheadBytes
				return sizeBytes <= maxLineLabelBytes
			}) {
				labels.addIfAbsent(labelError, jsonError)
			}
			if sizeBytes > maxLineLabelBytes {
				return nil, errTooManyFields
			}
			delete(fields, labelError)
			for name, value := range fields {
				labels.addIfAbsent(name, value)
			}
			for name, value := range fields {
				if original[name] != "" {
					labels.addIfAbsent(name+displacedSuffix, value)
				}
			}
		case stageDrop:
			delete(labels, s.label)
		case stageRename:
			if value := labels[s.argument]; value != "" {
				labels[s.label] = value
				delete(labels, s.argument)
			}
		case stageContains:
			labels[s.label] = strconv.FormatBool(strings.Contains(line, s.argument))
		}
	}
	return labels, nil
}

func (s labelSet) addIfAbsent(name, value string) {
	if name != "" && value != "" && s[name] == "" {
		s[name] = value
	}
}

// categorize applies p to the stream labels and the metadata of line. It removes from
// both what p has changed, and returns the labels that p has set.
func (p pipeline) categorize(line string, streamLabels, metadata labelSet) (labelSet, error) {
	original := maps.Clone(streamLabels)
	maps.Copy(original, metadata)
	parsed, err := p.apply(line, original)
	if err != nil {
		return nil, err
	}
	for _, category := range []labelSet{streamLabels, metadata} {
		maps.DeleteFunc(category, func(name, value string) bool { return parsed[name] != value })
	}
	maps.DeleteFunc(parsed, func(name, value string) bool { return original[name] == value })
	return parsed, nil
}
