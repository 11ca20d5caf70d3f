package expression

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// SubjectFilter is Equal or NotEqual on a subject key. The coordinator resolves
// it, so that every replica evaluates the same condition.
type SubjectFilter struct {
	Key       string               `json:"key"`
	Digest    record.SubjectDigest `json:"digest"`
	IsNegated bool                 `json:"is_negated,omitempty"`
}

// ResolveFilters validates filters, and separates those that are subject filters under the rules of view.
func ResolveFilters(signal record.Signal, filters []Filter, view *tombstone.View) (plain []Filter, subjects []SubjectFilter, _ error) {
	if filterCount := countFilters(filters); filterCount > MaxFilterCount {
		return nil, nil, status.Errorf(status.InvalidArgument, "the query has %d filters, expected at most %d", filterCount, MaxFilterCount)
	}
	var regexes RegexSet
	regexes.AddFilters(filters)
	if _, err := regexes.Measure(); err != nil {
		return nil, nil, err
	}
	for index, filter := range filters {
		condition, err := CompileFilter(signal, filter)
		if err != nil {
			return nil, nil, status.Errorf(status.InvalidArgument, "filters[%d]: %v", index, err)
		}
		subjectKey, isSubjectKey := view.Matcher().ResolveKey(filter.Key.Name)
		// Stored rules can hold a key that is refused today, such as a field name.
		isSubjectKey = isSubjectKey && subject.CheckKey(filter.Key.Name) == nil
		if !isSubjectKey || condition.operator != Equal || filter.CompareText || condition.isPathOnly || filter.Key.IsLabel || filter.Key.Scope == ScopeResource {
			plain = append(plain, filter)
			continue
		}
		value := filter.Value
		if operand := condition.number; filter.IsNumber && strings.ContainsAny(value, ".eE") {
			value = string(appendDouble(nil, operand.double))
		}
		digest, err := view.Matcher().DigestLookup(filter.Key.Name, value)
		if err != nil {
			return nil, nil, status.Errorf(status.InvalidArgument, "filters[%d]: %v", index, err)
		}
		subjects = append(subjects, SubjectFilter{Key: subjectKey, Digest: digest, IsNegated: condition.isNegated})
	}
	return plain, subjects, nil
}

func countFilters(filters []Filter) (filterCount int) {
	for _, filter := range filters {
		filterCount += max(1, countFilters(slices.Concat(filter.Alternatives...)))
	}
	return filterCount
}

// Condition is a compiled Filter. It is immutable.
type Condition struct {
	Accessor
	// operator is the positive form of the operator of the filter.
	operator  Operator
	isNegated bool
	// compareText is Filter.CompareText, and operandIsNumber Filter.IsNumber.
	compareText, operandIsNumber bool
	text                         []byte
	// number is valid if hasNumber is set. For an enumeration it is the number
	// that text names.
	number    number
	hasNumber bool
	regex     *compiledRegex
	// monitor is nil unless monitorRegexes has set it, before the first test.
	monitor *RegexMonitor
	// instant, unless nil, is the operand of a comparison of times.
	instant *time.Time
	// conversion and comparison are those of the filter if operator is operatorConverted.
	conversion Function
	comparison Operator
	// alternatives, unless empty, replaces the other fields.
	alternatives [][]*Condition
}

// ServiceNameKey is the resource attribute that the store indexes.
const ServiceNameKey = "service.name"

func splitNegation(operator Operator) (positive Operator, isNegated bool) {
	switch operator {
	case NotEqual:
		return Equal, true
	case NotContains:
		return Contains, true
	case NotRegex:
		return Regex, true
	case NotExists:
		return Exists, true
	}
	return operator, false
}

// CompileFilter returns errors that hold neither an attribute key nor the value of filter.
func CompileFilter(signal record.Signal, filter Filter) (*Condition, error) {
	if len(filter.Alternatives) > 0 {
		return compileAlternatives(signal, filter.Alternatives)
	}
	if filter.Key.Name == "" {
		return nil, errors.New("key is empty")
	}
	if max(len(filter.Key.Name), len(filter.Value)) > MaxValueBytes {
		return nil, errors.New("key or value is longer than " + strconv.Itoa(MaxValueBytes) + " bytes")
	}
	c := &Condition{Accessor: NewAccessor(signal, filter.Key), compareText: filter.CompareText, operandIsNumber: filter.IsNumber, text: []byte(filter.Value)}
	if c.isPathOnly && c.path == nil {
		return nil, errUnknownMember
	}
	c.operator, c.isNegated = splitNegation(filter.Operator)
	c.number, c.hasNumber = parseNumber(c.text)
	if filter.IsNumber && !c.hasNumber {
		return nil, errors.New("value is not a finite number")
	}
	if filter.Conversion != "" {
		return c, c.compileConversion(filter)
	}
	switch c.operator {
	case Contains, Exists:
		return c, nil
	case Regex:
		var err error
		c.regex, err = compileRegex(filter.Value)
		return c, err
	case Equal, Less, LessOrEqual, Greater, GreaterOrEqual:
	default:
		return nil, errors.New("op must be eq, ne, lt, le, gt, ge, contains, not_contains, regex, not_regex, exists or not_exists")
	}
	return c, c.parseOperand()
}

