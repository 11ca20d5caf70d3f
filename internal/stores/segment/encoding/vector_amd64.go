package encoding

import (
	"golang.org/x/sys/cpu"
)

// HasVectors selects the AVX2 loops. Each handles a prefix of its input and leaves the rest to the
// portable code of its caller. Only tests change it.
var HasVectors = cpu.X86.HasAVX2 && cpu.X86.HasBMI2 && cpu.X86.HasAES && cpu.X86.HasPOPCNT

// groupLayout describes the bits of VectorLength packed values, which fill as many bytes as their width.
type groupLayout struct {
	// pairStarts holds the first byte of each even value.
	pairStarts [VectorLength / 2]uint64
	// byteIndexes holds for each byte of the values its distance from the start of their pair.
	byteIndexes [8 * VectorLength]uint8
	// shifts holds the first bit of each value within its first byte.
	shifts [VectorLength]uint64
}

var groupLayouts = func() (layouts [maxPackedWidth + 1]groupLayout) {
	for width := range layouts {
		layout := &layouts[width]
		for index := range VectorLength {
			pairStart := index &^ 1 * width / 8
			layout.pairStarts[index/2], layout.shifts[index] = uint64(pairStart), uint64(index*width%8)
			for position := range 8 {
				layout.byteIndexes[8*index+position] = uint8(index*width/8 - pairStart + position)
			}
		}
	}
	return layouts
}()

// setBitIndexes lists the set bits of each byte.
var setBitIndexes = func() (lists [256][8]uint8) {
	for mask := range lists {
		list := lists[mask][:0]
		for bit := range uint8(8) {
			if mask>>bit&1 != 0 {
				list = append(list, bit)
			}
		}
	}
	return lists
}()

// The functions below require HasVectors, and a positive multiple of VectorLength values.

// findVectorBounds compares the values as floating-point numbers, so the bounds are valid only if union, their OR, is below 2^62.
//
//go:noescape
func findVectorBounds(values []uint64) (base, limit, union uint64)

// findVectorExceptions stores firstIndex plus the index of each value of at least threshold, and returns
// their count. It may write len(values) elements of dst.
func findVectorExceptions(dst *uint32, values []uint64, threshold uint64, firstIndex int) int {
	return findGroupExceptions(dst, values, threshold, firstIndex, &setBitIndexes)
}

// packVectors requires a width of at most maxVectorPackedWidth. It overwrites up to vectorSlackBytes after the values.
func packVectors(dst []byte, values []uint64, base uint64, width uint) {
	_ = dst[len(values)/VectorLength*int(width)+vectorSlackBytes-1]
	packGroups(&dst[0], values, base, width)
}

// unpackVectors reads up to vectorSlackBytes after the values.
func unpackVectors(dst []uint64, packed []byte, base uint64, width uint) {
	_ = packed[len(dst)/VectorLength*int(width)+vectorSlackBytes-1]
	unpackGroups(dst, &packed[0], base, width, &groupLayouts[width])
}

//go:noescape
func findGroupExceptions(dst *uint32, values []uint64, threshold uint64, firstIndex int, lists *[256][8]uint8) int

//go:noescape
func packGroups(dst *byte, values []uint64, base uint64, width uint)

//go:noescape
func unpackGroups(dst []uint64, packed *byte, base uint64, width uint, layout *groupLayout)

// addVectorStrings is StringEncoder.addWithoutVectors for the non-empty list values, up to the first that is longer than
// VectorBytes. It returns their count. e has room for all of them and another VectorBytes. It requires only HasVectors.
//
//go:noescape
func addVectorStrings(e *StringEncoder, values [][]byte) int

// copyVectorStrings concatenates values, which are spans of text, up to the first that is longer than VectorBytes. It returns
// their count and their size. It reads and writes VectorBytes for each, and requires only HasVectors.
//
//go:noescape
func copyVectorStrings(dst, text *byte, values []Span) (count, size int)

// findVectorProbes returns the first position in text at which the bytes at the distances 0, middle and last, ORed with the highest
// byte of probes, equal its other three, or len(text). That is a positive multiple of probeVectorBytes, and last more bytes are readable.
//
//go:noescape
func findVectorProbes(text []byte, middle, last int, probes uint32) int
