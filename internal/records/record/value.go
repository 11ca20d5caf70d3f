package record

import (
	"math"

	"github.com/torvik/tombline/internal/records/wire"
)

// ValueKind is the type of a Value. It equals the field number in AnyValue.
type ValueKind uint8

// The kinds of Value.
const (
	EmptyValue ValueKind = iota
	StringValue
	BoolValue
	IntValue
	DoubleValue
	ArrayValue
	MapValue
	BytesValue
)

// Value is a decoded AnyValue. It aliases the bytes that it was read from.
type Value struct {
	Kind    ValueKind
	scalar  uint64
	payload []byte
}

// ParseValue decodes a canonical AnyValue message, such as Row.Body.
func ParseValue(anyValue []byte) Value {
	tag, scalar, payload, _ := wire.ReadField(anyValue)
	if tag.Number() > int(BytesValue) {
		return Value{}
	}
	return Value{ValueKind(tag.Number()), scalar, payload}
}

// Bytes returns the content of a StringValue or BytesValue, or the KeyValueList of a MapValue.
func (v Value) Bytes() []byte { return v.payload }

// Bool returns the content of a BoolValue.
func (v Value) Bool() bool { return v.scalar != 0 }

// Int returns the content of an IntValue.
func (v Value) Int() int64 { return int64(v.scalar) }

// Double returns the content of a DoubleValue.
func (v Value) Double() float64 { return math.Float64frombits(v.scalar) }

// ForEachElement calls visit for each element of an ArrayValue until it returns false.
func (v Value) ForEachElement(visit func(element Value) bool) {
	for field := range wire.Fields(v.payload) {
		if !visit(ParseValue(field.Payload)) {
			return
		}
	}
}

// SplitKeyValue returns the key and the AnyValue message of a canonical
// KeyValue message, whose two fields may come in either order.
func SplitKeyValue(keyValue []byte) (key, anyValue []byte) {
	if len(keyValue) >= 4 && keyValue[1] < 0x80 {
		// Two fields with one-byte lengths.
		if second := 2 + int(keyValue[1]); second+2 <= len(keyValue) && keyValue[second+1] < 0x80 {
			if keyValue[0]>>3 == 1 {
				return keyValue[2:second], keyValue[second+2:]
			}
			return keyValue[second+2:], keyValue[2:second]
		}
	}
	return wire.FindPayload(keyValue, 1), wire.FindPayload(keyValue, 2)
}

// ForEachAttribute calls visit for each entry of keyValueList, duplicate keys
// included, until it returns false. It skips fields other than field 1.
func ForEachAttribute(keyValueList []byte, visit func(key []byte, value Value) bool) {
	for field := range wire.Fields(keyValueList) {
		if field.Tag.Number() != 1 {
			continue
		}
		if key, anyValue := SplitKeyValue(field.Payload); !visit(key, ParseValue(anyValue)) {
			return
		}
	}
}

// FindAttribute returns the value of the first entry of keyValueList with key.
func FindAttribute(keyValueList []byte, key string) (Value, bool) {
	for field := range wire.Fields(keyValueList) {
		if field.Tag.Number() != 1 {
			continue
		}
		if entryKey, anyValue := SplitKeyValue(field.Payload); string(entryKey) == key {
			return ParseValue(anyValue), true
		}
	}
	return Value{}, false
}

// ResourceAttributes returns the Resource message of Row.Resource, which
// ForEachAttribute and FindAttribute accept as a KeyValueList.
func ResourceAttributes(resource []byte) []byte { return wire.FindPayload(resource, 1) }

// ServiceName returns the string attribute service.name of Row.Resource, or nil.
func ServiceName(resource []byte) []byte {
	if value, _ := FindAttribute(ResourceAttributes(resource), "service.name"); value.Kind == StringValue {
		return value.payload
	}
	return nil
}
