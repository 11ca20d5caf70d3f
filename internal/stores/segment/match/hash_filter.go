package match

import (
	"math/bits"

	"github.com/torvik/tombline/internal/stores/segment/page"
)

// A HashFilter has about filterBitsPerHash bits for each hash, and from 2^minFilterBits to 2^maxFilterBits in all.
const filterBitsPerHash, minFilterBits, maxFilterBits = 32, 12, 24

// HashFilter has a bit for the high bits of some fingerprints and trace hashes. Every row of a build, a split or a
// scrubbed page is tested, and nearly none is listed. A nil *HashFilter can contain anything.
type HashFilter struct {
	words []uint64
	shift uint
}

// NewHashFilter returns the filter of fingerprints and traceHashes.
func NewHashFilter(fingerprints, traceHashes []uint64) *HashFilter {
	indexBits := min(max(bits.Len(uint(filterBitsPerHash*(len(fingerprints)+len(traceHashes)))), minFilterBits), maxFilterBits)
	f := &HashFilter{words: make([]uint64, 1<<indexBits/64), shift: uint(64 - indexBits)}
	for _, fingerprint := range fingerprints {
		f.add(fingerprint << page.NumberBits)
	}
	for _, hash := range traceHashes {
		f.add(hash)
	}
	return f
}

func (f *HashFilter) add(hash uint64) { f.words[hash>>f.shift/64] |= 1 << (hash >> f.shift % 64) }

// CanContain tests a trace hash, or a fingerprint in the high bits as in an index entry.
func (f *HashFilter) CanContain(hash uint64) bool {
	if f == nil {
		return true
	}
	bit := hash >> (f.shift & 63)
	return f.words[bit/64]>>(bit%64)&1 != 0
}
