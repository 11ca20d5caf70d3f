package expression

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/records/record"
)

// Value is the value of one key of a Group.
type Value struct {
	Type ValueType
	// Text is as AppendText returns it.
	Text string
}

// ValueType tells how a Value is written in JSON.
type ValueType uint8

// The types.
const (
	// TypeAbsent is a key that the records lack, or an empty value.
	TypeAbsent ValueType = iota
	TypeString
	// TypeJSON is a finite number, a Boolean, an array or a map.
	TypeJSON
)

// Group is the count of one combination of values and one time bucket.
type Group struct {
	// Values has one element for each key of GroupBy.
	Values []Value
	// Time is the start of the bucket in Unix nanoseconds, at least 0.
	Time  uint64
	Count uint64
	// Statistics is nil if no row has a finite number under CountRequest.Measure.
	Statistics *Statistics
}

// Grouping has the fields of the same names of a query.CountRequest.
type Grouping struct {
	GroupBy    []Key         `json:"group_by,omitempty"`
	Step       time.Duration `json:"step,omitempty"`
	StepOrigin uint64        `json:"step_origin,omitempty"`
	Measure    *Key          `json:"measure,omitempty"`
	// KeepsIntegers makes the Statistics keep what the rounding of their bounds to doubles has lost.
	KeepsIntegers bool `json:"keeps_integers,omitzero" gate:"query.integer_bounds"`
}

// IntegerBoundsGate guards Grouping.KeepsIntegers.
var IntegerBoundsGate = version.NewGate("query.integer_bounds", 3)

// Validate returns status.InvalidArgument if g is malformed for signal or exceeds a limit.
func (g Grouping) Validate(signal record.Signal) error {
	if len(g.GroupBy) > MaxGroupKeyCount {
		return status.Errorf(status.InvalidArgument, "group_by has %d keys, expected at most %d", len(g.GroupBy), MaxGroupKeyCount)
	}
	for index, key := range g.GroupBy {
		if err := validateKey(signal, key, fmt.Sprintf("group_by[%d]", index)); err != nil {
			return err
		}
	}
	if g.Step < 0 {
		return status.Errorf(status.InvalidArgument, "step is %s, expected a positive duration", g.Step)
	}
	if g.Measure != nil {
		return validateKey(signal, *g.Measure, "measure")
	}
	return nil
}

func validateKey(signal record.Signal, key Key, parameterName string) error {
	if key.Name == "" || len(key.Name) > MaxValueBytes {
		return status.Errorf(status.InvalidArgument, "%s has %d bytes, expected 1 to %d", parameterName, len(key.Name), MaxValueBytes)
	}
	if accessor := NewAccessor(signal, key); accessor.isPathOnly && accessor.path == nil {
		return status.Errorf(status.InvalidArgument, "%s: %v", parameterName, errUnknownMember)
	}
	return nil
}

// A group key is the start of the time bucket (8 bytes) and, for each value,
// its type (1 byte), its size (4 bytes) and its text.
const (
	bucketBytes      = 8
	valueHeaderBytes = 5
)

// Grouper counts rows by group. One goroutine uses it.
type Grouper struct {
	accessors []Accessor
	// measure is nil without Grouping.Measure.
	measure       *Accessor
	keepsIntegers bool
	memos         []resourceMemo[resourceValue]
	// counters serves rows whose group depends only on their resource and bucket.
	counters    resourceMemo[bucketCounter]
	hasNoField  bool
	step, phase uint64
	// hasUsedFallback is true if the group of the current row depends on more than its resource.
	hasUsedFallback bool
	key, scratch    []byte
	Groups          GroupCounts
}

type resourceValue struct {
	value record.Value
	found bool
}

type bucketCounter struct {
	bucket uint64
	// number is 0, or 1 plus the index of the group.
	number int
}

// NewGrouper returns an empty Grouper for the rows of signal.
func NewGrouper(signal record.Signal, options Grouping) *Grouper {
	g := &Grouper{step: uint64(options.Step), memos: make([]resourceMemo[resourceValue], len(options.GroupBy)), hasNoField: true}
	if g.step > 0 {
		g.phase = options.StepOrigin % g.step
	}
	for _, key := range options.GroupBy {
		accessor := NewAccessor(signal, key)
		g.accessors = append(g.accessors, accessor)
		g.hasNoField = g.hasNoField && accessor.field == nil
	}
	if options.Measure != nil {
		g.measure, g.keepsIntegers = new(NewAccessor(signal, *options.Measure)), options.KeepsIntegers
	}
	return g
}

