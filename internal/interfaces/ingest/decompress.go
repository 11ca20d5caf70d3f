package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"hash"
	"hash/adler32"
	"io"
	"strings"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zlib"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"

	"github.com/torvik/tombline/internal/base/inflate"
	"github.com/torvik/tombline/internal/base/status"
)

// compression is a content encoding.
type compression string

const (
	compressionNone   compression = "identity"
	compressionGzip   compression = "gzip"
	compressionZstd   compression = "zstd"
	compressionZlib   compression = "zlib"
	compressionSnappy compression = "snappy"
	compressionLZ4    compression = "lz4"

	acceptedEncodings = "gzip, zstd, zlib, deflate, snappy, x-snappy-framed, lz4, identity"
)

const (
	// typicalRatio sizes the first buffer when a format does not state its size.
	typicalRatio = 6
	// The memory of a decoder besides its output. An LZ4 block has up to 8 MiB.
	decoderBytes    = 256 << 10
	lz4DecoderBytes = 16 << 20

	// zstdBlockSpaceBytes is the space in which any zstd block can be decoded: its
	// 128 KiB, and a margin for the decoder's wide copies.
	zstdBlockSpaceBytes = 129 << 10
	// zstdMaxWindowBytes is the largest window that the reference encoder declares.
	zstdMaxWindowBytes = 2 << 30

	snappyFrameMagic      = "\xff\x06\x00\x00sNaPpY"
	snappyFrameBlockBytes = 64 << 10
)

func parseCompression(name string) (compression, error) {
	switch encoding := compression(strings.ToLower(name)); encoding {
	case "", "none", compressionNone:
		return compressionNone, nil
	case compressionGzip, compressionZstd, compressionZlib, compressionSnappy, compressionLZ4:
		return encoding, nil
	case "x-gzip":
		return compressionGzip, nil
	case "deflate":
		return compressionZlib, nil
	case "x-snappy-framed":
		return compressionSnappy, nil
	}
	return "", status.Errorf(status.UnsupportedMediaType, "the content encoding is not supported, expected one of: %s", acceptedEncodings)
}

// decompressors holds the reusable decoders of a Service.
type decompressors struct {
	// zstd is used only through DecodeAll, so it starts no goroutine.
	zstd *zstd.Decoder
}

func newDecompressors() (*decompressors, error) {
	// DecodeAll uses its output as the window, so a large window costs nothing.
	decoder, err := zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxWindow(zstdMaxWindowBytes))
	if err != nil {
		return nil, fmt.Errorf("create zstd decoder: %w", err)
	}
	return &decompressors{zstd: decoder}, nil
}

// decompress decodes input into the empty body. It fails with errLimitExceeded
// after limitBytes, and with status.Unavailable if the budget is exhausted.
func (d *decompressors) decompress(body *bodyBuffer, input []byte, encoding compression, limitBytes int) error {
	stateBytes := decoderBytes
	if encoding == compressionLZ4 {
		stateBytes = lz4DecoderBytes
	}
	if err := body.memory.grow(stateBytes); err != nil {
		return err
	}
	defer body.memory.shrink(stateBytes)

	var source io.Reader
	switch {
	case encoding == compressionGzip:
		return decompressGzip(body, input, limitBytes)
	case encoding == compressionZstd:
		return d.decompressZstd(body, input, limitBytes)
	case encoding == compressionLZ4:
		source = lz4.NewReader(bytes.NewReader(input))
	case encoding == compressionSnappy && bytes.HasPrefix(input, []byte(snappyFrameMagic)):
		source = s2.NewReader(bytes.NewReader(input), s2.ReaderMaxBlockSize(snappyFrameBlockBytes))
	case encoding == compressionSnappy:
		return decompressSnappyBlock(body, input, limitBytes)
	default:
		compressed := bytes.NewReader(input)
		switch decoder, err := zlib.NewReader(compressed); {
		case err == nil:
			source = zlibStreams{compressed, decoder, nil}
		case errors.Is(err, zlib.ErrHeader): // Some senders mean a raw stream by "deflate".
			compressed.Reset(input)
			source = zlibStreams{compressed, flate.NewReader(compressed), adler32.New()}
		default:
			return err
		}
	}
	return body.readAll(source, typicalRatio*len(input), limitBytes)
}

