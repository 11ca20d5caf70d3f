package otlp

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

// ConvertJSON converts an OTLP JSON request of signal to protobuf for Parse.
// A malformed ID, excessive nesting or a value of the wrong type becomes protobuf with a defect,
// so that Parse rejects only the records that it concerns. An error is status.InvalidArgument.
func ConvertJSON(signal record.Signal, body []byte) ([]byte, error) {
	return ConvertJSONWithin(signal, body, math.MaxInt)
}

// ErrOutputLimit is the error of ConvertJSONWithin for a result above its maxBytes.
var ErrOutputLimit = errors.New("the protobuf form of the JSON request exceeds maxBytes")

// ConvertJSONWithin is ConvertJSON that stops at ErrOutputLimit, or at ErrTooManyRows. Two bytes of JSON can take 16 of protobuf.
func ConvertJSONWithin(signal record.Signal, body []byte, maxBytes int) ([]byte, error) {
	body = bytes.TrimSpace(bytes.TrimPrefix(body, []byte("\ufeff")))
	if len(body) == 0 {
		return nil, nil
	}
	if !json.Valid(body) {
		// The message of a SyntaxError quotes the input.
		var offset int64
		if syntaxError, ok := errors.AsType[*json.SyntaxError](json.Unmarshal(body, &struct{}{})); ok {
			offset = syntaxError.Offset
		}
		return nil, status.Errorf(status.InvalidArgument, "invalid OTLP JSON: syntax error at byte %d", offset)
	}
	if body[0] != '{' {
		return nil, status.Errorf(status.InvalidArgument, "invalid OTLP JSON: the request is not an object")
	}
	c := converter{input: body, output: make([]byte, 0, len(body)/2), maxBytes: maxBytes}
	switch c.convertEnvelope(signal.Envelope().Request); {
	case c.limitError != nil:
		return nil, c.limitError
	case c.firstDefect != nil && !c.hasIntactRecord:
		return nil, c.firstDefect
	}
	return c.output, nil
}

// converter reads input, which is valid JSON, so it checks no syntax.
type converter struct {
	input, output []byte
	offset        int
	// defectCount counts the defect fields in output, and firstDefect describes the first.
	defectCount     int
	firstDefect     error
	hasIntactRecord bool
	// recordCount counts the records in output, those with a defect included.
	recordCount int
	maxBytes    int
	// limitError ends the conversion, and leaves offset and output invalid.
	limitError error
}

// hasElement reports whether the conversion continues within the object or array that the token closing ends.
func (c *converter) hasElement(closing byte) bool {
	switch {
	case c.limitError != nil:
	case c.recordCount > MaxRowCount:
		c.limitError = ErrTooManyRows
	case len(c.output) > c.maxBytes:
		c.limitError = ErrOutputLimit
	default:
		return c.peekToken() != closing
	}
	return false
}

// peekToken skips white space, commas and colons, and returns the first byte of the next token.
func (c *converter) peekToken() byte {
	for {
		if character := c.input[c.offset]; character > ' ' && character != ',' && character != ':' {
			return character
		}
		c.offset++
	}
}

// readScalar returns the next string, with its quotes, or number or literal.
func (c *converter) readScalar() []byte {
	start := c.offset
	if c.input[start] != '"' {
		c.offset += bytes.IndexAny(c.input[start:], ",]} \t\r\n")
		return c.input[start:c.offset]
	}
	for c.offset++; c.input[c.offset] != '"'; c.offset++ {
		if c.input[c.offset] == '\\' {
			c.offset++
		}
	}
	c.offset++
	return c.input[start:c.offset]
}

// readText returns the content of the next string, or the next number or literal.
func (c *converter) readText() []byte {
	token := c.readScalar()
	if token[0] != '"' {
		return token
	}
	if bytes.IndexByte(token, '\\') < 0 {
		return token[1 : len(token)-1]
	}
	var text string
	_ = json.Unmarshal(token, &text) // token is a valid string.
	return []byte(text)
}

// readValue returns the next value as it is written.
func (c *converter) readValue() []byte {
	start := c.offset
	c.skipValue()
	return c.input[start:c.offset]
}

func (c *converter) skipValue() {
	for depth := 0; ; {
		switch c.peekToken() {
		case '{', '[':
			c.offset++
			depth++
		case '}', ']':
			c.offset++
			depth--
		default:
			c.readScalar()
		}
		if depth == 0 {
			return
		}
	}
}

func (c *converter) convertObject(message *wire.Message, depth int) {
	if isContainer(message) {
		if depth++; depth > MaxNestingDepth {
			c.skipValue()
			return
		}
	}
	hasOneofValue := false
	for c.offset++; c.hasElement('}'); {
		descriptor, start := findDescriptorByName(message, c.readText()), len(c.output)
		if c.convertMember(descriptor, depth); descriptor == nil || descriptor.Label != wire.Oneof {
			continue
		}
		// Some encoders write every member of a oneof. In protobuf, a zero member would override the value before it.
		switch tag, scalar, payload, _ := wire.ReadField(c.output[start:]); {
		// A member can be converted to another, such as an integer to a double.
		case start == len(c.output) || tag.Number() == defectNumber:
		case scalar == 0 && len(payload) == 0:
			if hasOneofValue {
				c.output = c.output[:start]
			}
		case hasOneofValue:
			c.appendTypeDefect(descriptor)
		default:
			hasOneofValue = true
		}
	}
	c.offset++
}

