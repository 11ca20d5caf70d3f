package scan

import (
	"sync/atomic"

	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// uniformity finds out whether a function has one result for a whole dictionary, which saves decoding its
// column. It does so once a scan has tested as many rows as that has entries. A scrub only removes entries.
type uniformity struct {
	rowCount  atomic.Int64
	isClaimed atomic.Bool
	// result is 0 unless it is that of every entry.
	result atomic.Uint64
}

// findCommonResult returns the result of compute, which is never 0, if that is known to be the same for all rows of p,
// and otherwise 0. The caller would test rowCount rows. It requires the read lock.
func (u *uniformity) findCommonResult(f *segment.File, p *page.Page, column, rowCount int, compute func(value []byte) uint64) uint64 {
	if p.CanHaveInlineSymbol(column) {
		return 0
	}
	entryCount := int64(f.Header().Dictionaries[column].Count) * page.DictionaryBlockSize
	if u.rowCount.Load() < entryCount {
		u.rowCount.Add(int64(rowCount))
		return 0
	}
	// The other workers do not wait for the reads of the dictionary.
	if !u.isClaimed.Load() && !u.isClaimed.Swap(true) {
		u.result.Store(evaluateDictionary(f, column, compute))
	}
	return u.result.Load()
}

func evaluateDictionary(f *segment.File, column int, compute func(value []byte) uint64) (common uint64) {
	dictionary, err := f.LoadDictionary(column)
	if err != nil {
		return 0 // The read of a row with that entry reports it.
	}
	for id := range uint32(dictionary.GetIDLimit()) {
		if value := dictionary.Blocks[id/page.DictionaryBlockSize].Load().Get(id); len(value) > 0 {
			result := compute(value)
			if common != 0 && result != common {
				return 0
			}
			common = result
		}
	}
	return common
}
