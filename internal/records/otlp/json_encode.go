package otlp

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

// AppendRequestJSON appends what AppendRequest does, as one line of OTLP JSON
// without a newline. Each byte of invalid UTF-8 becomes U+FFFD.
func AppendRequestJSON(dst []byte, signal record.Signal, rows []record.Row) []byte {
	return otlpStyle.appendObject(dst, signal.Envelope().Request, AppendRequest(nil, signal, rows))
}

// style is a mapping from canonical protobuf to JSON.
type style bool

const (
	otlpStyle style = false
	// flatStyle has snake_case names, RFC 3339 times, unquoted integers, and attributes as plain objects.
	flatStyle style = true
)

func (s style) appendObject(dst []byte, message *wire.Message, data []byte) []byte {
	return append(s.appendMembers(append(dst, '{'), message, data, 0), '}')
}

// appendMembers appends the fields of data, except those whose bit is set in omitted, to an open object.
func (s style) appendMembers(dst []byte, message *wire.Message, data []byte, omitted uint32) []byte {
	// extents has, for each field number, the part of data from its first occurrence to its last.
	var extents [wire.MaxFieldNumber + 1]struct{ start, end int }
	for offset := 0; offset < len(data); {
		tag, _, _, size := wire.ReadField(data[offset:])
		if size == 0 {
			break
		}
		if number := tag.Number(); number < len(extents) && omitted&(1<<number) == 0 {
			if extents[number].end == 0 {
				extents[number].start = offset
			}
			extents[number].end = offset + size
		}
		offset += size
	}
	for index := range message.Fields {
		descriptor := &message.Fields[index]
		if extent := extents[descriptor.Number]; extent.end != 0 {
			dst = s.appendMember(dst, descriptor, data[extent.start:extent.end])
		} else if s == flatStyle && omitted&(1<<descriptor.Number) == 0 && isMeasurement(descriptor) {
			dst = append(appendName(dst, descriptor.Name), '0')
		}
	}
	return dst
}

// isMeasurement reports whether descriptor is a number of a data point whose absence means 0.
func isMeasurement(descriptor *wire.Descriptor) bool {
	return descriptor.Label == wire.Singular &&
		(descriptor.Kind == wire.KindFixed64 || descriptor.Kind == wire.KindDouble || descriptor.Kind == wire.KindSint32)
}

// appendMember appends the occurrences of descriptor in data, which starts with one.
func (s style) appendMember(dst []byte, descriptor *wire.Descriptor, data []byte) []byte {
	_, scalar, payload, _ := wire.ReadField(data)
	if descriptor.Label == wire.Singular && scalar == 0 && len(payload) == 0 && (s == otlpStyle || !isMeasurement(descriptor)) {
		return dst
	}
	dst = appendName(dst, s.getMemberName(descriptor))
	switch {
	case s == flatStyle && descriptor.Message == wire.KeyValue:
		return appendKeyValues(dst, data, descriptor.Number)
	case descriptor.Label == wire.Repeated:
		dst = append(dst, '[')
		for field := range wire.Fields(data) {
			if field.Tag == descriptor.Tag {
				dst = s.appendValue(appendComma(dst), descriptor, field.Scalar, field.Payload)
			}
		}
		return append(dst, ']')
	case descriptor.Label == wire.Packed:
		dst = append(dst, '[')
		for {
			element, size := wire.ReadNumber(payload, descriptor.Kind.Type())
			if size == 0 {
				return append(dst, ']')
			}
			dst, payload = s.appendValue(appendComma(dst), descriptor, element, nil), payload[size:]
		}
	}
	return s.appendValue(dst, descriptor, scalar, payload)
}

func (s style) getMemberName(descriptor *wire.Descriptor) string {
	switch {
	case s == otlpStyle:
		return descriptor.JSONName
	case descriptor.Label == wire.Oneof:
		return "value" // as_double or as_int
	}
	return strings.TrimSuffix(descriptor.Name, "_unix_nano")
}

