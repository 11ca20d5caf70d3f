package otlp

import (
	"github.com/torvik/tombline/internal/record"
	"github.com/torvik/tombline/internal/wire"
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
)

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
}

func newLayout(message *wire.Message, numbers [roleCount]int) *layout {
	created := &layout{message: message, numbers: numbers}
	for fieldRole, number := range numbers {
		created.roles[number] = role(fieldRole)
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
	// data[restStart:restEnd] spans the fields that belong to Rest, and may include others.
	restStart, restEnd, attributeCount := 0, 0, 0
	for offset := 0; offset < len(data); {
		tag, scalar, payload, size := wire.ReadField(data[offset:])
		descriptor := layout.message.FindDescriptor(tag.Number())
		if size == 0 || descriptor == nil || descriptor.Tag != tag || seen&descriptor.Conflicts != 0 ||
			!isCanonicalValue(descriptor, scalar, payload, size, 0) {
			p.discardAppended(buffer)
			return false
		}
		seen |= descriptor.Conflicts
		switch layout.roles[descriptor.Number] {
		case roleAttributes:
			attributeCount++
			buffer = append(buffer, data[offset:offset+size]...)
			buffer[len(buffer)-size] = attributeTag
		case roleTraceID:
			copy(row.TraceID[:], payload)
		case roleSpanID:
			copy(row.SpanID[:], payload)
		case roleParentSpanID:
			copy(row.ParentSpanID[:], payload)
		case roleName:
			row.Name = record.SliceFrom(payload, 0)
		case roleKind:
			row.Kind = int32(scalar)
		case roleTime:
			row.Time = scalar
		case roleSecondTime:
			secondTime = scalar
		case roleBody:
			row.Body = record.SliceFrom(payload, 0)
		case roleStatus:
			row.Status, statusMessage = splitStatus(payload)
		default:
			if restEnd == 0 {
				restStart = offset
			}
			restEnd = offset + size
		}
		offset += size
	}
	if attributeCount > MaxAttributeCount {
		p.discardAppended(buffer)
		return false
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
	buffer = appendRestFields(buffer, layout, data[restStart:restEnd])
	if len(statusMessage) > 0 {
		var statusField wire.OpenField
		buffer, statusField = wire.BeginField(buffer, layout.numbers[roleStatus], len(statusMessage))
		buffer = wire.EndField(wire.AppendBytes(buffer, statusMessageNumber, statusMessage), statusField)
	}
	row.Rest, p.buffer = record.SliceFrom(buffer, start), buffer
	return true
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

// appendRestFields appends the fields of data that have no role and are not at their default.
func appendRestFields(dst []byte, layout *layout, data []byte) []byte {
	for len(data) > 0 {
		tag, scalar, payload, size := wire.ReadField(data)
		if layout.roles[tag.Number()] == roleRest &&
			(scalar != 0 || len(payload) > 0 || layout.message.FindDescriptor(tag.Number()).Label != wire.Singular) {
			dst = append(dst, data[:size]...)
		}
		data = data[size:]
	}
	return dst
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
