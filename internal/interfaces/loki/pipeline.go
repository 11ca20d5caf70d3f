package loki

import (
	"maps"
	"slices"
	"strings"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query/expression"
)

const (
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
	// stageCompare sets labelError if a label does not convert for comparison.
	stageCompare
)

// stage changes a line or its labels.
type stage struct {
	kind            stageKind
	label, argument string
	labels          []string
	// terms has, for stageExtract, the value of each of labels.
	terms []term
	// defects has, for json with a list of fields, the terms of which one is present if the line gets jsonError.
	defects []term
	// emptyArgument is the result of listEmptyMarkers for the argument of a stageRename, or nil if that is empty.
	emptyArgument *markerAccessor
	// templateDistance is the number of stages before a stageFormatLabel whose effects its terms do not see.
	templateDistance int
	// neededFields is the Member of expression.FunctionJSONError for a stageJSON.
	neededFields string
	comparison   *comparison
}

// comparison is a label filter with a number, a duration or a size.
type comparison struct {
	condition
	errorValue string
	// nodeCount is an upper bound on the keys that condition consists of.
	nodeCount int
	// accessor is that of getErrorKey, once apply has needed it.
	accessor *expression.Accessor
	monitor  *expression.RegexMonitor
}

func (c *comparison) getErrorKey() expression.Key {
	key := expression.NewComputedKey(expression.FunctionConversionError, c.errorValue)
	key.Computation.Filters = []expression.Filter{c.convertToFilter()}
	return key
}

func (c *comparison) computeError(row *record.Row) string {
	if c.accessor == nil {
		c.accessor = new(expression.NewAccessor(record.Logs, c.getErrorKey()))
	}
	c.accessor.SetMonitor(c.monitor)
	return string(c.accessor.AppendText(nil, row, new([]byte)))
}

// foreignLineStart captures the first character of a line that starts no JSON object, array or string.
// As in Loki, json with a list of fields reports only such a line, and one in which a listed value is malformed.
var foreignLineStart = new(parser).compileTerm(expression.FunctionRegexp, `^(?P<start>[^{\["])`)

// term is the value of label, or if that is empty the result of function for the line.
type term struct {
	label, text, member string
	function            expression.Function
	compiled            *expression.LineFunction
	// matchRegex, for a capture, gives matchCapture a value in each line that sets it and is not empty.
	matchRegex string
	// isSetInEmptyLine is set for a capture of a regular expression that matches the empty line.
	isSetInEmptyLine bool
}

// convertToDisplaced returns the term of the field t for a record that has its label.
func (t term) convertToDisplaced() term {
	if label, isListed := strings.CutPrefix(t.member, expression.ListedField); isListed && label != "" {
		t.member = expression.DisplacedField + label
	}
	return t
}

func (s stage) isParser() bool { return s.kind <= stageExtract }

func (s stage) parsesJSON() bool {
	return s.kind == stageJSON || s.kind == stageExtract && len(s.terms) > 0 && s.terms[0].function == expression.FunctionJSONPath
}

// replacesFields reports whether a field of the parser s replaces a label that an earlier stage has set.
func (s stage) replacesFields() bool { return s.kind == stageExtract && s.parsesJSON() }

func (s stage) removes(label string) bool {
	return s.kind == stageDrop && label == s.label || s.kind == stageRename && label == s.argument ||
		s.kind == stageKeep && label != labelError && label != errorField && !slices.Contains(s.labels, label)
}

