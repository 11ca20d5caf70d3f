package otlp

import (
	"encoding/binary"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/wire"
)

// A message is canonical if it is within the limits and has only known fields,
// in any order, each in its shortest encoding and at most once unless it is
// repeated. depth is the number of arrays and maps around a message.

// isCanonical reports whether data is a canonical message.
func isCanonical(message *wire.Message, data []byte, depth int) bool {
	if message == wire.KeyValue && isSimpleKeyValue(data) {
		return true
	}
	return isCanonicalExcept(message, data, depth, 0)
}

// isCanonicalExcept is isCanonical without a check of the values of the fields whose bit is set in omitted.
func isCanonicalExcept(message *wire.Message, data []byte, depth int, omitted uint32) bool {
	if isContainer(message) {
		if depth++; depth > MaxNestingDepth {
			return false
		}
	}
	var seen uint32
	for attributeCount := 0; len(data) > 0; {
		tag, scalar, payload, size := wire.ReadField(data)
		descriptor := message.FindDescriptor(tag.Number())
		if size == 0 || descriptor == nil || descriptor.Tag != tag || seen&descriptor.Conflicts != 0 ||
			omitted&(1<<descriptor.Number) == 0 && !isCanonicalValue(descriptor, scalar, payload, size, depth) {
			return false
		}
		if descriptor.Message == wire.KeyValue {
			if attributeCount++; attributeCount > MaxAttributeCount {
				return false
			}
		}
		seen |= descriptor.Conflicts
		data = data[size:]
	}
	return true
}

// isSimpleKeyValue recognizes most attributes without the tables: a canonical
// KeyValue of under 128 bytes with a key and a scalar value, in either order.
func isSimpleKeyValue(data []byte) bool {
	const keyTag, valueTag = 0x0a, 0x12
	if len(data) < 4 || len(data) >= 0x80 {
		return false
	}
	second := 2 + int(data[1])
	if second+2 > len(data) || second+2+int(data[second+1]) != len(data) {
		return false
	}
	if data[0] == keyTag && data[second] == valueTag {
		return isSimpleValue(data[second+2:])
	}
	return data[0] == valueTag && data[second] == keyTag && isSimpleValue(data[2:second])
}

// isSimpleValue recognizes a canonical AnyValue with a short string, an integer that is not negative, a boolean or a double.
func isSimpleValue(data []byte) bool {
	const stringTag, boolTag, intTag, doubleTag = 0x0a, 0x10, 0x18, 0x21
	if len(data) < 2 {
		return false
	}
	switch data[0] {
	case stringTag:
		return int(data[1]) == len(data)-2 && data[1] < 0x80
	case boolTag:
		return len(data) == 2 && data[1] <= 1
	case intTag:
		if len(data) == 2 {
			return data[1] < 0x80
		}
		continuations := byte(0x80)
		for _, character := range data[1 : len(data)-1] {
			continuations &= character
		}
		return continuations != 0 && data[len(data)-1]-1 < 0x7f && len(data) <= binary.MaxVarintLen64
	case doubleTag:
		return len(data) == 9
	}
	return false
}

func isContainer(message *wire.Message) bool {
	return message == wire.ArrayValue || message == wire.KeyValueList
}

// isCanonicalValue checks a field of size bytes that has the tag of descriptor.
func isCanonicalValue(descriptor *wire.Descriptor, scalar uint64, payload []byte, size, depth int) bool {
	valueSize := size - 1 - descriptor.Number/16
	switch descriptor.Tag.Type() {
	case wire.Fixed64:
		return valueSize == 8
	case wire.Fixed32:
		return valueSize == 4
	case wire.Varint:
		return valueSize == wire.VarintSize(scalar) && scalar == truncateScalar(descriptor.Kind, scalar) && descriptor.Kind != wire.KindProfileIndex
	}
	switch {
	case valueSize-len(payload) != wire.VarintSize(uint64(len(payload))):
		return false
	case descriptor.Message != nil:
		return isCanonical(descriptor.Message, payload, depth)
	case descriptor.Label == wire.Packed:
		return isCanonicalPacked(descriptor.Kind.Type(), payload)
	}
	return hasValidLength(descriptor.Kind, len(payload))
}

func isCanonicalPacked(elementType wire.Type, packed []byte) bool {
	if elementType == wire.Fixed64 {
		return len(packed)%8 == 0
	}
	for len(packed) > 0 {
		value, size := wire.ReadNumber(packed, elementType)
		if size != wire.VarintSize(value) {
			return false
		}
		packed = packed[size:]
	}
	return true
}

func hasValidLength(kind wire.Kind, length int) bool {
	switch kind {
	case wire.KindTraceID:
		return length == 16 || length == 0
	case wire.KindSpanID:
		return length == 8 || length == 0
	}
	return true
}

// truncateScalar drops the bits of a varint that a field of kind ignores.
func truncateScalar(kind wire.Kind, value uint64) uint64 {
	switch kind {
	case wire.KindBool:
		return min(value, 1)
	case wire.KindEnum:
		return uint64(int32(value))
	case wire.KindUint32, wire.KindSint32:
		return uint64(uint32(value))
	}
	return value
}

// occurrences tells which occurrence of each field of a message counts.
type occurrences struct {
	// lastEnd has the offset after the last occurrence of each field, and at index 0 that of the oneof.
	lastEnd [wire.MaxFieldNumber + 1]int
	// duplicated has bit n set if field n occurs more than once.
	duplicated uint32
	// The known fields that are not omitted are between keptStart and keptEnd.
	keptStart, keptEnd int
	// defect is set if the message has a field with defectNumber.
	defect rejection
}

