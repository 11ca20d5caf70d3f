package otlp

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/torvik/tombline/internal/records/wire"
)

// The methods in this file consume one value and report whether it was valid.

// convertScalar converts a number, a literal, or a string that holds either.
func (c *converter) convertScalar(descriptor *wire.Descriptor) bool {
	text := c.readText()
	value, isValid := parseScalar(descriptor, string(text))
	if !isValid {
		return c.convertWideNumber(descriptor, string(text))
	}
	c.output = wire.AppendScalar(c.output, descriptor.Number, descriptor.Kind.Type(), value)
	return true
}

var (
	stringValueField = findDescriptorByName(wire.AnyValue, []byte("string_value"))
	intValueField    = findDescriptorByName(wire.AnyValue, []byte("int_value"))
	gaugeField       = findDescriptorByName(wire.Metric, []byte("gauge"))

	// doubleFields maps each integer member of a oneof to the double member of that oneof.
	doubleFields = func() map[*wire.Descriptor]*wire.Descriptor {
		fields := map[*wire.Descriptor]*wire.Descriptor{intValueField: findDescriptorByName(wire.AnyValue, []byte("double_value"))}
		for _, message := range []*wire.Message{wire.Exemplar, wire.FindPointMessage(int32(gaugeField.Number))} {
			fields[findDescriptorByName(message, []byte("as_int"))] = findDescriptorByName(message, []byte("as_double"))
		}
		return fields
	}()
)

// convertWideNumber converts text, which does not fit the integer field descriptor, to a double.
// JavaScript writes every whole number as an integer, whatever its size. An attribute whose
// digits a double would change becomes a string: it may be an ID, which an erasure must match.
func (c *converter) convertWideNumber(descriptor *wire.Descriptor, text string) bool {
	value, isValid := parseDouble(text)
	switch doubleField := doubleFields[descriptor]; {
	case doubleField == nil || !isValid:
		return false
	case descriptor == intValueField && !strings.ContainsAny(text, ".eE") &&
		(strconv.FormatFloat(value, 'f', 0, 64) != text || strconv.FormatFloat(value, 'f', -1, 64) != text):
		c.output = wire.AppendBytes(c.output, stringValueField.Number, text)
	default:
		c.output = wire.AppendScalar(c.output, doubleField.Number, wire.Fixed64, math.Float64bits(value))
	}
	return true
}

// parseDouble rounds a number beyond the range of a double to an infinity.
func parseDouble(text string) (float64, bool) {
	value, err := strconv.ParseFloat(text, 64)
	return value, err == nil || errors.Is(err, strconv.ErrRange)
}

// convertLong converts {"low": L, "high": H}, the two halves of a JavaScript Long.
func (c *converter) convertLong(descriptor *wire.Descriptor) bool {
	var long struct{ Low, High *int64 }
	if json.Unmarshal(c.readValue(), &long) != nil || long.Low == nil || long.High == nil ||
		!slices.Contains([]wire.Kind{wire.KindTime, wire.KindInt64, wire.KindUint64, wire.KindFixed64, wire.KindSfixed64}, descriptor.Kind) {
		return false
	}
	c.output = wire.AppendScalar(c.output, descriptor.Number, descriptor.Kind.Type(), uint64(*long.High)<<32|uint64(uint32(*long.Low)))
	return true
}

func (c *converter) convertBytes(descriptor *wire.Descriptor) (isValid bool) {
	var decoded []byte
	if c.peekToken() == '"' {
		decoded, isValid = decodeBase64(c.readText())
	} else {
		decoded, isValid = decodeByteList(c.readValue())
	}
	if isValid {
		c.output = wire.AppendBytes(c.output, descriptor.Number, decoded)
	}
	return isValid
}

func decodeBase64(text []byte) ([]byte, bool) {
	encoding := base64.RawStdEncoding
	if bytes.ContainsAny(text, "-_") {
		encoding = base64.RawURLEncoding
	}
	decoded, err := encoding.AppendDecode(nil, bytes.TrimRight(text, "="))
	return decoded, err == nil
}

// decodeByteList decodes an array of numbers, or what JSON.stringify makes of
// a Buffer, {"type": "Buffer", "data": [7]}, or of a Uint8Array, {"0": 7}.
func decodeByteList(value []byte) ([]byte, bool) {
	var buffer struct{ Data []byte }
	if value[0] != '{' {
		err := json.Unmarshal(value, &buffer.Data)
		return buffer.Data, err == nil
	}
	if json.Unmarshal(value, &buffer) == nil && buffer.Data != nil {
		return buffer.Data, true
	}
	var decoded []byte
	for members := (converter{input: value, offset: 1}); members.peekToken() != '}'; {
		index := members.readText()
		members.peekToken()
		element, err := strconv.ParseUint(string(members.readValue()), 10, 8)
		if err != nil || string(index) != strconv.Itoa(len(decoded)) {
			return nil, false
		}
		decoded = append(decoded, byte(element))
	}
	return decoded, true
}

// parseScalar returns the wire value of text, a JSON number or literal or the content of a string.
func parseScalar(descriptor *wire.Descriptor, text string) (uint64, bool) {
	switch descriptor.Kind {
	case wire.KindBool:
		if text == "true" {
			return 1, true
		}
		return 0, text == "false"
	case wire.KindDouble:
		value, isValid := parseDouble(text)
		return math.Float64bits(value), isValid
	case wire.KindEnum:
		if text != "" && text[0] >= 'A' {
			return parseEnumName(descriptor, text)
		}
		value, err := strconv.ParseInt(expandInteger(text), 10, 32)
		return uint64(value), err == nil
	case wire.KindSint32:
		value, err := strconv.ParseInt(expandInteger(text), 10, 32)
		return uint64(value<<1 ^ value>>63), err == nil
	case wire.KindInt64, wire.KindSfixed64:
		value, err := strconv.ParseInt(expandInteger(text), 10, 64)
		return uint64(value), err == nil
	case wire.KindUint32, wire.KindFixed32:
		value, err := strconv.ParseUint(expandInteger(text), 10, 32)
		return value, err == nil
	}
	value, err := strconv.ParseUint(expandInteger(text), 10, 64)
	return value, err == nil
}

// expandInteger rewrites an integer such as 42.0 or 1.7e18 in plain digits.
func expandInteger(text string) string {
	if !strings.ContainsAny(text, ".eE") {
		return text
	}
	if integer, fraction, _ := strings.Cut(text, "."); fraction != "" && strings.Trim(fraction, "0") == "" {
		return integer
	}
	if value, err := strconv.ParseFloat(text, 64); err == nil {
		return strconv.FormatFloat(value, 'f', -1, 64)
	}
	return text
}

// parseEnumName accepts the protobuf name of an enum value, which some senders write instead of its number.
func parseEnumName(descriptor *wire.Descriptor, text string) (uint64, bool) {
	prefix, names := "AGGREGATION_TEMPORALITY_", temporalityNames
	switch descriptor.Name {
	case "kind":
		prefix, names = "SPAN_KIND_", kindNames
	case "code":
		prefix, names = "STATUS_CODE_", statusNames
	case "severity_number":
		prefix, names = "SEVERITY_NUMBER_", severityNames
	}
	suffix := strings.TrimPrefix(text, prefix)
	index := slices.IndexFunc(names, func(name string) bool { return strings.EqualFold(name, suffix) })
	return uint64(index), index >= 0
}
