package segment

import (
	"slices"
	"sync/atomic"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// NewDictionary returns a dictionary for column that has no loaded block and is not in the Cache.
func (f *File) NewDictionary(column int) *page.Dictionary {
	return &page.Dictionary{Blocks: make([]atomic.Pointer[page.DictionaryBlock], f.Header().Dictionaries[column].Count)}
}

// GetDictionary returns the shared dictionary of column. A patch discards it.
// It requires the read lock.
func (f *File) GetDictionary(column int) *page.Dictionary {
	key := CacheKey{f, column}
	if cached := f.Cache.Dictionaries.Get(key); cached != nil {
		return cached.(*page.Dictionary)
	}
	d := f.NewDictionary(column)
	// A search reads a few blocks of each of hundreds of runs, so only those count.
	d.ChargeBytes = func(sizeBytes int64) { f.Cache.Dictionaries.Grow(key, d, sizeBytes) }
	return f.Cache.Dictionaries.Add(key, d, int64(8*len(d.Blocks)+CacheEntryOverheadBytes)).(*page.Dictionary)
}

// ReadDictionaryBlock reads a block of the dictionary of column into decoded, without the Cache. It requires the read lock.
func (f *File) ReadDictionaryBlock(reader *BlockReader, decoded *page.DictionaryBlock, column int, block uint32) error {
	payload, _, err := f.ReadBlock(reader, f.Header().Dictionaries[column], frame.KindDictionary, block)
	if err != nil {
		return err
	}
	return page.DecodeExpectedBlock(&reader.Columns, decoded, payload, column, block)
}

// LoadDictionaryBlock returns a block of d, the dictionary of column, and reads it if necessary.
// It requires the read lock.
func (f *File) LoadDictionaryBlock(d *page.Dictionary, column int, block uint32) (*page.DictionaryBlock, error) {
	if loaded := d.Blocks[block].Load(); loaded != nil {
		return loaded, nil
	}
	reader := AcquireBlockReader()
	defer ReleaseBlockReader(reader)
	loaded := new(page.DictionaryBlock)
	if err := f.ReadDictionaryBlock(reader, loaded, column, block); err != nil {
		return nil, err
	}
	return d.AddBlock(block, loaded), nil
}

// LoadDictionary is GetDictionary with all blocks loaded. It requires the read lock.
func (f *File) LoadDictionary(column int) (*page.Dictionary, error) {
	d := f.GetDictionary(column)
	var missing []uint32
	for block := range d.Blocks {
		if d.Blocks[block].Load() == nil {
			missing = append(missing, uint32(block))
		}
	}
	return d, f.loadDictionaryBlocks(d, column, missing)
}

// loadDictionaryBlocks is LoadDictionaryBlock for the sorted blocks. It reads nearby ones together.
// It requires the read lock.
func (f *File) loadDictionaryBlocks(d *page.Dictionary, column int, blocks []uint32) error {
	if len(blocks) == 0 {
		return nil
	}
	reader := AcquireBlockReader()
	defer ReleaseBlockReader(reader)
	window := frame.ReadWindow{File: f.Frames, Data: reader.Buffer[:0]}
	defer func() { reader.Buffer = window.Data }()
	extents, err := f.ReadExtents(&window, nil, f.Header().Dictionaries[column], blocks)
	for index := 0; err == nil && index < len(blocks); index++ {
		var payload []byte
		loaded := new(page.DictionaryBlock)
		if payload, err = window.ReadPayload(frame.KindDictionary, extents[index:]); err == nil {
			err = page.DecodeExpectedBlock(&reader.Columns, loaded, payload, column, blocks[index])
		}
		if err == nil {
			d.AddBlock(blocks[index], loaded)
		}
	}
	return err
}

// loadSymbols is DecodeRows for rows that are decoded already.
// It requires the read lock.
func (f *File) loadSymbols(p *page.Page, columns page.Columns, selected []uint16) error {
	for column, d := range p.Dictionaries {
		if columns&(1<<column) == 0 || d.LoadedCount.Load() == int64(len(d.Blocks)) {
			continue
		}
		var missing []uint32
		// A scan that has read half of the blocks reads the rest, which ends these checks.
		for block := 0; block < len(d.Blocks) && 2*d.LoadedCount.Load() > int64(len(d.Blocks)); block++ {
			if d.Blocks[block].Load() == nil {
				missing = append(missing, uint32(block))
			}
		}
		for _, index := range selected {
			if id := p.Rows[index].Symbols[column]; id&page.InlineSymbol == 0 && d.Blocks[id/page.DictionaryBlockSize].Load() == nil {
				missing = append(missing, id/page.DictionaryBlockSize)
			}
		}
		slices.Sort(missing)
		if err := f.loadDictionaryBlocks(d, column, slices.Compact(missing)); err != nil {
			return err
		}
	}
	return nil
}

// TokenFinder sets the Subjects of row and their counts. It must give the same inherited
// tokens for the life of a file, and at least those that the rows of a Builder have. nil finds none.
type TokenFinder func(row *record.Row)

// AppendTokens appends the fingerprints of the inherited tokens of value. scratch is a buffer.
func (find TokenFinder) AppendTokens(dst []uint64, scratch *record.Row, column int, value []byte) []uint64 {
	if find == nil || column >= page.TokenColumnCount || len(value) == 0 {
		return dst
	}
	*scratch = page.MakeSymbolRow(column, value, scratch.Subjects)
	find(scratch)
	*page.GetSymbolField(scratch, column) = nil
	return page.AppendFingerprints(dst, scratch.Subjects[len(scratch.Subjects)-int(scratch.InheritedTokenCount):])
}
