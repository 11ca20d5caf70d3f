package encoding

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/codec"
)

func FuzzIntegersRoundTrip(f *testing.F) {
	f.Add(bytes.Repeat([]byte{1, 2, 3, 0, 0, 0, 0, 0, 0, 9, 0, 0, 0, 0, 0, 255}, 9), uint8(3))
	f.Fuzz(func(t *testing.T, data []byte, shift uint8) {
		var values []uint64
		for ; len(data) >= 8; data = data[8:] {
			values = append(values, binary.LittleEndian.Uint64(data)>>(shift%64))
		}
		d := codec.Decoder{Data: AppendIntegers(nil, values)}
		if actual := ReadIntegers(&d, nil, len(values)); d.Failed || len(d.Data) > 0 || !slices.Equal(actual, values) {
			t.Fatalf("readIntegers() = %v, expected %v", actual, values)
		}
	})
}
