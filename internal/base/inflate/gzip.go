// Package inflate decompresses gzip data that is in memory as a whole. It uses the
// output as its window and refills 56 bits at a time, which a streaming reader
// cannot: journal/measurements/stock-traffic.md has the measurements.
package inflate

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
)

// ErrShortBuffer means that the output exceeds the capacity of dst.
var ErrShortBuffer = errors.New("the output exceeds the buffer")

var (
	errTruncated = errors.New("unexpected end of input")
	errHeader    = errors.New("invalid header")
	errChecksum  = errors.New("invalid checksum")
	errNotPlain  = errors.New("a header with optional fields, or several members")
	errCorrupt   = errors.New("corrupt deflate stream")
)

// The member format of RFC 1952.
const (
	gzipMagic    = "\x1f\x8b\x08"
	headerBytes  = 10
	trailerBytes = 8

	flagText           = 1 << 0
	flagHeaderChecksum = 1 << 1
	flagExtra          = 1 << 2
	flagName           = 1 << 3
	flagComment        = 1 << 4

	// maxRatio is the most that deflate can expand.
	maxRatio = 1032
)

// GetStatedSize returns the size that the last member of input states, if input can have it.
func GetStatedSize(input []byte) (size int, isPlausible bool) {
	if len(input) < headerBytes+trailerBytes {
		return 0, false
	}
	size = int(binary.LittleEndian.Uint32(input[len(input)-4:]))
	return size, size <= maxRatio*len(input)
}

// AppendGzip appends the content of the gzip members in input to dst, within its
// capacity. It may overwrite all of that capacity.
func AppendGzip(dst, input []byte) (_ []byte, err error) {
	for {
		if dst, input, err = appendMember(dst, input); len(input) == 0 {
			return dst, err
		}
	}
}

// AppendPlainGzip is AppendGzip for input that holds nothing but its content: one member without optional fields or reserved flags.
func AppendPlainGzip(dst, input []byte) ([]byte, error) {
	dst, rest, err := appendMember(dst, input)
	if err == nil && (len(rest) > 0 || input[len(gzipMagic)]&^flagText != 0) {
		return nil, errNotPlain
	}
	return dst, err
}

// ClearPlainGzipHeader zeroes the modification time, the extra flags and the system of input, which
// AppendPlainGzip accepts. A sender can choose those six bytes freely, and no reader needs them.
func ClearPlainGzipHeader(input []byte) { clear(input[len(gzipMagic)+1 : headerBytes]) }

func appendMember(dst, input []byte) (extended, rest []byte, err error) {
	stream, err := skipHeader(input)
	if err != nil {
		return nil, nil, err
	}
	d := decoderPool.Get().(*decoder)
	defer d.release()
	content, trailer, err := d.decodeStream(dst[len(dst):cap(dst)], stream)
	switch {
	case err != nil:
		return nil, nil, err
	case len(trailer) < trailerBytes:
		return nil, nil, errTruncated
	case binary.LittleEndian.Uint32(trailer) != crc32.ChecksumIEEE(content) || binary.LittleEndian.Uint32(trailer[4:]) != uint32(len(content)):
		return nil, nil, errChecksum
	}
	return dst[:len(dst)+len(content)], trailer[trailerBytes:], nil
}

func skipHeader(member []byte) (stream []byte, err error) {
	if len(member) < headerBytes {
		return nil, errTruncated
	}
	if string(member[:len(gzipMagic)]) != gzipMagic {
		return nil, errHeader
	}
	flags, stream := member[len(gzipMagic)], member[headerBytes:]
	if flags&flagExtra != 0 {
		if len(stream) < 2 || len(stream)-2 < int(binary.LittleEndian.Uint16(stream)) {
			return nil, errTruncated
		}
		stream = stream[2+int(binary.LittleEndian.Uint16(stream)):]
	}
	for _, flag := range [...]byte{flagName, flagComment} {
		if flags&flag != 0 {
			_, stream, _ = bytes.Cut(stream, []byte{0})
		}
	}
	if flags&flagHeaderChecksum == 0 {
		return stream, nil
	}
	if len(stream) < 2 || binary.LittleEndian.Uint16(stream) != uint16(crc32.ChecksumIEEE(member[:len(member)-len(stream)])) {
		return nil, errHeader
	}
	return stream[2:], nil
}
