package otlp

import (
	"encoding/binary"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

// role tells which part of a Row holds a field of a record.
type role uint8

const (
	roleRest role = iota
	roleAttributes
	roleTraceID
	roleSpanID
	roleParentSpanID
	roleName
	roleKind
	roleTime
	// roleSecondTime is the end of a span, the observed time of a log record or the start of a data point.
	roleSecondTime
	roleBody
	roleStatus
	roleCount
	// roleRestText is roleRest for a singular string, such as the severity text. Only layout.rolesByTag has it.
	roleRestText
)

// emptiableRoles has the bit of each role for which an empty field equals an absent one.
const emptiableRoles = 1<<roleTraceID | 1<<roleSpanID | 1<<roleParentSpanID | 1<<roleBody | 1<<roleStatus

const (
	statusMessageNumber = 2
	statusCodeNumber    = 3
	// attributeTag starts each entry of a KeyValueList.
	attributeTag = 0x0a
)

// layout maps the fields of one record message to the parts of a Row.
type layout struct {
	message *wire.Message
	// numbers has the field number of each role, or 0; roles is its inverse.
	numbers [roleCount]int
	roles   [wire.MaxFieldNumber + 1]role
	// rolesByTag has the role at the one-byte tag of each field that has one.
	rolesByTag [256]role
	// Most SDKs set the fixed32 field "flags" of each span and log record. flagsTag holds the one or two bytes of its tag that flagsTagMask selects.
	flagsTag, flagsTagMask uint16
	flagsBytes             int
	flagsConflicts         uint32
}

func newLayout(message *wire.Message, numbers [roleCount]int) *layout {
	created := &layout{message: message, numbers: numbers}
	for _, field := range message.Fields {
		if field.Kind == wire.KindString && field.Label == wire.Singular && field.Tag < 0x80 {
			created.rolesByTag[field.Tag] = roleRestText
		}
	}
	for fieldRole, number := range numbers {
		if number != 0 {
			created.roles[number] = role(fieldRole)
			created.rolesByTag[message.FindDescriptor(number).Tag] = role(fieldRole)
		}
	}
	created.flagsTag = 1 // With the mask 0, no field matches.
	if flags := findDescriptorByName(message, []byte("flags")); flags.Kind == wire.KindFixed32 {
		tag := binary.AppendUvarint(nil, uint64(flags.Tag))
		created.flagsTagMask, created.flagsBytes, created.flagsConflicts = 1<<(8*len(tag))-1, len(tag)+4, flags.Conflicts
		created.flagsTag = binary.LittleEndian.Uint16(append(tag, 0))
	}
	return created
}

var (
	spanLayout = newLayout(wire.Span, [roleCount]int{roleTraceID: 1, roleSpanID: 2, roleParentSpanID: 4,
		roleName: 5, roleKind: 6, roleTime: 7, roleSecondTime: 8, roleAttributes: 9, roleStatus: 15})
	logLayout = newLayout(wire.LogRecord, [roleCount]int{roleTime: 1, roleKind: 2, roleBody: 5,
		roleAttributes: 6, roleTraceID: 9, roleSpanID: 10, roleSecondTime: 11, roleName: 12})
	pointLayouts = func() map[int32]*layout {
		layouts := map[int32]*layout{}
		for metricType := range int32(wire.MaxFieldNumber) {
			if message := wire.FindPointMessage(metricType); message != nil {
				layouts[metricType] = newLayout(message, [roleCount]int{roleAttributes: message.Fields[0].Number, roleSecondTime: 2, roleTime: 3})
			}
		}
		return layouts
	}()
)

// findLayout returns the layout of a row with signal and kind, or nil if there is none.
func findLayout(signal record.Signal, kind int32) *layout {
	switch signal {
	case record.Traces:
		return spanLayout
	case record.Logs:
		return logLayout
	}
	return pointLayouts[kind]
}

// splitRecord fills the zero row from data, checking it on the way. It returns
// false, with p.buffer as before, if data is not canonical.
func (p *parser) splitRecord(row *record.Row, layout *layout, data []byte) bool {
	buffer := p.buffer
	var seen uint32
	var secondTime uint64
	var statusMessage []byte
	var rangeBuffer [4]byteRange
	restRanges, attributeCount := rangeBuffer[:0], 0
	remaining := data
	if layout == spanLayout {
		remaining, secondTime, seen = splitUsualSpanFields(row, data)
	}
	for len(remaining) > 0 {
		if len(remaining) < 2 {
			return p.abandonSplit(buffer)
		}
		// The cases take the usual encodings, whose second byte is the whole length or value, without the tables.
		fieldRole, second := layout.rolesByTag[remaining[0]], int(remaining[1])
		size := 2 + second
		isShort := second < 0x80 && size <= len(remaining)
		conflicts := uint32(1) << (remaining[0] >> 3)
		switch {
		case fieldRole == roleAttributes && isShort && isSimpleKeyValue(remaining[2:size]):
			var runLength int
			buffer, size, runLength = appendSimpleAttributes(buffer, remaining)
			attributeCount, conflicts = attributeCount+runLength, 0
		case fieldRole == roleTraceID && isShort && second == 16:
			row.TraceID = [16]byte(remaining[2:])
		case fieldRole == roleSpanID && isShort && second == 8:
			row.SpanID = [8]byte(remaining[2:])
		case fieldRole == roleParentSpanID && isShort && second == 8:
			row.ParentSpanID = [8]byte(remaining[2:])
		case fieldRole == roleTime && len(remaining) >= 9:
			row.Time, size = binary.LittleEndian.Uint64(remaining[1:]), 9
		case fieldRole == roleSecondTime && len(remaining) >= 9:
			secondTime, size = binary.LittleEndian.Uint64(remaining[1:]), 9
		case fieldRole == roleName && isShort:
			row.Name = record.SliceFrom(remaining[:size], 2)
		case fieldRole == roleBody && isShort && isSimpleValue(remaining[2:size]):
			row.Body = remaining[2:size:size]
		case fieldRole == roleKind && second < 0x80:
			row.Kind, size = int32(second), 2
		case fieldRole == roleRestText && isShort && second > 0:
			restRanges = appendRange(restRanges, len(data)-len(remaining), size)
		case second == 0 && emptiableRoles&(1<<fieldRole) != 0:
			// pdata writes an absent ID, body or status as an empty field.
		case len(remaining) >= layout.flagsBytes && binary.LittleEndian.Uint16(remaining)&layout.flagsTagMask == layout.flagsTag:
			size, conflicts = layout.flagsBytes, layout.flagsConflicts
			if binary.LittleEndian.Uint32(remaining[size-4:]) != 0 {
				restRanges = appendRange(restRanges, len(data)-len(remaining), size)
			}
		default:
			tag, scalar, payload, fieldSize := wire.ReadField(remaining)
			descriptor := layout.message.FindDescriptor(tag.Number())
			if fieldSize == 0 || descriptor == nil || descriptor.Tag != tag || !isCanonicalValue(descriptor, scalar, payload, fieldSize, 0) {
				return p.abandonSplit(buffer)
			}
			size, conflicts = fieldSize, descriptor.Conflicts
			switch fieldRole {
			case roleAttributes:
				attributeCount++
				buffer = appendAttribute(buffer, remaining[:size])
			case roleName:
				row.Name = record.SliceFrom(payload, 0)
			case roleKind:
				row.Kind = int32(scalar)
			case roleBody:
				row.Body = record.SliceFrom(payload, 0)
			case roleStatus:
				row.Status, statusMessage = splitStatus(payload)
			default:
				if scalar != 0 || len(payload) > 0 || descriptor.Label != wire.Singular {
					restRanges = appendRange(restRanges, len(data)-len(remaining), size)
				}
			}
		}
		if seen&conflicts != 0 {
			return p.abandonSplit(buffer)
		}
		seen, remaining = seen|conflicts, remaining[size:]
	}
	if attributeCount > MaxAttributeCount {
		return p.abandonSplit(buffer)
	}
	row.Attributes = record.SliceFrom(buffer, len(p.buffer))

	start := len(buffer)
	row.Signal, row.Resource, row.Scope = p.inherited.signal, p.inherited.resource, p.inherited.scope
	if row.Signal == record.Metrics {
		row.Kind, row.Name = p.inherited.metricType, p.inherited.name
	}
	if marker := setTimes(row, secondTime); marker != 0 {
		buffer = wire.AppendScalar(buffer, marker, wire.Fixed64, 0)
	}
	for _, fields := range restRanges {
		buffer = append(buffer, data[fields.start:fields.end]...)
	}
	if len(statusMessage) > 0 {
		var statusField wire.OpenField
		buffer, statusField = wire.BeginField(buffer, layout.numbers[roleStatus], len(statusMessage))
		buffer = wire.EndField(wire.AppendBytes(buffer, statusMessageNumber, statusMessage), statusField)
	}
	row.Rest, p.buffer = record.SliceFrom(buffer, start), buffer
	return true
}

// splitUsualSpanFields reads the IDs, the name, the kind and the times of a span, if data starts with those in the order of their
// numbers. It returns the rest of data, the end time and a bit for each field that it has read, without the dispatch for each.
func splitUsualSpanFields(row *record.Row, data []byte) (remaining []byte, endTime uint64, seen uint32) {
	const traceIDHeader, spanIDHeader, parentHeader = 0x0a | 16<<8, 0x12 | 8<<8, 0x22 | 8<<8
	const nameTag, kindTag, startTag, endTag, kindAndTimeBytes = 0x2a, 0x30, 0x39, 0x41, 2 + 9 + 9
	if len(data) < 18+10+10+2 || binary.LittleEndian.Uint16(data) != traceIDHeader || binary.LittleEndian.Uint16(data[18:]) != spanIDHeader {
		return data, 0, 0
	}
	row.TraceID, row.SpanID, remaining, seen = [16]byte(data[2:]), [8]byte(data[20:]), data[28:], 1<<1|1<<2
	if binary.LittleEndian.Uint16(remaining) == parentHeader {
		row.ParentSpanID, remaining, seen = [8]byte(remaining[2:]), remaining[10:], seen|1<<4
	}
	nameEnd := 2 + int(remaining[1])
	if remaining[0] != nameTag || remaining[1] >= 0x80 || nameEnd+kindAndTimeBytes > len(remaining) {
		return remaining, 0, seen
	}
	fields := (*[kindAndTimeBytes]byte)(remaining[nameEnd:])
	if fields[0] != kindTag || fields[1] >= 0x80 || fields[2] != startTag || fields[11] != endTag {
		return remaining, 0, seen
	}
	row.Name, row.Kind, row.Time = record.SliceFrom(remaining[:nameEnd], 2), int32(fields[1]), binary.LittleEndian.Uint64(fields[3:])
	return remaining[nameEnd+kindAndTimeBytes:], binary.LittleEndian.Uint64(fields[12:]), seen | 1<<5 | 1<<6 | 1<<7 | 1<<8
}

// abandonSplit returns the result of splitRecord for data that is not canonical.
func (p *parser) abandonSplit(buffer []byte) bool {
	p.discardAppended(buffer)
	return false
}

// appendAttribute appends field, a KeyValue with a one-byte tag, as an entry of a KeyValueList.
func appendAttribute(dst, field []byte) []byte {
	dst = append(dst, field...)
	dst[len(dst)-len(field)] = attributeTag
	return dst
}

// appendSimpleAttributes is appendAttribute, in one copy, for the attribute that starts data
// and the following ones that isSimpleKeyValue accepts. It returns their size and number.
func appendSimpleAttributes(dst, data []byte) (extended []byte, size, count int) {
	size, count = 2+int(data[1]), 1
	for size+2 <= len(data) && data[size] == data[0] {
		end := size + 2 + int(data[size+1])
		if end > len(data) || !isSimpleKeyValue(data[size+2:end]) {
			break
		}
		size, count = end, count+1
	}
	extended = append(dst, data[:size]...)
	for offset := 0; offset < size; offset += 2 + int(data[offset+1]) {
		extended[len(dst)+offset] = attributeTag
	}
	return extended, size, count
}

func splitStatus(data []byte) (code int32, message []byte) {
	for field := range wire.Fields(data) {
		if field.Tag.Number() == statusCodeNumber {
			code = int32(field.Scalar)
		} else {
			message = field.Payload
		}
	}
	return code, message
}

// byteRange holds adjacent fields of a record that have no role and are not at their default.
type byteRange struct{ start, end int }

func appendRange(ranges []byteRange, start, size int) []byteRange {
	if last := len(ranges) - 1; last >= 0 && ranges[last].end == start {
		ranges[last].end += size
		return ranges
	}
	return append(ranges, byteRange{start, start + size})
}

// setTimes sets row.Time and row.Duration, and returns the marker that Rest needs, or 0.
func setTimes(row *record.Row, secondTime uint64) (marker int) {
	switch {
	case row.Signal == record.Traces:
		row.Duration = secondTime - row.Time
	case secondTime == 0:
	case row.Signal == record.Metrics:
		if row.Duration = row.Time - secondTime; row.Duration == 0 {
			return record.PointStartTimeMarker
		}
	case row.Time == 0:
		row.Time = secondTime
		return record.LogTimeMarker
	default:
		if row.Duration = secondTime - row.Time; row.Duration == 0 {
			return record.LogObservedTimeMarker
		}
	}
	return 0
}

// getTimes is the inverse of setTimes.
func getTimes(row *record.Row) (eventTime, secondTime uint64) {
	switch row.Signal {
	case record.Traces:
		return row.Time, row.Time + row.Duration
	case record.Logs:
		return row.LogTimes()
	}
	return row.Time, row.PointStartTime()
}
