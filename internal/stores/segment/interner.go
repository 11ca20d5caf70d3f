package segment

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"slices"
	"unsafe"
)

const (
	// A value of minShortBytes to maxShortBytes is hashed and compared as five
	// overlapping words, without a branch on its length. Most attributes are.
	minShortBytes = 8
	maxShortBytes = 40
	// An interner with up to maxCachedSlotCount slots is assumed to be in the CPU cache.
	maxCachedSlotCount = 1 << 13
)

// interner is a stringList without duplicates. Index 0 is the empty string.
// Call reset before the first use.
type interner struct {
	stringList
	// slots is an open-addressing table of hash<<32 | index; 0 is a free slot.
	slots []uint64
	seed  maphash.Seed
	// keys are random, so that a sender cannot choose values that collide.
	keys [6]uint64
}

func (t *interner) reset() {
	if t.slots == nil {
		t.slots, t.seed = make([]uint64, 64), maphash.MakeSeed()
		for index := range t.keys {
			t.keys[index] = maphash.Comparable(t.seed, index)
		}
	} else if len(t.spans) > 1 {
		clear(t.slots)
	}
	t.text, t.spans = t.text[:0], append(t.spans[:0], span{})
}

func loadWord(data *byte, offset int) uint64 {
	return littleEndian.Uint64((*[8]byte)(unsafe.Add(unsafe.Pointer(data), offset))[:])
}

func mixWords(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}

// find returns the index of the non-empty value, or 0 and the argument for insert.
func (t *interner) find(value []byte) (index, hash uint32) {
	if len(value) < minShortBytes || len(value) > maxShortBytes {
		hash = uint32(maphash.Bytes(t.seed, value))
		return t.findHashed(value, hash), hash
	}
	// The words are evenly spaced from offset 0 to last, so they cover the value.
	data, last := &value[0], len(value)-8
	second, third, fourth := last>>2, last>>1, (3*last)>>2
	w0, w1, w2, w3, w4 := loadWord(data, 0), loadWord(data, second), loadWord(data, third), loadWord(data, fourth), loadWord(data, last)
	hash = uint32(mixWords(mixWords(w0^t.keys[0], w1^t.keys[1])^w4^t.keys[4], mixWords(w2^t.keys[2], w3^t.keys[3])^uint64(last)^t.keys[5]))
	mask := uint32(len(t.slots) - 1)
	for position := hash & mask; ; position = (position + 1) & mask {
		slot := t.slots[position]
		if slot == 0 {
			return 0, hash
		}
		if s := t.spans[uint32(slot)]; uint32(slot>>32) == hash && s.length() == len(value) {
			stored := &t.text[s.start]
			if (w0^loadWord(stored, 0))|(w1^loadWord(stored, second))|(w2^loadWord(stored, third))|(w3^loadWord(stored, fourth))|(w4^loadWord(stored, last)) == 0 {
				return uint32(slot), hash
			}
		}
	}
}

// findHashed is find for a value that is not short.
func (t *interner) findHashed(value []byte, hash uint32) uint32 {
	mask := uint32(len(t.slots) - 1)
	for position := hash & mask; ; position = (position + 1) & mask {
		if slot := t.slots[position]; slot == 0 || uint32(slot>>32) == hash && bytes.Equal(t.get(uint32(slot)), value) {
			return uint32(slot)
		}
	}
}

// insert adds value, which find has not found, and returns its index.
func (t *interner) insert(value []byte, hash uint32) uint32 {
	// Beyond a few KiB, append grows by a quarter, and allocates five times the final size.
	if len(t.text)+len(value) > cap(t.text) {
		t.text = slices.Grow(t.text, len(t.text)+len(value))
	}
	index := t.add(value)
	if 4*len(t.spans) > len(t.slots) {
		previous := t.slots
		t.slots = make([]uint64, 2*len(previous))
		for _, slot := range previous {
			if slot != 0 {
				t.storeSlot(slot)
			}
		}
	}
	t.storeSlot(uint64(hash)<<32 | uint64(index))
	return index
}

func (t *interner) storeSlot(slot uint64) {
	mask := uint32(len(t.slots) - 1)
	position := uint32(slot>>32) & mask
	for t.slots[position] != 0 {
		position = (position + 1) & mask
	}
	t.slots[position] = slot
}

// intern returns the index of value, which it adds if necessary.
func (t *interner) intern(value []byte) uint32 {
	if len(value) == 0 {
		return 0
	}
	index, hash := t.find(value)
	if index == 0 {
		index = t.insert(value, hash)
	}
	return index
}

// internAll appends to dst the index of each value, a span of text. In a large
// table it first loads the likely match of several values, so that the cache
// misses of their lookups overlap.
func (t *interner) internAll(dst []uint32, text []byte, values []span) []uint32 {
	var hashes [32]uint32
	for chunk := range slices.Chunk(values, len(hashes)) {
		if len(t.slots) <= maxCachedSlotCount || chunk[0].length() <= maxShortBytes {
			for _, s := range chunk {
				dst = append(dst, t.intern(text[s.start:s.end]))
			}
			continue
		}
		for index, s := range chunk {
			hashes[index] = uint32(maphash.Bytes(t.seed, text[s.start:s.end]))
		}
		var matches [len(hashes)]span
		for index := range chunk {
			matches[index] = t.spans[uint32(t.slots[hashes[index]&uint32(len(t.slots)-1)])]
		}
		for _, s := range matches[:len(chunk)] {
			prefetchValue(t.text[s.start:s.end])
		}
		for index, s := range chunk {
			value := text[s.start:s.end]
			if len(value) <= maxShortBytes {
				dst = append(dst, t.intern(value))
			} else if known := t.findHashed(value, hashes[index]); known != 0 {
				dst = append(dst, known)
			} else {
				dst = append(dst, t.insert(value, hashes[index]))
			}
		}
	}
	return dst
}
