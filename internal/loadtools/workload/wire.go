package workload

import (
	"encoding/binary"
	"math/bits"
)

// Every field number that is used here is below 16, so a tag is one byte.
const (
	wireVarint  = 0
	wireFixed64 = 1
	wireBytes   = 2
)

// The numbers of the attributes field of each message.
const (
	resourceAttributesField       = 1
	spanAttributesField           = 9
	eventAttributesField          = 3
	logAttributesField            = 6
	numberPointAttributesField    = 7
	histogramPointAttributesField = 9
)

// beginField starts a length-delimited field and returns the index of its content.
func beginField(dst []byte, field byte) ([]byte, int) {
	return append(dst, field<<3|wireBytes, 0), len(dst) + 2
}

// endField writes the length of the field whose content starts at start. It
// moves the content if the length takes more than the one reserved byte.
func endField(dst []byte, start int) []byte {
	length := len(dst) - start
	if length < 0x80 {
		dst[start-1] = byte(length)
		return dst
	}
	extraByteCount := (bits.Len(uint(length)) - 1) / 7
	dst = append(dst, make([]byte, extraByteCount)...)
	copy(dst[start+extraByteCount:], dst[start:start+length])
	binary.PutUvarint(dst[start-1:], uint64(length))
	return dst
}

func appendVarintField(dst []byte, field byte, value uint64) []byte {
	return binary.AppendUvarint(append(dst, field<<3|wireVarint), value)
}

func appendFixed64Field(dst []byte, field byte, value uint64) []byte {
	return binary.LittleEndian.AppendUint64(append(dst, field<<3|wireFixed64), value)
}

func appendStringField[Text string | []byte](dst []byte, field byte, value Text) []byte {
	return append(binary.AppendUvarint(append(dst, field<<3|wireBytes), uint64(len(value))), value...)
}

func appendSpanIDField(dst []byte, field byte, id uint64) []byte {
	return binary.BigEndian.AppendUint64(append(dst, field<<3|wireBytes, 8), id)
}

func appendTraceIDField(dst []byte, field byte, id [2]uint64) []byte {
	dst = binary.BigEndian.AppendUint64(append(dst, field<<3|wireBytes, 16), id[0])
	return binary.BigEndian.AppendUint64(dst, id[1])
}

// appendStringAttribute appends a KeyValue. key must be shorter than 128 bytes.
func appendStringAttribute[Text string | []byte](dst []byte, field byte, key string, value Text) []byte {
	if length := len(key) + len(value) + 6; length < 0x80 {
		dst = append(append(dst, field<<3|wireBytes, byte(length), 1<<3|wireBytes, byte(len(key))), key...)
		return append(append(dst, 2<<3|wireBytes, byte(len(value)+2), 1<<3|wireBytes, byte(len(value))), value...)
	}
	dst, attributeStart := beginField(dst, field)
	dst, valueStart := beginField(appendStringField(dst, 1, key), 2)
	return endField(endField(appendStringField(dst, 1, value), valueStart), attributeStart)
}

func appendIntAttribute(dst []byte, field byte, key string, value int) []byte {
	dst, attributeStart := beginField(dst, field)
	dst, valueStart := beginField(appendStringField(dst, 1, key), 2)
	return endField(endField(appendVarintField(dst, 3, uint64(value)), valueStart), attributeStart)
}

// appendHex appends the low digitCount hexadecimal digits of value.
func appendHex(dst []byte, value uint64, digitCount int) []byte {
	var digits [16]byte
	for index := range digits[:digitCount] {
		digits[index] = "0123456789abcdef"[value&15]
		value >>= 4
	}
	return append(dst, digits[:digitCount]...)
}

func appendUUID(dst []byte, high, low uint64) []byte {
	dst = append(appendHex(dst, high, 8), '-')
	dst = append(appendHex(dst, high>>32, 4), "-4"...)
	dst = append(appendHex(dst, high>>48, 3), '-')
	dst = append(appendHex(dst, low, 4), '-')
	return appendHex(dst, low>>16, 12)
}
