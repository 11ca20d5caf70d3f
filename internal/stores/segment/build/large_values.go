package build

import (
	"errors"
	"hash/maphash"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

const (
	maxSmallValueBytes = 4 << 10
	// A large value with fewer than minLargeValueUseCount rows is stored in their pages, and takes no memory.
	minLargeValueUseCount = 3
	// MaxLargeValueBytes bounds the distinct large values that a round or a merge combines. It is half of the default Cache.
	MaxLargeValueBytes = 32 << 20
	// maxLargeDictionaryBytes exceeds the large values of any range of a log. Only a salvage can reach it.
	maxLargeDictionaryBytes = 128 << 20
	// A dictionary block ends beyond maxDictionaryBlockBytes, so large values take at most largeEntryCount IDs with the skipped ones.
	maxDictionaryBlockBytes = page.DictionaryBlockSize * maxSmallValueBytes
	largeEntryCount         = (maxLargeDictionaryBytes + maxDictionaryBytes) / maxSmallValueBytes
)

// ErrTooManyLargeValues means that the inputs of a round or a merge exceed its limit on large values.
var ErrTooManyLargeValues = errors.New("the inputs have too many distinct resources, scopes and names above 4 KiB")

// IsLargeValue reports whether value, a resource, scope or name, exceeds maxSmallValueBytes.
func IsLargeValue(value []byte) bool { return len(value) > maxSmallValueBytes }

// MeasureLargeValues returns the most that the large values of rows take in a segment.
func MeasureLargeValues(rows []record.Row) (byteCount int) {
	var previous [page.SymbolColumnCount][]byte
	for index := range rows {
		for column, value := range [...][]byte{rows[index].Resource, rows[index].Scope, rows[index].Name} {
			if IsLargeValue(value) && !encoding.IsSameSlice(value, previous[column]) {
				byteCount, previous[column] = byteCount+len(value), value
			}
		}
	}
	return (minLargeValueUseCount - 1) * byteCount
}

// largeEntries is the state of a dictionaryBuilder for large values.
type largeEntries struct {
	// largeUseCounts holds the number of rows by the hash of their value.
	largeUseCounts map[uint64]int
	// largeBytes is the size of those that are admitted.
	largeBytes int
}

func (b *dictionaryBuilder) getLargeUseCount(value []byte) int {
	return b.largeUseCounts[maphash.Bytes(b.values.Seed, value)]
}

// expectLargeValue announces rowCount further rows with value, and reports whether they make it an entry.
func (b *dictionaryBuilder) expectLargeValue(value []byte, rowCount int) (isNewEntry bool) {
	if b.largeUseCounts == nil {
		b.largeUseCounts = map[uint64]int{}
	}
	hash := maphash.Bytes(b.values.Seed, value)
	previousCount := b.largeUseCounts[hash]
	b.largeUseCounts[hash] += rowCount
	return previousCount < minLargeValueUseCount && previousCount+rowCount >= minLargeValueUseCount
}

// getNextID returns the ID for a new entry. It skips the rest of a block beyond maxDictionaryBlockBytes.
func (b *dictionaryBuilder) getNextID() int {
	firstID := (len(b.values.Spans) - 1) / page.DictionaryBlockSize * page.DictionaryBlockSize
	if len(b.values.Text)-int(b.values.Spans[firstID].Start) > maxDictionaryBlockBytes {
		return firstID + page.DictionaryBlockSize
	}
	return len(b.values.Spans)
}

// AddSharedSymbol appends a value that rows of the input share, and returns its index.
func (b *Builder) AddSharedSymbol(column int, value []byte) uint32 {
	index := b.Symbols[column].Add(value)
	if IsLargeValue(value) {
		b.LargeSymbols[column] = append(b.LargeSymbols[column], index)
	}
	return index
}

// expectLargeValues announces the shared large values of b to the dictionaries.
func (w *Writer) expectLargeValues(b *Builder) {
	for column, largeSymbols := range b.LargeSymbols {
		if len(largeSymbols) == 0 {
			continue
		}
		rowCounts := make([]uint32, len(b.Symbols[column].Spans))
		for tableIndex := range b.Tables {
			t, useCount := &b.Tables[tableIndex], uint32(1)
			// Each metric has its own copy of a scope. Only in a dictionary block do those share their text and their index entries.
			if record.Signals[tableIndex] == record.Metrics && column == page.SymbolScope {
				useCount = minLargeValueUseCount
			}
			for _, r := range t.rows {
				rowCounts[t.getPackedRow(r.start).symbols[column]] += useCount
			}
		}
		dictionary, addedBytes := &w.dictionaries[column], 0
		for _, symbol := range largeSymbols {
			if value := b.Symbols[column].Get(symbol); dictionary.expectLargeValue(value, int(rowCounts[symbol])) {
				addedBytes += len(value)
			}
		}
		dictionary.values.Text = slices.Grow(dictionary.values.Text, addedBytes)
	}
}
