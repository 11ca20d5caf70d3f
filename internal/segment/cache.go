package segment

import (
	"container/list"
	"sync"
)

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
	for c.sizeBytes += value.sizeBytes; c.sizeBytes > c.capacityBytes; {
		c.removeElement(c.recency.Back())
	}
	return value
}

func (c *Cache) removeElement(element *list.Element) {
	entry := c.recency.Remove(element).(cacheEntry)
	c.sizeBytes -= entry.value.sizeBytes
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
