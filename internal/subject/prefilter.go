package subject

import "encoding/binary"

const gramTableBits = 14

// prefilter rejects most texts that hold no pattern, testing the gram at
// every stride-th offset. An occurrence of a pattern covers a whole gram at one
// of those offsets, because no pattern is shorter than a gram plus stride-1.
type prefilter struct {
	// gramMask selects the bytes of a gram: four, or as many as the shortest pattern has.
	gramMask uint32
	stride   int
	// lastGramShift is the highest bit offset of a whole gram in eight bytes.
	lastGramShift int
	// minTextBytes is the shortest text that can hold a pattern.
	minTextBytes int
	// grams is a bit set of the hashes of the first stride grams of each pattern.
	grams [1 << gramTableBits / 64]uint64
}

func (f *prefilter) build(patterns []*pattern) {
	// With a stride of at most 4 every byte is read.
	f.minTextBytes = 7
	for _, pattern := range patterns {
		f.minTextBytes = min(f.minTextBytes, len(pattern.text))
	}
	gramBytes := min(f.minTextBytes, 4)
	f.gramMask = uint32(1<<(8*gramBytes) - 1)
	f.stride = f.minTextBytes - gramBytes + 1
	f.lastGramShift = 8 * (8 - gramBytes)
	for _, pattern := range patterns {
		for offset := range f.stride {
			var gram [4]byte
			copy(gram[:], pattern.text[offset:])
			hash := f.hashGram(binary.LittleEndian.Uint32(gram[:]))
			f.grams[hash/64] |= 1 << (hash % 64)
		}
	}
}

func (f *prefilter) hashGram(word uint32) uint32 {
	return (word & f.gramMask) * 0x9e3779b1 >> (32 - gramTableBits)
}

// testGram returns a number whose lowest bit is set if the low bytes of word may be a gram of a pattern.
func (f *prefilter) testGram(word uint64) uint64 {
	hash := f.hashGram(uint32(word))
	return f.grams[hash/64] >> (hash % 64)
}

const lowBits, highBits = 0x0101010101010101, 0x8080808080808080

// testSpecialBytes returns a number with one of highBits set if word has a
// byte that starts an escape or a key of a JSON object. A subtraction sets the
// high bit of an ASCII byte that equals the character.
func testSpecialBytes(word uint64) uint64 {
	return (((word ^ '%'*lowBits) - lowBits) | ((word ^ '\\'*lowBits) - lowBits) | ((word ^ '"'*lowBits) - lowBits)) &^ word
}

// mayMatch reports whether text may hold a pattern, an escape or a JSON object.
// It does not stop at a hit: hits are rare, and a branch costs more.
func (f *prefilter) mayMatch(text []byte) bool {
	if len(text) < f.minTextBytes {
		return false
	}
	var grams, specials, word uint64
	offset, last := 0, len(text)-8
	if last >= 0 {
		for shift := 8 * f.stride & 63; offset < last; offset += 2 * f.stride {
			word = binary.LittleEndian.Uint64(text[offset:])
			grams |= f.testGram(word) | f.testGram(word>>shift)
			specials |= testSpecialBytes(word)
		}
		word = binary.LittleEndian.Uint64(text[last:])
	} else {
		for index, character := range text {
			word |= uint64(character) << (8 * index & 63)
		}
	}
	// word has the end of text. Its first gram is at most stride bytes after the last one tested.
	specials |= testSpecialBytes(word)
	for shift := 0; shift <= f.lastGramShift; shift += 8 * f.stride {
		grams |= f.testGram(word >> (shift & 63))
	}
	return grams&1|specials&highBits != 0
}
