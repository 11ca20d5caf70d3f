package otlp

import (
	"slices"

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
	appendFields := func(omitted uint32, members memberSelection) []byte {
		fieldStart := len(p.buffer)
		p.buffer = appendReadable(p.buffer, layout.message, data, 0, omitted, members)
		return record.SliceFrom(p.buffer, fieldStart)
	}
	attributesNumber, bodyNumber := layout.numbers[roleAttributes], layout.numbers[roleBody]
	setAttributesAndBody := func(members memberSelection) {
		p.buffer = p.buffer[:start]
		row.Attributes = appendFields(^uint32(1<<attributesNumber), members)
		for offset := 0; offset < len(row.Attributes); {
			_, _, _, size := wire.ReadField(row.Attributes[offset:])
			row.Attributes[offset], offset = attributeTag, offset+size
		}
		row.Body = wire.FindPayload(appendFields(^uint32(1<<bodyNumber), members), bodyNumber)
	}
	setAttributesAndBody(oneMember) // An array is no trace ID.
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
	setAttributesAndBody(allMembers)
	row.Rest = appendFields(1<<attributesNumber|1<<bodyNumber, allMembers)
	p.rejectedRows = append(p.rejectedRows, row)
	return p.rejectRecord(cause)
}

// memberSelection is what appendReadable keeps of an AnyValue that had several members in JSON.
type memberSelection int

const (
	// allMembers keeps them as an array.
	allMembers memberSelection = iota
	// oneMember keeps the last string, or else the last member.
	oneMember
)

// appendReadable is appendCanonical for a message with any defect. It omits IDs, lists of numbers and what it cannot decode or what is
// nested too deeply. It keeps any number of attributes, and makes a string of a JSON value that had the wrong type.
func appendReadable(dst []byte, message *wire.Message, data []byte, depth int, omitted uint32, members memberSelection) []byte {
	if isContainer(message) {
		if depth++; depth > MaxNestingDepth {
			return dst
		}
	}
	var found occurrences
	_ = scanOccurrences(&found, message, data, omitted) // The fields before a malformed one are readable.
	if message == wire.AnyValue && found.defect != "" {
		return appendMembers(dst, data, depth, members)
	}
	textField := findTextField(message)
	// A field that is not repeated takes one value.
	acceptsText := textField != nil && omitted&(1<<textField.Number) == 0 && (textField.Label == wire.Repeated || found.lastEnd[0]+found.lastEnd[textField.Number] == 0)
	if acceptsText && textField.Label != wire.Repeated && hasAttributes(textField.Message) {
		// The absent resource or scope of a group takes all its texts.
		texts := appendReadable(nil, textField.Message, selectTexts(data), depth, 0, members)
		dst, acceptsText = wire.AppendBytes(dst, textField.Number, texts), false
	}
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
			dst = wire.EndField(appendReadable(dst, descriptor.Message, payload, depth, 0, members), field)
		case tag.Type() == wire.Bytes:
			dst = wire.AppendBytes(dst, descriptor.Number, payload)
		default:
			dst = wire.AppendScalar(dst, descriptor.Number, tag.Type(), truncateScalar(descriptor.Kind, scalar))
		}
	}
	return dst
}

// selectTexts returns the fields of data that hold a JSON value of the wrong type.
func selectTexts(data []byte) (texts []byte) {
	for field := range wire.Fields(data) {
		if field.Tag == wire.MakeTag(defectTextNumber, wire.Bytes) {
			texts = wire.AppendBytes(texts, defectTextNumber, field.Payload)
		}
	}
	return texts
}

// appendMembers is appendReadable for data, an AnyValue with a defect. It omits the members that are zero.
func appendMembers(dst, data []byte, depth int, members memberSelection) []byte {
	forEachMember := func(visit func(member []byte, isString bool)) {
		for offset := 0; offset < len(data); {
			tag, scalar, payload, size := wire.ReadField(data[offset:])
			if offset += size; size == 0 {
				return
			}
			isText := tag == wire.MakeTag(defectTextNumber, wire.Bytes)
			if (isText || wire.AnyValue.FindDescriptor(tag.Number()) != nil) && (scalar != 0 || len(payload) > 0) {
				visit(data[offset-size:offset], isText || tag == stringValueField.Tag)
			}
		}
	}
	var selected []byte
	memberCount, hasString := 0, false
	forEachMember(func(member []byte, isString bool) {
		if memberCount++; isString || !hasString {
			selected, hasString = member, isString
		}
	})
	if memberCount <= 1 || members == oneMember || depth >= MaxNestingDepth {
		return appendReadable(dst, wire.AnyValue, selected, depth, 0, members)
	}
	dst, array := wire.BeginField(dst, int(record.ArrayValue), len(data))
	forEachMember(func(member []byte, _ bool) {
		var element wire.OpenField
		dst, element = wire.BeginField(dst, wire.ArrayValue.Fields[0].Number, len(member))
		dst = wire.EndField(appendReadable(dst, wire.AnyValue, member, depth+1, 0, members), element)
	})
	return wire.EndField(dst, array)
}

// findTextField returns the field of message that takes a JSON value of the wrong type. That is the first that
// it has of these: its attributes, its value, its resource or scope, a string. It may be nil.
func findTextField(message *wire.Message) *wire.Descriptor {
	if message == wire.AnyValue {
		return stringValueField
	}
	for _, matches := range [...]func(wire.Descriptor) bool{
		isAttributesField,
		func(field wire.Descriptor) bool { return field.Message == wire.AnyValue },
		func(field wire.Descriptor) bool { return field.Label != wire.Repeated && hasAttributes(field.Message) },
		func(field wire.Descriptor) bool { return field.Kind == wire.KindString },
	} {
		if index := slices.IndexFunc(message.Fields, matches); index >= 0 {
			return &message.Fields[index]
		}
	}
	return nil
}

func isAttributesField(field wire.Descriptor) bool { return field.Message == wire.KeyValue }

// hasAttributes reports whether message, which may be nil, has a list of KeyValue.
func hasAttributes(message *wire.Message) bool {
	return message != nil && slices.ContainsFunc(message.Fields, isAttributesField)
}

// appendText appends field, a result of findTextField, with text as its only string.
func appendText(dst []byte, field *wire.Descriptor, text []byte) []byte {
	if field.Message == nil {
		return wire.AppendBytes(dst, field.Number, text)
	}
	dst, open := wire.BeginField(dst, field.Number, len(text))
	return wire.EndField(appendText(dst, findTextField(field.Message), text), open)
}
