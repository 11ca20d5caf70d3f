package hashindex

import (
	"slices"
	"sort"
	"sync"

	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// indexReader holds the buffers for reading index blocks.
type indexReader struct {
	segment.BlockReader
	index Codec
}

var indexReaderPool = sync.Pool{New: func() any { return new(indexReader) }}

func acquireIndexReader() *indexReader { return indexReaderPool.Get().(*indexReader) }

func (r *indexReader) release() { indexReaderPool.Put(r) }

// FindPages returns the sorted numbers of the pages that an index lists for the
// sorted fingerprints. The caller holds the read lock.
func FindPages(f *segment.File, index frame.BlockTable, kind frame.Kind, fingerprints []uint64) ([]uint32, error) {
	return searchIndex(f, index, kind, fingerprints, 0, 0)
}

// FindTracePages is FindPages for the sorted hashes, in the index of the link rows or in that of the other rows.
func FindTracePages(f *segment.File, isLinks bool, hashes []uint64) ([]uint32, error) {
	header := f.Header()
	if isLinks {
		return searchIndex(f, header.LinkIndex, frame.KindLinkIndex, hashes, page.NumberBits, header.LinkShift)
	}
	return searchIndex(f, header.TraceIndex, frame.KindTraceIndex, hashes, page.NumberBits, header.TraceShift)
}

// searchIndex looks up each key>>keyShift without its low shift bits. It reads no block twice, and nearby blocks together.
func searchIndex(f *segment.File, index frame.BlockTable, kind frame.Kind, keys []uint64, keyShift, shift uint32) ([]uint32, error) {
	// Copying maxGap blocks takes as long as another read.
	const maxGap, maxBlockCount = 8, 256
	if index.Count == 0 {
		return nil, nil
	}
	var filter *segment.LinkFilter
	if kind == frame.KindLinkIndex {
		if filter = f.Cache.LinkFilters.GetFilter(f, len(keys)); filter != nil {
			keys = filter.RetainPossible(keys, shift)
		}
	}
	reader := acquireIndexReader()
	defer reader.release()
	window := frame.ReadWindow{File: f.Frames, Data: reader.Buffer[:0]}
	defer func() { reader.Buffer = window.Data }()
	getFingerprint := func(key uint64) uint64 { return key >> (keyShift & 63) &^ (1<<(shift&63) - 1) }
	findBlock := func(key uint64) uint32 { return findIndexBlock(getFingerprint(key), index.Count) }
	// countKeys returns the number of the first keys that are in block, which is that of keys[0].
	countKeys := func(keys []uint64, block uint32) int {
		limit := 1
		for limit < len(keys) && findBlock(keys[limit]) == block {
			limit *= 2
		}
		return sort.Search(min(limit, len(keys)), func(index int) bool { return findBlock(keys[index]) > block })
	}
	var pages, blocks []uint32
	var extents []frame.Extent
	var fingerprints []uint64
	for len(keys) > 0 {
		blocks, extents = append(blocks[:0], findBlock(keys[0])), extents[:0]
		for rest := keys[countKeys(keys, blocks[0]):]; len(rest) > 0; {
			block := findBlock(rest[0])
			if block-blocks[len(blocks)-1] > maxGap || block-blocks[0] >= maxBlockCount {
				break
			}
			blocks, rest = append(blocks, block), rest[countKeys(rest, block):]
		}
		var err error
		if extents, err = f.ReadExtents(&window, extents, index, blocks); err != nil {
			return nil, err
		}
		for position, block := range blocks {
			payload, err := window.ReadPayload(kind, extents[position:])
			if err != nil {
				return nil, err
			}
			count := countKeys(keys, block)
			if kind == frame.KindLinkIndex {
				fingerprints = fingerprints[:0]
				for _, key := range keys[:count] {
					fingerprints = append(fingerprints, getFingerprint(key))
				}
				pages, err = reader.index.searchLinkBlock(pages, payload, fingerprints, filter, block)
			} else {
				pages, err = reader.index.searchBlock(pages, payload, keys[:count], keyShift, shift)
			}
			keys = keys[count:]
			if err != nil {
				return nil, err
			}
		}
	}
	slices.Sort(pages)
	return slices.Compact(pages), nil
}
