package encoding

import (
	"bytes"
	"encoding/binary"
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

// Interner is a StringList without duplicates. Index 0 is the empty string.
// Call reset before the first use.
type Interner struct {
	StringList
	// slots is an open-addressing table of hash<<32 | index; 0 is a free slot.
	slots []uint64
	Seed  maphash.Seed
	// keys are random, so that a sender cannot choose values that collide.
	keys [6]uint64
}

// Reset leaves only the empty string in t.
func (t *Interner) Reset() {
	if t.slots == nil {
		t.slots, t.Seed = make([]uint64, 64), maphash.MakeSeed()
		for index := range t.keys {
			t.keys[index] = maphash.Comparable(t.Seed, index)
		}
	} else if len(t.Spans) > 1 {
		clear(t.slots)
	}
	t.Text, t.Spans = t.Text[:0], append(t.Spans[:0], Span{})
}

// LoadWord returns the 8 little-endian bytes at data+offset, without a bounds check.
func LoadWord(data *byte, offset int) uint64 {
	return binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(unsafe.Pointer(data), offset))[:])
}

// MixWords returns the XOR of the halves of the 128-bit product of a and b.
func MixWords(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}

// Find returns the index of the non-empty value, or 0 and the argument for insert.
func (t *Interner) Find(value []byte) (index, hash uint32) {
	if len(value) < minShortBytes || len(value) > maxShortBytes {
		hash = uint32(maphash.Bytes(t.Seed, value))
		return t.findHashed(value, hash), hash
	}
	// The words are evenly spaced from offset 0 to last, so they cover the value.
	data, last := &value[0], len(value)-8
	second, third, fourth := last>>2, last>>1, (3*last)>>2
	w0, w1, w2, w3, w4 := LoadWord(data, 0), LoadWord(data, second), LoadWord(data, third), LoadWord(data, fourth), LoadWord(data, last)
	hash = uint32(MixWords(MixWords(w0^t.keys[0], w1^t.keys[1])^w4^t.keys[4], MixWords(w2^t.keys[2], w3^t.keys[3])^uint64(last)^t.keys[5]))
	mask := uint32(len(t.slots) - 1)
	for position := hash & mask; ; position = (position + 1) & mask {
		slot := t.slots[position]
		if slot == 0 {
			return 0, hash
		}
		if s := t.Spans[uint32(slot)]; uint32(slot>>32) == hash && s.Length() == len(value) {
			stored := &t.Text[s.Start]
			if (w0^LoadWord(stored, 0))|(w1^LoadWord(stored, second))|(w2^LoadWord(stored, third))|(w3^LoadWord(stored, fourth))|(w4^LoadWord(stored, last)) == 0 {
				return uint32(slot), hash
			}
		}
	}
}

// findHashed is find for a value that is not short.
func (t *Interner) findHashed(value []byte, hash uint32) uint32 {
	mask := uint32(len(t.slots) - 1)
	for position := hash & mask; ; position = (position + 1) & mask {
		if slot := t.slots[position]; slot == 0 || uint32(slot>>32) == hash && bytes.Equal(t.Get(uint32(slot)), value) {
			return uint32(slot)
		}
	}
}

// Insert adds value, which find has not found, and returns its index.
func (t *Interner) Insert(value []byte, hash uint32) uint32 {
	// Beyond a few KiB, append grows by a quarter, and allocates five times the final size.
	if len(t.Text)+len(value) > cap(t.Text) {
		t.Text = slices.Grow(t.Text, len(t.Text)+len(value))
	}
	index := t.Add(value)
	if 4*len(t.Spans) > len(t.slots) {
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

func (t *Interner) storeSlot(slot uint64) {
	mask := uint32(len(t.slots) - 1)
	position := uint32(slot>>32) & mask
	for t.slots[position] != 0 {
		position = (position + 1) & mask
	}
	t.slots[position] = slot
}

// Intern returns the index of value, which it adds if necessary.
func (t *Interner) Intern(value []byte) uint32 {
	if len(value) == 0 {
		return 0
	}
	index, hash := t.Find(value)
	if index == 0 {
		index = t.Insert(value, hash)
	}
	return index
}

// InternAll appends to dst the index of each value, a span of text. In a large
// table it first loads the likely match of several values, so that the cache
// misses of their lookups overlap.
func (t *Interner) InternAll(dst []uint32, text []byte, values []Span) []uint32 {
	var hashes [32]uint32
	for chunk := range slices.Chunk(values, len(hashes)) {
		if len(t.slots) <= maxCachedSlotCount || chunk[0].Length() <= maxShortBytes {
			for _, s := range chunk {
				dst = append(dst, t.Intern(text[s.Start:s.End]))
			}
			continue
		}
		for index, s := range chunk {
			hashes[index] = uint32(maphash.Bytes(t.Seed, text[s.Start:s.End]))
		}
		var matches [len(hashes)]Span
		for index := range chunk {
			matches[index] = t.Spans[uint32(t.slots[hashes[index]&uint32(len(t.slots)-1)])]
		}
		for _, s := range matches[:len(chunk)] {
			PrefetchValue(t.Text[s.Start:s.End])
		}
		for index, s := range chunk {
			value := text[s.Start:s.End]
			if len(value) <= maxShortBytes {
				dst = append(dst, t.Intern(value))
			} else if known := t.findHashed(value, hashes[index]); known != 0 {
				dst = append(dst, known)
			} else {
				dst = append(dst, t.Insert(value, hashes[index]))
			}
		}
	}
	return dst
}
