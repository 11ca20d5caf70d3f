package query

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/torvik/tombline/internal/base/status"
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

func validateGrouping(request CountRequest) error {
	if len(request.GroupBy) > MaxGroupKeyCount {
		return status.Errorf(status.InvalidArgument, "group_by has %d keys, expected at most %d", len(request.GroupBy), MaxGroupKeyCount)
	}
	for index, key := range request.GroupBy {
		if err := validateKey(request.Signal, key, fmt.Sprintf("group_by[%d]", index)); err != nil {
			return err
		}
	}
	if request.Step < 0 {
		return status.Errorf(status.InvalidArgument, "step is %s, expected a positive duration", request.Step)
	}
	if request.Measure != nil {
		return validateKey(request.Signal, *request.Measure, "measure")
	}
	return nil
}

func validateKey(signal record.Signal, key Key, parameterName string) error {
	if key.Name == "" || len(key.Name) > MaxValueBytes {
		return status.Errorf(status.InvalidArgument, "%s has %d bytes, expected 1 to %d", parameterName, len(key.Name), MaxValueBytes)
	}
	if accessor := newAccessor(signal, key); accessor.isPathOnly && accessor.path == nil {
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

// grouper counts rows by group. One goroutine uses it.
type grouper struct {
	accessors []accessor
	// measure is nil without task.Measure.
	measure *accessor
	memos   []resourceMemo[resourceValue]
	// counters serves rows whose group depends only on their resource and bucket.
	counters    resourceMemo[bucketCounter]
	hasNoField  bool
	step, phase uint64
	// hasUsedFallback is true if the group of the current row depends on more than its resource.
	hasUsedFallback bool
	key, scratch    []byte
	groups          groupCounts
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

func newGrouper(task *task) *grouper {
	g := &grouper{step: uint64(task.Step), memos: make([]resourceMemo[resourceValue], len(task.GroupBy)), hasNoField: true}
	if g.step > 0 {
		g.phase = task.StepOrigin % g.step
	}
	for _, key := range task.GroupBy {
		accessor := newAccessor(task.Signal, key)
		g.accessors = append(g.accessors, accessor)
		g.hasNoField = g.hasNoField && accessor.field == nil
	}
	if task.Measure != nil {
		g.measure = new(newAccessor(task.Signal, *task.Measure))
	}
	return g
}

func (g *grouper) beginPage() {
	g.counters.beginPage()
	for index := range g.memos {
		g.memos[index].beginPage()
	}
}

// addRows adds count rows that equal row.
func (g *grouper) addRows(row *record.Row, count uint64) error {
	index, err := g.findGroup(row)
	if err != nil {
		return err
	}
	counter := &g.groups.counters[index]
	if counter.count += count; g.measure != nil {
		if value, isNumber := g.measure.findNumber(row, &g.scratch); isNumber {
			return g.groups.addNumber(counter, value, count)
		}
	}
	return nil
}

func (g *grouper) findGroup(row *record.Row) (int, error) {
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
	index, err := g.groups.findGroup(g.key)
	if memo != nil && g.hasUsedFallback {
		*memo = bucketCounter{}
	} else if memo != nil {
		*memo = bucketCounter{bucket, index + 1}
	}
	return index, err
}

// appendValue appends to g.key the text of the value of accessor index.
func (g *grouper) appendValue(index int, row *record.Row) ValueType {
	accessor := &g.accessors[index]
	if accessor.field != nil {
		if accessor.key.Name == fieldBody {
			return g.appendAnyValue(record.ParseValue(row.Body))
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
		return g.appendAnyValue(value)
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
	return g.appendAnyValue(value)
}

func (g *grouper) appendAnyValue(value record.Value) ValueType {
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

func decodeGroups(counts *groupCounts, valueCount int) ([]Group, error) {
	groups, values := make([]Group, 0, len(counts.counters)), make([]Value, len(counts.counters)*valueCount)
	keys, keyStart := string(counts.keys), uint32(0)
	for groupIndex, counter := range counts.counters {
		key := keys[keyStart:counts.keyEnds[groupIndex]]
		keyStart += uint32(len(key))
		if len(key) < bucketBytes {
			return nil, errMalformedResponse
		}
		group := Group{Time: binary.LittleEndian.Uint64([]byte(key[:bucketBytes])), Count: counter.count, Statistics: counter.statistics, Values: values[len(groups)*valueCount:][:valueCount:valueCount]}
		rest := key[bucketBytes:]
		for index := range group.Values {
			if len(rest) < valueHeaderBytes {
				return nil, errMalformedResponse
			}
			end := valueHeaderBytes + int(binary.LittleEndian.Uint32([]byte(rest[1:valueHeaderBytes])))
			if end > len(rest) {
				return nil, errMalformedResponse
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
	recordKeyPrefix   = "a"
	resourceKeyPrefix = "r"
)

// keyCollector finds distinct attribute keys. One goroutine uses it.
type keyCollector struct {
	resources resourceMemo[struct{}]
	key       []byte
	groups    groupCounts
}

func (k *keyCollector) addRow(row *record.Row) error {
	if _, isKnown := k.resources.find(row.Resource); !isKnown {
		if err := k.addKeys(resourceKeyPrefix, record.ResourceAttributes(row.Resource)); err != nil {
			return err
		}
	}
	return k.addKeys(recordKeyPrefix, row.Attributes)
}

func (k *keyCollector) addKeys(prefix string, keyValueList []byte) (err error) {
	record.ForEachAttribute(keyValueList, func(key []byte, _ record.Value) bool {
		k.key = append(append(k.key[:0], prefix...), key...)
		_, err = k.groups.findGroup(k.key)
		return err == nil
	})
	return err
}
