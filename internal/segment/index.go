package segment

import (
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/codec"
	"github.com/torvik/tombline/internal/record"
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
	// indexBlockEntryCount is the mean entry count of a block, at most. It keeps
	// a block, which is the unit of a lookup and of a scrub, near 1 KiB.
	indexBlockEntryCount = 256
)

// FingerprintSubject returns the key of digest in a subject index.
func FingerprintSubject(digest record.SubjectDigest) uint64 {
	return littleEndian.Uint64(digest[:]) & fingerprintMask
}

// fingerprintTrace returns the key of a 16-byte trace ID, before Header.TraceShift applies.
func fingerprintTrace(traceID []byte, indexKey uint64) uint64 {
	return xxh3.HashSeed(traceID, indexKey) >> (64 - maxTraceBits) << (fingerprintBits - maxTraceBits)
}

func computeIndexKeyCheck(indexKey uint64) uint32 {
	return uint32(fingerprintTrace(make([]byte, 16), indexKey) >> (fingerprintBits - maxTraceBits))
}

func chooseTraceShift(entryCount int) uint32 {
	return uint32(fingerprintBits - min(bits.Len(uint(entryCount))+extraTraceBits, maxTraceBits))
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

// findPages returns the sorted numbers of the pages that an index lists for the
// sorted fingerprints. The caller holds the read lock.
func (f *File) findPages(index blockTable, kind frameKind, fingerprints []uint64) ([]uint32, error) {
	if index.Count == 0 {
		return nil, nil
	}
	reader := acquireBlockReader()
	defer releaseBlockReader(reader)
	var pages []uint32
	for len(fingerprints) > 0 {
		block := findIndexBlock(fingerprints[0], index.Count)
		entries, _, err := f.readIndexBlock(reader, index, kind, block)
		if err != nil {
			return nil, err
		}
		for ; len(fingerprints) > 0 && findIndexBlock(fingerprints[0], index.Count) == block; fingerprints = fingerprints[1:] {
			start, _ := slices.BinarySearch(entries, fingerprints[0]<<pageNumberBits)
			for entries = entries[start:]; len(entries) > 0 && entries[0]>>pageNumberBits == fingerprints[0]; entries = entries[1:] {
				pages = append(pages, uint32(entries[0]%maxPageCount))
			}
		}
	}
	slices.Sort(pages)
	return slices.Compact(pages), nil
}

func (f *File) readIndexBlock(reader *blockReader, index blockTable, kind frameKind, block uint32) ([]uint64, extent, error) {
	payload, location, err := f.readBlock(reader, index, kind, block)
	if err != nil {
		return nil, extent{}, err
	}
	entries, err := reader.index.decodeBlock(payload)
	return entries, location, err
}
