package record

import "github.com/torvik/tombline/internal/records/wire"

// ForEachKeyValue visits each encoded KeyValue in data, which has the type message, at any
// depth, except those in the value of another. message may be nil.
func ForEachKeyValue(message *wire.Message, data []byte, visit func(keyValue []byte)) {
	if message == nil {
		return
	}
	for field := range wire.Fields(data) {
		switch descriptor := message.FindDescriptor(field.Tag.Number()); {
		case descriptor == nil || descriptor.Message == nil:
		case descriptor.Message == wire.KeyValue:
			visit(field.Payload)
		default:
			ForEachKeyValue(descriptor.Message, field.Payload, visit)
		}
	}
}
