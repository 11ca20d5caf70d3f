package segment

import (
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	// The limits of one dictionary, apart from its large values. A value beyond them is stored in its pages.
	// Between minDictionaryBytes and maxDictionaryBytes, it may have dictionaryBytesPerRow.
	minDictionaryBytes      = 4 << 20
	maxDictionaryBytes      = 16 << 20
	dictionaryBytesPerRow   = 32
	maxDictionaryEntryCount = 1 << 17
	// Beyond unreservedDictionaryBytes, a value that only one subject uses is not admitted.
	unreservedDictionaryBytes = 1 << 20
	// dictionaryBlockSize entries form the unit that is read and rewritten.
	dictionaryBlockSize = 128
	candidateSlotCount  = 1 << 14
)

// dictionaryBlock holds the entries from a multiple of dictionaryBlockSize on.
// ID 0, an erased entry and the IDs after the last entry are empty.
type dictionaryBlock struct {
	text  []byte
	spans [dictionaryBlockSize]span
	// firstUses holds for each entry the number of the first page that uses it.
	firstUses [dictionaryBlockSize]uint32
	// gaps is empty, or has an element for each entry.
	gaps  []useGaps
	count int
}

func (b *dictionaryBlock) get(id uint32) []byte {
	s := b.spans[id%dictionaryBlockSize]
	return b.text[s.start:s.end:s.end]
}

// dictionary holds the blocks of one symbol column that have been read.
type dictionary struct {
	blocks      []atomic.Pointer[dictionaryBlock]
	loadedCount atomic.Int64
	// chargeBytes, unless nil, receives the size of each block that is added.
	chargeBytes func(sizeBytes int64)
}

func (d *dictionary) getIDLimit() int { return len(d.blocks) * dictionaryBlockSize }

// get returns the value of id, whose block must be loaded.
func (d *dictionary) get(id uint32) []byte { return d.blocks[id/dictionaryBlockSize].Load().get(id) }

// dictionaryBuilder assigns the dictionary IDs of one symbol column.
type dictionaryBuilder struct {
	values    interner
	firstUses []uint32
	maxBytes  int
	useTracker
	largeEntries
	// candidates remembers values that only one subject has used, as the high
	// half of their hash and the low half of the fingerprint of that subject.
	candidates [candidateSlotCount]uint64
}

// getDictionaryBytes returns the decoded size of a dictionary with the values of l.
func (l *stringList) getDictionaryBytes() int { return len(l.text) + 16*len(l.spans) }

func (b *dictionaryBuilder) reset() {
	b.values.reset()
	b.firstUses = append(b.firstUses[:0], 0)
	b.useTracker.reset()
	b.maxBytes, b.largeEntries = minDictionaryBytes, largeEntries{}
	clear(b.candidates[:])
}

// admit returns the ID of value, which a row with subjects uses in pageNumber, or
// 0 if the page must store it. If isDistinct, value is known to have no ID yet.
func (b *dictionaryBuilder) admit(value []byte, isDistinct bool, subjects []uint64, pageNumber int) uint32 {
	if len(value) == 0 || isLargeValue(value) && b.getLargeUseCount(value) < minLargeValueUseCount {
		return 0
	}
	var id, hash uint32
	if !isDistinct {
		id, hash = b.values.find(value)
	}
	nextID := b.getNextID()
	if id != 0 || nextID >= maxDictionaryEntryCount || !b.hasRoomFor(value, subjects) {
		return id
	}
	// A skipped ID is like a blanked entry.
	for len(b.values.spans) < nextID {
		b.values.add(nil)
		b.firstUses = append(b.firstUses, 0)
	}
	if isLargeValue(value) {
		b.largeBytes += len(value)
	}
	b.firstUses = append(b.firstUses, uint32(pageNumber))
	if isDistinct {
		return b.values.add(value)
	}
	return b.values.insert(value, hash)
}

