package wire

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
)

func TestEndFieldWithAnySizeHint(t *testing.T) {
	sizes := []int{0, 1, 127, 128, 16383, 16384}
	for _, sizeHint := range sizes {
		for _, size := range sizes {
			payload := bytes.Repeat([]byte("abc"), size)[:size]
			dst, field := BeginField([]byte("prefix"), 20, sizeHint)
			if !bytes.Equal(EndField(append(dst, payload...), field), AppendBytes([]byte("prefix"), 20, payload)) {
				t.Errorf("a payload of %d bytes with sizeHint %d is encoded wrongly", size, sizeHint)
			}
		}
	}
}

func FuzzReadField(f *testing.F) {
	f.Add(AppendBytes(nil, 1, make([]byte, 200)))
	f.Add(AppendScalar(nil, 16, Fixed32, 1))
	f.Add(AppendScalar(nil, 2, Varint, 1<<63))
	f.Add([]byte{0x0b, 0x08, 0x01, 0x0c})
	f.Add([]byte{0x0a, 0x05, 0x00})
	f.Fuzz(func(t *testing.T, data []byte) {
		tag, _, payload, size := ReadField(data)
		number, wireType, expectedSize := protowire.ConsumeField(data)
		if number > protowire.MaxValidNumber || tag.Type() == startGroup {
			return // The two differ in the highest field number, and ReadField does not compare the numbers of a group's tags.
		}
		if size != max(expectedSize, 0) || size > 0 && (tag != MakeTag(int(number), Type(wireType)) || !bytes.HasSuffix(data[:size], payload)) {
			t.Fatalf("ReadField(%x) = tag %d and size %d, expected field %d and size %d", data, tag, size, number, expectedSize)
		}
	})
}
