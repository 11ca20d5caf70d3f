// Package codec holds the primitives that the binary formats share: the CRC-32C
// checksum, length-prefixed byte strings and a bounds-checked decoder.
package codec

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
)

// ChecksumBytes is the encoded size of a checksum.
const ChecksumBytes = crc32.Size

// continuationBits has the bit of each byte of a varint that announces another byte.
const continuationBits = 0x8080808080808080

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// ComputeSeededChecksum returns the CRC-32C of data, continued from seed. The
// position of data as the seed detects a misplaced write.
func ComputeSeededChecksum(seed uint32, data []byte) uint32 {
	return crc32.Update(seed, castagnoli, data)
}

// AppendChecksum appends the little-endian checksum of dst[start:].
func AppendChecksum(dst []byte, start int) []byte {
	return binary.LittleEndian.AppendUint32(dst, ComputeChecksum(dst[start:]))
}

// CutChecksum returns data without the checksum at its end, and whether that checksum matches.
func CutChecksum(data []byte) (content []byte, isIntact bool) {
	end := len(data) - ChecksumBytes
	if end < 0 {
		return nil, false
	}
	return data[:end], ComputeChecksum(data[:end]) == binary.LittleEndian.Uint32(data[end:])
}

// AppendSized appends the length of value as a uvarint, then value.
func AppendSized(dst, value []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(value))), value...)
}

// AppendZigzag is binary.AppendVarint for the two's complement value. It has no branch
// on the length up to 8 bytes, and may overwrite that much spare capacity of dst.
func AppendZigzag(dst []byte, value uint64) []byte {
	code := value<<1 ^ uint64(int64(value)>>63)
	if code >= 1<<56 || cap(dst)-len(dst) < 8 {
		return binary.AppendUvarint(dst, code)
	}
	size := (bits.Len64(code|1) + 6) / 7
	// Each step halves the groups of bits, until each byte holds 7.
	code = code&0x0fffffff | code>>28<<32
	code = code&0x00003fff00003fff | code&0x0fffc0000fffc000<<2
	code = code&0x007f007f007f007f | code&0x3f803f803f803f80<<1
	binary.LittleEndian.PutUint64(dst[len(dst):len(dst)+8], code|continuationBits&(1<<((8*size-8)&63)-1))
	return dst[:len(dst)+size]
}

// EncodeBool returns 1 for true and 0 for false.
func EncodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}
