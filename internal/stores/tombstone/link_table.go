package tombstone

import (
	"math/bits"
	"sync/atomic"
)

const (
	// A table is built with initialLoadPercent of its slots used, and is full at maxLoadPercent.
	// That is 5 to 6 bytes for each link tombstone, and a miss reads 5 to 16 slots.
	initialLoadPercent = 65
	maxLoadPercent     = 82
	minTableSlotCount  = 1 << 12
	minTableEntryCount = 1 << 8
)

// linkTable maps trace hashes to the numbers of the link entries that may hold them. It
// is a hash table with linear probing for one writer and any number of readers.
type linkTable struct {
	// A slot is 0, or the low bits of a hash in which entryMask is replaced by 1 + the entry number - firstEntry.
	slots      []atomic.Uint32
	entryMask  uint32
	firstEntry int
	// usedCount is accessed by the writer only.
	usedCount int
}

// newLinkTable has room for more than linkCount tombstones in entryCount entries from firstEntry on.
func newLinkTable(firstEntry, entryCount, linkCount int) *linkTable {
	return &linkTable{
		slots:      make([]atomic.Uint32, max(minTableSlotCount, linkCount*100/initialLoadPercent)),
		entryMask:  1<<bits.Len(uint(max(minTableEntryCount, entryCount*3/2))) - 1,
		firstEntry: firstEntry,
	}
}

func (t *linkTable) hasCapacity(entryNumber, linkCount int) bool {
	return entryNumber-t.firstEntry < int(t.entryMask) && (t.usedCount+linkCount)*100 <= len(t.slots)*maxLoadPercent
}

// findFirstSlot scrambles hash, because a discovery appends one range of hashes after another.
// The factor differs from that of layout.Window.RouteKey, under which a link shard is a range.
func (t *linkTable) findFirstSlot(hash uint64) int {
	index, _ := bits.Mul64(hash*0xBF58476D1CE4E5B9, uint64(len(t.slots)))
	return int(index)
}

func (t *linkTable) findNextSlot(index int) int {
	if index+1 == len(t.slots) {
		return 0
	}
	return index + 1
}

// prefetch loads the first slots of hashes into the cache, with overlapping misses.
func (t *linkTable) prefetch(hashes []uint64) {
	for _, hash := range hashes {
		t.slots[t.findFirstSlot(hash)].Load()
	}
}

// addEntry requires hasCapacity.
func (t *linkTable) addEntry(entryNumber int, links []Link) {
	var buffer [MaxEntryLinkCount]uint64
	hashes := buffer[:len(links)]
	for index := range links {
		hashes[index] = links[index].Trace.Hash()
	}
	t.prefetch(hashes)
	for _, hash := range hashes {
		// The tombstones of one trace in one entry share a slot.
		index, added := t.findFirstSlot(hash), uint32(hash)&^t.entryMask|uint32(1+entryNumber-t.firstEntry)
		for slot := t.slots[index].Load(); slot != 0 && slot != added; slot = t.slots[index].Load() {
			index = t.findNextSlot(index)
		}
		t.slots[index].Store(added)
	}
	t.usedCount += len(links)
}

// mayContain reports whether appendEntryNumbers has a result for hash.
func (t *linkTable) mayContain(hash uint64) bool {
	for index := t.findFirstSlot(hash); ; index = t.findNextSlot(index) {
		if slot := t.slots[index].Load(); slot == 0 || slot^uint32(hash) <= t.entryMask {
			return slot != 0
		}
	}
}

// appendEntryNumbers appends the number of each entry that may hold a trace with hash.
func (t *linkTable) appendEntryNumbers(dst []int, hash uint64) []int {
	for index := t.findFirstSlot(hash); ; index = t.findNextSlot(index) {
		slot := t.slots[index].Load()
		if slot == 0 {
			return dst
		}
		if slot^uint32(hash) <= t.entryMask {
			dst = append(dst, t.firstEntry+int(slot&t.entryMask)-1)
		}
	}
}
