package expression

import (
	"encoding/hex"
	"math"
	"slices"
	"strings"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/store"
)

// Pushdown derives from filters and keys what the store must read, and which rows it may skip. Its Selection needs a Signal first.
type Pushdown struct {
	Conditions []*Condition
	// Selection states the columns, the index lookups and the pruning hints.
	Selection store.Selection
	// NeedsAllKeys is true if the AttributeKeys of the selection are not all that is read.
	NeedsAllKeys bool
	// IsFullyIndexed is true if the count index applies every filter, so that each listed page has a match.
	IsFullyIndexed bool
	// NeedsTime is true if a key reads the flat record, whose times derive from Row.Time.
	NeedsTime bool
	// nestedKeys holds the keys that need nestedColumns if a resource lacks them.
	nestedKeys []*Accessor
	// attributeKeys holds the keys that are looked up among attributes. Other keys can read more of those.
	attributeKeys                          []*Accessor
	readsWholeResource, readsAllAttributes bool
	// applied holds the conditions that the hints decide.
	applied []*Condition
}

// AddFilters compiles filters. It is called once.
func (p *Pushdown) AddFilters(filters []Filter) error {
	for index, filter := range filters {
		condition, err := CompileFilter(p.Selection.Signal, filter)
		if err != nil {
			return status.Errorf(status.InvalidArgument, "filters[%d]: %v", index, err)
		}
		p.Conditions = append(p.Conditions, condition)
		p.requireCondition(condition)
	}
	// Fields are the cheapest to test.
	slices.SortStableFunc(p.Conditions, func(first, second *Condition) int { return estimateCost(first) - estimateCost(second) })
	p.addHints()
	p.addContentHints()
	return nil
}

// AddKey selects what the value of key needs.
func (p *Pushdown) AddKey(key Key) { p.requireKey(new(NewAccessor(p.Selection.Signal, key))) }

// RequireKeysOfColumns is RequireColumns for a caller that reads of the resource and the attributes only those with keys.
func (p *Pushdown) RequireKeysOfColumns(columns segment.Columns, keys []Key) {
	p.Selection.Columns, p.NeedsAllKeys = p.Selection.Columns|columns, true
	for _, key := range keys {
		p.attributeKeys = append(p.attributeKeys, &Accessor{key: key})
	}
}

func estimateCost(c *Condition) int {
	cost := 0
	if c.readsAttributes() {
		cost++
	}
	if c.operator == Regex || c.key.Computation != nil || len(c.alternatives) > 0 {
		cost += 2
	}
	return cost
}

// RequireColumns adds columns to the selection, with all keys if they include the attributes.
func (p *Pushdown) RequireColumns(columns segment.Columns) {
	p.Selection.Columns |= columns
	p.readsWholeResource = p.readsWholeResource || columns&segment.ColumnResource != 0
	if columns&segment.ColumnAttributes != 0 {
		p.NeedsAllKeys, p.readsAllAttributes = true, true
	}
}

func (p *Pushdown) requireCondition(c *Condition) {
	if len(c.alternatives) == 0 {
		p.requireKey(&c.Accessor)
	}
	for _, nested := range slices.Concat(c.alternatives...) {
		p.requireCondition(nested)
	}
}

func (p *Pushdown) requireKey(accessor *Accessor) {
	for index := range accessor.operands {
		p.requireKey(&accessor.operands[index])
	}
	for _, c := range accessor.conditions {
		p.requireCondition(c)
	}
	if accessor.field != nil {
		p.RequireColumns(accessor.field.columns)
	}
	readsResource := accessor.readsAttributes() || accessor.field.columns&segment.ColumnResource != 0
	if p.isServiceKey(accessor) {
		p.Selection.UsesServiceLabel = p.Selection.UsesServiceLabel || accessor.key.IsLabel
	} else if readsResource {
		p.Selection.NeedsOnlyServiceName = false
	}
	if accessor.readsAttributes() {
		p.attributeKeys = append(p.attributeKeys, accessor)
	}
	if accessor.key.Scope == ScopeResource {
		p.Selection.Columns |= segment.ColumnResource
	} else if accessor.readsAttributes() {
		p.Selection.Columns |= segment.ColumnAttributes | segment.ColumnResource
		p.Selection.AttributeKeys = append(p.Selection.AttributeKeys, accessor.key.Name)
		p.NeedsAllKeys = p.NeedsAllKeys || accessor.key.IsLabel
	}
	if accessor.searchesNested {
		p.requireNestedKey(accessor)
	}
	switch path := accessor.path; {
	case path == nil:
	case path.member == memberResource:
		p.RequireColumns(segment.ColumnResource)
	case path.member == memberAttributes:
		p.RequireColumns(segment.ColumnAttributes)
	default:
		p.RequireColumns(segment.AllColumns &^ segment.ColumnAttributes)
		p.NeedsTime = true
	}
}

// isServiceKey reports whether the indexes by service can serve the key of a.
func (p *Pushdown) isServiceKey(a *Accessor) bool {
	if a.field != nil || a.hasFallback() {
		return false
	}
	if a.key.IsLabel {
		return a.key.Name == segment.ServiceLabel && (a.key.Scope == ScopeResource || p.Selection.Signal == record.Metrics)
	}
	return a.key.Name == ServiceNameKey
}

