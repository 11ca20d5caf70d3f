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

// symbolBuckets sorts symbols by the length of their codeword, without a branch on that
// length. For a phone's request the tables cost more than the content.
type symbolBuckets struct {
	counts [maxCodewordBits + 1]uint32
	// symbols[length][:counts[length]] ascends. Length 0 holds some of the unused symbols.
	symbols [maxCodewordBits + 1][literalSymbolCount + distanceSymbolCount]uint16
}

// addSymbol adds symbol, which must exceed all earlier ones.
func (b *symbolBuckets) addSymbol(symbol int, length uint32) {
	length &= maxCodewordBits
	count := b.counts[length]
	b.symbols[length][count], b.counts[length] = uint16(symbol), count+1
}

// build fills t with the canonical code of the symbols from firstSymbol on, which it removes from
// buckets. lowerCounts counts the other symbols, and symbolEntries starts with the entry of firstSymbol.
// It reports whether the code is valid.
func (t *table) build(buckets *symbolBuckets, lowerCounts *[maxCodewordBits + 1]uint32, firstSymbol int, symbolEntries []uint32, maxIndexBits int) bool {
	var counts [maxCodewordBits + 1]int
	maxLength, usedSpace, codewordCount := 0, 0, 0
	for length := 1; length <= maxCodewordBits; length++ {
		count := int(buckets.counts[length] - lowerCounts[length])
		counts[length], codewordCount, usedSpace = count, codewordCount+count, 2*usedSpace+count
		if count > 0 {
			maxLength = length
		}
	}
	// As in zlib, the only incomplete codes are the empty one and a single codeword of one bit.
	if usedSpace != 1<<maxCodewordBits && (maxLength > 1 || codewordCount > 1) {
		return false
	}

	indexBits := min(maxLength, maxIndexBits)
	t.mask, t.entries[0] = 1<<indexBits-1, isSpecial
	// The table doubles for each length. The codeword is left-aligned, and its reversal is the index.
	codeword := uint32(0)
	for length := 1; length <= indexBits; length++ {
		// A complete code overwrites every entry, so nothing needs copying before its first codeword.
		if codeword != 0 || length == 1 {
			copy(t.entries[1<<(length-1):], t.entries[:1<<(length-1)])
		}
		codeword = t.addCodewords(buckets.symbols[length][lowerCounts[length]:][:counts[length]], firstSymbol, symbolEntries, codeword, uint32(length))
	}
	if maxLength > indexBits {
		remaining := make([]uint32, 0, literalSymbolCount)
		for length := indexBits + 1; length <= maxLength; length++ {
			for _, symbol := range buckets.symbols[length][lowerCounts[length]:][:counts[length]] {
				remaining = append(remaining, symbolEntries[int(symbol)-firstSymbol])
			}
		}
		t.buildSubtables(remaining, &counts, indexBits, codeword)
	}
	buckets.counts = *lowerCounts
	return true
}

// addCodewords gives symbols the codewords of length from codeword on in the main table, and returns the next.
//
//go:noinline
func (t *table) addCodewords(symbols []uint16, firstSymbol int, symbolEntries []uint32, codeword, length uint32) uint32 {
	step, lengthFields := uint32(1)<<(16-length), length*0x101
	for _, symbol := range symbols {
		t.entries[mainIndexes[uint16(codeword)>>(16-literalIndexBits)]%tableSize] = symbolEntries[int(symbol)-firstSymbol] + lengthFields
		codeword += step
	}
	return codeword
}

// mainIndexes holds reverseCodeword for each value of the first literalIndexBits bits.
var mainIndexes = func() (indexes [1 << literalIndexBits]uint16) {
	for prefix := range indexes {
		indexes[prefix] = uint16(reverseCodeword(uint32(prefix) << (16 - literalIndexBits)))
	}
	return indexes
}()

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
	buckets, symbol := new(symbolBuckets), 0
	var literalCounts [maxCodewordBits + 1]uint32
	for _, run := range [...]struct{ end, length int }{{144, 8}, {256, 9}, {280, 7}, {literalSymbolCount, 8}, {literalSymbolCount + distanceSymbolCount, 5}} {
		for literalCounts = buckets.counts; symbol < run.end; symbol++ {
			buckets.addSymbol(symbol, uint32(run.length))
		}
	}
	fixed := new(codes)
	fixed.build(buckets, &literalCounts, literalSymbolCount)
	return fixed
}()

var zeroCounts [maxCodewordBits + 1]uint32

// build empties buckets, in which the distances follow the literalCount symbols that literalCounts counts.
func (c *codes) build(buckets *symbolBuckets, literalCounts *[maxCodewordBits + 1]uint32, literalCount int) bool {
	return c.distances.build(buckets, literalCounts, literalCount, distanceEntries[:], distanceIndexBits) &&
		c.literals.build(buckets, &zeroCounts, 0, literalEntries[:], literalIndexBits)
}
