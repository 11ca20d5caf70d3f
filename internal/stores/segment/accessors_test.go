package segment

// SizeBytes returns the memory of the entries of c.
func (c *LRUCache) SizeBytes() int64 { return c.sizeBytes }

// SizeBytes returns the memory of the filters of c.
func (c *linkFilters) SizeBytes() int { return c.sizeBytes }