// maxKeyPrefixCount bounds the prefixes of one key that each stored attribute is compared with.
const maxKeyPrefixCount = 8

// listPrefixes returns the outermost keys that the key can be or be nested in, or nil if they are too many.
func (a *Accessor) listPrefixes() []string {
	name := a.key.Name
	if a.key.IsLabel || name == "" || strings.Count(name, ".") > maxKeyPrefixCount {
		return nil
	}
	prefixes := []string{name}
	for index, character := range name {
		if character == '.' {
			prefixes = append(prefixes, name[:index])
		}
	}
	return prefixes
}

// requireNestedKey selects the map attributes and the columns that can hold key.
func (p *Pushdown) requireNestedKey(key *Accessor) {
	prefixes := key.listPrefixes()
	p.NeedsAllKeys, p.Selection.AttributeKeys = p.NeedsAllKeys || prefixes == nil, append(p.Selection.AttributeKeys, prefixes...)
	if prefixes == nil || len(p.nestedKeys) > 0 && p.Selection.NestedKeys == nil {
		p.Selection.NestedKeys = nil
	} else {
		p.Selection.NestedKeys = append(p.Selection.NestedKeys, prefixes...)
	}
	p.nestedKeys, p.Selection.FallbackColumns = append(p.nestedKeys, key), nestedColumns
	p.Selection.NeedsFallback = func(resource []byte) bool {
		return slices.ContainsFunc(p.nestedKeys, func(key *Accessor) bool {
			_, found := key.findResourceAttribute(resource)
			return !found || key.key.Scope == ScopeTag
		})
	}
}

// addHints lets the store skip rows that fail a condition. The conditions are
// still evaluated on the rows that it returns.
func (p *Pushdown) addHints() {
	var onResource, onName []*Condition
	for _, c := range p.Conditions {
		if p.Selection.ServiceNames == nil && p.isServiceKey(&c.Accessor) && !c.isNegated && !c.selectsService() {
			p.Selection.ServiceNames = c.listMatchedTexts()
			p.Selection.UsesServiceLabel = p.Selection.UsesServiceLabel || p.Selection.ServiceNames != nil
		}
		switch isPlain := !c.isNegated && !c.compareText; {
		case len(c.alternatives) > 0:
		case c.selectsService() && !c.isNegated:
			p.Selection.ServiceNames = []string{string(c.text)}
		case c.key.Scope == ScopeResource:
			onResource = append(onResource, c)
		case c.field == nil && !c.key.IsLabel:
			onResource = append(onResource, c)
			p.Selection.ResourceHintKeys = append(p.Selection.ResourceHintKeys, c.key.Name)
		case c.readsAttributes():
		case c.key.Name == fieldName:
			onName = append(onName, c)
		case c.key.Name == FieldTraceID && !c.isNegated && c.operator == Equal:
			if id, ok := ParseTraceID(string(c.text)); ok && id != [16]byte{} {
				p.Selection.TraceID = &id
			}
		case c.key.Name == fieldStatus && isPlain && c.operator == Equal && c.hasNumber && c.number.isInteger:
			code := int32(c.number.integer)
			p.Selection.Status = &code
		case c.key.Name == fieldDuration && isPlain && (c.operator == Greater || c.operator == GreaterOrEqual):
			milliseconds := c.number.double + float64(c.number.integer)
			// The margin absorbs the rounding of the conversion.
			p.Selection.MinDuration = max(p.Selection.MinDuration, uint64(min(max(milliseconds*0.999e6, 0), math.MaxInt64/2)))
		}
	}
	p.IsFullyIndexed = p.Selection.ServiceNames != nil && (len(p.Conditions) == 1 || len(p.Conditions) == 2 && p.Selection.Status != nil)
	if len(onResource) > 0 {
		p.Selection.MatchResource, p.Selection.MatchOnlyResource = newResourceHint(onResource, true), newResourceHint(onResource, false)
	}
	for _, c := range onResource {
		if len(p.Selection.ResourceHintKeys) == 0 && !c.hasFallback() {
			p.applied = append(p.applied, c)
		}
	}
	if p.applied = append(p.applied, onName...); len(onName) > 0 {
		p.Selection.MatchName = func(name []byte) bool {
			row := record.Row{Name: name}
			return !slices.ContainsFunc(onName, func(c *Condition) bool {
				isMatch, _ := c.testField(&row, nil)
				return isMatch == c.isNegated
			})
		}
	}
}

// newResourceHint returns a test of whether a row with a resource can pass conditions. Unless
// canHaveNestedKey, the row has none of their nested keys outside its resource.
func newResourceHint(conditions []*Condition, canHaveNestedKey bool) func(resource []byte) bool {
	return func(resource []byte) bool {
		var scratch []byte
		return !slices.ContainsFunc(conditions, func(c *Condition) bool {
			result := c.testResource(resource, &scratch)
			isDecided := !result.needsFallback || result.needsOnlyNested && !canHaveNestedKey
			return isDecided && result.isMatch == c.isNegated
		})
	}
}

// ParseTraceID parses 32 hexadecimal digits of either case.
func ParseTraceID(text string) (id [16]byte, ok bool) {
	if len(text) != 2*len(id) {
		return id, false
	}
	_, err := hex.Decode(id[:], []byte(text))
	return id, err == nil
}
