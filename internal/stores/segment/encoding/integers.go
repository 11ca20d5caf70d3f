package encoding

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/torvik/tombline/internal/base/codec"
)

const (
	// maxPackedWidth lets one unaligned 64-bit load hold any packed value.
	maxPackedWidth = 56
	// exceptionOverheadBits estimates the index and the varint padding of an exception.
	exceptionOverheadBits = 16
	// The width of a long column is chosen from about minWidthSampleCount values.
	minWidthSampleCount = 64
	// maxStackExceptionCount exceptions need no allocation.
	maxStackExceptionCount = 256
	maxVectorPackedWidth   = 16
	// vectorSlackBytes follow the values that a vector loop packs or unpacks.
	vectorSlackBytes = 16
	// VectorBytes is what one step of a vector loop takes.
	VectorBytes = 64
	// VectorLength is the number of 64-bit values in VectorBytes.
	VectorLength = 8
)

// countVectorValues returns how many of count values the vector loops handle.
func countVectorValues(count int) int {
	if !HasVectors {
		return 0
	}
	return count &^ (VectorLength - 1)
}

// AppendIntegers appends values with patched frame-of-reference coding: the low
// bits of each difference from the minimum are bit-packed, and the high bits of
// the few larger differences follow as exceptions. The count is not stored.
func AppendIntegers(dst []byte, values []uint64) []byte {
	if len(values) == 0 {
		return dst
	}
	base, limit := FindBounds(values)
	dst = binary.AppendUvarint(dst, base)
	if base == limit {
		return append(dst, 0, 0)
	}
	maxWidth := uint(bits.Len64(limit - base))
	width := chooseWidth(values, base, maxWidth)
	var exceptions []uint32
	if width < maxWidth {
		var buffer [maxStackExceptionCount]uint32
		exceptions = findExceptions(buffer[:0], values, base+1<<width)
	}
	dst = AppendCount(append(dst, byte(width)), len(exceptions))
	if width > 0 {
		dst = appendPacked(dst, values, base, width)
	}
	var previous uint32
	for _, index := range exceptions {
		dst = binary.AppendUvarint(AppendCount(dst, int(index-previous)), (values[index]-base)>>(width&63))
		previous = index
	}
	return dst
}

// FindBounds returns the minimum and the maximum of the non-empty values.
func FindBounds(values []uint64) (base, limit uint64) {
	base, limit = values[0], values[0]
	if count := countVectorValues(len(values)); count > 0 {
		if vectorBase, vectorLimit, union := findVectorBounds(values[:count]); union < 1<<62 {
			base, limit, values = vectorBase, vectorLimit, values[count:]
		}
	}
	for ; len(values) >= 4; values = values[4:] {
		base = min(base, min(min(values[0], values[1]), min(values[2], values[3])))
		limit = max(limit, max(max(values[0], values[1]), max(values[2], values[3])))
	}
	for _, value := range values {
		base, limit = min(base, value), max(limit, value)
	}
	return base, limit
}

// findExceptions appends the indexes of the values of at least threshold to dst.
func findExceptions(dst []uint32, values []uint64, threshold uint64) []uint32 {
	const chunkLength = 128
	for first := 0; first < len(values); first += chunkLength {
		dst = slices.Grow(dst, chunkLength)
		found, count := (*[chunkLength]uint32)(dst[len(dst):len(dst)+chunkLength]), uint64(0)
		chunk := values[first:min(first+chunkLength, len(values))]
		vectorCount := countVectorValues(len(chunk))
		if vectorCount > 0 {
			count = uint64(findVectorExceptions(&found[0], chunk[:vectorCount], threshold, first))
		}
		// Each index is written, and kept only for an exception, which costs no branch.
		for index, value := range chunk[vectorCount:] {
			found[count%chunkLength] = uint32(first + vectorCount + index)
			_, isBelow := bits.Sub64(value, threshold, 0)
			count += 1 - isBelow
		}
		dst = dst[:len(dst)+int(count)]
	}
	return dst
}

// chooseWidth returns the packed width with the smallest estimated size.
func chooseWidth(values []uint64, base uint64, maxWidth uint) (bestWidth uint) {
	var histogram [65]int32
	sampleCount := 0
	for index, stride := 0, len(values)/minWidthSampleCount|1; index < len(values); index += stride {
		histogram[bits.Len64(values[index]-base)]++
		sampleCount++
	}
	bestCost := math.MaxInt
	exceptionCount, exceptionBits := 0, 0
	for width := int(maxWidth); width >= 0; width-- {
		if cost := sampleCount*width + exceptionCount*exceptionOverheadBits + exceptionBits; width <= maxPackedWidth && cost < bestCost {
			bestCost, bestWidth = cost, uint(width)
		}
		exceptionCount += int(histogram[width])
		exceptionBits += exceptionCount
	}
	return bestWidth
}

