package otlp

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/torvik/tombline/internal/record"
	"github.com/torvik/tombline/internal/status"
	"github.com/torvik/tombline/internal/wire"
)

// ConvertJSON converts an OTLP JSON request of signal to protobuf for Parse.
// A malformed ID or excessive nesting becomes protobuf with the same defect,
// so that Parse rejects only its record. An error is status.InvalidArgument.
func ConvertJSON(signal record.Signal, body []byte) ([]byte, error) {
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
	c := converter{input: body, output: make([]byte, 0, len(body)/2)}
	if err := c.convertObject(signal.Envelope().Request, 0); err != nil {
		return nil, err
	}
	return c.output, nil
}

// converter reads input, which is valid JSON, so it checks no syntax.
type converter struct {
	input, output []byte
	offset        int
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

func (c *converter) convertObject(message *wire.Message, depth int) error {
	if isContainer(message) {
		if depth++; depth > MaxNestingDepth {
			c.skipValue()
			return nil
		}
	}
	for c.offset++; c.peekToken() != '}'; {
		descriptor := findDescriptorByName(message, c.readText())
		var err error
		switch first := c.peekToken(); {
		case descriptor == nil || first == 'n' || descriptor.Kind == wire.KindProfileIndex:
			c.skipValue()
		case descriptor.Label != wire.Repeated && descriptor.Label != wire.Packed:
			err = c.convertField(descriptor, depth)
		case first == '[':
			err = c.convertArray(descriptor, depth)
		default:
			err = c.newTypeError(descriptor)
		}
		if err != nil {
			return err
		}
	}
	c.offset++
	return nil
}

func findDescriptorByName(message *wire.Message, name []byte) *wire.Descriptor {
	for index := range message.Fields {
		if descriptor := &message.Fields[index]; descriptor.JSONName == string(name) || descriptor.Name == string(name) {
			return descriptor
		}
	}
	return nil
}

func (c *converter) convertArray(descriptor *wire.Descriptor, depth int) error {
	for c.offset++; c.peekToken() != ']'; {
		if c.peekToken() == 'n' {
			c.skipValue()
			if descriptor.Message == wire.AnyValue {
				c.output = wire.AppendBytes(c.output, descriptor.Number, "")
			}
		} else if err := c.convertField(descriptor, depth); err != nil {
			return err
		}
	}
	c.offset++
	return nil
}

func (c *converter) convertField(descriptor *wire.Descriptor, depth int) error {
	first := c.peekToken()
	switch kind := descriptor.Kind; {
	case kind == wire.KindTraceID || kind == wire.KindSpanID:
		c.convertID(descriptor)
	case kind == wire.KindMessage && first == '{':
		// With this hint a large message, which is costly to move, stays in place.
		var field wire.OpenField
		c.output, field = wire.BeginField(c.output, descriptor.Number, len(c.input)-c.offset)
		if err := c.convertObject(descriptor.Message, depth); err != nil {
			return err
		}
		c.output = wire.EndField(c.output, field)
	case kind == wire.KindString && first == '"':
		c.output = wire.AppendBytes(c.output, descriptor.Number, c.readText())
	case kind == wire.KindBytes && first == '"':
		text := bytes.TrimRight(c.readText(), "=")
		encoding := base64.RawStdEncoding
		if bytes.ContainsAny(text, "-_") {
			encoding = base64.RawURLEncoding
		}
		decoded, err := encoding.AppendDecode(nil, text)
		if err != nil {
			return c.newTypeError(descriptor)
		}
		c.output = wire.AppendBytes(c.output, descriptor.Number, decoded)
	case kind.Type() == wire.Bytes || first == '{' || first == '[':
		return c.newTypeError(descriptor)
	default:
		value, ok := parseScalar(descriptor, string(c.readText()))
		if !ok {
			return c.newTypeError(descriptor)
		}
		c.output = wire.AppendScalar(c.output, descriptor.Number, kind.Type(), value)
	}
	return nil
}

// convertID converts a hex ID. Anything else becomes an ID of one byte, which Parse rejects.
func (c *converter) convertID(descriptor *wire.Descriptor) {
	var buffer [16]byte
	id := buffer[:1]
	if c.peekToken() != '"' {
		c.skipValue()
	} else if text := c.readText(); len(text) <= 2*len(buffer) {
		if size, err := hex.Decode(buffer[:], text); err == nil {
			id = buffer[:size]
		}
	}
	c.output = wire.AppendBytes(c.output, descriptor.Number, id)
}

func (c *converter) newTypeError(descriptor *wire.Descriptor) error {
	return status.Errorf(status.InvalidArgument, "invalid OTLP JSON: field %s near byte %d has the wrong type or is out of range", descriptor.JSONName, c.offset)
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
		value, err := strconv.ParseFloat(text, 64)
		return math.Float64bits(value), err == nil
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