func (s style) appendValue(dst []byte, descriptor *wire.Descriptor, scalar uint64, payload []byte) []byte {
	switch descriptor.Kind {
	case wire.KindMessage:
		return s.appendObject(dst, descriptor.Message, payload)
	case wire.KindString:
		return appendString(dst, payload)
	case wire.KindBytes:
		return appendBase64(dst, payload)
	case wire.KindTraceID, wire.KindSpanID:
		return appendHex(dst, payload)
	case wire.KindBool:
		return strconv.AppendBool(dst, scalar != 0)
	case wire.KindDouble:
		return appendDouble(dst, math.Float64frombits(scalar))
	case wire.KindEnum:
		return strconv.AppendInt(dst, int64(int32(scalar)), 10)
	case wire.KindSint32:
		return strconv.AppendInt(dst, int64(scalar>>1^-(scalar&1)), 10)
	case wire.KindUint32, wire.KindFixed32:
		return strconv.AppendUint(dst, scalar, 10)
	}
	if s == otlpStyle {
		return append(appendInteger(append(dst, '"'), descriptor.Kind, scalar), '"')
	}
	if descriptor.Kind == wire.KindTime {
		return appendTime(dst, scalar)
	}
	return appendInteger(dst, descriptor.Kind, scalar)
}

func appendInteger(dst []byte, kind wire.Kind, scalar uint64) []byte {
	if kind == wire.KindInt64 || kind == wire.KindSfixed64 {
		return strconv.AppendInt(dst, int64(scalar), 10)
	}
	return strconv.AppendUint(dst, scalar, 10)
}

// appendComma appends a comma unless dst ends with the start of an object or array.
func appendComma(dst []byte) []byte {
	if last := dst[len(dst)-1]; last == '{' || last == '[' {
		return dst
	}
	return append(dst, ',')
}

// appendName starts a member of an open object. name needs no escapes.
func appendName(dst []byte, name string) []byte {
	return append(append(append(appendComma(dst), '"'), name...), '"', ':')
}

// AppendStringJSON appends text as a JSON string.
func AppendStringJSON(dst []byte, text string) []byte { return appendString(dst, []byte(text)) }

func appendString(dst, text []byte) []byte {
	dst = append(dst, '"')
	copied := 0
	for offset := measurePlainPrefix(text); offset < len(text); offset++ {
		character := text[offset]
		if character >= utf8.RuneSelf {
			if _, size := utf8.DecodeRune(text[offset:]); size > 1 {
				offset += size - 1
				continue
			}
		} else if character >= ' ' && character != '"' && character != '\\' {
			continue
		}
		dst, copied = append(dst, text[copied:offset]...), offset+1
		if index := strings.IndexByte("\"\\\n\r\t", character); index >= 0 {
			dst = append(dst, '\\', `"\nrt`[index])
		} else if character < ' ' {
			dst = hex.AppendEncode(append(dst, `\u00`...), text[offset:offset+1])
		} else {
			dst = utf8.AppendRune(dst, utf8.RuneError)
		}
	}
	return append(append(dst, text[copied:]...), '"')
}

func appendBase64(dst, value []byte) []byte {
	return append(base64.StdEncoding.AppendEncode(append(dst, '"'), value), '"')
}

func appendHex(dst, value []byte) []byte {
	return append(hex.AppendEncode(append(dst, '"'), value), '"')
}

// appendDouble appends a number, or one of the strings that protobuf's JSON mapping has for NaN and infinities.
func appendDouble(dst []byte, value float64) []byte {
	switch magnitude := math.Abs(value); {
	case math.IsNaN(value):
		return append(dst, `"NaN"`...)
	case math.IsInf(value, 1):
		return append(dst, `"Infinity"`...)
	case math.IsInf(value, -1):
		return append(dst, `"-Infinity"`...)
	case magnitude != 0 && (magnitude < 1e-6 || magnitude >= 1e21):
		return strconv.AppendFloat(dst, value, 'e', -1, 64)
	}
	return strconv.AppendFloat(dst, value, 'f', -1, 64)
}

// measurePlainPrefix returns the length of some prefix of text that needs no escape in JSON.
func measurePlainPrefix(text []byte) int {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	length := 0
	for len(text) >= 8 && length < len(text) {
		// The last word overlaps the one before it.
		end := min(length+8, len(text))
		word := binary.LittleEndian.Uint64(text[end-8:])
		if (word|(word-' '*ones)|((word^'"'*ones)-ones)|((word^'\\'*ones)-ones))&highBits != 0 {
			break
		}
		length = end
	}
	return length
}

func appendTime(dst []byte, unixNanoseconds uint64) []byte {
	instant := time.Unix(int64(unixNanoseconds/1e9), int64(unixNanoseconds%1e9)).UTC()
	return append(instant.AppendFormat(append(dst, '"'), time.RFC3339Nano), '"')
}
