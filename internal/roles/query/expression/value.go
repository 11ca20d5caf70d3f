package expression

import (
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"math"
	"strconv"
	"strings"
	"unsafe"

	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
)

// AppendText appends the text that filters and groups see of value: a string
// itself, a number in decimal, bytes in base64, an array or map in JSON, and
// nothing for an empty value.
func AppendText(dst []byte, value record.Value) []byte {
	switch value.Kind {
	case record.StringValue:
		return append(dst, value.Bytes()...)
	case record.BoolValue:
		return strconv.AppendBool(dst, value.Bool())
	case record.IntValue:
		return strconv.AppendInt(dst, value.Int(), 10)
	case record.DoubleValue:
		return appendDouble(dst, value.Double())
	case record.BytesValue:
		return base64.StdEncoding.AppendEncode(dst, value.Bytes())
	case record.ArrayValue, record.MapValue:
		return otlp.AppendValueJSON(dst, value)
	}
	return dst
}

func appendDouble(dst []byte, value float64) []byte {
	if math.IsInf(value, 0) {
		if value < 0 {
			dst = append(dst, '-')
		}
		return append(dst, "Infinity"...) // As a record displays it.
	}
	if magnitude := math.Abs(value); magnitude == 0 || (magnitude >= 1e-6 && magnitude < 1e21) {
		return strconv.AppendFloat(dst, value, 'f', -1, 64)
	}
	return strconv.AppendFloat(dst, value, 'g', -1, 64)
}

// number is an integer, or a double if isInteger is false.
type number struct {
	isInteger bool
	integer   int64
	double    float64
}

// parseNumber accepts a finite decimal number with an optional exponent.
func parseNumber(text []byte) (number, bool) {
	hasDigit, hasFraction := false, false
	for index, character := range text {
		switch {
		case character >= '0' && character <= '9':
			hasDigit = true
		case character == '.' || character|0x20 == 'e':
			hasFraction = true
		case (character != '-' && character != '+') || (index > 0 && text[index-1]|0x20 != 'e'):
			return number{}, false
		}
	}
	if !hasDigit {
		return number{}, false
	}
	if !hasFraction {
		if integer, err := strconv.ParseInt(string(text), 10, 64); err == nil {
			return number{isInteger: true, integer: integer}, true
		}
	}
	double, err := strconv.ParseFloat(string(text), 64)
	return number{double: double}, err == nil
}

// compare orders n and other exactly. It returns false if either is NaN.
func (n number) compare(other number) (int, bool) {
	switch {
	case n.isInteger && other.isInteger:
		return cmp.Compare(n.integer, other.integer), true
	case other.isInteger:
		order, isOrdered := other.compare(n)
		return -order, isOrdered
	case math.IsNaN(n.double) || math.IsNaN(other.double):
		return 0, false
	case !n.isInteger:
		return cmp.Compare(n.double, other.double), true
	case other.double >= 1<<63:
		return -1, true
	}
	// The conversion to float64 rounds, so a tie is decided among integers.
	if order := cmp.Compare(float64(n.integer), other.double); order != 0 {
		return order, true
	}
	return cmp.Compare(n.integer, int64(other.double)), true
}

// field is a value of a record that is not an attribute.
type field struct {
	columns segment.Columns
	// appendText appends the text of the field, and nothing if it is absent.
	appendText func(dst []byte, row *record.Row) []byte
	// isNumber is true if the text is a number.
	isNumber bool
	// idBytes is the size of a field that is an ID, else 0.
	idBytes int
	// getEnum is set for an enumeration, and formatEnum if its text is a name.
	getEnum    func(row *record.Row) int32
	formatEnum func(int32) string
	// yieldsIfAbsent lets an attribute with the same key stand in for an absent field.
	yieldsIfAbsent bool
}

const (
	// FieldTraceID is the name of the field with the trace ID.
	FieldTraceID  = "trace_id"
	fieldName     = "name"
	fieldStatus   = "status"
	fieldDuration = "duration_ms"
	fieldBody     = "body"
)

