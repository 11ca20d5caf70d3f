package loki

import (
	"maps"
	"slices"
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
	// stageExtract is a parser whose fields are known.
	stageExtract
	// stageDrop removes label.
	stageDrop
	// stageKeep removes all labels but labels and labelError.
	stageKeep
	// stageRename moves the label argument to label.
	stageRename
	// stageFormatLabel sets label to the concatenation of terms.
	stageFormatLabel
	// stageFormatLine sets the line to the concatenation of terms.
	stageFormatLine
)

// stage changes a line or its labels.
type stage struct {
	kind            stageKind
	label, argument string
	labels          []string
	// terms has, for stageExtract, the value of each of labels.
	terms []term
}

// term is the value of label, or if that is empty the result of function for the line.
type term struct {
	label, text, member string
	function            expression.Function
	compiled            *expression.LineFunction
}

func (s stage) isParser() bool { return s.kind <= stageExtract }

func (s stage) parsesJSON() bool {
	return s.kind == stageJSON || s.kind == stageExtract && s.terms[0].function == expression.FunctionJSONPath
}

func (s stage) removes(label string) bool {
	return s.kind == stageDrop && label == s.label || s.kind == stageRename && label == s.argument ||
		s.kind == stageKeep && label != labelError && !slices.Contains(s.labels, label)
}

// findField returns the term of the field name of the parser s.
func (s stage) findField(name string) (_ term, found bool) {
	switch index := slices.Index(s.labels, name); {
	case s.kind == stageJSON:
		return term{function: expression.FunctionJSON, text: name}, true
	case s.kind == stageLogfmt:
		return term{function: expression.FunctionLogfmt, text: name}, true
	case index >= 0:
		return s.terms[index], true
	}
	return term{}, false
}

// pipeline has two evaluations that must agree: resolveKey for the filters and
// groups that run on the replicas, and apply for the lines of an answer.
type pipeline []stage

func newFirstKey(keys ...expression.Key) expression.Key {
	return expression.NewComputedKey(expression.FunctionFirst, "", keys...)
}

// resolveLine returns the key that holds the line after p, or nothing if that is the body.
func (p pipeline) resolveLine() []expression.Key {
	for index, s := range slices.Backward(p) {
		if s.kind == stageFormatLine {
			return []expression.Key{p[:index].resolveConcatenation(s.terms)}
		}
	}
	return nil
}

func (p pipeline) resolveTerm(t term) expression.Key {
	switch {
	case t.label != "":
		return p.resolveKey(t.label)
	case t.function == expression.FunctionConstant:
		return expression.NewComputedKey(t.function, t.text)
	}
	key := expression.NewComputedKey(t.function, t.text, p.resolveLine()...)
	key.Computation.Member = t.member
	return key
}

func (p pipeline) resolveConcatenation(terms []term) expression.Key {
	var keys []expression.Key
	for _, t := range terms {
		keys = append(keys, p.resolveTerm(t))
	}
	return expression.NewComputedKey(expression.FunctionConcatenate, "", keys...)
}

// resolveKey returns the key that holds the value of label after p.
func (p pipeline) resolveKey(label string) expression.Key {
	if len(p) == 0 {
		return getKey(label)
	}
	earlier, last := p[:len(p)-1], p[len(p)-1]
	switch {
	case last.parsesJSON() && label == labelError:
		return newFirstKey(earlier.resolveKey(label), earlier.resolveTerm(term{function: expression.FunctionJSONError, text: jsonError}))
	case last.isParser() && label != labelError:
		sources := []expression.Key{earlier.resolveKey(label)}
		if field, found := last.findField(label); found {
			sources = append(sources, earlier.resolveTerm(field))
		}
		displaced, hasSuffix := strings.CutSuffix(label, displacedSuffix)
		if field, found := last.findField(displaced); found && hasSuffix && displaced != "" {
			sources = append(sources, expression.NewComputedKey(expression.FunctionLast, "", getKey(displaced), earlier.resolveTerm(field)))
		}
		if len(sources) == 1 {
			return sources[0]
		}
		return newFirstKey(sources...)
	case last.removes(label):
		return newFirstKey()
	case last.kind == stageRename && label == last.label:
		return newFirstKey(earlier.resolveKey(last.argument), earlier.resolveKey(label))
	case last.kind == stageFormatLabel && label == last.label:
		return earlier.resolveConcatenation(last.terms)
	}
	return earlier.resolveKey(label)
}

