package expression

import (
	"slices"
	"strconv"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/scan"
)

// cutKey returns what follows key in path, which is in label form if isLabel is set. It reports
// false unless key is all of path, or names a map that path leads into.
func cutKey(path string, key []byte, isLabel bool) (remainder string, isPrefix bool) {
	separator := byte('.')
	if isLabel {
		remainder, isPrefix = record.CutLabelPrefix(path, key)
		separator = '_'
	} else if isPrefix = len(key) <= len(path) && path[:len(key)] == string(key); isPrefix {
		remainder = path[len(key):]
	}
	if !isPrefix || remainder == "" {
		return "", isPrefix
	}
	return remainder[1:], len(remainder) > 1 && remainder[0] == separator
}

// newKeyTest returns a test of whether one of accessors can read an attribute with key.
func newKeyTest(accessors []*Accessor) func(key []byte) bool {
	return func(key []byte) bool {
		for _, a := range accessors {
			if _, isPrefix := cutKey(a.key.Name, key, a.key.IsLabel); isPrefix {
				return true
			}
		}
		return false
	}
}

// needsAttribute reports whether c fails for each row that has its key neither in an attribute, nor in a map in one, nor in a nested list.
func (c *Condition) needsAttribute() bool {
	if len(c.alternatives) > 0 || c.field != nil || c.path != nil || c.key.Scope == ScopeResource || c.key.Name == ServiceNameKey && !c.searchesNested {
		return false
	}
	if c.key.Scope == ScopeTag {
		return !c.isNegated
	}
	return c.testValue(record.Value{}, false, new([]byte)) == c.isNegated
}

// getRequiredString returns the only text that passes c, or nil if others do or it is the text of a fraction, an array or a map.
func (c *Condition) getRequiredString() []byte {
	if c.operator != Equal || c.isNegated || c.operandIsNumber || len(c.text) == 0 {
		return nil
	}
	if c.hasNumber && (!c.number.isInteger || strconv.FormatInt(c.number.integer, 10) != string(c.text)) {
		return nil
	}
	if text := string(c.text); text[0] == '[' || text[0] == '{' || slices.Contains([]string{"true", "false", "NaN", "Infinity", "-Infinity"}, text) {
		return nil
	}
	return c.text
}

// newAttributeHint requires c.needsAttribute.
func (c *Condition) newAttributeHint() scan.AttributeHint {
	return scan.AttributeHint{Keys: c.listPrefixes(), Value: c.getRequiredString(), IsNested: c.searchesNested, ReadsKey: newKeyTest([]*Accessor{&c.Accessor}), Match: func(key, anyValue []byte) bool {
		remainder, isPrefix := cutKey(c.key.Name, key, c.key.IsLabel)
		if !isPrefix {
			return false
		}
		value := record.ParseValue(anyValue)
		if value.Kind == record.MapValue || value.Kind == record.ArrayValue {
			return true
		}
		// A slow match must not hold the lock of the file.
		if remainder != "" || c.regex != nil && len(anyValue)*c.regex.instructionCount >= minCountedWork {
			return remainder == ""
		}
		if value.Kind == record.StringValue {
			return c.testText(value.Bytes()) != c.isNegated
		}
		return c.testValue(value, true, new([]byte)) != c.isNegated
	}}
}

// findTraceLabelHint returns the hint of c if that compares the label trace_id of LogQL, which is the field
// or else an attribute, with an ID. The trace index then lists the pages of the field, and the value filters the others.
func (c *Condition) findTraceLabelHint() (_ scan.AttributeHint, found bool) {
	id, isID := ParseTraceID(string(c.text))
	if !isID || id == [16]byte{} || c.operator != Equal || c.isNegated || c.operandIsNumber || len(c.operands) != 2 ||
		c.key.Computation.Function != FunctionFirst || c.operands[0].key != (Key{Name: FieldTraceID, IsLabel: true}) {
		return scan.AttributeHint{}, false
	}
	onAttribute := *c
	if onAttribute.Accessor = c.operands[1]; !onAttribute.needsAttribute() {
		return scan.AttributeHint{}, false
	}
	hint := onAttribute.newAttributeHint()
	hint.TraceID = &id
	return hint, true
}

// getPrefilter returns that of the texts that pass c.
func (c *Condition) getPrefilter() prefilter {
	switch {
	case c.isNegated:
	case c.operator == Regex:
		return c.regex.prefilter
	case c.operator == Contains:
		return newPrefilter(c.text, false)
	}
	return nil
}

// addContentHints lets the store test each distinct attribute, and the bodies of a page at once.
func (p *Pushdown) addContentHints() {
	var body prefilter
	for _, c := range p.Conditions {
		if c.needsAttribute() {
			p.Selection.AttributeHints = append(p.Selection.AttributeHints, c.newAttributeHint())
		} else if hint, found := c.findTraceLabelHint(); found {
			p.Selection.AttributeHints = append(p.Selection.AttributeHints, hint)
		} else if candidate := c.getPrefilter(); c.field != nil && c.key.Name == fieldBody && candidate.getMinLength() > body.getMinLength() {
			body = candidate
		}
	}
	if body != nil {
		p.Selection.FindInBodies = body.forEachPosition
	}
	if !slices.ContainsFunc(body, func(l literal) bool { return l.ignoresCase }) {
		for _, l := range body {
			p.Selection.BodyTexts = append(p.Selection.BodyTexts, l.text)
		}
	}
}

// NewProjection returns what the filters and keys read, once all are added.
func (p *Pushdown) NewProjection() *scan.Projection {
	projection := new(scan.Projection)
	readsKey := newKeyTest(slices.DeleteFunc(slices.Clone(p.attributeKeys), func(a *Accessor) bool {
		return slices.ContainsFunc(p.applied, func(c *Condition) bool { return a == &c.Accessor })
	}))
	if !p.readsWholeResource {
		projection.ReadsResourceKey = readsKey
	}
	if !p.readsAllAttributes {
		projection.ReadsRecordKey = readsKey
	}
	return projection
}

// ListUnappliedConditions returns the conditions that a row from a page of the store can still fail.
func (p *Pushdown) ListUnappliedConditions() []*Condition {
	return slices.DeleteFunc(slices.Clone(p.Conditions), func(c *Condition) bool { return slices.Contains(p.applied, c) })
}
