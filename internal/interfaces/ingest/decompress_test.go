package ingest

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zlib"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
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

// newFlushingEncoder ends a block after each 40 kB, as a sender does that streams its records.
func newFlushingEncoder[Writer interface {
	io.WriteCloser
	Flush() error
}](newWriter func(io.Writer) Writer) func([]byte) []byte {
	return func(data []byte) []byte {
		var output bytes.Buffer
		writer := newWriter(&output)
		for chunk := range slices.Chunk(data, 40_000) {
			_, _ = writer.Write(chunk)
			_ = writer.Flush()
		}
		_ = writer.Close()
		return output.Bytes()
	}
}

// encodeLongZstd declares a window of 2 GiB, as "zstd --long=31" does on a pipe.
func encodeLongZstd(data []byte) []byte {
	const windowDescriptorIndex, windowLog = 5, 31
	encoded := newFlushingEncoder(newZstdWriter)(data)
	encoded[windowDescriptorIndex] = (windowLog - 10) << 3
	return encoded
}

// encoders is keyed by a content encoding and, after a space, a variant of it.
var encoders = map[string]func([]byte) []byte{
	"identity":           bytes.Clone,
	"gzip":               newEncoder(gzip.NewWriter),
	"gzip halves":        concatenate(newEncoder(gzip.NewWriter)),
	"zlib":               newEncoder(zlib.NewWriter),
	"deflate":            newEncoder(zlib.NewWriter),
	"deflate raw":        newEncoder(newRawDeflateWriter),
	"zstd":               newEncoder(newZstdWriter),
	"zstd sized":         func(data []byte) []byte { return newZstdWriter(nil).EncodeAll(data, nil) },
	"zstd halves":        concatenate(newEncoder(newZstdWriter)),
	"snappy":             func(data []byte) []byte { return snappy.Encode(nil, data) },
	"snappy framed":      newEncoder(snappy.NewBufferedWriter),
	"x-snappy-framed":    newEncoder(snappy.NewBufferedWriter),
	"lz4":                newEncoder(lz4.NewWriter),
	"gzip flushed":       newFlushingEncoder(gzip.NewWriter),
	"zlib flushed":       newFlushingEncoder(zlib.NewWriter),
	"zlib halves":        concatenate(newEncoder(zlib.NewWriter)),
	"deflate raw halves": concatenate(newEncoder(newRawDeflateWriter)),
	"deflate checksum":   concatenate(encodeHeaderlessZlib),
	"zstd flushed":       newFlushingEncoder(newZstdWriter),
	"zstd long":          encodeLongZstd,
	"snappy flushed":     newFlushingEncoder(snappy.NewBufferedWriter),
	"snappy halves":      concatenate(newEncoder(snappy.NewBufferedWriter)),
	"lz4 flushed":        newFlushingEncoder(lz4.NewWriter),
	"lz4 halves":         concatenate(newEncoder(lz4.NewWriter)),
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

// The bodies cross the sizes of the buffers at compression ratios from 2 to several thousand.
// decodeBody reads and decompresses data, whose length is not declared, into body.
func (s *Service) decodeBody(body *bodyBuffer, data []byte, encoding compression) error {
	if err := s.readBody(body, bytes.NewReader(data), -1); err != nil {
		return err
	}
	return s.decompressBody(body, encoding)
}

func TestCompressibleBodyOfAnySizeIsDecoded(t *testing.T) {
	const limitBytes = 2 << 20
	decoders, err := newDecompressors()
	require.NoError(t, err)
	s := &Service{config: Config{MaxBodyBytes: limitBytes}, decompressors: decoders, budget: budget{limitBytes: DefaultBudgetBytes}}
	random := rand.New(rand.NewPCG(1, 1))
	for _, changeIntervalBytes := range []int{10, 200, 5000, limitBytes} {
		data := bytes.Repeat([]byte("the trip was accepted by a driver\n"), limitBytes/32)
		for index := 0; index < len(data); index += 1 + random.IntN(2*changeIntervalBytes) {
			data[index] = byte(random.Uint32())
		}
		for _, length := range []int{2 + random.IntN(100_000), 256 << 10, random.IntN(limitBytes), limitBytes, limitBytes + 1} {
			for variant, encode := range encoders {
				encoding, err := parseCompression(getEncodingName(variant))
				require.NoError(t, err)
				body := &bodyBuffer{memory: &reservation{budget: &s.budget}}
				err = s.decodeBody(body, encode(data[:length]), encoding)
				if isDecoded := err == nil && bytes.Equal(body.getBytes(), data[:length]); isDecoded != (length <= limitBytes) || !isDecoded && !status.Is(err, status.TooLarge) {
					t.Errorf("%s, %d bytes with a change every %d: decoded %d bytes, error %v", variant, length, changeIntervalBytes, len(body.getBytes()), err)
				}
				body.release()
			}
		}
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
		err := s.decodeBody(body, data, encodings[int(encodingIndex)%len(encodings)])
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

// encodeHeaderlessZlib returns a raw stream that ends with the checksum of zlib.
func encodeHeaderlessZlib(data []byte) []byte {
	const headerBytes = 2
	return newEncoder(zlib.NewWriter)(data)[headerBytes:]
}

func newRawDeflateWriter(output io.Writer) *flate.Writer {
	writer, _ := flate.NewWriter(output, flate.BestSpeed)
	return writer
}