// countKeyNodes returns an upper bound on the keys that a result of resolveKey or resolveLine consists of.
func (p pipeline) countKeyNodes() int {
	labelCount, lineCount := 1, 0
	for _, s := range p {
		termCount := 1
		for _, t := range s.terms {
			if termCount++; t.label != "" {
				termCount += labelCount
			} else if t.function != expression.FunctionConstant {
				termCount += lineCount
			}
		}
		switch {
		case s.isParser():
			labelCount += 5 + 2*lineCount
		case s.kind == stageRename:
			labelCount = 2*labelCount + 1
		case s.kind == stageFormatLabel:
			labelCount = max(labelCount, termCount)
		case s.kind == stageFormatLine:
			lineCount = termCount
		}
	}
	return max(labelCount, lineCount)
}

// overwrites reports whether a stage of p can set label to something other than a field of that name in the body.
func (p pipeline) overwrites(label string) bool {
	return slices.ContainsFunc(p, func(s stage) bool {
		return s.label == label || s.kind == stageFormatLine || s.kind == stageExtract && slices.Contains(s.labels, label)
	})
}

// setMonitor makes the regular expressions of apply report to monitor.
func (p pipeline) setMonitor(monitor *expression.RegexMonitor) {
	for _, s := range p {
		for _, t := range s.terms {
			if t.compiled != nil {
				t.compiled.Monitor = monitor
			}
		}
	}
}

// apply returns line and its labels after p. original holds the labels before it.
func (p pipeline) apply(line string, original labelSet) (string, labelSet, error) {
	labels := maps.Clone(original)
	for _, s := range p {
		switch s.kind {
		case stageJSON, stageLogfmt, stageExtract:
			fields, isValid, err := s.parseFields(line)
			if err != nil {
				return "", nil, err
			} else if !isValid {
				labels.addIfAbsent(labelError, jsonError)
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
		case stageDrop, stageKeep:
			maps.DeleteFunc(labels, func(name, _ string) bool { return s.removes(name) })
		case stageRename:
			if value := labels[s.argument]; value != "" {
				labels[s.label] = value
				delete(labels, s.argument)
			}
		case stageFormatLabel:
			value := concatenateTerms(s.terms, line, labels)
			delete(labels, s.label)
			labels.addIfAbsent(s.label, value)
		case stageFormatLine:
			line = concatenateTerms(s.terms, line, labels)
		}
	}
	return line, labels, nil
}

// parseFields returns the fields that the parser s finds in line.
func (s stage) parseFields(line string) (fields labelSet, isValid bool, err error) {
	fields = labelSet{}
	if s.kind == stageExtract {
		for index, t := range s.terms {
			fields.addIfAbsent(s.labels[index], t.compiled.Compute(line, t.member))
		}
		return fields, !s.parsesJSON() || expression.ForEachJSONField(line, func([]byte, string) bool { return true }), nil
	}
	forEachField, sizeBytes := expression.ForEachJSONField, 0
	if s.kind == stageLogfmt {
		forEachField = expression.ForEachLogfmtField
	}
	isValid = forEachField(line, func(name []byte, value string) bool {
		fields.addIfAbsent(string(name), value)
		sizeBytes += len(name) + labelOverheadBytes
		return sizeBytes <= maxLineLabelBytes
	})
	if sizeBytes > maxLineLabelBytes {
		return nil, false, errTooManyFields
	}
	return fields, isValid, nil
}

func concatenateTerms(terms []term, line string, labels labelSet) string {
	var text []byte
	for _, t := range terms {
		switch {
		case len(text) >= expression.MaxComputedBytes:
		case t.label != "":
			text = append(text, labels[t.label]...)
		case t.function == expression.FunctionConstant:
			text = append(text, t.text...)
		default:
			text = append(text, t.compiled.Compute(line, t.member)...)
		}
	}
	return string(text[:min(len(text), expression.MaxComputedBytes)])
}

func (s labelSet) addIfAbsent(name, value string) {
	if name != "" && value != "" && s[name] == "" {
		s[name] = value
	}
}

// categorize applies p to line, its stream labels and its metadata. It removes from
// both what p has changed, and returns the labels that p has set.
func (p pipeline) categorize(line string, streamLabels, metadata labelSet) (string, labelSet, error) {
	original := maps.Clone(streamLabels)
	maps.Copy(original, metadata)
	line, parsed, err := p.apply(line, original)
	if err != nil {
		return "", nil, err
	}
	for _, category := range []labelSet{streamLabels, metadata} {
		maps.DeleteFunc(category, func(name, value string) bool { return parsed[name] != value })
	}
	maps.DeleteFunc(parsed, func(name, value string) bool { return original[name] == value })
	return line, parsed, nil
}
