package segment

import "golang.org/x/sys/cpu"

// hasVectors selects the AVX-512 loops. Each handles a prefix of its input and leaves the rest to the
// portable code of its caller. Only tests change it.
var hasVectors = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VBMI && cpu.X86.HasBMI2

// groupLayout describes the bits of vectorLength packed values, which fill as many bytes as their width.
type groupLayout struct {
	// shifts holds the first bit of each value within its first byte.
	shifts [vectorLength]uint64
	// unpackIndexes holds the packed byte for each byte of the values.
	unpackIndexes [64]uint8
	// packIndexes holds for each packed byte a byte of an even and of an odd value, if it has a bit in packMasks.
	packIndexes [2][64]uint8
	packMasks   [2]uint64
}

var groupLayouts = func() (layouts [maxPackedWidth + 1]groupLayout) {
	for width := 1; width < len(layouts); width++ {
		layout := &layouts[width]
		for index := range vectorLength {
			firstByte, lastByte := index*width/8, ((index+1)*width-1)/8
			layout.shifts[index] = uint64(index * width % 8)
			for position := firstByte; position <= lastByte; position++ {
				layout.unpackIndexes[8*index+position-firstByte] = uint8(position)
				layout.packIndexes[index%2][position] = uint8(8*index + position - firstByte)
				layout.packMasks[index%2] |= 1 << position
			}
		}
	}
	return layouts
}()

// The functions below require hasVectors, and a positive multiple of vectorLength values.

//go:noescape
func findVectorBounds(values []uint64) (base, limit uint64)

// findVectorExceptions stores firstIndex plus the index of each value of at least threshold, and returns
// their count. It may write len(values) elements of dst.
//
//go:noescape
func findVectorExceptions(dst *uint32, values []uint64, threshold uint64, firstIndex int) int

func packVectors(dst []byte, values []uint64, base uint64, width uint) {
	_ = dst[len(values)/vectorLength*int(width)-1]
	packGroups(&dst[0], values, base, width, &groupLayouts[width])
}

func unpackVectors(dst []uint64, packed []byte, base uint64, width uint) {
	_ = packed[len(dst)/vectorLength*int(width)-1]
	unpackGroups(dst, &packed[0], base, width, &groupLayouts[width])
}

//go:noescape
func packGroups(dst *byte, values []uint64, base uint64, width uint, layout *groupLayout)

//go:noescape
func unpackGroups(dst []uint64, packed *byte, base uint64, width uint, layout *groupLayout)

// addVectorStrings is stringEncoder.addWithoutVectors for the non-empty list values, up to the first that is longer than vectorBytes.
// It returns their count. e has room for all of them and another vectorBytes. It requires only hasVectors.
//
//go:noescape
func addVectorStrings(e *stringEncoder, values [][]byte) int

// copyVectorStrings concatenates values, which are spans of text, up to the first that is longer than vectorBytes.
// It returns their count and their size. It requires only hasVectors.
//
//go:noescape
func copyVectorStrings(dst, text *byte, values []span) (count, size int)

// measureSealedBlocks returns the size of a prefix of data whose count blocks pass verifyCountBlock. It checks
// four at a time, which hides the latency of the CRC instruction. It requires only hasVectors.
//
//go:noescape
func measureSealedBlocks(data []byte, fileOffset int64) (sizeBytes int)

// findVectorServiceWords is findServiceWords. It requires only hasVectors.
//
//go:noescape
func findVectorServiceWords(block *[countBlockBytes]byte, service uint32) uint64
