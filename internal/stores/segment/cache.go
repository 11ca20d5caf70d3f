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
	Dictionaries, Services, Cells LRUCache
	// No patch invalidates these.
	LinkFilters linkFilters
	Masks       LRUCache
}

// NewCache returns a Cache that holds at most capacityBytes of dictionaries, as much
// of service tables and counts, a quarter of it of cells of count indexes, and half of it of masks.
func NewCache(capacityBytes int64) *Cache {
	return &Cache{
		Dictionaries: LRUCache{capacityBytes: capacityBytes},
		Services:     LRUCache{capacityBytes: capacityBytes},
		Cells:        LRUCache{capacityBytes: capacityBytes / 4},
		Masks:        LRUCache{capacityBytes: capacityBytes / 2},
	}
}

// RemoveFile discards what c holds of file, except its link filter and its masks.
func (c *Cache) RemoveFile(file *File) {
	c.Dictionaries.removeFile(file)
	c.Services.removeFile(file)
	c.Cells.removeFile(file)
}

// CacheEntryOverheadBytes approximates the fixed size of an entry and its value.
const CacheEntryOverheadBytes = 256

// The kinds of the slots of Cache.Services and Cache.Cells. The slot of a dictionary is its symbol column.
const (
	SlotServiceTable = iota
	SlotServiceBlock
	SlotCounts
	SlotTotals
	SlotServiceCells
	SlotClassCover
)

// GetSlot returns the CacheKey.Slot of the value of kind with signal and index.
func GetSlot(kind int, signal record.Signal, index uint32) int {
	return int(index)<<6 | int(signal)<<3 | kind
}

// GetCached returns the value under key, which it loads if c lacks it. It requires the read lock of key.file.
func GetCached[Value any](c *LRUCache, key CacheKey, load func() (_ *Value, sizeBytes int, _ error)) (*Value, error) {
	if cached := c.Get(key); cached != nil {
		return cached.(*Value), nil
	}
	value, sizeBytes, err := load()
	if err != nil {
		return nil, err
	}
	return c.Add(key, value, int64(sizeBytes+CacheEntryOverheadBytes)).(*Value), nil
}

// CacheKey identifies one value of one file in an LRUCache.
type CacheKey struct {
	File *File
	Slot int
}

type cacheEntry struct {
	key       CacheKey
	value     any
	sizeBytes int64
}

// LRUCache holds values up to a total size, and evicts the least recently used. It is safe for concurrent use.
type LRUCache struct {
	mutex                    sync.Mutex
	capacityBytes, sizeBytes int64
	elements                 map[*File]map[int]*list.Element
	recency                  list.List
}

// Get returns the value under key, or nil.
func (c *LRUCache) Get(key CacheKey) any {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.elements[key.File][key.Slot]
	if element == nil {
		return nil
	}
	c.recency.MoveToFront(element)
	return element.Value.(cacheEntry).value
}

// Add stores value and returns it, or the value that another caller stored first.
// The caller holds the read lock of key.file.
func (c *LRUCache) Add(key CacheKey, value any, sizeBytes int64) any {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element := c.elements[key.File][key.Slot]; element != nil {
		return element.Value.(cacheEntry).value
	}
	if c.elements == nil {
		c.elements = map[*File]map[int]*list.Element{}
	}
	if c.elements[key.File] == nil {
		c.elements[key.File] = map[int]*list.Element{}
	}
	c.elements[key.File][key.Slot] = c.recency.PushFront(cacheEntry{key, value, sizeBytes})
	c.addBytesLocked(sizeBytes)
	return value
}

// Grow adds sizeBytes to the entry of key, if that still holds value.
func (c *LRUCache) Grow(key CacheKey, value any, sizeBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element := c.elements[key.File][key.Slot]; element != nil && element.Value.(cacheEntry).value == value {
		element.Value = cacheEntry{key, value, element.Value.(cacheEntry).sizeBytes + sizeBytes}
		c.addBytesLocked(sizeBytes)
	}
}

func (c *LRUCache) addBytesLocked(sizeBytes int64) {
	for c.sizeBytes += sizeBytes; c.sizeBytes > c.capacityBytes; {
		c.removeElement(c.recency.Back())
	}
}

// Replace is add, except that value takes the place of an older one.
func (c *LRUCache) Replace(key CacheKey, value any, sizeBytes int64) {
	c.mutex.Lock()
	if element := c.elements[key.File][key.Slot]; element != nil {
		c.removeElement(element)
	}
	c.mutex.Unlock()
	c.Add(key, value, sizeBytes)
}

func (c *LRUCache) removeElement(element *list.Element) {
	entry := c.recency.Remove(element).(cacheEntry)
	c.sizeBytes -= entry.sizeBytes
	if delete(c.elements[entry.key.File], entry.key.Slot); len(c.elements[entry.key.File]) == 0 {
		delete(c.elements, entry.key.File)
	}
}

func (c *LRUCache) removeFile(file *File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, element := range c.elements[file] {
		c.removeElement(element)
	}
}
