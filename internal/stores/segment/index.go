package segment

import (
	"math/bits"
	"slices"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
)

// An index entry is fingerprint<<pageNumberBits | page number.
const (
	fingerprintBytes = 5
	fingerprintBits  = 8 * fingerprintBytes
	fingerprintMask  = 1<<fingerprintBits - 1
	pageNumberBits   = 64 - fingerprintBits
	maxPageCount     = 1 << pageNumberBits

	// maxTraceBits keeps a trace fingerprint too short to identify a trace.
	maxTraceBits = 32
	// extraTraceBits gives a trace lookup at most one false page in 256 segments.
	extraTraceBits = 8
	// extraLinkBits is for a join, which looks up millions of absent traces. It keeps an entry within 3 bytes.
	extraLinkBits = 15
	// indexBlockEntryCount is the mean entry count of a block, at most. It keeps
	// a block, which is the unit of a lookup and of a scrub, near 1 KiB.
	indexBlockEntryCount = 256

	// A subject index of slottedEntriesPerPageByte × WriterOptions.PageBytes entries stores each block after its
	// table entry, so that one disk page holds both (journal/cold-scrub.md). About 98% of the blocks fit their slot.
	slottedEntriesPerPageByte = 4
	subjectSlotBytes          = 1024
	slotEntryCount            = 168
)

// FingerprintSubject returns the key of digest in a subject index.
func FingerprintSubject(digest record.SubjectDigest) uint64 {
	return littleEndian.Uint64(digest[:]) & fingerprintMask
}

// fingerprintTrace returns the key of a trace hash in an index that drops the low shift bits.
func fingerprintTrace(hash uint64, shift uint32) uint64 {
	return hash >> pageNumberBits &^ (1<<(shift&63) - 1)
}

func computeIndexKeyCheck(indexKey uint64) uint32 {
	return uint32(record.HashTrace(new([16]byte), indexKey) >> 32)
}

func chooseTraceShift(entryCount int) uint32 {
	return uint32(fingerprintBits - min(bits.Len(uint(entryCount))+extraTraceBits, maxTraceBits))
}

func chooseLinkShift(entryCount int) uint32 {
	return uint32(max(fingerprintBits-bits.Len(uint(entryCount))-extraLinkBits, 0))
}

// findIndexBlock returns the block that holds fingerprint. Blocks divide the
// fingerprint space evenly.
func findIndexBlock(fingerprint uint64, blockCount uint32) uint32 {
	block, _ := bits.Mul64(fingerprint<<pageNumberBits, uint64(blockCount))
	return uint32(block)
}

// sortByHighBits sorts values stably by their bits from lowBit up. It returns the
// sorted slice and the spare one, which are values and scratch in some order.
func sortByHighBits(values, scratch []uint64, lowBit uint) (sorted, spare []uint64) {
	const maxDigitBits = 11
	passCount := (64 - lowBit + maxDigitBits - 1) / maxDigitBits
	digitBits := (64 - lowBit + passCount - 1) / passCount
	mask := uint64(1)<<digitBits - 1
	scratch = resize(scratch, len(values))
	for shift := lowBit; shift < 64 && len(values) > 1; shift += digitBits {
		var starts [1 << maxDigitBits]uint32
		for _, value := range values {
			starts[value>>(shift&63)&mask%uint64(len(starts))]++
		}
		var total uint32
		for digit, count := range starts[:mask+1] {
			starts[digit], total = total, total+count
		}
		for _, value := range values {
			start := &starts[value>>(shift&63)&mask%uint64(len(starts))]
			scratch[*start] = value
			*start++
		}
		values, scratch = scratch, values
	}
	return values, scratch
}

// indexCodec encodes and decodes index blocks.
type indexCodec struct {
	deltas, pages, entries []uint64
}

// appendBlock appends a frame with the sorted entries. The low shift bits of
// their fingerprints are zero.
func (c *indexCodec) appendBlock(dst []byte, kind frameKind, entries []uint64, shift uint32) []byte {
	c.deltas, c.pages = resize(c.deltas, len(entries)), resize(c.pages, len(entries))
	var previous uint64
	for index, entry := range entries {
		key := entry >> pageNumberBits >> (shift & 63)
		c.deltas[index], c.pages[index], previous = key-previous, entry%maxPageCount, key
	}
	start := len(dst)
	dst = appendCount(appendCount(beginFrame(dst, kind), len(entries)), int(shift))
	dst = appendIntegers(appendIntegers(dst, c.deltas), c.pages)
	endFrame(dst[start:])
	return dst
}

