// Package wire reads and writes protobuf fields without allocating, and
// describes the OTLP messages in tables. The tables are the one list of OTLP
// fields: the parser keeps only what they name, and the subject matcher
// inspects every string that they name.
package wire

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
)

// Type is a protobuf wire type.
type Type uint8

// The wire types.
const (
	Varint     Type = 0
	Fixed64    Type = 1
	Bytes      Type = 2
	startGroup Type = 3
	endGroup   Type = 4
	Fixed32    Type = 5
)

// Tag is a field number times 8 plus a wire type.
type Tag uint32

// MakeTag returns the tag of field number with wireType.
func MakeTag(number int, wireType Type) Tag { return Tag(number)<<3 | Tag(wireType) }

// Number returns the field number of t.
func (t Tag) Number() int { return int(t >> 3) }

// Type returns the wire type of t.
func (t Tag) Type() Type { return Type(t & 7) }

// Field is one occurrence of a field.
type Field struct {
	Tag Tag
	// Scalar is the value of a varint or fixed-width field.
	Scalar uint64
	// Payload is the value of a length-delimited field.
	Payload []byte
}

// ReadField decodes the field at the start of data. size is its encoded size,
// or 0 if data is empty or malformed. A group is skipped whole.
func ReadField(data []byte) (tag Tag, scalar uint64, payload []byte, size int) {
	if len(data) >= 2 && data[0] < 0x80 && data[0] >= 8 {
		tag = Tag(data[0])
		switch tag.Type() {
		case Bytes:
			start, end := 2, 2+int(data[1])
			if data[1] >= 0x80 {
				if len(data) < 3 || data[2] >= 0x80 {
					break
				}
				start, end = 3, 3+int(data[1]&0x7f)+int(data[2])<<7
			}
			if end <= len(data) {
				return tag, 0, data[start:end], end
			}
		case Varint:
			if data[1] < 0x80 {
				return tag, uint64(data[1]), nil, 2
			}
		case Fixed64:
			if len(data) >= 9 {
				return tag, binary.LittleEndian.Uint64(data[1:]), nil, 9
			}
		}
	}
	tag, scalar, payload, size = readToken(data)
	switch tag.Type() {
	case startGroup:
		return tag, 0, nil, measureGroup(data)
	case endGroup:
		return 0, 0, nil, 0
	}
	return tag, scalar, payload, size
}

// MeasureShortField returns the bounds of the payload of the field at the start of data, if
// that has tag, a one-byte tag of type Bytes, and a length of one or two bytes. Otherwise end is 0.
// It has no branch on the size of the length.
func MeasureShortField(data []byte, tag Tag) (start, end int) {
	if len(data) < 3 || data[0] != byte(tag) || data[1]&data[2] >= 0x80 {
		return 0, 0
	}
	isLong := int(data[1] >> 7)
	if end = 2 + isLong + int(data[1]&0x7f) + int(data[2])<<7&-isLong; end > len(data) {
		return 0, 0
	}
	return 2 + isLong, end
}

// SkipShortFields returns data without the leading fields that MeasureShortField accepts, and their number.
func SkipShortFields(data []byte, tag Tag) (remaining []byte, fieldCount int) {
	for ; ; fieldCount++ {
		_, end := MeasureShortField(data, tag)
		if end == 0 {
			return data, fieldCount
		}
		data = data[end:]
	}
}

// readToken is ReadField for any encoding, but returns the two tags of a group as fields.
func readToken(data []byte) (tag Tag, scalar uint64, payload []byte, size int) {
	key, size := binary.Uvarint(data)
	if size <= 0 || key < 8 || key > math.MaxUint32 {
		return 0, 0, nil, 0
	}
	tag, data = Tag(key), data[size:]
	switch tag.Type() {
	case Varint:
		if value, valueSize := binary.Uvarint(data); valueSize > 0 {
			return tag, value, nil, size + valueSize
		}
	case Fixed64:
		if len(data) >= 8 {
			return tag, binary.LittleEndian.Uint64(data), nil, size + 8
		}
	case Fixed32:
		if len(data) >= 4 {
			return tag, uint64(binary.LittleEndian.Uint32(data)), nil, size + 4
		}
	case Bytes:
		if length, lengthSize := binary.Uvarint(data); lengthSize > 0 && length <= uint64(len(data)-lengthSize) {
			end := lengthSize + int(length)
			return tag, 0, data[lengthSize:end], size + end
		}
	case startGroup, endGroup:
		return tag, 0, nil, size
	}
	return 0, 0, nil, 0
}

