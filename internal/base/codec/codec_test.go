package codec

import (
	"encoding/binary"
	"testing"
)

func TestChecksumIsCRC32C(t *testing.T) {
	const expected = 0xe3069283 // The standard check value.
	if actual := ComputeChecksum([]byte("123456789")); actual != expected {
		t.Errorf("checksum = %#x, expected %#x", actual, expected)
	}
	if actual := ComputeSeededChecksum(ComputeChecksum([]byte("1234")), []byte("56789")); actual != expected {
		t.Errorf("seeded checksum = %#x, expected %#x", actual, expected)
	}
}

func TestDecoderFailsOnEveryTruncation(t *testing.T) {
	data := append(AppendSized(binary.AppendVarint(nil, -300), []byte("value")), 7)
	for length := range len(data) + 1 {
		d := Decoder{Data: data[:length]}
		number, value, last := int64(d.ReadZigzag()), d.ReadSized(), d.ReadUint8()
		if d.Failed != (length < len(data)) || len(d.Data) != 0 {
			t.Fatalf("decoder after %d of %d bytes = %+v", length, len(data), d)
		}
		if !d.Failed && (number != -300 || string(value) != "value" || cap(value) != len(value) || last != 7) {
			t.Fatalf("decoded %d, %q and %d, expected -300, \"value\" and 7", number, value, last)
		}
	}
}
