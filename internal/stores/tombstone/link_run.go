package tombstone

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
)

const (
	linkRunSuffix     = ".traces"
	linkRunNameFormat = "%016x-%016x" + linkRunSuffix
	slotsPerBlock     = (blockBytes - blockHeaderBytes) / slotBytes
	// With maxBitsPerSlot, about 0.1% of the misses pass a linkFilter.
	maxBitsPerSlot = 16
	// A key sets at most maxProbeCount bits of its block, each selected by probeBits of one 64-bit hash.
	probeBits     = 9
	maxProbeCount = 64 / probeBits
)

// linkFilter is a blocked Bloom filter of any size, which is immutable once published.
// The block index rises with the key, so that adding a sorted run writes memory sequentially.
type linkFilter struct {
	blocks     [][filterBlockBits / 64]uint64
	probeCount int
}

func countFilterBlocks(slotCount int, bitsPerSlot float64) int {
	return 1 + int(float64(slotCount)*bitsPerSlot/filterBlockBits)
}

func newLinkFilter(slotCount int, bitsPerSlot float64) *linkFilter {
	const optimalProbesPerBit = 0.69
	return &linkFilter{
		blocks:     make([][filterBlockBits / 64]uint64, countFilterBlocks(slotCount, bitsPerSlot)),
		probeCount: min(max(int(bitsPerSlot*optimalProbesPerBit), 1), maxProbeCount),
	}
}

func hashProbes(key linkSlot) uint64 {
	mixed := uint64(key>>24) * 0x9E3779B97F4A7C15
	return (mixed ^ mixed>>32) * 0xD6E8FEB86659FD93
}

func (f *linkFilter) add(key linkSlot) {
	block, probes := &f.blocks[key.scaleTo(len(f.blocks))], hashProbes(key)
	for range f.probeCount {
		block[probes>>61] |= 1 << (probes >> (64 - probeBits) & 63)
		probes <<= probeBits
	}
}

// mayContain branches only after firstProbeCount probes, which reject most misses, so that the branch is predictable.
func (f *linkFilter) mayContain(key linkSlot) bool {
	const firstProbeCount = 3
	block, probes, isSet := &f.blocks[key.scaleTo(len(f.blocks))], hashProbes(key), uint64(1)
	for count := 0; count < f.probeCount && (count < firstProbeCount || isSet != 0); count++ {
		isSet &= block[probes>>61] >> (probes >> (64 - probeBits) & 63)
		probes <<= probeBits
	}
	return isSet != 0
}

// prefetch loads the blocks of keys into the cache, with overlapping misses.
func (f *linkFilter) prefetch(keys []linkSlot) {
	for _, key := range keys {
		atomic.LoadUint64(&f.blocks[key.scaleTo(len(f.blocks))][0]) // The compiler keeps an atomic load whose result is unused.
	}
}

// linkRun is an immutable file with the sorted slots of the link entries in (after, through].
type linkRun struct {
	*linkFile
	after, through logpos.Sequence
	slotCount      int
	// firstKeys holds the first key of each block.
	firstKeys []linkSlot
	filter    atomic.Pointer[linkFilter]
}

func (r *linkRun) indexSlot(slot linkSlot, target *linkFilter) {
	if r.slotCount%slotsPerBlock == 0 {
		r.firstKeys = append(r.firstKeys, slot.getKey())
	}
	r.slotCount++
	target.add(slot.getKey())
}

func getLinkRunPath(fs vfs.FS, directory string, after, through logpos.Sequence) string {
	return fs.PathJoin(directory, fmt.Sprintf(linkRunNameFormat, after, through))
}

// writeLinkRun durably creates a run from the slots that addSlots passes in order, and adds them to target.
func writeLinkRun(fs vfs.FS, directory string, after, through logpos.Sequence, target *linkFilter, addSlots func(add func(linkSlot)) error) (*linkRun, error) {
	r, path := &linkRun{after: after, through: through}, getLinkRunPath(fs, directory, after, through)
	file, err := writeBlockFile(fs, path, slotBytes, func(writer *blockWriter) error {
		return addSlots(func(slot linkSlot) {
			r.indexSlot(slot, target)
			binary.LittleEndian.PutUint64(writer.addEntry(), uint64(slot))
		})
	})
	if err != nil {
		return nil, err
	}
	r.linkFile = newLinkFile(path, file)
	r.filter.Store(target)
	return r, nil
}