func newEnumField(columns segment.Columns, get func(*record.Row) int32, format func(int32) string) *field {
	return &field{
		columns: columns, getEnum: get, formatEnum: format,
		appendText: func(dst []byte, row *record.Row) []byte { return append(dst, format(get(row))...) },
	}
}

// AppendID appends id in hexadecimal, or nothing if it is all zero.
func AppendID(dst, id []byte) []byte {
	for _, idByte := range id {
		if idByte != 0 {
			return hex.AppendEncode(dst, id)
		}
	}
	return dst
}

// GetDurationMilliseconds returns the field duration_ms of row.
func GetDurationMilliseconds(row *record.Row) float64 {
	return ConvertToMilliseconds(row.SpanDuration())
}

// ConvertToMilliseconds returns the field duration_ms of a span that takes nanoseconds.
func ConvertToMilliseconds(nanoseconds uint64) float64 { return float64(nanoseconds) / 1e6 }

// findField returns the field name of the records of signal, or nil.
func findField(signal record.Signal, name string) *field {
	getKind := func(row *record.Row) int32 { return row.Kind }
	isSpan, isLog := signal == record.Traces, signal == record.Logs
	switch {
	case name == fieldName:
		return &field{columns: segment.ColumnName, yieldsIfAbsent: isLog, appendText: func(dst []byte, row *record.Row) []byte { return append(dst, row.Name...) }}
	case name == FieldTraceID && (isSpan || isLog):
		return &field{columns: segment.ColumnTraceID, idBytes: 16, appendText: func(dst []byte, row *record.Row) []byte { return AppendID(dst, row.TraceID[:]) }}
	case name == "span_id" && (isSpan || isLog):
		return &field{columns: segment.ColumnSpanIDs, idBytes: 8, appendText: func(dst []byte, row *record.Row) []byte { return AppendID(dst, row.SpanID[:]) }}
	case name == "parent_span_id" && isSpan:
		return &field{columns: segment.ColumnSpanIDs, idBytes: 8, appendText: func(dst []byte, row *record.Row) []byte { return AppendID(dst, row.ParentSpanID[:]) }}
	case name == "kind" && isSpan:
		return newEnumField(segment.ColumnKind, getKind, otlp.KindName)
	case name == fieldStatus && isSpan:
		return newEnumField(segment.ColumnStatus, func(row *record.Row) int32 { return row.Status }, otlp.StatusName)
	case name == "severity" && isLog:
		return newEnumField(segment.ColumnKind, getKind, otlp.SeverityName)
	case name == "severity_number" && isLog:
		return &field{columns: segment.ColumnKind, isNumber: true, getEnum: getKind, appendText: func(dst []byte, row *record.Row) []byte { return strconv.AppendInt(dst, int64(row.Kind), 10) }}
	case name == fieldDuration && isSpan:
		return &field{columns: segment.ColumnDuration, isNumber: true, appendText: func(dst []byte, row *record.Row) []byte { return appendDouble(dst, GetDurationMilliseconds(row)) }}
	case name == fieldBody && isLog:
		return &field{columns: segment.ColumnBody, appendText: func(dst []byte, row *record.Row) []byte { return AppendText(dst, record.ParseValue(row.Body)) }}
	}
	return nil
}

// Accessor finds the value of one Key in rows.
type Accessor struct {
	key Key
	// field is nil if the key names only attributes.
	field *field
	// path, unless nil, is read if there is no such attribute, and always if isPathOnly is set.
	path       *flatPath
	isPathOnly bool
	// searchesNested is true if the key also names entries of maps and of all other attribute lists.
	searchesNested bool
	// operands and conditions hold the operands and the filters of key.Computation.
	operands     []Accessor
	conditions   []*Condition
	lineFunction *LineFunction
}

