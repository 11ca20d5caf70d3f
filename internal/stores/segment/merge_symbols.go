package segment

import (
	"cmp"
	"math"
	"slices"
	"unsafe"
)

const (
	// maxUnionBytes bounds the union of the dictionaries of one column of a merge, counted as in
	// Header.DictionaryBytes. Further entries are read when a page uses them, through a cache of the same size.
	maxUnionBytes = 48 << 20
	// unloadedSymbol stands for an entry outside the union.
	unloadedSymbol = math.MaxUint32
	// admittedSymbol marks a symbol that is a dictionary ID of the Writer.
	admittedSymbol = 1 << 30
)

// internDictionaries loads the union of the dictionaries of inputs. A concurrent scrub
// only blanks dictionary entries, so these copies stay valid for every page. The first input whose large values
// do not fit beside those of the earlier ones gets ErrTooManyLargeValues.
func (w *Writer) internDictionaries(inputs []*mergeInput) error {
	maxBytes := cmp.Or(w.options.unionBytes, maxUnionBytes)
	blocks := &NewCache(int64(maxBytes)).dictionaries
	remainingLargeBytes := MaxLargeValueBytes
	return w.loadSymbols(func(column int, values *interner) error {
		for _, in := range inputs {
			in.blocks = blocks
			internLarge := func(value []byte) (uint32, error) {
				if w.dictionaries[column].expectLargeValue(value, minLargeValueUseCount) {
					if remainingLargeBytes -= len(value); remainingLargeBytes < 0 && in.index > 0 {
						return 0, ErrTooManyLargeValues
					}
				}
				return values.intern(value), nil
			}
			if err := in.file.withSharedLock(func() error { return in.internDictionary(column, values, maxBytes, internLarge) }); err != nil {
				return in.wrapError(err)
			}
		}
		return nil
	})
}

// The methods below require the read lock.

// internDictionary sets in.symbols for column. internLarge returns the symbol of each large value.
func (in *mergeInput) internDictionary(column int, values *interner, maxBytes int, internLarge func(value []byte) (uint32, error)) (err error) {
	reader := acquireBlockReader()
	defer releaseBlockReader(reader)
	d := in.file.newDictionary(column)
	symbols := make([]uint32, 0, d.getIDLimit())
	var decoded dictionaryBlock
	for block := range uint32(len(d.blocks)) {
		if err := in.file.readDictionaryBlock(reader, &decoded, column, block); err != nil {
			return err
		}
		hasRoom := values.getDictionaryBytes() < maxBytes
		if hasRoom && !slices.ContainsFunc(decoded.spans[:], func(s span) bool { return s.length() > maxSmallValueBytes }) {
			symbols = values.internAll(symbols, decoded.text, decoded.spans[:])
			continue
		}
		for id := range uint32(dictionaryBlockSize) {
			var symbol uint32
			switch value := decoded.get(id); {
			case isLargeValue(value):
				if symbol, err = internLarge(value); err != nil {
					return err
				}
			case hasRoom:
				symbol = values.intern(value)
			case len(value) > 0:
				known, _ := values.find(value)
				symbol = cmp.Or(known, unloadedSymbol)
			}
			symbols = append(symbols, symbol)
		}
	}
	in.page.dictionaries[column], in.symbols[column] = d, symbols
	return nil
}

// translateSymbols gives the rows of the page the symbols of the Writer. A value that it lacks becomes an
// inline symbol, and one in its dictionary an admittedSymbol.
func (in *mergeInput) translateSymbols() error {
	p := &in.page
	for column, symbols := range in.symbols {
		for index := range p.rows {
			symbol := &p.rows[index].symbols[column]
			switch {
			case *symbol >= inlineSymbol:
				if value := p.getSymbol(column, *symbol); len(value) == 0 {
					*symbol = 0
				} else if known, _ := in.tables[column].values.find(value); known != 0 {
					*symbol = known
				}
			case symbols[*symbol] != unloadedSymbol:
				*symbol = symbols[*symbol]
			default:
				block, err := in.loadDictionaryBlock(column, *symbol/dictionaryBlockSize)
				if err != nil {
					return err
				}
				*symbol = inlineSymbol | p.inlineSymbols[column].add(block.get(*symbol))
			}
		}
		// The cache misses of this loop overlap, unlike those between the rows of several inputs.
		ids := in.tables[column].ids
		for index := range p.rows {
			if symbol := &p.rows[index].symbols[column]; *symbol < inlineSymbol {
				id := uint64(ids[*symbol])
				*symbol = uint32(selectWord(compareWords(id, 0), uint64(*symbol), admittedSymbol|id))
			}
		}
	}
	return nil
}

func (in *mergeInput) loadDictionaryBlock(column int, number uint32) (*dictionaryBlock, error) {
	key := cacheKey{in.file, column*maxDictionaryBlockCount + int(number)}
	if cached := in.blocks.get(key); cached != nil {
		return cached.(*dictionaryBlock), nil
	}
	reader, block := acquireBlockReader(), new(dictionaryBlock)
	defer releaseBlockReader(reader)
	if err := in.file.readDictionaryBlock(reader, block, column, number); err != nil {
		return nil, err
	}
	in.blocks.add(key, block, int64(cap(block.text)+cap(block.gaps)*int(unsafe.Sizeof(useGaps{}))+int(unsafe.Sizeof(*block))))
	return block, nil
}
