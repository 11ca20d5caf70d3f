package query

import (
	"encoding/hex"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// program is a task compiled for one node. It is immutable.
type program struct {
	task       *task
	view       *tombstone.View
	conditions []*condition
	// monitor is that of conditions, or nil.
	monitor *regexMonitor
	// subjects holds the subject filters that selection does not apply.
	subjects []subjectFilter
	// selection states the columns, the index lookups and the pruning hints.
	selection        store.Selection
	needsAllKeys     bool
	hasFullSelection bool
	// isFullyIndexed is true if the count index applies every filter, so that each listed page has a match.
	isFullyIndexed bool
	// needsTime is true if a key reads the flat record, whose times derive from Row.Time.
	needsTime bool
	// nestedKeys holds the keys that need nestedColumns if a resource lacks them.
	nestedKeys []*accessor
}

func compileTask(task *task, view *tombstone.View) (*program, error) {
	p := &program{task: task, view: view, selection: store.Selection{Signal: task.Signal, StartTime: task.StartTime, EndTime: task.EndTime}}
	p.selection.NeedsOnlyServiceName = true
	p.narrowTimeRange()
	for index, filter := range task.Filters {
		condition, err := compileFilter(task.Signal, filter)
		if err != nil {
			return nil, status.Errorf(status.InvalidArgument, "filters[%d]: %v", index, err)
		}
		p.conditions = append(p.conditions, condition)
		p.requireCondition(condition)
	}
	// Fields are the cheapest to test.
	slices.SortStableFunc(p.conditions, func(first, second *condition) int { return estimateCost(first) - estimateCost(second) })
	p.addHints()
	for _, subject := range task.Subjects {
		if p.selection.Subject == nil && !subject.IsNegated {
			p.selection.Subject, p.selection.SubjectKey = &subject.Digest, subject.Key
		} else {
			p.subjects = append(p.subjects, subject)
		}
	}
	for _, key := range task.GroupBy {
		accessor := newAccessor(task.Signal, key)
		p.requireKey(&accessor)
	}
	if task.Measure != nil {
		p.requireKey(new(newAccessor(task.Signal, *task.Measure)))
	}
	if task.SlowestFirst {
		p.requireColumns(segment.ColumnDuration)
	}
	switch {
	case len(p.subjects) > 0, task.Operation == operationSearch && p.isLookup(), task.Operation == operationStream && task.Columns == 0:
		p.requireColumns(segment.AllColumns | segment.ColumnOwners)
		p.hasFullSelection = true
	case task.Operation == operationStream:
		p.requireColumns(task.Columns)
	case task.Operation == operationKeys:
		p.requireColumns(segment.ColumnAttributes | segment.ColumnResource)
	}
	if task.Operation == operationCount || task.Operation == operationKeys {
		// Only with its start does a duration show that the span has no valid end.
		needsTime := p.needsTime || task.Step != 0 || p.selection.Columns&segment.ColumnDuration != 0
		p.selection.OmitTime, p.selection.OmitPosition = !needsTime, true
		p.selection.UsesTally = task.Operation == operationCount
	}
	if step := uint64(task.Step); step > 0 && step%uint64(time.Second) == 0 && task.StepOrigin%uint64(time.Second) == 0 {
		p.selection.StepSeconds, p.selection.StepPhaseSeconds = step/uint64(time.Second), task.StepOrigin%step/uint64(time.Second)
	}
	if p.needsAllKeys {
		p.selection.AttributeKeys = nil
	}
	return p, nil
}

// narrowTimeRange limits the selection to the times from task.From through task.Until.
func (p *program) narrowTimeRange() {
	if p.task.SlowestFirst {
		return
	}
	oldest, newest := p.task.Until, p.task.From
	if p.task.OldestFirst {
		oldest, newest = newest, oldest
	}
	if oldest != nil {
		p.selection.StartTime = max(p.selection.StartTime, oldest.Time)
	}
	if endTime := p.selection.EndTime; newest != nil && newest.Time < math.MaxUint64 && (endTime == 0 || newest.Time < endTime) {
		p.selection.EndTime = newest.Time + 1
	}
}

func estimateCost(c *condition) int {
	cost := 0
	if c.readsAttributes() {
		cost++
	}
	if c.operator == Regex || c.key.Computation != nil || len(c.alternatives) > 0 {
		cost += 2
	}
	return cost
}

// isLookup reports whether an index leads to the few pages that the task reads.
func (p *program) isLookup() bool {
	return p.selection.Subject != nil || p.selection.TraceID != nil || len(p.task.TraceIDs) > 0
}

func (p *program) requireColumns(columns segment.Columns) {
	p.selection.Columns |= columns
	p.needsAllKeys = p.needsAllKeys || columns&segment.ColumnAttributes != 0
}

func (p *program) requireCondition(c *condition) {
	if len(c.alternatives) == 0 {
		p.requireKey(&c.accessor)
	}
	for _, nested := range slices.Concat(c.alternatives...) {
		p.requireCondition(nested)
	}
}

func (p *program) requireKey(accessor *accessor) {
	for index := range accessor.operands {
		p.requireKey(&accessor.operands[index])
	}
	if accessor.field != nil {
		p.selection.Columns |= accessor.field.columns
	}
	readsResource := accessor.readsAttributes() || accessor.field.columns&segment.ColumnResource != 0
	if p.isServiceKey(accessor) {
		p.selection.UsesServiceLabel = p.selection.UsesServiceLabel || accessor.key.IsLabel
	} else if readsResource {
		p.selection.NeedsOnlyServiceName = false
	}
	if accessor.key.ResourceOnly {
		p.selection.Columns |= segment.ColumnResource
	} else if accessor.readsAttributes() {
		p.selection.Columns |= segment.ColumnAttributes | segment.ColumnResource
		p.selection.AttributeKeys = append(p.selection.AttributeKeys, accessor.key.Name)
		p.needsAllKeys = p.needsAllKeys || accessor.key.IsLabel
	}
	if accessor.searchesNested {
		p.requireNestedKey(accessor)
	}
	switch path := accessor.path; {
	case path == nil || path.member == memberResource:
	case path.member == memberAttributes:
		p.requireColumns(segment.ColumnAttributes)
	default:
		p.requireColumns(segment.AllColumns &^ segment.ColumnAttributes)
		p.needsTime = true
	}
}

// isServiceKey reports whether the indexes by service can serve the key of a.
func (p *program) isServiceKey(a *accessor) bool {
	if a.field != nil || a.hasFallback() {
		return false
	}
	if a.key.IsLabel {
		return a.key.Name == segment.ServiceLabel && (a.key.ResourceOnly || p.task.Signal == record.Metrics)
	}
	return a.key.Name == serviceNameKey
}

// maxKeyPrefixCount bounds the prefixes of one key that each stored attribute is compared with.
const maxKeyPrefixCount = 8

// listPrefixes returns the outermost keys that the key can be or be nested in, or nil if they are too many.
func (a *accessor) listPrefixes() []string {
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
func (p *program) requireNestedKey(key *accessor) {
	prefixes := key.listPrefixes()
	p.needsAllKeys, p.selection.AttributeKeys = p.needsAllKeys || prefixes == nil, append(p.selection.AttributeKeys, prefixes...)
	if prefixes == nil || len(p.nestedKeys) > 0 && p.selection.NestedKeys == nil {
		p.selection.NestedKeys = nil
	} else {
		p.selection.NestedKeys = append(p.selection.NestedKeys, prefixes...)
	}
	p.nestedKeys, p.selection.FallbackColumns = append(p.nestedKeys, key), nestedColumns
	p.selection.NeedsFallback = func(resource []byte) bool {
		return slices.ContainsFunc(p.nestedKeys, func(key *accessor) bool {
			_, found := key.findResourceAttribute(resource)
			return !found || key.key.MatchesAnySource
		})
	}
}

// addHints lets the store skip rows that fail a condition. The conditions are
// still evaluated on the rows that it returns.
func (p *program) addHints() {
	var onResource, onName []*condition
	for _, c := range p.conditions {
		if p.selection.ServiceNames == nil && p.isServiceKey(&c.accessor) && !c.isNegated && !c.selectsService() {
			p.selection.ServiceNames = c.listMatchedTexts()
			p.selection.UsesServiceLabel = p.selection.UsesServiceLabel || p.selection.ServiceNames != nil
		}
		switch isPlain := !c.isNegated && !c.compareText; {
		case len(c.alternatives) > 0:
		case c.selectsService() && !c.isNegated:
			p.selection.ServiceNames = []string{string(c.text)}
		case c.key.ResourceOnly:
			onResource = append(onResource, c)
		case c.field == nil && !c.key.IsLabel:
			onResource = append(onResource, c)
			p.selection.ResourceHintKeys = append(p.selection.ResourceHintKeys, c.key.Name)
		case c.readsAttributes():
		case c.key.Name == fieldBody && c.operator == Contains && !c.isNegated:
			p.selection.BodyText = c.text
		case c.key.Name == fieldName:
			onName = append(onName, c)
		case c.key.Name == fieldTraceID && !c.isNegated && c.operator == Equal:
			if id, ok := ParseTraceID(string(c.text)); ok && id != [16]byte{} {
				p.selection.TraceID = &id
			}
		case c.key.Name == fieldStatus && isPlain && c.operator == Equal && c.hasNumber && c.number.isInteger:
			code := int32(c.number.integer)
			p.selection.Status = &code
		case c.key.Name == fieldDuration && isPlain && (c.operator == Greater || c.operator == GreaterOrEqual):
			milliseconds := c.number.double + float64(c.number.integer)
			// The margin absorbs the rounding of the conversion.
			p.selection.MinDuration = max(p.selection.MinDuration, uint64(min(max(milliseconds*0.999e6, 0), math.MaxInt64/2)))
		}
	}
	p.isFullyIndexed = p.selection.ServiceNames != nil && (len(p.conditions) == 1 || len(p.conditions) == 2 && p.selection.Status != nil)
	if len(onResource) > 0 {
		p.selection.MatchResource, p.selection.MatchOnlyResource = newResourceHint(onResource, true), newResourceHint(onResource, false)
	}
	if len(onName) > 0 {
		p.selection.MatchName = func(name []byte) bool {
			row := record.Row{Name: name}
			return !slices.ContainsFunc(onName, func(c *condition) bool {
				isMatch, _ := c.testField(&row, nil)
				return isMatch == c.isNegated
			})
		}
	}
}

// newResourceHint returns a test of whether a row with a resource can pass conditions. Unless
// canHaveNestedKey, the row has none of their nested keys outside its resource.
func newResourceHint(conditions []*condition, canHaveNestedKey bool) func(resource []byte) bool {
	return func(resource []byte) bool {
		var scratch []byte
		return !slices.ContainsFunc(conditions, func(c *condition) bool {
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

func (p *program) newEvaluator() *evaluator {
	e := newEvaluator(p.conditions)
	e.subjects, e.view = p.subjects, p.view
	return e
}