func appendPacked(dst []byte, values []uint64, base uint64, width uint) []byte {
	size := (len(values)*int(width) + 7) / 8
	dst = slices.Grow(dst, size+vectorSlackBytes)
	packed := dst[len(dst) : len(dst)+size+vectorSlackBytes]
	mask, factor := uint64(1)<<width-1, uint64(1)<<width
	var pending uint64
	var position uint
	if count := countVectorValues(len(values)); count > 0 && width <= maxVectorPackedWidth {
		packVectors(packed, values[:count], base, width)
		values, position = values[count:], uint(count)*width
	}
	// store appends count bits. The last byte that it writes is at most packed[size+7].
	store := func(group uint64, count uint) {
		pending |= group << (position & 7)
		binary.LittleEndian.PutUint64((*[8]byte)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(packed)), position>>3))[:], pending)
		pending >>= (position&7 + count) & 56
		position += count
	}
	if width <= maxPackedWidth/4 {
		for ; len(values) >= 4; values = values[4:] {
			store((values[0]-base)&mask+factor*((values[1]-base)&mask+factor*((values[2]-base)&mask+factor*((values[3]-base)&mask))), 4*width)
		}
	} else if width <= maxPackedWidth/2 {
		for ; len(values) >= 2; values = values[2:] {
			store((values[0]-base)&mask+factor*((values[1]-base)&mask), 2*width)
		}
	}
	for _, value := range values {
		store((value-base)&mask, width)
	}
	return dst[:len(dst)+size]
}

// ReadIntegers decodes count values into the memory of dst. It returns count
// values even after a failure.
func ReadIntegers(d *codec.Decoder, dst []uint64, count int) []uint64 {
	dst = Resize(dst, count)
	if count == 0 {
		return dst
	}
	base, width, exceptionCount := d.ReadUvarint(), d.ReadCount(maxPackedWidth), d.ReadCount(count)
	remaining := d.Data
	if d.ReadBytes(uint64(count*width+7) / 8); d.Failed {
		clear(dst)
		return dst
	}
	unpack(dst, remaining, base, uint(width))
	for index := 0; exceptionCount > 0; exceptionCount-- {
		if len(d.Data) > 0 && int(d.Data[0]) < min(count-index, 0x80) {
			index, d.Data = index+int(d.Data[0]), d.Data[1:]
		} else {
			index += d.ReadCount(count - 1 - index)
		}
		dst[index] += d.ReadUvarint() << (width & 63)
	}
	return dst
}

// unpack fills the non-empty dst from packed, which may continue past the last value.
func unpack(dst []uint64, packed []byte, base uint64, width uint) {
	if width == 0 {
		dst[0] = base
		for count := 1; count < len(dst); {
			count += copy(dst[count:], dst[:count])
		}
		return
	}
	index := countVectorValues(min(len(dst), max(len(packed)-vectorSlackBytes, 0)*8/int(width)))
	if index > 0 {
		unpackVectors(dst[:index], packed, base, width)
	}
	mask, bit := uint64(1)<<width-1, uint(index)*width
	if data := unsafe.SliceData(packed); width <= maxPackedWidth/4 {
		for ; index+4 <= len(dst) && bit>>3+8 <= uint(len(packed)); index, bit = index+4, bit+4*width {
			word, values := LoadWord(data, int(bit>>3))>>(bit&7), (*[4]uint64)(dst[index:])
			values[0], word = word&mask+base, word>>(width&63)
			values[1], word = word&mask+base, word>>(width&63)
			values[2], values[3] = word&mask+base, word>>(width&63)&mask+base
		}
	} else {
		for ; index < len(dst) && bit>>3+8 <= uint(len(packed)); index, bit = index+1, bit+width {
			dst[index] = LoadWord(data, int(bit>>3))>>(bit&7)&mask + base
		}
	}
	for ; index < len(dst); index, bit = index+1, bit+width {
		var word [8]byte
		copy(word[:], packed[bit>>3:])
		dst[index] = binary.LittleEndian.Uint64(word[:])>>(bit&7)&mask + base
	}
}

// EncodeZigzag maps a signed difference to a code that is small if its magnitude is.
func EncodeZigzag(difference uint64) uint64 { return difference<<1 ^ uint64(int64(difference)>>63) }

// DecodeZigzag is the inverse of EncodeZigzag.
func DecodeZigzag(code uint64) uint64 { return code>>1 ^ -(code & 1) }

// DivideByUnit divides values by the largest power of 1000 up to 10^9 that divides
// them all, and returns it. Many clocks count microseconds or milliseconds.
func DivideByUnit(values []uint64) uint64 {
	unit := uint64(1)
	for unit < 1e9 && !slices.ContainsFunc(values, func(value uint64) bool { return value%1000 != 0 }) {
		for index := range values {
			values[index] /= 1000
		}
		unit *= 1000
	}
	return unit
}

// SelectWord returns ifSet if bit is 1, and ifClear if it is 0.
func SelectWord(bit, ifSet, ifClear uint64) uint64 { return ifClear ^ (ifSet^ifClear)&-bit }

// CompareWords returns 1 for equal words and otherwise 0.
func CompareWords(first, second uint64) uint64 { return uint64(codec.EncodeBool(first == second)) }

// AppendCount appends count as a varint.
func AppendCount(dst []byte, count int) []byte { return binary.AppendUvarint(dst, uint64(count)) }