// zlibStreams reads concatenated zlib or raw streams. decoder alone would ignore all input after the first.
type zlibStreams struct {
	compressed *bytes.Reader
	decoder    io.Reader
	// checksum is set for raw streams. One that is zlib without the header still ends with it.
	checksum hash.Hash32
}

func (z zlibStreams) Read(destination []byte) (int, error) {
	count, err := z.decoder.Read(destination)
	if z.checksum != nil {
		if _, _ = z.checksum.Write(destination[:count]); errors.Is(err, io.EOF) {
			z.skipChecksum()
		}
	}
	if errors.Is(err, io.EOF) && z.compressed.Len() > 0 {
		err = z.decoder.(zlib.Resetter).Reset(z.compressed, nil)
	}
	return count, err
}

// skipChecksum consumes the checksum of the raw stream that has ended, if that follows it.
func (z zlibStreams) skipChecksum() {
	var trailer [adler32.Size]byte
	if count, _ := z.compressed.Read(trailer[:]); !bytes.Equal(trailer[:count], z.checksum.Sum(nil)) {
		_, _ = z.compressed.Seek(int64(-count), io.SeekCurrent) // The offset is one that z.compressed has had.
	}
	z.checksum.Reset()
}

// decompressGzip starts again with a larger buffer each time the output does not fit.
func decompressGzip(body *bodyBuffer, input []byte, limitBytes int) error {
	capacity, isPlausible := inflate.GetStatedSize(input)
	if !isPlausible {
		capacity = typicalRatio * len(input)
	}
	for ; ; capacity *= 4 {
		if err := body.resize(min(capacity, limitBytes)); err != nil {
			return err
		}
		capacity = min(cap(body.pooled.Bytes), limitBytes)
		output, err := inflate.AppendGzip(body.pooled.Bytes[:0:capacity], input)
		if !errors.Is(err, inflate.ErrShortBuffer) {
			body.pooled.Bytes = body.pooled.Bytes[:len(output)]
			return err
		}
		if capacity == limitBytes {
			return errLimitExceeded
		}
		body.release()
	}
}

// decompressZstd starts again with a larger buffer each time the output does not fit.
func (d *decompressors) decompressZstd(body *bodyBuffer, input []byte, limitBytes int) error {
	capacity, maxCapacity := min(typicalRatio*len(input), limitBytes), limitBytes+zstdBlockSpaceBytes
	var header zstd.Header
	if header.Decode(input) == nil && header.HasFCS {
		if header.FrameContentSize > uint64(limitBytes) {
			return errLimitExceeded
		}
		capacity = int(header.FrameContentSize)
	}
	for {
		if err := body.resize(capacity); err != nil {
			return err
		}
		output, err := d.zstd.DecodeAll(input, body.pooled.Bytes)
		// The assembly decoder reports a block that does not fit as corrupt input. So an
		// error describes the input only if the buffer had space for any block.
		isFull := errors.Is(err, zstd.ErrDecoderSizeExceeded) || (err != nil && cap(body.pooled.Bytes)-len(output) < zstdBlockSpaceBytes)
		switch {
		case len(output) > limitBytes || (isFull && cap(body.pooled.Bytes) >= maxCapacity):
			return errLimitExceeded
		case !isFull:
			body.pooled.Bytes = output
			return err
		}
		capacity = min(4*cap(body.pooled.Bytes), maxCapacity)
		body.release()
	}
}

func decompressSnappyBlock(body *bodyBuffer, input []byte, limitBytes int) error {
	length, err := s2.DecodedLen(input)
	if err != nil {
		return err
	}
	if length > limitBytes {
		return errLimitExceeded
	}
	if err := body.resize(length); err != nil {
		return err
	}
	body.pooled.Bytes = body.pooled.Bytes[:length]
	_, err = s2.Decode(body.pooled.Bytes, input)
	return err
}
