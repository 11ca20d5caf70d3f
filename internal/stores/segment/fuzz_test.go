package segment

import (
	"bytes"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// resealFrames recomputes the checksum of each frame, so that a mutation reaches
// the decoders. A summary also gets the checksum of the frame after it.
func resealFrames(data []byte) {
	for end := len(data); ; {
		start := bytes.LastIndex(data[:end], []byte(frameMagic))
		if start < 0 {
			return
		}
		frame := data[start:]
		if end = start; len(frame) < frameHeaderBytes || int64(littleEndian.Uint32(frame[8:])) > int64(len(frame)-frameHeaderBytes) {
			continue
		}
		length := frameHeaderBytes + int(littleEndian.Uint32(frame[8:]))
		if frameKind(frame[13]) == framePageSummary && length >= frameHeaderBytes+4 && len(frame) >= length+frameHeaderBytes {
			littleEndian.PutUint32(frame[length-4:], getFrameChecksum(frame[length:]))
		}
		endFrame(frame[:length])
	}
}

// FuzzFile feeds frames with valid checksums to every decoder.
func FuzzFile(f *testing.F) {
	f.Add(encodeRows(f, generateRows(1, 12), 0))
	f.Add(encodeRows(f, generateRows(2, 60), 700))
	f.Add(encodeRows(f, generateRegroupedRows(3, 12), 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		data = slices.Clone(data)
		resealFrames(data)
		auditBytes(data, AuditVisitor{})
		file, err := openBytes(data)
		if err != nil {
			return
		}
		if _, err := scanRows(file, Selection{Columns: AllColumns, ServiceNames: []string{"service-1"}}, nil); err != nil || file.Verify(nil) != nil {
			return
		}
		if scrubFile(file, newRiderPredicate(0, 1)) == nil {
			require.NoError(t, file.Verify(nil))
		}
	})
}

func FuzzTransfer(f *testing.F) {
	var stream bytes.Buffer
	require.NoError(f, mustOpenBytes(f, encodeRows(f, generateRows(1, 5), 0)).Send(&stream, testMetadata.Stamp, nil))
	f.Add(stream.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := bytes.NewReader(data)
		if _, err := ReadTransferMetadata(reader); err != nil {
			return
		}
		var file memoryFile
		if _ = ReceiveContent(reader, &file, func(uint64) error { return nil }); len(file.data) > headerBytes+len(data) {
			t.Fatalf("a stream of %d bytes wrote a file of %d bytes", len(data), len(file.data))
		}
	})
}

func FuzzIntegersRoundTrip(f *testing.F) {
	f.Add(bytes.Repeat([]byte{1, 2, 3, 0, 0, 0, 0, 0, 0, 9, 0, 0, 0, 0, 0, 255}, 9), uint8(3))
	f.Fuzz(func(t *testing.T, data []byte, shift uint8) {
		var values []uint64
		for ; len(data) >= 8; data = data[8:] {
			values = append(values, littleEndian.Uint64(data)>>(shift%64))
		}
		d := codec.Decoder{Data: appendIntegers(nil, values)}
		if actual := readIntegers(&d, nil, len(values)); d.Failed || len(d.Data) > 0 || !slices.Equal(actual, values) {
			t.Fatalf("readIntegers() = %v, expected %v", actual, values)
		}
	})
}

func FuzzText(f *testing.F) {
	var seed []byte
	for _, r := range generateRows(1, 1500) {
		seed = append(seed, r.Body...)
	}
	f.Add(new(textCodec).appendText(nil, seed), uint16(len(seed)))
	f.Fuzz(func(t *testing.T, data []byte, size uint16) {
		var compressor textCodec
		d := codec.Decoder{Data: data}
		if text := compressor.readText(&d, nil, int(size)); !d.Failed && len(text) != int(size) {
			t.Fatalf("readText() returned %d bytes, expected %d", len(text), size)
		}
		d = codec.Decoder{Data: compressor.appendText(nil, data)}
		if text := compressor.readText(&d, nil, len(data)); d.Failed || !bytes.Equal(text, data) {
			t.Fatalf("readText() = %x, expected %x", text, data)
		}
	})
}
