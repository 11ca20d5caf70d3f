package segment

import (
	"container/list"
	"sync"
)

// Cache keeps what was most recently decoded or derived from many files. A patch
// discards all of it for its file.
type Cache struct {
	// The dictionaries have a budget of their own, because one scan can replace them all.
	dictionaries, services lruCache
	// No patch invalidates these.
	linkFilters linkFilters
}

// NewCache returns a Cache that holds at most capacityBytes of dictionaries, and
// as much of service tables and counts.
func NewCache(capacityBytes int64) *Cache {
	return &Cache{
		dictionaries: lruCache{capacityBytes: capacityBytes, elements: map[cacheKey]*list.Element{}},
		services:     lruCache{capacityBytes: capacityBytes, elements: map[cacheKey]*list.Element{}},
	}
}

func (c *Cache) removeFile(file *File) {
	c.dictionaries.removeFile(file)
	c.services.removeFile(file)
}

// cacheSlotCount bounds cacheKey.slot: a symbol column, serviceTableSlot, or a result of getCountsSlot.
const cacheSlotCount = 4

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
	elements                 map[cacheKey]*list.Element
	recency                  list.List
}

func (c *lruCache) get(key cacheKey) any {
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
// The caller holds the read lock of key.file.
func (c *lruCache) add(key cacheKey, value any, sizeBytes int64) any {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element := c.elements[key]; element != nil {
		return element.Value.(cacheEntry).value
	}
	c.elements[key] = c.recency.PushFront(cacheEntry{key, value, sizeBytes})
	for c.sizeBytes += sizeBytes; c.sizeBytes > c.capacityBytes; {
		c.removeElement(c.recency.Back())
	}
	return value
}

// replace is add, except that value takes the place of an older one.
func (c *lruCache) replace(key cacheKey, value any, sizeBytes int64) {
	c.mutex.Lock()
	if element := c.elements[key]; element != nil {
		c.removeElement(element)
	}
	c.mutex.Unlock()
	c.add(key, value, sizeBytes)
}

func (c *lruCache) removeElement(element *list.Element) {
	entry := c.recency.Remove(element).(cacheEntry)
	c.sizeBytes -= entry.sizeBytes
	delete(c.elements, entry.key)
}

func (c *lruCache) removeFile(file *File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for slot := range cacheSlotCount {
		if element := c.elements[cacheKey{file, slot}]; element != nil {
			c.removeElement(element)
		}
	}
}
