package build

import (
	"cmp"
	"math"
	"slices"
	"unsafe"

	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

const (
	// maxUnionBytes bounds the union of the dictionaries of one column of a merge, counted as in
	// Header.DictionaryBytes. Further entries are read when a page uses them, through a cache of the same size.
	maxUnionBytes = 48 << 20
	// UnloadedSymbol stands for an entry outside the union.
	UnloadedSymbol = math.MaxUint32
	// admittedSymbol marks a symbol that is a dictionary ID of the Writer.
	admittedSymbol = 1 << 30
)

// internDictionaries loads the union of the dictionaries of inputs. A concurrent scrub
// only blanks dictionary entries, so these copies stay valid for every page. The first input whose large values
// do not fit beside those of the earlier ones gets ErrTooManyLargeValues.
func (w *Writer) internDictionaries(inputs []*mergeInput) error {
	maxBytes := cmp.Or(w.options.unionBytes, maxUnionBytes)
	blocks := &segment.NewCache(int64(maxBytes)).Dictionaries
	remainingLargeBytes := MaxLargeValueBytes
	return w.loadSymbols(func(column int, values *encoding.Interner) error {
		for _, in := range inputs {
			in.blocks = blocks
			internLarge := func(value []byte) (uint32, error) {
				if w.dictionaries[column].expectLargeValue(value, minLargeValueUseCount) {
					if remainingLargeBytes -= len(value); remainingLargeBytes < 0 && in.index > 0 {
						return 0, ErrTooManyLargeValues
					}
				}
				return values.Intern(value), nil
			}
			if err := in.file.WithSharedLock(func() (err error) {
				in.page.Dictionaries[column] = in.file.NewDictionary(column)
				in.symbols[column], err = InternDictionary(in.file, column, values, maxBytes, internLarge)
				return err
			}); err != nil {
				return in.wrapError(err)
			}
		}
		return nil
	})
}

// InternDictionary adds the entries of the dictionary of column to values while that has less than maxBytes, and returns for
// each ID its index there or UnloadedSymbol. internLarge returns that of a large value. It requires the read lock.
func InternDictionary(f *segment.File, column int, values *encoding.Interner, maxBytes int, internLarge func(value []byte) (uint32, error)) (symbols []uint32, err error) {
	reader := segment.AcquireBlockReader()
	defer segment.ReleaseBlockReader(reader)
	blockCount := f.Header().Dictionaries[column].Count
	symbols = make([]uint32, 0, blockCount*page.DictionaryBlockSize)
	var decoded page.DictionaryBlock
	for block := range blockCount {
		if err := f.ReadDictionaryBlock(reader, &decoded, column, block); err != nil {
			return nil, err
		}
		hasRoom := getDictionaryBytes(&values.StringList) < maxBytes
		if hasRoom && !slices.ContainsFunc(decoded.Spans[:], func(s encoding.Span) bool { return s.Length() > maxSmallValueBytes }) {
			symbols = values.InternAll(symbols, decoded.Text, decoded.Spans[:])
			continue
		}
		for id := range uint32(page.DictionaryBlockSize) {
			var symbol uint32
			switch value := decoded.Get(id); {
			case IsLargeValue(value):
				if symbol, err = internLarge(value); err != nil {
					return nil, err
				}
			case hasRoom:
				symbol = values.Intern(value)
			case len(value) > 0:
				known, _ := values.Find(value)
				symbol = cmp.Or(known, UnloadedSymbol)
			}
			symbols = append(symbols, symbol)
		}
	}
	return symbols, nil
}

// translateSymbols gives the rows of the page the symbols of the Writer. A value that it lacks becomes an
// inline symbol, and one in its dictionary an admittedSymbol.
// It requires the read lock.
func (in *mergeInput) translateSymbols() error {
	p := &in.page
	for column, symbols := range in.symbols {
		for index := range p.Rows {
			symbol := &p.Rows[index].Symbols[column]
			switch {
			case *symbol >= page.InlineSymbol:
				if value := p.GetSymbol(column, *symbol); len(value) == 0 {
					*symbol = 0
				} else if known, _ := in.tables[column].values.Find(value); known != 0 {
					*symbol = known
				}
			case symbols[*symbol] != UnloadedSymbol:
				*symbol = symbols[*symbol]
			default:
				block, err := in.loadDictionaryBlock(column, *symbol/page.DictionaryBlockSize)
				if err != nil {
					return err
				}
				*symbol = page.InlineSymbol | p.InlineSymbols[column].Add(block.Get(*symbol))
			}
		}
		// The cache misses of this loop overlap, unlike those between the rows of several inputs.
		ids := in.tables[column].ids
		for index := range p.Rows {
			if symbol := &p.Rows[index].Symbols[column]; *symbol < page.InlineSymbol {
				id := uint64(ids[*symbol])
				*symbol = uint32(encoding.SelectWord(encoding.CompareWords(id, 0), uint64(*symbol), admittedSymbol|id))
			}
		}
	}
	return nil
}

func (in *mergeInput) loadDictionaryBlock(column int, number uint32) (*page.DictionaryBlock, error) {
	key := segment.CacheKey{File: in.file, Slot: column*page.MaxDictionaryBlockCount + int(number)}
	if cached := in.blocks.Get(key); cached != nil {
		return cached.(*page.DictionaryBlock), nil
	}
	reader, block := segment.AcquireBlockReader(), new(page.DictionaryBlock)
	defer segment.ReleaseBlockReader(reader)
	if err := in.file.ReadDictionaryBlock(reader, block, column, number); err != nil {
		return nil, err
	}
	in.blocks.Add(key, block, int64(cap(block.Text)+cap(block.Gaps)*int(unsafe.Sizeof(page.UseGaps{}))+int(unsafe.Sizeof(*block))))
	return block, nil
}
