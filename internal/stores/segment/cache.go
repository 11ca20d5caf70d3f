package segment

import (
	"sync"

	"github.com/torvik/tombline/internal/records/record"
)

// Cache keeps what was most recently decoded or derived from many files. A patch
// discards all of it for its file.
type Cache struct {
	// Each has a budget of its own, because one scan can replace all dictionaries or all services.
	dictionaries, services, cells lruCache
	// No patch invalidates these.
	linkFilters linkFilters
}

// NewCache returns a Cache that holds at most capacityBytes of dictionaries, as much
// of service tables and counts, and a quarter of it of cells of count indexes.
func NewCache(capacityBytes int64) *Cache {
	return &Cache{
		dictionaries: lruCache{capacityBytes: capacityBytes},
		services:     lruCache{capacityBytes: capacityBytes},
		cells:        lruCache{capacityBytes: capacityBytes / 4},
	}
}

func (c *Cache) removeFile(file *File) {
	c.dictionaries.removeFile(file)
	c.services.removeFile(file)
	c.cells.removeFile(file)
}

// cacheEntryOverheadBytes approximates the fixed size of an entry and its value.
const cacheEntryOverheadBytes = 256

// The kinds of the slots of Cache.services and Cache.cells. The slot of a dictionary is its symbol column.
const (
	slotServiceTable = iota
	slotServiceBlock
	slotCounts
	slotTotals
	slotServiceCells
)

func getSlot(kind int, signal record.Signal, index uint32) int {
	return int(index)<<6 | int(signal)<<3 | kind
}

// getCached returns the value under key, which it loads if c lacks it. It requires the read lock of key.file.
func getCached[Value any](c *lruCache, key cacheKey, load func() (_ *Value, sizeBytes int, _ error)) (*Value, error) {
	if cached := c.get(key); cached != nil {
		return cached.(*Value), nil
	}
	value, sizeBytes, err := load()
	if err != nil {
		return nil, err
	}
	return c.add(key, value, int64(sizeBytes+cacheEntryOverheadBytes)).(*Value), nil
}

type cacheKey struct {
	file *File
	slot int
}

type cacheEntry struct {
	value any
	// isUsed is set by a hit, which then touches no other entry.
	isUsed         bool
	key            cacheKey
	sizeBytes      int64
	previous, next *cacheEntry
}

// lruCache approximates the order of last use with the CLOCK algorithm.
type lruCache struct {
	mutex                    sync.Mutex
	capacityBytes, sizeBytes int64
	entries                  map[cacheKey]*cacheEntry
	slotsByFile              map[*File]map[int]struct{}
	// oldest is the start of the circular list of the entries, or nil.
	oldest *cacheEntry
}

func (c *lruCache) get(key cacheKey) any {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.entries[key]
	if entry == nil {
		return nil
	}
	entry.isUsed = true
	return entry.value
}

// add stores value and returns it, or the value that another caller stored first.
// The caller holds the read lock of key.file.
func (c *lruCache) add(key cacheKey, value any, sizeBytes int64) any {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.entries[key]; entry != nil {
		return entry.value
	}
	if c.entries == nil {
		c.entries, c.slotsByFile = map[cacheKey]*cacheEntry{}, map[*File]map[int]struct{}{}
	}
	if c.slotsByFile[key.file] == nil {
		c.slotsByFile[key.file] = map[int]struct{}{}
	}
	entry := &cacheEntry{key: key, value: value, isUsed: true}
	if c.oldest == nil {
		c.oldest, entry.previous = entry, entry
	}
	entry.previous, entry.next = c.oldest.previous, c.oldest
	entry.previous.next, entry.next.previous = entry, entry
	c.entries[key], c.slotsByFile[key.file][key.slot] = entry, struct{}{}
	c.addBytesLocked(entry, sizeBytes)
	return value
}

// grow adds sizeBytes to the entry of key, if that still holds value.
func (c *lruCache) grow(key cacheKey, value any, sizeBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.entries[key]; entry != nil && entry.value == value {
		c.addBytesLocked(entry, sizeBytes)
	}
}

func (c *lruCache) addBytesLocked(entry *cacheEntry, sizeBytes int64) {
	entry.sizeBytes += sizeBytes
	for c.sizeBytes += sizeBytes; c.sizeBytes > c.capacityBytes; {
		if c.oldest.isUsed {
			c.oldest.isUsed, c.oldest = false, c.oldest.next
		} else {
			c.removeEntry(c.oldest)
		}
	}
}

// replace is add, except that value takes the place of an older one.
func (c *lruCache) replace(key cacheKey, value any, sizeBytes int64) {
	c.mutex.Lock()
	if entry := c.entries[key]; entry != nil {
		c.removeEntry(entry)
	}
	c.mutex.Unlock()
	c.add(key, value, sizeBytes)
}

func (c *lruCache) removeEntry(entry *cacheEntry) {
	if entry.next == entry {
		c.oldest = nil
	} else if c.oldest == entry {
		c.oldest = entry.next
	}
	entry.previous.next, entry.next.previous = entry.next, entry.previous
	c.sizeBytes -= entry.sizeBytes
	delete(c.entries, entry.key)
	if delete(c.slotsByFile[entry.key.file], entry.key.slot); len(c.slotsByFile[entry.key.file]) == 0 {
		delete(c.slotsByFile, entry.key.file)
	}
}

func (c *lruCache) removeFile(file *File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for slot := range c.slotsByFile[file] {
		c.removeEntry(c.entries[cacheKey{file, slot}])
	}
}
