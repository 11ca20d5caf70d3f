package tombstone

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/torvik/tombline/internal/base/logpos"
)

const (
	// A table is replaced by one of twice its size when it reaches maxLoadPercent.
	maxLoadPercent    = 75
	minTableSlotCount = 1 << 8
	slotBytes         = 8
	// maxSlotOffset masks the low bits of a linkSlot.
	maxSlotOffset = 1<<24 - 1
)

// linkSlot states that a link entry may hold a trace. It is a result of computeSlotKey, plus the
// sequence of the entry minus the after of its table or link run. 0 is an unused slot.
type linkSlot uint64

// computeSlotKey scrambles the hash of a trace, because a discovery appends one range of hashes after another.
// The factor differs from that of layout.Window.RouteKey, under which a link shard is a range.
func computeSlotKey(hash uint64) linkSlot { return linkSlot(hash * 0xBF58476D1CE4E5B9).getKey() }

func (s linkSlot) getKey() linkSlot  { return s &^ maxSlotOffset }
func (s linkSlot) getOffset() uint64 { return uint64(s & maxSlotOffset) }

// scaleTo maps the key of s to [0, count) and keeps the order of keys.
func (s linkSlot) scaleTo(count int) int {
	index, _ := bits.Mul64(uint64(s.getKey()), uint64(count))
	return int(index)
}

// linkTable holds the slots of the link entries in (after, through], which no link run has yet.
// It is a hash table with linear probing for one writer and any number of readers.
type linkTable struct {
	after logpos.Sequence
	slots []atomic.Uint64
	// through and usedCount are accessed by the writer only.
	through   logpos.Sequence
	usedCount int
}

func newLinkTable(after logpos.Sequence, linkCount int) *linkTable {
	slotCount := minTableSlotCount
	for linkCount*100 > slotCount*maxLoadPercent {
		slotCount *= 2
	}
	return &linkTable{after: after, through: after, slots: make([]atomic.Uint64, slotCount)}
}

func (t *linkTable) hasCapacity(linkCount int) bool {
	return (t.usedCount+linkCount)*100 <= len(t.slots)*maxLoadPercent
}

// copyWithCapacity returns a table for linkCount tombstones with the slots of t above the sequence expiredThrough.
func (t *linkTable) copyWithCapacity(linkCount int, expiredThrough logpos.Sequence) *linkTable {
	copied := newLinkTable(t.after, linkCount)
	copied.through = t.through
	for index := range t.slots {
		if slot := linkSlot(t.slots[index].Load()); slot != 0 && t.after+logpos.Sequence(slot.getOffset()) > expiredThrough {
			copied.addSlot(slot)
		}
	}
	return copied
}

func (t *linkTable) findNextSlot(index int) int { return (index + 1) & (len(t.slots) - 1) }

// prefetch loads the first slots of keys into the cache, with overlapping misses.
func (t *linkTable) prefetch(keys []linkSlot) {
	for _, key := range keys {
		t.slots[key.scaleTo(len(t.slots))].Load()
	}
}

// addEntry requires hasCapacity, and that sequence is at most maxSlotOffset above t.after.
func (t *linkTable) addEntry(sequence logpos.Sequence, keys []linkSlot) {
	t.prefetch(keys)
	for _, key := range keys {
		t.addSlot(key | linkSlot(sequence-t.after))
	}
	t.through = sequence
}

// addSlot ignores a slot that t has, so the tombstones of one trace in one entry share one.
func (t *linkTable) addSlot(added linkSlot) {
	for index := added.scaleTo(len(t.slots)); ; index = t.findNextSlot(index) {
		switch linkSlot(t.slots[index].Load()) {
		case 0:
			t.slots[index].Store(uint64(added))
			t.usedCount++
			return
		case added:
			return
		}
	}
}

// mayContain reports whether appendSequences has a result for key.
func (t *linkTable) mayContain(key linkSlot) bool {
	for index := key.scaleTo(len(t.slots)); ; index = t.findNextSlot(index) {
		if slot := linkSlot(t.slots[index].Load()); slot == 0 || slot.getKey() == key {
			return slot != 0
		}
	}
}

// appendSequences appends that of each entry that may hold a trace with key.
func (t *linkTable) appendSequences(dst []logpos.Sequence, key linkSlot) []logpos.Sequence {
	for index := key.scaleTo(len(t.slots)); ; index = t.findNextSlot(index) {
		slot := linkSlot(t.slots[index].Load())
		if slot == 0 {
			return dst
		}
		if slot.getKey() == key {
			dst = append(dst, t.after+logpos.Sequence(slot.getOffset()))
		}
	}
}

// listSortedSlots sorts only within each cluster of used slots, because the clusters are in order.
func (t *linkTable) listSortedSlots() []linkSlot {
	sorted, clusterStart := make([]linkSlot, 0, t.usedCount), 0
	var wrapped []linkSlot
	for index := range t.slots {
		switch slot := linkSlot(t.slots[index].Load()); {
		case slot == 0:
			slices.Sort(sorted[clusterStart:])
			clusterStart = len(sorted)
		case slot.scaleTo(len(t.slots)) > index:
			wrapped = append(wrapped, slot)
		default:
			sorted = append(sorted, slot)
		}
	}
	sorted = append(sorted, wrapped...)
	slices.Sort(sorted[clusterStart:])
	return sorted
}
