package segment

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	// A segment with fewer than about minGapPageCount pages stores no gaps: searching all of them takes milliseconds.
	minGapPageCount = 512
	typicalRowBytes = 32
	// endOfPages ends a gap after the last use.
	endOfPages = math.MaxUint32
)

// useGaps holds the start and the end of each of the first three ranges of pages, after the first use of a
// dictionary entry, that do not use it. That leaves few pages to search for the next use of an entry
// that is rare, or that only the three signals of one subject use.
type useGaps [6]uint32

// useTracker collects the useGaps of a dictionary.
type useTracker struct {
	isEnabled bool
	gaps      []useGaps
	// boundIndexes holds for each element of gaps the index of the start of its open gap, or its length if all are closed.
	boundIndexes []uint8
	// gapStarts holds the start of each open gap, which gaps lacks until getGaps, or endOfPages. Most uses touch nothing else.
	gapStarts []uint32
}

// expectRows announces rowCount rows. Before the first page it decides how large the dictionaries may be, and whether they get gaps.
// A Writer with OnPage may receive many more rows.
func (w *Writer) expectRows(rowCount int64) {
	for column := 0; column < symbolColumnCount && len(w.pages) == 0; column++ {
		w.dictionaries[column].maxBytes = int(min(max(rowCount*dictionaryBytesPerRow, minDictionaryBytes), maxDictionaryBytes))
		w.dictionaries[column].isEnabled = w.OnPage != nil || rowCount*typicalRowBytes >= minGapPageCount*int64(w.options.PageBytes)
	}
}

// addUses records that the page with number, which follows those of earlier calls, uses ids. It is
// the first use of each new one of the entryCount entries.
func (t *useTracker) addUses(ids []uint64, number uint32, entryCount int) {
	if !t.isEnabled {
		return
	}
	if len(t.gaps) == 0 {
		t.gaps, t.boundIndexes, t.gapStarts = append(t.gaps, useGaps{}), append(t.boundIndexes, uint8(len(useGaps{}))), append(t.gapStarts, endOfPages)
	}
	for len(t.gaps) < entryCount {
		t.gaps = append(t.gaps, useGaps{0, endOfPages, endOfPages, endOfPages, endOfPages, endOfPages})
		t.boundIndexes, t.gapStarts = append(t.boundIndexes, 0), append(t.gapStarts, number)
	}
	gapStarts := t.gapStarts
	for _, id := range ids {
		start := gapStarts[id]
		if gapStarts[id] = max(start, number+1); number <= start {
			continue
		}
		index := t.boundIndexes[id]
		t.gaps[id][index], t.gaps[id][index+1], t.boundIndexes[id] = start, number, index+2
		if int(index+2) == len(useGaps{}) {
			gapStarts[id] = endOfPages
		}
	}
}

func (t *useTracker) reset() {
	*t = useTracker{gaps: t.gaps[:0], boundIndexes: t.boundIndexes[:0], gapStarts: t.gapStarts[:0]}
}

func (t *useTracker) getGaps(firstID, endID int) []useGaps {
	if !t.isEnabled {
		return nil
	}
	for id := firstID; id < endID; id++ {
		if index := t.boundIndexes[id]; int(index) < len(useGaps{}) {
			t.gaps[id][index] = t.gapStarts[id]
		}
	}
	return t.gaps[firstID:endID]
}

// appendGaps appends a column for each bound: 0 for endOfPages, else 1 plus its distance from the
// previous bound or the first use. A bound before the first use is raised to it.
func (c *columnCodec) appendGaps(dst []byte, firstUses []uint32, gaps []useGaps) []byte {
	var previous [dictionaryBlockSize]uint32
	copy(previous[:], firstUses)
	c.references = resize(c.references, len(gaps))
	for boundIndex := range len(useGaps{}) {
		for index := range gaps {
			bound := max(gaps[index][boundIndex], previous[index])
			if c.references[index], previous[index] = uint64(bound-previous[index])+1, bound; bound == endOfPages {
				c.references[index] = 0
			}
		}
		dst = appendIntegers(dst, c.references)
	}
	return dst
}

// readGaps sets the gaps of block, whose first uses are decoded.
func (c *columnCodec) readGaps(d *codec.Decoder, block *dictionaryBlock) {
	if block.gaps = block.gaps[:0]; len(d.Data) == 0 {
		return
	}
	previous := block.firstUses
	block.gaps = slices.Grow(block.gaps, block.count)[:block.count]
	for boundIndex := range len(useGaps{}) {
		c.references = readIntegers(d, c.references, block.count)
		for index, code := range c.references {
			if previous[index] += uint32(code - 1); code == 0 {
				previous[index] = endOfPages
			}
			block.gaps[index][boundIndex] = previous[index]
		}
	}
}

// appendUseRanges appends ranges of pages that cover every use of the entry with index.
func (b *dictionaryBlock) appendUseRanges(dst []span, index uint32) []span {
	start := b.firstUses[index]
	for bound := 0; len(b.gaps) > 0 && bound < len(useGaps{}); bound += 2 {
		dst, start = append(dst, span{start, b.gaps[index][bound]}), b.gaps[index][bound+1]
	}
	return append(dst, span{start, endOfPages})
}

// listDataPages yields in order the page numbers in ranges, up to the last page with rows other than link rows.
func (h *Header) listDataPages(ranges []span) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		var number, end uint32
		for _, summary := range h.Signals[:len(record.Signals)] {
			end = max(end, summary.EndPage)
		}
		for _, pages := range slices.SortedFunc(slices.Values(ranges), func(first, second span) int { return cmp.Compare(first.start, second.start) }) {
			for number = max(number, pages.start); number < min(pages.end, end); number++ {
				if !yield(number) {
					return
				}
			}
		}
	}
}