// hasRoomFor reports whether value, which a row with subjects uses, is within the limits. Small values
// that only one subject uses, such as the resources of phones, can fill only a part of the dictionary.
func (b *dictionaryBuilder) hasRoomFor(value []byte, subjects []uint64) bool {
	if isLargeValue(value) {
		return b.largeBytes < maxLargeDictionaryBytes
	}
	smallBytes := len(b.values.text) - b.largeBytes
	if smallBytes >= b.maxBytes || len(b.largeUseCounts) > 0 && len(b.values.spans) >= maxDictionaryEntryCount-largeEntryCount {
		return false
	}
	if len(subjects) > 0 && smallBytes >= unreservedDictionaryBytes {
		valueHash := xxh3.Hash(value)
		slot, candidate := &b.candidates[valueHash%candidateSlotCount], valueHash>>32<<32|uint64(uint32(subjects[0]))
		if *slot>>32 != candidate>>32 || *slot == candidate {
			*slot = candidate
			return false
		}
	}
	return true
}

// appendDictionaryBlock appends a frame with the entries of a block, whose spans
// are adjacent in text.
func (c *columnCodec) appendDictionaryBlock(dst []byte, column, block int, text []byte, spans []span, firstUses []uint32, gaps []useGaps) []byte {
	c.references = c.references[:0]
	for _, firstUse := range firstUses {
		c.references = append(c.references, uint64(firstUse))
	}
	start := len(dst)
	dst = appendCount(appendCount(beginFrame(dst, frameDictionary), column), block)
	dst = c.appendGaps(appendIntegers(c.appendStrings(dst, text, spans), c.references), firstUses, gaps)
	endFrame(dst[start:])
	return dst
}

// decodeDictionaryBlock decodes payload into the memory of decoded.
func (c *columnCodec) decodeDictionaryBlock(decoded *dictionaryBlock, payload []byte) (column, block int, err error) {
	d := codec.Decoder{Data: payload}
	column, block = d.ReadCount(symbolColumnCount-1), d.ReadCount(maxDictionaryEntryCount/dictionaryBlockSize-1)
	list := stringList{text: decoded.text[:0], spans: decoded.spans[:0]}
	c.readStrings(&d, &list, dictionaryBlockSize)
	decoded.text, decoded.count = list.text, len(list.spans)
	clear(decoded.spans[decoded.count:])
	c.references = readIntegers(&d, c.references, decoded.count)
	for index, firstUse := range c.references {
		decoded.firstUses[index] = uint32(firstUse)
	}
	if c.readGaps(&d, decoded); d.Failed {
		return 0, 0, newCorruptionError("invalid dictionary block")
	}
	return column, block, nil
}

// The methods below require the read lock.

func (f *File) newDictionary(column int) *dictionary {
	return &dictionary{blocks: make([]atomic.Pointer[dictionaryBlock], f.Header().Dictionaries[column].Count)}
}

// getDictionary returns the shared dictionary of column. A patch discards it.
func (f *File) getDictionary(column int) *dictionary {
	key := cacheKey{f, column}
	if cached := f.cache.dictionaries.get(key); cached != nil {
		return cached.(*dictionary)
	}
	d := f.newDictionary(column)
	// A search reads a few blocks of each of hundreds of runs, so only those count.
	d.chargeBytes = func(sizeBytes int64) { f.cache.dictionaries.grow(key, d, sizeBytes) }
	return f.cache.dictionaries.add(key, d, int64(8*len(d.blocks)+cacheEntryOverheadBytes)).(*dictionary)
}

func (f *File) readDictionaryBlock(reader *blockReader, decoded *dictionaryBlock, column int, block uint32) error {
	payload, _, err := f.readBlock(reader, f.Header().Dictionaries[column], frameDictionary, block)
	if err != nil {
		return err
	}
	return reader.columns.decodeExpectedBlock(decoded, payload, column, block)
}