// MonitorRegexes makes each regular expression of g report to monitor.
func (g *Grouper) MonitorRegexes(monitor *RegexMonitor) {
	for index := range g.accessors {
		g.accessors[index].SetMonitor(monitor)
	}
	if g.measure != nil {
		g.measure.SetMonitor(monitor)
	}
}

// BeginPage must precede the rows of each page.
func (g *Grouper) BeginPage() {
	g.counters.BeginPage()
	for index := range g.memos {
		g.memos[index].BeginPage()
	}
}

// Contribution is what a row adds to a Grouper. It is valid until the Groups are taken.
type Contribution struct {
	groupIndex int
	// Number is the value under Grouping.Measure, if hasNumber is set.
	Number    float64
	remainder int16
	hasNumber bool
}

// FindContribution creates the group of row if necessary.
func (g *Grouper) FindContribution(row *record.Row) (c Contribution, err error) {
	if c.groupIndex, err = g.findGroup(row); g.measure != nil {
		if c.Number, c.remainder, c.hasNumber = g.measure.findNumber(row, &g.scratch); !g.keepsIntegers {
			c.remainder = 0
		}
	}
	return c, err
}

// Add adds count rows with the contribution c.
func (g *Grouper) Add(c Contribution, count uint64) error {
	counter := &g.Groups.Counters[c.groupIndex]
	if counter.Count += count; c.hasNumber {
		return g.Groups.addNumber(counter, c.Number, c.remainder, count)
	}
	return nil
}

// AddRows adds count rows that equal row.
func (g *Grouper) AddRows(row *record.Row, count uint64) error {
	c, err := g.FindContribution(row)
	if err != nil {
		return err
	}
	return g.Add(c, count)
}

// MeasuresDuration reports whether g.Measure is the field duration_ms.
func (g Grouping) MeasuresDuration(signal record.Signal) bool {
	return signal == record.Traces && g.Measure != nil && *g.Measure == Key{Name: fieldDuration}
}

func (g *Grouper) findGroup(row *record.Row) (int, error) {
	var bucket uint64
	if g.step > 0 && row.Time >= g.phase {
		bucket = row.Time - (row.Time-g.phase)%g.step
	}
	var memo *bucketCounter
	if g.hasNoField && (len(g.accessors) == 0 || len(row.Attributes) == 0) {
		var isKnown bool
		if memo, isKnown = g.counters.find(row.Resource); isKnown && memo.number != 0 && memo.bucket == bucket {
			return memo.number - 1, nil
		}
	}
	g.key, g.hasUsedFallback = binary.LittleEndian.AppendUint64(g.key[:0], bucket), false
	for index := range g.accessors {
		header := len(g.key)
		g.key = append(g.key, 0, 0, 0, 0, 0)
		valueType := g.appendValue(index, row)
		g.key[header] = byte(valueType)
		binary.LittleEndian.PutUint32(g.key[header+1:], uint32(len(g.key)-header-valueHeaderBytes))
	}
	index, err := g.Groups.findGroup(g.key)
	if memo != nil && g.hasUsedFallback {
		*memo = bucketCounter{}
	} else if memo != nil {
		*memo = bucketCounter{bucket, index + 1}
	}
	return index, err
}

// appendValue appends to g.key the text of the value of accessor index.
func (g *Grouper) appendValue(index int, row *record.Row) ValueType {
	accessor := &g.accessors[index]
	if accessor.field != nil {
		if accessor.key.Name == fieldBody {
			return g.appendAnyValue(accessor, record.ParseValue(row.Body))
		}
		start := len(g.key)
		g.key = accessor.field.appendText(g.key, row)
		switch {
		case accessor.field.isNumber:
			return TypeJSON
		case len(g.key) > start:
			return TypeString
		case !accessor.field.yieldsIfAbsent:
			return TypeAbsent
		}
	}
	if value, found := accessor.findAttribute(row); found {
		return g.appendAnyValue(accessor, value)
	}
	memo, isKnown := g.memos[index].find(row.Resource)
	if !isKnown {
		memo.value, memo.found = accessor.findResourceAttribute(row.Resource)
	}
	value := memo.value
	if !memo.found && accessor.hasFallback() {
		value, _ = accessor.findFallback(row, row.Resource, &g.scratch)
		g.hasUsedFallback = true
	}
	return g.appendAnyValue(accessor, value)
}

