package inflate

import "math/bits"

// A table entry decodes the codeword that its index starts with. The assembly knows the layout:
//
//	bits 0-7    the bits to consume: the codeword and its extra bits
//	bits 8-11   the length of the codeword; for a subtable, the bits of its index
//	bits 13-15  isEndOfBlock, isSubtable, isSpecial
//	bits 16-30  the literal, the base of a length or distance, or the index of the subtable
//	bit 31      isLiteral
const (
	isEndOfBlock = 1 << 13
	isSubtable   = 1 << 14
	// isSpecial marks the two above. Alone it marks an invalid codeword.
	isSpecial  = 1 << 15
	isLiteral  = 1 << 31
	valueShift = 16
)

const (
	maxCodewordBits = 15
	// The symbol counts include two of each alphabet that only the fixed code has, and that are invalid.
	literalSymbolCount  = 288
	distanceSymbolCount = 32
	endOfBlockSymbol    = 256

	literalIndexBits  = 11
	distanceIndexBits = 8
	// tableSize holds any complete code: zlib's "enough" gives 2,342 and 402 entries for the two alphabets.
	tableSize = 4096
)

// table decodes one Huffman code.
type table struct {
	// mask selects the index in the main table, which starts entries.
	mask    uint64
	entries [tableSize]uint32
}

// These hold the entry of each symbol, without its codeword.
var (
	literalEntries = func() (entries [literalSymbolCount]uint32) {
		for symbol := range uint32(endOfBlockSymbol) {
			entries[symbol] = isLiteral | symbol<<valueShift
		}
		entries[endOfBlockSymbol] = isSpecial | isEndOfBlock
		fillRangeEntries(entries[257:285], 3, 4)
		entries[285], entries[286], entries[287] = maxMatchBytes<<valueShift, isSpecial, isSpecial
		return entries
	}()
	distanceEntries = func() (entries [distanceSymbolCount]uint32) {
		fillRangeEntries(entries[:30], 1, 2)
		entries[30], entries[31] = isSpecial, isSpecial
		return entries
	}()
)

// fillRangeEntries numbers consecutive ranges from base on. After the first two groups, each group has one more extra bit.
func fillRangeEntries(entries []uint32, base uint32, groupSize int) {
	for index := range entries {
		extraBits := uint32(max(index/groupSize-1, 0))
		entries[index] = base<<valueShift | extraBits
		base += 1 << extraBits
	}
}

// build fills t with the canonical code of lengths, and reports whether that is valid.
func (t *table) build(lengths []uint8, symbolEntries []uint32, maxIndexBits int) bool {
	var counts, offsets [maxCodewordBits + 1]int
	for _, length := range lengths {
		counts[length&maxCodewordBits]++
	}
	maxLength, usedSpace, codewordCount := 0, 0, 0
	for length := 1; length <= maxCodewordBits; length++ {
		offsets[length], codewordCount, usedSpace = codewordCount, codewordCount+counts[length], 2*usedSpace+counts[length]
		if counts[length] > 0 {
			maxLength = length
		}
	}
	// As in zlib, the only incomplete codes are the empty one and a single codeword of one bit.
	if usedSpace != 1<<maxCodewordBits && (maxLength > 1 || codewordCount > 1) {
		return false
	}
	var sorted [literalSymbolCount]uint32
	for symbol, length := range lengths {
		if length &= maxCodewordBits; length != 0 {
			sorted[offsets[length]] = symbolEntries[symbol]
			offsets[length]++
		}
	}

	indexBits := min(maxLength, maxIndexBits)
	t.mask, t.entries[0] = 1<<indexBits-1, isSpecial
	// The table doubles for each length. The codeword is left-aligned, and its reversal is the index.
	remaining, codeword := sorted[:codewordCount], uint32(0)
	for length := 1; length <= indexBits; length++ {
		copy(t.entries[1<<(length-1):], t.entries[:1<<(length-1)])
		for _, entry := range remaining[:counts[length]] {
			t.entries[reverseCodeword(codeword)%tableSize] = entry + uint32(length)*0x101
			codeword += 1 << (16 - length)
		}
		remaining = remaining[counts[length]:]
	}
	if len(remaining) > 0 {
		t.buildSubtables(remaining, &counts, indexBits, codeword)
	}
	return true
}

// buildSubtables adds the entries whose codewords, from codeword on, are longer than indexBits.
func (t *table) buildSubtables(entries []uint32, counts *[maxCodewordBits + 1]int, indexBits int, codeword uint32) {
	length, start, end := indexBits+1, 0, 1<<indexBits
	for _, entry := range entries {
		for counts[length] == 0 {
			length++
		}
		index := int(reverseCodeword(codeword))
		if index>>indexBits == 0 {
			// A new prefix: its subtable is as deep as the codewords that fill it.
			subtableBits := length - indexBits
			for usedSpace := counts[length]; usedSpace < 1<<subtableBits; usedSpace = 2*usedSpace + counts[indexBits+subtableBits] {
				subtableBits++
			}
			start, end = end, end+1<<subtableBits
			t.entries[index] = uint32(isSpecial | isSubtable | start<<valueShift | subtableBits<<8 | indexBits)
		}
		for slot := start + index>>indexBits; slot < end; slot += 1 << (length - indexBits) {
			t.entries[slot] = entry + uint32(length-indexBits)*0x101
		}
		codeword += 1 << (16 - length)
		counts[length]--
	}
}

func reverseCodeword(codeword uint32) uint32 { return uint32(bits.Reverse16(uint16(codeword))) }

// codes holds the tables of one block.
type codes struct{ literals, distances table }

var fixedCodes = func() *codes {
	var lengths [literalSymbolCount + distanceSymbolCount]uint8
	start := 0
	for _, run := range [...]struct{ end, length int }{{144, 8}, {256, 9}, {280, 7}, {288, 8}, {len(lengths), 5}} {
		for ; start < run.end; start++ {
			lengths[start] = uint8(run.length)
		}
	}
	fixed := new(codes)
	fixed.build(lengths[:literalSymbolCount], lengths[literalSymbolCount:])
	return fixed
}()

func (c *codes) build(literalLengths, distanceLengths []uint8) bool {
	return c.literals.build(literalLengths, literalEntries[:], literalIndexBits) && c.distances.build(distanceLengths, distanceEntries[:], distanceIndexBits)
}