// openLinkRun verifies the file of a run, and builds its filter.
func openLinkRun(fs vfs.FS, directory string, after, through logpos.Sequence, bitsPerSlot float64) (*linkRun, error) {
	path := getLinkRunPath(fs, directory, after, through)
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	r := &linkRun{linkFile: newLinkFile(path, file), after: after, through: through}
	info, err := file.Stat()
	if err == nil {
		target := newLinkFilter(int(info.Size()/blockBytes*slotsPerBlock), bitsPerSlot)
		r.filter.Store(target)
		err = r.scanSlots(context.Background(), func(slot linkSlot) { r.indexSlot(slot, target) })
	}
	if err != nil {
		r.release()
		return nil, err
	}
	return r, nil
}

// scanSlots requires a reference to r.
func (r *linkRun) scanSlots(ctx context.Context, visit func(linkSlot)) error {
	return mergeLinkRuns(ctx, []*linkRun{r}, 0, visit)
}

// mergeLinkRuns visits in order the slots of runs above the sequence expiredThrough, as those of a
// run with the after of the first. It requires a reference to each.
func mergeLinkRuns(ctx context.Context, runs []*linkRun, expiredThrough logpos.Sequence, visit func(linkSlot)) error {
	// An input starts with the slot 0, which is never visited.
	slots, readers, shifts := make([]linkSlot, len(runs)), make([]*blockReader, len(runs)), make([]linkSlot, len(runs))
	for index, r := range runs {
		readers[index], shifts[index] = newBlockReader(r.file, r.path, slotBytes), linkSlot(r.after-runs[0].after)
	}
	expiredOffset := max(expiredThrough, runs[0].after) - runs[0].after
	for stepCount := 0; len(slots) > 0; stepCount++ {
		lowest, lowestSlot := 0, slots[0]
		for index, slot := range slots {
			if slot < lowestSlot {
				lowest, lowestSlot = index, slot
			}
		}
		if lowestSlot.getOffset() > uint64(expiredOffset) {
			visit(lowestSlot)
		}
		if entry := readers[lowest].readEntry(); entry != nil {
			slots[lowest] = linkSlot(binary.LittleEndian.Uint64(entry)) + shifts[lowest]
		} else if readers[lowest].err != nil {
			return readers[lowest].err
		} else {
			slots, readers, shifts = slices.Delete(slots, lowest, lowest+1), slices.Delete(readers, lowest, lowest+1), slices.Delete(shifts, lowest, lowest+1)
		}
		if stepCount%runBufferBytes == 0 && ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

// appendSequences appends that of each entry that may hold a trace with key. It usually
// reads no block for a miss, and one for a hit. The error is errClosed if the file is closed.
func (r *linkRun) appendSequences(dst []logpos.Sequence, key linkSlot) ([]logpos.Sequence, error) {
	if !r.filter.Load().mayContain(key) {
		return dst, nil
	}
	if !r.tryAcquire() {
		return nil, errClosed
	}
	defer r.release()
	buffer := blockPool.Get().(*block)
	defer blockPool.Put(buffer)
	blockIndex, _ := slices.BinarySearchFunc(r.firstKeys, key, cmp.Compare)
	for blockIndex = max(blockIndex-1, 0); blockIndex < len(r.firstKeys) && r.firstKeys[blockIndex] <= key; blockIndex++ {
		if err := buffer.readFrom(r.file, r.path, blockIndex, slotBytes); err != nil {
			return nil, err
		}
		for index := range buffer.entryCount() {
			if slot := linkSlot(binary.LittleEndian.Uint64(buffer[blockHeaderBytes+index*slotBytes:])); slot.getKey() == key {
				dst = append(dst, r.after+logpos.Sequence(slot.getOffset()))
			}
		}
	}
	return dst, nil
}