func (g *Grouper) appendAnyValue(accessor *Accessor, value record.Value) ValueType {
	// A filter on a displayed key takes -0 for 0. The other scopes are those of labels, which are texts.
	if value.Kind == record.DoubleValue && value.Double() == 0 && accessor.key.Scope == ScopeDisplayed {
		g.key = append(g.key, '0')
		return TypeJSON
	}
	g.key = AppendText(g.key, value)
	switch value.Kind {
	case record.EmptyValue:
		return TypeAbsent
	case record.StringValue, record.BytesValue:
		return TypeString
	case record.DoubleValue:
		if math.IsNaN(value.Double()) || math.IsInf(value.Double(), 0) {
			return TypeString
		}
	}
	return TypeJSON
}

// DecodeGroups returns the groups of counts, which have valueCount values each, by time and then by descending count.
func DecodeGroups(counts *GroupCounts, valueCount int) ([]Group, error) {
	groups, values := make([]Group, 0, len(counts.Counters)), make([]Value, len(counts.Counters)*valueCount)
	keys, keyStart := string(counts.Keys), uint32(0)
	for groupIndex, counter := range counts.Counters {
		key := keys[keyStart:counts.keyEnds[groupIndex]]
		keyStart += uint32(len(key))
		if len(key) < bucketBytes {
			return nil, errMalformedGroups
		}
		group := Group{Time: binary.LittleEndian.Uint64([]byte(key[:bucketBytes])), Count: counter.Count, Statistics: counter.Statistics, Values: values[len(groups)*valueCount:][:valueCount:valueCount]}
		rest := key[bucketBytes:]
		for index := range group.Values {
			if len(rest) < valueHeaderBytes {
				return nil, errMalformedGroups
			}
			end := valueHeaderBytes + int(binary.LittleEndian.Uint32([]byte(rest[1:valueHeaderBytes])))
			if end > len(rest) {
				return nil, errMalformedGroups
			}
			group.Values[index], rest = Value{Type: ValueType(rest[0]), Text: rest[valueHeaderBytes:end]}, rest[end:]
		}
		groups = append(groups, group)
	}
	slices.SortFunc(groups, func(first, second Group) int {
		if first.Time != second.Time {
			return cmp.Compare(first.Time, second.Time)
		} else if first.Count != second.Count {
			return cmp.Compare(second.Count, first.Count)
		}
		return slices.CompareFunc(first.Values, second.Values, func(first, second Value) int {
			return cmp.Or(strings.Compare(first.Text, second.Text), cmp.Compare(first.Type, second.Type))
		})
	})
	return groups, nil
}

// operationKeys returns each attribute key as a group key with one of these prefixes.
const (
	RecordKeyPrefix   = "a"
	ResourceKeyPrefix = "r"
)

// KeyCollector finds distinct attribute keys. One goroutine uses it.
type KeyCollector struct {
	Resources resourceMemo[struct{}]
	key       []byte
	Groups    GroupCounts
}

// AddRow adds the attribute keys of row and of its resource.
func (k *KeyCollector) AddRow(row *record.Row) error {
	if _, isKnown := k.Resources.find(row.Resource); !isKnown {
		if err := k.addKeys(ResourceKeyPrefix, record.ResourceAttributes(row.Resource)); err != nil {
			return err
		}
	}
	return k.addKeys(RecordKeyPrefix, row.Attributes)
}

func (k *KeyCollector) addKeys(prefix string, keyValueList []byte) (err error) {
	record.ForEachAttribute(keyValueList, func(key []byte, _ record.Value) bool {
		k.key = append(append(k.key[:0], prefix...), key...)
		_, err = k.Groups.findGroup(k.key)
		return err == nil
	})
	return err
}
