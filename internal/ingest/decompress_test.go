package ingest

import (
	"bytes"
	"io"
	"testing"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zlib"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"

	"github.com/torvik/tombline/internal/record"
	"github.com/torvik/tombline/internal/require"
	"github.com/torvik/tombline/internal/status"
)

func newEncoder[Writer io.WriteCloser](newWriter func(io.Writer) Writer) func([]byte) []byte {
	return func(data []byte) []byte {
		var output bytes.Buffer
		writer := newWriter(&output)
		_, _ = writer.Write(data)
		_ = writer.Close()
		return output.Bytes()
	}
}

func newZstdWriter(output io.Writer) *zstd.Encoder {
	writer, _ := zstd.NewWriter(output, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest))
	return writer
}

// concatenate compresses the two halves of the data separately.
func concatenate(encode func([]byte) []byte) func([]byte) []byte {
	return func(data []byte) []byte { return append(encode(data[:len(data)/2]), encode(data[len(data)/2:])...) }
}

// encoders is keyed by a content encoding and, after a space, a variant of it.
var encoders = map[string]func([]byte) []byte{
	"identity":    bytes.Clone,
	"gzip":        newEncoder(gzip.NewWriter),
	"gzip halves": concatenate(newEncoder(gzip.NewWriter)),
	"zlib":        newEncoder(zlib.NewWriter),
	"deflate":     newEncoder(zlib.NewWriter),
	"deflate raw": newEncoder(func(output io.Writer) *flate.Writer {
		writer, _ := flate.NewWriter(output, flate.BestSpeed)
		return writer
	}),
	"zstd":            newEncoder(newZstdWriter),
	"zstd sized":      func(data []byte) []byte { return newZstdWriter(nil).EncodeAll(data, nil) },
	"zstd halves":     concatenate(newEncoder(newZstdWriter)),
	"snappy":          func(data []byte) []byte { return snappy.Encode(nil, data) },
	"snappy framed":   newEncoder(snappy.NewBufferedWriter),
	"x-snappy-framed": newEncoder(snappy.NewBufferedWriter),
	"lz4":             newEncoder(lz4.NewWriter),
}

func getEncodingName(variant string) string {
	name, _, _ := bytes.Cut([]byte(variant), []byte(" "))
	return string(name)
}

func TestEveryEncodingHasTheSamePayload(t *testing.T) {
	const limitBytes = 1_500_000
	for variant, encode := range encoders {
		t.Run(variant, func(t *testing.T) {
			runSimulated(t, Config{MaxBodyBytes: limitBytes}, func(t *testing.T, f *fixture) {
				name := getEncodingName(variant)
				for _, body := range [][]byte{generateBody(record.Traces, 1), generateBody(record.Traces, 5000), make([]byte, limitBytes)} {
					f.requireStatus(200, "/v1/traces", encode(body), "Content-Encoding", name)
					if request := f.getLastRequest(); !bytes.Equal(request.Body, body) || request.PayloadDigest != f.service.digester.digestPayload(record.Traces, body) {
						t.Errorf("the leader received %d bytes, expected the %d decompressed ones and their digest", len(request.Body), len(body))
					}
				}
				f.requireStatus(413, "/v1/traces", encode(make([]byte, limitBytes+1)), "Content-Encoding", name)
				f.requireStatus(413, "/v1/traces", encode(make([]byte, 4*limitBytes)), "Content-Encoding", name)
				if name != "identity" {
					encoded := encode(generateBody(record.Traces, 100))
					f.requireStatus(400, "/v1/traces", encoded[:len(encoded)-20], "Content-Encoding", name)
				}
			})
		})
	}
}

// FuzzReadBody checks that any body stays within the limit, is blamed on its
// sender if it fails, and leaves nothing reserved.
func FuzzReadBody(f *testing.F) {
	encodings := []compression{compressionNone, compressionGzip, compressionZstd, compressionZlib, compressionSnappy, compressionLZ4}
	for index, encoding := range encodings {
		f.Add(uint8(index), encoders[string(encoding)](generateBody(record.Logs, 2)))
	}
	decoders, err := newDecompressors()
	require.NoError(f, err)
	s := &Service{config: Config{MaxBodyBytes: 100_000}, decompressors: decoders, budget: budget{limitBytes: DefaultBudgetBytes}}
	f.Fuzz(func(t *testing.T, encodingIndex uint8, data []byte) {
		body := &bodyBuffer{memory: &reservation{budget: &s.budget}}
		err := s.readBody(body, bytes.NewReader(data), -1, encodings[int(encodingIndex)%len(encodings)])
		if err == nil && len(body.getBytes()) > s.config.MaxBodyBytes {
			t.Errorf("the body has %d bytes, expected at most %d", len(body.getBytes()), s.config.MaxBodyBytes)
		}
		if err != nil && !status.Is(err, status.InvalidArgument) && !status.Is(err, status.TooLarge) {
			t.Errorf("error = %v, expected an invalid or too large body", err)
		}
		body.release()
		if usedBytes := s.budget.usedBytes.Load(); usedBytes != 0 {
			t.Errorf("%d bytes are still reserved, expected 0", usedBytes)
		}
	})
}
