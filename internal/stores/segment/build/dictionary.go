package build

import (
	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

const (
	// The limits of one dictionary, apart from its large values. A value beyond them is stored in its pages.
	// Between minDictionaryBytes and maxDictionaryBytes, it may have dictionaryBytesPerRow.
	minDictionaryBytes    = 4 << 20
	maxDictionaryBytes    = 16 << 20
	dictionaryBytesPerRow = 32
	// Beyond unreservedDictionaryBytes, a value that only one subject uses is not admitted.
	unreservedDictionaryBytes = 1 << 20
	candidateSlotCount        = 1 << 14
)

// dictionaryBuilder assigns the dictionary IDs of one symbol column.
type dictionaryBuilder struct {
	values    encoding.Interner
	firstUses []uint32
	maxBytes  int
	useTracker
	largeEntries
	// candidates remembers values that only one subject has used, as the high
	// half of their hash and the low half of the fingerprint of that subject.
	candidates [candidateSlotCount]uint64
}

// getDictionaryBytes returns the decoded size of a dictionary with the values of l.
func getDictionaryBytes(l *encoding.StringList) int { return len(l.Text) + 16*len(l.Spans) }

func (b *dictionaryBuilder) reset() {
	b.values.Reset()
	b.firstUses = append(b.firstUses[:0], 0)
	b.useTracker.reset()
	b.maxBytes, b.largeEntries = minDictionaryBytes, largeEntries{}
	clear(b.candidates[:])
}

// admit returns the ID of value, which a row with subjects uses in pageNumber, or
// 0 if the page must store it. If isDistinct, value is known to have no ID yet.
func (b *dictionaryBuilder) admit(value []byte, isDistinct bool, subjects []uint64, pageNumber int) uint32 {
	if len(value) == 0 || IsLargeValue(value) && b.getLargeUseCount(value) < minLargeValueUseCount {
		return 0
	}
	var id, hash uint32
	if !isDistinct {
		id, hash = b.values.Find(value)
	}
	nextID := b.getNextID()
	if id != 0 || nextID >= page.MaxDictionaryEntryCount || !b.hasRoomFor(value, subjects) {
		return id
	}
	// A skipped ID is like a blanked entry.
	for len(b.values.Spans) < nextID {
		b.values.Add(nil)
		b.firstUses = append(b.firstUses, 0)
	}
	if IsLargeValue(value) {
		b.largeBytes += len(value)
	}
	b.firstUses = append(b.firstUses, uint32(pageNumber))
	if isDistinct {
		return b.values.Add(value)
	}
	return b.values.Insert(value, hash)
}

// hasRoomFor reports whether value, which a row with subjects uses, is within the limits. Small values
// that only one subject uses, such as the resources of phones, can fill only a part of the dictionary.
func (b *dictionaryBuilder) hasRoomFor(value []byte, subjects []uint64) bool {
	if IsLargeValue(value) {
		return b.largeBytes < maxLargeDictionaryBytes
	}
	smallBytes := len(b.values.Text) - b.largeBytes
	if smallBytes >= b.maxBytes || len(b.largeUseCounts) > 0 && len(b.values.Spans) >= page.MaxDictionaryEntryCount-largeEntryCount {
		return false
	}
	if len(subjects) > 0 && smallBytes >= unreservedDictionaryBytes {
		valueHash := xxh3.Hash(value)
		slot, candidate := &b.candidates[valueHash%candidateSlotCount], valueHash>>32<<32|uint64(uint32(subjects[0]))
		if *slot>>32 != candidate>>32 || *slot == candidate {
			*slot = candidate
			return false
		}
	}
	return true
}
