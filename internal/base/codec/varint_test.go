package codec

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func TestZigzagMatchesTheStandardLibrary(t *testing.T) {
	for shift := range 64 {
		for _, value := range []int64{1 << shift, 1<<shift - 1, -1 << shift, -1<<shift - 1, 0x5a3c96e1f00f1248 >> shift} {
			encoded := AppendZigzag(make([]byte, 0, 16), uint64(value))
			if expected := binary.AppendVarint(nil, value); !bytes.Equal(encoded, expected) {
				t.Errorf("AppendZigzag(%d) = %x, expected %x", value, encoded, expected)
			}
			decoder := Decoder{Data: append(encoded, "\xff\x01\xff\x01\xff\x01\xff\x01"...)}
			if actual := int64(decoder.ReadZigzag()); actual != value || len(decoder.Data) != 8 {
				t.Errorf("ReadZigzag(%x) = %d and leaves %d bytes, expected %d and 8", encoded, actual, len(decoder.Data), value)
			}
		}
	}
}
