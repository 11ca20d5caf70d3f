package inspect

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

// This file uses nothing of package subject, so that it shows what the matcher misses.

// maxKeyBytes bounds a key in a report.
const maxKeyBytes = 256

// Occurrence counts how often the value of one subject is in decoded data under one key.
type Occurrence struct {
	// SubjectIndex is the index of the subject in Options.Subjects.
	SubjectIndex int `json:"subject_index"`
	// Key is a field, or a field and the attribute keys within it, such as "body" and "resource.attributes.host.id".
	Key string `json:"key"`
	// Count includes the occurrences inside longer values. WholeTokenCount has those with no letter or digit next to them.
	Count           int `json:"count"`
	WholeTokenCount int `json:"whole_token_count"`
}

// valueSet holds the values of the subjects in lower case. It is immutable.
type valueSet struct {
	subjectIndexes map[string][]int
	lengths        []int
	isFirstByte    [256]bool
}

func newValueSet(subjects []Subject) *valueSet {
	set := &valueSet{subjectIndexes: map[string][]int{}}
	for index, target := range subjects {
		value := strings.ToLower(strings.TrimSpace(target.Value))
		if value == "" {
			continue
		}
		set.subjectIndexes[value], set.isFirstByte[value[0]] = append(set.subjectIndexes[value], index), true
		if !slices.Contains(set.lengths, len(value)) {
			set.lengths = append(set.lengths, len(value))
		}
	}
	return set
}

// forEachOccurrence visits each range of text, which is in lower case, that equals a value.
func (s *valueSet) forEachOccurrence(text []byte, visit func(subjectIndex, start, end int)) {
	for start, character := range text {
		for index := 0; s.isFirstByte[character] && index < len(s.lengths); index++ {
			if end := start + s.lengths[index]; end <= len(text) {
				for _, subjectIndex := range s.subjectIndexes[string(text[start:end])] {
					visit(subjectIndex, start, end)
				}
			}
		}
	}
}

// occurrenceTable holds each Occurrence under itself without its counts.
type occurrenceTable map[Occurrence]Occurrence

func (t occurrenceTable) add(added Occurrence) {
	key := Occurrence{SubjectIndex: added.SubjectIndex, Key: added.Key}
	added.Count, added.WholeTokenCount = added.Count+t[key].Count, added.WholeTokenCount+t[key].WholeTokenCount
	t[key] = added
}

func (t occurrenceTable) listSorted() []Occurrence {
	occurrences := slices.AppendSeq([]Occurrence{}, maps.Values(t))
	slices.SortFunc(occurrences, func(a, b Occurrence) int {
		return cmp.Or(cmp.Compare(a.SubjectIndex, b.SubjectIndex), strings.Compare(a.Key, b.Key))
	})
	return occurrences
}

// occurrenceCounter searches the rows of one file.
type occurrenceCounter struct {
	values *valueSet
	table  occurrenceTable
	// path is the key of the current field, with a leading dot.
	path, number []byte
}

func (c *occurrenceCounter) addRow(row *record.Row) {
	c.searchMessage(row.Signal.Envelope().ResourceGroup, row.Resource)
	c.searchMessage(row.Signal.Envelope().ScopeGroup, row.Scope)
	c.searchMessage(row.RestMessage(), row.Rest)
	c.searchField("name", func() { c.searchText(row.Name) })
	c.searchField("attributes", func() { c.searchAttributes(row.Attributes) })
	c.searchField("body", func() { c.searchValue(record.ParseValue(row.Body)) })
	if row.TraceID != [16]byte{} {
		// A short value is part of a random ID by chance, so only the whole ID counts.
		c.number = hex.AppendEncode(c.number[:0], row.TraceID[:])
		for _, subjectIndex := range c.values.subjectIndexes[string(c.number)] {
			c.table.add(Occurrence{SubjectIndex: subjectIndex, Key: "trace_id", Count: 1, WholeTokenCount: 1})
		}
	}
}

// searchField calls search with name appended to the path.
func (c *occurrenceCounter) searchField(name string, search func()) {
	length := len(c.path)
	c.path = append(append(c.path, '.'), name...)
	search()
	c.path = c.path[:length]
}

func (c *occurrenceCounter) searchMessage(message *wire.Message, data []byte) {
	if message == nil {
		return
	}
	for field := range wire.Fields(data) {
		descriptor := message.FindDescriptor(field.Tag.Number())
		if descriptor == nil {
			continue
		}
		c.searchField(descriptor.Name, func() {
			switch {
			case descriptor.Message == wire.KeyValue:
				key, anyValue := record.SplitKeyValue(field.Payload)
				c.searchAttribute(key, record.ParseValue(anyValue))
			case descriptor.Kind == wire.KindString:
				c.searchText(field.Payload)
			default:
				c.searchMessage(descriptor.Message, field.Payload)
			}
		})
	}
}

func (c *occurrenceCounter) searchAttributes(keyValueList []byte) {
	record.ForEachAttribute(keyValueList, func(key []byte, value record.Value) bool {
		c.searchAttribute(key, value)
		return true
	})
}

func (c *occurrenceCounter) searchAttribute(key []byte, value record.Value) {
	c.searchField(string(key), func() {
		c.searchText(key)
		c.searchValue(value)
	})
}

func (c *occurrenceCounter) searchValue(value record.Value) {
	switch value.Kind {
	case record.StringValue, record.BytesValue:
		c.searchText(value.Bytes())
	case record.IntValue:
		c.number = strconv.AppendInt(c.number[:0], value.Int(), 10)
		c.searchText(c.number)
	case record.DoubleValue:
		c.number = strconv.AppendFloat(c.number[:0], value.Double(), 'f', -1, 64)
		c.searchText(c.number)
	case record.MapValue:
		c.searchAttributes(value.Bytes())
	case record.ArrayValue:
		value.ForEachElement(func(element record.Value) bool {
			c.searchValue(element)
			return true
		})
	}
}

func (c *occurrenceCounter) searchText(text []byte) {
	text = bytes.ToLower(text)
	key := ""
	c.values.forEachOccurrence(text, func(subjectIndex, start, end int) {
		if key == "" {
			key = c.formatKey()
		}
		added := Occurrence{SubjectIndex: subjectIndex, Key: key, Count: 1}
		if isWholeToken(text, start, end) {
			added.WholeTokenCount = 1
		}
		c.table.add(added)
	})
}

// formatKey returns the path with an asterisk for each byte of a value in it (I10).
func (c *occurrenceCounter) formatKey() string {
	key, lowered := c.path[1:], bytes.ToLower(c.path[1:])
	redacted := bytes.Clone(lowered)
	c.values.forEachOccurrence(lowered, func(_, start, end int) {
		copy(redacted[start:end], strings.Repeat("*", end-start))
		key = redacted
	})
	return string(key[:min(len(key), maxKeyBytes)])
}
