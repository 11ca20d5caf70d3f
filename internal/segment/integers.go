package segment

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// maxPackedWidth lets one unaligned 64-bit load hold any packed value.
	maxPackedWidth = 56
	// exceptionOverheadBits estimates the index and the varint padding of an exception.
	exceptionOverheadBits = 14
)

// appendIntegers appends values with patched frame-of-reference coding: the low
// bits of each difference from the minimum are bit-packed, and the high bits of
// the few larger differences follow as exceptions. The count is not stored.
func appendIntegers(dst []byte, values []uint64) []byte {
	if len(values) == 0 {
		return dst
	}
	base, limit := values[0], values[0]
	for _, value := range values {
		base, limit = min(base, value), max(limit, value)
	}
	dst = binary.AppendUvarint(dst, base)
	if base == limit {
		return append(dst, 0, 0)
	}
	width, exceptionCount := chooseWidth(values, base, bits.Len64(limit-base))
	dst = appendCount(append(dst, byte(width)), exceptionCount)
	if width > 0 {
		dst = appendPacked(dst, values, base, uint(width))
	}
	for index, previous := 0, 0; exceptionCount > 0; index++ {
		if high := (values[index] - base) >> (width & 63); high != 0 {
			dst = binary.AppendUvarint(appendCount(dst, index-previous), high)
			previous = index
			exceptionCount--
		}
	}
	return dst
}

// chooseWidth returns the packed width with the smallest estimated size.
func chooseWidth(values []uint64, base uint64, maxWidth int) (bestWidth, bestExceptionCount int) {
	// Two histograms halve the store-to-load dependency between equal lengths.
	var histograms [2][65]uint32
	for index, value := range values {
		histograms[index&1][bits.Len64(value-base)]++
	}
	bestCost := -1
	exceptionCount, exceptionBits := 0, 0
	for width := maxWidth; width >= 0; width-- {
		cost := len(values)*width + exceptionCount*exceptionOverheadBits + exceptionBits
		if width <= maxPackedWidth && (bestCost < 0 || cost < bestCost) {
			bestCost, bestWidth, bestExceptionCount = cost, width, exceptionCount
		}
		exceptionCount += int(histograms[0][width] + histograms[1][width])
		exceptionBits += exceptionCount
	}
	return bestWidth, bestExceptionCount
}

func appendPacked(dst []byte, values []uint64, base uint64, width uint) []byte {
	size := (len(values)*int(width) + 7) / 8
	dst = slices.Grow(dst, size+8)
	packed := dst[len(dst) : len(dst)+size+8]
	mask := uint64(1)<<width - 1
	var pending uint64
	var pendingBits, position uint
	for _, value := range values {
		pending |= (value - base) & mask << (pendingBits & 63)
		pendingBits += width
		littleEndian.PutUint64(packed[position:], pending)
		position += pendingBits >> 3
		pending >>= pendingBits & 56
		pendingBits &= 7
	}
	return dst[:len(dst)+size]
}

// readIntegers decodes count values into the memory of dst. It returns count
// values even after a failure.
func (d *decoder) readIntegers(dst []uint64, count int) []uint64 {
	dst = resize(dst, count)
	if count == 0 {
		return dst
	}
	base, width, exceptionCount := d.readUvarint(), d.readCount(maxPackedWidth), d.readCount(count)
	remaining := d.data
	if d.readBytes((count*width + 7) / 8); d.failed {
		clear(dst)
		return dst
	}
	unpack(dst, remaining, base, uint(width))
	for index := 0; exceptionCount > 0; exceptionCount-- {
		index += d.readCount(count - 1 - index)
		dst[index] += d.readUvarint() << (width & 63)
	}
	return dst
}

// unpack fills dst from packed, which may continue past the last value.
func unpack(dst []uint64, packed []byte, base uint64, width uint) {
	if width == 0 {
		for index := range dst {
			dst[index] = base
		}
		return
	}
	mask := uint64(1)<<width - 1
	var bit uint
	index := 0
	for ; index < len(dst) && bit>>3+8 <= uint(len(packed)); index, bit = index+1, bit+width {
		dst[index] = littleEndian.Uint64(packed[bit>>3:])>>(bit&7)&mask + base
	}
	for ; index < len(dst); index, bit = index+1, bit+width {
		var word [8]byte
		copy(word[:], packed[bit>>3:])
		dst[index] = littleEndian.Uint64(word[:])>>(bit&7)&mask + base
	}
}

func encodeZigzag(difference uint64) uint64 { return difference<<1 ^ uint64(int64(difference)>>63) }

func decodeZigzag(code uint64) uint64 { return code>>1 ^ -(code & 1) }

// divideByUnit divides values by 1, 1000 or 1000000, the largest that divides
// them all, and returns it. Many clocks count microseconds or milliseconds.
func divideByUnit(values []uint64) uint64 {
	unit := uint64(1)
	for unit < 1e6 && !slices.ContainsFunc(values, func(value uint64) bool { return value%1000 != 0 }) {
		for index := range values {
			values[index] /= 1000
		}
		unit *= 1000
	}
	return unit
}