// convertMember converts the value of the field descriptor, which is nil for an unknown field.
func (c *converter) convertMember(descriptor *wire.Descriptor, depth int) {
	switch first := c.peekToken(); {
	case descriptor == nil || first == 'n' || descriptor.Kind == wire.KindProfileIndex:
		c.skipValue()
	case descriptor.Label != wire.Repeated && descriptor.Label != wire.Packed:
		c.convertField(descriptor, depth)
	case first == '[':
		c.convertArray(descriptor, depth)
	default:
		if value := c.readValue(); !isEmptyCollection(value) {
			c.appendDefectiveValue(descriptor, value)
		}
	}
}

func findDescriptorByName(message *wire.Message, name []byte) *wire.Descriptor {
	for index := range message.Fields {
		if descriptor := &message.Fields[index]; descriptor.JSONName == string(name) || descriptor.Name == string(name) {
			return descriptor
		}
	}
	return nil
}

func (c *converter) convertArray(descriptor *wire.Descriptor, depth int) {
	for c.offset++; c.hasElement(']'); {
		if c.peekToken() != 'n' {
			c.convertField(descriptor, depth)
			continue
		}
		c.skipValue()
		if descriptor.Message == wire.AnyValue {
			c.output = wire.AppendBytes(c.output, descriptor.Number, "")
		} else if descriptor.Label == wire.Packed {
			c.appendTypeDefect(descriptor) // Without the element, the later ones would belong to other buckets.
		}
	}
	c.offset++
}

func (c *converter) convertField(descriptor *wire.Descriptor, depth int) {
	first, isValid := c.peekToken(), true
	start := c.offset
	switch kind := descriptor.Kind; {
	case kind == wire.KindTraceID || kind == wire.KindSpanID:
		c.convertID(descriptor)
	case kind == wire.KindMessage && first == '{':
		field := c.beginMessage(descriptor)
		c.convertObject(descriptor.Message, depth)
		c.output = wire.EndField(c.output, field)
	case kind == wire.KindMessage:
		if isValid = isEmptyCollection(c.readValue()); isValid {
			c.output = wire.AppendBytes(c.output, descriptor.Number, "")
		}
	case kind == wire.KindString && first == '"':
		c.output = wire.AppendBytes(c.output, descriptor.Number, c.readText())
	case kind == wire.KindBytes:
		isValid = c.convertBytes(descriptor)
	case kind.Type() == wire.Bytes || first == '[':
		c.skipValue()
		isValid = false
	case first == '{':
		isValid = c.convertLong(descriptor)
	default:
		isValid = c.convertScalar(descriptor)
	}
	if !isValid {
		c.appendDefectiveValue(descriptor, c.input[start:c.offset])
	}
}

// appendDefectiveValue is appendTypeDefect for value, which may name a subject. It keeps the content of a string, or else the JSON.
func (c *converter) appendDefectiveValue(descriptor *wire.Descriptor, value []byte) {
	c.appendTypeDefect(descriptor)
	if value[0] == '"' {
		value = (&converter{input: value}).readText()
	}
	c.output = wire.AppendBytes(c.output, defectTextNumber, value)
}

func (c *converter) beginMessage(descriptor *wire.Descriptor) (field wire.OpenField) {
	// With this hint a large message, which is costly to move, stays in place.
	c.output, field = wire.BeginField(c.output, descriptor.Number, len(c.input)-c.offset)
	return field
}

// convertID converts an ID. A placeholder becomes one zero byte, and an unreadable ID one other byte, on which Parse decides.
func (c *converter) convertID(descriptor *wire.Descriptor) {
	var buffer [traceIDBytes]byte
	var text, id []byte
	if first := c.peekToken(); first == '[' || first == '{' {
		text = c.readValue()
		if decoded, isValid := decodeByteList(text); isValid {
			id = padID(descriptor.Kind, decoded)
		}
	} else if text = c.readText(); first == '"' {
		id = decodeIDText(buffer[:0], descriptor.Kind, text)
	}
	if id == nil && len(text) > 0 {
		if id = append(buffer[:0], math.MaxUint8); isPlaceholderID(text) {
			id[0] = 0
		}
	}
	c.output = wire.AppendBytes(c.output, descriptor.Number, id)
}

func (c *converter) newTypeError(descriptor *wire.Descriptor) error {
	return status.Errorf(status.InvalidArgument, "invalid OTLP JSON: field %s near byte %d has the wrong type or is out of range", descriptor.JSONName, c.offset)
}

// appendTypeDefect marks the open message, whose field descriptor could not be converted.
func (c *converter) appendTypeDefect(descriptor *wire.Descriptor) {
	c.countTypeDefect(descriptor)
	c.output = wire.AppendScalar(c.output, defectNumber, wire.Varint, uint64(descriptor.Number))
}

func (c *converter) countTypeDefect(descriptor *wire.Descriptor) {
	if c.defectCount++; c.firstDefect == nil {
		c.firstDefect = c.newTypeError(descriptor)
	}
}