func compileAlternatives(signal record.Signal, alternatives [][]Filter) (*Condition, error) {
	c := &Condition{alternatives: make([][]*Condition, len(alternatives))}
	for index, filters := range alternatives {
		for _, filter := range filters {
			compiled, err := CompileFilter(signal, filter)
			if err != nil {
				return nil, err
			}
			c.alternatives[index] = append(c.alternatives[index], compiled)
		}
	}
	return c, nil
}

func acceptsOrder(operator Operator, order int) bool {
	switch operator {
	case Less:
		return order < 0
	case LessOrEqual:
		return order <= 0
	case Greater:
		return order > 0
	case GreaterOrEqual:
		return order >= 0
	}
	return order == 0
}

func (c *Condition) isComparison() bool {
	return c.operator != Contains && c.operator != Regex && c.operator != Exists
}

func (c *Condition) testNumber(value number) bool {
	order, isOrdered := value.compare(c.number)
	return c.hasNumber && isOrdered && acceptsOrder(c.operator, order)
}

// testText evaluates the positive operator on a string.
func (c *Condition) testText(text []byte) bool {
	if c.instant != nil {
		if instant, err := time.Parse(time.RFC3339Nano, string(text)); err == nil {
			return acceptsOrder(c.operator, instant.Compare(*c.instant))
		}
	}
	switch c.operator {
	case operatorConverted:
		isMatch, _ := c.testConverted(text)
		return isMatch
	case Exists:
		return !c.compareText || len(text) > 0
	case Contains:
		return bytes.Contains(text, c.text)
	case Regex:
		return c.monitor.matchText(c.regex, text)
	case Equal:
		if isEqual := bytes.Equal(text, c.text); isEqual || !c.operandIsNumber {
			return isEqual
		}
		// Beyond 2^53, different integers round to the same double.
		value, isNumber := parseNumber(text)
		return isNumber && (c.number.isInteger || math.Abs(c.number.double) < 1<<53) && c.testNumber(value)
	}
	if !c.hasNumber {
		return acceptsOrder(c.operator, bytes.Compare(text, c.text))
	}
	value, isNumber := parseNumber(text)
	return isNumber && c.testNumber(value)
}

// testValue evaluates the positive operator on a value that may be absent.
// scratch is a reusable buffer.
func (c *Condition) testValue(value record.Value, found bool, scratch *[]byte) bool {
	switch {
	case value.Kind == record.StringValue:
		return c.testText(value.Bytes())
	case c.compareText:
	case !found || c.operator == Exists:
		return found
	case value.Kind == record.IntValue && c.isComparison():
		return c.testNumber(number{isInteger: true, integer: value.Int()})
	// An operand that is no number can equal the text of a NaN or an infinity.
	case value.Kind == record.DoubleValue && c.isComparison() && (c.hasNumber || c.operator != Equal):
		return c.testNumber(number{double: value.Double()})
	case value.Kind == record.ArrayValue:
		isMatch := false
		value.ForEachElement(func(element record.Value) bool {
			isMatch = c.testValue(element, true, scratch)
			return !isMatch
		})
		return isMatch
	}
	*scratch = AppendText((*scratch)[:0], value)
	return c.testText(*scratch)
}

// testField evaluates the positive operator on the field. It reports false as
// isDecided if the attributes decide.
func (c *Condition) testField(row *record.Row, scratch *[]byte) (isMatch, isDecided bool) {
	text := row.Name
	switch isNumeric := c.isComparison() && !c.compareText; {
	case c.key.Name == fieldName:
	case c.key.Name == fieldBody:
		body := record.ParseValue(row.Body)
		return c.testValue(body, body.Kind != record.EmptyValue, scratch), true
	case isNumeric && c.field.getEnum != nil:
		return c.testNumber(number{isInteger: true, integer: int64(c.field.getEnum(row))}), true
	case isNumeric && c.key.Name == fieldDuration:
		return c.testNumber(number{double: GetDurationMilliseconds(row)}), true
	default:
		*scratch = c.field.appendText((*scratch)[:0], row)
		text = *scratch
	}
	// A span or a data point displays an empty name.
	isDisplayed := c.key.Name == fieldName && !c.field.yieldsIfAbsent && c.operator != Exists
	if len(text) == 0 && !isDisplayed {
		return c.compareText && c.testText(nil), !c.field.yieldsIfAbsent
	}
	return c.testText(text), true
}