// decodeBlock returns the entries of a block, valid until the next call.
func (c *indexCodec) decodeBlock(payload []byte) ([]uint64, error) {
	d := codec.Decoder{Data: payload}
	// Distinct entries take at least one bit each, except in a run of equal
	// differences, which uniform fingerprints make short.
	count, shift := d.ReadCount(8*len(payload)+indexBlockEntryCount), d.ReadCount(fingerprintBits)
	c.deltas, c.pages = readIntegers(&d, c.deltas, count), readIntegers(&d, c.pages, count)
	if d.Failed {
		return nil, newCorruptionError("invalid index block")
	}
	c.entries = resize(c.entries, count)
	var key uint64
	for index, delta := range c.deltas {
		key += delta
		c.entries[index] = key<<(shift&63)<<pageNumberBits | c.pages[index]%maxPageCount
	}
	return c.entries, nil
}

// searchBlock appends the pages that a block lists for the sorted fingerprints.
func (c *indexCodec) searchBlock(pages []uint32, payload []byte, fingerprints []uint64) ([]uint32, error) {
	entries, err := c.decodeBlock(payload)
	for _, fingerprint := range fingerprints {
		start, _ := slices.BinarySearch(entries, fingerprint<<pageNumberBits)
		for entries = entries[start:]; len(entries) > 0 && entries[0]>>pageNumberBits == fingerprint; entries = entries[1:] {
			pages = append(pages, uint32(entries[0]%maxPageCount))
		}
	}
	return pages, err
}

// findPages returns the sorted numbers of the pages that an index lists for the
// sorted fingerprints. The caller holds the read lock.
func (f *File) findPages(index blockTable, kind frameKind, fingerprints []uint64) ([]uint32, error) {
	return f.searchIndex(index, kind, fingerprints, 0, 0)
}

// findTracePages is findPages for the sorted hashes, in the index of the link rows or in that of the other rows.
func (f *File) findTracePages(isLinks bool, hashes []uint64) ([]uint32, error) {
	header := f.Header()
	if isLinks {
		return f.searchIndex(header.LinkIndex, frameLinkIndex, hashes, pageNumberBits, header.LinkShift)
	}
	return f.searchIndex(header.TraceIndex, frameTraceIndex, hashes, pageNumberBits, header.TraceShift)
}

// searchIndex looks up each key>>keyShift without its low shift bits. It reads no block twice, and nearby blocks together.
func (f *File) searchIndex(index blockTable, kind frameKind, keys []uint64, keyShift, shift uint32) ([]uint32, error) {
	// Copying maxGap blocks takes as long as another read.
	const maxGap, maxBlockCount = 8, 256
	if index.Count == 0 {
		return nil, nil
	}
	var filter *linkFilter
	if kind == frameLinkIndex {
		if filter = f.cache.linkFilters.getFilter(f, len(keys)); filter != nil {
			keys = filter.retainPossible(keys, shift)
		}
	}
	reader := acquireBlockReader()
	defer releaseBlockReader(reader)
	window := readWindow{file: f, data: reader.buffer[:0]}
	defer func() { reader.buffer = window.data }()
	getFingerprint := func(key uint64) uint64 { return key >> (keyShift & 63) &^ (1<<(shift&63) - 1) }
	findBlock := func(key uint64) uint32 { return findIndexBlock(getFingerprint(key), index.Count) }
	var pages, blocks []uint32
	var extents []extent
	var fingerprints []uint64
	for len(keys) > 0 {
		blocks, extents = append(blocks[:0], findBlock(keys[0])), extents[:0]
		for _, key := range keys {
			if block, last := findBlock(key), blocks[len(blocks)-1]; block-last > maxGap || block-blocks[0] >= maxBlockCount {
				break
			} else if block != last {
				blocks = append(blocks, block)
			}
		}
		var err error
		if extents, err = window.readExtents(extents, index, blocks); err != nil {
			return nil, err
		}
		for position, block := range blocks {
			payload, err := window.readPayload(kind, extents[position:])
			if err != nil {
				return nil, err
			}
			for fingerprints = fingerprints[:0]; len(keys) > 0 && findBlock(keys[0]) == block; keys = keys[1:] {
				fingerprints = append(fingerprints, getFingerprint(keys[0]))
			}
			if kind == frameLinkIndex {
				pages, err = reader.index.searchLinkBlock(pages, payload, fingerprints, filter, block)
			} else {
				pages, err = reader.index.searchBlock(pages, payload, fingerprints)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	slices.Sort(pages)
	return slices.Compact(pages), nil
}
