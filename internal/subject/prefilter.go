package subject

import "encoding/binary"

const gramTableBits = 14

// prefilter rejects most texts that hold no pattern, reading four bytes at
// every stride-th offset. An occurrence of a pattern covers a whole gram at one
// of those offsets, because no pattern is shorter than a gram plus stride-1.
type prefilter struct {
	// gramMask selects the bytes of a gram: four, or as many as the shortest pattern has.
	gramMask uint32
	stride   int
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

// mayMatch reports whether text may hold a pattern, an escape or a JSON object.
func (f *prefilter) mayMatch(text []byte) bool {
	if len(text) < f.minTextBytes {
		return false
	}
	if f.minTextBytes < 4 {
		// A short pattern can start after the last whole word.
		for offset := max(len(text)-3, 0); offset < len(text); offset++ {
			var tail [4]byte
			copy(tail[:], text[offset:])
			if f.testWord(binary.LittleEndian.Uint32(tail[:])) {
				return true
			}
		}
		if len(text) < 4 {
			return false
		}
	}
	last := len(text) - 4
	for offset := 0; offset < last; offset += f.stride {
		if f.testWord(binary.LittleEndian.Uint32(text[offset:])) {
			return true
		}
	}
	return f.testWord(binary.LittleEndian.Uint32(text[last:]))
}

// testWord reports whether word is a gram of a pattern, or has a byte that starts an escape or an object.
func (f *prefilter) testWord(word uint32) bool {
	const ones = 0x01010101
	hash := f.hashGram(word)
	// A subtraction sets the high bit of an ASCII byte that equals the character.
	special := ((word ^ '%'*ones) - ones) | ((word ^ '\\'*ones) - ones) | ((word ^ '{'*ones) - ones)
	return uint64(special&^word&(0x80*ones))|f.grams[hash/64]>>(hash%64)&1 != 0
}
