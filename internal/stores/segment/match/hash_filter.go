package match

import (
	"math/bits"
	"unsafe"

	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// A HashFilter has about filterBitsPerHash bits for each hash, and from 2^minFilterBits to 2^maxFilterBits for each kind.
const filterBitsPerHash, minFilterBits, maxFilterBits = 32, 12, 24

// A bitmap of up to maxCachedWordCount words stays in the CPU cache beside the pages.
const maxCachedWordCount = 16 << 10

// HashFilter has a bit for the high bits of some fingerprints and trace hashes. Every row of a build, a split or a
// scrubbed page is tested, and nearly none is listed. A nil *HashFilter can contain anything.
type HashFilter struct {
	// The traces of a large cluster outgrow the CPU cache, and the subjects do not.
	subjects, traces hashBitmap
}

type hashBitmap struct {
	words []uint64
	shift uint
}

// NewHashFilter returns the filter of fingerprints and traceHashes.
func NewHashFilter(fingerprints, traceHashes []uint64) *HashFilter {
	return &HashFilter{newHashBitmap(fingerprints, page.NumberBits), newHashBitmap(traceHashes, 0)}
}

// newHashBitmap returns the bitmap of the hashes value<<valueShift.
func newHashBitmap(values []uint64, valueShift uint) hashBitmap {
	indexBits := min(max(bits.Len(uint(filterBitsPerHash*len(values))), minFilterBits), maxFilterBits)
	b := hashBitmap{words: make([]uint64, 1<<indexBits/64), shift: uint(64 - indexBits)}
	for _, value := range values {
		bit := value << valueShift >> b.shift
		b.words[bit/64] |= 1 << (bit % 64)
	}
	return b
}

func (b *hashBitmap) canContain(hash uint64) bool {
	bit := hash >> (b.shift & 63)
	return b.words[bit/64]>>(bit%64)&1 != 0
}

// prefetchTraces starts to load the bits for the rows of p with the indexes selected, whose trace IDs are decoded.
func (f *HashFilter) prefetchTraces(p *page.Page, selected []uint16, indexKey uint64) {
	if f == nil || len(f.traces.words) <= maxCachedWordCount {
		return
	}
	var id [16]byte
	var previous [2]uint64
	for _, index := range selected {
		if traceID := p.Rows[index].TraceID; traceID != previous {
			previous = traceID
			page.StoreTraceID(&id, traceID)
			word := &f.traces.words[page.HashRowTrace(p.Signal, &id, indexKey)>>(f.traces.shift&63)/64]
			encoding.Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(word)), 1))
		}
	}
}

// CanContainSubject tests a fingerprint in the high bits, as in an index entry.
func (f *HashFilter) CanContainSubject(entry uint64) bool {
	return f == nil || f.subjects.canContain(entry)
}

// CanContainTrace tests a trace hash, or an entry of a trace index.
func (f *HashFilter) CanContainTrace(hash uint64) bool { return f == nil || f.traces.canContain(hash) }
