package record

import "github.com/torvik/tombline/internal/records/wire"

// ForEachKeyValue visits each encoded KeyValue in data, which has the type message, at any
// depth, except those in the value of another. message may be nil.
func ForEachKeyValue(message *wire.Message, data []byte, visit func(keyValue []byte)) {
	ForEachKeyValueAndString(message, data, visit, func([]byte) {})
}

// ForEachKeyValueAndString is ForEachKeyValue that also visits the string fields outside of any KeyValue.
func ForEachKeyValueAndString(message *wire.Message, data []byte, visit func(keyValue []byte), visitString func(text []byte)) {
	if message == nil {
		return
	}
	for field := range wire.Fields(data) {
		switch descriptor := message.FindDescriptor(field.Tag.Number()); {
		case descriptor == nil:
		case descriptor.Kind == wire.KindString:
			visitString(field.Payload)
		case descriptor.Message == wire.KeyValue:
			visit(field.Payload)
		default:
			ForEachKeyValueAndString(descriptor.Message, field.Payload, visit, visitString)
		}
	}
}
