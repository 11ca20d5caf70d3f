package build

import (
	"github.com/torvik/tombline/internal/stores/segment/page"
)

const (
	// A segment with fewer than about minGapPageCount pages stores no gaps: searching all of them takes milliseconds.
	minGapPageCount = 512
	typicalRowBytes = 32
)

// useTracker collects the page.UseGaps of a dictionary.
type useTracker struct {
	isEnabled bool
	gaps      []page.UseGaps
	// boundIndexes holds for each element of gaps the index of the start of its open gap, or its length if all are closed.
	boundIndexes []uint8
	// gapStarts holds the start of each open gap, which gaps lacks until getGaps, or page.EndOfPages. Most uses touch nothing else.
	gapStarts []uint32
}

// expectRows announces rowCount rows. Before the first page it decides how large the dictionaries may be, and whether they get gaps.
// A Writer with OnPage may receive many more rows.
func (w *Writer) expectRows(rowCount int64) {
	for column := 0; column < page.SymbolColumnCount && len(w.pages) == 0; column++ {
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
		t.gaps, t.boundIndexes, t.gapStarts = append(t.gaps, page.UseGaps{}), append(t.boundIndexes, uint8(len(page.UseGaps{}))), append(t.gapStarts, page.EndOfPages)
	}
	for len(t.gaps) < entryCount {
		t.gaps = append(t.gaps, page.UseGaps{0, page.EndOfPages, page.EndOfPages, page.EndOfPages, page.EndOfPages, page.EndOfPages})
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
		if int(index+2) == len(page.UseGaps{}) {
			gapStarts[id] = page.EndOfPages
		}
	}
}

func (t *useTracker) reset() {
	*t = useTracker{gaps: t.gaps[:0], boundIndexes: t.boundIndexes[:0], gapStarts: t.gapStarts[:0]}
}

func (t *useTracker) getGaps(firstID, endID int) []page.UseGaps {
	if !t.isEnabled {
		return nil
	}
	for id := firstID; id < endID; id++ {
		if index := t.boundIndexes[id]; int(index) < len(page.UseGaps{}) {
			t.gaps[id][index] = t.gapStarts[id]
		}
	}
	return t.gaps[firstID:endID]
}
