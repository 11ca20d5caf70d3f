package locator

import (
	"math/bits"
	"slices"
)

// Source appends to dst its entries with a key in [first, end), in any order and possibly
// repeated. A Writer asks for rising ranges.
type Source func(dst []Entry, first, end uint64) ([]Entry, error)

// NewSource returns the current entries of r. memberIndexes has the new index of each member, or -1 to omit it.
func (r *Run) NewSource(memberIndexes []int) Source {
	var reader bucketReader
	return func(dst []Entry, first, end uint64) ([]Entry, error) {
		width := r.getBucketWidth()
		err := reader.forEachBlock(r, uint32(first/width), uint32((end-1)/width+1), func(_ blockHeader, entries []Entry) error {
			for _, entry := range sliceRange(entries, first, end) {
				if member := entry.Member(); member < len(memberIndexes) && memberIndexes[member] >= 0 {
					dst = append(dst, NewEntry(entry.Key(), memberIndexes[member]))
				}
			}
			return nil
		})
		return dst, err
	}
}

// tracePartBits of a key choose its part of a TraceBuffer, so that each part is sorted within the CPU cache.
const tracePartBits = 8

// TraceBuffer collects trace entries in memory, at 8 bytes each. The zero value is ready for use.
type TraceBuffer struct {
	parts [1 << tracePartBits][]Entry
}

// Add records that member has the traces with hashes.
func (b *TraceBuffer) Add(hashes []uint64, member int) {
	for _, hash := range hashes {
		part := &b.parts[hash>>(64-tracePartBits)]
		*part = append(*part, NewEntry(ConvertTraceHash(hash), member))
	}
}

// NewSource returns the distinct entries of b and their number. b must not be used again.
func (b *TraceBuffer) NewSource() (source Source, entryCount int64) {
	const shift = traceKeyBits - tracePartBits
	var sorter entrySorter
	for index, part := range b.parts {
		b.parts[index] = append(part[:0], sorter.sortDistinct(part, uint64(index)<<shift, uint64(index+1)<<shift)...)
		entryCount += int64(len(b.parts[index]))
	}
	return func(dst []Entry, first, end uint64) ([]Entry, error) {
		for _, part := range b.parts[first>>shift : (end-1)>>shift+1] {
			dst = append(dst, sliceRange(part, first, end)...)
		}
		return dst, nil
	}, entryCount
}

// entrySorter holds the buffers for sorting entries with uniform keys.
type entrySorter struct {
	starts []uint32
	sorted []Entry
}

// sortDistinct returns the distinct entries in order, valid until the next call. Their keys are in [first, end).
func (s *entrySorter) sortDistinct(entries []Entry, first, end uint64) []Entry {
	// A cell gets about one entry, unless many members have its key.
	const maxInsertionDistance = 32
	shift := max(bits.Len64(end-first-1)-bits.Len(uint(len(entries))), 0) & 63
	cellCount := int((end-first-1)>>shift) + 1
	s.starts, s.sorted = slices.Grow(s.starts[:0], cellCount)[:cellCount], slices.Grow(s.sorted[:0], len(entries))[:len(entries)]
	starts, sorted := s.starts, s.sorted
	clear(starts)
	for _, entry := range entries {
		starts[(entry.Key()-first)>>shift]++
	}
	var total uint32
	var largeCells [][]Entry
	for cell, count := range starts {
		if count > maxInsertionDistance {
			largeCells = append(largeCells, sorted[total:total+count])
		}
		starts[cell], total = total, total+count
	}
	for _, entry := range entries {
		start := &starts[(entry.Key()-first)>>shift]
		sorted[*start] = entry
		*start++
	}
	for _, cell := range largeCells {
		slices.Sort(cell)
	}
	for index, entry := range sorted {
		for ; index > 0 && sorted[index-1] > entry; index-- {
			sorted[index-1], sorted[index] = entry, sorted[index-1]
		}
	}
	return slices.Compact(sorted)
}
