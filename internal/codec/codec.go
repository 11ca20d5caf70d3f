// Package codec holds the primitives that the binary formats share: the CRC-32C
// checksum, length-prefixed byte strings and a bounds-checked decoder.
package codec

import (
	"encoding/binary"
	"hash/crc32"
)

// ChecksumBytes is the encoded size of a checksum.
const ChecksumBytes = crc32.Size

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// ComputeSeededChecksum returns the CRC-32C of data, continued from seed. The
// position of data as the seed detects a misplaced write.
func ComputeSeededChecksum(seed uint32, data []byte) uint32 {
	return crc32.Update(seed, castagnoli, data)
}

// AppendSized appends the length of value as a uvarint, then value.
func AppendSized(dst, value []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(value))), value...)
}

// EncodeBool returns 1 for true and 0 for false.
func EncodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}
