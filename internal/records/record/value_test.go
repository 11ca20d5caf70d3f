package record

import (
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/records/wire"
)

func TestFindAttributeInEitherFieldOrder(t *testing.T) {
	for _, keyLength := range []int{0, 1, 127, 128} {
		for _, textLength := range []int{0, 125, 126, 20_000} {
			key, text := strings.Repeat("k", keyLength), strings.Repeat("v", textLength)
			keyField, valueField := wire.AppendBytes(nil, 1, key), wire.AppendBytes(nil, 2, wire.AppendBytes(nil, 1, text))
			for _, keyValue := range [][]byte{slices.Concat(keyField, valueField), slices.Concat(valueField, keyField)} {
				value, found := FindAttribute(wire.AppendBytes(nil, 1, keyValue), key)
				if !found || value.Kind != StringValue || string(value.Bytes()) != text {
					t.Errorf("key of %d bytes, text of %d: found %v, kind %d, %d bytes", keyLength, textLength, found, value.Kind, len(value.Bytes()))
				}
			}
		}
	}
}

func TestResourceAttributesSkipOtherFields(t *testing.T) {
	encodeKeyValue := func(text string) []byte {
		return wire.AppendBytes(wire.AppendBytes(nil, 1, "service.name"), 2, wire.AppendBytes(nil, 1, text))
	}
	message := wire.AppendBytes(wire.AppendScalar(nil, 2, wire.Varint, 1), 3, encodeKeyValue("entity"))
	message = wire.AppendBytes(wire.AppendBytes(message, 1, encodeKeyValue("first")), 1, encodeKeyValue("second"))
	resource := wire.AppendBytes(wire.AppendBytes(nil, 3, "schema"), 1, message)
	var values []string
	ForEachAttribute(ResourceAttributes(resource), func(_ []byte, value Value) bool {
		values = append(values, string(value.Bytes()))
		return true
	})
	if name := string(ServiceName(resource)); name != "first" || !slices.Equal(values, []string{"first", "second"}) {
		t.Fatalf("ServiceName = %q and values = %q, expected first and second", name, values)
	}
}
