package tombstone

import (
	"math/bits"
	"sync/atomic"
	"weak"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
)

// entryIndexCacheSize full entries hold the link tombstones of the largest sweep.
const entryIndexCacheSize = 1024

// entryIndex finds the tombstones of a trace in one link entry. Sweeps and the reads beside them look up most of its traces.
type entryIndex struct {
	sequence logpos.Sequence
	// data holds the encoded tombstones.
	data []byte
	// slots is a hash table with linear probing, in which the tombstones of one trace are in ledger order.
	slots []entrySlot
}

// entrySlot locates one tombstone in entryIndex.data. It is zero if unused.
type entrySlot struct {
	hash uint32
	// headerOffset is that of the last tombstone with a header, up to this one.
	offset, headerOffset uint32
}

// newEntryIndex keeps data, a result of appendLinks that other fields may follow.
func newEntryIndex(sequence logpos.Sequence, data []byte) (*entryIndex, error) {
	input := codec.Decoder{Data: data}
	linkCount := input.ReadCount(MaxEntryLinkCount)
	x := &entryIndex{sequence: sequence, data: data, slots: make([]entrySlot, linkCount+linkCount/2+1)}
	var current Link
	var slot entrySlot
	for ; linkCount > 0 && len(input.Data) > 0; linkCount-- {
		if slot.offset = uint32(len(data) - len(input.Data)); slot.headerOffset == 0 || input.Data[0]&linkHasHeader != 0 {
			slot.headerOffset = slot.offset
		}
		current.decode(&input)
		slot.hash = uint32(current.Trace.Hash())
		index := x.findFirstSlot(slot.hash)
		for x.slots[index].offset != 0 {
			index = x.findNextSlot(index)
		}
		x.slots[index] = slot
	}
	if input.Failed || linkCount > 0 {
		return nil, errMalformedDelta
	}
	return x, nil
}

func (x *entryIndex) findFirstSlot(hash uint32) int {
	index, _ := bits.Mul32(hash, uint32(len(x.slots)))
	return int(index)
}

func (x *entryIndex) findNextSlot(index int) int {
	if index+1 == len(x.slots) {
		return 0
	}
	return index + 1
}

// appendTraceLinks appends the tombstones of trace in ledger order.
func (x *entryIndex) appendTraceLinks(dst []Link, trace record.TraceDigest) []Link {
	hash := uint32(trace.Hash())
	for index := x.findFirstSlot(hash); x.slots[index].offset != 0; index = x.findNextSlot(index) {
		if slot := x.slots[index]; slot.hash == hash {
			var found Link
			found.decode(&codec.Decoder{Data: x.data[slot.headerOffset:]})
			if found.decode(&codec.Decoder{Data: x.data[slot.offset:]}); found.Trace == trace {
				dst = append(dst, found)
			}
		}
	}
	return dst
}

// entryIndexCache keeps each index until the next garbage collection, so it takes no memory between sweeps.
type entryIndexCache [entryIndexCacheSize]atomic.Pointer[weak.Pointer[entryIndex]]

// getIndex returns the index of entry. The error is errClosed if its file is closed.
func (c *entryIndexCache) getIndex(entry *linkEntry) (*entryIndex, error) {
	slot := &c[entry.sequence%entryIndexCacheSize]
	if pointer := slot.Load(); pointer != nil {
		if cached := pointer.Value(); cached != nil && cached.sequence == entry.sequence {
			return cached, nil
		}
	}
	var index *entryIndex
	err := entry.readPayload(make([]byte, entry.frameBytes), func(payload []byte) error {
		input, err := new(Delta).decodeUpToLinks(payload)
		if err == nil {
			index, err = newEntryIndex(entry.sequence, input.Data)
		}
		return err
	})
	if err == nil {
		slot.Store(new(weak.Make(index)))
	}
	return index, err
}
