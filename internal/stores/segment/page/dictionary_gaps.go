package page

import (
	"math"
	"slices"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
)

const (
	// EndOfPages ends a gap after the last use.
	EndOfPages = math.MaxUint32
)

// UseGaps holds the start and the end of each of the first three ranges of pages, after the first use of a
// dictionary entry, that do not use it. That leaves few pages to search for the next use of an entry
// that is rare, or that only the three signals of one subject use.
type UseGaps [6]uint32

// appendGaps appends a column for each bound: 0 for EndOfPages, else 1 plus its distance from the
// previous bound or the first use. A bound before the first use is raised to it.
func appendGaps(c *encoding.ColumnCodec, dst []byte, firstUses []uint32, gaps []UseGaps) []byte {
	var previous [DictionaryBlockSize]uint32
	copy(previous[:], firstUses)
	c.References = encoding.Resize(c.References, len(gaps))
	for boundIndex := range len(UseGaps{}) {
		for index := range gaps {
			bound := max(gaps[index][boundIndex], previous[index])
			if c.References[index], previous[index] = uint64(bound-previous[index])+1, bound; bound == EndOfPages {
				c.References[index] = 0
			}
		}
		dst = encoding.AppendIntegers(dst, c.References)
	}
	return dst
}

// readGaps sets the gaps of block, whose first uses are decoded.
func readGaps(c *encoding.ColumnCodec, d *codec.Decoder, block *DictionaryBlock) {
	if block.Gaps = block.Gaps[:0]; len(d.Data) == 0 {
		return
	}
	previous := block.FirstUses
	block.Gaps = slices.Grow(block.Gaps, block.Count)[:block.Count]
	for boundIndex := range len(UseGaps{}) {
		c.References = encoding.ReadIntegers(d, c.References, block.Count)
		for index, code := range c.References {
			if previous[index] += uint32(code - 1); code == 0 {
				previous[index] = EndOfPages
			}
			block.Gaps[index][boundIndex] = previous[index]
		}
	}
}

// AppendUseRanges appends ranges of pages that cover every use of the entry with index.
func (b *DictionaryBlock) AppendUseRanges(dst []encoding.Span, index uint32) []encoding.Span {
	start := b.FirstUses[index]
	for bound := 0; len(b.Gaps) > 0 && bound < len(UseGaps{}); bound += 2 {
		dst, start = append(dst, encoding.Span{Start: start, End: b.Gaps[index][bound]}), b.Gaps[index][bound+1]
	}
	return append(dst, encoding.Span{Start: start, End: EndOfPages})
}