// NewAccessor returns the accessor of key in the rows of signal.
func NewAccessor(signal record.Signal, key Key) Accessor {
	// The indexes by service know only the attributes of the record and of the resource.
	canBeNested := key.Name != ServiceNameKey || key.Scope == ScopeTag
	switch {
	case key.Computation != nil:
		return newComputedAccessor(signal, key)
	case key.Scope == ScopeDerived:
		return Accessor{key: key, field: findDerivedField(key.Name)}
	case key.Scope != ScopeDisplayed:
		return Accessor{key: key, path: parseFlatPath(signal, key.FallbackPath), searchesNested: key.Scope == ScopeTag && canBeNested}
	case strings.HasPrefix(key.Name, "."):
		return Accessor{key: key, path: parseFlatPath(signal, key.Name[1:]), isPathOnly: true}
	case key.IsLabel && key.Name == FieldTraceID && signal == record.Logs:
		return Accessor{key: key, field: &field{columns: segment.ColumnTraceID | segment.ColumnSpanIDs, idBytes: 16, appendText: AppendSentTraceID}}
	}
	if field := findField(signal, key.Name); field != nil {
		return Accessor{key: key, field: field, searchesNested: field.yieldsIfAbsent}
	}
	return Accessor{key: key, path: parseFlatPath(signal, key.Name), searchesNested: canBeNested}
}

func (a *Accessor) readsAttributes() bool { return a.field == nil || a.field.yieldsIfAbsent }

// findAttribute returns the record attribute of row, if that decides the value of the key.
func (a *Accessor) findAttribute(row *record.Row) (record.Value, bool) {
	if a.key.Scope == ScopeResource {
		return record.Value{}, false
	}
	value, found := a.findInList(row.Attributes)
	if found && a.key.Scope == ScopeLogLabel {
		_, isStreamLabel := a.findResourceAttribute(row.Resource)
		return value, !isStreamLabel
	}
	return value, found
}

func (a *Accessor) findInList(keyValueList []byte) (value record.Value, found bool) {
	if len(keyValueList) == 0 || a.isPathOnly {
		return record.Value{}, false
	}
	if !a.key.IsLabel {
		return record.FindAttribute(keyValueList, a.key.Name)
	}
	record.ForEachAttribute(keyValueList, func(key []byte, candidate record.Value) bool {
		if found = record.HasLabelName(key, a.key.Name); found {
			value = candidate
		}
		return !found
	})
	return value, found
}

func (a *Accessor) findResourceAttribute(resource []byte) (record.Value, bool) {
	return a.findInList(record.ResourceAttributes(resource))
}

// AppendText appends the text of the value of the key in row, or nothing if that is absent.
// scratch is a reusable buffer.
func (a *Accessor) AppendText(dst []byte, row *record.Row, scratch *[]byte) []byte {
	if a.field != nil {
		if text := a.field.appendText(dst, row); len(text) > len(dst) || !a.field.yieldsIfAbsent {
			return text
		}
	}
	value, found := a.findAttribute(row)
	if !found {
		value, found = a.findResourceAttribute(row.Resource)
	}
	if !found && a.hasFallback() {
		value, _ = a.findFallback(row, row.Resource, scratch)
	}
	return AppendText(dst, value)
}

// findNumber returns the value of the key in row if it is a finite number or a string that spells one.
func (a *Accessor) findNumber(row *record.Row, scratch *[]byte) (rounded float64, remainder int16, isNumber bool) {
	if a.field != nil && a.key.Name == fieldDuration {
		return GetDurationMilliseconds(row), 0, true
	}
	value, isNumber := parseNumber(a.AppendText(make([]byte, 0, 32), row, scratch))
	return value.double + float64(value.integer), computeRemainder(value.integer), isNumber
}

// resourceMemo remembers what was computed from the resources of one page, by
// the address of their bytes. The next page may reuse those addresses.
type resourceMemo[Result any] struct {
	page    uint64
	entries [resourceMemoSize]struct {
		address *byte
		page    uint64
		size    int
		result  Result
	}
}

const resourceMemoSize = 256

func (m *resourceMemo[Result]) BeginPage() { m.page++ }

// find returns where the result of resource is kept, and whether it is set.
func (m *resourceMemo[Result]) find(resource []byte) (*Result, bool) {
	address := unsafe.SliceData(resource)
	entry := &m.entries[uint64(uintptr(unsafe.Pointer(address)))*0x9e3779b97f4a7c15>>56]
	if entry.address == address && entry.size == len(resource) && entry.page == m.page {
		return &entry.result, true
	}
	entry.address, entry.size, entry.page = address, len(resource), m.page
	return &entry.result, false
}
