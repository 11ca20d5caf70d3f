package otlp

import (
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

// isOtherSignal reports whether data, a record in a request of signal, is a metric or a log record that was sent to
// the wrong endpoint. Protobuf has no type names, so its attributes would be stored as the bytes of a name or a body,
// where no erasure finds them. The time fields of each signal have other wire types in the others, so only
// a record without a time can be one.
func isOtherSignal(signal record.Signal, data []byte) bool {
	switch signal {
	case record.Traces:
		return isMetricWithPoints(data) || isLogRecordWithBody(data)
	case record.Logs:
		return isMetricWithPoints(data)
	}
	return false
}

// isMetricWithPoints reports whether data is a metric that has a data point with a time or an attribute value.
func isMetricWithPoints(data []byte) bool {
	const pointTimeNumber, valueNumber = 3, 2
	if !isMessage(wire.Metric, data) {
		return false
	}
	for field := range wire.Fields(data) {
		layout := findLayout(record.Metrics, int32(field.Tag.Number()))
		if layout == nil {
			continue
		}
		for point := range wire.Fields(field.Payload) {
			if point.Tag.Number() != dataPointsNumber || !isMessage(layout.message, point.Payload) {
				continue
			}
			_, hasTime := wire.FindField(point.Payload, pointTimeNumber)
			attribute := wire.FindPayload(point.Payload, layout.numbers[roleAttributes])
			if hasTime || isMessage(wire.KeyValue, attribute) && len(wire.FindPayload(attribute, valueNumber)) > 0 {
				return true
			}
		}
	}
	return false
}

// isLogRecordWithBody reports whether data is a log record whose body starts with a text, an array, a map or bytes.
func isLogRecordWithBody(data []byte) bool {
	body := wire.FindPayload(data, logLayout.numbers[roleBody])
	tag, _, _, _ := wire.ReadField(body)
	return tag.Type() == wire.Bytes && wire.AnyValue.FindDescriptor(tag.Number()) != nil && isMessage(wire.AnyValue, body) && isMessage(wire.LogRecord, data)
}

// isMessage reports whether the fields of data are well-formed and have the wire types of message. It checks no nested message.
func isMessage(message *wire.Message, data []byte) bool {
	for len(data) > 0 {
		tag, _, _, size := wire.ReadField(data)
		if descriptor := message.FindDescriptor(tag.Number()); size == 0 || descriptor != nil && !descriptor.AcceptsTag(tag) {
			return false
		}
		data = data[size:]
	}
	return true
}