// findField returns the term of the field name of the parser s.
func (s stage) findField(name string) (_ term, found bool) {
	switch index := slices.Index(s.labels, name); {
	case s.kind == stageJSON:
		return term{function: expression.FunctionJSON, text: name}, true
	case s.kind == stageLogfmt:
		return term{function: expression.FunctionLogfmt, text: name}, true
	case index >= 0 && s.kind == stageExtract:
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

func newLastKey(keys ...expression.Key) expression.Key {
	return expression.NewComputedKey(expression.FunctionLast, "", keys...)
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

func (p pipeline) resolveTerms(terms []term) (keys []expression.Key) {
	for _, t := range terms {
		keys = append(keys, p.resolveTerm(t))
	}
	return keys
}

func (p pipeline) resolveConcatenation(terms []term) expression.Key {
	return expression.NewComputedKey(expression.FunctionConcatenate, "", p.resolveTerms(terms)...)
}

// resolveKey returns the key that holds the value of label after p.
func (p pipeline) resolveKey(label string) expression.Key {
	if len(p) == 0 {
		return getKey(label)
	}
	earlier, last := p[:len(p)-1], p[len(p)-1]
	switch {
	case last.kind == stageJSON && label == labelError:
		return newFirstKey(earlier.resolveKey(label), earlier.resolveTerm(term{function: expression.FunctionJSONError, text: jsonError, member: last.neededFields}))
	case last.parsesJSON() && label == labelError:
		defects := newFirstKey(earlier.resolveTerms(last.defects)...)
		return newFirstKey(earlier.resolveKey(label), newLastKey(defects, expression.NewComputedKey(expression.FunctionConstant, jsonError)))
	case last.kind == stageCompare && label == labelError:
		return newFirstKey(earlier.resolveKey(label), last.comparison.getErrorKey())
	case last.isParser() && label != labelError:
		sources := []expression.Key{earlier.resolveKey(label)}
		if field, found := last.findField(label); found && last.replacesFields() && earlier.canSet(label) {
			sources = []expression.Key{newLastKey(getKey(label), sources[0]), earlier.resolveTerm(field), sources[0]}
		} else if found {
			sources = append(sources, earlier.resolveTerm(field))
		}
		displaced, hasSuffix := strings.CutSuffix(label, displacedSuffix)
		if field, found := last.findField(displaced); found && hasSuffix && displaced != "" {
			sources = append(sources, newLastKey(getKey(displaced), earlier.resolveTerm(field.convertToDisplaced())))
		}
		if len(sources) == 1 {
			return sources[0]
		}
		return newFirstKey(sources...)
	case last.removes(label):
		return newFirstKey()
	case last.kind == stageRename && label == last.label:
		previous := earlier.resolveKey(label)
		if last.emptyArgument != nil {
			previous = newLastKey(newEmptinessKey(last.emptyArgument.key), previous)
		}
		return newFirstKey(earlier.resolveKey(last.argument), previous)
	case last.kind == stageFormatLabel && label == last.label:
		return earlier[:len(earlier)-last.templateDistance].resolveConcatenation(last.terms)
	}
	return earlier.resolveKey(label)
}

// keyNodeCounts has upper bounds on the keys that a result of resolveKey, resolveLine or listEmptyMarkers consists of.
type keyNodeCounts struct{ label, errorLabel, line, markers int }

func (k keyNodeCounts) countLabel(label string) int {
	if label == labelError {
		return k.errorLabel
	}
	return k.label
}

func (k keyNodeCounts) countCondition(c condition) int {
	if c.function == expression.FunctionContainsIP {
		return 2*k.countLabel(c.label) + k.errorLabel + 2
	} else if c.isNumber {
		return k.countLabel(c.label) + k.markers + 1
	}
	return k.countLabel(c.label)
}

func (p pipeline) countKeyNodes() keyNodeCounts {
	counts := keyNodeCounts{label: 1, errorLabel: 1}
	for index, s := range p {
		termCount := 1
		for _, t := range s.terms {
			if termCount++; t.label != "" {
				termCount += counts.countLabel(t.label)
			} else if t.function != expression.FunctionConstant {
				termCount += counts.line
			}
		}
		switch {
		case s.isParser():
			if s.replacesFields() && slices.ContainsFunc(s.labels, p[:index].canSet) {
				counts.label = 2*counts.label + 2
			}
			counts.label += 5 + 2*counts.line
			counts.errorLabel += 4 + max(len(s.defects), 1)*(1+counts.line)
			counts.markers += 8 + 2*counts.line
		case s.kind == stageRename:
			counts.label, counts.markers = 2*counts.label+counts.markers+5, 2*counts.markers
		case s.kind == stageFormatLabel:
			counts.label, counts.markers = max(counts.label, termCount), counts.markers+1
		case s.kind == stageFormatLine:
			counts.line = termCount
		case s.kind == stageCompare:
			counts.errorLabel += 2 + s.comparison.nodeCount
		}
	}
	return counts
}

// canSet reports whether a stage of p can give label a value.
func (p pipeline) canSet(label string) bool {
	return slices.ContainsFunc(p, func(s stage) bool {
		_, isField := s.findField(label)
		_, isDisplacedField := s.findField(strings.TrimSuffix(label, displacedSuffix))
		return s.isParser() && (isField || isDisplacedField) || s.label == label
	})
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
		if s.comparison != nil {
			s.comparison.monitor = monitor
		}
		if s.emptyArgument != nil {
			s.emptyArgument.monitor = monitor
		}
		for _, t := range s.terms {
			if t.compiled != nil {
				t.compiled.Monitor = monitor
			}
		}
	}
}

// apply returns line and its labels after p. original holds the labels before it. Both come from row.
func (p pipeline) apply(row *record.Row, line string, original labelSet) (string, labelSet, error) {
	labels := maps.Clone(original)
	var templateLabels labelSet
	for _, s := range p {
		switch s.kind {
		case stageJSON, stageLogfmt, stageExtract:
			fields, isValid, err := s.parseFields(line, original)
			if err != nil {
				return "", nil, err
			} else if !isValid {
				labels.addIfAbsent(labelError, jsonError)
			}
			labels.addIfAbsent(errorField, fields[labelError])
			delete(fields, labelError)
			for name, value := range fields {
				if s.replacesFields() && original[name] == "" {
					delete(labels, name)
				}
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
			} else if labels[s.label] != "" && s.emptyArgument != nil && s.emptyArgument.isPresent(row) {
				delete(labels, s.label)
			}
		case stageFormatLabel:
			if s.templateDistance == 0 {
				templateLabels = maps.Clone(labels)
			}
			value := concatenateTerms(s.terms, line, templateLabels)
			delete(labels, s.label)
			labels.addIfAbsent(s.label, value)
		case stageFormatLine:
			line = concatenateTerms(s.terms, line, labels)
		case stageCompare:
			labels.addIfAbsent(labelError, s.comparison.computeError(row))
		}
	}
	return line, labels, nil
}

// parseFields returns the fields that the parser s finds in line, whose record has the labels original.
func (s stage) parseFields(line string, original labelSet) (fields labelSet, isValid bool, err error) {
	fields = labelSet{}
	if s.kind == stageExtract {
		for index, t := range s.terms {
			if original[s.labels[index]] != "" {
				t = t.convertToDisplaced()
			}
			fields.addIfAbsent(s.labels[index], t.compiled.Compute(line, t.member))
		}
		return fields, !slices.ContainsFunc(s.defects, func(t term) bool { return t.compiled.Compute(line, t.member) != "" }), nil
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
func (p pipeline) categorize(row *record.Row, line string, streamLabels, metadata labelSet) (string, labelSet, error) {
	original := maps.Clone(streamLabels)
	maps.Copy(original, metadata)
	line, parsed, err := p.apply(row, line, original)
	if err != nil {
		return "", nil, err
	}
	for _, category := range []labelSet{streamLabels, metadata} {
		maps.DeleteFunc(category, func(name, value string) bool { return parsed[name] != value })
	}
	maps.DeleteFunc(parsed, func(name, value string) bool { return original[name] == value })
	return line, parsed, nil
}
