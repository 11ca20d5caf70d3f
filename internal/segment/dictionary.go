package segment

import (
	"container/list"
	"sync"

	"github.com/zeebo/xxh3"
)

const (
	// The limits of one dictionary. A value beyond them is stored in its pages.
	maxDictionaryBytes      = 4 << 20
	maxDictionaryEntryCount = 1 << 17
	maxDictionaryValueBytes = 8 << 10
	// dictionaryBlockBytes is the decoded size of the unit that a scrub rewrites.
	dictionaryBlockBytes = 16 << 10
	candidateSlotCount   = 1 << 14
)

// dictionary is the decoded dictionary of one symbol column. ID 0 is unused.
type dictionary struct {
	stringList
	// witnesses holds for each ID the number of the first page that uses it.
	witnesses []uint64
	// blockStarts holds the first ID of each block, then the number of IDs.
	blockStarts []uint32
}

func (d *dictionary) getSizeBytes() int64 {
	return int64(cap(d.text) + 8*cap(d.spans) + 8*cap(d.witnesses))
}

// dictionaryBuilder assigns the dictionary IDs of one symbol column.
type dictionaryBuilder struct {
	values    interner
	witnesses []uint64
	// candidates remembers values that only one subject has used, as the high
	// half of their hash and the low half of the fingerprint of that subject.
	candidates [candidateSlotCount]uint64
}

func (b *dictionaryBuilder) reset() {
	b.values.reset()
	b.witnesses = append(b.witnesses[:0], 0)
	clear(b.candidates[:])
}

// admit returns the ID of value, which a row with subjects uses in pageNumber,
// or 0 if the page must store it. A value that only one subject uses, such as
// the resource of a phone, stays in the page with the rows of that subject.
func (b *dictionaryBuilder) admit(value []byte, subjects []uint64, pageNumber int) uint32 {
	if len(value) == 0 || len(value) > maxDictionaryValueBytes {
		return 0
	}
	id, hash := b.values.find(value)
	if id != 0 || len(b.values.text) >= maxDictionaryBytes || len(b.values.spans) >= maxDictionaryEntryCount {
		return id
	}
	if len(subjects) > 0 {
		valueHash := xxh3.Hash(value)
		slot, candidate := &b.candidates[valueHash%candidateSlotCount], valueHash>>32<<32|uint64(uint32(subjects[0]))
		if *slot>>32 != candidate>>32 || *slot == candidate {
			*slot = candidate
			return 0
		}
	}
	b.witnesses = append(b.witnesses, uint64(pageNumber))
	return b.values.insert(value, hash)
}

// appendDictionaryBlock appends a frame with the entries from firstID on, whose
// spans are adjacent in text.
func (c *columnCodec) appendDictionaryBlock(dst []byte, column, firstID int, text []byte, spans []span, witnesses []uint64) []byte {
	start := len(dst)
	dst = appendCount(appendCount(beginFrame(dst, frameDictionary), column), firstID)
	dst = appendIntegers(c.appendStrings(dst, text, spans), witnesses)
	endFrame(dst[start:])
	return dst
}

// readDictionaryBlock appends the entries of a block to target.
func (c *columnCodec) readDictionaryBlock(payload []byte, target *dictionary) (column, firstID int, err error) {
	d := decoder{data: payload}
	column, firstID = d.readCount(symbolColumnCount-1), d.readCount(maxDictionaryEntryCount)
	previousCount := len(target.spans)
	c.readStrings(&d, &target.stringList, maxDictionaryEntryCount-firstID)
	c.references = d.readIntegers(c.references, len(target.spans)-previousCount)
	if d.failed || len(target.text) > 2*maxDictionaryBytes {
		return 0, 0, newCorruptionError("invalid dictionary block")
	}
	target.witnesses = append(target.witnesses, c.references...)
	return column, firstID, nil
}

// readDictionary reads all blocks of a dictionary. The caller holds the read lock.
func (f *File) readDictionary(column int) (*dictionary, error) {
	reader := acquireBlockReader()
	defer releaseBlockReader(reader)
	blocks := f.Header().Dictionaries[column]
	loaded := &dictionary{stringList: stringList{spans: []span{{}}}, witnesses: []uint64{0}, blockStarts: []uint32{1}}
	loaded.text = make([]byte, 0, min(int(blocks.Count)*(dictionaryBlockBytes+256), maxDictionaryBytes))
	for block := range blocks.Count {
		payload, _, err := f.readBlock(reader, blocks, frameDictionary, block)
		if err != nil {
			return nil, err
		}
		storedColumn, firstID, err := reader.columns.readDictionaryBlock(payload, loaded)
		if err != nil {
			return nil, err
		}
		if storedColumn != column || uint32(firstID) != loaded.blockStarts[block] {
			return nil, newCorruptionError("block %d of dictionary %d starts at ID %d", block, column, firstID)
		}
		loaded.blockStarts = append(loaded.blockStarts, uint32(len(loaded.spans)))
	}
	return loaded, nil
}

// getDictionary is readDictionary through the cache.
func (f *File) getDictionary(column int) (*dictionary, error) {
	key := cacheKey{f, column}
	if cached := f.cache.get(key); cached != nil {
		return cached, nil
	}
	loaded, err := f.readDictionary(column)
	if err != nil {
		return nil, err
	}
	return f.cache.add(key, loaded), nil
}

// Cache keeps the most recently used dictionaries of many files.
type Cache struct {
	mutex                    sync.Mutex
	capacityBytes, sizeBytes int64
	elements                 map[cacheKey]*list.Element
	recency                  list.List
}

type cacheKey struct {
	file   *File
	column int
}

type cacheEntry struct {
	key   cacheKey
	value *dictionary
}

// NewCache returns a Cache that holds at most capacityBytes.
func NewCache(capacityBytes int64) *Cache {
	return &Cache{capacityBytes: capacityBytes, elements: map[cacheKey]*list.Element{}}
}

func (c *Cache) get(key cacheKey) *dictionary {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.elements[key]
	if element == nil {
		return nil
	}
	c.recency.MoveToFront(element)
	return element.Value.(cacheEntry).value
}

// add stores value and returns it, or the value that another caller stored first.
func (c *Cache) add(key cacheKey, value *dictionary) *dictionary {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element := c.elements[key]; element != nil {
		return element.Value.(cacheEntry).value
	}
	c.elements[key] = c.recency.PushFront(cacheEntry{key, value})
	for c.sizeBytes += value.getSizeBytes(); c.sizeBytes > c.capacityBytes; {
		c.removeElement(c.recency.Back())
	}
	return value
}

func (c *Cache) removeElement(element *list.Element) {
	entry := c.recency.Remove(element).(cacheEntry)
	c.sizeBytes -= entry.value.getSizeBytes()
	delete(c.elements, entry.key)
}

func (c *Cache) removeFile(file *File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for column := range symbolColumnCount {
		if element := c.elements[cacheKey{file, column}]; element != nil {
			c.removeElement(element)
		}
	}
}
