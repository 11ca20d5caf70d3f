package subject

const (
	// prefixBytes of each pattern are compared.
	prefixBytes = 4
	// Each bit of a mask is a bucket of prefixes.
	bucketCount = 8
)

// prefilter finds the offsets of a text at which a pattern, in any letter case, may start.
// It is the Teddy algorithm: a bucket matches if, for each of
// prefixBytes bytes, it has a prefix with the same low nibble and one with the same high nibble.
type prefilter struct {
	// nibbleMasks[index][half][nibble] has the buckets that accept nibble as the low
	// or the high half of the byte at index. The assembly reads it at offset 0.
	nibbleMasks [prefixBytes][2][16]uint8
	// Byte number index of byteMasks[character] has the buckets that accept character at index.
	byteMasks [256]uint32
}

func (f *prefilter) build(patterns []*pattern) {
	bucketByPrefix := map[string]int{}
	for _, pattern := range patterns {
		prefix := pattern.getFirstWord()
		prefix = prefix[:min(len(prefix), prefixBytes)]
		if _, found := bucketByPrefix[prefix]; !found {
			bucketByPrefix[prefix] = len(bucketByPrefix) % bucketCount
		}
		f.addPrefix(prefix, bucketByPrefix[prefix])
	}
	for character := range f.byteMasks {
		for index, masks := range f.nibbleMasks {
			f.byteMasks[character] |= uint32(masks[0][character&15]&masks[1][character>>4]) << (8 * index)
		}
	}
}

// addPrefix makes bucket accept prefix, with its letters in either case, followed by any bytes.
func (f *prefilter) addPrefix(prefix string, bucket int) {
	for index := range f.nibbleMasks {
		for half := range 2 {
			for nibble := range byte(16) {
				if index >= len(prefix) || prefix[index]>>(4*half)&15 == nibble || isLetter(prefix[index]) && (prefix[index]^0x20)>>(4*half)&15 == nibble {
					f.nibbleMasks[index][half][nibble] |= 1 << bucket
				}
			}
		}
	}
}

// findCandidatePortable is findCandidate without vector instructions.
func (f *prefilter) findCandidatePortable(text []byte, offset int) int {
	// Byte number index of matches has the buckets that accept the last index+1 bytes.
	var matches uint32
	for end := offset; end < len(text)+prefixBytes-1; end++ {
		var character byte
		if end < len(text) {
			character = text[end]
		}
		if matches = (matches<<8 | 0xff) & f.byteMasks[character]; matches >= 1<<24 {
			return end - (prefixBytes - 1)
		}
	}
	return len(text)
}