// measureGroup returns the size of the group at the start of data, or 0 if it is malformed.
func measureGroup(data []byte) int {
	for offset, depth := 0, 0; ; {
		tag, _, _, size := readToken(data[offset:])
		if size == 0 {
			return 0
		}
		offset += size
		switch tag.Type() {
		case startGroup:
			depth++
		case endGroup:
			if depth--; depth == 0 {
				return offset
			}
		}
	}
}

// Fields iterates over the fields of message, up to the first malformed one.
func Fields(message []byte) iter.Seq[Field] {
	return func(yield func(Field) bool) {
		for data := message; len(data) > 0; {
			tag, scalar, payload, size := ReadField(data)
			if size == 0 || !yield(Field{tag, scalar, payload}) {
				return
			}
			data = data[size:]
		}
	}
}

// FindField returns the first occurrence of field number in message.
func FindField(message []byte, number int) (Field, bool) {
	for field := range Fields(message) {
		if field.Tag.Number() == number {
			return field, true
		}
	}
	return Field{}, false
}

// FindPayload returns the payload of the first occurrence of field number in message, or nil.
func FindPayload(message []byte, number int) []byte {
	field, _ := FindField(message, number)
	return field.Payload
}

// VarintSize returns the size of the shortest varint of value.
func VarintSize(value uint64) int { return (bits.Len64(value|1) + 6) / 7 }

// AppendBytes appends a length-delimited field.
func AppendBytes[Payload ~[]byte | ~string](dst []byte, number int, payload Payload) []byte {
	dst = binary.AppendUvarint(dst, uint64(MakeTag(number, Bytes)))
	dst = binary.AppendUvarint(dst, uint64(len(payload)))
	return append(dst, payload...)
}

// AppendScalar appends a varint or fixed-width field.
func AppendScalar(dst []byte, number int, wireType Type, value uint64) []byte {
	return AppendNumber(binary.AppendUvarint(dst, uint64(MakeTag(number, wireType))), wireType, value)
}

// AppendNumber appends value without a tag, as an element of a packed field.
func AppendNumber(dst []byte, wireType Type, value uint64) []byte {
	switch wireType {
	case Fixed64:
		return binary.LittleEndian.AppendUint64(dst, value)
	case Fixed32:
		return binary.LittleEndian.AppendUint32(dst, uint32(value))
	}
	return binary.AppendUvarint(dst, value)
}

// ReadNumber decodes the Varint or Fixed64 element at the start of packed. size is 0 if it is malformed.
func ReadNumber(packed []byte, wireType Type) (value uint64, size int) {
	if wireType == Varint {
		value, size = binary.Uvarint(packed)
		return value, max(size, 0)
	}
	if len(packed) < 8 {
		return 0, 0
	}
	return binary.LittleEndian.Uint64(packed), 8
}

// OpenField is a length-delimited field whose payload is being appended.
type OpenField struct{ lengthOffset, payloadOffset int }

// BeginField appends the tag of field number and reserves room for a length
// of about sizeHint. The caller appends the payload, then calls EndField.
func BeginField(dst []byte, number, sizeHint int) ([]byte, OpenField) {
	dst = binary.AppendUvarint(dst, uint64(MakeTag(number, Bytes)))
	lengthOffset := len(dst)
	dst = binary.AppendUvarint(dst, uint64(sizeHint))
	return dst, OpenField{lengthOffset, len(dst)}
}

// EndField writes the length of field, and moves its payload if the reserved room does not fit.
func EndField(dst []byte, field OpenField) []byte {
	length := len(dst) - field.payloadOffset
	payloadOffset := field.lengthOffset + VarintSize(uint64(length))
	if payloadOffset != field.payloadOffset {
		dst = append(dst, make([]byte, max(payloadOffset-field.payloadOffset, 0))...)
		copy(dst[payloadOffset:], dst[field.payloadOffset:field.payloadOffset+length])
		dst = dst[:payloadOffset+length]
	}
	binary.PutUvarint(dst[field.lengthOffset:], uint64(length))
	return dst
}