// scanOccurrences fills found from data, and checks the framing and the wire types of its fields.
func scanOccurrences(found *occurrences, message *wire.Message, data []byte, omitted uint32) error {
	for offset := 0; offset < len(data); {
		tag, scalar, _, size := wire.ReadField(data[offset:])
		if size == 0 {
			return errMalformedField
		}
		offset += size
		descriptor := message.FindDescriptor(tag.Number())
		if descriptor == nil {
			if tag == wire.MakeTag(defectNumber, wire.Varint) {
				found.defect = describeDefect(message, scalar)
			}
			continue
		}
		if !descriptor.AcceptsTag(tag) {
			return status.Errorf(status.InvalidArgument, "invalid OTLP protobuf: field %s has wire type %d, expected %d",
				descriptor.Name, tag.Type(), descriptor.Tag.Type())
		}
		if omitted&(1<<descriptor.Number) == 0 {
			if found.keptEnd == 0 {
				found.keptStart = offset - size
			}
			found.keptEnd = offset
		}
		if descriptor.Label == wire.Oneof {
			found.lastEnd[0] = offset
			continue
		}
		if found.lastEnd[descriptor.Number] != 0 {
			found.duplicated |= 1 << descriptor.Number
		}
		found.lastEnd[descriptor.Number] = offset
	}
	return nil
}

// appendCanonical appends the canonical form of the message data, without the
// fields whose bit is set in omitted. It strips unknown and overridden fields,
// which could hide a subject, and combines occurrences as pdata does. It scans
// each field a constant number of times. On error the result is invalid.
func appendCanonical(dst []byte, message *wire.Message, data []byte, depth int, omitted uint32) ([]byte, error) {
	if isContainer(message) {
		if depth++; depth > MaxNestingDepth {
			return dst, errTooDeep
		}
	}
	var found occurrences
	err := scanOccurrences(&found, message, data, omitted)
	if err == nil && found.defect != "" {
		return dst, found.defect
	}
	for offset, attributeCount := found.keptStart, 0; offset < found.keptEnd && err == nil; {
		tag, scalar, payload, size := wire.ReadField(data[offset:])
		offset += size
		number := tag.Number()
		descriptor := message.FindDescriptor(number)
		if descriptor == nil || omitted&(1<<number) != 0 || descriptor.Kind == wire.KindProfileIndex ||
			descriptor.Label != wire.Repeated && offset != found.lastEnd[number] && offset != found.lastEnd[0] {
			continue
		}
		if descriptor.Message == wire.KeyValue {
			if attributeCount++; attributeCount > MaxAttributeCount {
				return dst, errTooManyAttributes
			}
		}
		if descriptor.Label == wire.Singular && descriptor.Message != nil && found.duplicated&(1<<number) != 0 {
			if payload, err = mergeOccurrences(descriptor, data); err != nil {
				break
			}
		}
		if descriptor.Label == wire.Packed {
			dst, err = appendPacked(dst, descriptor, data)
		} else {
			dst, err = appendCanonicalField(dst, descriptor, truncateScalar(descriptor.Kind, scalar), payload, depth)
		}
	}
	return dst, err
}

func appendCanonicalField(dst []byte, descriptor *wire.Descriptor, scalar uint64, payload []byte, depth int) ([]byte, error) {
	switch {
	case descriptor.Label == wire.Singular && scalar == 0 && len(payload) == 0:
		return dst, nil
	case descriptor.Tag.Type() != wire.Bytes:
		return wire.AppendScalar(dst, descriptor.Number, descriptor.Tag.Type(), scalar), nil
	case !hasValidLength(descriptor.Kind, len(payload)):
		return appendConvertedID(dst, descriptor, payload)
	case descriptor.Message == nil, depth == 0 && isCanonical(descriptor.Message, payload, depth):
		// Checking at every depth would take time proportional to size times depth.
		return wire.AppendBytes(dst, descriptor.Number, payload), nil
	}
	fieldStart := len(dst)
	dst, field := wire.BeginField(dst, descriptor.Number, len(payload))
	payloadStart := len(dst)
	dst, err := appendCanonical(dst, descriptor.Message, payload, depth, 0)
	if err != nil || descriptor.Label == wire.Singular && len(dst) == payloadStart {
		return dst[:fieldStart], err
	}
	return wire.EndField(dst, field), nil
}

// mergeOccurrences returns one message that equals the merged occurrences of descriptor in data.
func mergeOccurrences(descriptor *wire.Descriptor, data []byte) (merged []byte, err error) {
	for field := range wire.Fields(data) {
		if field.Tag != descriptor.Tag {
			continue
		}
		var found occurrences
		if err := scanOccurrences(&found, descriptor.Message, field.Payload, 0); err != nil {
			return nil, err
		}
		if descriptor.Message != wire.AnyValue {
			merged = append(merged, field.Payload...)
		} else if found.lastEnd[0] != 0 || found.defect != "" {
			// AnyValue is one oneof, and recursive: a copy at each depth would multiply the memory.
			merged = field.Payload
		}
	}
	return merged, nil
}

// appendPacked appends all packed and unpacked occurrences of descriptor in data as one field.
func appendPacked(dst []byte, descriptor *wire.Descriptor, data []byte) ([]byte, error) {
	elementType := descriptor.Kind.Type()
	dst, packedField := wire.BeginField(dst, descriptor.Number, 0)
	for field := range wire.Fields(data) {
		if field.Tag == wire.MakeTag(descriptor.Number, elementType) {
			dst = wire.AppendNumber(dst, elementType, field.Scalar)
		}
		for packed := field.Payload; field.Tag == descriptor.Tag && len(packed) > 0; {
			value, size := wire.ReadNumber(packed, elementType)
			if size == 0 {
				return dst, errMalformedField
			}
			dst, packed = wire.AppendNumber(dst, elementType, value), packed[size:]
		}
	}
	return wire.EndField(dst, packedField), nil
}
