package segment

import (
	"container/list"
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
	slotRowBounds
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
	// wasUsed gives the entry a second chance. Moving its element at each use would cost three more cache misses.
	wasUsed   bool
	key       cacheKey
	sizeBytes int64
	element   *list.Element
}

// referencedValue is a cached value that is also reachable without the lruCache, whose mutex is held during both calls.
type referencedValue interface {
	noteAdded()
	noteRemoved()
}

// lruCache approximates the least recently used order by second chances.
type lruCache struct {
	mutex                    sync.Mutex
	capacityBytes, sizeBytes int64
	entries                  map[*File]map[int]*cacheEntry
	recency                  list.List
}

func (c *lruCache) get(key cacheKey) any {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.entries[key.file][key.slot]
	if entry == nil {
		return nil
	}
	entry.wasUsed = true
	return entry.value
}

// add stores value and returns it, or the value that another caller stored first.
// The caller holds the read lock of key.file.
func (c *lruCache) add(key cacheKey, value any, sizeBytes int64) any {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.entries[key.file][key.slot]; entry != nil {
		return entry.value
	}
	if c.entries == nil {
		c.entries = map[*File]map[int]*cacheEntry{}
	}
	if c.entries[key.file] == nil {
		c.entries[key.file] = map[int]*cacheEntry{}
	}
	entry := &cacheEntry{value: value, key: key, sizeBytes: sizeBytes, wasUsed: true}
	c.entries[key.file][key.slot], entry.element = entry, c.recency.PushFront(entry)
	if referenced, ok := value.(referencedValue); ok {
		referenced.noteAdded()
	}
	c.addBytesLocked(sizeBytes)
	return value
}

// grow adds sizeBytes to the entry of key, if that still holds value.
func (c *lruCache) grow(key cacheKey, value any, sizeBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.entries[key.file][key.slot]; entry != nil && entry.value == value {
		entry.sizeBytes += sizeBytes
		c.addBytesLocked(sizeBytes)
	}
}

func (c *lruCache) addBytesLocked(sizeBytes int64) {
	for c.sizeBytes += sizeBytes; c.sizeBytes > c.capacityBytes; {
		if entry := c.recency.Back().Value.(*cacheEntry); entry.wasUsed {
			entry.wasUsed = false
			c.recency.MoveToFront(entry.element)
		} else {
			c.removeEntry(entry)
		}
	}
}

// replace is add, except that value takes the place of an older one.
func (c *lruCache) replace(key cacheKey, value any, sizeBytes int64) {
	c.mutex.Lock()
	if entry := c.entries[key.file][key.slot]; entry != nil {
		c.removeEntry(entry)
	}
	c.mutex.Unlock()
	c.add(key, value, sizeBytes)
}

func (c *lruCache) removeEntry(entry *cacheEntry) {
	c.recency.Remove(entry.element)
	c.sizeBytes -= entry.sizeBytes
	if referenced, ok := entry.value.(referencedValue); ok {
		referenced.noteRemoved()
	}
	if delete(c.entries[entry.key.file], entry.key.slot); len(c.entries[entry.key.file]) == 0 {
		delete(c.entries, entry.key.file)
	}
}

func (c *lruCache) removeFile(file *File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range c.entries[file] {
		c.removeEntry(entry)
	}
}