func (c *columnCodec) decodeExpectedBlock(decoded *dictionaryBlock, payload []byte, column int, block uint32) error {
	storedColumn, storedBlock, err := c.decodeDictionaryBlock(decoded, payload)
	if err == nil && (storedColumn != column || uint32(storedBlock) != block) {
		err = newCorruptionError("block %d of dictionary %d is not the referenced one", block, column)
	}
	return err
}

// loadDictionaryBlock returns a block of d, the dictionary of column, and reads it if necessary.
func (f *File) loadDictionaryBlock(d *dictionary, column int, block uint32) (*dictionaryBlock, error) {
	if loaded := d.blocks[block].Load(); loaded != nil {
		return loaded, nil
	}
	reader := acquireBlockReader()
	defer releaseBlockReader(reader)
	loaded := new(dictionaryBlock)
	if err := f.readDictionaryBlock(reader, loaded, column, block); err != nil {
		return nil, err
	}
	return d.addBlock(block, loaded), nil
}

// addBlock returns loaded, or the block that another goroutine has added first.
func (d *dictionary) addBlock(block uint32, loaded *dictionaryBlock) *dictionaryBlock {
	if d.blocks[block].CompareAndSwap(nil, loaded) {
		if d.loadedCount.Add(1); d.chargeBytes != nil {
			d.chargeBytes(int64(cap(loaded.text)) + int64(unsafe.Sizeof(*loaded)+uintptr(cap(loaded.gaps))*unsafe.Sizeof(useGaps{})))
		}
	}
	return d.blocks[block].Load()
}

// loadDictionaryBlocks is loadDictionaryBlock for the sorted blocks. It reads nearby ones together.
func (f *File) loadDictionaryBlocks(d *dictionary, column int, blocks []uint32) error {
	if len(blocks) == 0 {
		return nil
	}
	reader := acquireBlockReader()
	defer releaseBlockReader(reader)
	window := readWindow{file: f, data: reader.buffer[:0]}
	defer func() { reader.buffer = window.data }()
	extents, err := window.readExtents(nil, f.Header().Dictionaries[column], blocks)
	for index := 0; err == nil && index < len(blocks); index++ {
		var payload []byte
		loaded := new(dictionaryBlock)
		if payload, err = window.readPayload(frameDictionary, extents[index:]); err == nil {
			err = reader.columns.decodeExpectedBlock(loaded, payload, column, blocks[index])
		}
		if err == nil {
			d.addBlock(blocks[index], loaded)
		}
	}
	return err
}

// decodeRows decodes columns of the loaded page p, and reads the dictionary blocks
// that the rows with the indexes selected use in them.
func (f *File) decodeRows(p *page, columns Columns, selected []uint16) error {
	if err := f.decodePage(p, columns); err != nil || len(selected) == 0 || p.signal == record.Links {
		return err
	}
	return f.loadSymbols(p, columns, selected)
}

// loadSymbols is decodeRows for rows that are decoded already.
func (f *File) loadSymbols(p *page, columns Columns, selected []uint16) error {
	for column, d := range p.dictionaries {
		if columns&(1<<column) == 0 || d.loadedCount.Load() == int64(len(d.blocks)) {
			continue
		}
		var missing []uint32
		// A scan that has read half of the blocks reads the rest, which ends these checks.
		for block := 0; block < len(d.blocks) && 2*d.loadedCount.Load() > int64(len(d.blocks)); block++ {
			if d.blocks[block].Load() == nil {
				missing = append(missing, uint32(block))
			}
		}
		for _, index := range selected {
			if id := p.rows[index].symbols[column]; id&inlineSymbol == 0 && d.blocks[id/dictionaryBlockSize].Load() == nil {
				missing = append(missing, id/dictionaryBlockSize)
			}
		}
		slices.Sort(missing)
		if err := f.loadDictionaryBlocks(d, column, slices.Compact(missing)); err != nil {
			return err
		}
	}
	return nil
}
