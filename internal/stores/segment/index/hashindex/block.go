package hashindex

import (
	"math/bits"
	"slices"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

const (

	// maxTraceBits keeps a trace fingerprint too short to identify a trace.
	maxTraceBits = 32
	// extraTraceBits gives a trace lookup at most one false page in 256 segments.
	extraTraceBits = 8
	// extraLinkBits is for a join, which looks up millions of absent traces. It keeps an entry within 3 bytes.
	extraLinkBits = 15
	// IndexBlockEntryCount is the mean entry count of a block, at most. It keeps
	// a block, which is the unit of a lookup and of a scrub, near 1 KiB.
	IndexBlockEntryCount = 256

	// A subject index of slottedEntriesPerPageByte × build.WriterOptions.PageBytes entries stores each block after its
	// table entry, so that one disk page holds both (journal/decisions/cold-scrub.md). About 98% of the blocks fit their slot.
	slottedEntriesPerPageByte = 4
	slotEntryCount            = 168
)

// ChooseTraceShift returns the Header.TraceShift for a trace index of entryCount entries. Sweeps search a
// segment that isRecent for every late trace of the cluster, of which extraTraceBits would make each 400th hit a page.
func ChooseTraceShift(entryCount int, isRecent bool) uint32 {
	extraBits := extraTraceBits
	if isRecent {
		extraBits = extraLinkBits
	}
	return uint32(page.FingerprintBits - min(bits.Len(uint(entryCount))+extraBits, maxTraceBits))
}

// ChooseLinkShift returns the Header.LinkShift for a link index of entryCount entries.
func ChooseLinkShift(entryCount int) uint32 {
	return uint32(max(page.FingerprintBits-bits.Len(uint(entryCount))-extraLinkBits, 0))
}

// findIndexBlock returns the block that holds fingerprint. Blocks divide the
// fingerprint space evenly.
func findIndexBlock(fingerprint uint64, blockCount uint32) uint32 {
	block, _ := bits.Mul64(fingerprint<<page.NumberBits, uint64(blockCount))
	return uint32(block)
}

// Codec encodes and decodes index blocks.
type Codec struct {
	deltas, pages, entries []uint64
}

// appendBlock appends a frame with the sorted entries. The low shift bits of
// their fingerprints are zero.
func (c *Codec) appendBlock(dst []byte, kind frame.Kind, entries []uint64, shift uint32) []byte {
	c.deltas, c.pages = encoding.Resize(c.deltas, len(entries)), encoding.Resize(c.pages, len(entries))
	var previous uint64
	for index, entry := range entries {
		key := entry >> page.NumberBits >> (shift & 63)
		c.deltas[index], c.pages[index], previous = key-previous, entry%page.MaxCount, key
	}
	start := len(dst)
	dst = encoding.AppendCount(encoding.AppendCount(frame.Begin(dst, kind), len(entries)), int(shift))
	dst = encoding.AppendIntegers(encoding.AppendIntegers(dst, c.deltas), c.pages)
	frame.End(dst[start:])
	return dst
}

// DecodeBlock returns the entries of a block, valid until the next call.
func (c *Codec) DecodeBlock(payload []byte) ([]uint64, error) {
	d := codec.Decoder{Data: payload}
	// Distinct entries take at least one bit each, except in a run of equal
	// differences, which uniform fingerprints make short.
	count, shift := d.ReadCount(8*len(payload)+IndexBlockEntryCount), d.ReadCount(page.FingerprintBits)
	c.deltas, c.pages = encoding.ReadIntegers(&d, c.deltas, count), encoding.ReadIntegers(&d, c.pages, count)
	if d.Failed {
		return nil, frame.NewCorruptionError("invalid index block")
	}
	c.entries = encoding.Resize(c.entries, count)
	var key uint64
	for index, delta := range c.deltas {
		key += delta
		c.entries[index] = key<<(shift&63)<<page.NumberBits | c.pages[index]%page.MaxCount
	}
	return c.entries, nil
}

// searchBlock appends the pages that a block lists for the sorted keys of searchIndex. It iterates over the shorter of the two lists.
func (c *Codec) searchBlock(pages []uint32, payload []byte, keys []uint64, keyShift, shift uint32) ([]uint32, error) {
	entries, err := c.DecodeBlock(payload)
	for len(keys) > 0 && len(entries) > 0 {
		if len(keys) > len(entries) {
			if keys = skipBelow(keys, entries[0]>>page.NumberBits<<(keyShift&63)); len(keys) == 0 {
				break
			}
		}
		fingerprint := keys[0] >> (keyShift & 63) &^ (1<<(shift&63) - 1)
		for entries, keys = skipBelow(entries, fingerprint<<page.NumberBits), keys[1:]; len(entries) > 0 && entries[0]>>page.NumberBits == fingerprint; entries = entries[1:] {
			pages = append(pages, uint32(entries[0]%page.MaxCount))
		}
	}
	return pages, err
}

// skipBelow returns those of the sorted values that are at least minValue. It is fastest if it skips few.
func skipBelow(values []uint64, minValue uint64) []uint64 {
	const groupSize, maxGroupCount = 8, 8
	for count := 0; count < maxGroupCount && len(values) >= groupSize; count++ {
		if group := (*[groupSize]uint64)(values); group[groupSize-1] >= minValue {
			var skippedCount uint64
			for _, value := range group {
				_, isBelow := bits.Sub64(value, minValue, 0)
				skippedCount += isBelow
			}
			return values[skippedCount:]
		}
		values = values[groupSize:]
	}
	start, _ := slices.BinarySearch(values, minValue)
	return values[start:]
}

// MakeBlockEntry returns the entry of the subject index for an inherited token of a block of the dictionary of column.
func MakeBlockEntry(fingerprint uint64, column int, block uint32) uint64 {
	return fingerprint<<page.NumberBits | uint64(page.FirstBlockNumber+uint32(column)*page.MaxDictionaryBlockCount+block)
}

// IndexBlocksPerDetailFrame index blocks take as long to read as the detail frame of a page.
const IndexBlocksPerDetailFrame = 4
