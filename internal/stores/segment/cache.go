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
	key       cacheKey
	value     any
	sizeBytes int64
}

type lruCache struct {
	mutex                    sync.Mutex
	capacityBytes, sizeBytes int64
	elements                 map[*File]map[int]*list.Element
	recency                  list.List
}

func (c *lruCache) get(key cacheKey) any {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.elements[key.file][key.slot]
	if element == nil {
		return nil
	}
	c.recency.MoveToFront(element)
	return element.Value.(cacheEntry).value
}

// add stores value and returns it, or the value that another caller stored first.
// The caller holds the read lock of key.file.
func (c *lruCache) add(key cacheKey, value any, sizeBytes int64) any {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element := c.elements[key.file][key.slot]; element != nil {
		return element.Value.(cacheEntry).value
	}
	if c.elements == nil {
		c.elements = map[*File]map[int]*list.Element{}
	}
	if c.elements[key.file] == nil {
		c.elements[key.file] = map[int]*list.Element{}
	}
	c.elements[key.file][key.slot] = c.recency.PushFront(cacheEntry{key, value, sizeBytes})
	c.addBytesLocked(sizeBytes)
	return value
}

// grow adds sizeBytes to the entry of key, if that still holds value.
func (c *lruCache) grow(key cacheKey, value any, sizeBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element := c.elements[key.file][key.slot]; element != nil && element.Value.(cacheEntry).value == value {
		element.Value = cacheEntry{key, value, element.Value.(cacheEntry).sizeBytes + sizeBytes}
		c.addBytesLocked(sizeBytes)
	}
}

func (c *lruCache) addBytesLocked(sizeBytes int64) {
	for c.sizeBytes += sizeBytes; c.sizeBytes > c.capacityBytes; {
		c.removeElement(c.recency.Back())
	}
}

// replace is add, except that value takes the place of an older one.
func (c *lruCache) replace(key cacheKey, value any, sizeBytes int64) {
	c.mutex.Lock()
	if element := c.elements[key.file][key.slot]; element != nil {
		c.removeElement(element)
	}
	c.mutex.Unlock()
	c.add(key, value, sizeBytes)
}

func (c *lruCache) removeElement(element *list.Element) {
	entry := c.recency.Remove(element).(cacheEntry)
	c.sizeBytes -= entry.sizeBytes
	if delete(c.elements[entry.key.file], entry.key.slot); len(c.elements[entry.key.file]) == 0 {
		delete(c.elements, entry.key.file)
	}
}

func (c *lruCache) removeFile(file *File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, element := range c.elements[file] {
		c.removeElement(element)
	}
}