// resourceResult is the result of a positive operator on a resource.
type resourceResult struct {
	isMatch bool
	// needsFallback is true if the resource lacks the key, and findFallback decides.
	needsFallback bool
	// needsOnlyNested is true if the fallback finds nothing in the resource or the flat record.
	needsOnlyNested bool
}

// testResource evaluates the positive operator for a row without the record attribute.
func (c *Condition) testResource(resource []byte, scratch *[]byte) resourceResult {
	if c.selectsService() {
		return resourceResult{isMatch: bytes.Equal(record.ServiceName(resource), c.text)}
	}
	if c.key.Scope == ScopeTag {
		return c.testResourceSources(resource, scratch)
	}
	value, found := c.findResourceAttribute(resource)
	result := resourceResult{isMatch: c.testValue(value, found, scratch), needsFallback: !found && c.hasFallback()}
	if !found && c.searchesNested && c.path == nil {
		collector := valueCollector{isLabel: c.key.IsLabel}
		collector.searchList(record.ResourceAttributes(resource), c.key.Name)
		result.needsOnlyNested = collector.valueCount == 0
	}
	return result
}

// selectsService reports whether the store's service index can serve c. That
// index knows only the service names that are strings, so a comparison of texts needs Selection.UsesServiceLabel.
func (c *Condition) selectsService() bool {
	return c.operator == Equal && c.key.Name == ServiceNameKey && !c.key.IsLabel && c.key.Scope != ScopeTag && !c.operandIsNumber && !c.compareText && len(c.text) > 0
}

// Evaluator applies the filters of a task to rows. One goroutine uses it.
type Evaluator struct {
	conditions []*Condition
	memos      []resourceMemo[resourceResult]
	// alternatives has, for each condition, an evaluator of each of its alternatives.
	alternatives [][]*Evaluator
	// subjects holds the subject filters that the store does not apply.
	subjects []SubjectFilter
	view     *tombstone.View
	digests  []record.SubjectDigest
	scratch  []byte
}

// NewEvaluator returns the Evaluator for the rows that pass all conditions and subjects. Only subjects need view.
func NewEvaluator(conditions []*Condition, subjects []SubjectFilter, view *tombstone.View) *Evaluator {
	e := &Evaluator{
		conditions: conditions, subjects: subjects, view: view,
		memos: make([]resourceMemo[resourceResult], len(conditions)), alternatives: make([][]*Evaluator, len(conditions)),
	}
	for index, c := range conditions {
		for _, alternative := range c.alternatives {
			e.alternatives[index] = append(e.alternatives[index], NewEvaluator(alternative, nil, nil))
		}
	}
	return e
}

// BeginPage must precede the rows of each page.
func (e *Evaluator) BeginPage() {
	for index := range e.memos {
		e.memos[index].BeginPage()
		for _, alternative := range e.alternatives[index] {
			alternative.BeginPage()
		}
	}
}

// MatchRow reports whether row passes every filter.
func (e *Evaluator) MatchRow(row *record.Row) bool {
	for index, condition := range e.conditions {
		if e.testCondition(index, row) == condition.isNegated {
			return false
		}
	}
	if len(e.subjects) > 0 {
		e.digests = e.view.Matcher().AppendSubjects(e.digests[:0], row.WithoutExemplars())
		for _, subject := range e.subjects {
			if slices.Contains(e.digests, subject.Digest) == subject.IsNegated {
				return false
			}
		}
	}
	return true
}

func (e *Evaluator) testCondition(index int, row *record.Row) bool {
	condition := e.conditions[index]
	if len(condition.alternatives) > 0 {
		return slices.ContainsFunc(e.alternatives[index], func(alternative *Evaluator) bool { return alternative.MatchRow(row) })
	}
	if condition.field != nil {
		if isMatch, isDecided := condition.testField(row, &e.scratch); isDecided {
			return isMatch
		}
	}
	if condition.key.Scope == ScopeTag {
		if condition.testRecordSources(row, &e.scratch) {
			return true
		}
	} else if value, found := condition.findAttribute(row); found {
		return condition.testValue(value, true, &e.scratch)
	}
	result, isKnown := e.memos[index].find(row.Resource)
	if !isKnown {
		*result = condition.testResource(row.Resource, &e.scratch)
	}
	if result.needsFallback && condition.key.Scope != ScopeTag {
		resource := row.Resource
		if result.needsOnlyNested {
			resource = nil
		}
		value, found := condition.findFallback(row, resource, &e.scratch)
		return condition.testValue(value, found, &e.scratch)
	}
	return result.isMatch
}
