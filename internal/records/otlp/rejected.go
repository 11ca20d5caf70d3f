package otlp

import (
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

// A rejected record may be the only one that names the person of its trace. This file gives it a row with
// whatever can be read of it, for the matcher alone. Such a row can exceed the limits of a record, and is never stored.

// ParseWithRejected is Parse, after whose rows dst.Rows has one for each rejected span and log record with a trace.
// ParseResult.RejectedRowCount is the number of those.
func ParseWithRejected(dst *record.Batch, signal record.Signal, body []byte) (ParseResult, error) {
	return parseBody(dst, signal, body, parser{keepsRejected: signal != record.Metrics})
}

// rejectReadableRecord is rejectRecord for data, a record of the signal of the request.
func (p *parser) rejectReadableRecord(layout *layout, data []byte, cause rejection) error {
	if !p.keepsRejected {
		return p.rejectRecord(cause)
	}
	row, start := record.Row{Signal: p.inherited.signal, Resource: p.inherited.resource, Scope: p.inherited.scope}, len(p.buffer)
	appendFields := func(omitted uint32) []byte {
		fieldStart := len(p.buffer)
		p.buffer = appendReadable(p.buffer, layout.message, data, 0, omitted)
		return record.SliceFrom(p.buffer, fieldStart)
	}
	attributesNumber, bodyNumber := layout.numbers[roleAttributes], layout.numbers[roleBody]
	row.Attributes = appendFields(^uint32(1 << attributesNumber))
	for offset := 0; offset < len(row.Attributes); {
		_, _, _, size := wire.ReadField(row.Attributes[offset:])
		row.Attributes[offset], offset = attributeTag, offset+size
	}
	row.Body = wire.FindPayload(appendFields(^uint32(1<<bodyNumber)), bodyNumber)
	copy(row.TraceID[:], decodeIDBytes(wire.KindTraceID, wire.FindPayload(data, layout.numbers[roleTraceID])))
	copy(row.SpanID[:], decodeIDBytes(wire.KindSpanID, wire.FindPayload(data, layout.numbers[roleSpanID])))
	row.TraceID = ResolveTraceID(&row)
	// A JSON line in the place of the AnyValue of the body is a value of the wrong type.
	if text := wire.FindPayload(data, defectTextNumber); !row.CanLink() && len(text) > 0 {
		row.TraceID = ResolveTraceID(&record.Row{Signal: row.Signal, SpanID: row.SpanID, Body: wire.AppendBytes(nil, int(record.StringValue), text)})
	}
	if !row.CanLink() {
		p.buffer = p.buffer[:start]
		return p.rejectRecord(cause)
	}
	if len(p.rows)+len(p.rejectedRows) >= MaxRowCount {
		return ErrTooManyRows
	}
	if p.inheritedBytes += len(row.Resource) + len(row.Scope); p.inheritedBytes > MaxInheritedBytes {
		return errTooRepetitive
	}
	row.Rest = appendFields(1<<attributesNumber | 1<<bodyNumber)
	p.rejectedRows = append(p.rejectedRows, row)
	return p.rejectRecord(cause)
}

// appendReadable is appendCanonical for a message with any defect. It omits IDs, lists of numbers and what it cannot decode or what is
// nested too deeply. It keeps any number of attributes, and makes a string of a JSON value that had the wrong type.
func appendReadable(dst []byte, message *wire.Message, data []byte, depth int, omitted uint32) []byte {
	if isContainer(message) {
		if depth++; depth > MaxNestingDepth {
			return dst
		}
	}
	var found occurrences
	_ = scanOccurrences(&found, message, data, omitted) // The fields before a malformed one are readable.
	textField := findTextField(message)
	// A field that is not repeated takes one value.
	acceptsText := textField != nil && omitted&(1<<textField.Number) == 0 && (textField.Label == wire.Repeated || found.lastEnd[0]+found.lastEnd[textField.Number] == 0)
	for offset := 0; offset < len(data); {
		tag, scalar, payload, size := wire.ReadField(data[offset:])
		if offset += size; size == 0 {
			break
		}
		switch descriptor := message.FindDescriptor(tag.Number()); {
		case tag == wire.MakeTag(defectTextNumber, wire.Bytes) && acceptsText:
			dst, acceptsText = appendText(dst, textField, payload), textField.Label == wire.Repeated
		case descriptor == nil || descriptor.Tag != tag || omitted&(1<<descriptor.Number) != 0 || descriptor.Label == wire.Packed:
		case descriptor.Kind == wire.KindTraceID || descriptor.Kind == wire.KindSpanID || descriptor.Kind == wire.KindProfileIndex:
		case descriptor.Label != wire.Repeated && offset != found.lastEnd[descriptor.Number] && offset != found.lastEnd[0]:
		case descriptor.Message != nil:
			var field wire.OpenField
			dst, field = wire.BeginField(dst, descriptor.Number, len(payload))
			dst = wire.EndField(appendReadable(dst, descriptor.Message, payload, depth, 0), field)
		case tag.Type() == wire.Bytes:
			dst = wire.AppendBytes(dst, descriptor.Number, payload)
		default:
			dst = wire.AppendScalar(dst, descriptor.Number, tag.Type(), truncateScalar(descriptor.Kind, scalar))
		}
	}
	return dst
}

// findTextField returns the field of message that takes a JSON value of the wrong type: its string, its attributes or its value. It may be nil.
func findTextField(message *wire.Message) (found *wire.Descriptor) {
	if message == wire.AnyValue {
		return stringValueField
	}
	for index := range message.Fields {
		if field := &message.Fields[index]; field.Message == wire.KeyValue || field.Message == wire.AnyValue && found == nil {
			found = field
		}
	}
	return found
}

// appendText appends field, a result of findTextField, with text as its only string.
func appendText(dst []byte, field *wire.Descriptor, text []byte) []byte {
	if field.Message == nil {
		return wire.AppendBytes(dst, field.Number, text)
	}
	dst, open := wire.BeginField(dst, field.Number, len(text))
	return wire.EndField(appendText(dst, findTextField(field.Message), text), open)
}
