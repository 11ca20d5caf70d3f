package encoding_test

import (
	"bytes"
	"testing"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/segmenttest"
)

func FuzzText(f *testing.F) {
	var seed []byte
	for _, r := range segmenttest.GenerateRows(1, 1500) {
		seed = append(seed, r.Body...)
	}
	f.Add(new(encoding.TextCodec).AppendText(nil, seed), uint16(len(seed)))
	f.Fuzz(func(t *testing.T, data []byte, size uint16) {
		var compressor encoding.TextCodec
		d := codec.Decoder{Data: data}
		if text := compressor.ReadText(&d, nil, int(size)); !d.Failed && len(text) != int(size) {
			t.Fatalf("readText() returned %d bytes, expected %d", len(text), size)
		}
		d = codec.Decoder{Data: compressor.AppendText(nil, data)}
		if text := compressor.ReadText(&d, nil, len(data)); d.Failed || !bytes.Equal(text, data) {
			t.Fatalf("readText() = %x, expected %x", text, data)
		}
	})
}
