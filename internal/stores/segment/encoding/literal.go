package encoding

import (
	"math/bits"
	"unsafe"
)

// probeVectorBytes positions are tested in one step of a vector loop.
const probeVectorBytes = 32

// FindCandidate returns the first position from start on at which text can have the non-empty literal in any ASCII case, or -1. It
// compares only its first, middle and last byte. bytes.Index cannot ignore case, and is slower where the first byte is common.
func FindCandidate(text, literal []byte, start int) int {
	const caseBit, lowBits, highBits = 0x20, 0x0101010101010101, 0x8080808080808080
	middle, last := len(literal)/2, len(literal)-1
	firstByte, middleByte, lastByte := literal[0]|caseBit, literal[middle]|caseBit, literal[last]|caseBit
	if length := (len(text) - last - start) &^ (probeVectorBytes - 1); HasVectors && length > 0 {
		skipped := findVectorProbes(text[start:start+length], middle, last, caseBit<<24|uint32(lastByte)<<16|uint32(middleByte)<<8|uint32(firstByte))
		if start += skipped; skipped < length {
			return start
		}
	}
	firstBytes, middleBytes, lastBytes := lowBits*uint64(firstByte), lowBits*uint64(middleByte), lowBits*uint64(lastByte)
	for data := unsafe.SliceData(text); start+last+8 <= len(text); start += 8 {
		differences := ((LoadWord(data, start) ^ firstBytes) | (LoadWord(data, start+middle) ^ middleBytes) | (LoadWord(data, start+last) ^ lastBytes)) &^ (caseBit * lowBits)
		if candidates := (differences - lowBits) &^ differences & highBits; candidates != 0 {
			return start + bits.TrailingZeros64(candidates)/8
		}
	}
	for ; start+last < len(text); start++ {
		if text[start]|caseBit == firstByte && text[start+middle]|caseBit == middleByte && text[start+last]|caseBit == lastByte {
			return start
		}
	}
	return -1
}
